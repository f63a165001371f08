//! A plan, and what it was made for.

use std::collections::BTreeSet;
use std::sync::Arc;

use stepwise_graph::{Sharding, Variable};
use stepwise_ledger::workspace::Metadata;
use stepwise_planner::Plan;
use stepwise_program::{Homes, MachineId, MachinePlan, Program, Standbys, TaskId};
use stepwise_protocol::{VariableId, WorkspaceId};

use crate::context::Context;
use crate::planner::Fingerprint;

/// One of a step's variables, and where it is.
pub(super) type Binding = (VariableId, Homes, Standbys, Sharding);

/// A plan, and what it was made for.
#[derive(Debug)]
pub(super) struct Layout {
    /// The planner's job that made it.
    pub job: u64,
    pub plan: Plan,
    pub variables: Vec<VariableId>,
    pub shardings: Vec<Sharding>,
    pub homes: Vec<Homes>,
    /// How far the cluster had grown.
    pub growth: u64,
    /// Whether it is only to run until the planner has made a better one: an outline, or a plan that a patch has made
    /// slower.
    pub is_provisional: bool,
    /// Whether its programs are only on its machines, which have kept them from the last leader.
    pub is_outline: bool,
}

impl Layout {
    /// Rule: a task that runs only a guest is in the plan too, since a new life of it would lack that program.
    pub fn programs(&self) -> impl Iterator<Item = (TaskId, &Program)> {
        self.plan.machines.iter().flat_map(|(&machine, own)| {
            let programs = own.repeats.guests.values().chain([&**own]).flat_map(|part| &part.tasks);
            programs.map(move |(&index, program)| (TaskId { machine, index }, program))
        })
    }

    /// They ascend.
    pub fn tasks(&self) -> impl Iterator<Item = TaskId> + use<> {
        BTreeSet::from_iter(self.programs().map(|(task, _)| task)).into_iter()
    }

    /// Has shards leave the room that its steps need.
    pub(super) fn note_room(&self, cx: &mut Context, id: WorkspaceId, step: Fingerprint) {
        cx.note_step_room((id, step.0), (&self.plan.model, &self.variables), self.tasks());
    }

    /// Whether its variables are still there, and divided as they were.
    pub(super) fn has_same_shards(&self, metadata: &Metadata) -> bool {
        let mut variables = self.variables.iter().zip(&self.shardings);
        variables.all(|(id, sharding)| metadata.catalog.get(id).is_some_and(|it| it.sharding() == *sharding))
    }

    /// Whether its variables, which must be there, still go by the names that its step declares. A rollback can rename one.
    pub(super) fn has_same_names(&self, metadata: &Metadata, declared: &[Variable]) -> bool {
        self.variables.iter().zip(declared).all(|(id, it)| metadata.catalog[id].name() == it.name)
    }

    pub(super) fn matches(&self, metadata: &Metadata) -> bool {
        let holders =
            self.variables.iter().map(|id| &metadata.catalog[id]).map(|it| (&it.homes, &it.standbys));
        self.has_same_shards(metadata) && holders.eq(self.homes.iter().zip(&self.plan.standbys))
    }

    /// Whether everything that it uses is up and connected.
    pub fn is_usable(&self, cx: &Context) -> bool {
        let is_linked = |(&machine, part): (&MachineId, &Arc<MachinePlan>)| {
            cx.members.is_responsive(machine)
                && !part.peers.iter().any(|&peer| cx.members.is_cut(machine, peer))
        };
        self.plan.machines.iter().all(is_linked) && self.tasks().all(|task| cx.outage(task).is_none())
    }
}
