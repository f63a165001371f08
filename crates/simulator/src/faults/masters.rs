//! Masters die, freeze, lose elections, lose their quorum and lose their log.

use super::{Blow, Fault, Harm};

pub const CRASH: Fault = Fault {
    name: "crash the leader",
    harm: Harm::Time,
    strike: |world, random| Blow::crash(vec![world.env.log.leader()?], world, random),
};

pub const FREEZE: Fault = Fault {
    name: "freeze the leader",
    harm: Harm::Time,
    strike: |world, _| Blow::freeze(world.env.log.leader()?, world),
};

/// For a while there are two that think they lead, and that agents and clients can reach.
pub const DEPOSE: Fault = Fault {
    name: "depose the leader",
    harm: Harm::Steps,
    strike: |world, _| {
        let leader = world.env.log.leader()?;
        world.env.elect();
        Blow::passing(world.env.name(leader))
    },
};

pub const LOSE_QUORUM: Fault = Fault {
    name: "crash the followers",
    harm: Harm::Time,
    strike: |world, random| {
        let (mut followers, leader) = (world.env.log.masters(), world.env.log.leader()?);
        followers.retain(|&master| master != leader);
        Blow::crash(followers, world, random)
    },
};

pub const LOSE_LOG: Fault = Fault {
    name: "wipe every master",
    harm: Harm::Log,
    strike: |world, random| {
        let blow = Blow::crash(world.env.log.masters(), world, random);
        world.env.log.wipe();
        blow
    },
};
