//! Where an earlier plan put each operation, so that another step of the same model need not be placed from nothing.
//!
//! Steps that fetch and update different parts of one graph number their nodes differently. An operation is therefore known
//! by a hash of what it does and of all that it depends on.

use rustc_hash::FxHashMap;
use stepwise_program::TaskId;

/// The task of each operation that ran once in a plan. It is only a suggestion, so a collision of hashes does no harm.
#[derive(Clone, Default, PartialEq)]
pub struct EarlierTasks(FxHashMap<u64, TaskId>);

impl EarlierTasks {
    /// From the hash of each node, and the task of each that needs one.
    pub(crate) fn new(hashes: &[u64], tasks: &[Option<TaskId>]) -> Self {
        Self(hashes.iter().copied().zip(tasks).filter_map(|(hash, &task)| Some((hash, task?))).collect())
    }

    /// For each node's hash, the task that the same operation had.
    pub(crate) fn of_nodes(&self, hashes: &[u64]) -> Vec<Option<TaskId>> {
        hashes.iter().map(|hash| self.0.get(hash).copied()).collect()
    }
}

impl std::fmt::Debug for EarlierTasks {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the tasks of {} operations", self.0.len())
    }
}
