//! After the log is lost, a workspace whose history takes long to read holds up no other, and comes to no harm meanwhile.

use stepwise_graph::ImportSource;
use stepwise_protocol::client::{Error, Reply, Request};
use stepwise_protocol::keeps::CheckpointAddress;
use stepwise_protocol::watch::Watch;

use super::backups::lose_log_and_agents;
use super::first_values::starting_from;
use super::world::{Client, World, seconds};
use crate::StoreCall;

/// Makes the history of "w" wait, and no other.
pub(super) fn hold_history(world: &mut World) {
    world.holds_call =
        |call| matches!(call, StoreCall::GetHistory(path) if path.starts_with("workspaces/w-"));
}

pub(super) fn release_history(world: &mut World) {
    world.holds_call = |_| false;
    world.release_calls();
}

fn client_of(world: &mut World, workspace: &str, run: &str) -> Client {
    let mut client = world.stranger(run, None);
    client.open.workspace = workspace.into();
    world.reconnect(&mut client);
    client
}

/// The log is lost after "w" and "other" have each saved a step, and the history of "w" has yet to be read.
fn recovering() -> World {
    let mut world = World::new();
    for workspace in ["w", "other"] {
        let mut client = client_of(&mut world, workspace, "run");
        world.run(&mut client, workspace).unwrap();
        world.call(&mut client, Request::Save).unwrap();
    }
    hold_history(&mut world);
    lose_log_and_agents(&mut world);
    world
}

fn history_of(world: &mut World, workspace: &str) -> Vec<String> {
    let mut client = client_of(world, workspace, "reader");
    world.history(&mut client)
}

#[test]
fn other_workspaces_are_served_while_a_history_is_being_read() {
    let mut world = recovering();
    let began = world.now;
    let mut reader = world.stranger("reader", None);
    reader.open.workspace = "other".into();
    world.open(&mut reader).unwrap();
    assert_eq!(world.history(&mut reader), ["other"]);
    client_of(&mut world, "new", "run");
    assert!(world.now - began < seconds(2), "{:?}", world.now - began);

    let mut waiting = world.stranger("reader", None);
    let outcome = world.open(&mut waiting);
    assert!(matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("being read")), "{outcome:?}");
    let mut operator = world.connection_of(None);
    let report = world.call(&mut operator, Request::Watch(Watch::VitalsReport, None));
    assert!(matches!(&report, Ok(Reply::VitalsReport(it)) if it.recovering.len() == 1), "{report:?}");

    let call = world.send_open(&mut waiting);
    release_history(&mut world);
    world.wait(&waiting, call).unwrap();
    assert_eq!(history_of(&mut world, "w"), ["w"]);
}

/// A compile waits until shards are placed, which is once no machine has joined for 2 s.
#[test]
fn a_history_that_is_being_read_adds_nothing_to_another_workspaces_wait_for_its_shards() {
    let [held, free] = [true, false].map(|is_held| {
        let mut world = recovering();
        if !is_held {
            release_history(&mut world);
        }
        let began = world.now;
        assert_eq!(history_of(&mut world, "other"), ["other"]);
        world.now - began
    });
    assert!(held <= free && held <= seconds(2), "{held:?} {free:?}");
}

#[test]
fn a_workspace_that_is_being_read_outlasts_a_range_tombstone_and_any_change_of_leader() {
    let aftermaths: [fn(&mut World); 4] =
        [|_| {}, World::elect, |world| world.resume(world.ledger.clone()), lose_log_and_agents];
    for aftermath in aftermaths {
        let mut world = recovering();
        world.settings.most_tombstones = 0;
        world.elect();
        let mut other = client_of(&mut world, "other", "reader");
        world.call(&mut other, Request::DropWorkspace).unwrap();
        world.pass(seconds(10));
        assert!(world.store.keys().any(|path| path.starts_with("manifests/tombstones/")));

        aftermath(&mut world);
        world.pass(seconds(10));
        release_history(&mut world);
        assert_eq!(history_of(&mut world, "w"), ["w"]);
    }
}

fn unrecoverable(world: &mut World) -> Vec<String> {
    let mut operator = world.connection_of(None);
    let report = world.call(&mut operator, Request::Watch(Watch::VitalsReport, None));
    let Ok(Reply::VitalsReport(report)) = report else { panic!("{report:?}") };
    report.unrecoverable
}

#[test]
fn a_workspace_without_its_manifest_is_shown_until_that_is_back_or_its_files_are_gone() {
    for is_put_back in [true, false] {
        let mut world = recovering();
        release_history(&mut world);
        let manifests =
            Vec::from_iter(world.store.extract_if(.., |path, _| path.starts_with("manifests/w-")));
        world.settings.most_tombstones = 0;
        lose_log_and_agents(&mut world);
        let mut other = client_of(&mut world, "other", "reader");
        world.call(&mut other, Request::DropWorkspace).unwrap();
        world.pass(seconds(10));
        assert!(world.store.keys().any(|path| path.starts_with("manifests/tombstones/")));
        assert!(
            matches!(&unrecoverable(&mut world)[..], [why] if why.contains("no manifest in 'manifests/w-"))
        );

        if is_put_back {
            world.store.extend(manifests);
        } else {
            world.store.retain(|path, _| !path.starts_with("workspaces/w-"));
        }
        world.pass(seconds(31));
        assert!(unrecoverable(&mut world).is_empty());
        assert_eq!(history_of(&mut world, "w").len(), usize::from(is_put_back));
    }
}

#[test]
fn parts_beside_a_mere_draft_of_history_pass_for_such_a_workspace_unless_it_was_dropped() {
    for is_dropped in [true, false] {
        let mut world = recovering();
        world.settings.most_tombstones = 0;
        release_history(&mut world);
        let is_left = |(path, _): &(String, _)| path.starts_with("workspaces/w-");
        let left = Vec::from_iter(world.store.clone().into_iter().filter(is_left));
        if is_dropped {
            world.elect();
            let mut client = client_of(&mut world, "w", "dropper");
            world.call(&mut client, Request::DropWorkspace).unwrap();
            world.pass(seconds(10));
        }
        world.store.retain(|path, _| !path.contains("/w-"));
        for (path, bytes) in left {
            let ending = if path.contains("/history/") { ".0123.unpublished" } else { "" };
            world.store.insert(path + ending, bytes);
        }
        lose_log_and_agents(&mut world);
        world.pass(seconds(10));
        assert_eq!(unrecoverable(&mut world).is_empty(), is_dropped);
    }
}

#[test]
fn a_workspace_that_is_being_read_stays_in_the_status_of_a_leader_that_has_not_reached_the_store() {
    let mut world = recovering();
    history_of(&mut world, "other");
    world.store_is_hung = true;
    world.elect();
    expect_recovering(&mut world);
}

#[test]
fn and_in_that_of_a_leader_that_has_its_token_and_has_not_read_the_manifest() {
    let mut world = recovering();
    history_of(&mut world, "other");
    world.holds_call = |call| matches!(call, StoreCall::Get(path) if path.starts_with("manifests/"));
    world.elect();
    assert_eq!(world.held_calls.len(), 1);
    expect_recovering(&mut world);
}

fn expect_recovering(world: &mut World) {
    let mut operator = world.connection_of(None);
    let report = world.call(&mut operator, Request::Watch(Watch::VitalsReport, None));
    assert!(matches!(&report, Ok(Reply::VitalsReport(it)) if it.recovering.len() == 1), "{report:?}");
    let plans = world.call(&mut operator, Request::Watch(Watch::Plans("w".into()), None));
    assert!(matches!(plans, Err(Error::Unavailable(_))), "{plans:?}");
}

#[test]
fn the_listing_of_a_checkpoint_waits_for_the_history_of_its_workspace() {
    let mut world = recovering();
    let mut client = client_of(&mut world, "tonight", "run");
    let request =
        Request::Contents(CheckpointAddress { workspace: "w".into(), checkpoint: None, owner: None });
    let (began, outcome) = (world.now, world.call(&mut client, request.clone()));
    assert!(matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("being read")), "{outcome:?}");
    assert!(world.now - began < seconds(25));

    let call = world.send(&mut client, request);
    world.pass(seconds(5));
    release_history(&mut world);
    assert!(matches!(world.wait(&client, call), Ok(Reply::Contents(it)) if it.variables[0].name == "v"));
}

#[test]
fn a_warm_start_waits_for_the_history_of_its_source() {
    let mut world = recovering();
    let mut client = client_of(&mut world, "tonight", "run");
    let (workspace, variable) = ("w".into(), "v".into());
    let from = ImportSource::Checkpoint { workspace, variable, checkpoint: None, owner: None };
    let outcome = world.call(&mut client, starting_from(from.clone()));
    assert!(matches!(&outcome, Err(Error::Unavailable(why)) if why.contains("being read")), "{outcome:?}");

    let call = world.send(&mut client, starting_from(from));
    world.pass(seconds(5));
    release_history(&mut world);
    world.wait(&client, call).unwrap();
}
