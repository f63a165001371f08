//! A sum of thin products, a patch of the output at a time. Each term's tiles are made in registers and added there, and the
//! sums that wait stay in the first-level cache, so the only other memory that it writes is the answer.
#![allow(unsafe_code)]

use super::lanes::Lanes;
use super::tile::{Ahead, Factors, Place, STEPS_A_TURN, Tile};
use super::tiles::{Matrix, strips};

/// How many rows ahead the left factors are fetched. They were written by other cores.
const ROWS_AHEAD: usize = 56;
/// The height of a tile.
const TILE_ROWS: usize = 6;
/// The height of a patch. One term's factors for a patch stay in the first-level cache, where those of all the terms would not.
const PATCH_ROWS: usize = 48;
/// The width of a patch.
const PATCH_COLUMNS: usize = 64;

/// One product, and how many of the latest unjoined sums are added to it.
pub(super) struct Term<'a, T> {
    pub a: Matrix<'a, T>,
    pub b: Matrix<'a, T>,
    pub joins: u32,
}

/// The elements of room for the sums that wait. `None` unless every join finds a sum, and just one is left.
pub(super) fn room_for(joins: impl Iterator<Item = u32>) -> Option<usize> {
    let (mut unjoined, mut most) = (0usize, 0);
    for joins in joins {
        unjoined = unjoined.checked_sub(joins as usize)? + 1;
        most = most.max(unjoined);
    }
    (unjoined == 1).then_some(most * PATCH_ROWS * PATCH_COLUMNS)
}

/// One term's share of some columns of a patch.
#[derive(Clone, Copy)]
struct Strip<T> {
    /// Those of its first tile.
    factors: Factors<T>,
    place: Place<T>,
    rows: usize,
    /// The same columns of the earliest sum that is added to it. The later ones follow, a patch apart.
    earliest: *mut T,
    joins: usize,
}

/// Writes the sum, densely.
///
/// # Safety
///
/// The processor must have `V`'s instruction set.
#[inline(always)]
pub(super) unsafe fn sum<V: Lanes>(
    output: &mut [V::Element],
    terms: &[Term<'_, V::Element>],
    room: &mut [V::Element],
) {
    let [rows, columns] = [terms[0].a.shape()[0], terms[0].b.shape()[1]];
    assert!(
        output.len() == rows * columns && room_for(terms.iter().map(|term| term.joins)) == Some(room.len())
    );
    for Term { a, b, .. } in terms {
        assert!(
            [a.shape(), b.shape()] == [[rows, b.shape()[0]], [a.shape()[1], columns]] && b.has_dense_rows()
        );
    }
    let (output, room, mut covered) =
        (output.as_mut_ptr(), room.as_mut_ptr(), crate::cancel::Counter::default());
    for top in (0..rows).step_by(PATCH_ROWS) {
        for left in (0..columns).step_by(PATCH_COLUMNS) {
            let (rows, width, mut unjoined) =
                (PATCH_ROWS.min(rows - top), PATCH_COLUMNS.min(columns - left), 0);
            for (index, term) in terms.iter().enumerate() {
                let (joins, [depth, _]) = (term.joins as usize, term.b.shape());
                covered.add(depth * PATCH_COLUMNS);
                unjoined -= joins;
                for (column, vectors, last_lanes) in strips::<V>(width) {
                    let ((a, a_strides), (b, [b_stride, _])) =
                        (term.a.at(top, 0), term.b.at(0, left + column));
                    let factors = Factors { a, a_strides, b, b_stride, depth, last_lanes };
                    // SAFETY: the strip lies within the room and all the matrices, whose sizes were checked above.
                    unsafe {
                        let earliest = room.add(unjoined * PATCH_ROWS * PATCH_COLUMNS + column);
                        let (first, stride) = match index + 1 == terms.len() {
                            true => (output.add(top * columns + left + column), columns),
                            false => (earliest, PATCH_COLUMNS),
                        };
                        let strip = Strip {
                            factors,
                            place: Place { first, stride, last_lanes },
                            rows,
                            earliest,
                            joins,
                        };
                        match vectors {
                            4 if V::PLENTIFUL => sweep::<V, 4>(strip),
                            2 => sweep::<V, 2>(strip),
                            _ => sweep::<V, 1>(strip),
                        }
                    }
                }
                unjoined += 1;
            }
        }
    }
}

/// # Safety
///
/// As for [`tile`], for all the strip's rows.
#[inline(always)]
unsafe fn sweep<V: Lanes, const VECTORS: usize>(strip: Strip<V::Element>) {
    // SAFETY: no tile goes past the last row.
    unsafe {
        for index in 0..strip.rows / TILE_ROWS {
            tile::<V, TILE_ROWS, VECTORS>(strip, index);
        }
        for row in strip.rows / TILE_ROWS * TILE_ROWS..strip.rows {
            tile::<V, 1, VECTORS>(strip, row);
        }
    }
}

/// # Safety
///
/// The processor must have `V`'s instruction set. The strip must be `VECTORS` wide, and its pointers must be valid for `index + 1` tiles.
#[inline(always)]
unsafe fn tile<V: Lanes, const ROWS: usize, const VECTORS: usize>(
    Strip { factors, place, earliest, joins, .. }: Strip<V::Element>,
    index: usize,
) {
    let (row, [a_row, a_step]) = (index * ROWS, factors.a_strides);
    // SAFETY: as the caller promises.
    unsafe {
        let (a, place) = (factors.a.add(row * a_row), place.below(row));
        // A tile fetches only some of the steps, and the next one takes the others.
        let next = a.wrapping_add(ROWS_AHEAD * a_row + index % STEPS_A_TURN * a_step).cast();
        let ahead = &mut Ahead { next, stride: STEPS_A_TURN * a_step * size_of::<V::Element>() };
        let mut tile = Tile::<V, ROWS, VECTORS>::zero();
        tile.multiply_add(Factors { a, ..factors }, ahead, 1);
        for later in (0..joins).rev() {
            let first = earliest.add((later * PATCH_ROWS + row) * PATCH_COLUMNS);
            tile.add_stored(Place { first, stride: PATCH_COLUMNS, ..place });
        }
        tile.store(place);
    }
}
