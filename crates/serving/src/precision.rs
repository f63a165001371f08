//! Rounding to 16 bits.

use std::str::FromStr;

use half::slice::HalfFloatSliceExt;
use half::{bf16, f16};
use stepwise_tensor::DType;

use crate::index::Type;

/// How many values are rounded at a time, by way of buffers on the stack.
const BATCH: usize = 1024;

/// What an export makes of float32 variables. Those of other types stay as they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Precision {
    /// They stay too.
    #[default]
    Float32,
    /// Rounded to the nearest, and ties to even.
    Bfloat16,
    /// Likewise. A value that would become infinite is refused.
    Float16,
}

impl FromStr for Precision {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "float32" => Ok(Self::Float32),
            "bfloat16" => Ok(Self::Bfloat16),
            "float16" => Ok(Self::Float16),
            _ => Err(format!("the type must be float32, bfloat16 or float16, not '{text}'")),
        }
    }
}

impl Precision {
    pub(crate) fn type_of(self, dtype: DType) -> Type {
        match (dtype, self) {
            (DType::F32, Self::Float32) => Type::Float32,
            (DType::F32, Self::Bfloat16) => Type::Bfloat16,
            (DType::F32, Self::Float16) => Type::Float16,
            (DType::F64, _) => Type::Float64,
            (DType::F16, _) => Type::Float16,
            (DType::BF16, _) => Type::Bfloat16,
            (DType::I32, _) => Type::Int32,
            (DType::I64, _) => Type::Int64,
            (DType::Bool, _) => Type::Bool,
        }
    }

    /// Rounds the values that `bytes` has from `start` on, in place. Gives one that has become infinite, if any has.
    pub(crate) fn round(self, dtype: DType, bytes: &mut Vec<u8>, start: usize) -> Option<f32> {
        if dtype != DType::F32 || self == Self::Float32 {
            return None;
        }
        let (count, mut overflow) = ((bytes.len() - start) / 4, None);
        let (mut wide, mut halves) = ([0f32; BATCH], [f16::ZERO; BATCH]);
        for first in (0..count).step_by(BATCH) {
            let length = BATCH.min(count - first);
            let wide = &mut wide[..length];
            let (source, _) = bytes[start + 4 * first..].as_chunks();
            wide.iter_mut().zip(source).for_each(|(value, bytes)| *value = f32::from_le_bytes(*bytes));
            let (target, _) = bytes[start + 2 * first..].as_chunks_mut();
            if self == Self::Bfloat16 {
                target
                    .iter_mut()
                    .zip(&*wide)
                    .for_each(|(bytes, &value)| *bytes = bf16::from_f32(value).to_le_bytes());
                continue;
            }
            halves[..length].convert_from_f32_slice(wide);
            target.iter_mut().zip(&halves[..length]).for_each(|(bytes, half)| *bytes = half.to_le_bytes());
            if halves[..length].iter().fold(false, |any, half| any | half.is_infinite()) {
                let overflows = |value: &f32| value.is_finite() && f16::from_f32(*value).is_infinite();
                overflow = overflow.or(wide.iter().copied().find(overflows));
            }
        }
        bytes.truncate(start + 2 * count);
        overflow
    }
}
