//! One tile of a product, in registers. Every kind of product runs this loop.
//!
//! A core's other thread is usually busy, so each instruction beside the multiply-adds and their loads costs time.
#![allow(unsafe_code)]
#![allow(clippy::needless_range_loop, reason = "constant indices are what keep the sums in registers")]

use std::hint::black_box;

use super::lanes::Lanes;
use crate::kernels::Number;
use crate::rows::{claim_line, prefetch_near};

/// The steps along the summed axis in one turn of a tile's loop.
pub(super) const STEPS_A_TURN: usize = 2;

/// Addresses to prefetch while a tile is computed, so that memory and arithmetic are busy at once. They need not be valid.
#[derive(Clone, Copy)]
pub(super) struct Ahead {
    pub next: *const u8,
    pub stride: usize,
}

impl Ahead {
    /// Goes evenly through `length` elements in so many prefetches, or through as many as it can a line at a time.
    #[inline(always)]
    pub fn over<T>(start: *const T, length: usize, prefetches: usize) -> Self {
        Self { next: start.cast(), stride: (length * size_of::<T>()).div_ceil(prefetches.max(1)).min(64) }
    }
}

/// Some rows of the left factor and some columns of the right one.
#[derive(Clone, Copy)]
pub(super) struct Factors<T> {
    pub a: *const T,
    pub a_strides: [usize; 2],
    pub b: *const T,
    pub b_stride: usize,
    pub depth: usize,
    /// The lanes that may be read of a row's last vector.
    pub last_lanes: usize,
}

/// Where a tile lies in the output.
#[derive(Clone, Copy)]
pub(super) struct Place<T> {
    pub first: *mut T,
    pub stride: usize,
    /// The lanes in use in a row's last vector.
    pub last_lanes: usize,
}

impl<T: Copy> Place<T> {
    #[inline(always)]
    pub fn below(self, rows: usize) -> Self {
        Self { first: self.first.wrapping_add(rows * self.stride), ..self }
    }
}

/// `ROWS` by `VECTORS` sums.
///
/// # Safety
///
/// Every method needs the processor to have `V`'s instruction set, and any factors or place to be valid for a tile of this size.
#[derive(Clone, Copy)]
pub(super) struct Tile<V, const ROWS: usize, const VECTORS: usize>([[V; VECTORS]; ROWS]);

/// Runs `$body` for each sum of a tile, with its address and its lanes. Whole vectors have code of their own, with no masks.
macro_rules! at_each {
    ($place:ident, |$row:ident, $vector:ident, $at:ident, $lanes:ident| $body:expr) => {
        if $place.last_lanes == V::WIDTH {
            at_each!($place, V::WIDTH, $row, $vector, $at, $lanes, $body)
        } else {
            at_each!($place, $place.last_lanes, $row, $vector, $at, $lanes, $body)
        }
    };
    ($place:ident, $last_lanes:expr, $row:ident, $vector:ident, $at:ident, $lanes:ident, $body:expr) => {
        for $row in 0..ROWS {
            for $vector in 0..VECTORS {
                let $at = $place.first.add($row * $place.stride + $vector * V::WIDTH);
                let $lanes = if $vector + 1 == VECTORS { $last_lanes } else { V::WIDTH };
                $body;
            }
        }
    };
}

impl<V: Lanes, const ROWS: usize, const VECTORS: usize> Tile<V, ROWS, VECTORS> {
    #[inline(always)]
    pub unsafe fn zero() -> Self {
        // SAFETY: as the caller promises.
        Self([[unsafe { V::splat(V::Element::ZERO) }; VECTORS]; ROWS])
    }

    #[inline(always)]
    pub unsafe fn load(&mut self, place: Place<V::Element>) {
        // SAFETY: as the caller promises.
        unsafe { at_each!(place, |row, vector, at, lanes| self.0[row][vector] = V::load(at, lanes)) }
    }

    /// Adds what the place holds.
    #[inline(always)]
    pub unsafe fn add_stored(&mut self, place: Place<V::Element>) {
        let sums = &mut self.0;
        // SAFETY: as the caller promises.
        unsafe {
            at_each!(place, |row, vector, at, lanes| sums[row][vector] =
                V::load(at, lanes).plus(sums[row][vector]))
        }
    }

    /// Starts to claim the lines that [`Self::store`] will write.
    #[inline(always)]
    pub fn claim(place: Place<V::Element>) {
        for row in 0..ROWS {
            for line in 0..(VECTORS * size_of::<V>()).div_ceil(64) {
                claim_line(place.first.wrapping_add(row * place.stride).wrapping_byte_add(64 * line));
            }
        }
    }

    /// For sums that will be added to others, and then stored again.
    #[inline(always)]
    pub unsafe fn put_aside(&self, place: Place<V::Element>) {
        // SAFETY: as the caller promises.
        unsafe { at_each!(place, |row, vector, at, lanes| self.0[row][vector].store_bits(at, lanes)) }
    }

    /// Makes NaNs canonical too. Whatever is added to a NaN gives a NaN, so one test finds whether there may be any.
    #[inline(always)]
    pub unsafe fn store(&self, place: Place<V::Element>) {
        // SAFETY: as the caller promises.
        unsafe {
            self.put_aside(place);
            let mut totals = self.0[0];
            for row in 1..ROWS {
                for vector in 0..VECTORS {
                    totals[vector] = totals[vector].plus(self.0[row][vector]);
                }
            }
            for vector in 1..VECTORS {
                totals[0] = totals[0].plus(totals[vector]);
            }
            if totals[0].has_nan() {
                let columns = (VECTORS - 1) * V::WIDTH + place.last_lanes;
                make_canonical(place.first, place.stride, ROWS, columns);
            }
        }
    }

    /// Goes on with each sum's chain of multiply-adds, and makes so many `prefetches` in each turn. That must be a constant.
    #[inline(always)]
    pub unsafe fn multiply_add(
        &mut self,
        factors: Factors<V::Element>,
        ahead: &mut Ahead,
        prefetches: usize,
    ) {
        let Factors { a, a_strides: [a_row, a_step], mut b, b_stride, depth, last_lanes } = factors;
        // With the larger tiles of AVX-512, the compiler would spill.
        let turns_at_once = if V::PLENTIFUL { 1 } else { 2 };
        let at_once = turns_at_once * STEPS_A_TURN;
        let unrolled = if last_lanes == V::WIDTH { depth / at_once * at_once } else { 0 };
        let mut step = 0;
        macro_rules! run_unrolled {
            (|$row:ident, $step:ident| $element:expr) => {
                while step != unrolled {
                    for _ in 0..prefetches * turns_at_once {
                        prefetch_near(ahead.next);
                        ahead.next = ahead.next.wrapping_add(ahead.stride);
                    }
                    for next in 0..at_once {
                        let $step = step + next;
                        self.take_step(|$row| $element, b, V::WIDTH);
                        b = b.wrapping_add(b_stride);
                    }
                    step += at_once;
                }
            };
        }
        // SAFETY: every access is to a row, step and lane inside the extent that the caller vouches for.
        unsafe {
            if a_step == 1 && a_row != 1 {
                // Hidden from the compiler, which would otherwise work each row out from the one before, in every step.
                let rows: [_; ROWS] = black_box(std::array::from_fn(|row| a.add(row * a_row)));
                run_unrolled!(|row, step| *rows[row].add(step));
            } else if a_row == 1 {
                run_unrolled!(|row, step| *a.add(step * a_step + row));
            }
            for step in step..depth {
                self.take_step(|row| *a.add(step * a_step + row * a_row), b, last_lanes);
                b = b.wrapping_add(b_stride);
            }
        }
    }

    /// Adds the outer product of the column `a` and the row at `b`.
    #[inline(always)]
    unsafe fn take_step(&mut self, a: impl Fn(usize) -> V::Element, b: *const V::Element, last_lanes: usize) {
        // SAFETY: as the caller promises.
        unsafe {
            let mut right = [V::splat(V::Element::ZERO); VECTORS];
            for vector in 0..VECTORS {
                let lanes = if vector + 1 == VECTORS { last_lanes } else { V::WIDTH };
                right[vector] = V::load(b.add(vector * V::WIDTH), lanes);
            }
            for row in 0..ROWS {
                let left = V::splat(a(row));
                for vector in 0..VECTORS {
                    self.0[row][vector] = left.times_plus(right[vector], self.0[row][vector]);
                }
            }
        }
    }
}

/// # Safety
///
/// `first` must be valid for so many rows and columns.
#[cold]
#[inline(never)]
unsafe fn make_canonical<T: Number>(first: *mut T, stride: usize, rows: usize, columns: usize) {
    for row in 0..rows {
        // SAFETY: as the caller promises.
        let row = unsafe { std::slice::from_raw_parts_mut(first.add(row * stride), columns) };
        row.iter_mut().for_each(|sum| *sum = sum.canonical());
    }
}
