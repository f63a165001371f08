//! Which of two agents with one name has it.

use stepwise_ledger::Presence;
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

/// The first agent's successor has died too, before the present one was started. Its join is still on its way.
fn with_late_join(change: fn(&mut Join)) -> (World, Client, impl FnOnce(&mut World)) {
    let mut world = World::new();
    world.disconnect(PARAMETER);
    let (connection, mut join) = (ConnectionId(world.fresh_id()), world.introduction(PARAMETER));
    change(&mut join);
    world.reboot(PARAMETER);
    world.join(PARAMETER);
    let mut client = world.client("run");
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    let deliver = move |world: &mut World| {
        let join = Box::new(Join { incarnation: STRANGER, ..join });
        world.input(Input::Report(connection, Report::Join(join)));
        world.input(Input::Disconnected(connection));
    };
    (world, client, deliver)
}

fn expect_shards_kept(world: &mut World, client: &mut Client) {
    world.pass(seconds(15));
    assert_eq!(world.ledger.machines[PARAMETER].presence, Presence::Away);
    world.join(PARAMETER);
    assert!(world.agents[PARAMETER].connection.is_some_and(|it| !world.closed.contains(&it)));
    world.reconnect(client);
    assert_eq!(world.run(client, "b"), Ok(2));
}

/// The dead agent offered the same tasks, or had been started with another memory limit.
const OFFERS: [fn(&mut Join); 2] = [|_| {}, |join| join.tasks[0].memory_bytes /= 2];

#[test]
fn a_join_that_arrives_after_its_agent_has_died_does_not_keep_out_the_one_with_the_shards() {
    for offer in OFFERS {
        let (mut world, mut client, deliver) = with_late_join(offer);
        world.disconnect(PARAMETER);
        deliver(&mut world);
        expect_shards_kept(&mut world, &mut client);
    }
}

#[test]
fn nor_does_one_that_arrives_at_a_later_leader() {
    for (offer, has_restarted) in OFFERS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, mut client, deliver) = with_late_join(offer);
        world.agents[PARAMETER].connection = None;
        if has_restarted {
            world.resume(world.ledger.clone());
        } else {
            world.elect();
        }
        world.pass(seconds(5));
        deliver(&mut world);
        expect_shards_kept(&mut world, &mut client);
    }
}

#[test]
fn an_agents_own_late_join_does_not_cost_it_its_connection() {
    let mut world = World::new();
    let (connection, join) = (ConnectionId(world.fresh_id()), world.introduction(PARAMETER));
    world.join(PARAMETER);
    world.input(Input::Report(connection, Report::Join(Box::new(join))));
    assert!(world.closed.contains(&connection));
    assert!(!world.closed.contains(&world.agents[PARAMETER].connection.unwrap()));
}
