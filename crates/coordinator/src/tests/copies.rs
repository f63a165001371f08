//! Which copies a new leader starts with.

use stepwise_graph::{Op, Step, VariableRef};
use stepwise_ledger::Ledger;
use stepwise_ledger::workspace::Activity;
use stepwise_program::Placer;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::{CallId, CompiledId, Error, Move, Reply, Request};
use stepwise_protocol::control::{Chore, ChoreError, Liveness, Report};
use stepwise_tensor::Tensor;

use super::old_disks::{busy, expect_loss};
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

fn move_to(shard: u32, to: String) -> Request {
    Request::Move(Move { shards: vec![("v".into(), shard)], to: Some(to) })
}

fn last_passes(world: &World) -> usize {
    world.chores.iter().filter(|it| matches!(&it.chore, Chore::Copy(pass) if pass.is_last)).count()
}

/// One call moves a shard, whose new copy is whole though the leader has yet to hear so. The other then hands a second shard over.
fn hand_over_during_a_seal() -> (World, Client, [CallId; 2]) {
    let mut world = World::new();
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    let step = Box::new(adding_with_copies("v", Tensor::scalar(0i64), 4, 2));
    world.call(&mut client, Request::Compile(CompiledId(0), step, Placer::Cost)).unwrap();
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    world.pass(seconds(2));
    let standby = world.ledger.copies().nth(1).unwrap().holders[1].0.to_string();

    world.agents[COMPUTE].stalled = Some(Vec::new());
    let copying = world.send(&mut client, move_to(0, format!("task-{COMPUTE}")));
    while last_passes(&world) == 0 {
        world.pass(TICK);
        for report in world.agents[COMPUTE].stalled.replace(Vec::new()).unwrap() {
            world.input(Input::Report(world.agents[COMPUTE].connection.unwrap(), report));
        }
    }
    let handing_over = world.send(&mut client, move_to(1, standby));
    (world, client, [copying, handing_over])
}

#[test]
fn a_hand_over_waits_for_a_new_copy_that_is_being_sealed() {
    let (mut world, client, calls) = hand_over_during_a_seal();
    world.pass(seconds(1) / 5);
    world.wake(COMPUTE);

    for call in calls {
        assert_eq!(world.wait(&client, call), Ok(Reply::Done));
    }
    assert_eq!(last_passes(&world), 1);
}

#[test]
fn a_hand_over_goes_ahead_when_the_new_copys_machine_fails_during_the_seal() {
    let faults: [fn(&mut World); 4] = [
        |world| world.agents[COMPUTE].is_silent = true,
        |world| world.disconnect(COMPUTE),
        |world| {
            world.agents[COMPUTE].stalled = None;
            world.restart_task(COMPUTE);
        },
        |world| {
            world.agents[COMPUTE].stalled = None;
            world.agents[COMPUTE].liveness = Liveness::Frozen;
        },
    ];
    for (index, fault) in faults.into_iter().enumerate() {
        let (mut world, client, [_, handing_over]) = hand_over_during_a_seal();
        let began = world.now;
        fault(&mut world);
        assert_eq!(world.wait(&client, handing_over), Ok(Reply::Done), "{index}");
        assert!(world.now - began < seconds(5), "{index}");
    }
}

#[test]
fn a_hand_over_outwaits_a_long_seal() {
    let (mut world, client, calls) = hand_over_during_a_seal();
    let reports = world.agents[COMPUTE].stalled.take().unwrap();
    world.pass(seconds(60));
    reports.into_iter().for_each(|report| world.report(COMPUTE, report));
    for call in calls {
        assert_eq!(world.wait(&client, call), Ok(Reply::Done));
    }
}

#[test]
fn a_failover_does_not_wait_for_a_seal() {
    let (mut world, ..) = hand_over_during_a_seal();
    world.agents[COMPUTE].stalled = None;
    let has_copy =
        |world: &World, name: &str| world.ledger.copies().any(|it| it.holders.iter().any(|it| it.0 == name));
    let standby = world.ledger.copies().next().unwrap().holders[1].0.to_string();
    let machine = (0..2).find(|machine| standby == format!("machine-{machine}")).unwrap();
    world.disconnect(machine);
    world.pass(seconds(2));
    assert!(!has_copy(&world, &standby));
}

/// Three steps are unsaved, and one machine has the only copy and is the only witness.
fn down_to_one_machine() -> (World, Client) {
    let (mut world, mut client) = give_up_a_copy_late();
    world.elect();
    world.reconnect(&mut client);
    world.run(&mut client, "b").unwrap();
    world.disconnect(COMPUTE);
    world.run(&mut client, "c").unwrap();
    world.pass(seconds(10));
    (world, client)
}

/// The masters resume from these disks while the store is away, and a second machine comes back.
fn resume_without_the_store(world: &mut World, disks: Ledger) {
    world.store_is_down = true;
    world.resume(disks);
    world.join(PARAMETER);
    world.pass(seconds(30));
}

/// The leader is lost together with the first witness, and the store comes back.
fn lose_the_first_witness(world: &mut World) {
    world.agents[OTHER_PARAMETER].connection = None;
    world.store_is_down = false;
    world.elect();
    world.pass(seconds(120));
}

#[test]
fn a_copy_that_is_made_while_the_log_is_in_doubt_has_a_witness_beside_it() {
    let (mut world, mut client) = down_to_one_machine();
    let disks = world.ledger.clone();
    resume_without_the_store(&mut world, disks);
    assert_eq!(world.coordinator.status(None).workspaces[0].missing_copies, 0);
    lose_the_first_witness(&mut world);
    world.reconnect(&mut client);
    assert_eq!(world.run(&mut client, "d"), Ok(4));
}

/// A step that has only read a variable with two copies is unsaved. The masters resume, one witness has restarted, and the other is so
/// late that its copies have been given up.
fn resume_with_a_late_witness() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    let Step { mut graph, fetches, .. } = adding_with_copies("v", Tensor::scalar(0i64), 4, 2);
    let read = graph.add(Op::Read(VariableRef(0)), &[], Default::default()).unwrap().into();
    let reading = Box::new(Step::prune(&graph, &[], &[fetches[0], read], &[]).unwrap());
    world.call(&mut client, Request::Compile(CompiledId(0), reading, Placer::Cost)).unwrap();
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    world.pass(seconds(2));
    world.agents[PARAMETER].connection = None;
    world.reboot(OTHER_PARAMETER);
    world.resume(world.ledger.clone());
    world.pass(seconds(20));
    let mut holders = world.ledger.copies().flat_map(|copies| copies.holders);
    assert!(holders.all(|(machine, _)| machine != "machine-0"));
    drop(holders);
    (world, client)
}

#[test]
fn a_log_in_doubt_waits_for_a_witness_whose_copies_it_has_given_up() {
    let (mut world, mut client) = resume_with_a_late_witness();
    world.join(PARAMETER);
    world.reconnect(&mut client);
    assert_eq!(world.run(&mut client, "b"), Ok(2));
    assert_eq!(world.history(&mut client), ["a", "b"]);
}

#[test]
fn a_log_in_doubt_waits_for_a_witness_no_longer_than_for_a_shard() {
    let (mut world, _) = resume_with_a_late_witness();
    world.pass(world.settings.shard_grace - seconds(19));
    assert!(!world.ledger.workspaces[&WorkspaceId(0)].is_doubted);
    expect_loss(&mut world, 1);
}

#[test]
fn old_disks_get_no_new_witness_before_one_of_their_own_has_spoken() {
    let (mut world, mut client) = down_to_one_machine();
    let old = world.ledger.clone();
    let seen = world.run(&mut client, "d").unwrap();
    world.reboot(OTHER_PARAMETER);
    resume_without_the_store(&mut world, old.clone());
    assert_eq!(world.ledger.workspaces[&WorkspaceId(0)].witnesses, old.workspaces[&WorkspaceId(0)].witnesses);
    world.store_is_down = false;
    world.pass(seconds(30));
    expect_loss(&mut world, seen);
}

#[test]
fn a_witness_that_was_named_in_doubt_hides_no_step_that_ran_on_other_disks() {
    let (mut world, mut client) = down_to_one_machine();
    let first = world.ledger.clone();
    resume_without_the_store(&mut world, first.clone());
    let second = world.ledger.clone();

    world.agents[PARAMETER].connection = None;
    world.store_is_down = false;
    world.resume(first);
    world.pass(seconds(30));
    world.reconnect(&mut client);
    let seen = world.run(&mut client, "d").unwrap();

    world.agents[OTHER_PARAMETER].connection = None;
    resume_without_the_store(&mut world, second);
    lose_the_first_witness(&mut world);
    expect_loss(&mut world, seen);
}

#[test]
fn a_witness_that_contradicts_old_disks_lets_no_other_vouch_for_them() {
    let (mut world, mut client) = down_to_one_machine();
    let old = world.ledger.clone();
    let seen = world.run(&mut client, "d").unwrap();
    resume_without_the_store(&mut world, old);
    lose_the_first_witness(&mut world);
    expect_loss(&mut world, seen);
}
