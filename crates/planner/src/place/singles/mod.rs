//! A task for each operation that runs once.

mod agenda;
mod builder;
mod evaluate;
mod list;
mod multilevel;
mod problem;
mod refine;
mod rehearsal;

use evaluate::{Evaluator, Score};
use list::Aim;
use multilevel::{Partition, Partitioner};
use problem::{Problem, Site};
use stepwise_graph::{GraphError, VariableRef};
use stepwise_program::Placer;

use super::affinity::Affinity;
use super::shards::shard_bytes;
use super::{Constraints, Placement, Rng, Room};
use crate::flow::Flow;

/// A task, by its position in the cluster, for each of a problem's units.
type Assignment = Vec<usize>;

/// The jobs to partition, over all attempts. Effort is counted and not timed, so that a plan can be repeated.
const PARTITIONING_EFFORT: usize = 80_000;
const MOST_PARTITIONS: usize = 24;
const HASTY_PARTITIONS: usize = 2;
/// The periods to aim at first, over the least possible. Later attempts are made around the best of these.
const SCALES: [f64; 8] = [1.0, 1.7, 3.0, 0.6, 5.0, 9.0, 16.0, 32.0];
/// The periods that limit the clusters which are dealt out.
const DEALING_SCALES: [f64; 3] = [1.0, 1.7, 3.0];
/// A larger step would get too few moves of a rehearsal to gain by it.
const MOST_REHEARSED_JOBS: usize = 10_000;

/// What single operations have to fit around.
#[derive(Clone, Copy)]
pub(super) struct Setting<'a> {
    pub flow: &'a Flow<'a>,
    pub constraints: &'a Constraints,
    pub affinity: Option<&'a Affinity>,
    /// Of the variables and the replicas.
    pub placement: &'a Placement,
    /// The families of new variables that are placed along with the operations, whatever homes they have so far.
    pub drifters: &'a [&'a Vec<VariableRef>],
    /// Whether to allow memory for every tensor at once.
    pub is_cautious: bool,
}

/// Gives the placements that are worth a full prediction.
pub(super) fn place(setting: Setting, room: &mut Room, placer: Placer) -> Result<Vec<Placement>, GraphError> {
    let problem = Problem::new(setting, room)?;
    let assignments = assign(&problem, placer, &mut room.rng);
    Ok(assignments.iter().filter_map(|assignment| apply(setting, room, &problem, assignment)).collect())
}

fn assign(problem: &Problem, placer: Placer, rng: &mut Option<Rng>) -> Vec<Assignment> {
    match placer {
        Placer::Cost | Placer::CostWith(_) => best_in_steady_state(problem),
        Placer::Greedy => vec![list::schedule(problem, Aim::EarliestFinish)],
        Placer::RoundRobin => vec![in_turn(problem, |unit, _| unit)],
        Placer::Random(_) => {
            vec![in_turn(problem, |_, tasks| rng.as_mut().map_or(0, |rng| rng.below(tasks)))]
        }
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

/// Partitions at several scales, and refines the best. The quick score misses queues at agents, so the runners-up and
/// the simple placers' assignments go on to a full prediction too, if they come close.
fn best_in_steady_state(problem: &Problem) -> Vec<Assignment> {
    let mut evaluator = Evaluator::new(problem);
    let plain = list::schedule(problem, Aim::EarliestArrival);
    let plain_score = evaluator.score(&plain);
    let mut partitioner = Partitioner::new(problem);
    let (mut tried, levels) = partitions(problem, &mut partitioner, &mut evaluator);
    if problem.costs.is_hasty {
        let best = tried.into_iter().next().filter(|(score, _)| score.clearly_beats(&plain_score));
        return vec![best.map_or(plain, |(_, assignment)| assignment)];
    }
    tried.truncate(4);
    for assignment in
        [plain.clone(), list::schedule(problem, Aim::EarliestFinish), in_turn(problem, |unit, _| unit)]
    {
        tried.push((evaluator.score(&assignment), assignment));
    }
    tried.sort_by(|(a, _), (b, _)| a.compare(b));
    // Earliest finish wakes an idle task for any trifle. Of those that are about as good, the most compact go on.
    let leader = tried[0].0;
    let fewest =
        tried.iter().filter(|(score, _)| !leader.clearly_beats(score)).map(|(score, _)| score.tasks).min();
    tried.retain(|(score, _)| score.tasks <= 2 * fewest.unwrap_or(leader.tasks));
    let leader = evaluator.score(&tried[0].1);
    let is_worth_it = evaluator.is_bound_by_chain()
        && problem.jobs.len() <= MOST_REHEARSED_JOBS
        && leader.clearly_beats(&plain_score);
    let rehearsed = if is_worth_it { rehearsed(problem, &mut partitioner, &mut evaluator) } else { None };
    // A partition packs its tasks by estimates, and loses more than a rehearsed assignment when those are wrong.
    if let Some((score, assignment)) = &rehearsed
        && score.rivals(&leader)
    {
        return vec![assignment.clone()];
    }
    let refined = refine::refine(problem, &mut evaluator, tried[0].1.clone(), &levels);
    let best = evaluator.score(&refined);
    if !best.clearly_beats(&plain_score) && plain_score.tasks <= best.tasks {
        return vec![plain];
    }
    let mut finalists = vec![refined];
    finalists.extend(rehearsed.map(|(_, assignment)| assignment));
    for (score, assignment) in tried.into_iter().take(PARTITIONING_EFFORT / (4 * problem.jobs.len())) {
        if score.comes_close_to(&best) && !finalists.contains(&assignment) {
            finalists.push(assignment);
        }
    }
    finalists
}

/// The best of several deals, improved by rehearsal. It tends to be as quick as a partition, on fewer tasks.
fn rehearsed(
    problem: &Problem,
    partitioner: &mut Partitioner,
    evaluator: &mut Evaluator,
) -> Option<(Score, Assignment)> {
    let periods = DEALING_SCALES.map(|scale| scale * partitioner.least_seconds);
    let deals = periods.into_iter().flat_map(|period| partitioner.deal(period));
    let (_, best) =
        deals.map(|deal| (evaluator.score(&deal.assignment), deal)).min_by(|a, b| a.0.compare(&b.0))?;
    let assignment = rehearsal::rehearse(problem, best.levels.last()?, &best.assignment);
    Some((evaluator.score(&assignment), assignment)).filter(|(score, _)| score.fits())
}

/// Scored partitions, the best first, and the clusters of that one.
fn partitions(
    problem: &Problem,
    partitioner: &mut Partitioner,
    evaluator: &mut Evaluator,
) -> (Vec<(Score, Assignment)>, Vec<Vec<u32>>) {
    let mut found: Vec<(Score, f64, Partition)> = Vec::new();
    let movable = problem.units.iter().filter(|unit| unit.tasks.len() > 1).count();
    let attempts = (PARTITIONING_EFFORT / problem.jobs.len().max(1)).clamp(4, MOST_PARTITIONS);
    let attempts = if problem.costs.is_hasty { HASTY_PARTITIONS } else { attempts };
    for attempt in 0..attempts.min(movable) {
        let period = match SCALES.get(attempt) {
            Some(scale) => scale * partitioner.least_seconds,
            None => found[0].1 * [0.85, 1.0, 1.18][attempt % 3],
        };
        let partition = partitioner.partition(period);
        found.push((evaluator.score(&partition.assignment), period, partition));
        found.sort_by(|a, b| a.0.compare(&b.0));
    }
    let levels = found.first_mut().map_or_else(Vec::new, |best| std::mem::take(&mut best.2.levels));
    (found.into_iter().map(|(score, _, partition)| (score, partition.assignment)).collect(), levels)
}
