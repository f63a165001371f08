//! Runs an outline as the tasks would: each takes the most urgent segment that is ready, and sees it through.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use super::outline::Outline;
use crate::place::singles::problem::{Problem, Spot};

/// Stands for no output.
const NONE: usize = usize::MAX;
/// This bit marks an event in which a task becomes free.
const FREED: u64 = 1 << 31;
/// Arrivals that are within this many hops of each other may come in either order.
const SPREAD_HOPS: f64 = 3.0;

#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    needs: u32,
    ready: f64,
    /// The time to take in what came from other tasks.
    intake: f64,
    pub end: f64,
    /// The segment that it last waited for.
    pub cause: Option<usize>,
}

#[derive(Clone, Default)]
struct Task {
    is_used: bool,
    is_busy: bool,
    last_segment: Option<usize>,
    last_output: usize,
    ready: BinaryHeap<Reverse<usize>>,
}

/// The cores of one machine.
#[derive(Clone)]
struct Cores {
    free: u32,
    /// The tasks that have a segment ready and no core.
    waiting: VecDeque<usize>,
}

pub(super) struct Simulation<'a> {
    problem: &'a Problem<'a>,
    outline: &'a Outline,
    pub progress: Vec<Progress>,
    tasks: Vec<Task>,
    /// For each machine. A run leaves them all free.
    cores: Vec<Cores>,
    /// The tasks that the last run used.
    used: Vec<usize>,
    /// A time as the bits of an `f32`, and then a segment that is ready or, with `FREED`, a task that is.
    events: BinaryHeap<Reverse<u64>>,
}

impl<'a> Simulation<'a> {
    pub fn new(problem: &'a Problem<'a>, outline: &'a Outline) -> Self {
        let cores = Cores { free: problem.costs.machine_cores.unwrap_or(u32::MAX), waiting: VecDeque::new() };
        Self {
            cores: vec![cores; problem.machines],
            problem,
            outline,
            progress: Vec::new(),
            tasks: vec![Task::default(); problem.busy.len()],
            used: Vec::new(),
            events: BinaryHeap::new(),
        }
    }

    /// When the last segment ends with each block in its spot, and when the average one does.
    pub fn run(&mut self, spots: &[Spot]) -> (f64, f64) {
        self.reset(spots);
        while let Some(Reverse(event)) = self.events.pop() {
            let (now, subject) = (f64::from(f32::from_bits((event >> 32) as u32)), (event % FREED) as usize);
            if event & FREED != 0 {
                self.start_next(subject, now, spots);
            } else if let Spot::Task(task) = spots[self.outline.segments[subject].block] {
                self.tasks[task].ready.push(Reverse(subject));
                if !std::mem::replace(&mut self.tasks[task].is_busy, true) {
                    self.seek_core(task, now, spots);
                }
            } else {
                self.finish(subject, now + self.outline.segments[subject].seconds, spots);
            }
        }
        let last = self.progress.iter().map(|segment| segment.end).fold(0.0, f64::max);
        let mean =
            self.progress.iter().map(|segment| segment.end).sum::<f64>() / self.progress.len().max(1) as f64;
        (last, mean)
    }

    fn reset(&mut self, spots: &[Spot]) {
        self.used.drain(..).for_each(|task| self.tasks[task].is_used = false);
        for spot in spots {
            if let Spot::Task(task) = *spot
                && let process = &mut self.tasks[task]
                && !std::mem::replace(&mut process.is_used, true)
            {
                (process.last_output, process.last_segment) = (NONE, None);
                self.used.push(task);
            }
        }
        self.progress.clear();
        for (index, segment) in self.outline.segments.iter().enumerate() {
            self.progress.push(Progress { needs: segment.needs, ..Progress::default() });
            self.events.extend((segment.needs == 0).then_some(Reverse(index as u64)));
        }
    }

    fn schedule(&mut self, time: f64, subject: u64) {
        self.events.push(Reverse(u64::from((time as f32).to_bits()) << 32 | subject));
    }

    fn seek_core(&mut self, task: usize, now: f64, spots: &[Spot]) {
        let cores = &mut self.cores[self.problem.machine_of[task]];
        if cores.free == 0 {
            return cores.waiting.push_back(task);
        }
        cores.free -= 1;
        self.start(task, None, now, spots);
    }

    /// A task keeps its core while it has work, and then hands it to the one that has waited longest.
    fn start_next(&mut self, task: usize, now: f64, spots: &[Spot]) {
        let (process, cores) = (&mut self.tasks[task], &mut self.cores[self.problem.machine_of[task]]);
        process.is_busy = !process.ready.is_empty();
        let last_segment = process.last_segment;
        match process.is_busy.then_some(task).or_else(|| cores.waiting.pop_front()) {
            Some(next) => self.start(next, last_segment, now, spots),
            None => cores.free += 1,
        }
    }

    /// Runs a task's most urgent segment, on the core that `before` has just left if it had to wait for one.
    fn start(&mut self, task: usize, before: Option<usize>, now: f64, spots: &[Spot]) {
        let process = &mut self.tasks[task];
        let Reverse(segment) = process.ready.pop().expect("a busy task has a segment");
        let progress = &mut self.progress[segment];
        if before.is_some() && progress.ready < now {
            progress.cause = before;
        }
        let end =
            now + (self.outline.segments[segment].seconds + progress.intake) * self.problem.slowness[task];
        process.last_segment = Some(segment);
        let free_at = self.finish(segment, end, spots);
        self.schedule(free_at, FREED | task as u64);
    }

    /// Hands out what a segment has made, and says when that is done.
    fn finish(&mut self, segment: usize, mut now: f64, spots: &[Spot]) -> f64 {
        let (outline, costs) = (self.outline, self.problem.costs);
        let from = spots[outline.segments[segment].block];
        for index in outline.segments[segment].outputs.clone() {
            let mut is_sent = false;
            for &reader in &outline.outputs[index].readers {
                let to = spots[outline.segments[reader].block];
                let arrival = if to == from { now } else { self.carry(index, [from, to], reader, now) };
                is_sent |= to != from;
                self.deliver(segment, reader, arrival);
            }
            now += if is_sent { costs.message_seconds } else { 0.0 };
        }
        self.progress[segment].end = now;
        now
    }

    fn deliver(&mut self, maker: usize, reader: usize, arrival: f64) {
        let (progress, spread) = (&mut self.progress[reader], SPREAD_HOPS * self.problem.costs.local_hop());
        // Two that are due at about the same time are later together than either, since both vary.
        let has_rival = progress.cause.is_some_and(|cause| cause != maker);
        let closeness = if has_rival { (spread - (arrival - progress.ready).abs()).max(0.0) } else { 0.0 };
        if arrival > progress.ready {
            (progress.ready, progress.cause) = (arrival, Some(maker));
        }
        progress.ready += closeness * closeness / (4.0 * spread);
        progress.needs -= 1;
        if let (0, ready) = (progress.needs, progress.ready) {
            self.schedule(ready, reader as u64);
        }
    }

    /// When an output that leaves now is at another spot. It enters a task once.
    fn carry(&mut self, output: usize, [from, to]: [Spot; 2], reader: usize, now: f64) -> f64 {
        let (problem, costs, bytes) = (self.problem, self.problem.costs, self.outline.outputs[output].bytes);
        if let Spot::Task(task) = to
            && std::mem::replace(&mut self.tasks[task].last_output, output) != output
        {
            self.progress[reader].intake += costs.message_seconds + costs.handover(bytes);
        }
        now + problem.delay(from, to, costs.remote_hop(bytes))
    }
}
