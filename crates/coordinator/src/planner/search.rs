//! All that the planner is told for one search.

use std::sync::Arc;

use stepwise_graph::{Cuts, Occupancy, Step};
use stepwise_ledger::shard_versions::ShardSubset;
use stepwise_planner::{Cluster, Costs, MemoryLimit, Model, Precedent};
use stepwise_program::{Homes, MachineId, Placer, Standbys};

use super::plan_limits::PlanLimits;

/// Finds a plan for a step.
#[derive(Debug)]
pub(crate) struct Search {
    /// Comes back with the outcome.
    pub job: u64,
    pub step: Arc<Step>,
    pub limits: PlanLimits,
    pub memory_limit: MemoryLimit,
    /// Those that each of its variables really has.
    pub cuts: Vec<Cuts>,
    /// What each of them is known to store.
    pub occupancies: Vec<Occupancy>,
    /// Links that work, but so badly that a plan should go round them if it can.
    pub avoided_links: Vec<(MachineId, MachineId)>,
    /// For each variable, the only shards that the plan may use, unless it may use all.
    pub subsets: Vec<Option<ShardSubset>>,
    pub placer: Placer,
    pub homes: Vec<Option<Homes>>,
    pub standbys: Vec<Standbys>,
    pub cluster: Cluster,
    /// The cluster as it would be if every fault healed.
    pub whole: Cluster,
    pub costs: Costs,
    /// The plan to beat, if the step has one that would do.
    pub incumbent: Option<Arc<Model>>,
    /// The decisions behind the step's last plan, if that is to be repaired or recast.
    pub precedent: Option<Arc<Precedent>>,
    pub is_recast: bool,
}
