//! From a step's graph to one program for each process. Pure functions: no I/O and no clock.

mod cluster;
mod costs;
mod plan;
mod program;
mod request;

pub use cluster::{Cluster, MachineId, Place, Task, TaskId, TaskSpec};
pub use costs::Costs;
pub use plan::{Homes, MachinePlan, Placer, Plan};
pub use program::{Action, EdgeId, Instruction, Program, Routing, ShardRef, Slot};
pub use request::Request;
use stepwise_graph::{GraphError, NodeId, Variable};

/// Plans a step. Also gives the homes of all its variables, having placed those that had none.
///
/// An error is a constraint that cannot be met, or something that does not fit.
pub fn plan(request: &Request) -> Result<(Plan, Vec<Homes>), GraphError> {
    Err(request.step.graph.blame(NodeId(0), "cannot be planned yet"))
}

/// Gives a home to each shard of `variable` that has `None` in `homes`, and keeps the others.
///
/// `beside` is the homes of a variable that this one is used with: shards go to the same tasks if they fit.
pub fn place_shards(
    variable: &Variable,
    homes: &[Option<TaskId>],
    beside: Option<&[TaskId]>,
    cluster: &Cluster,
) -> Result<Homes, GraphError> {
    let _ = (homes, beside, cluster);
    let message = "cannot be placed yet".into();
    Err(GraphError { operation: variable.name.clone(), origin: variable.origin.clone(), message })
}
