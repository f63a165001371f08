//! Single tasks die or freeze, while their agent and their neighbours carry on.

use stepwise_graph::TaskKind;
use stepwise_shard::DiskFault;

use super::{Fault, Harm, Injection, Injury, running_machines};
use crate::random::Random;
use crate::world::{Node, World};

pub const CRASH_COMPUTE: Fault = Fault {
    name: "crash a compute task",
    harm: Harm::Time,
    strike: |world, random| crash(TaskKind::Compute, world, random),
};

pub const CRASH_PARAMETER: Fault = Fault {
    name: "crash a parameter task",
    harm: Harm::Steps,
    strike: |world, random| crash(TaskKind::Parameter, world, random),
};

pub const FREEZE: Fault = Fault {
    name: "freeze a task",
    harm: Harm::Steps,
    strike: |world, random| {
        let (node, index, name) =
            choose(random.one_of([TaskKind::Compute, TaskKind::Parameter]), world, random)?;
        let set_frozen = move |world: &mut World, frozen| {
            world
                .machine(node)
                .into_iter()
                .for_each(|(machine, env)| machine.set_task_frozen(index, frozen, env))
        };
        set_frozen(world, true);
        Some(
            Injection::new(name, move |world| set_frozen(world, false))?
                .causing([Injury::Stall(node, Some(index))]),
        )
    },
};

/// The task finds out if it reads a row meanwhile. Otherwise the repair restarts it, since it may not find out until much later.
pub const SPOIL_DISK: Fault = Fault {
    name: "spoil a task's disk",
    harm: Harm::Steps,
    strike: |world, random| {
        let (node, index, name) = choose(TaskKind::Parameter, world, random)?;
        let fault = random.one_of([DiskFault::Unreadable, DiskFault::FlipsBits, DiskFault::DropsWrites]);
        world.machine(node)?.0.disk_of(index).set_fault(Some(fault));
        let restart = move |world: &mut World| {
            world.machine(node).into_iter().for_each(|(machine, env)| machine.kill_task(index, env))
        };
        Some(Injection::new(name, restart)?.causing([Injury::Death(node, Some(index))]))
    },
};

/// Steps that write there fail with the cause meanwhile, and no shard can be put there.
pub const FILL_DISK: Fault = Fault {
    name: "fill a task's disk",
    harm: Harm::Time,
    strike: |world, random| hinder_disk(DiskFault::Full, world, random),
};

/// The task is stuck from when it first waits for it.
pub const STALL_DISK: Fault = Fault {
    name: "stall a task's disk",
    harm: Harm::Steps,
    strike: |world, random| hinder_disk(DiskFault::Stalled, world, random),
};

fn hinder_disk(fault: DiskFault, world: &mut World, random: &mut Random) -> Option<Injection> {
    let (node, index, name) = choose(TaskKind::Parameter, world, random)?;
    let disk = Some(world.machine(node)?.0.disk_of(index)).filter(|disk| disk.fault().is_none())?;
    disk.set_fault(Some(fault));
    let heal = move |world: &mut World| {
        disk.set_fault(disk.fault().filter(|&now| now != fault));
        if fault == DiskFault::Stalled {
            world
                .machine(node)
                .into_iter()
                .for_each(|(machine, env)| machine.set_task_frozen(index, false, env))
        }
    };
    Some(Injection::new(name, heal)?.causing([Injury::Stall(node, Some(index))]))
}

/// It never heals: the leader has to find the steps that are to blame, and fail them.
pub const POISON: Fault = Fault {
    name: "let some feeds kill",
    harm: Harm::Time,
    strike: |world, _| {
        Injection::passing("compute tasks").filter(|_| !std::mem::replace(&mut world.env.is_poisoned, true))
    },
};

fn crash(kind: TaskKind, world: &mut World, random: &mut Random) -> Option<Injection> {
    let (node, index, name) = choose(kind, world, random)?;
    let (machine, env) = world.machine(node)?;
    machine.kill_task(index, env);
    Some(Injection::passing(name)?.causing([Injury::Death(node, Some(index))]))
}

fn choose(kind: TaskKind, world: &mut World, random: &mut Random) -> Option<(Node, usize, String)> {
    let mut tasks = Vec::new();
    for node in running_machines(world) {
        let specs = world.machine(node)?.0.introduction().tasks.iter().enumerate();
        tasks.extend(
            specs.filter(|(_, spec)| spec.kind == kind).map(|(at, spec)| (node, at, spec.name.clone())),
        );
    }
    random.pick(&tasks)
}
