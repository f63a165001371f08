//! The steps that are running, and which of them may commit next.
//!
//! A step gets a *ticket* when it is launched, which names its attempt and the versions that it writes. It gets its
//! *number*, its place in the order that clients are told, only when it commits. The two are equal until one step
//! overtakes another, which it may do if they belong to different sessions and neither writes what the other uses:
//! running them serially gives the same bits either way round.
//!
//! A step that writes nothing may be overtaken even by writers of what it reads. It must then come before them, so it
//! is given a *reserved number*, which is set aside at once and filled if it succeeds. Shards keep its versions pinned
//! meanwhile. If the epoch ends first the number is never used, and the step runs again with a later one.
//!
//! Most readers do not wait for the writers that were launched before them either: see `readers`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use stepwise_graph::VariableRef;
use stepwise_ledger::shard_versions::ShardVersions;
use stepwise_ledger::workspace::WorkspaceState;
use stepwise_program::ShardRef;
use stepwise_protocol::client::{Request, SessionId};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::parcel::{Item, ParcelId};
use stepwise_protocol::step::{Failure, Watermark};
use stepwise_protocol::succession::Successions;
use stepwise_protocol::{Epoch, ShardId, StepKey, StepNumber, Ticket, VariableId, Version};
use stepwise_tensor::Tensor;

use super::requests::{PendingRequest, RequestKind};
use crate::plans::{Gaps, MemoryShare, Route};

type Tentative = BTreeMap<VariableId, (Version, ShardVersions)>;

/// The fetches of an attempt that is staged everywhere, if they need a parcel.
#[derive(Debug)]
pub struct FetchParcel {
    pub items: Vec<Item>,
    pub id: ParcelId,
    pub(super) staged_at: Duration,
}

/// The part of the order that has not committed.
#[derive(Debug, Default)]
pub struct Order {
    /// In order of launch.
    pub slots: VecDeque<Slot>,
    /// How many of the slots are steps.
    pub running: usize,
    /// Whether a step has just been launched. A full window is refilled several at a time, so that the work
    /// which those steps can do ahead shares its frames and wake-ups.
    pub filling: bool,
    /// How many are each session's steps, for the sessions that have any.
    running_by_session: BTreeMap<SessionId, usize>,
    /// The versions left by the last running step that writes each variable.
    tentative: Tentative,
    pub successions: Successions,
    /// The last ticket given in this epoch.
    launched: Ticket,
    /// The highest ticket of a write that has committed in this term.
    written: Ticket,
    /// The highest ticket whose commit is durable. For each commit since, its record's position, its ticket,
    /// and its memory if it wrote anything.
    durable: Ticket,
    recorded: VecDeque<(u64, Ticket, Option<MemoryShare>)>,
}

#[derive(Debug)]
pub struct Slot {
    pub pending: PendingRequest,
    /// A barrier has none.
    pub attempt: Option<Attempt>,
}

/// One attempt at a step.
#[derive(Debug)]
pub struct Attempt {
    pub key: StepKey,
    pub route: Arc<Route>,
    /// The machines of its route that it does not count on.
    pub gaps: Gaps,
    pub launched: Duration,
    pub outcome: Option<Result<Vec<Tensor>, Failure>>,
    /// If it has this, its outcome waits for the client to collect it, and lists no fetches.
    pub parcel: Option<FetchParcel>,
    /// The number set aside for it, if it only reads and a writer has overtaken it.
    pub reserved_number: Option<StepNumber>,
    /// If it was launched ahead of the running writers, the pins that keep the versions which it reads once one of them commits.
    pub pins: Vec<Ticket>,
    /// Whether it was refused memory or uses a dropped variable, and its step only waits for the next epoch.
    pub is_withdrawn: bool,
}

/// A slot that can be settled now.
pub struct Due {
    pub(super) at: usize,
    /// The slots of the readers that must be seated first, in order.
    pub(super) readers: Vec<usize>,
}

/// What the slots that must wait forbid to those behind them.
#[derive(Default)]
struct Ahead {
    sessions: FxHashSet<SessionId>,
    /// The sessions with a slot that cannot be given a number yet.
    unnumbered: FxHashSet<SessionId>,
    /// The variables of those slots.
    written: FxHashSet<VariableId>,
    used: FxHashSet<VariableId>,
    /// The readers that could be seated.
    readers: Vec<usize>,
}

impl Order {
    pub fn new(state: &WorkspaceState) -> Self {
        Self { durable: state.ticket, ..Self::default() }
    }

    /// Panics unless the running steps are counted rightly, belong to this epoch, and have ascending tickets.
    pub fn assert_invariants(&self, epoch: Epoch) {
        assert_eq!(self.running, self.attempts().count(), "the count of running steps is wrong");
        assert_eq!(
            self.running,
            self.running_by_session.values().sum::<usize>(),
            "the sessions' counts are wrong"
        );
        assert!(self.attempts().all(|attempt| attempt.key.epoch == epoch), "a step has outlived its epoch");
        assert!(self.attempts().is_sorted_by(|a, b| a.key.ticket < b.key.ticket), "tickets must ascend");
    }

    pub fn attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.slots.iter().filter_map(|slot| slot.attempt.as_ref())
    }

    pub fn has_any_of(&self, session: SessionId) -> bool {
        self.slots.iter().any(|slot| slot.pending.session == session)
    }

    /// Whether there is such a barrier with nothing of its own session's ahead of it. It then waits for no other slot, so
    /// they may safely wait for it.
    pub fn is_waiting(&self, is_it: impl Fn(&Request) -> bool) -> bool {
        self.slots.iter().enumerate().any(|(at, Slot { pending, .. })| {
            matches!(&pending.kind, RequestKind::Barrier(request) if is_it(request))
                && self.slots.range(..at).all(|earlier| earlier.pending.session != pending.session)
        })
    }

    /// How many of a session's steps are running.
    pub fn running_of(&self, session: SessionId) -> usize {
        self.running_by_session.get(&session).copied().unwrap_or(0)
    }

    /// How many sessions have a step running.
    pub fn sessions_running(&self) -> usize {
        self.running_by_session.len()
    }

    /// How many commits are on their way to the log.
    pub fn undurable(&self) -> usize {
        self.recorded.len()
    }

    /// Whether there is memory for one more step. Shards keep what a step has replaced until its commit is durable.
    pub fn has_memory_for(&self, share: MemoryShare) -> bool {
        let running = self.attempts().map(|attempt| attempt.route.memory);
        share.fits_beside(running.chain(self.recorded.iter().filter_map(|&(.., writer)| writer)))
    }

    /// Tickets ascend across epochs too, apart from those of aborted steps, so a variable's versions do.
    pub fn take_ticket(&mut self, state: &WorkspaceState) -> Ticket {
        self.launched = self.launched.max(state.ticket).next();
        self.launched
    }

    /// The versions that a step must read: each variable's, and those of the shards that differ from it. Later steps will
    /// read what this one writes. A reader that `goes_ahead` sees no running step's writes.
    ///
    /// Rule: a read names the version it needs.
    pub fn take_versions(
        &mut self,
        state: &WorkspaceState,
        route: &Route,
        written: Version,
        goes_ahead: bool,
    ) -> (Vec<Version>, Vec<(ShardRef, Version)>) {
        let (mut versions, mut differing) = (Vec::new(), Vec::new());
        for (id, variable) in route.variables.iter().zip((0..).map(VariableRef)) {
            let (version, of_shards) =
                if goes_ahead { committed(state, id) } else { latest(&self.tentative, state, id) };
            versions.push(version);
            for (index, &own) in (0..).zip(of_shards.as_of(version).unwrap_or_default()) {
                if own != version && route.uses_shard(ShardId { variable: *id, index }) {
                    Probe::UsedShardLeftOutOfWrite.hit();
                    differing.push((ShardRef { variable, index }, own));
                }
            }
        }
        note_writes(&mut self.tentative, state, route, written);
        (versions, differing)
    }

    pub fn push(&mut self, slot: Slot) {
        if slot.attempt.is_some() {
            (self.running, self.filling) = (self.running + 1, true);
            *self.running_by_session.entry(slot.pending.session).or_default() += 1;
        }
        self.slots.push_back(slot);
    }

    pub fn remove(&mut self, at: usize) -> Slot {
        let slot = self.slots.remove(at).expect("the slot is there");
        if slot.attempt.is_some() {
            self.running -= 1;
            self.count_one_fewer(slot.pending.session);
        }
        slot
    }

    fn count_one_fewer(&mut self, session: SessionId) {
        match self.running_of(session) - 1 {
            0 => self.running_by_session.remove(&session),
            left => self.running_by_session.insert(session, left),
        };
    }

    /// Says of each slot whether it must go when the aborted slots do. A step must if it uses what such a slot writes, and its
    /// session's later slots then go with it, to keep their order.
    pub fn doomed_slots(&self) -> Vec<bool> {
        let (mut written, mut sessions) = (FxHashSet::default(), FxHashSet::default());
        let is_doomed = |Slot { pending, attempt }: &Slot| {
            let follower = attempt.iter().filter(|attempt| !attempt.goes_ahead());
            let mut used = follower.flat_map(|attempt| &attempt.route.variables);
            if !pending.is_aborted_slot() {
                if !sessions.contains(&pending.session) && !used.any(|variable| written.contains(variable)) {
                    return false;
                }
                sessions.insert(pending.session);
            }
            written.extend(attempt.iter().flat_map(|attempt| attempt.route.writes.iter().copied()));
            true
        };
        self.slots.iter().map(is_doomed).collect()
    }

    /// Takes back the [`Self::doomed_slots`]. Later steps will read what the other slots leave.
    pub fn take_doomed(&mut self, state: &WorkspaceState, doomed: &[bool]) -> VecDeque<Slot> {
        let mut taken = VecDeque::new();
        (0..doomed.len()).rev().filter(|&at| doomed[at]).for_each(|at| taken.push_front(self.remove(at)));
        self.tentative.clear();
        for Attempt { key, route, .. } in self.slots.iter().filter_map(|slot| slot.attempt.as_ref()) {
            note_writes(&mut self.tentative, state, route, key.version());
        }
        taken
    }

    /// The last ticket given in this epoch.
    pub fn last_ticket(&self) -> Ticket {
        self.launched
    }

    /// The steps that can still commit in this epoch, because they follow no aborted slot or withdrawn attempt.
    pub fn viable_slots(&self) -> impl Iterator<Item = &Slot> {
        self.slots_clear_of(|slot| slot.pending.is_aborted_slot() || slot.is_withdrawn())
    }

    /// The slots that could be settled even if all such ones stayed where they are.
    pub fn slots_clear_of(&self, is_stuck: impl Fn(&Slot) -> bool) -> impl Iterator<Item = &Slot> {
        let mut ahead = Ahead::default();
        let slots = self.slots.iter().enumerate().filter(move |&(at, slot)| {
            let is_clear = ahead.allows(slot);
            let can_go = is_clear && !is_stuck(slot) && !ahead.sessions.contains(&slot.pending.session);
            if !can_go {
                ahead.add(at, slot, is_clear);
            }
            can_go
        });
        slots.map(|(_, slot)| slot)
    }

    /// Takes back every slot, for the end of the epoch.
    pub fn abort(&mut self) -> VecDeque<Slot> {
        self.running = 0;
        self.launched = Ticket(0);
        self.running_by_session.clear();
        self.tentative.clear();
        self.successions = Successions::default();
        std::mem::take(&mut self.slots)
    }

    /// Notes that this ticket's commit will be durable with the record at this position.
    pub fn note_recorded(&mut self, position: u64, ticket: Ticket, writer: Option<MemoryShare>) {
        self.recorded.push_back((position, ticket, writer));
        if writer.is_some() {
            self.written = self.written.max(ticket);
        }
    }

    pub fn note_durable(&mut self, is_durable: impl Fn(u64) -> bool) {
        while let Some((_, ticket, _)) = self.recorded.pop_front_if(|(at, ..)| is_durable(*at)) {
            self.durable = self.durable.max(ticket);
        }
    }

    /// What shards may forget, given the other pins that are held.
    pub fn watermark(&self, pins: impl Iterator<Item = Ticket>, saving: Vec<Ticket>) -> Watermark {
        let running =
            self.attempts().map(|attempt| attempt.key.ticket).take_while(|&ticket| ticket <= self.durable);
        let recorded =
            self.recorded.iter().map(|&(_, ticket, _)| ticket).filter(|&ticket| ticket < self.durable);
        // Rule: a reader that has been overtaken still reads the versions that it was launched with.
        let seated = self.slots.iter().filter(|slot| slot.is_out_of_the_way());
        let seated = seated.filter_map(|slot| slot.attempt.as_ref()).flat_map(|attempt| {
            if attempt.goes_ahead() { &attempt.pins[..] } else { std::slice::from_ref(&attempt.key.ticket) }
        });
        let mut pins: Vec<_> = pins.chain(seated.copied()).collect();
        pins.sort_unstable();
        pins.dedup();
        Watermark {
            committed: self.durable,
            open: running.chain(recorded).collect(),
            pins,
            saving,
            restore_point: None,
            row_pins: Vec::new(),
        }
    }

    /// The pins that keep every variable's last committed version: a variable that an overtaken step writes is
    /// still as it was before that step. Only the first such step of each variable needs a pin, and every shard keeps its
    /// changed rows once for each. One pin serves for all the writers that only readers have overtaken.
    pub fn pins_of_present(&self, state: &WorkspaceState) -> Vec<Ticket> {
        let (mut pins, mut written) = (Vec::new(), FxHashSet::default());
        // A variable's first version has the last ticket that had committed when it was made, which may be a reader's.
        let created = state.metadata.catalog.last_key_value().map(|(_, newest)| newest.loaded.ticket);
        let last_change = self.written.max(created.unwrap_or_default());
        let writers = self.attempts().filter(|attempt| !attempt.route.writes.is_empty());
        for Attempt { key, route, .. } in writers.take_while(|attempt| attempt.key.ticket < state.ticket) {
            let (known, before) = (written.len(), Ticket(key.ticket.0 - 1));
            if key.ticket > last_change {
                pins.push(before);
                return pins;
            }
            written.extend(route.writes.iter().copied());
            pins.extend((written.len() > known).then_some(before));
        }
        pins.push(state.ticket);
        pins
    }

    /// The first slot whose outcome is known and final.
    ///
    /// Rule: a step commits only when every live copy of every shard has staged it, its fetches are in hand, and
    /// the steps that must come before it have their numbers. The root's report of `Staged` speaks for every
    /// machine of the plan.
    pub fn next_due(&self, can_perform: impl Fn(&PendingRequest) -> bool) -> Option<Due> {
        let is_over = |slot: &Slot| {
            let has_outcome = |attempt: &Attempt| {
                attempt.outcome.is_some() && !attempt.is_withdrawn && !slot.pending.is_aborted_slot()
            };
            slot.attempt.as_ref().map_or_else(|| can_perform(&slot.pending), has_outcome)
        };
        let first = self.slots.front()?;
        if is_over(first) {
            return Some(Due { at: 0, readers: Vec::new() });
        }
        let last = self
            .slots
            .iter()
            .rposition(|slot| slot.pending.session != first.pending.session && is_over(slot))?;
        let mut ahead = Ahead::default();
        for (at, slot) in self.slots.range(..=last).enumerate() {
            let is_clear = ahead.allows(slot);
            if is_clear && is_over(slot) && !ahead.sessions.contains(&slot.pending.session) {
                return Some(Due { at, readers: self.readers_before(slot, ahead.readers) });
            }
            ahead.add(at, slot, is_clear);
        }
        None
    }

    /// The readers for which alone a staged step of another session is waiting, because they cannot be given numbers yet.
    pub fn readers_in_the_way(&self) -> Vec<usize> {
        let (mut ahead, mut readers) = (Ahead::default(), Vec::new());
        for (at, slot @ Slot { pending, attempt }) in self.slots.iter().enumerate() {
            let is_clear = ahead.allows(slot);
            let is_live = !pending.is_aborted_slot() && !slot.is_withdrawn();
            if let Some(Attempt { route, outcome, reserved_number: None, .. }) =
                attempt.as_ref().filter(|_| is_live)
            {
                if route.writes.is_empty() && (!is_clear || ahead.unnumbered.contains(&pending.session)) {
                    readers.push(at);
                    ahead.sessions.insert(pending.session);
                    ahead.unnumbered.insert(pending.session);
                    continue;
                }
                if is_clear && matches!(outcome, Some(Ok(_))) && !ahead.sessions.contains(&pending.session) {
                    let in_the_way = self.readers_before(slot, readers.clone());
                    if !in_the_way.is_empty() {
                        return in_the_way;
                    }
                }
            }
            ahead.add(at, slot, is_clear);
        }
        Vec::new()
    }

    /// Whether a running step writes any of these variables.
    pub fn is_writing_any(&self, variables: &[VariableId]) -> bool {
        self.attempts().any(|attempt| variables.iter().any(|id| attempt.route.writes_to(id)))
    }

    /// Those of `readers` that read what the slot writes, and any before them in their sessions.
    pub(super) fn readers_before(&self, slot: &Slot, mut readers: Vec<usize>) -> Vec<usize> {
        let Some(Attempt { route, outcome: Some(Ok(_)), .. }) = &slot.attempt else { return Vec::new() };
        let mut sessions = FxHashSet::default();
        readers.reverse();
        readers.retain(|&at| {
            let Slot { pending, attempt } = &self.slots[at];
            let mut reads = attempt.iter().flat_map(|attempt| &attempt.route.variables);
            if reads.any(|variable| route.writes_to(variable)) {
                sessions.insert(pending.session);
            }
            sessions.contains(&pending.session)
        });
        readers.reverse();
        readers
    }
}

/// The versions that the last step to write a variable leaves, whether it is running or has committed.
fn latest(tentative: &Tentative, state: &WorkspaceState, id: &VariableId) -> (Version, ShardVersions) {
    tentative.get(id).cloned().unwrap_or_else(|| committed(state, id))
}

fn committed(state: &WorkspaceState, id: &VariableId) -> (Version, ShardVersions) {
    let entry = &state.metadata.catalog[id];
    (entry.version, entry.shard_versions.clone())
}

/// Has later steps read what an attempt writes. One that is withdrawn may write a variable that has been dropped.
fn note_writes(tentative: &mut Tentative, state: &WorkspaceState, route: &Route, written: Version) {
    for id in route.writes.iter() {
        let subset = route.subsets.get(id).filter(|_| state.metadata.catalog.contains_key(id));
        let of_shards = subset.map(|subset| {
            let (before, of_shards) = latest(tentative, state, id);
            of_shards.after_write(before, written, subset)
        });
        tentative.insert(*id, (written, of_shards.unwrap_or_default()));
    }
}

impl Attempt {
    /// Whether it is a reader that comes before the writers which were running when it was launched.
    pub fn goes_ahead(&self) -> bool {
        !self.pins.is_empty()
    }
}

impl Slot {
    pub fn is_withdrawn(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.is_withdrawn)
    }

    /// Whether it has an attempt that uses a variable, and may yet commit.
    pub fn is_live_user_of(&self, variable: VariableId) -> bool {
        let is_user =
            |attempt: &Attempt| !attempt.is_withdrawn && attempt.route.variables.contains(&variable);
        !self.pending.is_aborted_slot() && self.attempt.as_ref().is_some_and(is_user)
    }

    /// Whether it is a reader that needs no number before a writer takes one: it has a reserved number, or will never commit.
    pub fn is_out_of_the_way(&self) -> bool {
        let attempt = self.attempt.as_ref();
        attempt.is_some_and(|attempt| {
            attempt.reserved_number.is_some()
                || (self.pending.is_aborted_slot() && attempt.route.writes.is_empty())
        })
    }
}

impl Ahead {
    /// Rule: a step overtakes another only if neither writes what the other uses.
    fn allows(&self, slot: &Slot) -> bool {
        let Some(Attempt { route, .. }) = slot.attempt.as_ref().filter(|it| !it.goes_ahead()) else {
            return true;
        };
        !route.variables.iter().any(|variable| self.written.contains(variable))
            && !route.writes.iter().any(|variable| self.used.contains(variable))
    }

    fn add(&mut self, at: usize, slot @ Slot { pending, attempt }: &Slot, is_clear: bool) {
        self.sessions.insert(pending.session);
        match attempt {
            _ if slot.is_out_of_the_way() => {}
            Some(Attempt { route, .. })
                if route.writes.is_empty() && is_clear && !self.unnumbered.contains(&pending.session) =>
            {
                self.readers.push(at)
            }
            _ => {
                self.unnumbered.insert(pending.session);
                self.written.extend(attempt.iter().flat_map(|attempt| attempt.route.writes.iter()));
                self.used.extend(attempt.iter().flat_map(|attempt| &attempt.route.variables));
            }
        }
    }
}
