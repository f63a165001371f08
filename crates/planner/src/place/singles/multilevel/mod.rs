//! Multilevel hypergraph partitioning, weighted by time.
//!
//! Units that exchange much are merged, again and again, until the clusters are about as large as a task should be.
//! Those are placed, and the merging is undone level by level, with moves at each. A move of a whole cluster can
//! take a tensor off a machine, where no move of one operation would.

mod coarsen;
mod hypergraph;
mod schedule;
mod settle;
mod timing;

use hypergraph::Hypergraph;
use schedule::ListScheduler;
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
/// The tasks to schedule on, over those that the work would fill in the shortest possible period.
const WIDTHS: [f64; 4] = [0.9, 1.2, 1.6, 2.2];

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
pub(super) struct Schedule {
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
        let coarser = levels(self.problem, &self.finest, period, &GRAINS, &mut self.rng);
        let graph_at = |level: usize| level.checked_sub(1).map_or(&self.finest, |below| &coarser[below].1);
        let coarsest = graph_at(coarser.len());
        let mut seating = Seating::new(self.problem, coarsest, period);
        seating.anneal(
            coarsest,
            (COARSE_VISITS / coarsest.vertices.len().max(1)).clamp(FINE_SWEEPS, MOST_COARSE_SWEEPS),
            &mut self.rng,
        );
        for (level, (parents, _)) in coarser.iter().enumerate().rev() {
            seating.tasks = parents.iter().map(|&parent| seating.tasks[parent as usize]).collect();
            (0..FINE_SWEEPS).for_each(|_| seating.sweep(graph_at(level), 0.0, &mut self.rng));
        }
        seating.tasks[..self.problem.units.len()].to_vec()
    }

    /// Merges only what is not worth running side by side, and list-schedules those clusters on several numbers of tasks.
    pub fn schedules(&mut self, period: f64) -> Vec<Schedule> {
        let (problem, finest) = (self.problem, Hypergraph::new(self.problem, &self.timing, 0.0));
        let coarser = levels(problem, &finest, period, &[1.0], &mut self.rng);
        let clusters = clusters(problem.units.len(), &coarser);
        let graph = coarser.last().map_or(&finest, |(_, graph)| graph);
        let scheduler = ListScheduler::new(problem, graph, &self.timing, &clusters);
        let work: f32 = graph.vertices.iter().map(|vertex| vertex.load.total()).sum();
        let schedule = |width: f64| {
            let tasks = scheduler.schedule((width * f64::from(work) / self.least_seconds).ceil() as usize);
            let assignment = clusters.iter().map(|&cluster| tasks[cluster as usize]).collect();
            Schedule { assignment, clusters: clusters.clone() }
        };
        WIDTHS.map(schedule).into()
    }
}

fn levels(problem: &Problem, finest: &Hypergraph, period: f64, grains: &[f32], rng: &mut Rng) -> Levels {
    let mut levels = Levels::new();
    for &grain in grains {
        while let graph = levels.last().map_or(finest, |level| &level.1)
            && let Some(level) = coarsen::coarsen(problem, graph, period, grain, rng)
        {
            levels.push(level);
        }
    }
    levels
}

/// The cluster of each unit at the coarsest level.
fn clusters(units: usize, levels: &Levels) -> Vec<u32> {
    let climb = |unit| levels.iter().fold(unit, |cluster: u32, (parents, _)| parents[cluster as usize]);
    (0..units as u32).map(climb).collect()
}
