//! The writes that others make beside a training loop.
//!
//! A loop runs its own batches again after a rollback, and must raise if that has undone anyone else's write. A loss lists
//! keys, but not once the log is lost. So a manifest says whether such a write has followed its checkpoint. Only the writer
//! waits for that manifest, and only once for each save.
//!
//! A backup lacks the manifests that followed it, so one that is put back is taken to have erased such a write.
//!
//! A loop leaves the list without a trace only when nobody can go on with it. Otherwise it is *forgotten*, and raises
//! for any loss that is not exact.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stepwise_protocol::StepNumber;
use stepwise_protocol::client::{LoopState, SessionId, StepKind};

use super::WorkspaceState;
use crate::change::Commit;
use crate::history::{Request, RunId};
use crate::loops::{Loop, LoopEdit};
use crate::manifest::Serial;
use crate::undeclared;

/// The most unended loops that a workspace keeps track of. The oldest is forgotten beyond that.
const MOST_LOOPS: usize = 64;
/// A loop counts as abandoned, and is forgotten, once its workspace has been saved so many times since its last batch.
const ABANDONED_AFTER_SAVES: u32 = 1000;
/// The most forgotten loops that a workspace names. Beyond that, all its loops count as forgotten.
const MOST_FORGOTTEN_LOOPS: usize = 1024;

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
        let earlier = unended.iter().position(|it| it.prefix == prefix).map(|at| unended.remove(at));
        let is_shared = earlier.is_some_and(|it| it.is_shared || it.session.is_some_and(|it| it != session));
        if let LoopState::Ended(last) = state {
            self.metadata.loops.reported.remove(prefix);
            if self.records_outside_writes() {
                self.note_outside_write(last.min(self.metadata.head), None);
            }
            if is_shared {
                self.forget_loop(prefix.into());
            }
        } else {
            let session = (state == LoopState::Running).then_some(session);
            let this = Loop { prefix: prefix.into(), session, is_shared, idle_saves: 0, is_abandoned: false };
            let leaves_batches = this.is_interrupted() && unended.iter().any(|it| it.session.is_some());
            unended.push(this);
            if unended.len() > MOST_LOOPS {
                let oldest = unended.remove(0);
                self.forget_loop(oldest.prefix);
            }
            if leaves_batches {
                self.note_outside_write(self.metadata.head, None);
            }
        }
    }

    pub(super) fn edit_loop(&mut self, prefix: &str, edit: LoopEdit) {
        let loops = &mut self.metadata.loops;
        match edit {
            LoopEdit::Reported(Some(batches)) => _ = loops.reported.insert(prefix.into(), batches),
            LoopEdit::Reported(None) => _ = loops.reported.remove(prefix),
            LoopEdit::Abandoned => {
                loops
                    .unended
                    .iter_mut()
                    .filter(|it| it.prefix == prefix)
                    .for_each(|it| it.is_abandoned = true);
                self.forget_loop(prefix.into());
            }
        }
    }

    /// Follows the end of a run, whose loops nobody can resume.
    pub(super) fn end_loops_of(&mut self, run: &str) {
        let (loops, runs) = (&mut self.metadata.loops, &self.metadata.runs);
        let is_of = |prefix: &str, run: &str| prefix.strip_prefix(run).is_some_and(|it| it.starts_with('/'));
        // One run's name may begin with another's.
        let is_over = |prefix: &str| {
            is_of(prefix, run) && runs.iter().all(|(name, it)| it.ended || !is_of(prefix, name))
        };
        loops.forgotten.retain(|prefix| !is_over(prefix));
        loops.reported.retain(|prefix, _| !is_over(prefix));
        let ended = loops.unended.extract_if(.., |it| is_over(&it.prefix)).count();
        if ended > 0 && self.records_outside_writes() {
            self.note_outside_write(self.metadata.head, None);
        }
    }

    /// Follows the commit of the step that is now the head.
    pub(super) fn note_commit_beside_loops(&mut self, commit: &Commit) {
        let mut is_of_a_loop = false;
        for it in &mut self.metadata.loops.unended {
            if it.session == Some(commit.session) || it.has_batch(&commit.request) {
                (is_of_a_loop, it.idle_saves) = (true, 0);
            }
        }
        let kind = || commit.kind.unwrap_or_else(|| undeclared::kind_beside_a_loop(&commit.request.key));
        if !commit.writes.is_empty()
            && !is_of_a_loop
            && self.records_outside_writes()
            && !matches!(kind(), StepKind::Evaluation | StepKind::Restart)
        {
            self.note_outside_write(self.metadata.head, Some(commit.request.run));
        }
    }

    /// Follows a backup's return. The store can then no longer show that this log is old, and lacks a write.
    pub(crate) fn note_backup_beside_loops(&mut self) {
        self.note_outside_write(self.metadata.head.next(), None);
    }

    /// Follows a save.
    pub(super) fn forget_abandoned_loops(&mut self) {
        let is_abandoned = |it: &mut Loop| {
            it.idle_saves += 1;
            it.idle_saves >= ABANDONED_AFTER_SAVES
        };
        let abandoned: Vec<_> = self.metadata.loops.unended.extract_if(.., is_abandoned).collect();
        abandoned.into_iter().for_each(|it| self.forget_loop(it.prefix));
    }

    /// Follows a manifest.
    pub(super) fn note_loops_published(&mut self, serial: Serial) {
        self.owed_manifest.take_if(|owed| owed.after < serial);
        self.forgot_loop_after.take_if(|after| *after < serial);
    }

    fn forget_loop(&mut self, prefix: String) {
        let forgotten = &mut self.metadata.loops.forgotten;
        forgotten.insert(prefix);
        if forgotten.len() > MOST_FORGOTTEN_LOOPS {
            *forgotten = BTreeSet::from([String::new()]);
        }
        self.forgot_loop_after = Some(self.metadata.serial);
    }

    /// Whether a loop relies on the record. One that is forgotten does so until a manifest says that it is.
    fn records_outside_writes(&self) -> bool {
        self.metadata.loops.unended.iter().any(|it| !it.is_abandoned) || self.forgot_loop_after.is_some()
    }

    fn is_batch(&self, request: &Request) -> bool {
        self.metadata.loops.unended.iter().any(|it| it.has_batch(request))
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
