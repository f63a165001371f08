//! What gradient rules are written with. They emit ordinary operations, and none that would do nothing.

use std::cell::RefCell;

use stepwise_tensor::{DType, Tensor, kernels};

use super::rules::{all_same, same};
use super::{
    Arange, BinaryOp, BroadcastTo, Cast, ExpandDims, Pure, Reduce, ReduceOp, Select, Squeeze, SumTo,
};
use crate::{Dim, GraphError, TensorType, Value};

/// A graph that gradient rules can add to.
pub trait Builder {
    /// Adds an operation and gives its first output.
    fn emit(&mut self, op: Pure, inputs: &[Value]) -> Result<Value, GraphError>;
    /// Adds a fused operation and gives its `count` outputs.
    fn emit_fused(&mut self, op: Pure, inputs: &[Value], count: usize) -> Result<Vec<Value>, GraphError> {
        let Value { node, .. } = self.emit(op, inputs)?;
        Ok((0..count as u16).map(|output| Value { node, output }).collect())
    }
    /// The type of a value.
    fn type_of(&self, value: Value) -> &TensorType;
}

/// One use of an operation, to be differentiated. Only an operation's first output ever has a gradient.
#[derive(Clone, Copy, Debug)]
pub struct Call<'a> {
    /// What it was given.
    pub inputs: &'a [Value],
    /// What it gave.
    pub output: Value,
    /// The gradient of that output.
    pub grad: Value,
}

pub(super) type Emitted = Result<Value, GraphError>;
/// `None` is zero.
pub(super) type Gradient = Result<Option<Value>, GraphError>;

pub(super) struct Backward<'a> {
    /// In a cell so that rules can nest calls, and read as formulas.
    builder: RefCell<&'a mut dyn Builder>,
    pub inputs: &'a [Value],
    pub output: Value,
    pub grad: Value,
}

impl<'a> Backward<'a> {
    pub fn new(builder: &'a mut dyn Builder, call: Call<'a>) -> Self {
        Self { builder: RefCell::new(builder), inputs: call.inputs, output: call.output, grad: call.grad }
    }

    pub fn emit(&self, op: impl Into<Pure>, inputs: &[Value]) -> Emitted {
        self.builder.borrow_mut().emit(op.into(), inputs)
    }

    pub fn with_builder<R>(&self, act: impl FnOnce(&mut dyn Builder) -> R) -> R {
        act(*self.builder.borrow_mut())
    }

    pub fn dims(&self, value: Value) -> Vec<Dim> {
        self.builder.borrow().type_of(value).dims.clone()
    }

    pub fn dtype(&self, value: Value) -> DType {
        self.builder.borrow().type_of(value).dtype
    }

    /// A scalar of the gradient's type.
    pub fn number(&self, number: f64) -> Emitted {
        let scalar = kernels::cast(&Tensor::scalar(number), self.dtype(self.grad));
        self.emit(Pure::Constant(scalar.expect("a scalar casts to any type")), &[])
    }

    pub fn cast(&self, x: Value, dtype: DType) -> Emitted {
        if self.dtype(x) == dtype { Ok(x) } else { self.emit(Cast { dtype }, &[x]) }
    }

    /// `x` in the gradient's type.
    pub fn float(&self, x: Value) -> Emitted {
        self.cast(x, self.dtype(self.grad))
    }

    pub fn add(&self, a: Value, b: Value) -> Emitted {
        self.emit(BinaryOp::Add, &[a, b])
    }

    pub fn sub(&self, a: Value, b: Value) -> Emitted {
        self.emit(BinaryOp::Sub, &[a, b])
    }

    pub fn mul(&self, a: Value, b: Value) -> Emitted {
        self.emit(BinaryOp::Mul, &[a, b])
    }

    pub fn div(&self, a: Value, b: Value) -> Emitted {
        self.emit(BinaryOp::Div, &[a, b])
    }

    pub fn select(&self, condition: Value, a: Value, b: Value) -> Emitted {
        self.emit(Select {}, &[condition, a, b])
    }

    pub fn is_zero(&self, x: Value) -> Emitted {
        self.emit(BinaryOp::Eq, &[x, self.number(0.0)?])
    }

    pub fn sum(&self, x: Value, axes: &[usize], keep_dims: bool) -> Emitted {
        let sum = Reduce { op: ReduceOp::Sum, axes: axes.to_vec(), keep_dims };
        if axes.is_empty() { Ok(x) } else { self.emit(sum, &[x]) }
    }

    pub fn expand_dims(&self, x: Value, axes: &[usize]) -> Emitted {
        if axes.is_empty() { Ok(x) } else { self.emit(ExpandDims { axes: axes.to_vec() }, &[x]) }
    }

    pub fn squeeze(&self, x: Value, axes: &[usize]) -> Emitted {
        if axes.is_empty() { Ok(x) } else { self.emit(Squeeze { axes: axes.to_vec() }, &[x]) }
    }

    /// The length of an axis as an attribute. If it varies, the input that gives it joins `inputs`.
    pub fn length(
        &self,
        x: Value,
        axis: usize,
        inputs: &mut Vec<Value>,
    ) -> Result<Option<usize>, GraphError> {
        let length = self.dims(x)[axis].known();
        if length.is_none() {
            inputs.push(self.emit(Pure::Dim { axis }, &[x])?);
        }
        Ok(length)
    }

    /// 0, 1, 2, … along an axis of `x`.
    pub fn positions(&self, x: Value, axis: usize) -> Emitted {
        let mut inputs = Vec::new();
        let length = self.length(x, axis, &mut inputs)?;
        self.emit(Arange { length }, &inputs)
    }

    /// Emits an operation on `x` whose shape attribute is the shape of `like`.
    pub fn shaped<P: Into<Pure>>(
        &self,
        x: Value,
        like: Value,
        op: impl Fn(Vec<Option<usize>>) -> P,
    ) -> Emitted {
        let mut inputs = vec![x];
        let shape = (0..self.dims(like).len()).map(|axis| self.length(like, axis, &mut inputs));
        let op = op(shape.collect::<Result<_, _>>()?);
        self.emit(op, &inputs)
    }

    pub fn broadcast_like(&self, x: Value, like: Value) -> Emitted {
        if all_same(&self.dims(x), &self.dims(like)) {
            return Ok(x);
        }
        self.shaped(x, like, |shape| BroadcastTo { shape })
    }

    pub fn zeros_like(&self, like: Value) -> Emitted {
        self.broadcast_like(self.number(0.0)?, like)
    }

    /// Undoes the broadcasting of an input: `grad` has the output's shape.
    pub fn unbroadcast(&self, grad: Value, input: usize) -> Gradient {
        let like = self.inputs[input];
        self.sum_like(grad, &self.dims(self.output), like).map(Some)
    }

    /// Sums `x`, of shape `from`, over the axes that broadcasting added to `like` or stretched in it.
    pub fn sum_like(&self, x: Value, from: &[Dim], like: Value) -> Emitted {
        let to = self.dims(like);
        let added = from.len() - to.len();
        let mut stretched = Vec::new();
        for (axis, (&from, &to)) in from[added..].iter().zip(&to).enumerate() {
            match to {
                _ if same(from, to) => {}
                Dim::Known(1) => stretched.push(axis),
                Dim::Known(_) => {}
                // Only the step will tell whether this one was stretched.
                _ => return self.shaped(x, like, |shape| SumTo { shape }),
            }
        }
        let x = self.sum(x, &(0..added).collect::<Vec<_>>(), false)?;
        self.sum(x, &stretched, true)
    }
}
