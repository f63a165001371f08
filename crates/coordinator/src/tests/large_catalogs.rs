//! What a save writes follows its own parts, however many the workspace has, and it still looks for them all.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use stepwise_graph::Step;
use stepwise_ledger::layers::Layer;
use stepwise_ledger::manifest::{MANIFESTS, Serial, parts_of};
use stepwise_protocol::client::{Reply, Request};
use stepwise_protocol::keeps::Keep;
use stepwise_protocol::{Part, Rewrite};

use super::backups::lose_log_and_agents;
use super::long_turns::{adding_to_all, open_with, state, train_and_save, warm_started};
use super::world::{Client, World, seconds};
use crate::StoreCall;

/// A table and its optimizer's state, whose compaction has been round once. Each layer has three parts of 16 MB for each shard.
fn catalog(shards: usize, layers: usize) -> (World, Client, Step) {
    let (mut world, shard_rows) = (World::new(), layers + 2);
    let (step, mut client) =
        (adding_to_all(2, shards as u32, shards * shard_rows), world.stranger("run", None));
    open_with(&mut world, &mut client, &step);
    train_and_save(&mut world, &mut client, 1);
    let metadata = &mut state(&mut world).metadata;
    for (id, saved) in &mut Arc::make_mut(&mut metadata.checkpoints[0]).variables {
        let layer = |count: usize| {
            let serial = Serial { count: count as u64, ..Serial::default() };
            let mut layer = Layer { serial, rewritten: Vec::new(), parts: Vec::new(), since: None };
            for first in (0..shards).map(|shard| shard * shard_rows) {
                let row = first + count + 1;
                layer.rewritten.push(Rewrite { rows: row..row + 1, is_dense: true });
                layer.parts.extend([first..row, row..row + 1, row + 1..first + shard_rows].map(|span| {
                    Part {
                        path: format!(
                            "{}{serial}/{id}-{}.safetensors",
                            parts_of(&metadata.folder),
                            span.start
                        ),
                        span,
                        bytes: 16_000_000,
                        checksum: u64::MAX,
                    }
                }));
            }
            Arc::new(layer)
        };
        saved.layers = (0..layers).map(layer).collect();
    }
    let paths = needed_paths(&mut world);
    world.store.extend(paths.into_iter().map(|path| (path, Vec::new())));
    world.settings.most_inline_parts = 5 * shards;
    world.longest_turn = seconds(0);
    world.elect();
    open_with(&mut world, &mut client, &step);
    world.pass(seconds(2));
    (world, client, step)
}

fn needed_paths(world: &mut World) -> Vec<String> {
    state(world).metadata.needed_parts().map(|(_, part)| part.path.clone()).collect()
}

fn indexes(world: &World) -> Vec<String> {
    world.store.keys().filter(|path| path.ends_with(".index")).cloned().collect()
}

fn expect_recovery(world: &mut World) {
    let before = needed_paths(world);
    lose_log_and_agents(world);
    world.pass(seconds(2));
    assert!(needed_paths(world) == before);
}

/// What a save asks of the store.
#[derive(Clone, Copy, Debug, Default)]
struct Cost {
    names: usize,
    /// A bucket gives a thousand names to a request.
    pages: usize,
    bytes: usize,
}

fn cost_of_save(world: &mut World, client: &mut Client) -> Cost {
    let cost = Rc::new(Cell::new(Cost::default()));
    let counted = cost.clone();
    world.before_store_call = Some(Box::new(move |call, store| {
        counted.update(|cost| match call {
            StoreCall::List(folder) => {
                let names =
                    store.range(folder.clone()..).take_while(|(path, _)| path.starts_with(folder)).count();
                Cost { names: cost.names + names, pages: cost.pages + names.div_ceil(1000).max(1), ..cost }
            }
            StoreCall::Create(_, file) => Cost { bytes: cost.bytes + file.len(), ..cost },
            _ => cost,
        })
    }));
    let key = world.fresh_id().to_string();
    world.run(client, &format!("costed-{key}")).unwrap();
    assert!(matches!(world.call(client, Request::Save), Ok(Reply::Saved(_))));
    world.before_store_call = None;
    cost.get()
}

#[test]
fn beyond_one_look_for_each_older_part_a_save_lists_and_writes_far_less_than_the_catalog() {
    let (mut world, mut client, _) = catalog(100, 100);
    let mut bytes = 0;
    for _ in 0..10 {
        let older = world.store.keys().filter(|path| path.contains("/parts/")).count();
        let cost = cost_of_save(&mut world, &mut client);
        assert!(cost.names < older + 500 && cost.pages < older / 700, "{cost:?}, beside {older} parts");
        bytes += cost.bytes;
    }
    assert!(bytes < 10 * 100_000, "{bytes} bytes, beside 60,000 parts");
    expect_recovery(&mut world);
}

#[test]
fn a_first_value_goes_in_an_index_too() {
    let (mut world, mut client) = warm_started(2, 10_000, 5);
    train_and_save(&mut world, &mut client, 2);
    assert!(world.store.iter().all(|(path, file)| !path.starts_with(MANIFESTS) || file.len() < 10_000));
    expect_recovery(&mut world);
}

#[test]
fn sweeps_leave_just_the_parts_and_the_indexes_that_are_needed() {
    let (mut world, mut client, _) = catalog(4, 10);
    let first = indexes(&world).remove(0);
    train_and_save(&mut world, &mut client, 40);
    world.pass(seconds(10));
    assert!(!indexes(&world).contains(&first) && (1..10).contains(&indexes(&world).len()));
    let mut needed = needed_paths(&mut world);
    needed.sort();
    assert!(world.store.keys().filter(|path| path.contains("/parts/")).eq(&needed));
    expect_recovery(&mut world);
}

#[test]
fn a_scrub_has_a_damaged_index_written_again() {
    let (mut world, mut client, _) = catalog(4, 10);
    let index = indexes(&world).remove(0);
    world.store.get_mut(&index).unwrap()[100] ^= 1;
    assert_eq!(world.call(&mut client, Request::Scrub), Ok(Reply::Scrubbed(Vec::new())));
    world.pass(seconds(2));
    expect_recovery(&mut world);
}

#[test]
fn a_save_has_a_missing_index_or_file_of_history_written_again() {
    for is_index in [true, false] {
        let (mut world, mut client, _) = catalog(4, 30);
        let is_chosen = |path: &&String| path.contains("/history/") && path.ends_with(".index") == is_index;
        let path = world.store.keys().find(is_chosen).unwrap().clone();
        world.store.remove(&path);
        train_and_save(&mut world, &mut client, 1);
        expect_recovery(&mut world);
    }
}

#[test]
fn a_workspace_whose_index_has_gone_with_the_log_is_refused() {
    let (mut world, ..) = catalog(4, 10);
    let index = indexes(&world).remove(0);
    world.store.remove(&index);
    lose_log_and_agents(&mut world);
    world.pass(seconds(2));
    assert!(
        world.ledger.workspaces.is_empty() && world.ledger.damaged.values().any(|why| why.contains(&index))
    );
}

#[test]
fn later_saves_do_without_an_older_part_that_has_gone() {
    let (mut world, mut client, _) = catalog(4, 30);
    let part = needed_paths(&mut world).pop().unwrap();
    world.store.remove(&part);
    for _ in 0..2 {
        train_and_save(&mut world, &mut client, 1);
        world.pass(seconds(3));
    }
    assert!(state(&mut world).metadata.base().unwrap().needed_parts().all(|(_, it)| it.path != part));
}

#[test]
fn a_save_of_a_job_that_trains_every_shard_never_builds_on_a_part_that_has_gone() {
    let (mut world, mut client, step) = catalog(100, 100);
    world.settings = Default::default();
    world.elect();
    open_with(&mut world, &mut client, &step);
    train_and_save(&mut world, &mut client, 1);
    let mut parts = state(&mut world).metadata.needed_parts();
    let part = parts.find(|(_, part)| part.span == (50..51)).unwrap().1.path.clone();
    drop(parts);
    world.store.remove(&part);
    world.run(&mut client, "last").unwrap();
    assert!(matches!(world.call(&mut client, Request::Save), Ok(Reply::Saved(_))));
    assert!(state(&mut world).metadata.base().unwrap().needed_parts().all(|(_, it)| it.path != part));
}

#[test]
fn a_tiny_save_of_a_huge_workspace_never_builds_on_a_part_that_has_gone() {
    let (mut world, mut client, _) = catalog(100, 100);
    let mut parts = state(&mut world).metadata.needed_parts();
    let part = parts.find(|(_, part)| part.span == (50..51)).unwrap().1.path.clone();
    drop(parts);
    world.store.remove(&part);
    assert!(matches!(world.call(&mut client, Request::Save), Ok(Reply::Saved(_))));
    assert!(state(&mut world).metadata.base().unwrap().needed_parts().all(|(_, it)| it.path != part));
}

#[test]
fn a_named_save_never_builds_on_a_part_that_has_gone() {
    let (mut world, mut client, _) = catalog(4, 30);
    let part = needed_paths(&mut world).pop().unwrap();
    world.store.remove(&part);
    world.run(&mut client, "last").unwrap();
    let request = Request::SaveKept { keep: Keep::Name("night".into()), full: false };
    assert!(matches!(world.call(&mut client, request), Ok(Reply::Saved(_))));
    assert!(state(&mut world).metadata.base().unwrap().needed_parts().all(|(_, it)| it.path != part));
}

/// `cargo test --release -p stepwise-coordinator --lib twelve_terabytes -- --ignored --nocapture`
#[test]
#[ignore = "it is a benchmark"]
fn the_longest_turns_with_twelve_terabytes() {
    let report =
        |world: &mut World, what| println!("{what}: {:.0?}", std::mem::take(&mut world.longest_turn));
    let (mut world, mut client, step) = catalog(800, 157);
    world.settings = Default::default();
    world.elect();
    open_with(&mut world, &mut client, &step);
    report(&mut world, "an election");
    for _ in 0..3 {
        train_and_save(&mut world, &mut client, 2);
        world.pass(seconds(1));
        report(&mut world, "saves");
    }
    (0..3).for_each(|_| println!("one more: {:?}", cost_of_save(&mut world, &mut client)));
    report(&mut world, "those");
    world.run(&mut client, "last").unwrap();
    world.call(&mut client, Request::SaveKept { keep: Keep::Name("night".into()), full: false }).unwrap();
    report(&mut world, "a named save");
    assert_eq!(world.call(&mut client, Request::Scrub), Ok(Reply::Scrubbed(Vec::new())));
    report(&mut world, "a scrub");
    let parts = state(&mut world).metadata.base().unwrap().needed_parts();
    let part = parts.map(|(_, part)| part).find(|part| part.span == (100..101)).unwrap().path.clone();
    world.store.remove(&part);
    train_and_save(&mut world, &mut client, 1);
    report(&mut world, "a save that finds a part missing");
    train_and_save(&mut world, &mut client, 2);
    report(&mut world, "saves beside a damaged checkpoint");
    expect_recovery(&mut world);
    report(&mut world, "a recovery");
    let mut client = world.stranger("newcomer", None);
    open_with(&mut world, &mut client, &step);
    world.run(&mut client, "next").unwrap();
    report(&mut world, "its loads");
}
