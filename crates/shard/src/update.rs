//! Applying one update in place.

use stepwise_graph::UpdateKind;
use stepwise_tensor::{Result, Tensor, TensorError, sum};

use super::Shard;
use super::inputs::expect;
use super::past::Overwritten;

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
            UpdateKind::Assign => self.replace(next()?, false)?,
            UpdateKind::Add => self.replace(next()?, true)?,
            UpdateKind::ScatterAssign => self.scatter(next()?, next()?, false)?,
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
            match x.is_spilled() {
                true => Tensor::from_bytes(dtype, shape, x.bytes())?,
                false => std::mem::replace(x, Tensor::scalar(0u8)),
            }
        };
        let Some(held) = self.value.tensor_mut() else {
            let ids = Vec::from_iter(self.rows().map(|id| id as i64));
            return self.write_rows(&Tensor::from_slice(&[ids.len()], &ids)?, new.bytes(), add);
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
