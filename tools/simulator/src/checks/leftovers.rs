//! Once clients have gone, workers hold one version of each shard and nothing else. This alone looks inside
//! the cluster, since a leak shows to no client until much later.

use std::collections::BTreeSet;

use stepwise_ledger::ShardCopies;

use super::{Verdict, require};
use crate::world::World;

pub fn check(world: &World) -> Verdict {
    let mut held = BTreeSet::new();
    let doubled: Vec<_> = world.env.log.ledger().copies().filter(|copies| copies.wanted > 1).collect();
    for machine in world.machines() {
        let join = machine.introduction();
        require!(machine.agent.is_idle(), "leftovers", "{} still holds a plan or a step", join.name);
        for (index, (task, spec)) in (0..).zip(machine.tasks().zip(&join.tasks)) {
            let name = &spec.name;
            require!(task.is_idle(), "leftovers", "{name} still holds a step or a chore");
            for (id, shard) in task.shards() {
                require!(!shard.has_past(), "leftovers", "{name} still holds old versions of {id:?}");
                let is_standby = |copies: &ShardCopies| {
                    copies.shard == *id && copies.holders.get(1) == Some(&(join.name.as_str(), index))
                };
                let is_wanted = doubled.iter().any(is_standby) || held.insert(id);
                require!(is_wanted, "leftovers", "{name} and another task both hold {id:?}");
            }
        }
    }
    Ok(())
}
