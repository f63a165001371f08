//! The copies that a task keeps although their shards have gone on without them.

use stepwise_protocol::control::ShardAssignment;
use stepwise_protocol::{ShardId, WorkspaceId};
use stepwise_shard::Shard;

use crate::executor::Shards;

/// Each is at a committed version. They are kept apart from the live shards, so none can answer a read.
#[derive(Default)]
pub(super) struct LaggingCopies(Shards);

impl LaggingCopies {
    /// Sets aside the live shards that `assignments` calls lagging, brings back the lagging ones that it calls live, and throws
    /// away the workspace's other lagging ones.
    pub(super) fn enter(
        &mut self,
        workspace: WorkspaceId,
        assignments: &[ShardAssignment],
        live: &mut Shards,
    ) {
        let mut before: Shards = self.0.extract_if(.., |(owner, _), _| *owner == workspace).collect();
        for assignment in assignments {
            let key = (workspace, assignment.shard);
            let candidate =
                before.remove(&key).or_else(|| assignment.is_lagging.then(|| live.remove(&key))?);
            let Some(mut shard) = candidate else { continue };
            if shard.rows() == assignment.rows && shard.rewind(assignment.version) {
                shard.close_stream(None);
                if assignment.is_lagging { &mut self.0 } else { &mut *live }.entry(key).or_insert(shard);
            }
        }
    }

    pub(super) fn has(&self, shard: (WorkspaceId, ShardId)) -> bool {
        self.0.contains_key(&shard)
    }

    pub(super) fn get_mut(&mut self, shard: (WorkspaceId, ShardId)) -> Option<&mut Shard> {
        self.0.get_mut(&shard)
    }

    /// Hands a copy over to the stream that will bring it up to date.
    pub(super) fn take(&mut self, shard: (WorkspaceId, ShardId)) -> Option<Shard> {
        self.0.remove(&shard)
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.values().map(|copy| copy.value().memory_bytes()).sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
