//! A large product, whose factors are first copied into the order in which the tiles read them.
//!
//! A block of the right factor's columns is packed into panels, and stays in the second-level cache while all the rows pass it.
//! A tile runs the whole length of a leaf, so the output is written once, and from left to right.
#![allow(unsafe_code)]

use super::lanes::Lanes;
use super::tile::{Ahead, Factors, Place, STEPS_A_TURN, Tile};
use super::tiles::{Matrix, transpose};
use crate::kernels::Number;
use crate::rows::prefetch_far;

/// The most bytes of the right factor that are packed at once: half the second-level cache of a processor with AVX-512. Others get
/// half of this.
const BLOCK_BYTES: usize = 512 << 10;
/// How many rows of a transposed left factor are packed at once. Every tile's height divides it, and so does every vector's width.
const STRIP_ROWS: usize = 48;
/// The height of a whole tile.
const TILE_ROWS: usize = 6;
/// How many rows ahead of its copying a matrix is fetched.
const PACKED_ROWS_AHEAD: usize = 12;
/// The longest summed axis that is packed at once, which is a leaf of its tree.
pub(super) const MOST_DEPTH: usize = 1024;
/// The room that a packed product needs for its copies.
pub(super) const ROOM_BYTES: usize = BLOCK_BYTES + STRIP_ROWS * MOST_DEPTH * size_of::<f64>();

/// How the summed axis is cut into chains of multiply-adds, which are added to the output in turn.
#[derive(Clone, Copy)]
pub(super) struct Chains {
    pub length: usize,
    /// Whether the first is added too. Otherwise it replaces what the output holds.
    pub adds_first: bool,
}

/// Some rows of the left factor, and a packed block of the right one.
#[derive(Clone, Copy)]
struct Block<T> {
    a: *const T,
    a_strides: [usize; 2],
    b: *const T,
    output: *mut T,
    output_stride: usize,
    depth: usize,
    columns: usize,
    chains: Chains,
    /// What its tiles prefetch of the left factor.
    ahead: Ahead,
}

/// Writes or adds `a × b`, densely.
///
/// # Safety
///
/// The processor must have `V`'s instruction set.
#[inline(always)]
pub(super) unsafe fn product<V: Lanes>(
    output: &mut [V::Element],
    [a, b]: [Matrix<'_, V::Element>; 2],
    chains: Chains,
    room: &mut [V::Element],
) {
    let ([rows, depth], [_, columns]) = (a.shape(), b.shape());
    assert!(depth == b.shape()[0] && output.len() == rows * columns && depth.is_multiple_of(chains.length));
    let (panel, bytes) =
        if V::PLENTIFUL { (4 * V::WIDTH, BLOCK_BYTES) } else { (2 * V::WIDTH, BLOCK_BYTES / 2) };
    let most = bytes / size_of::<V::Element>() / depth / panel * panel;
    let width = columns.div_ceil(columns.div_ceil(most)).next_multiple_of(panel);
    let (panels, strip) = room.split_at_mut(width * depth);
    for left in (0..columns).step_by(width) {
        let b = b.some_columns(left..columns.min(left + width));
        // SAFETY: the caller vouches for the instruction set.
        unsafe { pack::<V>(panels, b, panel) };
        for top in (0..rows).step_by(STRIP_ROWS) {
            crate::cancel::check();
            let a = a.some_rows(top..rows.min(top + STRIP_ROWS));
            // SAFETY: as above, and each row of tiles lies within the strip, the block and the output.
            unsafe {
                let (first, a_strides) = if a.has_dense_rows() {
                    a.at(0, 0)
                } else {
                    pack::<V>(strip, a.transposed(), STRIP_ROWS);
                    (strip.as_ptr(), [1, STRIP_ROWS])
                };
                let mut row = 0;
                while row < a.shape()[0] {
                    let turns = b.shape()[1].div_ceil(panel) * depth / STEPS_A_TURN;
                    let block = Block {
                        ahead: ahead_of(a, row, turns),
                        a: first.add(row * a_strides[0]),
                        a_strides,
                        b: panels.as_ptr(),
                        output: output.as_mut_ptr().add((top + row) * columns + left),
                        output_stride: columns,
                        depth,
                        columns: b.shape()[1],
                        chains,
                    };
                    row += match a.shape()[0] - row {
                        TILE_ROWS.. => across::<V, TILE_ROWS>(block, panel),
                        4.. => across::<V, 4>(block, panel),
                        2.. => across::<V, 2>(block, panel),
                        _ => across::<V, 1>(block, panel),
                    };
                }
            }
        }
    }
}

/// What the tiles at this row of a strip prefetch in their so many `turns`.
#[inline(always)]
fn ahead_of<T: Number>(strip: Matrix<'_, T>, row: usize, turns: usize) -> Ahead {
    let (depth, share) = (strip.shape()[1], row / TILE_ROWS);
    match strip.at(row + TILE_ROWS, 0) {
        (next_rows, [stride, 1]) => {
            Ahead::over(next_rows, if stride == depth { TILE_ROWS * depth } else { 0 }, turns)
        }
        // Each row of tiles takes a share of the lines that the next strip will be packed from.
        (_, [_, stride]) => Ahead {
            next: strip
                .at(STRIP_ROWS, share % STEPS_A_TURN)
                .0
                .wrapping_byte_add(share / STEPS_A_TURN * 64)
                .cast(),
            stride: STEPS_A_TURN * stride * size_of::<T>(),
        },
    }
}

/// Copies `x` into dense panels of `width` columns, which is a whole number of vectors.
///
/// # Safety
///
/// The processor must have `V`'s instruction set.
#[inline(always)]
unsafe fn pack<V: Lanes>(panels: &mut [V::Element], x: Matrix<'_, V::Element>, width: usize) {
    let [rows, columns] = x.shape();
    let panels = &mut panels[..rows * columns.next_multiple_of(width)];
    if !x.has_dense_rows() {
        for (panel, left) in panels.chunks_exact_mut(rows * width).zip((0..).step_by(width)) {
            if left + width > columns {
                // What is left over from another product may be subnormal, and so slow.
                panel.fill(V::Element::ZERO);
            }
            // SAFETY: the caller vouches for the instruction set.
            unsafe {
                transpose::<V>(panel, width, x.transposed().some_rows(left..columns.min(left + width)))
            };
        }
        return;
    }
    let whole = columns / width * width;
    for row in 0..rows {
        let (from, [stride, _]) = x.at(row, 0);
        // SAFETY: only the row's own elements are read, and whole vectors fit in the last panel.
        unsafe {
            let to = panels.as_mut_ptr().add(row * width);
            for left in (0..whole).step_by(width) {
                for at in (0..width).step_by(V::WIDTH) {
                    prefetch_far(from.wrapping_add(PACKED_ROWS_AHEAD * stride + left + at));
                    V::load(from.add(left + at), V::WIDTH).store_bits(to.add(left * rows + at), V::WIDTH);
                }
            }
            for at in (whole..columns).step_by(V::WIDTH) {
                let vector = V::load(from.add(at), V::WIDTH.min(columns - at));
                vector.store_bits(to.add(whole * rows + at - whole), V::WIDTH);
            }
        }
    }
}

/// Computes `ROWS` rows of a block, and returns `ROWS`.
///
/// # Safety
///
/// As for [`tile`], for all the block's panels.
#[inline(always)]
unsafe fn across<V: Lanes, const ROWS: usize>(block: Block<V::Element>, panel: usize) -> usize {
    let ahead = &mut { block.ahead };
    for left in (0..block.columns).step_by(panel) {
        // SAFETY: the panel is within the block.
        unsafe {
            let (b, output) = (block.b.add(left * block.depth), block.output.add(left));
            let one = Block { b, output, columns: panel.min(block.columns - left), ..block };
            match one.columns.div_ceil(V::WIDTH) {
                4 if V::PLENTIFUL => tile::<V, ROWS, 4>(one, panel, ahead),
                3 if V::PLENTIFUL => tile::<V, ROWS, 3>(one, panel, ahead),
                2 => tile::<V, ROWS, 2>(one, panel, ahead),
                _ => tile::<V, ROWS, 1>(one, panel, ahead),
            }
        }
        // The first panel has prefetched all of its share of a transposed factor.
        if block.a_strides[1] != 1 {
            ahead.stride = 0;
        }
    }
    ROWS
}

/// # Safety
///
/// The processor must have `V`'s instruction set. The block must be one panel with `VECTORS` vectors in use, and its pointers must be
/// valid for `ROWS` rows.
#[inline(always)]
unsafe fn tile<V: Lanes, const ROWS: usize, const VECTORS: usize>(
    Block { a, a_strides, b, output, output_stride, depth, columns, chains, .. }: Block<V::Element>,
    panel: usize,
    ahead: &mut Ahead,
) {
    let place =
        Place { first: output, stride: output_stride, last_lanes: columns - (VECTORS - 1) * V::WIDTH };
    Tile::<V, ROWS, VECTORS>::claim(place);
    let mut first = 0;
    while first < depth {
        // SAFETY: as the caller promises. A panel has whole vectors.
        unsafe {
            let (mut tile, a, b) =
                (Tile::<V, ROWS, VECTORS>::zero(), a.add(first * a_strides[1]), b.add(first * panel));
            let factors =
                Factors { a, a_strides, b, b_stride: panel, depth: chains.length, last_lanes: V::WIDTH };
            tile.multiply_add(factors, ahead, 1);
            if first > 0 || chains.adds_first {
                tile.add_stored(place);
            }
            tile.store(place);
        }
        first += chains.length;
    }
}
