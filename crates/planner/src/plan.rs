use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Action, EdgeId, Forecast, MachineId, Model, Place, Program, ShardRef, TaskId, Traffic};

/// The task that holds each of a variable's shards.
pub type Homes = Vec<TaskId>;

/// For each of a variable's shards, the tasks that keep further copies of it.
pub type Standbys = Vec<Vec<TaskId>>;

/// How operations are assigned to tasks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placer {
    /// Minimizes the predicted time per step in the steady state.
    #[default]
    Cost,
    /// Each operation where it would finish earliest. Kept for comparison.
    Greedy,
    /// Each operation on the next task. Kept for comparison.
    RoundRobin,
    /// Replicas, operations and shards anywhere that is allowed, drawn from a seed. For tests.
    Random(u64),
    /// As [`Placer::Cost`], but with this exchange wherever the step allows it. Kept for comparison.
    CostWith(ExchangeForm),
}

/// How replicas get the variables that they train, and give back their gradients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExchangeForm {
    /// From the shards and to them.
    Direct,
    /// Through owners, to which every machine sends directly.
    Flat,
    /// Through owners, with groups of machines merging what they send on the way.
    Nested,
}

/// Everything needed to run one compiled step.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// The machine that takes launches and feeds from the leader, and gives back fetches.
    pub root: MachineId,
    /// Each machine's part.
    pub machines: BTreeMap<MachineId, MachinePlan>,
    /// For each of the step's variables, the standbys that repeat its writes.
    pub standbys: Vec<Standbys>,
    /// Operations as placed, without transfers.
    pub operations: u64,
    /// What it should cost.
    pub forecast: Forecast,
    /// For later forecasts.
    pub model: Arc<Model>,
    /// For repairing it.
    pub precedent: Arc<crate::Precedent>,
    /// Its placement, for people.
    pub description: String,
    /// Its transfers, for people.
    pub traffic: Arc<Traffic>,
}

impl Plan {
    /// Every mention of a shard in its programs.
    pub fn shards_mut(&mut self) -> impl Iterator<Item = &mut ShardRef> {
        let programs =
            self.machines.values_mut().flat_map(|part| part.tasks.values_mut().chain([&mut part.agent]));
        programs.flat_map(|program| &mut program.instructions).filter_map(
            |instruction| match &mut instruction.action {
                Action::Read(shard)
                | Action::ReadUnlessKept(shard)
                | Action::ReadRows(shard)
                | Action::ReadRowsEarly(shard)
                | Action::Write(shard, _) => Some(shard),
                _ => None,
            },
        )
    }
}

/// One machine's part of a plan.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MachinePlan {
    /// The machine that passes launches to this one and hears when it has staged. The root has none.
    pub parent: Option<MachineId>,
    /// The machines whose parent this is.
    pub children: Vec<MachineId>,
    /// Every machine that this one sends to or hears from, the parent and children among them.
    pub peers: Vec<MachineId>,
    /// The predicted bytes that it sends each of them in a step.
    pub sent_bytes: BTreeMap<MachineId, u64>,
    /// The agent's sends that are for standbys, and so can let others go first.
    pub mirrored: Vec<(Place, EdgeId)>,
    /// The agent's program.
    pub agent: Program,
    /// The program of each task that has one, by its index.
    pub tasks: BTreeMap<u16, Program>,
}
