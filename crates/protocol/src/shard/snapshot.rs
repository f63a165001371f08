//! A pinned version, as its difference from the oldest unfolded one.
//!
//! A save holds its pin while a good part of the shard changes, so this is built for that: a step pays one bit's
//! test for a row that is kept already, and what the save has passed can be freed a block at a time.

use std::ops::Range;

use stepwise_tensor::Tensor;

use super::changes::Bitmap;
use super::past::{Overwritten, Wanted, copy_row};
use crate::step::Watermark;
use crate::{StepId, Version};

const BLOCK_ROWS: usize = 1024;
/// Old values go in chunks of about this size, so that none is ever moved and little room is left unused.
const CHUNK_BYTES: usize = 2048;
const MOST_CHUNK_ROWS: usize = 16;

/// It keeps each row at most once, so a long save costs memory for the rows changed and not for the steps run.
pub(super) struct Snapshot {
    pub(super) version: Version,
    /// The tickets as of which the shard was at this version.
    pub(super) tickets: Range<StepId>,
    /// The rows before this one have been forgotten.
    pub(super) first_row: usize,
    pub(super) whole: Option<Tensor>,
    /// These rows lie over `whole`.
    blocks: Vec<Option<Box<Block>>>,
    layout: Layout,
}

#[derive(Clone, Copy)]
struct Layout {
    width: usize,
    /// A chunk holds two to this power of rows.
    chunk_bits: u32,
}

/// The old values of some of [`BLOCK_ROWS`] consecutive rows.
#[derive(Default)]
struct Block {
    is_kept: [u64; BLOCK_ROWS / 64],
    /// Counted from the block's first, in the order of their values.
    rows: Vec<u16>,
    chunks: Vec<Vec<u8>>,
}

impl Snapshot {
    pub(super) fn new(version: Version, next: Version, width: usize) -> Self {
        let chunk_bits = (CHUNK_BYTES / width.max(1)).clamp(1, MOST_CHUNK_ROWS).ilog2();
        let (tickets, layout) = (version.ticket..next.ticket, Layout { width, chunk_bits });
        Self { version, tickets, first_row: 0, whole: None, blocks: Vec::new(), layout }
    }

    pub(super) fn is_pinned(&self, watermark: &Watermark) -> bool {
        watermark.pins.iter().chain(&watermark.saving).any(|pin| self.tickets.contains(pin))
    }

    /// Rule: a save uses a version up only if nothing else has it pinned, or ever will.
    pub(super) fn is_only_for_saving(&self, watermark: &Watermark) -> bool {
        watermark.has_passed(self.tickets.end) && !watermark.pins.iter().any(|pin| self.tickets.contains(pin))
    }

    pub(super) fn forget_before(&mut self, row: usize) {
        let passed = self.blocks.iter_mut().take(row / BLOCK_ROWS).skip(self.first_row / BLOCK_ROWS);
        passed.for_each(|block| *block = None);
        self.first_row = self.first_row.max(row);
    }

    /// Takes what it still lacks from a write that is being folded.
    pub(super) fn keep(&mut self, overwritten: &Overwritten) {
        match overwritten {
            _ if self.whole.is_some() => {}
            Overwritten::Whole(old) => self.whole = Some(old.clone()),
            Overwritten::Rows { rows, bytes } => {
                let (first_row, layout, blocks) = (self.first_row, self.layout, &mut self.blocks);
                for (position, &row) in rows.iter().enumerate().filter(|(_, row)| **row >= first_row) {
                    if blocks.len() <= row / BLOCK_ROWS {
                        blocks.resize_with(row / BLOCK_ROWS + 1, || None);
                    }
                    let old = &bytes[position * layout.width..][..layout.width];
                    blocks[row / BLOCK_ROWS].get_or_insert_default().keep(row % BLOCK_ROWS, old, layout);
                }
            }
        }
    }

    /// A row's value, unless it is that of `whole` or of the unfolded version.
    pub(super) fn get(&self, row: usize) -> Option<&[u8]> {
        let (block, row) = (self.blocks.get(row / BLOCK_ROWS)?.as_ref()?, row % BLOCK_ROWS);
        let position = block.has(row).then(|| block.rows.iter().position(|&kept| kept as usize == row))??;
        Some(block.value(position, self.layout))
    }

    /// Turns `out`, which holds the `wanted` rows of the unfolded version, into those of this one.
    pub(super) fn put_back_in(&self, wanted: &Wanted, out: &mut [u8]) {
        if let Some(whole) = &self.whole {
            wanted.copy(whole, out);
        }
        for (row, old) in self.around(wanted.span()) {
            wanted.position(row).inspect(|&to| copy_row(out, to, old, 0, self.layout.width));
        }
    }

    pub(super) fn mark(&self, changed: &mut Bitmap) {
        match self.whole {
            Some(_) => changed.set_all(),
            None => self.around(0..usize::MAX).for_each(|(row, _)| changed.set(row)),
        }
    }

    /// The rows that are kept in the blocks that `span` touches, with their values.
    fn around(&self, span: Range<usize>) -> impl Iterator<Item = (usize, &[u8])> {
        let blocks = self.blocks.iter().enumerate().take(span.end.div_ceil(BLOCK_ROWS));
        let blocks =
            blocks.skip(span.start / BLOCK_ROWS).filter_map(|(at, block)| Some((at, block.as_ref()?)));
        blocks.flat_map(move |(at, block)| {
            let rows = block.rows.iter().map(move |&row| at * BLOCK_ROWS + row as usize);
            rows.enumerate().map(move |(position, row)| (row, block.value(position, self.layout)))
        })
    }
}

impl Block {
    fn has(&self, row: usize) -> bool {
        self.is_kept[row / 64] >> (row % 64) & 1 == 1
    }

    fn keep(&mut self, row: usize, old: &[u8], Layout { width, chunk_bits }: Layout) {
        if self.has(row) {
            return;
        }
        let chunk = self.rows.len() >> chunk_bits;
        if chunk == self.chunks.len() {
            self.chunks.push(Vec::with_capacity(width << chunk_bits));
        }
        self.chunks[chunk].extend_from_slice(old);
        self.rows.push(row as u16);
        self.is_kept[row / 64] |= 1 << (row % 64);
    }

    fn value(&self, position: usize, Layout { width, chunk_bits }: Layout) -> &[u8] {
        &self.chunks[position >> chunk_bits][(position & ((1 << chunk_bits) - 1)) * width..][..width]
    }
}
