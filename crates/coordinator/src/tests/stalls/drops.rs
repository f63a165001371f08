//! Drops of variables and long steps do not starve each other.

use std::time::Duration;

use stepwise_program::Placer;
use stepwise_protocol::client::{CallId, CompiledId, Error, Reply, Request};
use stepwise_protocol::step::Launch;

use super::{apart, finish_beside, freeze, long_step_under, started};
use crate::tests::sharing::{adding_to, client_of, reading_v};
use crate::tests::world::{Client, PARAMETER, World, seconds};

#[test]
fn a_long_step_finishes_beside_drops_of_a_variable_that_another_step_is_using() {
    let (mut world, mut near, mut far) = apart();
    let (mut dropper, mut last) = (world.client("dropper"), None);
    let outcome = long_step_under(&mut world, &mut near, |world| {
        let key = format!("{:?}", world.now);
        last = Some(world.submit(&mut far, &key));
        world.pass(seconds(1));
        let dropped = world.call(&mut dropper, Request::DropVariable("far".into()));
        assert!(matches!(dropped, Ok(Reply::Done) | Err(Error::Invalid(_))), "{dropped:?}");
    });
    assert!(outcome.is_ok(), "{outcome:?}");

    // The withdrawn attempts wrote to the variable that was dropped, so only new ones may commit.
    world.pass(seconds(1));
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    assert!(world.wait(&far, last.unwrap()).is_ok());
}

#[test]
fn a_long_step_finishes_beside_drops_of_its_own_variable() {
    let (mut world, mut client) = started();
    let mut dropper = world.client("dropper");
    let (call, mut launched) = (world.submit(&mut client, "long"), world.now);
    while world.now - launched < seconds(60) {
        world.pass(seconds(15));
        world.send(&mut dropper, Request::DropVariable("v".into()));
        world.pass(seconds(1));
        if !world.take_launches().is_empty() {
            launched = world.now;
        }
        let has_failed = matches!(world.reply(&client, call), Some(Err(Error::Unavailable(_))));
        assert!(!has_failed, "the step is worn out");
        assert!(world.now < seconds(600), "it has no outcome");
    }
}

/// Restarts a client's step twice by drops of "v", each time after 20 seconds. It is then protected for 40.
fn protect(world: &mut World, client: &mut Client, dropper: &mut Client) -> (CallId, Launch) {
    let call = world.submit(client, "long");
    for _ in 0..2 {
        world.pass(seconds(20));
        world.take_launches();
        world.call(dropper, Request::DropVariable("v".into())).unwrap();
    }
    world.pass(seconds(2));
    (call, world.take_launches().remove(0))
}

#[test]
fn saves_pass_a_drop_that_waits_for_a_step_and_do_not_starve_it() {
    let (mut world, mut client) = started();
    let (mut dropper, mut saver) = (world.client("dropper"), world.client("saver"));
    let (call, launch) = protect(&mut world, &mut client, &mut dropper);
    let drop = world.send(&mut dropper, Request::DropVariable("v".into()));
    world.pass(seconds(20));
    assert!(matches!(world.call(&mut saver, Request::Save), Ok(Reply::Saved(_))));
    assert_eq!(world.reply(&dropper, drop), None);

    world.stage(&launch);
    assert!(world.wait(&client, call).is_ok());
    assert_eq!(world.wait(&dropper, drop), Ok(Reply::Done));
}

#[test]
fn a_drop_is_stalled_while_the_step_that_it_waits_for_is() {
    let (mut world, mut client) = started();
    let mut dropper = world.client("dropper");
    protect(&mut world, &mut client, &mut dropper);
    let drop = world.send(&mut dropper, Request::DropVariable("v".into()));
    world.pass(seconds(10));
    assert_eq!(world.stalled_for(&mut dropper, drop), Duration::ZERO);
    (0..10).for_each(|_| freeze(&mut world, PARAMETER, 1000));
    assert_eq!(world.reply(&dropper, drop), None);
    assert!(world.stalled_for(&mut dropper, drop) >= seconds(9));
}

#[test]
fn a_drop_that_has_waited_in_vain_for_a_step_is_followed_by_shorter_waits() {
    let (mut world, mut client) = started();
    let mut dropper = world.client("dropper");
    protect(&mut world, &mut client, &mut dropper);
    let drop = world.send(&mut dropper, Request::DropVariable("v".into()));
    world.pass(seconds(45));
    assert_eq!(world.reply(&dropper, drop), Some(Ok(Reply::Done)));
    for _ in 0..2 {
        world.pass(seconds(1));
        let drop = world.send(&mut dropper, Request::DropVariable("v".into()));
        world.pass(seconds(12));
        assert_eq!(world.reply(&dropper, drop), Some(Ok(Reply::Done)));
    }
}

#[test]
fn a_long_step_finishes_beside_drops_which_do_not_wait_for_it() {
    let mut world = World::new();
    let mut evaluator = client_of(&mut world, "w", None, reading_v());
    let mut other = world.client("other");
    world.take_launches();
    let long = world.submit(&mut evaluator, "long");
    let (mut turns, mut longest_drop) = (0, Duration::ZERO);
    finish_beside(&mut world, |world, _| {
        turns += 1;
        let scratch = Request::Compile(CompiledId(turns), Box::new(adding_to("scratch")), Placer::Cost);
        world.call(&mut other, scratch).unwrap();
        let began = world.now;
        assert_eq!(world.call(&mut other, Request::DropVariable("scratch".into())), Ok(Reply::Done));
        longest_drop = longest_drop.max(world.now - began);
        world.send(&mut other, Request::Release(CompiledId(turns)));
    });
    assert!(world.wait(&evaluator, long).is_ok() && longest_drop < seconds(1));
    assert!(world.dump().contains("incoming: {}"), "the dropped shards are let go once it has finished");
}

#[test]
fn drops_of_its_own_variable_one_after_another_let_a_step_finish() {
    for length in [seconds(8), seconds(60)] {
        let (mut world, mut client) = started();
        let mut dropper = world.client("dropper");
        let (call, began) = (world.submit(&mut client, "a"), world.now);
        let (mut attempt, mut drop) = ((world.take_launches().remove(0), world.now), None);
        let outcome = loop {
            assert!(world.now - began < seconds(200), "it has no outcome");
            world.pass(seconds(1));
            if drop.is_none_or(|call| world.reply(&dropper, call).is_some()) {
                drop = Some(world.send(&mut dropper, Request::DropVariable("v".into())));
            }
            world.take_launches().into_iter().for_each(|launch| attempt = (launch, world.now));
            if world.now - attempt.1 >= length {
                world.stage(&attempt.0);
            }
            if let Some(outcome) = world.reply(&client, call) {
                break outcome;
            }
        };
        assert!(outcome.is_ok(), "{outcome:?}");
    }
}
