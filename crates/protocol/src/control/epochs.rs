//! What a machine should hold when an epoch begins.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Epoch, ShardId, Version, WorkspaceId};

/// The start of an epoch, as one machine needs to know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewEpoch {
    /// The workspace.
    pub workspace: WorkspaceId,
    /// The epoch. An older one than the machine is in is ignored. The same one aborts nothing, and only
    /// asks again what is held.
    pub epoch: Epoch,
    /// Every shard of the workspace that has a copy on this machine, with its task. Later versions are undone.
    /// Rows that are not listed, or that lack their version, are thrown away.
    pub shards: Vec<(u16, ShardAssignment)>,
}

/// A shard that a task should hold. If it holds the same rows divided in another way, it divides them again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardAssignment {
    /// The shard.
    pub shard: ShardId,
    /// Its rows.
    pub rows: Range<usize>,
    /// Its last committed version, or for a lagging copy the last that it had.
    pub version: Version,
    /// An older version with the same value, after a rollback. A shard that can go back to it need not be loaded.
    pub restored_from: Option<Version>,
    /// The version that is being saved. What an earlier leader had begun of any other save is dropped.
    pub saving: Option<Version>,
    /// Whether the shard has gone on without this copy. The task sets it aside, where no step or chore can use it, until it
    /// becomes live again or a stream starts from it.
    pub is_lagging: bool,
}
