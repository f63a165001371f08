//! Holds each reply until nothing that can happen to the masters' disks would make it untrue.
//!
//! A reply that confirms a save, a restore, a drop or a setting first waits here for a manifest, and a save's for the
//! inspection of that too. Every reply then waits in the outbox for the log. Last, every reply to a session waits here for the workspace's witnesses, since a retry, a
//! read or a list of losses tells of a step as surely as that step's own answer does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_ledger::manifest::Serial;
use stepwise_protocol::client::{Error, Reply};
use stepwise_protocol::{ChangeCount, WorkspaceId};

use crate::context::Context;
use crate::io::{ConnectionId, Effect};
use crate::outbox::{Caller, Outbox};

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

    /// Notes that a long history got somewhere `at` this time. That is no help to a save whose manifest has counted already.
    pub(in crate::durability) fn note_history_moved(&mut self, id: WorkspaceId, at: Duration) {
        let held = self.for_store.get_mut(&Awaited::Workspace(id)).into_iter().flatten();
        for held in held.filter(|held| !held.has_met_failure) {
            held.history_moved_at = held.history_moved_at.max(Some(at));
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
    pub(in crate::durability) fn awaits_witnesses_since(&self, id: WorkspaceId) -> Option<Duration> {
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

/// Holds a reply until a manifest that is begun from now on counts. Its request has waited `since` then.
pub(in crate::durability) fn hold_for_store(
    cx: &mut Context,
    awaited: Awaited,
    caller: Caller,
    reply: Reply,
    since: Duration,
) {
    let after = cx.ledger.serial;
    let held = Unstored { caller, reply, after, since, history_moved_at: None, has_met_failure: false };
    cx.gate.for_store.entry(awaited).or_default().push(held);
}

/// Refuses those who have waited for this manifest for at least `patience`, since any long history last got anywhere. What they asked
/// for is in the log.
pub(in crate::durability) fn give_up_on_store(cx: &mut Context, awaited: &Awaited, patience: Duration) {
    let now = cx.now;
    refuse(cx, awaited, |held| now - held.since.max(held.history_moved_at.unwrap_or_default()) >= patience);
}

/// Refuses those who waited for a workspace's write that has failed. A save first waits out its patience, as for a part, unless
/// this leader will write no more.
pub(in crate::durability) fn give_up_on_write(cx: &mut Context, id: WorkspaceId) {
    let now = cx.now;
    let patience = if cx.fence.token().is_some() { cx.settings.patience } else { Duration::ZERO };
    let is_patient = |held: &Unstored| matches!(held.reply, Reply::Saved(_)) && now - held.since < patience;
    refuse(cx, &Awaited::Workspace(id), |held| !is_patient(held));
    for held in cx.gate.for_store.get_mut(&Awaited::Workspace(id)).into_iter().flatten() {
        held.has_met_failure = true;
        held.history_moved_at = None;
    }
}

fn refuse(cx: &mut Context, awaited: &Awaited, is_chosen: impl Fn(&Unstored) -> bool) {
    for Unstored { caller, reply, .. } in cx.gate.take(awaited, is_chosen) {
        let error = refusal(cx, awaited, &reply);
        cx.out.refuse(caller, error);
    }
}

fn refusal(cx: &Context, awaited: &Awaited, reply: &Reply) -> Error {
    let trouble = cx.store_trouble();
    match (awaited, reply) {
        (&Awaited::Workspace(id), &Reply::Committed(step, _) | &Reply::CommittedWithParcel(step, ..)) => {
            let request = cx.state(id).history.get(step).expect("a committed step is in the history");
            Error::OutcomeUnknown(request.key.into())
        }
        (Awaited::Workspace(_), Reply::History(_)) => Error::Unavailable(trouble),
        (Awaited::Workspace(_), Reply::Compiled(_)) => Error::Unconfirmed(format!(
            "the step's variables are made, but may not outlast the masters' log: {trouble}"
        )),
        (Awaited::Workspace(_), Reply::Saved(_)) | (Awaited::Inspection(_), _) => {
            Error::SaveUnfinished(trouble)
        }
        (Awaited::Workspace(_), _) => Error::Unconfirmed(trouble),
        (Awaited::Tombstone(_), _) => {
            Error::Unconfirmed(format!("the workspace is dropped, but not yet from the store: {trouble}"))
        }
        (Awaited::Allowances, _) => {
            Error::Unconfirmed(format!("the allowance is set, but may not outlast this leader: {trouble}"))
        }
    }
}
