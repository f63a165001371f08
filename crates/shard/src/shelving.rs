//! Moves a shard's old versions to [shelves](Shelf) on its task's disk, when steps need their memory.

use std::cmp::Reverse;
use std::ops::Range;

use stepwise_protocol::Version;
use stepwise_protocol::coverage::Probe;
use stepwise_tensor::{Result, Tensor, is_in_pool};

use super::layer::Shelf;
use super::past::Overwritten;
use super::wanted::Wanted;
use super::{Shard, Value, Volume, unreadable};

/// A pinned version that takes less memory than this is not worth a file.
const LEAST_PINNED_BYTES: usize = 256;

/// What one shard's old versions take.
#[derive(Clone, Copy, Debug, Default)]
pub struct OldBytes {
    /// What saves and reads have pinned in memory. All of it could go to disk.
    pub pinned: usize,
    /// What they have pinned there.
    pub shelved: usize,
    /// The whole values that snapshots keep in memory, each counted once.
    pub pinned_whole: usize,
    /// The whole values that writes have replaced, and that could go to disk.
    pub replaced: usize,
    /// Whether a write has lacked room for the copies that pinned versions would take of it.
    pub hinder_writes: bool,
}

/// What can go to disk, from the cheapest to the dearest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Old {
    /// The rows that a pinned version keeps. Their ids stay in memory.
    PinnedRows,
    /// All of a pinned version, which then never needs memory again.
    PinnedVersion,
    /// A whole value that an unfolded write has replaced.
    Replaced,
}

/// One thing that a shard could move to disk. The least should go first. It stands until the shard changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Candidate {
    /// What it is.
    pub kind: Old,
    /// Whether it has begun to go, whether a write waits for it, and the memory that it frees for each byte written.
    merit: Reverse<(bool, bool, usize)>,
    /// The position of its snapshot, or of its write and within that.
    place: (usize, usize),
}

impl Overwritten {
    /// What the heap gets back when it goes, and has no further use for.
    pub(super) fn heap_bytes(&self) -> usize {
        /// A write takes a value of this size from the pool, so only one that was loaded or streamed is on the heap.
        const LEAST_POOLED_BYTES: usize = 64 << 10;
        let Self::Whole(old) = self else { return 0 };
        Some(old.bytes())
            .filter(|it| it.len() >= LEAST_POOLED_BYTES && !is_in_pool(it))
            .map_or(0, <[u8]>::len)
    }
}

/// Adds about so many more bytes of a version with rows of this `width` to its shelf. True once that is complete.
fn fill(
    shelf: &mut Shelf,
    (bytes, width): (usize, usize),
    copy: impl FnOnce(&Wanted, &mut [u8]) -> Result<()>,
) -> Result<bool> {
    let start = shelf.next_row().expect("it is for all rows");
    let rows = start..shelf.rows().min(start + bytes.div_ceil(width.max(1)));
    if !rows.is_empty() {
        let mut values = vec![0; rows.len() * width];
        copy(&Wanted::Range(rows.clone()), &mut values)?;
        shelf.extend(rows.len(), &values)?;
    }
    if shelf.is_complete() { shelf.close(false) } else { shelf.flush() }?;
    Ok(shelf.is_complete())
}

impl Shard {
    /// The size of each whole value that is kept in memory for a write, with the version that the write makes.
    pub fn replaced_bytes(&self) -> impl Iterator<Item = (Version, usize)> {
        self.writes.iter().flat_map(|write| {
            write.overwritten.iter().filter_map(|overwritten| match overwritten {
                Overwritten::Whole(old) => Some((write.after, old.bytes().len())),
                _ => None,
            })
        })
    }

    /// The place and the size of each of those that would free its memory by going to disk. A step may still be reading the others.
    fn unread_replaced(&mut self) -> impl Iterator<Item = ((usize, usize), usize)> {
        // A fold changes the positions within its write.
        let writes = self.writes.iter_mut().enumerate().skip(usize::from(self.is_partly_folded));
        writes.flat_map(|(number, write)| {
            write.overwritten.iter_mut().enumerate().filter_map(move |(at, overwritten)| {
                let Overwritten::Whole(old) = overwritten else { return None };
                old.is_exclusive().then(|| ((number, at), old.bytes().len()))
            })
        })
    }

    /// What its old versions take.
    pub fn old_bytes(&mut self) -> OldBytes {
        let replaced = self.unread_replaced().map(|(_, bytes)| bytes).sum();
        let (mut sum, mut last) = (OldBytes { replaced, ..OldBytes::default() }, std::ptr::null());
        // Snapshots that share a value are neighbours.
        for whole in self.snapshots.iter().filter_map(|kept| kept.whole.as_ref()).map(Tensor::bytes) {
            sum.pinned_whole +=
                if std::mem::replace(&mut last, whole.as_ptr()) == whole.as_ptr() { 0 } else { whole.len() };
        }
        for kept in self.snapshots.iter().filter(|kept| !kept.is_optional) {
            sum.pinned += kept.memory_bytes();
            sum.shelved += kept.disk_bytes();
            sum.hinder_writes |= kept.hinders_writes;
        }
        sum
    }

    /// What shelving the rows that saves and reads have pinned could free.
    pub fn pinned_row_bytes(&self) -> usize {
        self.snapshots.iter().filter(|kept| !kept.is_optional).map(|kept| kept.chunk_bytes()).sum()
    }

    /// What it could move to disk.
    pub fn candidates(&mut self) -> Vec<Candidate> {
        let mut all = Vec::new();
        for (at, kept) in self.snapshots.iter().enumerate().filter(|(_, kept)| !kept.is_optional) {
            let mut add = |kind, merit| all.push(Candidate { kind, merit: Reverse(merit), place: (at, 0) });
            if kept.has_rows_to_shelve() {
                add(Old::PinnedRows, (false, false, kept.chunk_bytes()));
            }
            if kept.hinders_writes || kept.memory_bytes() >= LEAST_PINNED_BYTES {
                let size = kept.whole.as_ref().map_or(self.value.size(), |it| it.bytes().len());
                let gain = (kept.memory_bytes() << 16) / size.max(1);
                add(Old::PinnedVersion, (kept.shelving.is_some(), kept.hinders_writes, gain));
            }
        }
        let first = self.unread_replaced().next();
        all.extend(first.map(|(place, _)| Candidate {
            kind: Old::Replaced,
            merit: Reverse((false, false, 0)),
            place,
        }));
        all
    }

    /// Moves about so many more bytes of a candidate to disk, and charges them to the thread's account.
    pub fn shelve(&mut self, volume: &Volume, candidate: Candidate, bytes: usize) -> Result<()> {
        match candidate.kind {
            Old::PinnedRows => self.snapshots[candidate.place.0].shelve_rows(volume, &self.value, bytes),
            Old::PinnedVersion => self.shelve_version(volume, candidate.place.0, bytes),
            Old::Replaced => self.shelve_replaced(volume, candidate.place, bytes),
        }
    }

    fn shelve_version(&mut self, volume: &Volume, at: usize, bytes: usize) -> Result<()> {
        let begun = self.snapshots[at].shelving.take();
        let kept = &self.snapshots[at];
        // A sparse shard's shape differs from one version to the next.
        let packing = self.is_sparse().then(|| self.read(kept.version).ok_or_else(unreadable)).transpose()?;
        let packing = packing.map(Value::from);
        let (like, needed) = packing.as_ref().map_or((&self.value, kept.first_row), |it| (it, 0));
        let mut shelf = match begun {
            Some(begun) => begun,
            None => Box::new(Shelf::for_all(volume, like.dtype(), like.shape(), needed.min(like.rows()))?),
        };
        let is_complete = fill(&mut shelf, (bytes, like.row_bytes()), |wanted, out| match &packing {
            Some(packing) => packing.copy(wanted, out),
            None => {
                // A save may have used some of these rows up since the shelf was begun, and then nobody reads them.
                let Range { start, end } = wanted.span();
                let first = needed.clamp(start, end);
                let out = &mut out[(first - start) * like.row_bytes()..];
                let copy = || self.copy(kept.version, &Wanted::Range(first..end), out).ok_or_else(unreadable);
                (first < end).then(copy).unwrap_or(Ok(()))
            }
        })?;
        if Probe::PinnedVersionEvicted.hit_if(is_complete) {
            self.released_bytes += self.snapshots[at].replace_by(*shelf);
        } else {
            self.snapshots[at].shelving = Some(shelf);
        }
        Ok(())
    }

    fn shelve_replaced(&mut self, volume: &Volume, (number, at): (usize, usize), bytes: usize) -> Result<()> {
        let write = &mut self.writes[number];
        let Overwritten::Whole(old) = &write.overwritten[at] else { unreachable!("it is a candidate") };
        let mut shelf = match write.shelving.take().filter(|begun| begun.0 == at) {
            Some(begun) => begun.1,
            None => Shelf::for_all(volume, old.dtype(), old.shape(), 0)?,
        };
        let copy = |wanted: &Wanted, out: &mut [u8]| {
            wanted.copy(old, out);
            Ok(())
        };
        if fill(&mut shelf, (bytes, old.row_bytes()), copy)? {
            let old = std::mem::replace(&mut write.overwritten[at], Overwritten::shelved(shelf));
            self.released_bytes += old.heap_bytes();
        } else {
            write.shelving = Some(Box::new((at, shelf)));
        }
        Ok(())
    }
}
