//! Which copies a new leader starts with.

use stepwise_ledger::workspace::Activity;
use stepwise_program::Placer;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::{CompiledId, Error, Move, Reply, Request};
use stepwise_protocol::control::{Chore, ChoreError, Report};
use stepwise_tensor::Tensor;

use super::old_disks::busy;
use super::world::{COMPUTE, Client, PARAMETER, World, adding_with_copies, seconds};
use crate::{Input, TICK};

const OTHER_PARAMETER: usize = 1;

/// One step has committed on two copies. Then one's machine goes, and the record that gives it up commits unheard of.
fn give_up_a_copy_late() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    let step = Box::new(adding_with_copies("v", Tensor::scalar(0i64), 4, 2));
    world.call(&mut client, Request::Compile(CompiledId(0), step, Placer::Cost)).unwrap();
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    world.disconnect(PARAMETER);
    world.pass(seconds(1) / 2);
    world.stalled = Some(Vec::new());
    world.pass(seconds(1));
    for record in world.stalled.take().unwrap() {
        assert!(world.ledger.apply(&record).accepted);
    }
    assert!(world.ledger.copies().all(|copies| copies.holders.len() == 1));
    (world, client)
}

#[test]
fn a_copy_that_a_late_record_gave_up_serves_when_the_other_has_gone() {
    let (mut world, mut client) = give_up_a_copy_late();
    world.agents[OTHER_PARAMETER].connection = None;
    world.elect();
    world.join(PARAMETER);
    world.reconnect(&mut client);
    assert_eq!(world.run(&mut client, "b"), Ok(2));
    assert_eq!(world.history(&mut client), ["a", "b"]);
}

#[test]
fn a_copy_that_stays_away_is_given_up_again_and_for_good_once_a_step_commits() {
    let (mut world, mut client) = give_up_a_copy_late();
    world.elect();
    world.reconnect(&mut client);
    assert_eq!(world.run(&mut client, "b"), Ok(2));
    world.elect();
    let mut holders = world.ledger.copies().flat_map(|copies| copies.holders);
    assert!(holders.all(|(machine, _)| machine != "machine-0"));
}

#[test]
fn a_rollback_waits_a_little_for_a_copy_that_has_yet_to_find_the_leader() {
    for does_it_come in [true, false] {
        let (mut world, mut client) = give_up_a_copy_late();
        world.disconnect(COMPUTE);
        world.elect();
        world.reconnect(&mut client);
        world.pass(seconds(2));
        assert!(world.ledger.copies().all(|copies| copies.holders.len() == 1));
        world.restart_task(OTHER_PARAMETER);
        world.pass(seconds(1) / 2);
        if does_it_come {
            world.join(PARAMETER);
        }
        world.join(COMPUTE);
        match world.run(&mut client, "b") {
            Err(Error::StepsLost(_)) => assert!(!does_it_come),
            outcome => assert_eq!((outcome, does_it_come), (Ok(2), true)),
        }
    }
}

#[test]
fn a_save_begins_again_if_a_new_leader_asks_a_copy_that_is_younger_than_its_cut() {
    let (mut world, mut client) = busy();
    world.saves = Some(Vec::new());
    let call = world.send(&mut client, Request::Save);
    let old = world.saves.as_ref().unwrap()[0].1.version;
    world.run(&mut client, "c").unwrap();
    world.saves = Some(Vec::new());
    world.elect();
    world.open(&mut client).unwrap();
    world.send_as(&client, call, Request::Save);
    let mut refusals = 0;
    for _ in 0..40 {
        for (machine, order) in world.saves.replace(Vec::new()).unwrap() {
            if order.version == old {
                refusals += 1;
                world.report(machine, Report::Chore(order.id, Err(ChoreError::Gone)));
            } else {
                world.chore(machine, order);
            }
        }
        world.pass(TICK);
    }
    assert!(refusals > 0);
    let outcome = world.wait(&client, call);
    assert!(matches!(&outcome, Ok(Reply::Saved(saved)) if saved.step.0 == 3), "{outcome:?}");
}

#[test]
fn a_copy_that_resumed_masters_take_back_has_a_witness_beside_it() {
    let (mut world, mut client) = give_up_a_copy_late();
    world.elect();
    world.reconnect(&mut client);
    world.run(&mut client, "b").unwrap();
    world.disconnect(COMPUTE);
    world.pass(seconds(10));
    assert!(world.ledger.copies().all(|copies| copies.holders.len() == 1));
    world.reboot(OTHER_PARAMETER);
    world.resume(world.ledger.clone());
    world.join(COMPUTE);
    world.pass(seconds(10));
    world.reconnect(&mut client);
    assert_eq!(world.run(&mut client, "c"), Ok(3));
    assert_eq!(world.history(&mut client), ["a", "b", "c"]);
}

/// A new leader that takes up a kept plan can launch steps before every machine has found it.
#[test]
fn a_first_step_has_witnesses_though_a_machine_has_yet_to_find_the_leader() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.pass(seconds(5));
    let state = |world: &World| world.ledger.workspaces.values().next().unwrap().clone();
    assert!(state(&world).activity == Activity::Resting && state(&world).witnesses.is_empty());
    world.coordinator.cx.members.assembled = false;
    world.submit(&mut client, "a");
    assert!(state(&world).activity != Activity::Resting && !world.coordinator.cx.members.assembled);
    assert!(!state(&world).witnesses.is_empty());
}

#[test]
fn a_witness_that_has_yet_to_find_the_leader_keeps_its_place_while_a_restarted_one_is_replaced() {
    let (mut world, _) = busy();
    let witnesses =
        |world: &World| Vec::from_iter(world.ledger.workspaces[&WorkspaceId(0)].witnesses.clone());
    let before = witnesses(&world);
    world.agents[before[0].machine.index()].connection = None;
    world.store_is_down = true;
    world.elect();
    world.disconnect(before[1].machine.index());
    world.reboot(before[1].machine.index());
    world.join(before[1].machine.index());
    world.pass(TICK);
    assert!(!world.coordinator.cx.members.assembled);
    let after = witnesses(&world);
    assert!(after[0] == before[0] && after[1] != before[1], "{before:?} became {after:?}");
}

/// Otherwise the leader could die between two records, and then the zone that has every witness.
#[test]
fn a_machine_becomes_a_witness_in_the_record_that_gives_it_a_copy() {
    for has_kept_its_copy in [true, false] {
        let (mut world, mut client) = give_up_a_copy_late();
        world.elect();
        world.reconnect(&mut client);
        world.run(&mut client, "b").unwrap();
        world.disconnect(COMPUTE);
        world.run(&mut client, "c").unwrap();
        world.pass(seconds(10));
        let state = |world: &World| world.ledger.workspaces.values().next().unwrap().clone();
        assert_eq!((state(&world).metadata.machines().len(), state(&world).witnesses.len()), (1, 1));
        if !has_kept_its_copy {
            world.reboot(PARAMETER);
        }
        world.stalled = Some(Vec::new());
        world.join(PARAMETER);
        let began = world.now;
        while state(&world).metadata.machines().len() == 1 {
            assert!(world.now - began < seconds(60), "no copy was made");
            match world
                .stalled
                .as_mut()
                .filter(|records| !records.is_empty())
                .map(|records| records.remove(0))
            {
                Some(record) => world.apply(vec![record]),
                None => world.pass(TICK),
            }
        }
        assert_eq!(state(&world).witnesses.len(), 2);
    }
}

#[test]
fn a_hand_over_waits_for_a_new_copy_that_is_being_sealed() {
    let mut world = World::new();
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    let step = Box::new(adding_with_copies("v", Tensor::scalar(0i64), 4, 2));
    world.call(&mut client, Request::Compile(CompiledId(0), step, Placer::Cost)).unwrap();
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    world.pass(seconds(2));
    let standby = world.ledger.copies().nth(1).unwrap().holders[1].0.to_string();
    let move_to = |shard, to| Request::Move(Move { shards: vec![("v".into(), shard)], to: Some(to) });
    let last_passes = |world: &World| {
        world.chores.iter().filter(|it| matches!(&it.chore, Chore::Copy(pass) if pass.is_last)).count()
    };

    // The new copy is whole, but the leader has yet to hear so.
    world.agents[COMPUTE].stalled = Some(Vec::new());
    let copying = world.send(&mut client, move_to(0, format!("task-{COMPUTE}")));
    while last_passes(&world) == 0 {
        world.pass(TICK);
        for report in world.agents[COMPUTE].stalled.replace(Vec::new()).unwrap() {
            world.input(Input::Report(world.agents[COMPUTE].connection.unwrap(), report));
        }
    }
    let handing_over = world.send(&mut client, move_to(1, standby));
    world.pass(seconds(1) / 5);
    world.wake(COMPUTE);

    for call in [copying, handing_over] {
        assert_eq!(world.wait(&client, call), Ok(Reply::Done));
    }
    assert_eq!(last_passes(&world), 1);
}
