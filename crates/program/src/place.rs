//! The machines and tasks that programs run on.

use serde::{Deserialize, Serialize};
use stepwise_graph::TaskKind;

stepwise_tensor::id! {
    /// A machine, and so its agent. It keeps its id when it restarts under the same name.
    MachineId(u32)
}

/// A task: one of its machine's numbered places, whichever process fills it just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    /// Its machine.
    pub machine: MachineId,
    /// Its position among the machine's tasks.
    pub index: u16,
}

/// A process that runs a program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Place {
    /// A machine's agent, which only moves and combines tensors.
    Agent(MachineId),
    /// A task.
    Task(TaskId),
}

impl Place {
    /// The machine that it is on.
    pub fn machine(self) -> MachineId {
        match self {
            Self::Agent(machine) | Self::Task(TaskId { machine, .. }) => machine,
        }
    }
}

/// What a task offers, as its agent was told.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskSpec {
    /// Unique in the cluster, such as `compute-17`. Constraints use it.
    pub name: String,
    /// What it is for.
    pub kind: TaskKind,
    /// Its speed beside an ordinary task's 1. A slower one really is held back to it.
    pub speed: f64,
    /// The most that its shards and a step's tensors may take.
    pub memory_bytes: u64,
    /// How much of that is on its disk, and so is only for shards.
    #[serde(default)]
    pub disk_bytes: u64,
}

impl TaskSpec {
    /// Shards that are elastic or on disk grow until a task's shards take this many hundredths of its memory.
    pub const SHARDS_PERCENT: u64 = 75;
    /// A task has on disk at most this many times its memory, since each row there leaves an entry in an index.
    pub const MOST_DISK_A_MEMORY: u64 = 16;

    /// What steps have of so many bytes that its shards leave.
    pub fn room_for_steps(&self, free_bytes: u64) -> u64 {
        match self.disk_bytes {
            0 => free_bytes,
            disk => {
                (self.memory_bytes.saturating_sub(disk) / 100 * (100 - Self::SHARDS_PERCENT)).min(free_bytes)
            }
        }
    }
}
