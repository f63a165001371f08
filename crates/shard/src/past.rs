//! What writes overwrote, and rebuilding older versions from it. Rows here count from the shard's first.

use std::ops::Range;
use std::sync::Arc;

use stepwise_tensor::{DType, Result, Tensor};

use super::bitmap::Bitmap;
use super::layer::Shelf;
use super::wanted::{Wanted, copy_row};

/// What one update replaced.
pub(super) enum Overwritten {
    Whole(Tensor),
    /// A row that is listed twice has its value from before the update the first time.
    Rows {
        rows: Vec<usize>,
        bytes: Bytes,
        /// How many rows an elastic shard in memory stored before it, so that an undo can free the rest.
        stored: Option<usize>,
    },
    /// The update has changed no row that the shelf lacks. Those before `undone` have been put back.
    Shelved {
        shelf: Arc<Shelf>,
        undone: usize,
    },
}

/// The start of a tensor's memory, which need not be cleared first and is on huge pages.
pub(super) struct Bytes {
    pub room: Tensor,
    pub length: usize,
}

impl std::ops::Deref for Bytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.room.bytes()[..self.length]
    }
}

/// The room of folded writes, for the next ones. It is in no cache, so it would only slow any other tensor that got it.
#[derive(Default)]
pub(super) struct SpareRoom(Vec<Tensor>);

/// The sizes of the pieces of room that a shard keeps for its next writes' old rows, while steps are in flight.
const SPARE_BYTES: Range<usize> = 8 << 10..1 << 20;
/// The most pieces that it keeps.
const MOST_SPARE_PIECES: usize = 4;

impl SpareRoom {
    pub(super) fn take(&mut self, length: usize) -> Result<Tensor> {
        let fresh = |bytes| Tensor::scratch(DType::Bool, &[bytes]);
        Ok(match SPARE_BYTES.contains(&length).then(|| self.0.pop()) {
            Some(Some(room)) if (length..2 * length).contains(&room.len()) => room,
            Some(_) => fresh(length + length / 8)?,
            None => fresh(length)?,
        })
    }

    pub(super) fn keep(&mut self, folded: Overwritten) {
        if let Overwritten::Rows { bytes, .. } = folded
            && SPARE_BYTES.contains(&bytes.length)
            && self.0.len() < MOST_SPARE_PIECES
        {
            self.0.push(bytes.room);
        }
    }

    pub(super) fn clear(&mut self) {
        self.0.clear();
    }
}

impl Overwritten {
    pub(super) fn shelved(shelf: Shelf) -> Self {
        Self::Shelved { shelf: Arc::new(shelf), undone: 0 }
    }

    pub(super) fn shelf(&self) -> Option<&Shelf> {
        if let Self::Shelved { shelf, .. } = self { Some(shelf) } else { None }
    }

    pub(super) fn listed_rows(&self) -> usize {
        if let Self::Rows { rows, .. } = self { rows.len() } else { 0 }
    }

    /// The work of undoing or folding it, in bytes to be moved. Each row also costs a miss in the cache.
    pub(super) fn cost(&self) -> usize {
        const MISS_BYTES: usize = 32;
        if let Self::Rows { rows, bytes, .. } = self { bytes.len() + rows.len() * MISS_BYTES } else { 0 }
    }

    /// Undoes it in `out`, which holds only the `wanted` rows.
    pub(super) fn put_back_in(&self, wanted: &Wanted, out: &mut [u8], width: usize) {
        match self {
            Self::Whole(old) => wanted.copy(old, out),
            Self::Shelved { shelf, .. } => shelf.put_back_in(wanted, out),
            Self::Rows { rows, bytes, .. } => {
                let span = wanted.span();
                // One comparison, which nearly always fails, in place of two that are hard to predict.
                let is_near = |row: usize| row.wrapping_sub(span.start) < span.len();
                for (from, &row) in rows.iter().enumerate().rev().filter(|(_, row)| is_near(**row)) {
                    wanted.position(row).inspect(|&to| copy_row(out, to, bytes, from, width));
                }
            }
        }
    }

    pub(super) fn mark(&self, changed: &mut Bitmap) {
        match self {
            Self::Whole(_) => changed.set_all(),
            Self::Shelved { shelf, .. } => shelf.mark(changed),
            Self::Rows { rows, .. } => changed.set_each(rows),
        }
    }
}
