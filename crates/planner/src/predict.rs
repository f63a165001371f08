//! Predicts a plan's time per step, by simulating one step.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use rustc_hash::FxHashMap;

use crate::net::{Net, WireId, Work};
use crate::partition::Message;
use crate::{Action, Cluster, Costs, Place};

/// The bounds on the time per step, in seconds.
pub(crate) struct Prediction {
    /// From the reads of late variables to their next versions.
    pub chain: f64,
    /// One step alone, from launch to staged.
    pub latency: f64,
    /// The time that each process works for.
    pub busy: BTreeMap<Place, f64>,
    /// The largest bound: the time per step in the steady state.
    pub seconds: f64,
}

/// An instruction, or one end of a message.
struct Job {
    process: usize,
    seconds: f64,
    /// The time between its end and the start of what follows it.
    delay: f64,
    chained: bool,
    is_write: bool,
    needs: u32,
    followers: Vec<usize>,
}

pub(crate) fn predict(net: &Net, messages: &[Message], cluster: &Cluster, costs: &Costs) -> Prediction {
    let (jobs, places) = jobs(net, messages, cluster, costs);
    let mut busy = vec![0.0; places.len()];
    jobs.iter().for_each(|job| busy[job.process] += job.seconds);
    let latency = simulate(&jobs, places.len(), false);
    let chain = simulate(&jobs, places.len(), true);
    let shared = costs.shared_cores.map_or(0.0, |cores| busy.iter().sum::<f64>() / f64::from(cores));
    let bounds = [chain, shared, latency / f64::from(costs.steps_in_flight)];
    let seconds = busy.iter().copied().chain(bounds).fold(0.0, f64::max);
    Prediction { chain, latency, busy: places.into_iter().zip(busy).collect(), seconds }
}

fn jobs(net: &Net, messages: &[Message], cluster: &Cluster, costs: &Costs) -> (Vec<Job>, Vec<Place>) {
    let speeds: FxHashMap<Place, f64> =
        cluster.tasks.iter().map(|task| (Place::Task(task.id), task.spec.speed)).collect();
    let (mut places, mut processes) = (Vec::new(), FxHashMap::default());
    let mut job = |place, seconds, delay, chained| {
        let process = *processes.entry(place).or_insert(places.len());
        if process == places.len() {
            places.push(place);
        }
        Job { process, seconds, delay, chained, is_write: false, needs: 0, followers: Vec::new() }
    };
    let (mut jobs, mut makers, mut needs) =
        (Vec::new(), vec![0; net.wires.len()], Vec::<(WireId, usize)>::new());
    for work in net.work.iter().filter(|work| work.action.is_some()) {
        let seconds = costs.instruction_seconds + work.seconds / speeds.get(&work.place).unwrap_or(&1.0);
        work.outputs().for_each(|wire| makers[wire.index()] = jobs.len());
        needs.extend(work.needs().map(|wire| (wire, jobs.len())));
        let is_write = matches!(work.action, Some(Action::Write(..)));
        jobs.push(Job { is_write, ..job(work.place, seconds, 0.0, work.chained) });
    }
    for message in messages {
        let (seconds, delay) = match message.from.machine() == message.to.machine() {
            true => (costs.message_seconds, costs.message_latency_seconds),
            false => (costs.frame(message.bytes), costs.frame_latency_seconds),
        };
        let (send, receive) = (jobs.len(), jobs.len() + 1);
        needs.extend(message.sent.iter().map(|&wire| (wire, send)));
        message.received.iter().for_each(|wire| makers[wire.index()] = receive);
        jobs.push(Job { followers: vec![receive], ..job(message.from, seconds, delay, message.chained) });
        jobs.push(Job { needs: 1, ..job(message.to, seconds, 0.0, message.chained) });
    }
    for (wire, follower) in needs {
        jobs[makers[wire.index()]].followers.push(follower);
        jobs[follower].needs += 1;
    }
    (jobs, places)
}

/// When the last job ends, if each process takes its jobs as they become ready. For the chain alone, other jobs
/// have been done ahead of time, and only writes count as ends.
fn simulate(jobs: &[Job], processes: usize, chain_alone: bool) -> f64 {
    let mut clocks = vec![0.0f64; processes];
    let mut waiting: Vec<(u32, f64)> = jobs.iter().map(|job| (job.needs, 0.0)).collect();
    // Times are never negative, so their bits sort as they do.
    let sources = (0..jobs.len()).filter(|&index| jobs[index].needs == 0);
    let mut ready: BinaryHeap<_> = sources.map(|index| Reverse((0f64.to_bits(), index))).collect();
    let mut end = 0.0f64;
    while let Some(Reverse((since, index))) = ready.pop() {
        let job = &jobs[index];
        let mut passed_on = 0.0;
        if job.chained || !chain_alone {
            let clock = &mut clocks[job.process];
            *clock = clock.max(f64::from_bits(since)) + job.seconds;
            passed_on = *clock + job.delay;
            end = if job.is_write || !chain_alone { end.max(*clock) } else { end };
        }
        for &follower in &job.followers {
            let (needs, since) = &mut waiting[follower];
            (*needs, *since) = (*needs - 1, since.max(passed_on));
            if *needs == 0 {
                ready.push(Reverse((since.to_bits(), follower)));
            }
        }
    }
    end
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
