//! The parts of a plan that leave the leader.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Backup, Departure, EdgeId, MachineId, Place, Program, Seat, TaskId};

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
    /// When each of the agent's sends to other machines is due, if the plan's tensors may have to queue for its links.
    #[serde(default)]
    pub departures: Vec<(Place, EdgeId, Departure)>,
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

/// What a machine must know of its plan's backups. It is empty if there are none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Repeats {
    /// All of the plan's. Several of one part are woken in this order.
    pub backups: Vec<Backup>,
    /// All the machines whose word of having staged a step nobody waits for. Each has a backup or an empty part, and no children.
    ///
    /// Rule: every instruction of such a part, and of a post, must have run, on one of its hosts, before the other machines can stage the step.
    pub excused: BTreeSet<MachineId>,
    /// For each receive of the agent's program, the part that sends it.
    pub senders: Vec<MachineId>,
    /// The parts that this machine is a backup of. Each task's program runs on this machine's task of the same index. Of a guest's
    /// own `repeats`, only `senders` counts.
    pub guests: BTreeMap<MachineId, MachinePlan>,
}

impl Repeats {
    /// The backups of one part.
    pub fn backups_of(&self, part: MachineId) -> impl Iterator<Item = Backup> {
        self.backups.iter().copied().filter(move |backup| backup.part == part)
    }

    /// The seat of each backup on its host.
    pub fn seats(&self) -> impl Iterator<Item = (Backup, Seat)> {
        let mut guests = BTreeMap::<MachineId, u8>::new();
        self.backups.iter().map(move |&backup| {
            let count = guests.entry(backup.host).or_default();
            *count = count.checked_add(1).expect("a machine has few guests");
            (backup, Seat(*count))
        })
    }

    /// All of it but the instructions.
    fn outline(&self) -> Self {
        Self {
            backups: self.backups.clone(),
            excused: self.excused.clone(),
            senders: Vec::new(),
            guests: self.guests.iter().map(|(&part, guest)| (part, guest.outline())).collect(),
        }
    }
}
