//! An epoch outlasts the loss of a holder only if that has nothing to undo, and nothing is entrusted to it until it has answered again.

use stepwise_graph::{Graph, NodeId, Op, Step, TensorType, UpdateKind};
use stepwise_program::MachineId;
use stepwise_protocol::Epoch;
use stepwise_protocol::client::{CallId, CompiledId, Error, Move, Reply, Request, Submit};
use stepwise_protocol::control::Report;
use stepwise_protocol::step::{Failure, Launch};
use stepwise_tensor::{DType, Tensor};

use super::health::holders;
use super::sharing::{adding_to, client_of};
use super::stalls::{apart, gather};
use super::world::{COMPUTE, Client, PARAMETER, World, adding_with_copies, seconds};
use crate::Input;

/// The machine that is lost.
const FAR: usize = 1;

fn epoch(world: &World) -> Epoch {
    world.ledger.workspaces.values().next().unwrap().epoch
}

/// Begins a step that does not use the far machine, and never ends.
fn keep_busy(world: &mut World, near: &mut Client) {
    world.submit(near, "long");
    assert_eq!(world.take_launches().len(), 1);
}

/// Loses the far machine, and says whether the epoch has gone on.
fn outlasts_loss(world: &mut World) -> bool {
    let before = epoch(world);
    world.disconnect(FAR);
    epoch(world) == before
}

fn launch_of(world: &mut World) -> Launch {
    world.pass(seconds(1));
    let [launch] = world.take_launches().try_into().unwrap();
    launch
}

/// A session whose steps set one row of "table". No step has written that, and only its second shard is on the far machine.
pub(super) fn scatterer(world: &mut World) -> Client {
    let mut graph = Graph::default();
    let table = graph.declare(adding_to("table").graph.variables()[0].clone()).unwrap();
    let mut add = |op, inputs: &[_]| graph.add(op, inputs, Default::default()).unwrap();
    let ids = add(Op::Input { name: "ids".into(), ty: TensorType::fixed(DType::I64, &[1]) }, &[]).into();
    let update = add(Op::Update(table, UpdateKind::ScatterAssign), &[ids, ids]);
    let mut client = client_of(world, "w", None, Step::prune(&graph, &[], &[ids], &[update]).unwrap());
    for (shard, machine) in [(0, PARAMETER), (1, FAR)] {
        let request = Move { shards: vec![("table".into(), shard)], to: Some(format!("task-{machine}")) };
        assert_eq!(world.call(&mut client, Request::Move(request)), Ok(Reply::Done));
    }
    world.pass(seconds(2));
    client
}

pub(super) fn set_first_row(world: &mut World, client: &mut Client, key: &str) -> CallId {
    let submit = Submit {
        outline: None,
        resent: false,
        doomed: false,
        unless: Vec::new(),
        kind: None,
        compiled: CompiledId(0),
        key: key.into(),
        feeds: vec![Tensor::zeros(DType::I64, &[1]).unwrap()],
        streak: 0,
    };
    world.send(client, Request::Submit(submit))
}

#[test]
fn the_epoch_ends_if_the_machine_may_have_staged_a_step_that_has_not_committed() {
    for (is_failed, is_closed) in [(false, false), (true, false), (false, true)] {
        let (mut world, mut near, mut far) = apart();
        // A step that has been restarted twice keeps aborted slots from being cleared.
        keep_busy(&mut world, &mut near);
        for _ in 0..2 {
            world.pass(seconds(5));
            world.report(PARAMETER, Report::LinkBroke(MachineId(PARAMETER as u32)));
            launch_of(&mut world);
        }
        let before = epoch(&world);
        world.submit(&mut far, "second");
        let launch = launch_of(&mut world);
        world.agents[FAR].is_deaf = true;
        if is_failed {
            world.report(FAR, Report::Failed(launch.key, Failure::new(NodeId(0), "it is bad")));
        }
        if is_closed {
            world.input(Input::Disconnected(far.connection));
        }
        assert_eq!(epoch(&world), before);
        assert!(!outlasts_loss(&mut world));
    }
}

#[test]
fn the_epoch_ends_if_a_first_write_is_running_on_the_variables_other_shards() {
    for is_first_write in [true, false] {
        let (mut world, ..) = apart();
        let mut client = scatterer(&mut world);
        if !is_first_write {
            let call = set_first_row(&mut world, &mut client, "first write");
            let launch = launch_of(&mut world);
            world.stage(&launch);
            world.wait(&client, call).unwrap();
        }
        set_first_row(&mut world, &mut client, "running");
        launch_of(&mut world);
        assert_eq!(outlasts_loss(&mut world), !is_first_write);
    }
}

#[test]
fn a_first_write_that_was_ready_waits_until_the_lost_shard_has_been_loaded_again() {
    let mut world = World::new();
    let mut near = world.client("near");
    gather(&mut world, &mut near, "v", PARAMETER);
    world.run(&mut near, "first").unwrap();
    let mut client = scatterer(&mut world);
    world.take_launches();
    // It is ready, and is held back only because the order is full.
    let mut running = Vec::new();
    loop {
        world.submit(&mut near, "long");
        let Some(launch) = world.take_launches().pop() else { break };
        running.push(launch);
        near = world.client(&format!("run-{}", running.len()));
    }
    world.input(Input::Disconnected(near.connection));
    let call = set_first_row(&mut world, &mut client, "first write");
    world.pass(seconds(1));
    assert!(outlasts_loss(&mut world));
    running.iter().for_each(|launch| world.stage(launch));
    world.pass(seconds(2));
    assert_eq!(world.take_launches().len(), 0);

    world.launches = None;
    world.reboot(FAR);
    world.join(FAR);
    world.wait(&client, call).unwrap();
}

#[test]
fn the_epoch_ends_if_new_shards_of_a_reshard_may_have_gone_with_the_machine() {
    let (mut world, mut near, mut far) = apart();
    world.loads = Some(Vec::new());
    world.send(&mut far, Request::Reshard(vec![("far".into(), 4)]));
    world.pass(seconds(2));
    assert!(world.loads.iter().flatten().any(|(machine, _)| *machine == FAR));
    keep_busy(&mut world, &mut near);
    assert!(!outlasts_loss(&mut world));
}

/// Both parameter machines have a copy of "far", and there is no third machine. A step that uses only the first is running.
fn with_copies() -> (World, Client) {
    let mut world = World::new();
    world.disconnect(COMPUTE);
    let mut near = world.client("near");
    let mut far = client_of(&mut world, "w", None, adding_with_copies("far", Tensor::scalar(0i64), 4, 2));
    gather(&mut world, &mut near, "v", PARAMETER);
    world.run(&mut near, "first").unwrap();
    world.run(&mut far, "first").unwrap();
    world.pass(seconds(2));
    world.take_launches();
    keep_busy(&mut world, &mut near);
    (world, far)
}

fn copies_on_the_far_machine(world: &World) -> usize {
    holders(world).iter().filter(|holders| holders.contains(&"machine-1")).count()
}

#[test]
fn a_copy_that_comes_back_empty_or_has_yet_to_answer_is_given_no_write() {
    for is_empty in [false, true] {
        let (mut world, mut far) = with_copies();
        let before = epoch(&world);
        world.holds_copies = true;
        assert!(outlasts_loss(&mut world));
        if is_empty {
            world.reboot(FAR);
        }
        world.agents[FAR].is_slow_to_enter = !is_empty;
        world.join(FAR);
        world.submit(&mut far, "second");
        world.pass(seconds(2));
        let outcome = (world.take_launches().len(), copies_on_the_far_machine(&world), epoch(&world));
        assert_eq!(outcome, if is_empty { (1, 0, before) } else { (0, 2, before) });
    }
}

#[test]
fn a_copy_that_has_missed_a_step_of_the_same_epoch_does_not_take_over() {
    let (mut world, mut far) = with_copies();
    let before = epoch(&world);
    world.holds_copies = true;
    world.disconnect(FAR);
    let call = world.submit(&mut far, "second");
    world.pass(seconds(2));
    let launch = launch_of(&mut world);
    world.stage(&launch);
    world.wait(&far, call).unwrap();
    world.join(FAR);
    world.pass(seconds(3));
    assert_eq!((copies_on_the_far_machine(&world), epoch(&world)), (0, before));

    world.launches = None;
    world.restart_task(PARAMETER);
    assert!(matches!(world.run(&mut far, "third"), Err(Error::StepsLost(_))));
}

#[test]
fn the_epoch_goes_on_if_the_machine_has_undone_a_cancelled_step() {
    let (mut world, mut near, mut far) = apart();
    keep_busy(&mut world, &mut near);
    let call = world.submit(&mut far, "second");
    let launch = launch_of(&mut world);
    world.call(&mut far, Request::Cancel(call)).unwrap();
    assert!(world.has_aborted(launch.key) && outlasts_loss(&mut world));
}
