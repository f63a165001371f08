//! A thin standby: only the rows that have changed since the last checkpoint. It answers no read, and becomes a
//! shard by being laid over that checkpoint.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use stepwise_tensor::{DType, Result, Tensor, TensorError};

use super::changes::Changes;
use super::past::Overwritten;
use super::{Shard, Write};
use crate::step::Watermark;
use crate::{StepId, Version};

/// Rows by their ids in the whole variable.
#[derive(Default)]
pub struct Overlay {
    /// Each row's position in `bytes`, and a step no earlier than the last that wrote it.
    rows: FxHashMap<usize, (usize, StepId)>,
    bytes: Vec<u8>,
    /// The writes that the watermark has not passed.
    staged: VecDeque<(StepId, Vec<usize>, Vec<u8>)>,
    /// Rows that no step after this one wrote have been dropped.
    saved: StepId,
}

impl Overlay {
    /// Takes the latest values of some rows.
    pub fn put(&mut self, step: StepId, rows: &[usize], values: &[u8]) {
        let Some(width) = values.len().checked_div(rows.len()).filter(|&width| width > 0) else { return };
        for (&row, value) in rows.iter().zip(values.chunks_exact(width)) {
            let (at, written) = self.rows.entry(row).or_insert((self.bytes.len(), step));
            *written = step;
            if *at == self.bytes.len() {
                self.bytes.extend_from_slice(value);
            } else {
                self.bytes[*at..][..width].copy_from_slice(value);
            }
        }
    }

    pub(super) fn rewind(&mut self, version: Version) {
        self.staged.retain(|(step, ..)| *step <= version.step);
    }

    pub(super) fn fold(&mut self, watermark: &Watermark) {
        while let Some((step, rows, values)) =
            self.staged.pop_front_if(|(step, ..)| watermark.has_passed(*step))
        {
            self.put(step, &rows, &values);
        }
        if watermark.saved > self.saved {
            self.saved = watermark.saved;
            let (width, mut bytes) = (self.width(), Vec::new());
            self.rows.retain(|_, (at, step)| {
                if *step > watermark.saved {
                    let old = std::mem::replace(at, bytes.len());
                    bytes.extend_from_slice(&self.bytes[old..][..width]);
                }
                *step > watermark.saved
            });
            self.bytes = bytes;
        }
    }

    fn width(&self) -> usize {
        self.bytes.len().checked_div(self.rows.len()).unwrap_or(0)
    }
}

impl Shard {
    /// A thin standby of `version`, which differs from the last checkpoint in these rows at most.
    pub fn thin(mut overlay: Overlay, version: Version) -> Self {
        overlay.rows.values_mut().for_each(|(_, step)| *step = version.step);
        let nothing = Tensor::scratch(DType::Bool, &[0]).expect("it is empty");
        Self { overlay: Some(overlay), ..Self::new(0, nothing, version) }
    }

    /// Whether it is a thin standby.
    pub fn is_thin(&self) -> bool {
        self.overlay.is_some()
    }

    /// Makes a thin standby a whole shard, given its rows in the checkpoint, which holds version `saved`.
    pub fn thicken(&mut self, first_row: usize, mut value: Tensor, saved: Version) {
        let mut overlay = self.overlay.take().unwrap_or_default();
        overlay.fold(&Watermark { committed: self.head.step, ..Watermark::default() });
        let (width, mut changes) = (overlay.width(), Changes::new(value.rows(), saved));
        let held = value.bytes_mut();
        for (row, (at, _)) in &overlay.rows {
            held[(row - first_row) * width..][..width].copy_from_slice(&overlay.bytes[*at..][..width]);
            changes.open().set(row - first_row);
        }
        *self = Self { changes, ..Self::new(first_row, value, self.head) };
    }

    /// The ids of the rows that the write of `version` changed, and their values after it.
    pub fn written(&self, version: Version) -> Result<[Tensor; 2]> {
        let gone = || TensorError::Invalid("the write is no longer held".into());
        let write = self.writes.iter().find(|write| write.after == version).ok_or_else(gone)?;
        let mut ids = Vec::new();
        for overwritten in &write.overwritten {
            match overwritten {
                Overwritten::Whole(_) => ids.extend(self.rows().map(|id| id as i64)),
                Overwritten::Rows { rows, .. } => {
                    ids.extend(rows.iter().map(|row| (self.first_row + row) as i64))
                }
            }
        }
        let ids = Tensor::from_slice(&[ids.len()], &ids)?;
        let values = self.read_rows(version, &ids).ok_or_else(gone)??;
        Ok([ids, values])
    }

    /// Stages what [`Self::written`] gave, if this is a thin standby.
    pub(super) fn stage_thin(&mut self, version: Version, inputs: &[Tensor]) -> bool {
        let (Some(overlay), [ids, values]) = (&mut self.overlay, inputs) else { return false };
        let rows = ids.values::<i64>().iter().map(|&id| id as usize).collect();
        overlay.staged.push_back((version.step, rows, values.bytes().to_vec()));
        self.writes.push_back(Write { before: self.head, after: version, overwritten: Vec::new() });
        self.head = version;
        true
    }
}
