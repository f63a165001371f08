//! Updates in two halves: all that can fail, and then all that changes the variable.

use stepwise_tensor::{Result, Tensor, TensorError};

use super::rows::{self, TableType};
use super::sums;
use super::value::VariableValue;
use crate::initializer::repeat;
use crate::{Initializer, UpdateKind};

/// An update that is known to fit its variable.
pub(super) struct Update {
    kind: UpdateKind,
    /// The rows of a scatter.
    positions: Vec<usize>,
    value: Tensor,
}

impl Update {
    pub(super) fn check(
        variable: TableType,
        kind: UpdateKind,
        mut operands: Vec<Tensor>,
        are_slots: bool,
    ) -> Result<Self> {
        let mut value = operands.pop().expect("every update takes a value");
        let mut positions = Vec::new();
        if let Some(ids) = operands.first() {
            rows::check_values(variable, ids, &value)?;
            positions = rows::positions(variable, ids, are_slots)?;
        } else if kind == UpdateKind::Assign && Initializer::Value(value.clone()).is_blank() {
            // No row need be stored.
        } else if value.shape().is_empty() {
            let scalar = std::mem::replace(&mut value, Tensor::scratch(variable.dtype, variable.shape)?);
            repeat(scalar.bytes(), value.bytes_mut());
        } else if value.shape() != variable.shape {
            let (variable, value) = (variable.shape, value.shape());
            return Err(TensorError::Mismatch(format!(
                "the variable has shape {variable:?}, but the value {value:?}"
            )));
        }
        Ok(Self { kind, positions, value })
    }

    /// A variable that is added to whole must be dense.
    pub(super) fn apply(self, variable: &mut VariableValue) {
        let (dtype, Self { kind, positions, value }) = (variable.table_type().dtype, self);
        match (kind, variable) {
            (UpdateKind::AssignUpload | UpdateKind::ScatterUpload, _) => unreachable!("it has been refused"),
            (UpdateKind::Assign, variable) if value.shape() != variable.table_type().shape => {
                variable.reset(&Initializer::Value(value))
            }
            (UpdateKind::Assign, variable) => *variable = VariableValue::Dense(value),
            (UpdateKind::Add, VariableValue::Dense(whole)) => {
                sums::add(dtype, whole.bytes_mut(), value.bytes())
            }
            (UpdateKind::Add, VariableValue::Sparse(_)) => unreachable!("it was made dense before the step"),
            (UpdateKind::ScatterAssign, variable) => {
                variable.scatter(&positions, &value, <[u8]>::copy_from_slice)
            }
            (UpdateKind::ScatterAdd, variable) => {
                variable.scatter(&positions, &value, |row, term| sums::add(dtype, row, term))
            }
        }
    }
}
