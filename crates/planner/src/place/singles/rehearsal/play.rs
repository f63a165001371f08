//! Runs an outline as the tasks would: each takes the most urgent stint that is ready, and sees it through.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::outline::Outline;
use crate::place::singles::problem::{Problem, Spot};

const NONE: usize = usize::MAX;
const FREED: u64 = 1 << 31;
/// The last end alone is flat almost everywhere, and rewards lucky timing. So a cost also has this much of the mean end
/// and of the time spent on transfers.
const MEAN_END_WEIGHT: f64 = 0.5;
const OVERHEAD_WEIGHT: f64 = 0.05;
/// Arrivals that are within this many hops of each other may come in either order.
const SPREAD_HOPS: f64 = 3.0;

#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    needs: u32,
    ready: f64,
    /// The time to take in what came from other tasks.
    intake: f64,
    pub end: f64,
    /// The stint that it last waited for.
    pub cause: Option<usize>,
}

#[derive(Clone, Default)]
struct Task {
    is_used: bool,
    is_busy: bool,
    last_stint: Option<usize>,
    last_parcel: usize,
    ready: BinaryHeap<Reverse<usize>>,
}

pub(super) struct Player<'a> {
    problem: &'a Problem<'a>,
    outline: &'a Outline,
    pub progress: Vec<Progress>,
    tasks: Vec<Task>,
    /// For each machine, the last parcel that came to it.
    last_parcels: Vec<usize>,
    /// The tasks that the last run used.
    pub used: Vec<usize>,
    /// A time as the bits of an `f32`, and then a stint that is ready or, with `FREED`, a task that is.
    events: BinaryHeap<Reverse<u64>>,
    /// The processor time that transfers take.
    overhead: f64,
}

impl<'a> Player<'a> {
    pub fn new(problem: &'a Problem<'a>, outline: &'a Outline) -> Self {
        Self {
            problem,
            outline,
            progress: Vec::new(),
            tasks: vec![Task::default(); problem.busy.len()],
            last_parcels: vec![NONE; problem.machines],
            used: Vec::new(),
            events: BinaryHeap::new(),
            overhead: 0.0,
        }
    }

    /// The time that the chain takes with each block in its spot, and a little of what tends to make it longer.
    pub fn play(&mut self, spots: &[Spot]) -> f64 {
        self.reset(spots);
        while let Some(Reverse(event)) = self.events.pop() {
            let (now, subject) = (f64::from(f32::from_bits((event >> 32) as u32)), (event % FREED) as usize);
            if event & FREED != 0 {
                self.start_next(subject, now, spots);
            } else if let Spot::Task(task) = spots[self.outline.stints[subject].block] {
                self.tasks[task].ready.push(Reverse(subject));
                if !self.tasks[task].is_busy {
                    self.start_next(task, now, spots);
                }
            } else {
                self.finish(subject, now + self.outline.stints[subject].seconds, spots);
            }
        }
        let last = self.progress.iter().map(|stint| stint.end).fold(0.0, f64::max);
        let mean =
            self.progress.iter().map(|stint| stint.end).sum::<f64>() / self.progress.len().max(1) as f64;
        last + MEAN_END_WEIGHT * mean + OVERHEAD_WEIGHT * self.overhead
    }

    fn reset(&mut self, spots: &[Spot]) {
        self.overhead = 0.0;
        self.used.drain(..).for_each(|task| self.tasks[task].is_used = false);
        self.last_parcels.fill(NONE);
        for spot in spots {
            if let Spot::Task(task) = *spot
                && let process = &mut self.tasks[task]
                && !std::mem::replace(&mut process.is_used, true)
            {
                (process.last_parcel, process.last_stint) = (NONE, None);
                self.used.push(task);
            }
        }
        self.progress.clear();
        for (index, stint) in self.outline.stints.iter().enumerate() {
            self.progress.push(Progress { needs: stint.needs, ..Progress::default() });
            self.events.extend((stint.needs == 0).then_some(Reverse(index as u64)));
        }
    }

    fn schedule(&mut self, time: f64, subject: u64) {
        self.events.push(Reverse(u64::from((time as f32).to_bits()) << 32 | subject));
    }

    fn start_next(&mut self, task: usize, now: f64, spots: &[Spot]) {
        let process = &mut self.tasks[task];
        let next = process.ready.pop();
        let had_to_wait = std::mem::replace(&mut process.is_busy, next.is_some());
        let Some(Reverse(stint)) = next else { return };
        let progress = &mut self.progress[stint];
        if had_to_wait && progress.ready < now {
            progress.cause = process.last_stint;
        }
        let end = now + (self.outline.stints[stint].seconds + progress.intake) * self.problem.slowness[task];
        process.last_stint = Some(stint);
        let free_at = self.finish(stint, end, spots);
        self.schedule(free_at, FREED | task as u64);
    }

    /// Hands out what a stint has made, and says when that is done.
    fn finish(&mut self, stint: usize, mut now: f64, spots: &[Spot]) -> f64 {
        let (outline, costs) = (self.outline, self.problem.costs);
        let from = spots[outline.stints[stint].block];
        for index in outline.stints[stint].parcels.clone() {
            let mut is_sent = false;
            for &reader in &outline.parcels[index].readers {
                let to = spots[outline.stints[reader].block];
                let arrival = if to == from { now } else { self.carry(index, [from, to], reader, now) };
                is_sent |= to != from;
                self.deliver(stint, reader, arrival);
            }
            now += if is_sent { costs.message_seconds } else { 0.0 };
        }
        self.progress[stint].end = now;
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

    /// When a parcel that leaves now is at another spot. It crosses to a machine once, and enters a task once.
    fn carry(&mut self, parcel: usize, [from, to]: [Spot; 2], reader: usize, now: f64) -> f64 {
        let (problem, costs, bytes) = (self.problem, self.problem.costs, self.outline.parcels[parcel].bytes);
        if let Spot::Task(task) = to
            && std::mem::replace(&mut self.tasks[task].last_parcel, parcel) != parcel
        {
            let (intake, machine) = (costs.message_seconds + costs.handover(bytes), problem.machine_of[task]);
            self.progress[reader].intake += intake;
            self.overhead += intake + costs.local_hop() + 2.0 * costs.message_seconds;
            if problem.machine(from) != Some(machine)
                && std::mem::replace(&mut self.last_parcels[machine], parcel) != parcel
            {
                self.overhead += 2.0 * costs.frame(bytes);
            }
        }
        now + problem.delay(from, to, costs.remote_hop(bytes))
    }
}
