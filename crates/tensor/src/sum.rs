//! Adding in place: the one kernel behind sums over replicas and additive updates.

use crate::{DType, Element};

/// An element that can be summed.
pub trait Addend: Element {
    /// Integers wrap, and booleans take their `or`. Any NaN comes out as the same NaN, because which operand's
    /// payload survives is otherwise up to the compiler.
    fn plus(self, other: Self) -> Self;
}

macro_rules! addends {
    ($($type:ty: $plus:expr;)*) => {$(
        impl Addend for $type {
            #[inline(always)]
            fn plus(self, other: Self) -> Self {
                $plus(self, other)
            }
        }
    )*};
}
addends! {
    u8: |a, b| u8::from(a != 0 || b != 0);
    i32: i32::wrapping_add;
    i64: i64::wrapping_add;
    f32: |a: f32, b: f32| if (a + b).is_nan() { f32::NAN } else { a + b };
    f64: |a: f64, b: f64| if (a + b).is_nan() { f64::NAN } else { a + b };
}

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

/// Adds `terms` to `sums`, element by element.
#[inline]
pub fn add<T: Addend>(sums: &mut [T], terms: &[T]) {
    sums.iter_mut().zip(terms).for_each(|(sum, &term)| *sum = sum.plus(term));
}

/// [`add`], for the raw bytes of two tensors.
#[inline]
pub fn add_bytes(dtype: DType, sums: &mut [u8], terms: &[u8]) {
    with_addend!(dtype, T => add::<T>(bytemuck::cast_slice_mut(sums), bytemuck::cast_slice(terms)));
}
