//! Counter-based random numbers: any range of a stream can be made alone, on any machine.
//!
//! The generator is SplitMix64, whose state after `n` draws is a multiplication away. It is not cryptographic.

use std::f64::consts::PI;

use super::number::Float;
use super::{Number, math};
use crate::isa::vectorized;
use crate::{DType, Result, Tensor, ensure};

/// 2⁶⁴ over the golden ratio.
const INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;

/// A permutation of 64-bit numbers in which each bit of the input affects each bit of the output.
#[inline(always)]
pub fn hash(x: u64) -> u64 {
    let x = x.wrapping_add(INCREMENT);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

/// Uniform in `0..1`, from the top 52 bits.
#[inline(always)]
fn unit(bits: u64) -> f64 {
    f64::from_bits(1f64.to_bits() | bits >> 12) - 1.0
}

/// Refuses a range that is empty or that the type cannot hold.
pub fn check_range(dtype: DType, low: i64, high: i64) -> Result<()> {
    ensure!(dtype.is_integer(), "gives integers, not {dtype}");
    ensure!(low < high, "there is no integer in {low}..{high}");
    let fits = dtype == DType::I64 || (i32::try_from(low).is_ok() && i32::try_from(high - 1).is_ok());
    ensure!(fits, "{low}..{high} does not fit in {dtype}");
    Ok(())
}

/// An endless sequence of random numbers. Each `fill` method writes those from position `first` on.
#[derive(Clone, Copy, Debug)]
pub struct Stream(u64);

impl Stream {
    /// The stream of a seed.
    pub fn new(seed: u64) -> Self {
        Self(hash(seed))
    }

    /// An unrelated stream for each key.
    #[must_use]
    pub fn keyed(self, key: i64) -> Self {
        // Rotated so that swapping the seed with a key, or making them equal, is nothing special.
        Self(hash(self.0.rotate_left(23) ^ hash(key as u64)))
    }

    fn fill<T: Number>(self, output: &mut Tensor, first: u64, draw: impl Fn(u64) -> T) -> Result<()> {
        output.make_exclusive()?;
        let (values, start) = (output.values_mut::<T>(), self.0.wrapping_add(first.wrapping_mul(INCREMENT)));
        let mut state = start;
        crate::cancel::in_stretches(values, |_, stretch| {
            vectorized(
                #[inline(always)]
                || {
                    let mut own = state;
                    for value in stretch {
                        *value = draw(hash(own)).canonical();
                        own = own.wrapping_add(INCREMENT);
                    }
                    state = own;
                },
            )
        });
        Ok(())
    }

    /// Floats that are uniform in `low..high`.
    pub fn fill_uniform(self, output: &mut Tensor, first: u64, low: f64, high: f64) -> Result<()> {
        for_type!(floats, output.dtype(), |T| {
            // Rounding must not reach the bound.
            let greatest = T::narrow(high).next_down().greater(T::narrow(low));
            self.fill(
                output,
                first,
                #[inline(always)]
                move |bits| T::narrow(unit(bits) * (high - low) + low).lesser(greatest),
            )
        })
    }

    /// Normally distributed floats, by the Box–Muller transform.
    pub fn fill_normal(self, output: &mut Tensor, first: u64, mean: f64, std: f64) -> Result<()> {
        for_type!(floats, output.dtype(), |T| self.fill(
            output,
            first,
            #[inline(always)]
            move |bits| {
                let radius = (-2.0 * math::ln(1.0 - unit(bits))).sqrt();
                T::narrow(radius * math::sin_near_zero(PI * (unit(hash(bits)) - 0.5)) * std + mean)
            }
        ))
    }

    /// Integers that are uniform in `low..high`, to within one part in 2⁶⁴ over their number.
    pub fn fill_integers(self, output: &mut Tensor, first: u64, low: i64, high: i64) -> Result<()> {
        check_range(output.dtype(), low, high)?;
        let draw =
            |bits| low.wrapping_add(((u128::from(bits) * u128::from(high.abs_diff(low))) >> 64) as i64);
        for_type!(integers, output.dtype(), |T| self.fill(output, first, |bits| draw(bits) as T))
    }
}
