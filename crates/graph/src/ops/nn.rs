//! Normalizations and losses that would lose precision if they were built from parts.

use serde::{Deserialize, Serialize};
use stepwise_tensor::{Result, Tensor, ensure, kernels};

use super::backward::{Backward, Gradient};
use super::operation::{Inputs, Operation, Sizes, exactly, one, typed};
use super::rules::{dim_at, unify_all};
use super::{Outputs, SoftmaxGradient, UnaryOp};
use crate::TensorType;

/// `(x)`: `exp(x)`, scaled to sum to 1 along an axis.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Softmax {
    /// The axis of the classes.
    pub axis: usize,
}

impl Operation for Softmax {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        dim_at(x, self.axis)?;
        kernels::check_float(x.dtype)?;
        Ok(vec![x.clone()])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(kernels::softmax(x, self.axis)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        500.0 + 1.5 * sizes.output()
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        self.axis > 0
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        back.emit(SoftmaxGradient { axis: self.axis }, &[back.output, back.grad]).map(Some)
    }
}

/// `(x)`: the logarithm of [`Softmax`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogSoftmax {
    /// The axis of the classes.
    pub axis: usize,
}

impl Operation for LogSoftmax {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        Softmax { axis: self.axis }.infer(inputs)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(kernels::log_softmax(x, self.axis)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        Softmax { axis: self.axis }.cost_ns(sizes)
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        self.axis > 0
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        let (total, softmax) =
            (back.sum(back.grad, &[self.axis], true)?, back.emit(UnaryOp::Exp, &[back.output])?);
        back.sub(back.grad, back.mul(softmax, total)?).map(Some)
    }
}

/// `(logits, labels)`: each element's logistic loss. The shapes must be equal, since broadcasting a column of
/// logits against a row of labels is never what was meant.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SigmoidCrossEntropy {}

impl Operation for SigmoidCrossEntropy {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [logits, labels] = inputs.exactly()?;
        kernels::check_float(logits.dtype)?;
        ensure!(logits.dtype == labels.dtype, "types {} and {} differ", logits.dtype, labels.dtype);
        typed(logits.dtype, unify_all(&logits.dims, &labels.dims)?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [logits, labels] = exactly(inputs)?;
        one(kernels::sigmoid_cross_entropy(logits, labels)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        2.0 * sizes.output()
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        true
    }

    fn gradient(&self, back: &Backward<'_>, input: usize) -> Gradient {
        let (logits, labels) = (back.inputs[0], back.inputs[1]);
        let slope = match input {
            0 => back.sub(back.emit(UnaryOp::Sigmoid, &[logits])?, labels)?,
            _ => back.emit(UnaryOp::Neg, &[logits])?,
        };
        back.mul(back.grad, slope).map(Some)
    }
}
