//! Decides between agents that come under one name.
//!
//! A new agent is most likely a restart, and gets the name as soon as the old one's connection is gone. But one that has been
//! replaced, or has run beside the holder, is a *namesake*. It lacks the machine's shards, so to let it in at an election or a break
//! in the holder's connection would roll workspaces back. One from another host is treated alike while the holder of an only copy is merely silent.

use std::time::Duration;

use stepwise_ledger::Presence;
use stepwise_ledger::agents::MOST_NAMESAKES;
use stepwise_ledger::change::Change;
use stepwise_ledger::workspace::WorkspaceState;
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::Incarnation;
use stepwise_protocol::control::Join;
use stepwise_protocol::coverage::Probe;

use super::Context;
use crate::io::ConnectionId;

/// An agent that is still heard this long after another asked for its name runs beside that one, and has not been restarted.
const OVERLAP: Duration = Duration::from_secs(1);
/// How long a machine that has no copy of any shard must be away before a namesake gets its name, unless the grace is shorter.
const GRACE_WITHOUT_SHARDS: Duration = Duration::from_secs(10);

impl Context {
    /// Whether an agent must not have a machine's name now. It will ask again.
    pub fn keeps_out(&mut self, id: MachineId, join: &Join, connection: ConnectionId) -> bool {
        let agent = join.incarnation;
        if Probe::LateJoinRefused.hit_if(self.is_late(id, agent, connection)) {
            return true;
        }
        let machine = &self.members.machines[id.index()];
        if self.ledger.machines[id.index()].agents.is_namesake(agent) {
            return !self.is_holder_given_up(id);
        }
        let is_taken = machine.connection.is_some() && machine.incarnation != agent;
        if self.may_run_beside(id, join) && self.has_live_copy(id) {
            return !self.is_holder_given_up(id);
        }
        if is_taken {
            self.note_turned_away(id, agent);
        }
        is_taken || self.awaits_another(id, agent)
    }

    /// Whether a join is from another host than the holder's, and the holder is only out of reach as far as this leader knows.
    fn may_run_beside(&self, id: MachineId, join: &Join) -> bool {
        let (machine, agents) =
            (&self.members.machines[id.index()], &self.ledger.machines[id.index()].agents);
        let host = match machine.heard {
            Some(_) => machine.has_fallen_silent.then(|| host_of(&machine.address)),
            None => agents.host.as_deref().filter(|_| self.members.follows_election),
        };
        !agents.is_holder(join.incarnation) && host.is_some_and(|host| host != host_of(&join.address))
    }

    /// Whether a join may be that of an agent which died before the holder was started.
    ///
    /// Rule: a join shows only that its agent lived when its connection was opened. So it counts only if that was after the holder's
    /// was, or after this term began if the holder joined in an earlier one.
    fn is_late(&self, id: MachineId, agent: Incarnation, connection: ConnectionId) -> bool {
        match self.members.machines[id.index()].joined_on {
            Some(holders) => connection < holders,
            None => {
                connection < self.leadership.first_connection
                    && !self.ledger.machines[id.index()].agents.is_holder(agent)
            }
        }
    }

    /// Whether the agent that has a machine's shards may still be looking for this leader. After a restart of the masters it has
    /// most likely been restarted too, and is not waited for.
    fn awaits_another(&mut self, id: MachineId, agent: Incarnation) -> bool {
        let entry = &self.ledger.machines[id.index()];
        self.members.follows_election
            && entry.presence == Presence::Present
            && self.members.machines[id.index()].heard.is_none()
            && !entry.agents.is_holder(agent)
            && self.has_any_copy(id)
    }

    fn note_turned_away(&mut self, id: MachineId, agent: Incarnation) {
        let machine = &mut self.members.machines[id.index()];
        let first_asked = *machine.turned_away.entry(agent).or_insert(self.now);
        if machine.heard > Some(first_asked + OVERLAP) {
            machine.turned_away.remove(&agent);
            let entry = &self.ledger.machines[id.index()];
            tracing::warn!(machine = entry.name, "two agents have one name, and the later is kept out");
            self.record(Change::Agents(id, entry.agents.with_namesake(agent)));
        } else if machine.turned_away.len() > MOST_NAMESAKES {
            machine.turned_away.pop_first();
        }
    }

    /// Whether the agent that has the name has been away for its whole grace.
    fn is_holder_given_up(&mut self, id: MachineId) -> bool {
        let entry = &self.ledger.machines[id.index()];
        if entry.presence == Presence::Present {
            return false;
        }
        let absences = (0..entry.tasks.len() as u16).map(|index| self.absence(TaskId { machine: id, index }));
        let absence = absences.max().flatten().unwrap_or_default();
        absence >= self.settings.shard_grace || (absence >= GRACE_WITHOUT_SHARDS && !self.has_any_copy(id))
    }

    pub(super) fn has_any_copy(&mut self, machine: MachineId) -> bool {
        let lags =
            |state: &WorkspaceState| state.lagging.iter().any(|(_, copy)| copy.task.machine == machine);
        self.ledger.workspaces.values().any(lags) || self.has_live_copy(machine)
    }

    fn has_live_copy(&mut self, machine: MachineId) -> bool {
        let workspaces = Vec::from_iter(self.ledger.workspaces.keys().copied());
        workspaces.into_iter().any(|workspace| self.live_copies(workspace).machines.contains(&machine))
    }
}

pub fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}
