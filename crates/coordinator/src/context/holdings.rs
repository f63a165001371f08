//! Keeps the lists of what each machine holds up to date with the ledger.

use std::collections::BTreeMap;
use std::sync::Arc;

use stepwise_ledger::change::{Change, Edit};
use stepwise_program::TaskId;
use stepwise_protocol::WorkspaceId;

use super::Context;
use crate::cluster::live_copies::LiveCopies;
use crate::cluster::shard_bytes::ShardBytes;

impl Context {
    /// It is made again after any change that could have moved a copy.
    pub fn live_copies(&mut self, id: WorkspaceId) -> Arc<LiveCopies> {
        let metadata = &self.ledger.workspaces[&id].metadata;
        let live_copies =
            self.live_copies_by_workspace.entry(id).or_insert_with(|| Arc::new(LiveCopies::of(metadata)));
        // A task throws away any shard that it is not told of.
        debug_assert_eq!(**live_copies, LiveCopies::of(metadata));
        live_copies.clone()
    }

    /// Only what is known to be both frequent and harmless keeps the list of live copies.
    pub(crate) fn drop_stale_live_copies(&mut self, change: &Change) {
        match change {
            Change::In(
                _,
                Edit::Commit(_)
                | Edit::Occupancy(..)
                | Edit::Precedent(..)
                | Edit::ReservedNumber(_)
                | Edit::Session(..),
            ) => {}
            Change::AddMachine(_) | Change::Machine { .. } | Change::Returned(_) => {}
            Change::In(id, _) => drop(self.live_copies_by_workspace.remove(id)),
            _ => self.live_copies_by_workspace.clear(),
        }
    }
}

impl Context {
    /// The memory that shards take on each task that has any, in every workspace.
    pub fn shard_bytes(&self) -> BTreeMap<TaskId, u64> {
        self.shard_bytes.borrow_mut().by_task(&self.ledger)
    }

    pub fn has_shards_on(&self, id: WorkspaceId, task: TaskId) -> bool {
        self.shard_bytes.borrow_mut().has_any(&self.ledger, id, task)
    }

    /// What a workspace's tables' pending gradients take on each task.
    pub fn pending_gradient_bytes(&self, id: WorkspaceId) -> BTreeMap<TaskId, u64> {
        self.shard_bytes.borrow_mut().sparse_by_task(&self.ledger, id)
    }

    /// Panics if a change has moved a copy unnoticed.
    pub fn assert_shard_bytes(&self) {
        assert_eq!(self.shard_bytes(), ShardBytes::new(&self.ledger).by_task(&self.ledger));
    }
}
