//! Reductions, running sums and orderings along axes.

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, ensure, kernels};

use super::backward::{Backward, Emitted, Gradient};
use super::operation::{Inputs, Operation, Sizes, exactly, one, typed};
use super::rules::{dim_at, splice};
use super::{BinaryOp, Outputs, Pure, ReduceOp};
use crate::{Dim, TensorType, Value};

/// `(x)`: combines the elements along some axes. The type stays the same.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reduce {
    /// How they are combined.
    pub op: ReduceOp,
    /// The axes, each at most once.
    pub axes: Vec<usize>,
    /// Leaves those axes in place, with length 1.
    #[serde(default)]
    pub keep_dims: bool,
}

impl Reduce {
    /// Lines up something shaped like the output with the input.
    fn align(&self, back: &Backward<'_>, x: Value) -> Emitted {
        let broadcasts_already = self.keep_dims || self.axes.iter().all(|&axis| axis < self.axes.len());
        if broadcasts_already { Ok(x) } else { back.expand_dims(x, &self.axes) }
    }

    /// Divides by the number of elements that each output combines.
    fn share(&self, back: &Backward<'_>, mut grad: Value) -> Emitted {
        let (x, mut count) = (back.inputs[0], 1.0);
        for &axis in &self.axes {
            match back.dims(x)[axis].known() {
                Some(length) => count *= length as f64,
                None => grad = back.div(grad, back.float(back.emit(Pure::Dim { axis }, &[x])?)?)?,
            }
        }
        if count == 1.0 { Ok(grad) } else { back.div(grad, back.number(count)?) }
    }

    /// For each element, the product of the others. Dividing the output by it would go wrong at zeroes.
    fn product_of_others(&self, back: &Backward<'_>) -> Emitted {
        let is_zero = back.is_zero(back.inputs[0])?;
        let nonzero = back.select(is_zero, back.number(1.0)?, back.inputs[0])?;
        let product = back.emit(Self { keep_dims: true, ..self.clone() }, &[nonzero])?;
        let zeroes = back.float(is_zero)?;
        let other_zeroes = back.sub(back.sum(zeroes, &self.axes, true)?, zeroes)?;
        let others = back.div(product, nonzero)?;
        let is_finite = back.is_zero(back.sub(others, others)?)?;
        let factor = back.select(is_finite, others, back.number(0.0)?)?;
        let vanished = back.mul(factor, self.product_of_other_zeroes(back, is_zero, other_zeroes)?)?;
        back.select(back.is_zero(other_zeroes)?, others, vanished)
    }

    /// It is 0 where their `count` is positive, but it has their slope, which a second derivative needs.
    ///
    /// Of several it has no slope, and the power makes its own second derivative NaN, where 0 could be wrong.
    fn product_of_other_zeroes(&self, back: &Backward<'_>, is_zero: Value, count: Value) -> Emitted {
        let one = back.number(1.0)?;
        let zeroes = back.select(is_zero, back.inputs[0], back.number(0.0)?)?;
        let others = back.sub(back.sum(zeroes, &self.axes, true)?, zeroes)?;
        let power = back.select(back.emit(BinaryOp::Gt, &[count, one])?, back.number(1.5)?, one)?;
        back.emit(BinaryOp::Pow, &[others, power])
    }
}

impl Operation for Reduce {
    fn member_name(&self) -> Option<&'static str> {
        Some(self.op.name())
    }

    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        self.op.check(x.dtype)?;
        let axes = kernels::AxisSet::new(&self.axes, x.dims.len())?;
        if self.can_fail() {
            self.axes.iter().try_for_each(|&axis| check_not_empty(x, axis))?;
        }
        let kept = self.keep_dims.then_some(Dim::Known(1));
        let dims = x
            .dims
            .iter()
            .enumerate()
            .filter_map(|(axis, &dim)| if axes.has(axis) { kept } else { Some(dim) });
        typed(x.dtype, dims.collect::<Vec<_>>())
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(kernels::reduce(self.op, x, &self.axes, self.keep_dims)?)
    }

    /// An empty axis has no least or greatest element.
    fn can_fail(&self) -> bool {
        matches!(self.op, ReduceOp::Min | ReduceOp::Max)
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        !self.axes.contains(&0)
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        let (x, grad) = (back.inputs[0], self.align(back, back.grad)?);
        let gradient = match self.op {
            ReduceOp::Any | ReduceOp::All => return Ok(None),
            ReduceOp::Sum => back.broadcast_like(grad, x),
            ReduceOp::Mean => back.broadcast_like(self.share(back, grad)?, x),
            ReduceOp::Prod => back.mul(grad, self.product_of_others(back)?),
            // Ties share the gradient equally.
            ReduceOp::Min | ReduceOp::Max => {
                let wins = back.float(back.emit(BinaryOp::Eq, &[x, self.align(back, back.output)?])?)?;
                back.mul(back.div(grad, back.sum(wins, &self.axes, true)?)?, wins)
            }
        };
        gradient.map(Some)
    }
}

fn check_not_empty(x: &TensorType, axis: usize) -> Result<()> {
    ensure!(dim_at(x, axis)? != Dim::Known(0), "an empty axis has no least or greatest element");
    Ok(())
}

macro_rules! position_of_extreme {
    ($(#[$doc:meta])* $name:ident, $kernel:path) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub struct $name {
            /// The axis to search, which is removed.
            pub axis: usize,
        }

        impl Operation for $name {
            fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
                let [x] = inputs.exactly()?;
                check_not_empty(x, self.axis)?;
                typed(DType::I64, splice(&x.dims, self.axis, &[])?)
            }

            fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
                let [x] = exactly(inputs)?;
                one($kernel(x, self.axis)?)
            }

            fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
                sizes.input(0)
            }

            fn can_fail(&self) -> bool {
                true
            }

            fn is_rowwise(&self, _: &[&TensorType]) -> bool {
                self.axis > 0
            }
        }
    };
}

position_of_extreme! {
    /// `(x)`: the position of the first NaN or else the first greatest element, as int64.
    Argmax, kernels::argmax
}

position_of_extreme! {
    /// `(x)`: the position of the first NaN or else the first least element, as int64.
    Argmin, kernels::argmin
}

/// `(x)`: the int64 positions that sort an axis, ascending and stably, with NaN last.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Argsort {
    /// The axis to sort.
    pub axis: usize,
}

impl Operation for Argsort {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        dim_at(x, self.axis)?;
        typed(DType::I64, &x.dims[..])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(kernels::argsort(x, self.axis)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.sort_ns()
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        self.axis > 0
    }
}

/// `(x)`: the int64 positions of the most extreme elements of an axis, in order. NaN is the greatest.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TopK {
    /// The axis to search.
    pub axis: usize,
    /// How many to find.
    pub k: usize,
    /// Whether to find the greatest, or else the least.
    pub largest: bool,
}

impl Operation for TopK {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let ([x], k) = (inputs.exactly()?, self.k);
        let length = dim_at(x, self.axis)?.known().unwrap_or(k);
        ensure!(k <= length, "an axis of length {length} has no {k} elements");
        typed(DType::I64, splice(&x.dims, self.axis, &[Dim::Known(k)])?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(kernels::top_k(x, self.axis, self.k, self.largest)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        2.0 * sizes.input(0)
    }

    fn can_fail(&self) -> bool {
        true
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        self.axis > 0
    }
}

/// `(x)`: running sums.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cumsum {
    /// The axis to run along.
    pub axis: usize,
    /// Runs from the end.
    #[serde(default)]
    pub reverse: bool,
}

impl Operation for Cumsum {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        dim_at(x, self.axis)?;
        ensure!(x.dtype != DType::Bool, "takes numbers, not bool");
        Ok(vec![x.clone()])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(kernels::cumsum(x, self.axis, self.reverse)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        2.0 * sizes.output()
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        self.axis > 0
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        back.emit(Self { axis: self.axis, reverse: !self.reverse }, &[back.grad]).map(Some)
    }
}
