//! From the gradients of a route's sources' bags to the sum for each distinct id.

use std::ops::Range;

use stepwise_program::BagSums;
use stepwise_tensor::cancel::Counter;
use stepwise_tensor::kernels::{self, Number};
use stepwise_tensor::{DType, Result, Shape, Tensor, vectorized};

use super::busy::Groups;
use super::{Source, ids_in, segments, spans};
use crate::exchange::combine::{Ids, sum_mentions, sums_for};
use crate::exchange::cut;
use crate::exchange::map::Map;
use crate::exchange::tree::Tree;

/// Busy ids are summed apart only if each bag's gradient is added this many times on average.
const LEAST_USES: usize = 3;
/// How many ids are marked with their bag at a time.
const FILLED_AT_ONCE: usize = 16;

/// About how many bytes [`combine_bags`] passes over.
pub(crate) fn bytes_to_combine(sums: &BagSums, map: &Tensor) -> f64 {
    let map = Map::from_tensor(map);
    let ids = map.ids_of(sums.targets.start as usize..sums.targets.end as usize);
    f64::from(map.starts[ids.end] - map.starts[ids.start])
        * 4.0
        * (2 + sums.row.iter().product::<usize>()) as f64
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
        let elements: usize = finders.iter().map(|(_, values)| values.len()).sum();
        let starts = &map.starts[ids.start..=ids.end];
        let rows_recur = (starts[ids.len()] - starts[0]) as usize * width >= LEAST_USES * elements;
        let groups = Groups::new(leaves, if rows_recur { elements * size_of::<f32>() } else { 0 });
        groups.sum_busy_ids(
            starts,
            map.mentions,
            width,
            #[inline(always)]
            |mention| term(finders, width, mention),
            sums.values_mut(),
        )?;
        sum_mentions(
            Ids { starts, mentions: map.mentions, most: groups.most_for_quiet_ids() },
            leaves,
            width,
            #[inline(always)]
            |mention| term(finders, width, mention),
            sums.values_mut(),
        )?;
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
                tree.sum(sum, 0..own_leaves.len(), |at| (own_leaves[at], &partials[at * width..][..width]));
            }
        },
    );
    Ok(sums)
}

/// The gradient of the bag that a mention is in, and all that follows it.
#[inline(always)]
fn term<'a>(
    sources: &[(BagFinder<&[i32]>, &'a [f32])],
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
        let Some(runs) = source.runs else { return Ok(Self::Even(ids[ids.len() - 1] as u32)) };
        let mut bags = Tensor::scratch(DType::I32, &[ids_in(runs) + FILLED_AT_ONCE])?;
        let each = bags.values_mut::<i32>();
        for (bag, span) in spans(runs) {
            // A run's length is a toss-up, so it is filled in whole blocks. The next run overwrites the excess.
            span.step_by(FILLED_AT_ONCE).for_each(|at| each[at..][..FILLED_AT_ONCE].fill(bag as i32));
        }
        Ok(Self::Listed(bags))
    }

    fn borrowed(&self) -> BagFinder<&[i32]> {
        match self {
            Self::Listed(segments) => BagFinder::Listed(segments.values()),
            Self::Even(length) => BagFinder::Even(*length),
        }
    }
}
