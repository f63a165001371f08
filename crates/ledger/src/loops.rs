//! The training loops that have not ended, and the writes that others make beside them.
//!
//! A loop runs its own batches again after a rollback, and must raise if that has undone anyone else's write. A loss lists
//! keys, but not once the log is lost. So a manifest says whether such a write has followed its checkpoint. Only the writer
//! waits for that manifest, and only once for each save.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stepwise_protocol::StepNumber;
use stepwise_protocol::client::{LoopState, SessionId};

use super::change::Commit;
use super::history::{Request, RunId};
use super::manifest::Serial;
use super::workspace::WorkspaceState;

/// The oldest loop is forgotten beyond this many. Its batches then count as outside writes, which is the safe mistake.
const MOST_LOOPS: usize = 64;

/// What a manifest holds of a workspace's loops.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Loops {
    /// Oldest first.
    pub unended: Vec<Loop>,
    /// The last write since the last rollback that no loop would run again, and that was made beside one.
    pub last_outside_write: StepNumber,
}

/// A loop that is running, or that may be resumed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loop {
    /// How its keys begin.
    pub prefix: String,
    /// The session that is running it, and so refuses any other change. The store does not have this.
    pub session: Option<SessionId>,
}

/// The manifest that is owed for the first outside write since a save.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwedManifest {
    /// That write.
    first: StepNumber,
    /// The manifest must be newer than this.
    after: Serial,
    /// Those that have made that write, or one since.
    writers: BTreeSet<RunId>,
}

impl WorkspaceState {
    /// Whether an outside write has followed the last save, and no manifest says so yet.
    pub fn has_unpublished_write(&self) -> bool {
        self.owed_manifest.is_some()
    }

    /// Whether this step is such a write, or follows one in its run.
    ///
    /// Rule: no write beside a loop is confirmed while a lost log would hide it from that loop.
    pub(super) fn follows_unpublished_write(&self, step: StepNumber) -> bool {
        self.owed_manifest.as_ref().filter(|owed| step >= owed.first).is_some_and(|owed| {
            self.history.get(step).is_some_and(|it| owed.writers.contains(&it.run) && !self.is_batch(&it))
        })
    }

    pub(super) fn set_loop(&mut self, prefix: &str, session: SessionId, state: LoopState) {
        let unended = &mut self.metadata.loops.unended;
        unended.retain(|it| it.prefix != prefix);
        if let LoopState::Ended(last) = state {
            if !unended.is_empty() {
                self.note_outside_write(last.min(self.metadata.head), None);
            }
        } else {
            let session = (state == LoopState::Running).then_some(session);
            unended.push(Loop { prefix: prefix.into(), session });
            unended.drain(..unended.len().saturating_sub(MOST_LOOPS));
        }
    }

    /// Follows the commit of the step that is now the head.
    pub(super) fn note_commit_beside_loops(&mut self, commit: &Commit) {
        let unended = &self.metadata.loops.unended;
        if !commit.writes.is_empty()
            && !unended.is_empty()
            && unended.iter().all(|it| it.session != Some(commit.session))
            && !self.is_batch(&commit.request)
            && !only_evaluates(&commit.request.key)
        {
            self.note_outside_write(self.metadata.head, Some(commit.request.run));
        }
    }

    /// Follows a manifest.
    pub(super) fn note_loops_published(&mut self, serial: Serial) {
        self.owed_manifest.take_if(|owed| owed.after < serial);
    }

    fn is_batch(&self, request: &Request) -> bool {
        let index = |it: &Loop| request.key.strip_prefix(&it.prefix).map(str::parse::<u64>);
        self.metadata.loops.unended.iter().filter_map(index).any(|index| index.is_ok())
    }

    fn note_outside_write(&mut self, step: StepNumber, writer: Option<RunId>) {
        let (saved, last) = (self.metadata.saved_step(), self.metadata.loops.last_outside_write);
        if last <= saved && saved < step {
            let after = self.metadata.serial;
            let owed = OwedManifest { first: step, after, writers: BTreeSet::new() };
            self.owed_manifest.get_or_insert(owed).after = after;
        }
        if let Some(owed) = &mut self.owed_manifest {
            owed.writers.extend(writer);
        }
        self.metadata.loops.last_outside_write = last.max(step);
    }
}

/// Whether the Python package has made this key up for an evaluation, or for the restart of a dataset.
fn only_evaluates(key: &str) -> bool {
    let is_hex = |text: &str, digits| text.len() == digits && text.bytes().all(|it| it.is_ascii_hexdigit());
    let label = key.rsplit_once("/restart-").and_then(|(_, rest)| rest.split_once('-'));
    key.split_once("-evaluation-").is_some_and(|(token, _)| is_hex(token, 10))
        || label.is_some_and(|(label, _)| is_hex(label, 12))
}
