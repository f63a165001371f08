//! Multilevel hypergraph partitioning, weighted by time.
//!
//! Units that exchange much are merged, again and again, until the clusters are about as large as a task should be.
//! Those are placed, and the merging is undone level by level, with moves at each. A move of a whole cluster can
//! take a tensor off a machine, where no move of one operation would.

mod coarsen;
mod hypergraph;
mod paths;
mod settle;
mod small_jobs;
mod timing;

use hypergraph::Hypergraph;
use settle::Seating;
use timing::Timing;

use super::Assignment;
use super::problem::Problem;
use crate::place::Rng;

/// Visits to vertices at the coarsest level, where they do most good.
const COARSE_VISITS: usize = 6000;
/// A small graph settles within this many sweeps of its coarsest level.
const MOST_COARSE_SWEEPS: usize = 100;
/// The sweeps at each of the finer levels.
const FINE_SWEEPS: usize = 2;
/// A second on the chain counts for this much more than a second of processor time anywhere.
const CHAIN_WEIGHT: f64 = 2.0;
/// What belongs together most is merged first, so that no cluster takes half of one block and half of the next.
const GRAINS: [f32; 5] = [4.0, 2.0, 1.0, 0.4, 0.0];
/// The periods to seat paths for, over the least possible. At a longer one, more paths share a task.
const PATH_SCALES: [f64; 4] = [0.6, 0.9, 1.3, 2.0];

/// For each level, the cluster that each vertex of the one below has joined, and the graph of those.
type Levels = Vec<(Vec<u32>, Hypergraph)>;

pub(super) struct Partitioner<'a> {
    problem: &'a Problem<'a>,
    timing: Timing,
    finest: Hypergraph,
    /// No assignment has a shorter period.
    pub least_seconds: f64,
    rng: Rng,
}

/// An assignment, and the clusters that it was made of.
pub(super) struct Start {
    pub assignment: Assignment,
    /// For each unit.
    pub clusters: Vec<u32>,
}

impl<'a> Partitioner<'a> {
    pub fn new(problem: &'a Problem<'a>) -> Self {
        let timing = Timing::new(problem);
        Self {
            problem,
            finest: Hypergraph::new(problem, &timing, CHAIN_WEIGHT),
            least_seconds: timing.least_seconds,
            timing,
            rng: Rng(1),
        }
    }

    /// Aims at tasks that are each busy for about `period`. A longer one uses fewer, and sends less.
    pub fn partition(&mut self, period: f64) -> Assignment {
        let coarser = coarsen_all(self.problem, &self.finest, Levels::new(), period, &GRAINS, &mut self.rng);
        let graph_at = |level: usize| level.checked_sub(1).map_or(&self.finest, |below| &coarser[below].1);
        let mut seating = seat(self.problem, graph_at(coarser.len()), period, &mut self.rng);
        for (level, (parents, _)) in coarser.iter().enumerate().rev() {
            seating.tasks = parents.iter().map(|&parent| seating.tasks[parent as usize]).collect();
            (0..FINE_SWEEPS).for_each(|_| seating.sweep(graph_at(level), 0.0, &mut self.rng));
        }
        seating.tasks[..self.problem.units.len()].to_vec()
    }

    /// Merges only what is not worth running side by side, joins those clusters into paths, and seats each path whole.
    pub fn linear_clusterings(&mut self, period: f64) -> Vec<Start> {
        let (problem, finest) = (self.problem, Hypergraph::new(self.problem, &self.timing, 0.0));
        let (units, vertices) = (problem.units.len(), finest.vertices.len());
        let mut groups = small_jobs::groups(problem);
        groups.extend(units as u32..vertices as u32);
        let grouped = vec![coarsen::merge_groups(problem, &finest, &groups)];
        let coarser = coarsen_all(problem, &finest, grouped, period, &[1.0], &mut self.rng);
        let (clusters, graph) = (clusters(vertices, &coarser), &coarser[coarser.len() - 1].1);
        let firsts = paths::cover(problem, graph, &self.timing, &clusters);
        // A path that is too large for a task is cut between two clusters.
        let (pieces, _) = coarsen::merge_groups(problem, graph, &firsts);
        let paths: Vec<u32> = clusters.iter().map(|&cluster| pieces[cluster as usize]).collect();
        let (paths, graph) = coarsen::merge_groups(problem, &self.finest, &paths);
        let start = |scale: f64| {
            let seating = seat(problem, &graph, scale * self.least_seconds, &mut self.rng);
            let assignment = paths[..units].iter().map(|&path| seating.tasks[path as usize]).collect();
            Start { assignment, clusters: clusters[..units].to_vec() }
        };
        PATH_SCALES.map(start).into()
    }
}

fn seat<'a>(problem: &'a Problem<'a>, coarsest: &Hypergraph, period: f64, rng: &mut Rng) -> Seating<'a> {
    let mut seating = Seating::new(problem, coarsest, period);
    let sweeps = (COARSE_VISITS / coarsest.vertices.len().max(1)).clamp(FINE_SWEEPS, MOST_COARSE_SWEEPS);
    seating.anneal(coarsest, sweeps, rng);
    seating
}

/// Adds to some `levels` until no more vertices merge.
fn coarsen_all(
    problem: &Problem,
    finest: &Hypergraph,
    mut levels: Levels,
    period: f64,
    grains: &[f32],
    rng: &mut Rng,
) -> Levels {
    for &grain in grains {
        while let graph = levels.last().map_or(finest, |level| &level.1)
            && let Some(level) = coarsen::coarsen(problem, graph, period, grain, rng)
        {
            levels.push(level);
        }
    }
    levels
}

/// The cluster of each of the finest vertices at the coarsest level.
fn clusters(vertices: usize, levels: &Levels) -> Vec<u32> {
    let climb = |vertex| levels.iter().fold(vertex, |cluster: u32, (parents, _)| parents[cluster as usize]);
    (0..vertices as u32).map(climb).collect()
}
