//! A session takes up a crashed one's run, whose steps must not commit behind its own.

use stepwise_graph::NodeId;
use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Error, Request};
use stepwise_protocol::control::Report;
use stepwise_protocol::step::Failure;

use super::sharing::adding_to;
use super::world::{COMPUTE, Client, World, number, seconds, step};
use crate::Input;

/// Two sessions of one run, with launches held.
fn pair() -> (World, Client, Client) {
    let mut world = World::new();
    let (crashed, heir) = (world.client("run"), world.client("run"));
    world.take_launches();
    (world, crashed, heir)
}

/// The heir runs "b", which could overtake anything, and then whatever else has been launched is staged.
fn history_after_next_step(world: &mut World, heir: &mut Client) -> Vec<String> {
    world.call(heir, Request::Compile(CompiledId(0), Box::new(adding_to("other")), Placer::Cost)).unwrap();
    let held = world.launches.take().unwrap();
    assert_eq!(world.run(heir, "b"), Ok(1));
    held.iter().for_each(|launch| world.stage(launch));
    world.pass(seconds(1));
    world.history(heir)
}

#[test]
fn a_closed_sessions_running_steps_never_commit() {
    let (mut world, mut crashed, mut heir) = pair();
    world.submit(&mut crashed, "a");
    world.input(Input::Disconnected(crashed.connection));
    assert_eq!(history_after_next_step(&mut world, &mut heir), ["b"]);
}

#[test]
fn a_cancel_takes_back_every_attempt_at_its_request() {
    for is_heirs_running in [false, true] {
        let (mut world, mut crashed, mut heir) = pair();
        let (first, retry) = if is_heirs_running {
            let retry = world.submit(&mut heir, "a");
            (world.submit(&mut crashed, "a"), retry)
        } else {
            (world.submit(&mut crashed, "a"), world.submit(&mut heir, "a"))
        };
        world.call(&mut heir, Request::Cancel(retry)).unwrap();
        assert_eq!(history_after_next_step(&mut world, &mut heir), ["b"]);
        assert_eq!(world.reply(&heir, retry), Some(Err(Error::Cancelled)));
        assert_eq!(world.reply(&crashed, first), Some(Err(Error::Cancelled)));
    }
}

#[test]
fn a_cancel_holds_for_its_sessions_earlier_calls_that_are_sent_again_and_for_no_later_one() {
    let (mut world, mut client, _) = pair();
    let calls = ["a", "a"].map(|key| world.submit(&mut client, key));
    world.call(&mut client, Request::Cancel(calls[0])).unwrap();
    world.launches = None;
    world.reconnect(&mut client);
    for call in calls {
        world.send_as(&client, call, step("a", 1, 0));
        assert_eq!(world.wait(&client, call), Err(Error::Cancelled));
    }
    assert_eq!(world.run(&mut client, "a"), Ok(1));
}

#[test]
fn an_attempt_that_another_session_has_cancelled_is_told_so_again_once_its_next_step_has_committed() {
    let (mut world, mut far, mut near) = pair();
    let (twin, own) = (world.submit(&mut far, "a"), world.submit(&mut near, "a"));
    world.call(&mut near, Request::Cancel(own)).unwrap();
    world.launches = None;
    assert_eq!(world.run(&mut far, "b"), Ok(1));
    assert_eq!(world.reply(&far, twin), Some(Err(Error::Cancelled)));
    world.reconnect(&mut far);
    let Request::Submit(submit) = step("a", 1, 0) else { unreachable!() };
    world.send_as(&far, twin, Request::Submit(stepwise_protocol::client::Submit { resent: true, ..submit }));
    assert_eq!(world.wait(&far, twin), Err(Error::Cancelled));
}

#[test]
fn an_attempt_fails_only_at_its_own_place_in_its_own_session() {
    let (mut world, mut crashed, mut heir) = pair();
    let failed = world.submit(&mut crashed, "b");
    let launch = world.take_launches().remove(0);
    let calls = ["a", "b"].map(|key| world.submit(&mut heir, key));
    world.launches = None;
    world.report(COMPUTE, Report::Failed(launch.key, Failure::new(NodeId(0), "it needs 'a'")));
    assert!(matches!(world.wait(&crashed, failed), Err(Error::StepFailed(_))));
    assert_eq!(calls.map(|call| number(world.wait(&heir, call))), [Ok(1), Ok(2)]);
}

#[test]
fn an_attempt_that_arrives_after_the_cancel_is_refused_until_its_client_asks_again() {
    let (mut world, mut old, mut heir) = pair();
    let retry = world.submit(&mut heir, "a");
    world.call(&mut heir, Request::Cancel(retry)).unwrap();
    assert_eq!(history_after_next_step(&mut world, &mut heir), ["b"]);
    for key in ["a", "c"] {
        assert!(matches!(world.run(&mut old, key), Err(Error::Unavailable(_))));
    }
    old.streak += 1;
    assert_eq!(world.run(&mut old, "a"), Ok(2));
}

#[test]
fn a_cancel_spares_other_work_under_the_same_key() {
    let (mut world, mut one, mut other) = pair();
    let (kept, misuse) = (world.submit(&mut one, "a"), world.send(&mut other, step("a", 2, 0)));
    world.call(&mut other, Request::Cancel(misuse)).unwrap();
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    assert_eq!(number(world.wait(&one, kept)), Ok(1));
}

#[test]
fn a_step_never_follows_a_key_that_rules_it_out_even_if_that_is_still_in_flight() {
    let unless = |key: &str, ruling: &str| {
        let Request::Submit(submit) = step(key, 1, 0) else { unreachable!() };
        Request::Submit(stepwise_protocol::client::Submit { unless: vec![ruling.into()], ..submit })
    };
    let (mut world, mut paused, mut heir) = pair();
    world.submit(&mut heir, "claim-3");
    let calls =
        [("a", "claim-3"), ("b", "claim-2")].map(|(key, it)| world.send(&mut paused, unless(key, it)));
    world.pass(seconds(1));
    world.launches.take().unwrap().iter().for_each(|launch| world.stage(launch));
    calls.iter().for_each(|&call| assert!(matches!(world.wait(&paused, call), Err(Error::Invalid(_)))));
    assert_eq!(number(world.call(&mut paused, unless("c", "claim-4"))), Ok(2));
    assert_eq!(world.run(&mut heir, "claim-5"), Ok(3));
    world.elect();
    world.reconnect(&mut paused);
    assert_eq!(
        number(world.call(&mut paused, unless("c", "claim-4"))),
        Ok(2),
        "a retry has its first outcome"
    );
    assert!(matches!(world.call(&mut paused, unless("d", "claim-4")), Err(Error::Invalid(_))));
}

#[test]
fn a_cancel_is_sure_of_its_own_work_whatever_else_waits_under_its_key() {
    let (mut world, mut one, mut other) = pair();
    world.submit(&mut one, "a");
    let misuse = world.send(&mut other, step("a", 2, 0));
    world.call(&mut other, Request::Cancel(misuse)).unwrap();
    assert_eq!(world.wait(&other, misuse), Err(Error::Cancelled));
}

#[test]
fn no_step_of_a_run_commits_after_another_session_has_ended_it() {
    let (mut world, mut busy, mut ender) = pair();
    let mut bystander = world.client("other");
    let calls = Vec::from_iter((0..40).map(|it| world.submit(&mut busy, &format!("step-{it}"))));
    let spared = world.submit(&mut bystander, "spared");
    world.call(&mut ender, Request::EndRun).unwrap();
    world.launches.take().unwrap().iter().for_each(|launch| world.stage(launch));
    calls.iter().for_each(|&call| assert!(matches!(world.wait(&busy, call), Err(Error::Invalid(_)))));
    assert_eq!(number(world.wait(&bystander, spared)), Ok(1));
}

#[test]
fn a_retry_that_is_not_compiled_is_refused_only_if_its_key_is_free() {
    let (mut world, mut crashed, mut heir) = pair();
    world.open(&mut heir).unwrap();
    let call = world.submit(&mut crashed, "a");
    assert_eq!(world.run(&mut heir, "a"), Err(Error::OutcomeUnknown("a".into())));
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    assert_eq!(number(world.wait(&crashed, call)), Ok(1));
    assert_eq!(world.run(&mut heir, "a"), Err(Error::OutcomeUnknown("a".into())));
    assert!(matches!(world.run(&mut heir, "b"), Err(Error::Invalid(_))));
}
