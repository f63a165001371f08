//! A call is not charged for trouble on machines that it does not use, or in other sessions.

use stepwise_graph::NodeId;
use stepwise_program::Placer;
use stepwise_protocol::Rows;
use stepwise_protocol::client::{CallId, CompiledId, Error, Move, Progress, Reply, Request, Work};
use stepwise_protocol::control::Report;
use stepwise_protocol::deadline::{CallKind, Deadline, Waiter};
use stepwise_protocol::step::Failure;
use stepwise_tensor::Tensor;

use super::{
    answer_under, apart, beat, finish_beside, freeze, gather, long_step_under, started, step_beside,
};
use crate::tests::sharing::{adding_to, client_of, reading_v};
use crate::tests::world::{COMPUTE, Client, PARAMETER, World, adding_with_copies, seconds};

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
    let (mut calls, mut short) = (None, None);
    let outcome = long_step_under(&mut world, &mut long, |world| {
        world.open(&mut flapping).unwrap();
        let compile = Request::Compile(CompiledId(0), Box::new(adding_to("far")), Placer::Cost);
        world.send_as(&flapping, CallId(2), compile);
        calls = Some([world.submit(&mut flapping, "short"), world.send(&mut flapping, Request::Save)]);
        short = world.launches.as_ref().unwrap().back().cloned();
    });
    assert!(outcome.is_ok(), "{outcome:?}");

    world.pass(seconds(1));
    world.stage(&short.unwrap());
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
fn a_wait_for_a_turn_under_a_new_leader_is_a_stall_only_if_another_fault_soon_follows() {
    for (lull, is_charged) in [(9, true), (14, true), (20, false)] {
        let (mut world, ..) = apart();
        world.elect();
        let (mut waiting, call) = (0..)
            .find_map(|number| {
                let mut client = world.client(&format!("run-{number}"));
                let call = world.submit(&mut client, "long");
                world.take_launches().is_empty().then_some((client, call))
            })
            .unwrap();
        let mut stalled_after = |world: &mut World, time| {
            world.pass(seconds(time));
            let Progress { stalls, now, .. } = world.progress(&mut waiting);
            stalls.stalled_for(Waiter { call, began: seconds(0), kind: CallKind::Step }, now)
        };
        assert_eq!(stalled_after(&mut world, lull), seconds(0));
        world.disconnect(PARAMETER);
        world.join(PARAMETER);
        assert_eq!(stalled_after(&mut world, 0) >= seconds(8), is_charged);
    }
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

#[test]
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
    assert!(took <= seconds(13), "{took:?}");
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
