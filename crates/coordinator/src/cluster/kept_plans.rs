//! The parts of large plans that machines have kept from before their present connections.

use std::collections::BTreeMap;

use stepwise_program::MachineId;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::control::KeptPlan;

#[derive(Debug, Default)]
pub(crate) struct KeptPlans(BTreeMap<MachineId, Vec<KeptPlan>>);

impl KeptPlans {
    pub fn take_all(&mut self) -> BTreeMap<MachineId, Vec<KeptPlan>> {
        std::mem::take(&mut self.0)
    }

    pub fn note(&mut self, machine: MachineId, kept: Vec<KeptPlan>) {
        self.0.insert(machine, kept);
    }

    /// Forgets a machine whose connection has ended. It will say again what it has.
    pub fn forget(&mut self, machine: MachineId) {
        self.0.remove(&machine);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A workspace's. A part names its peers by their ids, so it is of no use to a machine whose own id has changed.
    pub fn of(&self, workspace: WorkspaceId) -> impl Iterator<Item = (MachineId, &KeptPlan)> {
        let all = self.0.iter().flat_map(|(&machine, kept)| kept.iter().map(move |kept| (machine, kept)));
        all.filter(move |(machine, kept)| kept.workspace == workspace && kept.machine == *machine)
    }
}
