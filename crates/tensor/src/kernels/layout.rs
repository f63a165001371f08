//! Kernels that move elements without looking at them.

use std::ops::Range;

use super::checks::check_same_type;
use super::matmul::transpose_matrices;
use super::walk::{Around, Walk, check_stretches, splice, strides};
use super::{check_axis, check_permutation};
use crate::cancel::{self, Counter, in_stretches};
use crate::idle_cores::Borrowed;
use crate::{
    Element, Result, Shape, Tensor, TensorError, copy_row, ensure, mismatch, prefetch, prefetch_output,
};

/// A matrix with a side shorter than this would leave most of each vector empty.
const LEAST_SQUARE: usize = 16;

/// Copies `x` into a new tensor, reading it with the given strides.
fn restride(x: &Tensor, shape: &[usize], strides: Shape) -> Result<Tensor> {
    let mut output = Tensor::scratch(x.dtype(), shape)?;
    let walk = Walk::new(shape, [strides]);
    for_type!(stored, x.dtype(), |T| {
        copy_runs::<T>(&walk, output.values_mut(), x.values());
        Ok(output)
    })
}

fn copy_runs<T: Element>(walk: &Walk<1>, output: &mut [T], values: &[T]) {
    let [step] = walk.steps();
    walk.for_each(output, 1, |run, [start]| match step {
        0 => in_stretches(run, |_, stretch| stretch.fill(values[start])),
        1 => cancel::copy(run, &values[start..start + run.len()]),
        _ => in_stretches(run, |first, stretch| {
            let taken = values[start + first * step..].iter().step_by(step);
            stretch.iter_mut().zip(taken).for_each(|(out, &value)| *out = value)
        }),
    });
}

/// `x` stretched to a shape.
pub fn broadcast_to(x: &Tensor, shape: &[usize]) -> Result<Tensor> {
    check_stretches(x.shape(), shape)?;
    if Tensor::bytes_for(x.dtype(), shape)? == x.bytes().len() {
        return x.reshaped(shape);
    }
    restride(x, shape, strides(x.shape(), shape.len()))
}

/// Axis `i` of the output is axis `axes[i]` of `x`.
pub fn transpose(x: &Tensor, axes: &[usize]) -> Result<Tensor> {
    check_permutation(axes, x.shape().len())?;
    let permuted = |of: &[usize]| axes.iter().map(|&axis| of[axis]).collect::<Shape>();
    if axes.iter().filter(|&&axis| x.shape()[axis] != 1).is_sorted() {
        return x.reshaped(&permuted(x.shape()));
    }
    if let Some((stack, last)) = axes.split_last_chunk::<2>()
        && stack.iter().copied().eq(0..stack.len())
        && last.iter().all(|&axis| x.shape()[axis] >= LEAST_SQUARE)
        && x.dtype().is_float()
    {
        return transpose_matrices(x, &permuted(x.shape()));
    }
    restride(x, &permuted(x.shape()), permuted(&strides(x.shape(), axes.len())))
}

/// Runs of a slice that are this far apart are on different pages.
const FAR_BYTES: usize = 4096;
/// So many of a slice's runs are fetched ahead, and so many of each part's are joined before the next part's.
const BLOCKS_AT_ONCE: usize = 8;
/// How many parts ahead of its joining a part is fetched.
const PARTS_AHEAD: usize = 3;

/// Evenly spaced positions on an axis of some length.
#[derive(Clone, Copy, Debug)]
pub struct Stride {
    first: usize,
    step: i64,
    count: usize,
    length: usize,
}

impl Stride {
    /// What Python's `start:stop:step` picks from `length` items.
    pub fn new(start: Option<i64>, stop: Option<i64>, step: i64, length: usize) -> Result<Self> {
        ensure!(step != 0, "a slice's step cannot be zero");
        let end = length as i128;
        let (least, most) = if step > 0 { (0, end) } else { (-1, end - 1) };
        let resolve = |bound: i64| (i128::from(bound) + if bound < 0 { end } else { 0 }).clamp(least, most);
        let (from, to) = if step > 0 { (least, most) } else { (most, least) };
        let (first, stop) = (start.map_or(from, resolve), stop.map_or(to, resolve));
        let span = ((stop - first) * i128::from(step.signum())).max(0) as u64;
        Ok(Self {
            first: first.max(0) as usize,
            step,
            count: span.div_ceil(step.unsigned_abs()) as usize,
            length,
        })
    }

    /// The first position.
    pub fn first(self) -> usize {
        self.first
    }

    /// How many positions there are.
    pub fn count(self) -> usize {
        self.count
    }

    /// Calls `copy(offset in the slice, offset in the whole, bytes)` for each run that the two share.
    #[inline]
    fn for_each_run(self, Runs { blocks, row_bytes }: Runs, mut copy: impl FnMut(usize, usize, usize)) {
        let (runs, bytes) =
            if self.step == 1 { (1, self.count * row_bytes) } else { (self.count, row_bytes) };
        let mut covered = Counter::default();
        for block in 0..blocks {
            for run in 0..runs {
                covered.add(bytes);
                let position = (self.first as i64 + run as i64 * self.step) as usize;
                copy((block * runs + run) * bytes, (block * self.length + position) * row_bytes, bytes);
            }
        }
    }
}

/// What a slice has in common with the whole: the axes before the sliced one, and those after it.
struct Runs {
    blocks: usize,
    row_bytes: usize,
}

impl Runs {
    fn of(slice: &Tensor, axis: usize) -> Result<Self> {
        let Around { outer, inner, .. } = Around::new(slice.shape(), axis)?;
        Ok(Self { blocks: if slice.is_empty() { 0 } else { outer }, row_bytes: inner * slice.dtype().size() })
    }
}

/// Some positions along one axis. A run of the first axis shares `x`'s bytes.
pub fn slice(x: &Tensor, axis: usize, stride: Stride) -> Result<Tensor> {
    ensure!(x.shape().get(axis) == Some(&stride.length), "the slice does not fit shape {:?}", x.shape());
    match (axis, stride.step) {
        (0, 1) => return Ok(x.slice_rows(stride.first..stride.first + stride.count)),
        (_, 1) if stride.count == stride.length => return Ok(x.clone()),
        _ => {}
    }
    let mut output = Tensor::scratch(x.dtype(), &splice(x.shape(), axis, &[stride.count]))?;
    let (layout, whole) = (Runs::of(&output, axis)?, x.bytes());
    if stride.step != 1 && layout.row_bytes == x.dtype().size() && layout.blocks > 0 {
        return for_type!(stored, x.dtype(), |T| {
            let lines = output.values_mut::<T>().chunks_exact_mut(stride.count);
            let mut covered = Counter::default();
            for (taken, line) in lines.zip(x.values::<T>().chunks_exact(stride.length)) {
                let at = |index: usize| (stride.first as i64 + index as i64 * stride.step) as usize;
                covered.add(taken.len());
                in_stretches(taken, |first, stretch| {
                    stretch.iter_mut().enumerate().for_each(|(index, out)| *out = line[at(first + index)])
                });
            }
            Ok(output)
        });
    }
    let (part, block_bytes) = (output.bytes_mut(), whole.len() / layout.blocks.max(1));
    let ahead = if block_bytes >= FAR_BYTES { BLOCKS_AT_ONCE * block_bytes } else { 0 };
    stride.for_each_run(layout, |to, from, bytes| {
        // Short runs lie too far apart for the processor to fetch them ahead by itself.
        if let Some(later) = whole.get(from.saturating_add(ahead)..).filter(|_| ahead > 0) {
            prefetch(&later[..bytes.min(later.len())]);
            prefetch_output(&part[to..][..bytes]);
        }
        cancel::copy(&mut part[to..][..bytes], &whole[from..][..bytes])
    });
    Ok(output)
}

/// Zeroes, of which [`slice`] would give back `x`.
pub fn unslice(x: &Tensor, axis: usize, stride: Stride) -> Result<Tensor> {
    ensure!(x.shape().get(axis) == Some(&stride.count), "shape {:?} does not fit the slice", x.shape());
    let mut output = Tensor::zeros(x.dtype(), &splice(x.shape(), axis, &[stride.length]))?;
    let (whole, part) = (output.bytes_mut(), x.bytes());
    stride.for_each_run(Runs::of(x, axis)?, |from, to, bytes| {
        cancel::copy(&mut whole[to..][..bytes], &part[from..][..bytes])
    });
    Ok(output)
}

/// `x` with so many zeroes before and after it on each axis.
pub fn pad(x: &Tensor, widths: &[(usize, usize)]) -> Result<Tensor> {
    ensure!(widths.len() == x.shape().len(), "needs widths for each of {} axes", x.shape().len());
    let mut output = x.clone();
    for (axis, &(before, after)) in widths.iter().enumerate().filter(|(_, widths)| **widths != (0, 0)) {
        let count = x.shape()[axis];
        let length = count.saturating_add(before).saturating_add(after);
        output = unslice(&output, axis, Stride { first: before, step: 1, count, length })?;
    }
    Ok(output)
}

/// The parts, end to end along an axis.
pub fn concat(parts: &[Tensor], axis: usize) -> Result<Tensor> {
    let first = parts.first().ok_or_else(|| mismatch!("needs something to join"))?;
    let (shape, mut length) = (first.shape(), 0usize);
    check_axis(axis, shape.len())?;
    for part in parts {
        check_same_type(first.dtype(), part.dtype())?;
        let other = part.shape();
        let fits = other.len() == shape.len() && (0..shape.len()).all(|i| i == axis || other[i] == shape[i]);
        ensure!(fits, "cannot join {shape:?} and {other:?} along axis {axis}");
        length = length.checked_add(other[axis]).ok_or(TensorError::TooLarge(usize::MAX))?;
    }
    if shape[axis] == length {
        return Ok(first.clone());
    }
    let mut output = Tensor::scratch(first.dtype(), &splice(shape, axis, &[length]))?;
    let (Runs { blocks, row_bytes }, whole) = (Runs::of(&output, axis)?, output.bytes_mut());
    let block_bytes = length * row_bytes;
    if blocks > 0 {
        Borrowed::for_bytes(2 * whole.len()).fill(whole, BLOCKS_AT_ONCE * block_bytes, |start, piece| {
            let blocks = start / block_bytes..(start + piece.len()) / block_bytes;
            join_blocks(piece, blocks, parts, |part| part.shape()[axis] * row_bytes);
            Ok(())
        })?;
    }
    Ok(output)
}

/// Fills some blocks of a concatenation, each of which has one run of every part.
fn join_blocks(
    whole: &mut [u8],
    blocks: Range<usize>,
    parts: &[Tensor],
    run_bytes: impl Fn(&Tensor) -> usize,
) {
    let (block_bytes, mut covered) = (whole.len() / blocks.len(), Counter::default());
    // The output's lines are filled by all the parts while they are in the cache.
    let band = if block_bytes >= FAR_BYTES { BLOCKS_AT_ONCE } else { blocks.len() };
    for start in blocks.clone().step_by(band) {
        let (end, mut first) = (blocks.end.min(start + band), 0);
        for (index, part) in parts.iter().enumerate() {
            let (bytes, source) = (run_bytes(part), part.bytes());
            // A part's runs for one band are too few for the processor to fetch them ahead by itself.
            if let Some(later) = parts.get(index + PARTS_AHEAD).filter(|_| band < blocks.len()) {
                let bytes = run_bytes(later);
                later.bytes()[start * bytes..end * bytes].chunks(512).take(BLOCKS_AT_ONCE).for_each(prefetch);
            }
            for block in start..end {
                let run = &mut whole[(block - blocks.start) * block_bytes + first..][..bytes];
                prefetch_output(run);
                covered.add(bytes);
                copy_row(run, &source[block * bytes..][..bytes]);
            }
            first += bytes;
        }
    }
}
