//! What the rest of the leader needs to know of an installed plan.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stepwise_ledger::shard_versions::ShardSubset;
use stepwise_program::{MachineId, Place, TaskId};
use stepwise_protocol::control::Command;
use stepwise_protocol::{PlanId, ShardId, VariableId, WorkspaceId};

use crate::cluster::faults::Suspect;
use crate::context::Context;
use crate::sharing::precedence::Footprint;

/// Where an installed plan runs and what it uses. It never changes, and each running step holds its own.
#[derive(Clone, Debug)]
pub struct Route {
    pub(super) workspace: WorkspaceId,
    pub plan: PlanId,
    pub root: MachineId,
    pub variables: Vec<VariableId>,
    /// The same, for looking one up.
    pub(super) used: BTreeSet<VariableId>,
    /// They ascend.
    pub writes: Arc<[VariableId]>,
    /// The shards that it runs on, for the variables of which it leaves any out.
    pub subsets: Arc<BTreeMap<VariableId, ShardSubset>>,
    /// How many of its steps there is memory for.
    pub most_in_flight: u32,
    /// Whether its steps use the ids of later ones.
    pub looks_ahead: bool,
    /// Both ascend.
    pub(super) machines: Vec<MachineId>,
    pub(super) tasks: Vec<TaskId>,
}

impl Route {
    pub fn has(&self, machine: MachineId) -> bool {
        self.machines.binary_search(&machine).is_ok()
    }

    pub fn machines(&self) -> impl Iterator<Item = MachineId> {
        self.machines.iter().copied()
    }

    pub fn uses(&self, task: TaskId) -> bool {
        self.tasks.binary_search(&task).is_ok()
    }

    pub fn tasks(&self) -> impl Iterator<Item = TaskId> {
        self.tasks.iter().copied()
    }

    pub fn depends_on(&self, suspect: Suspect) -> bool {
        match suspect {
            Suspect::Machine(machine) => self.has(machine),
            Suspect::Task(task) => self.uses(task),
        }
    }

    /// Since when one of its machines, tasks or links has been silent, if any is, and which.
    pub fn silence(&self, cx: &Context) -> Option<(Duration, String)> {
        let link = cx.silent_link_among(|machine| self.has(machine));
        cx.silence_among(|suspect| self.depends_on(suspect)).into_iter().chain(link).min()
    }

    pub fn writes_to(&self, variable: &VariableId) -> bool {
        self.writes.binary_search(variable).is_ok()
    }

    /// Whether either plan writes what the other uses.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        other.writes.iter().any(|variable| self.used.contains(variable))
            || self.writes.iter().any(|variable| other.used.contains(variable))
    }

    pub fn uses_shard(&self, ShardId { variable, index }: ShardId) -> bool {
        self.subsets.get(&variable).map_or_else(|| self.used.contains(&variable), |it| it.contains(index))
    }

    pub fn footprint(&self) -> Footprint<'_> {
        Footprint { plan: self.plan, machines: &self.machines, tasks: self.tasks.len() }
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.machines.iter().copied().map(Place::Agent).chain(self.tasks.iter().copied().map(Place::Task))
    }

    pub(super) fn uninstall(&self, cx: &mut Context) {
        cx.installs.remove(&self.plan);
        cx.data_readers.remove(&self.plan);
        cx.demand.remove(self.plan);
        self.machines
            .iter()
            .for_each(|&machine| cx.command(machine, Command::Uninstall(self.workspace, self.plan)));
        for task in &self.tasks {
            cx.plans_on.entry(*task).and_modify(|plans| *plans -= 1);
        }
    }
}
