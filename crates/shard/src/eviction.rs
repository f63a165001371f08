//! Moves what saves and reads have pinned to disk, when steps need its memory.
//!
//! The cheap way is to spill a snapshot's rows, which leaves its lists and its last rows in memory. If that is not enough, the
//! snapshot is *evicted*: its whole version is written to a file, a slice at a time, and from then on it needs no memory at all.

use stepwise_protocol::coverage::Probe;
use stepwise_tensor::{Result, Tensor};

use super::past::Wanted;
use super::snapshot::{Eviction, Snapshot};
use super::{Shard, Value, unreadable};

/// A version that takes less memory than this is not worth a file.
const LEAST_EVICTED_BYTES: usize = 256;

/// What one shard's pinned versions take.
#[derive(Clone, Copy, Debug, Default)]
pub struct PinnedBytes {
    /// All of this could go to disk.
    pub in_memory: usize,
    /// This has gone there.
    pub on_disk: usize,
    /// Whether a write has lacked room for the copies that they would take of it.
    pub hinder_writes: bool,
}

impl Shard {
    fn pinned(&self) -> impl Iterator<Item = &Snapshot> {
        self.snapshots.iter().filter(|kept| !kept.is_optional)
    }

    /// What the versions that saves and reads have pinned take.
    pub fn pinned_bytes(&self) -> PinnedBytes {
        self.pinned().fold(PinnedBytes::default(), |sum, kept| PinnedBytes {
            in_memory: sum.in_memory + kept.memory_bytes(),
            on_disk: sum.on_disk + kept.disk_bytes(),
            hinder_writes: sum.hinder_writes || kept.hinders_writes,
        })
    }

    /// Moves some of the old rows that saves and reads have pinned to disk. False if it has too few for that.
    pub fn spill_pinned_rows(&mut self) -> Result<bool> {
        let fullest =
            self.snapshots.iter_mut().filter(|kept| !kept.is_optional).max_by_key(|kept| kept.bytes());
        Ok(Probe::PinnedRowsSpilled.hit_if(fullest.map_or(Ok(false), Snapshot::spill)?))
    }

    /// How much an eviction here is wanted, if there is anything to evict: whether one has begun, whether a write waits for it, and
    /// then the memory that it frees for each byte written.
    pub fn eviction_rank(&self) -> Option<(bool, bool, usize)> {
        self.next_to_evict().map(|at| self.rank(&self.snapshots[at]))
    }

    fn rank(&self, kept: &Snapshot) -> (bool, bool, usize) {
        let gain = (kept.memory_bytes() << 16)
            / kept.whole.as_ref().map_or(self.value.size(), |it| it.bytes().len()).max(1);
        (kept.eviction.is_some(), kept.hinders_writes, gain)
    }

    fn next_to_evict(&self) -> Option<usize> {
        let is_worth_it = |kept: &Snapshot| kept.hinders_writes || kept.memory_bytes() >= LEAST_EVICTED_BYTES;
        let all =
            self.snapshots.iter().enumerate().filter(|(_, kept)| !kept.is_optional && is_worth_it(kept));
        all.max_by_key(|(_, kept)| self.rank(kept)).map(|(at, _)| at)
    }

    /// Writes about so many more bytes of a pinned version to disk.
    pub fn evict_slice(&mut self, bytes: usize) -> Result<()> {
        let Some(at) = self.next_to_evict() else { return Ok(()) };
        let begun = self.snapshots[at].eviction.take();
        let kept = &self.snapshots[at];
        // A sparse shard's shape differs from one version to the next.
        let whole = kept.whole.clone().map(Value::from);
        let original = whole.as_ref().unwrap_or(&self.value);
        let Eviction { mut file, rows } = match begun {
            Some(begun) => begun,
            None => Eviction { file: Tensor::spilled(original.dtype(), original.shape())?, rows: 0 },
        };
        let (all, width) = (original.rows(), original.row_bytes());
        let start = if self.is_sparse() { rows } else { rows.max(kept.first_row).min(all) };
        let slice = start..all.min(start + bytes.div_ceil(width.max(1)));
        let out = &mut file.bytes_mut()[slice.start * width..slice.end * width];
        match self.is_sparse() {
            true => original.copy(&Wanted::Range(slice.clone()), out)?,
            false if slice.is_empty() => {}
            false => self.copy(kept.version, &Wanted::Range(slice.clone()), out).ok_or_else(unreadable)?,
        }
        file.leave_memory();
        drop(whole);
        let kept = &mut self.snapshots[at];
        if slice.end < all {
            kept.eviction = Some(Eviction { file, rows: slice.end });
        } else {
            Probe::PinnedVersionEvicted.hit();
            self.released_bytes += kept.replace_by(file);
        }
        Ok(())
    }
}
