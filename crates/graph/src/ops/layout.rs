//! Operations that move elements by rules that do not depend on any values.

use serde::{Deserialize, Serialize};
use stepwise_tensor::kernels::{self, Stride};
use stepwise_tensor::{Result, Tensor, ensure, mismatch};

use super::backward::{Backward, Gradient};
use super::operation::{Inputs, Operation, Sizes, exactly, into_shape, leading, one, typed};
use super::rules::{dim_at, lengthen, show, splice, unify, unify_all};
use super::{Gather, Outputs, Pure};
use crate::{Dim, TensorType};

/// `(x)`: reorders the axes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Transpose {
    /// For each axis of the output, the input's axis.
    pub axes: Vec<usize>,
}

impl Operation for Transpose {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        kernels::check_permutation(&self.axes, x.dims.len())?;
        typed(x.dtype, self.axes.iter().map(|&axis| x.dims[axis]).collect::<Vec<_>>())
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(kernels::transpose(x, &self.axes)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.output()
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        self.axes.first() == Some(&0)
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        if self.axes.is_sorted() {
            return Ok(Some(back.grad));
        }
        let mut axes: Vec<usize> = (0..self.axes.len()).collect();
        axes.sort_by_key(|&position| self.axes[position]);
        back.emit(Self { axes }, &[back.grad]).map(Some)
    }
}

/// `(x)`: `start:stop:step` along one axis, by Python's rules. A run of the first axis is not copied.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slice {
    /// The axis.
    pub axis: usize,
    /// The first position.
    pub start: Option<i64>,
    /// The position to stop before.
    pub stop: Option<i64>,
    /// The distance between positions, which is not zero.
    pub step: i64,
}

impl Slice {
    fn stride(&self, length: usize) -> Result<Stride> {
        Stride::new(self.start, self.stop, self.step, length)
    }

    /// The length of the slice of an axis.
    fn of(&self, dim: Dim) -> Result<Dim> {
        let stride = self.stride(dim.known().unwrap_or(0))?;
        Ok(match (dim, self.start, self.stop, self.step) {
            (Dim::Known(_), ..) => Dim::Known(stride.count()),
            (_, None | Some(0), None, 1) | (_, None | Some(-1), None, -1) => dim,
            _ => Dim::Unknown,
        })
    }
}

impl Operation for Slice {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        typed(x.dtype, splice(&x.dims, self.axis, &[self.of(dim_at(x, self.axis)?)?])?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        kernels::check_axis(self.axis, x.shape().len())?;
        one(kernels::slice(x, self.axis, self.stride(x.shape()[self.axis])?)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        if self.axis == 0 && self.step == 1 { 0.0 } else { sizes.copy_ns() }
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        self.axis > 0
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        let mut inputs = vec![back.grad];
        let length = back.length(back.inputs[0], self.axis, &mut inputs)?;
        back.emit(Unslice { slice: self.clone(), length }, &inputs).map(Some)
    }
}

/// `(x, length?)`: zeroes, with `x` as one slice of them. The gradient of [`Slice`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unslice {
    /// Where `x` goes.
    pub slice: Slice,
    /// The output's length along that axis.
    pub length: Option<usize>,
}

impl Operation for Unslice {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let ([x], lengths) = inputs.leading()?;
        let length = lengths.into_shape(&[self.length])?;
        let fits = unify(self.slice.of(length[0])?, dim_at(x, self.slice.axis)?).is_some();
        ensure!(fits, "shape {} does not fit the slice", show(&x.dims));
        typed(x.dtype, splice(&x.dims, self.slice.axis, &length)?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let ([x], lengths) = leading(inputs)?;
        let length = into_shape(lengths, &[self.length])?[0];
        one(kernels::unslice(x, self.slice.axis, self.slice.stride(length)?)?)
    }

    fn can_fail(&self) -> bool {
        self.length.is_none()
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        self.slice.axis > 0
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        back.emit(self.slice.clone(), &[back.grad]).map(Some)
    }
}

/// `(parts…)`: the parts, end to end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Concat {
    /// The only axis on which their lengths may differ.
    pub axis: usize,
}

impl Operation for Concat {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let ([first], rest) = inputs.leading()?;
        let (mut total, mut dims) = (dim_at(first, self.axis)?, splice(&first.dims, self.axis, &[])?);
        for part in rest.types {
            ensure!(part.dtype == first.dtype, "types {} and {} differ", first.dtype, part.dtype);
            let Ok(others) = unify_all(&dims, &splice(&part.dims, self.axis, &[])?) else {
                let (first, part, axis) = (show(&first.dims), show(&part.dims), self.axis);
                return Err(mismatch!("cannot join {first} and {part} along axis {axis}"));
            };
            dims = others;
            total = match (total, part.dims[self.axis]) {
                (dim, Dim::Known(length)) | (Dim::Known(length), dim) => lengthen(dim, length)?,
                _ => Dim::Unknown,
            };
        }
        dims.insert(self.axis, total);
        typed(first.dtype, dims)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        one(kernels::concat(inputs, self.axis)?)
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        self.axis > 0
    }

    fn gradient(&self, back: &Backward<'_>, input: usize) -> Gradient {
        if back.inputs.len() == 1 {
            return Ok(Some(back.grad));
        }
        let (axis, earlier) = (self.axis, &back.inputs[..input]);
        let known_length = |&part| back.dims(part)[axis].known().map(|length| length as i64);
        let (start, own) =
            (earlier.iter().map(known_length).sum::<Option<i64>>(), known_length(&back.inputs[input]));
        if let (Some(start), Some(own)) = (start, own) {
            let slice = Slice { axis, start: Some(start), stop: Some(start + own), step: 1 };
            return back.emit(slice, &[back.grad]).map(Some);
        }
        let mut positions = back.positions(back.inputs[input], axis)?;
        for part in earlier {
            let offset = match known_length(part) {
                Some(length) => back.emit(Pure::Constant(Tensor::scalar(length)), &[])?,
                None => back.emit(Pure::Dim { axis }, &[*part])?,
            };
            positions = back.add(positions, offset)?;
        }
        back.emit(Gather { axis }, &[back.grad, positions]).map(Some)
    }
}

/// `(x)`: `x` with zeroes around it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pad {
    /// For each axis, how many go before and how many after.
    pub widths: Vec<(usize, usize)>,
}

impl Operation for Pad {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        ensure!(self.widths.len() == x.dims.len(), "needs widths for each of {} axes", x.dims.len());
        let dims = x
            .dims
            .iter()
            .zip(&self.widths)
            .map(|(&dim, &(before, after))| lengthen(lengthen(dim, before)?, after));
        typed(x.dtype, dims.collect::<Result<Vec<_>>>()?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(kernels::pad(x, &self.widths)?)
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        self.widths.first() == Some(&(0, 0))
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        let mut grad = back.grad;
        for (axis, &(before, after)) in
            self.widths.iter().enumerate().filter(|(_, widths)| **widths != (0, 0))
        {
            let stop = (after > 0).then(|| (after as i64).wrapping_neg());
            grad = back.emit(Slice { axis, start: Some(before as i64), stop, step: 1 }, &[grad])?;
        }
        Ok(Some(grad))
    }
}
