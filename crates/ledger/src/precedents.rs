//! The decisions behind a workspace's latest large plans, so that a new leader can make them again without a search.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_program::Precedent;

/// How many of a workspace's newest precedents the ledger keeps.
const MOST_KEPT: usize = 32;
/// A precedent that is larger than this is not put in the log.
const MOST_BYTES_EACH: usize = 128 << 10;

/// Each goes by its step's fingerprint. The newest is first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Precedents(VecDeque<(u128, Arc<Precedent>)>);

impl Precedents {
    pub fn get(&self, fingerprint: u128) -> Option<Arc<Precedent>> {
        self.0.iter().find(|(other, _)| *other == fingerprint).map(|(_, precedent)| precedent.clone())
    }

    /// Whether a precedent is new, and small enough for the log.
    pub fn would_keep(&self, fingerprint: u128, precedent: &Precedent) -> bool {
        self.get(fingerprint).as_deref() != Some(precedent)
            && postcard::experimental::serialized_size(precedent).is_ok_and(|bytes| bytes <= MOST_BYTES_EACH)
    }

    pub(super) fn keep(&mut self, fingerprint: u128, precedent: Arc<Precedent>) {
        self.0.retain(|(other, _)| *other != fingerprint);
        self.0.push_front((fingerprint, precedent));
        self.0.truncate(MOST_KEPT);
    }
}
