//! What the functions in `functions` need to know of a floating-point type.

use std::ops::{Add, Mul, Sub};

use super::number::Float;

/// `first`, and then each term multiplied by `sign` and divided by the next `step` integers after `n`.
const fn factorial_series<const N: usize>(first: f64, mut n: usize, step: usize, sign: f64) -> [f64; N] {
    let (mut terms, mut at) = ([first; N], 1);
    while at < N {
        terms[at] = sign * terms[at - 1];
        let end = n + step;
        while n < end {
            n += 1;
            terms[at] /= n as f64;
        }
        at += 1;
    }
    terms
}

/// `(exp(x) - 1 - x) / x²`, in powers of `x`.
pub(super) const EXP_TERMS: [f64; 12] = factorial_series(1.0 / 2.0, 2, 1, 1.0);
/// `(sin(x) - x) / x³` and `(cos(x) - 1) / x²`, in powers of `x²`.
pub(super) const SIN_TERMS: [f64; 8] = factorial_series(-1.0 / 6.0, 3, 2, -1.0);
pub(super) const COS_TERMS: [f64; 9] = factorial_series(-1.0 / 2.0, 2, 2, -1.0);
/// `(2 atanh(x) - 2x) / x³`, in powers of `x²`.
pub(super) const ATANH_TERMS: [f64; 10] = {
    let (mut terms, mut n) = ([0.0; 10], 0);
    while n < terms.len() {
        terms[n] = 2.0 / (2 * n + 3) as f64;
        n += 1;
    }
    terms
};

/// `(atan(x) - x) / x³`, in powers of `x²`.
pub(super) const ATAN_TERMS: [f64; 20] = {
    let (mut terms, mut n) = ([0.0; 20], 0);
    while n < terms.len() {
        terms[n] = if n % 2 == 0 { -1.0 } else { 1.0 } / (2 * n + 3) as f64;
        n += 1;
    }
    terms
};

/// How many terms of each series reach a type's precision, once the argument has been reduced.
pub(super) struct Lengths {
    pub exp: usize,
    pub atanh: usize,
    pub atan: usize,
    pub sin: usize,
    pub cos: usize,
}

pub(super) trait Real: Float + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> {
    const LENGTHS: Lengths;
    /// Adding this rounds a small number to an integer, and leaves that integer in the low bits.
    const ROUNDER: Self;
    /// Beyond this, `exp` is zero or infinite.
    const EXP_LIMIT: Self;
    /// `ln 2` and `π / 2`, each as a sum of ever smaller parts.
    const LN_2: [Self; 2];
    const HALF_PI: [Self; 3];

    fn magnitude(self) -> Self;
    fn with_sign_of(self, other: Self) -> Self;
    /// Two to the power of a whole number. The result must be a normal number.
    fn power_of_two(exponent: Self) -> Self;
    /// For a positive number, `(m, e)` such that it is `m × 2^e`, with `m` within a factor of √2 of 1.
    fn split_exponent(self) -> (Self, Self);
    /// Whether a bit of the representation is set.
    fn has_bit(self, bit: u32) -> bool;
}

macro_rules! real {
    ($type:ident, $bits:ty, $($constants:item)*) => {
        impl Real for $type {
            const ROUNDER: Self = ((3 as $bits) << (Self::MANTISSA_DIGITS - 2)) as Self;
            $($constants)*

            #[inline(always)]
            fn magnitude(self) -> Self {
                self.abs()
            }

            #[inline(always)]
            fn with_sign_of(self, other: Self) -> Self {
                self.copysign(other)
            }

            #[inline(always)]
            fn power_of_two(exponent: Self) -> Self {
                let biased = exponent + (Self::ROUNDER + (Self::MAX_EXP - 1) as Self);
                Self::from_bits(biased.to_bits() << (Self::MANTISSA_DIGITS - 1))
            }

            #[inline(always)]
            fn split_exponent(self) -> (Self, Self) {
                const FRACTION_BITS: u32 = $type::MANTISSA_DIGITS - 1;
                const LEAST: $bits = std::$type::consts::FRAC_1_SQRT_2.to_bits();
                let is_subnormal = self < Self::MIN_POSITIVE;
                let normal = if is_subnormal { self * ((1 as $bits) << FRACTION_BITS) as Self } else { self };
                let bias = (Self::MAX_EXP - 1) as Self + if is_subnormal { FRACTION_BITS as Self } else { 0.0 };
                let bits = normal.to_bits().wrapping_add((1.0 as Self).to_bits() - LEAST);
                let exponent = Self::from_bits(Self::ROUNDER.to_bits() | bits >> FRACTION_BITS) - Self::ROUNDER;
                (Self::from_bits((bits & ((1 << FRACTION_BITS) - 1)) + LEAST), exponent - bias)
            }

            #[inline(always)]
            fn has_bit(self, bit: u32) -> bool {
                self.to_bits() >> bit & 1 == 1
            }
        }
    };
}

real! {
    f32, u32,
    const LENGTHS: Lengths = Lengths { exp: 6, atanh: 4, atan: 8, sin: 4, cos: 5 };
    const EXP_LIMIT: Self = 105.0;
    const LN_2: [Self; 2] = [std::f32::consts::LN_2, -1.904_654_2e-9];
    const HALF_PI: [Self; 3] = [std::f32::consts::FRAC_PI_2, -4.371_139e-8, -1.715_124_5e-15];
}

real! {
    f64, u64,
    const LENGTHS: Lengths = Lengths { exp: 12, atanh: 10, atan: 20, sin: 8, cos: 9 };
    const EXP_LIMIT: Self = 750.0;
    const LN_2: [Self; 2] = [std::f64::consts::LN_2, 2.319_046_813_846_299_6e-17];
    const HALF_PI: [Self; 3] = [std::f64::consts::FRAC_PI_2, 6.123_233_995_736_766e-17, -1.497_384_904_859_169_8e-33];
}
