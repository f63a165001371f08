//! Arithmetic on each element type, and the macros that pick code by type.

use std::ops::{Div, Neg, Rem};

use crate::Element;

/// Runs `$body` with `$T` as the Rust type behind a `DType`, which must be one of the given kind.
macro_rules! for_type {
    (any, $($rest:tt)*) => { for_type!([Bool u8, I32 i32, I64 i64, F32 f32, F64 f64] "no 16-bit type", $($rest)*) };
    (stored, $($rest:tt)*) => {
        for_type!([Bool u8, I32 i32, I64 i64, F32 f32, F64 f64, F16 half::f16, BF16 half::bf16] "", $($rest)*)
    };
    (numbers, $($rest:tt)*) => { for_type!([I32 i32, I64 i64, F32 f32, F64 f64] "numbers", $($rest)*) };
    (floats, $($rest:tt)*) => { for_type!([F32 f32, F64 f64] "floats", $($rest)*) };
    (integers, $($rest:tt)*) => { for_type!([I32 i32, I64 i64] "integers", $($rest)*) };
    (bits, $($rest:tt)*) => { for_type!([Bool u8, I32 i32, I64 i64] "integers or bool", $($rest)*) };
    ([$($tag:ident $type:ty),*] $kind:literal, $dtype:expr, |$T:ident| $body:expr) => {
        match $dtype {
            $($crate::DType::$tag => {
                type $T = $type;
                $body
            })*
            #[allow(unreachable_patterns)]
            other => Err($crate::mismatch!("takes {}, not {other}", $kind)),
        }
    };
}

/// Declares an enum of operations, each with the one name that serde and errors use.
macro_rules! named_enum {
    ($(#[$doc:meta])* $enum:ident { $($(#[$member_doc:meta])* $member:ident = $name:literal,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
        pub enum $enum {
            $(#[doc = concat!("`", $name, "`.")] $(#[$member_doc])* #[serde(rename = $name)] $member,)*
        }

        impl $enum {
            /// Every member.
            pub const ALL: &[Self] = &[$(Self::$member),*];

            /// The name that users know it by.
            pub const fn name(self) -> &'static str {
                match self {
                    $(Self::$member => $name,)*
                }
            }
        }
    };
}

/// What every element type can do. Integers wrap; for booleans, a sum is "or" and a product is "and".
pub trait Number: Element {
    /// The identity of `plus`.
    const ZERO: Self;
    /// The identity of `times`.
    const ONE: Self;
    /// The identity of `greater`.
    const LEAST: Self;
    /// The identity of `lesser`.
    const GREATEST: Self;

    /// The sum.
    fn plus(self, other: Self) -> Self;
    /// The difference.
    fn minus(self, other: Self) -> Self;
    /// The product.
    fn times(self, other: Self) -> Self;

    /// `self * factor + addend`, rounded once.
    #[inline(always)]
    fn times_plus(self, factor: Self, addend: Self) -> Self {
        self.times(factor).plus(addend)
    }

    /// An unsigned number of the type's width that sorts as this does. NaN is the greatest, and the zeroes are equal.
    fn sort_key(self) -> u64;

    /// The one representation of this value: a single NaN, and 1 for true.
    #[inline(always)]
    fn canonical(self) -> Self {
        self
    }

    /// Whether this is a NaN.
    #[inline(always)]
    fn is_nan(self) -> bool {
        false
    }

    /// The minimum: NaN if either is, and `self` on a tie.
    #[inline(always)]
    fn lesser(self, other: Self) -> Self {
        if (other < self) | other.is_nan() { other } else { self }
    }

    /// The maximum: NaN if either is, and `self` on a tie.
    #[inline(always)]
    fn greater(self, other: Self) -> Self {
        if (other > self) | other.is_nan() { other } else { self }
    }
}

pub(super) trait Float: Number + Div<Output = Self> + Rem<Output = Self> + Neg<Output = Self> {
    fn widen(self) -> f64;
    fn narrow(wide: f64) -> Self;
}

pub(super) trait Integer: Number + Into<i64> {
    /// The quotient rounded down, and the remainder with the divisor's sign. The divisor is not zero.
    fn floor_div_mod(self, divisor: Self) -> (Self, Self);
    /// Keeps the low bits.
    fn wrapping_from(wide: i64) -> Self;
}

macro_rules! floats {
    ($($type:ty, NaN = $nan:literal;)*) => {$(
        impl Number for $type {
            const ZERO: Self = 0.0;
            const ONE: Self = 1.0;
            const LEAST: Self = Self::NEG_INFINITY;
            const GREATEST: Self = Self::INFINITY;

            #[inline(always)]
            fn plus(self, other: Self) -> Self { self + other }
            #[inline(always)]
            fn minus(self, other: Self) -> Self { self - other }
            #[inline(always)]
            fn times(self, other: Self) -> Self { self * other }
            #[inline(always)]
            fn times_plus(self, factor: Self, addend: Self) -> Self { self.mul_add(factor, addend) }
            #[inline(always)]
            fn is_nan(self) -> bool { <$type>::is_nan(self) }

            #[inline(always)]
            fn sort_key(self) -> u64 {
                let (bits, sign) = ((self + 0.0).canonical().to_bits(), (-0.0 as Self).to_bits());
                (if bits & sign == 0 { bits | sign } else { !bits }).into()
            }

            /// Tests the bits, because an optimizer may treat one NaN as being as good as another.
            #[inline(always)]
            fn canonical(self) -> Self {
                let is_nan = self.to_bits() << 1 > Self::INFINITY.to_bits() << 1;
                Self::from_bits(if is_nan { $nan } else { self.to_bits() })
            }
        }

        impl Float for $type {
            #[inline(always)]
            fn widen(self) -> f64 { self.into() }
            #[inline(always)]
            fn narrow(wide: f64) -> Self { wide as Self }
        }
    )*};
}

floats! {
    f32, NaN = 0x7fc0_0000;
    f64, NaN = 0x7ff8_0000_0000_0000;
}

macro_rules! integers {
    ($($type:ty),*) => {$(
        impl Number for $type {
            const ZERO: Self = 0;
            const ONE: Self = 1;
            const LEAST: Self = Self::MIN;
            const GREATEST: Self = Self::MAX;

            #[inline(always)]
            fn plus(self, other: Self) -> Self { self.wrapping_add(other) }
            #[inline(always)]
            fn minus(self, other: Self) -> Self { self.wrapping_sub(other) }
            #[inline(always)]
            fn times(self, other: Self) -> Self { self.wrapping_mul(other) }
            #[inline(always)]
            fn sort_key(self) -> u64 { (self ^ Self::MIN).cast_unsigned().into() }
        }

        impl Integer for $type {
            #[inline(always)]
            fn wrapping_from(wide: i64) -> Self { wide as Self }

            #[inline(always)]
            fn floor_div_mod(self, divisor: Self) -> (Self, Self) {
                let (quotient, rest) = (self.wrapping_div(divisor), self.wrapping_rem(divisor));
                let rounded_up = Self::from((rest != 0) & ((rest ^ divisor) < 0));
                (quotient - rounded_up, rest + rounded_up * divisor)
            }
        }
    )*};
}

integers!(i32, i64);

impl Number for u8 {
    const ZERO: Self = 0;
    const ONE: Self = 1;
    const LEAST: Self = 0;
    const GREATEST: Self = Self::MAX;

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        self | other
    }

    #[inline(always)]
    fn minus(self, other: Self) -> Self {
        self.canonical() ^ other.canonical()
    }

    #[inline(always)]
    fn times(self, other: Self) -> Self {
        self.min(other)
    }

    #[inline(always)]
    fn sort_key(self) -> u64 {
        self.canonical().into()
    }

    #[inline(always)]
    fn canonical(self) -> Self {
        self.min(1)
    }
}
