//! The 16-bit floats. They hold values, and arithmetic on those is done in float32.

use bytemuck::{cast_slice, cast_slice_mut};
use half::slice::HalfFloatSliceExt;
use half::{bf16, f16};

use super::Number;
use super::loops::EachLoop;
use super::random::hash;
use crate::DType;

macro_rules! halves {
    ($($type:ty: $plus:expr),*) => {$(
        impl Number for $type {
            const ZERO: Self = Self::ZERO;
            const ONE: Self = Self::ONE;
            const LEAST: Self = Self::NEG_INFINITY;
            const GREATEST: Self = Self::INFINITY;

            #[inline(always)]
            fn plus(self, other: Self) -> Self { $plus(self, other) }
            fn minus(self, other: Self) -> Self { self - other }
            fn times(self, other: Self) -> Self { self * other }
            fn sort_key(self) -> u64 { self.to_f32().sort_key() }
            #[inline(always)]
            fn is_nan(self) -> bool { <$type>::is_nan(self) }
            #[inline(always)]
            fn canonical(self) -> Self { if self.is_nan() { Self::NAN } else { self } }
        }
    )*};
}
halves!(f16: std::ops::Add::add, bf16: add_bfloat16);

/// `a + b`, with no branch to keep a loop from being vectorized. A sum that is NaN has no low bits, so rounding leaves it one.
#[inline(always)]
fn add_bfloat16(a: bf16, b: bf16) -> bf16 {
    let widened = |x: bf16| f32::from_bits(u32::from(x.to_bits()) << 16);
    let sum = (widened(a) + widened(b)).to_bits();
    bf16::from_bits((sum.wrapping_add(0x7FFF + (sum >> 16 & 1)) >> 16) as u16)
}

/// The cast between float32 and a 16-bit type, if these are such. It rounds to the nearest, and ties to even.
pub(super) fn loop_of_cast(from: DType, to: DType) -> Option<EachLoop> {
    const APART: &str = "elements of two sizes share no memory";
    Some(match (from, to) {
        (DType::BF16, DType::F32) => each_loop!(|x: bf16| x.to_f32()),
        (DType::F32, DType::BF16) => each_loop!(|x: f32| bf16::from_f32(x)),
        (DType::F16, DType::F32) => |output, x| {
            cast_slice::<_, f16>(&x.expect(APART)[..output.len() / 2])
                .convert_to_f32_slice(cast_slice_mut(output));
            each_loop!(|x: f32| x)(output, None);
        },
        (DType::F32, DType::F16) => |output, x| {
            let x = cast_slice(&x.expect(APART)[..2 * output.len()]);
            cast_slice_mut::<_, f16>(output).convert_from_f32_slice(x);
            each_loop!(|x: f16| x)(output, None);
        },
        _ => return None,
    })
}

#[inline(always)]
fn noise(x: f32, key: f32) -> u32 {
    (hash(u64::from(key.to_bits()) << 32 | u64::from(x.to_bits())) >> 32) as u32
}

/// Drops all but `digits` of the significand, and rounds away from zero with the chance that the dropped ones stand for.
#[inline(always)]
fn keep_digits(x: f32, noise: u32, digits: u32) -> f32 {
    let dropped = (1 << (f32::MANTISSA_DIGITS - digits)) - 1;
    if x.is_nan() { x } else { f32::from_bits((x.to_bits() + (noise & dropped)) & !dropped) }
}

/// One of the two bfloat16 numbers around `x`. Over all keys, their mean is `x`.
#[inline(always)]
pub(super) fn dither_to_bfloat16(x: f32, key: f32) -> f32 {
    keep_digits(x, noise(x, key), bf16::MANTISSA_DIGITS)
}

/// The same for float16, whose least numbers are evenly spaced.
#[inline(always)]
pub(super) fn dither_to_float16(x: f32, key: f32) -> f32 {
    const SPACING: f32 = f16::MIN_POSITIVE_SUBNORMAL.to_f32_const();
    let (noise, spacings) = (noise(x, key), x.abs() / SPACING);
    let goes_up = (noise >> 8) as i32 as f32 / ((1 << 24) as f32) < spacings - spacings.floor();
    let small = ((spacings.floor() + f32::from(goes_up)) * SPACING).copysign(x);
    if x.abs() < f16::MIN_POSITIVE.to_f32_const() {
        small
    } else {
        keep_digits(x, noise, f16::MANTISSA_DIGITS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bfloat16_sums_are_rounded_to_the_nearest() {
        let specials = [bf16::INFINITY, bf16::NEG_INFINITY, bf16::MAX, bf16::NEG_ZERO];
        for a in (0..=u16::MAX).step_by(257).map(bf16::from_bits).chain(specials) {
            for b in (0..=u16::MAX).map(bf16::from_bits) {
                assert_eq!(a.plus(b).canonical().to_bits(), (a + b).canonical().to_bits());
            }
        }
    }
}
