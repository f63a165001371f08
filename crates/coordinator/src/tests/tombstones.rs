//! A range tombstone takes the place of many tombstones, and does all that they did.

use stepwise_ledger::manifest::{ManifestName, parts_of_save, stem_of_folder};
use stepwise_protocol::client::Request;

use super::backups::{lose_log_and_agents, open_other};
use super::repairs::{is_manifest, save_steps};
use super::world::backups::Store;
use super::world::{Client, World, seconds};

/// Every tombstone is compacted. The workspace "w" has saved the step "kept", and "other" is open.
fn compacting() -> (World, Client) {
    let mut world = World::new();
    world.settings.most_tombstones = 0;
    world.elect();
    let mut keeper = world.client("keeper");
    world.run(&mut keeper, "kept").unwrap();
    world.call(&mut keeper, Request::Save).unwrap();
    let other = open_other(&mut world);
    (world, other)
}

fn drop_and_compact(world: &mut World, client: &mut Client) {
    world.call(client, Request::DropWorkspace).unwrap();
    world.pass(seconds(2));
    assert!(!world.store.keys().any(|path| path.ends_with(".dropped")));
    assert_eq!(world.store.keys().filter(|path| path.starts_with("manifests/tombstones/")).count(), 1);
}

fn names(world: &World) -> Vec<&str> {
    let mut names: Vec<_> = world.ledger.workspaces.values().map(|it| it.metadata.name.as_str()).collect();
    names.sort_unstable();
    names
}

#[test]
fn a_late_manifest_brings_no_workspace_back_and_the_others_are_recovered() {
    let (mut world, mut other) = compacting();
    let late = world.store.clone();
    drop_and_compact(&mut world, &mut other);
    world.store.extend(late);
    lose_log_and_agents(&mut world);
    let mut keeper = world.client("keeper");
    assert_eq!(world.history(&mut keeper), ["kept"]);
    assert_eq!(names(&world), ["w"]);

    open_other(&mut world);
    lose_log_and_agents(&mut world);
    world.pass(seconds(1));
    assert_eq!(names(&world), ["other", "w"], "a new workspace may take the name");
}

#[test]
fn nor_does_an_old_disk() {
    let (mut world, mut other) = compacting();
    let disks = world.ledger.clone();
    drop_and_compact(&mut world, &mut other);
    (0..3).for_each(|machine| world.reboot(machine));
    world.resume(disks);
    world.pass(seconds(6));
    assert_eq!(names(&world), ["w"]);
}

#[test]
fn a_workspace_that_was_damaged_meanwhile_comes_back_once_it_is_repaired() {
    let (mut world, _) = compacting();
    let is_kept = |path: &&String| path.starts_with("manifests/w-") && is_manifest(path);
    let path = world.store.keys().rfind(is_kept).unwrap().clone();
    let sound = world.store.insert(path.clone(), Vec::new()).unwrap();
    lose_log_and_agents(&mut world);
    let mut other = open_other(&mut world);
    drop_and_compact(&mut world, &mut other);
    assert!(names(&world).is_empty());

    world.store.insert(path, sound);
    world.elect();
    world.pass(seconds(1));
    assert_eq!(names(&world), ["w"]);
}

#[test]
fn each_range_tombstone_replaces_the_last() {
    let (mut world, mut other) = compacting();
    for _ in 0..3 {
        drop_and_compact(&mut world, &mut other);
        other = open_other(&mut world);
    }
}

#[test]
fn a_workspace_that_was_copied_to_the_store_outlasts_compactions_until_it_is_opened() {
    let (source, _) = compacting();
    let mut world = World::new();
    world.settings.most_tombstones = 0;
    world.elect();
    world.pass(seconds(1));
    let is_of_w = |path: &str| path.starts_with("manifests/w-") || path.starts_with("workspaces/w-");
    world.store.extend(source.store.into_iter().filter(|(path, _)| is_of_w(path)));
    world.pass(seconds(6));
    for _ in 0..12 {
        let mut other = open_other(&mut world);
        drop_and_compact(&mut world, &mut other);
    }
    assert!(names(&world).is_empty());
    world.elect();
    world.pass(seconds(1));
    assert_eq!(names(&world), ["w"]);
}

/// A world in which "w" has been saved and dropped, and the files that its folder held.
fn dropped(is_compacted: bool) -> (World, Store) {
    let mut world = World::new();
    world.settings.most_tombstones = if is_compacted { 0 } else { 128 };
    world.elect();
    let mut client = world.client("run");
    save_steps(&mut world, &mut client, &["old"]);
    let mut files = world.store.clone();
    files.retain(|path, _| path.starts_with("workspaces/"));
    world.call(&mut client, Request::DropWorkspace).unwrap();
    world.pass(seconds(100));
    assert!(!files.is_empty() && count_left(&world, &files) == 0);
    (world, files)
}

fn count_left(world: &World, files: &Store) -> usize {
    files.keys().filter(|path| world.store.contains_key(*path)).count()
}

#[test]
fn files_that_land_after_a_drop_are_deleted_each_time_and_a_namesake_keeps_its_own() {
    for (is_compacted, has_namesake) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, files) = dropped(is_compacted);
        let steps = if has_namesake { &["new"][..] } else { &[] };
        if has_namesake {
            let mut client = world.client("run");
            save_steps(&mut world, &mut client, steps);
        }
        for _ in 0..2 {
            world.store.extend(files.clone());
            world.pass(seconds(110));
            assert_eq!(count_left(&world, &files), 0);
        }
        lose_log_and_agents(&mut world);
        let mut client = world.client("later");
        assert_eq!(world.history(&mut client), steps);
        world.run(&mut client, "next").unwrap();
    }
}

#[test]
fn a_dropped_workspace_that_is_being_copied_back_or_has_been_saved_in_since_is_spared() {
    for case in 0..3 {
        let (mut world, files) = dropped(true);
        let folder = world.ledger.past_drops.iter().next().unwrap().0.clone();
        let serial = world.ledger.serial;
        let name = ManifestName { stem: stem_of_folder(&folder).into(), serial, is_tombstone: false };
        let sign = [name.copy_mark(), name.path(), parts_of_save(&folder, serial) + "0"][case].clone();
        world.store.extend(files.clone().into_iter().chain([(sign, Vec::new())]));
        world.pass(seconds(300));
        assert_eq!(count_left(&world, &files), files.len());
    }
}
