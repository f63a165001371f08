//! A sum of thin products, a tile at a time. Each term's tile is made in registers and added there, so the only
//! memory that it writes is the answer.
#![allow(unsafe_code)]

use std::mem::MaybeUninit;

use super::lanes::Lanes;
use super::tiles::{LONG_PRODUCT, Matrix, multiply_add};
use crate::kernels::Number;
use crate::rows::prefetch_far;

/// Enough for a binary tree over 32-bit indices.
const MOST_UNJOINED: usize = 33;
/// How many rows ahead the left factors are fetched. They were written by other cores.
const ROWS_AHEAD: usize = 48;

/// One product, and how many of the latest unjoined sums are added to it.
pub(super) struct Term<'a, T> {
    pub a: Matrix<'a, T>,
    pub b: Matrix<'a, T>,
    pub joins: u32,
}

/// Whether every join finds a sum, few enough wait at once, and just one is left.
pub(super) fn leaves_one_sum(joins: &[u32]) -> bool {
    let join = |unjoined: usize, &joins: &u32| {
        Some(unjoined.checked_sub(joins as usize)? + 1).filter(|&unjoined| unjoined <= MOST_UNJOINED)
    };
    joins.iter().try_fold(0, join) == Some(1)
}

/// Some columns of the output.
#[derive(Clone, Copy)]
struct Strip<T> {
    output: *mut T,
    shape: [usize; 2],
    column: usize,
    /// The lanes in use in a row's last vector.
    last_lanes: usize,
}

/// Writes the sum, densely.
///
/// # Safety
///
/// The processor must have `V`'s instruction set.
#[inline(always)]
pub(super) unsafe fn sum<V: Lanes>(output: &mut [V::Element], terms: &[Term<'_, V::Element>]) {
    let shape @ [rows, columns] = [terms[0].a.shape()[0], terms[0].b.shape()[1]];
    assert!(output.len() == rows * columns);
    for Term { a, b, .. } in terms {
        assert!(
            [a.shape(), b.shape()] == [[rows, b.shape()[0]], [a.shape()[1], columns]] && b.has_dense_rows()
        );
    }
    let mut column = 0;
    let is_long = output.len().saturating_mul(terms.len() * terms[0].b.shape()[0]) >= LONG_PRODUCT;
    while column < columns {
        if is_long {
            crate::cancel::check();
        }
        let left = (columns - column).div_ceil(V::WIDTH);
        let vectors = if V::PLENTIFUL && left >= 4 { 4 } else { left.min(2) };
        let width = (columns - column).min(vectors * V::WIDTH);
        let strip = Strip {
            output: output.as_mut_ptr(),
            shape,
            column,
            last_lanes: width - (vectors - 1) * V::WIDTH,
        };
        // SAFETY: the strip lies within all the matrices, whose shapes were checked above.
        unsafe {
            match vectors {
                4 if V::PLENTIFUL => sweep::<V, 6, 4>(strip, terms),
                2 => sweep::<V, 6, 2>(strip, terms),
                _ => sweep::<V, 8, 1>(strip, terms),
            }
        }
        column += width;
    }
}

/// # Safety
///
/// As for [`tile`], for all the strip's rows.
#[inline(always)]
unsafe fn sweep<V: Lanes, const ROWS: usize, const VECTORS: usize>(
    strip: Strip<V::Element>,
    terms: &[Term<'_, V::Element>],
) {
    let rows = strip.shape[0];
    // SAFETY: no tile goes past the last row. The last may overlap the one before, and writes the same bits.
    unsafe {
        if rows < ROWS {
            for row in 0..rows {
                tile::<V, 1, VECTORS>(strip, row, terms);
            }
            return;
        }
        let mut covered = crate::cancel::Counter::default();
        for row in (0..rows).step_by(ROWS) {
            covered.add(terms.len() * terms[0].b.shape()[0] * ROWS * VECTORS);
            tile::<V, ROWS, VECTORS>(strip, row.min(rows - ROWS), terms);
        }
    }
}

/// # Safety
///
/// The processor must have `V`'s instruction set, and the strip must be `VECTORS` wide, have `ROWS` rows from
/// `first`, and lie within the output and every term's product.
#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "constant indices are what keep the sums in registers")]
unsafe fn tile<V: Lanes, const ROWS: usize, const VECTORS: usize>(
    strip: Strip<V::Element>,
    first: usize,
    terms: &[Term<'_, V::Element>],
) {
    let lanes = |vector: usize| if vector + 1 == VECTORS { strip.last_lanes } else { V::WIDTH };
    let (mut unjoined, mut count) = ([MaybeUninit::<[[V; VECTORS]; ROWS]>::uninit(); MOST_UNJOINED], 0usize);
    // SAFETY: every access is inside the extent that the caller vouches for, and the first `count` sums are written.
    unsafe {
        let zero = V::splat(V::Element::ZERO);
        for term in terms {
            let ((mut a, [a_row, a_step]), (mut b, [b_step, _])) =
                (term.a.at(first, 0), term.b.at(0, strip.column));
            let mut sums = [[zero; VECTORS]; ROWS];
            for _ in 0..term.b.shape()[0] {
                prefetch_far(a.wrapping_add(ROWS_AHEAD * a_row));
                multiply_add(&mut sums, |row| *a.add(row * a_row), b, strip.last_lanes);
                (a, b) = (a.wrapping_add(a_step), b.wrapping_add(b_step));
            }
            for _ in 0..term.joins {
                count = count.wrapping_sub(1);
                let earlier = unjoined[count].assume_init_ref();
                for row in 0..ROWS {
                    for vector in 0..VECTORS {
                        sums[row][vector] = earlier[row][vector].plus(sums[row][vector]);
                    }
                }
            }
            unjoined[count].write(sums);
            count += 1;
        }
        // Whatever is added to a NaN gives a NaN, so it is enough that this store makes it the canonical one.
        for (row, sums) in unjoined[0].assume_init_ref().iter().enumerate() {
            let output = strip.output.add((first + row) * strip.shape[1] + strip.column);
            for vector in 0..VECTORS {
                sums[vector].store(output.add(vector * V::WIDTH), lanes(vector));
            }
        }
    }
}
