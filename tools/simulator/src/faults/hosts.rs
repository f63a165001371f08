//! Faults that are aimed at the hosts of parts with backups.

use std::collections::BTreeSet;

use stepwise_program::MachineId;

use super::{Fault, Harm, Injection, Injury, running_machines};
use crate::random::Random;
use crate::world::{Miscomputation, Node, World};

/// Mostly the other host of the part whose host was struck last, which wakes at that moment. So the part changes hands again and again.
pub const IN_TURN: Fault = Fault {
    name: "stop a part's hosts in turn",
    harm: Harm::Steps,
    strike: |world, random| {
        let last = world.env.last_stopped_host.filter(|_| random.chance(0.7));
        let (host, node) = last
            .and_then(|(host, _)| pick_host(Some(host), world, random))
            .or_else(|| pick_host(None, world, random))?;
        last.into_iter().for_each(|(_, node)| world.thaw(node));
        world.env.last_stopped_host = Some((host, node));
        if random.chance(0.15) {
            Injection::crash(vec![node], world, random)
        } else {
            Injection::freeze(node, world)
        }
    },
};

/// Other steps hold its memory, so a step that it fails is tried again alone.
pub const SHORTAGE: Fault = Fault {
    name: "refuse a host's runs memory",
    harm: Harm::Time,
    strike: |world, random| {
        let (_, node) = pick_host(None, world, random)?;
        let set_refusals = move |world: &mut World, runs| {
            world.machine(node).into_iter().for_each(|(machine, _)| machine.flaws.refusals_left = runs)
        };
        set_refusals(world, random.within(1..=3));
        let injection = Injection::new(world.env.name(node), move |world| set_refusals(world, 0))?;
        Some(injection.causing([Injury::Stall(node, None)]))
    },
};

/// Once in a seed, the second copy of a transfer has a wrong bit, and its receiver's reports are then late. The first stays right, so
/// that results can still be judged.
pub const MISCOMPUTE: Fault = Fault {
    name: "let two hosts disagree",
    harm: Harm::Steps,
    strike: |world, _| {
        (world.env.miscomputation == Miscomputation::None).then_some(())?;
        world.env.miscomputation = Miscomputation::Due;
        Injection::new("the next duplicate", |world| {
            if world.env.miscomputation == Miscomputation::Due {
                world.env.miscomputation = Miscomputation::None;
            }
        })
    },
};

/// A host of some part with backups, and more often of a post. If `beside` is given, that is the part's other host.
fn pick_host(beside: Option<MachineId>, world: &mut World, random: &mut Random) -> Option<(MachineId, Node)> {
    let wants_post = random.chance(0.7);
    let all =
        BTreeSet::from_iter(world.machines().flat_map(|it| it.agent.backups()).map(|it| (it.part, it.host)));
    let pairs = all.iter().flat_map(|&(part, host)| [(part, part.home(), host), (part, host, part.home())]);
    let mut pairs =
        Vec::from_iter(pairs.filter(|&(_, one, other)| one != other && beside.is_none_or(|it| it == other)));
    if wants_post && pairs.iter().any(|(part, ..)| part.is_post()) {
        pairs.retain(|(part, ..)| part.is_post());
    }
    let (_, host, _) = random.pick(&pairs)?;
    let node = running_machines(world)
        .into_iter()
        .find(|&node| world.machine(node).is_some_and(|it| it.0.id() == Some(host)))?;
    Some((host, node))
}
