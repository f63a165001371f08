//! GELU and its gradient, each in one pass. They round after each step of the definitions in `graph/src/ops/fused`.

use std::f64::consts::{FRAC_1_SQRT_2, FRAC_2_SQRT_PI, SQRT_2};

use bytemuck::{cast, cast_slice, cast_slice_mut};

use super::checks::check_same_type;
use super::elementwise::{map, zip};
use super::functions::{self, MODERATE, exp, moderate_exp, sigmoid};
use super::loops::{EachLoop, PairLoop, Run};
use super::real::Real;
use crate::isa::vectorized;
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

/// How many elements go through each stage together.
const BATCH: usize = 256;

#[inline(always)]
fn shrunk<T: Real>(form: GeluForm, x: T) -> T {
    if form == GeluForm::Divided { x / T::narrow(SQRT_2) } else { x * T::narrow(FRAC_1_SQRT_2) }
}

/// The numbers whose `exp` [`both`] takes for the forms with `erf`: that of a float32's `erf`, and that of the density.
#[inline(always)]
fn exponents<T: Real>(u: T) -> [T; 2] {
    let of_erf = if T::DTYPE == DType::F32 { cast(functions::erf_exponent(cast(u))) } else { T::ZERO };
    [of_erf, -(u * u)]
}

/// The value at `x`, and the gradient of `x` given that of the value. `u` is `x` shrunk. The compiler drops whichever is not used.
#[inline(always)]
fn both<T: Real>(form: GeluForm, [x, u]: [T; 2], grad: T, powers: [T; 2]) -> (T, T) {
    let half = T::narrow(0.5);
    if form == GeluForm::Tanh {
        let (linear, cubic) = (T::narrow(GeluForm::CUBIC[0]), T::narrow(GeluForm::CUBIC[1]));
        let factor = linear + cubic * (x * x);
        let share = sigmoid(x * factor);
        let inner = grad * x * (share * (T::ONE - share));
        return (x * share, grad * share + inner * factor + inner * x * cubic * (x + x));
    }
    let erf = match T::DTYPE {
        DType::F32 => cast(functions::erf_given(cast(u), cast(powers[0]))),
        _ => T::narrow(functions::wide_erf(u.widen())),
    };
    let share = half * (T::ONE + erf);
    (share * x, grad * share + shrunk(form, grad * x * half * (T::narrow(FRAC_2_SQRT_PI) * powers[1])))
}

/// Writes the values or the gradients. An operand that is `None` is the output itself.
///
/// An element's arithmetic is one chain, too long for a core to overlap with the next one's. So it is cut into stages.
#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "one index serves many arrays")]
fn in_stages<T: Real, const IS_GRADIENT: bool>(
    form: GeluForm,
    output: &mut [u8],
    operands: [Option<&[u8]>; 2],
) {
    let needs = [T::DTYPE == DType::F32, IS_GRADIENT].map(|it| it && form != GeluForm::Tanh);
    let [mut own, mut u, mut first, mut second] = [[T::ZERO; BATCH]; 4];
    for (output, start) in cast_slice_mut::<_, T>(output).chunks_mut(BATCH).zip((0..).step_by(BATCH)) {
        let count = output.len().min(BATCH);
        if operands.contains(&None) {
            own[..count].copy_from_slice(output);
        }
        let part = |at: usize| &operands[at].map_or(&own[..], |it| &cast_slice(it)[start..])[..count];
        let (x, grad) = (part(0), part(1));
        for at in 0..count {
            u[at] = shrunk(form, x[at]);
            [first[at], second[at]] = exponents(u[at]);
        }
        for power in &mut first[..if needs[0] { count } else { 0 }] {
            *power = moderate_exp(*power);
        }
        let powers = &mut second[..if needs[1] { count } else { 0 }];
        let mut is_moderate = true;
        for &power in &*powers {
            is_moderate &= power >= T::narrow(-MODERATE);
        }
        if is_moderate {
            for power in powers {
                *power = moderate_exp(*power);
            }
        } else {
            for power in powers {
                *power = exp(*power);
            }
        }
        for at in 0..count {
            let (value, gradient) = both(form, [x[at], u[at]], grad[at], [first[at], second[at]]);
            output[at] = if IS_GRADIENT { gradient } else { value }.canonical();
        }
    }
}

/// A loop of this `$kind` that is compiled for one form.
macro_rules! loop_of_form {
    ($form:ident, $kind:ty, |$($argument:ident),*| $body:expr) => {
        loop_of_form!($form, $kind, (|$($argument),*| vectorized(#[inline(always)] || $body)), Divided, Multiplied, Tanh)
    };
    ($form:ident, $kind:ty, $closure:tt, $($name:ident),*) => {
        match $form {$(
            GeluForm::$name => {
                const FORM: GeluForm = GeluForm::$name;
                $closure as $kind
            }
        )*}
    };
}

/// `x` times the normal distribution function at `x`.
pub fn gelu(form: GeluForm, x: &mut Tensor) -> Result<Tensor> {
    let dtype = x.dtype();
    let kernel = for_type!(floats, dtype, |T| {
        Ok(loop_of_form!(form, EachLoop, |output, x| in_stages::<T, false>(FORM, output, [x, x])))
    })?;
    map(kernel, x, dtype)
}

/// The gradient of [`gelu`]'s input.
pub fn gelu_gradient(form: GeluForm, x: &mut Tensor, grad: &mut Tensor) -> Result<Tensor> {
    fn operand(run: Run<'_>) -> Option<&[u8]> {
        match run {
            Run::Output => None,
            Run::Each(bytes) => Some(bytes),
            Run::Same(_) => unreachable!("nothing is broadcast"),
        }
    }
    let dtype = x.dtype();
    check_same_type(dtype, grad.dtype())?;
    ensure!(x.shape() == grad.shape(), "shapes {:?} and {:?} differ", x.shape(), grad.shape());
    if x.is_empty() {
        return Ok(x.clone());
    }
    let kernel = for_type!(floats, dtype, |T| {
        Ok(loop_of_form!(form, PairLoop, |output, grad, x| {
            in_stages::<T, true>(FORM, output, [operand(x), operand(grad)])
        }))
    })?;
    zip(kernel, grad, x, dtype)
}
