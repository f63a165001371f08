//! Patches a plan around lost machines, by handing each one's part to a like machine.
//!
//! Nothing is placed or lowered. Only the lost machines' parts and their peers' are touched, so the time follows the loss.

use std::collections::BTreeSet;
use std::sync::Arc;

use stepwise_graph::Step;
use stepwise_program::{Homes, MachineId, Place, Takeover, TaskId};

use crate::{Cluster, Costs, Plan, Task};

/// Who is to take over from each lost machine.
#[derive(Debug)]
pub struct Patch {
    heirs: Vec<Heir>,
}

#[derive(Clone, Copy, Debug)]
struct Heir {
    machine: MachineId,
    lost: MachineId,
    /// Whether it has a part of its own.
    is_busy: bool,
    /// How many steps at once it will have memory for.
    most_in_flight: u32,
}

impl Patch {
    /// Finds heirs among the machines of `cluster`. `whole` is the cluster with the lost machines still in it.
    ///
    /// Gives `None` if a lost machine held one of the step's shards, if an operation asks for tasks by name, or if some lost
    /// machine has no like one left.
    pub fn find(
        (step, plan, homes): (&Step, &Plan, &[Homes]),
        lost: &BTreeSet<MachineId>,
        (cluster, whole): (&Cluster, &Cluster),
        costs: &Costs,
    ) -> Option<Self> {
        let copies = homes.iter().chain(plan.standbys.iter().flatten()).flatten();
        let holders: BTreeSet<_> = copies.map(|task| task.machine).collect();
        let names_tasks = step.graph.nodes().iter().any(|node| !node.constraint.tasks.is_empty());
        if names_tasks || !holders.is_disjoint(lost) {
            return None;
        }
        let is_sound = |machine: MachineId| {
            !holders.contains(&machine)
                && !lost.contains(&machine)
                && costs.lag(machine) == 0.0
                && cluster.cuts.iter().all(|&(one, other)| one != machine && other != machine)
                && plan.machines.get(&machine).is_none_or(|part| part.children.is_empty())
        };
        let mut candidates: Vec<&[Task]> =
            cluster.tasks.chunk_by(|a, b| a.id.machine == b.id.machine).collect();
        candidates.retain(|tasks| is_sound(tasks[0].id.machine));
        // Idle machines come first, and those that are already heirs last.
        let work = |machine| plan.machines.get(&machine).map(|part| part.agent.instructions.len());
        candidates.sort_by_key(|tasks| (work(tasks[0].id.machine), tasks[0].load.to_bits()));
        let mut heirs = Vec::new();
        for &lost in lost {
            let inherit = |(at, tasks): (usize, &&[Task])| {
                Some((at, Heir::new(tasks[0].id.machine, lost, plan, (cluster, whole))?))
            };
            let (at, heir) = candidates.iter().enumerate().find_map(inherit)?;
            candidates.remove(at);
            heirs.push(heir);
        }
        Some(Self { heirs })
    }

    /// Whether some heir will have the work of two machines.
    pub fn is_unbalanced(&self) -> bool {
        self.heirs.iter().any(|heir| heir.is_busy)
    }

    /// Changes the plan that it was found for. Gives the takeovers, by which the other machines can change their parts alike.
    pub fn apply(self, plan: &mut Plan) -> Vec<Takeover> {
        self.heirs.into_iter().map(|heir| heir.take_over(plan)).collect()
    }
}

impl Heir {
    /// `None` unless the machine has a task like each of the lost one's, under the same index.
    fn new(
        machine: MachineId,
        lost: MachineId,
        plan: &Plan,
        (cluster, whole): (&Cluster, &Cluster),
    ) -> Option<Self> {
        let (own, mut most_in_flight) = (plan.machines.get(&machine), f64::from(plan.model.most_in_flight()));
        let free_bytes = |task: &Task| task.spec.memory_bytes.saturating_sub(task.used_bytes) as f64;
        for &index in plan.machines[&lost].tasks.keys() {
            let old = whole.task(Place::Task(TaskId { machine: lost, index }))?;
            let new = cluster.task(Place::Task(TaskId { machine, index }))?;
            if new.spare || new.spec.kind != old.spec.kind || new.spec.speed < old.spec.speed {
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
            lost,
            is_busy: own.is_some(),
            most_in_flight: most_in_flight as u32,
        })
    }

    fn take_over(self, plan: &mut Plan) -> Takeover {
        let mut lost = plan.machines.remove(&self.lost).expect("it was in the plan");
        let mut own = plan.machines.remove(&self.machine).unwrap_or_default();
        let takeover = Takeover::new(self.lost, self.machine, &own);
        for machine in BTreeSet::from_iter(lost.peers.iter().copied().chain(own.parent)) {
            plan.machines.entry(machine).and_modify(|part| takeover.readdress(part));
        }
        takeover.readdress(&mut lost);
        takeover.readdress(&mut own);
        takeover.merge(&mut own, lost);
        plan.machines.insert(self.machine, own);
        plan.root = takeover.successor(plan.root);
        for (task, _) in &mut plan.forecast.utilization {
            task.machine = takeover.successor(task.machine);
        }
        Arc::make_mut(&mut plan.model).follow(takeover, self.most_in_flight);
        takeover
    }
}
