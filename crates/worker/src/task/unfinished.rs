//! What both ends keep of a stream whose leader is lost, or that was given up during a notice, so that the next need not start from nothing.
//!
//! The receiver keeps its rows, and the sender its marks. The next stream of that shard tells the sender how far the earlier ones came.
//! So no leader is trusted with that: a copy that does not match the marks is only sent whole.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::TaskId;
use stepwise_protocol::control::UnfinishedCopy;
use stepwise_protocol::{ShardId, StreamId, WorkspaceId};
use stepwise_shard::Value;

use crate::executor::Shards;

/// How long a leader has to go on with them.
const KEPT_FOR: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Unfinished {
    /// Each shard's stream, and the task that was receiving it.
    pub sent: BTreeMap<(WorkspaceId, ShardId), (StreamId, TaskId)>,
    pub received: BTreeMap<(WorkspaceId, ShardId), PartialCopy>,
    /// None while there is no leader.
    pub expires_at: Option<Duration>,
}

pub(super) struct PartialCopy {
    pub value: Value,
    /// See [`crate::StreamMessage::Ask`]. The stream that was under way is the last.
    pub progress: Vec<(StreamId, usize)>,
    /// Whether the sender's machine has been given notice.
    pub is_rescue: bool,
}

impl Unfinished {
    pub fn is_empty(&self) -> bool {
        self.sent.is_empty() && self.received.is_empty()
    }

    /// What the copies take. One that has been finished shares its rows with a shard.
    pub fn bytes(&self, shards: &Shards) -> usize {
        let own = self.received.iter().filter(|(shard, _)| !shards.contains_key(shard));
        own.map(|(_, copy)| copy.value.memory_bytes()).sum()
    }

    pub fn keep_from(&mut self, now: Duration) {
        self.expires_at = (!self.is_empty()).then_some(now + KEPT_FOR);
    }

    /// Starts a new leader's time, and gives what it must be told.
    pub fn meet_leader(&mut self, now: Duration) -> Vec<UnfinishedCopy> {
        self.keep_from(now);
        let describe = |(&(workspace, shard), &(_, to))| UnfinishedCopy { workspace, shard, to };
        self.sent.iter().map(describe).collect()
    }

    pub fn expire(&mut self, now: Duration, shards: &mut Shards) {
        if self.expires_at.is_some_and(|at| now >= at) {
            for (shard, (stream, _)) in std::mem::take(self).sent {
                shards.get_mut(&shard).into_iter().for_each(|shard| shard.close_stream(Some(stream)));
            }
        }
    }
}
