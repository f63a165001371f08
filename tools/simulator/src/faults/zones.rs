//! All the machines of one zone die together, or are cut off together.

use super::network::cut;
use super::{Fault, Harm, Injection};
use crate::random::Random;
use crate::world::{Node, Role, World};

pub const CRASH: Fault = Fault {
    name: "crash a zone",
    harm: Harm::Steps,
    strike: |world, random| Injection::crash(draw_zone(world, random)?, world, random),
};

/// With three masters or more, the leader may be in the zone.
pub const CUT_OFF: Fault = Fault {
    name: "cut a zone off",
    harm: Harm::Steps,
    strike: |world, random| {
        let mut zone = draw_zone(world, random)?;
        zone.extend(
            world.env.log.leader().filter(|_| world.env.log.masters().len() >= 3 && random.chance(0.3)),
        );
        let mut others = world.nodes(|_| true);
        others.retain(|node| !zone.contains(node));
        cut(&zone, &others, world, random)
    },
};

/// The machines of one zone. It gives none while a shard has all its copies in that zone, as it may after the last fault.
/// `checks::copies` requires that no shard stays so.
fn draw_zone(world: &World, random: &mut Random) -> Option<Vec<Node>> {
    let zone = random.pick(&Vec::from_iter(world.machines().map(|it| it.introduction().zone.clone())))?;
    let machines = world.nodes(|role| matches!(role, Role::Machine(spec) if spec.zone == zone));
    let is_elsewhere = |name: &str| machines.iter().all(|&node| world.env.name(node) != name);
    let mut shards = world.env.log.ledger().copies();
    shards.all(|copies| copies.holders.iter().any(|(name, _)| is_elsewhere(name))).then_some(machines)
}
