//! Clients die, and come back as a new session of the same run.

use super::{Blow, Fault, Harm, running};
use crate::world::Role;

pub const CRASH: Fault = Fault {
    name: "crash a client",
    harm: Harm::Time,
    strike: |world, random| {
        let client = random.pick(&running(world, |role| matches!(role, Role::Client(_))))?;
        Blow::crash(vec![client], world, random)
    },
};
