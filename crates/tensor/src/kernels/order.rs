//! Kernels that compare elements with each other.

use std::cmp::Ordering;

use super::Number;
use super::walk::{Around, splice};
use crate::{DType, Result, Tensor, TensorError, ensure};

/// Ascending, with NaN last.
fn compare<T: Number>(a: T, b: T) -> Ordering {
    a.canonical().partial_cmp(&b.canonical()).unwrap_or_else(|| a.is_nan().cmp(&b.is_nan()))
}

/// The position of the first NaN or else the first greatest element along an axis.
pub fn argmax(x: &Tensor, axis: usize) -> Result<Tensor> {
    for_type!(any, x.dtype(), |T| find_extreme::<T>(x, axis, Ordering::Greater))
}

/// The position of the first NaN or else the first least element along an axis.
pub fn argmin(x: &Tensor, axis: usize) -> Result<Tensor> {
    for_type!(any, x.dtype(), |T| find_extreme::<T>(x, axis, Ordering::Less))
}

fn find_extreme<T: Number>(x: &Tensor, axis: usize, better: Ordering) -> Result<Tensor> {
    let around = Around::new(x.shape(), axis)?;
    if around.length == 0 {
        return Err(TensorError::Invalid("an empty axis has no least or greatest element".into()));
    }
    let mut output = Tensor::scratch(DType::I64, &splice(x.shape(), axis, &[]))?;
    let values = x.values::<T>();
    for (found, start) in output.values_mut().iter_mut().zip(around.lines()) {
        let (mut best, mut best_position) = (values[start], 0);
        for position in 1..around.length {
            let value = values[start + position * around.inner];
            if !best.is_nan() && (value.is_nan() || compare(value, best) == better) {
                (best, best_position) = (value, position);
            }
        }
        *found = best_position as i64;
    }
    Ok(output)
}

/// The positions that sort an axis, ascending and stably, with NaN last.
pub fn argsort(x: &Tensor, axis: usize) -> Result<Tensor> {
    let around = Around::new(x.shape(), axis)?;
    let mut output = Tensor::scratch(DType::I64, x.shape())?;
    if x.is_empty() {
        return Ok(output);
    }
    // A tensor, so that the limit on memory covers it.
    let mut order = Tensor::scratch(DType::I64, &[around.length])?;
    let (positions, order) = (output.values_mut::<i64>(), order.values_mut::<i64>());
    for_type!(any, x.dtype(), |T| {
        for start in around.lines() {
            let values = &x.values::<T>()[start..];
            let at = |position: i64| values[position as usize * around.inner];
            order.iter_mut().zip(0..).for_each(|(slot, position)| *slot = position);
            order.sort_unstable_by(|&a, &b| {
                crate::cancel::check_now_and_then(a);
                compare(at(a), at(b)).then(a.cmp(&b))
            });
            positions[start..]
                .iter_mut()
                .step_by(around.inner)
                .zip(&*order)
                .for_each(|(out, &from)| *out = from);
        }
        Ok(())
    })?;
    Ok(output)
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
    let (results, mut kept) = (Around::new(output.shape(), axis)?, Tensor::scratch(DType::I64, &[2 * k])?);
    let (positions, kept) = (output.values_mut::<i64>(), kept.values_mut::<i64>());
    for_type!(any, x.dtype(), |T| {
        for (start, first) in around.lines().zip(results.lines()) {
            let values = &x.values::<T>()[start..];
            let best = select(around.length, kept, |a, b| {
                let order = compare(values[a as usize * around.inner], values[b as usize * around.inner]);
                if largest { order.reverse() } else { order }.then(a.cmp(&b))
            });
            positions[first..].iter_mut().step_by(around.inner).zip(best).for_each(|(out, &at)| *out = at);
        }
        Ok(())
    })?;
    Ok(output)
}

/// The first of `0..length` in some order, as many as fill half of `kept`. Most take one comparison to dismiss.
fn select(length: usize, kept: &mut [i64], order: impl Fn(i64, i64) -> Ordering) -> &[i64] {
    let (k, mut count, mut to_beat) = (kept.len() / 2, 0, None);
    for position in 0..length as i64 {
        if to_beat.is_none_or(|last| order(position, last).is_lt()) {
            kept[count] = position;
            count += 1;
            if count == kept.len() {
                (count, to_beat) = (k, Some(*kept.select_nth_unstable_by(k - 1, |&a, &b| order(a, b)).1));
            }
        }
    }
    kept[..count].sort_unstable_by(|&a, &b| order(a, b));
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
        for &position in order.values::<i64>() {
            let value = values[position as usize].canonical();
            if count == 0 || compare(distinct[count - 1], value).is_ne() {
                distinct[count] = value;
                count += 1;
            }
            inverse[position as usize] = count as i64 - 1;
        }
        Ok(count)
    })?;
    Ok((distinct.slice_rows(0..count), inverse))
}
