//! The activation GELU.

use std::f64::consts::{FRAC_1_SQRT_2, SQRT_2};

use serde::{Deserialize, Serialize};
use stepwise_tensor::kernels::{self, GeluForm};
use stepwise_tensor::{Result, Tensor};

use super::{Defined, Fused, check_floats, define_backward, infer_backward};
use crate::ops::backward::Backward;
use crate::ops::operation::{Inputs, Operation, Sizes, exactly, one};
use crate::ops::{Outputs, UnaryOp};
use crate::{Pure, TensorType};

/// `(x)`: each element times the normal distribution function at it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gelu {
    /// How that function is worked out.
    pub form: GeluForm,
}

impl Operation for Gelu {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        check_floats(&[x]).map(|()| vec![x.clone()])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(kernels::gelu(self.form, x)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.traffic_ns() + 0.7 * sizes.output()
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        true
    }
}

impl Fused for Gelu {
    fn define(&self, back: &Backward<'_>) -> Defined {
        let (x, times) = (back.inputs[0], |factor, x| back.mul(back.number(factor)?, x));
        let from_erf = |shrunk| times(0.5, back.add(back.number(1.0)?, back.emit(UnaryOp::Erf, &[shrunk])?)?);
        let share = match self.form {
            GeluForm::Divided => from_erf(back.div(x, back.number(SQRT_2)?)?)?,
            GeluForm::Multiplied => from_erf(times(FRAC_1_SQRT_2, x)?)?,
            GeluForm::Tanh => {
                let ([linear, cubic], square) = (GeluForm::CUBIC, back.emit(UnaryOp::Square, &[x])?);
                let factor = back.add(back.number(linear)?, times(cubic, square)?)?;
                back.emit(UnaryOp::Sigmoid, &[back.mul(x, factor)?])?
            }
        };
        Ok(vec![back.mul(share, x)?])
    }

    fn backward(&self) -> Option<(Pure, usize)> {
        Some((GeluGradient(self.clone()).into(), 1))
    }
}

/// `(x, grad)`: the gradient of the input of [`Gelu`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GeluGradient(pub Gelu);

impl Operation for GeluGradient {
    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        infer_backward(&self.0, inputs)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x, grad] = exactly(inputs)?;
        one(kernels::gelu_gradient(self.0.form, x, grad)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        sizes.traffic_ns() + 1.1 * sizes.output()
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        true
    }
}

impl Fused for GeluGradient {
    fn define(&self, back: &Backward<'_>) -> Defined {
        define_backward(&self.0, back)
    }
}
