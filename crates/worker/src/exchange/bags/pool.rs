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
use crate::exchange::{alike_rows, mismatch, stitch_one};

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
    let pool = |((index, ids), source): ((u32, Shape), Source)| {
        if let Some(targets) = &floats {
            let (picks, width) = (map.picks_of(index as usize), first.row_shape().iter().product());
            let rows = Rows { targets, picks, weights: source.weights.map(Tensor::values), width };
            if let Some(sums) = rows.pool(&pooling.sum, source, &ids, first.row_shape())? {
                return Ok(sums);
            }
        }
        let rows = source.weigh(stitch_one(index, whole, targets)?)?;
        let inputs = [rows].into_iter().chain(source.runs.map(segments).transpose()?);
        Ok(pooling.sum.eval(&mut Vec::from_iter(inputs.chain(source.rest.iter().cloned())))?.swap_remove(0))
    };
    pooling
        .sources
        .clone()
        .zip(map.shapes().skip(pooling.sources.start as usize))
        .zip(sources)
        .map(pool)
        .collect()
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
    /// What `sum` gives for these rows, unless the inputs are unusual.
    fn pool(&self, sum: &Pure, source: Source, ids: &[usize], row: &[usize]) -> Result<Option<Tensor>> {
        let width = self.width;
        match (sum, source.runs, ids.split_last()) {
            (_, Some(runs), _) => {
                let Some(bags) = source.segments_of(sum).filter(|&bags| source.fits(ids, bags)) else {
                    return Ok(None);
                };
                let mut sums =
                    Tensor::zeros(DType::F32, &Shape::from_iter([bags].iter().chain(row).copied()))?;
                let out = sums.values_mut::<f32>();
                vectorized(
                    #[inline(always)]
                    || {
                        let mut covered = Counter::default();
                        for (bag, span) in spans(runs) {
                            self.add(&mut out[bag as usize * width..][..width], span, &mut covered);
                        }
                    },
                );
                Ok(Some(sums))
            }
            // A sum of single numbers is taken in lanes, and one of a single row leaves its NaNs as they are.
            (Pure::Reduce(Reduce { op, keep_dims, .. }), None, Some((&length, bags)))
                if width > 1 && length > 1 && source.fits(ids, 0) =>
            {
                let shape = Shape::from_iter(bags.iter().chain(keep_dims.then_some(&1)).chain(row).copied());
                let mut sums = Tensor::scratch(DType::F32, &shape)?;
                let levels = Pairwise::ROWS.split(length).map_or(0, |_| length.ilog2() as usize);
                let (mut partials, mut covered) =
                    (Tensor::scratch(DType::F32, &[levels, width])?, Counter::default());
                let partials = partials.values_mut();
                for (bag, out) in sums.values_mut().chunks_exact_mut(width).enumerate() {
                    self.sum_pairwise(out, bag * length..(bag + 1) * length, partials, &mut covered);
                }
                if *op == ReduceOp::Mean {
                    sums = kernels::binary(BinaryOp::Div, &mut sums, &mut Tensor::scalar(length as f32))?;
                }
                Ok(Some(sums))
            }
            _ => Ok(None),
        }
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
