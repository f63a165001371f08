//! Holds each reply until nothing that can happen to the masters' disks would make it untrue.
//!
//! A reply that confirms a save, a restore, a drop or a setting first waits here for a manifest, and a save's for the
//! inspection of that too. Every reply then waits in the outbox for the log. Last, every reply to a session waits here for the workspace's witnesses, since a retry, a
//! read or a list of losses tells of a step as surely as that step's own answer does.

pub mod store;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_ledger::manifest::Serial;
use stepwise_protocol::client::Reply;
use stepwise_protocol::{ChangeCount, WorkspaceId};

use crate::io::{ConnectionId, Effect};
use crate::outbox::{Caller, Outbox};

/// A save waits for two manifests and their inspections at most. If they take more requests than this, they are going in circles.
const MOST_ANSWERS: usize = 40;

/// The replies that are held back.
#[derive(Debug, Default)]
pub struct Gate {
    /// No list is empty, and each is in order of arrival.
    for_store: BTreeMap<Awaited, Vec<Unstored>>,
    for_witnesses: BTreeMap<WorkspaceId, VecDeque<Unwitnessed>>,
}

/// Whose manifest a reply waits for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::durability) enum Awaited {
    Workspace(WorkspaceId),
    /// One of that workspace's has counted, and must yet be shown to be whole. Only saves wait for that.
    Inspection(WorkspaceId),
    /// That of the dropped workspace with this folder.
    Tombstone(String),
    Allowances,
}

/// A reply that is due once there is a manifest newer than `after`.
#[derive(Debug)]
struct Unstored {
    caller: Caller,
    reply: Reply,
    after: Serial,
    since: Duration,
    /// When a long history that its manifest had to follow last got anywhere, if there has been one.
    history_moved_at: Option<Duration>,
    /// Whether it has outwaited a failed write. No history then renews its patience, since each try could hang afresh.
    has_met_failure: bool,
    /// If it is a save's, when the store last answered a request that it waits for, and how many of those there have been.
    answered_at: Option<Duration>,
    answers: usize,
}

/// A reply that may tell of anything up to `change_count`.
#[derive(Debug)]
struct Unwitnessed {
    connection: ConnectionId,
    reply: Effect,
    change_count: ChangeCount,
    since: Duration,
}

impl Gate {
    /// Those who wait for a manifest, each with when a long history last got anywhere for it.
    pub(in crate::durability) fn callers(
        &self,
        awaited: &Awaited,
    ) -> impl Iterator<Item = (Caller, Option<Duration>)> + use<'_> {
        self.for_store.get(awaited).into_iter().flatten().map(|held| (held.caller, held.history_moved_at))
    }

    /// The ids of the checkpoints that a workspace's clients are about to be told of.
    pub fn unanswered_checkpoints(&self, id: WorkspaceId) -> impl Iterator<Item = &str> {
        let held = [Awaited::Workspace(id), Awaited::Inspection(id)].map(|it| self.for_store.get(&it));
        held.into_iter().flatten().flatten().filter_map(|held| match &held.reply {
            Reply::Saved(checkpoint) => Some(checkpoint.id.as_str()),
            _ => None,
        })
    }

    /// Notes that a long history got somewhere `at` this time. That is no help to a save whose manifest has counted already.
    pub(in crate::durability) fn note_history_moved(&mut self, id: WorkspaceId, at: Duration) {
        let held = self.for_store.get_mut(&Awaited::Workspace(id)).into_iter().flatten();
        for held in held.filter(|held| !held.has_met_failure) {
            held.history_moved_at = held.history_moved_at.max(Some(at));
        }
    }

    /// Notes how the store has answered a request for a workspace's manifest or its inspection.
    ///
    /// Rule: a save fails by the silence of a request that it waits for, and not by their number.
    pub(in crate::durability) fn note_answer(&mut self, id: WorkspaceId, has_succeeded: bool, now: Duration) {
        for awaited in [Awaited::Workspace(id), Awaited::Inspection(id)] {
            let held = self.for_store.get_mut(&awaited).into_iter().flatten();
            for held in held.filter(|held| matches!(held.reply, Reply::Saved(_))) {
                if !has_succeeded {
                    (held.answered_at, held.answers) = (None, MOST_ANSWERS);
                } else if held.answers < MOST_ANSWERS {
                    (held.answered_at, held.answers) = (Some(now), held.answers + 1);
                }
            }
        }
    }

    /// Since when a reply has waited for this manifest.
    pub(in crate::durability) fn awaits_store_since(&self, awaited: &Awaited) -> Option<Duration> {
        self.for_store.get(awaited).map(|held| held[0].since)
    }

    /// Whether a request on this connection waits for a tombstone or for the allowances.
    pub(in crate::durability) fn holds_cluster_request(&self, connection: ConnectionId) -> bool {
        let held = self.for_store.range(Awaited::Tombstone(String::new())..).flat_map(|(_, held)| held);
        held.map(|held| held.caller.connection).any(|other| other == connection)
    }

    /// Sends the replies that waited for this manifest, which now counts.
    pub(in crate::durability) fn release_stored(
        &mut self,
        awaited: &Awaited,
        serial: Serial,
        out: &mut Outbox,
    ) {
        for held in self.take(awaited, |held| held.after < serial) {
            if let (&Awaited::Workspace(id), Reply::Saved(_)) = (awaited, &held.reply) {
                self.for_store.entry(Awaited::Inspection(id)).or_default().push(held);
            } else {
                // It follows any refusal of an earlier step, which the client would otherwise send again.
                out.reply(held.caller, Ok(held.reply));
            }
        }
    }

    /// Takes the answers to the saves that waited for the inspection of this manifest.
    pub(in crate::durability) fn take_inspected(
        &mut self,
        id: WorkspaceId,
        serial: Serial,
    ) -> Vec<(Caller, Reply)> {
        let inspected = self.take(&Awaited::Inspection(id), |held| held.after < serial);
        inspected.into_iter().map(|held| (held.caller, held.reply)).collect()
    }

    /// Gives up a dropped workspace's replies, and says who waited for its manifest.
    pub(in crate::durability) fn forget(&mut self, id: WorkspaceId) -> Vec<Caller> {
        self.for_witnesses.remove(&id);
        let held = [Awaited::Inspection(id), Awaited::Workspace(id)].map(|it| self.take(&it, |_| true));
        held.into_iter().flatten().map(|held| held.caller).collect()
    }

    pub(in crate::durability) fn hold_for_witnesses(
        &mut self,
        id: WorkspaceId,
        reply: Effect,
        change_count: ChangeCount,
        now: Duration,
    ) {
        let Effect::Reply(connection, ..) = reply else { unreachable!("only replies are held") };
        let queue = self.for_witnesses.entry(id).or_default();
        assert!(
            queue.back().is_none_or(|last| last.change_count <= change_count),
            "the durable change count only grows"
        );
        queue.push_back(Unwitnessed { connection, reply, change_count, since: now });
    }

    /// Since when a reply has waited for this workspace's witnesses.
    pub fn awaits_witnesses_since(&self, id: WorkspaceId) -> Option<Duration> {
        self.for_witnesses.get(&id)?.front().map(|first| first.since)
    }

    /// Moves to `replies` all that tell of no more than their workspace's `proven` change count. Gives up any connection with
    /// a reply that `is_overdue`, judging by its arrival, and says which.
    pub fn release_witnessed(
        &mut self,
        proven: impl Fn(WorkspaceId) -> ChangeCount,
        is_overdue: impl Fn(Duration) -> bool,
        replies: &mut Vec<Effect>,
    ) -> BTreeSet<ConnectionId> {
        let mut overdue = BTreeSet::new();
        self.for_witnesses.retain(|&id, queue| {
            let proven = proven(id);
            while let Some(first) = queue.pop_front_if(|first| first.change_count <= proven) {
                replies.push(first.reply);
            }
            while let Some(connection) =
                queue.front().filter(|it| is_overdue(it.since)).map(|it| it.connection)
            {
                queue.retain(|other| other.connection != connection);
                overdue.insert(connection);
            }
            !queue.is_empty()
        });
        overdue
    }

    fn take(&mut self, awaited: &Awaited, mut is_chosen: impl FnMut(&Unstored) -> bool) -> Vec<Unstored> {
        let Some(held) = self.for_store.get_mut(awaited) else { return Vec::new() };
        let chosen = held.extract_if(.., |held| is_chosen(held)).collect();
        if held.is_empty() {
            self.for_store.remove(awaited);
        }
        chosen
    }
}
