//! Masters die, freeze, lose elections, lose their quorum and lose their log or its end.

use super::{Fault, Harm, Injection, Injury};
use crate::world::{LONGEST_DEPOSITION, Role};

pub const CRASH: Fault = Fault {
    name: "crash the leader",
    harm: Harm::Time,
    strike: |world, random| Injection::crash(vec![world.env.log.leader()?], world, random),
};

/// The next leader can load nothing, and must make do with what tasks hold.
pub const CRASH_AND_SPOIL: Fault = Fault {
    name: "crash the leader, and spoil every part",
    harm: Harm::Time,
    strike: |world, random| {
        let leader = world.env.log.leader()?;
        world.env.store.spoil_parts(|| true);
        Injection::crash(vec![leader], world, random)
    },
};

pub const FREEZE: Fault = Fault {
    name: "freeze the leader",
    harm: Harm::Time,
    strike: |world, _| Injection::freeze(world.env.log.leader()?, world),
};

/// For a while there are two that think they lead, and that agents and clients can reach.
pub const DEPOSE: Fault = Fault {
    name: "depose the leader",
    harm: Harm::Steps,
    strike: |world, _| {
        let leader = world.env.log.leader()?;
        world.env.elect();
        Some(
            Injection::passing(world.env.name(leader))?
                .causing([Injury::Election])
                .lasting(LONGEST_DEPOSITION),
        )
    },
};

pub const LOSE_QUORUM: Fault = Fault {
    name: "crash the followers",
    harm: Harm::Time,
    strike: |world, random| {
        let (mut followers, leader) = (world.env.log.masters(), world.env.log.leader()?);
        followers.retain(|&master| master != leader);
        Injection::crash(followers, world, random)
    },
};

pub const LOSE_LOG: Fault = Fault {
    name: "wipe every master",
    harm: Harm::Log,
    strike: |world, random| {
        let injection = Injection::crash(world.env.log.masters(), world, random);
        world.env.log.wipe();
        injection
    },
};

/// Clients may outlive it, but no machine does.
pub const STOP_AND_REWIND: Fault = Fault {
    name: "cut all power, and rewind every master",
    harm: Harm::Log,
    strike: |world, random| {
        let (last, reach) = (world.env.log.images().len().checked_sub(1)?, random.one_of([2, 8, 32, 1024]));
        let spares_clients = random.chance(0.3);
        let mut nodes = world
            .nodes(|role| matches!(role, Role::Master) || !spares_clients && matches!(role, Role::Client(_)));
        nodes.extend(
            world
                .nodes(|role| matches!(role, Role::Machine(_)))
                .into_iter()
                .filter(|&node| world.env.incarnation(node).is_some()),
        );
        let injection = Injection::crash(nodes, world, random);
        world.env.log.rewind(random.within(last.saturating_sub(reach)..=last));
        injection
    },
};

/// The machines carry on, and refuse a leader from before the last one that they all had.
pub const REWIND_TERMS: Fault = Fault {
    name: "rewind every master by some terms",
    harm: Harm::Log,
    strike: |world, random| {
        let seen = world.machines().map(|machine| machine.term()).min()??;
        let older = world.env.log.images().iter().take_while(|(term, _)| *term < seen).count();
        let image = random.within(0..=older.checked_sub(1)?);
        let injection = Injection::crash(world.env.log.masters(), world, random);
        world.env.log.rewind(image);
        injection
    },
};

/// The machines carry on, and the disks lack only their last few records.
pub const REWIND_A_LITTLE: Fault = Fault {
    name: "rewind every master a little",
    harm: Harm::Log,
    strike: |world, random| {
        let (last, reach) = (world.env.log.images().len().checked_sub(1)?, random.one_of([1, 2, 8, 32]));
        let mut nodes = world.env.log.masters();
        if random.chance(0.7) {
            // A session that comes back would give the rewind away.
            nodes.extend(world.nodes(|role| matches!(role, Role::Client(_))));
        }
        let injection = Injection::crash(nodes, world, random);
        world.env.log.rewind(random.within(last.saturating_sub(reach)..=last));
        injection
    },
};
