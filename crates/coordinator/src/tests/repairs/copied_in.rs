//! Workspaces whose manifests someone has copied into the store, or taken out of it.

use stepwise_ledger::manifest::MANIFESTS;
use stepwise_protocol::client::{Error, Request};

use super::{is_manifest, loaded_history};
use crate::tests::backups::lose_log_and_agents;
use crate::tests::old_disks::{busy, resting};
use crate::tests::world::backups::Store;
use crate::tests::world::{Client, World, seconds};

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
