//! The one model by which assignments are compared: an estimate of the time per step in the steady state.
//!
//! That time is about the largest of three limits. `path` simulates the longest path that a step must wait for, and `load` adds
//! up the work of the busiest process and of the busiest host's cores. Both work on an `outline` of the step.

mod load;
mod outline;
mod path;

use load::Load;
pub(super) use outline::Outline;
use path::Simulation;

use super::problem::{Problem, Spot};
use crate::predict::USABLE_CORES;

/// The last end of the path alone is flat almost everywhere, and rewards lucky timing, though any segment may be the one that is
/// late in a given step. So the path also counts this share of the mean end of its segments.
const MEAN_END_WEIGHT: f64 = 0.5;
/// Any transfer may be late too, so the path counts this share of the time of them all.
const TRANSFERS_WEIGHT: f64 = 0.08;
/// Any process may be late to wake, so the path counts this many times the jitter of a wake-up for each.
const LATE_WAKES_PER_PROCESS: f64 = 2.0;
/// The limit of the processes is that of the busiest, mixed with this share of a norm in which those close behind it count too.
const RUNNERS_UP_WEIGHT: f64 = 0.3;
/// On one host, processes beyond this many for each core are woken late, because they find no core free.
const MOST_PROCESSES_PER_CORE: f64 = 0.9;
/// Each further process for each core makes the limit of the cores longer by this share.
const CROWDING_WEIGHT: f64 = 0.5;

/// The lesser is the better.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) struct Cost {
    /// What does not fit in the tasks' memory.
    excess_bytes: u64,
    seconds: f64,
}

impl Cost {
    pub fn times(self, factor: f64) -> Self {
        Self { seconds: self.seconds * factor, ..self }
    }
}

/// Prices assignments of an outline's blocks, and remembers why the last one was no faster.
pub(super) struct Estimator<'a> {
    problem: &'a Problem<'a>,
    outline: &'a Outline,
    simulation: Simulation<'a>,
    load: Load<'a>,
    bytes: Vec<u64>,
    /// The position in the load of the process that limits the pace, unless the path does.
    bottleneck: Option<usize>,
}

impl<'a> Estimator<'a> {
    pub fn new(problem: &'a Problem<'a>, outline: &'a Outline) -> Self {
        let (simulation, load) = (Simulation::new(problem, outline), Load::new(problem, outline));
        Self { problem, outline, simulation, load, bytes: vec![0; problem.busy.len()], bottleneck: None }
    }

    pub fn cost(&mut self, spots: &[Spot]) -> Cost {
        let (costs, (last_end, mean_end)) = (self.problem.costs, self.simulation.run(spots));
        self.load.tally(spots);
        let busy = || self.load.limits();
        let (process, busiest) = busy().max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
        let overlap =
            f64::from(if self.outline.is_chain { self.problem.overlap } else { costs.steps_in_flight });
        self.bottleneck = (busiest > last_end / overlap).then_some(process);
        let path = last_end
            + MEAN_END_WEIGHT * mean_end
            + TRANSFERS_WEIGHT * self.load.transfer_seconds
            + LATE_WAKES_PER_PROCESS * costs.wake_jitter_seconds * busy().count() as f64;
        let processes =
            busiest + RUNNERS_UP_WEIGHT * (soft_max(busy().map(|(_, seconds)| seconds)) - busiest);
        let crowding = costs.shared_cores.map_or(0.0, |cores| busy().count() as f64 / f64::from(cores));
        let usable = USABLE_CORES / (1.0 + CROWDING_WEIGHT * (crowding - MOST_PROCESSES_PER_CORE).max(0.0));
        let seconds = soft_max([path / overlap, processes, self.load.on_busiest_cores() / usable]);
        Cost { excess_bytes: self.excess_bytes(spots), seconds }
    }

    /// The cost of a task for each unit. The units of one block must have the same.
    pub fn cost_of_units(&mut self, assignment: &[usize]) -> Cost {
        let mut spots: Vec<Spot> = self.outline.blocks.iter().flat_map(|block| block.spot).collect();
        self.outline
            .block_of
            .iter()
            .zip(assignment)
            .for_each(|(&block, &task)| spots[block] = Spot::Task(task));
        self.cost(&spots)
    }

    /// The blocks that make the last assignment as slow as it is.
    pub fn critical_blocks(&self, spots: &[Spot]) -> Vec<usize> {
        let Some(process) = self.bottleneck else {
            let progress = &self.simulation.progress;
            let last = (0..progress.len()).max_by(|&a, &b| progress[a].end.total_cmp(&progress[b].end));
            let path = std::iter::successors(last, |&segment| progress[segment].cause).take(progress.len());
            return path.map(|segment| self.outline.segments[segment].block).collect();
        };
        let loads_it =
            |task: usize| process == task || process == self.load.agent(self.problem.machine_of[task]);
        (0..spots.len()).filter(|&block| matches!(spots[block], Spot::Task(task) if loads_it(task))).collect()
    }

    /// When a block first had something to hand on, in the last assignment.
    pub fn first_end(&self, block: usize) -> f64 {
        let mut segments = self.outline.blocks[block].segments.iter();
        let first = segments.find(|&&segment| self.outline.segments[segment].needs > 0);
        first.map_or(0.0, |&segment| self.simulation.progress[segment].end)
    }

    fn excess_bytes(&mut self, spots: &[Spot]) -> u64 {
        self.bytes.fill(0);
        for (block, &spot) in self.outline.blocks.iter().zip(spots) {
            if let Spot::Task(task) = spot {
                self.bytes[task] = self.bytes[task].saturating_add(block.bytes);
            }
        }
        let needs = self.bytes.iter().zip(&self.problem.free_bytes);
        needs.map(|(needed, free)| needed.saturating_sub(*free)).fold(0, u64::saturating_add)
    }
}

/// A little more than the largest, by as much as others come close to it: the fourth root of the sum of fourth powers.
fn soft_max(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().map(|value| value.powi(4)).sum::<f64>().sqrt().sqrt()
}
