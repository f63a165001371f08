use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, TensorError};

use crate::TensorType;

/// A variable's first value. Each element depends only on its position in the whole variable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Initializer {
    /// A scalar for every element, or the whole value.
    Value(Tensor),
    /// Uniform in `low..high`.
    Uniform {
        /// The least value.
        low: f64,
        /// The bound on values.
        high: f64,
        /// Selects the stream.
        seed: u64,
    },
    /// Normally distributed.
    Normal {
        /// The mean.
        mean: f64,
        /// The standard deviation.
        std: f64,
        /// Selects the stream.
        seed: u64,
    },
}

impl Initializer {
    /// Some rows of the first value of a variable with this type and whole shape, in memory of their own.
    /// A scalar variable gives shape `[1]`.
    pub fn rows(&self, dtype: DType, shape: &[usize], rows: Range<usize>) -> Result<Tensor> {
        self.check(dtype, shape)?;
        let mut part = if shape.is_empty() { vec![1] } else { shape.to_vec() };
        if rows.start > rows.end || rows.end > part[0] {
            return Err(TensorError::Mismatch(format!("shape {shape:?} has no rows {rows:?}")));
        }
        part[0] = rows.len();
        let mut tensor = Tensor::private(dtype, &part)?;
        self.fill(dtype, rows.start * part[1..].iter().product::<usize>(), tensor.bytes_mut());
        Ok(tensor)
    }

    /// Writes the elements from position `first` of the whole variable onward, over zeroes.
    pub(crate) fn fill(&self, dtype: DType, first: usize, zeroes: &mut [u8]) {
        match *self {
            // Pages that are never written cost no memory.
            Self::Value(ref value)
                if value.shape().is_empty() && value.bytes().iter().all(|&byte| byte == 0) => {}
            Self::Value(ref value) if value.shape().is_empty() => repeat(value.bytes(), zeroes),
            Self::Value(ref value) => {
                zeroes.copy_from_slice(&value.bytes()[first * dtype.size()..][..zeroes.len()])
            }
            Self::Uniform { low, high, seed } => {
                draw(dtype, first, zeroes, |at| low + (high - low) * unit(seed, at))
            }
            Self::Normal { mean, std, seed } => draw(dtype, first, zeroes, |at| {
                let radius = (-2.0 * libm::log(1.0 - unit(seed, 2 * at))).sqrt();
                mean + std * radius * libm::cos(std::f64::consts::TAU * unit(seed, 2 * at + 1))
            }),
        }
    }

    pub(crate) fn check(&self, dtype: DType, shape: &[usize]) -> Result<()> {
        let problem = match *self {
            Self::Value(ref value)
                if value.dtype() == dtype && (value.shape().is_empty() || value.shape() == shape) =>
            {
                return Ok(());
            }
            Self::Value(ref value) => {
                format!("{} cannot start as {}", TensorType::fixed(dtype, shape), TensorType::of(value))
            }
            _ if !dtype.is_float() => format!("a random initializer needs a float type, not {dtype}"),
            Self::Uniform { low, high, .. } if low <= high && (high - low).is_finite() => return Ok(()),
            Self::Uniform { low, high, .. } => format!("{low} to {high} is not a finite range"),
            Self::Normal { mean, std, .. } if mean.is_finite() && std.is_finite() && std >= 0.0 => {
                return Ok(());
            }
            Self::Normal { mean, std, .. } => {
                format!("no normal distribution has mean {mean} and deviation {std}")
            }
        };
        Err(TensorError::Mismatch(problem))
    }
}

/// Fills `target` with copies of `element`, doubling the filled part so that each copy is a long one.
pub(crate) fn repeat(element: &[u8], target: &mut [u8]) {
    let mut filled = element.len().min(target.len());
    target[..filled].copy_from_slice(&element[..filled]);
    while filled < target.len() {
        let more = filled.min(target.len() - filled);
        target.copy_within(..more, filled);
        filled += more;
    }
}

fn draw(dtype: DType, first: usize, target: &mut [u8], at: impl Fn(u64) -> f64) {
    let values = (first as u64..).map(at);
    match dtype {
        DType::F32 => bytemuck::cast_slice_mut::<u8, f32>(target)
            .iter_mut()
            .zip(values)
            .for_each(|(x, value)| *x = value as f32),
        _ => bytemuck::cast_slice_mut::<u8, f64>(target)
            .iter_mut()
            .zip(values)
            .for_each(|(x, value)| *x = value),
    }
}

/// Uniform in `0..1`.
fn unit(seed: u64, position: u64) -> f64 {
    let mix = |x: u64| {
        let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    };
    (mix(mix(seed).wrapping_add((position + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))) >> 11) as f64
        / (1u64 << 53) as f64
}
