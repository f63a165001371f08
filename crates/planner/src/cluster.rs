//! What the planner knows of the machines.

use std::collections::BTreeMap;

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
}

/// A task that a plan may use.
#[derive(Clone, Debug, PartialEq)]
pub struct Task {
    /// Its id.
    pub id: TaskId,
    /// What it offers.
    pub spec: TaskSpec,
    /// Memory that shards already take, in every workspace.
    pub used_bytes: u64,
    /// The share of its time that other plans already take.
    pub load: f64,
    /// Whether it is held in reserve, to be used only when a pin names it or nothing else will do.
    pub spare: bool,
}

/// The healthy part of a cluster.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Cluster {
    /// Its tasks, in order of id.
    pub tasks: Vec<Task>,
    /// Pairs of machines that cannot reach each other. A plan sends nothing directly between them.
    pub cuts: Vec<(MachineId, MachineId)>,
    /// The zone of each machine that has one. A shard's copies go to different zones where they can.
    pub zones: BTreeMap<MachineId, String>,
}

impl Cluster {
    pub(crate) fn position(&self, id: TaskId) -> Option<usize> {
        self.tasks.binary_search_by_key(&id, |task| task.id).ok()
    }

    pub(crate) fn task(&self, place: Place) -> Option<&Task> {
        let Place::Task(id) = place else { return None };
        self.position(id).map(|position| &self.tasks[position])
    }
}
