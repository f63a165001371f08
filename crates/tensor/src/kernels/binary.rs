//! Functions of two elements.

use super::checks::check_same_type;
use super::elementwise::{compare, zip};
use super::isa::vectorized;
use super::number::{Float, Integer};
use super::{Number, math};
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
            Shl | Shr => ("integers", a.is_integer()),
        };
        ensure!(accepted, "takes {kind}, not {a}");
        Ok(a)
    }
}

/// `op` of each broadcast pair.
pub fn binary(op: BinaryOp, a: &mut Tensor, b: &mut Tensor) -> Result<Tensor> {
    use BinaryOp::*;
    let dtype = a.dtype();
    op.output(dtype, b.dtype())?;
    macro_rules! each {
        ($kind:ident, |$a:ident, $b:ident: $T:ident| $value:expr) => {
            for_type!($kind, dtype, |$T| zip(
                a,
                b,
                #[inline(always)]
                |$a: $T, $b: $T| $value
            ))
        };
    }
    match op {
        Add => each!(numbers, |a, b: T| a.plus(b)),
        Sub => each!(numbers, |a, b: T| a.minus(b)),
        Mul => each!(numbers, |a, b: T| a.times(b)),
        Div => each!(floats, |a, b: T| a / b),
        Floordiv | Mod | Pow if dtype.is_integer() => for_type!(integers, dtype, |T| partial::<T>(op, a, b)),
        Floordiv => each!(floats, |a, b: T| floor_div_mod(a, b).0),
        Mod => each!(floats, |a, b: T| floor_div_mod(a, b).1),
        Pow => each!(floats, |a, b: T| T::narrow(math::pow(a.widen(), b.widen()))),
        Min => each!(any, |a, b: T| a.lesser(b)),
        Max => each!(any, |a, b: T| a.greater(b)),
        WherePositive => each!(floats, |a, b: T| if b > 0.0 { a } else { 0.0 }),
        Eq => for_type!(any, dtype, |T| compare(a, b, |a: T, b| a == b)),
        Ne => for_type!(any, dtype, |T| compare(a, b, |a: T, b| a != b)),
        Lt => for_type!(any, dtype, |T| compare(a, b, |a: T, b| a < b)),
        Le => for_type!(any, dtype, |T| compare(a, b, |a: T, b| a <= b)),
        Gt => binary(Lt, b, a),
        Ge => binary(Le, b, a),
        And => each!(bits, |a, b: T| a.canonical() & b.canonical()),
        Or => each!(bits, |a, b: T| a | b),
        Xor => each!(bits, |a, b: T| a.canonical() ^ b.canonical()),
        Shl => each!(integers, |a, b: T| if (0..T::BITS as T).contains(&b) { a << b } else { 0 }),
        Shr => {
            each!(integers, |a, b: T| a >> if (0..T::BITS as T).contains(&b) { b } else { T::BITS as T - 1 })
        }
    }
}

/// The integer functions that refuse some second operands.
fn partial<T: Integer>(op: BinaryOp, a: &mut Tensor, b: &mut Tensor) -> Result<Tensor> {
    let used = if a.is_empty() { &[] } else { b.values::<T>() };
    let refuse = |reason: &str| Err(TensorError::Invalid(reason.into()));
    match op {
        BinaryOp::Pow if used.iter().any(|&exponent| exponent < T::ZERO) => {
            refuse("an integer to a negative power")
        }
        BinaryOp::Pow => zip(a, b, integer_power::<T>),
        _ if used.contains(&T::ZERO) => refuse("integer division by zero"),
        BinaryOp::Floordiv => zip(a, b, |a: T, b| a.floor_div_mod(b).0),
        _ => zip(a, b, |a: T, b| a.floor_div_mod(b).1),
    }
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
            for (sum, &term) in sums.iter_mut().zip(terms) {
                *sum = sum.plus(term).canonical()
            }
        },
    );
}
