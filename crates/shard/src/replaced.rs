//! The whole values that unfolded writes have replaced, and moving them to disk.
//!
//! One that has gone there is what a [spilled write](super::spill) leaves, so reads, undos and folds treat the two alike. A sparse
//! shard's values differ in size and cannot be put back in place, so those stay whole.

use stepwise_protocol::Version;
use stepwise_tensor::{Result, Tensor, is_in_pool};

use super::past::{Overwritten, Wanted};
use super::snapshot::Eviction;
use super::{Shard, Write};

/// A write takes a value of this size from the pool, so only one that was loaded or streamed is on the heap.
const LEAST_POOLED_BYTES: usize = 64 << 10;

impl Overwritten {
    /// What the heap gets back when it goes, and has no further use for.
    pub(super) fn heap_bytes(&self) -> usize {
        match self {
            Self::Whole(old)
                if !old.is_spilled()
                    && old.bytes().len() >= LEAST_POOLED_BYTES
                    && !is_in_pool(old.bytes()) =>
            {
                old.bytes().len()
            }
            _ => 0,
        }
    }

    /// Its whole value, if moving that to disk would free its memory. A step may still be reading it.
    fn spillable(&mut self) -> Option<&mut Tensor> {
        let Self::Whole(old) = self else { return None };
        (!old.is_spilled() && old.is_exclusive()).then_some(old)
    }
}

impl Shard {
    /// The size of each whole value that is kept in memory for a write, with the version that the write makes.
    pub fn replaced_bytes(&self) -> impl Iterator<Item = (Version, usize)> {
        self.writes.iter().flat_map(|write| {
            write.overwritten.iter().filter_map(|overwritten| match overwritten {
                Overwritten::Whole(old) if !old.is_spilled() => Some((write.after, old.bytes().len())),
                _ => None,
            })
        })
    }

    /// What the whole values take that snapshots keep in memory.
    pub fn pinned_whole_bytes(&self) -> usize {
        let wholes =
            self.snapshots.iter().filter_map(|kept| kept.whole.as_ref()).filter(|it| !it.is_spilled());
        // Snapshots that share a value are neighbours.
        let mut last = std::ptr::null();
        let distinct =
            wholes.map(Tensor::bytes).filter(|it| std::mem::replace(&mut last, it.as_ptr()) != it.as_ptr());
        distinct.map(<[u8]>::len).sum()
    }

    /// How much of what writes have replaced could go to disk.
    pub fn spillable_bytes(&mut self) -> usize {
        let all = self
            .writes
            .iter_mut()
            .skip(usize::from(self.is_partly_folded))
            .flat_map(|write| &mut write.overwritten);
        all.filter_map(Overwritten::spillable).map(|old| old.bytes().len()).sum()
    }

    /// Writes about so many more bytes of it to disk. False if none is left.
    pub fn spill_replaced_slice(&mut self, bytes: usize) -> Result<bool> {
        // A fold changes the positions within its write.
        let (first, is_sparse) = (usize::from(self.is_partly_folded), self.is_sparse());
        for Write { overwritten, spilling, .. } in self.writes.iter_mut().skip(first) {
            let mut all = overwritten.iter_mut().enumerate();
            let Some((at, old)) = all.find_map(|(at, it)| Some((at, it.spillable()?))) else { continue };
            let Eviction { mut file, rows } = match spilling.take().filter(|begun| begun.0 == at) {
                Some(begun) => begun.1,
                None => Eviction { file: Tensor::spilled(old.dtype(), old.shape())?, rows: 0 },
            };
            let (all, width) = (old.rows(), old.row_bytes());
            let end = all.min(rows + bytes.div_ceil(width.max(1)));
            Wanted::Range(rows..end).copy(old, &mut file.bytes_mut()[rows * width..end * width]);
            file.leave_memory();
            if end < all {
                *spilling = Some(Box::new((at, Eviction { file, rows: end })));
            } else {
                let spilled = if is_sparse {
                    Overwritten::Whole(file)
                } else {
                    Overwritten::Spilled { old: file, rows: all }
                };
                let old = std::mem::replace(&mut overwritten[at], spilled);
                self.released_bytes += old.heap_bytes();
            }
            return Ok(true);
        }
        Ok(false)
    }
}
