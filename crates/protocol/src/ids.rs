use serde::{Deserialize, Serialize};
use stepwise_tensor::id;

id! {
    /// A cluster's identity: random, and new whenever the masters start without their log.
    ClusterId(u64)
}
id! {
    /// A checkpoint store's identity: random, and written into the store by the first cluster that uses it.
    StoreId(u64)
}
id! {
    /// One life of a checkpoint store: random, and new whenever a backup is put back.
    LifeId(u64)
}
id! {
    /// Grows with each new leader.
    Term(u64)
}
id! {
    /// How many things have happened in a workspace that its clients may rely on: commits, losses, variables made or
    /// dropped, and so on. No rollback lowers it, so a log with a lower one than any that was durable has been rewound.
    ChangeCount(u64)
}
id! {
    /// One life of an agent's or a task's process: random.
    Incarnation(u64)
}
id! {
    /// A workspace. Never reused within a cluster.
    WorkspaceId(u32)
}
id! {
    /// A variable within its workspace. Never reused, even if the name is.
    VariableId(u32)
}
id! {
    /// A stretch of one workspace's order with no failure in it. A record in the log starts each.
    Epoch(u64)
}
id! {
    /// How many times a workspace has rolled back.
    Generation(u64)
}
id! {
    /// A step's place in its workspace's order, from 1. A step gets it when it commits, and clients know it by this.
    StepNumber(u64)
}
id! {
    /// An attempt's place in its workspace's order of launch. Workers know a step only by this. It differs from the
    /// step's [`StepNumber`] once one step has overtaken another.
    Ticket(u64)
}
id! {
    /// A plan on the workers. Never reused within a term, and a new term forgets all plans.
    PlanId(u64)
}
id! {
    /// A job for a task outside any step. Never reused within a term.
    ChoreId(u64)
}

id! {
    /// A request to trace some steps. Never reused within a term.
    TraceId(u64)
}

id! {
    /// The making of one new copy of a shard. Never reused.
    StreamId(u64)
}

/// One value of a variable: the step that wrote it, or the point at which it was loaded.
///
/// A ticket is used again after an abort, but never in the same epoch. So a version names one value
/// for good, and a shard that slept through epochs cannot mistake an aborted write for a committed one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    /// The epoch in which it was written or loaded.
    pub epoch: Epoch,
    /// The ticket of the step that wrote it. For a load, the highest that had committed.
    pub ticket: Ticket,
}

/// One attempt at a step. Every launch and transfer carries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StepKey {
    /// Whose step it is.
    pub workspace: WorkspaceId,
    /// The epoch that launched it.
    pub epoch: Epoch,
    /// Its place in the order of launch.
    pub ticket: Ticket,
}

impl StepKey {
    /// The version of whatever this attempt writes.
    pub fn version(self) -> Version {
        Version { epoch: self.epoch, ticket: self.ticket }
    }
}

/// One shard of one variable, within a workspace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId {
    /// The variable.
    pub variable: VariableId,
    /// The shard.
    pub index: u32,
}
