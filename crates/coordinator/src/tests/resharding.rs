//! A reshard changes nothing until its new shards have loaded.

use stepwise_protocol::client::{CallId, Error, Reply, Request};
use stepwise_protocol::control::Chore;

use super::world::{Client, PARAMETER, World};

/// "a" has committed and is in no checkpoint. The save for a reshard of "v" into four is being held back.
fn resharding() -> (World, Client, CallId) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "a").unwrap();
    world.chores.clear();
    world.saves = Some(Vec::new());
    let call = world.send(&mut client, Request::Reshard(vec![("v".into(), 4)]));
    assert_eq!(world.reply(&client, call), None);
    (world, client, call)
}

fn shards(world: &mut World, client: &mut Client) -> usize {
    let Ok(Reply::Variables(variables)) = world.call(client, Request::Variables) else { panic!() };
    variables[0].homes.len()
}

#[test]
fn the_new_shards_need_the_store_no_more_once_the_old_ones_have_gone() {
    let (mut world, mut client, call) = resharding();
    world.release_saves();
    assert_eq!(world.wait(&client, call), Ok(Reply::Done));
    assert_eq!(shards(&mut world, &mut client), 4);
    assert!(!world.chores.iter().any(|order| matches!(order.chore, Chore::Load(_))));
    assert_eq!(world.history(&mut client), ["a"]);
}

#[test]
fn a_step_that_writes_the_variable_meanwhile_stands() {
    let (mut world, mut client, call) = resharding();
    world.run(&mut client, "b").unwrap();
    world.release_saves();
    assert!(matches!(world.wait(&client, call), Err(Error::Checkpoint(_))));
    assert_eq!(shards(&mut world, &mut client), 2);
    assert_eq!(world.run(&mut client, "c"), Ok(3));
}

#[test]
fn a_loss_meanwhile_ends_the_reshard() {
    let (mut world, mut client, call) = resharding();
    world.restart_task(PARAMETER);
    world.release_saves();
    assert!(matches!(world.wait(&client, call), Err(Error::StepsLost(_))));
    assert_eq!(shards(&mut world, &mut client), 2);
}
