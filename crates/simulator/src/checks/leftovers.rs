//! Once clients have gone, workers hold one version of each shard and nothing else. This alone looks inside
//! the cluster, since a leak shows to no client until much later.

use std::collections::BTreeSet;

use super::{Verdict, require};
use crate::world::World;

pub fn check(world: &World) -> Verdict {
    let mut held = BTreeSet::new();
    for machine in world.machines() {
        let join = machine.introduction();
        require!(machine.agent.is_idle(), "leftovers", "{} still holds a plan or a step", join.name);
        for (task, spec) in machine.tasks().zip(&join.tasks) {
            let name = &spec.name;
            require!(task.is_idle(), "leftovers", "{name} still holds a step or a chore");
            for (id, shard) in task.shards() {
                require!(!shard.has_past(), "leftovers", "{name} still holds old versions of {id:?}");
                require!(held.insert(id), "leftovers", "{name} and another task both hold {id:?}");
            }
        }
    }
    Ok(())
}
