//! From a route's distinct rows to the sums of its sources' bags.

use std::ops::Range;

use smallvec::SmallVec;
use stepwise_graph::Pure;
use stepwise_graph::ops::Reduce;
use stepwise_program::Pooling;
use stepwise_tensor::cancel::Counter;
use stepwise_tensor::kernels::{self, BinaryOp, Number, Pairwise, ReduceOp};
use stepwise_tensor::{DType, Result, Shape, Tensor, prefetch, prefetch_output, rows_ahead, vectorized};

use super::{Source, segments, spans};
use crate::exchange::map::Map;
use crate::exchange::{alike_rows, cores_for_rows, mismatch, stitch_one};

/// From each target's rows to the sums of some sources' bags.
pub(crate) fn pool(pooling: &Pooling, map: &Tensor, inputs: &[Tensor]) -> Result<Vec<Tensor>> {
    let (whole, map) = (map, Map::from_tensor(map));
    let (inputs, targets) = inputs.split_at(inputs.len().saturating_sub(map.targets()));
    let first = alike_rows(targets)?;
    if !targets.iter().map(Tensor::rows).eq(map.counts()) {
        return Err(mismatch("the rows do not match the ids that were routed"));
    }
    let zeroes = map.has_no_row().then(|| Tensor::zeros(first.dtype(), first.row_shape())).transpose()?;
    let floats = targets.iter().chain(&zeroes).map(Tensor::values::<f32>);
    let floats: Option<SmallVec<[_; 64]>> = (first.dtype() == DType::F32).then(|| floats.collect());
    let sources = Source::each_in(inputs, pooling.bags, pooling.sources.len());
    let width = first.row_shape().iter().product();
    // Room is made for the usual sources' sums, and then all are filled at once.
    let begin = |((index, ids), source): ((u32, Shape), _)| {
        if let Some(targets) = &floats
            && let Some((sums, bags)) = room_for(&pooling.sum, source, &ids, first.row_shape())?
        {
            let (picks, weights) = (map.picks_of(index as usize), source.weights.map(Tensor::values));
            return Ok((sums, Some((Rows { targets, picks, weights, width }, bags))));
        }
        let rows = source.weigh(stitch_one(index, whole, targets)?)?;
        let inputs = [rows].into_iter().chain(source.runs.map(segments).transpose()?);
        let sums = pooling.sum.eval(&mut Vec::from_iter(inputs.chain(source.rest.iter().cloned())))?;
        Ok((sums.into_iter().next().expect("a sum has an output"), None))
    };
    let shapes = pooling.sources.clone().zip(map.shapes().skip(pooling.sources.start as usize));
    let mut all = shapes.zip(sources).map(begin).collect::<Result<Vec<_>>>()?;
    let count = all.iter().filter_map(|(_, left)| left.map(|(rows, _)| rows.picks.len())).sum();
    let unfilled = all.iter_mut().filter_map(|(sums, left)| Some(((*left)?, sums.values_mut())));
    cores_for_rows(count, width).share(unfilled, |unfilled| {
        for ((rows, bags), sums) in unfilled {
            rows.fill(sums, bags)?;
        }
        Ok(())
    })?;
    let finish = |(mut sums, left): (Tensor, _)| match (&pooling.sum, left) {
        (Pure::Reduce(Reduce { op: ReduceOp::Mean, .. }), Some((_, Lengths::Even(length)))) => {
            kernels::binary(BinaryOp::Div, &mut sums, &mut Tensor::scalar(length as f32))
        }
        _ => Ok(sums),
    };
    all.into_iter().map(finish).collect()
}

/// How one source's ids are divided into bags.
#[derive(Clone, Copy)]
enum Lengths<'a> {
    Runs(&'a Tensor),
    Even(usize),
}

/// Room for what `sum` gives for one source, unless the inputs are unusual.
fn room_for<'a>(
    sum: &Pure,
    source: Source<'a>,
    ids: &[usize],
    row: &[usize],
) -> Result<Option<(Tensor, Lengths<'a>)>> {
    match (sum, source.runs, ids.split_last()) {
        (_, Some(runs), _) => {
            let Some(bags) = source.segments_of(sum).filter(|&bags| source.fits(ids, bags)) else {
                return Ok(None);
            };
            let shape = Shape::from_iter([bags].iter().chain(row).copied());
            Ok(Some((Tensor::zeros(DType::F32, &shape)?, Lengths::Runs(runs))))
        }
        // A sum of single numbers is taken in lanes, and one of a single row leaves its NaNs as they are.
        (Pure::Reduce(Reduce { keep_dims, .. }), None, Some((&length, bags)))
            if row.iter().product::<usize>() > 1 && length > 1 && source.fits(ids, 0) =>
        {
            let shape = Shape::from_iter(bags.iter().chain(keep_dims.then_some(&1)).chain(row).copied());
            Ok(Some((Tensor::scratch(DType::F32, &shape)?, Lengths::Even(length))))
        }
        _ => Ok(None),
    }
}

/// About how many bytes [`pool`] passes over.
pub(crate) fn bytes_to_pool(pooling: &Pooling, map: &Tensor, inputs: &[Tensor]) -> f64 {
    let (map, Range { start, end }) = (Map::from_tensor(map), &pooling.sources);
    let (inputs, targets) = inputs.split_at(inputs.len().saturating_sub(map.targets()));
    let bags = Source::each_in(inputs, pooling.bags, pooling.sources.len())
        .filter_map(|it| it.segments_of(&pooling.sum));
    let rows = f64::from(map.sources[*end as usize] - map.sources[*start as usize])
        + bags.map(|it| it as f64).sum::<f64>();
    rows * (size_of::<[u32; 2]>() + targets.first().map_or(0, Tensor::row_bytes)) as f64
}

/// Rows that are to be summed, as `[tensor, position]` among some tensors.
#[derive(Clone, Copy)]
struct Rows<'a> {
    targets: &'a [&'a [f32]],
    picks: &'a [[u32; 2]],
    weights: Option<&'a [f32]>,
    width: usize,
}

impl Rows<'_> {
    /// Writes the sum of each bag, into the room from [`room_for`].
    fn fill(&self, sums: &mut [f32], bags: Lengths) -> Result<()> {
        let (width, mut covered) = (self.width, Counter::default());
        match bags {
            Lengths::Runs(runs) => vectorized(
                #[inline(always)]
                || {
                    for (bag, span) in spans(runs) {
                        self.add(&mut sums[bag as usize * width..][..width], span, &mut covered);
                    }
                },
            ),
            Lengths::Even(length) => {
                let levels = Pairwise::ROWS.split(length).map_or(0, |_| length.ilog2() as usize);
                let mut partials = Tensor::scratch(DType::F32, &[levels, width])?;
                let partials = partials.values_mut();
                for (bag, out) in sums.chunks_exact_mut(width).enumerate() {
                    self.sum_pairwise(out, bag * length..(bag + 1) * length, partials, &mut covered);
                }
            }
        }
        Ok(())
    }

    /// `partials` has room for a row at each level of the tree.
    fn sum_pairwise(&self, out: &mut [f32], span: Range<usize>, partials: &mut [f32], covered: &mut Counter) {
        let Some(first) = Pairwise::ROWS.split(span.len()) else {
            return vectorized(
                #[inline(always)]
                || {
                    prefetch_output(out);
                    // Only this zero leaves the first row's zeroes their signs.
                    out.fill(-0.0);
                    self.add(out, span, covered);
                },
            );
        };
        let (second, partials) = partials.split_at_mut(self.width);
        self.sum_pairwise(out, span.start..span.start + first, partials, covered);
        self.sum_pairwise(second, span.start + first..span.end, partials, covered);
        kernels::accumulate(out, second);
    }

    /// Adds some of the rows to `out`, one after another.
    #[inline(always)]
    fn add(&self, out: &mut [f32], span: Range<usize>, covered: &mut Counter) {
        let done = self.add_columns::<128>(out, 0, &span, covered);
        let done = self.add_columns::<64>(out, done, &span, covered);
        let done = self.add_columns::<32>(out, done, &span, covered);
        let done = self.add_columns::<16>(out, done, &span, covered);
        let done = self.add_columns::<4>(out, done, &span, covered);
        self.add_columns::<1>(out, done, &span, covered);
    }

    /// Does that from column `start`, in registers, for as long as `N` columns are left. Says where it stopped.
    #[inline(always)]
    fn add_columns<const N: usize>(
        &self,
        out: &mut [f32],
        mut start: usize,
        span: &Range<usize>,
        covered: &mut Counter,
    ) -> usize {
        let (width, ahead) = (self.width, rows_ahead(N * size_of::<f32>()));
        let row = |[target, position]: [u32; 2]| &self.targets[target as usize][position as usize * width..];
        while let Some(block) = out[start..].first_chunk_mut::<N>() {
            let mut sums = *block;
            for at in span.clone() {
                covered.add(N);
                if let Some(&later) = self.picks.get(at + ahead) {
                    prefetch(bytemuck::cast_slice(&row(later)[start..][..N]));
                }
                let (terms, weight) =
                    (&row(self.picks[at])[start..][..N], self.weights.map_or(1.0, |it| it[at]));
                for column in 0..N {
                    sums[column] += terms[column] * weight;
                }
            }
            for column in 0..N {
                block[column] = sums[column].canonical();
            }
            start += N;
        }
        start
    }
}
