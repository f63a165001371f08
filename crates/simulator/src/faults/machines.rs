//! Whole machines die, freeze, join and leave.

use super::{Blow, Fault, Harm, running, running_machines};
use crate::scenario::MachineSpec;
use crate::world::Role;

const MOST_MACHINES: usize = 8;

pub const CRASH: Fault = Fault {
    name: "crash a machine",
    harm: Harm::Steps,
    strike: |world, random| Blow::crash(vec![random.pick(&running_machines(world))?], world, random),
};

pub const FREEZE: Fault = Fault {
    name: "freeze a machine",
    harm: Harm::Steps,
    strike: |world, random| Blow::freeze(random.pick(&running_machines(world))?, world),
};

pub const JOIN: Fault = Fault {
    name: "add a machine",
    harm: Harm::Time,
    strike: |world, random| {
        let count = world.nodes(|role| matches!(role, Role::Machine(_))).len();
        let spec = (count < MOST_MACHINES).then(|| MachineSpec::draw(count, random))?;
        let machine = world.add(Role::Machine(spec));
        Blow::passing(world.env.name(machine))
    },
};

/// Never the first, which can do everything by itself.
pub const LEAVE: Fault = Fault {
    name: "destroy a machine",
    harm: Harm::Steps,
    strike: |world, random| {
        let first = &world.nodes(|role| matches!(role, Role::Machine(_)))[..world.steadfast];
        let machine = random.pick(&running_machines(world)).filter(|machine| !first.contains(machine))?;
        Blow::passing(Blow::crash(vec![machine], world, random)?.target)
    },
};

pub const BLACKOUT: Fault = Fault {
    name: "cut all power",
    harm: Harm::Steps,
    strike: |world, random| {
        Blow::crash(running(world, |role| !matches!(role, Role::Client(_))), world, random)
    },
};
