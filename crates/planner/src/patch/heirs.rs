//! Chooses the machines that take over the parts of those that leave a plan.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stepwise_graph::TaskKind;
use stepwise_program::{MachineId, Place, Takeover, TaskId};

use super::Change;
use crate::pins::Pins;
use crate::{Plan, Task};

/// The heir of each machine that leaves.
pub(super) type Heirs = BTreeMap<MachineId, Heir>;

#[derive(Clone, Copy, Debug)]
pub(super) struct Heir {
    pub machine: MachineId,
    /// Whether it has a part of its own.
    is_busy: bool,
    /// How many steps at once it will have memory for.
    most_in_flight: u32,
}

/// A machine leaves if it is lost, and then it must have an heir. It also leaves if it has handed all its shards over, and is slow or
/// was there only for them, provided that one of their new homes can take its part.
pub(super) fn choose(plan: &Plan, change: &Change, pins: &Pins) -> Option<Heirs> {
    let mut successors = BTreeMap::<MachineId, BTreeMap<MachineId, usize>>::new();
    for (_, old, new) in change.shards().filter(|(_, old, new)| old.machine != new.machine) {
        *successors.entry(old.machine).or_default().entry(new.machine).or_default() += 1;
    }
    let homes: BTreeSet<_> = change.homes.iter().flatten().map(|task| task.machine).collect();
    let is_spent = |machine: &MachineId| {
        let mut tasks = plan.machines.get(machine).into_iter().flat_map(|part| part.tasks.keys());
        let is_for_shards = |&index: &u16| {
            let task = change.whole.task(Place::Task(TaskId { machine: *machine, index }));
            task.is_some_and(|task| task.spec.kind == TaskKind::Parameter)
        };
        plan.machines.contains_key(machine)
            && !homes.contains(machine)
            && !change.lost.contains(machine)
            && (change.costs.measure(*machine).is_late() || tasks.all(is_for_shards))
    };
    let spent: Vec<_> = successors.keys().copied().filter(is_spent).collect();
    let mut candidates = candidates(plan, change);
    candidates.retain(|machine| !spent.contains(machine));
    let mut heirs = Heirs::new();
    for &left in change.lost.iter().chain(&spent) {
        let (is_lost, shards) = (change.lost.contains(&left), successors.remove(&left).unwrap_or_default());
        let mut preferred: Vec<_> = shards.keys().copied().filter(|it| candidates.contains(it)).collect();
        preferred.sort_by_key(|machine| Reverse(shards[machine]));
        let machines = preferred.iter().chain(candidates.iter().filter(|_| is_lost));
        let mut like = machines.filter_map(|&it| Heir::new(it, left, plan, change, shards.contains_key(&it)));
        let is_allowed = |heir: &Heir| !pins.name_tasks() || heir.meets_pins(left, plan, change, pins);
        match like.clone().find(is_allowed).or_else(|| like.next()) {
            Some(heir) => {
                candidates.retain(|&machine| machine != heir.machine);
                heirs.insert(left, heir);
            }
            None if is_lost => return None,
            None => {}
        }
    }
    Some(heirs)
}

/// The machines that could be heirs. Idle ones come first, and those that hold shards, pass launches on or are already heirs last.
fn candidates(plan: &Plan, change: &Change) -> Vec<MachineId> {
    let copies = change.homes.iter().chain(change.standbys.iter().flatten()).flatten();
    let holders: BTreeSet<_> = copies.map(|task| task.machine).collect();
    // Links to a machine that has just been lost say nothing of their other ends.
    let cuts = change.cluster.cuts.iter().map(|&(one, other)| [one, other]);
    let cut: BTreeSet<_> =
        cuts.filter(|ends| !ends.iter().any(|end| change.lost.contains(end))).flatten().collect();
    let is_sound = |machine: MachineId| !change.lost.contains(&machine) && !cut.contains(&machine);
    let machines = change.cluster.tasks.chunk_by(|a, b| a.id.machine == b.id.machine);
    let mut firsts: Vec<_> = machines.map(|tasks| &tasks[0]).filter(|it| is_sound(it.id.machine)).collect();
    firsts.sort_by_cached_key(|task| {
        let part = plan.machines.get(&task.id.machine);
        let work = part.map(|part| (!part.children.is_empty(), part.agent.instructions.len()));
        (
            holders.contains(&task.id.machine),
            work,
            task.load.to_bits(),
            change.costs.unsteadiness(task.id.machine).to_bits(),
        )
    });
    firsts.into_iter().map(|task| task.id.machine).collect()
}

impl Heir {
    /// `None` unless the machine has a task like each of the other's, under the same index. If it has been given the other's shards
    /// it may be slower, or a spare.
    fn new(
        machine: MachineId,
        left: MachineId,
        plan: &Plan,
        change: &Change,
        has_shards: bool,
    ) -> Option<Self> {
        let (own, mut most_in_flight) = (plan.machines.get(&machine), f64::from(plan.model.most_in_flight()));
        let free_bytes = |task: &Task| task.spec.memory_bytes.saturating_sub(task.used_bytes) as f64;
        for &index in plan.machines[&left].tasks.keys() {
            let (old, new) = namesakes(change, (left, machine), index)?;
            let is_worse =
                new.spare || new.spec.speed < old.spec.speed || change.costs.measure(machine).is_late();
            if new.spec.kind != old.spec.kind || is_worse && !has_shards {
                return None;
            }
            // All that is known of a step's need on a task is that the plan's steps in flight had room there.
            let has_own = own.is_some_and(|own| own.tasks.contains_key(&index));
            let needed_bytes = free_bytes(old) + if has_own { free_bytes(new) } else { 0.0 };
            let steps = f64::from(plan.model.most_in_flight()) * free_bytes(new) / needed_bytes.max(1.0);
            most_in_flight = most_in_flight.min(steps);
        }
        (most_in_flight >= 1.0).then_some(Self {
            machine,
            is_busy: own.is_some(),
            most_in_flight: most_in_flight as u32,
        })
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    /// Whether the constraints allow it all of the other machine's instructions.
    fn meets_pins(&self, left: MachineId, plan: &Plan, change: &Change, pins: &Pins) -> bool {
        plan.machines[&left].tasks.iter().all(|(&index, program)| {
            namesakes(change, (left, self.machine), index).is_some_and(|(old, new)| {
                program.instructions.iter().all(|it| pins.allow(pins.anchor(it.node), &old.spec, &new.spec))
            })
        })
    }

    pub fn take_over(self, left: MachineId, plan: &mut Plan) -> Takeover {
        let takeover = Takeover::new(left, self.machine, &plan.machines);
        let parent = plan.machines.get(&self.machine).and_then(|own| own.parent);
        hand_over(takeover, plan.machines[&left].peers.iter().copied().chain(parent).collect(), plan);
        plan.root = takeover.successor(plan.root);
        for (task, _) in &mut plan.forecast.utilization {
            task.machine = takeover.successor(task.machine);
        }
        Arc::make_mut(&mut plan.model).follow(takeover, self.most_in_flight);
        takeover
    }
}

/// Merges the two parts, and readdresses those of the `others` that mention either.
pub(super) fn hand_over(takeover: Takeover, others: BTreeSet<MachineId>, plan: &mut Plan) {
    let mut lost = Arc::unwrap_or_clone(plan.machines.remove(&takeover.lost).expect("it was in the plan"));
    let mut own = Arc::unwrap_or_clone(plan.machines.remove(&takeover.heir).unwrap_or_default());
    for machine in others {
        plan.machines.entry(machine).and_modify(|part| takeover.readdress(Arc::make_mut(part)));
    }
    takeover.readdress(&mut lost);
    takeover.readdress(&mut own);
    takeover.merge(&mut own, lost);
    plan.machines.insert(takeover.heir, own.into());
}

/// The tasks with one index on a machine that leaves and on its heir.
fn namesakes<'a>(
    change: &Change<'a>,
    (left, heir): (MachineId, MachineId),
    index: u16,
) -> Option<(&'a Task, &'a Task)> {
    let place = |machine| Place::Task(TaskId { machine, index });
    change.whole.task(place(left)).zip(change.cluster.task(place(heir)))
}
