//! The status says that a machine can be stopped only when that loses no step.

use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Reply, Request, Status};
use stepwise_protocol::control::{Chore, Liveness, Report};
use stepwise_tensor::Tensor;

use super::world::{COMPUTE, Client, PARAMETER, World, adding_with_copies, seconds};

fn status(world: &mut World, client: &mut Client) -> Status {
    let Ok(Reply::Status(status)) = world.call(client, Request::Status) else { panic!() };
    status
}

fn drain(world: &mut World, client: &mut Client, machine: usize) {
    assert_eq!(world.call(client, Request::Drain(format!("machine-{machine}"), true)), Ok(Reply::Done));
}

fn holds_a_shard(world: &World, machine: usize) -> bool {
    world
        .ledger
        .copies()
        .flat_map(|copies| copies.holders)
        .any(|(name, _)| name == format!("machine-{machine}"))
}

fn compiling(copies: u32) -> Request {
    let step = Box::new(adding_with_copies("v", Tensor::scalar(0i64), 4, copies));
    Request::Compile(CompiledId(0), step, Placer::Cost)
}

fn opened() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    (world, client)
}

#[test]
fn a_machine_that_is_loading_a_new_shard_is_not_drained_until_that_has_moved_off() {
    let (mut world, mut client) = opened();
    world.call(&mut client, compiling(1)).unwrap();
    world.run(&mut client, "a").unwrap();
    world.call(&mut client, Request::Reshard(vec![("v".into(), 1)])).unwrap();
    let idle = (0..2).find(|&machine| !holds_a_shard(&world, machine)).unwrap();
    world.loads = Some(Vec::new());
    let reshard = world.send(&mut client, Request::Reshard(vec![("v".into(), 4)]));
    let mut loads = world.loads.iter().flatten();
    assert!(loads.any(|(machine, order)| *machine == idle && matches!(order.chore, Chore::LoadSuccessor(_))));

    drain(&mut world, &mut client, idle);
    world.pass(seconds(2));
    assert!(status(&mut world, &mut client).machines[idle].in_use);
    world.release_loads();
    assert_eq!(world.wait(&client, reshard), Ok(Reply::Done));
    world.pass(seconds(5));
    assert!(!status(&mut world, &mut client).machines[idle].in_use && !holds_a_shard(&world, idle));
}

#[test]
fn no_variable_is_made_on_a_machine_that_was_drained_while_its_step_was_planned() {
    let (mut world, mut client) = opened();
    world.plans = Some(Vec::new());
    let compile = world.send(&mut client, compiling(1));
    assert!(world.plans.as_ref().is_some_and(|held| !held.is_empty()));
    drain(&mut world, &mut client, PARAMETER);
    assert!(!status(&mut world, &mut client).machines[PARAMETER].in_use);
    world.release_plans();
    assert!(!holds_a_shard(&world, PARAMETER));
    world.wait(&client, compile).unwrap();
    assert!(!holds_a_shard(&world, PARAMETER));
    assert_eq!(world.run(&mut client, "a"), Ok(1));
}

/// One step has committed on two copies of each of two shards.
fn with_copies() -> (World, Client) {
    let (mut world, mut client) = opened();
    world.call(&mut client, compiling(2)).unwrap();
    world.run(&mut client, "a").unwrap();
    assert_eq!(missing_copies(&mut world, &mut client), 0);
    (world, client)
}

fn missing_copies(world: &mut World, client: &mut Client) -> u32 {
    status(world, client).workspaces[0].missing_copies
}

#[test]
fn a_copy_is_missing_from_the_moment_that_its_machine_goes_until_it_has_been_made_again() {
    let (mut world, mut client) = with_copies();
    world.disconnect(PARAMETER);
    assert_eq!(missing_copies(&mut world, &mut client), 2);

    // The machine is back empty, and has yet to say so.
    world.reboot(PARAMETER);
    world.agents[PARAMETER].is_deaf = true;
    world.join(PARAMETER);
    assert!(holds_a_shard(&world, PARAMETER));
    assert_eq!(missing_copies(&mut world, &mut client), 2);

    world.agents[PARAMETER].is_deaf = false;
    world.join(PARAMETER);
    world.pass(seconds(5));
    assert_eq!(missing_copies(&mut world, &mut client), 0);
}

#[test]
fn a_copy_on_a_frozen_task_is_missing() {
    let (mut world, mut client) = with_copies();
    world.agents[PARAMETER].liveness = Liveness::Frozen;
    world.report(PARAMETER, Report::Heartbeat(world.health(PARAMETER)));
    assert_eq!(missing_copies(&mut world, &mut client), 2);
}

#[test]
fn a_drain_moves_an_only_copy_to_a_parameter_task_though_its_neighbours_standby_is_on_a_compute_task() {
    let (mut world, mut client) = opened();
    let other = 1;
    world.disconnect(other);
    world.pass(seconds(15));
    world.call(&mut client, compiling(2)).unwrap();
    world.run(&mut client, "a").unwrap();
    let single = Box::new(adding_with_copies("single", Tensor::scalar(0i64), 4, 1));
    world.call(&mut client, Request::Compile(CompiledId(0), single, Placer::Cost)).unwrap();
    world.run(&mut client, "b").unwrap();
    world.join(other);
    assert!(holds_a_shard(&world, COMPUTE));

    // The machine joined 18 s ago, so the leader does not wait for more changes, and the copies start before any hand-over.
    drain(&mut world, &mut client, PARAMETER);
    world.pass(seconds(60));
    assert!(!holds_a_shard(&world, PARAMETER));
    let singles = world.ledger.copies().filter(|copies| copies.variable == "single");
    let holders: Vec<_> = singles.flat_map(|copies| copies.holders).collect();
    let is_safe = holders.iter().all(|(machine, _)| *machine == format!("machine-{other}"));
    assert!(is_safe, "{holders:?}");
}

fn is_released(world: &World, machine: usize) -> bool {
    world.agents[machine].is_released
}

#[test]
fn a_machine_that_has_been_given_notice_is_released_once_it_is_drained_and_is_used_again_when_it_is_back() {
    let (mut world, mut client) = opened();
    world.call(&mut client, compiling(1)).unwrap();
    world.run(&mut client, "a").unwrap();
    world.holds_copies = true;
    world.report(PARAMETER, Report::Leaving);
    world.pass(seconds(5));
    assert!(status(&mut world, &mut client).machines[PARAMETER].draining && !is_released(&world, PARAMETER));

    world.holds_copies = false;
    world.elect();
    world.report(PARAMETER, Report::Leaving);
    world.pass(seconds(5));
    assert!(is_released(&world, PARAMETER) && !holds_a_shard(&world, PARAMETER));
    world.disconnect(PARAMETER);
    world.reboot(PARAMETER);
    world.join(PARAMETER);
    world.pass(seconds(10));
    assert!(holds_a_shard(&world, PARAMETER));
    world.reconnect(&mut client);
    assert_eq!(world.run(&mut client, "b"), Ok(2));
}

#[test]
fn machines_do_not_wait_out_their_notices_if_all_are_leaving() {
    let (mut world, _) = with_copies();
    (0..3).for_each(|machine| world.report(machine, Report::Leaving));
    world.pass(seconds(1) / 10);
    assert!((0..3).all(|machine| is_released(&world, machine)));
}

#[test]
fn a_machine_that_comes_back_is_ready_only_once_no_shard_lacks_a_copy() {
    let (mut world, _) = with_copies();
    world.holds_copies = true;
    world.disconnect(PARAMETER);
    world.reboot(PARAMETER);
    world.pass(seconds(3));
    world.join(PARAMETER);
    world.report(PARAMETER, Report::AwaitsReadiness);
    world.pass(seconds(10));
    assert!(!world.agents[PARAMETER].is_ready);

    world.holds_copies = false;
    world.restart_task(COMPUTE);
    world.pass(seconds(5));
    assert!(world.agents[PARAMETER].is_ready);
}

#[test]
fn a_machine_with_an_only_copy_is_not_released_because_the_others_are_cut_off_for_a_moment() {
    let (mut world, mut client) = opened();
    world.call(&mut client, compiling(1)).unwrap();
    world.run(&mut client, "a").unwrap();
    (1..3).for_each(|machine| world.disconnect(machine));
    world.report(PARAMETER, Report::Leaving);
    world.pass(seconds(5));
    assert!(!is_released(&world, PARAMETER));
    (1..3).for_each(|machine| world.join(machine));
    world.pass(seconds(5));
    assert!(is_released(&world, PARAMETER) && !holds_a_shard(&world, PARAMETER));
}
