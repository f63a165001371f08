//! From a step's graph to one program for each process. Pure functions: no I/O and no clock.
//!
//! The passes, in order:
//!
//! 1. `flow` simplifies the step and gives each node a layout. Replicas and shards stay symbolic.
//! 2. `place` finds tasks for variables, then for replicas, then for single operations.
//! 3. `lower` expands the nodes into a `net` of placed instructions, with their exchanges and trees of sums.
//! 4. `partition` inserts transfers, repeats writes on standbys, bundles messages, and cuts the net into programs.
//! 5. `predict` and `explain` say what the result should cost.
//!
//! No choice made here changes a bit of any result.

mod cluster;
mod costs;
mod explain;
mod fan;
mod flow;
mod links;
mod lower;
mod net;
mod partition;
mod place;
mod plan;
mod predict;
mod program;
mod request;

pub use cluster::{Cluster, MachineId, Place, Task, TaskId, TaskSpec};
pub use costs::Costs;
pub use place::{Vacancy, place_copies, place_shards, standby_beside};
pub use plan::{Homes, MachinePlan, Placer, Plan, Standbys};
pub use program::{Action, EdgeId, Instruction, Program, Routing, ShardRef, Slot};
pub use request::Request;
use stepwise_graph::GraphError;

/// Plans a step. Also gives the homes of all its variables, having placed those that had none.
///
/// An error is a constraint that cannot be met, something that does not fit, or a shard that is out of reach.
pub fn plan(request: &Request) -> Result<(Plan, Vec<Homes>), GraphError> {
    let costs = request.costs;
    let links = links::Links::new(request.cluster);
    let cluster = links.island(request.cluster, request.homes);
    let flow = flow::Flow::new(request.step, costs);
    let finalists = place::place(&flow, &cluster, request.homes, request.placer)?;
    let (variables, known) = (request.step.graph.variables(), (request.homes, request.standbys));
    let standbys = place::place_standbys(variables, known, &finalists[0].homes, &cluster)?;
    let work_out = |placement| {
        let net = partition::insert_transfers(lower::lower(&flow, &placement), &links, costs);
        let net = partition::mirror_writes(net, &standbys, &links, costs);
        let messages = partition::bundle(&net);
        (predict::predict(&net, &messages, &cluster, costs), placement, net, messages)
    };
    let finalists = finalists.into_iter().map(work_out);
    let (prediction, placement, net, messages) =
        finalists.min_by(|a, b| a.0.seconds.total_cmp(&b.0.seconds)).expect("there is a placement");
    let operations = net.work.iter().filter(|work| work.is_operation()).count() as u64;
    let report = explain::Report {
        flow: &flow,
        cluster: &cluster,
        placement: &placement,
        net: &net,
        messages: &messages,
    };
    let explanation = report.explain(request.placer, operations, &prediction);
    let urgency = predict::urgency(&net, costs);
    let machines = partition::machine_plans(net, &messages, placement.root, &links, &urgency);
    let plan = Plan {
        root: placement.root,
        machines,
        standbys,
        operations,
        predicted_seconds: prediction.seconds,
        explanation,
    };
    Ok((plan, placement.homes))
}
