//! What a machine should hold when an epoch begins, and what it should drop within one.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Epoch, ShardId, StepKey, Ticket, Version, WorkspaceId};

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

/// Takes back some attempts, while their epoch and its other attempts go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abort {
    /// The last attempt that has been launched.
    pub last: StepKey,
    /// The attempts whose writes are to be undone. They include every attempt that uses those writes, and they ascend.
    pub undone: Vec<Ticket>,
    /// The attempts that go on, ascending. Every other one up to `last` is over, so a worker need remember only its latest abort.
    pub spared: Vec<Ticket>,
}

impl Abort {
    /// Whether an attempt is over, by this abort, an earlier one, or its commit.
    pub fn has_ended(&self, key: StepKey) -> bool {
        (key.workspace, key.epoch) == (self.last.workspace, self.last.epoch)
            && key.ticket <= self.last.ticket
            && self.spared.binary_search(&key.ticket).is_err()
    }

    /// Whether the write that makes this version is to be undone.
    pub fn undoes(&self, version: Version) -> bool {
        version.epoch == self.last.epoch && self.undone.binary_search(&version.ticket).is_ok()
    }
}
