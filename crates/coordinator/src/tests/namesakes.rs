//! Which of two agents with one name has it.

use stepwise_protocol::Incarnation;
use stepwise_protocol::control::{Join, Report};

use super::world::{COMPUTE, Client, PARAMETER, World, seconds};
use crate::{ConnectionId, Input};

/// The life of every agent in a new world.
const FIRST: Incarnation = Incarnation(0);
const STRANGER: Incarnation = Incarnation(77);
const OTHER_PARAMETER: usize = 1;

/// The machine's first agent has been replaced, and then a step has committed.
fn replaced(machine: usize) -> (World, Client) {
    let mut world = World::new();
    world.disconnect(machine);
    world.reboot(machine);
    world.join(machine);
    let mut client = world.client("run");
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    (world, client)
}

fn elect_without(world: &mut World, machine: usize) {
    world.agents[machine].connection = None;
    world.elect();
}

#[test]
fn an_agent_that_was_replaced_is_kept_out_though_it_finds_a_new_leader_first() {
    let (mut world, mut client) = replaced(PARAMETER);
    elect_without(&mut world, PARAMETER);
    assert!(!world.admits_namesake(PARAMETER, FIRST));
    world.join(PARAMETER);
    world.reconnect(&mut client);
    assert_eq!(world.run(&mut client, "b"), Ok(2));
}

#[test]
fn it_is_kept_out_for_the_whole_grace_of_the_agent_that_has_the_shards_and_no_longer() {
    let (mut world, _) = replaced(PARAMETER);
    world.disconnect(OTHER_PARAMETER);
    world.disconnect(PARAMETER);
    world.pass(world.settings.shard_grace / 2);
    world.elect();
    world.pass(world.settings.shard_grace / 2 - seconds(2));
    assert!(!world.admits_namesake(PARAMETER, FIRST));
    world.pass(seconds(4));
    assert!(world.admits_namesake(PARAMETER, FIRST));
}

#[test]
fn a_machine_without_shards_passes_to_it_once_the_other_is_given_up() {
    let (mut world, _) = replaced(COMPUTE);
    elect_without(&mut world, COMPUTE);
    assert!(!world.admits_namesake(COMPUTE, FIRST));
    world.pass(seconds(5));
    assert!(!world.admits_namesake(COMPUTE, FIRST));
    world.pass(seconds(6));
    assert!(world.admits_namesake(COMPUTE, FIRST));
}

#[test]
fn a_second_agent_that_was_started_by_mistake_is_kept_out_in_the_same_way() {
    let (mut world, _) = replaced(PARAMETER);
    for _ in 0..4 {
        assert!(!world.admits_namesake(PARAMETER, STRANGER));
        world.pass(seconds(1));
    }
    elect_without(&mut world, PARAMETER);
    assert!(!world.admits_namesake(PARAMETER, STRANGER));
}

#[test]
fn an_agent_that_restarts_waits_only_until_its_old_connection_is_given_up() {
    let (mut world, _) = replaced(PARAMETER);
    world.agents[PARAMETER].is_silent = true;
    while world.agents[PARAMETER].connection.is_some() {
        assert!(!world.admits_namesake(PARAMETER, STRANGER));
        world.pass(seconds(1) / 2);
    }
    assert!(world.admits_namesake(PARAMETER, STRANGER));
}

#[test]
fn an_agent_that_restarts_during_an_election_waits_only_while_the_others_assemble() {
    let (mut world, _) = replaced(PARAMETER);
    elect_without(&mut world, PARAMETER);
    world.pass(seconds(5));
    assert!(world.admits_namesake(PARAMETER, STRANGER));
}

#[test]
fn a_second_agent_that_is_started_during_an_election_does_not_take_the_name() {
    let (mut world, mut client) = replaced(PARAMETER);
    elect_without(&mut world, PARAMETER);
    assert!(!world.admits_namesake(PARAMETER, STRANGER));
    world.join(PARAMETER);
    world.reconnect(&mut client);
    assert_eq!(world.run(&mut client, "b"), Ok(2));
}

#[test]
#[should_panic(expected = "known issue: late_join_of_a_dead_agent_takes_the_name")]
fn a_join_that_arrives_after_its_agent_has_died_does_not_keep_out_the_one_with_the_shards() {
    let (mut world, mut client) = replaced(PARAMETER);
    world.disconnect(PARAMETER);
    let (connection, join) = (ConnectionId(u64::MAX), world.introduction(PARAMETER));
    world.input(Input::Report(connection, Report::Join(Box::new(Join { incarnation: STRANGER, ..join }))));
    world.input(Input::Disconnected(connection));
    world.pass(seconds(15));
    world.join(PARAMETER);
    let is_back = world.agents[PARAMETER].connection.is_some_and(|it| !world.closed.contains(&it));
    assert!(is_back, "known issue: late_join_of_a_dead_agent_takes_the_name");
    assert_eq!(world.run(&mut client, "b"), Ok(2));
}
