//! The few vector instructions that a matrix product needs, for each instruction set.
#![allow(unsafe_code)]

use crate::kernels::Number;

/// A vector register.
///
/// # Safety
///
/// Every method needs the processor to have the implementation's instruction set, and those that take a
/// pointer need it to be valid for `count` elements, where `count` is from 1 to `WIDTH`.
pub(super) trait Lanes: Copy {
    type Element: Number;
    const WIDTH: usize;
    /// Whether there are 32 registers rather than 16.
    const PLENTIFUL: bool;

    unsafe fn splat(value: Self::Element) -> Self;
    /// The other lanes are zero.
    unsafe fn load(from: *const Self::Element, count: usize) -> Self;
    /// Makes NaNs canonical on the way.
    #[inline(always)]
    unsafe fn store(self, to: *mut Self::Element, count: usize) {
        // SAFETY: the caller vouches for the same.
        unsafe { self.canonical().store_bits(to, count) }
    }
    /// Changes no bit, as an operation that only moves elements must not.
    unsafe fn store_bits(self, to: *mut Self::Element, count: usize);
    fn canonical(self) -> Self;
    fn has_nan(self) -> bool;
    unsafe fn plus(self, other: Self) -> Self;
    /// Either of them, if one is a NaN.
    unsafe fn greater(self, other: Self) -> Self;
    unsafe fn times_plus(self, factor: Self, addend: Self) -> Self;
    /// The lanes of both, taken in turn.
    unsafe fn interleave(self, other: Self) -> [Self; 2];
    /// Transposes a square of vectors, if the set has a quicker way than by [`Self::interleave`]. Each pointer comes with the stride of
    /// its rows, and must be valid for the square.
    #[inline(always)]
    unsafe fn try_transpose(_to: (*mut Self::Element, usize), _from: (*const Self::Element, usize)) -> bool {
        false
    }
}

/// How many elements a matrix product works on at once, where it has no vector instructions of its own.
const PORTABLE_WIDTH: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct Portable<T>([T; PORTABLE_WIDTH]);

impl<T: Number> Lanes for Portable<T> {
    type Element = T;
    const WIDTH: usize = PORTABLE_WIDTH;
    const PLENTIFUL: bool = false;

    #[inline(always)]
    unsafe fn splat(value: T) -> Self {
        Self([value; PORTABLE_WIDTH])
    }

    #[inline(always)]
    unsafe fn load(from: *const T, count: usize) -> Self {
        // SAFETY: the caller vouches for `count` elements.
        Self(std::array::from_fn(|lane| if lane < count { unsafe { *from.add(lane) } } else { T::ZERO }))
    }

    #[inline(always)]
    unsafe fn store_bits(self, to: *mut T, count: usize) {
        for (lane, value) in self.0.into_iter().enumerate().take(count) {
            // SAFETY: the caller vouches for `count` elements.
            unsafe { *to.add(lane) = value };
        }
    }

    #[inline(always)]
    fn canonical(self) -> Self {
        Self(self.0.map(T::canonical))
    }

    #[inline(always)]
    fn has_nan(self) -> bool {
        self.0.into_iter().any(T::is_nan)
    }

    #[inline(always)]
    unsafe fn plus(self, other: Self) -> Self {
        Self(std::array::from_fn(|lane| self.0[lane].plus(other.0[lane])))
    }

    #[inline(always)]
    unsafe fn greater(self, other: Self) -> Self {
        Self(std::array::from_fn(|lane| self.0[lane].greater(other.0[lane])))
    }

    #[inline(always)]
    unsafe fn times_plus(self, factor: Self, addend: Self) -> Self {
        Self(std::array::from_fn(|lane| self.0[lane].times_plus(factor.0[lane], addend.0[lane])))
    }

    #[inline(always)]
    unsafe fn interleave(self, other: Self) -> [Self; 2] {
        let ([a, b, c, d], [e, f, g, h]) = (self.0, other.0);
        [Self([a, e, b, f]), Self([c, g, d, h])]
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{Lanes, Number};

    macro_rules! lanes {
        (
            $vector:ty = [$element:ty; $width:literal], $splat:ident, $add:ident, $max:ident, $fma:ident, $load:ident, $store:ident,
            |$pointer:ident, $count:ident, $value:ident| $load_part:expr, $store_part:expr,
            |$a:ident, $b:ident| $interleave:expr $(, $extra:item)?
        ) => {
            impl Lanes for $vector {
                type Element = $element;
                const WIDTH: usize = $width;
                const PLENTIFUL: bool = size_of::<Self>() == 64;

                #[inline(always)]
                unsafe fn splat(value: $element) -> Self {
                    // SAFETY: the caller vouches for the instruction set.
                    unsafe { $splat(value) }
                }

                #[inline(always)]
                unsafe fn load($pointer: *const $element, $count: usize) -> Self {
                    // SAFETY: the caller vouches for the set and for `count` elements; masked lanes are not read.
                    unsafe { if $count == $width { $load($pointer) } else { $load_part } }
                }

                #[inline(always)]
                fn canonical(self) -> Self {
                    let mut elements: [$element; $width] = bytemuck::cast(self);
                    for element in &mut elements {
                        *element = element.canonical();
                    }
                    bytemuck::cast(elements)
                }

                #[inline(always)]
                fn has_nan(self) -> bool {
                    let mut any = false;
                    for element in bytemuck::cast::<_, [$element; $width]>(self) {
                        any |= element.is_nan();
                    }
                    any
                }

                #[inline(always)]
                unsafe fn store_bits(self, $pointer: *mut $element, $count: usize) {
                    let $value = self;
                    // SAFETY: as for `load`.
                    unsafe { if $count == $width { $store($pointer, $value) } else { $store_part } }
                }

                #[inline(always)]
                unsafe fn plus(self, other: Self) -> Self {
                    // SAFETY: the caller vouches for the instruction set.
                    unsafe { $add(self, other) }
                }

                #[inline(always)]
                unsafe fn greater(self, other: Self) -> Self {
                    // SAFETY: the caller vouches for the instruction set.
                    unsafe { $max(self, other) }
                }

                #[inline(always)]
                unsafe fn times_plus(self, factor: Self, addend: Self) -> Self {
                    // SAFETY: the caller vouches for the instruction set.
                    unsafe { $fma(self, factor, addend) }
                }

                #[inline(always)]
                unsafe fn interleave(self, $b: Self) -> [Self; 2] {
                    let $a = self;
                    // SAFETY: the caller vouches for the instruction set.
                    unsafe { $interleave }
                }

                $($extra)?
            }
        };
    }

    /// An AVX2 mask of the first so many 32-bit words.
    #[inline(always)]
    fn first_words(count: usize) -> __m256i {
        bytemuck::cast(std::array::from_fn::<i32, 8, _>(|word| -i32::from(word < count)))
    }

    lanes!(
        __m256 = [f32; 8],
        _mm256_set1_ps,
        _mm256_add_ps,
        _mm256_max_ps,
        _mm256_fmadd_ps,
        _mm256_loadu_ps,
        _mm256_storeu_ps,
        |at, count, value| _mm256_maskload_ps(at, first_words(count)),
        _mm256_maskstore_ps(at, first_words(count), value),
        |a, b| {
            let (low, high) = (_mm256_unpacklo_ps(a, b), _mm256_unpackhi_ps(a, b));
            [_mm256_permute2f128_ps::<0x20>(low, high), _mm256_permute2f128_ps::<0x31>(low, high)]
        },
        /// Loads put the halves in place, which leaves a third of the shuffles.
        #[inline(always)]
        #[allow(
            clippy::needless_range_loop,
            reason = "constant indices are what keep the square in registers"
        )]
        unsafe fn try_transpose(
            (to, to_stride): (*mut f32, usize),
            (from, stride): (*const f32, usize),
        ) -> bool {
            for left in [0, 4] {
                // SAFETY: the caller vouches for the instruction set and for both squares.
                unsafe {
                    let mut rows = [_mm256_setzero_ps(); 4];
                    for row in 0..4 {
                        rows[row] = _mm256_loadu2_m128(
                            from.add((row + 4) * stride + left),
                            from.add(row * stride + left),
                        );
                    }
                    for _ in 0..2 {
                        let [a, b, c, d] = rows;
                        rows = [
                            _mm256_unpacklo_ps(a, c),
                            _mm256_unpackhi_ps(a, c),
                            _mm256_unpacklo_ps(b, d),
                            _mm256_unpackhi_ps(b, d),
                        ];
                    }
                    for row in 0..4 {
                        _mm256_storeu_ps(to.add((left + row) * to_stride), rows[row]);
                    }
                }
            }
            true
        }
    );
    lanes!(
        __m256d = [f64; 4],
        _mm256_set1_pd,
        _mm256_add_pd,
        _mm256_max_pd,
        _mm256_fmadd_pd,
        _mm256_loadu_pd,
        _mm256_storeu_pd,
        |at, count, value| _mm256_maskload_pd(at, first_words(2 * count)),
        _mm256_maskstore_pd(at, first_words(2 * count), value),
        |a, b| {
            let (low, high) = (_mm256_unpacklo_pd(a, b), _mm256_unpackhi_pd(a, b));
            [_mm256_permute2f128_pd::<0x20>(low, high), _mm256_permute2f128_pd::<0x31>(low, high)]
        }
    );
    lanes!(
        __m512 = [f32; 16],
        _mm512_set1_ps,
        _mm512_add_ps,
        _mm512_max_ps,
        _mm512_fmadd_ps,
        _mm512_loadu_ps,
        _mm512_storeu_ps,
        |at, count, value| _mm512_maskz_loadu_ps((1 << count) - 1, at),
        _mm512_mask_storeu_ps(at, (1 << count) - 1, value),
        |a, b| {
            let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
            let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
            [_mm512_permutex2var_ps(a, low, b), _mm512_permutex2var_ps(a, high, b)]
        }
    );
    lanes!(
        __m512d = [f64; 8],
        _mm512_set1_pd,
        _mm512_add_pd,
        _mm512_max_pd,
        _mm512_fmadd_pd,
        _mm512_loadu_pd,
        _mm512_storeu_pd,
        |at, count, value| _mm512_maskz_loadu_pd((1 << count) - 1, at),
        _mm512_mask_storeu_pd(at, (1 << count) - 1, value),
        |a, b| {
            let low = _mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11);
            let high = _mm512_add_epi64(low, _mm512_set1_epi64(4));
            [_mm512_permutex2var_pd(a, low, b), _mm512_permutex2var_pd(a, high, b)]
        }
    );
}
