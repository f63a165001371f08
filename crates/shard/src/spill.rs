//! Writes whose rows were spilled to disk, because they have no room in memory beside the shard.
//!
//! The old rows have no room either. So the shard's whole old value goes to disk, where an abort, a save or an earlier
//! step can still read it, and the new rows take its place in the memory that the shard already has.
//!
//! The old rows go in order, a slice at a time, and no row changes before its old value is on disk. An undo brings them back in
//! the opposite order. So between any two slices, the old version is the file's first rows and then the shard's own.

use std::collections::VecDeque;

use stepwise_protocol::Version;
use stepwise_protocol::coverage::Probe;
use stepwise_tensor::{Result, Tensor, TensorError, sum};

use super::inputs::expect;
use super::past::{Overwritten, Wanted};
use super::{Shard, Write};

/// How many rows go at a time, when nothing runs between slices.
const ROWS_AT_ONCE: usize = 1 << 16;

/// A write of rows that are on disk, part of the way through.
pub struct SpilledWrite {
    /// With none, it assigns the whole shard, and the file of new rows becomes that of the old ones.
    ids: Option<Tensor>,
    x: Tensor,
    /// Whether it adds to the whole shard instead.
    adds: bool,
    has_begun: bool,
    /// How many of `ids` have been written.
    done: usize,
}

impl SpilledWrite {
    /// Takes `x`, which is to be assigned to the rows with these `ids`, or with none to the whole shard.
    pub fn new(ids: Option<Tensor>, x: &mut Tensor) -> Self {
        Self { ids, x: std::mem::replace(x, Tensor::scalar(0u8)), adds: false, has_begun: false, done: 0 }
    }

    /// Takes `x`, which is to be added to the whole shard.
    pub fn adding(x: &mut Tensor) -> Self {
        Self { adds: true, ..Self::new(None, x) }
    }
}

impl Shard {
    /// As [`Self::stage_slice`], for the next `most` rows of a spilled write. True once the write has no more, and it then makes
    /// `version` if it `is_last` of the step's updates.
    pub fn stage_spilled_slice(
        &mut self,
        version: Version,
        write: &mut SpilledWrite,
        most: usize,
        is_last: bool,
    ) -> Result<bool> {
        self.assert_can_stage(version);
        if !write.has_begun {
            let overwritten = VecDeque::from([self.begin_spilled(write)?]);
            self.log_slice(Write::new(self.head, version, overwritten));
        }
        let begun = self.writes.back_mut().filter(|_| self.is_partly_written);
        let Some(mut overwritten) = begun.and_then(|begun| begun.overwritten.pop_back()) else {
            return Err(TensorError::Invalid("the write was undone part of the way through".into()));
        };
        let outcome = self.advance_spilled(write, &mut overwritten, most);
        self.mark(&overwritten);
        self.log_slice(Write::new(self.head, version, [overwritten].into()));
        let is_done = outcome?;
        Probe::WriteStagedInSlices.hit_if(!is_done);
        if is_done && is_last {
            (self.head, self.is_partly_written) = (version, false);
        }
        Ok(is_done)
    }

    /// Applies all of a spilled write. On error nothing changes.
    pub(super) fn apply_spilled(&mut self, mut write: SpilledWrite) -> Result<Overwritten> {
        let mut overwritten = self.begin_spilled(&mut write)?;
        loop {
            let outcome = self.advance_spilled(&mut write, &mut overwritten, ROWS_AT_ONCE);
            if outcome.inspect_err(|_| self.put_back(&overwritten))? {
                return Ok(overwritten);
            }
        }
    }

    /// Checks the shapes, and gives the file for the old rows, which has none of them yet.
    fn begin_spilled(&mut self, write: &mut SpilledWrite) -> Result<Overwritten> {
        let (dtype, shape) = (self.value.dtype(), self.value.shape());
        let old = if let Some(ids) = &mut write.ids {
            expect(&write.x, dtype, &[ids.shape(), self.value.row_shape()].concat())?;
            *ids = ids.reshaped(&[ids.len()])?;
            Tensor::spilled(dtype, shape)?
        } else {
            expect(&write.x, dtype, shape)?;
            write.x.make_exclusive()?;
            std::mem::replace(&mut write.x, Tensor::scalar(0u8))
        };
        self.value.prepare_to_write()?;
        write.has_begun = true;
        Ok(Overwritten::Spilled { old, rows: 0 })
    }

    /// Moves up to `most` more old rows to disk, or once all are there, writes that many of the ids. True if nothing is left.
    fn advance_spilled(
        &mut self,
        write: &mut SpilledWrite,
        overwritten: &mut Overwritten,
        most: usize,
    ) -> Result<bool> {
        let Overwritten::Spilled { old, rows } = overwritten else {
            unreachable!("nothing else is staged between the slices of a write")
        };
        let (all, width) = (self.value.rows(), self.value.row_bytes());
        self.value.prepare_to_write()?;
        if *rows < all {
            let (dtype, end) = (self.value.dtype(), all.min(*rows + most));
            let on_disk = &mut old.bytes_mut()[*rows * width..end * width];
            match write.ids {
                Some(_) => self.value.copy(&Wanted::Range(*rows..end), on_disk)?,
                None => self.value.edit(*rows..end, |held| {
                    if write.adds {
                        sum::add_bytes(dtype, on_disk, held);
                    }
                    on_disk.swap_with_slice(held);
                })?,
            }
            *rows = end;
        } else if let Some(ids) = &write.ids {
            let slice = write.done..ids.len().min(write.done + most);
            let targets = self.local_rows(&ids.slice_rows(slice.clone()))?;
            let given = slice.clone().map(|from| &write.x.bytes()[from * width..][..width]);
            self.value.put(targets.into_iter().zip(given));
            write.done = slice.end;
        }
        Ok(*rows == all && write.done == write.ids.as_ref().map_or(0, Tensor::len))
    }
}
