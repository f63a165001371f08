//! A layer whose rows are all in memory, packed in the order in which they were first written.
//!
//! If the whole shard has room, they are packed at the start of a tensor of its size, whose other pages are never touched. They can then be
//! *unpacked* in place, from the last row down and a slice at a time, which leaves an ordinary tensor.

use std::ops::Range;

use stepwise_protocol::coverage::Probe;
use stepwise_tensor::{DType, Result, Tensor, TensorError, copy_row, ensure, for_each_cold_row, sum};

use super::base::Base;
use super::index::Index;
use super::slots::{Chunks, Slots};

/// An overlay that has no room reserved grows by this much at a time.
const CHUNK_BYTES: usize = 4 << 20;
/// A packed shard begins to be unpacked once one row in this many has been written. Each row that is written then unpacks so many.
const UNPACKED_FROM_SHARE: usize = 4;
/// Rows that were never written are made in runs of up to this size, which stay in the cache until they are copied.
const MADE_BYTES: usize = 256 << 10;

pub(crate) struct Overlay {
    pub base: Base,
    dtype: DType,
    width: usize,
    rows: usize,
    /// Each written row's slot, plus one.
    index: Index,
    slots: Slots,
    /// How many slots are in use, apart from those of unpacked rows.
    used: usize,
    /// The row in each of them, if it can be unpacked.
    owners: Vec<u32>,
    /// Each row from this one on is in the slot of its own number, whatever `index` says.
    unpacked_from: usize,
    /// A write that would take it past this fails.
    pub allowed_bytes: usize,
}

impl Overlay {
    /// One that takes memory as it needs it.
    pub fn growing(base: Base, dtype: DType, (rows, width): (usize, usize)) -> Result<Self> {
        Self::new(base, dtype, (rows, width), Slots::Growing(Chunks::new(width.max(1), CHUNK_BYTES)))
    }

    /// One that is to become this tensor.
    pub fn within(base: Base, tensor: Tensor) -> Result<Self> {
        let (dtype, rows, width) = (tensor.dtype(), tensor.rows(), tensor.row_bytes());
        Self::new(base, dtype, (rows, width), Slots::Reserved(tensor, width))
    }

    fn new(base: Base, dtype: DType, (rows, width): (usize, usize), slots: Slots) -> Result<Self> {
        ensure!(width > 0, "its rows are empty");
        let (index, owners, allowed_bytes) = (Index::default(), Vec::new(), usize::MAX);
        Ok(Self {
            base,
            dtype,
            width,
            rows,
            index,
            slots,
            used: 0,
            owners,
            unpacked_from: rows,
            allowed_bytes,
        })
    }

    pub fn can_unpack(&self) -> bool {
        matches!(self.slots, Slots::Reserved(..))
    }

    /// Whether it can be unpacked, and that has not begun.
    pub fn is_wholly_packed(&self) -> bool {
        self.can_unpack() && self.unpacked_from == self.rows
    }

    /// How many rows it has of its own.
    pub fn stored(&self) -> usize {
        self.used + self.rows - self.unpacked_from
    }

    /// Those among these, in order.
    pub fn stored_rows(&self, rows: Range<usize>) -> impl Iterator<Item = usize> {
        let packed = self.index.entries(rows.start..rows.end.min(self.unpacked_from));
        packed.map(|(row, _)| row).chain(rows.start.max(self.unpacked_from)..rows.end)
    }

    /// What it takes, apart from its base and from any room that is reserved.
    pub fn memory_bytes(&self) -> usize {
        self.stored() * self.width + self.index.memory_bytes()
    }

    /// A row's slot plus one, or zero, given its entry in the index.
    #[inline]
    fn entry(&self, row: usize, indexed: u32) -> u32 {
        if row < self.unpacked_from { indexed } else { row as u32 + 1 }
    }

    fn entries(&self, rows: &[usize]) -> Vec<u32> {
        let mut entries = self.index.get_each(0, rows);
        if self.unpacked_from < self.rows {
            entries.iter_mut().zip(rows).for_each(|(entry, &row)| *entry = self.entry(row, *entry));
        }
        entries
    }

    #[inline]
    fn address(&self, entry: u32) -> *const u8 {
        entry
            .checked_sub(1)
            .map_or(std::ptr::from_ref(self).cast(), |slot| self.slots.row(slot as usize).as_ptr())
    }

    /// Copies rows into `out`. Gives their entries, and how many it has had to take from the base.
    pub fn gather(&self, rows: &[usize], out: &mut [u8]) -> Result<(Vec<u32>, usize)> {
        let (entries, width, mut unwritten) = (self.entries(rows), self.width, Vec::new());
        for_each_cold_row(
            &entries,
            width,
            |entry| self.address(entry),
            |at, entry| match entry.checked_sub(1) {
                Some(slot) => copy_row(&mut out[at * width..][..width], self.slots.row(slot as usize)),
                None => unwritten.push((at, rows[at])),
            },
        );
        self.base.maker().fill_each(&unwritten, width, out)?;
        Ok((entries, unwritten.len()))
    }

    /// A row's slot, and whether it has only now been given one, with arbitrary contents.
    #[inline]
    fn slot_for(&mut self, row: usize) -> (usize, bool) {
        if let Some(slot) = self.entry(row, self.index.get(row)).checked_sub(1) {
            return (slot as usize, false);
        }
        self.used += 1;
        self.index.set(row, u32::try_from(self.used).expect("writes stop long before"));
        match &mut self.slots {
            Slots::Growing(chunks) => chunks.resize(self.used),
            Slots::Reserved(..) => self.owners.push(row as u32),
        }
        (self.used - 1, true)
    }

    /// Fails if it may not have so many more rows.
    pub fn check_room(&self, new_rows: usize) -> Result<()> {
        let wanted = self.memory_bytes() + new_rows * self.width;
        if new_rows > 0 && (wanted > self.allowed_bytes || self.used + new_rows > u32::MAX as usize / 2) {
            Probe::ElasticShardWasFull.hit();
            return Err(TensorError::Invalid(format!(
                "the table has outgrown its task's memory, with {} rows in this shard. Give it more shards and \
                 tasks, or start the agents with --disk",
                self.used
            )));
        }
        Ok(())
    }

    /// Assigns or adds a `given` row for each of `rows`, and copies their `old` values out. On error no row changes.
    pub fn write(&mut self, rows: &[usize], given: &[u8], add: bool, old: &mut [u8]) -> Result<()> {
        // So many rows are still in the cache when they are changed.
        const TOGETHER_BYTES: usize = 16 << 10;
        let (width, count, used) = (self.width, TOGETHER_BYTES.div_ceil(self.width), self.used);
        for first in (0..rows.len()).step_by(count) {
            let some = &rows[first..rows.len().min(first + count)];
            let span = first * width..(first + some.len()) * width;
            let found = self.gather(some, &mut old[span.clone()]);
            let found = found.and_then(|(entries, new)| self.check_room(new).map(|()| entries));
            let entries = found.inspect_err(|_| {
                self.put(rows[..first].iter().copied().zip(old[..span.start].chunks_exact(width)).rev());
                self.free_since(used, &rows[..first]);
            })?;
            let values = old[span.clone()].chunks_exact(width).zip(given[span].chunks_exact(width));
            for ((&row, entry), (old, given)) in some.iter().zip(entries).zip(values) {
                let (slot, is_new) =
                    entry.checked_sub(1).map_or_else(|| self.slot_for(row), |it| (it as usize, false));
                let to = self.slots.row_mut(slot);
                if add && is_new {
                    copy_row(to, old);
                }
                if add { sum::add_bytes(self.dtype, to, given) } else { copy_row(to, given) }
            }
        }
        if self.can_unpack() && self.stored() > self.rows / UNPACKED_FROM_SHARE {
            // It can as well be done later.
            let _ = self.unpack(rows.len() * UNPACKED_FROM_SHARE);
        }
        Ok(())
    }

    /// Assigns rows. It never fails, so a write can always be undone.
    pub fn put<'a>(&mut self, rows: impl Iterator<Item = (usize, &'a [u8])>) {
        for (row, value) in rows {
            let (slot, _) = self.slot_for(row);
            copy_row(self.slots.row_mut(slot), value);
        }
    }

    /// Frees all but the first so many slots, if the others are for these `rows`, whose first writes have just been undone.
    pub fn free_since(&mut self, used: usize, rows: &[usize]) {
        let Slots::Growing(chunks) = &mut self.slots else { return };
        let mut new = Vec::from_iter(rows.iter().copied().filter(|&row| self.index.get(row) as usize > used));
        new.sort_unstable();
        new.dedup();
        if used + new.len() == self.used {
            new.into_iter().for_each(|row| self.index.unset(row));
            self.used = used;
            chunks.resize(used);
        }
    }

    /// Puts up to so many more rows in their own places.
    pub fn unpack(&mut self, rows: usize) -> Result<()> {
        let Self { slots: Slots::Reserved(tensor, _), index, owners, used, unpacked_from, width, .. } = self
        else {
            return Ok(());
        };
        Probe::ShardUnpacked.hit();
        let (all, width, mut maker) = (tensor.bytes_mut(), *width, self.base.maker());
        let (goal, run) = (unpacked_from.saturating_sub(rows), MADE_BYTES.div_ceil(width));
        let mut made = Vec::new();
        while *unpacked_from > goal {
            let some = goal.max(unpacked_from.saturating_sub(run))..*unpacked_from;
            made.resize(some.len() * width, 0);
            maker.fill(some.clone(), &mut made)?;
            for row in some.clone() {
                let Some(slot) = index.get(row).checked_sub(1).map(|it| it as usize) else { continue };
                copy_row(&mut made[(row - some.start) * width..][..width], &all[slot * width..][..width]);
                // The last slot fills the hole. So those in use are never more than the rows that are still packed.
                *used -= 1;
                all.copy_within(*used * width..(*used + 1) * width, slot * width);
                owners.swap_remove(slot);
                owners.get(slot).inspect(|&&moved| index.set(moved as usize, slot as u32 + 1));
            }
            assert!(*used <= some.start, "an unpacked row would overwrite a packed one");
            all[some.start * width..some.end * width].copy_from_slice(&made);
            *unpacked_from = some.start;
        }
        Ok(())
    }

    /// Whether [`Self::merge`] would give a tensor with no copy and little work.
    #[inline]
    pub fn is_settled(&mut self) -> bool {
        match (&mut self.base, &self.slots) {
            (Base::Borrowed(tensor), _) => tensor.is_exclusive(),
            (_, Slots::Reserved(..)) => self.unpacked_from == 0,
            _ => false,
        }
    }

    /// Its rows as one tensor, if it has one to put them in. A borrowed one is copied first if it is still shared.
    pub fn merge(&mut self) -> Result<Option<Tensor>> {
        self.unpack(usize::MAX)?;
        match (&mut self.base, &self.slots) {
            (Base::Borrowed(tensor), slots) => {
                tensor.make_exclusive()?;
                let held = tensor.bytes_mut();
                for (row, entry) in self.index.entries(0..self.rows) {
                    copy_row(&mut held[row * self.width..][..self.width], slots.row(entry as usize - 1));
                }
                Ok(Some(tensor.clone()))
            }
            (_, Slots::Reserved(tensor, _)) => Ok(Some(tensor.clone())),
            _ => Ok(None),
        }
    }

    /// Panics unless each slot has one row.
    pub fn assert_invariants(&self) {
        let mut slots =
            Vec::from_iter(self.index.entries(0..self.unpacked_from).map(|(row, it)| (it - 1, row)));
        slots.sort_unstable();
        assert!(slots.iter().map(|it| it.0 as usize).eq(0..self.used), "a slot has no row, or two");
        assert!(
            slots.iter().zip(&self.owners).all(|(it, &row)| it.1 == row as usize),
            "a slot has another row"
        );
    }
}
