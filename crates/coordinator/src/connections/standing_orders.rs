//! What agents are told of their part in gathering heartbeats, and of the plans that they have kept.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::control::{Command, RelayRole};

use crate::context::Context;

/// Machines are told to forget them this long into a term, times the cluster's slack. A step that has not been asked for by then
/// was not running.
const KEPT_FOR: Duration = Duration::from_secs(4);

impl Context {
    pub fn expire_kept_plans(&mut self) {
        if self.now >= KEPT_FOR * self.slack().factor() {
            for (machine, kept) in self.members.kept_plans.take_all() {
                let workspaces = BTreeSet::from_iter(kept.iter().map(|kept| kept.workspace));
                workspaces.into_iter().for_each(|id| self.command(machine, Command::ForgetKeptPlans(id)));
            }
        }
    }
}

impl Context {
    /// Finds a place for a machine that has just joined.
    pub fn join_relays(&mut self, machine: MachineId) {
        if let Some(relay) = self.members.relays.add(machine, self.settings.most_relays) {
            self.send_relay_role(relay);
            self.send_relay_role(machine);
        }
    }

    /// Forgets a machine that has been lost, and finds other places for its members.
    pub fn leave_relays(&mut self, machine: MachineId) {
        let (relay, orphans) = self.members.relays.remove(machine);
        let mut changed = BTreeSet::from_iter(relay);
        for orphan in orphans {
            changed.extend(self.members.relays.add(orphan, self.settings.most_relays));
            changed.insert(orphan);
        }
        changed.into_iter().for_each(|machine| self.send_relay_role(machine));
    }

    fn send_relay_role(&mut self, machine: MachineId) {
        let (relays, machines) = (&self.members.relays, &self.members.machines);
        let located = |peer: MachineId| (peer, machines[peer.index()].address.clone());
        let role = match relays.relay_of(machine) {
            Some(relay) => RelayRole::Member(located(relay)),
            None => RelayRole::Relay(relays.members_of(machine).map(located).collect()),
        };
        self.command(machine, Command::Relay(role));
    }
}
