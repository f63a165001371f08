//! A link that is busy with a large feed is told from one that has stalled.

use std::ops::Range;
use std::time::Duration;

use stepwise_program::Placer;
use stepwise_protocol::client::{
    ArrivingSteps, CallId, CompiledId, Error, FIRST_UNASKED_PING, Progress, Reply, Request,
};
use stepwise_protocol::control::Report;
use stepwise_protocol::deadline::{CallKind, Waiter};

use super::{answer_under, apart, beat, started};
use crate::Input;
use crate::tests::kept_epochs::{scatterer, set_first_row};
use crate::tests::sharing::adding_to;
use crate::tests::world::{Client, PARAMETER, World, seconds};

/// Has the parameter machine answer a ping after 1.8 s, in which it is heard six times. `report` precedes the answer.
fn answer_late(world: &mut World, mut speak: impl FnMut(&mut World), report: Option<Report>) {
    world.agents[PARAMETER].stalled = Some(Vec::new());
    for _ in 0..6 {
        world.pass(Duration::from_millis(300));
        let answers = world.agents[PARAMETER].stalled.take();
        speak(world);
        world.agents[PARAMETER].stalled = answers;
    }
    let answers = world.agents[PARAMETER].stalled.take();
    report.into_iter().for_each(|report| world.report(PARAMETER, report));
    world.agents[PARAMETER].stalled = answers;
    world.wake(PARAMETER);
}

const HEARD_NOTHING: Report = Report::HeardNothing(Duration::from_millis(1_800));

#[test]
fn a_save_fails_in_time_on_a_machine_that_hears_the_leader_only_now_and_then() {
    let (mut world, mut near, _) = apart();
    world.submit(&mut near, "long");
    let (save, began) = (world.send(&mut near, Request::Save), world.now);
    while world.reply(&near, save).is_none() {
        assert!(world.now - began <= seconds(30));
        answer_late(&mut world, beat, Some(HEARD_NOTHING));
    }
}

/// A machine says nothing for so many seconds, in which it goes on taking its commands.
fn take_in_silence(world: &mut World, machine: usize, seconds: u64) {
    world.agents[machine].stalled.get_or_insert_default();
    for _ in 0..4 * seconds {
        world.agents[machine].connection.into_iter().for_each(|it| world.input(Input::Taking(it)));
        world.pass(Duration::from_millis(250));
    }
}

#[test]
fn a_long_step_goes_on_while_its_feed_holds_up_its_machines_heartbeats() {
    let (mut world, mut client) = started();
    let call = world.submit(&mut client, "long");
    for _ in 0..10 {
        take_in_silence(&mut world, PARAMETER, 7);
        world.wake(PARAMETER);
    }
    assert!(world.agents[PARAMETER].connection.is_some());
    assert_eq!(world.reply(&client, call), None);
    assert_eq!(world.stalled_for(&mut client, call), Duration::ZERO);
}

#[test]
fn a_step_fails_in_time_on_a_frozen_machine_whose_kernel_goes_on_taking_its_feed() {
    let (mut world, mut client) = started();
    let call = world.submit(&mut client, "long");
    let outcome = answer_under(&mut world, &client, call, |world| take_in_silence(world, PARAMETER, 1));
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
    take_in_silence(&mut world, PARAMETER, 10);
    assert!(world.agents[PARAMETER].connection.is_none());
}

/// The answer to the last of the pings that are asked in a client's place for 22 s.
fn unasked_progress(world: &mut World, client: &Client) -> Progress {
    let calls = (0..22).map(|second| {
        world.pass(seconds(1));
        let call = CallId(FIRST_UNASKED_PING.0 + second);
        world.send_as(client, call, Request::Ping);
        call
    });
    let last = Vec::from_iter(calls).pop().unwrap();
    let Some(Ok(Reply::Progress(progress))) = world.reply(client, last) else { panic!("it has no answer") };
    progress
}

#[test]
fn a_step_that_is_still_arriving_is_stalled_while_a_shard_that_it_may_need_is_out_of_reach() {
    let (mut world, mut near, _) = apart();
    let (earlier, far) = (world.submit(&mut near, "arrived"), CompiledId(7));
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    assert!(matches!(world.reply(&near, earlier), Some(Ok(_))));
    world.call(&mut near, Request::Compile(far, Box::new(adding_to("far")), Placer::Cost)).unwrap();
    world.agents[1].stalled = Some(Vec::new());
    let Progress { stalls, now, arriving, .. } = unasked_progress(&mut world, &near);
    let other = Waiter { call: CallId(1000), began: now - seconds(22), kind: CallKind::Step };
    assert_eq!(stalls.stalled_for(other, now), Duration::ZERO, "its other steps need no such shard");
    let (first, since) = (earlier.next(), now - seconds(10));
    let stalled_since = [(far, since)].into();
    let absent_rows = Some([("far".into(), vec![0..2, 2..4])].into());
    assert_eq!(
        arriving,
        Some(ArrivingSteps { first, stalled_since, snapshots_stalled_since: since, absent_rows })
    );
}

#[test]
fn an_arriving_step_is_not_stalled_by_a_shard_that_has_none_of_its_rows() {
    let mut world = World::new();
    let mut client = scatterer(&mut world);
    let first = set_first_row(&mut world, &mut client, "first");
    world.wait(&client, first).unwrap();
    world.agents[1].stalled = Some(Vec::new());
    let arriving = unasked_progress(&mut world, &client).arriving;
    let step = set_first_row(&mut world, &mut client, "near");
    world.pass(seconds(1));
    assert_eq!(world.reply(&client, step).map(|outcome| outcome.map(drop)), Some(Ok(())));
    assert_eq!(arriving.unwrap().absent_rows.unwrap()["table"], [Range { start: 2, end: 4 }]);
}

#[test]
fn an_arriving_first_write_needs_all_of_its_tables_rows() {
    let mut world = World::new();
    let client = scatterer(&mut world);
    world.agents[1].stalled = Some(Vec::new());
    let arriving = unasked_progress(&mut world, &client).arriving;
    assert_eq!(arriving.unwrap().absent_rows.unwrap()["table"][0], 0..usize::MAX);
}

#[test]
fn a_long_step_goes_on_while_pings_are_queued_on_a_busy_link() {
    let (mut world, mut near, _) = apart();
    let call = world.submit(&mut near, "long");
    (0..50).for_each(|_| answer_late(&mut world, beat, None));
    assert_eq!(world.reply(&near, call), None);
}

#[test]
fn a_long_step_goes_on_while_the_leader_has_no_heartbeats_to_answer() {
    let (mut world, mut near, _) = apart();
    let call = world.submit(&mut near, "long");
    let other_news = |world: &mut World| world.report(PARAMETER, Report::SentAt(0));
    for _ in 0..50 {
        answer_late(&mut world, other_news, Some(HEARD_NOTHING));
        beat(&mut world);
    }
    assert_eq!(world.reply(&near, call), None);
}
