//! The store's fence, which makes the manifest with the highest serial number the truth.
//!
//! 1. A leader claims the next token by creating `fences/TOKEN` if it is absent. Only then does it list the manifests.
//! 2. Its serial numbers start with its token. So they are above those of every write that is still on its way.
//! 3. A manifest counts only if `fences/TOKEN+1` is still absent after it was written. So every manifest that counts
//!    is in the listing of every later leader.
//! 4. A leader deletes only what is older than a manifest of its own that counts.
//! 5. After the masters restart, a workspace opens only once it has such a manifest.
//!
//! Fences are never deleted, since a deleted one could be created again. `tests/fence_model` checks these rules.

use stepwise_ledger::change::Change;
use stepwise_ledger::manifest::{ManifestName, Token, fence_path};
use stepwise_protocol::WorkspaceId;

use super::{Progress, StoreResult};
use crate::context::Context;
use crate::io::{StoreCall, StoreCallId, StoreOutput};

/// Whether this leader may write manifests.
#[derive(Debug, Default)]
pub struct Fence {
    state: State,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    /// The store may have manifests that the ledger lacks.
    #[default]
    Unchecked,
    Held(Token),
    /// This leader still has its quorum, and yet the store has given out a later token.
    Lost {
        was_checked: bool,
    },
}

/// One manifest or tombstone on its way to counting.
#[derive(Debug)]
pub(super) struct FencedWrite {
    name: ManifestName,
    /// The workspace that hears the store's answers, or else the cluster does.
    listener: Option<WorkspaceId>,
    call: StoreCallId,
}

impl Fence {
    /// Whether the ledger has been compared with the store in this term, and has taken in all that it lacked.
    pub fn is_checked(&self) -> bool {
        matches!(self.state, State::Held(_) | State::Lost { was_checked: true })
    }

    /// Why nothing more can be written in this term, if that is so.
    pub fn error(&self) -> Option<String> {
        matches!(self.state, State::Lost { .. }).then(|| "another cluster has taken it over".into())
    }

    pub(super) fn token(&self) -> Option<Token> {
        if let State::Held(token) = self.state { Some(token) } else { None }
    }

    pub(super) fn hold(&mut self, token: Token) {
        assert_eq!(self.state, State::Unchecked, "a leader holds one token");
        self.state = State::Held(token);
    }
}

/// Leaves the store to the cluster that has claimed a later token. If that was only this leader's successor, the record never
/// commits.
///
/// Rule: a cluster that has been fenced out claims no token again.
pub(super) fn yield_store(cx: &mut Context) {
    tracing::error!("a later leader has fenced the checkpoint store, so this one writes no more");
    cx.record(Change::FencedOut);
    cx.fence.state = State::Lost { was_checked: cx.fence.is_checked() };
    cx.store_error = cx.fence.error();
}

impl FencedWrite {
    pub fn start(
        cx: &mut Context,
        listener: Option<WorkspaceId>,
        name: ManifestName,
        bytes: Vec<u8>,
    ) -> Self {
        assert_eq!(cx.fence.token(), Some(name.serial.token), "a manifest is named by its writer's token");
        assert_eq!(name.serial, cx.ledger.serial, "a manifest takes a serial number of its own");
        let call = cx.store(listener, StoreCall::Create(name.path(), bytes));
        Self { name, listener, call }
    }

    pub fn name(&self) -> &ManifestName {
        &self.name
    }

    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.call == call
    }

    pub fn on_answer(&mut self, cx: &mut Context, answer: &StoreResult) -> Progress {
        match answer {
            // Nobody else can have this name, so if it was taken, it was by the store client's own retry.
            Ok(StoreOutput::Created(_)) => {
                let next_fence = fence_path(self.name.serial.token.next());
                self.call = cx.store(self.listener, StoreCall::Get(next_fence));
                Progress::Pending
            }
            // Rule: a manifest counts only if the next fence is still absent after it was written.
            Ok(StoreOutput::Got(None)) => Progress::Done,
            Ok(StoreOutput::Got(Some(_))) => {
                yield_store(cx);
                Progress::Failed
            }
            _ => Progress::Failed,
        }
    }
}
