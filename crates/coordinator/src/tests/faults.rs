//! Machines and tasks that fail.

use stepwise_program::MachineId;
use stepwise_protocol::StepNumber;
use stepwise_protocol::client::{Error, Reply, Request};

use super::world::{COMPUTE, Client, PARAMETER, World, number, seconds};
use crate::Input;

#[test]
fn a_lost_connection_costs_only_a_pause() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.take_launches();
    let call = world.submit(&mut client, "b");
    world.launches = None;
    world.disconnect(PARAMETER);
    world.pass(seconds(2));
    world.join(PARAMETER);
    assert_eq!(number(world.wait(&client, call)), Ok(2));
}

#[test]
fn the_leaders_own_stall_is_blamed_on_no_agent() {
    let mut world = World::new();
    world.now += seconds(60);
    world.input(Input::Tick);
    assert!(world.agents.iter().all(|agent| agent.connection.is_some()));
    world.agents[COMPUTE].is_silent = true;
    world.pass(seconds(4));
    assert_eq!(world.agents.iter().filter(|agent| agent.connection.is_some()).count(), 2);
}

#[test]
fn an_agent_is_not_silent_while_its_long_report_is_arriving() {
    let mut world = World::new();
    let connection = world.agents[COMPUTE].connection.unwrap();
    world.agents[COMPUTE].is_silent = true;
    for _ in 0..10 {
        world.pass(seconds(1));
        world.input(Input::Arriving(connection));
    }
    assert_eq!(world.agents[COMPUTE].connection, Some(connection));
}

#[test]
fn an_unreachable_shard_fails_its_steps_together_and_rolls_back_only_after_its_grace() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.disconnect(PARAMETER);
    let calls = ["b", "c"].map(|key| world.submit(&mut client, key));
    let Err(Error::Unavailable(why)) = world.wait(&client, calls[0]) else { panic!() };
    assert!(why.contains("'v'") && why.contains("task-0"), "{why}");
    assert!(matches!(world.reply(&client, calls[1]), Some(Err(Error::Unavailable(_)))));

    // A retry of what did commit needs no shard, and no plan.
    world.elect();
    world.reconnect(&mut client);
    client.streak = 1;
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    assert_eq!(world.call(&mut client, Request::Losses), Ok(Reply::Losses(Vec::new())));

    world.pass(world.settings.shard_grace + seconds(1));
    let Err(Error::StepsLost(losses)) = world.run(&mut client, "b") else { panic!() };
    assert_eq!(losses[0].steps, [(StepNumber(1), "a".into())]);
    world.acknowledge(&mut client, losses[0].generation);
    assert_eq!(world.run(&mut client, "a"), Ok(2));
}

#[test]
fn a_shard_that_restarts_empty_rolls_back_at_once_and_every_run_is_told() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    world.run(&mut client, "b").unwrap();
    world.restart_task(PARAMETER);

    let mut restarted = world.client("run");
    let Err(Error::StepsLost(losses)) = world.call(&mut restarted, Request::Save) else { panic!() };
    assert_eq!(
        (losses[0].restored_step, &losses[0].steps[..]),
        (StepNumber(1), &[(StepNumber(2), "b".into())][..])
    );
    world.acknowledge(&mut restarted, losses[0].generation);
    assert_eq!(["a", "b"].map(|key| world.run(&mut restarted, key)), [Ok(1), Ok(3)]);
    assert!(matches!(world.run(&mut client, "c"), Err(Error::StepsLost(_))));
    let mut newcomer = world.client("new");
    assert_eq!(world.run(&mut newcomer, "a"), Ok(4));
}

#[test]
fn a_loss_that_the_workspace_has_not_had_cannot_be_acknowledged() {
    let mut world = World::new();
    let mut client = world.client("run");
    let outcome = world.call(&mut client, Request::Acknowledge(stepwise_protocol::Generation(1)));
    assert!(matches!(outcome, Err(Error::Invalid(_))), "{outcome:?}");
}

#[test]
fn a_rollback_that_loses_no_step_is_not_reported() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.restart_task(PARAMETER);
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    world.call(&mut client, Request::Save).unwrap();
    world.restart_task(PARAMETER);
    assert_eq!(world.run(&mut client, "b"), Ok(2));
    assert_eq!(world.call(&mut client, Request::Losses), Ok(Reply::Losses(Vec::new())));
}

#[test]
fn the_step_that_kills_its_task_is_found_by_running_it_alone() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.take_launches();
    let calls = ["killer", "bystander"].map(|key| world.submit(&mut client, key));
    for running in [2, 2, 1, 1, 1, 1] {
        assert_eq!(world.take_launches().len(), running);
        world.restart_task(PARAMETER);
    }
    let Err(Error::StepFailed(error)) = world.wait(&client, calls[0]) else { panic!() };
    assert!(error.message.contains("task-0"), "{error}");
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    assert_eq!(number(world.wait(&client, calls[1])), Ok(1));
}

#[test]
fn a_long_step_is_not_a_fault() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.take_launches();
    let call = world.submit(&mut client, "a");
    world.pass(seconds(120));
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    assert_eq!(number(world.wait(&client, call)), Ok(1));
}

#[test]
fn a_cut_is_planned_round_if_it_can_be_and_fails_the_step_if_not() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    let peer = world.agents[PARAMETER].peers[0];
    world.agents[PARAMETER].unreachable = vec![peer];
    world.pass(seconds(1));
    assert_eq!(world.run(&mut client, "b"), Ok(2));
    assert!(!world.agents[PARAMETER].peers.contains(&peer));

    world.agents[PARAMETER].unreachable = vec![MachineId(1), MachineId(2)];
    world.pass(seconds(1));
    assert!(matches!(world.run(&mut client, "c"), Err(Error::Unavailable(_))));
    (world.agents[PARAMETER].unreachable, client.streak) = (Vec::new(), 1);
    assert_eq!(world.run(&mut client, "c"), Ok(3));
}

#[test]
fn a_variable_dropped_while_it_loads_is_not_loaded_again_when_its_machine_is_lost() {
    let mut world = World::new();
    world.agents[PARAMETER].is_silent = true;
    let (compiler, mut dropper) = (world.client("run"), world.stranger("dropper", None));
    world.pass(seconds(2));
    world.open(&mut dropper).unwrap();
    world.input(Input::Disconnected(compiler.connection));
    assert_eq!(world.call(&mut dropper, Request::DropVariable("v".into())), Ok(Reply::Done));
    let loads = world.chores.len();
    world.disconnect(PARAMETER);
    world.agents[PARAMETER].is_silent = false;
    world.join(PARAMETER);
    assert_eq!(world.chores.len(), loads);
}

/// The shard's machine has been away for 30 of its 45 seconds, under two leaders, and a third has just been elected.
fn late_in_a_grace() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.disconnect(PARAMETER);
    for _ in 0..2 {
        world.pass(seconds(15));
        world.elect();
    }
    world.open(&mut client).unwrap();
    (world, client)
}

fn has_lost_steps(world: &mut World, client: &mut Client) -> bool {
    world.call(client, Request::Losses) != Ok(Reply::Losses(Vec::new()))
}

#[test]
fn a_new_leader_goes_on_with_a_shards_grace() {
    let (mut world, mut client) = late_in_a_grace();
    world.pass(seconds(14));
    assert!(!has_lost_steps(&mut world, &mut client));
    world.pass(seconds(4));
    assert!(has_lost_steps(&mut world, &mut client));
}

#[test]
fn a_machine_has_time_to_find_a_new_leader_however_little_grace_is_left() {
    let (mut world, mut client) = late_in_a_grace();
    world.pass(seconds(14));
    world.elect();
    world.open(&mut client).unwrap();
    world.pass(seconds(5));
    world.join(PARAMETER);
    world.pass(seconds(60));
    assert!(!has_lost_steps(&mut world, &mut client));
}

#[test]
fn a_shard_that_came_back_has_its_whole_grace_again() {
    for is_same_leader in [true, false] {
        let (mut world, mut client) = late_in_a_grace();
        world.join(PARAMETER);
        world.disconnect(PARAMETER);
        if !is_same_leader {
            world.elect();
            world.open(&mut client).unwrap();
        }
        world.pass(seconds(44));
        assert!(!has_lost_steps(&mut world, &mut client));
    }
}

#[test]
fn a_machine_that_keeps_restarting_does_not_put_off_the_recovery_from_anothers_loss() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.disconnect(PARAMETER);
    let due = world.now + world.settings.shard_grace + seconds(3);
    while world.now < due {
        world.disconnect(COMPUTE);
        world.reboot(COMPUTE);
        world.join(COMPUTE);
        world.pass(seconds(1) / 2);
    }
    assert!(world.ledger.workspaces.values().all(|state| !state.metadata.losses.is_empty()));
}
