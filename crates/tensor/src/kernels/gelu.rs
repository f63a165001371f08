//! GELU and its gradient, each in one pass. They round after each step of the definitions in `graph/src/ops/fused`.

use std::f64::consts::{FRAC_1_SQRT_2, FRAC_2_SQRT_PI, SQRT_2};

use super::checks::check_same_type;
use super::elementwise::{map, zip};
use super::functions::{self, exp, sigmoid};
use super::real::Real;
use crate::{DType, Result, Tensor, ensure};

named_enum! {
    /// How the normal distribution function is worked out.
    GeluForm {
        /// From `erf(x / √2)`.
        Divided = "divided",
        /// From `erf(x × √½)`, which is how PyTorch rounds.
        Multiplied = "multiplied",
        /// Roughly, as the sigmoid of a cubic.
        Tanh = "tanh",
    }
}

impl GeluForm {
    /// The factors of `x` and of `x³` in the cubic.
    pub const CUBIC: [f64; 2] = [1.595_769_121_605_730_8, 1.595_769_121_605_730_8 * 0.044715];
}

/// The value at `x`, and the gradient of `x` given that of the value. The compiler drops whichever is not used.
#[inline(always)]
fn both<T: Real>(form: GeluForm, x: T, grad: T) -> (T, T) {
    let half = T::narrow(0.5);
    if form == GeluForm::Tanh {
        let (linear, cubic) = (T::narrow(GeluForm::CUBIC[0]), T::narrow(GeluForm::CUBIC[1]));
        let factor = linear + cubic * (x * x);
        let share = sigmoid(x * factor);
        let inner = grad * x * (share * (T::ONE - share));
        return (x * share, grad * share + inner * factor + inner * x * cubic * (x + x));
    }
    let shrunk =
        |x: T| if form == GeluForm::Divided { x / T::narrow(SQRT_2) } else { x * T::narrow(FRAC_1_SQRT_2) };
    let u = shrunk(x);
    let erf = match T::DTYPE {
        DType::F32 => bytemuck::cast(functions::erf(bytemuck::cast(u))),
        _ => T::narrow(functions::wide_erf(u.widen())),
    };
    let share = half * (T::ONE + erf);
    (share * x, grad * share + shrunk(grad * x * half * (T::narrow(FRAC_2_SQRT_PI) * exp(-(u * u)))))
}

/// `x` times the normal distribution function at `x`.
pub fn gelu(form: GeluForm, x: &mut Tensor) -> Result<Tensor> {
    let dtype = x.dtype();
    let kernel = for_type!(floats, dtype, |T| Ok(match form {
        GeluForm::Divided => each_loop!(|x: T| both(GeluForm::Divided, x, x).0),
        GeluForm::Multiplied => each_loop!(|x: T| both(GeluForm::Multiplied, x, x).0),
        GeluForm::Tanh => each_loop!(|x: T| both(GeluForm::Tanh, x, x).0),
    }))?;
    map(kernel, x, dtype)
}

/// The gradient of [`gelu`]'s input.
pub fn gelu_gradient(form: GeluForm, x: &mut Tensor, grad: &mut Tensor) -> Result<Tensor> {
    let dtype = x.dtype();
    check_same_type(dtype, grad.dtype())?;
    ensure!(x.shape() == grad.shape(), "shapes {:?} and {:?} differ", x.shape(), grad.shape());
    let kernel = for_type!(floats, dtype, |T| Ok(match form {
        GeluForm::Divided => pair_loop!(|grad, x: T| both(GeluForm::Divided, x, grad).1),
        GeluForm::Multiplied => pair_loop!(|grad, x: T| both(GeluForm::Multiplied, x, grad).1),
        GeluForm::Tanh => pair_loop!(|grad, x: T| both(GeluForm::Tanh, x, grad).1),
    }))?;
    zip(kernel, grad, x, dtype)
}
