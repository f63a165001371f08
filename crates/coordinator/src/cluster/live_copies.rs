//! The catalog by task, so that dealing with one machine does not look through every shard.

use std::collections::BTreeSet;

use stepwise_ledger::workspace::Metadata;
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::ShardId;

/// Every live copy of a workspace's shards.
#[derive(Debug, PartialEq)]
pub(crate) struct LiveCopies {
    /// In order of machine, and then of shard.
    copies: Vec<(TaskId, ShardId)>,
    pub machines: BTreeSet<MachineId>,
}

impl LiveCopies {
    pub fn of(metadata: &Metadata) -> Self {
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
