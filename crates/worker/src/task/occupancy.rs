//! Tells the leader what sparse and elastic shards store, which their declarations do not say.

use std::collections::BTreeMap;

use stepwise_graph::Occupancy;
use stepwise_protocol::{ShardId, VariableId, WorkspaceId};

use super::TaskOutput;
use crate::FromTask;
use crate::executor::Shards;

/// Each report takes a record in the log. So while steps flow there is one only once a shard has grown by one part in this many...
const GROWTH: u64 = 16;
/// ...or has shrunk to one part in this many, or to the least that it counts for.
const SHRINKAGE: u64 = 4;
/// About what each row of an elastic shard takes in its index.
const INDEX_BYTES: usize = 16;

/// What the leader has been told in each workspace's present epoch. A workspace with no such shard here has no entry.
#[derive(Default)]
pub(super) struct Occupancies(BTreeMap<WorkspaceId, BTreeMap<ShardId, u64>>);

impl Occupancies {
    /// Has the next review tell of every shard, since a new leader or a rollback may lack the last report.
    pub fn forget(&mut self, workspace: WorkspaceId) {
        self.0.remove(&workspace);
    }

    /// As [`Self::review`], but of every shard. The leader waits for this before it refuses a step.
    pub fn review_exactly(&mut self, workspace: WorkspaceId, shards: &Shards) -> Option<TaskOutput> {
        self.0.remove(&workspace)?;
        self.review(workspace, shards)
    }

    pub fn has(&self, workspace: WorkspaceId) -> bool {
        self.0.contains_key(&workspace)
    }

    /// A report of the workspace's shards that have changed enough, if any have.
    pub fn review(&mut self, workspace: WorkspaceId, shards: &Shards) -> Option<TaskOutput> {
        let first = (workspace, ShardId { variable: VariableId(0), index: 0 });
        let own = shards.range(first..).take_while(|((owner, _), _)| *owner == workspace);
        let (all_told, mut news) = (self.0.entry(workspace).or_default(), Vec::new());
        for (&(_, id), shard) in own.filter(|(_, shard)| shard.is_sparse() || shard.value().is_elastic()) {
            let least = Occupancy::least_bytes((shard.rows().len() * shard.value().row_bytes()) as u64);
            let (is_empty, stored) = match shard.value() {
                value if value.is_elastic() => (false, value.stored() * (value.row_bytes() + INDEX_BYTES)),
                value => (shard.is_blank(), value.size()),
            };
            let bytes = (stored as u64).max(least);
            let is_news = |&told: &u64| {
                bytes > told + told / GROWTH || bytes < told / SHRINKAGE || is_empty && bytes < told
            };
            if all_told.get(&id).is_none_or(is_news) {
                all_told.insert(id, bytes);
                news.push((id, bytes));
            }
        }
        (!news.is_empty()).then_some(TaskOutput::Agent(FromTask::Occupancy(workspace, news)))
    }
}
