//! The operations that look in the buckets of a table by key.

use rustc_hash::FxHashMap;
use stepwise_tensor::{Result, Tensor, ensure, kernels};

use super::value::VariableValue;

/// The bucket of each key, and then its slot as [`crate::Op::FindKeys`] gives it.
pub(super) fn find(buckets: &VariableValue, keys: &Tensor) -> Result<(Tensor, Tensor)> {
    let count = buckets.table_type().shape[0] as i64;
    let homes = Vec::from_iter(keys.values().iter().map(|&key| kernels::home_of(key, count)));
    let homes = Tensor::from_slice(keys.shape(), &homes)?;
    let slots = kernels::find_keys(keys, &homes, &buckets.gather(&homes, false)?)?;
    Ok((homes, slots))
}

/// [`crate::Op::AbsentKeys`].
pub(super) fn absent(buckets: &VariableValue, keys: &[Tensor], counts: &[Tensor]) -> Result<[Tensor; 3]> {
    let mut totals: FxHashMap<i64, i32> = FxHashMap::default();
    for (keys, counts) in keys.iter().zip(counts) {
        ensure!(keys.shape() == counts.shape(), "it needs a count for each key");
        for (&key, &count) in keys.values().iter().zip(counts.values()) {
            totals.entry(key).and_modify(|total| *total = total.wrapping_add(count)).or_insert(count);
        }
    }
    let (keys, counts): (Vec<_>, Vec<_>) = totals.into_iter().unzip();
    let (keys, counts) =
        (Tensor::from_slice(&[keys.len()], &keys)?, Tensor::from_slice(&[keys.len()], &counts)?);
    let (homes, slots) = find(buckets, &keys)?;
    kernels::list_absent(&keys, &counts, &homes, &slots)
}
