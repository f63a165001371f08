//! One matrix product, cut into tiles that fit in registers. Operands are read where they lie: with few rows,
//! packing them first costs as much as the arithmetic.
#![allow(unsafe_code)]

use super::lanes::Lanes;
use crate::kernels::Number;
use crate::rows::prefetch_far;

/// Steps along the summed axis between visits to the output, so that a panel stays in the first-level cache.
const DEPTH_BLOCK: usize = 96;
/// The lanes in the widest vector.
const MAX_WIDTH: usize = 16;

/// A strided view. Every element that its shape names is inside `values`, which the tiles rely on.
#[derive(Clone, Copy)]
pub(super) struct Matrix<'a, T> {
    values: &'a [T],
    rows: usize,
    columns: usize,
    row_stride: usize,
    column_stride: usize,
}

impl<'a, T: Copy> Matrix<'a, T> {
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

    pub fn shape(self) -> [usize; 2] {
        [self.rows, self.columns]
    }

    pub fn has_dense_rows(self) -> bool {
        self.column_stride == 1 || self.columns == 1
    }
}

/// Writes the transpose of `x`, densely, a square of vectors at a time.
///
/// # Safety
///
/// The processor must have `V`'s instruction set.
#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "constant indices are what keep the square in registers")]
pub(super) unsafe fn transpose<V: Lanes>(output: &mut [V::Element], x: Matrix<'_, V::Element>) {
    assert!(output.len() == x.rows * x.columns && x.has_dense_rows());
    for top in (0..x.rows).step_by(V::WIDTH) {
        for left in (0..x.columns).step_by(V::WIDTH) {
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
                        square[column].store(output.as_mut_ptr().add((left + column) * x.rows + top), rows);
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
    /// Whether another block follows.
    continues: bool,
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
    let mut column = 0;
    while column < b.columns {
        let left = (b.columns - column).div_ceil(V::WIDTH);
        let vectors = if V::PLENTIFUL && left >= 4 { 4 } else { left.min(2) };
        let columns = (b.columns - column).min(vectors * V::WIDTH);
        for step in (0..b.rows).step_by(DEPTH_BLOCK) {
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
                continues: step + DEPTH_BLOCK < b.rows,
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
        }
        column += columns;
    }
}

/// # Safety
///
/// As for [`tile`], for all the panel's rows.
#[inline(always)]
unsafe fn sweep<V: Lanes, const ROWS: usize, const VECTORS: usize>(panel: Panel<V::Element>) {
    let mut row = 0;
    while row < panel.rows {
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
        let zero = V::splat(V::Element::ZERO);
        let mut sums = [[zero; VECTORS]; ROWS];
        if panel.resumes {
            for row in 0..ROWS {
                for vector in 0..VECTORS {
                    sums[row][vector] = V::load(panel.output.add(offset(row, vector)), lanes(vector));
                }
            }
        }
        for step in 0..panel.depth {
            let mut b = [zero; VECTORS];
            for vector in 0..VECTORS {
                b[vector] =
                    V::load(panel.b.add(step * panel.b_row_stride + vector * V::WIDTH), lanes(vector));
                // Weights come from another core. The next block's can arrive while this one's are in use.
                if VECTORS == 4 && panel.continues {
                    prefetch_far(
                        panel.b.wrapping_add((step + DEPTH_BLOCK) * panel.b_row_stride + vector * V::WIDTH),
                    );
                }
            }
            for row in 0..ROWS {
                let a =
                    V::splat(*panel.a.add((first + row) * panel.a_row_stride + step * panel.a_column_stride));
                for vector in 0..VECTORS {
                    sums[row][vector] = a.times_plus(b[vector], sums[row][vector]);
                }
            }
        }
        for row in 0..ROWS {
            for vector in 0..VECTORS {
                sums[row][vector].store(panel.output.add(offset(row, vector)), lanes(vector));
            }
        }
    }
    ROWS
}
