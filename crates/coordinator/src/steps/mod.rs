//! The way of a step, from its arrival to its commit.
//!
//! A request comes in by its session (`sessions`). A step passes `admission`, which looks it up in `keys`, and waits in
//! the session's queue. The `sequencer` gives it a ticket and launches it. It is then in the `order`, which says when it
//! is due, and `commits` puts it in the log. A *barrier* is any other request that needs a place among the steps.
//!
//! `cancel` takes one step back, and the end of an epoch takes back all that are running (`epochs`). `aborted_slots` clears away
//! the attempts of failed and cancelled steps, `crashes` finds the steps that kill their tasks, `shortages` runs alone those
//! that were refused memory, `readers` keeps those that write nothing out of others' way, and `stalls` says which machines the steps are waiting for.
//! `laggards` lets attempts finish on their backups, and `disagreements` stops the sessions if a backup's result differs.

mod aborted_slots;
mod admission;
mod barrier_room;
mod cancel;
mod commits;
mod crashes;
mod disagreements;
mod epochs;
mod invariants;
mod keys;
mod laggards;
mod loops;
mod order;
mod parcels;
mod readers;
mod requests;
mod restart_costs;
mod sequencer;
mod sessions;
mod shortages;
mod stalls;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_graph::Step;
use stepwise_protocol::client::{Request, SessionId};
use stepwise_protocol::step::Watermark;
use stepwise_protocol::{StepKey, Ticket, WorkspaceId};

use self::aborted_slots::AbortedSlots;
use self::barrier_room::BarrierRoom;
pub use self::commits::{CommittedStep, FailedAttempt, Settled};
use self::crashes::Crashes;
use self::disagreements::Disagreements;
pub use self::disagreements::DoubtedStep;
use self::keys::Keys;
use self::order::Order;
pub use self::requests::Barrier;
pub use self::sequencer::Turn;
use self::sessions::Session;
use crate::cluster::faults::Suspect;
use crate::context::Context;
use crate::outbox::Caller;

/// One workspace's sessions and their queued and running steps, for one term. It changes no other part of the workspace.
#[derive(Debug)]
pub struct Steps {
    id: WorkspaceId,
    sessions: BTreeMap<SessionId, Session>,
    /// The sessions with anything in their queues, in the order of their turns.
    turns: VecDeque<SessionId>,
    /// The prefixes of the unended loops whose runs have had a session close in this term.
    left_loops: BTreeSet<String>,
    keys: Keys,
    order: Order,
    /// The steps that are queued or running, and their feeds.
    pending_steps: usize,
    pending_bytes: usize,
    /// The parcels of the steps that have just ended.
    spent_feeds: Vec<stepwise_protocol::parcel::Purpose>,
    /// How many steps have stopped being that, and how many of those by committing.
    ended_steps: u64,
    committed_steps: u64,
    barrier_room: BarrierRoom,
    /// The first thing to have happened that ends the epoch, in words for the log.
    broken_by: Option<String>,
    crashes: Crashes,
    disagreements: Disagreements,
    aborted_slots: AbortedSlots,
    /// When a step last committed.
    committed_at: Duration,
    /// The watermark that every shard was last sent, and when any was.
    spread: Watermark,
    spread_at: Duration,
}

impl Steps {
    pub fn new(cx: &Context, id: WorkspaceId) -> Self {
        Self {
            id,
            sessions: BTreeMap::new(),
            turns: VecDeque::new(),
            left_loops: BTreeSet::new(),
            keys: Keys::default(),
            order: Order::new(cx.state(id)),
            pending_steps: 0,
            pending_bytes: 0,
            spent_feeds: Vec::new(),
            ended_steps: 0,
            committed_steps: 0,
            barrier_room: BarrierRoom::default(),
            broken_by: None,
            crashes: Crashes::default(),
            disagreements: Disagreements::default(),
            aborted_slots: AbortedSlots::default(),
            committed_at: Duration::ZERO,
            spread: Watermark::default(),
            spread_at: Duration::ZERO,
        }
    }

    /// Indexes the keys that this leader has inherited, when the workspace's turn comes. Until then they are not charged for.
    pub fn index_keys_in_turn(&mut self, cx: &mut Context) {
        if !self.keys.is_indexed() && cx.upkeep.has_turn(self.id) {
            self.keys.reindex(cx.state(self.id));
            cx.upkeep.charge(self.keys.work_of_indexing(cx.state(self.id)));
        }
    }

    /// How many steps are queued or running.
    pub fn pending_steps(&self) -> usize {
        self.pending_steps
    }

    /// The size of their feeds.
    pub fn pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    /// What the history and its index take in a master.
    pub fn record_bytes(&self) -> u64 {
        self.keys.record_bytes()
    }

    /// Everyone whose request is in a session's queue.
    pub fn queued_callers(&self) -> impl Iterator<Item = Caller> {
        self.sessions.values().flat_map(|session| &session.queue).map(|pending| pending.caller)
    }

    /// How many steps were queued or running, and ended without committing.
    pub fn turned_away(&self) -> u64 {
        self.ended_steps - self.committed_steps
    }

    /// The work of each step that is running or queued.
    pub fn pending_work(&self) -> impl Iterator<Item = &Step> {
        let queued = self.sessions.values().flat_map(|session| &session.queue);
        let pending = self.order.slots.iter().map(|slot| &slot.pending).chain(queued);
        let mut seen = BTreeSet::new();
        let compiled = pending.filter_map(|pending| pending.step()).map(|step| &step.compiled);
        compiled.filter(move |it| seen.insert(it.fingerprint)).map(|it| &*it.step)
    }

    /// How long the oldest running step has run, or zero if none is running.
    pub fn longest_run(&self, now: Duration) -> Duration {
        self.order.attempts().next().map_or(Duration::ZERO, |attempt| now - attempt.launched)
    }

    pub fn is_any_running(&self) -> bool {
        self.order.running > 0
    }

    /// Whether any running step writes anything.
    pub fn has_writers(&self) -> bool {
        self.order.attempts().any(|attempt| !attempt.route.writes.is_empty())
    }

    /// Whether any running step reads an upload from the store.
    pub fn is_reading_upload(&self) -> bool {
        let running = self
            .order
            .slots
            .iter()
            .filter(|slot| slot.attempt.as_ref().is_some_and(|it| it.outcome.is_none()));
        running.filter_map(|slot| slot.pending.step()).any(|step| step.compiled.reads_upload)
    }

    pub fn is_in_flight(&self, key: StepKey) -> bool {
        self.order.attempts().any(|attempt| attempt.key == key)
    }

    /// Whether steps are pending, and none that is running uses this machine or task.
    pub fn are_waiting_on(&self, suspect: Suspect) -> bool {
        self.pending_steps > 0 && !self.are_using(suspect)
    }

    /// Whether a running step uses this machine or task.
    pub fn are_using(&self, suspect: Suspect) -> bool {
        self.order.attempts().any(|attempt| attempt.counts_on(suspect))
    }

    /// Whether a session has any step or barrier in the order.
    pub fn has_slots_of(&self, session: SessionId) -> bool {
        self.order.has_any_of(session)
    }

    /// Whether such a barrier is in the order, and waits for no other slot.
    pub fn is_barrier_waiting(&self, is_it: impl Fn(&Request) -> bool) -> bool {
        self.order.is_waiting(is_it)
    }

    /// The pins that keep every variable's last committed version.
    pub fn pins_of_present(&self, cx: &Context) -> Vec<Ticket> {
        self.order.pins_of_present(cx.state(self.id))
    }
}
