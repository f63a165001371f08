//! Which writes the store must show before any client hears of them, because only evaluations have run since the last save.
//!
//! After a stop of everything, `sw.fit` goes on if the masters' disks list only evaluations. Disks that were put back
//! could hide a write behind those. So replies wait for a manifest after such a write, and those disks are then known to be
//! old. The ledger keeps what is owed, so that the next leader waits too.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use stepwise_protocol::client::StepKind;
use stepwise_protocol::{ChangeCount, StepNumber, VariableId};

use super::change::Commit;
use super::metadata::Metadata;
use super::undeclared;

/// Of one workspace, since its last rollback.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evaluations {
    last_evaluation: StepNumber,
    /// The last step that wrote, and was no part of an evaluation.
    last_other_write: StepNumber,
    /// The variables that parts of evaluations have written since that, each with the last step to do so.
    written: BTreeMap<VariableId, StepNumber>,
    /// For each write that waits for a manifest, oldest first, the change count just after it.
    unpublished: VecDeque<ChangeCount>,
}

impl Evaluations {
    /// The highest change count that replies may tell of, if a write waits for a manifest.
    pub fn held_after(&self) -> Option<ChangeCount> {
        self.unpublished.front().map(|change_count| ChangeCount(change_count.0 - 1))
    }

    /// Follows a step that `metadata` already has.
    pub(super) fn note_commit(&mut self, commit: &Commit, metadata: &Metadata, change_count: ChangeCount) {
        let (step, saved) = (metadata.head, metadata.saved_step());
        let kind = commit.kind.unwrap_or_else(|| undeclared::kind_after_a_save(&commit.request.key));
        let follows_only_evaluations = self.last_other_write <= saved && saved < self.last_evaluation;
        let mut is_news = false;
        if kind != StepKind::Other {
            // A loop does not accept the loss of an evaluation that wrote one of its own variables.
            for &id in commit.writes.iter() {
                is_news |= self.written.insert(id, step).is_none_or(|last| last <= saved);
            }
        } else if !commit.writes.is_empty() {
            is_news = true;
            self.last_other_write = step;
            self.written.clear();
        }
        if kind == StepKind::Evaluation {
            self.last_evaluation = step;
        }
        if is_news && follows_only_evaluations {
            assert!(self.unpublished.back() < Some(&change_count), "every commit is counted");
            self.unpublished.push_back(change_count);
        }
    }

    /// Follows a manifest that was begun at this change count.
    pub(super) fn note_published(&mut self, change_count: ChangeCount) {
        self.unpublished.retain(|&write| write > change_count);
    }

    /// Follows the drop of a variable.
    pub(super) fn forget(&mut self, id: VariableId) {
        self.written.remove(&id);
    }
}
