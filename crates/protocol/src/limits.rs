//! The limits on what one user may take of the masters and the store, with their defaults. `docs/sharing.md` explains each to users.

use serde::{Deserialize, Serialize};

/// Something of which each user may have only so much. An operator can change any of them for any user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// Connections to the leader. A session has one.
    Connections,
    /// Workspaces.
    Workspaces,
    /// The shards of all variables. A variable that is not sharded has one.
    Shards,
    /// The operations in one step, counting a replicated one once.
    Operations,
    /// The size of one request, such as a step's feeds or its graph, and of one step's fetches or one read.
    MessageBytes,
    /// The memory that compiled steps and their plans take in the leader.
    CompiledBytes,
    /// The memory that masters keep until a workspace is dropped: keys, runs, lost steps and small initial values.
    RecordBytes,
    /// Steps that are submitted and not yet answered.
    QueuedSteps,
    /// The feeds of those steps, and the rows that reads are waiting for.
    QueuedBytes,
    /// Snapshots that reads have pinned.
    Snapshots,
    /// What checkpoints, first values and uploads take in the checkpoint store.
    StoreBytes,
    /// One row of a variable. A task copies, saves and undoes at least a row between any two steps of other users.
    RowBytes,
}

impl Limit {
    /// All of them.
    pub const ALL: [Self; 12] = [
        Self::Connections,
        Self::Workspaces,
        Self::Shards,
        Self::Operations,
        Self::MessageBytes,
        Self::CompiledBytes,
        Self::RecordBytes,
        Self::QueuedSteps,
        Self::QueuedBytes,
        Self::Snapshots,
        Self::StoreBytes,
        Self::RowBytes,
    ];

    /// What operators and errors call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Connections => "connections",
            Self::Workspaces => "workspaces",
            Self::Shards => "shards",
            Self::Operations => "operations",
            Self::MessageBytes => "message_bytes",
            Self::CompiledBytes => "compiled_bytes",
            Self::RecordBytes => "record_bytes",
            Self::QueuedSteps => "queued_steps",
            Self::QueuedBytes => "queued_bytes",
            Self::Snapshots => "snapshots",
            Self::StoreBytes => "store_bytes",
            Self::RowBytes => "row_bytes",
        }
    }

    /// The limit of this name.
    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|limit| limit.name() == name)
    }

    /// What a user has unless an operator says otherwise.
    pub fn for_users(self) -> u64 {
        match self {
            Self::Connections => 512,
            Self::Workspaces => 128,
            Self::Shards => 32_768,
            Self::Operations => 1 << 18,
            Self::MessageBytes => 64 << 20,
            Self::CompiledBytes => 2 << 30,
            Self::RecordBytes => 192 << 20,
            Self::QueuedSteps => 16_384,
            Self::QueuedBytes => 1 << 30,
            Self::Snapshots => 256,
            Self::StoreBytes => 16 << 40,
            Self::RowBytes => 64 << 20,
        }
    }

    /// The same for whoever has the nodes' credentials, as everyone does without TLS. It counts for each workspace.
    pub fn for_operators(self) -> u64 {
        match self {
            Self::Connections | Self::Workspaces | Self::Operations | Self::StoreBytes | Self::RowBytes => {
                u64::MAX
            }
            Self::MessageBytes => 256 << 20,
            Self::Shards | Self::CompiledBytes | Self::RecordBytes => 4 * self.for_users(),
            Self::QueuedSteps | Self::QueuedBytes | Self::Snapshots => self.for_users(),
        }
    }

    /// Checks that `wanted` is no more than `most`.
    pub fn check(self, wanted: u64, most: u64) -> Result<(), Exceeded> {
        if wanted <= most { Ok(()) } else { Err(Exceeded { limit: self, wanted, most }) }
    }

    /// Checks the size of a request. That has a little more in it than the tensors that its sender thinks of, which is let pass.
    pub fn check_message(bytes: u64, most: u64) -> Result<(), Exceeded> {
        if bytes <= most.saturating_add(most / 64 + 1024) {
            Ok(())
        } else {
            Self::MessageBytes.check(bytes, most)
        }
    }

    fn remedy(self) -> &'static str {
        match self {
            Self::Connections => "Close some sessions",
            Self::Workspaces => "Drop some workspaces",
            Self::Shards => "Use fewer shards, or drop some variables",
            Self::Operations => "Use loops or replicas in place of copies of operations",
            Self::MessageBytes => {
                "Use smaller batches, and move large arrays with session.write and session.read"
            }
            Self::CompiledBytes => "Let go of some compiled steps, or make this one smaller",
            Self::RecordBytes => {
                "Drop a workspace. Keys that count, such as 'batch-17', take almost none of it"
            }
            Self::QueuedSteps | Self::QueuedBytes | Self::Snapshots => "Wait for earlier calls to end",
            Self::StoreBytes => "Release a checkpoint, or drop a workspace, which deletes all of its own",
            Self::RowBytes => {
                "Give the variable a longer first axis and shorter others, and reshape it where it is used"
            }
        }
    }
}

/// A request would take its user beyond a limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "the limit '{name}' is {most}, and this needs {wanted}. {remedy}. An operator can raise it with `stepwise allow \
     --limit {name}=N`",
    name = limit.name(),
    remedy = limit.remedy()
)]
pub struct Exceeded {
    /// Which.
    pub limit: Limit,
    /// What the user would have with the request.
    pub wanted: u64,
    /// What is allowed.
    pub most: u64,
}
