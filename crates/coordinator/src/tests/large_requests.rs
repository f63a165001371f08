//! Small requests that would cost the leader far more than their size.

use std::sync::mpsc;

use stepwise_graph::ops::UnaryOp;
use stepwise_graph::{Constraint, Graph, Initializer, Op, Pure, Step, UpdateKind, Value, Variable};
use stepwise_program::Placer;
use stepwise_protocol::client::{Allowance, CompiledId, Error, Request, Subject};
use stepwise_protocol::limits::Limit;
use stepwise_tensor::{DType, Tensor};

use super::world::{Client, Outcome, World, seconds};

fn variable(shape: Vec<usize>, shards: u32) -> Variable {
    let (cuts, constraint, origin) = Default::default();
    let (name, dtype, init) = ("v".into(), DType::F32, Initializer::Value(Tensor::scalar(0f32)));
    Variable {
        name,
        dtype,
        shape,
        shards,
        cuts,
        copies: 1,
        init,
        constraint,
        origin,
        role: Default::default(),
        occupancy: Default::default(),
        is_elastic: false,
    }
}

/// Applies so many operations to a variable of 256 shards, each of which the planner repeats on every shard.
fn chain(operations: usize) -> Step {
    let mut graph = Graph::default();
    let variable = graph.declare(variable(vec![256, 64], 256)).unwrap();
    let mut add = |op, inputs: &[Value]| graph.add(op, inputs, Default::default()).unwrap();
    let read = add(Op::Read(variable), &[]);
    let last = (0..operations).fold(read, |x, _| add(Op::Pure(UnaryOp::Tanh.into()), &[x.into()]));
    let update = add(Op::Update(variable, UpdateKind::Assign), &[last.into()]);
    Step::prune(&graph, &[], &[], &[update]).unwrap()
}

fn compile(world: &mut World, client: &mut Client, id: u32, step: Step) -> Outcome {
    world.call(client, Request::Compile(CompiledId(id.into()), step.into(), Placer::Cost))
}

#[test]
fn plans_count_against_compiled_bytes_however_small_their_steps_are() {
    let mut world = World::new();
    let mut operator = world.stranger("operator", None);
    world.open(&mut operator).unwrap();
    let allowance = Allowance { limits: [(Limit::CompiledBytes, 64 << 20)].into(), ..Allowance::default() };
    world.call(&mut operator, Request::Allow(Subject::EachUser, allowance)).unwrap();
    let mut client = world.stranger("run", Some("ada"));
    client.open.workspace = "chains".into();
    world.open(&mut client).unwrap();
    let is_refused =
        |outcome| matches!(outcome, Err(Error::Placement(why)) if why.message.contains("compiled_bytes"));

    assert!(is_refused(compile(&mut world, &mut client, 0, chain(600))));
    // This one needs a second try, and leaves no room for another like it.
    compile(&mut world, &mut client, 1, chain(250)).unwrap();
    assert!(is_refused(compile(&mut world, &mut client, 2, chain(251))));
    world.call(&mut client, Request::Release(CompiledId(1))).unwrap();
    world.pass(seconds(3));
    compile(&mut world, &mut client, 2, chain(251)).unwrap();
}

/// It takes a fraction of a second, and copying the declaration for each scatter would move three terabytes.
#[test]
fn checking_a_step_does_not_copy_a_declaration_for_each_operation() {
    let (tell, checked) = mpsc::channel();
    std::thread::spawn(move || {
        let mut graph = Graph::default();
        let constraint = Constraint { tasks: vec!["x".repeat(16 << 20)], ..Constraint::default() };
        let variable = graph.declare(Variable { constraint, ..variable(Vec::new(), 1) }).unwrap();
        let mut add = |op, inputs: &[Value]| graph.add(op, inputs, Default::default()).unwrap();
        let zero = |dtype| Op::Pure(Pure::Constant(Tensor::zeros(dtype, &[1]).unwrap()));
        let inputs = [DType::I64, DType::F32].map(|dtype| add(zero(dtype), &[]).into());
        let scatter = Op::Update(variable, UpdateKind::ScatterAssign);
        let updates: Vec<_> = (0..100_000).map(|_| add(scatter.clone(), &inputs)).collect();
        tell.send(Step::prune(&graph, &[], &[], &updates).unwrap().validate())
    });
    assert_eq!(checked.recv_timeout(seconds(60)), Ok(Ok(())));
}
