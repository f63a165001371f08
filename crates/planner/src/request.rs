//! What the planner is asked.

use stepwise_graph::Step;
use stepwise_program::{Homes, Placer, Standbys};

use crate::{Cluster, Costs, MemoryLimit};

/// A step to plan, and everything that its plan depends on.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    /// The step, which must be valid.
    pub step: &'a Step,
    /// The tasks that may be used.
    pub cluster: &'a Cluster,
    /// For each of the step's variables, where it already lives. Those tasks must be in the cluster, and count
    /// the shards in their `used_bytes`.
    pub homes: &'a [Option<Homes>],
    /// The standbys of the variables that have homes. It may be empty if none has any.
    pub standbys: &'a [Standbys],
    /// How to assign operations to tasks.
    pub placer: Placer,
    /// What things cost.
    pub costs: &'a Costs,
    /// What the planner itself may take.
    pub memory_limit: &'a MemoryLimit,
}
