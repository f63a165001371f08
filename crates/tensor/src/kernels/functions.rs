//! Elementary functions in each type's own precision. They have no branches or tables, so loops over them vectorize.
//!
//! `exp` and `ln` are within one unit in the last place, and the others within four.

use std::f64::consts::{FRAC_2_PI, LOG2_E, SQRT_2};

use super::real::{ATAN_TERMS, ATANH_TERMS, COS_TERMS, EXP_TERMS, Real, SIN_TERMS};

/// [`sin_cos`] is accurate for angles up to this size.
pub(super) const LARGEST_ANGLE: f64 = 1e5;

/// The constant term comes first.
#[inline(always)]
fn polynomial<T: Real>(x: T, terms: &[f64]) -> T {
    let (mut n, mut sum) = (terms.len() - 1, T::narrow(terms[terms.len() - 1]));
    while n > 0 {
        n -= 1;
        sum = sum.times_plus(x, T::narrow(terms[n]));
    }
    sum
}

#[inline(always)]
fn choose<T>(condition: bool, when_true: T, otherwise: T) -> T {
    if condition { when_true } else { otherwise }
}

/// A NaN stays.
#[inline(always)]
fn clamp<T: Real>(x: T, least: T, most: T) -> T {
    choose(x > most, most, choose(x < least, least, x))
}

/// `(n, q)` such that `exp(x)` is `2^n × (1 + q)`.
#[inline(always)]
fn reduce_exp<T: Real>(x: T) -> (T, T) {
    let doublings = x.times_plus(T::narrow(LOG2_E), T::ROUNDER) - T::ROUNDER;
    let rest = doublings.times_plus(-T::LN_2[1], doublings.times_plus(-T::LN_2[0], x));
    (doublings, (rest * rest).times_plus(polynomial(rest, &EXP_TERMS[..T::LENGTHS.exp]), rest))
}

/// `x × 2^n`, in two halves, since the whole power may not be a normal number.
#[inline(always)]
fn scale<T: Real>(x: T, doublings: T) -> T {
    let half = doublings.times_plus(T::narrow(0.5), T::ROUNDER) - T::ROUNDER;
    x * T::power_of_two(half) * T::power_of_two(doublings - half)
}

#[inline(always)]
pub(super) fn exp<T: Real>(x: T) -> T {
    let (doublings, excess) = reduce_exp(clamp(x, -T::EXP_LIMIT, T::EXP_LIMIT));
    scale(T::ONE + excess, doublings)
}

/// The `exp` of a number of up to this size is well within the range of float32.
pub(super) const MODERATE: f64 = 80.0;

/// [`exp`] of a NaN, or of a number that is no larger than [`MODERATE`].
#[inline(always)]
pub(super) fn moderate_exp<T: Real>(x: T) -> T {
    let (doublings, excess) = reduce_exp(x);
    (T::ONE + excess) * T::power_of_two(doublings)
}

/// Beyond this size, either `exp(x)` or the 1 is lost to rounding in `exp(x) - 1`.
const SATURATION: f64 = 40.0;

#[inline(always)]
pub(super) fn exp_m1<T: Real>(x: T) -> T {
    let (doublings, excess) = reduce_exp(clamp(x, T::narrow(-SATURATION), T::EXP_LIMIT));
    let power = T::power_of_two(doublings);
    let near = power.times_plus(excess, power - T::ONE);
    choose(x > T::narrow(SATURATION), scale(T::ONE + excess, doublings), near).with_sign_of(x)
}

#[inline(always)]
pub(super) fn tanh<T: Real>(x: T) -> T {
    let (twice, limit) = (x.magnitude() + x.magnitude(), T::narrow(SATURATION));
    let (doublings, excess) = reduce_exp(choose(twice > limit, limit, twice));
    let power = T::power_of_two(doublings);
    let exp_m1 = power.times_plus(excess, power - T::ONE);
    (exp_m1 / (exp_m1 + T::narrow(2.0))).with_sign_of(x)
}

#[inline(always)]
pub(super) fn sigmoid<T: Real>(x: T) -> T {
    let small = exp(-x.magnitude());
    choose(x < T::ZERO, small, T::ONE) / (T::ONE + small)
}

/// `ln(x) + correction`, by way of `ln m = 2 atanh((m - 1) / (m + 1))`.
#[inline(always)]
fn corrected_ln<T: Real>(x: T, correction: T) -> T {
    let (m, exponent) = x.split_exponent();
    let above = m - T::ONE;
    let ratio = above / (T::narrow(2.0) + above);
    let (square, half_square) = (ratio * ratio, T::narrow(0.5) * above * above);
    let curve = square.times_plus(polynomial(square, &ATANH_TERMS[..T::LENGTHS.atanh]), half_square);
    let small = ratio.times_plus(curve, exponent.times_plus(T::LN_2[1], correction));
    let ln = exponent.times_plus(T::LN_2[0], above - (half_square - small));
    let extreme = choose(x == T::ZERO, T::LEAST, choose(x < T::ZERO, T::narrow(f64::NAN), x));
    choose((x > T::ZERO) & (x < T::GREATEST), ln, extreme)
}

#[inline(always)]
pub(super) fn ln<T: Real>(x: T) -> T {
    corrected_ln(x, T::ZERO)
}

/// `ln(1 + x)`, correcting for what the sum rounds away.
#[inline(always)]
pub(super) fn ln_1p<T: Real>(x: T) -> T {
    let sum = T::ONE + x;
    corrected_ln(sum, (x - (sum - T::ONE)) / sum).with_sign_of(x)
}

#[inline(always)]
pub(super) fn softplus<T: Real>(x: T) -> T {
    choose(x > T::ZERO, x, T::ZERO) + ln_1p(exp(-x.magnitude()))
}

/// For angles up to [`LARGEST_ANGLE`].
#[inline(always)]
pub(super) fn sin_cos<T: Real>(x: T) -> (T, T) {
    let shifted = x.times_plus(T::narrow(FRAC_2_PI), T::ROUNDER);
    let (quarter_turns, [high, middle, low]) = (shifted - T::ROUNDER, T::HALF_PI);
    let rest = quarter_turns.times_plus(-middle, quarter_turns.times_plus(-high, x));
    let rest = choose(x == T::ZERO, x, quarter_turns.times_plus(-low, rest));
    let square = rest * rest;
    let sin =
        (rest * square).times_plus(polynomial(square, &SIN_TERMS[..T::LENGTHS.sin]), rest).with_sign_of(rest);
    let cos = square.times_plus(polynomial(square, &COS_TERMS[..T::LENGTHS.cos]), T::ONE);
    let (sin, cos) = (choose(shifted.has_bit(0), cos, sin), choose(shifted.has_bit(0), -sin, cos));
    (choose(shifted.has_bit(1), -sin, sin), choose(shifted.has_bit(1), -cos, cos))
}

/// From the nearest of the angles 0, `π / 4` and `π / 2`.
#[inline(always)]
pub(super) fn atan<T: Real>(x: T) -> T {
    let size = x.magnitude();
    let (is_small, is_large) = (size < T::narrow(SQRT_2 - 1.0), size > T::narrow(SQRT_2 + 1.0));
    let rest = choose(is_small, size, choose(is_large, -T::ONE, size - T::ONE))
        / choose(is_small, T::ONE, choose(is_large, size, size + T::ONE));
    let quarter_turns = choose(is_small, T::ZERO, choose(is_large, T::ONE, T::narrow(0.5)));
    let square = rest * rest;
    let curve = (rest * square)
        .times_plus(polynomial(square, &ATAN_TERMS[..T::LENGTHS.atan]), quarter_turns * T::HALF_PI[1]);
    quarter_turns.times_plus(T::HALF_PI[0], rest + curve).with_sign_of(x)
}

/// Least-squares fits: `erf(x) / x - 1` in powers of `x²` up to 1, and `ln erfc(x)` in powers of `x - 1` from there to 4.
const ERF_TERMS: [f64; 7] =
    [0.12837917, -0.37612626, 0.11283597, -0.026854329, 0.005189312, -0.0008018855, 7.8824974e-5];
const LN_ERFC_TERMS: [f64; 8] = [
    -1.8496056,
    -2.6389675,
    -0.8431076,
    -0.041560676,
    0.010039912,
    -0.0020046493,
    0.0002856998,
    -2.0940137e-5,
];

#[inline(always)]
pub(super) fn erf(x: f32) -> f32 {
    erf_given(x, exp(erf_exponent(x)))
}

#[inline(always)]
pub(super) fn erf_exponent(x: f32) -> f32 {
    polynomial(clamp(x.abs() - 1.0, 0.0, 3.0), &LN_ERFC_TERMS)
}

/// [`erf`], given `exp` of [`erf_exponent`].
#[inline(always)]
pub(super) fn erf_given(x: f32, power: f32) -> f32 {
    let near = x.mul_add(polynomial(x * x, &ERF_TERMS), x);
    choose(x.abs() < 1.0, near, (1.0 - power).copysign(x))
}

/// A Chebyshev fit of `erf(x) / x - 1` in powers of `x²`, up to 1.
const WIDE_ERF_TERMS: [f64; 12] = [
    0.12837916709551256,
    -0.37612638903183543,
    0.11283791670945006,
    -0.02686617064323777,
    0.0052239776071164225,
    -0.0008548325975389692,
    0.00012055294904839707,
    -1.492473690741966e-05,
    1.6447424703317362e-06,
    -1.6208483801871705e-07,
    1.3720064546777686e-08,
    -7.795898827002142e-10,
];
/// A Chebyshev fit of `erfc(x) exp(x²)` in powers of `(x - 1) / (x + 2)`, from 1 to 6. Beyond that `erf` rounds to 1.
const WIDE_ERFC_TERMS: [f64; 16] = [
    0.42758357615580705,
    -0.8196360443517152,
    0.5697080079981289,
    -0.18007610121451334,
    -0.02563237417303491,
    0.02756091500939868,
    0.006426111666571618,
    -0.004434511108916306,
    -0.0025122518405211406,
    0.00012964636883804604,
    0.0010534003768549267,
    -0.00034363429609476605,
    0.0007404474878369604,
    -0.0008456136738495589,
    0.0002952285508665792,
    -1.6673297244468827e-05,
];

#[inline(always)]
pub(super) fn wide_erf(x: f64) -> f64 {
    let (near, size) = (x.mul_add(polynomial(x * x, &WIDE_ERF_TERMS), x), clamp(x.abs(), 1.0, 6.0));
    let far = 1.0 - exp(-size * size) * polynomial((size - 1.0) / (size + 2.0), &WIDE_ERFC_TERMS);
    choose(x.abs() < 1.0, near, far.copysign(x))
}

/// `|base|` to a power, to well within single precision.
#[inline(always)]
pub(super) fn power_of_magnitude(base: f64, exponent: f64) -> f64 {
    exp(exponent * ln(base.abs()))
}
