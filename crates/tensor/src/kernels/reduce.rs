//! Reductions and running sums, in a fixed order.
//!
//! Adjacent reduced axes count as one, and the last such group goes first. If nothing follows it, element `i`
//! goes to lane `i % LANES` and the lanes are then folded in halves. Otherwise whole rows are combined one after
//! another. Either way, a long group is first cut into the leaves of a [`Pairwise`] tree.

use super::loops::each;
use super::matmul::Tiled;
use super::number::Float;
use super::walk::{Around, check_stretches};
use super::{AxisSet, Number, Pairwise, accumulate, check_condition, check_float};
use crate::cancel::{self, Cancellable, Counter, STRETCH, in_stretches, stretches};
use crate::isa::vectorized;
use crate::{DType, Result, Shape, Tensor, TensorError, ensure};

/// How many partial results a reduction along the last axis keeps. Changing it changes the bits of sums.
pub(super) const LANES: usize = 16;

named_enum! {
    /// A way to combine many elements into one of the same type.
    ReduceOp {
        Sum = "sum",
        /// For floats only.
        Mean = "mean",
        Prod = "prod",
        Min = "min",
        Max = "max",
        Any = "any",
        All = "all",
    }
}

impl ReduceOp {
    /// Refuses a type that this cannot combine.
    pub fn check(self, dtype: DType) -> Result<()> {
        match self {
            Self::Sum | Self::Prod => ensure!(dtype != DType::Bool, "takes numbers, not bool"),
            Self::Mean => check_float(dtype)?,
            Self::Any | Self::All => check_condition(dtype)?,
            Self::Min | Self::Max => {}
        }
        Ok(())
    }
}

/// Combines the elements along some axes.
pub fn reduce(op: ReduceOp, x: &Tensor, axes: &[usize], keep_dims: bool) -> Result<Tensor> {
    op.check(x.dtype())?;
    let (shape, set) = (x.shape(), AxisSet::new(axes, x.shape().len())?);
    let count: usize = axes.iter().map(|&axis| shape[axis]).product();
    if count == 0 && matches!(op, ReduceOp::Min | ReduceOp::Max) {
        return Err(TensorError::Invalid(format!("there is no {} of no elements", op.name())));
    }
    let mut output = x.clone();
    let (mut end, mut inner) = (shape.len(), 1);
    while end > 0 {
        let start = (0..end).rev().take_while(|&axis| set.has(axis) == set.has(end - 1)).last().unwrap_or(0);
        let (outer, length) = (shape[..start].iter().product(), shape[start..end].iter().product());
        if !set.has(start) {
            inner *= length;
        } else if length != 1 {
            let mut fewer = Tensor::scratch(x.dtype(), &[outer, inner])?;
            reduce_group(op, x.dtype(), fewer.bytes_mut(), output.bytes(), Around { outer, length, inner })?;
            output = fewer;
        }
        end = start;
    }
    if op == ReduceOp::Mean {
        output.make_exclusive()?;
        for_type!(floats, x.dtype(), |T| {
            in_stretches(output.bytes_mut(), |_, sums| {
                each(sums, None, |sum: T| sum / T::narrow(count as f64))
            });
            Ok(())
        })?;
    }
    let kept = |(axis, &length)| if set.has(axis) { keep_dims.then_some(1) } else { Some(length) };
    output.reshaped(&shape.iter().enumerate().filter_map(kept).collect::<Shape>())
}

/// The one pass that a reduction takes, if its axes are adjacent and there is something to combine.
pub(super) fn only_group(shape: &[usize], axes: &[usize]) -> Option<Around> {
    let (start, end) = (*axes.iter().min()?, axes.iter().max()? + 1);
    let [outer, length, inner] =
        [0..start, start..end, end..shape.len()].map(|axes| shape[axes].iter().product());
    (end - start == axes.len() && length > 1).then_some(Around { outer, length, inner })
}

pub(super) fn reduce_group(
    op: ReduceOp,
    dtype: DType,
    output: &mut [u8],
    x: &[u8],
    around: Around,
) -> Result<()> {
    let is_sum_of_lines =
        matches!(op, ReduceOp::Sum | ReduceOp::Mean) && around.inner == 1 && around.outer > 1;
    if is_sum_of_lines
        && dtype.is_float()
        && !x.is_empty()
        && Pairwise::ELEMENTS.split(around.length).is_none()
    {
        return for_type!(floats, dtype, |T| {
            T::tiles().sum_lines(bytemuck::cast_slice_mut(output), bytemuck::cast_slice(x));
            Ok(())
        });
    }
    for_type!(any, dtype, |T| {
        let (results, x) = (bytemuck::cast_slice_mut::<_, T>(output), bytemuck::cast_slice(x));
        match op {
            ReduceOp::Sum | ReduceOp::Mean | ReduceOp::Any => fold(results, x, around, T::ZERO, T::plus),
            ReduceOp::Prod | ReduceOp::All => fold(results, x, around, T::ONE, T::times),
            ReduceOp::Min => fold(results, x, around, T::GREATEST, T::lesser),
            ReduceOp::Max => fold(results, x, around, T::LEAST, T::greater),
        }
    })
}

/// The sum of each of `x`'s lines.
pub(super) fn sum_lines<T: Number>(sums: &mut [T], x: &[T]) -> Result<()> {
    let around = Around { outer: sums.len(), length: x.len() / sums.len(), inner: 1 };
    reduce_group(ReduceOp::Sum, T::DTYPE, bytemuck::cast_slice_mut(sums), bytemuck::cast_slice(x), around)
}

fn fold<T: Number>(
    results: &mut [T],
    x: &[T],
    around: Around,
    identity: T,
    f: impl Fn(T, T) -> T + Copy,
) -> Result<()> {
    if x.is_empty() {
        in_stretches(results, |_, stretch| stretch.fill(identity));
        return Ok(());
    }
    let is_long =
        if around.inner == 1 { Pairwise::ELEMENTS } else { Pairwise::ROWS }.split(around.length).is_some();
    let partials = [Pairwise::ROWS.height(around.length), around.inner];
    let mut partials =
        (is_long && around.inner > 1).then(|| Tensor::scratch(T::DTYPE, &partials)).transpose()?;
    let partials = partials.as_mut().map_or(&mut [][..], Tensor::values_mut);
    let blocks = x.chunks_exact(around.block());
    vectorized(
        #[inline(always)]
        || {
            let mut covered = Counter::default();
            for (results, block) in results.chunks_exact_mut(around.inner).zip(blocks) {
                covered.add(block.len());
                match results {
                    [result] if !is_long || !T::DTYPE.is_float() && block.len() <= STRETCH => {
                        *result = fold_short(block, identity, f)
                    }
                    [result] => *result = fold_long(block, identity, f),
                    _ if !is_long => fold_rows(results, block, f),
                    _ => fold_many_rows(results, block, partials, f),
                }
            }
            for span in stretches(results.len()) {
                results[span].iter_mut().for_each(|result| *result = result.canonical());
            }
        },
    );
    Ok(())
}

/// `partials` has room for a row at each level of the tree.
fn fold_many_rows<T: Copy>(results: &mut [T], block: &[T], partials: &mut [T], f: impl Fn(T, T) -> T + Copy) {
    let Some(first_rows) = Pairwise::ROWS.split(block.len() / results.len()) else {
        return vectorized(
            #[inline(always)]
            || fold_rows(results, block, f),
        );
    };
    if block.len() > STRETCH {
        cancel::check();
    }
    let (first, second) = block.split_at(first_rows * results.len());
    let (partial, partials) = partials.split_at_mut(results.len());
    fold_many_rows(results, first, partials, f);
    fold_many_rows(partial, second, partials, f);
    vectorized(
        #[inline(always)]
        || combine(results, partial, &f),
    );
}

#[inline(always)]
fn fold_rows<T: Copy>(results: &mut [T], block: &[T], f: impl Fn(T, T) -> T) {
    let (first, rest) = block.split_at(results.len());
    cancel::copy(results, first);
    let mut covered = Counter::default();
    for row in rest.chunks_exact(first.len()) {
        covered.add(row.len());
        combine(results, row, &f);
    }
}

#[inline(always)]
fn combine<T: Copy>(results: &mut [T], row: &[T], f: &impl Fn(T, T) -> T) {
    in_stretches(
        results,
        #[inline(always)]
        |start, results| {
            for (result, &x) in results.iter_mut().zip(&row[start..]) {
                *result = f(*result, x);
            }
        },
    );
}

#[inline(always)]
fn fold_short<T: Number>(line: &[T], identity: T, f: impl Fn(T, T) -> T) -> T {
    if !T::DTYPE.is_float() {
        // Every order gives the same answer, so the compiler may choose.
        return line.iter().fold(identity, |result, &x| f(result, x));
    }
    let mut lanes = [identity; LANES];
    let (whole, rest) = line.as_chunks::<LANES>();
    for chunk in whole {
        for lane in 0..LANES {
            lanes[lane] = f(lanes[lane], chunk[lane]);
        }
    }
    for (lane, &x) in lanes.iter_mut().zip(rest) {
        *lane = f(*lane, x);
    }
    for half in [LANES / 2, LANES / 4, LANES / 8, LANES / 16] {
        for lane in 0..half {
            lanes[lane] = f(lanes[lane], lanes[lane + half]);
        }
    }
    lanes[0]
}

fn fold_long<T: Number>(line: &[T], identity: T, f: impl Fn(T, T) -> T + Copy) -> T {
    let Some(first_length) = Pairwise::ELEMENTS.split(line.len()) else {
        return vectorized(
            #[inline(always)]
            || fold_short(line, identity, f),
        );
    };
    if line.len() > STRETCH {
        cancel::check();
    }
    let (first, second) = line.split_at(first_length);
    f(fold_long(first, identity, f), fold_long(second, identity, f))
}

/// Sums over the axes that broadcasting `shape` to `x`'s would add or stretch.
pub fn sum_to(x: &Tensor, shape: &[usize]) -> Result<Tensor> {
    check_stretches(shape, x.shape())?;
    let added = x.shape().len() - shape.len();
    let summed = |&axis: &usize| axis < added || shape[axis - added] != x.shape()[axis];
    reduce(ReduceOp::Sum, x, &(0..x.shape().len()).filter(summed).collect::<Shape>(), false)?.reshaped(shape)
}

/// Running sums along an axis, from its start or from its end.
pub fn cumsum(x: &mut Tensor, axis: usize, reverse: bool) -> Result<Tensor> {
    let around = Around::new(x.shape(), axis)?;
    x.make_exclusive()?;
    for_type!(numbers, x.dtype(), |T| {
        let mut covered = Counter::default();
        for block in x.values_mut::<T>().chunks_exact_mut(around.block().max(1)) {
            covered.add(block.len());
            match (around.inner, reverse) {
                (1, false) => run_along(block.iter_mut()),
                (1, true) => run_along(block.iter_mut().rev()),
                (inner, false) => run_sums(block.chunks_exact_mut(inner)),
                (inner, true) => run_sums(block.chunks_exact_mut(inner).rev()),
            }
        }
        Ok(x.clone())
    })
}

fn run_along<'a, T: Number>(mut line: impl Iterator<Item = &'a mut T>) {
    let Some(&mut mut sum) = line.next() else { return };
    for x in line.cancellable() {
        sum = x.plus(sum);
        *x = sum.canonical();
    }
}

fn run_sums<'a, T: Number>(rows: impl Iterator<Item = &'a mut [T]>) {
    let mut covered = Counter::default();
    rows.reduce(|previous, row| {
        covered.add(row.len());
        accumulate(row, previous);
        row
    });
}
