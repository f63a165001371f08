//! Room for rows of one size, which grows and shrinks without moving any.

use memmap2::{Advice, MmapMut};
use stepwise_tensor::Tensor;

/// A chunk of at least this size may have huge pages, unless it is the first.
const HUGE_BYTES: usize = 2 << 20;

/// Rows by number. Memory is taken when it is first written, and is no tensor's, so no account can refuse it.
pub(super) struct Chunks {
    chunks: Vec<MmapMut>,
    width: usize,
    /// A chunk holds two to this power of rows.
    bits: u32,
}

impl Chunks {
    pub fn new(width: usize, chunk_bytes: usize) -> Self {
        Self { chunks: Vec::new(), width, bits: (chunk_bytes / width).max(1).ilog2() }
    }

    /// Has room for so many rows, and gives back any chunks beyond them.
    #[inline]
    pub fn resize(&mut self, rows: usize) {
        let (count, bytes) = (rows.div_ceil(1 << self.bits), self.width << self.bits);
        self.chunks.truncate(count);
        while self.chunks.len() < count {
            let chunk = MmapMut::map_anon(bytes).expect("the process is out of memory");
            if bytes >= HUGE_BYTES && !self.chunks.is_empty() {
                // Only a hint: a kernel without huge pages gives small ones.
                let _ = chunk.advise(Advice::HugePage);
            }
            self.chunks.push(chunk);
        }
    }

    #[inline]
    pub fn row(&self, slot: usize) -> &[u8] {
        &self.chunks[slot >> self.bits][(slot & ((1 << self.bits) - 1)) * self.width..][..self.width]
    }

    #[inline]
    pub fn row_mut(&mut self, slot: usize) -> &mut [u8] {
        &mut self.chunks[slot >> self.bits][(slot & ((1 << self.bits) - 1)) * self.width..][..self.width]
    }
}

/// Where an overlay's rows are.
pub(super) enum Slots {
    Growing(Chunks),
    /// A tensor with room for all the shard's rows, of this many bytes each.
    Reserved(Tensor, usize),
}

impl Slots {
    #[inline]
    pub fn row(&self, slot: usize) -> &[u8] {
        match self {
            Self::Growing(chunks) => chunks.row(slot),
            Self::Reserved(tensor, width) => &tensor.bytes()[slot * width..][..*width],
        }
    }

    #[inline]
    pub fn row_mut(&mut self, slot: usize) -> &mut [u8] {
        match self {
            Self::Growing(chunks) => chunks.row_mut(slot),
            Self::Reserved(tensor, width) => &mut tensor.bytes_mut()[slot * *width..][..*width],
        }
    }
}
