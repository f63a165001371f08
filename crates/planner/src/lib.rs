//! From a step's graph to one program for each process. Pure functions: no I/O and no clock.
//!
//! The passes, in order:
//!
//! 1. `flow` simplifies the step and gives each node a layout. Replicas and shards stay symbolic.
//! 2. `place` finds tasks for variables, then for replicas, then for single operations.
//! 3. `lower` expands the nodes into a `net` of placed instructions, with their exchanges, owners and trees of sums.
//! 4. `partition` inserts transfers, repeats writes on standbys, bundles messages, and cuts the net into programs.
//! 5. `memory` checks that the result fits, and `predict` and `explain` say what it should cost.
//!
//! No choice made here changes a bit of any result.

mod cluster;
mod costs;
mod draft;
mod earlier;
mod explain;
mod fan;
mod flow;
mod links;
mod lower;
mod memory;
mod memory_limit;
mod net;
mod observe;
mod partition;
mod patch;
mod place;
mod plan;
mod precedent;
mod predict;
mod request;
mod threads;
mod traffic;

pub use cluster::{Cluster, Task};
pub use costs::{Costs, Timings};
use draft::Drafter;
pub use earlier::EarlierTasks;
pub use memory_limit::MemoryLimit;
pub use patch::{Change, Patch, patch};
pub use place::{MissingCopy, crowded_share, place_copies, place_shards, standby_beside, unsteady_holders};
pub use plan::Plan;
pub use precedent::Precedent;
pub use predict::{Calibration, Forecast, Model, Observation, Overheads, Spent, Timing, quantile};
pub use request::Request;
use stepwise_graph::GraphError;
use stepwise_program::{Homes, Placer};
pub use traffic::{Channel, SentBytes, Traffic};

/// Plans a step. Also gives the homes of all its variables, having placed those that had none.
///
/// An error is a constraint that cannot be met, something that does not fit, or a shard that is out of reach.
pub fn plan(request: &Request) -> Result<(Plan, Vec<Homes>), GraphError> {
    search_for_plan(request).or_else(|error| {
        if request.costs.lags.is_empty() {
            return Err(error);
        }
        // It may fit only with the slow machines.
        let costs = Costs { lags: Default::default(), ..request.costs.clone() };
        search_for_plan(&Request { costs: &costs, ..*request })
    })
}

fn search_for_plan(request: &Request) -> Result<(Plan, Vec<Homes>), GraphError> {
    let costs = request.costs;
    let links = links::Links::new(request.cluster);
    let cluster = links.island(request.cluster, request.homes);
    let flow = flow::Flow::new(request.step, costs);
    let placer =
        if let Placer::CostWith(_) | Placer::Wide = request.placer { Placer::Cost } else { request.placer };
    let drafter = Drafter::new(request, &flow, &cluster, &links);
    let shunned = match request.placer {
        Placer::Cost => place::shunned_holders(&flow, &cluster, request.homes),
        _ => Default::default(),
    };
    let search = |placer, is_cautious| {
        drafter.plan(place::place(&flow, &cluster, request.homes, &shunned, placer, is_cautious)?, None)
    };
    // The search knows only roughly what memory a placement takes. If its choice does not fit, a simpler one still may.
    let mut simpler = [Placer::Greedy, Placer::RoundRobin].into_iter().filter(|_| placer == Placer::Cost);
    search(placer, false)
        .or_else(|_| search(placer, true))
        .or_else(|error| simpler.find_map(|placer| search(placer, true).ok()).ok_or(error))
}

/// Plans a step as it was planned before, moving only what has lost its task. That takes no search and no forecast, so it is
/// several times quicker than [`plan`]. Gives `None` if the step has new variables, or cannot be placed so.
pub fn repair(request: &Request, precedent: &Precedent) -> Option<(Plan, Vec<Homes>)> {
    let links = links::Links::new(request.cluster);
    let cluster = links.island(request.cluster, request.homes);
    let flow = flow::Flow::new(request.step, request.costs);
    let placement = place::repair(&flow, &cluster, request.homes, precedent)?;
    Drafter::new(request, &flow, &cluster, &links).plan(placement, Some(precedent)).ok()
}
