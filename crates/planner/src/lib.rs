//! From a step's graph to one program for each process. Pure functions: no I/O and no clock.
//!
//! The passes, in order:
//!
//! 1. `flow` simplifies the step and gives each node a layout. Replicas and shards stay symbolic.
//! 2. `place` finds tasks for variables, then for replicas, then for single operations.
//! 3. `lower` expands the nodes into a `net` of placed instructions, with their exchanges, owners and trees of sums.
//! 4. `partition` inserts transfers and repeats writes on standbys. Once `overlap` has said when each is due, it bundles messages, and
//!    cuts the net into programs.
//! 5. `memory` checks that the result fits, and `cover` gives machines backups.
//! 6. `predict` and `explain` say what it should cost.
//!
//! No choice made here changes a bit of any result.

mod cluster;
mod costs;
mod cover;
mod draft;
mod earlier;
mod explain;
mod fan;
mod flow;
mod links;
mod lower;
mod measure;
mod memory;
mod memory_limit;
mod net;
mod observe;
mod overlap;
mod partition;
mod patch;
mod pins;
mod place;
mod plan;
mod predict;
mod request;
mod rng;
mod step_memory;
mod threads;
mod traffic;
mod wording;

pub use cluster::{Cluster, Task};
pub use costs::{Costs, Timings};
use draft::Drafter;
pub use earlier::EarlierTasks;
pub use measure::Measure;
pub use memory_limit::MemoryLimit;
pub use patch::{Change, Patch, patch};
use place::Replicas;
pub use place::{MissingCopy, crowded_share, place_copies, place_shards, standby_beside, unsteady_holders};
pub use plan::Plan;
pub use predict::{Calibration, Forecast, Model, Observation, Overheads, Spent, Timing, quantile};
pub use request::Request;
pub use step_memory::StepMemory;
use stepwise_graph::{GraphError, TaskKind};
pub use stepwise_program::Precedent;
use stepwise_program::{Exchange, Homes, Placer};
pub use traffic::{Channel, SentBytes, Traffic};

/// A slow machine is considered for new shards if its lag is under this share of a step that avoids it.
const BORNE_SHARE: f64 = 0.5;
/// It is given them if that should cut a step to this share.
const WORTH_SLOW_HOLDERS: f64 = 0.8;

/// Plans a step. Also gives the homes of all its variables, having placed those that had none.
///
/// An error is a constraint that cannot be met, something that does not fit, or a shard that is out of reach.
pub fn plan(request: &Request) -> Result<(Plan, Vec<Homes>), GraphError> {
    search_for_plan(request, 0.0).map(|planned| reconsider_slow_holders(request, planned)).or_else(|error| {
        if request.costs.measures.iter().all(|it| !it.is_late() && it.speed == 1.0) {
            return Err(error);
        }
        // It may fit only with the slow machines.
        let costs = Costs { measures: Default::default(), ..request.costs.clone() };
        search_for_plan(&Request { costs: &costs, ..*request }, 0.0)
    })
}

/// New shards that keep off slow machines may crowd the others, or leave a table's part no machine of its own. That can cost a step
/// far more than the lag would, and for good. So if the lag is short beside the step, forecasts decide.
fn reconsider_slow_holders(request: &Request, planned: (Plan, Vec<Homes>)) -> (Plan, Vec<Homes>) {
    let seconds = planned.0.forecast.seconds;
    let borne_lag = BORNE_SHARE * seconds;
    let is_admitted = |task: &Task| {
        let lag = request.costs.measure(task.id.machine).lateness;
        task.spec.kind == TaskKind::Parameter
            && place::repels_shards(lag, 0.0)
            && !place::repels_shards(lag, borne_lag)
    };
    if !(request.homes.contains(&None) && request.cluster.tasks.iter().any(is_admitted)) {
        return planned;
    }
    let other = search_for_plan(request, borne_lag).ok();
    other.filter(|(plan, _)| plan.forecast.seconds <= WORTH_SLOW_HOLDERS * seconds).unwrap_or(planned)
}

fn search_for_plan(request: &Request, borne_lag: f64) -> Result<(Plan, Vec<Homes>), GraphError> {
    let costs = request.costs;
    let links = links::Links::new(request.cluster);
    let cluster = links.island(request.cluster, request.homes);
    let flow = flow::Flow::new(request.step, costs);
    let exchange = request.placer.exchange();
    let placer = if exchange.is_some() { Placer::Cost } else { request.placer };
    let drafter = Drafter::new(request, &flow, &cluster, &links);
    let shunned = match exchange {
        Some(Exchange { machines: None, .. }) => place::shunned_holders(&flow, &cluster, request.homes),
        _ => Default::default(),
    };
    let cover = request.placer.exchange().and_then(|it| it.cover).unwrap_or_default();
    let search = |placer, is_cautious| {
        let even =
            place::place(&flow, &cluster, request.homes, &shunned, borne_lag, (placer, cover), is_cautious)?;
        drafter.plan(if placer == Placer::Cost { even.with_shares(&flow, &cluster) } else { even }, None)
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
    follow(request, precedent, Replicas::Stay)
}

/// Plans a step as it was planned before, but with the machines, owners and shares that now suit it. That takes one draft, and its
/// forecast. Gives `None` as [`repair`] does.
pub fn recast(request: &Request, precedent: &Precedent) -> Option<(Plan, Vec<Homes>)> {
    let machines = request.placer.exchange().map_or(Some(Exchange::ALL_MACHINES), |it| it.machines);
    let replicas = Replicas::Recast { machines };
    let (mut plan, homes) = follow(request, precedent, replicas)?;
    plan.forecast = plan.model.forecast(request.cluster, request.costs);
    std::sync::Arc::make_mut(&mut plan.precedent).seconds = plan.forecast.seconds;
    Some((plan, homes))
}

fn follow(request: &Request, precedent: &Precedent, replicas: Replicas) -> Option<(Plan, Vec<Homes>)> {
    let links = links::Links::new(request.cluster);
    let cluster = links.island(request.cluster, request.homes);
    let flow = flow::Flow::new(request.step, request.costs);
    let placement = place::repair(&flow, &cluster, request.homes, (precedent, replicas))?;
    Drafter::new(request, &flow, &cluster, &links)
        .repairing((replicas == Replicas::Stay).then_some(precedent))
        .plan(placement, Some(precedent))
        .ok()
}
