//! Whatever can be saved can be recovered from the store alone, however large it is.

use stepwise_ledger::Ledger;
use stepwise_ledger::manifest::MANIFESTS;
use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Error, Reply, Request};
use stepwise_protocol::control::Chore;
use stepwise_tensor::{DType, Tensor};

use super::backups::lose_log_and_agents;
use super::sharing::{adding_to, client_of};
use super::world::{Client, World, adding, seconds};

const VARIABLES: usize = 48;
/// Each first value is as large as one that goes in the log can be.
const VALUE_BYTES: usize = 64 << 10;
const SAVES: usize = 10;

fn create(world: &mut World, client: &mut Client, name: &str) {
    let rows = VALUE_BYTES / 8;
    let step = adding(name, Tensor::zeros(DType::I64, &[rows]).unwrap(), rows);
    world.call(client, Request::Compile(CompiledId(1), Box::new(step), Placer::Cost)).unwrap();
}

/// Every one of its checkpoints is kept, and has the same first values.
fn saved_often() -> World {
    let mut world = World::new();
    world.settings.checkpoints_kept = SAVES;
    world.elect();
    let mut client = world.client("run");
    (0..VARIABLES).for_each(|index| create(&mut world, &mut client, &format!("w{index}")));
    for index in 0..SAVES {
        world.run(&mut client, &index.to_string()).unwrap();
        world.call(&mut client, Request::Save).unwrap();
    }
    world
}

/// Checks that "v" is loaded from the parts of the checkpoint of this step.
fn expect_recovery(world: &mut World, step: u64) {
    world.chores.clear();
    let mut client = world.client("newcomer");
    world.run(&mut client, "next").unwrap();
    let Ok(Reply::Checkpoints(kept)) = world.call(&mut client, Request::Checkpoints) else { panic!() };
    assert_eq!(kept.last().unwrap().step.0, step);
    let reads_parts = |chore: &Chore| matches!(chore, Chore::Load(recipe) if !recipe.saved.is_empty());
    assert_eq!(world.chores.iter().filter(|order| reads_parts(&order.chore)).count(), 2);
}

#[test]
fn a_snapshot_of_the_ledger_has_each_first_value_and_each_layer_once() {
    let world = saved_often();
    let snapshot = postcard::to_stdvec(&world.ledger).unwrap();
    assert!(snapshot.len() < 2 * VARIABLES * VALUE_BYTES, "it has {} bytes", snapshot.len());
    let part = world.store.keys().find(|path| path.contains("/parts/")).unwrap().as_bytes();
    assert_eq!(snapshot.windows(part.len()).filter(|it| *it == part).count(), 1);
    assert!(postcard::from_bytes::<Ledger>(&snapshot).unwrap() == world.ledger);
}

#[test]
fn a_workspace_is_recovered_in_records_of_bounded_size() {
    let mut world = saved_often();
    world.records.clear();
    lose_log_and_agents(&mut world);
    let sizes = world.records.iter().map(|record| postcard::to_stdvec(record).unwrap().len());
    assert!(sizes.clone().max() < Some(3 << 19), "{:?}", sizes.max());
    assert!(sizes.sum::<usize>() < 2 * VARIABLES * VALUE_BYTES);
    expect_recovery(&mut world, SAVES as u64);
}

#[test]
fn a_save_is_refused_if_its_manifest_would_be_too_large_until_a_variable_is_dropped() {
    let mut world = World::new();
    world.settings.manifest_bytes = 2 * VALUE_BYTES as u64;
    world.elect();
    let mut client = world.client("run");
    create(&mut world, &mut client, "first");
    world.run(&mut client, "a").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    create(&mut world, &mut client, "second");
    world.run(&mut client, "b").unwrap();
    let outcome = world.call(&mut client, Request::Save);
    assert!(matches!(&outcome, Err(Error::Checkpoint(why)) if why.contains("too large")), "{outcome:?}");
    world.call(&mut client, Request::DropVariable("second".into())).unwrap();
    world.call(&mut client, Request::Save).unwrap();
    lose_log_and_agents(&mut world);
    expect_recovery(&mut world, 2);
}

#[test]
fn the_estimate_of_a_manifests_size_is_not_too_low() {
    let world = saved_often();
    let stored = world.store.iter().filter(|(path, _)| path.starts_with(MANIFESTS)).map(|(_, it)| it.len());
    let estimate = world.ledger.workspaces.values().next().unwrap().metadata.manifest_bytes();
    assert!(stored.max().unwrap() as u64 <= estimate);
}

/// Gives the client of "other", which is saved beside "w".
fn two_saved() -> (World, Client) {
    let mut world = World::new();
    let mut clients = [client_of(&mut world, "other", None, adding_to("u")), world.client("run")];
    for client in &mut clients {
        world.run(client, "a").unwrap();
        world.call(client, Request::Save).unwrap();
    }
    let [other, _] = clients;
    (world, other)
}

#[test]
fn a_file_that_cannot_be_read_stops_no_other_workspace() {
    for within in ["manifests/other-", "workspaces/other-"] {
        for words in ["too large", "input/output error"] {
            let (mut world, mut other) = two_saved();
            *(if words == "too large" { &mut world.unreadable } else { &mut world.failing }) = Some(within);
            lose_log_and_agents(&mut world);
            expect_recovery(&mut world, 1);
            let outcome = world.open(&mut other);
            assert!(matches!(&outcome, Err(Error::Checkpoint(why)) if why.contains(words)), "{outcome:?}");

            (world.unreadable, world.failing) = (None, None);
            world.elect();
            world.open(&mut other).unwrap();
        }
    }
}

#[test]
fn no_file_is_given_up_while_the_store_gives_no_other() {
    let (mut world, mut other) = two_saved();
    world.listings = Some(Vec::new());
    lose_log_and_agents(&mut world);
    world.failing = Some("");
    world.release_listings();
    world.pass(seconds(120));
    world.failing = None;
    world.open(&mut other).unwrap();
    assert!(world.ledger.damaged.is_empty());
}

#[test]
fn a_recovery_that_loses_its_leader_at_any_record_begins_again() {
    let mut world = saved_often();
    let store = world.store.clone();
    world.records.clear();
    lose_log_and_agents(&mut world);
    let (records, fenced) = (std::mem::take(&mut world.records), world.store.clone());
    let mut partial = Ledger::default();
    for record in &records {
        partial.apply(record);
        if !partial.workspaces.is_empty() {
            break;
        }
        world.store = store.clone();
        world.store.extend(fenced.clone().into_iter().filter(|(path, _)| !path.starts_with(MANIFESTS)));
        world.ledger = partial.clone();
        (0..3).for_each(|machine| world.reboot(machine));
        world.elect();
        expect_recovery(&mut world, SAVES as u64);
    }
}
