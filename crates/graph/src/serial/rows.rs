//! Moving rows about, as plain bytes.

use stepwise_tensor::{DType, NO_ROW, Result, Tensor, TensorError};

/// A variable's type and shape, without its value.
#[derive(Clone, Copy)]
pub(super) struct TableType<'a> {
    pub(super) dtype: DType,
    pub(super) shape: &'a [usize],
}

impl<'a> TableType<'a> {
    pub(super) fn row_shape(self) -> &'a [usize] {
        self.shape.get(1..).unwrap_or_default()
    }

    pub(super) fn row_bytes(self) -> usize {
        self.row_shape().iter().product::<usize>() * self.dtype.size()
    }
}

/// The position of the id [`NO_ROW`].
pub(super) const NOWHERE: usize = usize::MAX;

/// The ids as positions among the rows of `table`. Only slots may be [`NO_ROW`].
pub(super) fn positions(table: TableType, ids: &Tensor, are_slots: bool) -> Result<Vec<usize>> {
    let size = table.shape.first().copied().unwrap_or(1);
    let position = |index: i64| {
        let row = usize::try_from(index).ok().filter(|&row| row < size);
        row.or((are_slots && index == NO_ROW).then_some(NOWHERE))
            .ok_or(TensorError::OutOfRange { index, size })
    };
    match ids.dtype() {
        DType::I32 => ids.values::<i32>().iter().map(|&id| position(id.into())).collect(),
        DType::I64 => ids.values::<i64>().iter().map(|&id| position(id)).collect(),
        other => Err(TensorError::Mismatch(format!("row ids must be integers, not {other}"))),
    }
}

/// Checks that `values` holds one row of `table` for each id.
pub(super) fn check_values(table: TableType, ids: &Tensor, values: &Tensor) -> Result<()> {
    let expected = [ids.shape(), table.row_shape()].concat();
    if values.shape() == expected {
        return Ok(());
    }
    let (ids, values) = (ids.shape(), values.shape());
    Err(TensorError::Mismatch(format!(
        "ids of shape {ids:?} need values of shape {expected:?}, not {values:?}"
    )))
}

pub(super) fn split_evenly(whole: &Tensor, parts: usize) -> Result<Vec<Tensor>> {
    let (least, longer) = (whole.rows() / parts, whole.rows() % parts);
    split(whole, (0..parts).map(|part| (least + usize::from(part < longer)) as i64))
}

pub(super) fn split(whole: &Tensor, lengths: impl Iterator<Item = i64>) -> Result<Vec<Tensor>> {
    let misfit =
        || TensorError::Mismatch(format!("the replicas' lengths do not add up to {} rows", whole.rows()));
    let (mut parts, mut start) = (Vec::new(), 0);
    for length in lengths {
        let length = usize::try_from(length)
            .ok()
            .filter(|&length| length <= whole.rows() - start)
            .ok_or_else(misfit)?;
        parts.push(whole.slice_rows(start..start + length));
        start += length;
    }
    if start == whole.rows() { Ok(parts) } else { Err(misfit()) }
}

pub(super) fn join(parts: &[Tensor]) -> Result<Tensor> {
    let first = &parts[0];
    if let Some(odd) = parts.iter().find(|part| part.row_shape() != first.row_shape()) {
        return Err(differing_shapes(first, odd));
    }
    let rows = parts.iter().map(Tensor::rows).fold(0, usize::saturating_add);
    let mut whole = Tensor::scratch(first.dtype(), &[&[rows], first.row_shape()].concat())?;
    let mut rest = whole.bytes_mut();
    for part in parts {
        rest.split_off_mut(..part.bytes().len()).expect("sized above").copy_from_slice(part.bytes());
    }
    Ok(whole)
}

pub(super) fn differing_shapes(one: &Tensor, other: &Tensor) -> TensorError {
    TensorError::Mismatch(format!(
        "one replica gives shape {:?} and another {:?}",
        one.shape(),
        other.shape()
    ))
}
