//! Functions of one element.

use super::elementwise::map;
use super::loops::{EachLoop, each};
use super::real::Real;
use super::{Number, functions, math, random};
use crate::isa::vectorized;
use crate::{DType, Result, Tensor, ensure};

named_enum! {
    /// A function of one element, as in NumPy unless it says otherwise.
    UnaryOp {
        Neg = "neg",
        Abs = "abs",
        Sign = "sign",
        Square = "square",
        Relu = "relu",
        Floor = "floor",
        Ceil = "ceil",
        /// Halves go to the even neighbour.
        Round = "round",
        Exp = "exp",
        Log = "log",
        Log1p = "log1p",
        Expm1 = "expm1",
        Sqrt = "sqrt",
        /// The reciprocal of the rounded square root.
        Rsqrt = "rsqrt",
        Reciprocal = "reciprocal",
        Sin = "sin",
        Cos = "cos",
        Tanh = "tanh",
        Sigmoid = "sigmoid",
        Softplus = "softplus",
        Erf = "erf",
        Isnan = "isnan",
        Isinf = "isinf",
        /// Logical for booleans, bitwise for integers.
        Not = "not",
        /// Mixes an integer into an int64 of either sign. No two inputs give the same output.
        Hash = "hash",
        Atan = "atan",
        Tan = "tan",
        Log2 = "log2",
        Log10 = "log10",
    }
}

impl UnaryOp {
    /// The type of the output, if the function takes this type at all.
    #[inline]
    pub fn output(self, input: DType) -> Result<DType> {
        use UnaryOp::*;
        let (kind, accepted, output) = match self {
            Isnan | Isinf => return Ok(DType::Bool),
            Neg | Abs | Sign | Square | Relu | Floor | Ceil | Round => {
                ("numbers", input != DType::Bool, input)
            }
            Not => ("integers or bool", !input.is_float(), input),
            Hash => ("integers", input.is_integer(), DType::I64),
            _ => ("floats", input.is_float(), input),
        };
        ensure!(accepted, "takes {kind}, not {input}");
        Ok(output)
    }
}

/// `op` of each element.
pub fn unary(op: UnaryOp, x: &mut Tensor) -> Result<Tensor> {
    let output = op.output(x.dtype())?;
    map(loop_of_unary(op, x.dtype())?, x, output)
}

#[allow(clippy::useless_conversion, reason = "one body serves both integer types")]
pub(super) fn loop_of_unary(op: UnaryOp, dtype: DType) -> Result<EachLoop> {
    use UnaryOp::*;
    macro_rules! each {
        ($kind:ident, |$x:ident: $T:ident| $value:expr) => {
            for_type!($kind, dtype, |$T| Ok(each_loop!(|$x: $T| $value)))
        };
    }
    macro_rules! of_angle {
        (|$sin:pat_param, $cos:pat_param| $value:expr, $fallback:path) => {
            for_type!(floats, dtype, |T| Ok((|output, x| {
                angles(
                    output,
                    x,
                    #[inline(always)]
                    |x: T| {
                        let ($sin, $cos) = functions::sin_cos(x);
                        $value
                    },
                    $fallback,
                )
            }) as EachLoop))
        };
    }
    match op {
        Neg if dtype.is_float() => each!(floats, |x: T| -x),
        Neg => each!(integers, |x: T| x.wrapping_neg()),
        Abs if dtype.is_float() => each!(floats, |x: T| x.abs()),
        Abs => each!(integers, |x: T| x.wrapping_abs()),
        Sign if dtype.is_integer() => each!(integers, |x: T| x.clamp(-1, 1)),
        Sign => each!(floats, |x: T| if x == T::ZERO { T::ZERO } else { x.signum() }),
        Square => each!(numbers, |x: T| x.times(x)),
        Relu => each!(numbers, |x: T| if x <= T::ZERO { T::ZERO } else { x }),
        Floor | Ceil | Round if dtype.is_integer() => each!(integers, |x: T| x),
        Floor => each!(floats, |x: T| x.floor()),
        Ceil => each!(floats, |x: T| x.ceil()),
        Round => each!(floats, |x: T| x.round_ties_even()),
        Sqrt => each!(floats, |x: T| x.sqrt()),
        Rsqrt => each!(floats, |x: T| 1.0 / x.sqrt()),
        Reciprocal => each!(floats, |x: T| 1.0 / x),
        Exp => each!(floats, |x: T| functions::exp(x)),
        Log => each!(floats, |x: T| functions::ln(x)),
        Log2 => each!(floats, |x: T| math::log2(x)),
        Log10 => each!(floats, |x: T| math::log10(x)),
        Log1p => each!(floats, |x: T| functions::ln_1p(x)),
        Sigmoid => each!(floats, |x: T| functions::sigmoid(x)),
        Softplus => each!(floats, |x: T| functions::softplus(x)),
        Expm1 => each!(floats, |x: T| functions::exp_m1(x)),
        Tanh => each!(floats, |x: T| functions::tanh(x)),
        Sin => of_angle!(|sin, _| sin, libm::sin),
        Cos => of_angle!(|_, cos| cos, libm::cos),
        Tan => of_angle!(|sin, cos| sin / cos, libm::tan),
        Erf if dtype == DType::F32 => Ok(each_loop!(|x: f32| functions::erf(x))),
        Erf => Ok(each_loop!(|x: f64| functions::wide_erf(x))),
        Atan => each!(floats, |x: T| functions::atan(x)),
        Isnan | Isinf if !dtype.is_float() => each!(bits, |_x: T| 0u8),
        Isnan => each!(floats, |x: T| u8::from(x.is_nan())),
        Isinf => each!(floats, |x: T| u8::from(x.is_infinite())),
        Not if dtype == DType::Bool => Ok(each_loop!(|x: u8| u8::from(x == 0))),
        Not => each!(integers, |x: T| !x),
        Hash => each!(integers, |x: T| random::hash(i64::from(x) as u64) as i64),
    }
}

/// The [`EachLoop`] of a function of angles: `quick` for ordinary ones, and `fallback` for those too large for it.
#[inline(always)]
fn angles<T: Real>(
    output: &mut [u8],
    x: Option<&[u8]>,
    quick: impl Fn(T) -> T + Copy,
    fallback: fn(f64) -> f64,
) {
    const CHUNK_BYTES: usize = 4096;
    let is_large = |x: T| x.magnitude() > T::narrow(functions::LARGEST_ANGLE);
    for (index, output) in output.chunks_mut(CHUNK_BYTES).enumerate() {
        let x = x.map(|x| &x[index * CHUNK_BYTES..][..output.len()]);
        let values: &[T] = bytemuck::cast_slice(x.unwrap_or(output));
        let has_large = vectorized(
            #[inline(always)]
            || values.iter().fold(false, |any, &x| any | is_large(x)),
        );
        if has_large {
            each(output, x, |x: T| if is_large(x) { T::narrow(fallback(x.widen())) } else { quick(x) });
        } else {
            each(output, x, quick);
        }
    }
}
