//! Operations that give a tensor a new shape without reordering it.

use serde::{Deserialize, Serialize};
use stepwise_tensor::kernels::{self, AxisSet};
use stepwise_tensor::{DType, Result, Shape, Tensor, TensorError, ensure};

use super::Outputs;
use super::backward::{Backward, Emitted, Gradient};
use super::operation::{Inputs, Operation, Sizes, exactly, into_shape, leading, one, typed};
use super::rules::{Product, all_same, check_stretches, show, unify};
use crate::{Dim, TensorType, Value};

/// `(x, lengths…)`: the same elements under another shape, without a copy.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reshape {
    /// The new shape. One length may be -1, for whatever is left.
    pub shape: Vec<Option<i64>>,
}

type Pattern = smallvec::SmallVec<[Option<usize>; 4]>;

impl Reshape {
    /// Gives `x` the shape of `like`.
    pub(super) fn like(back: &Backward<'_>, x: Value, like: Value) -> Emitted {
        if all_same(&back.dims(x), &back.dims(like)) {
            return Ok(x);
        }
        let signed = |length: Option<usize>| length.map(|length| length as i64);
        back.shaped(x, like, |shape| Self { shape: shape.into_iter().map(signed).collect() })
    }

    /// The shape with 1 in place of the -1, and where that was.
    fn pattern(&self) -> Result<(Pattern, Option<usize>)> {
        let (mut pattern, mut free) = (Pattern::new(), None);
        for (axis, &length) in self.shape.iter().enumerate() {
            if let Some(negative @ ..0) = length {
                ensure!(
                    negative == -1 && free.replace(axis).is_none(),
                    "only one length may be negative, as -1"
                );
            }
            pattern.push(length.map(|length| length.unsigned_abs() as usize));
        }
        Ok((pattern, free))
    }
}

impl Operation for Reshape {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let (([x], lengths), (pattern, free)) = (inputs.leading()?, self.pattern()?);
        let mut dims = lengths.into_shape(&pattern)?;
        let (old, new) = (Product::of(&x.dims)?, Product::of(&dims)?);
        let wanted = show(&dims);
        let refusal = || match free {
            Some(_) => format!("cannot divide shape {} into parts of shape {wanted}", show(&x.dims)),
            None => format!("cannot reshape {} to {wanted}", show(&x.dims)),
        };
        match (free, old.known(), new.known()) {
            (Some(axis), ..) => dims[axis] = old.over(new).ok_or_else(|| TensorError::Mismatch(refusal()))?,
            (None, Some(old), Some(new)) => ensure!(old == new, "{}", refusal()),
            _ => {}
        }
        typed(x.dtype, dims)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let (([x], lengths), (pattern, free)) = (leading(inputs)?, self.pattern()?);
        let mut shape = into_shape(lengths, &pattern)?;
        if let Some(axis) = free {
            let part = Tensor::bytes_for(DType::Bool, &shape)?;
            let divides = x.len().checked_rem(part) == Some(0);
            ensure!(divides, "cannot divide shape {:?} into parts of shape {shape:?}", x.shape());
            shape[axis] = x.len() / part;
        }
        one(x.reshaped(&shape)?)
    }

    fn cost_ns(&self, _: Sizes<'_>) -> f64 {
        0.0
    }

    fn can_fail(&self) -> bool {
        self.shape.contains(&None)
    }

    fn is_rowwise(&self, inputs: &[&TensorType]) -> bool {
        let ([x], Ok((pattern, Some(0)))) = (inputs, self.pattern()) else { return false };
        let row = pattern.iter().try_fold(1, |row: usize, &length| row.checked_mul(length?));
        row.is_some() && row == Product::of(&x.dims[1..]).ok().and_then(|row| row.known())
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        Self::like(back, back.grad, back.inputs[0]).map(Some)
    }
}

/// `(x)`: inserts axes of length 1.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExpandDims {
    /// Their positions in the output.
    pub axes: Vec<usize>,
}

impl ExpandDims {
    fn apply<T: Copy, C: FromIterator<T>>(&self, old: &[T], unit: T) -> Result<C> {
        let rank = old.len() + self.axes.len();
        let (axes, mut old) = (AxisSet::new(&self.axes, rank)?, old.iter().copied());
        Ok((0..rank).filter_map(|axis| if axes.has(axis) { Some(unit) } else { old.next() }).collect())
    }
}

impl Operation for ExpandDims {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        typed(x.dtype, self.apply::<_, Vec<_>>(&x.dims, Dim::Known(1))?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(x.reshaped(&self.apply::<_, Shape>(x.shape(), 1)?)?)
    }

    fn cost_ns(&self, _: Sizes<'_>) -> f64 {
        0.0
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        !self.axes.contains(&0)
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        back.squeeze(back.grad, &self.axes).map(Some)
    }
}

/// `(x)`: removes axes of length 1.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Squeeze {
    /// Their positions in the input.
    pub axes: Vec<usize>,
}

impl Squeeze {
    fn apply<T: Copy, C: FromIterator<T>>(&self, old: &[T], is_unit: fn(T) -> bool) -> Result<C> {
        let axes = AxisSet::new(&self.axes, old.len())?;
        for &axis in &self.axes {
            ensure!(is_unit(old[axis]), "axis {axis} does not have length 1");
        }
        Ok((0..old.len()).filter(|&axis| !axes.has(axis)).map(|axis| old[axis]).collect())
    }
}

impl Operation for Squeeze {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        typed(x.dtype, self.apply::<_, Vec<_>>(&x.dims, |dim| unify(dim, Dim::Known(1)).is_some())?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(x.reshaped(&self.apply::<_, Shape>(x.shape(), |length| length == 1)?)?)
    }

    fn cost_ns(&self, _: Sizes<'_>) -> f64 {
        0.0
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        !self.axes.contains(&0)
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        back.expand_dims(back.grad, &self.axes).map(Some)
    }
}

/// `(x, lengths…)`: `x` stretched to a shape. With a scalar, this fills a tensor.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BroadcastTo {
    /// The new shape.
    pub shape: Vec<Option<usize>>,
}

impl Operation for BroadcastTo {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let ([x], lengths) = inputs.leading()?;
        let dims = lengths.into_shape(&self.shape)?;
        check_stretches(&x.dims, &dims)?;
        typed(x.dtype, dims)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let ([x], lengths) = leading(inputs)?;
        one(kernels::broadcast_to(x, &into_shape(lengths, &self.shape)?)?)
    }

    fn can_fail(&self) -> bool {
        self.shape.contains(&None)
    }

    fn gradient(&self, back: &Backward<'_>, input: usize) -> Gradient {
        back.unbroadcast(back.grad, input)
    }
}

/// `(x, lengths…)`: sums over the axes that broadcasting a shape to `x`'s would add or stretch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SumTo {
    /// The smaller shape.
    pub shape: Vec<Option<usize>>,
}

impl Operation for SumTo {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let ([x], lengths) = inputs.leading()?;
        let dims = lengths.into_shape(&self.shape)?;
        kernels::ReduceOp::Sum.check(x.dtype)?;
        check_stretches(&dims, &x.dims)?;
        typed(x.dtype, dims)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let ([x], lengths) = leading(inputs)?;
        one(kernels::sum_to(x, &into_shape(lengths, &self.shape)?)?)
    }

    fn can_fail(&self) -> bool {
        self.shape.contains(&None)
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        back.broadcast_like(back.grad, back.inputs[0]).map(Some)
    }
}

/// `(length?)`: the int64 vector 0, 1, 2, …
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Arange {
    /// How many.
    pub length: Option<usize>,
}

impl Operation for Arange {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        typed(DType::I64, inputs.into_shape(&[self.length])?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        one(kernels::arange(into_shape(inputs, &[self.length])?[0])?)
    }

    fn can_fail(&self) -> bool {
        self.length.is_none()
    }
}
