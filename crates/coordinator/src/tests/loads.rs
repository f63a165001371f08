//! Loading shards from a store that is small, or has stopped answering.

use std::collections::BTreeSet;

use stepwise_protocol::client::{Error, Reply, Request, Work};
use stepwise_protocol::control::{ChoreError, Report};

use super::world::{Client, PARAMETER, World, seconds};

/// A world in which all is saved, tasks load one at a time, and none ends by itself.
fn saved() -> (World, Client) {
    let mut world = World::new();
    world.settings.chores_at_once = 1;
    world.elect();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    world.loads = Some(Vec::new());
    (world, client)
}

/// How many tasks are loading.
fn loading(world: &World) -> usize {
    BTreeSet::from_iter(world.loads.iter().flatten().map(|(machine, _)| machine)).len()
}

fn fail_a_load(world: &mut World) {
    let (machine, order) = world.loads.as_mut().unwrap().remove(0);
    world.report(machine, Report::Chore(order.id, Err(ChoreError::Store("it is silent".into()))));
}

#[test]
fn only_so_many_tasks_load_at_once_and_a_step_waits_for_as_long_as_that_takes() {
    let (mut world, mut client) = saved();
    world.restart_task(PARAMETER);
    let call = world.submit(&mut client, "b");
    world.pass(seconds(60));
    assert_eq!(loading(&world), 1);
    world.release_loads();
    assert!(matches!(world.wait(&client, call), Ok(Reply::Committed(..))));
}

#[test]
fn only_so_many_tasks_load_for_a_reshard_at_once() {
    let (mut world, mut client) = saved();
    let call = world.send(&mut client, Request::Reshard(vec![("v".into(), 4)]));
    world.pass(seconds(60));
    assert_eq!(loading(&world), 1);
    world.release_loads();
    assert_eq!(world.wait(&client, call), Ok(Reply::Done));
}

#[test]
fn a_step_fails_in_time_though_each_try_takes_15_seconds_to_find_the_store_silent() {
    let (mut world, mut client) = saved();
    world.restart_task(PARAMETER);
    let call = world.submit(&mut client, "b");
    world.pass(seconds(15));
    fail_a_load(&mut world);
    world.pass(seconds(14));
    let outcome = world.reply(&client, call);
    assert!(matches!(&outcome, Some(Err(Error::Unavailable(why))) if why.contains("silent")), "{outcome:?}");
}

#[test]
fn a_load_is_honest_work_again_once_it_gets_further() {
    let (mut world, mut client) = saved();
    world.restart_task(PARAMETER);
    let call = world.submit(&mut client, "b");
    world.pass(seconds(15));
    fail_a_load(&mut world);
    world.pass(seconds(2));
    assert_eq!(world.progress(&mut client).work, Work::Store(None));
    assert!(!world.dump().contains("cannot be loaded"), "one failure is taken for a fault");
    world.pass(seconds(5));
    assert!(world.dump().contains("cannot be loaded") && world.stalled_for(&mut client, call) >= seconds(20));
    let (machine, order) = world.loads.as_ref().unwrap()[0].clone();
    world.report(machine, Report::Loading(order.id, 1));
    world.pass(seconds(60));
    world.release_loads();
    assert!(matches!(world.wait(&client, call), Ok(Reply::Committed(..))));
}

#[test]
fn a_load_that_the_store_failed_is_taken_up_again_though_no_one_waits_for_it() {
    let (mut world, _) = saved();
    world.restart_task(PARAMETER);
    fail_a_load(&mut world);
    world.chores.clear();
    world.release_loads();
    world.pass(seconds(2));
    assert_eq!(world.chores.len(), 2);
}
