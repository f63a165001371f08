//! What the store has lost is written again from the shards, and no shard is given up before that.

use stepwise_ledger::manifest::MANIFESTS;
use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Error, Reply, Request};
use stepwise_protocol::control::{ChoreError, Report};
use stepwise_tensor::Tensor;

use super::{compile, exported, is_manifest, recovered_history, save, save_steps, saved_since_backup};
use crate::tests::backups::open_other;
use crate::tests::old_disks::{busy, resting};
use crate::tests::world::backups::in_new_life;
use crate::tests::world::{PARAMETER, World, adding, seconds};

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
fn the_error_says_why_such_a_shard_is_awaited_and_how_to_end_that() {
    for is_damaged in [true, false] {
        let (mut world, mut client) = busy();
        world.store.retain(|path, _| !is_damaged || !path.contains("/parts/"));
        world.call(&mut client, Request::Scrub).unwrap();
        world.disconnect(PARAMETER);
        let Err(Error::Unavailable(why)) = world.run(&mut client, "c") else { panic!() };
        assert_eq!(why.contains("start an agent under its name"), is_damaged, "{why}");
    }
}

#[test]
#[should_panic(expected = "known issue: machine_with_the_only_sound_copy_is_awaited_without_end")]
fn the_wait_for_such_a_shard_ends() {
    let (mut world, mut client) = busy();
    world.store.retain(|path, _| !path.contains("/parts/"));
    world.call(&mut client, Request::Scrub).unwrap();
    world.disconnect(PARAMETER);
    world.pass(10 * world.settings.shard_grace);
    let is_waiting = matches!(world.run(&mut client, "c"), Err(Error::Unavailable(_)));
    assert!(!is_waiting, "known issue: machine_with_the_only_sound_copy_is_awaited_without_end");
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
fn a_restore_changes_nothing_until_every_part_has_been_read_back() {
    let (mut world, mut client) = busy();
    let saved = save(&mut world, &mut client);
    assert_eq!(world.run(&mut client, "c"), Ok(3));
    world.loses_verifications = true;
    let outcome = world.call(&mut client, Request::Restore(saved.id));
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
    assert_eq!(world.run(&mut client, "d"), Ok(4));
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
