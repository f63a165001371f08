//! Shorthand for writing graphs.

use stepwise_graph::ops::{BinaryOp, Reduce, ReduceOp, UnaryOp};
use stepwise_graph::{
    Context, Dim, Graph, NodeId, Op, Pure, Step, TensorType, UpdateKind, Value, Variable, VariableRef,
};
use stepwise_tensor::{DType, Element, Tensor};

pub struct Builder {
    pub ids: Value,
    pub token: Value,
    graph: Graph,
    updates: Vec<NodeId>,
}

impl Builder {
    pub fn new(variables: &[Variable]) -> Self {
        let mut graph = Graph::default();
        for variable in variables {
            graph.declare(variable.clone()).expect("the variable is sound");
        }
        let mut input = |name: &str, dims| {
            let op = Op::Input { name: name.into(), ty: TensorType { dtype: DType::I64, dims } };
            graph.add(op, &[], Context::default()).expect("the input is sound").into()
        };
        Self { ids: input("ids", vec![Dim::Unknown]), token: input("token", vec![]), graph, updates: vec![] }
    }

    pub fn add(&mut self, op: Op, inputs: &[Value]) -> Value {
        self.graph.add(op, inputs, Context::default()).unwrap_or_else(|error| panic!("{error}")).into()
    }

    pub fn pure(&mut self, op: impl Into<Pure>, inputs: &[Value]) -> Value {
        self.add(Op::Pure(op.into()), inputs)
    }

    pub fn constant(&mut self, value: impl Element) -> Value {
        self.pure(Pure::Constant(Tensor::scalar(value)), &[])
    }

    /// Over the first `axes` axes.
    pub fn sum(&mut self, x: Value, axes: usize) -> Value {
        self.pure(Reduce { op: ReduceOp::Sum, axes: (0..axes).collect(), keep_dims: false }, &[x])
    }

    /// Integers that depend on every bit of both.
    pub fn mix(&mut self, x: Value, salt: Value) -> Value {
        let sum = self.pure(BinaryOp::Add, &[x, salt]);
        self.pure(UnaryOp::Hash, &[sum])
    }

    pub fn variable(&self, name: &str) -> VariableRef {
        let position = self.graph.variables().iter().position(|variable| variable.name == name);
        VariableRef(position.expect("the workspace has it") as u32)
    }

    pub fn rows(&self, name: &str) -> usize {
        self.graph.variables()[self.variable(name).index()].shape[0]
    }

    pub fn read(&mut self, name: &str) -> Value {
        self.add(Op::Read(self.variable(name)), &[])
    }

    pub fn lookup(&mut self, name: &str, ids: Value) -> Value {
        self.add(Op::Lookup(self.variable(name)), &[ids])
    }

    pub fn update(&mut self, name: &str, kind: UpdateKind, inputs: &[Value]) {
        let update = self.add(Op::Update(self.variable(name), kind), inputs);
        self.updates.push(update.node);
    }

    pub fn finish(self, fetches: &[Value]) -> Step {
        Step::prune(&self.graph, &[self.ids, self.token], fetches, &self.updates).expect("the step is sound")
    }
}
