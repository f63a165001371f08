//! Adding in place: the one kernel behind sums over replicas and additive updates.

use crate::DType;
pub use crate::kernels::{Number as Addend, accumulate as add};

/// Evaluates `$body` with `$T` naming the [`Addend`](crate::sum::Addend) behind a [`DType`].
#[macro_export]
macro_rules! with_addend {
    ($dtype:expr, $T:ident => $body:expr) => {
        $crate::with_addend!($dtype, $T, $body, Bool u8, I32 i32, I64 i64, F32 f32, F64 f64)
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
