//! Writes whose rows were spilled to disk, because they have no room in memory beside the shard.
//!
//! The old rows have no room either. So the shard's whole old value goes to disk, where an abort, a save or an earlier
//! step can still read it, and the new rows take its place in the memory that the shard already has.

use stepwise_tensor::{Result, Tensor};

use super::Shard;
use super::past::{Overwritten, copy_row};
use super::update::expect;

/// How many ids are turned into positions at a time.
const IDS_AT_ONCE: usize = 1 << 16;

impl Shard {
    pub(super) fn assign_spilled(&mut self, x: &mut Tensor) -> Result<Overwritten> {
        expect(x, self.value.dtype(), self.value.shape())?;
        self.value.make_exclusive()?;
        x.make_exclusive()?;
        self.value.bytes_mut().swap_with_slice(x.bytes_mut());
        Ok(Overwritten::Whole(std::mem::replace(x, Tensor::scalar(0u8))))
    }

    pub(super) fn scatter_spilled(&mut self, ids: &Tensor, x: &Tensor) -> Result<Overwritten> {
        expect(x, self.value.dtype(), &[ids.shape(), self.value.row_shape()].concat())?;
        let ids = ids.reshaped(&[ids.len()])?;
        let batches = (0..ids.len()).step_by(IDS_AT_ONCE);
        let batches = batches.map(|first| (first, ids.slice_rows(first..ids.len().min(first + IDS_AT_ONCE))));
        batches.clone().try_for_each(|(_, ids)| self.local_rows(&ids).map(drop))?;
        self.value.make_exclusive()?;
        let mut old = Tensor::spilled(self.value.dtype(), self.value.shape())?;
        old.bytes_mut().copy_from_slice(self.value.bytes());
        for (first, ids) in batches {
            let (rows, width) =
                (self.local_rows(&ids).expect("they have been checked"), self.value.row_bytes());
            let held = self.value.bytes_mut();
            rows.into_iter().zip(first..).for_each(|(to, from)| copy_row(held, to, x.bytes(), from, width));
        }
        Ok(Overwritten::Whole(old))
    }
}
