//! What a client is told of checkpoints, and of rollbacks to them.

use serde::{Deserialize, Serialize};

use crate::StepNumber;

/// A saved state of a workspace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// What tells it from the workspace's others, for good.
    pub id: String,
    /// The last step in it.
    pub step: StepNumber,
    /// The bytes written for it, not counting its parents'.
    pub bytes: u64,
    /// The names that it has, in order. It stays for as long as it has any.
    pub names: Vec<String>,
    /// Whether it is kept as the last of a recent training loop.
    pub ends_loop: bool,
}

/// A file that a kept checkpoint needs, and that is missing or is not what was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedPart {
    /// Its name in the store.
    pub path: String,
    /// The variable that it is of.
    pub variable: String,
    /// A range that covers its rows.
    pub rows: std::ops::Range<usize>,
    /// What is wrong with it.
    pub reason: String,
    /// Whether it was only absent, so that a listing can show it to be back.
    #[serde(default)]
    pub is_missing: bool,
}

/// How far a save has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaveProgress {
    /// What is durable.
    pub written_bytes: u64,
    /// What is known to be left. Shards that have not begun may add to it.
    pub left_bytes: u64,
}
