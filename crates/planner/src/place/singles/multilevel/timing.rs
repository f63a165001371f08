//! When in a step each job would run, and how much it would matter if it ran late.

use std::ops::{Add, Sub};

use crate::place::singles::problem::{Problem, Site};

/// The parts into which the period is divided. Work in the same part competes for a task, and other work does not.
pub(super) const PHASES: usize = 32;
/// A real schedule is about this much longer than the chain alone.
const STRETCH: f64 = 1.5;

/// Seconds of work in each phase.
#[derive(Clone, Copy, Default)]
pub(super) struct Load(pub [f32; PHASES]);

pub(super) struct Timing {
    pub least_seconds: f64,
    horizon: f64,
    /// For each job on the chain, its earliest start and its latest end.
    windows: Vec<Option<(f64, f64)>>,
}

impl Timing {
    pub fn new(problem: &Problem) -> Self {
        let jobs = &problem.jobs;
        let makers = |job: usize| jobs[job].inputs.iter().map(|&input| problem.products[input].maker);
        let (mut starts, mut alone) = (vec![0.0f64; jobs.len()], vec![0.0f64; jobs.len()]);
        for job in 0..jobs.len() {
            let chained = makers(job).filter(|&maker| jobs[maker].chained);
            starts[job] = chained.map(|maker| starts[maker] + jobs[maker].seconds).fold(0.0, f64::max);
            alone[job] = makers(job).map(|maker| alone[maker]).fold(0.0, f64::max) + jobs[job].seconds;
        }
        let updates = || (0..jobs.len()).filter(|&job| jobs[job].is_update && jobs[job].chained);
        let chain = updates().map(|job| starts[job] + jobs[job].seconds).fold(0.0, f64::max);
        let movable = || jobs.iter().filter(|job| matches!(job.site, Site::Unit(_))).map(|job| job.seconds);
        let latency = alone.into_iter().fold(0.0, f64::max) / f64::from(problem.costs.steps_in_flight);
        let least_seconds = movable()
            .chain([chain / f64::from(problem.overlap), latency, movable().sum::<f64>() / problem.cores()])
            .fold(1e-6, f64::max);
        let horizon = chain.max(least_seconds / STRETCH);
        let mut ends = vec![f64::INFINITY; jobs.len()];
        updates().for_each(|job| ends[job] = horizon);
        for job in (0..jobs.len()).rev() {
            makers(job).for_each(|maker| ends[maker] = ends[maker].min(ends[job] - jobs[job].seconds));
        }
        let window =
            |job: usize| (jobs[job].chained && ends[job].is_finite()).then_some((starts[job], ends[job]));
        Self { least_seconds, horizon, windows: (0..jobs.len()).map(window).collect() }
    }

    /// Zero for a job that is off the chain.
    pub fn earliest_start(&self, job: usize) -> f64 {
        self.windows[job].map_or(0.0, |(start, _)| start)
    }

    /// A job's work, spread evenly over the time in which it could run.
    pub fn load(&self, job: usize, seconds: f64) -> Load {
        let (start, end) = self.windows[job].unwrap_or((0.0, self.horizon));
        let [start, end] = [start, end].map(|time| time / self.horizon * PHASES as f64);
        let start = start.min(PHASES as f64 - 1e-3);
        let end = end.max(start + 1e-3);
        let share = |phase: f64| (end.min(phase + 1.0) - start.max(phase)).max(0.0) / (end - start);
        Load(std::array::from_fn(|phase| (seconds * share(phase as f64)) as f32))
    }

    /// From 1 if any delay between the start of one job and the end of another lengthens the chain, down to 0.
    pub fn criticality(&self, first: usize, last: usize, seconds: f64) -> f64 {
        let Some(((start, _), (_, end))) = self.windows[first].zip(self.windows[last]) else { return 0.0 };
        (1.0 - (end - start - seconds) / self.horizon).clamp(0.0, 1.0).powi(4)
    }
}

impl Load {
    pub fn peak(&self) -> f32 {
        self.0.iter().copied().fold(0.0, f32::max)
    }

    pub fn total(&self) -> f32 {
        self.0.iter().sum()
    }

    pub fn times(self, factor: f32) -> Self {
        Self(self.0.map(|seconds| seconds * factor))
    }

    /// How much the sum of the phases' cubes grows by adding another load.
    pub fn crowding(&self, added: &Self) -> f32 {
        let growth = |phase: usize| {
            let (old, new) = (self.0[phase], added.0[phase]);
            new * (3.0 * old * (old + new) + new * new)
        };
        // In four lanes, which the compiler may not do by itself with floats.
        let lanes: [f32; 4] = std::array::from_fn(|lane| (lane..PHASES).step_by(4).map(growth).sum());
        lanes.iter().sum()
    }
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|phase| self.0[phase] + other.0[phase]))
    }
}

impl Sub for Load {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(std::array::from_fn(|phase| self.0[phase] - other.0[phase]))
    }
}
