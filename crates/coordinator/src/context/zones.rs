//! Zones: the operator's names for sets of machines that may fail together, such as racks.

use stepwise_ledger::catalog::Entry;
use stepwise_program::MachineId;

use super::Context;

impl Context {
    /// Machines with no label share the zone whose name is empty.
    pub fn zone(&self, machine: MachineId) -> &str {
        self.ledger.machines.get(machine.index()).map_or("", |entry| &entry.zone)
    }

    /// Whether the cluster has more than one zone, counting machines that are away.
    pub fn has_zones(&self) -> bool {
        *self.members.has_zones.get_or_init(|| {
            let mut zones = self.machines().map(|(_, entry)| &entry.zone);
            zones.next().is_some_and(|first| zones.any(|zone| zone != first))
        })
    }

    /// Whether a shard has several copies, and the loss of one zone would take them all.
    pub fn are_in_one_zone(&self, entry: &Entry, shard: u32) -> bool {
        let (home, standbys) = (entry.homes[shard as usize], &entry.standbys[shard as usize]);
        !standbys.is_empty() && standbys.iter().all(|task| self.zone(task.machine) == self.zone(home.machine))
    }
}
