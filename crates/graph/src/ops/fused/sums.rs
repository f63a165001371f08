//! Gradients of ordinary operations that would otherwise store a large tensor only to sum it.

use serde::{Deserialize, Serialize};
use stepwise_tensor::{Result, Tensor, ensure, kernels};

use super::{Defined, Fused, check_floats};
use crate::TensorType;
use crate::ops::backward::Backward;
use crate::ops::matmul::MULTIPLY_ADD_NS;
use crate::ops::operation::{Inputs, Operation, Sizes, exactly, one, typed};
use crate::ops::rules::{dim_at, unify_all};
use crate::ops::{Matmul, Outputs};

/// `(y, grad)`: the gradient of the input of a softmax that gave `y`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SoftmaxGradient {
    /// The axis of the classes.
    pub axis: usize,
}

impl Operation for SoftmaxGradient {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [y, grad] = inputs.exactly()?;
        check_floats(inputs.types)?;
        dim_at(y, self.axis)?;
        typed(y.dtype, unify_all(&y.dims, &grad.dims)?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [y, grad] = exactly(inputs)?;
        one(kernels::softmax_gradient(y, grad, self.axis)?)
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        self.axis > 0
    }
}

impl Fused for SoftmaxGradient {
    fn define(&self, back: &Backward<'_>) -> Defined {
        let (y, grad) = (back.inputs[0], back.inputs[1]);
        let expected = back.sum(back.mul(grad, y)?, &[self.axis], true)?;
        Ok(vec![back.mul(back.sub(grad, expected)?, y)?])
    }
}

/// `(a, b)`: the sum of `aᵀ × b` over two stacks of one shape, which is the gradient of a matrix that a stack was multiplied by.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SumOverStack {}

impl Operation for SumOverStack {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [a, b] = inputs.exactly()?;
        check_floats(inputs.types)?;
        ensure!(a.dims.len() > 2 && a.dims.len() == b.dims.len(), "takes two stacks of matrices");
        let last = a.dims.len() - 1;
        unify_all(&a.dims[..last], &b.dims[..last])?;
        typed(a.dtype, [a.dims[last], b.dims[last]])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [a, b] = exactly(inputs)?;
        kernels::check_float(a.dtype())?;
        one(kernels::sum_over_stack(a, b)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        let columns = sizes.inputs.last().and_then(|b| b.last()).map_or(0.0, |&it| it as f64);
        sizes.traffic_ns() + MULTIPLY_ADD_NS * sizes.input(0) * columns
    }
}

impl Fused for SumOverStack {
    fn define(&self, back: &Backward<'_>) -> Defined {
        let products = back.emit(Matmul { transpose_a: true, transpose_b: false }, back.inputs)?;
        Ok(vec![back.sum(products, &Vec::from_iter(0..back.dims(products).len() - 2), false)?])
    }
}
