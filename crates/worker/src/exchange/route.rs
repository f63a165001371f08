//! One level of an exchange between many sources of ids and many shards.
//!
//! All the hashing and sorting happens in [`route`], which needs only ids and so runs steps ahead. What is
//! left on the chain between steps is to copy rows back ([`stitch`]) and add gradients forward ([`combine`]).

use std::hint::select_unpredictable;

use rustc_hash::FxHashMap;
use stepwise_program::{OwnerRouting, Routing};
use stepwise_tensor::account::Reservation;
use stepwise_tensor::cancel::{self, Cancellable, Counter};
use stepwise_tensor::sum::Addend;
use stepwise_tensor::{DType, Result, Shape, Tensor, copy_row, prefetch, vectorized, with_addend};

use super::tree::Tree;
use super::{HASHED_ID_BYTES, alike_rows, cut, hash_secret, mismatch, offsets, target_of};

/// Who asked for each distinct id. It is kept as an int32 tensor, so that it can sit in a slot.
struct Map<'a> {
    /// For each source, the rank and then the lengths of its ids. A length takes two words, the low one first.
    shapes: &'a [u32],
    /// For each target, how many distinct ids it has.
    counts: &'a [u32],
    /// For each distinct id, targets in turn, where its mentions start; and then where they end.
    starts: &'a [u32],
    /// `[source, position]`, in that order for each id.
    mentions: &'a [[u32; 2]],
    /// The other way round: `[target, position]` for each id of each source in turn.
    picks: &'a [[u32; 2]],
}

impl<'a> Map<'a> {
    fn to_tensor(&self) -> Result<Tensor> {
        let lengths = [self.shapes, self.counts, self.starts].map(|part| part.len() as u32);
        let [mentions, picks] = [self.mentions, self.picks].map(<[_]>::as_flattened);
        let parts = [&lengths, self.shapes, self.counts, self.starts, mentions, picks];
        let mut tensor = Tensor::scratch(DType::I32, &[parts.iter().map(|part| part.len()).sum()])?;
        let mut rest: &mut [u32] = bytemuck::cast_slice_mut(tensor.bytes_mut());
        for part in parts {
            cancel::copy(rest.split_off_mut(..part.len()).expect("sized above"), part);
        }
        Ok(tensor)
    }

    fn from_tensor(tensor: &'a Tensor) -> Self {
        let (lengths, rest) = bytemuck::cast_slice::<u8, u32>(tensor.bytes()).split_at(3);
        let (shapes, rest) = rest.split_at(lengths[0] as usize);
        let (counts, rest) = rest.split_at(lengths[1] as usize);
        let (starts, rest) = rest.split_at(lengths[2] as usize);
        let (mentions, picks) = rest.split_at(rest.len() / 2);
        Self { shapes, counts, starts, mentions: mentions.as_chunks().0, picks: picks.as_chunks().0 }
    }

    #[inline(always)]
    fn mentions_of(&self, distinct: usize) -> &'a [[u32; 2]] {
        &self.mentions[self.starts[distinct] as usize..self.starts[distinct + 1] as usize]
    }
}

/// The distinct ids of some sources in order of first mention, and for each mention its position among them.
fn number_ids(sources: &[Tensor], total: usize) -> Result<(Vec<i64>, Vec<u32>)> {
    // Open addressing. Each entry is a position in `ids`, whose first stands for "free".
    let bits = (total * 2).next_power_of_two().max(2).trailing_zeros();
    let _scratch = Reservation::for_scratch((size_of::<u32>() << bits) + numbering_bytes(total, total))?;
    let (mut table, mut ids) = (vec![0u32; 1 << bits], vec![0; total + 1]);
    let (mut mentioned, mut count) = (Vec::with_capacity(total), 0);
    let secret = hash_secret();
    sources.iter().for_each(|source| prefetch(source.bytes()));
    for source in sources {
        source.for_each_id(
            #[inline(always)]
            |id| {
                let mut at =
                    (((id ^ secret) as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - bits)) as usize;
                // Whether an id is new is a toss-up, so nothing here branches on it.
                while u64::from(table[at]).min((ids[table[at] as usize] ^ id) as u64) != 0 {
                    at = (at + 1) & (table.len() - 1);
                }
                let is_new = table[at] == 0;
                ids[count as usize + 1] = id;
                count += u32::from(is_new);
                table[at] = select_unpredictable(is_new, count, table[at]);
                mentioned.push(table[at] - 1);
                Ok(())
            },
        )?;
    }
    ids.truncate(count as usize + 1);
    ids.remove(0);
    Ok((ids, mentioned))
}

/// What the results of [`number_ids`] take.
fn numbering_bytes(distinct: usize, mentions: usize) -> usize {
    distinct * size_of::<i64>() + mentions * size_of::<u32>()
}

/// Gives the map, and then each target's distinct ids.
pub(crate) fn route(routing: &Routing, sources: &[Tensor]) -> Result<Vec<Tensor>> {
    route_by(sources, routing.targets, |id| target_of(routing, id))
}

/// As [`route`], toward owners.
pub(crate) fn route_to_owners(routing: OwnerRouting, sources: &[Tensor]) -> Result<Vec<Tensor>> {
    route_by(sources, routing.targets, |id| Ok(routing.target_of(id) as usize))
}

fn route_by(
    sources: &[Tensor],
    targets: u32,
    target_of: impl Fn(i64) -> Result<usize>,
) -> Result<Vec<Tensor>> {
    let total: usize = sources.iter().map(Tensor::len).sum();
    if total > i32::MAX as usize {
        return Err(mismatch(format!("{total} ids are too many for one step")));
    }
    let (distinct, mentioned) = number_ids(sources, total)?;
    let _scratch = Reservation::for_scratch(numbering_bytes(distinct.len(), total))?;
    let shapes: Vec<u32> = sources.iter().flat_map(|ids| shape_words(ids.shape())).collect();
    sort_by_target(&shapes, &distinct, mentioned, targets, |position| target_of(distinct[position]))
}

/// Makes a route again for the same sources, given each of its targets' ids and then each one's marks.
pub(crate) fn reroute(
    far: &Routing,
    near: OwnerRouting,
    map: &Tensor,
    targets: &[Tensor],
) -> Result<Vec<Tensor>> {
    let (map, (ids, marks)) = (Map::from_tensor(map), targets.split_at(targets.len() / 2));
    let fits =
        |lists: &[Tensor]| lists.iter().map(Tensor::len).eq(map.counts.iter().map(|&count| count as usize));
    if !fits(ids) || !fits(marks) {
        return Err(mismatch("the marks do not match the ids that were routed"));
    }
    let count = ids.iter().map(Tensor::len).sum();
    let _scratch = Reservation::for_scratch(numbering_bytes(count, map.picks.len()) + count)?;
    let distinct = Vec::from_iter(ids.iter().map(Tensor::values::<i64>)).concat();
    let marks = Vec::from_iter(marks.iter().map(Tensor::bytes)).concat();
    let bases = offsets(map.counts.iter().copied());
    let mentioned =
        map.picks.iter().cancellable().map(|&[target, position]| bases[target as usize] + position).collect();
    let target = |position: usize| match marks[position] {
        0 => target_of(far, distinct[position]),
        _ => Ok((far.targets + near.target_of(distinct[position])) as usize),
    };
    sort_by_target(map.shapes, &distinct, mentioned, far.targets + near.targets, target)
}

/// A counting sort of the distinct ids by target, and then another of the mentions by distinct id. Each mention, and the
/// argument of `target_of`, is a position in `distinct`.
fn sort_by_target(
    shapes: &[u32],
    distinct: &[i64],
    mut mentioned: Vec<u32>,
    targets: u32,
    target_of: impl Fn(usize) -> Result<usize>,
) -> Result<Vec<Tensor>> {
    // Each distinct id has a place, a start and a cursor. Each mention is listed in both directions.
    let _scratch = Reservation::for_scratch((distinct.len() + mentioned.len()) * 4 * size_of::<u32>())?;
    let mut counts = vec![0; targets as usize];
    let mut places = Vec::with_capacity(distinct.len());
    for position in (0..distinct.len()).cancellable() {
        let target = target_of(position)?;
        places.push([target as u32, bump(&mut counts[target])]);
    }
    let mut ids = Tensor::scratch(DType::I64, &[places.len()])?;
    let (sorted, bases) = (ids.values_mut::<i64>(), offsets(counts.iter().copied()));
    let rank = |[target, position]: [u32; 2]| bases[target as usize] + position;
    places.iter().zip(distinct).cancellable().for_each(|(&place, &id)| sorted[rank(place) as usize] = id);
    let picks: Vec<[u32; 2]> = mentioned.iter().cancellable().map(|&id| places[id as usize]).collect();
    let mut times = vec![0; places.len()];
    for (id, &pick) in mentioned.iter_mut().zip(&picks).cancellable() {
        *id = rank(pick);
        times[*id as usize] += 1;
    }
    let starts = offsets(times);
    let (mut mentions, mut next, mut mentioned) =
        (vec![[0; 2]; picks.len()], starts.clone(), mentioned.iter().cancellable());
    for (source, shape) in (0..).zip(source_shapes(shapes)) {
        for (position, &id) in (0..shape.iter().product::<usize>() as u32).zip(&mut mentioned) {
            mentions[bump(&mut next[id as usize]) as usize] = [source, position];
        }
    }
    let map =
        Map { shapes, counts: &counts, starts: &starts, mentions: &mentions, picks: &picks }.to_tensor()?;
    Ok([map].into_iter().chain(cut(&ids, counts.iter().map(|&count| count as usize))).collect())
}

/// A map for [`stitch`] alone, which takes the row of each id from the first of `lists` that has it.
pub(crate) fn find(ids: &Tensor, lists: &[Tensor]) -> Result<Tensor> {
    let (total, secret) = (lists.iter().map(Tensor::len).sum::<usize>(), hash_secret());
    let _scratch = Reservation::for_scratch(total * HASHED_ID_BYTES + ids.len() * size_of::<[u32; 2]>())?;
    let mut places: FxHashMap<i64, [u32; 2]> = FxHashMap::with_capacity_and_hasher(total, Default::default());
    for (list, known) in lists.iter().enumerate().rev() {
        places.extend(
            known
                .values::<i64>()
                .iter()
                .zip(0..)
                .cancellable()
                .map(|(&id, position)| (id ^ secret, [list as u32, position])),
        );
    }
    let pick = |id: &i64| {
        places
            .get(&(id ^ secret))
            .copied()
            .ok_or_else(|| mismatch(format!("internal error: no owner has row {id}")))
    };
    let picks: Vec<[u32; 2]> = ids.values().iter().cancellable().map(pick).collect::<Result<_>>()?;
    let counts: Vec<u32> = lists.iter().map(|list| list.len() as u32).collect();
    let shapes: Vec<u32> = shape_words(&[picks.len()]).collect();
    Map { shapes: &shapes, counts: &counts, starts: &[], mentions: &picks, picks: &picks }.to_tensor()
}

/// Ids of which there are none may still have an axis that is too long for one word.
fn shape_words(shape: &[usize]) -> impl Iterator<Item = u32> {
    let lengths = shape.iter().flat_map(|&length| [length as u32, (length >> u32::BITS) as u32]);
    std::iter::once(shape.len() as u32).chain(lengths)
}

fn source_shapes(mut shapes: &[u32]) -> Vec<Shape> {
    let next = || {
        let rank = *shapes.split_off_first()? as usize;
        let lengths = shapes.split_off(..2 * rank)?.as_chunks().0.iter();
        Some(lengths.map(|&[low, high]| (high as usize) << u32::BITS | low as usize).collect())
    };
    std::iter::from_fn(next).collect()
}

fn bump(counter: &mut u32) -> u32 {
    std::mem::replace(counter, *counter + 1)
}

/// From each target's rows to each source's.
pub(crate) fn stitch(map: &Tensor, targets: &[Tensor]) -> Result<Vec<Tensor>> {
    let (map, first) = (Map::from_tensor(map), alike_rows(targets)?);
    if !targets.iter().map(Tensor::rows).eq(map.counts.iter().map(|&count| count as usize)) {
        return Err(mismatch("the rows do not match the ids that were routed"));
    }
    let shapes = source_shapes(map.shapes);
    let lengths = || shapes.iter().map(|shape| shape.iter().product::<usize>());
    let mut all = Tensor::scratch(first.dtype(), &[&[map.mentions.len()], first.row_shape()].concat())?;
    let out = all.bytes_mut();
    vectorized(
        #[inline(always)]
        || pick_rows(map.picks, targets, out),
    );
    let shaped = |(rows, ids): (Tensor, &Shape)| rows.reshaped(&[ids, first.row_shape()].concat());
    cut(&all, lengths()).zip(&shapes).map(shaped).collect()
}

#[inline(always)]
fn pick_rows(picks: &[[u32; 2]], targets: &[Tensor], out: &mut [u8]) {
    /// The rows may have been written by other cores.
    const AHEAD: usize = 16;
    let width = targets[0].row_bytes();
    let targets: Vec<&[u8]> = targets.iter().map(Tensor::bytes).collect();
    let row = |[target, position]: [u32; 2]| &targets[target as usize][position as usize * width..][..width];
    let mut covered = Counter::default();
    for (at, (out, &pick)) in out.chunks_exact_mut(width.max(1)).zip(picks).enumerate() {
        covered.add(width);
        if let Some(&later) = picks.get(at + AHEAD) {
            prefetch(row(later));
        }
        copy_row(out, row(pick));
    }
}

/// From each source's values to each target's sums.
pub(crate) fn combine(
    leaves: &[u32],
    row: &[usize],
    map: &Tensor,
    sources: &[Tensor],
) -> Result<Vec<Tensor>> {
    let map = Map::from_tensor(map);
    let shapes = source_shapes(map.shapes);
    if sources.is_empty() || shapes.len() != sources.len() || leaves.len() != sources.len() {
        return Err(mismatch("the values do not match the ids that were routed"));
    }
    let dtype = sources[0].dtype();
    for (values, ids) in sources.iter().zip(&shapes) {
        if values.dtype() != dtype || values.shape().strip_prefix(ids.as_slice()) != Some(row) {
            let (expected, got) = ([ids, row].concat(), values.shape());
            return Err(mismatch(format!(
                "ids of shape {ids:?} need values of shape {expected:?}, not {got:?}"
            )));
        }
    }
    let mut sums = Tensor::scratch(dtype, &[&[map.starts.len() - 1], row].concat())?;
    with_addend!(dtype, T => vectorized(#[inline(always)] || sum_mentions::<T>(&map, leaves, sources, &mut sums)));
    Ok(cut(&sums, map.counts.iter().map(|&count| count as usize)).collect())
}

#[inline(always)]
fn sum_mentions<T: Addend>(map: &Map, leaves: &[u32], sources: &[Tensor], sums: &mut Tensor) {
    /// The rows were written by other cores, so each is a miss.
    const AHEAD: usize = 16;
    let width = sums.row_shape().iter().product();
    let sources: Vec<&[T]> = sources.iter().map(Tensor::values).collect();
    let row = |[source, position]: [u32; 2]| &sources[source as usize][position as usize * width..][..width];
    let (mut coming, mut tree) = (map.mentions.get(AHEAD..).unwrap_or_default().iter(), Tree::new());
    let mut covered = Counter::default();
    for (distinct, sum) in sums.values_mut::<T>().chunks_exact_mut(width.max(1)).enumerate() {
        let mentions = map.mentions_of(distinct);
        covered.add(mentions.len() * width);
        for &later in coming.by_ref().take(mentions.len().min(AHEAD)) {
            prefetch(bytemuck::cast_slice(row(later)));
        }
        if let Some(skipped) = mentions.len().checked_sub(AHEAD + 1) {
            coming.nth(skipped);
        }
        tree.sum(sum, mentions.iter().map(|&mention| (leaves[mention[0] as usize], row(mention))));
    }
}
