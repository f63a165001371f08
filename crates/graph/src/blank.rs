//! Blank rows, which a sparse variable does not store.
//!
//! Every element of a blank row is -0.0. So it reads as zero, and is still told apart from a row of zeroes that someone has written.

use stepwise_tensor::DType;

use crate::Initializer;

/// The bytes of -0.0, or of the least integer.
fn element(dtype: DType) -> &'static [u8] {
    &[0, 0, 0, 0, 0, 0, 0, 0x80][8 - dtype.size()..]
}

/// Whether every one of these elements is -0.0.
#[inline]
pub fn is_blank(dtype: DType, bytes: &[u8]) -> bool {
    match dtype {
        DType::F32 => bytes.as_chunks().0.iter().all(|it| *it == (-0f32).to_le_bytes()),
        _ => bytes.chunks_exact(dtype.size()).all(|it| it == element(dtype)),
    }
}

/// Makes every one of these elements -0.0.
pub fn fill(dtype: DType, bytes: &mut [u8]) {
    crate::initializer::repeat(element(dtype), bytes);
}

impl Initializer {
    /// Whether every row starts blank.
    pub fn is_blank(&self) -> bool {
        matches!(self, Self::Value(value) if value.shape().is_empty() && is_blank(value.dtype(), value.bytes()))
    }
}
