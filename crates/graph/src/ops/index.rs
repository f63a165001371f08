//! Reading and writing a tensor at positions that another tensor gives.

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, ensure, kernels};

use super::backward::{Backward, Gradient};
use super::operation::{Inputs, Operation, Sizes, exactly, one, typed};
use super::rules::{dim_at, splice, unify_all};
use super::{BinaryOp, Outputs, Reshape};
use crate::{Dim, TensorType, Value};

/// `(x, ids)`: `numpy.take`. The axes of the ids replace one of `x`'s. Negative ids count from the end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gather {
    /// The axis that the ids index.
    pub axis: usize,
}

impl Operation for Gather {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x, ids] = inputs.exactly()?;
        kernels::check_ids(ids.dtype)?;
        typed(x.dtype, splice(&x.dims, self.axis, &ids.dims)?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x, ids] = exactly(inputs)?;
        one(kernels::gather(x, ids, self.axis)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.copy_ns() + 5.0 * sizes.input(1)
    }

    fn can_fail(&self) -> bool {
        true
    }

    fn is_rowwise(&self, inputs: &[&TensorType]) -> bool {
        let [x, ids] = inputs else { return false };
        if self.axis == 0 { ids.dims.len() > x.dims.len() } else { x.dims.len() > ids.dims.len() }
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        let zeroes = back.zeros_like(back.inputs[0])?;
        back.emit(Scatter { axis: self.axis, add: true }, &[zeroes, back.inputs[1], back.grad]).map(Some)
    }
}

/// `(x, ids, values)`: `x`, changed where [`Gather`] would read. The values have the shape that it would give.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scatter {
    /// The axis that the ids index.
    pub axis: usize,
    /// Adds the values, in order of position. Otherwise they replace what is there, and the last one wins.
    pub add: bool,
}

impl Scatter {
    /// The gradient of assigned values: nothing for those that a later duplicate overwrote.
    fn gradient_of_winners(&self, back: &Backward<'_>, gathered: Value) -> Gradient {
        let (x, ids) = (back.inputs[0], back.inputs[1]);
        let flat = back.emit(Reshape { shape: vec![Some(-1)] }, &[ids])?;
        let positions = back.positions(flat, 0)?;
        let last_writer =
            back.emit(Self { axis: 0, add: false }, &[back.positions(x, self.axis)?, flat, positions])?;
        let wins =
            back.emit(BinaryOp::Eq, &[back.emit(Gather { axis: 0 }, &[last_writer, flat])?, positions])?;
        let wins = Reshape::like(back, wins, ids)?;
        let (first, later) = (back.dims(ids).len(), back.dims(x).len() - self.axis - 1);
        let wins = back.expand_dims(wins, &(first..first + later).collect::<Vec<_>>())?;
        back.select(wins, gathered, back.number(0.0)?).map(Some)
    }
}

impl Operation for Scatter {
    fn member_name(&self) -> Option<&'static str> {
        Some(if self.add { "scatter_add" } else { "scatter_assign" })
    }

    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x, ids, values] = inputs.exactly()?;
        kernels::check_ids(ids.dtype)?;
        ensure!(x.dtype == values.dtype, "types {} and {} differ", x.dtype, values.dtype);
        unify_all(&splice(&x.dims, self.axis, &ids.dims)?, &values.dims)?;
        Ok(vec![x.clone()])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x, ids, values] = exactly(inputs)?;
        one(kernels::scatter(x, ids, values, self.axis, self.add)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.traffic_ns() + 5.0 * sizes.input(1)
    }

    fn can_fail(&self) -> bool {
        true
    }

    fn gradient(&self, back: &Backward<'_>, input: usize) -> Gradient {
        let ids = back.inputs[1];
        let gathered = || back.emit(Gather { axis: self.axis }, &[back.grad, ids]);
        match (input, self.add) {
            (0, true) => Ok(Some(back.grad)),
            (0, false) => {
                back.emit(self.clone(), &[back.grad, ids, back.zeros_like(back.inputs[2])?]).map(Some)
            }
            (_, true) => gathered().map(Some),
            (_, false) => self.gradient_of_winners(back, gathered()?),
        }
    }
}

/// `(x, ids)`: `numpy.take_along_axis`. The shapes are equal on every other axis.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TakeAlongAxis {
    /// The axis that the ids index.
    pub axis: usize,
}

impl Operation for TakeAlongAxis {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x, ids] = inputs.exactly()?;
        kernels::check_ids(ids.dtype)?;
        typed(x.dtype, unify_all(&splice(&x.dims, self.axis, &[dim_at(ids, self.axis)?])?, &ids.dims)?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x, ids] = exactly(inputs)?;
        one(kernels::take_along_axis(x, ids, self.axis)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        2.0 * sizes.output()
    }

    fn can_fail(&self) -> bool {
        true
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        self.axis > 0
    }

    /// Takes the flat position of each element in the same way, and adds the gradient there.
    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        let (x, ids) = (back.inputs[0], back.inputs[1]);
        let zeroes = back.emit(Reshape { shape: vec![Some(-1)] }, &[back.zeros_like(x)?])?;
        let positions = back.positions(zeroes, 0)?;
        let taken = back.emit(self.clone(), &[Reshape::like(back, positions, x)?, ids])?;
        Reshape::like(back, back.emit(Scatter { axis: 0, add: true }, &[zeroes, taken, back.grad])?, x)
            .map(Some)
    }
}

/// `(ids)`: a new last axis that is 1 at each id and 0 elsewhere. An id outside it fails the step.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OneHot {
    /// The length of the new axis.
    pub depth: usize,
    /// The type of the output.
    pub dtype: DType,
}

impl Operation for OneHot {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [ids] = inputs.exactly()?;
        kernels::check_ids(ids.dtype)?;
        typed(self.dtype, [&ids.dims[..], &[Dim::Known(self.depth)]].concat())
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [ids] = exactly(inputs)?;
        one(kernels::one_hot(ids, self.depth, self.dtype)?)
    }

    fn can_fail(&self) -> bool {
        true
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        true
    }
}
