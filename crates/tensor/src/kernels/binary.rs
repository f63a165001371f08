//! Functions of two elements.

use super::checks::check_same_type;
use super::elementwise::zip;
use super::loops::{PairLoop, Run, each, pairs};
use super::number::{Float, Integer};
use super::{Number, math};
use crate::cancel::in_stretches;
use crate::isa::vectorized;
use crate::{DType, Result, Tensor, TensorError, ensure};

named_enum! {
    /// A function of two elements of one type, as in NumPy unless it says otherwise. Integers wrap.
    BinaryOp {
        Add = "add",
        Sub = "sub",
        Mul = "mul",
        /// For floats only.
        Div = "div",
        /// An integer divisor of zero is an error.
        Floordiv = "floordiv",
        /// Has the divisor's sign. An integer divisor of zero is an error.
        Mod = "mod",
        /// A negative integer exponent is an error.
        Pow = "pow",
        Min = "min",
        Max = "max",
        /// The first where the second is positive, and zero elsewhere: the gradient of `relu` in one pass.
        WherePositive = "where_positive",
        Eq = "eq",
        Ne = "ne",
        Lt = "lt",
        Le = "le",
        Gt = "gt",
        Ge = "ge",
        /// Logical for booleans, bitwise for integers.
        And = "and",
        /// Logical for booleans, bitwise for integers.
        Or = "or",
        /// Logical for booleans, bitwise for integers.
        Xor = "xor",
        /// A negative or overlong shift moves every bit out.
        Shl = "shl",
        /// Keeps the sign. A negative or overlong shift moves every bit out.
        Shr = "shr",
        /// Rounds the first stochastically to a float32 that a bfloat16 can hold. The second selects the random bits.
        DitherToBfloat16 = "dither_to_bfloat16",
        /// Likewise.
        DitherToFloat16 = "dither_to_float16",
    }
}

impl BinaryOp {
    /// The type of the output, if the function takes these types at all.
    #[inline]
    pub fn output(self, a: DType, b: DType) -> Result<DType> {
        use BinaryOp::*;
        check_same_type(a, b)?;
        let (kind, accepted) = match self {
            Eq | Ne | Lt | Le | Gt | Ge => return Ok(DType::Bool),
            Min | Max => return Ok(a),
            Add | Sub | Mul | Floordiv | Mod | Pow => ("numbers", a != DType::Bool),
            Div | WherePositive => ("floats", a.is_float()),
            And | Or | Xor => ("integers or bool", !a.is_float()),
            DitherToBfloat16 | DitherToFloat16 => ("float32", a == DType::F32),
            Shl | Shr => ("integers", a.is_integer()),
        };
        ensure!(accepted, "takes {kind}, not {a}");
        Ok(a)
    }
}

/// `op` of each broadcast pair.
pub fn binary(op: BinaryOp, a: &mut Tensor, b: &mut Tensor) -> Result<Tensor> {
    let output = op.output(a.dtype(), b.dtype())?;
    if !a.is_empty() {
        check_second_operand(op, b.dtype(), b.bytes())?;
    }
    zip(loop_of_binary(op, a.dtype())?, a, b, output)
}

pub(super) fn loop_of_binary(op: BinaryOp, dtype: DType) -> Result<PairLoop> {
    use BinaryOp::*;
    macro_rules! each {
        ($kind:ident, |$a:ident, $b:ident: $T:ident| $value:expr) => {
            for_type!($kind, dtype, |$T| Ok(pair_loop!(|$a, $b: $T| $value)))
        };
    }
    macro_rules! compare {
        ($holds:tt) => {
            each!(any, |a, b: T| u8::from(truth(a) $holds truth(b)))
        };
    }
    match op {
        Add => each!(numbers, |a, b: T| a.plus(b)),
        Sub => each!(numbers, |a, b: T| a.minus(b)),
        Mul => each!(numbers, |a, b: T| a.times(b)),
        Div => each!(floats, |a, b: T| a / b),
        Floordiv if dtype.is_integer() => for_type!(integers, dtype, |T| Ok(divide::<T, false> as PairLoop)),
        Mod if dtype.is_integer() => for_type!(integers, dtype, |T| Ok(divide::<T, true> as PairLoop)),
        Pow if dtype.is_integer() => each!(integers, |a, b: T| integer_power(a, b)),
        Floordiv => each!(floats, |a, b: T| floor_div_mod(a, b).0),
        Mod => each!(floats, |a, b: T| floor_div_mod(a, b).1),
        Pow => each!(floats, |a, b: T| math::pow(a, b)),
        Min => each!(any, |a, b: T| a.lesser(b)),
        Max => each!(any, |a, b: T| a.greater(b)),
        WherePositive => each!(floats, |a, b: T| if b > 0.0 { a } else { 0.0 }),
        DitherToBfloat16 => Ok(pair_loop!(|x, key: f32| super::halves::dither_to_bfloat16(x, key))),
        DitherToFloat16 => Ok(pair_loop!(|x, key: f32| super::halves::dither_to_float16(x, key))),
        Eq => compare!(==),
        Ne => compare!(!=),
        Lt => compare!(<),
        Le => compare!(<=),
        Gt => compare!(>),
        Ge => compare!(>=),
        And => each!(bits, |a, b: T| a.canonical() & b.canonical()),
        Or => each!(bits, |a, b: T| a | b),
        Xor => each!(bits, |a, b: T| a.canonical() ^ b.canonical()),
        Shl => each!(integers, |a, b: T| if (0..T::BITS as T).contains(&b) { a << b } else { 0 }),
        Shr => {
            each!(integers, |a, b: T| a >> if (0..T::BITS as T).contains(&b) { b } else { T::BITS as T - 1 })
        }
    }
}

#[inline(always)]
fn truth<T: Number>(x: T) -> T {
    if T::DTYPE == DType::Bool { x.canonical() } else { x }
}

/// Some integer functions refuse some second operands.
#[inline]
pub(super) fn check_second_operand(op: BinaryOp, dtype: DType, used: &[u8]) -> Result<()> {
    if !matches!(op, BinaryOp::Floordiv | BinaryOp::Mod | BinaryOp::Pow) || !dtype.is_integer() {
        return Ok(());
    }
    let refuse = |reason: &str| Err(TensorError::Invalid(reason.into()));
    for_type!(integers, dtype, |T| match (op, bytemuck::cast_slice::<_, T>(used)) {
        (BinaryOp::Pow, used) if used.iter().any(|&exponent| exponent < 0) =>
            refuse("an integer to a negative power"),
        (BinaryOp::Floordiv | BinaryOp::Mod, used) if used.contains(&0) => refuse("integer division by zero"),
        _ => Ok(()),
    })
}

/// The [`PairLoop`] of integer quotients or remainders. Dividing many numbers by one positive divisor is done by
/// multiplying with its reciprocal, as Granlund and Montgomery describe.
fn divide<T: Integer, const WANTS_REMAINDER: bool>(output: &mut [u8], a: Run, b: Run) {
    const LEAST_BYTES: usize = 256;
    let (dividends, divisor): (_, i64) = match (a, b) {
        (Run::Each(a), Run::Same(b)) => (Some(a), bytemuck::cast_slice::<_, T>(b)[0].into()),
        (Run::Output, Run::Same(b)) => (None, bytemuck::cast_slice::<_, T>(b)[0].into()),
        _ => (None, 0),
    };
    if divisor < 2 || output.len() < LEAST_BYTES {
        return pairs(output, a, b, |a: T, b| {
            if WANTS_REMAINDER { a.floor_div_mod(b).1 } else { a.floor_div_mod(b).0 }
        });
    }
    // The product is exact enough for dividends of one bit less than the type's.
    let (width, shift) = (8 * size_of::<T>() as u32, (divisor - 1).ilog2());
    let reciprocal = ((1u128 << (width + shift)) / divisor as u128 + 1) as u64;
    each(
        output,
        dividends,
        #[inline(always)]
        move |a: T| {
            // Rounding down commutes with the complement, which makes a negative dividend positive.
            let a: i64 = a.into();
            let (sign, positive) = (a >> 63, (a ^ (a >> 63)) as u64);
            let high = match width {
                32 => (u64::from(positive as u32) * u64::from(reciprocal as u32)) >> 32,
                _ => ((u128::from(positive) * u128::from(reciprocal)) >> 64) as u64,
            };
            let quotient = (high >> shift) as i64 ^ sign;
            T::wrapping_from(if WANTS_REMAINDER {
                a.wrapping_sub(quotient.wrapping_mul(divisor))
            } else {
                quotient
            })
        },
    );
}

fn integer_power<T: Integer>(mut base: T, exponent: T) -> T {
    let (mut power, mut exponent) = (T::ONE, exponent.into());
    while exponent > 0 {
        if exponent & 1 == 1 {
            power = power.times(base);
        }
        (base, exponent) = (base.times(base), exponent >> 1);
    }
    power
}

/// Python's `divmod`. The remainder is exact, so the system's `fmod` cannot differ between machines.
fn floor_div_mod<T: Float>(a: T, b: T) -> (T, T) {
    let mut rest = a % b;
    if b == T::ZERO {
        return (a / b, rest);
    }
    let mut quotient = a.minus(rest) / b;
    if rest != T::ZERO && (rest < T::ZERO) != (b < T::ZERO) {
        (quotient, rest) = (quotient.minus(T::ONE), rest.plus(b));
    }
    let signed = |size: f64, sign: T| T::narrow(size.copysign(sign.widen()));
    let nearest = -(0.5 - quotient.widen()).floor();
    let whole = if quotient.widen().fract() == 0.0 { quotient.widen() } else { nearest };
    (signed(whole, a / b), signed(rest.widen(), b))
}

/// Adds `terms` to `sums`, exactly as [`BinaryOp::Add`] would. Booleans take their "or".
#[inline]
pub fn accumulate<T: Number>(sums: &mut [T], terms: &[T]) {
    vectorized(
        #[inline(always)]
        || {
            in_stretches(
                sums,
                #[inline(always)]
                |start, sums| {
                    for (sum, &term) in sums.iter_mut().zip(&terms[start..]) {
                        *sum = sum.plus(term).canonical()
                    }
                },
            )
        },
    );
}
