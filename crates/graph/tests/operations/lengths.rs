//! Lengths that vary keep their names, so that nothing waits for a tensor only to learn its shape.

use stepwise_graph::ops::*;
use stepwise_graph::{Context, Dim, Graph, GraphError, Op, TensorType, Value};
use stepwise_tensor::DType;

#[derive(Default)]
struct Building(Graph);

impl Builder for Building {
    fn emit(&mut self, op: Pure, inputs: &[Value]) -> Result<Value, GraphError> {
        self.0.add(Op::Pure(op), inputs, Context::default()).map(Value::from)
    }

    fn type_of(&self, value: Value) -> &TensorType {
        self.0.type_of(value)
    }
}

impl Building {
    fn input(&mut self, name: &str, dims: &[Dim]) -> Value {
        let input =
            Op::Input { name: name.into(), ty: TensorType { dtype: DType::F32, dims: dims.to_vec() } };
        self.0.add(input, &[], Context::default()).unwrap().into()
    }

    /// The gradient for one input of a new call, and the names of the operations that it took.
    fn gradient(&mut self, op: impl Into<Pure>, inputs: &[Value], input: usize) -> (Value, Vec<String>) {
        let op = op.into();
        let output = self.emit(op.clone(), inputs).unwrap();
        let grad = self.emit(Identity {}.into(), &[output]).unwrap();
        let gradient = op.gradient(self, Call { inputs, output, grad }, input).unwrap().unwrap();
        (gradient, self.0.nodes()[grad.node.index() + 1..].iter().map(|node| node.op.name(&self.0)).collect())
    }
}

#[test]
fn the_gradient_of_a_mean_needs_only_the_length_of_what_was_averaged() {
    let mut graph = Building::default();
    let loss = graph.input("loss", &[Dim::Unknown]);
    let (gradient, _) =
        graph.gradient(Reduce { op: ReduceOp::Mean, axes: vec![0], keep_dims: false }, &[loss], 0);
    assert_eq!(graph.type_of(gradient), graph.type_of(loss));
    let readers = graph.0.nodes().iter().filter(|node| node.inputs.contains(&loss));
    assert!(readers.skip(1).all(|node| node.op == Op::Pure(Pure::Dim { axis: 0 })));
}

#[test]
fn a_dense_layer_has_no_wasted_operations_in_its_gradient() {
    let mut graph = Building::default();
    let x = graph.input("x", &[Dim::Unknown, Dim::Known(8)]);
    let (w, b) = (graph.input("w", &[Dim::Known(8), Dim::Known(8)]), graph.input("b", &[Dim::Known(8)]));
    assert_eq!(graph.gradient(Matmul::default(), &[x, w], 0).1, ["matmul"]);
    assert_eq!(graph.gradient(Matmul::default(), &[x, w], 1).1, ["matmul"]);
    assert_eq!(graph.gradient(BinaryOp::Add, &[x, b], 0).1, [""; 0]);
    assert_eq!(graph.gradient(BinaryOp::Add, &[x, b], 1).1, ["sum"]);
    assert_eq!(graph.gradient(UnaryOp::Relu, &[x], 0).1, ["where_positive"]);
}

#[test]
fn reshaping_keeps_the_name_of_the_batch_both_ways() {
    let mut graph = Building::default();
    let rows = graph.input("rows", &[Dim::Unknown, Dim::Known(26), Dim::Known(32)]);
    let flatten = Reshape { shape: vec![Some(-1), Some(832)] };
    let flat = graph.emit(flatten.clone().into(), &[rows]).unwrap();
    assert_eq!(graph.type_of(flat).dims, [Dim::Of(rows, 0), Dim::Known(832)]);
    let (gradient, _) = graph.gradient(flatten, &[rows], 0);
    assert_eq!(graph.type_of(gradient), graph.type_of(rows));
}
