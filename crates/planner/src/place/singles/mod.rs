//! A task for each operation that runs once.
//!
//! `list` and `multilevel` construct assignments to start from, `anneal` searches from the best of those, and `model` is the
//! only judge of any of them.

mod anneal;
mod builder;
mod list;
mod model;
mod multilevel;
mod problem;

use list::Aim;
use model::{Cost, Estimator, Outline};
use multilevel::{Partitioner, Start};
use problem::{Problem, Site};
use stepwise_graph::{GraphError, VariableRef};

use super::affinity::Affinity;
use super::shards::shard_bytes;
use super::{Constraints, Placement, Rng, Room};
use crate::flow::Flow;
use stepwise_program::Placer;

/// A task, by its position in the cluster, for each of a problem's units.
type Assignment = Vec<usize>;

/// The jobs to partition, over all attempts. Effort is counted and not timed, so that a plan can be repeated.
const PARTITIONING_EFFORT: usize = 60_000;
/// Even a small step is partitioned no more often than this.
const MOST_PARTITIONS: usize = 16;
/// How many partitions a hasty plan tries.
const HASTY_PARTITIONS: usize = 2;
/// The periods to aim at first, over the least possible. Later attempts are made around the best of these.
const SCALES: [f64; 8] = [1.0, 1.7, 3.0, 0.6, 5.0, 9.0, 16.0, 32.0];
/// The periods that limit the size of the clusters which the search moves.
const CLUSTER_SCALES: [f64; 3] = [1.0, 1.7, 3.0];
/// The plain schedule stays unless another assignment is better by this factor, which is within the error of the estimates.
const LEAST_GAIN: f64 = 1.02;

/// What single operations have to fit around.
#[derive(Clone, Copy)]
pub(super) struct Setting<'a> {
    pub flow: &'a Flow<'a>,
    pub constraints: &'a Constraints,
    pub affinity: Option<&'a Affinity>,
    /// Of the variables and the replicas.
    pub placement: &'a Placement,
    /// The groups of new variables that are placed along with the operations, whatever homes they have so far.
    pub drifters: &'a [Vec<VariableRef>],
    /// Whether to allow memory for every tensor at once.
    pub is_cautious: bool,
}

/// Gives `None` if the new variables do not fit where the search has taken them.
pub(super) fn place(
    setting: Setting,
    room: &mut Room,
    placer: Placer,
) -> Result<Option<Placement>, GraphError> {
    let problem = Problem::new(setting, room)?;
    let reused = (placer == Placer::Cost && problem.costs.is_hasty)
        .then(|| earlier_tasks(setting.flow, room, &problem));
    let assignment = assign(&problem, placer, &mut room.rng, reused.flatten().as_deref());
    Ok(apply(setting, room, &problem, &assignment))
}

/// For each unit, the task that it had in an earlier step's plan, unless too few had one that they may still use.
fn earlier_tasks(flow: &Flow, room: &Room, problem: &Problem) -> Option<Vec<Option<usize>>> {
    let of_nodes = flow.costs.earlier_tasks.of_nodes(&flow.hashes());
    let of_unit = |unit: &problem::Unit| {
        let task = unit.jobs.iter().find_map(|&job| of_nodes[problem.jobs[job].node.index()])?;
        room.cluster.position(task).filter(|task| unit.tasks.binary_search(task).is_ok())
    };
    let tasks: Vec<_> = problem.units.iter().map(of_unit).collect();
    (2 * tasks.iter().flatten().count() > tasks.len()).then_some(tasks)
}

fn assign(
    problem: &Problem,
    placer: Placer,
    rng: &mut Option<Rng>,
    earlier: Option<&[Option<usize>]>,
) -> Assignment {
    match placer {
        Placer::Cost | Placer::CostWith(_) | Placer::Wide | Placer::Exchange(_) => {
            best_in_steady_state(problem, earlier)
        }
        Placer::Greedy => list::schedule(problem, Aim::EarliestFinish, &[]),
        Placer::RoundRobin => in_turn(problem, |unit, _| unit),
        Placer::Random(_) => in_turn(problem, |_, tasks| rng.as_mut().map_or(0, |rng| rng.below(tasks))),
    }
}

/// Completes a placement with an assignment, unless the variables would then not fit.
fn apply(
    Setting { flow, placement, .. }: Setting,
    room: &Room,
    problem: &Problem,
    assignment: &[usize],
) -> Option<Placement> {
    let (tasks, free_bytes) = (vec![None; flow.id_limit()], problem.free_bytes.clone());
    let mut placement = Placement { tasks, free_bytes, ..placement.clone() };
    for job in problem.jobs.iter().filter(|job| flow.needs_task(job.node)) {
        if let Site::Unit(unit) = job.site {
            placement.tasks[job.node.index()] = Some(room.id(assignment[unit]));
        }
    }
    for (unit, &task) in problem.units.iter().zip(assignment) {
        for &variable in &unit.variables {
            placement.homes[variable.index()] = vec![room.id(task)];
            let bytes = shard_bytes(&[flow.graph.variable(variable)], 0);
            placement.free_bytes[task] = placement.free_bytes[task].checked_sub(bytes)?;
        }
    }
    Some(placement)
}

/// Gives each unit the first task with room, counting from where `start` says among so many tasks.
fn in_turn(problem: &Problem, mut start: impl FnMut(usize, usize) -> usize) -> Assignment {
    let mut free_bytes = problem.free_bytes.clone();
    let choose = |(index, unit): (usize, &problem::Unit)| {
        let first = start(index, unit.tasks.len()) % unit.tasks.len();
        let mut tasks = unit.tasks[first..].iter().chain(&unit.tasks[..first]).copied();
        let task = tasks.find(|&task| free_bytes[task] >= unit.bytes).unwrap_or(unit.tasks[first]);
        free_bytes[task] = free_bytes[task].saturating_sub(unit.bytes);
        task
    };
    problem.units.iter().enumerate().map(choose).collect()
}

/// The first of those that cost least.
fn cheapest<T>(candidates: impl IntoIterator<Item = (Cost, T)>) -> Option<(Cost, T)> {
    candidates.into_iter().reduce(|best, next| if next.0 < best.0 { next } else { best })
}

/// Searches from two starts. A partition sends the fewest bytes, and linear clustering keeps apart what is due at the same time.
/// A hasty plan has no search, and takes the `earlier` tasks of its units in place of a partition if it has any.
fn best_in_steady_state(problem: &Problem, earlier: Option<&[Option<usize>]>) -> Assignment {
    let plain = list::schedule(problem, Aim::EarliestArrival, &[]);
    if problem.units.iter().all(|unit| unit.tasks.len() == 1) {
        return plain;
    }
    let alone: Vec<u32> = (0..problem.units.len() as u32).collect();
    let outline = Outline::new(problem, &alone, &plain);
    let mut estimator = Estimator::new(problem, &outline);
    let mut partitioner = Partitioner::new(problem);
    let mut found = match earlier.map(|tasks| list::schedule(problem, Aim::EarliestArrival, tasks)) {
        Some(reused) => vec![(estimator.cost_of_units(&reused), reused)],
        None => Vec::from_iter(best_partition(problem, &mut partitioner, &mut estimator)),
    };
    if !problem.costs.is_hasty {
        let periods = CLUSTER_SCALES.map(|scale| scale * partitioner.least_seconds);
        let starts = periods.into_iter().flat_map(|period| partitioner.linear_clusterings(period));
        let priced = starts.map(|start| (estimator.cost_of_units(&start.assignment), start));
        let (cost, Start { assignment, clusters }) = cheapest(priced).expect("there are scales");
        found.push((cost, assignment));
        for (cost, assignment) in &mut found {
            let improved = anneal::improve(problem, &clusters, assignment);
            let improved_cost = estimator.cost_of_units(&improved);
            if improved_cost < *cost {
                (*cost, *assignment) = (improved_cost, improved);
            }
        }
    }
    let plain_cost = estimator.cost_of_units(&plain);
    cheapest(found).filter(|(cost, _)| cost.times(LEAST_GAIN) < plain_cost).map_or(plain, |(_, best)| best)
}

/// Partitions at several scales, since the best number of tasks is not known.
fn best_partition(
    problem: &Problem,
    partitioner: &mut Partitioner,
    estimator: &mut Estimator,
) -> Option<(Cost, Assignment)> {
    let movable = problem.units.iter().filter(|unit| unit.tasks.len() > 1).count();
    let attempts = (PARTITIONING_EFFORT / problem.jobs.len().max(1)).clamp(4, MOST_PARTITIONS);
    let attempts = if problem.costs.is_hasty { HASTY_PARTITIONS } else { attempts };
    let mut best: Option<(Cost, (f64, Assignment))> = None;
    for attempt in 0..attempts.min(movable) {
        let period = match SCALES.get(attempt) {
            Some(scale) => scale * partitioner.least_seconds,
            None => best.as_ref()?.1.0 * [0.85, 1.0, 1.18][attempt % 3],
        };
        let assignment = partitioner.partition(period);
        best =
            cheapest(best.into_iter().chain([(estimator.cost_of_units(&assignment), (period, assignment))]));
    }
    best.map(|(cost, (_, assignment))| (cost, assignment))
}
