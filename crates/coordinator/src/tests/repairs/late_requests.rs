//! A request that lands late, or in a backup, harms nothing and vouches for nothing.

use std::cell::Cell;
use std::rc::Rc;

use stepwise_ledger::manifest::MANIFESTS;
use stepwise_protocol::client::{Error, Reply, Request};
use stepwise_tensor::Tensor;

use super::{
    Fault, SECOND_FAULTS, assert_one_manifest, compile, exported, is_manifest, put_back_before,
    recovered_history, restart_everything, save, saved_since_backup,
};
use crate::StoreCall;
use crate::tests::backups::lose_log_and_agents;
use crate::tests::old_disks::busy;
use crate::tests::world::backups::Store;
use crate::tests::world::seconds;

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
