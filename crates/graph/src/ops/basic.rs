//! Constants, lengths, and operations that pass values along.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_tensor::cancel::stretches;
use stepwise_tensor::{DType, Result, Tensor, TensorError, ensure, kernels, mismatch};

use super::Outputs;
use super::backward::{Backward, Gradient};
use super::operation::{Inputs, Operation, Sizes, exactly, one, typed};
use super::rules::{broadcast, dim_at};
use crate::limits::MAX_MESSAGE_BYTES;
use crate::{Dim, GraphError, Origin, TensorType};

/// What [`super::Pure::Constant`] does.
pub(super) struct Constant<'a>(pub &'a Tensor);

impl Operation for Constant<'_> {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [] = inputs.exactly()?;
        typed(self.0.dtype(), self.0.shape().iter().map(|&length| Dim::Known(length)).collect::<Vec<_>>())
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [] = exactly(inputs)?;
        one(self.0.clone())
    }

    fn cost_ns(&self, _: Sizes<'_>) -> f64 {
        0.0
    }
}

/// What [`super::Pure::Dim`] does.
pub(super) struct Length {
    pub axis: usize,
}

impl Operation for Length {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        dim_at(x, self.axis)?;
        typed(DType::I64, [])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        kernels::check_axis(self.axis, x.shape().len())?;
        one(Tensor::scalar(x.shape()[self.axis] as i64))
    }

    fn cost_ns(&self, _: Sizes<'_>) -> f64 {
        0.0
    }
}

/// `(x)`: `x` in another type. Floats become integers by truncating and saturating, and NaN becomes zero.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cast {
    /// The new type.
    pub dtype: DType,
}

impl Operation for Cast {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        typed(self.dtype, &x.dims[..])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(kernels::cast(x, self.dtype)?)
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        true
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        back.cast(back.grad, back.dtype(back.inputs[0]).widened()).map(Some)
    }
}

/// `(x)` or `(x, replica index)`: a 16-bit `x` as float32, in each replica if the index is given.
///
/// Unlike a [`Cast`], it rounds its gradient to the type of `x`, so that 16 bits travel in both directions. Gradients of that type
/// are only ever summed over replicas, so nothing else that has a gradient may read `x`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Widen {}

impl Operation for Widen {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let ([x] | [x, _]) = inputs.types else { return Err(mismatch!("takes one or two inputs")) };
        typed(x.dtype.widened(), &x.dims[..])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let ([x] | [x, _]) = inputs else { return Err(mismatch!("takes one or two inputs")) };
        one(kernels::cast(x, x.dtype().widened())?)
    }

    fn gradient(&self, back: &Backward<'_>, input: usize) -> Gradient {
        (input == 0).then(|| back.cast(back.grad, back.dtype(back.inputs[0]))).transpose()
    }
}

/// `(x)`: `x`. Something to hang a constraint or a control edge on.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {}

impl Operation for Identity {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        Ok(vec![x.clone()])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(x.clone())
    }

    fn cost_ns(&self, _: Sizes<'_>) -> f64 {
        0.0
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        true
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        Ok(Some(back.grad))
    }
}

/// `(x)`: `x`, treated as a constant by gradients.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StopGradient {}

impl Operation for StopGradient {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        Identity {}.infer(inputs)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        Identity {}.eval(inputs)
    }

    fn cost_ns(&self, _: Sizes<'_>) -> f64 {
        0.0
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        true
    }

    fn gradient(&self, _: &Backward<'_>, _: usize) -> Gradient {
        Ok(None)
    }
}

/// `(x)`: `x`, for a value whose gradient is not known. Asking for one through it is an error.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NoGradient {
    /// What the error says.
    pub message: Arc<str>,
}

impl Operation for NoGradient {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        check_message(&self.message)?;
        Identity {}.infer(inputs)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        Identity {}.eval(inputs)
    }

    fn cost_ns(&self, _: Sizes<'_>) -> f64 {
        0.0
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        true
    }

    fn gradient(&self, _: &Backward<'_>, _: usize) -> Gradient {
        Err(GraphError {
            operation: "grad".into(),
            origin: Origin::default(),
            message: self.message.to_string(),
        })
    }
}

/// `(condition, value)`: `value`, if every element of the condition is true. Otherwise the step fails.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Check {
    /// What the failure says.
    pub message: Arc<str>,
}

/// Refuses a failure's message that is too long.
pub(super) fn check_message(message: &str) -> Result<()> {
    ensure!(message.len() <= MAX_MESSAGE_BYTES, "a message has at most {MAX_MESSAGE_BYTES} bytes");
    Ok(())
}

impl Operation for Check {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        check_message(&self.message)?;
        let [condition, value] = inputs.exactly()?;
        kernels::check_condition(condition.dtype)?;
        Ok(vec![value.clone()])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [condition, value] = exactly(inputs)?;
        kernels::check_condition(condition.dtype())?;
        if stretches(condition.len()).any(|span| condition.bytes()[span].contains(&0)) {
            return Err(TensorError::Invalid(self.message.to_string()));
        }
        one(value.clone())
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        0.05 * sizes.input(0)
    }

    fn can_fail(&self) -> bool {
        true
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        Ok(Some(back.grad))
    }
}

/// `(condition, a, b)`: `a` where the condition holds and `b` elsewhere. All three broadcast.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Select {}

impl Operation for Select {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [condition, a, b] = inputs.exactly()?;
        kernels::check_condition(condition.dtype)?;
        ensure!(a.dtype == b.dtype, "types {} and {} differ", a.dtype, b.dtype);
        typed(a.dtype, broadcast(&condition.dims, &broadcast(&a.dims, &b.dims)?)?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [condition, a, b] = exactly(inputs)?;
        one(kernels::select(condition, a, b)?)
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        true
    }

    fn gradient(&self, back: &Backward<'_>, input: usize) -> Gradient {
        let zero = back.number(0.0)?;
        let (a, b) = if input == 1 { (back.grad, zero) } else { (zero, back.grad) };
        back.unbroadcast(back.select(back.inputs[0], a, b)?, input)
    }
}
