//! Checks on arguments, shared with shape rules so that both refuse the same things in the same words.

use crate::{DType, MAX_RANK, Result, Tensor, ensure};

/// Refuses an axis that does not exist.
#[inline]
pub fn check_axis(axis: usize, rank: usize) -> Result<()> {
    ensure!(axis < rank, "there is no axis {axis} among {rank}");
    Ok(())
}

/// Refuses a type that cannot be a condition.
pub fn check_condition(dtype: DType) -> Result<()> {
    ensure!(dtype == DType::Bool, "a condition must be bool, not {dtype}");
    Ok(())
}

/// Refuses all but floats.
pub fn check_float(dtype: DType) -> Result<()> {
    ensure!(dtype.is_float(), "takes floats, not {dtype}");
    Ok(())
}

/// Refuses a type that cannot index or count.
pub fn check_ids(dtype: DType) -> Result<()> {
    ensure!(dtype.is_integer(), "ids and counts must be integers, not {dtype}");
    Ok(())
}

/// Refuses all but an ordering of every axis.
pub fn check_permutation(axes: &[usize], rank: usize) -> Result<()> {
    ensure!(axes.len() == rank, "{axes:?} is not an ordering of {rank} axes");
    AxisSet::new(axes, rank).map(drop)
}

#[inline]
pub(super) fn check_same_type(a: DType, b: DType) -> Result<()> {
    ensure!(a == b, "types {a} and {b} differ");
    Ok(())
}

/// The value of a run-time length or key.
pub fn integer_scalar(scalar: &Tensor) -> Result<i64> {
    match (scalar.dtype(), scalar.shape()) {
        (DType::I32, []) => Ok(scalar.values::<i32>()[0].into()),
        (DType::I64, []) => Ok(scalar.values::<i64>()[0]),
        _ => Err(crate::mismatch!("a length or a key must be an integer scalar")),
    }
}

/// Some of a tensor's axes.
#[derive(Clone, Copy, Debug, Default)]
pub struct AxisSet(u32);

impl AxisSet {
    /// Refuses an axis that does not exist or comes twice.
    pub fn new(axes: &[usize], rank: usize) -> Result<Self> {
        ensure!(rank <= MAX_RANK, "a tensor has at most {MAX_RANK} axes");
        let mut set = Self::default();
        for &axis in axes {
            check_axis(axis, rank)?;
            ensure!(!set.has(axis), "axis {axis} is named twice");
            set.0 |= 1 << axis;
        }
        Ok(set)
    }

    /// Whether one of the tensor's axes is in the set.
    pub fn has(self, axis: usize) -> bool {
        self.0 >> axis & 1 == 1
    }
}
