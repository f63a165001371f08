//! Whether the copies that the log speaks of are really there. Like `leftovers`, this looks inside the cluster.

use std::collections::BTreeSet;

use stepwise_ledger::ShardCopies;
use stepwise_shard::Shard;

use super::{Verdict, require};
use crate::world::{Machine, World};

/// Once all is calm, each shard has just as many copies as it should, on different machines that are not being
/// drained, and they are equal.
pub fn check(world: &World) -> Verdict {
    for copies in world.env.log.ledger().copies() {
        let ShardCopies { shard, wanted, holders, is_draining, .. } = &copies;
        let machines: BTreeSet<_> = holders.iter().map(|(machine, _)| machine).collect();
        let held = held(world, &copies);
        let is_sound = [holders.len(), machines.len(), held.len()] == [*wanted as usize; 3] && !is_draining;
        // One that could not be loaded is tried again only when something needs it.
        require!(
            is_sound || (held.is_empty() && copies.is_pristine),
            "copies",
            "{copies:?} has {} held",
            held.len()
        );
        let zones = |keep: &dyn Fn(&str) -> bool| -> BTreeSet<_> {
            world
                .machines()
                .map(Machine::introduction)
                .filter(|it| keep(&it.name))
                .map(|it| &it.zone)
                .collect()
        };
        let used = zones(&|name| holders.iter().any(|(machine, _)| *machine == name)).len();
        require!(used >= zones(&|_| true).len().min(held.len()), "copies", "{copies:?} are all in one zone");
        let is_like_first = |other: &&Shard| {
            (other.head(), other.value().to_tensor()) == (held[0].head(), held[0].value().to_tensor())
        };
        require!(held.iter().all(is_like_first), "copies", "the copies of {shard:?} differ");
    }
    Ok(())
}

/// Whether any one machine could go now, and every shard would be left.
pub fn could_lose_a_machine(world: &World) -> bool {
    let mut shards = world.env.log.ledger().copies().peekable();
    shards.peek().is_some()
        && shards.all(|copies| {
            let machines: BTreeSet<_> = copies.holders.iter().map(|(machine, _)| machine).collect();
            machines.len() > 1 && held(world, &copies).len() == copies.holders.len()
        })
}

fn held<'a>(world: &'a World, copies: &ShardCopies) -> Vec<&'a Shard> {
    let find = |&(name, task): &(&str, u16)| {
        let machine = world.machines().find(|machine| machine.introduction().name == name)?;
        machine.tasks().nth(task.into())?.shards().get(&copies.shard)
    };
    copies.holders.iter().filter_map(find).collect()
}
