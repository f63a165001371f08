//! Layer normalization.

use serde::{Deserialize, Serialize};
use stepwise_tensor::kernels::{self, NormRules};
use stepwise_tensor::{Result, Tensor, ensure};

use super::{Defined, Fused, check_floats, define_backward, infer_backward};
use crate::ops::backward::{Backward, Emitted};
use crate::ops::operation::{Inputs, Operation, Sizes, exactly, one};
use crate::ops::rules::{all_same, check_stretches, splice, unify_all};
use crate::ops::{BinaryOp, BroadcastTo, Outputs, Reduce, ReduceOp, UnaryOp};
use crate::{Dim, Pure, TensorType, Value};

/// `(x, mean, scale, bias, epsilon)`: takes its mean from each line along the last axis, gives it a variance of 1, and scales and shifts
/// it. The scale and the bias are vectors or scalars.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LayerNorm(pub NormRules);

impl Operation for LayerNorm {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x, mean, scale, bias, epsilon] = inputs.exactly()?;
        check_floats(inputs.types)?;
        ensure!(!x.dims.is_empty() && epsilon.dims.is_empty(), "takes rows, and a scalar epsilon");
        let last = x.dims.len() - 1;
        unify_all(&mean.dims, &splice(&x.dims, last, &[Dim::Known(1)])?)?;
        [scale, bias].iter().try_for_each(|it| check_stretches(&it.dims, &x.dims[last..]))?;
        Ok(vec![x.clone()])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        one(kernels::layer_norm(exactly(inputs)?.each_ref(), self.0)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        2.0 * sizes.traffic_ns()
    }

    fn is_rowwise(&self, inputs: &[&TensorType]) -> bool {
        inputs[0].dims.len() > 1
    }
}

impl Fused for LayerNorm {
    fn define(&self, back: &Backward<'_>) -> Defined {
        let &[x, mean, scale, bias, epsilon] = back.inputs else { unreachable!("it has been checked") };
        let (centred, of) = (back.sub(x, mean)?, |op: UnaryOp, x| back.emit(op, &[x]));
        let squares = if self.0.squares_by_product {
            back.mul(centred, centred)
        } else {
            of(UnaryOp::Square, centred)
        }?;
        let along = Reduce { op: ReduceOp::Mean, axes: vec![back.dims(x).len() - 1], keep_dims: true };
        let mut variance = back.emit(along, &[squares])?;
        if self.0.overflows_to_nan {
            variance = back.select(of(UnaryOp::Isinf, variance)?, back.number(f64::NAN)?, variance)?;
        }
        // The slope of `rsqrt` is a cube, which would underflow. A power of two for a unit changes no other bit.
        let edge = kernels::large_variance(back.dtype(x));
        let is_large = back.emit(BinaryOp::Gt, &[variance, back.number(edge)?])?;
        let unit = back.select(is_large, back.number(1.0 / edge.sqrt())?, back.number(1.0)?)?;
        let root = of(UnaryOp::Rsqrt, back.mul(back.add(variance, epsilon)?, of(UnaryOp::Square, unit)?)?)?;
        Ok(vec![back.add(back.mul(back.mul(centred, back.mul(root, unit)?)?, scale)?, bias)?])
    }

    fn backward(&self) -> Option<(Pure, usize)> {
        Some((LayerNormGradient(self.clone()).into(), 4))
    }

    fn stretched(&self, back: &Backward<'_>, input: usize, grad: Value) -> Emitted {
        let (x, dims) = (back.inputs[input], back.dims(grad));
        if !matches!(input, 2 | 3) || all_same(&back.dims(x), &dims[dims.len() - 1..]) {
            return Ok(x);
        }
        let mut inputs = vec![x];
        let shape = vec![back.length(grad, dims.len() - 1, &mut inputs)?];
        back.emit(BroadcastTo { shape }, &inputs)
    }
}

/// `(x, mean, scale, bias, epsilon, grad)`: the gradients of the first four inputs of [`LayerNorm`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LayerNormGradient(pub LayerNorm);

impl Operation for LayerNormGradient {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        infer_backward(&self.0, inputs)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [inputs @ .., grad] = exactly::<6>(inputs)?.each_ref();
        Ok(kernels::layer_norm_gradient(inputs, grad, self.0.0)?.into_iter().collect())
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        self.0.cost_ns(sizes)
    }
}

impl Fused for LayerNormGradient {
    fn define(&self, back: &Backward<'_>) -> Defined {
        define_backward(&self.0, back)
    }
}
