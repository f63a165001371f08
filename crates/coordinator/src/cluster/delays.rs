//! The delays that machines have reported lately, and which of them explain a slow step.
//!
//! One stall shows in many places: when a machine stops, every link to it is late too. So a delay is named only if
//! no broader one accounts for it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use stepwise_ledger::Ledger;
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::control::{Delay, DelaySource};
use stepwise_protocol::watch::{Cause, CauseKind};
use stepwise_trace::lateness::{Lateness, Stamp};

use crate::cluster::faults::{Fault, Suspect};

/// This is several seconds' worth when every machine of a large cluster is late.
const MOST_DELAYS: usize = 1 << 14;
/// How many faults, and how many pauses of the leader, are remembered to explain slow steps.
const MOST_EVENTS: usize = 256;
/// A machine's network is named in place of its links when this many of them are late together.
const LINKS_OF_A_NETWORK: usize = 3;
/// The most causes that are listed for one slow step.
const MOST_CAUSES: usize = 5;

/// Times are on the coordinator's clock.
#[derive(Debug, Default)]
pub(crate) struct Delays {
    reported: VecDeque<(MachineId, DelaySource, Range<Duration>)>,
    /// How late each agent's connection to the leader is, and the times for which reports were held up on it.
    connections: BTreeMap<MachineId, Lateness>,
    late_reports: VecDeque<(MachineId, Range<Duration>)>,
    /// The faults, and when each was noticed.
    faults: VecDeque<(Duration, Fault)>,
    /// When each of the leader's own pauses ended, its length, and how much of it the coordinator's clock left out.
    leader_pauses: VecDeque<(Duration, Duration, Duration)>,
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, most: usize) {
    if queue.len() == most {
        queue.pop_front();
    }
    queue.push_back(item);
}

pub(crate) fn overlap(one: &Range<Duration>, other: &Range<Duration>) -> Duration {
    one.end.min(other.end).saturating_sub(one.start.max(other.start))
}

impl Delays {
    pub fn hear(&mut self, machine: MachineId, delays: &[Delay], now: Duration) {
        for delay in delays {
            let end = now.saturating_sub(delay.ended_ago);
            let interval = end.saturating_sub(delay.length)..end;
            push_bounded(&mut self.reported, (machine, delay.source, interval), MOST_DELAYS);
        }
    }

    /// Measures the way of an agent's report. `real_time` is the driver's, which counts the leader's pauses too.
    pub fn time_report(&mut self, machine: MachineId, sent: Stamp, real_time: Duration, now: Duration) {
        let late = self.connections.entry(machine).or_default().measure(sent, real_time.as_micros() as Stamp);
        if late >= Delay::SHORTEST {
            push_bounded(&mut self.late_reports, (machine, now.saturating_sub(late)..now), MOST_DELAYS);
        }
    }

    /// The machine may come back with another clock.
    pub fn forget_clock(&mut self, machine: MachineId) {
        self.connections.remove(&machine);
    }

    /// The longest that a report from this machine was held up within `window`.
    pub fn late_report(&self, machine: MachineId, window: &Range<Duration>, ledger: &Ledger) -> Cause {
        let own = self.late_reports.iter().filter(|(from, _)| *from == machine);
        let length = own.map(|(_, interval)| overlap(interval, window)).max().unwrap_or_default();
        let name = machine_name(machine, ledger);
        let description = format!("the link from {name} to the leader was late");
        Cause::new(CauseKind::Link, format!("{name} -> leader"), description, length)
    }

    pub fn note_fault(&mut self, fault: Fault, now: Duration) {
        push_bounded(&mut self.faults, (now, fault), MOST_EVENTS);
    }

    pub fn note_leader_pause(&mut self, length: Duration, uncounted: Duration, now: Duration) {
        push_bounded(&mut self.leader_pauses, (now, length, uncounted), MOST_EVENTS);
    }

    /// How long the leader was paused within `window`, and how much of that the window's own length leaves out.
    pub fn leader_pause(&self, window: &Range<Duration>) -> (Duration, Duration) {
        let recent = self.leader_pauses.iter().rev().take_while(|(end, ..)| *end > window.start);
        let within = recent.filter(|(end, ..)| *end <= window.end);
        within.fold(Default::default(), |sums, &(_, length, uncounted)| (sums.0 + length, sums.1 + uncounted))
    }

    /// The name and description of the first fault within `window`. A link is named only if nothing else failed, since a
    /// dead machine's peers often report their broken links before the leader notices the machine itself.
    pub fn first_fault(&self, window: &Range<Duration>, ledger: &Ledger) -> Option<(String, String)> {
        let first = self.faults.partition_point(|(at, ..)| *at < window.start);
        let within = self.faults.range(first..).take_while(|(at, _)| *at <= window.end);
        let (_, fault) =
            within.min_by_key(|(_, fault)| matches!(fault, Fault::LinkBroke(..) | Fault::Cut(..)))?;
        Some(describe(*fault, ledger))
    }

    /// What the workers were waiting for within `window`, longest first.
    pub fn causes(&self, window: &Range<Duration>, ledger: &Ledger) -> Vec<Cause> {
        let mut totals: BTreeMap<(MachineId, DelaySource), Duration> = BTreeMap::new();
        for (machine, source, interval) in &self.reported {
            let overlap = overlap(interval, window);
            if !overlap.is_zero() {
                *totals.entry((*machine, *source)).or_default() += overlap;
            }
        }
        let total = |((machine, source), length)| Total { machine, source, length };
        let mut left: Vec<Total> = totals.into_iter().map(total).collect();
        left.sort_by_key(|total| Reverse(total.length));
        let mut causes = Vec::new();
        while let Some(&longest) = left.first()
            && causes.len() < MOST_CAUSES
        {
            causes.push(explain(longest, &mut left, ledger));
        }
        causes
    }
}

/// Agents supply these ids, so they may name nothing.
fn machine_name(machine: MachineId, ledger: &Ledger) -> String {
    ledger.machines.get(machine.index()).map_or("?", |entry| &entry.name).into()
}

fn task_name(task: TaskId, ledger: &Ledger) -> String {
    let machine = ledger.machines.get(task.machine.index());
    machine.and_then(|entry| entry.tasks.get(usize::from(task.index))).map_or("?", |spec| &spec.name).into()
}

/// The name of what failed, and a sentence about it.
fn describe(fault: Fault, ledger: &Ledger) -> (String, String) {
    let link = |one, other| format!("{} -> {}", machine_name(one, ledger), machine_name(other, ledger));
    let (noun, name, event) = match fault {
        Fault::MachineLost(machine) => ("machine", machine_name(machine, ledger), "was lost"),
        Fault::Suspected(Suspect::Machine(machine)) => {
            ("machine", machine_name(machine, ledger), "stopped answering")
        }
        Fault::TaskCrashed(task) => ("task", task_name(task, ledger), "crashed"),
        Fault::TaskStopped(task) | Fault::Suspected(Suspect::Task(task)) => {
            ("task", task_name(task, ledger), "froze")
        }
        Fault::LinkBroke(one, other) => ("the link", link(one, other), "broke"),
        Fault::Cut(one, other) => ("the link", link(one, other), "was cut"),
    };
    let description = format!("{noun} {name} {event}");
    (name, description)
}

/// All the delay from one source that one machine saw within a window.
#[derive(Clone, Copy, PartialEq)]
struct Total {
    machine: MachineId,
    source: DelaySource,
    length: Duration,
}

impl Total {
    /// The sender and the receiver, if it is a link's.
    fn link(&self) -> Option<(MachineId, MachineId)> {
        match self.source {
            DelaySource::LinkFrom(peer) => Some((peer, self.machine)),
            DelaySource::SendQueueTo(peer) => Some((self.machine, peer)),
            _ => None,
        }
    }

    fn involves(&self, machine: MachineId) -> bool {
        self.machine == machine || self.link().is_some_and(|(from, to)| from == machine || to == machine)
    }
}

/// Names the broadest source that accounts for `longest`, and takes all that it accounts for out of `left`.
fn explain(longest: Total, left: &mut Vec<Total>, ledger: &Ledger) -> Cause {
    let name = |machine| machine_name(machine, ledger);
    let similar = Vec::from_iter(left.iter().copied().filter(|total| total.length >= longest.length / 2));
    let is_pause = |total: &&Total| matches!(total.source, DelaySource::NotRunning | DelaySource::AgentBusy);
    if let Some(pause) = similar.iter().filter(is_pause).find(|pause| longest.involves(pause.machine)) {
        left.retain(|total| !total.involves(pause.machine));
        let name = name(pause.machine);
        let description = match pause.source {
            DelaySource::AgentBusy => format!("the agent on {name} was busy"),
            _ => format!("{name} was paused, or had no core for its agent"),
        };
        return Cause::new(CauseKind::Machine, name, description, longest.length);
    }
    let Some((from, to)) = longest.link() else {
        let DelaySource::Task(index) = longest.source else { unreachable!("a pause accounts for itself") };
        left.retain(|total| {
            total.machine != longest.machine || !matches!(total.source, DelaySource::Task(_))
        });
        let task = task_name(TaskId { machine: longest.machine, index }, ledger);
        let description = format!("task {task} on {} was computing, or not running", name(longest.machine));
        return Cause::new(CauseKind::Task, task, description, longest.length);
    };
    let late_links = |machine| {
        let links = similar.iter().filter(|total| matches!(total.source, DelaySource::LinkFrom(_)));
        let peers = links.filter(|total| total.involves(machine)).filter_map(Total::link);
        peers.map(|(from, to)| if from == machine { to } else { from }).collect::<BTreeSet<_>>().len()
    };
    let (count, machine) = (late_links(from), from).max((late_links(to), to));
    if count >= LINKS_OF_A_NETWORK {
        left.retain(|total| total.link().is_none() || !total.involves(machine));
        let description = format!("the links between {} and {count} other machines were late", name(machine));
        return Cause::new(CauseKind::Network, name(machine), description, longest.length);
    }
    left.retain(|total| total.link() != Some((from, to)));
    let is_queue = |total: &Total| total.machine == from && total.source == DelaySource::SendQueueTo(to);
    let (from, to) = (name(from), name(to));
    let (kind, description) = match similar.iter().any(is_queue) {
        true => (CauseKind::Queue, format!("frames for {to} waited in the send queue of {from}")),
        false => (CauseKind::Link, format!("the link from {from} to {to} was late")),
    };
    Cause::new(kind, format!("{from} -> {to}"), description, longest.length)
}

#[cfg(test)]
mod tests {
    use stepwise_ledger::{MachineEntry, Presence};
    use stepwise_protocol::control::DelaySource::{LinkFrom, NotRunning, SendQueueTo};

    use super::*;

    /// Each report is a machine, what it saw, and for how many milliseconds until the end of the window.
    fn causes(reports: &[(u32, DelaySource, u64)]) -> Vec<(CauseKind, String, f64)> {
        let (mut ledger, mut delays, now) = (Ledger::default(), Delays::default(), Duration::from_secs(9));
        ledger.machines.extend((0..8).map(|number| MachineEntry {
            zone: String::new(),
            name: format!("m{number}"),
            tasks: Vec::new(),
            spare: false,
            draining: false,
            presence: Presence::Present,
            agents: Default::default(),
        }));
        for &(machine, source, millis) in reports {
            let delay = Delay { source, length: Duration::from_millis(millis), ended_ago: Duration::ZERO };
            delays.hear(MachineId(machine), &[delay], now);
            // The same delay, long before the window, must not count.
            delays.hear(MachineId(machine), &[delay], now / 2);
        }
        let causes = delays.causes(&(now - Duration::from_secs(1)..now), &ledger);
        causes.into_iter().map(|cause| (cause.kind, cause.name, cause.seconds)).collect()
    }

    #[test]
    fn the_broadest_source_is_named_once() {
        let from = |machine| LinkFrom(MachineId(machine));
        let around_m1 = [(1, from(2), 500), (1, from(3), 400), (4, from(1), 450), (6, from(5), 250)];
        let other_link = (CauseKind::Link, "m5 -> m6".to_owned(), 0.25);
        assert_eq!(causes(&around_m1), [(CauseKind::Network, "m1".into(), 0.5), other_link.clone()]);
        let paused = [&around_m1[..], &[(1, NotRunning, 400)]].concat();
        assert_eq!(causes(&paused), [(CauseKind::Machine, "m1".into(), 0.5), other_link]);
        let queued = [(1, from(2), 500), (2, SendQueueTo(MachineId(1)), 400)];
        assert_eq!(causes(&queued), [(CauseKind::Queue, "m2 -> m1".into(), 0.5)]);
    }
}
