//! What the planner knows of the machines.

use std::collections::BTreeMap;

use stepwise_program::{MachineId, Place, TaskId, TaskSpec};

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

impl Task {
    /// The memory that shards leave.
    pub fn free_bytes(&self) -> u64 {
        self.spec.memory_bytes.saturating_sub(self.used_bytes)
    }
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
