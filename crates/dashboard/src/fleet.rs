//! The machines: how hard each is working, and which stand out.
//!
//! Replicas all do the same work, so a compute machine that is far busier than the rest is *slow*. Shards get
//! whatever the ids bring them, so a parameter task that is far busier than the rest is *hot*.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use serde::Serialize;
use stepwise_graph::TaskKind;
use stepwise_protocol::client::{MachineStatus, TaskStatus};

/// Rates are taken over up to this long.
const WINDOW: Duration = Duration::from_secs(12);
/// Counters move with each heartbeat, so a shorter window is too rough to judge a machine by.
const WINDOW_TO_JUDGE: Duration = Duration::from_secs(6);
/// A machine is shown as slow or hot if it is this many times as busy as the median machine.
const STANDS_OUT: f32 = 2.0;
/// A machine that is busy for less than this share of the time is never shown as slow or hot for being busy.
const NOTICEABLE: f32 = 0.02;
/// A task that is less busy has no part in the work.
const IDLE: f32 = 0.000_5;

/// The last few things that the leader said of the machines, oldest first.
#[derive(Default)]
pub struct Fleet(VecDeque<(Instant, Vec<MachineStatus>)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Up,
    Spare,
    Draining,
    Slow,
    Hot,
    /// Some of its tasks are not answering.
    Degraded,
    Down,
}

#[derive(Serialize)]
pub struct Machine<'a> {
    pub name: &'a str,
    address: &'a str,
    pub condition: Condition,
    /// That of most of its tasks.
    kind: TaskKind,
    tasks: usize,
    tasks_up: usize,
    shard_bytes: u64,
    /// The share of the time that its working compute tasks are busy for on average, or its busiest parameter
    /// task is.
    busy: f32,
    /// That, over the median for its kind.
    times_median: Option<f32>,
    sent_per_second: u64,
    received_per_second: u64,
}

#[derive(Serialize)]
pub struct Task<'a> {
    #[serde(flatten)]
    status: &'a TaskStatus,
    busy: f32,
}

impl Fleet {
    pub fn absorb(&mut self, now: Instant, machines: Vec<MachineStatus>) {
        // One is kept however old, so that a rare scrape still has something to compare with.
        while self.0.len() > 1 && self.0.pop_front_if(|(at, _)| now - *at > WINDOW).is_some() {}
        self.0.push_back((now, machines));
    }

    pub fn latest(&self) -> &[MachineStatus] {
        self.0.back().map_or(&[], |(_, machines)| machines)
    }

    /// `late` names those that the leader has itself found slow.
    pub fn machines(&self, late: &[String]) -> Vec<Machine<'_>> {
        let (window, pairs) = self.then_and_now();
        let mut machines: Vec<_> = pairs.map(|(then, now)| measure(then, now, window)).collect();
        for machine in machines.iter_mut().filter(|it| it.condition == Condition::Up) {
            if late.iter().any(|name| name == machine.name) {
                machine.condition = Condition::Slow;
            }
        }
        if window >= WINDOW_TO_JUDGE {
            judge(&mut machines, TaskKind::Compute, Condition::Slow);
            judge(&mut machines, TaskKind::Parameter, Condition::Hot);
        }
        machines
    }

    pub fn tasks(&self, machine: &str) -> Vec<Task<'_>> {
        let (window, mut pairs) = self.then_and_now();
        pairs
            .find(|(_, now)| now.name == machine)
            .map_or_else(Vec::new, |(then, now)| tasks(then, now, window))
    }

    fn then_and_now(&self) -> (Duration, impl Iterator<Item = (&MachineStatus, &MachineStatus)>) {
        let window = self.0.front().zip(self.0.back()).map_or(Duration::ZERO, |(then, now)| now.0 - then.0);
        let earliest = self.0.front().into_iter().flat_map(|(_, machines)| machines);
        // By process, since the counters start again with the agent.
        let earliest: HashMap<_, _> =
            earliest.map(|machine| ((&machine.name, machine.pid), machine)).collect();
        let pair = move |now| (earliest.get(&key(now)).copied().unwrap_or(now), now);
        (window, self.latest().iter().map(pair))
    }
}

fn key(machine: &MachineStatus) -> (&String, u32) {
    (&machine.name, machine.pid)
}

fn rate(then: f64, now: f64, window: Duration) -> f64 {
    (now - then).max(0.0) / window.as_secs_f64().max(1.0)
}

fn tasks<'a>(then: &MachineStatus, now: &'a MachineStatus, window: Duration) -> Vec<Task<'a>> {
    let task = |(then, status): (&TaskStatus, &'a TaskStatus)| Task {
        status,
        busy: rate(then.busy_seconds, status.busy_seconds, window).min(1.0) as f32,
    };
    then.tasks.iter().zip(&now.tasks).map(task).collect()
}

fn measure<'a>(then: &MachineStatus, now: &'a MachineStatus, window: Duration) -> Machine<'a> {
    let parameter_tasks = now.tasks.iter().filter(|task| task.kind == TaskKind::Parameter).count();
    let kind = if 2 * parameter_tasks > now.tasks.len() { TaskKind::Parameter } else { TaskKind::Compute };
    let working = tasks(then, now, window).into_iter().filter(|task| task.status.kind == kind);
    let shares: Vec<f32> = working.map(|task| task.busy).filter(|&busy| busy > IDLE).collect();
    let tasks_up = now.tasks.iter().filter(|task| task.up).count();
    let condition = match now {
        MachineStatus { up: false, .. } => Condition::Down,
        _ if tasks_up < now.tasks.len() => Condition::Degraded,
        MachineStatus { draining: true, .. } => Condition::Draining,
        MachineStatus { spare: true, .. } => Condition::Spare,
        _ => Condition::Up,
    };
    Machine {
        name: &now.name,
        address: &now.address,
        condition,
        kind,
        tasks: now.tasks.len(),
        tasks_up,
        shard_bytes: now.tasks.iter().map(|task| task.shard_bytes).sum(),
        busy: match kind {
            TaskKind::Parameter => shares.iter().copied().fold(0.0, f32::max),
            TaskKind::Compute => {
                shares.iter().fold(0.0, |sum, share| sum + share) / shares.len().max(1) as f32
            }
        },
        times_median: None,
        sent_per_second: rate(then.sent_bytes as f64, now.sent_bytes as f64, window) as u64,
        received_per_second: rate(then.received_bytes as f64, now.received_bytes as f64, window) as u64,
    }
}

fn judge(machines: &mut [Machine], kind: TaskKind, verdict: Condition) {
    let is_working = |it: &&mut Machine| it.kind == kind && it.condition == Condition::Up && it.busy > IDLE;
    let mut peers: Vec<_> = machines.iter_mut().filter(is_working).collect();
    peers.sort_by(|a, b| a.busy.total_cmp(&b.busy));
    let Some(median) = peers.get(peers.len().saturating_sub(1) / 2).map(|machine| machine.busy) else {
        return;
    };
    for machine in peers {
        machine.times_median = Some(machine.busy / median);
        if machine.busy >= NOTICEABLE.max(STANDS_OUT * median) {
            machine.condition = verdict;
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn conditions(kind: TaskKind, shares: &[f64]) -> Vec<Condition> {
        let template = |number: usize, busy: f64| {
            let task = json!({"name": "", "kind": kind, "up": true, "pid": 1, "shard_bytes": 0, "busy_seconds": busy, "speed": 1});
            let mut machine = json!({"name": number.to_string(), "address": "", "up": true, "tasks": [task]});
            ["spare", "draining", "in_use"].into_iter().for_each(|flag| machine[flag] = false.into());
            ["pid", "sent_bytes", "received_bytes"].into_iter().for_each(|count| machine[count] = 1.into());
            serde_json::from_value(machine).unwrap()
        };
        let (mut fleet, start) = (Fleet::default(), Instant::now());
        for seconds in [0, 10] {
            let machines =
                shares.iter().enumerate().map(|(at, share)| template(at, 7.0 + share * seconds as f64));
            fleet.absorb(start + Duration::from_secs(seconds), machines.collect());
        }
        fleet.machines(&[]).iter().map(|machine| machine.condition).collect()
    }

    #[test]
    fn only_a_machine_far_busier_than_those_that_work_stands_out() {
        use Condition::{Hot, Slow, Up};
        assert_eq!(conditions(TaskKind::Compute, &[0.1, 0.5, 0.12]), [Up, Slow, Up]);
        assert_eq!(conditions(TaskKind::Parameter, &[0.1, 0.5]), [Up, Hot]);
        assert_eq!(conditions(TaskKind::Compute, &[0.0, 0.0, 0.0, 0.5, 0.6]), [Up; 5]);
        assert_eq!(conditions(TaskKind::Compute, &[0.001, 0.001, 0.01]), [Up; 3]);
    }
}
