//! How long the tasks that hold shards have been out of reach, over the terms of all leaders.
//!
//! Masters share no clock, so the log has lengths of time and not moments. The time with no leader is left out, which
//! only makes a grace longer.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_ledger::change::Change;
use stepwise_program::TaskId;

use super::Context;
use crate::cluster::members::Outage;

/// How often, at most, the log is told how long the missing tasks have been away.
const RECORD_EVERY: Duration = Duration::from_secs(1);
/// The grace for a machine that has missed the start of the term, when going on without it loses nothing, or it has
/// had its grace from earlier leaders. If the shards of all workspaces do not fit, more machines are awaited for as long.
pub(crate) const LEAST_GRACE: Duration = Duration::from_secs(6);

impl Context {
    pub fn inherit_absences(&mut self) {
        self.members.absences.inherited.clone_from(&self.ledger.absences);
    }

    /// How long a task has been out of reach, if it is.
    pub fn absence(&self, task: TaskId) -> Option<Duration> {
        let since = match self.outage(task)? {
            Outage::Since(since) => since,
            Outage::Unseen | Outage::Gone => Duration::ZERO,
        };
        Some(self.now - since + self.members.absences.inherited.get(&task).copied().unwrap_or_default())
    }

    /// Whether a task has had its grace. `is_painless` says that going on without it loses no step.
    pub fn is_given_up(&self, task: TaskId, is_painless: bool) -> bool {
        let grace = self.settings.shard_grace;
        let is_overdue = self.absence(task) >= Some(grace);
        match self.outage(task) {
            None => false,
            Some(Outage::Gone) => true,
            Some(Outage::Unseen) => self.now >= LEAST_GRACE.min(grace) && (is_painless || is_overdue),
            Some(Outage::Since(_)) => is_overdue,
        }
    }

    /// Keeps the log up with the absences. It has none beyond the grace, so a long one costs no more records.
    pub fn count_absences(&mut self) {
        if !self.members.assembled || self.now - self.members.absences.recorded_at < RECORD_EVERY {
            return;
        }
        self.members.absences.recorded_at = self.now;
        let is_counted = |task: &TaskId| self.outage(*task) != Some(Outage::Gone);
        let absence = |task| Some((task, self.absence(task)?.min(self.settings.shard_grace)));
        let absences = self.shard_bytes().into_keys().filter(is_counted).filter_map(absence).collect();
        if absences != self.ledger.absences {
            self.record(Change::Absences(absences));
        }
    }

    /// Forgets the absences of the tasks that are back, at once, so that no later leader counts on from them.
    pub fn end_absences(&mut self) {
        let counted = self.ledger.absences.keys().chain(self.members.absences.inherited.keys());
        let back: BTreeSet<_> = counted.copied().filter(|&task| self.outage(task).is_none()).collect();
        if !back.is_empty() {
            self.members.absences.inherited.retain(|task, _| !back.contains(task));
            self.record(Change::Returned(back));
        }
    }
}
