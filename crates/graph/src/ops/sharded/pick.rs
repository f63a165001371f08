//! Operations that pick some positions of a divided axis: the greatest, those that ids name, or a slice. The gradients of the
//! last two write at such positions.

use std::ops::Range;

use stepwise_tensor::account::Reservation;
use stepwise_tensor::cancel::Cancellable;
use stepwise_tensor::kernels::{self, Stride};
use stepwise_tensor::{DType, Result, Tensor, TensorError, ensure};

use super::{ShardedAxis, cut, shifted};
use crate::ops::{Outputs, Pure, Scatter, Slice};

/// A list of ids that grows is counted in steps of this many, so a short one is not counted.
const IDS_RESERVED_AT_ONCE: usize = 1 << 15;

/// The positions of the best elements along an axis, which stays in place. There are fewer if the axis is too short.
fn best_positions(op: &Pure, axis: usize, x: &Tensor) -> Result<Tensor> {
    let mut shape = x.shape().to_vec();
    shape[axis] = 1;
    match op {
        Pure::TopK(top) => kernels::top_k(x, axis, top.k.min(x.shape()[axis]), top.largest),
        Pure::Argmax(_) => kernels::argmax(x, axis)?.reshaped(&shape),
        _ => kernels::argmin(x, axis)?.reshaped(&shape),
    }
}

/// A shard's candidates: their values, and their positions along the whole axis.
pub(super) fn best_part(op: &Pure, along: &ShardedAxis, shard: u32, x: &Tensor) -> Result<Outputs> {
    let positions = best_positions(op, along.axis, x)?;
    let values = kernels::take_along_axis(x, &positions, along.axis)?;
    Ok(vec![values, shifted(positions, along.range(shard).start)?].into())
}

/// Equal candidates are in order of position, within a shard and from shard to shard, so ties fall as they should.
pub(super) fn merge_best(op: &Pure, axis: usize, parts: &[[Tensor; 2]]) -> Result<Tensor> {
    let joined =
        |which: usize| kernels::concat(&Vec::from_iter(parts.iter().map(|part| part[which].clone())), axis);
    let positions = kernels::take_along_axis(&joined(1)?, &best_positions(op, axis, &joined(0)?)?, axis)?;
    if matches!(op, Pure::TopK(_)) {
        return Ok(positions);
    }
    let mut shape = positions.shape().to_vec();
    shape.remove(axis);
    positions.reshaped(&shape)
}

/// Each id as a position along the whole axis. Negative ids count from its end.
fn resolve(along: &ShardedAxis, ids: &Tensor) -> Result<Tensor> {
    let (size, ids) = (along.length, kernels::cast(ids, DType::I64)?);
    let mut resolved = Tensor::scratch(DType::I64, &[ids.len()])?;
    for (to, &index) in resolved.values_mut::<i64>().iter_mut().zip(ids.values::<i64>()).cancellable() {
        let position = if index < 0 { size.checked_add_signed(index as isize) } else { Some(index as usize) };
        *to = position.filter(|&position| position < size).ok_or(TensorError::OutOfRange { index, size })?
            as i64;
    }
    Ok(resolved)
}

fn positions_in(resolved: &Tensor) -> impl Iterator<Item = usize> {
    resolved.values::<i64>().iter().map(|&position| position as usize)
}

fn id_vector(positions: impl Iterator<Item = usize>) -> Result<Tensor> {
    let (mut ids, mut scratch) = (Vec::new(), Reservation::default());
    for position in positions {
        scratch.grow_to(ids.len() / IDS_RESERVED_AT_ONCE * IDS_RESERVED_AT_ONCE * size_of::<i64>())?;
        ids.push(position as i64);
    }
    Tensor::from_slice(&[ids.len()], &ids)
}

/// Where each position's element is, once the shards' parts have been concatenated.
fn order_in_parts(
    along: &ShardedAxis,
    resolved: &Tensor,
    lengths: impl Iterator<Item = usize>,
) -> Result<Tensor> {
    let mut next: Vec<usize> =
        lengths.scan(0, |end, length| Some(std::mem::replace(end, *end + length))).collect();
    id_vector(positions_in(resolved).map(|position| {
        let next = &mut next[along.shard_of(position) as usize];
        std::mem::replace(next, *next + 1)
    }))
}

pub(super) fn gather_part(along: &ShardedAxis, shard: u32, x: &Tensor, ids: &Tensor) -> Result<Outputs> {
    let held = along.range(shard);
    let resolved = resolve(along, ids)?;
    let own = positions_in(&resolved).filter(|position| held.contains(position));
    Ok([kernels::gather(x, &id_vector(own.map(|position| position - held.start))?, along.axis)?].into())
}

pub(super) fn merge_gather(along: &ShardedAxis, parts: &[Tensor], ids: &Tensor) -> Result<Tensor> {
    let lengths = parts.iter().map(|part| part.shape()[along.axis]);
    let order = order_in_parts(along, &resolve(along, ids)?, lengths)?.reshaped(ids.shape())?;
    kernels::gather(&kernels::concat(parts, along.axis)?, &order, along.axis)
}

/// The elements that this shard holds, as a vector in the order of the ids.
pub(super) fn take_part(along: &ShardedAxis, shard: u32, x: &Tensor, ids: &Tensor) -> Result<Outputs> {
    let (axis, held, mut whole) = (along.axis, along.range(shard), x.shape().to_vec());
    whole[axis] = along.length;
    let fits = (0..whole.len()).all(|other| other == axis || whole[other] == ids.shape()[other]);
    ensure!(fits, "shapes {whole:?} and {:?} differ away from axis {axis}", ids.shape());
    let inner: usize = whole[axis + 1..].iter().product();
    let resolved = resolve(along, ids)?;
    let own = positions_in(&resolved).enumerate().filter(|(_, position)| held.contains(position));
    let offsets = own.map(|(flat, position)| {
        let outer = flat / (ids.shape()[axis] * inner);
        (outer * held.len() + position - held.start) * inner + flat % inner
    });
    Ok([kernels::gather(&x.reshaped(&[x.len()])?, &id_vector(offsets)?, 0)?].into())
}

pub(super) fn merge_take(along: &ShardedAxis, parts: &[Tensor], ids: &Tensor) -> Result<Tensor> {
    let order = order_in_parts(along, &resolve(along, ids)?, parts.iter().map(Tensor::len))?;
    kernels::gather(&kernels::concat(parts, 0)?, &order.reshaped(ids.shape())?, 0)
}

/// The shard's piece of `x`, with those of the values written whose ids it holds.
pub(super) fn scatter_part(
    scatter: &Scatter,
    along: &ShardedAxis,
    shard: u32,
    x: &mut Tensor,
    [ids, values]: [&Tensor; 2],
) -> Result<Outputs> {
    let (axis, held) = (along.axis, along.range(shard));
    let (before, after) = (&x.shape()[..axis], &x.shape()[axis + 1..]);
    let wanted = [before, ids.shape(), after].concat();
    ensure!(values.shape() == wanted, "the values need shape {wanted:?}, not {:?}", values.shape());
    let values = values.reshaped(&[before, &[ids.len()], after].concat())?;
    let resolved = resolve(along, ids)?;
    let own = || positions_in(&resolved).enumerate().filter(|(_, position)| held.contains(position));
    let values = kernels::gather(&values, &id_vector(own().map(|(pick, _)| pick))?, axis)?;
    let positions = id_vector(own().map(|(_, position)| position - held.start))?;
    Ok([kernels::scatter(x, &positions, &values, axis, scatter.add)?].into())
}

/// Which of a slice's elements a shard holds, and their positions in its piece. The slice's step must be positive.
fn share_of_slice(slice: &Slice, along: &ShardedAxis, shard: u32) -> Result<(Range<usize>, Tensor)> {
    let (held, step) = (along.range(shard), slice.step as usize);
    let whole = Stride::new(slice.start, slice.stop, slice.step, along.length)?;
    let before = |end: usize| end.saturating_sub(whole.first()).div_ceil(step).min(whole.count());
    let own = before(held.start)..before(held.end);
    Ok((own.clone(), id_vector(own.map(|index| whole.first() + index * step - held.start))?))
}

/// The part is a copy, so that sending it does not keep the shard's rows in use.
pub(super) fn slice_part(slice: &Slice, along: &ShardedAxis, shard: u32, x: &Tensor) -> Result<Outputs> {
    let (_, positions) = share_of_slice(slice, along, shard)?;
    Ok([kernels::gather(x, &positions, along.axis)?].into())
}

/// The shard's piece of the zeroes of which all of `x` is a slice.
pub(super) fn unslice_part(slice: &Slice, along: &ShardedAxis, shard: u32, x: &Tensor) -> Result<Outputs> {
    let (axis, mut shape) = (along.axis, x.shape().to_vec());
    let count = Stride::new(slice.start, slice.stop, slice.step, along.length)?.count();
    ensure!(shape[axis] == count, "shape {shape:?} does not fit the slice");
    let (own, positions) = share_of_slice(slice, along, shard)?;
    shape[axis] = along.range(shard).len();
    let mut zeroes = Tensor::zeros(x.dtype(), &shape)?;
    Ok([kernels::scatter(&mut zeroes, &positions, &cut(x, axis, own)?, axis, false)?].into())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use stepwise_tensor::account::{Account, charging};

    use super::*;

    struct Full;

    impl Account for Full {
        fn admit(&self, bytes: usize) -> Result<()> {
            Err(TensorError::TooLarge(bytes))
        }

        fn charge(&self, _: usize) {}

        fn refund(&self, _: usize) {}
    }

    #[test]
    fn a_list_of_ids_is_refused_as_it_grows() {
        let (_charging, mut positions) = (charging(Arc::new(Full)), 0..10 * IDS_RESERVED_AT_ONCE);
        assert!(id_vector(&mut positions).is_err() && positions.start < 2 * IDS_RESERVED_AT_ONCE);
    }
}
