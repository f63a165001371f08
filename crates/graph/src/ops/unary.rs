//! Functions of one element.

use serde::{Deserialize, Serialize};
use stepwise_tensor::{Result, Tensor, kernels};

use super::backward::{Backward, Gradient};
use super::operation::{Inputs, Operation, Sizes, exactly, one, typed};
use super::{BinaryOp, Outputs, Pure, UnaryOp};
use crate::TensorType;

/// `(x)`: a function of each element.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unary {
    /// The function.
    pub op: UnaryOp,
}

impl From<UnaryOp> for Pure {
    fn from(op: UnaryOp) -> Self {
        Unary { op }.into()
    }
}

impl Operation for Unary {
    fn member_name(&self) -> Option<&'static str> {
        Some(self.op.name())
    }

    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [x] = inputs.exactly()?;
        typed(self.op.output(x.dtype)?, &x.dims[..])
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [x] = exactly(inputs)?;
        one(kernels::unary(self.op, x)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        use UnaryOp::*;
        let element_ns = match self.op {
            Sqrt | Rsqrt | Reciprocal | Hash | Exp | Expm1 => 0.4,
            Log | Log1p | Sigmoid | Sin | Cos | Tan | Atan | Tanh | Erf => 0.7,
            Softplus | Log2 | Log10 => 1.4,
            _ => 0.0,
        };
        sizes.traffic_ns() + element_ns * sizes.output()
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        true
    }

    fn gradient(&self, back: &Backward<'_>, _: usize) -> Gradient {
        use UnaryOp::*;
        let (x, y, grad) = (back.inputs[0], back.output, back.grad);
        let of = |op: UnaryOp, x| back.emit(op, &[x]);
        let times = |factor, x| back.mul(back.number(factor)?, x);
        let one = || back.number(1.0);
        let slope = match self.op {
            Sign | Floor | Ceil | Round | Isnan | Isinf | Not | Hash => return Ok(None),
            Neg => return of(Neg, grad).map(Some),
            Relu => return back.emit(BinaryOp::WherePositive, &[grad, y]).map(Some),
            Log => return back.div(grad, x).map(Some),
            Log2 => return back.div(times(std::f64::consts::LOG2_E, grad)?, x).map(Some),
            Log10 => return back.div(times(std::f64::consts::LOG10_E, grad)?, x).map(Some),
            Log1p => return back.div(grad, back.add(x, one()?)?).map(Some),
            Sqrt => return back.div(grad, times(2.0, y)?).map(Some),
            Atan => return back.div(grad, back.add(of(Square, x)?, one()?)?).map(Some),
            Abs => of(Sign, x)?,
            Square => times(2.0, x)?,
            Exp => y,
            Expm1 => of(Exp, x)?,
            Rsqrt => times(-0.5, back.mul(of(Square, y)?, y)?)?,
            Reciprocal => of(Neg, of(Square, y)?)?,
            Sin => of(Cos, x)?,
            Cos => of(Neg, of(Sin, x)?)?,
            Tan => back.add(one()?, of(Square, y)?)?,
            Tanh => back.sub(one()?, of(Square, y)?)?,
            Sigmoid => back.mul(y, back.sub(one()?, y)?)?,
            Softplus => of(Sigmoid, x)?,
            Erf => times(std::f64::consts::FRAC_2_SQRT_PI, of(Exp, of(Neg, of(Square, x)?)?)?)?,
        };
        back.mul(grad, slope).map(Some)
    }
}
