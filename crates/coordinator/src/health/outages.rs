//! Counts each machine's recent outages, to find those that flap.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::MachineId;

const REMEMBERED_FOR: Duration = Duration::from_secs(300);
/// The reports of one outage all come within this long.
const ONE_OUTAGE: Duration = Duration::from_secs(1);
const MOST_KEPT: usize = 32;

#[derive(Debug, Default)]
pub struct Outages {
    /// When each began, and the other end if it was a link's.
    by_machine: BTreeMap<MachineId, Vec<(Duration, Option<MachineId>)>>,
}

impl Outages {
    /// Notes that a machine has stalled or lost its connection. That also explains why its links have just failed.
    pub fn note_machine(&mut self, machine: MachineId, now: Duration) {
        for outages in self.by_machine.values_mut() {
            outages.retain(|&(at, peer)| peer != Some(machine) || now - at > ONE_OUTAGE);
        }
        self.note(machine, None, now);
    }

    /// Counts the failure of a link against one of its ends.
    pub fn note_link(&mut self, machine: MachineId, peer: MachineId, now: Duration) {
        self.note(machine, Some(peer), now);
    }

    pub fn count(&self, machine: MachineId) -> u32 {
        self.by_machine.get(&machine).map_or(0, |outages| outages.len() as u32)
    }

    pub fn forget_old(&mut self, now: Duration) {
        self.by_machine.retain(|_, outages| {
            outages.retain(|&(at, _)| now - at < REMEMBERED_FOR);
            !outages.is_empty()
        });
    }

    fn note(&mut self, machine: MachineId, peer: Option<MachineId>, now: Duration) {
        let outages = self.by_machine.entry(machine).or_default();
        if outages.last().is_none_or(|&(at, _)| now - at > ONE_OUTAGE) {
            outages.drain(..outages.len().saturating_sub(MOST_KEPT));
            outages.push((now, peer));
        }
    }
}
