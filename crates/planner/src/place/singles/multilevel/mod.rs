//! Multilevel hypergraph partitioning, weighted by time.
//!
//! Units that exchange much are merged, again and again, until the clusters are about as large as a task should be.
//! Those are placed, and the merging is undone level by level, with moves at each. A move of a whole cluster can
//! take a tensor off a machine, where no move of one operation would.

mod coarsen;
mod hypergraph;
mod settle;
mod timing;

use hypergraph::Hypergraph;
use settle::Seating;
use timing::Timing;

use super::Assignment;
use super::problem::Problem;
use crate::place::Dice;

/// Visits to vertices at the coarsest level, where they do most good, and sweeps at each of the others.
const COARSE_VISITS: usize = 6000;
const FINE_SWEEPS: usize = 2;

pub(super) struct Partitioner<'a> {
    problem: &'a Problem<'a>,
    finest: Hypergraph,
    /// No assignment has a shorter period.
    pub least_seconds: f64,
    dice: Dice,
}

/// An assignment, and the clusters that it was made of.
pub(super) struct Partition {
    pub assignment: Assignment,
    /// For each level, the cluster of each unit.
    pub levels: Vec<Vec<u32>>,
}

impl<'a> Partitioner<'a> {
    pub fn new(problem: &'a Problem<'a>) -> Self {
        let timing = Timing::new(problem);
        Self {
            problem,
            finest: Hypergraph::new(problem, &timing),
            least_seconds: timing.least_seconds,
            dice: Dice(1),
        }
    }

    /// Aims at tasks that are each busy for about `period`. A longer one uses fewer, and sends less.
    pub fn partition(&mut self, period: f64) -> Partition {
        let mut coarser: Vec<(Vec<u32>, Hypergraph)> = Vec::new();
        while let Some(level) = coarsen::coarsen(
            self.problem,
            coarser.last().map_or(&self.finest, |level| &level.1),
            period,
            &mut self.dice,
        ) {
            coarser.push(level);
        }
        let graph_at = |level: usize| level.checked_sub(1).map_or(&self.finest, |below| &coarser[below].1);
        let coarsest = graph_at(coarser.len());
        let mut seating = Seating::new(self.problem, coarsest, period);
        seating.anneal(
            coarsest,
            (COARSE_VISITS / coarsest.vertices.len().max(1)).max(FINE_SWEEPS),
            &mut self.dice,
        );
        for (level, (parents, _)) in coarser.iter().enumerate().rev() {
            seating.tasks = parents.iter().map(|&parent| seating.tasks[parent as usize]).collect();
            (0..FINE_SWEEPS).for_each(|_| seating.sweep(graph_at(level), 0.0, &mut self.dice));
        }
        let units = self.problem.units.len();
        let mut clusters: Vec<u32> = (0..units as u32).collect();
        let climb = |(parents, _): &(Vec<u32>, Hypergraph)| {
            clusters.iter_mut().for_each(|cluster| *cluster = parents[*cluster as usize]);
            clusters.clone()
        };
        Partition { assignment: seating.tasks[..units].to_vec(), levels: coarser.iter().map(climb).collect() }
    }
}
