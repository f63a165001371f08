//! Updates that leave no room in memory for the rows that they replace. Those go on a [shelf](Shelf), a slice at a time.
//!
//! Rule: no row changes before the shelf has its old value. So between any two slices, the old version is the shelf over the shard.

use std::collections::VecDeque;
use std::sync::Arc;

use stepwise_graph::UpdateKind;
use stepwise_protocol::Version;
use stepwise_protocol::coverage::Probe;
use stepwise_tensor::{DType, Result, Tensor, TensorError, sum};

use super::inputs::expect;
use super::layer::Shelf;
use super::past::{Bytes, Overwritten};
use super::wanted::Wanted;
use super::{Shard, Value, Volume, Write};

/// One of them, part of the way through.
pub struct LargeUpdate {
    /// The rows that it assigns. With none, it is of the whole shard.
    ids: Option<Tensor>,
    x: Tensor,
    adds: bool,
    has_begun: bool,
    /// How many of `ids` have been written.
    done: usize,
}

impl LargeUpdate {
    /// The update, if its new rows are in a file, or if it is of all the rows of a value that cannot be one tensor.
    pub fn of(kind: UpdateKind, inputs: &[Tensor], value: &Value) -> Option<Self> {
        let (ids, x) = match (kind, inputs) {
            (UpdateKind::Assign | UpdateKind::Add, [x]) if x.is_spilled() || value.stays_layered() => {
                (None, x)
            }
            (UpdateKind::ScatterAssign, [ids, x]) if x.is_spilled() => (Some(ids.clone()), x),
            _ => return None,
        };
        Some(Self { ids, x: x.clone(), adds: kind == UpdateKind::Add, has_begun: false, done: 0 })
    }
}

impl Shard {
    /// As [`Self::stage_slice`], for the next `most` rows of a large update. True once that has no more, and it then makes
    /// `version` if it `is_last` of the step's updates.
    pub fn stage_large_slice(
        &mut self,
        (volume, version): (&Volume, Version),
        update: &mut LargeUpdate,
        most: usize,
        is_last: bool,
    ) -> Result<bool> {
        self.assert_can_stage(version);
        if !update.has_begun {
            let overwritten = VecDeque::from([Overwritten::shelved(self.begin_large(volume, update)?)]);
            self.log_slice(Write::new(self.head, version, overwritten));
        }
        let begun = self.writes.back_mut().filter(|_| self.is_partly_written);
        let Some(mut overwritten) = begun.and_then(|begun| begun.overwritten.pop_back()) else {
            return Err(TensorError::Invalid("the write was undone part of the way through".into()));
        };
        let Overwritten::Shelved { shelf, .. } = &mut overwritten else {
            unreachable!("nothing else is staged between the slices of an update")
        };
        let shelf = Arc::get_mut(shelf).expect("no snapshot has it before it is folded");
        let outcome = self.advance_large(update, shelf, most);
        if shelf.next_row().is_some() {
            self.mark(&overwritten);
        }
        self.log_slice(Write::new(self.head, version, [overwritten].into()));
        let is_done = outcome?;
        Probe::WriteStagedInSlices.hit_if(!is_done);
        if is_done && is_last {
            (self.head, self.is_partly_written) = (version, false);
        }
        Ok(is_done)
    }

    /// Checks the shapes, and gives an empty shelf. A shard in memory goes on it whole, since an index of its rows might have no room.
    fn begin_large(&mut self, volume: &Volume, update: &mut LargeUpdate) -> Result<Shelf> {
        let (dtype, shape) = (self.value.dtype(), self.value.shape());
        if let Some(ids) = &mut update.ids {
            expect(&update.x, dtype, &[ids.shape(), self.value.row_shape()].concat())?;
            *ids = ids.reshaped(&[ids.len()])?;
        } else {
            expect(&update.x, dtype, if update.x.shape().is_empty() { &[] } else { shape })?;
        }
        let shelf = match update.ids.as_ref().filter(|_| self.value.stays_layered()) {
            Some(ids) => {
                let mut shelf = Shelf::for_some(volume, dtype, shape);
                shelf.reserve(ids.len()).map(|()| shelf)?
            }
            None => Shelf::for_all(volume, dtype, shape, 0)?,
        };
        self.value.prepare_to_write()?;
        update.has_begun = true;
        Ok(shelf)
    }

    /// Shelves or writes up to `most` more rows. True if nothing is left.
    fn advance_large(&mut self, update: &mut LargeUpdate, shelf: &mut Shelf, most: usize) -> Result<bool> {
        let (all, width) = (self.value.rows(), self.value.row_bytes());
        self.value.prepare_to_write()?;
        if let Some(start) = shelf.next_row().filter(|&start| start < all) {
            let rows = start..all.min(start.saturating_add(most));
            let mut values =
                Tensor::scratch(self.value.dtype(), &[&[rows.len()], self.value.row_shape()].concat())?;
            self.value.copy(&Wanted::Range(rows.clone()), values.bytes_mut())?;
            shelf.extend(rows.len(), values.bytes())?;
            if update.ids.is_none() {
                let (x, is_scalar) = (update.x.bytes(), update.x.shape().is_empty());
                let repeated = is_scalar.then(|| x.repeat(values.len()));
                let given = repeated.as_deref().unwrap_or_else(|| &x[start * width..rows.end * width]);
                if update.adds {
                    let old = values.clone();
                    values.bytes_mut().copy_from_slice(given);
                    sum::add_bytes(old.dtype(), values.bytes_mut(), old.bytes());
                }
                self.value.put_range(start, if update.adds { values.bytes() } else { given });
            }
        } else if let Some(ids) = &update.ids {
            let slice = update.done..ids.len().min(update.done.saturating_add(most));
            let (rows, length) = (self.local_rows(&ids.slice_rows(slice.clone()))?, slice.len() * width);
            let given = Vec::from_iter(rows.iter().copied().zip(slice.clone()));
            if shelf.next_row().is_none() {
                let mut room = Tensor::scratch(DType::Bool, &[length])?;
                self.value.copy(&Wanted::Ascending(&rows), room.bytes_mut())?;
                shelf.insert(rows.iter().copied().zip(room.bytes().chunks_exact(width)))?;
                self.mark(&Overwritten::Rows { rows, bytes: Bytes { room, length }, stored: None });
            }
            self.value
                .put(given.into_iter().map(|(row, at)| (row, &update.x.bytes()[at * width..][..width])));
            update.done = slice.end;
        }
        let is_done = shelf.next_row().is_none_or(|end| end == all)
            && update.done == update.ids.as_ref().map_or(0, Tensor::len);
        if is_done {
            shelf.close(true)?;
        }
        Ok(is_done)
    }
}
