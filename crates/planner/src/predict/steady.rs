//! Simulates steps in flight as they compete for processes, cores and wires.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use stepwise_program::Place;

use super::{Job, Kind, Priced};
use crate::rng::Rng;

/// The most jobs to simulate, over all steps. A larger plan makes do with one step.
const EFFORT: usize = 1_500_000;
/// How long a process keeps a core that others are waiting for.
const SLICE_SECONDS: f64 = 2e-3;
/// Jitter takes one of this many values, which also bounds its tail.
const QUANTILES: usize = 256;
/// Jitter makes steps differ, so this many are timed if they are small enough.
const TIMED_STEPS: usize = 12;

/// A job of one step: the step times the number of jobs, and then the job. The lower runs first.
type Turn = usize;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Finished(Turn),
    /// The first byte of the frame that this job receives has come to its machine's link.
    Reached(Turn),
    Delivered(Turn),
    Woken(usize),
}

#[derive(Clone, Default)]
struct Process {
    /// Each after whether it trails.
    ready: BinaryHeap<Reverse<(bool, Turn)>>,
    /// Whether it has a core, or is waiting for one.
    is_awake: bool,
    running_since: f64,
    /// When it was woken, until it has a core.
    woken_at: Option<f64>,
    /// When its machine's wires will be free.
    uplink: f64,
    downlink: f64,
}

#[derive(Clone)]
struct Pool {
    free_cores: f64,
    queue: VecDeque<usize>,
}

struct Simulation<'a> {
    priced: &'a Priced<'a>,
    /// Whether jobs that are not on the chain have been done ahead of time.
    chain_alone: bool,
    now: f64,
    /// When a write on the chain last finished.
    written: f64,
    /// Times are never negative, so their bits sort as they do.
    events: BinaryHeap<Reverse<(u64, Event)>>,
    needs: Vec<u32>,
    /// For each step, the jobs that have not finished.
    left: Vec<usize>,
    sources: Vec<usize>,
    processes: Vec<Process>,
    pool_of: Vec<usize>,
    pools: Vec<Pool>,
    /// The time for which tasks that had been woken waited for a core, and how often they were woken.
    core_waits: (f64, u32),
    rng: Rng,
}

/// The time for one step, or for the part of it that leads from late variables to their next versions.
pub(super) fn one_step(priced: &Priced, chain_alone: bool) -> f64 {
    let mut simulation = Simulation { chain_alone, ..Simulation::new(priced, 1) };
    simulation.launch(0);
    while simulation.advance().is_some() {}
    if chain_alone { simulation.written } else { simulation.now }
}

/// The mean time for which a task that has been woken waits for a core, in one step alone.
pub(super) fn core_wait(priced: &Priced) -> f64 {
    let mut simulation = Simulation::new(priced, 1);
    simulation.launch(0);
    while simulation.advance().is_some() {}
    simulation.core_waits.0 / f64::from(simulation.core_waits.1.max(1))
}

/// The time per step with `window` in flight. They tend to commit in bursts, so it goes from the mean time of a first window's
/// commits to that of a later one's.
pub(super) fn period(priced: &Priced, window: usize) -> Option<f64> {
    let jobs = priced.model.jobs.len();
    if jobs == 0 || jobs * 3 * window > EFFORT {
        return None;
    }
    let timed = window * (TIMED_STEPS.min(EFFORT / 16 / jobs) / window).max(1);
    let mut simulation = Simulation::new(priced, 2 * window + timed);
    (0..window).for_each(|step| simulation.launch(step));
    let mut commits = Vec::new();
    while commits.len() < window + timed {
        stepwise_tensor::cancel::check();
        simulation.advance()?;
        while commits.len() < window + timed && simulation.left[commits.len()] == 0 {
            simulation.launch(commits.len() + window);
            commits.push(simulation.now);
        }
    }
    let mean = |first: usize| commits[first..first + window].iter().sum::<f64>() / window as f64;
    Some((mean(timed) - mean(0)) / timed as f64)
}

impl<'a> Simulation<'a> {
    fn new(priced: &'a Priced<'a>, steps: usize) -> Self {
        let (jobs, processes) = (&priced.model.jobs, priced.busy.len());
        // A job that needs nothing else needs its launch.
        let mut needs = jobs.iter().map(|job| job.needs.max(1)).collect::<Vec<_>>().repeat(steps);
        let followers = jobs.iter().flat_map(|job| &job.followers).map(|&follower| follower as usize);
        for follower in followers.filter(|&follower| follower >= jobs.len()) {
            needs.iter_mut().skip(follower).step_by(jobs.len()).for_each(|needs| *needs += 1);
        }
        let (pool_of, cores) = priced.pools().unwrap_or((vec![0; processes], u32::MAX));
        let pool = Pool { free_cores: cores.into(), queue: VecDeque::new() };
        Self {
            priced,
            chain_alone: false,
            now: 0.0,
            written: 0.0,
            events: BinaryHeap::new(),
            needs,
            left: vec![jobs.len(); steps],
            sources: (0..jobs.len()).filter(|&job| jobs[job].needs == 0).collect(),
            processes: vec![Process::default(); processes],
            pools: vec![pool; pool_of.iter().max().map_or(0, |last| last + 1)],
            pool_of,
            core_waits: (0.0, 0),
            rng: Rng(0),
        }
    }

    fn counts(&self, job: &Job) -> bool {
        job.chained || !self.chain_alone
    }

    fn launch(&mut self, step: usize) {
        for at in 0..self.sources.len() {
            self.release(step * self.priced.seconds.len() + self.sources[at]);
        }
    }

    fn advance(&mut self) -> Option<()> {
        let Reverse((time, event)) = self.events.pop()?;
        self.now = f64::from_bits(time);
        match event {
            Event::Finished(turn) => self.finish(turn),
            Event::Reached(turn) => self.take_in(turn),
            Event::Delivered(turn) => self.release(turn),
            Event::Woken(process) => self.seek_core(process),
        }
        Some(())
    }

    /// Notes that one thing which a job needs is there.
    fn release(&mut self, turn: Turn) {
        let Some(needs) = self.needs.get_mut(turn) else { return };
        *needs -= 1;
        if *needs == 0 {
            let jobs = &self.priced.model.jobs;
            let process = jobs[turn % jobs.len()].process as usize;
            self.processes[process].ready.push(Reverse((jobs[turn % jobs.len()].trails, turn)));
            if !std::mem::replace(&mut self.processes[process].is_awake, true) {
                let woken = self.now + self.jitter();
                self.events.push(Reverse((woken.to_bits(), Event::Woken(process))));
            }
        }
    }

    /// Half the square of an exponential variable has a mean of one, and about the tail that real wake-ups have.
    fn jitter(&mut self) -> f64 {
        let share = (self.rng.below(QUANTILES) as f64 + 0.5) / QUANTILES as f64;
        self.priced.costs.wake_jitter_seconds * share.ln().powi(2) / 2.0
    }

    fn seek_core(&mut self, process: usize) {
        self.processes[process].woken_at = Some(self.now);
        self.pools[self.pool_of[process]].queue.push_back(process);
        self.hand_out_cores(self.pool_of[process]);
    }

    fn hand_out_cores(&mut self, pool: usize) {
        while self.pools[pool].free_cores > 1e-6
            && let Some(process) = self.pools[pool].queue.pop_front()
        {
            self.pools[pool].free_cores -= self.priced.core_shares[process];
            self.processes[process].running_since = self.now;
            if let Some(woken_at) = self.processes[process].woken_at.take()
                && matches!(self.priced.model.places[process], Place::Task(_))
            {
                self.core_waits = (self.core_waits.0 + self.now - woken_at, self.core_waits.1 + 1);
            }
            self.start_next(process);
        }
    }

    fn start_next(&mut self, process: usize) {
        let Reverse((_, turn)) = self.processes[process].ready.pop().expect("it is awake for a job");
        let job = turn % self.priced.seconds.len();
        let end =
            self.now + if self.counts(&self.priced.model.jobs[job]) { self.priced.seconds[job] } else { 0.0 };
        self.expect(end, Event::Finished(turn));
    }

    fn finish(&mut self, turn: Turn) {
        let jobs = &self.priced.model.jobs;
        let (step, job) = (turn / jobs.len(), &jobs[turn % jobs.len()]);
        self.left[step] -= 1;
        self.written = if job.is_write && job.chained { self.now } else { self.written };
        for &follower in &job.followers {
            let next = step * jobs.len() + follower as usize;
            match job.kind {
                Kind::Message { is_send: true, .. } if self.counts(job) => {
                    self.expect(self.now + self.priced.costs.message_latency_seconds, Event::Delivered(next));
                }
                Kind::Frame { is_send: true, bytes, share } if self.counts(job) => {
                    self.send_out(job.process as usize, self.priced.costs.on_wire(bytes, share), next);
                }
                _ => self.release(next),
            }
        }
        self.carry_on(job.process as usize);
    }

    fn expect(&mut self, time: f64, event: Event) {
        self.events.push(Reverse((time.to_bits(), event)));
    }

    /// A frame takes its turn on its sender's link.
    fn send_out(&mut self, from: usize, wire_seconds: f64, receive: Turn) {
        let (costs, leaves) = (self.priced.costs, self.processes[from].uplink.max(self.now));
        self.processes[from].uplink = leaves + wire_seconds;
        let event = if wire_seconds > 0.0 { Event::Reached(receive) } else { Event::Delivered(receive) };
        self.expect(leaves + costs.frame_latency_seconds, event);
    }

    /// And then on its receiver's, in the order of arrival and not of sending.
    fn take_in(&mut self, receive: Turn) {
        let job = &self.priced.model.jobs[receive % self.priced.seconds.len()];
        let Kind::Frame { bytes, share, .. } = job.kind else { unreachable!("only a frame crosses a link") };
        let downlink = &mut self.processes[job.process as usize].downlink;
        *downlink = downlink.max(self.now) + self.priced.costs.on_wire(bytes, share);
        let arrived = *downlink;
        self.expect(arrived, Event::Delivered(receive));
    }

    fn carry_on(&mut self, index: usize) {
        let (process, pool) = (&mut self.processes[index], &mut self.pools[self.pool_of[index]]);
        process.is_awake = !process.ready.is_empty();
        if process.is_awake && (pool.queue.is_empty() || self.now - process.running_since < SLICE_SECONDS) {
            return self.start_next(index);
        }
        pool.free_cores += self.priced.core_shares[index];
        pool.queue.extend(process.is_awake.then_some(index));
        self.hand_out_cores(self.pool_of[index]);
    }
}
