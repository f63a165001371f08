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
pub(crate) struct Roster {
    /// In order of machine, and then of shard.
    copies: Vec<(TaskId, ShardId)>,
    pub machines: BTreeSet<MachineId>,
}

impl Roster {
    fn of(metadata: &Metadata) -> Self {
        let mut copies = Vec::new();
        for (&variable, entry) in &metadata.catalog {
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
    pub fn roster(&mut self, id: WorkspaceId) -> Arc<Roster> {
        let metadata = &self.ledger.workspaces[&id].metadata;
        let roster = self.rosters.entry(id).or_insert_with(|| Arc::new(Roster::of(metadata)));
        // A task throws away any shard that it is not told of.
        debug_assert_eq!(**roster, Roster::of(metadata));
        roster.clone()
    }

    /// Only what is known to be both frequent and harmless keeps a roster.
    pub(crate) fn drop_stale_rosters(&mut self, change: &Change) {
        match change {
            Change::In(
                _,
                Edit::Commit(_) | Edit::Precedent(..) | Edit::ReservedNumber(_) | Edit::Session(..),
            ) => {}
            Change::AddMachine(_) | Change::Machine { .. } | Change::Returned(_) => {}
            Change::In(id, _) => drop(self.rosters.remove(id)),
            _ => self.rosters.clear(),
        }
    }
}
