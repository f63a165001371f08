//! No save is lost that the store or the shards still have, whenever the store goes back and whatever fails next.
//!
//! An agent of the [`World`] loads a shard only if the store has every part of it, so a step that runs after they have all restarted
//! shows that the checkpoint was whole.

mod copied_in;
mod going_back;
mod late_requests;
mod leftovers;
mod rewrites;
mod waits;

use std::cell::Cell;
use std::rc::Rc;

use stepwise_ledger::manifest::{MANIFESTS, ManifestName};
use stepwise_ledger::saved;
use stepwise_program::Placer;
use stepwise_protocol::client::{Checkpoint, CompiledId, Reply, Request};
use stepwise_tensor::Tensor;

use super::backups::lose_log_and_agents;
use super::old_disks::busy;
use super::world::backups::{Store, in_new_life};
use super::world::{Client, PARAMETER, World, adding, seconds};
use crate::StoreCall;

type Fault = fn(&mut World);

fn save(world: &mut World, client: &mut Client) -> Checkpoint {
    match world.call(client, Request::Save) {
        Ok(Reply::Saved(checkpoint)) => checkpoint,
        other => panic!("{other:?}"),
    }
}

pub(super) fn save_steps(world: &mut World, client: &mut Client, keys: &[&str]) {
    for key in keys {
        world.run(client, key).unwrap();
        save(world, client);
    }
}

/// A world where "a" and "b" are saved, and a backup that has only "a".
fn saved_since_backup() -> (World, Client, Store) {
    let (mut world, mut client) = busy();
    let backup = world.store.clone();
    save(&mut world, &mut client);
    (world, client, backup)
}

/// Puts the backup in place just before the first call that `is_next` picks. Gives a flag that says whether it has.
fn put_back_before(
    world: &mut World,
    backup: Store,
    mut is_next: impl FnMut(&StoreCall) -> bool + 'static,
) -> Rc<Cell<bool>> {
    let has_happened = Rc::new(Cell::new(false));
    let flag = has_happened.clone();
    world.before_store_call = Some(Box::new(move |call, store| {
        if !flag.get() && is_next(call) {
            flag.set(true);
            *store = in_new_life(backup.clone());
        }
    }));
    has_happened
}

pub(super) fn is_manifest(path: &str) -> bool {
    ManifestName::parse(path).is_some()
}

pub(super) fn writes_manifest(call: &StoreCall) -> bool {
    matches!(call, StoreCall::Create(path, _) if is_manifest(path))
}

pub(super) fn assert_one_manifest(world: &World) {
    let paths: Vec<_> = world.store.keys().filter(|path| path.starts_with(MANIFESTS)).collect();
    assert!(paths.len() == 1 && is_manifest(paths[0]), "{paths:?}");
}

fn restart_everything(world: &mut World) {
    (0..3).for_each(|machine| world.reboot(machine));
    world.resume(world.ledger.clone());
}

/// The steps that stand once the cluster has settled. A further one must be able to run on them.
fn loaded_history(world: &mut World) -> Vec<String> {
    world.pass(seconds(10));
    let mut client = world.client(&format!("reader-{:?}", world.now));
    let history = world.history(&mut client);
    let key = client.open.run.clone();
    world.run(&mut client, &key).unwrap();
    history
}

/// The same, from the store alone.
pub(super) fn recovered_history(world: &mut World) -> Vec<String> {
    lose_log_and_agents(world);
    loaded_history(world)
}

/// The variables that an export would write, or none if the store lacks any part of them.
fn exported(world: &World) -> Option<Vec<String>> {
    let paths = world.store.keys().filter(|path| path.starts_with(&saved::manifests_prefix("w")));
    let manifest = &world.store[saved::newest_manifest(&paths.cloned().collect::<Vec<_>>())?];
    let metadata = stepwise_ledger::format::decode_manifest(manifest).ok()?;
    let recipes = metadata
        .base()?
        .variables
        .values()
        .map(|it| (it.declaration.variable.clone(), it.declaration.recipe_for_rows(Some(it), it.rows())));
    let variables: Vec<_> = recipes.collect();
    let mut parts = variables.iter().flat_map(|(_, recipe)| recipe.saved.iter().chain(&recipe.source.parts));
    let is_whole = parts.all(|part| world.store.contains_key(&part.path));
    is_whole.then(|| variables.iter().map(|(variable, _)| variable.name.clone()).collect())
}

fn compile(world: &mut World, client: &mut Client, name: &str, init: Tensor, rows: usize) {
    let step = Box::new(adding(name, init, rows));
    world.call(client, Request::Compile(CompiledId(1), step, Placer::Cost)).unwrap();
}

/// What may happen next, and whether it costs the shards.
const SECOND_FAULTS: [(Fault, bool); 6] = [
    (|_| {}, false),
    (World::elect, false),
    (|world| world.resume(world.ledger.clone()), false),
    (|world| world.restart_task(PARAMETER), true),
    (restart_everything, true),
    (lose_log_and_agents, true),
];

/// A world where "a" and then "b" were saved, in a store that takes no deletion.
fn saved_without_deletions() -> World {
    let mut world = World::new();
    world.refuses_deletions = true;
    let mut client = world.client("run");
    save_steps(&mut world, &mut client, &["a", "b"]);
    world
}
