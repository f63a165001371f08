//! A step that faults keep restarting fails in time, and so do the calls behind it.

use stepwise_graph::NodeId;
use stepwise_protocol::client::{Error, Progress, Reply, Request};
use stepwise_protocol::control::Report;
use stepwise_protocol::deadline::{CallKind, Deadline, Waiter};
use stepwise_protocol::step::Failure;
use stepwise_protocol::timing::{CLIENT_MOST_STALLED, CLIENT_PATIENCE};

use super::started;
use crate::tests::sharing::{client_of, reading_v};
use crate::tests::world::{PARAMETER, World, seconds};

/// Whether a step that a fault undoes after each such lull fails within thirty seconds of its first attempt.
fn fails_in_time_between_faults(lull: u64) -> bool {
    let (mut world, mut client) = started();
    let (call, deadline) = (world.submit(&mut client, "long"), world.now + seconds(lull + 30));
    while world.reply(&client, call).is_none() {
        world.pass(seconds(lull));
        world.disconnect(PARAMETER);
        world.join(PARAMETER);
    }
    world.now <= deadline
}

#[test]
fn a_step_that_never_gets_further_than_before_fails_within_thirty_seconds_of_its_best_attempt() {
    (12..30).for_each(|lull| assert!(fails_in_time_between_faults(lull), "every {lull} s"));
}

#[test]
fn a_step_whose_faults_are_further_apart_outlasts_the_first_and_fails_at_the_second() {
    for lull in [30, 35, 60, 290] {
        let (mut world, mut client) = started();
        let call = world.submit(&mut client, "long");
        for _ in 0..2 {
            world.pass(seconds(lull));
            assert_eq!(world.reply(&client, call), None, "every {lull} s");
            world.disconnect(PARAMETER);
            world.join(PARAMETER);
        }
        assert!(matches!(world.reply(&client, call), Some(Err(Error::Unavailable(_)))), "every {lull} s");
    }
}

#[test]
fn a_save_that_has_waited_for_a_steps_failed_attempts_fails_with_it_and_a_recent_one_does_not() {
    let (mut world, mut client) = started();
    let (step, mut saves) = (world.submit(&mut client, "long"), Vec::new());
    for _ in 0..2 {
        saves.push(world.send(&mut client, Request::Save));
        world.pass(seconds(18));
        world.disconnect(PARAMETER);
        world.join(PARAMETER);
    }
    for call in [step, saves[0]] {
        assert!(matches!(world.reply(&client, call), Some(Err(Error::Unavailable(_)))));
    }
    assert!(matches!(world.wait(&client, saves[1]), Ok(Reply::Saved(_))));
}

#[test]
fn no_kind_of_call_outlasts_the_bound_behind_a_step_that_faults_have_failed() {
    let requests = [
        (Request::Pin, CallKind::Other),
        (Request::PinRows(vec![("v".into(), 0..1)]), CallKind::Other),
        (Request::Save, CallKind::Save),
        (Request::SaveFull, CallKind::Save),
        (Request::Reshard(vec![("v".into(), 1)]), CallKind::Other),
        (Request::DropVariable("v".into()), CallKind::Other),
    ];
    let clients_deadline = Deadline { least_wait: CLIENT_PATIENCE, most_stalled: CLIENT_MOST_STALLED };
    // With these lulls the step fails for a shard that is out of reach, or for repeating its work.
    for lull in [5, 13, 14, 18, 26] {
        for (request, kind) in &requests {
            let (mut world, mut client) = started();
            let step = world.submit(&mut client, "long");
            let waiter =
                Waiter { call: world.send(&mut client, request.clone()), began: world.now, kind: *kind };
            world.pass(seconds(13));
            world.disconnect(PARAMETER);
            world.join(PARAMETER);
            world.pass(seconds(lull));
            world.disconnect(PARAMETER);
            assert!(matches!(world.wait(&client, step), Err(Error::Unavailable(_))));
            world.pass((waiter.began + seconds(29)).saturating_sub(world.now) + seconds(1));
            let Progress { stalls, now, .. } = world.progress(&mut client);
            assert!(
                world.reply(&client, waiter.call).is_some()
                    || stalls.has_expired(waiter, clients_deadline, now),
                "{request:?} goes on after {:?}, with a lull of {lull} s",
                now - waiter.began
            );
        }
    }
}

#[test]
fn an_attempt_is_not_long_for_having_waited_behind_a_step_that_failed() {
    let mut world = World::new();
    let mut client = client_of(&mut world, "w", None, reading_v());
    world.take_launches();
    let [_, call] = ["bad", "next"].map(|key| world.submit(&mut client, key));
    let bad = world.take_launches().remove(0);
    world.pass(seconds(10));
    world.report(PARAMETER, Report::Failed(bad.key, Failure::new(NodeId(0), "a bad batch")));
    world.pass(seconds(4));
    world.disconnect(PARAMETER);
    assert!(world.stalled_for(&mut client, call) >= seconds(4));
}
