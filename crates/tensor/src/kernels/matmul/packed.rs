//! A large product, whose factors are first copied into the order in which the tiles read them.
//!
//! A block of the right factor's columns is packed into panels, and stays in the second-level cache while all the rows pass it.
//! A tile runs the whole length of a leaf, so the output is written once, and from left to right.
#![allow(unsafe_code)]

use std::marker::PhantomData;

use super::lanes::Lanes;
use super::tile::{Ahead, Factors, Place, STEPS_A_TURN, Tile};
use super::tiles::{Matrix, transpose};
use crate::kernels::Number;
use crate::rows::prefetch_far;

/// The most bytes of the right factor that are packed at once: half the second-level cache of a processor with AVX-512. Others get
/// half of this.
const BLOCK_BYTES: usize = 512 << 10;
/// How many rows of a transposed left factor are packed at once. A whole tile's height divides it.
const STRIP_ROWS: usize = 48;
/// The height of a whole tile.
const TILE_ROWS: usize = 6;
/// How many rows ahead of its copying a matrix is fetched.
const PACKED_ROWS_AHEAD: usize = 12;
/// Threads that share a product take about this many pieces each, so that they end together.
const PIECES_A_THREAD: usize = 4;
/// They take fewer if each would have fewer multiply-adds than this.
const SMALLEST_PIECE: usize = 2 << 20;
/// The most multiply-adds in a piece. A borrowed core is given back only between two.
const LARGEST_PIECE: usize = 16 << 20;
/// The longest summed axis that is packed at once, which is a leaf of its tree.
pub(super) const MOST_DEPTH: usize = 1024;
/// Each tile's part of a packed strip has room for so many more steps, so that the parts do not compete for the same sets of the cache.
const SPARE_STEPS: usize = 8;
/// The room that a packed product needs for its copies.
pub(super) const ROOM_BYTES: usize = BLOCK_BYTES + STRIP_ROWS * (MOST_DEPTH + SPARE_STEPS) * size_of::<f64>();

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

/// One product, which is made a piece at a time: some rows of one block of columns.
pub(super) struct Product<'a, T> {
    output: *mut T,
    borrowed: PhantomData<&'a mut [T]>,
    factors: [Matrix<'a, T>; 2],
    chains: Chains,
    /// The columns of a panel.
    panel: usize,
    /// The rows and columns of a whole piece.
    piece: [usize; 2],
}

// SAFETY: pieces do not overlap in the output, and `product` requires that each is made once.
unsafe impl<T: Sync> Sync for Product<'_, T> {}

impl<'a, T: Number> Product<'a, T> {
    /// For vectors of so many `lanes`, and so many `threads`.
    pub fn new(
        output: &'a mut [T],
        factors @ [a, b]: [Matrix<'a, T>; 2],
        chains: Chains,
        lanes: usize,
        threads: usize,
    ) -> Self {
        let ([rows, depth], [_, columns]) = (a.shape(), b.shape());
        assert!(
            depth == b.shape()[0] && output.len() == rows * columns && depth.is_multiple_of(chains.length)
        );
        let (panel, bytes) = if lanes * size_of::<T>() == 64 {
            (4 * lanes, BLOCK_BYTES)
        } else {
            (2 * lanes, BLOCK_BYTES / 2)
        };
        let pieces = if threads == 1 {
            1
        } else {
            (output.len() * depth / SMALLEST_PIECE).clamp(threads, PIECES_A_THREAD * threads)
        };
        let blocks = columns.div_ceil(bytes / size_of::<T>() / depth / panel * panel);
        // Threads that share a block each pack it, so a wide product is divided by columns.
        let blocks = blocks.max(pieces.min(pieces * columns / rows));
        let width = columns.div_ceil(blocks).next_multiple_of(panel);
        let height = rows.div_ceil(pieces.div_ceil(blocks)).min(LARGEST_PIECE / (width * depth));
        let height = height.max(1).next_multiple_of(STRIP_ROWS);
        Self {
            output: output.as_mut_ptr(),
            borrowed: PhantomData,
            factors,
            chains,
            panel,
            piece: [height, width],
        }
    }

    /// The first row and column of each piece, block by block.
    pub fn pieces(&self) -> impl Iterator<Item = [usize; 2]> + use<T> {
        let ([height, width], rows) = (self.piece, self.factors[0].shape()[0]);
        let lefts = (0..self.factors[1].shape()[1]).step_by(width);
        lefts.flat_map(move |left| (0..rows).step_by(height).map(move |top| [top, left]))
    }
}

/// Some of a product's [`Product::pieces`].
pub(super) type Pieces<'a> = &'a mut dyn Iterator<Item = [usize; 2]>;

/// Writes or adds some pieces of `a × b`, densely.
///
/// # Safety
///
/// The processor must have `V`'s instruction set, and the product must be for its vectors. No other call may be given these pieces.
#[inline(always)]
pub(super) unsafe fn product<V: Lanes>(
    product: &Product<'_, V::Element>,
    pieces: Pieces<'_>,
    room: &mut [V::Element],
) {
    let Product { output, factors: [a, b], chains, piece: [height, width], .. } = *product;
    let ([rows, depth], [_, columns]) = (a.shape(), b.shape());
    let panel = if V::PLENTIFUL { 4 * V::WIDTH } else { 2 * V::WIDTH };
    assert_eq!(panel, product.panel);
    let ((panels, strip), mut packed) = (room.split_at_mut(width * depth), None);
    for [top, left] in pieces {
        let b = b.some_columns(left..columns.min(left + width));
        if packed.replace(left) != Some(left) {
            // SAFETY: the caller vouches for the instruction set.
            unsafe { pack::<V>(panels, b, panel) };
        }
        for top in (top..rows.min(top + height)).step_by(STRIP_ROWS) {
            crate::cancel::check();
            let a = a.some_rows(top..rows.min(top + STRIP_ROWS));
            // SAFETY: as above, and each row of tiles lies within the strip, the block and the output.
            unsafe {
                let ((first, a_strides), tile_stride) = if a.has_dense_rows() {
                    (a.at(0, 0), TILE_ROWS * a.at(0, 0).1[0])
                } else {
                    let tile_stride = pack_strip(strip, a.transposed());
                    ((strip.as_ptr(), [1, TILE_ROWS]), tile_stride)
                };
                let mut row = 0;
                while row < a.shape()[0] {
                    let turns = b.shape()[1].div_ceil(panel) * depth / STEPS_A_TURN;
                    let block = Block {
                        ahead: ahead_of(a, row, turns),
                        a: first.add(row / TILE_ROWS * tile_stride + row % TILE_ROWS * a_strides[0]),
                        a_strides,
                        b: panels.as_ptr(),
                        output: output.add((top + row) * columns + left),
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

/// Copies a strip of a transposed left factor, given as it is stored. Each tile's part is dense, so it stays in the first-level cache while
/// the panels pass. Returns the distance from one part to the next.
#[inline(always)]
fn pack_strip<T: Number>(strip: &mut [T], x: Matrix<'_, T>) -> usize {
    let [depth, rows] = x.shape();
    let tile_stride = (depth + SPARE_STEPS) * TILE_ROWS;
    assert!(x.has_dense_rows() && rows.div_ceil(TILE_ROWS) * tile_stride <= strip.len());
    for step in 0..depth {
        let (from, [stride, _]) = x.at(step, 0);
        for line in 0..=STRIP_ROWS * size_of::<T>() / 64 {
            prefetch_far(from.wrapping_add(PACKED_ROWS_AHEAD * stride).wrapping_byte_add(64 * line));
        }
        // SAFETY: only the row's own elements are read, and the room was checked above.
        let mut copy = |tile: usize, count: usize| unsafe {
            let to = strip.as_mut_ptr().add(tile * tile_stride + step * TILE_ROWS);
            to.copy_from_nonoverlapping(from.add(tile * TILE_ROWS), count);
        };
        if rows == STRIP_ROWS {
            (0..STRIP_ROWS / TILE_ROWS).for_each(|tile| copy(tile, TILE_ROWS));
        } else {
            (0..rows / TILE_ROWS).for_each(|tile| copy(tile, TILE_ROWS));
            if !rows.is_multiple_of(TILE_ROWS) {
                copy(rows / TILE_ROWS, rows % TILE_ROWS);
            }
        }
    }
    tile_stride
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
            first += chains.length;
            if first < depth { tile.put_aside(place) } else { tile.store(place) }
        }
    }
}
