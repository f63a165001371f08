//! Kernels that read or write at positions that another tensor gives.

use super::checks::check_same_type;
use super::walk::{Around, splice};
use super::{Number, accumulate, cast, check_ids};
use crate::cancel::{self, Cancellable, Counter, STRETCH, in_stretches, stretches};
use crate::isa::vectorized;
use crate::{DType, Result, Tensor, TensorError, ensure};

/// Ids that are known to lie on an axis.
struct Positions {
    ids: Tensor,
    size: usize,
}

impl Positions {
    /// Accepts `0..size`.
    fn strict(ids: &Tensor, size: usize) -> Result<Self> {
        Self::within(ids, 0, size)
    }

    /// Accepts negative ids too, counting them from the end.
    fn wrapping(ids: &Tensor, size: usize) -> Result<Self> {
        Self::within(ids, -i64::try_from(size).unwrap_or(i64::MAX), size)
    }

    fn within(ids: &Tensor, least: i64, size: usize) -> Result<Self> {
        check_ids(ids.dtype())?;
        let ids = cast(ids, DType::I64)?;
        let (values, end) = (ids.values::<i64>(), i64::try_from(size).unwrap_or(i64::MAX));
        let is_outside = |id: i64| (id < least) | (id >= end);
        let has_any = |stretch: &&[i64]| {
            vectorized(
                #[inline(always)]
                || stretch.iter().fold(false, |any, &id| any | is_outside(id)),
            )
        };
        let flawed = stretches(values.len()).map(|span| &values[span]).find(has_any);
        match flawed.and_then(|stretch| stretch.iter().find(|&&id| is_outside(id))) {
            Some(&index) => Err(TensorError::OutOfRange { index, size }),
            None => Ok(Self { ids, size }),
        }
    }

    fn iter(&self) -> impl Iterator<Item = usize> {
        self.ids
            .values::<i64>()
            .iter()
            .cancellable()
            .map(|&id| if id < 0 { self.size - id.unsigned_abs() as usize } else { id as usize })
    }
}

/// The int64 vector `0..length`.
pub fn arange(length: usize) -> Result<Tensor> {
    let mut output = Tensor::scratch(DType::I64, &[length])?;
    in_stretches(output.values_mut(), |start, stretch| {
        stretch.iter_mut().enumerate().for_each(|(position, out)| *out = (start + position) as i64)
    });
    Ok(output)
}

/// `numpy.take`.
pub fn gather(x: &Tensor, ids: &Tensor, axis: usize) -> Result<Tensor> {
    let around = Around::new(x.shape(), axis)?;
    let positions = Positions::wrapping(ids, around.length)?;
    let mut output = Tensor::scratch(x.dtype(), &splice(x.shape(), axis, ids.shape()))?;
    if output.is_empty() {
        return Ok(output);
    }
    for_type!(stored, x.dtype(), |T| {
        let taken = output.values_mut::<T>().chunks_exact_mut(ids.len() * around.inner);
        let mut covered = Counter::default();
        for (taken, block) in taken.zip(x.values::<T>().chunks_exact(around.block())) {
            if around.inner == 1 {
                take_elements(taken, block, positions.ids.values(), &mut covered);
                continue;
            }
            for (position, row) in positions.iter().zip(taken.chunks_exact_mut(around.inner)) {
                covered.add(row.len());
                cancel::copy(row, &block[position * around.inner..][..around.inner]);
            }
        }
        Ok(output)
    })
}

#[inline(always)]
fn copy_row<T: Copy>(to: &mut [T], from: &[T]) {
    match to {
        [only] => *only = from[0],
        _ => cancel::copy(to, from),
    }
}

/// Takes single elements of a line, by ids that are known to lie on it. A negative one counts from its end.
fn take_elements<T: Copy>(taken: &mut [T], line: &[T], ids: &[i64], covered: &mut Counter) {
    let position = |id: i64| (id + ((id >> 63) & line.len() as i64)) as usize;
    for (taken, ids) in taken.chunks_mut(STRETCH).zip(ids.chunks(STRETCH)) {
        covered.add(ids.len());
        taken.iter_mut().zip(ids).for_each(|(out, &id)| *out = line[position(id)]);
    }
}

/// `x`, with `values` added or assigned where [`gather`] would read, in order of position.
pub fn scatter(x: &mut Tensor, ids: &Tensor, values: &Tensor, axis: usize, add: bool) -> Result<Tensor> {
    check_same_type(x.dtype(), values.dtype())?;
    let around = Around::new(x.shape(), axis)?;
    let wanted = splice(x.shape(), axis, ids.shape());
    ensure!(values.shape() == &wanted[..], "the values need shape {wanted:?}, not {:?}", values.shape());
    write_rows(x, around, &Positions::wrapping(ids, around.length)?, values, add)?;
    Ok(x.clone())
}

fn write_rows(
    x: &mut Tensor,
    around: Around,
    positions: &Positions,
    values: &Tensor,
    add: bool,
) -> Result<()> {
    if values.is_empty() {
        return Ok(());
    }
    x.make_exclusive()?;
    for_type!(any, x.dtype(), |T| {
        let mut rows = values.values::<T>().chunks_exact(around.inner);
        let mut covered = Counter::default();
        for block in x.values_mut::<T>().chunks_exact_mut(around.block()) {
            for (position, row) in positions.iter().zip(&mut rows) {
                covered.add(row.len());
                let target = &mut block[position * around.inner..][..around.inner];
                match target {
                    [sum] if add => *sum = sum.plus(row[0]).canonical(),
                    _ if add => accumulate(target, row),
                    _ => copy_row(target, row),
                }
            }
        }
        Ok(())
    })
}

/// The segment of each row of `values`, and the shape of a result that has a row for each segment.
fn segmented(values: &Tensor, ids: &Tensor, segments: usize) -> Result<(Positions, Vec<usize>)> {
    let (shape, outer) = (values.shape(), ids.shape());
    ensure!(shape.starts_with(outer), "values of shape {shape:?} do not fit ids of shape {outer:?}");
    Ok((Positions::strict(ids, segments)?, [&[segments], &shape[outer.len()..]].concat()))
}

/// Row `i` is the sum of the values whose id is `i`, in order of position.
pub fn segment_sum(values: &Tensor, ids: &Tensor, segments: usize) -> Result<Tensor> {
    let (positions, shape) = segmented(values, ids, segments)?;
    let mut sums = Tensor::zeros(values.dtype(), &shape)?;
    let around = Around::new(sums.shape(), 0)?;
    write_rows(&mut sums, around, &positions, values, true)?;
    Ok(sums)
}

/// Row `i` is the elementwise maximum of the values whose id is `i`, or the type's least value if there are none.
pub fn segment_max(values: &Tensor, ids: &Tensor, segments: usize) -> Result<Tensor> {
    let (positions, shape) = segmented(values, ids, segments)?;
    let mut output = Tensor::scratch(values.dtype(), &shape)?;
    if output.is_empty() {
        return Ok(output);
    }
    let width = output.len() / segments;
    for_type!(any, values.dtype(), |T| {
        let maxima = output.values_mut::<T>();
        in_stretches(maxima, |_, stretch| stretch.fill(T::LEAST));
        let mut covered = Counter::default();
        for (position, row) in positions.iter().zip(values.values::<T>().chunks_exact(width)) {
            covered.add(width);
            in_stretches(&mut maxima[position * width..][..width], |start, maxima| {
                for (maximum, &value) in maxima.iter_mut().zip(&row[start..]) {
                    *maximum = maximum.greater(value).canonical();
                }
            });
        }
        Ok(output)
    })
}

/// Carries on with a [`segment_sum`], given its next values and their ids.
pub fn add_to_segments(sums: &mut Tensor, values: &Tensor, ids: &Tensor) -> Result<Tensor> {
    Positions::strict(ids, sums.rows())?;
    scatter(sums, ids, values, 0, true)
}

/// `numpy.take_along_axis`, without broadcasting.
pub fn take_along_axis(x: &Tensor, ids: &Tensor, axis: usize) -> Result<Tensor> {
    let (from, to) = (Around::new(x.shape(), axis)?, Around::new(ids.shape(), axis)?);
    let fits = ids.shape() == &splice(x.shape(), axis, &[to.length])[..];
    ensure!(fits, "shapes {:?} and {:?} differ away from axis {axis}", x.shape(), ids.shape());
    let positions = Positions::wrapping(ids, from.length)?;
    let mut output = Tensor::scratch(x.dtype(), ids.shape())?;
    for_type!(any, x.dtype(), |T| {
        let taken = output.values_mut::<T>().chunks_exact_mut(to.block().max(1));
        let blocks = taken.zip(x.values::<T>().chunks_exact(from.block().max(1)));
        if from.inner == 1 {
            let (ids, mut covered) =
                (positions.ids.values::<i64>().chunks_exact(to.length.max(1)), Counter::default());
            blocks.zip(ids).for_each(|((taken, line), ids)| take_elements(taken, line, ids, &mut covered));
            return Ok(output);
        }
        let mut positions = positions.iter();
        for (taken, block) in blocks {
            let mut column = 0;
            for (out, position) in taken.iter_mut().zip(&mut positions) {
                *out = block[position * from.inner + column];
                column = if column + 1 == from.inner { 0 } else { column + 1 };
            }
        }
        Ok(output)
    })
}

/// A new last axis that is 1 at each id and 0 elsewhere.
pub fn one_hot(ids: &Tensor, depth: usize, dtype: DType) -> Result<Tensor> {
    let positions = Positions::strict(ids, depth)?;
    let mut output = Tensor::zeros(dtype, &[ids.shape(), &[depth]].concat())?;
    for_type!(any, dtype, |T| {
        let values = output.values_mut();
        positions.iter().enumerate().for_each(|(row, position)| values[row * depth + position] = T::ONE);
        Ok(output)
    })
}

/// Each row of `x`, as many times as its count says.
pub fn repeat(x: &Tensor, counts: &Tensor) -> Result<Tensor> {
    check_ids(counts.dtype())?;
    let around = Around::new(x.shape(), 0)?;
    let fits = counts.shape() == [around.length];
    ensure!(fits, "shape {:?} needs a count for each row, not {:?}", x.shape(), counts.shape());
    let counts = cast(counts, DType::I64)?;
    let counts = counts.values::<i64>();
    let mut total = 0;
    for stretch in stretches(counts.len()).map(|span| &counts[span]) {
        if let Some(count) = stretch.iter().find(|&&count| count < 0) {
            return Err(TensorError::Invalid(format!("cannot repeat a row {count} times")));
        }
        total = stretch.iter().fold(total, |total: usize, &count| total.saturating_add(count as usize));
    }
    let mut output = Tensor::scratch(x.dtype(), &splice(x.shape(), 0, &[total]))?;
    for_type!(any, x.dtype(), |T| {
        if around.inner == 1 {
            repeat_elements::<T>(output.values_mut(), x.values(), counts);
            return Ok(output);
        }
        let mut rows = output.values_mut::<T>().chunks_exact_mut(around.inner.max(1));
        let mut covered = Counter::default();
        for (row, &count) in x.values::<T>().chunks_exact(around.inner.max(1)).zip(counts).cancellable() {
            for copy in rows.by_ref().take(count as usize) {
                covered.add(row.len());
                copy_row(copy, row);
            }
        }
        Ok(output)
    })
}

/// Short counts cannot be predicted, so each element is written a fixed number of times, and the next overwrites the excess.
fn repeat_elements<T: Copy>(mut output: &mut [T], x: &[T], counts: &[i64]) {
    const SHORT: usize = 8;
    let mut covered = Counter::default();
    for (&x, &count) in x.iter().zip(counts).cancellable() {
        match output.first_chunk_mut::<SHORT>() {
            Some(copies) if count as usize <= SHORT => *copies = [x; SHORT],
            _ => {
                covered.add(count as usize);
                in_stretches(&mut output[..count as usize], |_, stretch| stretch.fill(x))
            }
        }
        output = &mut output[count as usize..];
    }
}
