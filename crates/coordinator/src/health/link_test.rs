//! Finds out whether a machine that has been left idle for its lateness is still behind a thin link.
//!
//! Such a link is prompt while nothing crosses it. So before the machine is taken back, one ping to it follows some padding, which it sends
//! back. So does one to a machine that is not late, since the leader's own link may be the thin one.

use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_trace::lag::stands_out;

/// The padding that tests an idle machine's link. It takes a link of 100 Mbit/s about 20 ms, there and back.
pub const PADDING_BYTES: usize = 128 << 10;
/// A machine whose link has proved thin is tested again after this long.
pub const RETEST_AFTER: Duration = Duration::from_secs(3);
/// A machine is taken back if its link's test has shown nothing in this long.
const LONGEST_TEST: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct LinkTest {
    began: Duration,
    /// The machine in question, and the one that it is compared with.
    trips: [(MachineId, Trip); 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trip {
    Due,
    SentAt(Duration),
    Took(Duration),
}

impl LinkTest {
    pub fn new(subject: MachineId, reference: MachineId, now: Duration) -> Self {
        Self { began: now, trips: [subject, reference].map(|machine| (machine, Trip::Due)) }
    }

    pub fn subject(&self) -> MachineId {
        self.trips[0].0
    }

    /// Notes a ping, and says whether padding is to go before it.
    pub fn note_ping(&mut self, machine: MachineId, now: Duration) -> bool {
        let due = self.trips.iter_mut().find(|trip| **trip == (machine, Trip::Due));
        due.map(|(_, trip)| *trip = Trip::SentAt(now)).is_some()
    }

    pub fn note_answer(&mut self, machine: MachineId, now: Duration) {
        for (_, trip) in self.trips.iter_mut().filter(|(id, _)| *id == machine) {
            if let Trip::SentAt(at) = *trip {
                *trip = Trip::Took(now - at);
            }
        }
    }

    /// Whether the link is thin, once that is known.
    pub fn verdict(&self, now: Duration) -> Option<bool> {
        let [own, usual] = self.trips.map(|(_, trip)| match trip {
            Trip::Due => Duration::ZERO,
            Trip::SentAt(at) => now - at,
            Trip::Took(time) => time,
        });
        let is_thin = stands_out(own, usual);
        // The other trip can only become longer.
        let is_known = matches!(self.trips[usize::from(is_thin)].1, Trip::Took(_));
        is_known.then_some(is_thin).or((now - self.began >= LONGEST_TEST).then_some(false))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict, and the millisecond at which it comes, if the two trips take so many.
    fn verdict(trips_ms: [u64; 2]) -> (bool, u64) {
        let machines = [MachineId(0), MachineId(1)];
        let mut test = LinkTest::new(machines[0], machines[1], Duration::ZERO);
        assert!(machines.iter().all(|&it| test.note_ping(it, Duration::ZERO)));
        assert!(!test.note_ping(machines[0], Duration::ZERO));
        let at = |ms| {
            let now = Duration::from_millis(ms);
            machines.iter().zip(trips_ms).filter(|it| it.1 == ms).for_each(|it| test.note_answer(*it.0, now));
            Some((test.verdict(now)?, ms))
        };
        (0..).find_map(at).unwrap()
    }

    #[test]
    fn a_link_is_thin_only_beside_a_wider_one_and_no_silence_holds_the_verdict_up() {
        const NEVER: u64 = u64::MAX;
        assert_eq!(verdict([6, 5]), (false, 6));
        assert_eq!(verdict([100, 5]), (true, 20));
        assert_eq!(verdict([NEVER, 5]), (true, 20));
        assert_eq!(verdict([400, 300]), (false, 400));
        assert_eq!(verdict([100, NEVER]), (false, 100));
        assert_eq!(verdict([NEVER, NEVER]), (false, 5000));
    }
}
