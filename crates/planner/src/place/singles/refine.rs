//! Improves an assignment by trying moves against the quick score, mostly of what bounds the period.

use super::Assignment;
use super::evaluate::Evaluator;
use super::problem::{Problem, Site, Spot};
use crate::place::Rng;

/// Scoring a move visits every job and task. This bounds those visits, over all moves.
const EFFORT: usize = 6_000_000;
const MOVES_PER_UNIT: usize = 24;

/// `levels` are clusters of units that may move together.
pub(super) fn refine(
    problem: &Problem,
    evaluator: &mut Evaluator,
    mut assignment: Assignment,
    levels: &[Vec<u32>],
) -> Assignment {
    let movable: Vec<usize> =
        (0..problem.units.len()).filter(|&unit| problem.units[unit].tasks.len() > 1).collect();
    let moves = (EFFORT / (problem.jobs.len() + problem.busy.len())).min(MOVES_PER_UNIT * movable.len());
    if moves == 0 {
        return assignment;
    }
    let mut best = evaluator.score(&assignment);
    let (mut culprits, mut busy) = (evaluator.culprits(), evaluator.busy.clone());
    let mut mover = Mover { problem, levels, rng: Rng(0) };
    for _ in 0..moves {
        stepwise_tensor::cancel::check();
        let from = if culprits.is_empty() || mover.rng.below(4) == 0 { &movable } else { &culprits };
        let unit = from[mover.rng.below(from.len())];
        let Some(changed) = mover.propose(unit, &assignment, &busy) else { continue };
        let score = evaluator.score(&changed);
        if score.beats(&best) {
            (best, culprits, assignment) = (score, evaluator.culprits(), changed);
            busy.clone_from(&evaluator.busy);
        }
    }
    assignment
}

struct Mover<'a> {
    problem: &'a Problem<'a>,
    levels: &'a [Vec<u32>],
    rng: Rng,
}

impl Mover<'_> {
    /// Moves a unit with its cluster at some level, or swaps all that its task has with another's.
    fn propose(&mut self, unit: usize, assignment: &[usize], busy: &[f64]) -> Option<Assignment> {
        let (source, level) = (assignment[unit], self.rng.below(self.levels.len() + 2));
        let is_swap = level > self.levels.len();
        let is_together = |other: &usize| match self.levels.get(level) {
            Some(clusters) => clusters[*other] == clusters[unit] && assignment[*other] == source,
            None => *other == unit || is_swap && assignment[*other] == source,
        };
        let party: Vec<usize> = (0..assignment.len()).filter(is_together).collect();
        let target =
            (0..4).find_map(|_| self.target(&party, assignment, busy).filter(|&task| task != source))?;
        let returning = (0..assignment.len()).filter(|&other| is_swap && assignment[other] == target);
        let mut changed = assignment.to_vec();
        for (unit, task) in
            party.into_iter().map(|unit| (unit, target)).chain(returning.map(|unit| (unit, source)))
        {
            if self.problem.units[unit].tasks.binary_search(&task).is_ok() {
                changed[unit] = task;
            }
        }
        Some(changed).filter(|changed| changed != assignment)
    }

    /// Where some job runs that hands something to the party or takes something from it, on another task.
    fn neighbour(&mut self, party: &[usize], assignment: &[usize]) -> Option<Spot> {
        let (problem, unit) = (self.problem, self.rng.pick(party)?);
        let job = &problem.jobs[self.rng.pick(&problem.units[unit].jobs)?];
        let makers = job.inputs.iter().map(|&input| problem.products[input].maker);
        let readers =
            problem.products[job.outputs.clone()].iter().flat_map(|product| &product.readers).copied();
        let outside = makers.chain(readers).filter(|&job| problem.jobs[job].site != Site::Unit(unit));
        let spots: Vec<Spot> = outside.map(|job| problem.spot(job, assignment)).collect();
        self.rng.pick(&spots).filter(|&spot| spot != Spot::Task(assignment[unit]))
    }

    /// A neighbour's task, or one of the idler ones: on its machine, on the party's own, or anywhere.
    fn target(&mut self, party: &[usize], assignment: &[usize], busy: &[f64]) -> Option<usize> {
        let problem = self.problem;
        let tasks = party
            .iter()
            .map(|&unit| &problem.units[unit].tasks)
            .min_by_key(|tasks| (tasks.len() == 1, tasks.len()))?;
        let own = Spot::Task(assignment[party[0]]);
        let spot = (0..8).find_map(|_| self.neighbour(party, assignment)).unwrap_or(own);
        let machine = match (spot, self.rng.below(8)) {
            (Spot::Task(task), ..3) => return Some(task),
            (_, ..5) => problem.machine(spot),
            (_, ..7) => problem.machine(own),
            _ => None,
        };
        let among: Vec<usize> = tasks
            .iter()
            .copied()
            .filter(|&task| machine.is_none_or(|machine| problem.machine_of[task] == machine))
            .collect();
        let jobs = party.iter().flat_map(|&unit| &problem.units[unit].jobs);
        let seconds: f64 = jobs.map(|&job| problem.jobs[job].seconds).sum();
        let then = |task: usize| busy[task] + seconds * problem.slowness[task];
        (0..3).filter_map(|_| self.rng.pick(&among)).min_by(|&a, &b| then(a).total_cmp(&then(b)))
    }
}
