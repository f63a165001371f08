//! Says when a client that waits for the store last got anywhere.
//!
//! A wait for workers is honest work for as long as they answer the leader's pings. Nothing watches the
//! store in that way, so here the burden of proof is reversed: the wait renews a client's patience only by progress, and
//! only from when that happened. A store that hangs, or fails now and then, needs no rule of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_protocol::client::{CallId, Work};
use stepwise_protocol::control::{ChoreError, ChoreOutput};
use stepwise_protocol::deadline::{Cause, Scope};
use stepwise_protocol::timing::STEADY;

use super::Workspace;
use crate::context::Context;
use crate::io::ConnectionId;
use crate::outbox::Caller;
use crate::store_jobs::StoreOutput;
use crate::wait::{BULK_BYTES, SHARD_OVERHEAD_BYTES, UNREPORTED};

/// A wait that is shorter than this is part of ordinary work.
const BRIEF: Duration = Duration::from_secs(3);
/// [`UNREPORTED`] holds only if no request has failed for this long, since the next try begins a silence of its own.
const FAILURE_MEMORY: Duration = Duration::from_secs(30);

/// A connection and its call that waits, if the leader knows which that is.
type StoreWait = (ConnectionId, Option<CallId>);

/// One workspace's clients that wait for the store.
#[derive(Debug, Default)]
pub(super) struct StoreWaits {
    /// When each wait that is going on began.
    waits: BTreeMap<StoreWait, Duration>,
    /// For each of those that has had to follow a long history, when that last got anywhere.
    history_moved_at: BTreeMap<StoreWait, Duration>,
    /// When each connection last had a wait that was not brief. That is remembered for a while, so that a pause between two
    /// is not taken for steady work.
    delayed_at: BTreeMap<ConnectionId, Duration>,
    /// When each of the waits that is a save's was first seen, and whether that save is neither full nor named.
    saves: BTreeMap<StoreWait, (Duration, bool)>,
    /// When a save or a scrub of each connection's last made headway, for as long as it counts as delayed.
    advanced_at: BTreeMap<ConnectionId, Duration>,
    /// When some rows last went to the store or came from it, and when a request last failed.
    moved_at: Option<Duration>,
    failed_at: Option<Duration>,
}

impl StoreWaits {
    /// Takes all the waits that are going on now.
    fn note_waits(&mut self, waits: impl Iterator<Item = StoreWait>, now: Duration) {
        self.waits = waits.map(|wait| (wait, self.waits.get(&wait).copied().unwrap_or(now))).collect();
        self.delayed_at.retain(|_, at| now - *at < STEADY);
        let long = self.waits.iter().filter(|(_, since)| is_long(**since, now));
        self.delayed_at.extend(long.map(|(&(connection, _), _)| (connection, now)));
    }

    /// How long ago a long history last got anywhere for a connection, unless that also waits for something else.
    fn history_age(&self, connection: ConnectionId, now: Duration) -> Option<Duration> {
        let own = self.waits.iter().filter(|&(wait, &since)| wait.0 == connection && is_long(since, now));
        own.map(|(wait, _)| self.history_moved_at.get(wait)).min().flatten().map(|&at| now - at)
    }

    pub fn note_rows_moved(&mut self, now: Duration) {
        self.moved_at = Some(now);
    }

    /// Reading parts back in the background gets no client anywhere.
    pub fn note_chore(
        &mut self,
        outcome: &Result<ChoreOutput, ChoreError>,
        is_reading_awaited: bool,
        now: Duration,
    ) {
        match outcome {
            Ok(ChoreOutput::Saved { .. } | ChoreOutput::Imported { .. } | ChoreOutput::Loaded) => {
                self.note_rows_moved(now)
            }
            Ok(ChoreOutput::Verified) if is_reading_awaited => self.note_rows_moved(now),
            Err(ChoreError::Store(_)) => self.failed_at = Some(now),
            _ => {}
        }
    }

    pub fn note_store_answer(&mut self, outcome: &Result<StoreOutput, String>, now: Duration) {
        match outcome {
            Ok(StoreOutput::Written(_)) => self.note_rows_moved(now),
            Ok(_) => {}
            Err(_) => self.failed_at = Some(now),
        }
    }

    /// How long ago the work last got anywhere, if it has. It is on at most so many `bytes`.
    ///
    /// Rule: a wait for the store renews a client's patience only from its last progress.
    fn progress_age(&self, bytes: u64, is_step: bool, now: Duration) -> Option<Duration> {
        let age = |at: Option<Duration>| at.map(|at| now - at);
        // A step reports no progress, but would have failed if any of its own requests had.
        let is_well = is_step || age(self.failed_at).is_none_or(|age| age >= FAILURE_MEMORY);
        [age(self.moved_at), is_well.then_some(UNREPORTED)]
            .into_iter()
            .flatten()
            .min()
            .filter(|_| bytes >= BULK_BYTES)
    }
}

impl Workspace {
    /// Whether a client is waiting for the store, and if so when that last got anywhere.
    pub(super) fn work_of(&self, cx: &Context, connection: ConnectionId) -> Work {
        if !self.store_waits.delayed_at.contains_key(&connection) {
            return Work::Machines;
        }
        let bytes = self.store_work_bytes(cx);
        let age = self.store_waits.progress_age(bytes, self.steps.is_reading_upload(), cx.now);
        let advanced = self.store_waits.advanced_at.get(&connection).map(|&at| cx.now - at);
        Work::Store(
            [age, advanced, self.store_waits.history_age(connection, cx.now)].into_iter().flatten().min(),
        )
    }

    /// A connection's calls that wait for the store, if all its others are behind a step that is running and does not.
    ///
    /// Rule: a call is charged only for what it waits for itself.
    pub(super) fn store_calls_of(&self, connection: ConnectionId) -> Option<Box<[CallId]>> {
        let own = self.store_waits.waits.range((connection, None)..).take_while(|(it, _)| it.0 == connection);
        let calls = own.filter_map(|(&(_, call), _)| call);
        self.steps.connections_free_of_store().contains(&connection).then(|| calls.collect())
    }

    /// The most work that any wait for the store could be for: all the variables, and those that are being made.
    fn store_work_bytes(&self, cx: &Context) -> u64 {
        let (metadata, incoming) = (cx.metadata(self.id), self.plans.first_values());
        let shards = metadata.catalog.values().map(|entry| entry.homes.len()).sum::<usize>();
        let overhead = (shards + incoming.shards_under_way()) as u64 * SHARD_OVERHEAD_BYTES;
        (metadata.bytes() + overhead).saturating_add(incoming.bytes_under_way())
    }

    /// A session with no running step may be waiting for shards to load or first values to be written. Any session that is not
    /// seen to be free of them may be waiting behind a step that reads an upload, or a drop that saves hold up.
    pub(super) fn note_store_waits(&mut self, cx: &Context) {
        let is_preparing = self.shards.has_unfinished_loads()
            || self.snapshots.is_checking()
            || self.plans.first_values().bytes_under_way() > 0;
        let holds_all = self.steps.is_reading_upload()
            || self.snapshots.has_awaited_saves() && self.is_drop_due(cx, true);
        let sessions = (holds_all || is_preparing).then(|| self.steps.connections()).into_iter().flatten();
        let free = if holds_all { self.steps.connections_free_of_store() } else { Default::default() };
        let held = sessions
            .filter(
                |(connection, is_running)| if holds_all { !free.contains(connection) } else { !is_running },
            )
            .map(|(connection, _)| (connection, None));
        let callers = self
            .snapshots
            .save_callers()
            .chain(self.snapshots.scrub_callers())
            .chain(self.plans.callers_awaiting_first_values(cx))
            .chain(self.durability.callers(cx).map(|(caller, _)| caller));
        self.store_waits.note_waits(callers.map(wait_of).chain(held), cx.now);
        self.store_waits.history_moved_at =
            self.durability.callers(cx).filter_map(|(caller, at)| Some((wait_of(caller), at?))).collect();
        self.renew_waits(cx);
        self.charge_store_waits(cx);
    }

    /// Rule: headway of the work that a call waits for always counts, however small the workspace is. A scrub's is each of its files.
    /// A save's is the confirmation of a plain one that was ahead of it, in its own session or among those that share checkpoints.
    fn renew_waits(&mut self, cx: &Context) {
        let StoreWaits { waits, saves, delayed_at, advanced_at, .. } = &mut self.store_waits;
        advanced_at.retain(|connection, _| delayed_at.contains_key(connection));
        let scrubs = self
            .snapshots
            .scrub_callers()
            .filter_map(|it| Some((wait_of(it), self.snapshots.scrubbed_at()?)));
        let mut headway = BTreeMap::from_iter(scrubs);
        for (ahead, at) in self.durability.take_confirmed() {
            let Some((asked_at, true)) = saves.remove(&wait_of(ahead)) else { continue };
            let behind = saves.iter().filter(|&(wait, &(other, is_plain))| {
                other >= asked_at && (is_plain || wait.0 == ahead.connection)
            });
            headway.extend(behind.map(|(&wait, _)| (wait, at)));
        }
        saves.retain(|wait, _| waits.contains_key(wait));
        let plain = self.snapshots.plain_save_callers().map(|caller| (caller, true));
        for (caller, is_plain) in plain.chain(self.snapshots.save_callers().map(|caller| (caller, false))) {
            saves.entry(wait_of(caller)).or_insert((cx.now, is_plain));
        }
        for (wait @ (connection, call), at) in headway {
            if let (Some(since), Some(call)) = (waits.get_mut(&wait).filter(|since| **since < at), call) {
                *since = at;
                advanced_at.insert(connection, at);
                self.accounts.store_stalls_of(connection).forgive(call);
            }
        }
    }

    /// A wait that cannot be getting anywhere is a stall. So is the start of any long one, which passed for ordinary work.
    fn charge_store_waits(&mut self, cx: &Context) {
        let mut long = self.store_waits.waits.iter().filter(|(_, since)| is_long(**since, cx.now)).peekable();
        if long.peek().is_none() {
            return;
        }
        let is_small = self.store_work_bytes(cx) < BULK_BYTES;
        for (&(connection, call), &since) in long {
            let has_history = self.store_waits.history_moved_at.contains_key(&(connection, call));
            let until = if is_small && !has_history { cx.now } else { since + BRIEF };
            let scope = call.map_or(Scope::Session, Scope::Only);
            self.accounts.store_stalls_of(connection).charge(scope, Cause::Store, since..until);
        }
    }
}

fn wait_of(caller: Caller) -> StoreWait {
    (caller.connection, Some(caller.call))
}

fn is_long(since: Duration, now: Duration) -> bool {
    now - since >= BRIEF
}
