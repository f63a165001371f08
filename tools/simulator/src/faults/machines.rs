//! Whole machines die, freeze, slow down, join and leave.

use std::time::Duration;

use stepwise_graph::TaskKind;

use super::{Fault, Harm, Injection, Injury, running, running_machines};
use crate::scenario::MachineSpec;
use crate::world::{Role, World};

pub(super) const MOST_MACHINES: usize = 8;

pub const CRASH: Fault = Fault {
    name: "crash a machine",
    harm: Harm::Steps,
    strike: |world, random| Injection::crash(vec![random.pick(&running_machines(world))?], world, random),
};

pub const FREEZE: Fault = Fault {
    name: "freeze a machine",
    harm: Harm::Steps,
    strike: |world, random| Injection::freeze(random.pick(&running_machines(world))?, world),
};

pub const SLOW: Fault = Fault {
    name: "slow a machine down",
    harm: Harm::Time,
    strike: |world, random| {
        let node = random.pick(&running_machines(world))?;
        let set_lag = move |world: &mut World, lag| {
            world.machine(node).into_iter().for_each(|(machine, _)| machine.set_lag(lag))
        };
        set_lag(world, random.span(20, 100));
        let injection = Injection::new(world.env.name(node), move |world| set_lag(world, Duration::ZERO))?;
        Some(injection.causing([Injury::Stall(node, None)]))
    },
};

pub const JOIN: Fault = Fault {
    name: "add a machine",
    harm: Harm::Time,
    strike: |world, random| {
        let count = world.nodes(|role| matches!(role, Role::Machine(_))).len();
        let spec = (count < MOST_MACHINES).then(|| MachineSpec::draw(count, random))?;
        let machine = world.add(Role::Machine(spec));
        Injection::passing(world.env.name(machine))
    },
};

/// As [`JOIN`], but each machine has one task, and most are for computing.
pub const REFILL: Fault = Fault {
    strike: |world, random| {
        let count = world.nodes(|role| matches!(role, Role::Machine(_))).len();
        let kind = if random.chance(0.2) { TaskKind::Parameter } else { TaskKind::Compute };
        let has_room = running_machines(world).len() < MOST_MACHINES + 2;
        let spec = has_room.then(|| MachineSpec::draw_alike(count, (kind, 1), random))?;
        let machine = world.add(Role::Machine(spec));
        Injection::passing(world.env.name(machine))
    },
    ..JOIN
};

/// The machine is given notice, and reboots when that is over. Never one of those that are always there to take its shards.
pub const PREEMPT: Fault = Fault {
    name: "preempt a machine",
    harm: Harm::Steps,
    strike: |world, random| {
        let first = &world.nodes(|role| matches!(role, Role::Machine(_)))[..world.steadfast];
        let node = random.pick(&running_machines(world)).filter(|machine| !first.contains(machine))?;
        world.machine(node).into_iter().for_each(|(machine, env)| machine.give_notice(env));
        let reboot = move |world: &mut World| {
            if world.env.is_running(node) {
                world.crash(node, false);
                world.start(node);
            }
        };
        let injection = Injection::new(world.env.name(node), reboot)?.causing([Injury::Death(node, None)]);
        // It dies only at the repair.
        Some(Injection { lag: Duration::from_millis(1), ..injection })
    },
};

/// Never the first, which can do everything by itself.
pub const LEAVE: Fault = Fault {
    name: "destroy a machine",
    harm: Harm::Steps,
    strike: |world, random| {
        let first = &world.nodes(|role| matches!(role, Role::Machine(_)))[..world.steadfast];
        let machine = random.pick(&running_machines(world)).filter(|machine| !first.contains(machine))?;
        let Injection { target, injuries, .. } = Injection::crash(vec![machine], world, random)?;
        Some(Injection::passing(target)?.causing(injuries).lasting(Duration::MAX))
    },
};

pub const BLACKOUT: Fault = Fault {
    name: "cut all power",
    harm: Harm::Steps,
    strike: |world, random| {
        Injection::crash(running(world, |role| !matches!(role, Role::Client(_))), world, random)
    },
};

/// Only at the end of a seed.
pub const RESTART_ALL: Fault = Fault {
    name: "restart every machine",
    harm: Harm::Steps,
    strike: |world, _| {
        let deaths = world.restart_machines().into_iter().map(|machine| Injury::Death(machine, None));
        Some(Injection::passing("the machines")?.causing(deaths))
    },
};
