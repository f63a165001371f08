//! One level of an exchange between many sources of ids and many shards.
//!
//! All the hashing and sorting happens here, which needs only ids and so runs steps ahead. What is left on the chain between steps
//! is to copy rows back (`stitch`) and add gradients forward (`combine`).

use smallvec::{SmallVec, smallvec};
use stepwise_program::{OwnerRouting, Routing};
use stepwise_tensor::cancel::stretches;
use stepwise_tensor::{DType, NO_ROW, Result, Tensor, prefetch, prefetch_output};

use super::id_table::IdTable;
use super::map::{Blanks, Map};
use super::{cut, mismatch, target_of};

/// Gives the map, and then each target's distinct ids.
pub(crate) fn route(routing: &Routing, sources: &[Tensor]) -> Result<Vec<Tensor>> {
    route_by(sources, routing.targets, |id| target_of(routing, id))
}

/// As [`route`], toward owners.
pub(crate) fn route_to_owners(routing: OwnerRouting, sources: &[Tensor]) -> Result<Vec<Tensor>> {
    let target_of = |id| if id == NO_ROW { routing.targets } else { routing.target_of(id) };
    route_by(sources, routing.targets, |id| Ok(target_of(id) as usize))
}

fn route_by(
    sources: &[Tensor],
    targets: u32,
    target_of: impl Fn(i64) -> Result<usize>,
) -> Result<Vec<Tensor>> {
    sources.iter().for_each(|source| prefetch(source.bytes()));
    let total = sources.iter().map(Tensor::len).sum();
    let mut memory = IdTable::memory(total)?;
    let mut map = Map::allocate(sources.iter().map(Tensor::shape), targets)?;
    let (mut table, times) = IdTable::new(&mut memory, total);
    let (Blanks { picks, mentions, starts, .. }, mut next) = (Blanks::of(&mut map), 0);
    for source in sources {
        source.for_each_id(
            #[inline(always)]
            |id| {
                if next % 16 == 0 && next + 16 <= total {
                    prefetch_output(&picks[next..][..16]);
                    prefetch_output(&mentions[next..][..16]);
                    prefetch_output(&starts[next..][..16]);
                }
                let number = table.add(id);
                times[number] += 1;
                picks[next][0] = number as u32 - 1;
                next += 1;
                Ok(())
            },
        )?;
    }
    let (distinct, places) = table.finish();
    sort_by_target(map, distinct, &mut times[1..], places, |position| target_of(distinct[position]))
}

/// Makes a route again for the same sources, given each of its targets' ids and then each one's marks.
pub(crate) fn reroute(
    far: &Routing,
    near: OwnerRouting,
    map: &Tensor,
    targets: &[Tensor],
) -> Result<Vec<Tensor>> {
    let (old, (ids, marks)) = (Map::from_tensor(map), targets.split_at(targets.len() / 2));
    let fits = |lists: &[Tensor]| lists.iter().map(Tensor::len).eq(old.counts());
    if !fits(ids) || !fits(marks) {
        return Err(mismatch("the marks do not match the ids that were routed"));
    }
    let count = old.ids_of(0..old.targets() + 1).len();
    let mut memory = Tensor::scratch(DType::I64, &[3 * count])?;
    let (distinct, rest) = memory.values_mut::<i64>().split_at_mut(count);
    let (places, rest) = bytemuck::cast_slice_mut::<_, u32>(rest).split_at_mut(2 * count);
    let (times, rest) = rest.split_at_mut(count);
    let is_marked = &mut bytemuck::cast_slice_mut::<_, u8>(rest)[..count];
    if old.has_no_row() {
        (distinct[count - 1], is_marked[count - 1]) = (NO_ROW, 0);
    }
    for (target, (ids, marks)) in ids.iter().zip(marks).enumerate() {
        distinct[old.ids_of(target..target + 1)].copy_from_slice(ids.values());
        is_marked[old.ids_of(target..target + 1)].copy_from_slice(marks.bytes());
    }
    times.iter_mut().zip(old.starts.windows(2)).for_each(|(times, span)| *times = span[1] - span[0]);
    let mut map = Map::allocate(old.shapes(), far.targets + near.targets)?;
    for (pick, &[target, position]) in Blanks::of(&mut map).picks.iter_mut().zip(old.picks) {
        pick[0] = old.ids_of(0..target as usize).end as u32 + position;
    }
    let target = |position: usize| match is_marked[position] {
        0 if distinct[position] == NO_ROW => Ok((far.targets + near.targets) as usize),
        0 => target_of(far, distinct[position]),
        _ => Ok((far.targets + near.target_of(distinct[position])) as usize),
    };
    sort_by_target(map, distinct, times, places.as_chunks_mut().0, target)
}

/// Finishes a map by a counting sort of the distinct ids by target, and then another of the mentions by distinct id.
///
/// So far each pick begins with a position in `distinct`, as is the argument of `target_of`. `times` counts each id's mentions, and
/// `places` is spare room. A target's ids that are mentioned once come first, so that `combine` can predict its branches.
#[inline(always)]
fn sort_by_target(
    mut map: Tensor,
    distinct: &[i64],
    times: &mut [u32],
    places: &mut [[u32; 2]],
    target_of: impl Fn(usize) -> Result<usize>,
) -> Result<Vec<Tensor>> {
    let Blanks { sources, bases, picks, mentions, starts } = Blanks::of(&mut map);
    let (times, places) = (&mut times[..distinct.len()], &mut places[..distinct.len()]);
    let mut classes: SmallVec<[u32; 128]> = smallvec![0; 2 * bases.len()];
    for span in stretches(distinct.len()) {
        for at in span {
            let class = 2 * target_of(at)? + usize::from(times[at] > 1);
            places[at] = [class as u32, bump(&mut classes[class])];
        }
    }
    to_offsets(&mut classes);
    bases.iter_mut().zip(classes.iter().step_by(2)).for_each(|(base, &start)| *base = start);
    let mut ids = Tensor::scratch(DType::I64, &[distinct.len()])?;
    let (sorted, starts, classes) = (ids.values_mut::<i64>(), &mut starts[..=distinct.len()], &classes[..]);
    for span in stretches(distinct.len()) {
        for at in span {
            let [class, position] = places[at];
            let (target, rank) = (class / 2, classes[class as usize] + position);
            places[at] = [target, rank - bases[target as usize]];
            sorted[rank as usize] = distinct[at];
            starts[rank as usize + 1] = std::mem::replace(&mut times[at], rank);
        }
    }
    // Each cursor ends where the next id's mentions start.
    starts[0] = 0;
    let (ranks, cursors) = (&*times, &mut starts[1..]);
    to_offsets(cursors);
    for (source, own) in (0..).zip(sources.windows(2)) {
        let picks = &mut picks[own[0] as usize..own[1] as usize];
        for span in stretches(picks.len()) {
            for (position, pick) in (span.start as u32..).zip(&mut picks[span]) {
                let at = pick[0] as usize;
                mentions[bump(&mut cursors[ranks[at] as usize]) as usize] = [source, position];
                *pick = places[at];
            }
        }
    }
    let mut outputs = Vec::with_capacity(bases.len());
    outputs.push(map.clone());
    outputs.extend(cut(&ids, Map::from_tensor(&map).counts()));
    Ok(outputs)
}

/// A map for `stitch` alone, which takes the row of each id from the first of `lists` that has it.
pub(crate) fn find(ids: &Tensor, lists: &[Tensor]) -> Result<Tensor> {
    const UNKNOWN: [u32; 2] = [u32::MAX; 2];
    let ids = ids.values::<i64>();
    let mut memory = IdTable::memory(ids.len())?;
    let (mut table, _) = IdTable::new(&mut memory, ids.len());
    let mut map = Map::allocate([[ids.len()]].iter(), lists.len() as u32)?;
    let Blanks { bases, picks, .. } = Blanks::of(&mut map);
    bases.fill(0);
    bases.iter_mut().zip(lists).for_each(|(count, list)| *count = list.len() as u32);
    to_offsets(bases);
    stretches(ids.len()).flatten().for_each(|at| picks[at][0] = table.add(ids[at]) as u32);
    // The first place takes whatever was not asked for.
    let mut places = Tensor::scratch(DType::I64, &[ids.len() + 1])?;
    let places: &mut [[u32; 2]] = bytemuck::cast_slice_mut(places.bytes_mut());
    places.fill(UNKNOWN);
    let sieve = table.into_sieve()?;
    for (list, known) in lists.iter().map(Tensor::values::<i64>).enumerate().rev() {
        sieve.search(known, |at, number| places[number] = [list as u32, at as u32]);
    }
    for (pick, id) in picks.iter_mut().zip(ids) {
        *pick = places[pick[0] as usize];
        if *pick == UNKNOWN {
            return Err(mismatch(format!("internal error: no owner has row {id}")));
        }
    }
    Ok(map)
}

#[inline(always)]
fn bump(counter: &mut u32) -> u32 {
    std::mem::replace(counter, *counter + 1)
}

/// Turns the lengths of runs that lie end to end into where each starts.
fn to_offsets(lengths: &mut [u32]) {
    lengths.iter_mut().fold(0, |start, length| start + std::mem::replace(length, start));
}
