//! Variables wait for a parameter task, however late it is.

use stepwise_ledger::Ledger;
use stepwise_protocol::client::Error;

use super::world::{COMPUTE, PARAMETER, World, seconds};

/// A new cluster that only the compute machine has joined, an hour ago.
fn without_parameter_tasks(has_parameter_tasks: bool) -> World {
    let mut world = World::new();
    world.agents[..COMPUTE].iter_mut().for_each(|agent| agent.connection = None);
    world.settings.has_parameter_tasks = has_parameter_tasks;
    world.ledger = Ledger::default();
    world.elect();
    world.pass(seconds(3600));
    world
}

fn holders(world: &World) -> Vec<&str> {
    world.ledger.copies().flat_map(|copies| copies.holders).map(|(machine, _)| machine).collect()
}

#[test]
fn a_step_waits_for_a_late_parameter_task() {
    let mut world = without_parameter_tasks(true);
    let mut client = world.client("run");
    let call = world.submit(&mut client, "a");
    world.pass(seconds(8));
    assert!(holders(&world).is_empty());
    world.join(PARAMETER);
    assert!(world.wait(&client, call).is_ok());
    assert_eq!(holders(&world), ["machine-0"; 2]);
}

#[test]
fn a_step_is_told_what_to_do_if_none_comes() {
    let mut world = without_parameter_tasks(true);
    let mut client = world.client("run");
    let Err(Error::Unavailable(why)) = world.run(&mut client, "a") else { panic!("it should be refused") };
    assert!(why.contains("'v'") && why.contains("--no-parameter-tasks"), "{why}");
    assert!(holders(&world).is_empty());
}

#[test]
fn the_operator_can_say_that_there_are_none() {
    let mut world = without_parameter_tasks(false);
    let mut client = world.client("run");
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    assert_eq!(holders(&world), ["machine-2"; 2]);
}

#[test]
fn a_workspace_that_is_recovered_from_the_store_waits_too() {
    let mut world = World::new();
    let mut client = world.client("run");
    assert_eq!(world.run(&mut client, "a"), Ok(1));
    world.call(&mut client, stepwise_protocol::client::Request::Save).unwrap();
    world.agents[..COMPUTE].iter_mut().for_each(|agent| agent.connection = None);
    world.ledger = Ledger::default();
    world.elect();
    world.pass(seconds(120));
    assert!(!holders(&world).contains(&"machine-2"));
    world.join(PARAMETER);
    world.pass(seconds(5));
    assert_eq!(holders(&world), ["machine-0"; 2]);
}
