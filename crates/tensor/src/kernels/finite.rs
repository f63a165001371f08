//! Finds NaNs and infinities in one pass, without making a tensor.

use super::vectorized;
use crate::DType;
use crate::cancel::stretches;

/// Whether no element is NaN or infinite. `bytes` are the elements of a tensor of type `dtype`.
pub fn all_finite(dtype: DType, bytes: &[u8]) -> bool {
    // With the sign cleared, the bits of infinity and of every NaN are greater than those of any finite number.
    // Taking the maximum has no branch, so it runs at the speed of the cache.
    macro_rules! magnitudes_below_infinity {
        ($infinity:expr, $bits:ty) => {{
            let elements: &[$bits] = bytemuck::cast_slice(bytes);
            stretches(elements.len()).all(|span| {
                let magnitudes = elements[span].iter().map(|bits| bits & (<$bits>::MAX >> 1));
                let greatest = vectorized(
                    #[inline(always)]
                    || magnitudes.fold(0, <$bits>::max),
                );
                greatest < $infinity
            })
        }};
    }
    match dtype {
        _ if bytes.is_empty() => true,
        DType::F16 => magnitudes_below_infinity!(0x7c00, u16),
        DType::F32 => magnitudes_below_infinity!(f32::INFINITY.to_bits(), u32),
        DType::F64 => magnitudes_below_infinity!(f64::INFINITY.to_bits(), u64),
        _ => true,
    }
}
