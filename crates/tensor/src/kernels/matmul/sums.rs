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
    /// The same columns of the earliest sum that is added to it, whose rows are dense. The later ones follow, a patch apart.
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
                        let earliest = room.add(unjoined * PATCH_ROWS * PATCH_COLUMNS + column * PATCH_ROWS);
                        let first = output.add(top * columns + left + column);
                        let place = Place { first, stride: columns, last_lanes };
                        let strip = Strip { factors, place, rows, earliest, joins };
                        let is_last = index + 1 == terms.len();
                        match vectors {
                            4 if V::PLENTIFUL => sweep::<V, 4>(strip, is_last),
                            2 => sweep::<V, 2>(strip, is_last),
                            _ => sweep::<V, 1>(strip, is_last),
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
unsafe fn sweep<V: Lanes, const VECTORS: usize>(strip: Strip<V::Element>, is_last: bool) {
    let Factors { a_strides: [a_row, a_step], last_lanes, .. } = strip.factors;
    // SAFETY: no tile goes past the last row.
    unsafe {
        let whole = if a_row == 1 && last_lanes == V::WIDTH && !is_last {
            // A tile is so short that the usual case gains from code with no other.
            let factors = Factors { a_strides: [1, a_step], last_lanes: V::WIDTH, ..strip.factors };
            whole_tiles::<V, VECTORS>(Strip { factors, ..strip }, false)
        } else {
            whole_tiles::<V, VECTORS>(strip, is_last)
        };
        for row in whole..strip.rows {
            tile::<V, 1, VECTORS>(strip, row, is_last);
        }
    }
}

/// Returns how many rows they cover.
///
/// # Safety
///
/// As for [`sweep`].
#[inline(always)]
unsafe fn whole_tiles<V: Lanes, const VECTORS: usize>(strip: Strip<V::Element>, is_last: bool) -> usize {
    for index in 0..strip.rows / TILE_ROWS {
        // SAFETY: as the caller promises.
        unsafe { tile::<V, TILE_ROWS, VECTORS>(strip, index, is_last) };
    }
    strip.rows / TILE_ROWS * TILE_ROWS
}

/// Only the last term's tiles go to the output.
///
/// # Safety
///
/// The processor must have `V`'s instruction set. The strip must be `VECTORS` wide, and its pointers must be valid for `index + 1` tiles.
#[inline(always)]
unsafe fn tile<V: Lanes, const ROWS: usize, const VECTORS: usize>(
    Strip { factors, place, earliest, joins, .. }: Strip<V::Element>,
    index: usize,
    is_last: bool,
) {
    let (row, [a_row, a_step], width) = (index * ROWS, factors.a_strides, VECTORS * V::WIDTH);
    // SAFETY: as the caller promises.
    unsafe {
        let a = factors.a.add(row * a_row);
        // A tile fetches only some of the steps, and the next one takes the others.
        let next = a.wrapping_add(ROWS_AHEAD * a_row + index % STEPS_A_TURN * a_step).cast();
        let ahead = &mut Ahead { next, stride: STEPS_A_TURN * a_step * size_of::<V::Element>() };
        let mut tile = Tile::<V, ROWS, VECTORS>::zero();
        tile.multiply_add(Factors { a, ..factors }, ahead, 1);
        let waiting = |later: usize| Place {
            first: earliest.add(later * PATCH_ROWS * PATCH_COLUMNS + row * width),
            stride: width,
            last_lanes: V::WIDTH,
        };
        for later in (0..joins).rev() {
            tile.add_stored(waiting(later));
        }
        if is_last { tile.store(place.below(row)) } else { tile.put_aside(waiting(0)) }
    }
}
