//! A call that gets nowhere ends in time, and trouble is charged only to the calls that it touches.

use std::time::Duration;

use stepwise_graph::ops::BinaryOp;
use stepwise_graph::{Constraint, Graph, NodeId, Op, Step, TensorType};
use stepwise_program::{MachineId, Placer};
use stepwise_protocol::Rows;
use stepwise_protocol::client::{
    ArrivingSteps, CallId, CompiledId, Error, FIRST_UNASKED_PING, Move, Progress, Reply, Request, Submit,
    Work,
};
use stepwise_protocol::control::{Health, Report};
use stepwise_protocol::deadline::{CallKind, Deadline, Waiter};
use stepwise_protocol::step::{Failure, Launch};
use stepwise_protocol::timing::{CLIENT_MOST_STALLED, CLIENT_PATIENCE};
use stepwise_tensor::{DType, Tensor};

use super::health::holders;
use super::kept_epochs::{scatterer, set_first_row};
use super::sharing::{adding_to, client_of, reading, reading_v};
use super::world::{COMPUTE, Client, Outcome, PARAMETER, World, adding, adding_with_copies, number, seconds};
use crate::Input;

/// A world in which "v" has been written, and launches are held.
fn started() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "first").unwrap();
    world.pass(seconds(20));
    world.take_launches();
    (world, client)
}

fn freeze(world: &mut World, machine: usize, millis: u64) {
    world.agents[machine].stalled = Some(Vec::new());
    world.pass(Duration::from_millis(millis));
    world.agents[machine].downtime.note_wake(Duration::ZERO, Duration::from_millis(millis));
    world.wake(machine);
}

/// A machine says that its link from a peer has brought nothing for so long.
fn end_silence(world: &mut World, machine: usize, peer: u32, millis: u64) {
    let silences = vec![(MachineId(peer), Duration::from_millis(millis))];
    world.report(machine, Report::Heartbeat(Health { silences, ..world.health(machine) }));
}

/// Repeats `trouble` until a call has its answer, which must be within 30 seconds.
fn answer_under(world: &mut World, client: &Client, call: CallId, trouble: impl Fn(&mut World)) -> Outcome {
    let began = world.now;
    loop {
        trouble(world);
        assert!(world.now - began <= seconds(30), "the call has no answer in time");
        if let Some(outcome) = world.reply(client, call) {
            return outcome;
        }
    }
}

/// Puts both shards of a variable on one machine.
pub(super) fn gather(world: &mut World, client: &mut Client, name: &str, machine: usize) {
    let (shards, to) = (vec![(name.into(), 0), (name.into(), 1)], Some(format!("task-{machine}")));
    assert_eq!(world.call(client, Request::Move(Move { shards, to })), Ok(Reply::Done));
}

/// Two sessions whose steps add to "v" and to "far", which is alone on the second machine.
pub(super) fn apart() -> (World, Client, Client) {
    let mut world = World::new();
    let (mut near, mut far) = (world.client("near"), client_of(&mut world, "w", None, adding_to("far")));
    gather(&mut world, &mut near, "v", PARAMETER);
    gather(&mut world, &mut far, "far", 1);
    world.run(&mut near, "first").unwrap();
    world.run(&mut far, "first").unwrap();
    world.take_launches();
    (world, near, far)
}

#[test]
fn a_step_fails_in_time_on_a_machine_that_keeps_freezing() {
    for freezes in
        [&[800][..], &[2500], &[1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 1000, 4000]]
    {
        let (mut world, mut client) = started();
        let (calls, turn) =
            ([world.submit(&mut client, "a"), world.submit(&mut client, "b")], std::cell::Cell::new(0));
        let outcome = answer_under(&mut world, &client, calls[0], |world| {
            freeze(world, PARAMETER, freezes[turn.replace(turn.get() + 1) % freezes.len()]);
            if world.agents[PARAMETER].connection.is_none() {
                world.join(PARAMETER);
            }
        });
        assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
        assert!(matches!(world.reply(&client, calls[1]), Some(Err(Error::Unavailable(_)))));
        // It was told that nothing was applied, so a report that comes now must change nothing.
        world.take_launches().iter().for_each(|launch| world.stage(launch));
        assert_eq!(world.history(&mut client), ["first"]);
    }
}

#[test]
fn the_freeze_that_ends_an_attempt_does_not_make_it_a_long_one() {
    let (mut world, mut client) = started();
    let call = world.submit(&mut client, "a");
    let outcome = answer_under(&mut world, &client, call, |world| {
        world.pass(seconds(10));
        freeze(world, PARAMETER, 4000);
        world.join(PARAMETER);
    });
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
}

#[test]
fn a_step_fails_in_time_on_a_task_that_keeps_freezing() {
    let (mut world, mut client) = started();
    let call = world.submit(&mut client, "a");
    let outcome = answer_under(&mut world, &client, call, |world| {
        world.pass(Duration::from_millis(500));
        world.agents[PARAMETER].is_overdue = true;
        world.pass(Duration::from_millis(300));
        world.agents[PARAMETER].is_overdue = false;
    });
    assert!(matches!(outcome, Err(Error::Unavailable(why)) if why.contains("task-0")));
}

#[test]
fn a_link_that_keeps_stalling_is_charged_to_the_steps_that_cross_it() {
    let (mut world, mut client) = started();
    let call = world.submit(&mut client, "a");
    let before = world.stalled_for(&mut client, call);
    for _ in 0..2 {
        world.pass(seconds(3));
        [(0, 1), (1, 0)].into_iter().for_each(|(machine, peer)| end_silence(&mut world, machine, peer, 2000));
    }
    world.pass(seconds(1));
    assert!((seconds(3)..seconds(5)).contains(&(world.stalled_for(&mut client, call) - before)));
}

#[test]
fn a_step_of_an_hour_outlasts_a_freeze_now_and_then() {
    let (mut world, mut client) = started();
    let call = world.submit(&mut client, "long");
    let launch = world.take_launches().remove(0);
    for _ in 0..120 {
        world.pass(seconds(29));
        freeze(&mut world, PARAMETER, 1000);
    }
    world.stage(&launch);
    assert_eq!(number(world.wait(&client, call)), Ok(2));
}

#[test]
fn a_long_step_outlasts_any_number_of_silences_while_its_machines_run_for_most_of_the_time() {
    for (silence, lull) in [(800, 1500), (2500, 4000)] {
        let (mut world, mut client) = started();
        let call = world.submit(&mut client, "long");
        let launch = world.take_launches().remove(0);
        while world.now < seconds(600) {
            world.pass(Duration::from_millis(lull));
            freeze(&mut world, PARAMETER, silence);
        }
        world.stage(&launch);
        assert_eq!(number(world.wait(&client, call)), Ok(2));
    }
}

#[test]
fn a_step_or_a_save_whose_shard_is_gone_fails_in_time_however_far_back_it_is() {
    let (mut world, mut near, _) = apart();
    world.call(&mut near, Request::Compile(CompiledId(1), Box::new(adding_to("far")), Placer::Cost)).unwrap();
    world.disconnect(1);
    let ahead: Vec<_> = (0..20).map(|key| world.submit(&mut near, &key.to_string())).collect();
    let (compiled, feeds) = (CompiledId(1), vec![Tensor::scalar(1i64)]);
    let step = Submit {
        outline: None,
        compiled,
        key: "far".into(),
        feeds,
        streak: 0,
        resent: false,
        doomed: false,
        unless: vec![],
    };
    let [save, innocent] = [world.send(&mut near, Request::Save), world.submit(&mut near, "innocent")];
    let step = world.send(&mut near, Request::Submit(step));
    assert!(matches!(world.wait(&near, step), Err(Error::Unavailable(why)) if why.contains("'far'")));
    assert!(matches!(world.reply(&near, save), Some(Err(Error::Unavailable(_)))));

    for call in ahead.into_iter().chain([innocent]) {
        world.take_launches().iter().for_each(|launch| world.stage(launch));
        assert!(world.wait(&near, call).is_ok());
    }
}

#[test]
fn a_long_step_is_charged_nothing_for_a_shard_that_it_does_not_use() {
    let (mut world, mut near, mut far) = apart();
    world.disconnect(1);
    world.pass(seconds(10));
    let long = world.submit(&mut near, "long");
    for _ in 0..2 {
        assert!(matches!(world.run(&mut far, "b"), Err(Error::Unavailable(_))));
        far.streak += 1;
    }
    assert!(world.stalled_for(&mut far, CallId(u64::MAX)) > seconds(20));
    assert!(world.stalled_for(&mut near, long) < seconds(1));
    assert_eq!(world.progress(&mut near).work, Work::Machines);
}

/// Gives the outcome of a step that needs a minute to itself, while `trouble` comes every 15 seconds.
fn long_step_under(world: &mut World, client: &mut Client, mut trouble: impl FnMut(&mut World)) -> Outcome {
    let call = world.submit(client, "long");
    let (mut attempt, began) = ((world.take_launches().remove(0), world.now), world.now);
    for second in 1.. {
        assert!(world.now - began < seconds(600), "it has no outcome");
        world.pass(seconds(1));
        if second % 15 == 0 {
            trouble(world);
        }
        if let Some(launch) = world.take_launches().into_iter().rfind(|it| it.plan == attempt.0.plan) {
            attempt = (launch, world.now);
        }
        if world.now - attempt.1 >= seconds(60) {
            world.stage(&attempt.0);
            break;
        }
        if let Some(outcome) = world.reply(client, call) {
            return outcome;
        }
    }
    world.wait(client, call)
}

#[test]
fn a_long_step_finishes_beside_a_flapping_machine_that_it_does_not_use() {
    let (mut world, mut near, _) = apart();
    assert!(long_step_under(&mut world, &mut near, |world| freeze(world, 1, 3000)).is_ok());

    let (mut world, mut near, _) = apart();
    let outcome = long_step_under(&mut world, &mut near, |world| {
        world.disconnect(1);
        world.join(1);
    });
    assert!(outcome.is_ok(), "{outcome:?}");
}

#[test]
fn a_long_step_finishes_beside_an_idle_task_of_its_machine_that_keeps_crashing() {
    let mut world = World::new();
    world.disconnect(PARAMETER);
    world.reboot(PARAMETER);
    world.agents[PARAMETER].idle_life = Some(0);
    world.join(PARAMETER);
    let mut client = world.client("run");
    gather(&mut world, &mut client, "v", PARAMETER);
    world.run(&mut client, "first").unwrap();
    world.take_launches();
    let (outcome, took) = step_beside(&mut world, &mut client, 60, |world| {
        world.agents[PARAMETER].idle_life = Some(world.now.as_secs() / 3);
        beat(world);
    });
    assert!(outcome.is_ok() && took == seconds(60), "{outcome:?} {took:?}");
}

#[test]
fn a_long_step_finishes_beside_a_session_that_keeps_reconnecting() {
    let (mut world, mut long) = started();
    let mut flapping = client_of(&mut world, "w", None, adding_to("far"));
    world.launches = None;
    world.run(&mut flapping, "first").unwrap();
    world.take_launches();
    let mut calls = None;
    let outcome = long_step_under(&mut world, &mut long, |world| {
        world.open(&mut flapping).unwrap();
        let compile = Request::Compile(CompiledId(0), Box::new(adding_to("far")), Placer::Cost);
        world.send_as(&flapping, CallId(2), compile);
        calls = Some([world.submit(&mut flapping, "short"), world.send(&mut flapping, Request::Save)]);
    });
    assert!(outcome.is_ok(), "{outcome:?}");

    world.pass(seconds(1));
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    assert!(calls.unwrap().iter().all(|&call| world.wait(&flapping, call).is_ok()));
}

#[test]
fn a_step_waits_behind_long_ones_beside_a_flapping_machine_that_none_of_them_uses() {
    let (mut world, ..) = apart();
    world.pass(seconds(20));
    let mut running = Vec::new();
    let (waiting, call) = loop {
        let mut client = world.client(&format!("run-{}", running.len()));
        let call = world.submit(&mut client, "long");
        match world.take_launches().pop() {
            Some(launch) => running.push(launch),
            None => break (client, call),
        }
    };
    for _ in 0..4 {
        world.pass(seconds(14));
        world.disconnect(1);
        world.join(1);
        assert_eq!((world.take_launches().len(), world.reply(&waiting, call)), (0, None));
    }
    world.launches = None;
    running.iter().for_each(|launch| world.stage(launch));
    assert!(world.wait(&waiting, call).is_ok());
}

#[test]
fn a_long_step_finishes_beside_a_flapping_standby_that_it_does_not_use() {
    for (away_seconds, has_spare) in [(0, false), (2, false), (5, false), (2, true), (5, true)] {
        let mut world = World::new();
        if !has_spare {
            world.disconnect(COMPUTE);
        }
        let mut near = world.client("near");
        let mut far = client_of(&mut world, "w", None, adding_with_copies("far", Tensor::scalar(0i64), 4, 2));
        gather(&mut world, &mut near, "v", PARAMETER);
        world.run(&mut near, "first").unwrap();
        world.run(&mut far, "first").unwrap();
        world.take_launches();
        let (call, began, mut attempt) = (world.submit(&mut near, "long"), world.now, None);
        for second in 1.. {
            assert!(world.now - began < seconds(600), "it has no outcome");
            world.pass(seconds(1));
            if second % 15 == 0 {
                world.disconnect(1);
            }
            if second >= 15 && second % 15 == away_seconds {
                world.join(1);
            }
            attempt = world.take_launches().pop().map(|launch| (launch, world.now)).or(attempt);
            assert_eq!(world.reply(&near, call), None, "away for {away_seconds} s");
            if let Some((launch, _)) = attempt.take_if(|(_, at)| world.now - *at >= seconds(60)) {
                world.stage(&launch);
                break;
            }
        }
        assert!(world.wait(&near, call).is_ok());
    }
}

#[test]
fn a_machine_that_comes_back_within_an_epoch_is_asked_for_its_shards_again() {
    for is_empty in [false, true] {
        let (mut world, mut near, mut far) = apart();
        world.submit(&mut near, "long");
        let epoch = world.take_launches()[0].key.epoch;
        world.disconnect(1);
        let call = world.submit(&mut far, "second");
        world.pass(seconds(1));
        if is_empty {
            world.reboot(1);
        }
        world.join(1);
        world.pass(seconds(3));
        let launches = world.take_launches();
        assert_eq!(
            launches.iter().filter(|launch| launch.key.epoch == epoch).count(),
            usize::from(!is_empty)
        );
        launches.iter().for_each(|launch| world.stage(launch));
        let outcome = world.wait(&far, call);
        assert!(
            if is_empty { matches!(outcome, Err(Error::StepsLost(_))) } else { outcome.is_ok() },
            "{outcome:?}"
        );
    }
}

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
fn a_step_fails_in_time_on_a_machine_that_runs_only_between_very_short_freezes() {
    let (mut world, mut client) = started();
    let call = world.submit(&mut client, "a");
    (0..100).for_each(|_| freeze(&mut world, PARAMETER, 300));
    assert!(matches!(world.reply(&client, call), Some(Err(Error::Unavailable(_)))));
}

#[test]
fn a_step_fails_in_time_on_a_link_that_keeps_stalling_in_one_direction() {
    let (mut world, mut client) = started();
    let call = world.submit(&mut client, "a");
    for _ in 0..30 {
        world.pass(seconds(1));
        end_silence(&mut world, 0, 1, 800);
    }
    assert!(matches!(world.reply(&client, call), Some(Err(Error::Unavailable(why))) if why.contains("link")));
}

#[test]
fn a_save_is_stalled_behind_a_step_whose_link_keeps_stalling_in_one_direction() {
    let (mut world, mut client) = started();
    world.submit(&mut client, "a");
    let save = world.send(&mut client, Request::Save);
    let before = world.stalled_for(&mut client, save);
    for _ in 0..10 {
        world.pass(seconds(2));
        end_silence(&mut world, 1, 0, 1950);
    }
    world.pass(seconds(1));
    assert!(world.stalled_for(&mut client, save) - before >= seconds(19));
}

#[test]
fn a_read_is_stalled_by_a_silent_task_that_has_yet_to_say_what_it_holds() {
    let (mut world, mut client) = started();
    let Ok(Reply::Pinned(snapshot, _)) = world.call(&mut client, Request::Pin) else { panic!() };
    world.agents[PARAMETER].is_overdue = true;
    world.agents[PARAMETER].is_slow_to_enter = true;
    world.disconnect(PARAMETER);
    world.join(PARAMETER);
    world.pass(seconds(20));
    let read = world.send(&mut client, Request::Read(snapshot, "v".into(), Rows::Range(0..4)));
    world.pass(seconds(21));
    assert_eq!(world.reply(&client, read), None);
    assert!(world.stalled_for(&mut client, read) >= seconds(20));
}

#[test]
fn a_read_that_a_crowded_task_gives_back_is_tried_again_after_a_pause_and_does_not_fail() {
    let (mut world, mut client) = started();
    let Ok(Reply::Pinned(snapshot, _)) = world.call(&mut client, Request::Pin) else { panic!() };
    world.crowded_reads = 1000;
    let reads = [0, 1]
        .map(|row| world.send(&mut client, Request::Read(snapshot, "v".into(), Rows::Range(row..row + 1))));
    world.pass(seconds(100));
    assert_eq!(reads.map(|read| world.reply(&client, read)), [None, None]);
    assert!((100..900).contains(&std::mem::take(&mut world.crowded_reads)));
    for read in reads {
        assert!(matches!(world.wait(&client, read), Ok(Reply::Rows(_))));
    }
}

#[test]
fn reads_that_were_given_back_go_again_one_at_a_time_and_give_their_own_rows() {
    let (mut world, mut client) = started();
    let Ok(Reply::Pinned(snapshot, _)) = world.call(&mut client, Request::Pin) else { panic!() };
    let read = |row| Request::Read(snapshot, "v".into(), Rows::Range(row..row + 1));
    let expected = [0, 1, 0].map(|row| world.call(&mut client, read(row)));
    world.crowded_reads = 3;
    let reads = [0, 1, 0].map(|row| world.send(&mut client, read(row)));
    world.agents.iter_mut().for_each(|agent| agent.stalled = Some(Vec::new()));
    world.chores.clear();
    world.pass(Duration::from_millis(400));
    assert_eq!(world.chores.len(), 1);
    (0..world.agents.len()).for_each(|machine| world.wake(machine));
    assert_eq!(reads.map(|read| world.wait(&client, read)), expected);
}

/// Lets `pester` have a turn each second, until an attempt at the step that is running has been left alone for 30 seconds.
fn finish_beside(world: &mut World, mut pester: impl FnMut(&mut World, Vec<Launch>)) {
    let (mut attempt, began) = ((world.take_launches().remove(0), world.now), world.now);
    while world.now - attempt.1 < seconds(30) {
        assert!(world.now - began < seconds(150), "the long step is starved");
        world.pass(seconds(1));
        let (own, others): (Vec<_>, _) =
            world.take_launches().into_iter().partition(|launch| launch.plan == attempt.0.plan);
        own.into_iter().for_each(|launch| attempt = (launch, world.now));
        pester(world, others);
        let held = world.launches.as_ref().unwrap();
        if held.iter().any(|launch| launch.plan == attempt.0.plan) {
            attempt.1 = world.now;
        }
    }
    world.stage(&attempt.0);
}

#[test]
fn a_long_step_finishes_beside_a_session_whose_data_keeps_failing() {
    let mut world = World::new();
    let mut evaluator = client_of(&mut world, "w", None, reading_v());
    let mut trainer = client_of(&mut world, "w", None, adding_to("other"));
    world.take_launches();
    let (long, mut call) = (world.submit(&mut evaluator, "long"), world.submit(&mut trainer, "batch"));
    let (mut failures, mut asked_at) = (0, world.now);
    let first = world.launches.as_mut().unwrap().pop_back();
    let mut running = Vec::from_iter(first);
    finish_beside(&mut world, |world, launches| {
        for launch in running.drain(..).chain(launches) {
            let failure = Failure { is_transient: true, ..Failure::new(NodeId(0), "the bucket is away") };
            world.report(PARAMETER, Report::Failed(launch.key, failure));
        }
        assert!(world.now - asked_at < seconds(30), "the trainer has no answer in time");
        if let Some(outcome) = world.reply(&trainer, call) {
            assert!(matches!(outcome, Err(Error::Unavailable(why)) if why.contains("bucket")));
            (failures, asked_at, trainer.streak) = (failures + 1, world.now, trainer.streak + 1);
            call = world.submit(&mut trainer, "batch");
        }
    });
    assert!(world.wait(&evaluator, long).is_ok() && failures > 3);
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
fn a_move_whose_link_keeps_breaking_fails_in_time() {
    let (mut world, mut client) = started();
    gather(&mut world, &mut client, "v", PARAMETER);
    world.holds_copies = true;
    let to = Some(format!("task-{COMPUTE}"));
    let call = world.send(&mut client, Request::Move(Move { shards: vec![("v".into(), 0)], to }));
    let outcome = answer_under(&mut world, &client, call, |world| {
        world.pass(seconds(6));
        world.report(PARAMETER, Report::LinkBroke(MachineId(COMPUTE as u32)));
    });
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
}

#[test]
fn an_isolated_step_waits_little_for_another_workspaces() {
    let mut world = World::new();
    let [mut ada, mut bob] = ["ada", "bob"].map(|name| client_of(&mut world, name, None, adding_to("v")));
    world.take_launches();
    world.submit(&mut ada, "endless");
    let crash = |world: &mut World| {
        world.pass(seconds(1));
        world.restart_task(PARAMETER);
    };
    (0..3).for_each(|_| crash(&mut world));
    let call = world.submit(&mut bob, "short");
    (0..2).for_each(|_| crash(&mut world));
    let outcome = answer_under(&mut world, &bob, call, |world| {
        world.pass(seconds(1));
        let launches = world.take_launches();
        launches.iter().filter(|it| it.key.workspace.0 > 0).for_each(|launch| world.stage(launch));
    });
    assert!(outcome.is_ok(), "{outcome:?}");
}

#[test]
fn saves_that_are_tried_again_share_one_checkpoint() {
    let mut world = World::new();
    let (mut first, mut second) = (world.client("first"), world.client("second"));
    world.run(&mut first, "a").unwrap();
    world.saves = Some(Vec::new());
    world.send(&mut first, Request::Save);
    world.pass(seconds(11));
    world.reconnect(&mut first);
    world.run(&mut first, "b").unwrap();
    let retry = world.send(&mut first, Request::Save);
    world.run(&mut second, "c").unwrap();
    let behind = world.send(&mut second, Request::Save);
    world.release_saves();
    assert_eq!(world.wait(&first, retry).unwrap(), world.wait(&second, behind).unwrap());
}

#[test]
fn a_save_is_stalled_by_a_silent_task_only_once_the_others_are_done() {
    let (mut world, mut client) = started();
    world.call(&mut client, Request::Compile(CompiledId(1), Box::new(large()), Placer::Cost)).unwrap();
    world.saves = Some(Vec::new());
    let save = world.send(&mut client, Request::Save);
    world.agents[PARAMETER].is_overdue = true;
    world.pass(seconds(30));
    assert!(world.stalled_for(&mut client, save) < seconds(4));
    let others: Vec<_> =
        world.saves.as_mut().unwrap().extract_if(.., |(machine, _)| *machine != PARAMETER).collect();
    others.into_iter().for_each(|(machine, order)| world.chore(machine, order));
    world.pass(seconds(20));
    assert!(world.stalled_for(&mut client, save) >= seconds(20));
}

#[test]
fn a_step_waits_for_a_machine_that_stalls_while_it_loads() {
    let (mut world, mut client) = started();
    world.loads = Some(Vec::new());
    world.call(&mut client, Request::Release(CompiledId(0))).unwrap();
    world.call(&mut client, Request::Compile(CompiledId(0), Box::new(large()), Placer::Cost)).unwrap();
    let call = world.submit(&mut client, "a");
    (0..10).for_each(|_| freeze(&mut world, PARAMETER, 6000));
    assert_eq!(world.reply(&client, call), None);
    world.release_loads();
    world.pass(seconds(1));
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    assert!(world.wait(&client, call).is_ok());
}

#[test]
fn another_sessions_small_load_does_not_excuse_a_silent_machine() {
    let (mut world, mut client) = started();
    let mut other = world.client("other");
    world.agents[..2].iter_mut().for_each(|agent| (agent.is_overdue, agent.is_slow_to_enter) = (true, true));
    world.disconnect(PARAMETER);
    world.join(PARAMETER);
    world.loads = Some(Vec::new());
    world.send(&mut other, Request::Compile(CompiledId(1), Box::new(adding_to("scratch")), Placer::Cost));
    world.pass(seconds(1));
    assert!(world.loads.as_ref().is_some_and(|loads| loads.iter().any(|load| load.0 == PARAMETER)));
    let call = world.submit(&mut client, "a");
    assert!(matches!(world.wait(&client, call), Err(Error::Unavailable(why)) if why.contains("silent")));
}

#[test]
fn a_step_is_stalled_behind_a_reader_that_waits_for_a_stalled_step() {
    let (mut world, mut near, mut far) = apart();
    let mut reader = client_of(&mut world, "w", None, reading(&["v", "far"]));
    world.submit(&mut far, "stalled");
    world.take_launches();
    world.submit(&mut reader, "reader");
    world.pass(seconds(1));
    let call = world.submit(&mut near, "behind");
    world.take_launches().iter().for_each(|launch| world.stage(launch));
    let before = world.stalled_for(&mut near, call);
    world.agents[1].is_overdue = true;
    world.pass(seconds(10));
    assert_eq!(world.reply(&near, call), None);
    assert!(world.stalled_for(&mut near, call) - before >= seconds(10));
}

fn large() -> Step {
    adding("table", Tensor::scalar(0i64), 1 << 20)
}

#[test]
fn a_commit_ahead_of_a_step_does_not_excuse_the_silence_of_its_own_shard() {
    let (mut world, mut near, _) = apart();
    world.call(&mut near, Request::Compile(CompiledId(1), Box::new(adding_to("far")), Placer::Cost)).unwrap();
    world.submit(&mut near, "near");
    let (compiled, feeds) = (CompiledId(1), vec![Tensor::scalar(1i64)]);
    let step = Submit {
        outline: None,
        compiled,
        key: "far".into(),
        feeds,
        streak: 0,
        resent: false,
        doomed: false,
        unless: vec![],
    };
    let call = world.send(&mut near, Request::Submit(step));
    let first = world.take_launches().remove(0);
    world.agents[..2].iter_mut().for_each(|agent| agent.is_overdue = true);
    world.pass(seconds(18));
    world.stage(&first);
    world.pass(seconds(10));
    assert!(matches!(world.reply(&near, call), Some(Err(Error::Unavailable(_)))));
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

/// Once a minute, the machine that holds "far" is lost and comes back at once.
fn lose_far_now_and_then(world: &mut World, far: &mut Client, times: usize) {
    for round in 0..times {
        world.pass(seconds(60));
        world.launches = None;
        world.run(far, &format!("round {round}")).unwrap();
        world.disconnect(1);
        world.join(1);
    }
    world.pass(seconds(60));
}

#[test]
fn a_long_move_outlasts_a_few_faults_elsewhere() {
    let (mut world, mut near, mut far) = apart();
    world.holds_copies = true;
    let to = Some(format!("task-{COMPUTE}"));
    let call = world.send(&mut near, Request::Move(Move { shards: vec![("v".into(), 0)], to }));
    lose_far_now_and_then(&mut world, &mut far, 4);
    assert_eq!(world.reply(&near, call), None);
}

#[test]
fn a_long_search_for_a_plan_outlasts_a_few_faults_but_not_ten() {
    let (mut world, mut near, _) = apart();
    world.pass(seconds(20));
    world.plans = Some(Vec::new());
    let compile = world.send(&mut near, Request::Compile(CompiledId(1), Box::new(reading_v()), Placer::Cost));
    let waiter = Waiter { call: compile, began: world.now, kind: CallKind::Other };
    for faults in 0..10 {
        let Progress { stalls, now, .. } = world.progress(&mut near);
        assert!(
            stalls.stalled_for(waiter, now) < seconds(15)
                && !stalls.has_expired(waiter, Deadline::LEADER, now),
            "after {faults}"
        );
        world.disconnect(1);
        world.join(1);
        world.pass(seconds(60));
    }
    let Progress { stalls, now, .. } = world.progress(&mut near);
    assert!(world.reply(&near, compile).is_none() && stalls.has_expired(waiter, Deadline::LEADER, now));
}

/// Runs a step that needs so many seconds to itself, while `pester` is called every second. Gives its outcome, and how long that took.
fn step_beside(
    world: &mut World,
    client: &mut Client,
    length: u64,
    mut pester: impl FnMut(&mut World),
) -> (Outcome, Duration) {
    let (call, began) = (world.submit(client, "long"), world.now);
    let mut attempt = (world.take_launches().remove(0), began);
    loop {
        assert!(world.now - began < seconds(600), "it has no outcome");
        pester(world);
        world.pass(seconds(1));
        // A new epoch may bring another plan, but the step stays ahead of those that came later.
        let launches = world.take_launches().into_iter().filter(|it| it.key.epoch > attempt.0.key.epoch);
        if let Some(launch) = launches.max_by_key(|it| (it.key.epoch, std::cmp::Reverse(it.key.ticket))) {
            attempt = (launch, world.now);
        }
        if world.now - attempt.1 >= seconds(length) {
            world.stage(&attempt.0);
        }
        if let Some(outcome) = world.reply(client, call) {
            return (outcome, world.now - began);
        }
    }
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

/// Two sessions whose steps add to "v" and to "far", which has a copy on each of the first two machines.
fn beside_copies() -> (World, Client, Client) {
    let mut world = World::new();
    let mut near = world.client("near");
    let mut far = client_of(&mut world, "w", None, adding_with_copies("far", Tensor::scalar(0i64), 4, 2));
    gather(&mut world, &mut far, "far", PARAMETER);
    world.run(&mut near, "first").unwrap();
    world.run(&mut far, "first").unwrap();
    world.pass(seconds(20));
    world.take_launches();
    (world, near, far)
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

fn drain_only(world: &mut World, client: &mut Client, drained: Option<usize>) {
    for machine in [PARAMETER, 1, COMPUTE] {
        world.call(client, Request::Drain(format!("machine-{machine}"), drained == Some(machine))).unwrap();
    }
}

#[test]
fn a_long_step_outlasts_one_drain_after_another_and_holds_none_up() {
    for (has_copies, is_writer) in [(false, true), (false, false), (true, true), (true, false)] {
        let (mut world, mut near, mut far) = if has_copies { beside_copies() } else { apart() };
        if !is_writer {
            near = client_of(&mut world, "w", None, reading_v());
        }
        let mut second = 0;
        let (outcome, _) = step_beside(&mut world, &mut near, 60, |world| {
            let (round, into_it) = (second / 10, second % 10);
            second += 1;
            if into_it == 0 {
                drain_only(world, &mut far, (round < 6).then_some(round % 2));
            } else if into_it == 9 && round < 6 {
                assert!(!holders(world).concat().contains(&&*format!("machine-{}", round % 2)));
            }
        });
        assert!(outcome.is_ok(), "{outcome:?}");
    }
}

#[test]
fn a_long_step_outlasts_drains_that_are_undone_before_they_end() {
    for (has_copies, undone_after) in [false, true].into_iter().flat_map(|it| (1..10).map(move |at| (it, at)))
    {
        let (mut world, mut near, mut far) = if has_copies { beside_copies() } else { apart() };
        let mut second = 0;
        let (outcome, _) = step_beside(&mut world, &mut near, 60, |world| {
            let (round, into_it) = (second / 10, second % 10);
            second += 1;
            if into_it == 0 && round < 6 {
                let home = usize::from(holders(world)[0][0] == "machine-1");
                drain_only(world, &mut far, Some(home));
            } else if into_it == undone_after {
                drain_only(world, &mut far, None);
            }
        });
        assert!(outcome.is_ok(), "{has_copies} {undone_after}: {outcome:?}");
    }
}

#[test]
fn drains_do_not_put_off_the_error_of_a_step_whose_machine_or_link_keeps_stalling() {
    let freezing: fn(&mut World) = |world| {
        freeze(world, PARAMETER, 800);
        if world.agents[PARAMETER].connection.is_none() {
            world.join(PARAMETER);
        }
    };
    let hanging: fn(&mut World) = |world| world.agents[PARAMETER].is_overdue = true;
    let stalling_link: fn(&mut World) = |world| {
        world.pass(Duration::from_millis(800));
        [(0, 1), (1, 0)].into_iter().for_each(|(machine, peer)| end_silence(world, machine, peer, 900));
    };
    for (case, trouble) in [freezing, hanging, stalling_link].into_iter().enumerate() {
        for (first_drain, is_writer) in [(0, true), (0, false), (10, true), (10, false)] {
            let (mut world, mut near, mut far) = beside_copies();
            if !is_writer {
                near = client_of(&mut world, "w", None, reading_v());
            }
            let (call, began) = (world.submit(&mut near, "endless"), world.now);
            // A drain that came sooner would gather a reader's shards, and it would never cross the link.
            trouble(&mut world);
            world.pass(Duration::from_millis(200));
            let outcome = loop {
                let round = (world.now - began).as_secs().checked_sub(first_drain).map(|it| it / 10);
                drain_only(&mut world, &mut far, round.map(|round| round as usize % 2));
                trouble(&mut world);
                world.pass(Duration::from_millis(200));
                assert!(
                    world.now - began <= seconds(30),
                    "no answer in time: {case} {first_drain} {is_writer}"
                );
                if let Some(outcome) = world.reply(&near, call) {
                    break outcome;
                }
            };
            assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
        }
    }
}

#[test]
fn a_long_step_outlasts_one_drain_after_another_after_one_brief_freeze() {
    for (millis, frozen_at) in [(800, &[0][..]), (2500, &[0]), (800, &[0, 10, 20, 25]), (2500, &[0, 25])] {
        let (mut world, mut near, mut far) = apart();
        let mut second = 0;
        let (outcome, _) = step_beside(&mut world, &mut near, 60, |world| {
            if frozen_at.contains(&second) {
                freeze(world, usize::from(holders(world)[0][0] == "machine-1"), millis);
            } else if second % 5 == 1 {
                drain_only(world, &mut far, (second < 30).then_some(second / 5 % 2));
            }
            second += 1;
        });
        assert!(outcome.is_ok(), "{millis} {frozen_at:?}: {outcome:?}");
    }
}

/// Drains the first two machines in turn for 40 s, beside a step of a minute. `trouble` is told each second's number.
fn step_beside_drains(trouble: impl Fn(&mut World, usize)) -> Outcome {
    let (mut world, mut near, mut far) = apart();
    let mut second = 0;
    let pester = |world: &mut World| {
        trouble(world, second);
        if second % 5 == 1 {
            drain_only(world, &mut far, (second < 40).then_some(second / 5 % 2));
        }
        second += 1;
    };
    step_beside(&mut world, &mut near, 60, pester).0
}

#[test]
fn a_long_step_outlasts_drains_beside_silences_that_it_would_outlast_without_them() {
    let outcome = step_beside_drains(|world, second| {
        if second % 3 == 0 {
            freeze(world, PARAMETER, 800);
        }
    });
    assert!(outcome.is_ok(), "{outcome:?}");
}

#[test]
fn a_long_step_outlasts_drains_after_one_brief_freeze_beside_a_hung_task_that_it_does_not_use() {
    let outcome = step_beside_drains(|world, second| {
        if second == 0 {
            freeze(world, PARAMETER, 800);
        } else {
            world.agents[1].is_overdue = true;
        }
    });
    assert!(outcome.is_ok(), "{outcome:?}");
}

#[test]
fn drains_that_never_end_fail_a_long_step_in_the_end() {
    let (mut world, mut near, mut far) = apart();
    let mut second = 0;
    let (outcome, _) = step_beside(&mut world, &mut near, 60, |world| {
        drain_only(world, &mut far, Some(second / 10 % 2));
        second += 1;
    });
    assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
}

#[test]
fn a_drain_whose_copies_keep_failing_at_the_last_pass_does_not_restart_a_step_for_ever() {
    let (mut world, mut near, mut far) = apart();
    world.fails_last_passes = true;
    let mut is_draining = false;
    let (outcome, took) = step_beside(&mut world, &mut near, 60, |world| {
        if !std::mem::replace(&mut is_draining, true) {
            drain_only(world, &mut far, Some(1));
        }
    });
    assert!(matches!(outcome, Err(Error::Unavailable(_))) && took < seconds(45), "{outcome:?} {took:?}");
}

#[test]
fn a_long_step_finishes_beside_one_reshard_after_another() {
    finish_beside_requests(|count| Request::Reshard(vec![("far".into(), 3 + count as u32 % 2)]));
}

#[test]
#[should_panic(expected = "known issue: cancels_restart_another_sessions_slow_step")]
fn another_sessions_cancels_do_not_make_a_step_of_twelve_seconds_take_thirty() {
    let (mut world, mut near, mut far) = apart();
    let mut second = 0;
    let (outcome, took) = step_beside(&mut world, &mut near, 12, |world| {
        second += 1;
        if second % 11 == 0 {
            let call = world.submit(&mut far, &second.to_string());
            world.call(&mut far, Request::Cancel(call)).unwrap();
        }
    });
    assert!(outcome.is_ok(), "{outcome:?}");
    assert!(took <= seconds(30), "known issue: cancels_restart_another_sessions_slow_step");
}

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

fn beat(world: &mut World) {
    world.report(PARAMETER, Report::Heartbeat(world.health(PARAMETER)));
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
    assert_eq!(arriving, Some(ArrivingSteps { first, stalled_since, snapshots_stalled_since: since }));
}

#[test]
#[should_panic(expected = "known issue: arriving_step_fails_for_rows_that_it_leaves_alone")]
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
    let is_spared = arriving.is_none_or(|arriving| arriving.stalled_since.is_empty());
    assert!(is_spared, "known issue: arriving_step_fails_for_rows_that_it_leaves_alone");
}

#[test]
fn a_read_behind_a_long_step_is_not_failed_by_another_variables_shard() {
    let (mut world, mut near, _) = apart();
    world.agents[1].stalled = Some(Vec::new());
    let Ok(Reply::Pinned(snapshot, _)) = world.call(&mut near, Request::Pin) else { panic!() };
    world.call(&mut near, Request::Read(snapshot, "v".into(), Rows::Range(0..4))).unwrap();
    let step = world.submit(&mut near, "long");
    let [own, far] =
        ["v", "far"].map(|name| world.send(&mut near, Request::PinRows(vec![(name.into(), 0..4)])));
    world.pass(seconds(26));
    assert_eq!([step, own].map(|call| world.reply(&near, call)), [None, None]);
    assert!(matches!(world.reply(&near, far), Some(Err(Error::Unavailable(_)))));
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

/// A step that uses no variable, and computes on the second machine.
fn doubling_there() -> Step {
    let mut graph = Graph::default();
    let input = Op::Input { name: "x".into(), ty: TensorType::fixed(DType::I64, &[]) };
    let x = graph.add(input, &[], Default::default()).unwrap().into();
    let constraint = Constraint { tasks: vec!["task-1".into()], ..Constraint::default() };
    let context = stepwise_graph::Context { constraint, ..Default::default() };
    let sum = graph.add(Op::Pure(BinaryOp::Add.into()), &[x, x], context).unwrap().into();
    Step::prune(&graph, &[x], &[sum], &[]).unwrap()
}

#[test]
fn a_step_fails_in_time_while_a_machine_that_keeps_freezing_has_yet_to_take_up_its_plan() {
    let (mut world, mut near, _) = apart();
    let mut client = client_of(&mut world, "w", None, doubling_there());
    world.pass(seconds(20));
    world.agents[1].stalled = Some(Vec::new());
    let cancelled = world.submit(&mut near, "ends the epoch");
    world.call(&mut near, Request::Cancel(cancelled)).unwrap();
    world.take_launches();
    let call = world.submit(&mut client, "a");
    let outcome = answer_under(&mut world, &client, call, |world| {
        world.pass(seconds(2));
        let owed = world.agents[1].stalled.take();
        world.report(1, Report::Alive);
        world.report(1, Report::Heartbeat(world.health(1)));
        world.agents[1].stalled = owed;
        assert!(world.take_launches().is_empty());
    });
    assert!(matches!(outcome, Err(Error::Unavailable(why)) if why.contains("falling silent")));
}
