//! Kernels that compare elements with each other.

use super::walk::{Around, splice};
use super::{Number, argsort};
use crate::cancel::{Cancellable, Counter, in_stretches, stretches};
use crate::isa::vectorized;
use crate::{DType, Element, Result, Tensor, TensorError, ensure};

/// A line is searched this many elements at a time, so that a second look finds them in the nearest cache.
const SEARCH_BLOCK: usize = 512;

/// The position of the first NaN or else the first greatest element along an axis.
pub fn argmax(x: &Tensor, axis: usize) -> Result<Tensor> {
    for_type!(any, x.dtype(), |T| find_best::<T>(x, axis, T::sort_key))
}

/// The position of the first NaN or else the first least element along an axis.
pub fn argmin(x: &Tensor, axis: usize) -> Result<Tensor> {
    for_type!(any, x.dtype(), |T| find_best::<T>(x, axis, |x| match T::DTYPE.is_float() {
        true => T::ZERO.minus(x).sort_key(),
        false => best_key::<T>() ^ x.sort_key(),
    }))
}

/// No key of the type is greater.
#[inline(always)]
fn best_key<T: Number>() -> u64 {
    if T::DTYPE == DType::Bool { 1 } else { u64::MAX >> (64 - 8 * size_of::<T>()) }
}

/// The position of the first element with the greatest key, along an axis.
fn find_best<T: Number>(x: &Tensor, axis: usize, key: impl Fn(T) -> u64 + Copy) -> Result<Tensor> {
    let around = Around::new(x.shape(), axis)?;
    if around.length == 0 {
        return Err(TensorError::Invalid("an empty axis has no least or greatest element".into()));
    }
    let mut output = Tensor::zeros(DType::I64, &splice(x.shape(), axis, &[]))?;
    if output.is_empty() {
        return Ok(output);
    }
    let mut keys = Tensor::scratch(DType::I64, &[around.inner])?;
    let keys: &mut [u64] = bytemuck::cast_slice_mut(keys.bytes_mut());
    let results = output.values_mut::<i64>().chunks_exact_mut(around.inner);
    vectorized(
        #[inline(always)]
        || {
            let mut covered = Counter::default();
            for (found, block) in results.zip(x.values::<T>().chunks_exact(around.block())) {
                if let [found] = found {
                    covered.add(block.len());
                    *found = best_in_line(block, key) as i64;
                    continue;
                }
                in_stretches(keys, |_, stretch| stretch.fill(0));
                for (row, position) in block.chunks_exact(around.inner).zip(0..) {
                    covered.add(row.len());
                    for span in stretches(row.len()) {
                        let so_far = found[span.clone()].iter_mut().zip(&mut keys[span.clone()]);
                        for ((found, best), &x) in so_far.zip(&row[span]) {
                            *found = if key(x) > *best { position } else { *found };
                            *best = key(x).max(*best);
                        }
                    }
                }
            }
        },
    );
    Ok(output)
}

#[inline(always)]
fn best_in_line<T: Number>(line: &[T], key: impl Fn(T) -> u64) -> usize {
    // Most lines of booleans end the search within a few elements.
    let is_best = |&x: &T| key(x) == best_key::<T>();
    if let Some(position) = line.iter().take(if T::DTYPE == DType::Bool { 8 } else { 0 }).position(is_best) {
        return position;
    }
    let (mut best, mut start, mut covered) = (0, 0, Counter::default());
    for (index, block) in line.chunks(SEARCH_BLOCK).enumerate() {
        covered.add(block.len());
        let greatest = match size_of::<T>() {
            8 => block.iter().fold(0, |most, &x| most.max(key(x))),
            _ => block.iter().fold(0, |most: u32, &x| most.max(key(x) as u32)).into(),
        };
        if greatest > best {
            (best, start) = (greatest, index * SEARCH_BLOCK);
        }
        if best == best_key::<T>() {
            break;
        }
    }
    let block = &line[start..line.len().min(start + SEARCH_BLOCK)];
    let mut first = u32::MAX;
    for (position, &x) in block.iter().enumerate() {
        first = first.min(if key(x) == best { position as u32 } else { u32::MAX });
    }
    start + first as usize
}

/// The positions of the `k` greatest or least elements along an axis, the most extreme first.
///
/// NaN counts as the greatest, and of equal elements the earlier comes first.
pub fn top_k(x: &Tensor, axis: usize, k: usize, largest: bool) -> Result<Tensor> {
    let around = Around::new(x.shape(), axis)?;
    ensure!(k <= around.length, "an axis of length {} has no {k} elements", around.length);
    let mut output = Tensor::scratch(DType::I64, &splice(x.shape(), axis, &[k]))?;
    if output.is_empty() {
        return Ok(output);
    }
    let (results, mut kept) = (Around::new(output.shape(), axis)?, Tensor::scratch(DType::I64, &[2 * k, 2])?);
    let (positions, kept) = (output.values_mut::<i64>(), bytemuck::cast_slice_mut(kept.bytes_mut()));
    let flip = if largest { u64::MAX } else { 0 };
    for_type!(any, x.dtype(), |T| {
        for (start, first) in around.lines().zip(results.lines()) {
            let line = x.values::<T>()[start..].iter().step_by(around.inner).take(around.length);
            let best = least_keys(line.map(|x| x.sort_key() ^ flip), kept);
            let found = positions[first..].iter_mut().step_by(around.inner);
            found.zip(best).cancellable().for_each(|(out, &[position, _])| *out = position as i64);
        }
        Ok(())
    })?;
    Ok(output)
}

/// The least keys in order, each after its position, as many as fill half of `kept`. Most take one comparison to dismiss.
fn least_keys(keys: impl Iterator<Item = u64>, kept: &mut [[u64; 2]]) -> &[[u64; 2]] {
    let (mut compared, rank) =
        (Counter::default(), |&[position, key]: &[u64; 2]| u128::from(key) << 64 | u128::from(position));
    let mut order = |a: &[u64; 2], b: &[u64; 2]| {
        compared.add_item();
        rank(a).cmp(&rank(b))
    };
    let (k, mut count, mut to_beat) = (kept.len() / 2, 0, None);
    for (key, position) in keys.zip(0..).cancellable() {
        if to_beat.is_none_or(|last| key < last) {
            kept[count] = [position, key];
            count += 1;
            if count == kept.len() {
                (count, to_beat) = (k, Some(kept.select_nth_unstable_by(k - 1, &mut order).1[1]));
            }
        }
    }
    kept[..count].sort_unstable_by(order);
    &kept[..k]
}

/// The distinct elements, ascending, and for each element of `x` its position among them.
pub fn unique(x: &Tensor) -> Result<(Tensor, Tensor)> {
    let order = argsort(&x.reshaped(&[x.len()])?, 0)?;
    let mut distinct = Tensor::scratch(x.dtype(), &[x.len()])?;
    let mut inverse = Tensor::scratch(DType::I64, x.shape())?;
    let count = for_type!(any, x.dtype(), |T| {
        let (values, distinct, inverse) = (x.values::<T>(), distinct.values_mut::<T>(), inverse.values_mut());
        let mut count = 0;
        for &position in order.values::<i64>().iter().cancellable() {
            let value = values[position as usize].canonical();
            if count == 0 || distinct[count - 1].sort_key() != value.sort_key() {
                distinct[count] = value;
                count += 1;
            }
            inverse[position as usize] = count as i64 - 1;
        }
        Ok(count)
    })?;
    Ok((distinct.slice_rows(0..count), inverse))
}
