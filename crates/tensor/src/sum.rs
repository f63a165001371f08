//! Adding in place: the one kernel behind sums over replicas and additive updates.

use crate::DType;
pub use crate::kernels::{Number as Addend, accumulate as add};

/// Evaluates `$body` with `$T` naming the [`Addend`](crate::sum::Addend) behind a [`DType`].
#[macro_export]
macro_rules! with_addend {
    ($dtype:expr, $T:ident => $body:expr) => {
        $crate::with_addend!($dtype, $T, $body, Bool u8, I32 i32, I64 i64, F32 f32, F64 f64, F16 $crate::f16, BF16 $crate::bf16)
    };
    ($dtype:expr, $T:ident, $body:expr, $($tag:ident $type:ty),*) => {
        match $dtype {$(
            $crate::DType::$tag => {
                type $T = $type;
                $body
            }
        )*}
    };
}

/// [`add`], for the raw bytes of two tensors.
#[inline]
pub fn add_bytes(dtype: DType, sums: &mut [u8], terms: &[u8]) {
    with_addend!(dtype, T => add::<T>(bytemuck::cast_slice_mut(sums), bytemuck::cast_slice(terms)));
}

/// [`add`], for a short row inside a loop that is already [`vectorized`](crate::vectorized).
#[inline(always)]
pub fn add_row<T: Addend>(sums: &mut [T], terms: &[T]) {
    // In blocks, since the compiler's own main loop is longer than most rows.
    let ((blocks, rest), (term_blocks, term_rest)) = (sums.as_chunks_mut::<16>(), terms.as_chunks::<16>());
    for (sums, terms) in blocks.iter_mut().zip(term_blocks) {
        *sums = std::array::from_fn(|i| sums[i].plus(terms[i]).canonical());
    }
    rest.iter_mut().zip(term_rest).for_each(|(sum, &term)| *sum = sum.plus(term).canonical());
}
