//! A task for each operation that runs once.

mod agenda;
mod evaluate;
mod list;
mod multilevel;
mod problem;
mod refine;

use evaluate::Evaluator;
use list::Weights;
use multilevel::Partitioner;
use problem::{Problem, Site};
use stepwise_graph::{GraphError, VariableRef};

use super::affinity::Affinity;
use super::shards::shard_bytes;
use super::{Constraints, Dice, Placement, Room};
use crate::Placer;
use crate::flow::Flow;

/// A task, by its position in the cluster, for each of a problem's units.
type Assignment = Vec<usize>;

/// List scheduling weighs every task for every job. This bounds that product, over all the schedules tried.
const SCHEDULING_EFFORT: usize = 200_000_000;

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
    let assignments = assign(&problem, placer, &mut room.dice);
    Ok(assignments.iter().filter_map(|assignment| apply(setting, room, &problem, assignment)).collect())
}

fn assign(problem: &Problem, placer: Placer, dice: &mut Option<Dice>) -> Vec<Assignment> {
    match placer {
        Placer::Cost => best_in_steady_state(problem),
        Placer::Greedy => vec![list::schedule(problem, Weights::EARLIEST_FINISH)],
        Placer::RoundRobin => vec![in_turn(problem, |unit, _| unit)],
        Placer::Random(_) => {
            vec![in_turn(problem, |_, tasks| dice.as_mut().map_or(0, |dice| dice.below(tasks)))]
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

/// List schedules, from those that care only for latency to those that care mostly for the busiest process. Each
/// has the weight of finishing early, that of the work of transfers, and a cap as a share of the best period so far.
const RECIPES: [(f64, f64, f64); 9] = [
    (1.0, 1.0, f64::INFINITY),
    (0.05, 1.0, 0.7),
    (1.0, 1.0, 0.6),
    (1.0, 6.0, f64::INFINITY),
    (0.05, 1.0, 0.7),
    (0.0, 1.0, 0.85),
    (0.05, 1.0, 0.5),
    (1.0, 1.0, 0.3),
    (0.05, 1.0, 0.9),
];

/// Refines the best of some list schedules. The quick score misses queues at agents, so the runners-up go on too.
fn best_in_steady_state(problem: &Problem) -> Vec<Assignment> {
    let mut evaluator = Evaluator::new(problem);
    let plain = list::schedule(problem, Weights { looks_ahead: true, ..Weights::EARLIEST_FINISH });
    let plain_score = evaluator.score(&plain);
    let greedy = list::schedule(problem, Weights::EARLIEST_FINISH);
    let baselines = [greedy, in_turn(problem, |unit, _| unit)];
    let mut tried = vec![(plain_score, plain.clone())];
    tried.extend(baselines.iter().map(|assignment| (evaluator.score(assignment), assignment.clone())));
    let attempts = SCHEDULING_EFFORT / (problem.jobs.len() * problem.slowness.len()).max(1);
    for (finish, transfers, cap) in RECIPES.into_iter().take(attempts.max(2)) {
        let period = tried.iter().map(|(score, _)| score.period).fold(f64::INFINITY, f64::min);
        let weights = Weights {
            finish,
            transfers,
            cap_seconds: cap * period.max(f64::MIN_POSITIVE),
            looks_ahead: true,
        };
        let assignment = list::schedule(problem, weights);
        tried.push((evaluator.score(&assignment), assignment));
    }
    let knob = |name: &str, default: f64| std::env::var(name).map_or(default, |v| v.parse().unwrap());
    let began = std::time::Instant::now();
    let listed = tried.iter().map(|(score, _)| score.period).fold(f64::INFINITY, f64::min);
    let mut partitioner = Partitioner::new(problem);
    let mut partitions: Vec<(evaluate::Score, f64, multilevel::Partition)> = Vec::new();
    for attempt in 0..knob("ATTEMPTS", 16.0) as i32 {
        let period = match partitions.first() {
            Some(best) if attempt >= 7 => best.1 * [0.85, 1.0, 1.18][attempt as usize % 3],
            _ => partitioner.least_seconds * 0.5 * 1.6f64.powi(attempt),
        };
        let partition = partitioner.partition(period);
        let score = evaluator.score(&partition.assignment);
        if knob("V", 0.0) > 0.0 {
            eprint!(
                "{:.1}:{:.1}({}) ",
                period * 1e3,
                score.period * 1e3,
                partition.levels.last().map_or(0, |l| *l.iter().max().unwrap())
            );
        }
        partitions.push((score, period, partition));
        partitions.sort_by(|a, b| a.0.compare(&b.0));
    }
    let levels = partitions.first().map_or_else(Vec::new, |best| best.2.levels.clone());
    if knob("START", 1.0) > 0.0 {
        tried.extend(partitions.into_iter().map(|(score, _, partition)| (score, partition.assignment)));
    }
    tried.sort_by(|(a, _), (b, _)| a.compare(b));
    let mid = began.elapsed();
    let refined =
        refine::refine(problem, &mut evaluator, tried[0].1.clone(), &levels, knob("EFFORT", 2e7) as usize);
    let best = evaluator.score(&refined);
    if knob("V", 0.0) > 0.0 {
        eprintln!(
            "\n  list {:.2} start {:.2} refined {:.2} {mid:.1?} {:.1?}",
            listed * 1e3,
            tried[0].0.period * 1e3,
            best.period * 1e3,
            began.elapsed()
        );
    }
    if !best.clearly_beats(&plain_score) {
        return vec![plain];
    }
    let runners_up = tried.into_iter().take(attempts.min(3)).map(|(_, assignment)| assignment);
    let mut finalists = Vec::new();
    for assignment in [refined].into_iter().chain(baselines).chain(runners_up) {
        if !finalists.contains(&assignment) && evaluator.score(&assignment).fits_as_well_as(&best) {
            finalists.push(assignment);
        }
    }
    finalists
}
