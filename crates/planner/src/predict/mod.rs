//! What a plan should cost. A [`Model`] is the plan reduced to jobs with no times of their own, so that it can be
//! priced again whenever more is known of the cluster.

mod calibrate;
mod model;
mod steady;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub use calibrate::{Calibration, Observation, Spent, Timing, quantile};
pub use model::Model;
use model::{Job, Kind};

use crate::explain::time;
use crate::net::{Net, Work};
use crate::{Cluster, Costs, Place};

/// What is expected of a plan.
#[derive(Clone, Debug, PartialEq)]
pub struct Forecast {
    /// The time per step in the steady state.
    pub seconds: f64,
    /// The same for people, with each of its bounds.
    pub text: String,
}

/// A model, with a time for everything.
struct Priced<'a> {
    model: &'a Model,
    costs: &'a Costs,
    /// For each job, the time that it holds its process.
    seconds: Vec<f64>,
    // For each process:
    /// The share of a core that it takes while it works. A task that is held back sleeps for the rest.
    core_shares: Vec<f64>,
    lags: Vec<f64>,
    busy: Vec<f64>,
}

impl Model {
    /// Predicts the time per step from the costs of the parts. No measured time of a whole step goes into it.
    pub fn forecast(&self, cluster: &Cluster, costs: &Costs) -> Forecast {
        let priced = Priced::new(self, cluster, costs);
        let window = costs.steps_in_flight.clamp(1, self.most_in_flight);
        let [latency, chain] = [false, true].map(|chain_alone| priced.one_step(chain_alone));
        let mut bounds =
            vec![(chain, format!("{} from reading the variables to updating them", time(chain)))];
        bounds.extend(
            priced.busiest_processes(cluster).chain(priced.busiest_wire()).chain(priced.busiest_cores()),
        );
        let strictest = bounds.iter().map(|bound| bound.0).fold(f64::MIN_POSITIVE, f64::max);
        let for_memory =
            if window < costs.steps_in_flight { ", which is all that memory allows" } else { "" };
        let text = format!("{} for one step alone, over {window} in flight{for_memory}", time(latency));
        bounds.push((latency / f64::from(window), text));
        // Steps beyond those that keep the bottleneck busy would only queue, and be slow to simulate.
        let useful = (2.0 * latency / strictest).ceil().max(2.0).min(f64::from(window)) as usize;
        let simulated = steady::period(&priced, useful).unwrap_or(0.0);
        let seconds = bounds.iter().map(|bound| bound.0).fold(simulated, f64::max);
        let basis = if costs.timings.is_empty() { "estimated" } else { "measured" };
        let mut text =
            format!("Predicted cost: {} a step, from {basis} costs. It is no less than:", time(seconds));
        bounds.iter().for_each(|(_, line)| text += &format!("\n  {line}"));
        Forecast { seconds, text }
    }
}

impl<'a> Priced<'a> {
    fn new(model: &'a Model, cluster: &Cluster, costs: &'a Costs) -> Self {
        let speeds: Vec<f64> = model
            .places
            .iter()
            .map(|&place| cluster.task(place).map_or(1.0, |task| task.spec.speed))
            .collect();
        let price = |job: &Job| match job.kind {
            Kind::Work { node, name, seconds } => {
                (costs.instruction_seconds + seconds) * costs.timings.factor(name, node)
                    / speeds[job.process as usize]
            }
            Kind::Message { .. } => costs.message_seconds,
            Kind::Frame { bytes, .. } => costs.frame_seconds + bytes as f64 / costs.socket_bytes_per_second,
            Kind::Launch { messages, frames } => {
                f64::from(messages) * costs.message_seconds + f64::from(frames) * costs.frame_seconds
            }
        };
        let seconds: Vec<f64> = model.jobs.iter().map(price).collect();
        let mut busy = vec![0.0; model.places.len()];
        model.jobs.iter().zip(&seconds).for_each(|(job, seconds)| busy[job.process as usize] += seconds);
        let lags = model.places.iter().map(|place| costs.lag(place.machine())).collect();
        Self {
            model,
            costs,
            seconds,
            core_shares: speeds.iter().map(|speed| speed.min(1.0)).collect(),
            lags,
            busy,
        }
    }

    /// The time between a job's end and the start of what follows it, if the network is otherwise idle.
    fn delay(&self, job: &Job) -> f64 {
        match job.kind {
            Kind::Message { is_send: true } => self.costs.message_latency_seconds,
            Kind::Frame { is_send: true, bytes } => {
                self.costs.frame_latency_seconds + self.costs.on_wire(bytes) + self.lags[job.process as usize]
            }
            _ => 0.0,
        }
    }

    /// When the last job ends, if each process takes its jobs as they become ready. For the chain alone, other
    /// jobs have been done ahead of time, and only writes count as ends.
    fn one_step(&self, chain_alone: bool) -> f64 {
        let jobs = &self.model.jobs;
        let mut clocks = vec![0.0f64; self.busy.len()];
        let mut waiting: Vec<(u32, f64)> = jobs.iter().map(|job| (job.needs, 0.0)).collect();
        // Times are never negative, so their bits sort as they do.
        let sources = (0..jobs.len()).filter(|&index| jobs[index].needs == 0);
        let mut ready: BinaryHeap<_> = sources.map(|index| Reverse((0f64.to_bits(), index))).collect();
        let mut end = 0.0f64;
        while let Some(Reverse((since, index))) = ready.pop() {
            let job = &jobs[index];
            let mut passed_on = 0.0;
            if job.chained || !chain_alone {
                let clock = &mut clocks[job.process as usize];
                *clock = clock.max(f64::from_bits(since)) + self.seconds[index];
                passed_on = *clock + self.delay(job);
                end = if job.is_write || !chain_alone { end.max(*clock) } else { end };
            }
            for &follower in job.followers.iter().filter(|&&follower| (follower as usize) < jobs.len()) {
                let (needs, since) = &mut waiting[follower as usize];
                (*needs, *since) = (*needs - 1, since.max(passed_on));
                if *needs == 0 {
                    ready.push(Reverse((since.to_bits(), follower as usize)));
                }
            }
        }
        end
    }

    fn busiest_processes(&self, cluster: &Cluster) -> impl Iterator<Item = (f64, String)> {
        [true, false].into_iter().filter_map(move |is_task| {
            let processes = self.model.places.iter().zip(&self.busy);
            let of_kind = processes.filter(|(place, _)| matches!(place, Place::Task(_)) == is_task);
            let (&place, &seconds) = of_kind.max_by(|a, b| a.1.total_cmp(b.1))?;
            let name = cluster.task(place).map(|task| format!("task, {}", task.spec.name));
            let name = name.unwrap_or_else(|| format!("agent, of machine {}", place.machine()));
            Some((seconds, format!("{} on the busiest {name}", time(seconds))))
        })
    }

    fn busiest_wire(&self) -> Option<(f64, String)> {
        let mut directions = vec![[0.0; 2]; self.busy.len()];
        for job in &self.model.jobs {
            if let Kind::Frame { bytes, is_send } = job.kind {
                directions[job.process as usize][usize::from(is_send)] += self.costs.on_wire(bytes);
            }
        }
        let seconds = directions.into_iter().flatten().fold(0.0, f64::max);
        (seconds > 0.0).then(|| (seconds, format!("{} on the busiest network link", time(seconds))))
    }

    /// For each process, the cores that it shares, and how many each such pool has.
    fn pools(&self) -> Option<(Vec<usize>, u32)> {
        let places = self.model.places.iter();
        match (self.costs.shared_cores, self.costs.machine_cores) {
            (Some(cores), _) => Some((vec![0; places.len()], cores)),
            (None, cores) => Some((places.map(|place| place.machine().index()).collect(), cores?)),
        }
    }

    fn busiest_cores(&self) -> Option<(f64, String)> {
        let (pools, cores) = self.pools()?;
        let mut work = vec![0.0; pools.iter().max()? + 1];
        for (process, &pool) in pools.iter().enumerate() {
            work[pool] += self.busy[process] * self.core_shares[process];
        }
        let most = work.into_iter().fold(0.0, f64::max);
        Some((most / f64::from(cores), format!("{} of work on one host, over its {cores} cores", time(most))))
    }
}

/// For each piece of work, the time along the longest path from its start to the end of the step.
pub(crate) fn urgency(net: &Net, costs: &Costs) -> Vec<f64> {
    let mut remaining = vec![0.0f64; net.wires.len()];
    let from_start = |work: &Work| {
        let own = match work.action {
            Some(_) => work.seconds,
            None if net.machine(work.inputs[0]) == work.place.machine() => costs.local_hop(),
            None => costs.remote_hop(net.bytes(work.outputs())),
        };
        let total = own + work.outputs().map(|wire| remaining[wire.index()]).fold(0.0, f64::max);
        work.needs().for_each(|wire| remaining[wire.index()] = remaining[wire.index()].max(total));
        total
    };
    let mut urgency: Vec<f64> = net.work.iter().rev().map(from_start).collect();
    urgency.reverse();
    urgency
}
