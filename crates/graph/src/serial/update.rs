//! Updates in two halves: all that can fail, and then all that changes the variable.

use stepwise_tensor::{Result, Tensor, TensorError};

use super::{rows, sums};
use crate::UpdateKind;
use crate::initializer::repeat;

/// An update that is known to fit its variable.
pub(super) struct Update {
    kind: UpdateKind,
    /// The rows of a scatter.
    positions: Vec<usize>,
    value: Tensor,
}

impl Update {
    pub(super) fn check(variable: &Tensor, kind: UpdateKind, mut operands: Vec<Tensor>) -> Result<Self> {
        let mut value = operands.pop().expect("every update takes a value");
        let mut positions = Vec::new();
        if let Some(ids) = operands.first() {
            rows::check_values(variable, ids, &value)?;
            positions = rows::positions(variable, ids)?;
        } else if value.shape().is_empty() {
            let scalar = std::mem::replace(&mut value, Tensor::scratch(variable.dtype(), variable.shape())?);
            repeat(scalar.bytes(), value.bytes_mut());
        } else if value.shape() != variable.shape() {
            let (variable, value) = (variable.shape(), value.shape());
            return Err(TensorError::Mismatch(format!(
                "the variable has shape {variable:?}, but the value {value:?}"
            )));
        }
        Ok(Self { kind, positions, value })
    }

    pub(super) fn apply(self, variable: &mut Tensor) {
        let dtype = variable.dtype();
        match self.kind {
            UpdateKind::Assign => *variable = self.value,
            UpdateKind::Add => sums::add(dtype, variable.bytes_mut(), self.value.bytes()),
            UpdateKind::ScatterAssign => self.each_row(variable, <[u8]>::copy_from_slice),
            UpdateKind::ScatterAdd => self.each_row(variable, |row, term| sums::add(dtype, row, term)),
        }
    }

    fn each_row(&self, variable: &mut Tensor, change: impl Fn(&mut [u8], &[u8])) {
        let width = variable.row_bytes();
        let table = variable.bytes_mut();
        for (position, value) in self.positions.iter().zip(self.value.bytes().chunks_exact(width.max(1))) {
            change(&mut table[position * width..][..width], value);
        }
    }
}
