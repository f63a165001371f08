//! The parts of a plan that leave the leader.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{EdgeId, MachineId, Place, Program, Repeats, TaskId};

/// The task that holds each of a variable's shards.
pub type Homes = Vec<TaskId>;

/// For each of a variable's shards, the tasks that keep further copies of it.
pub type Standbys = Vec<Vec<TaskId>>;

/// One machine's part of a plan.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MachinePlan {
    /// The machine that passes launches to this one and hears when it has staged. The root has none.
    pub parent: Option<MachineId>,
    /// The machines whose parent this is.
    pub children: Vec<MachineId>,
    /// Every machine that this one sends to or hears from, the parent and children among them.
    pub peers: Vec<MachineId>,
    /// The predicted bytes that it sends each of them in a step.
    pub sent_bytes: BTreeMap<MachineId, u64>,
    /// The agent's sends that can wait for another to the same place, while at least so many earlier steps are running.
    pub riders: Vec<(Place, EdgeId, u32)>,
    /// The agent's sends that are for standbys, and so can let others go first.
    pub mirrored: Vec<(Place, EdgeId)>,
    /// The agent's sends that only shards wait for, in a plan whose next step does not wait for those.
    #[serde(default)]
    pub trailing: Vec<(Place, EdgeId)>,
    /// The agent's program.
    pub agent: Program,
    /// The program of each task that has one, by its index.
    pub tasks: BTreeMap<u16, Program>,
    /// The plan's backups.
    #[serde(default)]
    pub repeats: Repeats,
}

impl MachinePlan {
    /// All of it but the instructions.
    pub fn outline(&self) -> Self {
        Self {
            parent: self.parent,
            children: self.children.clone(),
            peers: self.peers.clone(),
            tasks: self.tasks.keys().map(|&index| (index, Program::default())).collect(),
            repeats: self.repeats.outline(),
            ..Self::default()
        }
    }
}
