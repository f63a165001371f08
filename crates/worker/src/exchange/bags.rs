//! Sums bags of rows straight from a route's distinct rows, and adds their gradients forward through it.
//!
//! Neither makes a row for each id, and both add in the order of the operations that they stand for. Inputs of any but the usual
//! types and shapes are handed to those operations, which also say what is wrong with them.

use std::ops::Range;

use smallvec::SmallVec;
use stepwise_graph::Pure;
use stepwise_graph::ops::{Reduce, SegmentSum};
use stepwise_program::{BagSums, Bags, Pooling};
use stepwise_tensor::cancel::{Cancellable, Counter, stretches};
use stepwise_tensor::kernels::{self, BinaryOp, Number, Pairwise, ReduceOp};
use stepwise_tensor::{DType, Result, Shape, Tensor, prefetch, rows_ahead, vectorized};

use super::combine::{sum_mentions, sums_for};
use super::map::Map;
use super::tree::Tree;
use super::{alike_rows, cut, mismatch, stitch_one};

/// See [`stepwise_program::Action::Runs`].
pub(crate) fn runs(segments: &Tensor) -> Result<Tensor> {
    let segments = kernels::cast(segments, DType::I64)?;
    let ids = segments.values::<i64>();
    let changes = |span: Range<usize>| {
        ids[span.clone()].iter().zip(&ids[span.start + 1..]).filter(|(a, b)| a != b).count()
    };
    let count = ids.len().min(1)
        + stretches(ids.len().saturating_sub(1)).filter(|span| !span.is_empty()).map(changes).sum::<usize>();
    let mut coded = Tensor::scratch(DType::I64, &[count, 2])?;
    let (pairs, mut run, mut last) =
        (coded.values_mut::<i64>().as_chunks_mut().0, 0, ids.first().copied().unwrap_or(0));
    for span in stretches(ids.len()) {
        for (&id, end) in ids[span.clone()].iter().zip(span.start as i64 + 1..) {
            // Where a run ends is a toss-up, so nothing here branches on it.
            run += usize::from(std::mem::replace(&mut last, id) != id);
            pairs[run] = [id, end];
        }
    }
    Ok(coded)
}

/// Each run's segment, and the positions of its ids.
fn spans(runs: &Tensor) -> impl Iterator<Item = (i64, Range<usize>)> {
    let span = |start: &mut usize, &[segment, end]: &[i64; 2]| {
        Some((segment, std::mem::replace(start, end as usize)..end as usize))
    };
    runs.values::<i64>().as_chunks().0.iter().cancellable().scan(0, span)
}

fn ids_in(runs: &Tensor) -> usize {
    runs.values::<i64>().last().map_or(0, |&end| end as usize)
}

/// Undoes [`runs`].
fn segments(runs: &Tensor) -> Result<Tensor> {
    let mut segments = Tensor::scratch(DType::I64, &[ids_in(runs)])?;
    let each = segments.values_mut::<i64>();
    spans(runs).for_each(|(segment, span)| each[span].fill(segment));
    Ok(segments)
}

/// What one source says of its bags.
#[derive(Clone, Copy)]
struct Source<'a> {
    runs: Option<&'a Tensor>,
    weights: Option<&'a Tensor>,
    /// The inputs that follow those.
    rest: &'a [Tensor],
}

impl<'a> Source<'a> {
    fn each_in(inputs: &'a [Tensor], bags: Bags, count: usize) -> impl Iterator<Item = Self> + Clone {
        let each = inputs.len() / count.max(1);
        (0..count).map(move |source| {
            let mut rest = &inputs[source * each..][..each];
            let [runs, weights] =
                [bags.is_ragged, bags.is_weighted].map(|has| has.then(|| rest.split_off_first()).flatten());
            Self { runs, weights, rest }
        })
    }

    /// Whether it has a weight for each of these ids, and puts each in one of so many bags.
    fn fits(&self, ids: &[usize], bags: usize) -> bool {
        let is_bag = |(segment, _)| (0..bags as i64).contains(&segment);
        self.weights.is_none_or(|it| it.shape().starts_with(ids))
            && self.runs.is_none_or(|runs| [ids_in(runs)] == ids && spans(runs).all(is_bag))
    }

    /// How many segments this sum has, if it is one of segments and that is a valid number.
    fn segments_of(&self, sum: &Pure) -> Option<usize> {
        let Pure::SegmentSum(SegmentSum { segments }) = sum else { return None };
        let given = self.rest.first().filter(|it| it.dtype() == DType::I64).map(|it| it.values::<i64>()[0]);
        segments.or(given.and_then(|it| it.try_into().ok()))
    }

    fn weigh(&self, mut rows: Tensor) -> Result<Tensor> {
        match self.weights {
            Some(weights) => kernels::binary(BinaryOp::Mul, &mut rows, &mut weights.clone()),
            None => Ok(rows),
        }
    }
}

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

/// About how many bytes [`combine_bags`] passes over.
pub(crate) fn bytes_to_combine(sums: &BagSums, map: &Tensor) -> f64 {
    let map = Map::from_tensor(map);
    let ids = map.ids_of(sums.targets.start as usize..sums.targets.end as usize);
    f64::from(map.starts[ids.end] - map.starts[ids.start])
        * 4.0
        * (2 + sums.row.iter().product::<usize>()) as f64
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

/// From a row for each of each source's bags to some targets' sums.
pub(crate) fn combine_bags(sums: &BagSums, map: &Tensor, inputs: &[Tensor]) -> Result<Vec<Tensor>> {
    let (BagSums { leaves, row, bags, .. }, map) = (sums, Map::from_tensor(map));
    let targets = sums.targets.start as usize..sums.targets.end as usize;
    let sources = Source::each_in(inputs, *bags, leaves.len()).zip(map.shapes());
    let is_usual = |(source, ids): (Source, Shape)| {
        let (values, outer) = (&source.rest[0], source.rest[0].shape().strip_suffix(&row[..]));
        let has_bags = match outer.and_then(<[_]>::split_last) {
            Some((&bags, [])) if source.runs.is_some() => source.fits(&ids, bags),
            Some((1, bags)) => source.runs.is_none() && bags == &ids[..ids.len() - 1] && source.fits(&ids, 0),
            _ => false,
        };
        has_bags && values.dtype() == DType::F32 && i32::try_from(values.len()).is_ok()
    };
    let all = if sources.clone().all(is_usual) {
        spread_and_sum(&map, map.ids_of(targets.clone()), leaves, row, sources)?
    } else {
        let spread = |(source, ids): (Source, Shape)| {
            let shape = [&ids, &row[..]].concat();
            let values = source.weigh(match source.runs {
                Some(runs) => kernels::gather(&source.rest[0], &segments(runs)?, 0)?,
                None => kernels::broadcast_to(&source.rest[0], &shape)?,
            })?;
            if bags.undoes_broadcast { kernels::sum_to(&values, &shape) } else { Ok(values) }
        };
        sums_for(targets.clone(), leaves, row, &map, &sources.map(spread).collect::<Result<Vec<_>>>()?)?
    };
    Ok(cut(&all, map.counts().skip(targets.start).take(targets.len())).collect())
}

fn spread_and_sum<'a>(
    map: &Map,
    ids: Range<usize>,
    leaves: &[u32],
    row: &[usize],
    sources: impl Iterator<Item = (Source<'a>, Shape)> + Clone,
) -> Result<Tensor> {
    let width = row.iter().product::<usize>();
    let finders =
        sources.clone().map(|(source, ids)| BagFinder::new(source, &ids)).collect::<Result<Vec<_>>>()?;
    let finders = Vec::from_iter(
        finders
            .iter()
            .zip(sources.clone())
            .map(|(finder, (source, _))| (finder.borrowed(), source.rest[0].values::<f32>())),
    );
    let finders = &finders[..];
    let mut sums = Tensor::scratch(DType::F32, &Shape::from_iter([ids.len()].iter().chain(row).copied()))?;
    let weights = sources.map(|(source, _)| source.weights.map(Tensor::values::<f32>));
    let Some(weights) = weights.collect::<Option<Vec<_>>>() else {
        sum_mentions(
            map,
            ids,
            leaves,
            width,
            #[inline(always)]
            |mention| term(finders, width, mention),
            sums.values_mut(),
        );
        return Ok(sums);
    };
    // A source's terms are scaled and summed first, and then the sources along the tree.
    let mut partials = Tensor::scratch(DType::F32, &[leaves.len(), width])?;
    let (partials, out) = (partials.values_mut::<f32>(), sums.values_mut::<f32>());
    vectorized(
        #[inline(always)]
        || {
            let (mut tree, mut covered, mut own_leaves) =
                (Tree::<f32>::new(), Counter::default(), Vec::new());
            for (sum, id) in out.chunks_exact_mut(width.max(1)).zip(ids) {
                let mentions = &map.mentions[map.starts[id] as usize..map.starts[id + 1] as usize];
                own_leaves.clear();
                for (own, partial) in
                    mentions.chunk_by(|a, b| a[0] == b[0]).zip(partials.chunks_exact_mut(width))
                {
                    own_leaves.push(leaves[own[0][0] as usize]);
                    partial.fill(-0.0);
                    for &mention @ [source, position] in own {
                        covered.add(width);
                        let weight = weights[source as usize][position as usize];
                        for (sum, term) in partial.iter_mut().zip(term(finders, width, mention)) {
                            *sum = (*sum + term * weight).canonical();
                        }
                    }
                }
                tree.sum(sum, own_leaves.iter().copied().zip(partials.chunks_exact(width)));
            }
        },
    );
    Ok(sums)
}

/// The gradient of the bag that a mention is in, and all that follows it.
#[inline(always)]
fn term<'a>(
    sources: &[(BagFinder<&[i64]>, &'a [f32])],
    width: usize,
    [source, position]: [u32; 2],
) -> &'a [f32] {
    let (finder, values) = &sources[source as usize];
    let bag = match finder {
        BagFinder::Listed(segments) => segments[position as usize] as usize,
        BagFinder::Even(length) => (position / length) as usize,
    };
    &values[bag * width..]
}

/// Says which bag each of a source's ids is in.
enum BagFinder<T> {
    Listed(T),
    /// Every bag has this many.
    Even(u32),
}

impl BagFinder<Tensor> {
    fn new(source: Source, ids: &[usize]) -> Result<Self> {
        source.runs.map_or(Ok(Self::Even(ids[ids.len() - 1] as u32)), |runs| segments(runs).map(Self::Listed))
    }

    fn borrowed(&self) -> BagFinder<&[i64]> {
        match self {
            Self::Listed(segments) => BagFinder::Listed(segments.values()),
            Self::Even(length) => BagFinder::Even(*length),
        }
    }
}
