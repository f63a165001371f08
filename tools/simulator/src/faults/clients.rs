//! Clients die, and come back as a new session of the same run.

use super::{Fault, Harm, Injection, Injury, running};
use crate::world::Role;

pub const CRASH: Fault = Fault {
    name: "crash a client",
    harm: Harm::Time,
    strike: |world, random| {
        let client = random.pick(&running(world, |role| matches!(role, Role::Client(_))))?;
        Injection::crash(vec![client], world, random)
    },
};

pub const BACKLOG: Fault = Fault {
    name: "let a client's replies pile up",
    harm: Harm::Time,
    strike: |world, random| {
        let client = random.pick(&running(world, |role| matches!(role, Role::Client(_))))?;
        // A client that reads nothing waits by its own fault, so this is kept well inside a call's patience.
        let length = random.span(50, 4_000);
        world.backlog(client, length);
        Some(
            Injection::passing(world.env.name(client))?
                .causing([Injury::Stall(client, None)])
                .lasting(length),
        )
    },
};
