//! Machines that stall, answer late or flap, while steps are waiting for them.

use std::time::Duration;

use stepwise_program::{MachineId, Placer};
use stepwise_protocol::client::{CompiledId, Reply, Request};
use stepwise_protocol::control::{Chore, Liveness, Report};
use stepwise_tensor::Tensor;

use super::world::{COMPUTE, Client, PARAMETER, World, adding_with_copies, seconds};

const OTHER_PARAMETER: usize = 1;

pub(super) fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// One step has committed. Later ones run until the test stages them.
fn training(copies: u32) -> (World, Client) {
    training_in(World::new(), copies)
}

pub(super) fn training_in(mut world: World, copies: u32) -> (World, Client) {
    let mut client = world.stranger("run", None);
    world.open(&mut client).unwrap();
    let step = Box::new(adding_with_copies("v", Tensor::scalar(0i64), 4, copies));
    world.call(&mut client, Request::Compile(CompiledId(0), step, Placer::Cost)).unwrap();
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    world.pass(seconds(2));
    world.take_launches();
    (world, client)
}

pub(super) fn holders(world: &World) -> Vec<Vec<&str>> {
    world.ledger.copies().map(|copies| copies.holders.iter().map(|&(machine, _)| machine).collect()).collect()
}

fn stall(world: &mut World, machine: usize, time: Duration) {
    world.agents[machine].stalled = Some(Vec::new());
    world.pass(time);
    world.wake(machine);
}

pub(super) fn avoided(world: &mut World, client: &mut Client) -> Vec<String> {
    let Ok(Reply::Status(status)) = world.call(client, Request::Status) else { panic!() };
    status.machines.into_iter().filter(|it| it.avoided.is_some()).map(|it| it.name).collect()
}

#[test]
fn a_stall_of_a_healthy_machine_costs_nothing() {
    let (mut world, mut client) = training(2);
    world.submit(&mut client, "b");
    stall(&mut world, PARAMETER, millis(450));
    world.pass(seconds(1));
    assert_eq!(world.take_launches().len(), 1);
}

#[test]
fn steps_go_on_without_a_silent_machine_long_before_it_is_given_up() {
    let (mut world, mut client) = training(2);
    let call = world.submit(&mut client, "b");
    world.agents[PARAMETER].is_silent = true;
    world.pass(millis(700));
    let [_, again] = &world.take_launches()[..] else { panic!("it should have been launched again") };
    world.stage(again);
    assert!(world.reply(&client, call).is_some_and(|outcome| outcome.is_ok()));
    assert!(world.closed.is_empty());
}

#[test]
fn the_only_copy_is_waited_for() {
    let (mut world, mut client) = training(1);
    world.submit(&mut client, "b");
    stall(&mut world, PARAMETER, seconds(2));
    world.pass(seconds(1));
    assert_eq!(world.take_launches().len(), 1);
}

#[test]
fn a_long_step_is_not_started_again_for_a_short_stall() {
    let (mut world, mut client) = training(2);
    world.submit(&mut client, "b");
    world.pass(seconds(60));
    stall(&mut world, PARAMETER, seconds(2));
    assert_eq!(world.take_launches().len(), 1);
}

#[test]
fn a_wrong_suspicion_costs_no_copy_and_the_homes_go_back() {
    let (mut world, mut client) = training(2);
    let before: Vec<Vec<String>> =
        holders(&world).iter().map(|it| it.iter().map(|&it| it.into()).collect()).collect();
    world.submit(&mut client, "b");
    stall(&mut world, PARAMETER, millis(800));
    assert_eq!(holders(&world), [["machine-1"]; 2]);
    world.pass(millis(500));
    assert_eq!(holders(&world), before);
    assert!(!world.chores.iter().any(|order| matches!(order.chore, Chore::Copy(_))));
}

#[test]
fn steps_go_on_without_a_silent_task_and_it_keeps_its_copies() {
    let (mut world, mut client) = training(2);
    let before = format!("{:?}", holders(&world));
    let call = world.submit(&mut client, "b");
    world.pass(millis(500));
    world.agents[PARAMETER].liveness = Liveness::Silent;
    world.pass(millis(200));
    assert_eq!(holders(&world), [["machine-1"]; 2]);
    assert_eq!(world.take_launches().len(), 2, "it should have been launched again");
    world.pass(seconds(2));
    world.launches = None;
    world.agents[PARAMETER].liveness = Liveness::Alive;
    assert!(world.wait(&client, call).is_ok());
    world.pass(seconds(1));
    assert_eq!(format!("{:?}", holders(&world)), before);
    assert!(!world.chores.iter().any(|order| matches!(order.chore, Chore::Copy(_))));
}

#[test]
fn a_silent_task_is_waited_for_if_it_has_the_only_copy_or_the_step_is_long() {
    for (copies, head_start) in [(1, 0), (2, 60)] {
        let (mut world, mut client) = training(copies);
        world.submit(&mut client, "b");
        world.pass(seconds(head_start));
        world.agents[PARAMETER].liveness = Liveness::Silent;
        world.pass(seconds(2));
        world.agents[PARAMETER].liveness = Liveness::Alive;
        world.pass(seconds(1));
        assert_eq!(world.take_launches().len(), 1, "with {copies} copies");
    }
}

#[test]
fn a_suspects_copy_saves_the_steps_when_the_other_is_lost() {
    for is_only_the_task in [false, true] {
        let (mut world, mut client) = training(2);
        let call = world.submit(&mut client, "b");
        world.agents[PARAMETER].stalled = Some(Vec::new());
        world.pass(millis(800));
        assert_eq!(holders(&world), [["machine-1"]; 2]);
        if is_only_the_task {
            world.restart_task(OTHER_PARAMETER);
        } else {
            world.disconnect(OTHER_PARAMETER);
        }
        world.pass(millis(300));
        world.launches = None;
        world.wake(PARAMETER);
        assert!(world.wait(&client, call).is_ok(), "with only the task lost: {is_only_the_task}");
        assert_eq!(world.history(&mut client), ["a", "b"]);
    }
}

#[test]
fn a_machine_that_keeps_failing_is_avoided_and_loses_its_shards_homes_for_a_while() {
    let (mut world, mut client) = training(2);
    for outage in 1..=3 {
        assert!(avoided(&mut world, &mut client).is_empty(), "before outage {outage}");
        world.disconnect(PARAMETER);
        world.join(PARAMETER);
        world.pass(seconds(5));
    }
    assert_eq!(avoided(&mut world, &mut client), ["machine-0"]);
    world.submit(&mut client, "b");
    world.pass(seconds(1));
    assert!(holders(&world).iter().all(|holders| holders[0] == "machine-1"));
    world.pass(seconds(300));
    assert!(avoided(&mut world, &mut client).is_empty());
    assert!(holders(&world).iter().any(|holders| holders[0] == "machine-0"));
}

#[test]
fn a_machine_that_gives_up_waiting_for_its_welcome_has_not_failed() {
    let (mut world, mut client) = training(2);
    for _ in 0..4 {
        world.disconnect(COMPUTE);
        world.pass(seconds(2));
        world.join(COMPUTE);
    }
    world.pass(seconds(1));
    assert!(avoided(&mut world, &mut client).is_empty());
}

#[test]
fn a_machine_that_answers_late_keeps_its_shards_homes_unless_steps_have_slowed() {
    let (mut world, mut client) = training(2);
    let mut keys = 0..;
    let mut run_steps = |world: &mut World, client: &mut Client, lag_ms: u64, step_ms: u64| {
        for key in keys.by_ref().take(40) {
            let call = world.submit(client, &key.to_string());
            stall(world, PARAMETER, millis(lag_ms));
            world.pass(millis(step_ms - lag_ms));
            world.take_launches().iter().for_each(|launch| world.stage(launch));
            world.launches = None;
            assert!(world.wait(client, call).is_ok());
            world.take_launches();
        }
    };
    let is_home = |world: &World| holders(world).iter().any(|holders| holders[0] == "machine-0");
    run_steps(&mut world, &mut client, 0, 150);
    run_steps(&mut world, &mut client, 150, 150);
    assert_eq!(avoided(&mut world, &mut client), ["machine-0"]);
    assert!(is_home(&world));
    run_steps(&mut world, &mut client, 300, 300);
    assert!(!is_home(&world));
}

#[test]
fn of_a_link_that_keeps_breaking_the_end_with_no_shards_is_avoided() {
    let (mut world, mut client) = training(2);
    for _ in 0..3 {
        world.report(PARAMETER, Report::LinkBroke(MachineId(COMPUTE as u32)));
        world.report(COMPUTE, Report::LinkBroke(MachineId(PARAMETER as u32)));
        world.pass(seconds(5));
    }
    assert_eq!(avoided(&mut world, &mut client), ["machine-2"]);
}

#[test]
fn a_machine_that_is_making_its_shards_may_be_silent_for_longer() {
    let mut world = World::new();
    world.loads = Some(Vec::new());
    let mut client = world.client("run");
    let call = world.submit(&mut client, "a");
    world.pass(seconds(1));
    stall(&mut world, PARAMETER, seconds(7));
    assert!(world.closed.is_empty());
    world.release_loads();
    assert!(world.wait(&client, call).is_ok());
}

#[test]
fn a_plan_that_held_up_a_step_is_uninstalled_soon_after_its_machine_is_lost() {
    let (mut world, mut client) = training(1);
    let peer = world.agents[PARAMETER].peers[0].index();
    let plans = world.agents[peer].plans.clone();
    assert!(!plans.is_empty());
    world.submit(&mut client, "held up");
    world.agents[PARAMETER].is_silent = true;
    world.pass(seconds(10));
    // A peer that kept it would report a cut once the machine had restarted, and no plan could then use both.
    assert!(world.agents[peer].plans.is_disjoint(&plans));
}

#[test]
fn a_machine_that_stalls_while_it_makes_its_shards_is_not_taken_to_be_cut_off_from_its_peers() {
    let mut world = World::new();
    world.loads = Some(Vec::new());
    let mut client = world.client("run");
    let call = world.submit(&mut client, "a");
    world.pass(seconds(1));
    let peers = world.agents[PARAMETER].peers.clone();
    assert!(!peers.is_empty());
    world.agents[PARAMETER].is_silent = true;
    for second in 0..6 {
        // Only the thread that holds its connection runs, and after three seconds its peers miss it.
        world.report(PARAMETER, Report::Busy);
        for peer in peers.iter().filter(|_| second >= 3) {
            world.agents[peer.index()].unreachable = vec![MachineId(PARAMETER as u32)];
        }
        world.pass(seconds(1));
    }
    world.agents[PARAMETER].is_silent = false;
    world.pass(seconds(1));
    peers.iter().for_each(|peer| world.agents[peer.index()].unreachable.clear());
    world.release_loads();
    assert!(world.wait(&client, call).is_ok());
    assert_eq!(world.agents[PARAMETER].peers, peers);
    assert!(avoided(&mut world, &mut client).is_empty());
}
