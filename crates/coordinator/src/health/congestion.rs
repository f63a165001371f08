//! Tells a cluster that is overloaded from one in which many machines have failed.
//!
//! Both leave many pings unanswered. But after a failure the rest answer promptly, while in an overloaded cluster, as when a
//! thousand machines dial their peers at once, many answer late. To suspect the latest of those would only add to the load.

use std::collections::VecDeque;
use std::time::Duration;

use stepwise_program::MachineId;

/// The cluster is congested once this many machines have answered late.
const LATE_MACHINES: usize = 12;
/// Their answers must all have come within this long.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);

/// The last machines to answer late, and when each did, oldest first.
#[derive(Debug, Default)]
pub struct Congestion(VecDeque<(MachineId, Duration)>);

impl Congestion {
    pub fn note_late_answer(&mut self, machine: MachineId, now: Duration) {
        self.0.retain(|&(other, _)| other != machine);
        if self.0.len() == LATE_MACHINES {
            self.0.pop_front();
        }
        self.0.push_back((machine, now));
    }

    pub fn is_widespread(&self, now: Duration) -> bool {
        self.0.len() == LATE_MACHINES && now - self.0[0].1 < REMEMBERED_FOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_many_different_machines_and_soon_passes() {
        let (mut congestion, now) = (Congestion::default(), Duration::from_secs(10));
        (0..100).for_each(|answer| congestion.note_late_answer(MachineId(answer % 11), now));
        assert!(!congestion.is_widespread(now));
        congestion.note_late_answer(MachineId(11), now);
        assert!(congestion.is_widespread(now) && !congestion.is_widespread(now + REMEMBERED_FOR));
    }
}
