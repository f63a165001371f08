//! The store's fence, which makes the manifest with the highest serial number the truth.
//!
//! 1. A leader claims the next token by creating `fences/TOKEN` if it is absent. Only then does it list the manifests.
//! 2. Its serial numbers start with its token. So they are above those of every write that is still on its way.
//! 3. A manifest counts only if `fences/TOKEN+1` is still absent after it was written. So every manifest that counts
//!    is in the listing of every later leader.
//! 4. A leader deletes only what is older than a manifest of its own that counts.
//! 5. After the masters restart, a workspace opens only once it has such a manifest.
//! 6. A store that is put back from a backup gives tokens out again. So each fence has its token's lineage, a log is believed
//!    only if its own lineage agrees with the store's, fences leave no gap, and a leader writes only to a store that has its fence.
//! 7. Within one life a store never goes back. One that has is left alone.
//!
//! Fences are never deleted, since a deleted one could be created again. `tests/fence_model` checks these rules.

pub mod head;
pub(super) mod masters;
pub(super) mod regression;
pub mod state;

use stepwise_ledger::change::Change;
use stepwise_ledger::lives::Regression;
use stepwise_ledger::manifest::{ManifestName, Marks, Token, fence_path, manifests_of};
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::coverage::Probe;

use self::regression::note_regression;
use self::state::State;
use crate::context::Context;
use crate::durability::{Progress, StoreResult};
use crate::io::{Effect, StoreCallId};
use crate::store_jobs::{StoreCall, StoreOutput};

/// One manifest or tombstone on its way to counting.
#[derive(Debug)]
pub(in crate::durability) struct FencedWrite {
    name: ManifestName,
    /// The writer's.
    token: Token,
    /// The workspace that hears the store's answers, or else the cluster does.
    listener: Option<WorkspaceId>,
    /// What it holds, until that is sent.
    unsent: Option<Vec<u8>>,
    call: Option<StoreCallId>,
    /// The listing that comes before it is sent, and the manifest before it. If that was of this life, it or a later one must show.
    look_back: Option<(StoreCallId, ManifestName)>,
    /// Whether a copy may race with it, since the store may have nothing under its stem, and the listing that then follows its write.
    may_meet_copy: bool,
    look_again: Option<StoreCallId>,
}

/// Leaves the store to the cluster that has claimed a later token. If that was only this leader's successor, the record never
/// commits.
///
/// Rule: a cluster that has been fenced out claims no token again, unless a backup brought that fence and another has replaced it.
pub(in crate::durability) fn yield_store(cx: &mut Context) {
    tracing::error!("a later leader has fenced the checkpoint store, so this one writes no more");
    cx.record(Change::FencedOut);
    cx.fence.state = State::Lost { was_checked: cx.fence.is_checked() };
    cx.store_error = cx.store_refusal();
}

/// Hands over to a new coordinator, once the changes so far are durable. This one decides nothing more.
pub(in crate::durability) fn resign(cx: &mut Context) {
    cx.out.after_log(Effect::Resign);
    cx.is_resigning = true;
}

fn read_fence(cx: &mut Context, listener: Option<WorkspaceId>, token: Token) -> StoreCallId {
    cx.read_store(listener, StoreCall::Get(fence_path(token)), true)
}

impl FencedWrite {
    pub fn start(
        cx: &mut Context,
        listener: Option<WorkspaceId>,
        name: ManifestName,
        bytes: Vec<u8>,
    ) -> Self {
        let token = cx.fence.token().expect("only a leader that holds a token writes");
        let is_new = name.serial.token == token && name.serial == cx.ledger.serial;
        assert!(is_new || name.is_tombstone, "a manifest takes a serial number of its own");
        let call = Some(read_fence(cx, listener, token));
        let last = listener.and_then(|id| cx.state(id).last_published);
        let look_back = last.map(|serial| {
            let call = cx.read_store(listener, StoreCall::List(manifests_of(&name.stem)), true);
            (call, ManifestName { serial, ..name.clone() })
        });
        let may_meet_copy = name.is_tombstone
            || listener.is_some() && last.is_none_or(|serial| !cx.ledger.lives.must_have(serial));
        Self { name, token, listener, unsent: Some(bytes), call, look_back, may_meet_copy, look_again: None }
    }

    pub fn name(&self) -> &ManifestName {
        &self.name
    }

    pub fn awaits(&self, call: StoreCallId) -> bool {
        [self.call, self.look_again].contains(&Some(call))
            || self.look_back.as_ref().is_some_and(|(awaited, _)| *awaited == call)
    }

    /// Takes the answer to a call that it awaits.
    pub fn on_answer(&mut self, cx: &mut Context, answer: &StoreResult) -> Progress {
        match answer {
            // Rule: nothing counts that a copy could yet outrank. This and the copy's mark are each written before their writer looks for the
            // other. The next leader takes the copy in, or else outranks it.
            Ok(StoreOutput::Listed(paths)) if self.look_again.take().is_some() => {
                let marks = Marks::among(paths);
                if marks.last_copy(&self.name.stem).is_some_and(|copy| *copy > self.name) {
                    resign(cx);
                } else if self.call.is_none() {
                    return Progress::Done;
                }
            }
            Ok(StoreOutput::Listed(paths)) => {
                let (_, last) = self.look_back.take().expect("only that call lists");
                let newest = paths.iter().filter_map(|path| ManifestName::parse(path)).max();
                if cx.ledger.lives.must_have(last.serial) {
                    // Rule: a manifest is written only to a store that has the one before it, or it would hide that the store has gone back.
                    if newest.is_none_or(|newest| newest < last) {
                        note_regression(cx, Regression { lacks: last.path(), is_hidden: false });
                    }
                } else if newest.is_some_and(|newest| Marks::among(paths).is_new_copy(&newest)) {
                    // It has come since this term began, and the next takes it in.
                    resign(cx);
                }
            }
            // Rule: a leader writes only to a store that has its fence. Any other may have been taken over with a lower token, so it is
            // left to the next coordinator, which starts by reading the fences.
            Ok(StoreOutput::Got(fence)) if self.unsent.is_some() => {
                self.call = None;
                if *fence != Some(masters::own_fence(cx, &cx.ledger.lineage)) {
                    Probe::FenceWasMissing.hit();
                    tracing::warn!("the checkpoint store has lost this leader's fence");
                    resign(cx);
                }
            }
            // Nobody else can have this name, so if it was taken, it was by the store client's own retry.
            Ok(StoreOutput::Created(_)) => {
                self.call = Some(read_fence(cx, self.listener, self.token.next()));
                let listing = StoreCall::List(manifests_of(&self.name.stem));
                self.look_again = self.may_meet_copy.then(|| cx.read_store(self.listener, listing, true));
            }
            // Rule: a manifest counts only if the next fence is still absent after it was written.
            Ok(StoreOutput::Got(None))
                if self.look_again.is_some() || self.may_meet_copy && cx.is_resigning =>
            {
                self.call = None;
            }
            Ok(StoreOutput::Got(None)) => return Progress::Done,
            Ok(StoreOutput::Got(Some(_))) => {
                yield_store(cx);
                return Progress::Failed;
            }
            _ => return Progress::Failed,
        }
        if let Some(bytes) =
            self.unsent.take_if(|_| self.call.is_none() && self.look_back.is_none() && !cx.is_resigning)
        {
            self.call = Some(cx.create_in_store(self.listener, self.name.path(), bytes));
        }
        Progress::Pending
    }
}
