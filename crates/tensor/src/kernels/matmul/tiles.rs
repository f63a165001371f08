//! One matrix product, cut into tiles that fit in registers. Operands are read where they lie: with few rows,
//! packing them first costs as much as the arithmetic.
#![allow(unsafe_code)]

use std::hint::black_box;

use super::lanes::Lanes;
use crate::Tensor;
use crate::kernels::Number;
use crate::rows::prefetch_far;

/// Steps along the summed axis between visits to the output, so that a panel stays in the first-level cache.
const DEPTH_BLOCK: usize = 96;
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
#[allow(clippy::needless_range_loop, reason = "constant indices are what keep the square in registers")]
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
            // SAFETY: only the rows and columns of the square that are inside the matrix are read and written.
            unsafe {
                let mut square = [V::splat(V::Element::ZERO); MAX_WIDTH];
                for row in 0..V::WIDTH {
                    let start = (top + row.min(rows - 1)) * x.row_stride + left;
                    square[row] = V::load(x.values.as_ptr().add(start), columns);
                }
                // Each perfect shuffle moves one bit of the position from the row to the column.
                for _ in 0..V::WIDTH.ilog2() {
                    let before = square;
                    for row in 0..V::WIDTH / 2 {
                        [square[2 * row], square[2 * row + 1]] =
                            before[row].interleave(before[row + V::WIDTH / 2]);
                    }
                }
                for column in 0..V::WIDTH {
                    if column < columns {
                        square[column]
                            .store_bits(output.as_mut_ptr().add((left + column) * stride + top), rows);
                    }
                }
            }
        }
    }
}

/// Some columns of the output, and one block of the summed axis.
#[derive(Clone, Copy)]
struct Panel<T> {
    a: *const T,
    a_row_stride: usize,
    a_column_stride: usize,
    b: *const T,
    b_row_stride: usize,
    output: *mut T,
    output_row_stride: usize,
    rows: usize,
    depth: usize,
    /// The lanes in use in a row's last vector.
    last_lanes: usize,
    /// Whether an earlier block has left its sums in the output.
    resumes: bool,
    /// How far it is from an element of `b` to its like in the next block, or zero if there is none.
    next_block: usize,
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
    // A block of the summed axis at a time, so that `b` is read once, from its start to its end.
    for step in (0..b.rows).step_by(DEPTH_BLOCK) {
        let mut column = 0;
        while column < b.columns {
            if is_long {
                crate::cancel::check();
            }
            let left = (b.columns - column).div_ceil(V::WIDTH);
            let vectors = if V::PLENTIFUL && left >= 4 { 4 } else { left.min(2) };
            let columns = (b.columns - column).min(vectors * V::WIDTH);
            let panel = Panel {
                a: a.values[step * a.column_stride..].as_ptr(),
                a_row_stride: a.row_stride,
                a_column_stride: a.column_stride,
                b: b.values[step * b.row_stride + column..].as_ptr(),
                b_row_stride: b.row_stride,
                output: output[column..].as_mut_ptr(),
                output_row_stride: b.columns,
                rows: a.rows,
                depth: DEPTH_BLOCK.min(b.rows - step),
                last_lanes: columns - (vectors - 1) * V::WIDTH,
                resumes: step > 0,
                next_block: if step + DEPTH_BLOCK < b.rows { DEPTH_BLOCK * b.row_stride } else { 0 },
            };
            // SAFETY: the panel lies within the three matrices, whose shapes were checked above.
            unsafe {
                match vectors {
                    4 if V::PLENTIFUL => sweep::<V, 6, 4>(panel),
                    2 if V::PLENTIFUL => sweep::<V, 8, 2>(panel),
                    2 => sweep::<V, 6, 2>(panel),
                    _ => sweep::<V, 8, 1>(panel),
                }
            }
            column += columns;
        }
    }
}

/// # Safety
///
/// As for [`tile`], for all the panel's rows.
#[inline(always)]
unsafe fn sweep<V: Lanes, const ROWS: usize, const VECTORS: usize>(panel: Panel<V::Element>) {
    let (mut row, mut covered) = (0, crate::cancel::Counter::default());
    while row < panel.rows {
        covered.add(panel.depth * ROWS * VECTORS);
        // SAFETY: each tile is no taller than the rows that are left.
        row += unsafe {
            match panel.rows - row {
                left if left >= ROWS => tile::<V, ROWS, VECTORS>(panel, row),
                4.. => tile::<V, 4, VECTORS>(panel, row),
                _ => tile::<V, 1, VECTORS>(panel, row),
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
#[allow(clippy::needless_range_loop, reason = "constant indices are what keep the sums in registers")]
unsafe fn tile<V: Lanes, const ROWS: usize, const VECTORS: usize>(
    panel: Panel<V::Element>,
    first: usize,
) -> usize {
    let lanes = |vector: usize| if vector + 1 == VECTORS { panel.last_lanes } else { V::WIDTH };
    let offset = |row: usize, vector: usize| (first + row) * panel.output_row_stride + vector * V::WIDTH;
    // SAFETY: every access is to a row, step and lane inside the extent that the caller vouches for.
    unsafe {
        let mut sums = [[V::splat(V::Element::ZERO); VECTORS]; ROWS];
        if panel.resumes {
            for row in 0..ROWS {
                for vector in 0..VECTORS {
                    sums[row][vector] = V::load(panel.output.add(offset(row, vector)), lanes(vector));
                }
            }
        }
        // Hidden from the compiler, which would otherwise work each row out from the one before, in every step.
        let rows: [_; ROWS] =
            black_box(std::array::from_fn(|row| panel.a.add((first + row) * panel.a_row_stride)));
        // Weights come from another core. Each tile fetches some of the next block while this one is in use.
        let ahead = DEPTH_BLOCK * panel.b_row_stride + first / ROWS % 2 * 2 * V::WIDTH;
        macro_rules! take_step {
            ($step:expr, $a_stride:expr, $last_lanes:expr) => {
                let b = panel.b.add($step * panel.b_row_stride);
                if VECTORS == 4 {
                    prefetch_far(b.wrapping_add(ahead));
                    prefetch_far(b.wrapping_add(ahead + V::WIDTH));
                } else if VECTORS == 2 && !V::PLENTIFUL {
                    prefetch_far(b.wrapping_add(panel.next_block));
                }
                multiply_add(&mut sums, |row| *rows[row].add($step * $a_stride), b, $last_lanes);
            };
        }
        let mut step = 0;
        // The usual case has a loop of its own, with no masks, and unrolled if a step is only a few instructions.
        if panel.last_lanes == V::WIDTH && panel.a_column_stride == 1 {
            let together = if VECTORS == 1 { 4 } else { 1 };
            while step + together <= panel.depth {
                for next in 0..together {
                    take_step!(step + next, 1, V::WIDTH);
                }
                step += together;
            }
        }
        for step in step..panel.depth {
            take_step!(step, panel.a_column_stride, panel.last_lanes);
        }
        for row in 0..ROWS {
            for vector in 0..VECTORS {
                sums[row][vector].store(panel.output.add(offset(row, vector)), lanes(vector));
            }
        }
    }
    ROWS
}

/// Adds to `sums` the outer product of the column `a` and the row at `b`.
///
/// # Safety
///
/// The processor must have `V`'s instruction set, and `b` must be valid for all but the last vector's spare lanes.
#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "constant indices are what keep the sums in registers")]
pub(super) unsafe fn multiply_add<V: Lanes, const ROWS: usize, const VECTORS: usize>(
    sums: &mut [[V; VECTORS]; ROWS],
    a: impl Fn(usize) -> V::Element,
    b: *const V::Element,
    last_lanes: usize,
) {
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
                sums[row][vector] = left.times_plus(right[vector], sums[row][vector]);
            }
        }
    }
}
