//! Adds rows forward through a route.

use std::ops::Range;

use stepwise_tensor::cancel::{self, Counter};
use stepwise_tensor::sum::Addend;
use stepwise_tensor::{
    DType, Result, Shape, Tensor, prefetch, prefetch_output, rows_ahead, vectorized, with_addend,
};

use super::map::Map;
use super::tree::Tree;
use super::{cores_for_rows, cut, mismatch};

/// From each source's values to each target's sums.
pub(crate) fn combine(
    leaves: &[u32],
    row: &[usize],
    map: &Tensor,
    sources: &[Tensor],
) -> Result<Vec<Tensor>> {
    let map = Map::from_tensor(map);
    let sums = sums_for(0..map.targets(), leaves, row, &map, sources)?;
    Ok(cut(&sums, map.counts()).collect())
}

/// From each source's values to one target's sums.
pub(crate) fn combine_one(
    leaves: &[u32],
    row: &[usize],
    target: u32,
    map: &Tensor,
    sources: &[Tensor],
) -> Result<Tensor> {
    sums_for(target as usize..target as usize + 1, leaves, row, &Map::from_tensor(map), sources)
}

pub(super) fn sums_for(
    targets: Range<usize>,
    leaves: &[u32],
    row: &[usize],
    map: &Map,
    sources: &[Tensor],
) -> Result<Tensor> {
    if sources.is_empty() || map.sources.len() != sources.len() + 1 || leaves.len() != sources.len() {
        return Err(mismatch("the values do not match the ids that were routed"));
    }
    let dtype = sources[0].dtype();
    for (values, ids) in sources.iter().zip(map.shapes()) {
        if values.dtype() != dtype || !values.shape().iter().eq(ids.iter().chain(row)) {
            let (expected, got) = ([&ids, row].concat(), values.shape());
            return Err(mismatch(format!(
                "ids of shape {ids:?} need values of shape {expected:?}, not {got:?}"
            )));
        }
    }
    let (ids, width) = (map.ids_of(targets), row.iter().product::<usize>());
    let shape: Shape = std::iter::once(ids.len()).chain(row.iter().copied()).collect();
    let mut sums = Tensor::scratch(dtype, &shape)?;
    with_addend!(dtype, T => {
        let sources = &Vec::from_iter(sources.iter().map(Tensor::values::<T>))[..];
        let term = |[source, position]: [u32; 2]| &sources[source as usize][position as usize * width..];
        let ids = Ids { starts: &map.starts[ids.start..=ids.end], mentions: map.mentions, most: usize::MAX };
        sum_mentions(ids, leaves, width, term, sums.values_mut::<T>())?
    });
    Ok(sums)
}

/// Threads that share the sums of a route each take terms with about this many elements at a time.
const PIECE_ELEMENTS: usize = 256 << 10;

/// Consecutive distinct ids of a [`Map`].
#[derive(Clone, Copy)]
pub(super) struct Ids<'a> {
    pub starts: &'a [u32],
    pub mentions: &'a [[u32; 2]],
    /// Those with more mentions than this are left out.
    pub most: usize,
}

/// Fills `sums` with a row of `width` elements for each of these distinct `ids`. The row of a mention is the start of its `term`.
pub(super) fn sum_mentions<'a, T: Addend>(
    ids: Ids,
    leaves: &[u32],
    width: usize,
    term: impl Fn([u32; 2]) -> &'a [T] + Copy + Sync,
    mut sums: &mut [T],
) -> Result<()> {
    let mut starts = ids.starts;
    let cores = cores_for_rows((starts[starts.len() - 1] - starts[0]) as usize, width);
    if cores.is_alone() {
        sum_some(ids, leaves, width, term, sums);
        return Ok(());
    }
    // A few ids have most of the mentions, so those are what is divided evenly.
    let pieces = std::iter::from_fn(|| {
        let is_within = |&end: &u32| (end - starts[0]) as usize * width < PIECE_ELEMENTS;
        let count = starts[..starts.len() - 1].partition_point(is_within);
        let piece = (&starts[..=count], sums.split_off_mut(..count * width)?);
        starts = &starts[count..];
        (count > 0).then_some(piece)
    });
    cores.share(pieces, |pieces| {
        for (starts, sums) in pieces {
            cancel::check();
            sum_some(Ids { starts, ..ids }, leaves, width, term, sums);
        }
        Ok(())
    })
}

fn sum_some<'a, T: Addend>(
    ids: Ids,
    leaves: &[u32],
    width: usize,
    term: impl Fn([u32; 2]) -> &'a [T] + Copy,
    sums: &mut [T],
) {
    vectorized(
        #[inline(always)]
        || match (T::DTYPE, width) {
            (DType::F32, 16) => sum_rows::<T, 16>(ids, leaves, 16, term, sums),
            (DType::F32, 32) => sum_rows::<T, 32>(ids, leaves, 32, term, sums),
            (DType::F32, 64) => sum_rows::<T, 64>(ids, leaves, 64, term, sums),
            (DType::F32, 128) => sum_rows::<T, 128>(ids, leaves, 128, term, sums),
            (DType::I32, 1) => sum_rows::<T, 8>(ids, leaves, 1, term, sums),
            _ => sum_rows::<T, 32>(ids, leaves, width, term, sums),
        },
    );
}

#[inline(always)]
fn sum_rows<'a, T: Addend, const COLUMNS: usize>(
    Ids { starts, mentions, most }: Ids,
    leaves: &[u32],
    width: usize,
    term: impl Fn([u32; 2]) -> &'a [T] + Copy,
    sums: &mut [T],
) {
    // The rows were written by other cores, so each is a miss.
    let ahead = rows_ahead(width * size_of::<T>());
    for at in (starts[0] as usize..).take(ahead) {
        fetch(mentions.get(at), term, width);
    }
    let (mut tree, mut covered) = (Tree::<T, COLUMNS>::new(), Counter::default());
    for (sum, own) in sums.chunks_exact_mut(width.max(1)).zip(starts.windows(2)) {
        let own = own[0] as usize..own[1] as usize;
        if own.len() > most {
            continue;
        }
        covered.add(own.len() * width);
        // Integers give the same sum in any order.
        if let ([sum], DType::I32) = (&mut *sum, T::DTYPE) {
            *sum = T::ZERO;
            for &mention in &mentions[own] {
                *sum = sum.plus(term(mention)[0]);
            }
            continue;
        }
        prefetch_output(sum);
        tree.sum(
            sum,
            own,
            #[inline(always)]
            |at| {
                fetch(mentions.get(at + ahead), term, width);
                (leaves[mentions[at][0] as usize], &term(mentions[at])[..width])
            },
        );
    }
}

#[inline(always)]
fn fetch<'a, T: Addend>(mention: Option<&[u32; 2]>, term: impl Fn([u32; 2]) -> &'a [T], width: usize) {
    if let Some(&mention) = mention {
        prefetch(bytemuck::cast_slice(&term(mention)[..width]));
    }
}
