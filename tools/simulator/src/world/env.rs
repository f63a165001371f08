//! Everything outside the processes: the clock, the queue of events, the hosts and the trace. The network,
//! the log and the store add their methods in their own files.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt::Arguments;
use std::hash::Hasher;
use std::time::Duration;

use serde::Serialize;
use stepwise_program::MachineId;
use twox_hash::XxHash3_64;

use super::log::Log;
use super::machine::Miscomputation;
use super::network::{Network, Socket};
use super::reliance::Reliance;
use super::signal::Signal;
use super::store::Store;
use super::timesheet::Timesheet;
use crate::random::Random;
use crate::scenario::Pace;

const STRAGGLER_FACTOR: u32 = 15;
const LONGEST_TRACE_LINE: usize = 600;

thread_local! {
    /// The time of the event in hand. A seed runs on one thread.
    static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// What workers time their traces and echoes by.
pub(super) fn clock() -> i64 {
    NOW.get().as_nanos() as i64
}

/// What is kept of everything that happens in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recording {
    Nothing,
    /// A line of text for each event.
    Lines,
    /// One hash of every event's time and node, and of the encoding of every message and record.
    Hash,
}

/// A host. The masters come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node(pub usize);

/// One incarnation of the process on a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessId {
    pub node: Node,
    pub number: u32,
}

/// A moment at which a fault is more likely to find a bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cue {
    Launch,
    Staged,
    Propose,
    Install,
    NewEpoch,
    Election,
    Load,
    Save,
    Read,
    StoreCall,
    /// A pass toward a new copy begins.
    Copy,
    /// The last does.
    Seal,
    /// The log gives a workspace another number of shards, and no one has heard yet.
    Handover,
}

#[expect(clippy::large_enum_variant, reason = "most events are signals, and each stays in its slot")]
pub enum Event {
    Signal(ProcessId, Signal),
    /// The oldest thing on its way to this socket arrives.
    Deliver(Socket),
    Act(Box<dyn FnOnce(&mut Env)>),
}

struct Host {
    name: String,
    incarnations: u32,
    up: bool,
    frozen: bool,
}

pub struct Env {
    pub random: Random,
    pub pace: Pace,
    pub network: Network,
    pub log: Log,
    pub store: Store,
    pub reliance: Reliance,
    pub timesheet: Option<Timesheet>,
    pub is_calm: bool,
    /// When a leader first resigned after the masters' upgrade, if there was one.
    pub resigned_for_upgrade_at: Option<Duration>,
    /// Whether a lethal feed kills the compute task that it reaches.
    pub is_poisoned: bool,
    pub miscomputation: Miscomputation,
    /// The last host of a part that a fault was aimed at.
    pub last_stopped_host: Option<(MachineId, Node)>,
    now: Duration,
    /// Each event's time in nanoseconds, its number, which breaks ties, and its slot.
    queue: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<Event>>,
    free_slots: Vec<usize>,
    scheduled: u64,
    hosts: Vec<Host>,
    awaited: Option<Cue>,
    cued: bool,
    trace: Option<Vec<String>>,
    hasher: Option<XxHash3_64>,
}

impl Env {
    pub(super) fn new(pace: Pace, masters: usize, random: Random, recording: Recording) -> Self {
        Self {
            random,
            pace,
            network: Network::default(),
            log: Log::new(masters),
            store: Store::default(),
            reliance: Reliance::default(),
            timesheet: pace.has_long_steps().then(Timesheet::default),
            is_calm: false,
            resigned_for_upgrade_at: None,
            is_poisoned: false,
            miscomputation: Miscomputation::None,
            last_stopped_host: None,
            now: Duration::ZERO,
            queue: BinaryHeap::new(),
            slots: Vec::new(),
            free_slots: Vec::new(),
            scheduled: 0,
            hosts: Vec::new(),
            awaited: None,
            cued: false,
            trace: (recording == Recording::Lines).then(Vec::new),
            hasher: (recording == Recording::Hash).then(XxHash3_64::new),
        }
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    /// How long something takes this time.
    pub(super) fn delay(&mut self, mean: Duration) -> Duration {
        let straggles = self.random.chance(self.pace.stragglers);
        self.random.around(if straggles { mean * STRAGGLER_FACTOR } else { mean })
    }

    pub(super) fn schedule(&mut self, delay: Duration, event: Event) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.scheduled += 1;
        self.queue.push(Reverse(((self.now + delay).as_nanos() as u64, self.scheduled, slot)));
    }

    pub(super) fn post(&mut self, to: ProcessId, delay: Duration, signal: Signal) {
        self.schedule(delay, Event::Signal(to, signal));
    }

    pub(super) fn later(&mut self, delay: Duration, act: impl FnOnce(&mut Self) + 'static) {
        self.schedule(delay, Event::Act(Box::new(act)));
    }

    /// Moves the clock to the next event, or to the deadline if that comes first.
    pub(super) fn next_event(&mut self, deadline: Duration) -> Option<Event> {
        let due = self.queue.peek().map(|&Reverse((time, _, slot))| (Duration::from_nanos(time), slot));
        let Some((time, slot)) = due.filter(|&(time, _)| time <= deadline) else {
            self.now = self.now.max(deadline);
            return None;
        };
        self.queue.pop();
        self.free_slots.push(slot);
        self.now = time;
        NOW.set(time);
        self.slots[slot].take()
    }

    pub(super) fn add_host(&mut self, name: String) -> Node {
        self.hosts.push(Host { name, incarnations: 0, up: false, frozen: false });
        Node(self.hosts.len() - 1)
    }

    pub fn name(&self, node: Node) -> &str {
        &self.hosts[node.0].name
    }

    pub(super) fn boot(&mut self, node: Node) -> ProcessId {
        let host = &mut self.hosts[node.0];
        (host.incarnations, host.up) = (host.incarnations + 1, true);
        ProcessId { node, number: host.incarnations }
    }

    pub(super) fn halt(&mut self, node: Node, silent: bool) {
        (self.hosts[node.0].up, self.hosts[node.0].frozen) = (false, false);
        self.close_all(node, silent);
    }

    pub fn incarnation(&self, node: Node) -> Option<ProcessId> {
        let host = &self.hosts[node.0];
        host.up.then_some(ProcessId { node, number: host.incarnations })
    }

    pub(super) fn is_alive(&self, incarnation: ProcessId) -> bool {
        self.incarnation(incarnation.node) == Some(incarnation)
    }

    pub(super) fn set_frozen(&mut self, node: Node, frozen: bool) {
        self.hosts[node.0].frozen = frozen && self.hosts[node.0].up;
    }

    pub(super) fn is_frozen(&self, node: Node) -> bool {
        self.hosts[node.0].frozen
    }

    pub fn is_running(&self, node: Node) -> bool {
        self.hosts[node.0].up && !self.hosts[node.0].frozen
    }

    pub(super) fn await_cue(&mut self, cue: Option<Cue>) {
        (self.awaited, self.cued) = (cue, false);
    }

    pub(super) fn cue(&mut self, cue: Cue) {
        self.cued |= self.awaited == Some(cue);
    }

    pub(super) fn was_cued(&self) -> bool {
        self.cued
    }

    /// Notes that a node is about to handle a signal.
    pub(super) fn witness(&mut self, node: Node, signal: &Signal) {
        signal.cue().into_iter().for_each(|cue| self.cue(cue));
        self.hash(&node.0);
        if self.trace.is_some() && !signal.is_routine() {
            let from =
                signal.socket().map(|socket| format!("from {} ", self.name(self.network.peer(socket))));
            self.trace_at(node, format_args!("{}{signal:?}", from.unwrap_or_default()));
        }
    }

    pub(super) fn trace_at(&mut self, node: Node, text: Arguments) {
        if self.trace.is_some() {
            let mut line = format!("{:<10} {text}", self.name(node));
            line.truncate(line.floor_char_boundary(LONGEST_TRACE_LINE));
            self.trace(format_args!("{line}"));
        }
    }

    pub fn trace(&mut self, text: Arguments) {
        if let Some(trace) = &mut self.trace {
            trace.push(format!("{:>11.6} {text}", self.now.as_secs_f64()));
        }
    }

    /// Adds the time and a value to the trace's hash. An encoding holds no names, so renaming a type changes no hash.
    pub(super) fn hash(&mut self, value: &impl Serialize) {
        if let Some(hasher) = &mut self.hasher {
            hasher.write(&postcard::to_stdvec(&(self.now, value)).expect("it can be encoded"));
        }
    }

    pub fn trace_hash(&self) -> Option<u64> {
        self.hasher.as_ref().map(Hasher::finish)
    }

    pub fn take_trace(&mut self) -> Vec<String> {
        self.trace.take().unwrap_or_default()
    }
}
