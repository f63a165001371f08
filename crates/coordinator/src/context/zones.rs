//! Zones: sets of machines that may fail together. They are the operator's labels, such as racks, or else the hosts that machines share.

use std::collections::BTreeSet;

use stepwise_ledger::catalog::Entry;
use stepwise_program::MachineId;

use super::Context;
use crate::cluster::members::Zoning;

impl Context {
    /// What the operator calls its zone. Machines with no label share the one that is empty.
    pub fn label(&self, machine: MachineId) -> &str {
        self.ledger.machines.get(machine.index()).map_or("", |entry| &entry.zone)
    }

    /// It is the same for all, unless the cluster [has zones](Self::has_zones).
    pub fn zone(&self, machine: MachineId) -> &str {
        match (self.zoning(), self.ledger.machines.get(machine.index())) {
            (Some(Zoning::Hosts), Some(entry)) => entry.agents.host.as_deref().unwrap_or(&entry.name),
            _ => self.label(machine),
        }
    }

    /// Whether the cluster has more than one zone, counting machines that are away.
    pub fn has_zones(&self) -> bool {
        self.zoning().is_some()
    }

    fn zoning(&self) -> Option<Zoning> {
        *self.members.zoning.get_or_init(|| {
            let labels = BTreeSet::from_iter(self.machines().map(|(_, entry)| &entry.zone));
            let hosts = Vec::from_iter(self.machines().filter_map(|(_, entry)| entry.agents.host.as_ref()));
            // Copies are on different machines anyway, so hosts matter only if some are shared.
            let do_hosts_matter = (2..hosts.len()).contains(&BTreeSet::from_iter(&hosts).len());
            if labels.len() > 1 { Some(Zoning::Labels) } else { do_hosts_matter.then_some(Zoning::Hosts) }
        })
    }

    /// Whether a shard has several copies, and the loss of one zone would take them all.
    pub fn are_in_one_zone(&self, entry: &Entry, shard: u32) -> bool {
        let (home, standbys) = (entry.homes[shard as usize], &entry.standbys[shard as usize]);
        !standbys.is_empty() && standbys.iter().all(|task| self.zone(task.machine) == self.zone(home.machine))
    }
}
