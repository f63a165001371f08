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

pub(super) fn place(
    flow: &Flow,
    room: &mut Room,
    constraints: &Constraints,
    affinity: &Affinity,
    placement: &Placement,
    placer: Placer,
) -> Result<Vec<Option<TaskId>>, GraphError> {
    let affinity = Some(affinity).filter(|_| placer == Placer::Cost);
    let problem = Problem::new(flow, room, constraints, affinity, placement)?;
    let assignment = match placer {
        Placer::Cost => best_in_steady_state(&problem),
        Placer::Greedy => list::schedule(&problem, Weights::EARLIEST_FINISH),
        Placer::RoundRobin => in_turn(&problem, |unit, _| unit),
        Placer::Random(_) => {
            in_turn(&problem, |_, tasks| room.dice.as_mut().map_or(0, |dice| dice.below(tasks)))
        }
    };
    let mut tasks = vec![None; flow.id_limit()];
    for job in &problem.jobs {
        if let Site::Unit(unit) = job.site {
            tasks[job.node.index()] = Some(room.id(assignment[unit]));
        }
    }
    Ok(tasks)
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

/// Tries list schedules, from one that cares only for latency to some that care mostly for the busiest process,
/// and refines the best.
fn best_in_steady_state(problem: &Problem) -> Assignment {
    let mut evaluator = Evaluator::new(problem);
    let mut best = list::schedule(problem, Weights::EARLIEST_FINISH);
    let mut best_score = evaluator.score(&best);
    let attempts = SCHEDULING_EFFORT / (problem.jobs.len() * problem.slowness.len()).max(1);
    // The weight of finishing early, that of the work of transfers, and the cap as a share of the best period.
    let recipes = [
        (1.0, 1.0, f64::INFINITY),
        (0.05, 1.0, 0.7),
        (1.0, 1.0, 0.8),
        (1.0, 6.0, f64::INFINITY),
        (0.05, 1.0, 0.7),
        (0.0, 1.0, 0.85),
        (0.05, 1.0, 0.5),
        (0.3, 1.0, 0.9),
        (0.05, 1.0, 0.9),
    ];
    for (finish, transfers, cap) in recipes.into_iter().take(attempts.max(2)) {
        let cap_seconds = cap * best_score.period.max(f64::MIN_POSITIVE);
        let assignment =
            list::schedule(problem, Weights { finish, transfers, cap_seconds, looks_ahead: true });
        let score = evaluator.score(&assignment);
        if score.beats(&best_score) {
            (best, best_score) = (assignment, score);
        }
    }
    refine::refine(problem, &mut evaluator, best)
}
