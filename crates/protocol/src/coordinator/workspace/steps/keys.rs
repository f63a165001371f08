//! Finds requests by their keys. The ledger's history is the record; this is only an index over it.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use twox_hash::XxHash3_128;

use crate::StepId;
use crate::ledger::history::Request;
use crate::ledger::workspace::WorkspaceState;

/// A hash of a key and its run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyHash(u128);

/// Neither map is ever walked, so nothing depends on its order.
#[derive(Debug, Default)]
pub struct Keys {
    /// The steps that stand.
    committed: HashMap<KeyHash, StepId>,
    /// How many attempts at each request are queued or running.
    pending: HashMap<KeyHash, u32>,
}

impl KeyHash {
    pub fn of(request: &Request) -> Self {
        Self(XxHash3_128::oneshot(&[&request.run.0.to_le_bytes(), request.key.as_bytes()].concat()))
    }
}

impl Keys {
    pub fn new(state: &WorkspaceState) -> Self {
        let mut keys = Self::default();
        keys.reindex(state);
        keys
    }

    /// Follows a rollback, which frees the keys of the steps that it undid.
    pub fn reindex(&mut self, state: &WorkspaceState) {
        let steps = state.steps(StepId(0));
        self.committed = steps.map(|(step, request)| (KeyHash::of(request), step)).collect();
    }

    pub fn committed(&self, key: KeyHash) -> Option<StepId> {
        self.committed.get(&key).copied()
    }

    pub fn commit(&mut self, key: KeyHash, step: StepId) {
        self.committed.insert(key, step);
    }

    pub fn attempts(&self, key: KeyHash) -> u32 {
        self.pending.get(&key).copied().unwrap_or(0)
    }

    pub fn begin_attempt(&mut self, key: KeyHash) {
        *self.pending.entry(key).or_default() += 1;
    }

    pub fn end_attempt(&mut self, key: KeyHash) {
        if let Entry::Occupied(mut attempts) = self.pending.entry(key) {
            *attempts.get_mut() -= 1;
            if *attempts.get() == 0 {
                attempts.remove();
            }
        }
    }
}
