//! No work is finished for a user whose access has ended.

use super::{call_as, open_as, share, shared_workspace};
use crate::Input;
use crate::tests::first_values::starting_from;
use crate::tests::sharing::{adding_to, client_of};
use crate::tests::world::{Client, World, seconds};
use stepwise_graph::ImportSource;
use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Error, Move, Reply, Request};
use stepwise_protocol::control::Chore;
use stepwise_protocol::upload::UploadId;

#[test]
fn no_reshard_is_finished_for_a_user_whose_access_has_ended() {
    for case in 0..8 {
        let [is_loading, has_left, is_revoked] = [1, 2, 4].map(|bit| case & bit > 0);
        let (mut world, mut ada, mut mallory) = shared_workspace();
        *(if is_loading { &mut world.loads } else { &mut world.saves }) = Some(Vec::new());
        for shards in [4, 3] {
            world.send(&mut mallory, Request::Reshard(vec![("v".into(), shards)]));
        }
        world.pass(seconds(1));
        assert!(world.loads.iter().chain(&world.saves).any(|held| !held.is_empty()));
        if has_left {
            world.input(Input::Disconnected(mallory.connection));
        }
        match is_revoked {
            true => drop(call_as(&mut world, None, Request::Revoke("mallory".into())).unwrap()),
            false => share(&mut world, &mut ada, &[]),
        }
        world.release_saves();
        world.release_loads();
        world.pass(seconds(5));
        world.run(&mut ada, "second").expect("her step is compiled for two shards");
        world.call(&mut ada, Request::Save).unwrap();
        world.call(&mut ada, Request::Reshard(vec![("v".into(), 4)])).unwrap();
    }
}

/// Ends Mallory's access in one of four ways: by `share` or by a revocation, and before or after she has hung up.
fn put_out(world: &mut World, ada: &mut Client, mallory: &Client, case: u32) {
    if case & 1 > 0 {
        world.input(Input::Disconnected(mallory.connection));
    }
    match case & 2 > 0 {
        true => drop(call_as(world, None, Request::Revoke("mallory".into())).unwrap()),
        false => share(world, ada, &[]),
    }
}

fn count_checkpoints(world: &World) -> usize {
    world.ledger.workspaces.values().map(|state| state.metadata.checkpoints.len()).sum()
}

#[test]
fn no_save_is_finished_for_a_user_whose_access_has_ended() {
    for (case, first) in (0..4).flat_map(|case| [(case, Request::Save), (case, Request::SaveFull)]) {
        let (mut world, mut ada, mut mallory) = shared_workspace();
        world.saves = Some(Vec::new());
        world.send_together(&mut mallory, [first, Request::SaveFull]);
        world.run(&mut ada, "second").unwrap();
        let own = world.send(&mut ada, Request::Save);
        put_out(&mut world, &mut ada, &mallory, case);
        world.release_saves();
        assert!(matches!(world.wait(&ada, own), Ok(Reply::Saved(saved)) if saved.step.0 == 2));
        world.pass(seconds(5));
        assert_eq!(count_checkpoints(&world), 1);
    }
}

#[test]
fn a_removed_users_save_is_not_finished_by_the_next_leader() {
    let (mut world, mut ada, mut mallory) = shared_workspace();
    world.saves = Some(Vec::new());
    world.send(&mut mallory, Request::Save);
    world.elect();
    world.reconnect(&mut ada);
    share(&mut world, &mut ada, &[]);
    world.release_saves();
    world.pass(seconds(5));
    assert_eq!(count_checkpoints(&world), 0);
    world.call(&mut ada, Request::Save).unwrap();
}

#[test]
fn a_move_waits_for_a_machine_that_has_yet_to_find_a_new_leader_unless_its_user_is_removed() {
    for (is_removed, is_found) in [(false, true), (true, true), (false, false)] {
        let (mut world, mut ada, mut mallory) = shared_workspace();
        world.agents[2].connection = None;
        world.elect();
        [&mut ada, &mut mallory].into_iter().for_each(|client| world.reconnect(client));
        let request = Request::Move(Move { shards: vec![("v".into(), 0)], to: Some("task-2".into()) });
        let call = world.send(&mut mallory, request);
        assert_eq!(world.reply(&mallory, call), None);
        if is_removed {
            share(&mut world, &mut ada, &[]);
        }
        if is_found {
            world.join(2);
        }
        world.pass(seconds(10));
        let Ok(Reply::Variables(variables)) = world.call(&mut ada, Request::Variables) else { panic!() };
        assert_eq!(variables[0].homes[0] == "task-2", is_found && !is_removed);
        match world.reply(&mallory, call) {
            Some(Ok(_)) => assert!(is_found && !is_removed),
            Some(Err(Error::Unavailable(_))) => assert!(!is_found),
            _ => assert!(is_removed),
        }
    }
}

#[test]
fn no_move_is_finished_for_a_user_whose_access_has_ended_unless_another_wants_it() {
    for case in 0..8 {
        let (mut world, mut ada, mut mallory) = shared_workspace();
        let homes = |world: &World| {
            let entries = world.ledger.workspaces.values().flat_map(|state| state.metadata.catalog.values());
            Vec::from_iter(entries.flat_map(|entry| entry.homes.clone()))
        };
        let before = homes(&world);
        let request = Request::Move(Move { shards: vec![("v".into(), 0)], to: Some("task-2".into()) });
        // The new copy waits for this step before its last pass.
        let mut writer = client_of(&mut world, "w", Some("ada"), adding_to("v"));
        world.take_launches();
        world.submit(&mut writer, "second");
        world.send(&mut mallory, request.clone());
        let own = (case & 4 > 0).then(|| world.send(&mut ada, request));
        world.pass(seconds(3));
        assert!(
            world.chores.iter().any(|order| matches!(order.chore, Chore::Copy(_))) && homes(&world) == before
        );
        put_out(&mut world, &mut ada, &mallory, case);
        world.take_launches().iter().for_each(|launch| world.stage(launch));
        world.pass(seconds(10));
        assert_eq!(homes(&world) == before, own.is_none());
        own.inspect(|&call| assert_eq!(world.wait(&ada, call), Ok(Reply::Done)));
    }
}

#[test]
fn no_scrub_is_begun_for_a_user_whose_access_has_ended() {
    let (mut world, mut ada, mut mallory) = shared_workspace();
    world.call(&mut ada, Request::Save).unwrap();
    (0..world.agents.len()).for_each(|machine| world.agents[machine].stalled = Some(Vec::new()));
    world.send(&mut mallory, Request::Scrub);
    world.send(&mut mallory, Request::Scrub);
    world.send(&mut ada, Request::Share(Vec::new()));
    world.chores.clear();
    (0..world.agents.len()).for_each(|machine| world.wake(machine));
    world.pass(seconds(5));
    assert_eq!(world.chores, []);
}

#[test]
fn no_agent_takes_a_removed_users_upload_whichever_leader_granted_it() {
    for has_election in [false, true] {
        let (mut world, mut ada, mut mallory) = shared_workspace();
        world.call(&mut mallory, Request::Upload(UploadId(7), 1000)).unwrap();
        let is_taken =
            |world: &World| world.agents.iter().flat_map(|it| it.leases.values()).any(|it| !it.is_zero());
        assert!(is_taken(&world));
        if has_election {
            world.elect();
            world.reconnect(&mut ada);
        }
        share(&mut world, &mut ada, &[]);
        assert!(!is_taken(&world));
    }
}

#[test]
fn no_warm_start_is_finished_from_a_workspace_that_is_no_longer_shared() {
    for is_copied in [false, true] {
        let (mut world, mut ada, _) = shared_workspace();
        world.call(&mut ada, Request::Save).unwrap();
        let mut mallory = client_of(&mut world, "loot", Some("mallory"), adding_to("other"));
        let (workspace, variable, owner) = ("w".into(), "v".into(), Some("ada".into()));
        world.loads = Some(Vec::new());
        let from = ImportSource::Checkpoint { workspace, variable, checkpoint: None, owner };
        let call = world.send(&mut mallory, starting_from(from));
        world.pass(seconds(1));
        if is_copied {
            world.plans = Some(Vec::new());
            world.release_loads();
        }
        share(&mut world, &mut ada, &[]);
        world.release_plans();
        world.release_loads();
        assert!(matches!(world.wait(&mallory, call), Err(Error::Denied(_))));
        assert!(world.ledger.workspaces.values().all(|state| state.metadata.variable("new").is_none()));
    }
}

#[test]
fn no_variable_is_made_for_a_user_who_was_removed_while_it_was_planned() {
    let (mut world, mut ada, _) = shared_workspace();
    let mut mallory = open_as(&mut world, Some("mallory"), Some("ada")).unwrap();
    world.plans = Some(Vec::new());
    world.send(&mut mallory, Request::Compile(CompiledId(0), Box::new(adding_to("new")), Placer::Cost));
    assert!(world.plans.as_ref().is_some_and(|held| !held.is_empty()));
    share(&mut world, &mut ada, &[]);
    world.release_plans();
    world.pass(seconds(1));
    assert!(world.ledger.workspaces.values().all(|state| state.metadata.variable("new").is_none()));
}
