//! One matrix product, cut into tiles that fit in registers. Operands are read where they lie: with few rows,
//! packing them first costs as much as the arithmetic.
#![allow(unsafe_code)]

use std::hint::black_box;

use super::lanes::Lanes;
use super::tile::{Ahead, Factors, Place, STEPS_A_TURN, Tile};
use crate::Tensor;
use crate::kernels::Number;
use crate::rows::prefetch_far;

/// Steps along the summed axis between visits to the output, so that a panel stays in the first-level cache.
const DEPTH_BLOCK: usize = 96;
/// A right factor of up to this many elements stays there whole.
const SMALL_FACTOR: usize = 4096;
/// How many rows ahead a tall left factor is fetched.
const ROWS_AHEAD: usize = 16;
/// A product of this many multiply-adds can be cancelled part of the way through.
pub(super) const LONG_PRODUCT: usize = 1 << 20;
/// The lanes in the widest vector.
const MAX_WIDTH: usize = 16;

/// A strided view. Every element that its shape names is inside `values`, which the tiles rely on.
#[derive(Clone, Copy)]
pub(in crate::kernels) struct Matrix<'a, T> {
    values: &'a [T],
    rows: usize,
    columns: usize,
    row_stride: usize,
    column_stride: usize,
}

impl<'a, T: Number> Matrix<'a, T> {
    pub fn of(tensor: &'a Tensor) -> Self {
        Self::dense(tensor.values(), tensor.shape()[0], tensor.shape()[1])
    }

    pub fn dense(values: &'a [T], rows: usize, columns: usize) -> Self {
        assert!(
            rows > 0 && columns > 0 && rows.checked_mul(columns).is_some_and(|size| size <= values.len())
        );
        Self { values, rows, columns, row_stride: columns, column_stride: 1 }
    }

    pub fn transposed(self) -> Self {
        let Self { values, rows, columns, row_stride, column_stride } = self;
        Self { values, rows: columns, columns: rows, row_stride: column_stride, column_stride: row_stride }
    }

    pub fn some_rows(self, rows: std::ops::Range<usize>) -> Self {
        assert!(rows.start < rows.end && rows.end <= self.rows);
        Self { values: &self.values[rows.start * self.row_stride..], rows: rows.len(), ..self }
    }

    pub fn some_columns(self, columns: std::ops::Range<usize>) -> Self {
        self.transposed().some_rows(columns).transposed()
    }

    pub fn shape(self) -> [usize; 2] {
        [self.rows, self.columns]
    }

    /// Where an element is, and the strides from there to the next row and the next column.
    #[inline(always)]
    pub fn at(&self, row: usize, column: usize) -> (*const T, [usize; 2]) {
        let offset = row * self.row_stride + column * self.column_stride;
        (self.values.as_ptr().wrapping_add(offset), [self.row_stride, self.column_stride])
    }

    /// The elements of its only row, if it has one and that is dense.
    pub fn as_row(self) -> Option<&'a [T]> {
        (self.rows == 1 && self.has_dense_rows()).then(|| &self.values[..self.columns])
    }

    pub fn has_dense_rows(self) -> bool {
        self.column_stride == 1 || self.columns == 1
    }
}

/// Writes the transpose of `x`, with `stride` between its rows, a square of vectors at a time.
///
/// # Safety
///
/// The processor must have `V`'s instruction set.
#[inline(always)]
pub(super) unsafe fn transpose<V: Lanes>(
    output: &mut [V::Element],
    stride: usize,
    x: Matrix<'_, V::Element>,
) {
    assert!(output.len() >= (x.columns - 1) * stride + x.rows && x.has_dense_rows());
    let mut covered = crate::cancel::Counter::default();
    for top in (0..x.rows).step_by(V::WIDTH) {
        for left in (0..x.columns).step_by(V::WIDTH) {
            covered.add(V::WIDTH * V::WIDTH);
            let (rows, columns) = (V::WIDTH.min(x.rows - top), V::WIDTH.min(x.columns - left));
            // SAFETY: these rows and columns are inside both matrices. A whole square has code of its own, with no masks.
            unsafe {
                let (from, to) = (x.at(top, left).0, output.as_mut_ptr().add(left * stride + top));
                if [rows, columns] == [V::WIDTH; 2] {
                    transpose_square::<V>((to, stride), (from, x.row_stride), V::WIDTH, V::WIDTH);
                } else {
                    transpose_square::<V>(
                        (to, stride),
                        (from, x.row_stride),
                        black_box(rows),
                        black_box(columns),
                    );
                }
            }
        }
    }
}

/// Takes each matrix as its start and the stride of its rows, and prefetches the square below.
///
/// # Safety
///
/// The processor must have `V`'s instruction set. `from` must have so many rows and columns, and `to` room for their transpose.
#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "constant indices are what keep the square in registers")]
unsafe fn transpose_square<V: Lanes>(
    (to, to_stride): (*mut V::Element, usize),
    (from, from_stride): (*const V::Element, usize),
    rows: usize,
    columns: usize,
) {
    // SAFETY: as the caller promises.
    unsafe {
        (0..V::WIDTH).for_each(|row| prefetch_far(from.wrapping_add((V::WIDTH + row) * from_stride)));
        if [rows, columns] == [V::WIDTH; 2] && V::try_transpose((to, to_stride), (from, from_stride)) {
            return;
        }
        let mut square = [V::splat(V::Element::ZERO); MAX_WIDTH];
        for row in 0..V::WIDTH {
            square[row] = V::load(from.add(row.min(rows - 1) * from_stride), columns);
        }
        // Each perfect shuffle moves one bit of the position from the row to the column.
        for _ in 0..V::WIDTH.ilog2() {
            let before = square;
            for row in 0..V::WIDTH / 2 {
                [square[2 * row], square[2 * row + 1]] = before[row].interleave(before[row + V::WIDTH / 2]);
            }
        }
        for column in 0..V::WIDTH {
            if column < columns {
                square[column].store_bits(to.add(column * to_stride), rows);
            }
        }
    }
}

/// Some columns of the output, and one block of the summed axis.
#[derive(Clone, Copy)]
struct Panel<T> {
    /// Those of its first tile.
    factors: Factors<T>,
    place: Place<T>,
    rows: usize,
    /// Whether an earlier block has left its sums in the output.
    resumes: bool,
}

/// Cuts so many columns into strips that are one tile wide. Gives each one's first column, its vectors, and the lanes of its last vector.
#[inline(always)]
pub(super) fn strips<V: Lanes>(columns: usize) -> impl Iterator<Item = (usize, usize, usize)> {
    let mut next = 0;
    std::iter::from_fn(
        #[inline(always)]
        move || {
            let (first, left) = (next, (columns - next).div_ceil(V::WIDTH));
            let vectors = if V::PLENTIFUL && left >= 4 { 4 } else { left.min(2) };
            next = columns.min(first + vectors * V::WIDTH);
            Some((first, vectors, next - first - vectors.checked_sub(1)? * V::WIDTH))
        },
    )
}

/// Writes `a × b`, densely. The rows of `b` must be dense.
///
/// # Safety
///
/// The processor must have `V`'s instruction set.
#[inline(always)]
pub(super) unsafe fn product<V: Lanes>(
    output: &mut [V::Element],
    a: Matrix<'_, V::Element>,
    b: Matrix<'_, V::Element>,
) {
    assert!(a.columns == b.rows && output.len() == a.rows * b.columns && b.has_dense_rows());
    let is_long = output.len().saturating_mul(b.rows) >= LONG_PRODUCT;
    // In each turn, a tile prefetches an address for each line of its width.
    let lines = (b.columns * size_of::<V::Element>()).div_ceil(64);
    let prefetches = |depth: usize| (a.rows / 8 + 1) * lines * depth / STEPS_A_TURN;
    // The larger factor is usually weights, from another core. What comes next of it is fetched while this much is in use.
    let is_tall = a.rows > b.columns && a.row_stride == a.columns;
    let mut ahead = Ahead::over(a.at(ROWS_AHEAD, 0).0, a.rows * a.columns, prefetches(b.rows));
    // A block of the summed axis at a time, so that a large `b` is read once, from its start to its end.
    let block = if is_tall && b.rows * b.columns <= SMALL_FACTOR { b.rows } else { DEPTH_BLOCK };
    let mut step = 0;
    while step < b.rows {
        let depth = block.min(b.rows - step);
        if !is_tall {
            let next_rows = block.min(b.rows - step - depth);
            ahead = Ahead::over(b.at(step + depth - 1, 0).0, next_rows * b.row_stride, prefetches(depth));
        }
        for (column, vectors, last_lanes) in strips::<V>(b.columns) {
            if is_long {
                crate::cancel::check();
            }
            let place = Place { first: output[column..].as_mut_ptr(), stride: b.columns, last_lanes };
            let (rows, (a, a_strides), (b, [b_stride, _])) = (a.rows, a.at(0, step), b.at(step, column));
            let factors = Factors { a, a_strides, b, b_stride, depth, last_lanes };
            let panel = Panel { factors, place, rows, resumes: step > 0 };
            // SAFETY: the panel lies within the three matrices, whose shapes were checked above.
            unsafe {
                match vectors {
                    4 if V::PLENTIFUL => sweep::<V, 6, 4>(panel, &mut ahead),
                    2 if V::PLENTIFUL => sweep::<V, 8, 2>(panel, &mut ahead),
                    2 => sweep::<V, 6, 2>(panel, &mut ahead),
                    _ => sweep::<V, 8, 1>(panel, &mut ahead),
                }
            }
        }
        step += depth;
    }
}

/// # Safety
///
/// As for [`tile`], for all the panel's rows.
#[inline(always)]
unsafe fn sweep<V: Lanes, const ROWS: usize, const VECTORS: usize>(
    panel: Panel<V::Element>,
    ahead: &mut Ahead,
) {
    let (mut row, mut covered) = (0, crate::cancel::Counter::default());
    while row < panel.rows {
        covered.add(panel.factors.depth * ROWS * VECTORS);
        // SAFETY: each tile is no taller than the rows that are left.
        row += unsafe {
            match panel.rows - row {
                left if left >= ROWS && (left, ROWS) != (8, 6) => tile::<V, ROWS, VECTORS>(panel, row, ahead),
                4.. => tile::<V, 4, VECTORS>(panel, row, ahead),
                _ => tile::<V, 1, VECTORS>(panel, row, ahead),
            }
        };
    }
}

/// Computes `ROWS` rows of a panel, and returns `ROWS`.
///
/// # Safety
///
/// The processor must have `V`'s instruction set, the panel's pointers must be valid for its extent, it must be
/// `VECTORS` wide, and it must have these rows.
#[inline(always)]
unsafe fn tile<V: Lanes, const ROWS: usize, const VECTORS: usize>(
    Panel { factors, place, resumes, .. }: Panel<V::Element>,
    first: usize,
    ahead: &mut Ahead,
) -> usize {
    // SAFETY: as the caller promises.
    unsafe {
        let place = place.below(first);
        let mut tile = Tile::<V, ROWS, VECTORS>::zero();
        if resumes {
            tile.load(place);
        }
        tile.multiply_add(
            Factors { a: factors.a.add(first * factors.a_strides[0]), ..factors },
            ahead,
            (VECTORS * size_of::<V>()).div_ceil(64),
        );
        tile.store(place);
    }
    ROWS
}
