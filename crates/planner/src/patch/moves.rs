//! Moves single instructions out of a task's program, and carries their tensors to them and back.
//!
//! What reads or writes a shard goes to the shard's home, and arithmetic follows it. What is pinned goes to a task that its
//! constraint allows. Mostly the task's heir is that place already, and then nothing moves.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use stepwise_program::{Action, Instruction, Place, ShardRef, Slot, TaskId};

use super::editor::{Editor, program_of, standby_work};
use super::heirs::Heirs;
use super::{Change, holders_of};
use crate::Plan;
use crate::pins::Pins;
use crate::place::Anchor;

/// One task's instructions but for its receives and its work as a standby, each with the task whose program it joins.
pub(super) struct Move(Vec<(Instruction, TaskId)>);

/// The tasks from which anything has to move. `None` if some instruction has nowhere to go.
pub(super) fn choose(
    plan: &Plan,
    change: &Change,
    pins: &Pins,
    heirs: &Heirs,
) -> Option<BTreeMap<TaskId, Move>> {
    let mut chooser = Chooser { change, pins, heirs, substitutes: BTreeMap::new() };
    let strays = change.shards().filter(|&(_, old, new)| chooser.heir(old) != new);
    let mut tasks: BTreeSet<_> = strays.map(|(_, old, _)| old).collect();
    for &machine in heirs.keys().filter(|_| pins.name_tasks()) {
        tasks.extend(plan.machines[&machine].tasks.keys().map(|&index| TaskId { machine, index }));
    }
    let mut moves = BTreeMap::new();
    for task in tasks {
        let Some(program) = program_of(&plan.machines, task) else { continue };
        let mut is_standbys =
            standby_work(program.slots, |shard| *holders_of(change.old_homes, shard) != task);
        let rest = &program.instructions[program.receives() as usize..];
        let instructions: Vec<_> = rest.iter().filter(|it| !is_standbys(it)).cloned().collect();
        let targets = chooser.targets(task, &instructions, program.slots)?;
        let heir = chooser.heir(task);
        if targets.iter().any(|&target| target != heir) {
            let targets = targets.into_iter().map(|target| if target == heir { task } else { target });
            moves.insert(task, Move(instructions.into_iter().zip(targets).collect()));
        }
    }
    Some(moves)
}

struct Chooser<'a> {
    change: &'a Change<'a>,
    pins: &'a Pins<'a>,
    heirs: &'a Heirs,
    /// How many tasks' pinned work each task has been given.
    substitutes: BTreeMap<TaskId, u32>,
}

impl Chooser<'_> {
    /// The task that will run a task's program.
    fn heir(&self, task: TaskId) -> TaskId {
        self.heirs.get(&task.machine).map_or(task, |heir| TaskId { machine: heir.machine, ..task })
    }

    /// Where each of a task's instructions is to run.
    fn targets(&mut self, task: TaskId, instructions: &[Instruction], slots: u32) -> Option<Vec<TaskId>> {
        let (change, pins, heir) = (self.change, self.pins, self.heir(task));
        let shards: Vec<ShardRef> = instructions.iter().filter_map(|it| it.action.shard()).collect();
        let spec = |task| change.whole.task(Place::Task(task)).map(|task| &task.spec);
        let allow =
            |anchor, to| spec(task).zip(spec(to)).is_some_and(|(from, to)| pins.allow(anchor, from, to));
        let mut chosen = Vec::new();
        let mut target = |(instruction, beside): (&Instruction, Option<TaskId>)| {
            let (anchor, beside) = (pins.anchor(instruction.node), beside.unwrap_or(heir));
            if instruction.action.shard().is_some() || !can_move(&instruction.action) {
                return Some(beside);
            }
            if let Anchor::Variable(variable) = anchor {
                let own = shards.iter().filter(|shard| shard.variable == variable);
                let homes = own.map(|&shard| *holders_of(change.homes, shard));
                let target = homes.min_by_key(|&home| home != beside).unwrap_or(beside);
                return allow(anchor, target).then_some(target);
            }
            let first = if pins.is_shared(anchor) { heir } else { beside };
            if let Some(target) = [first, heir].iter().chain(&chosen).find(|&&it| allow(anchor, it)) {
                return Some(*target);
            }
            let memory_bytes = spec(task)?.memory_bytes;
            let tasks =
                change.cluster.tasks.iter().filter(|it| it.spec.memory_bytes >= memory_bytes).map(|it| it.id);
            let allowed = tasks.filter(|&it| !self.heirs.contains_key(&it.machine) && allow(anchor, it));
            let substitute = allowed.min_by_key(|task| self.substitutes.get(task).copied())?;
            *self.substitutes.entry(substitute).or_default() += 1;
            chosen.push(substitute);
            Some(substitute)
        };
        instructions.iter().zip(nearest_homes(change, instructions, slots)).map(&mut target).collect()
    }
}

/// For each instruction that can move, the home of a shard that it comes after, or else of one that it leads to.
fn nearest_homes(change: &Change, instructions: &[Instruction], slots: u32) -> Vec<Option<TaskId>> {
    let mut made_at = vec![None; slots as usize];
    let after_shard = |it: &Instruction| {
        let own = it.action.shard().map(|shard| *holders_of(change.homes, shard));
        let inherited = it.inputs.iter().find_map(|slot| made_at[slot.index()]);
        let home = own.or(inherited).filter(|_| can_move(&it.action));
        it.outputs.iter().for_each(|slot| made_at[slot.index()] = home);
        home
    };
    let mut homes: Vec<_> = instructions.iter().map(after_shard).collect();
    let mut used_at = vec![None; slots as usize];
    for (it, home) in instructions.iter().zip(&mut homes).rev().filter(|(it, _)| can_move(&it.action)) {
        *home = home.or_else(|| it.outputs.iter().find_map(|slot| used_at[slot.index()]));
        it.inputs.iter().for_each(|slot| used_at[slot.index()] = home.or(used_at[slot.index()]));
    }
    homes
}

/// Transfers and registers belong to their process, and so do the maps of routes.
fn can_move(action: &Action) -> bool {
    use Action::{Compute, Concat, Deal, Divide, DivideBy, Merge, Part, ReadUpload, SumOf, TreeSum};
    action.shard().is_some()
        || matches!(
            action,
            Compute(_)
                | Concat
                | Deal(_)
                | Divide { .. }
                | DivideBy
                | Action::InSlices(_)
                | Merge(_)
                | Part(..)
                | ReadUpload(_)
                | SumOf { .. }
                | TreeSum { .. }
        )
}

impl Move {
    /// Every program is first cut back to its receives, since instructions may move into one that others move out of.
    pub fn apply_all(moves: BTreeMap<TaskId, Self>, editor: &mut Editor) {
        for &task in moves.keys() {
            let program = editor.program(Place::Task(task));
            program.instructions.truncate(program.receives() as usize);
        }
        moves.into_iter().for_each(|(task, it)| it.apply(task, editor));
    }

    fn apply(self, task: TaskId, editor: &mut Editor) {
        // Both are by the slots of the old program. Those of its receives are where they were.
        let mut origins = FxHashMap::<Slot, (TaskId, Slot)>::default();
        let mut copies = FxHashMap::<(Slot, TaskId), Slot>::default();
        for (mut instruction, target) in self.0 {
            editor.link(task.machine, target.machine);
            for slot in instruction.inputs.iter_mut().chain(&mut instruction.after) {
                let (origin, original) = origins.get(slot).copied().unwrap_or((task, *slot));
                let carry = || editor.carry(vec![original], (origin, target), instruction.node, false)[0];
                *slot = if origin == target {
                    original
                } else {
                    *copies.entry((*slot, target)).or_insert_with(carry)
                };
            }
            let old_outputs = instruction.outputs.clone();
            let outputs = editor.push(Place::Task(target), instruction);
            origins.extend(old_outputs.into_iter().zip(outputs.into_iter().map(|slot| (target, slot))));
        }
    }
}
