//! Keeps relays and owners where the last plan had them, unless others have become far steadier.

use std::collections::BTreeSet;

use stepwise_program::{Hub, MachineId};

use crate::Costs;

/// The hubs of a precedent, or none.
#[derive(Clone, Default)]
pub(crate) struct Incumbents {
    pub hubs: BTreeSet<Hub>,
    /// Each counts as this much less unsteady than it is.
    pub weight: f64,
}

impl Incumbents {
    /// Of a machine that could be this hub, or one like it for other stripes.
    pub fn unsteadiness(&self, hub: Hub, costs: &Costs) -> f64 {
        let like = Hub { stripe: 0, ..hub }..=Hub { stripe: u32::MAX, ..hub };
        self.weigh(hub.machine, self.hubs.range(like).next().is_some(), costs)
    }

    /// Of a machine that has no replicas, and could be an owner.
    pub fn unsteadiness_of_idle(&self, machine: MachineId, costs: &Costs) -> f64 {
        let first =
            self.hubs.range(Hub { machine, ends: 0, is_end: false, replicas: [0; 2], stripe: 0 }..).next();
        self.weigh(machine, first.is_some_and(|hub| hub.machine == machine), costs)
    }

    fn weigh(&self, machine: MachineId, is_incumbent: bool, costs: &Costs) -> f64 {
        let is_kept = is_incumbent && !costs.measure(machine).is_late();
        costs.unsteadiness(machine) * if is_kept { self.weight } else { 1.0 }
    }
}
