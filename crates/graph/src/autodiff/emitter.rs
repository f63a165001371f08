use std::collections::HashSet;

use stepwise_tensor::Tensor;

use super::Result;
use crate::ops::{BinaryOp, Builder, Identity, Select};
use crate::{Context, Dim, Graph, Op, Pure, TensorType, Value};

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
        match op.is_fused() {
            true => Ok(self.emit_fused(op, inputs, 1)?[0]),
            false => self.pure(op, inputs),
        }
    }

    /// Over a whole sharded variable it adds the definition too, which the planner can divide among the shards, and gives that.
    /// Rule: either is differentiated as the fused operation, so the number of shards changes no bit of a gradient.
    fn emit_fused(&mut self, op: Pure, inputs: &[Value], count: usize) -> Result<Vec<Value>> {
        let Value { node, .. } = self.pure(op.clone(), inputs)?;
        if !self.graph.may_span_shards(inputs) {
            return Ok((0..count as u16).map(|output| Value { node, output }).collect());
        }
        let defined = op.define(self, inputs)?;
        let outputs: Vec<_> =
            defined.into_iter().map(|it| self.pure(Identity {}, &[it])).collect::<Result<_>>()?;
        self.graph.expansions.insert(outputs[outputs.len() - 1].node, (node, outputs.clone()));
        Ok(outputs)
    }

    fn type_of(&self, value: Value) -> &TensorType {
        self.graph.type_of(value)
    }
}

impl Graph {
    /// Adds a fused operation of one output, in a form that the planner can divide if it is over a whole sharded variable.
    pub fn add_fused(&mut self, op: Pure, inputs: &[Value], context: Context) -> Result<Value> {
        Builder::emit(&mut Emitter { graph: self, context }, op, inputs)
    }

    /// Whether one of the values has an axis that comes from the rows of a sharded variable which is read whole.
    fn may_span_shards(&self, values: &[Value]) -> bool {
        let sharded = self.variables().iter().filter(|it| it.shards > 1);
        let Some(least) = sharded.map(|it| it.shape[0] / it.shards as usize).min() else { return false };
        let lengths = |value: Value| self.type_of(value).dims.iter().filter_map(|dim| dim.known());
        let has = |value: Value, length: usize| self.type_of(value).dims.contains(&Dim::Known(length));
        let mut pending =
            Vec::from_iter(values.iter().flat_map(|&it| lengths(it).map(move |length| (it, length))));
        let mut seen = HashSet::new();
        while let Some((value, length)) = pending.pop() {
            if !self.from_shards.contains(&value.node)
                || lengths(value).fold(1, usize::saturating_mul) < least
                || !seen.insert((value, length))
            {
                continue;
            }
            let node = self.node(value.node);
            if matches!(node.op, Op::Read(it) if self.variable(it).shards > 1 && self.variable(it).shape[0] == length)
            {
                return true;
            }
            let resizes = matches!(
                node.op,
                Op::Pure(Pure::Slice(_) | Pure::Pad(_) | Pure::Concat(_) | Pure::Reshape(_))
            );
            for &input in &node.inputs {
                if has(input, length) {
                    pending.push((input, length));
                } else if resizes {
                    pending.extend(lengths(input).filter(|&it| !has(value, it)).map(|it| (input, it)));
                }
            }
        }
        false
    }
}
