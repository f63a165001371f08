//! No save is lost that the store or the shards still have, whenever the store goes back and whatever fails next.
//!
//! An agent of the [`World`] loads a shard only if the store has every part of it, so a step that runs after they have all restarted
//! shows that the checkpoint was whole.

use std::cell::Cell;
use std::rc::Rc;

use stepwise_ledger::manifest::{MANIFESTS, ManifestName};
use stepwise_ledger::saved;
use stepwise_program::Placer;
use stepwise_protocol::client::{Allowance, Checkpoint, CompiledId, Error, Reply, Request, Subject};
use stepwise_protocol::control::{ChoreError, Report};
use stepwise_tensor::Tensor;

use super::backups::{lose_log_and_agents, open_other};
use super::old_disks::{busy, resting};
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

fn deletes(call: &StoreCall) -> bool {
    matches!(call, StoreCall::Delete(_))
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

#[test]
fn a_cluster_that_starts_on_a_backup_goes_back_to_it_and_says_so() {
    let (mut world, mut client) = resting();
    let backup = world.store.clone();
    save_steps(&mut world, &mut client, &["b", "c", "d", "e", "f", "g"]);
    world.put_back(backup);
    restart_everything(&mut world);
    world.pass(seconds(10));

    let mut client = world.client("run");
    let Err(Error::StepsLost(losses)) = world.run(&mut client, "h") else { panic!("no loss was told") };
    let loss = losses.last().unwrap();
    assert_eq!((loss.restored_step.0, loss.steps.len()), (1, 6));
    assert!(loss.reason.contains("backup"), "{loss:?}");
    assert_eq!(loaded_history(&mut world), ["a"]);
    assert_eq!(recovered_history(&mut world), ["a"]);
}

#[test]
fn a_backup_is_gone_back_to_although_a_scrub_had_missed_its_parts() {
    let (mut world, mut client, backup) = saved_since_backup();
    world.store.retain(|path, _| !path.contains("/parts/"));
    world.call(&mut client, Request::Scrub).unwrap();
    world.put_back(backup);
    restart_everything(&mut world);
    assert_eq!(loaded_history(&mut world), ["a"]);
}

#[test]
fn a_backup_stays_whole_for_as_long_as_nothing_replaces_it() {
    let (mut world, mut client) = resting();
    let backup = world.store.clone();
    save_steps(&mut world, &mut client, &["b", "c", "d", "e", "f", "g"]);
    world.disconnect(PARAMETER);
    world.put_back(backup.clone());
    for _ in 0..3 {
        world.pass(seconds(8));
        world.elect();
    }
    assert!(backup.keys().all(|path| world.store.contains_key(path)));

    world.join(PARAMETER);
    world.pass(seconds(10));
    assert_one_manifest(&world);
    assert_eq!(recovered_history(&mut world).len(), 7);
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

/// The store goes back before each call of a save in turn, and stops answering at each later call, until a second fault has come.
#[test]
fn whenever_the_store_goes_back_and_whatever_follows_the_best_that_is_left_is_loaded() {
    for (fault, costs_shards) in SECOND_FAULTS {
        for first in 0..13 {
            for calls_between in (0..46).chain([usize::MAX]) {
                let (mut world, mut client, backup) = saved_since_backup();
                world.run(&mut client, "c").unwrap();
                let mut calls = 0..;
                let is_next = move |_: &StoreCall| calls.next() >= Some(first);
                let has_gone_back = put_back_before(&mut world, backup, is_next);
                world.store_calls_left = Some(calls_between.saturating_add(first + 1));
                world.send(&mut client, Request::Save);
                world.pass(seconds(7));
                assert!(has_gone_back.get() || calls_between < 3);
                (world.before_store_call, world.store_calls_left) = (None, None);
                fault(&mut world);
                world.pass(seconds(15));
                let history = recovered_history(&mut world);
                let least = if costs_shards { 1 } else { 2 };
                assert!(history.len() >= least, "{history:?} after {first} and {calls_between} calls");
            }
        }
    }
}

#[test]
fn a_save_is_not_acknowledged_if_the_store_goes_back_between_its_listing_and_its_manifest() {
    let (mut world, mut client) = busy();
    let backup = world.store.clone();
    let has_gone_back = put_back_before(&mut world, backup, writes_manifest);
    let call = world.send(&mut client, Request::Save);
    world.pass(seconds(3));
    assert!(has_gone_back.get() && world.reply(&client, call).is_none());
    assert_eq!(recovered_history(&mut world), ["a", "b"]);
}

#[test]
fn a_sweep_deletes_nothing_from_a_backup_that_came_back_before_its_listing() {
    let (mut world, mut client) = resting();
    let backup = world.store.clone();
    save_steps(&mut world, &mut client, &["b", "c", "d", "e", "f", "g", "h"]);
    let lists_parts = |call: &StoreCall| matches!(call, StoreCall::List(path) if path.ends_with("/parts/"));
    let has_gone_back = put_back_before(&mut world, backup, lists_parts);
    save_steps(&mut world, &mut client, &["i"]);
    assert!(has_gone_back.get());
    assert_eq!(recovered_history(&mut world), ["a"]);
}

#[test]
fn a_repair_that_fails_is_tried_again() {
    let (mut world, _, backup) = saved_since_backup();
    (world.store, world.saves) = (in_new_life(backup), Some(Vec::new()));
    world.pass(seconds(7));
    let (machine, order) = world.saves.take().unwrap().remove(0);
    world.report(machine, Report::Chore(order.id, Err(ChoreError::Invalid("it has no room".into()))));
    world.pass(seconds(5));
    assert_eq!(recovered_history(&mut world), ["a", "b"]);
}

#[test]
fn a_manifest_of_the_backup_that_cannot_be_read_holds_up_no_repair() {
    let (mut world, _, backup) = saved_since_backup();
    (world.store, world.failing) = (in_new_life(backup), Some(MANIFESTS));
    world.pass(seconds(12));
    world.failing = None;
    assert_eq!(recovered_history(&mut world), ["a", "b"]);
}

#[test]
fn a_repair_outlasts_a_leader_that_wrote_a_manifest_before_any_audit() {
    let (mut world, mut client, backup) = saved_since_backup();
    (world.store, world.listings, world.saves) = (in_new_life(backup), Some(Vec::new()), Some(Vec::new()));
    world.send(&mut client, Request::Share(Vec::new()));
    world.listings = None;
    world.pass(seconds(3));
    assert!(world.store.keys().filter(|path| is_manifest(path)).count() > 1);
    world.saves = None;
    world.elect();
    world.pass(seconds(5));
    assert_eq!(recovered_history(&mut world), ["a", "b"]);
}

#[test]
fn a_shard_whose_checkpoint_is_damaged_is_waited_for() {
    for (is_scrubbed, is_all_saved, away) in [(true, true, 12), (false, true, 12), (true, false, 100)] {
        let (mut world, mut client) = if is_all_saved { resting() } else { busy() };
        world.store.retain(|path, _| !path.contains("/parts/"));
        if is_scrubbed {
            world.call(&mut client, Request::Scrub).unwrap();
        }
        world.agents[PARAMETER].connection = None;
        world.elect();
        world.pass(seconds(away));
        world.join(PARAMETER);
        world.reconnect(&mut client);
        save(&mut world, &mut client);
        assert_eq!(recovered_history(&mut world), ["a", "b"][..if is_all_saved { 1 } else { 2 }]);
    }
}

#[test]
fn a_machine_that_stays_away_from_a_store_that_went_back_costs_only_what_the_backup_lacks() {
    let (mut world, _, backup) = saved_since_backup();
    world.disconnect(PARAMETER);
    world.put_back(backup);
    world.pass(seconds(50));
    assert_eq!(loaded_history(&mut world), ["a"]);
}

#[test]
fn a_restore_of_a_checkpoint_that_went_with_the_store_is_refused() {
    for wait in [0, 12] {
        let (mut world, mut client) = busy();
        let backup = world.store.clone();
        let middle = save(&mut world, &mut client);
        save_steps(&mut world, &mut client, &["c"]);
        world.put_back(backup);
        world.pass(seconds(wait));
        let outcome = world.call_in_any_life(&mut client, Request::Restore(middle.id));
        assert!(
            matches!(&outcome, Err(Error::Checkpoint(why)) if why.contains("nothing has changed")),
            "{outcome:?}"
        );
        world.pass(seconds(7));
        assert_eq!(recovered_history(&mut world), ["a", "b", "c"]);
    }
}

#[test]
fn a_restore_changes_nothing_while_the_store_is_away() {
    let (mut world, mut client) = busy();
    let Ok(Reply::Checkpoints(kept)) = world.call(&mut client, Request::Checkpoints) else { panic!() };
    world.store_is_down = true;
    assert!(matches!(
        world.call(&mut client, Request::Restore(kept[0].id.clone())),
        Err(Error::Unavailable(_))
    ));
    assert_eq!(world.run(&mut client, "c"), Ok(3));
}

#[test]
fn a_checkpoint_that_is_whole_is_not_repaired() {
    let (mut world, mut client) = resting();
    world.call(&mut client, Request::DropVariable("v".into())).unwrap();
    let mut other = open_other(&mut world);
    world.pass(seconds(2));
    let backup = world.store.clone();
    save(&mut world, &mut other);
    world.put_back(backup);
    world.pass(seconds(70));
    assert_eq!(exported(&world).unwrap(), ["v"]);
}

#[test]
fn a_repair_keeps_the_variables_that_were_dropped_after_the_save() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    compile(&mut world, &mut client, "dropped", Tensor::scalar(0i64), 4);
    let backup = world.store.clone();
    save(&mut world, &mut client);
    world.call(&mut client, Request::DropVariable("dropped".into())).unwrap();
    world.put_back(backup);
    world.pass(seconds(10));
    assert_eq!(exported(&world).unwrap(), ["v", "dropped"]);
}

#[test]
fn a_repair_is_made_if_only_a_variable_that_a_rollback_would_bring_back_lacks_parts() {
    let (mut world, mut client) = busy();
    let init = Tensor::from_slice(&[100_000], &vec![7i64; 100_000]).unwrap();
    compile(&mut world, &mut client, "dropped", init, 100_000);
    save_steps(&mut world, &mut client, &["c"]);
    world.run(&mut client, "d").unwrap();
    world.call(&mut client, Request::DropVariable("dropped".into())).unwrap();
    world.store.retain(|path, _| !path.contains("/initializers/"));
    world.elect();
    world.pass(seconds(10));
    assert_eq!(exported(&world).unwrap(), ["v"]);
    assert_eq!(recovered_history(&mut world), ["a", "b", "c", "d"]);
}

#[test]
fn no_empty_checkpoint_hides_that_a_dropped_variable_went_with_the_store() {
    let (mut world, mut client, backup) = saved_since_backup();
    world.call(&mut client, Request::DropVariable("v".into())).unwrap();
    world.put_back(backup.clone());
    world.pass(seconds(70));
    assert_eq!(exported(&world), None);
    assert!(backup.keys().all(|path| world.store.contains_key(path)));
}

#[test]
fn a_first_value_that_went_with_the_store_is_saved_from_the_shards() {
    let mut world = World::new();
    let backup = world.store.clone();
    let mut client = world.client("run");
    let init = Tensor::from_slice(&[100_000], &vec![7i64; 100_000]).unwrap();
    compile(&mut world, &mut client, "large", init, 100_000);
    world.pass(seconds(2));
    world.put_back(backup);
    world.pass(seconds(10));
    world.restart_task(PARAMETER);
    world.reconnect(&mut client);
    save(&mut world, &mut client);
    assert_eq!(exported(&world).unwrap(), ["v", "large"]);
}

#[test]
fn a_scrub_finds_a_missing_first_value_that_no_checkpoint_has() {
    let mut world = World::new();
    let mut client = world.client("run");
    let init = Tensor::from_slice(&[100_000], &vec![7i64; 100_000]).unwrap();
    compile(&mut world, &mut client, "large", init, 100_000);
    world.pass(seconds(2));
    world.store.retain(|path, _| !path.contains("/initializers/"));
    let Ok(Reply::Scrubbed(damaged)) = world.call(&mut client, Request::Scrub) else { panic!() };
    assert_eq!(damaged.len(), 2);
    world.pass(seconds(65));
    world.restart_task(PARAMETER);
    save(&mut world, &mut client);
    assert_eq!(exported(&world).unwrap(), ["v", "large"]);
}

#[test]
fn a_first_value_that_is_lost_for_good_holds_up_no_repair_of_the_other_variables() {
    let (mut world, mut client, backup) = saved_since_backup();
    world.loads = Some(Vec::new());
    let step = adding("large", Tensor::from_slice(&[100_000], &vec![7i64; 100_000]).unwrap(), 100_000);
    world.send(&mut client, Request::Compile(CompiledId(1), Box::new(step), Placer::Cost));
    world.pass(seconds(2));
    world.put_back(backup);
    world.release_loads();
    world.pass(seconds(10));
    assert_eq!(recovered_history(&mut world), ["a", "b"]);
}

#[test]
fn a_deletion_that_is_on_its_way_spares_a_backup_that_comes_back() {
    for folder in [MANIFESTS, "/parts/", "/history/"] {
        let (mut world, mut client) = busy();
        let (backup, needed) = (world.store.clone(), world.store.clone());
        let is_next = move |call: &StoreCall| {
            let StoreCall::Delete(paths) = call else { return false };
            paths.iter().any(|path| path.contains(folder) && needed.contains_key(path))
        };
        let has_gone_back = put_back_before(&mut world, backup.clone(), is_next);
        for key in (0..20).take_while(|_| !has_gone_back.get()) {
            world.run(&mut client, &key.to_string()).unwrap();
            save(&mut world, &mut client);
        }
        assert!(has_gone_back.get(), "{folder}");
        assert!(backup.keys().all(|path| world.store.contains_key(path)), "{folder}");
        assert_eq!(recovered_history(&mut world), ["a"], "{folder}");
    }
}

/// It was decided on in the old life, and goes out only after the leader has learnt of the new one.
#[test]
fn so_does_one_that_was_waiting_for_the_log() {
    let (mut world, _, backup) = saved_since_backup();
    let old = world.coordinator.store_identity();
    world.put_back(backup);
    world.holds_call = |call| *call == StoreCall::ReadIdentity;
    world.pass(seconds(7));
    world.stalled = Some(Vec::new());
    world.release_calls();
    assert!(world.stalled.iter().flatten().any(|record| format!("{record:?}").contains("Begun")));
    assert_eq!(world.coordinator.store_identity(), old);
}

/// A backup is copied over the store before each call of a save in turn, and a second copy of the save's manifest then lands in it.
#[test]
fn a_second_copy_of_a_manifest_confirms_no_save_that_the_store_lacks() {
    for first in 0.. {
        let (mut world, mut client) = busy();
        let (backup, has_gone_back) = (world.store.clone(), Rc::new(Cell::new(false)));
        let (mut calls, flag, kept) = (0.., has_gone_back.clone(), backup.clone());
        world.before_store_call = Some(Box::new(move |call, store| {
            // After the last listing of its files, the save has been whole, and the backup has erased it like any other.
            let has_manifest = store.keys().any(|path| is_manifest(path) && !backup.contains_key(path));
            let lists_files = matches!(call, StoreCall::List(it) if it.contains("/parts/0"));
            if calls.next() == Some(first) && (!has_manifest || lists_files) {
                store.retain(|path, _| is_manifest(path));
                store.extend(backup.clone());
                flag.set(true);
            }
        }));
        let call = world.send(&mut client, Request::Save);
        if has_gone_back.get() && matches!(world.reply(&client, call), Some(Ok(_))) {
            assert_eq!(recovered_history(&mut world), ["a", "b"], "{first}");
        } else if has_gone_back.get() {
            assert!(
                exported(&world).is_some() || kept.keys().all(|it| world.store.contains_key(it)),
                "{first}"
            );
        } else if first > 12 {
            return;
        }
    }
}

#[test]
fn no_save_is_acknowledged_while_a_backup_could_stand_in_for_it() {
    let (mut world, mut client, backup) = saved_since_backup();
    world.put_back(backup);
    world.refuses_deletions = true;
    world.pass(seconds(10));
    world.reconnect(&mut client);
    assert!(matches!(world.call(&mut client, Request::Save), Err(Error::SaveUnfinished(_))));
    world.refuses_deletions = false;
    save(&mut world, &mut client);
    assert_one_manifest(&world);
}

/// The backup comes back after a save, and a second copy of that save's manifest lands in it before the leader has looked.
#[test]
fn a_manifest_that_lands_in_a_backup_vouches_for_no_file() {
    for (fault, costs_shards) in SECOND_FAULTS {
        let (mut world, mut client, backup) = saved_since_backup();
        let manifest = world.store.clone().into_iter().rfind(|(path, _)| is_manifest(path));
        (world.store, world.saves) = (backup.clone(), Some(Vec::new()));
        world.store.extend(manifest);
        compile(&mut world, &mut client, "later", Tensor::scalar(0i64), 4);
        world.pass(seconds(3));
        assert!(backup.keys().all(|path| world.store.contains_key(path)));

        if costs_shards {
            world.saves = None;
            world.put_back(world.store.clone());
        } else {
            world.release_saves();
        }
        fault(&mut world);
        world.pass(seconds(15));
        assert_eq!(recovered_history(&mut world), ["a", "b"][..if costs_shards { 1 } else { 2 }]);
    }
}

/// Copies "w", with "a" saved, into the store of a cluster that has another workspace.
fn with_copied_workspace(elections_there: usize, elections_here: usize) -> (World, Client) {
    let (mut there, _) = resting();
    (0..elections_there).for_each(|_| there.elect());
    there.pass(seconds(2));
    let mut here = World::new();
    (0..elections_here).for_each(|_| here.elect());
    let mut neighbour = here.stranger("run", None);
    neighbour.open.workspace = "other".into();
    here.reconnect(&mut neighbour);
    here.run(&mut neighbour, "unsaved").unwrap();
    here.store.extend(there.store.into_iter().filter(|(path, _)| !path.starts_with("fences/")));
    (here, neighbour)
}

#[test]
fn a_workspace_that_was_copied_into_the_store_is_taken_in_when_it_is_opened() {
    for (elections_there, elections_here) in [(4, 0), (0, 4)] {
        let (mut world, mut neighbour) = with_copied_workspace(elections_there, elections_here);
        // The leader hands over, which ends this connection.
        let mut first = world.stranger("reader", None);
        world.send_open(&mut first);
        world.pass(seconds(1));
        world.reconnect(&mut neighbour);
        assert_eq!(world.run(&mut neighbour, "later"), Ok(2));
        world.call(&mut neighbour, Request::DropWorkspace).unwrap();
        assert_eq!(loaded_history(&mut world), ["a"]);
    }
}

#[test]
fn no_save_is_acknowledged_under_a_manifest_that_outranks_it() {
    let (mut there, _) = resting();
    (0..4).for_each(|_| there.elect());
    there.pass(seconds(2));
    let (mut world, mut client) = busy();
    world.store.extend(there.store.into_iter().filter(|(path, _)| path.starts_with(MANIFESTS)));
    let outcome = world.call(&mut client, Request::Save);
    assert!(
        matches!(&outcome, Err(Error::SaveUnfinished(why)) if why.contains("did not write")),
        "{outcome:?}"
    );
}

#[test]
fn a_workspace_whose_manifest_is_missing_is_refused_until_that_is_back() {
    for is_taken in [is_manifest, |path: &str| path.starts_with(MANIFESTS)] {
        let (mut world, _) = resting();
        let manifests: Store = world.store.extract_if(.., |path, _| is_taken(path)).collect();
        lose_log_and_agents(&mut world);
        let mut client = world.stranger("reader", None);
        let outcome = world.open(&mut client);
        assert!(
            matches!(&outcome, Err(Error::Checkpoint(why)) if why.contains("no manifest")),
            "{outcome:?}"
        );

        world.store.extend(manifests);
        world.pass(seconds(2));
        world.send_open(&mut client);
        assert_eq!(loaded_history(&mut world), ["a"]);
    }
}

/// A world where "a" and then "b" were saved, in a store that takes no deletion.
fn saved_without_deletions() -> World {
    let mut world = World::new();
    world.refuses_deletions = true;
    let mut client = world.client("run");
    save_steps(&mut world, &mut client, &["a", "b"]);
    world
}

#[test]
fn a_manifest_that_could_not_be_deleted_does_not_pass_for_a_backup() {
    for folder in ["/parts/", "/history/"] {
        for restart in [restart_everything as Fault, lose_log_and_agents] {
            let mut world = saved_without_deletions();
            world.refuses_deletions = false;
            let newest = world.store.keys().rfind(|path| path.contains(folder)).unwrap().clone();
            let file = world.store.remove_entry(&newest);
            restart(&mut world);
            world.pass(seconds(20));
            world.store.extend(file);
            assert_eq!(recovered_history(&mut world), ["a", "b"], "{folder}");
        }
    }
}

/// Gives the manifests the oldest version that is read.
fn as_in_version_3(store: &mut Store) {
    for bytes in store.values_mut().filter(|bytes| bytes.starts_with(b"stepwise manifest ")) {
        let body = bytes.splitn(2, |&byte| byte == b'\n').last().unwrap();
        let header = format!("stepwise manifest 3 {:016x}\n", twox_hash::XxHash3_64::oneshot(body));
        *bytes = [header.as_bytes(), body].concat();
    }
}

#[test]
fn nor_does_one_that_an_earlier_release_left_behind() {
    for folder in ["/history/", "/parts/"] {
        for keys in [&["c"][..], &["c", "d", "e", "f", "g", "h", "i", "j"]] {
            let mut world = saved_without_deletions();
            let mut client = world.client("run");
            save_steps(&mut world, &mut client, keys);
            as_in_version_3(&mut world.store);
            world.refuses_deletions = false;
            let newest = world.store.keys().rfind(|path| path.contains(folder)).unwrap().clone();
            let file = world.store.remove_entry(&newest);
            lose_log_and_agents(&mut world);
            world.pass(seconds(20));
            world.store.extend(file);
            assert_eq!(recovered_history(&mut world).len(), 2 + keys.len(), "{folder}");
        }
    }
}

#[test]
fn a_backup_that_an_earlier_release_made_is_gone_back_to() {
    let (mut world, _, mut backup) = saved_since_backup();
    as_in_version_3(&mut backup);
    world.put_back(backup);
    restart_everything(&mut world);
    assert_eq!(loaded_history(&mut world), ["a"]);
}

#[test]
fn so_it_is_after_many_manifests_and_a_lost_log() {
    let (mut world, mut client, mut backup) = saved_since_backup();
    as_in_version_3(&mut backup);
    (world.store, world.saves) = (in_new_life(backup), Some(Vec::new()));
    world.pass(seconds(7));
    world.reconnect(&mut client);
    for key in 0..12 {
        world.run(&mut client, &key.to_string()).unwrap();
        world.pass(seconds(11));
    }
    assert!(world.store.keys().filter(|path| is_manifest(path)).count() > 10);
    world.saves = None;
    assert_eq!(recovered_history(&mut world), ["a"]);
}

#[test]
fn a_leftover_does_not_pass_for_the_newest_manifest_while_that_cannot_be_read() {
    let mut world = saved_without_deletions();
    as_in_version_3(&mut world.store);
    world.refuses_deletions = false;
    let [manifest, part] =
        [MANIFESTS, "/parts/"].map(|it| world.store.keys().rfind(|path| path.contains(it)).unwrap().clone());
    let file = world.store.remove_entry(&part);
    world.holds_call = writes_manifest;
    lose_log_and_agents(&mut world);
    world.holds_call = |_| false;
    world.failing = Some(manifest.leak());
    world.release_calls();
    world.pass(seconds(20));
    world.failing = None;
    world.store.extend(file);
    assert_eq!(recovered_history(&mut world), ["a", "b"]);
}

#[test]
fn no_save_waits_for_a_deletion() {
    let (mut world, mut client, _) = saved_since_backup();
    world.holds_call = deletes;
    save_steps(&mut world, &mut client, &["c", "d"]);
    assert_eq!(recovered_history(&mut world), ["a", "b", "c", "d"]);
}

#[test]
fn the_drafts_of_records_are_swept() {
    let (mut world, mut client, _) = saved_since_backup();
    let records = world.store.keys().filter(|path| path.starts_with(MANIFESTS) || path.contains("/history/"));
    let drafts: Store = records.map(|path| (format!("{path}.0123.unpublished"), Vec::new())).collect();
    world.store.extend(drafts);
    save_steps(&mut world, &mut client, &["c"]);
    assert_one_manifest(&world);
    world.elect();
    world.pass(seconds(5));
    assert!(!world.store.keys().any(|path| path.ends_with(".unpublished")));
    assert_eq!(recovered_history(&mut world), ["a", "b", "c"]);
}

fn count_parts(world: &World) -> usize {
    world.store.keys().filter(|path| path.contains("/parts/")).count()
}

#[test]
fn the_marks_of_an_earlier_release_are_swept_and_stand_for_no_backup() {
    for restart in [World::elect, restart_everything, lose_log_and_agents, |_: &mut World| {}] {
        let (mut world, mut client) = resting();
        save_steps(&mut world, &mut client, &["b", "c", "d", "e", "f", "g", "h"]);
        world.pass(seconds(5));
        let needed = count_parts(&world);
        let manifest = world.store.keys().find(|path| is_manifest(path)).unwrap().clone();
        world.store.insert(manifest + ".whole", Vec::new());
        restart(&mut world);
        world.pass(seconds(10));

        let mut client = world.client("later");
        save_steps(&mut world, &mut client, &["i"]);
        world.pass(seconds(5));
        assert_eq!(count_parts(&world), needed);
        assert_one_manifest(&world);
        let settled = world.store.clone();
        world.pass(seconds(60));
        assert!(world.store == settled, "manifests go on being written");
        assert_eq!(recovered_history(&mut world), ["a", "b", "c", "d", "e", "f", "g", "h", "i"]);
    }
}

/// A second copy of the manifest before a save lands after that save. So much later, the cluster restarts while a file is away.
fn history_after_a_late_manifest(pause: u64, folder: &str, restart: Fault) -> Vec<String> {
    let (mut world, _, mut late) = saved_since_backup();
    world.pass(seconds(20));
    assert_one_manifest(&world);
    world.store.extend(late.extract_if(.., |path, _| is_manifest(path)));
    world.pass(seconds(pause));
    let newest = world.store.keys().rfind(|path| path.contains(folder)).unwrap().clone();
    let file = world.store.remove_entry(&newest);
    restart(&mut world);
    world.pass(seconds(20));
    world.store.extend(file);
    recovered_history(&mut world)
}

#[test]
fn a_manifest_that_lands_late_does_not_pass_for_a_backup_once_the_leader_has_listed_it() {
    for folder in ["/parts/", "/history/"] {
        for restart in [restart_everything as Fault, lose_log_and_agents] {
            assert_eq!(history_after_a_late_manifest(6, folder, restart), ["a", "b"], "{folder}");
        }
    }
}

#[test]
fn nor_does_one_that_lands_as_the_masters_stop() {
    for folder in ["/history/", "/parts/"] {
        for restart in [lose_log_and_agents as Fault, restart_everything] {
            assert_eq!(history_after_a_late_manifest(0, folder, restart), ["a", "b"], "{folder}");
        }
    }
}

/// The masters stop after each call in turn: of a save, and then of the manifest that follows it.
#[test]
fn nor_at_whatever_call_they_stop() {
    for (folder, calls) in ["/history/", "/parts/"].into_iter().flat_map(|it| (0..30).map(move |n| (it, n))) {
        for restart in [lose_log_and_agents as Fault, restart_everything] {
            let (mut world, mut client) = busy();
            let late: Store = world.store.clone().extract_if(.., |path, _| is_manifest(path)).collect();
            world.store_calls_left = Some(calls);
            let call = world.send(&mut client, Request::Save);
            world.pass(seconds(2));
            if !matches!(world.reply(&client, call), Some(Ok(Reply::Saved(_)))) {
                assert!(calls < 15, "the later calls are to be those of the next manifest");
                continue;
            }
            world.send(&mut client, Request::Share(Vec::new()));
            world.pass(seconds(2));
            world.store_calls_left = None;
            world.store.extend(late);
            let newest = world.store.keys().rfind(|path| path.contains(folder)).unwrap().clone();
            let file = world.store.remove_entry(&newest);
            restart(&mut world);
            world.pass(seconds(20));
            world.store.extend(file);
            assert_eq!(recovered_history(&mut world), ["a", "b"], "{folder} after {calls} calls");
        }
    }
}

#[test]
fn a_backup_that_is_copied_over_the_store_costs_no_later_save() {
    for folder in ["/history/", "/parts/"] {
        let (mut world, _, backup) = saved_since_backup();
        let newest = world.store.keys().rfind(|path| path.contains(folder)).unwrap().clone();
        let file = world.store.remove_entry(&newest);
        world.store.extend(backup);
        lose_log_and_agents(&mut world);
        world.pass(seconds(20));
        world.store.extend(file);
        assert_eq!(recovered_history(&mut world), ["a", "b"], "{folder}");
    }
}

#[test]
fn a_backup_from_any_stage_of_a_save_can_be_put_back_or_copied_over_the_store() {
    for calls in 0..16 {
        for restart in [lose_log_and_agents as Fault, restart_everything] {
            for is_copied_over in [false, true] {
                let (mut world, mut client) = busy();
                world.store_calls_left = Some(calls);
                let call = world.send(&mut client, Request::Save);
                let is_saved = matches!(world.reply(&client, call), Some(Ok(Reply::Saved(_))));
                assert!(is_saved || calls < 15, "the last backup is to follow the save");
                let backup = world.store.clone();
                world.store_calls_left = None;
                world.pass(seconds(10));
                save_steps(&mut world, &mut client, &["c", "d"]);
                if is_copied_over {
                    world.store.extend(backup);
                } else {
                    world.put_back(backup);
                }
                restart(&mut world);
                let (history, all) = (loaded_history(&mut world), ["a", "b", "c", "d"]);
                let least = if is_copied_over { 4 } else { 1 + usize::from(is_saved) };
                assert_eq!(history, all[..history.len().max(least)], "after {calls} calls");
                world.pass(seconds(20));
                assert_one_manifest(&world);
            }
        }
    }
}

#[test]
fn the_backup_of_a_store_that_takes_no_deletions_is_gone_back_to() {
    let mut world = saved_without_deletions();
    let mut client = world.client("run");
    save_steps(&mut world, &mut client, &["c", "d", "e", "f", "g", "h", "i", "j"]);
    let backup = world.store.clone();
    save_steps(&mut world, &mut client, &["k", "l", "m", "n", "o", "p"]);
    world.put_back(backup);
    restart_everything(&mut world);
    assert_eq!(loaded_history(&mut world).len(), 10);
}

#[test]
fn a_backup_that_is_tried_after_an_older_one_keeps_its_checkpoint() {
    let (mut world, mut client) = resting();
    let older = world.store.clone();
    save_steps(&mut world, &mut client, &["b", "c"]);
    let (wanted, newer) = (save(&mut world, &mut client), world.store.clone());
    save_steps(&mut world, &mut client, &["d", "e", "f", "g", "h", "i", "j"]);
    for backup in [older, newer] {
        world.put_back(backup);
        restart_everything(&mut world);
        world.pass(seconds(15));
    }
    let mut client = world.client("operator");
    world.call(&mut client, Request::Restore(wanted.id)).unwrap();
    assert_eq!(recovered_history(&mut world), ["a", "b", "c"]);
}

#[test]
fn files_that_are_missing_for_a_while_cost_no_save() {
    for folder in ["/parts/", "/history/", MANIFESTS, "/"] {
        for (fault, _) in SECOND_FAULTS {
            let (mut world, mut client) = resting();
            save_steps(&mut world, &mut client, &["b", "c"]);
            let away: Store = world.store.extract_if(.., |path, _| path.contains(folder)).collect();
            world.pass(seconds(7));
            fault(&mut world);
            world.pass(seconds(50));
            world.store.extend(away);
            world.pass(seconds(10));
            world.elect();
            assert_eq!(loaded_history(&mut world), ["a", "b", "c"], "{folder}");
            assert_eq!(recovered_history(&mut world), ["a", "b", "c"], "{folder}");
        }
    }
}

#[test]
fn going_back_to_a_backup_undoes_no_drop_that_came_before_the_lost_steps() {
    let (mut world, mut client) = busy();
    compile(&mut world, &mut client, "dropped", Tensor::scalar(0i64), 4);
    save(&mut world, &mut client);
    let backup = world.store.clone();
    world.call(&mut client, Request::DropVariable("dropped".into())).unwrap();
    save_steps(&mut world, &mut client, &["c"]);
    world.put_back(backup);
    restart_everything(&mut world);
    assert_eq!(loaded_history(&mut world), ["a", "b"]);
    let mut reader = world.client("reader");
    let Ok(Reply::Losses(losses)) = world.call(&mut reader, Request::Losses) else { panic!() };
    let undone = &losses.last().unwrap().undone_drops;
    assert!(undone.is_empty(), "{undone:?}");
    recovered_history(&mut world);
    assert!(world.ledger.workspaces.values().all(|state| state.metadata.variable("dropped").is_none()));
}

/// On a slow store, a save takes as long as the requests that it makes one after another.
#[test]
fn a_save_waits_for_five_rounds_of_requests_after_its_parts() {
    let (mut world, mut client) = busy();
    world.pass(seconds(2));
    world.holds_call = |_| true;
    world.saves = Some(Vec::new());
    let call = world.send(&mut client, Request::Save);
    world.release_calls();
    world.release_saves();
    for _ in 0..5 {
        assert_eq!(world.reply(&client, call), None);
        world.release_calls();
    }
    assert!(matches!(world.reply(&client, call), Some(Ok(Reply::Saved(_)))));
}

/// The first try at every read is held, until the save has been acknowledged without it.
#[test]
fn a_save_does_not_wait_for_reads_that_straggle() {
    let (mut world, mut client) = busy();
    let allowance = Allowance { memory_bytes: Some(1 << 40), ..Allowance::default() };
    world.call(&mut client, Request::Allow(Subject::EachUser, allowance)).unwrap();
    world.pass(seconds(2));
    world.holds_call = |call| matches!(call, StoreCall::Get(_) | StoreCall::List(_));
    let (call, mut stragglers) = (world.send(&mut client, Request::Save), Vec::new());
    for _ in 0..4 {
        assert_eq!(world.reply(&client, call), None);
        stragglers.append(&mut world.held_calls);
        world.pass(seconds(2));
        world.release_calls();
    }
    assert!(matches!(world.reply(&client, call), Some(Ok(Reply::Saved(_)))), "{stragglers:?}");

    world.holds_call = |_| false;
    world.held_calls.append(&mut stragglers);
    world.release_calls();
    save_steps(&mut world, &mut client, &["c"]);
    assert_eq!(recovered_history(&mut world), ["a", "b", "c"]);
}
