//! Logarithms and `pow` in double precision, by way of twice that. They have no branches or tables, so loops over them vectorize.
//!
//! Normal random numbers are made with `ln` and `sin_near_zero`. Checkpoints leave out rows that still have their first
//! values, so the bits of those two may never change.

use std::f64::consts::{FRAC_1_SQRT_2, LN_2, LOG2_E, LOG10_E};

use super::functions;
use super::number::Float;
use crate::DType;

/// What `LN_2` leaves out.
const LN_2_TAIL: f64 = 2.319_046_813_846_299_6e-17;
/// Adding this rounds a small number to an integer, and leaves that integer in the low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;
/// The bits of a float64 that lie below its exponent.
const MANTISSA_BITS: u32 = 52;

/// A number in twice the precision: a rounded head, and what rounding left out.
#[derive(Clone, Copy)]
struct Wide {
    head: f64,
    tail: f64,
}

impl Wide {
    /// The exact sum, given that `large` is zero or the greater in magnitude.
    #[inline(always)]
    fn sum(large: f64, small: f64) -> Self {
        let head = large + small;
        Self { head, tail: (large - head) + small }
    }

    #[inline(always)]
    fn plus(self, small: Self) -> Self {
        let sum = Self::sum(self.head, small.head);
        Self { head: sum.head, tail: sum.tail + (self.tail + small.tail) }
    }

    #[inline(always)]
    fn scaled(self, factor: f64) -> Self {
        let head = self.head * factor;
        Self { head, tail: self.tail.mul_add(factor, self.head.mul_add(factor, -head)) }
    }

    #[inline(always)]
    fn times(self, other: Self) -> Self {
        let product = self.scaled(other.head);
        Self { head: product.head, tail: self.head.mul_add(other.tail, product.tail) }
    }
}

/// `1 / first!`, `1 / (first + step)!`, and so on.
const fn inverse_factorials<const N: usize>(first: usize, step: usize) -> [f64; N] {
    let (mut terms, mut factorial, mut n) = ([0.0; N], 1.0, 1);
    while n < first + step * N {
        factorial *= n as f64;
        if n >= first && (n - first).is_multiple_of(step) {
            terms[(n - first) / step] = 1.0 / factorial;
        }
        n += 1;
    }
    terms
}

/// `2/5`, `2/7`, and so on: the series of `2 atanh` from its third term.
const ATANH_TERMS: [f64; 11] = {
    let (mut terms, mut n) = ([0.0; 11], 0);
    while n < terms.len() {
        terms[n] = 2.0 / (2 * n + 5) as f64;
        n += 1;
    }
    terms
};

/// The constant term comes first.
#[inline(always)]
fn polynomial<const N: usize>(x: f64, terms: [f64; N]) -> f64 {
    let (mut sum, mut n) = (terms[N - 1], N - 1);
    while n > 0 {
        n -= 1;
        sum = sum.mul_add(x, terms[n]);
    }
    sum
}

#[inline(always)]
fn power_of_two(exponent: f64) -> f64 {
    f64::from_bits((exponent + (ROUNDER + 1023.0)).to_bits() << MANTISSA_BITS)
}

#[inline(always)]
fn exp_wide(x: Wide) -> f64 {
    // Beyond this the answer is 0 or infinite anyway.
    const LIMIT: f64 = 750.0;
    let (head, tail) = (x.head.clamp(-LIMIT, LIMIT), if x.head.abs() < LIMIT { x.tail } else { 0.0 });
    let doublings = head.mul_add(LOG2_E, ROUNDER) - ROUNDER;
    let rest = Wide::sum(doublings.mul_add(-LN_2, head), doublings.mul_add(-LN_2_TAIL, tail));
    let curve = rest.head * rest.head * polynomial(rest.head, const { inverse_factorials::<12>(2, 1) });
    let line = Wide::sum(1.0, rest.head);
    let near_one = line.head + (line.tail + rest.tail.mul_add(line.head, curve));
    // In two halves, since the whole power may not be a normal number.
    let half = doublings.mul_add(0.5, ROUNDER) - ROUNDER;
    near_one * power_of_two(half) * power_of_two(doublings - half)
}

/// For `x` that is not negative.
#[inline(always)]
fn ln_wide(x: f64) -> Wide {
    const TWO_THIRDS: Wide = Wide { head: 2.0 / 3.0, tail: 3.700_743_415_417_188e-17 };
    let (normal, bias) = if x < f64::MIN_POSITIVE { (x * (1u64 << 54) as f64, 1077.0) } else { (x, 1023.0) };
    // x = m × 2^exponent, with m within a factor of √2 of 1.
    let bits = normal.to_bits().wrapping_add(1f64.to_bits() - FRAC_1_SQRT_2.to_bits());
    let exponent = f64::from_bits(ROUNDER.to_bits() | bits >> MANTISSA_BITS) - (ROUNDER + bias);
    let m = f64::from_bits((bits & ((1 << MANTISSA_BITS) - 1)) + FRAC_1_SQRT_2.to_bits());

    // ln m = 2 atanh s, where s = (m - 1) / (m + 1).
    let (above, below) = (m - 1.0, Wide::sum(2.0, m - 1.0));
    let inverse = 1.0 / below.head;
    let head = above * inverse;
    let s = Wide { head, tail: (-head).mul_add(below.tail, (-head).mul_add(below.head, above)) * inverse };
    let square = s.times(s);
    let later = Wide { head: square.head * polynomial(square.head, ATANH_TERMS), tail: 0.0 };
    let ln_m =
        Wide { head: 2.0 * s.head, tail: 2.0 * s.tail }.plus(square.times(s).times(TWO_THIRDS.plus(later)));

    let ln = Wide { head: LN_2, tail: LN_2_TAIL }.scaled(exponent).plus(ln_m);
    let ln = Wide::sum(ln.head, ln.tail);
    let extreme = if x == 0.0 { f64::NEG_INFINITY } else { x };
    Wide { head: if (x > 0.0) & (x < f64::INFINITY) { ln.head } else { extreme }, tail: ln.tail }
}

#[inline(always)]
pub(super) fn ln(x: f64) -> f64 {
    let ln = ln_wide(x).head;
    if x < 0.0 { f64::NAN } else { ln }
}

#[inline(always)]
pub(super) fn log2<T: Float>(x: T) -> T {
    scaled_ln(x, Wide { head: LOG2_E, tail: 2.035_527_374_093_103_3e-17 })
}

#[inline(always)]
pub(super) fn log10<T: Float>(x: T) -> T {
    scaled_ln(x, Wide { head: LOG10_E, tail: 1.098_319_650_216_765e-17 })
}

/// `ln(x) × factor` in more than the type's precision, so that a whole number comes out exactly.
#[inline(always)]
fn scaled_ln<T: Float>(x: T, factor: Wide) -> T {
    let x = x.widen();
    if T::DTYPE == DType::F32 {
        return T::narrow(functions::ln(x) * factor.head);
    }
    let ln = ln_wide(x);
    let product = ln.times(factor);
    let scaled = if ln.head.is_finite() { product.head + product.tail } else { ln.head };
    T::narrow(if x < 0.0 { f64::NAN } else { scaled })
}

/// With the special cases of C's `pow`.
#[inline(always)]
pub(super) fn pow<T: Float>(base: T, exponent: T) -> T {
    let (base, exponent) = (base.widen(), exponent.widen());
    let size = match T::DTYPE {
        DType::F32 => functions::power_of_magnitude(base, exponent),
        _ => exp_wide(ln_wide(base.abs()).scaled(exponent)),
    };
    let size =
        if (exponent == 0.0) | (base == 1.0) | (base == -1.0) & !exponent.is_nan() { 1.0 } else { size };
    let (is_whole, half) = (exponent.floor() == exponent, 0.5 * exponent);
    let signed = if is_whole & (half.floor() != half) { size.copysign(base) } else { size };
    T::narrow(if (base < 0.0) & base.is_finite() & !is_whole { f64::NAN } else { signed })
}

/// For `x` within a quarter turn of zero.
#[inline(always)]
pub(super) fn sin_near_zero(x: f64) -> f64 {
    x * polynomial(-x * x, const { inverse_factorials::<11>(1, 2) })
}
