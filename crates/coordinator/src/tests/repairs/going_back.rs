//! A cluster goes back to a backup, and loads the best that is left.

use stepwise_ledger::manifest::MANIFESTS;
use stepwise_ledger::saving::Repair;
use stepwise_ledger::workspace::WorkspaceState;
use stepwise_protocol::client::{CompiledId, Error, Reply, Request, Submit};
use stepwise_tensor::Tensor;

use super::{
    Fault, SECOND_FAULTS, assert_one_manifest, compile, loaded_history, put_back_before, recovered_history,
    restart_everything, save, save_steps, saved_since_backup, saved_without_deletions, writes_manifest,
};
use crate::StoreCall;
use crate::tests::backups::lose_log_and_agents;
use crate::tests::old_disks::{busy, resting};
use crate::tests::world::backups::Store;
use crate::tests::world::{Client, PARAMETER, World, seconds, step};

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
fn the_steps_of_a_variable_whose_first_value_went_with_the_store_are_told_as_lost() {
    let (mut world, mut client) = resting();
    let backup = world.store.clone();
    let init = Tensor::from_slice(&[100_000], &vec![7i64; 100_000]).unwrap();
    compile(&mut world, &mut client, "large", init, 100_000);
    let Request::Submit(submit) = step("b", 1, 0) else { unreachable!() };
    world.call(&mut client, Request::Submit(Submit { compiled: CompiledId(1), ..submit })).unwrap();
    save(&mut world, &mut client);
    world.pass(seconds(15));
    world.put_back(backup);
    restart_everything(&mut world);
    world.pass(seconds(10));
    let mut client = world.client("run");
    let Err(Error::StepsLost(losses)) = world.run(&mut client, "c") else { panic!("no loss was told") };
    assert!(losses.last().unwrap().reason.contains("backup"), "{losses:?}");
    assert_eq!(loaded_history(&mut world), ["a"]);
}

#[test]
fn no_save_retires_the_backups_checkpoint_before_it_is_found_whole() {
    assert_eq!(calls_until_fallback_is_retired(resting), None);
}

#[test]
#[should_panic(expected = "known issue: save_retires_a_backups_repair_for_a_moment")]
fn nor_if_that_checkpoint_is_a_repair() {
    let calls = calls_until_fallback_is_retired(|| {
        let (mut world, client) = resting();
        world.store.retain(|path, _| !path.contains("/parts/"));
        world.pass(seconds(90));
        assert!(world.ledger.workspaces.values().all(|it| it.metadata.base().unwrap().is_interim));
        (world, client)
    });
    assert_eq!(calls, None, "known issue: save_retires_a_backups_repair_for_a_moment");
}

/// The store stops answering at each call in turn. The backup is taken at the `start`.
fn calls_until_fallback_is_retired(start: fn() -> (World, Client)) -> Option<usize> {
    let mut has_met_case = false;
    for calls in 0..40 {
        let (mut world, mut client) = start();
        let backup = world.store.clone();
        world.settings.checkpoints_kept = 1;
        world.elect();
        world.reconnect(&mut client);
        save_steps(&mut world, &mut client, &["b"]);
        world.disconnect(PARAMETER);
        world.put_back(backup);
        world.pass(seconds(6));
        world.reconnect(&mut client);
        world.send(&mut client, step("c", 1, 0));
        world.send(&mut client, Request::Save);
        world.store_calls_left = Some(calls);
        world.join(PARAMETER);
        world.pass(seconds(3));
        let WorkspaceState { metadata, saving, .. } = world.ledger.workspaces.values().next().unwrap();
        if let Repair::Owed(Some(fallback)) = saving.repair() {
            if metadata.checkpoint(fallback.checkpoint).is_none() {
                return Some(calls);
            }
            has_met_case |= metadata.saved_step().0 == 3;
        }
    }
    assert!(has_met_case);
    None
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
fn a_machine_that_stays_away_from_a_store_that_went_back_costs_only_what_the_backup_lacks() {
    let (mut world, _, backup) = saved_since_backup();
    world.disconnect(PARAMETER);
    world.put_back(backup);
    world.pass(seconds(50));
    assert_eq!(loaded_history(&mut world), ["a"]);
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
