//! Files that were never deleted are swept, and do not pass for a backup.

use stepwise_ledger::manifest::MANIFESTS;

use super::{
    Fault, assert_one_manifest, is_manifest, loaded_history, recovered_history, restart_everything,
    save_steps, saved_since_backup, saved_without_deletions, writes_manifest,
};
use crate::StoreCall;
use crate::tests::backups::lose_log_and_agents;
use crate::tests::old_disks::resting;
use crate::tests::world::backups::{Store, in_new_life};
use crate::tests::world::{World, seconds};

fn deletes(call: &StoreCall) -> bool {
    matches!(call, StoreCall::Delete(_))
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
