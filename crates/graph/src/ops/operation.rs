//! What every pure operation provides.

use stepwise_tensor::{DType, Result, Shape, Tensor, TensorError, ensure, kernels};

use super::Outputs;
use super::backward::{Backward, Gradient};
use crate::{Dim, GraphError, Origin, TensorType};

/// The fixed cost of running any operation.
pub(super) const CALL_NS: f64 = 150.0;
/// The cost of reading or writing one element that is not in the nearest cache.
const TOUCH_NS: f64 = 0.12;

/// Attributes come off the wire, so `infer` and `eval` must answer anything with an error, never a panic.
pub(super) trait Operation {
    /// For a family of operations such as [`super::Unary`], the name of this member.
    fn member_name(&self) -> Option<&'static str> {
        None
    }

    /// The shape rule. It refuses only what can never run, and keeps every length that it can prove.
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>>;

    /// The kernel call.
    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs>;

    /// Nanoseconds beyond the fixed cost of a call.
    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.traffic_ns()
    }

    /// See [`super::Pure::can_fail`].
    fn can_fail(&self) -> bool {
        false
    }

    /// See [`super::Pure::is_rowwise`]. Some input has an axis.
    fn is_rowwise(&self, _inputs: &[&TensorType]) -> bool {
        false
    }

    /// The gradient for one input. Called only if that input and the output are floats. A zero has to be stated.
    fn gradient(&self, _back: &Backward<'_>, _input: usize) -> Gradient {
        let message = "it has no gradient: use stop_gradient".into();
        Err(GraphError { operation: "grad".into(), origin: Origin::default(), message })
    }
}

/// What a shape rule is told.
#[derive(Clone, Copy)]
pub(super) struct Inputs<'a> {
    pub types: &'a [&'a TensorType],
    /// What the first so many inputs equal, if they are lengths.
    pub lengths: &'a [Dim],
}

impl<'a> Inputs<'a> {
    pub fn exactly<const N: usize>(self) -> Result<[&'a TensorType; N]> {
        self.types.try_into().map_err(|_| wrong_arity(N, self.types.len()))
    }

    /// The first `N` inputs, and the rest.
    pub fn leading<const N: usize>(self) -> Result<([&'a TensorType; N], Self)> {
        let (first, types) =
            self.types.split_first_chunk().ok_or_else(|| wrong_arity(N, self.types.len()))?;
        Ok((*first, Self { types, lengths: self.lengths.get(N..).unwrap_or_default() }))
    }

    /// Takes one run-time length.
    pub fn take_length(&mut self) -> Result<Dim> {
        let known = self.lengths.first().copied().unwrap_or(Dim::Unknown);
        let ([ty], rest) = self.leading().map_err(|_| too_few_lengths())?;
        ensure!(ty.dtype.is_integer() && ty.dims.is_empty(), "a length or a key must be an integer scalar");
        *self = rest;
        Ok(known)
    }

    /// Takes a run-time length for each gap in `shape`.
    pub fn take_shape(&mut self, shape: &[Option<usize>]) -> Result<Vec<Dim>> {
        shape.iter().map(|length| length.map_or_else(|| self.take_length(), |n| Ok(Dim::Known(n)))).collect()
    }

    /// Fills the gaps in `shape` with exactly these inputs.
    pub fn into_shape(mut self, shape: &[Option<usize>]) -> Result<Vec<Dim>> {
        let dims = self.take_shape(shape)?;
        ensure!(self.types.is_empty(), "got more lengths than the shape has gaps");
        Ok(dims)
    }
}

/// The shapes that a cost is asked for.
#[derive(Clone, Copy)]
pub(super) struct Sizes<'a> {
    pub inputs: &'a [&'a [usize]],
    pub outputs: &'a [&'a [usize]],
}

fn elements(shape: &&[usize]) -> f64 {
    shape.iter().map(|&length| length as f64).product()
}

impl Sizes<'_> {
    /// The elements in one input.
    pub fn input(self, index: usize) -> f64 {
        self.inputs.get(index).map_or(0.0, elements)
    }

    /// The elements in the first output.
    pub fn output(self) -> f64 {
        self.outputs.first().map_or(0.0, elements)
    }

    /// The time to touch every input and output once.
    pub fn traffic_ns(self) -> f64 {
        self.inputs.iter().chain(self.outputs).map(elements).sum::<f64>() * TOUCH_NS
    }

    /// The time to copy just what is written.
    pub fn copy_ns(self) -> f64 {
        2.0 * self.output() * TOUCH_NS
    }

    /// The time to sort the first input.
    pub fn sort_ns(self) -> f64 {
        self.input(0) * self.input(0).max(2.0).log2()
    }
}

fn wrong_arity(wanted: usize, got: usize) -> TensorError {
    TensorError::Mismatch(format!("takes {wanted} inputs, not {got}"))
}

fn too_few_lengths() -> TensorError {
    TensorError::Mismatch("got fewer lengths than the shape has gaps".into())
}

#[inline]
pub(super) fn exactly<const N: usize>(inputs: &mut [Tensor]) -> Result<&mut [Tensor; N]> {
    let got = inputs.len();
    inputs.try_into().map_err(|_| wrong_arity(N, got))
}

/// The first `N` inputs, and the rest.
pub(super) fn leading<const N: usize>(inputs: &[Tensor]) -> Result<(&[Tensor; N], &[Tensor])> {
    inputs.split_first_chunk().ok_or_else(|| wrong_arity(N, inputs.len()))
}

/// Takes one run-time length.
pub(super) fn take_length(inputs: &mut &[Tensor]) -> Result<usize> {
    let length = kernels::integer_scalar(inputs.split_off_first().ok_or_else(too_few_lengths)?)?;
    usize::try_from(length).map_err(|_| TensorError::Invalid(format!("a length cannot be {length}")))
}

/// Takes a run-time length for each gap in `shape`.
#[inline]
pub(super) fn take_shape(inputs: &mut &[Tensor], shape: &[Option<usize>]) -> Result<Shape> {
    let mut lengths = Shape::new();
    for length in shape {
        lengths.push(length.map_or_else(|| take_length(inputs), Ok)?);
    }
    Ok(lengths)
}

/// Fills the gaps in `shape` with exactly these inputs.
#[inline]
pub(super) fn into_shape(mut inputs: &[Tensor], shape: &[Option<usize>]) -> Result<Shape> {
    let shape = take_shape(&mut inputs, shape)?;
    ensure!(inputs.is_empty(), "got more lengths than the shape has gaps");
    Ok(shape)
}

/// The answer of a kernel with one output.
#[inline]
pub(super) fn one(tensor: Tensor) -> Result<Outputs> {
    Ok([tensor].into())
}

/// The answer of a shape rule with one output.
pub(super) fn typed(dtype: DType, dims: impl Into<Vec<Dim>>) -> Result<Vec<TensorType>> {
    Ok(vec![TensorType { dtype, dims: dims.into() }])
}
