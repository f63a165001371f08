//! What a plan tells others of the memory that it needs.

use std::collections::BTreeMap;

use stepwise_program::TaskId;

/// The memory that one of a plan's steps is expected to take.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct StepMemory {
    /// The most that it holds on each task.
    pub by_task: BTreeMap<TaskId, u64>,
    /// How much of that is not for writes, and so would be needed whichever copies the task had.
    pub apart_from_writes: BTreeMap<TaskId, u64>,
    /// For each variable, what it needs beside one copy of a shard to write that, if all its writes are under way at once.
    pub beside_copy: Vec<u64>,
    /// The share of that which its fullest task has room for, or 1.
    pub share_that_fits: f64,
}
