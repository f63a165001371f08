//! A task for each operation that runs once.

mod evaluate;
mod list;
mod problem;
mod refine;

use evaluate::Evaluator;
use list::Weights;
use problem::{Problem, Site};
use stepwise_graph::GraphError;

use super::affinity::Affinity;
use super::{Constraints, Placement, Room};
use crate::flow::Flow;
use crate::{Placer, TaskId};

/// A task, by its position in the cluster, for each of a problem's units.
type Assignment = Vec<usize>;

/// List scheduling weighs every task for every job. This bounds that product, over all the schedules tried.
const SCHEDULING_EFFORT: usize = 200_000_000;

/// Gives the assignments that are worth a full prediction: for each, the task of each node.
pub(super) fn place(
    flow: &Flow,
    room: &mut Room,
    constraints: &Constraints,
    affinity: &Affinity,
    placement: &Placement,
    placer: Placer,
) -> Result<Vec<Vec<Option<TaskId>>>, GraphError> {
    let affinity = Some(affinity).filter(|_| placer == Placer::Cost);
    let problem = Problem::new(flow, room, constraints, affinity, placement)?;
    let finalists = match placer {
        Placer::Cost => best_in_steady_state(&problem),
        Placer::Greedy => vec![list::schedule(&problem, Weights::EARLIEST_FINISH)],
        Placer::RoundRobin => vec![in_turn(&problem, |unit, _| unit)],
        Placer::Random(_) => {
            vec![in_turn(&problem, |_, tasks| room.dice.as_mut().map_or(0, |dice| dice.below(tasks)))]
        }
    };
    let by_node = |assignment: Assignment| {
        let mut tasks = vec![None; flow.id_limit()];
        for job in &problem.jobs {
            if let Site::Unit(unit) = job.site {
                tasks[job.node.index()] = Some(room.id(assignment[unit]));
            }
        }
        tasks
    };
    Ok(finalists.into_iter().map(by_node).collect())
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
    tried.sort_by(|(a, _), (b, _)| a.compare(b));
    let refined = refine::refine(problem, &mut evaluator, tried[0].1.clone());
    let best = evaluator.score(&refined);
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
