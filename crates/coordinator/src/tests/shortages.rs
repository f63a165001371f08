//! A step that is refused memory is tried alone, and then on other tasks, before anyone is told.

use stepwise_graph::NodeId;
use stepwise_program::{MachineId, Placer, TaskId};
use stepwise_protocol::client::{CompiledId, Error, Move, Reply, Request};
use stepwise_protocol::control::Report;
use stepwise_protocol::step::{Failure, Launch, Shortage};
use stepwise_tensor::Tensor;

use super::world::{COMPUTE, Client, PARAMETER, World, adding, number, seconds};
use crate::Input;
use crate::planner::job::{Outcome, Unplanned};

pub fn refuse(world: &mut World, launch: &Launch, is_crowded: bool) {
    report_shortage(world, launch, Shortage { is_crowded, ..Shortage::default() });
}

fn report_shortage(world: &mut World, launch: &Launch, shortage: Shortage) {
    let task = Some(TaskId { machine: MachineId(PARAMETER as u32), index: 0 });
    let failure =
        Failure { shortage: Some(Shortage { task, ..shortage }), ..Failure::new(NodeId(0), "no memory") };
    world.report(PARAMETER, Report::Failed(launch.key, failure));
}

/// A session whose step has a variable of its own.
fn neighbour(world: &mut World, workspace: &str) -> Client {
    let mut client = world.stranger("neighbour", None);
    client.open.workspace = workspace.into();
    world.open(&mut client).unwrap();
    let step = Box::new(adding("other", Tensor::scalar(0i64), 4));
    world.call(&mut client, Request::Compile(CompiledId(0), step, Placer::Cost)).unwrap();
    world.run(&mut client, "first").unwrap();
    client
}

fn only_launch(world: &mut World) -> Launch {
    let mut launches = world.take_launches();
    assert_eq!(launches.len(), 1);
    launches.remove(0)
}

fn started() -> (World, Client) {
    let mut world = World::new();
    let mut client = world.client("run");
    world.run(&mut client, "first").unwrap();
    (world, client)
}

#[test]
fn a_step_is_tried_again_with_none_of_its_owners_beside_it() {
    for workspace in ["w", "another"] {
        let (mut world, mut client) = started();
        let mut neighbour = neighbour(&mut world, workspace);
        world.take_launches();
        let call = world.submit(&mut client, "large");
        for _ in 0..3 {
            let launch = only_launch(&mut world);
            refuse(&mut world, &launch, true);
            world.pass(seconds(1));
        }
        let other = world.submit(&mut neighbour, "second");
        let launch = only_launch(&mut world);
        world.stage(&launch);
        number(world.wait(&client, call)).unwrap();
        world.pass(seconds(1));
        let launch = only_launch(&mut world);
        world.stage(&launch);
        number(world.wait(&neighbour, other)).unwrap();
    }
}

#[test]
fn a_step_that_runs_alone_and_never_ends_holds_others_up_only_for_a_while() {
    let (mut world, mut client) = started();
    let mut neighbour = neighbour(&mut world, "w");
    world.take_launches();
    world.submit(&mut client, "endless");
    let launch = only_launch(&mut world);
    refuse(&mut world, &launch, true);
    only_launch(&mut world);
    world.launches = None;
    world.run(&mut neighbour, "second").unwrap();
}

#[test]
fn a_commit_that_is_not_yet_durable_counts_as_a_step_in_flight() {
    let (mut world, mut client) = started();
    world.take_launches();
    world.submit(&mut client, "a");
    world.submit(&mut client, "b");
    let first = world.take_launches().remove(0);
    refuse(&mut world, &first, true);
    let first = only_launch(&mut world);
    world.stalled = Some(Vec::new());
    world.stage(&first);
    assert_eq!(world.take_launches(), []);
    world.release_log();
    assert!(only_launch(&mut world).watermark.has_passed(first.key.ticket));
}

#[test]
fn a_step_that_fits_nowhere_is_refused_and_may_still_run_later() {
    for is_crowded in [false, true] {
        let (mut world, mut client) = started();
        world.take_launches();
        let call = world.submit(&mut client, "large");
        for _ in 0..20 {
            world.take_launches().iter().for_each(|launch| refuse(&mut world, launch, is_crowded));
            world.pass(seconds(1));
        }
        match world.reply(&client, call) {
            Some(Err(Error::Placement(_))) if !is_crowded => client.streak += 1,
            Some(Err(Error::StepFailed(_))) if is_crowded => {}
            reply => panic!("{reply:?}"),
        }
        world.launches = None;
        world.run(&mut client, "later").unwrap();
    }
}

#[test]
fn a_step_is_not_blamed_for_pinned_versions_that_cannot_leave_its_way() {
    let (mut world, mut client) = started();
    world.take_launches();
    let (call, mut tries) = (world.submit(&mut client, "behind a save"), 0);
    for _ in 0..20 {
        for launch in world.take_launches() {
            report_shortage(&mut world, &launch, Shortage { is_behind_pins: true, ..Shortage::default() });
            tries += 1;
        }
        world.pass(seconds(1));
    }
    assert!(tries > 2 && matches!(world.reply(&client, call), Some(Err(Error::Unavailable(_)))));
}

#[test]
fn replaced_values_may_go_to_disk_only_once_nothing_else_has_helped() {
    for is_crowded in [false, true] {
        let (mut world, mut client) = started();
        world.take_launches();
        let (call, mut tries) = (world.submit(&mut client, "large"), 0);
        for _ in 0..20 {
            for launch in world.take_launches() {
                if launch.may_spill {
                    world.stage(&launch);
                } else {
                    report_shortage(
                        &mut world,
                        &launch,
                        Shortage { is_crowded, is_behind_writes: true, ..Shortage::default() },
                    );
                    tries += 1;
                }
            }
            world.pass(seconds(1));
        }
        assert!(tries > 2 && matches!(world.reply(&client, call), Some(Ok(_))));
    }
}

#[test]
fn a_workspace_that_is_dropped_during_a_lone_turn_holds_nobody_up() {
    let (mut world, mut client) = started();
    let (mut dropper, mut neighbour) = (world.client("dropper"), neighbour(&mut world, "another"));
    world.take_launches();
    world.submit(&mut client, "large");
    let launch = only_launch(&mut world);
    refuse(&mut world, &launch, true);
    only_launch(&mut world);
    world.launches = None;
    world.call(&mut dropper, Request::DropWorkspace).unwrap();
    let call = world.submit(&mut neighbour, "second");
    world.pass(seconds(1));
    assert!(matches!(world.reply(&neighbour, call), Some(Ok(_))));
}

#[test]
fn a_lone_turn_ends_with_a_cancel_or_an_election() {
    for refusals in 1..6 {
        for is_election in [false, true] {
            let (mut world, mut client) = started();
            let mut neighbour = neighbour(&mut world, "another");
            world.take_launches();
            let call = world.submit(&mut client, "large");
            for _ in 0..refusals {
                world.pass(seconds(2));
                let launch = only_launch(&mut world);
                refuse(&mut world, &launch, true);
            }
            if is_election {
                world.elect();
                world.reconnect(&mut client);
                world.reconnect(&mut neighbour);
            } else {
                world.call(&mut client, Request::Cancel(call)).unwrap();
                assert!(world.wait(&client, call).is_err());
            }
            world.launches = None;
            let began = world.now;
            world.run(&mut neighbour, "second").unwrap();
            assert!(world.now - began < seconds(2));
            assert_eq!(world.history(&mut client), ["first"]);
        }
    }
}

#[test]
fn a_long_step_finishes_beside_steps_that_fit_only_alone() {
    for (short, backlog) in [(1, 1), (3, 1), (1, 4), (3, 4)] {
        let (mut world, mut client) = started();
        let mut neighbour = neighbour(&mut world, "w");
        world.take_launches();
        let long = world.submit(&mut neighbour, "long");
        let (mut running, began) = (vec![(only_launch(&mut world), world.now)], world.now);
        let (long_plan, mut calls, mut keys) = (running[0].0.plan, Vec::new(), 0..);
        let outcome = loop {
            assert!(world.now - began < seconds(1000), "the long step is starved: {short} {backlog}");
            calls.retain(|&call| world.reply(&client, call).map(|it| it.unwrap()).is_none());
            while calls.len() < backlog {
                calls.push(world.submit(&mut client, &keys.next().unwrap().to_string()));
            }
            running.extend(world.take_launches().into_iter().map(|launch| (launch, world.now)));
            let epoch = running.iter().map(|(launch, _)| launch.key.epoch).max();
            running.retain(|(launch, _)| Some(launch.key.epoch) == epoch);
            world.pass(seconds(1));
            let is_crowded = running.iter().any(|(launch, _)| launch.plan == long_plan);
            for (launch, at) in std::mem::take(&mut running) {
                match (launch.plan == long_plan, world.now - at) {
                    (true, ran_for) if ran_for >= seconds(60) => world.stage(&launch),
                    (false, _) if is_crowded => refuse(&mut world, &launch, true),
                    (false, ran_for) if ran_for >= seconds(short) => world.stage(&launch),
                    _ => running.push((launch, at)),
                }
            }
            if let Some(outcome) = world.reply(&neighbour, long) {
                break outcome;
            }
        };
        outcome.unwrap();
    }
}

#[test]
fn a_step_is_not_called_unplaceable_while_another_workspace_keeps_old_versions_on_its_task() {
    let (mut world, mut client) = started();
    let mut neighbour = neighbour(&mut world, "another");
    let (shards, to) = (vec![("other".into(), 0)], Some(format!("task-{PARAMETER}")));
    world.call(&mut neighbour, Request::Move(Move { shards, to })).unwrap();
    let Ok(Reply::Pinned(snapshot, _)) = world.call(&mut neighbour, Request::Pin) else { panic!() };
    let mut refuse_all = |world: &mut World, key| {
        world.take_launches();
        let call = world.submit(&mut client, key);
        for _ in 0..20 {
            world.take_launches().iter().for_each(|launch| refuse(world, launch, false));
            world.pass(seconds(1));
        }
        world.wait(&client, call)
    };
    let outcome = refuse_all(&mut world, "beside the pin");
    assert!(matches!(outcome, Err(Error::StepFailed(_))), "{outcome:?}");
    world.call(&mut neighbour, Request::Unpin(snapshot)).unwrap();
    let outcome = refuse_all(&mut world, "alone");
    assert!(matches!(outcome, Err(Error::Placement(_))), "{outcome:?}");
}

fn fail_held_search(world: &mut World) {
    let Some([Input::Planned(search)]) = world.plans.as_deref_mut() else { panic!("no search has begun") };
    let Outcome::Plan(_, found, _) = &mut *search.outcome else { panic!("it is only a review") };
    let error = adding("v", Tensor::scalar(0i64), 4).graph.blame(NodeId(0), "it does not fit");
    *found = Err(Unplanned { error, for_now: false });
    world.release_plans();
}

#[test]
fn a_step_that_loses_its_plan_is_not_refused_because_no_better_one_was_found() {
    let (mut world, mut client) = started();
    world.disconnect(COMPUTE);
    world.join(COMPUTE);
    world.pass(seconds(10));
    world.plans = Some(Vec::new());
    world.run(&mut client, "beside the search").unwrap();
    fail_held_search(&mut world);

    world.take_launches();
    let call = world.submit(&mut client, "short of memory");
    world.plans = Some(Vec::new());
    while let Some(launch) = world.take_launches().pop() {
        refuse(&mut world, &launch, false);
    }
    assert_eq!(world.plans.as_ref().map(Vec::len), Some(1), "{:?}", world.reply(&client, call));
    world.launches = None;
    world.release_plans();
    number(world.wait(&client, call)).unwrap();
}

#[test]
fn a_step_whose_plan_needs_a_cut_link_is_planned_with_slack_before_it_is_refused() {
    let (mut world, mut client) = started();
    world.plans = Some(Vec::new());
    world.agents[PARAMETER].unreachable = vec![MachineId(1)];
    world.pass(seconds(10));
    let call = world.submit(&mut client, "without the link");
    world.pass(seconds(1));
    fail_held_search(&mut world);
    number(world.wait(&client, call)).unwrap();
}
