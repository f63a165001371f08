//! Dividing tensors by rows, and putting them together again.

use stepwise_graph::Sharding;
use stepwise_program::Routing;
use stepwise_tensor::account::Reservation;
use stepwise_tensor::cancel::{self, Cancellable, Counter};
use stepwise_tensor::{DType, Result, Tensor};

use super::{alike_rows, cut, mismatch, target_of};

/// Each target's share of a scatter, as its ids and then its values.
pub(crate) fn deal(routing: &Routing, ids: &Tensor, values: &Tensor) -> Result<Vec<Tensor>> {
    let misfit =
        || mismatch(format!("values of shape {:?} do not fit ids {:?}", values.shape(), ids.shape()));
    let row = values.shape().strip_prefix(ids.shape()).ok_or_else(misfit)?;
    let flat = values.reshaped(&[&[ids.len()], row].concat())?;
    let mut counts = vec![0; routing.targets as usize + 1];
    ids.for_each_id(|id| target_of(routing, id).map(|target| counts[target] += 1))?;
    let mut dealt =
        [Tensor::scratch(DType::I64, &[ids.len()])?, Tensor::scratch(flat.dtype(), flat.shape())?];
    let [all_ids, all_values] = &mut dealt;
    let (mut all_ids, mut all_values) = (all_ids.values_mut::<i64>(), all_values.bytes_mut());
    let share = |&count: &usize| {
        all_ids.split_off_mut(..count).zip(all_values.split_off_mut(..count * flat.row_bytes()))
    };
    let mut unfilled: Vec<_> = counts.iter().filter_map(share).collect();
    let (mut rows, mut covered) = (rows_of(&flat), Counter::default());
    ids.for_each_id(|id| {
        let (ids, values) = &mut unfilled[target_of(routing, id)?];
        let row = rows.next().expect("each id has a row");
        covered.add(row.len());
        *ids.split_off_first_mut().expect("they were counted") = id;
        cancel::copy(values.split_off_mut(..row.len()).expect("they were counted"), row);
        Ok(())
    })?;
    // The last share is that of `NO_ROW`.
    counts.pop();
    let [ids, values] = dealt.each_ref().map(|all| cut(all, counts.iter().copied()));
    Ok(ids.zip(values).flat_map(<[Tensor; 2]>::from).collect())
}

/// The rows of several `(ids, values)` pairs, in ascending order of id.
pub(crate) fn collect(pairs: &[Tensor]) -> Result<Tensor> {
    let values: Vec<Tensor> = pairs.iter().skip(1).step_by(2).cloned().collect();
    let first = alike_rows(&values)?;
    let count: usize = pairs.iter().step_by(2).map(Tensor::len).sum();
    /// A stable sort takes a copy of a list of up to this size, and of half of a larger one.
    const WHOLLY_COPIED_BYTES: usize = 8_000_000;
    let bytes = count * size_of::<(&i64, &[u8])>();
    let _scratch = Reservation::for_scratch(bytes + (bytes / 2).max(bytes.min(WHOLLY_COPIED_BYTES)))?;
    let mut rows = Vec::with_capacity(count);
    for (ids, values) in pairs.iter().step_by(2).zip(&values) {
        if ids.dtype() != DType::I64 || ids.shape() != [values.rows()] {
            return Err(mismatch(format!("{} rows do not fit ids {:?}", values.rows(), ids.shape())));
        }
        rows.extend(ids.values::<i64>().iter().zip(rows_of(values)).cancellable());
    }
    let mut compared = Counter::default();
    rows.sort_by(|(a, _), (b, _)| {
        compared.add_item();
        a.cmp(b)
    });
    join_bytes(first, rows.len(), rows.into_iter().cancellable().map(|(_, row)| row))
}

/// Runs of the parts that `numpy.array_split` would make.
pub(crate) fn divide(x: &Tensor, of: u32, bounds: &[u32]) -> Result<Vec<Tensor>> {
    let parts = Sharding::even(alike_rows(std::slice::from_ref(x))?.rows(), of);
    let start = |part| if part < of { parts.range(part).start } else { parts.rows };
    Ok(bounds.windows(2).map(|run| x.slice_rows(start(run[0])..start(run[1]))).collect())
}

/// Consecutive ranges of rows, which must use all of them.
pub(crate) fn divide_by(x: &Tensor, lengths: &[Tensor]) -> Result<Vec<Tensor>> {
    let rows = alike_rows(std::slice::from_ref(x))?.rows();
    let length = |length: &Tensor| match (length.dtype(), length.shape()) {
        (DType::I64, []) => usize::try_from(length.values::<i64>()[0]).ok().filter(|&length| length <= rows),
        _ => None,
    };
    match lengths.iter().map(length).collect::<Option<Vec<_>>>() {
        Some(lengths) if lengths.iter().sum::<usize>() == rows => Ok(cut(x, lengths).collect()),
        _ => Err(mismatch(format!("the replicas' lengths do not add up to {rows} rows"))),
    }
}

/// Concatenates along the first axis.
pub(crate) fn concat(parts: &[Tensor]) -> Result<Tensor> {
    if let [only] = parts {
        return Ok(only.clone());
    }
    let first = alike_rows(parts)?;
    join_bytes(first, parts.iter().map(Tensor::rows).sum(), parts.iter().map(Tensor::bytes))
}

fn rows_of(x: &Tensor) -> impl Iterator<Item = &[u8]> {
    let (bytes, width) = (x.bytes(), x.row_bytes());
    (0..x.rows()).map(move |row| &bytes[row * width..][..width])
}

fn join_bytes<'a>(like: &Tensor, rows: usize, runs: impl Iterator<Item = &'a [u8]>) -> Result<Tensor> {
    let mut joined = Tensor::scratch(like.dtype(), &[&[rows], like.row_shape()].concat())?;
    let mut rest = joined.bytes_mut();
    let mut covered = Counter::default();
    for run in runs {
        covered.add(run.len());
        cancel::copy(rest.split_off_mut(..run.len()).expect("the runs are whole rows"), run);
    }
    Ok(joined)
}
