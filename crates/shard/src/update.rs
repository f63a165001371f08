//! Applying one update in place.

use stepwise_graph::UpdateKind;
use stepwise_tensor::{Result, Tensor, TensorError, sum};

use super::inputs::expect;
use super::past::Overwritten;
use super::{Shard, SpilledWrite};

impl Shard {
    /// Takes the update's own inputs from `inputs`, and checks them before changing anything.
    pub(super) fn update<'a>(
        &mut self,
        kind: UpdateKind,
        inputs: &mut impl Iterator<Item = &'a mut Tensor>,
    ) -> Result<Overwritten> {
        let mut next = || inputs.next().ok_or_else(|| TensorError::Mismatch("an input is missing".into()));
        let overwritten = match kind {
            _ if self.is_sparse() => self.update_sparse(kind, next)?,
            UpdateKind::Assign => match next()? {
                x if x.is_spilled() => self.apply_spilled(SpilledWrite::new(None, x))?,
                x => self.replace(x, false)?,
            },
            UpdateKind::Add => match next()? {
                x if x.is_spilled() => self.apply_spilled(SpilledWrite::adding(x))?,
                x => self.replace(x, true)?,
            },
            UpdateKind::ScatterAssign => match (next()?, next()?) {
                (ids, x) if x.is_spilled() => self.apply_spilled(SpilledWrite::new(Some(ids.clone()), x))?,
                (ids, x) => self.scatter(ids, x, false)?,
            },
            UpdateKind::ScatterAdd => self.scatter(next()?, next()?, true)?,
            UpdateKind::AssignUpload | UpdateKind::ScatterUpload => {
                return Err(TensorError::Mismatch("an upload must be read before it is written".into()));
            }
        };
        self.mark(&overwritten);
        Ok(overwritten)
    }

    /// Notes that the next save, and any new copy, need the rows that have just been written.
    pub(super) fn mark(&mut self, overwritten: &Overwritten) {
        self.changes.mark(overwritten);
        self.unsent.iter_mut().for_each(|unsent| overwritten.mark(&mut unsent.rows));
    }

    fn replace(&mut self, x: &mut Tensor, add: bool) -> Result<Overwritten> {
        self.value.flatten()?;
        let (dtype, shape) = (self.value.dtype(), self.value.shape());
        let mut new = if x.shape().is_empty() && !shape.is_empty() {
            expect(x, dtype, &[])?;
            let mut filled = self.value.room_for_all()?;
            filled.bytes_mut().chunks_exact_mut(dtype.size()).for_each(|to| to.copy_from_slice(x.bytes()));
            filled
        } else {
            expect(x, dtype, shape)?;
            std::mem::replace(x, Tensor::scalar(0u8))
        };
        let Some(held) = self.value.tensor_mut() else {
            return self.apply_spilled(if add {
                SpilledWrite::adding(&mut new)
            } else {
                SpilledWrite::new(None, &mut new)
            });
        };
        // This copies what another process has only lent, which must not be kept past the step.
        let bytes = new.bytes_mut();
        if add {
            sum::add_bytes(dtype, bytes, held.bytes());
        }
        Ok(Overwritten::Whole(std::mem::replace(held, new)))
    }

    fn scatter(&mut self, ids: &Tensor, x: &Tensor, add: bool) -> Result<Overwritten> {
        expect(x, self.value.dtype(), &[ids.shape(), self.value.row_shape()].concat())?;
        self.write_rows(ids, x.bytes(), add)
    }
}
