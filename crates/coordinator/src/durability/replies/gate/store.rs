//! Holds replies for the store, and refuses those that have waited too long for it.

use std::time::Duration;

use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::{Error, Reply};

use super::{Awaited, Unstored};
use crate::context::Context;
use crate::outbox::Caller;

/// Holds a reply until a manifest that is begun from now on counts. Its request has waited `since` then.
pub(in crate::durability) fn hold_for_store(
    cx: &mut Context,
    awaited: Awaited,
    caller: Caller,
    reply: Reply,
    since: Duration,
) {
    let after = cx.ledger.serial;
    let (history_moved_at, has_met_failure, answered_at, answers) = Default::default();
    let held =
        Unstored { caller, reply, after, since, history_moved_at, has_met_failure, answered_at, answers };
    cx.gate.for_store.entry(awaited).or_default().push(held);
}

/// Refuses those who have waited for this manifest for at least `patience`, since it last got anywhere for them. What they asked
/// for is in the log.
pub(in crate::durability) fn give_up_on_store(cx: &mut Context, awaited: &Awaited, patience: Duration) {
    let now = cx.now;
    refuse(cx, awaited, |held| {
        now - held.since.max(held.history_moved_at.max(held.answered_at).unwrap_or_default()) >= patience
    });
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

/// Refuses the saves that wait for a workspace's manifest, and nobody else.
pub(in crate::durability) fn give_up_on_saves(cx: &mut Context, id: WorkspaceId) {
    refuse(cx, &Awaited::Workspace(id), |held| matches!(held.reply, Reply::Saved(_)));
}

fn refuse(cx: &mut Context, awaited: &Awaited, is_chosen: impl Fn(&Unstored) -> bool) {
    for Unstored { caller, reply, .. } in cx.gate.take(awaited, is_chosen) {
        match reply {
            // It is true without the store.
            Reply::Checkpoints(_) => cx.out.reply(caller, Ok(reply)),
            _ => cx.out.refuse(caller, refusal(cx, awaited, &reply)),
        }
    }
}

fn refusal(cx: &Context, awaited: &Awaited, reply: &Reply) -> Error {
    let trouble = cx.store_trouble();
    match (awaited, reply) {
        (&Awaited::Workspace(id), &Reply::Committed(step, _) | &Reply::CommittedWithParcel(step, ..)) => {
            let request = cx.state(id).history.get(step).expect("a committed step is in the history");
            Error::OutcomeUnknown(request.key.into())
        }
        (Awaited::Workspace(_), Reply::History(_) | Reply::Outline(_)) => Error::Unavailable(trouble),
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
