//! The search: simulated annealing over clusters of units, with every move priced by the model.

use super::Assignment;
use super::model::{Estimator, Outline};
use super::problem::{Problem, Spot};
use crate::place::Rng;

/// The segments and flows to price, over all moves.
const EFFORT: usize = 4_000_000;
/// A small step gets no more than this many moves for each block that can move.
const MOVES_PER_BLOCK: usize = 100;
/// At first, a move that loses about this share is accepted.
const FIRST_HEAT: f64 = 0.002;

/// Moves the `clusters` of units about, each as a whole.
pub(super) fn improve(problem: &Problem, clusters: &[u32], assignment: &[usize]) -> Assignment {
    let outline = Outline::new(problem, clusters, assignment);
    let spots: Vec<Spot> = outline.blocks.iter().flat_map(|block| block.spot).collect();
    let mut bytes = vec![0u64; problem.free_bytes.len()];
    problem
        .units
        .iter()
        .zip(assignment)
        .for_each(|(unit, &task)| bytes[task] = bytes[task].saturating_add(unit.bytes));
    let (moved, used, ends, critical) = Default::default();
    let mut search =
        Search { problem, outline: &outline, spots, bytes, rng: Rng(2), moved, used, ends, critical };
    let spots = search.anneal();
    let task =
        |(&block, &old): (&usize, &usize)| if let Spot::Task(task) = spots[block] { task } else { old };
    outline.block_of.iter().zip(assignment).map(task).collect()
}

struct Search<'a> {
    problem: &'a Problem<'a>,
    outline: &'a Outline,
    /// For each block.
    spots: Vec<Spot>,
    /// For each task.
    bytes: Vec<u64>,
    rng: Rng,
    /// The blocks of the move on trial, and where they were.
    moved: Vec<(usize, usize)>,
    // Of the last move that was kept:
    used: Vec<usize>,
    /// For each block, when it first had something to hand on.
    ends: Vec<f64>,
    /// The blocks that limit the pace.
    critical: Vec<usize>,
}

impl Search<'_> {
    fn anneal(&mut self) -> Vec<Spot> {
        let outline = self.outline;
        let mut estimator = Estimator::new(self.problem, outline);
        let movable = outline.blocks.iter().filter(|block| block.is_movable()).count();
        let moves = (EFFORT
            / (outline.segments.len() + outline.flows.len() / 4 + self.problem.busy.len() / 16).max(1))
        .min(MOVES_PER_BLOCK * movable);
        let mut cost = estimator.cost(&self.spots);
        let mut best = (cost, self.spots.clone());
        self.note(&estimator);
        for left in (0..moves).rev() {
            stepwise_tensor::cancel::check();
            if self.propose().is_some() {
                let luck = -((1 + self.rng.below(1024)) as f64 / 1024.0).ln();
                let tried = estimator.cost(&self.spots);
                if tried < cost.times(1.0 + FIRST_HEAT * luck * left as f64 / moves as f64) {
                    cost = tried;
                    self.moved.clear();
                    self.note(&estimator);
                    if cost < best.0 {
                        best = (cost, self.spots.clone());
                    }
                }
            }
            while let Some((block, task)) = self.moved.pop() {
                self.put(block, task);
            }
        }
        best.1
    }

    fn note(&mut self, estimator: &Estimator) {
        let mut is_used = vec![false; self.bytes.len()];
        let tasks = (0..self.spots.len()).filter_map(|block| self.task(block));
        self.used = tasks.filter(|&task| !std::mem::replace(&mut is_used[task], true)).collect();
        self.ends = (0..self.spots.len()).map(|block| estimator.first_end(block)).collect();
        self.critical = estimator.critical_blocks(&self.spots);
    }

    fn task(&self, block: usize) -> Option<usize> {
        if let Spot::Task(task) = self.spots[block] { Some(task) } else { None }
    }

    /// Makes a move, or part of one that has turned out to be impossible.
    fn propose(&mut self) -> Option<()> {
        let anyone = self.rng.below(self.spots.len());
        let block = self.rng.pick(&self.critical).filter(|_| self.rng.below(3) == 0).unwrap_or(anyone);
        let source = self.task(block)?;
        let target = self.target(block).filter(|&target| target != source)?;
        let on = |task| {
            (0..self.spots.len()).filter(|&other| self.spots[other] == Spot::Task(task)).collect::<Vec<_>>()
        };
        let (mut going, mut coming) = (on(source), on(target));
        let (ends, then) = (&self.ends, self.ends[block]);
        let apart = |other: &usize| (ends[*other] - then).abs();
        let rival = coming.iter().copied().min_by(|a, b| apart(a).total_cmp(&apart(b)));
        match self.rng.below(8) {
            ..3 => (going, coming) = (vec![block], Vec::new()),
            3..5 => (going, coming) = (vec![block], Vec::from_iter(rival)),
            // The two tasks change places from this time on, or up to it.
            kind @ 5..7 => {
                let theirs = rival.map_or(then, |rival| ends[rival]);
                let is_beyond = |end: f64, then: f64| if kind == 5 { end >= then } else { end <= then };
                going.retain(|&other| is_beyond(ends[other], then));
                coming.retain(|&other| is_beyond(ends[other], theirs));
            }
            _ => {}
        }
        for (blocks, from, to) in [(going, source, target), (coming, target, source)] {
            for block in blocks {
                let allowed = &self.outline.blocks[block].allowed;
                if !allowed.is_empty() && allowed.iter().all(|tasks| tasks.binary_search(&to).is_ok()) {
                    self.moved.push((block, from));
                    self.put(block, to);
                }
            }
        }
        (self.bytes[target] <= self.problem.free_bytes[target] && !self.moved.is_empty()).then_some(())
    }

    /// A neighbour's task, one on a neighbour's machine, any that is in use, or one of the quicker of those allowed.
    fn target(&mut self, block: usize) -> Option<usize> {
        let slowness = &self.problem.slowness;
        if self.rng.below(16) == 0 {
            let allowed = self.outline.blocks[block].allowed.first()?;
            let picks = (0..8).filter_map(|_| self.rng.pick(allowed));
            return picks.min_by(|&a, &b| slowness[a].total_cmp(&slowness[b]));
        }
        let neighbour = self.rng.pick(&self.outline.blocks[block].neighbours);
        let task = self.task(neighbour?)?;
        match self.rng.below(8) {
            ..4 => Some(task),
            4..7 => {
                let machines = &self.problem.machine_of;
                let [first, end] =
                    [0, 1].map(|past| machines.partition_point(|&other| other < machines[task] + past));
                let picks = [(); 2].map(|()| first + self.rng.below(end - first));
                picks.into_iter().min_by(|&a, &b| slowness[a].total_cmp(&slowness[b]))
            }
            _ => self.rng.pick(&self.used),
        }
    }

    fn put(&mut self, block: usize, task: usize) {
        let bytes = self.outline.blocks[block].bytes;
        if let Spot::Task(old) = std::mem::replace(&mut self.spots[block], Spot::Task(task)) {
            self.bytes[old] = self.bytes[old].saturating_sub(bytes);
        }
        self.bytes[task] = self.bytes[task].saturating_add(bytes);
    }
}
