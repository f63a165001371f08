//! Connections break, and routes are cut in one direction or both. What was sent into a cut arrives when it
//! heals, unless its sender has given up by then.

use std::time::Duration;

use stepwise_shard::Shard;
use stepwise_worker::Task;

use super::machines::MOST_MACHINES;
use super::{Fault, Harm, Injection, Injury, names, running_machines};
use crate::random::Random;
use crate::world::{Node, Role, World};

pub const BREAK: Fault = Fault {
    name: "break connections",
    harm: Harm::Steps,
    strike: |world, random| {
        let (mut broken, mut length) = (Vec::new(), Duration::ZERO);
        for _ in 0..random.within(1..=4) {
            let Some(socket) = random.pick(&world.env.network.sockets()) else { break };
            let first = if random.chance(0.5) { Duration::ZERO } else { random.span(10, 5_000) };
            let second = random.span(1, 8_000);
            world.env.reset(socket, [first, second]);
            length = length.max(first).max(second);
            broken.push(socket);
        }
        let routes: Vec<_> = broken.iter().map(|&socket| world.env.network.route(socket)).collect();
        Some(Injection::passing(format!("{broken:?}"))?.causing(cuts(&routes)).lasting(length))
    },
};

pub const CUT: Fault = Fault {
    name: "cut the leader from a node",
    harm: Harm::Steps,
    strike: |world, random| {
        let leader = world.env.log.leader()?;
        let other = random.pick(&world.nodes(|_| true)).filter(|&other| other != leader)?;
        cut(&[leader], &[other], world, random)
    },
};

pub const CUT_WORKERS: Fault = Fault {
    name: "cut two machines apart",
    harm: Harm::Steps,
    strike: |world, random| {
        let mut machines = running_machines(world);
        let one = random.pick(&machines)?;
        machines.retain(|&other| other != one);
        cut(&[one], &[random.pick(&machines)?], world, random)
    },
};

/// It strikes the same machine for as long as that runs, so its outages add up.
pub const STALL_LINKS: Fault = Fault {
    name: "stall a machine's links to other machines",
    harm: Harm::Steps,
    strike: |world, random| {
        let machines = running_machines(world);
        let (&one, others) = machines.split_first()?;
        let others = if random.chance(0.7) { others } else { others.get(..1)? };
        let routes: Vec<_> = others.iter().flat_map(|&other| [(one, other), (other, one)]).collect();
        routes.iter().for_each(|&(from, to)| world.env.network.cut(from, to));
        let target = format!("{} <-> {}", world.env.name(one), names(others, world));
        until_mended(target, routes)
    },
};

/// It never heals.
pub const SLOW_LINK: Fault = Fault {
    name: "slow a link down",
    harm: Harm::Time,
    strike: |world, random| {
        let mut machines = running_machines(world);
        let one = random.pick(&machines).filter(|_| world.env.network.slow_link.is_none())?;
        machines.retain(|&other| other != one);
        let ends = [one, random.pick(&machines)?];
        world.env.network.slow_link = Some((ends, random.span(20, 100)));
        Injection::passing(names(&ends, world))
    },
};

pub const ISOLATE: Fault = Fault {
    name: "isolate a node",
    harm: Harm::Steps,
    strike: |world, random| {
        let mut others = world.nodes(|_| true);
        // A machine that joins meanwhile cannot reach it either.
        let later = (others.len()..others.len() + MOST_MACHINES).map(Node);
        let one = others.remove(random.within(0..=others.len() - 1));
        others.extend(later);
        cut(&[one], &others, world, random)
    },
};

/// The leader notices at once, and goes on to other epochs without it.
pub const STRAND: Fault = Fault {
    name: "strand a machine that has staged a write",
    harm: Harm::Steps,
    strike: |world, random| {
        let mut machines = running_machines(world);
        machines.retain(|&node| {
            let has_past = |task: &Task| task.shards().values().any(Shard::has_past);
            world.machine(node).is_some_and(|(machine, _)| machine.tasks().any(has_past))
        });
        let (machine, leader) = (random.pick(&machines)?, world.env.log.leader()?);
        for socket in world.env.network.sockets() {
            if world.env.network.route(socket) == (leader, machine) {
                world.env.reset(socket, [Duration::ZERO, random.span(1, 4_000)]);
            }
        }
        // The way to the leader stays open, so that the reset reaches it.
        world.env.network.cut(leader, machine);
        until_mended(world.env.name(machine), vec![(leader, machine)])
    },
};

/// If it heals before the leader gives the machine up, what arrives then may be of an epoch that has ended.
pub const DELAY_REPORTS: Fault = Fault {
    name: "hold back a machine's reports",
    harm: Harm::Steps,
    strike: |world, random| {
        let (machine, leader) = (random.pick(&running_machines(world))?, world.env.log.leader()?);
        world.env.network.cut(machine, leader);
        until_mended(world.env.name(machine), vec![(machine, leader)])
    },
};

/// Transfers wait with their senders, which drop those whose steps end meanwhile. Launches and pings still pass.
pub const CLOG: Fault = Fault {
    name: "fill the links to a machine",
    harm: Harm::Time,
    strike: |world, random| {
        let node = random.pick(&running_machines(world))?;
        let id = world.machine(node)?.0.id()?;
        let set_clogged = move |world: &mut World, is_clogged| {
            for node in world.nodes(|role| matches!(role, Role::Machine(_))) {
                world.machine(node).into_iter().for_each(|(it, _)| it.set_clogged(id, is_clogged));
            }
        };
        set_clogged(world, true);
        let injection = Injection::new(world.env.name(node), move |world| set_clogged(world, false))?;
        Some(injection.causing([Injury::Stall(node, None)]))
    },
};

pub const PARTITION: Fault = Fault {
    name: "partition",
    harm: Harm::Steps,
    strike: |world, random| {
        let (left, right): (Vec<_>, Vec<_>) =
            world.nodes(|_| true).into_iter().partition(|_| random.chance(0.5));
        cut(&left, &right, world, random)
    },
};

pub(super) fn cut(
    left: &[Node],
    right: &[Node],
    world: &mut World,
    random: &mut Random,
) -> Option<Injection> {
    let (arrow, rightward, leftward) =
        random.one_of([("->", true, false), ("<-", false, true), ("<->", true, true), ("<->", true, true)]);
    let mut routes = Vec::new();
    for (&one, &other) in left.iter().flat_map(|one| right.iter().map(move |other| (one, other))) {
        routes.extend(rightward.then_some((one, other)).into_iter().chain(leftward.then_some((other, one))));
    }
    routes.iter().for_each(|&(from, to)| world.env.network.cut(from, to));
    let known = world.nodes(|_| true);
    let right: Vec<_> = right.iter().copied().filter(|node| known.contains(node)).collect();
    let target = format!("{} {arrow} {}", names(left, world), names(&right, world));
    until_mended(target, routes)
}

fn until_mended(target: impl Into<String>, routes: Vec<(Node, Node)>) -> Option<Injection> {
    let injuries = cuts(&routes);
    Some(Injection::new(target, move |world| world.env.mend(&routes))?.causing(injuries))
}

fn cuts(routes: &[(Node, Node)]) -> Vec<Injury> {
    routes.iter().map(|&(from, to)| Injury::Cut(from, to)).collect()
}
