//! A step that is refused memory is tried alone, and then on other tasks, before anyone is told.

use stepwise_graph::NodeId;
use stepwise_program::{MachineId, Placer, TaskId};
use stepwise_protocol::client::{CompiledId, Error, Request};
use stepwise_protocol::control::Report;
use stepwise_protocol::step::{Failure, Launch, Shortage};
use stepwise_tensor::Tensor;

use super::world::{Client, PARAMETER, World, adding, number, seconds};

fn refuse(world: &mut World, launch: &Launch, is_crowded: bool) {
    let task = Some(TaskId { machine: MachineId(PARAMETER as u32), index: 0 });
    let failure =
        Failure { shortage: Some(Shortage { task, is_crowded }), ..Failure::new(NodeId(0), "no memory") };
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
