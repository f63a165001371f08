//! The catalog by task, so that dealing with one machine does not look through every shard.

use std::collections::BTreeSet;
use std::sync::Arc;

use stepwise_ledger::change::{Change, Edit};
use stepwise_ledger::workspace::Metadata;
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::{ShardId, WorkspaceId};

use crate::context::Context;

/// Every live copy of a workspace's shards.
#[derive(Debug, PartialEq)]
pub(crate) struct LiveCopies {
    /// In order of machine, and then of shard.
    copies: Vec<(TaskId, ShardId)>,
    pub machines: BTreeSet<MachineId>,
}

impl LiveCopies {
    fn of(metadata: &Metadata) -> Self {
        let mut copies = Vec::new();
        for (&variable, entry) in metadata.catalog.iter() {
            copies.extend(entry.holdings().map(|(index, task)| (task, ShardId { variable, index })));
        }
        copies.sort_by_key(|(task, _)| task.machine);
        Self { machines: copies.iter().map(|(task, _)| task.machine).collect(), copies }
    }

    pub fn on(&self, machine: MachineId) -> impl Iterator<Item = (TaskId, ShardId)> {
        let first = self.copies.partition_point(|(task, _)| task.machine < machine);
        self.copies[first..].iter().copied().take_while(move |(task, _)| task.machine == machine)
    }
}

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
                Edit::Commit(_) | Edit::Precedent(..) | Edit::ReservedNumber(_) | Edit::Session(..),
            ) => {}
            Change::AddMachine(_) | Change::Machine { .. } | Change::Returned(_) => {}
            Change::In(id, _) => drop(self.live_copies_by_workspace.remove(id)),
            _ => self.live_copies_by_workspace.clear(),
        }
    }
}
