//! Functions of two elements.

use serde::{Deserialize, Serialize};
use stepwise_tensor::{Result, Tensor, kernels};

use super::backward::{Backward, Gradient};
use super::operation::{Inputs, Operation, Sizes, exactly, one, typed};
use super::rules::broadcast;
use super::{BinaryOp, Outputs, Pure, UnaryOp};
use crate::TensorType;

/// `(a, b)`: a function of each pair of elements. The types must be equal; the shapes broadcast.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Binary {
    /// The function.
    pub op: BinaryOp,
}

impl From<BinaryOp> for Pure {
    fn from(op: BinaryOp) -> Self {
        Binary { op }.into()
    }
}

impl Operation for Binary {
    fn member_name(&self) -> Option<&'static str> {
        Some(self.op.name())
    }

    fn infer(&self, inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let [a, b] = inputs.exactly()?;
        typed(self.op.output(a.dtype, b.dtype)?, broadcast(&a.dims, &b.dims)?)
    }

    fn eval(&self, inputs: &mut [Tensor]) -> Result<Outputs> {
        let [a, b] = exactly(inputs)?;
        one(kernels::binary(self.op, a, b)?)
    }

    fn cost_ns(&self, sizes: Sizes<'_>) -> f64 {
        let element_ns = match self.op {
            BinaryOp::Div => 0.3,
            BinaryOp::Floordiv | BinaryOp::Mod => 4.0,
            BinaryOp::Pow => 5.0,
            _ => 0.0,
        };
        sizes.traffic_ns() + element_ns * sizes.output()
    }

    fn can_fail(&self) -> bool {
        matches!(self.op, BinaryOp::Floordiv | BinaryOp::Mod | BinaryOp::Pow)
    }

    fn is_rowwise(&self, _: &[&TensorType]) -> bool {
        true
    }

    fn gradient(&self, back: &Backward<'_>, input: usize) -> Gradient {
        use BinaryOp::*;
        let (a, b, y, grad) = (back.inputs[0], back.inputs[1], back.output, back.grad);
        let of = |op: BinaryOp, a, b| back.emit(op, &[a, b]);
        let neg = |x| back.emit(UnaryOp::Neg, &[x]);
        let full = match (self.op, input) {
            (Add, _) | (Sub | Mod, 0) => grad,
            (Sub, _) => neg(grad)?,
            (Mul, _) => back.mul(grad, back.inputs[1 - input])?,
            (Div, 0) => back.div(grad, b)?,
            (Div, _) => neg(back.mul(grad, back.div(y, b)?)?)?,
            (Mod, _) => neg(back.mul(grad, of(Floordiv, a, b)?)?)?,
            // Each avoids a 0 × ∞ where the true slope is zero.
            (Pow, 0) => {
                let one = back.number(1.0)?;
                let lowered = back.select(back.is_zero(b)?, one, back.sub(b, one)?)?;
                back.mul(grad, back.mul(b, of(Pow, a, lowered)?)?)?
            }
            (Pow, _) => {
                let base = back.select(back.is_zero(a)?, back.number(1.0)?, a)?;
                back.mul(grad, back.mul(y, back.emit(UnaryOp::Log, &[base])?)?)?
            }
            // A tie goes to the first.
            (Min | Max, 0) => back.select(of(Eq, a, y)?, grad, back.number(0.0)?)?,
            (Min | Max, _) => back.select(of(Eq, a, y)?, back.number(0.0)?, grad)?,
            (DitherToBfloat16 | DitherToFloat16, _) => return Ok(None),
            (WherePositive, 0) => of(WherePositive, grad, b)?,
            (WherePositive | Floordiv | Eq | Ne | Lt | Le | Gt | Ge | And | Or | Xor | Shl | Shr, _) => {
                return Ok(None);
            }
        };
        back.unbroadcast(full, input)
    }
}
