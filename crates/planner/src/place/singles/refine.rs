//! Improves an assignment by moving a few units at a time, mostly those that bound the period.

use super::Assignment;
use super::evaluate::Evaluator;
use super::problem::{Problem, Site, Spot};
use crate::place::Dice;

/// Scoring a move visits every job and task. This bounds those visits, over all moves.
const EFFORT: usize = 8_000_000;
const MOVES_PER_UNIT: usize = 24;
/// The most neighbours that move along with a unit.
const COMPANIONS: usize = 6;

pub(super) fn refine(problem: &Problem, evaluator: &mut Evaluator, mut assignment: Assignment) -> Assignment {
    let movable: Vec<usize> =
        (0..problem.units.len()).filter(|&unit| problem.units[unit].tasks.len() > 1).collect();
    let moves = (EFFORT / (problem.jobs.len() + problem.busy.len())).min(MOVES_PER_UNIT * movable.len());
    if moves == 0 {
        return assignment;
    }
    let mut best = evaluator.score(&assignment);
    let (mut culprits, mut busy) = (evaluator.culprits(), evaluator.busy.clone());
    let mut mover = Mover { problem, dice: Dice(0) };
    for _ in 0..moves {
        let from = if culprits.is_empty() || mover.dice.below(4) == 0 { &movable } else { &culprits };
        let unit = from[mover.dice.below(from.len())];
        let (source, target) = (assignment[unit], mover.target(unit, &assignment, &busy));
        let mut party = mover.party(unit, &assignment);
        party.retain(|&unit| source != target && problem.units[unit].tasks.binary_search(&target).is_ok());
        if party.is_empty() {
            continue;
        }
        party.iter().for_each(|&unit| assignment[unit] = target);
        let score = evaluator.score(&assignment);
        if score.beats(&best) {
            (best, culprits) = (score, evaluator.culprits());
            busy.clone_from(&evaluator.busy);
        } else {
            party.iter().for_each(|&unit| assignment[unit] = source);
        }
    }
    assignment
}

struct Mover<'a> {
    problem: &'a Problem<'a>,
    dice: Dice,
}

impl Mover<'_> {
    /// A job that hands something to a unit, or takes something from it.
    fn neighbour(&mut self, unit: usize) -> Option<usize> {
        let problem = self.problem;
        let job = &problem.jobs[self.dice.pick(&problem.units[unit].jobs)?];
        let makers = job.inputs.iter().map(|&input| problem.products[input].maker);
        let readers =
            problem.products[job.outputs.clone()].iter().flat_map(|product| &product.readers).copied();
        self.dice.pick(&makers.chain(readers).collect::<Vec<_>>())
    }

    /// A neighbour's task, the idlest task on its machine, or the idlest of a few anywhere.
    fn target(&mut self, unit: usize, assignment: &[usize], busy: &[f64]) -> usize {
        let (problem, tasks) = (self.problem, &self.problem.units[unit].tasks);
        let spot = self.neighbour(unit).map_or(Spot::Wide, |job| problem.spot(job, assignment));
        let candidates: Vec<usize> = match (spot, problem.machine(spot), self.dice.below(4)) {
            (Spot::Task(task), _, 0 | 1) => vec![task],
            (_, Some(machine), ..3) => {
                tasks.iter().copied().filter(|&task| problem.machine_of[task] == machine).collect()
            }
            _ => (0..8).filter_map(|_| self.dice.pick(tasks)).collect(),
        };
        let seconds = problem.jobs[problem.units[unit].jobs[0]].seconds;
        let then = |task: usize| busy[task] + seconds * problem.slowness[task];
        candidates.into_iter().min_by(|&a, &b| then(a).total_cmp(&then(b))).unwrap_or(assignment[unit])
    }

    /// A unit, and perhaps some that are connected to it on its task. Moving it alone would cut those edges.
    fn party(&mut self, unit: usize, assignment: &[usize]) -> Vec<usize> {
        let mut party = vec![unit];
        for _ in 0..self.dice.below(2) * self.dice.below(2 * COMPANIONS) {
            let member = party[self.dice.below(party.len())];
            if let Some(Site::Unit(other)) = self.neighbour(member).map(|job| self.problem.jobs[job].site)
                && assignment[other] == assignment[unit]
                && !party.contains(&other)
                && party.len() <= COMPANIONS
            {
                party.push(other);
            }
        }
        party
    }
}
