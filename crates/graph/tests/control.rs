//! Bodies come off the wire, and loops must be able to stop.

use stepwise_graph::limits::MAX_NESTING;
use stepwise_graph::ops::{BinaryOp, Body, Cond, Execution, While};
use stepwise_graph::{Context, Graph, GraphError, NodeId, Op, Pure, Region, TensorType, Value};
use stepwise_tensor::{DType, Tensor};

/// A body of one scalar parameter, whose result is what `trace` makes of it.
fn body(dtype: DType, trace: impl FnOnce(&mut Graph, Value) -> Value) -> Result<Body, GraphError> {
    let (mut graph, name, ty) = (Graph::default(), String::from("x"), TensorType::fixed(dtype, &[]));
    let x = graph.add(Op::Input { name: name.clone(), ty: ty.clone() }, &[], Context::default())?;
    let result = trace(&mut graph, x.into());
    let region = Region {
        parameters: vec![(name, ty)],
        branch: Some(NodeId(0)..NodeId(u32::MAX)),
        ..Region::default()
    };
    Ok(graph.outline(&region, &[vec![result]])?.bodies.remove(0))
}

fn emit(graph: &mut Graph, op: impl Into<Pure>, inputs: &[Value]) -> Value {
    graph.add(Op::Pure(op.into()), inputs, Context::default()).unwrap().into()
}

fn nested(depth: usize) -> Result<Body, GraphError> {
    let leaf = body(DType::Bool, |_, x| x)?;
    (1..depth).try_fold(leaf.clone(), |then, _| {
        body(DType::Bool, |graph, x| emit(graph, Cond { then, otherwise: leaf.clone() }, &[x, x]))
    })
}

fn counting_to(limit: i64) -> Pure {
    let with = |op: BinaryOp, number: i64| {
        let trace = |graph: &mut Graph, x| {
            let number = emit(graph, Pure::Constant(Tensor::scalar(number)), &[]);
            emit(graph, op, &[x, number])
        };
        body(DType::I64, trace).unwrap()
    };
    While { condition: with(BinaryOp::Lt, limit), body: with(BinaryOp::Add, 1) }.into()
}

#[test]
fn nesting_is_bounded_when_building() {
    let deepest = nested(MAX_NESTING).unwrap();
    assert_eq!(postcard::from_bytes::<Body>(&postcard::to_stdvec(&deepest).unwrap()).unwrap(), deepest);
    let tagged = stepwise_encoding::Encoding::Tagged;
    assert_eq!(tagged.read::<Body>(&tagged.to_vec(&deepest)).unwrap(), deepest);
    assert!(nested(MAX_NESTING + 1).unwrap_err().message.contains("nest"));
}

#[test]
fn a_million_nested_bodies_do_not_overflow_the_decoder() {
    let [two, three] = [2, 3].map(|depth| postcard::to_stdvec(&nested(depth).unwrap()).unwrap());
    let inner = three.windows(two.len()).position(|window| window == two).unwrap();
    assert!(postcard::from_bytes::<Body>(&three[..inner].repeat(1_000_000)).is_err());
    assert!(
        postcard::from_bytes::<Body>(&three).is_ok(),
        "a refusal must not count against the next message"
    );
}

#[test]
fn a_damaged_loop_is_refused_or_runs_without_a_panic() {
    let bytes = postcard::to_stdvec(&counting_to(5)).unwrap();
    let mut accepted = 0;
    for (position, byte) in (0..bytes.len()).flat_map(|position| (0..=255).map(move |byte| (position, byte)))
    {
        let mut damaged = bytes.clone();
        damaged[position] = byte;
        if let Ok(op) = postcard::from_bytes::<Pure>(&damaged) {
            let _ = op.infer(&[&TensorType::fixed(DType::I64, &[])]);
            let _ = Execution::new(op, vec![Tensor::scalar(0i64)]).resume();
            accepted += 1;
        }
    }
    assert!(accepted > bytes.len() && accepted < 256 * bytes.len());
}

#[test]
fn a_long_loop_runs_in_slices_and_loses_nothing_between_them() {
    let mut execution = Execution::new(counting_to(100_000), vec![Tensor::scalar(0i64)]);
    let (slices, outputs) = (1..).find_map(|slice| Some((slice, execution.resume().unwrap()?))).unwrap();
    assert_eq!(outputs[..], [Tensor::scalar(100_000i64)]);
    assert!(slices > 100, "{slices}");
}
