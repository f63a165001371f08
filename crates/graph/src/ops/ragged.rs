//! Operations for bags of different sizes, kept as one flat tensor and their lengths or segment ids.

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, ensure, kernels};

use super::backward::{Backward, Gradient};
use super::operation::{Inputs, Operation, Sizes, exactly, into_shape, leading, one, typed};
use super::rules::{dim_at, show, splice, unify_all};
use super::{BinaryOp, Gather, Outputs};
use crate::{Dim, TensorType, Value};

/// `(x)` to `(values, inverse)`: the distinct elements, ascending, and for each element of `x` its int64
/// position among them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unique {}

impl Operation for Unique {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        Ok([typed(x.dtype, [Dim::Unknown])?, typed(DType::I64, &x.dims[..])?].concat())
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        let (values, inverse) = kernels::unique(x)?;
        Ok([values, inverse].into_iter().collect())
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.sort_ns()
    }

    /// Elements that are equal share their value's gradient equally, as those that tie for a maximum do.
    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        let inverse = Value { output: 1, ..back.output };
        let mut inputs = vec![back.broadcast_like(back.number(1.0)?, inverse)?, inverse];
        let segments = back.length(back.output, 0, &mut inputs)?;
        let counts = back.emit(SegmentSum { segments }, &inputs)?;
        back.emit(Gather { axis: 0 }, &[back.div(back.grad, counts)?, inverse]).map(Some)
    }
}

/// `(values, ids, segments?)`: row `i` is the sum of the values whose id is `i`, in order of position. The
/// values' shape starts with the ids', and the ids need not be sorted.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SegmentSum {
    /// The rows in the output.
    pub segments: Option<usize>,
}

impl Operation for SegmentSum {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let ([values, ids], lengths) = inputs.leading()?;
        kernels::check_ids(ids.dtype)?;
        let (outer, row) = values.dims.split_at(ids.dims.len().min(values.dims.len()));
        let fits = unify_all(outer, &ids.dims).is_ok();
        ensure!(fits, "values of shape {} do not fit ids of shape {}", show(&values.dims), show(&ids.dims));
        typed(values.dtype, [&lengths.into_shape(&[self.segments])?, row].concat())
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let ([values, ids], lengths) = leading(inputs)?;
        one(kernels::segment_sum(values, ids, into_shape(lengths, &[self.segments])?[0])?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.traffic_ns() + 5.0 * sizes.input(1)
    }

    fn can_fail(&self) -> bool {
        true
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        back.emit(Gather { axis: 0 }, &[back.grad, back.inputs[1]]).map(Some)
    }
}

/// `(values, ids, segments?)`: as [`SegmentSum`], but with the elementwise maximum. A NaN wins, and an empty segment
/// has the type's least value.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SegmentMax {
    /// The rows in the output.
    pub segments: Option<usize>,
}

impl SegmentMax {
    /// The sum over the same segments, which has the same shapes and about the same cost.
    fn sum(&self) -> SegmentSum {
        SegmentSum { segments: self.segments }
    }
}

impl Operation for SegmentMax {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        self.sum().infer(inputs)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let ([values, ids], lengths) = leading(inputs)?;
        one(kernels::segment_max(values, ids, into_shape(lengths, &[self.segments])?[0])?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        self.sum().cost_ns(sizes)
    }

    fn can_fail(&self) -> bool {
        true
    }

    /// Values that tie for a maximum share its gradient equally, as they do in a reduction.
    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        let (values, ids) = (back.inputs[0], back.inputs[1]);
        let of_own_segment = |by_segment| back.emit(Gather { axis: 0 }, &[by_segment, ids]);
        let wins = back.float(back.emit(BinaryOp::Eq, &[values, of_own_segment(back.output)?])?)?;
        let winners = back.emit(self.sum(), &[&[wins], &back.inputs[1..]].concat())?;
        back.mul(back.div(of_own_segment(back.grad)?, of_own_segment(winners)?)?, wins).map(Some)
    }
}

/// `(x, counts)`: each row of `x`, as many times as its count says. Repeating `arange` by the lengths of
/// some bags gives their segment ids.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Repeat {}

impl Operation for Repeat {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x, counts] = inputs.exactly()?;
        kernels::check_ids(counts.dtype)?;
        let fits = unify_all(&[dim_at(x, 0)?], &counts.dims).is_ok();
        ensure!(fits, "shape {} needs a count for each row, not {}", show(&x.dims), show(&counts.dims));
        typed(x.dtype, splice(&x.dims, 0, &[Dim::Unknown])?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x, counts] = exactly(inputs)?;
        one(kernels::repeat(x, counts)?)
    }

    fn can_fail(&self) -> bool {
        true
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        let (x, counts) = (back.inputs[0], back.inputs[1]);
        let mut inputs = vec![back.grad, back.emit(Self {}, &[back.positions(x, 0)?, counts])?];
        let segments = back.length(x, 0, &mut inputs)?;
        back.emit(SegmentSum { segments }, &inputs).map(Some)
    }
}
