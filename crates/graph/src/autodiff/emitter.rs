use stepwise_tensor::Tensor;

use super::Result;
use crate::ops::{BinaryOp, Builder, Select};
use crate::{Context, Graph, Op, Pure, TensorType, Value};

/// Adds nodes to a graph, all in one context.
pub(super) struct Emitter<'a> {
    pub graph: &'a mut Graph,
    pub context: Context,
}

impl Emitter<'_> {
    pub fn emit(&mut self, op: Op, inputs: &[Value]) -> Result<Value> {
        self.graph.add(op, inputs, self.context.clone()).map(Value::from)
    }

    pub fn pure(&mut self, op: impl Into<Pure>, inputs: &[Value]) -> Result<Value> {
        self.emit(Op::Pure(op.into()), inputs)
    }

    /// The sum of at least one term, from left to right.
    pub fn add_all(&mut self, terms: &[Value]) -> Result<Value> {
        terms[1..].iter().try_fold(terms[0], |sum, &term| self.pure(BinaryOp::Add, &[sum, term]))
    }

    /// A copy of `x` in each of `replicas`, unless it is there already.
    pub fn lift(&mut self, x: Value, replicas: Option<u32>) -> Result<Value> {
        let (None, Some(replicas)) = (self.graph.replicas_of(x), replicas) else { return Ok(x) };
        let index = self.emit(Op::ReplicaIndex { replicas }, &[])?;
        let zero = self.pure(Pure::Constant(Tensor::scalar(0i64)), &[])?;
        let always = self.pure(BinaryOp::Ge, &[index, zero])?;
        self.pure(Select {}, &[always, x, x])
    }
}

impl Builder for Emitter<'_> {
    fn emit(&mut self, op: Pure, inputs: &[Value]) -> Result<Value> {
        self.pure(op, inputs)
    }

    fn type_of(&self, value: Value) -> &TensorType {
        self.graph.type_of(value)
    }
}
