//! Says which machines send their heartbeats straight to the leader, and through which of those the others send theirs.
//!
//! A *relay* is one of the former, and its *members* are the latter. Every machine still has its own connection, on which it
//! takes commands, reports faults, and sends its heartbeats whenever its relay does not pass an answer back.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_program::MachineId;

#[derive(Debug, Default)]
pub(crate) struct Relays {
    /// The members of each relay. In a small cluster every machine is a relay, and none has any.
    members: BTreeMap<MachineId, BTreeSet<MachineId>>,
    relay_of: BTreeMap<MachineId, MachineId>,
    /// The members whose own connections are in use. Relayed heartbeats do not show that those work, so they are pinged.
    watched: BTreeSet<MachineId>,
}

impl Relays {
    pub fn members_of(&self, relay: MachineId) -> impl Iterator<Item = MachineId> {
        self.members.get(&relay).into_iter().flatten().copied()
    }

    pub fn relay_of(&self, machine: MachineId) -> Option<MachineId> {
        self.relay_of.get(&machine).copied()
    }

    /// Has a machine pinged, if it is a member.
    pub fn watch(&mut self, machine: MachineId) {
        if self.relay_of.contains_key(&machine) {
            self.watched.insert(machine);
        }
    }

    pub fn stop_watching(&mut self, machine: MachineId) {
        self.watched.remove(&machine);
    }

    pub fn watched(&self) -> impl Iterator<Item = MachineId> {
        self.watched.iter().copied()
    }

    /// Gives the machine's relay, unless there is room for it to be one itself.
    pub fn add(&mut self, machine: MachineId, most_relays: usize) -> Option<MachineId> {
        if self.members.len() < most_relays.max(1) {
            self.members.insert(machine, BTreeSet::new());
            return None;
        }
        let (&relay, members) = self.members.iter_mut().min_by_key(|(_, members)| members.len())?;
        members.insert(machine);
        self.relay_of.insert(machine, relay);
        Some(relay)
    }

    /// Gives the machine's relay if it was a member, and its members if it was a relay.
    pub fn remove(&mut self, machine: MachineId) -> (Option<MachineId>, BTreeSet<MachineId>) {
        self.watched.remove(&machine);
        let relay = self.relay_of.remove(&machine);
        relay.and_then(|relay| self.members.get_mut(&relay)).map(|members| members.remove(&machine));
        let orphans = self.members.remove(&machine).unwrap_or_default();
        self.relay_of.retain(|_, relay| *relay != machine);
        (relay, orphans)
    }
}
