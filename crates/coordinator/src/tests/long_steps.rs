//! A step may never end. Whatever waits for it must not hold up other sessions for good.

use std::sync::Arc;

use stepwise_graph::ops::{Cell, Column, DataFile, Dataset, ReadBatch, Reading, Sequence};
use stepwise_graph::{NodeId, Op, Pure, Step};
use stepwise_program::Placer;
use stepwise_protocol::client::{CompiledId, Error, Move, Reply, Request};
use stepwise_protocol::step::Launch;
use stepwise_tensor::{DType, Tensor};

use super::world::{COMPUTE, Client, PARAMETER, World, adding, number, seconds};
use crate::Input;

/// A session whose step has a variable of its own.
fn neighbour(world: &mut World) -> Client {
    let mut client = world.stranger("neighbour", None);
    world.open(&mut client).unwrap();
    let step = Box::new(adding("other", Tensor::scalar(0i64), 4));
    world.call(&mut client, Request::Compile(CompiledId(0), step, Placer::Cost)).unwrap();
    client
}

/// Lets 25 seconds pass, in which every launch is staged unless it is of the same plan as `endless`.
fn stage_all_but(world: &mut World, endless: &Launch) {
    for _ in 0..25 {
        world.pass(seconds(1));
        let launches = world.take_launches();
        launches.iter().filter(|launch| launch.plan != endless.plan).for_each(|launch| world.stage(launch));
    }
}

#[test]
fn a_shard_moves_from_under_a_writer_that_never_ends() {
    let mut world = World::new();
    let (mut client, mut mover) = (world.client("run"), world.client("mover"));
    world.run(&mut client, "a").unwrap();
    world.take_launches();
    world.submit(&mut client, "endless");
    assert_eq!(world.take_launches().len(), 1);
    let to = Some(format!("task-{COMPUTE}"));
    let moved = world.call(&mut mover, Request::Move(Move { shards: vec![("v".into(), 0)], to }));
    assert_eq!(moved, Ok(Reply::Done));
}

#[test]
fn a_backlog_of_steps_that_fit_between_faults_outlasts_any_number_of_them() {
    for work in [1, 3, 6, 9] {
        let mut world = World::new();
        let mut client = world.client("run");
        world.run(&mut client, "a").unwrap();
        world.take_launches();
        let calls = Vec::from_iter((0..24).map(|key| world.submit(&mut client, &key.to_string())));
        for _ in 0..24_u64.div_ceil(9 / work) {
            world.pass(seconds(1));
            for launch in world.take_launches().iter().take(9 / work as usize) {
                world.pass(seconds(work));
                world.stage(launch);
            }
            world.pass(seconds(9 % work));
            world.take_launches();
            world.disconnect(PARAMETER);
            world.join(PARAMETER);
        }
        for call in calls {
            let reply = world.reply(&client, call);
            assert!(matches!(reply, Some(Ok(_))), "{call:?}, of {work} s: {reply:?}");
        }
    }
}

#[test]
fn a_step_that_outlasts_every_lull_between_faults_fails_in_the_end() {
    for (lull, attempts) in [(20, 2), (31, 2), (301, 10)] {
        let mut world = World::new();
        let mut client = world.client("run");
        world.run(&mut client, "a").unwrap();
        world.take_launches();
        let call = world.submit(&mut client, "long");
        for _ in 0..attempts {
            world.pass(seconds(lull));
            assert_eq!((world.take_launches().len(), world.reply(&client, call)), (1, None));
            world.disconnect(PARAMETER);
            world.join(PARAMETER);
        }
        assert!(matches!(world.reply(&client, call), Some(Err(Error::Unavailable(_)))));
    }
}

#[test]
fn an_isolated_step_that_never_ends_does_not_run_alone_for_ever() {
    let mut world = World::new();
    let (mut client, mut neighbour) = (world.client("run"), neighbour(&mut world));
    world.run(&mut client, "a").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    world.take_launches();
    world.submit(&mut client, "endless");
    (0..2).for_each(|_| world.restart_task(PARAMETER));
    world.pass(seconds(1));
    let endless = world.take_launches().remove(0);

    let call = world.submit(&mut neighbour, "b");
    stage_all_but(&mut world, &endless);
    assert_eq!(world.reply(&neighbour, call).map(number), Some(Ok(2)));
}

#[test]
fn a_step_that_met_crashes_does_not_wait_for_ever_to_run_alone() {
    let mut world = World::new();
    let (mut client, mut neighbour) = (world.client("run"), neighbour(&mut world));
    world.run(&mut neighbour, "a").unwrap();
    world.call(&mut client, Request::Save).unwrap();
    world.take_launches();
    let crashed = world.submit(&mut neighbour, "b");
    (0..2).for_each(|_| world.restart_task(PARAMETER));
    world.call(&mut neighbour, Request::Cancel(crashed)).unwrap();
    world.take_launches();
    world.submit(&mut client, "endless");
    world.pass(seconds(1));
    let endless = world.take_launches().remove(0);

    let retry = world.submit(&mut neighbour, "b");
    stage_all_but(&mut world, &endless);
    assert_eq!(world.reply(&neighbour, retry).map(number), Some(Ok(2)));
}

#[test]
fn a_step_that_takes_long_to_kill_its_task_is_still_found() {
    let mut world = World::new();
    let mut client = world.client("run");
    world.take_launches();
    let call = world.submit(&mut client, "killer");
    for _ in 0..6 {
        world.pass(seconds(60));
        world.restart_task(PARAMETER);
    }
    assert!(matches!(world.wait(&client, call), Err(Error::StepFailed(_))));
}

/// Reads a batch, and adds to "v".
fn reading_data() -> Step {
    let file = DataFile { name: "0.parquet".into(), rows: 1, footer: 0, stamp: None };
    let column = Column {
        name: "x".into(),
        dtype: DType::I64,
        cell: Cell::Scalar,
        reading: Reading::Number,
        default: None,
    };
    let dataset = Arc::new(Dataset {
        folder: "/data".into(),
        files: vec![file],
        columns: vec![column],
        lanes: 1,
        batch_rows: 1,
        drop_remainder: false,
        window_rows: 1,
        sequence: Sequence::Stretches,
    });
    let Step { mut graph, fetches, .. } = adding("v", Tensor::scalar(0i64), 4);
    let mut add = |op, inputs: &[_]| graph.add(op, inputs, Default::default()).unwrap();
    let batch = add(Op::Pure(Pure::ReadBatch(ReadBatch { dataset })), &[fetches[0]; 2]).into();
    let is_update = |node: &NodeId| matches!(graph.nodes()[node.index()].op, Op::Update(..));
    let updates: Vec<_> = (0..graph.nodes().len() as u32).map(NodeId).filter(is_update).collect();
    Step::prune(&graph, &[], &[batch], &updates).unwrap()
}

#[test]
fn a_read_of_data_that_hangs_ends_with_its_session() {
    let mut world = World::new();
    let (mut reader, mut heir) = (world.client("reader"), world.client("heir"));
    world.call(&mut reader, Request::Compile(CompiledId(0), Box::new(reading_data()), Placer::Cost)).unwrap();
    world.take_launches();
    world.submit(&mut reader, "hung");
    world.pass(seconds(1));
    assert_eq!(world.launches.take().unwrap().len(), 1);
    world.input(Input::Disconnected(reader.connection));
    assert_eq!(world.run(&mut heir, "a"), Ok(1));
}
