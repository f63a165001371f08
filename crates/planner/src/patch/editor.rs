//! Edits a plan's programs. Every receive keeps its position, so machines that are not edited need not know.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stepwise_graph::NodeId;
use stepwise_program::{
    Action, EdgeId, Instruction, MachineId, MachinePlan, Place, Program, ShardRef, Slot, TaskId,
};

pub(super) struct Editor<'a> {
    machines: &'a mut BTreeMap<MachineId, Arc<MachinePlan>>,
    edited: BTreeSet<Place>,
}

impl<'a> Editor<'a> {
    pub fn new(machines: &'a mut BTreeMap<MachineId, Arc<MachinePlan>>) -> Self {
        Self { machines, edited: BTreeSet::new() }
    }

    /// Gives the machines whose parts have changed.
    pub fn finish(mut self) -> BTreeSet<MachineId> {
        let edited = std::mem::take(&mut self.edited);
        let tasks = edited.iter().filter(|place| matches!(place, Place::Task(_)));
        tasks.for_each(|&task| close_gaps(self.program(task)));
        edited.into_iter().map(Place::machine).collect()
    }

    /// A place's program, which is empty if it had none. Its machine must be in the plan.
    pub fn program(&mut self, place: Place) -> &mut Program {
        self.edited.insert(place);
        let part = self.part(place.machine());
        match place {
            Place::Agent(_) => &mut part.agent,
            Place::Task(task) => part.tasks.entry(task.index).or_default(),
        }
    }

    fn part(&mut self, machine: MachineId) -> &mut MachinePlan {
        Arc::make_mut(self.machines.get_mut(&machine).expect("a machine is linked before it is given work"))
    }

    /// Takes a standby's work for some shards out of its program.
    ///
    /// What the task was sent for that work still arrives, and is ignored. Its senders therefore stay as they are.
    pub fn drop_standby_work(&mut self, task: TaskId, shards: &BTreeSet<ShardRef>) {
        if program_of(self.machines, task).is_some() {
            let program = self.program(Place::Task(task));
            let mut goes = standby_work(program.slots, |shard| shards.contains(&shard));
            program.instructions.retain(|instruction| !goes(instruction));
        }
    }

    /// Has a standby repeat a shard's write, if the step has one.
    pub fn repeat_write(&mut self, shard: ShardRef, home: TaskId, standby: TaskId) {
        let mut instructions = program_of(self.machines, home).into_iter().flat_map(|it| &it.instructions);
        let write = instructions.find(|it| matches!(it.action, Action::Write(to, _) if to == shard));
        let Some(mut write) = write.cloned() else { return };
        let needs = write.needs().collect();
        write.inputs = self.carry(needs, (home, standby), write.node, true);
        write.after = write.inputs.split_off(write.inputs.len() - write.after.len());
        self.push(Place::Task(standby), write);
    }

    /// Adds an instruction with new slots for its outputs, and gives those.
    pub fn push(&mut self, place: Place, instruction: Instruction) -> Vec<Slot> {
        let program = self.program(place);
        let outputs = new_slots(program, instruction.outputs.len());
        program.instructions.push(Instruction { outputs: outputs.clone(), ..instruction });
        outputs
    }

    /// Takes some slots' tensors from one task to another by way of their agents, and gives the slots in which they arrive.
    pub fn carry(
        &mut self,
        mut slots: Vec<Slot>,
        (from, to): (TaskId, TaskId),
        node: NodeId,
        is_mirrored: bool,
    ) -> Vec<Slot> {
        self.link(from.machine, to.machine);
        let mut path =
            vec![Place::Task(from), Place::Agent(from.machine), Place::Agent(to.machine), Place::Task(to)];
        path.dedup();
        for (&from, &to) in path.iter().zip(&path[1..]) {
            let receiver = self.program(to);
            let (position, outputs) = (receiver.receives(), new_slots(receiver, slots.len()));
            let inputs = std::mem::replace(&mut slots, outputs.clone());
            let bare = |action| Instruction { action, inputs: vec![], after: vec![], outputs: vec![], node };
            receiver.instructions.insert(position as usize, Instruction { outputs, ..bare(Action::Receive) });
            let edge = EdgeId(position);
            self.push(from, Instruction { inputs, ..bare(Action::Send { to, edge }) });
            if is_mirrored && matches!(from, Place::Agent(_)) {
                self.part(from.machine()).mirrored.push((to, edge));
            }
        }
        slots
    }

    /// Makes two machines peers. If the second is new to the plan, it gets its launches from the first.
    pub fn link(&mut self, from: MachineId, to: MachineId) {
        if from == to {
            return;
        }
        if !self.machines.contains_key(&to) {
            self.part(from).children.push(to);
            self.machines.insert(to, MachinePlan { parent: Some(from), ..MachinePlan::default() }.into());
        }
        for (machine, peer) in [(from, to), (to, from)] {
            self.edited.insert(Place::Agent(machine));
            let peers = &mut self.part(machine).peers;
            if let Err(position) = peers.binary_search(&peer) {
                peers.insert(position, peer);
            }
        }
    }
}

pub(super) fn program_of(machines: &BTreeMap<MachineId, Arc<MachinePlan>>, task: TaskId) -> Option<&Program> {
    machines.get(&task.machine)?.tasks.get(&task.index)
}

/// A test for each of a program's instructions in turn: whether it is for one of some shards of which the task is a standby, or depends
/// on one that is.
pub(super) fn standby_work(
    slots: u32,
    is_for: impl Fn(ShardRef) -> bool,
) -> impl FnMut(&Instruction) -> bool {
    let mut is_result = vec![false; slots as usize];
    move |it| {
        let found = it.action.shard().is_some_and(&is_for) || it.needs().any(|slot| is_result[slot.index()]);
        assert!(!found || !matches!(it.action, Action::Send { .. }), "nothing waits for a standby's results");
        it.outputs.iter().for_each(|slot| is_result[slot.index()] = found);
        found
    }
}

fn new_slots(program: &mut Program, count: usize) -> Vec<Slot> {
    let first = program.slots;
    program.slots += count as u32;
    (first..program.slots).map(Slot).collect()
}

/// Numbers the slots again, without those that nothing fills any more.
fn close_gaps(program: &mut Program) {
    let mut numbers = vec![Slot(0); std::mem::take(&mut program.slots) as usize];
    for Instruction { inputs, after, outputs, .. } in &mut program.instructions {
        for slot in outputs.iter() {
            numbers[slot.index()] = Slot(program.slots);
            program.slots += 1;
        }
        inputs.iter_mut().chain(after).chain(outputs).for_each(|slot| *slot = numbers[slot.index()]);
    }
}
