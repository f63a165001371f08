//! Moves a lost machine's part of a plan to another machine, and leaves the rest of the plan as it is.
//!
//! The *heir* appends the lost machine's programs to its own. Every other machine only has to readdress what it sent to the
//! lost one, which it can do for itself, so the leader sends programs to nobody but the heir.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Action, EdgeId, MachineId, MachinePlan, Place, Program, Register, Repeats, Slot, TaskId};

/// One machine's taking over of another's part.
///
/// The heir also passes launches on to the lost machine's children. It takes that machine's place in the launch tree, unless it is
/// above it already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    /// The machine that leaves the plan.
    pub lost: MachineId,
    /// The machine that does its work from now on.
    pub heir: MachineId,
    /// The position of the lost agent's first receive in the program of the heir's agent.
    first_receive: u32,
    /// Whether the lost machine's launches came by way of the heir.
    is_heir_above: bool,
}

impl Takeover {
    /// `machines` are the plan's parts so far. The heir need not have one.
    pub fn new(lost: MachineId, heir: MachineId, machines: &BTreeMap<MachineId, Arc<MachinePlan>>) -> Self {
        let mut above = std::iter::successors(Some(lost), |machine| machines[machine].parent);
        let first_receive = machines.get(&heir).map_or(0, |part| part.agent.receives());
        Self { lost, heir, first_receive, is_heir_above: above.any(|machine| machine == heir) }
    }

    /// The machine that has the part which `machine` had.
    pub fn successor(self, machine: MachineId) -> MachineId {
        if machine == self.lost { self.heir } else { machine }
    }

    /// The place that has the program which `place` had. Each task's goes to the heir's task with the same index.
    pub fn successor_of(self, place: Place) -> Place {
        match place {
            Place::Agent(machine) => Place::Agent(self.successor(machine)),
            Place::Task(task) => Place::Task(TaskId { machine: self.successor(task.machine), ..task }),
        }
    }

    /// Changes the part of any machine to suit. The heir's and the lost machine's then go to [`Self::merge`].
    ///
    /// The plan is left with no backups, since their guests would no longer be copies.
    pub fn readdress(self, part: &mut MachinePlan) {
        part.repeats = Repeats::default();
        agents_sends(part).for_each(|(to, edge)| self.readdress_send(to, edge));
        part.parent = part.parent.map(|parent| self.successor(parent));
        let displaced = if self.is_heir_above { self.lost } else { self.heir };
        part.children.retain(|&child| child != displaced);
        part.children.iter_mut().for_each(|child| *child = self.successor(*child));
        part.peers.iter_mut().for_each(|peer| *peer = self.successor(*peer));
        part.peers.sort_unstable();
        part.peers.dedup();
        if let Some(bytes) = part.sent_bytes.remove(&self.lost) {
            *part.sent_bytes.entry(self.heir).or_default() += bytes;
        }
    }

    fn readdress_send(self, to: &mut Place, edge: &mut EdgeId) {
        if *to == Place::Agent(self.lost) {
            *to = Place::Agent(self.heir);
            edge.0 += self.first_receive;
        }
    }

    /// Adds the lost machine's part to the heir's. Both have been readdressed.
    pub fn merge(self, heirs: &mut MachinePlan, mut lost: MachinePlan) {
        for (to, edge) in agents_sends(&mut lost) {
            if let Place::Task(task) = *to {
                *to = self.successor_of(*to);
                edge.0 += heirs.tasks.get(&task.index).map_or(0, Program::receives);
            }
        }
        lost.tasks.values_mut().flat_map(sends).for_each(|(to, edge)| self.readdress_send(to, edge));
        append(&mut heirs.agent, lost.agent);
        for (index, program) in lost.tasks {
            append(heirs.tasks.entry(index).or_default(), program);
        }
        heirs.parent = if self.is_heir_above { heirs.parent } else { lost.parent };
        heirs.children.extend(lost.children);
        heirs.mirrored.extend(lost.mirrored);
        heirs.riders.extend(lost.riders);
        heirs.trailing.extend(lost.trailing);
        heirs.departures.extend(lost.departures);
        heirs.peers.extend(lost.peers);
        heirs.peers.retain(|&peer| peer != self.heir);
        heirs.peers.sort_unstable();
        heirs.peers.dedup();
        for (peer, bytes) in lost.sent_bytes {
            *heirs.sent_bytes.entry(peer).or_default() += bytes;
        }
        heirs.sent_bytes.remove(&self.heir);
    }
}

impl MachinePlan {
    /// Readdresses what a guest's agent and tasks send each other, to those of its host. Doing so again changes nothing.
    pub fn moved(&mut self, part: MachineId, host: MachineId) -> &mut Self {
        for (to, _) in agents_sends(self) {
            match to {
                Place::Task(task) => task.machine = host,
                Place::Agent(other) => assert_ne!(*other, part, "a guest has taken over no other part"),
            }
        }
        self.tasks.values_mut().flat_map(sends).for_each(|(to, _)| *to = Place::Agent(host));
        self
    }
}

/// Every mention of one of the agent's sends.
fn agents_sends(part: &mut MachinePlan) -> impl Iterator<Item = (&mut Place, &mut EdgeId)> {
    let listed = part.mirrored.iter_mut().chain(&mut part.trailing).map(|(to, edge)| (to, edge));
    let listed = listed.chain(part.departures.iter_mut().map(|(to, edge, _)| (to, edge)));
    sends(&mut part.agent).chain(listed).chain(part.riders.iter_mut().map(|(to, edge, _)| (to, edge)))
}

fn sends(program: &mut Program) -> impl Iterator<Item = (&mut Place, &mut EdgeId)> {
    program.instructions.iter_mut().filter_map(|instruction| match &mut instruction.action {
        Action::Send { to, edge } => Some((to, edge)),
        _ => None,
    })
}

fn registers(program: &mut Program) -> impl Iterator<Item = &mut Register> {
    program.instructions.iter_mut().filter_map(|instruction| match &mut instruction.action {
        Action::Keep(register) | Action::Recall { register, .. } | Action::Preview { register, .. } => {
            Some(register)
        }
        _ => None,
    })
}

/// The program's own receives keep their positions, and the other's follow them. The other's slots and registers get new numbers.
fn append(program: &mut Program, mut other: Program) {
    let first_register = registers(program).map(|register| register.0 + 1).max().unwrap_or(0);
    registers(&mut other).for_each(|register| register.0 += first_register);
    for instruction in &mut other.instructions {
        let slots =
            instruction.inputs.iter_mut().chain(&mut instruction.after).chain(&mut instruction.outputs);
        slots.for_each(|slot| *slot = Slot(slot.0 + program.slots));
    }
    let (end_of_receives, others_rest) = (program.receives() as usize, other.receives() as usize);
    program.instructions.extend(other.instructions.drain(others_rest..));
    program.instructions.splice(end_of_receives..end_of_receives, other.instructions);
    program.slots += other.slots;
}
