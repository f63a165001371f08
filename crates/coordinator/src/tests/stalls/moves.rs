//! Moves and reshards do not starve long steps, and are not starved by them.

use std::time::Duration;

use stepwise_protocol::client::{Error, Move, Reply, Request};

use super::{answer_under, apart, beside_copies, freeze, step_beside};
use crate::tests::sharing::{client_of, reading_v};
use crate::tests::world::{COMPUTE, PARAMETER, seconds};

#[test]
fn a_reshard_is_stalled_while_the_step_that_it_waits_for_is_and_is_not_refused_for_that() {
    let (mut world, mut near, mut far) = apart();
    let step = world.submit(&mut near, "long");
    world.pass(seconds(40));
    assert_eq!(world.call(&mut far, Request::Reshard(vec![("far".into(), 3)])), Ok(Reply::Done));
    world.pass(seconds(1));
    let reshard = world.send(&mut far, Request::Reshard(vec![("far".into(), 4)]));
    world.pass(seconds(10));
    assert_eq!(world.stalled_for(&mut far, reshard), Duration::ZERO);
    (0..10).for_each(|_| freeze(&mut world, PARAMETER, 1000));
    assert_eq!(world.reply(&far, reshard), None);
    assert!(world.stalled_for(&mut far, reshard) >= seconds(9));

    let outcome = answer_under(&mut world, &near, step, |world| freeze(world, PARAMETER, 1000));
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
    assert_eq!(world.wait(&far, reshard), Ok(Reply::Done));
}

/// Has a session make one request after another beside a step of a minute. All must succeed.
fn finish_beside_requests(request: impl Fn(usize) -> Request) {
    for is_writer in [true, false] {
        let (mut world, mut near, mut far) = apart();
        if !is_writer {
            near = client_of(&mut world, "w", None, reading_v());
        }
        let (mut call, mut count) = (None, 0);
        let (outcome, _) = step_beside(&mut world, &mut near, 60, |world| {
            if call.is_none_or(|call| {
                world.reply(&far, call).inspect(|it| assert!(it.is_ok(), "{it:?}")).is_some()
            }) {
                call = Some(world.send(&mut far, request(count)));
                count += 1;
            }
        });
        assert!(outcome.is_ok(), "{outcome:?}");
        assert!(world.wait(&far, call.unwrap()).is_ok());
    }
}

#[test]
fn a_long_step_finishes_beside_one_move_after_another() {
    for name in ["far", "v"] {
        finish_beside_requests(|count| {
            let to = format!("task-{}", (count + usize::from(name == "v")) % 2);
            Request::Move(Move { shards: vec![(name.into(), 0)], to: Some(to) })
        });
    }
}

fn move_far(machine: usize) -> Request {
    Request::Move(Move { shards: vec![("far".into(), 0)], to: Some(format!("task-{machine}")) })
}

#[test]
fn a_long_step_finishes_beside_a_shard_that_is_moved_to_and_fro_between_its_copies() {
    let (mut world, mut near, mut far) = beside_copies();
    let (mut call, mut count) = (None, 0);
    let (outcome, _) = step_beside(&mut world, &mut near, 60, |world| {
        if call.is_none_or(|call| world.reply(&far, call).map(Result::unwrap).is_some()) {
            count += 1;
            call = Some(world.send(&mut far, move_far(count % 2)));
        }
    });
    assert!(outcome.is_ok(), "{outcome:?}");
    assert!(world.wait(&far, call.unwrap()).is_ok());
}

#[test]
fn the_first_move_of_a_shard_with_copies_waits_for_no_step_and_the_next_not_for_ever() {
    for machine in [1, COMPUTE] {
        let (mut world, mut near, mut far) = beside_copies();
        world.submit(&mut near, "endless");
        // A stream waits 5 s for the step before it is sealed.
        for (machine, most) in [(machine, 8), (PARAMETER, 20)] {
            let call = world.send(&mut far, move_far(machine));
            world.pass(seconds(most));
            assert_eq!(world.reply(&far, call), Some(Ok(Reply::Done)));
        }
    }
}

#[test]
fn a_move_that_waits_for_a_step_holds_up_no_failover() {
    let (mut world, mut near, mut far) = beside_copies();
    world.submit(&mut near, "endless");
    world.call(&mut far, move_far(1)).unwrap();
    let call = world.send(&mut far, move_far(PARAMETER));
    world.pass(seconds(2));
    assert_eq!(world.reply(&far, call), None);
    world.disconnect(1);
    world.pass(seconds(4));
    assert_eq!(world.reply(&far, call), Some(Ok(Reply::Done)));
}

#[test]
fn a_long_step_finishes_beside_one_reshard_after_another() {
    finish_beside_requests(|count| Request::Reshard(vec![("far".into(), 3 + count as u32 % 2)]));
}
