//! Which copies a new leader starts with.

use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Request};
use stepwise_tensor::Tensor;

use super::world::{Client, PARAMETER, World, adding_with_copies, seconds};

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
