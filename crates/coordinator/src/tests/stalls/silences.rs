//! Machines, tasks and links that keep falling silent fail a call in time, unless they run for most of it.

use std::time::Duration;

use stepwise_graph::ops::BinaryOp;
use stepwise_graph::{Constraint, Graph, Op, Step, TensorType};
use stepwise_program::{MachineId, Placer};
use stepwise_protocol::Rows;
use stepwise_protocol::client::{CompiledId, Error, Move, Reply, Request};
use stepwise_protocol::control::Report;
use stepwise_tensor::{DType, Tensor};

use super::{answer_under, apart, end_silence, freeze, gather, started};
use crate::tests::sharing::{adding_to, client_of};
use crate::tests::world::{COMPUTE, PARAMETER, adding, number, seconds};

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

fn large() -> Step {
    adding("table", Tensor::scalar(0i64), 1 << 20)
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
