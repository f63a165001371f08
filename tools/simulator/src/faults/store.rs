//! The checkpoint store misbehaves for a while. None of this may cost a step.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_protocol::ShardId;

use super::{Fault, Harm, Injection, Injury, running, running_machines};
use crate::world::{Role, SILENCE, Trouble, World};

pub const ABSENT: Fault =
    Fault { name: "lose the store", harm: Harm::Time, strike: |world, _| trouble(world, Trouble::Absent) };

pub const FULL: Fault =
    Fault { name: "fill the store", harm: Harm::Time, strike: |world, _| trouble(world, Trouble::Full) };

/// It stays so until this fault strikes again, or the storm ends, and so outlasts several others.
pub const FULL_FOR_LONG: Fault = Fault {
    name: "fill the store, or make room in it",
    harm: Harm::Time,
    strike: |world, _| {
        let troubles = &mut world.env.store.troubles;
        match troubles.iter().position(|&trouble| trouble == Trouble::Full) {
            Some(at) => drop(troubles.remove(at)),
            None => troubles.push(Trouble::Full),
        }
        Some(Injection::passing("the store")?.causing([Injury::Store]).lasting(Duration::MAX))
    },
};

pub const FORGETFUL: Fault = Fault {
    name: "lose the store's answers",
    harm: Harm::Time,
    strike: |world, _| trouble(world, Trouble::Forgetful),
};

pub const DELAYING: Fault = Fault {
    name: "delay the store's writes",
    harm: Harm::Time,
    strike: |world, _| trouble(world, Trouble::Delaying),
};

pub const SLOW: Fault =
    Fault { name: "slow the store", harm: Harm::Time, strike: |world, _| trouble(world, Trouble::Slow) };

/// The repair stands for an operator who puts the parts back from a backup.
pub const DAMAGED: Fault =
    Fault { name: "damage parts", harm: Harm::Time, strike: |world, _| trouble(world, Trouble::Damaged) };

/// No backup helps, so this costs only time while nothing needs loading from a checkpoint.
pub const SPOILT: Fault = Fault {
    name: "spoil parts for good",
    harm: Harm::Time,
    strike: |world, random| {
        world.env.store.spoil_parts(|| random.chance(0.5));
        damaging(trouble(world, Trouble::Spoiling))
    },
};

pub const HUNG: Fault =
    Fault { name: "hang the store", harm: Harm::Time, strike: |world, _| trouble(world, Trouble::Hung) };

pub const UNMOUNTED: Fault = Fault {
    name: "drop a host's mount of the store",
    harm: Harm::Time,
    strike: |world, random| {
        let node = random.pick(&running(world, |role| !matches!(role, Role::Client(_))))?;
        trouble(world, Trouble::Unmounted(node))
    },
};

/// Like those that follow, it costs only time while nothing needs loading from a checkpoint.
pub const UNSHARED: Fault = Fault {
    name: "give a machine a private copy of the store",
    harm: Harm::Time,
    strike: |world, random| {
        damaging(trouble(world, Trouble::Unshared(random.pick(&running_machines(world))?)))
    },
};

pub const PUT_BACK: Fault = Fault {
    name: "back the parts up, and later put the backup in their place",
    harm: Harm::Time,
    strike: |world, _| {
        let put_back = world.env.store.back_up_parts();
        damaging(Injection::new("the store", move |world| put_back(&mut world.env.store)))
    },
};

pub const PUT_ALL_BACK: Fault = Fault {
    name: "back the whole store up, and later put the backup in its place",
    harm: Harm::Time,
    strike: |world, _| put_all_back(world, loaded_first_values, awaited_parts),
};

/// The backup has every workspace and every first value, so there is something to go back to even if the shards are lost.
pub const PUT_USABLE_BACK: Fault = Fault {
    name: "back the whole store up once it has every workspace, and later put the backup in its place",
    harm: Harm::Time,
    strike: |world, _| {
        let has_all = world.workspaces.iter().all(|name| world.env.store.has_manifest_of(name));
        has_all.then(|| put_all_back(world, |_| BTreeSet::new(), |_| Vec::new()))?
    },
};

/// The first time it only makes the backup. The store is then refused, until the repair puts the same backup back by the command.
pub const COPY_OVER: Fault = Fault {
    name: "back the whole store up, or else copy that backup over it by hand",
    harm: Harm::Time,
    strike: |world, _| {
        let (now, store) = (world.env.now(), &mut world.env.store);
        let Some(backup) = store.kept_backup.take() else {
            let has_all = world.workspaces.iter().all(|name| store.has_manifest_of(name));
            store.kept_backup = store.back_up(now).filter(|_| has_all);
            return None;
        };
        store.copy_over(backup.clone(), &BTreeSet::new(), now);
        let put_back = move |world: &mut World| {
            let now = world.env.now();
            world.env.store.put_back(backup, &BTreeSet::new(), now)
        };
        Some(Injection::new("the store", put_back)?.causing([Injury::Store, Injury::Damage]))
    },
};

fn put_all_back(
    world: &mut World,
    lost_first_values: fn(&World) -> BTreeSet<String>,
    spared_parts: fn(&World) -> Vec<String>,
) -> Option<Injection> {
    let mut backup = world.env.store.back_up(world.env.now())?;
    damaging(Injection::new("the store", move |world| {
        world.env.store.add_to(&mut backup, spared_parts(world));
        let (lost, now) = (lost_first_values(world), world.env.now());
        world.env.store.put_back(backup, &lost, now)
    }))
}

/// The saved parts of the variables with a shard that a rollback has given up, and that no task has loaded yet. The store has their only copy.
fn awaited_parts(world: &World) -> Vec<String> {
    let mut paths = Vec::new();
    for (&workspace, state) in &world.env.log.ledger().workspaces {
        let is_awaited = |variable| {
            let Some(entry) = state.metadata.catalog.get(&variable).filter(|entry| entry.is_pristine())
            else {
                return false;
            };
            entry.shards().any(|(index, _)| {
                let tasks = world.machines().flat_map(|machine| machine.tasks());
                let mut copies =
                    tasks.filter_map(|task| task.shards().get(&(workspace, ShardId { variable, index })));
                !copies.any(|shard| shard.holds(entry.version_of(index)))
            })
        };
        let parts = state.metadata.needed_parts();
        paths.extend(parts.filter(|&(variable, _)| is_awaited(variable)).map(|(_, part)| part.path.clone()));
    }
    paths
}

/// The paths of the first values of those variables of which every copy of every shard has been made.
fn loaded_first_values(world: &World) -> BTreeSet<String> {
    let mut paths = BTreeSet::new();
    for (&workspace, state) in &world.env.log.ledger().workspaces {
        for (&variable, entry) in state.metadata.catalog.iter() {
            let is_loaded = |index| {
                let key = (workspace, ShardId { variable, index });
                let tasks = world.machines().flat_map(|machine| machine.tasks());
                tasks.filter(|task| task.shards().contains_key(&key)).count() >= entry.holders(index).count()
            };
            if entry.shards().all(|(index, _)| is_loaded(index)) {
                paths.extend(entry.declaration.first_value.iter().flatten().map(|part| part.path.clone()));
            }
        }
    }
    paths
}

pub const CORRUPT: Fault = Fault {
    name: "flip a bit in some parts",
    harm: Harm::Time,
    strike: |world, random| {
        world.env.store.corrupt_parts(|| random.chance(0.3));
        damaging(Injection::passing("the store"))
    },
};

fn trouble(world: &mut World, trouble: Trouble) -> Option<Injection> {
    if world.env.store.troubles.contains(&trouble) {
        return None;
    }
    world.env.store.troubles.push(trouble);
    let repair = move |world: &mut World| world.env.store.troubles.retain(|&other| other != trouble);
    let lag = if trouble == Trouble::Hung { SILENCE } else { Duration::ZERO };
    Some(Injection { lag, ..Injection::new("the store", repair)?.causing([Injury::Store]) })
}

fn damaging(injection: Option<Injection>) -> Option<Injection> {
    Some(injection?.causing([Injury::Damage]))
}
