//! Shows the store that more than evaluations have run since the last save.
//!
//! After a stop of everything, `sw.fit` goes on if the masters' disks list only evaluations. Disks that were put back
//! could hide a write behind those. So replies wait for a manifest after such a write, and those disks are then known to be
//! old. Training must go on without the store, so the wait ends if the manifest fails or is late.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stepwise_ledger::workspace::WorkspaceState;
use stepwise_protocol::{ChangeCount, StepNumber, VariableId};

/// The key that the Python package makes up for an evaluation has this in it.
const EVALUATION: &str = "-evaluation-";
/// Those of a dataset's restarts and claims, which may be lost with it, have one of these.
const PREPARATIONS: [&str; 2] = ["/restart-", "/claim-"];
/// Replies wait for a silent store no longer than this.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(in crate::durability) struct Evaluations {
    last_evaluation: StepNumber,
    /// The last step that wrote, and was no part of an evaluation.
    last_other_write: StepNumber,
    /// The variables that parts of evaluations have written since that, each with the last step to do so.
    written: BTreeMap<VariableId, StepNumber>,
    /// For each write that waits for a manifest, oldest first, the change count just after it and when it committed.
    unpublished: VecDeque<(ChangeCount, Duration)>,
    /// The change count of the last write that stopped waiting. No other waits until a manifest has followed that.
    given_up: ChangeCount,
}

impl Evaluations {
    /// Only the last key is read, so it may take for evaluations more steps than were.
    pub fn new(state: &WorkspaceState) -> Self {
        let head = state.metadata.head;
        let may_be_evaluating = state.history.get(head).is_some_and(|last| is_part_of_evaluation(&last.key));
        Self { last_evaluation: if may_be_evaluating { head } else { StepNumber(0) }, ..Self::default() }
    }

    /// Follows the step that has just been put in the ledger. Says whether it needs a manifest.
    pub fn note_commit(
        &mut self,
        state: &WorkspaceState,
        now: Duration,
        key: &str,
        writes: &[VariableId],
    ) -> bool {
        let (step, saved) = (state.metadata.head, state.metadata.saved_step());
        let follows_only_evaluations = self.last_other_write <= saved && saved < self.last_evaluation;
        let mut is_news = false;
        if is_part_of_evaluation(key) {
            // A loop does not accept the loss of an evaluation that wrote one of its own variables.
            for &id in writes {
                is_news |= self.written.insert(id, step).is_none_or(|last| last <= saved);
            }
        } else if !writes.is_empty() {
            is_news = true;
            self.last_other_write = step;
            self.written.clear();
        }
        if key.contains(EVALUATION) {
            self.last_evaluation = step;
        }
        let needs_manifest = is_news && follows_only_evaluations;
        if needs_manifest && self.given_up <= state.published_change_count {
            self.unpublished.push_back((state.change_count, now));
        }
        needs_manifest
    }

    /// Stops waiting for the writes that a manifest has followed, and for all if it has failed or is late.
    pub fn end_waits(&mut self, state: &WorkspaceState, now: Duration, has_manifest_failed: bool) {
        self.unpublished.retain(|&(change_count, _)| change_count > state.published_change_count);
        if let Some(&(change_count, since)) = self.unpublished.front()
            && (has_manifest_failed || now - since >= LONGEST_WAIT)
        {
            self.given_up = change_count;
            self.unpublished.clear();
        }
    }

    /// The highest change count that replies may tell of, if a write waits for a manifest.
    pub fn held_after(&self) -> Option<ChangeCount> {
        self.unpublished.front().map(|&(change_count, _)| ChangeCount(change_count.0 - 1))
    }
}

fn is_part_of_evaluation(key: &str) -> bool {
    key.contains(EVALUATION) || PREPARATIONS.iter().any(|part| key.contains(part))
}
