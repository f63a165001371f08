//! The index of a table by key: a set-associative hash table whose buckets are rows of ordinary variables.
//!
//! A key lives in one of the ways of its home bucket, `hash(key) % buckets`. A way that holds any other bucket's key counts as
//! free, so repeating the buckets a whole number of times changes no lookup. Stored tables rely on all of this file's formats.

use super::random::hash;
use crate::cancel::{self, Cancellable, Counter, stretches};
use crate::{DType, NO_ROW, Result, Tensor, ensure};

/// What a way holds until it is first taken. It is never found or admitted, and is no number that anyone would choose for an id.
const NO_KEY: i64 = NO_ROW;
/// The low bits of a counter of sightings that hold its count. The others are part of its key's hash.
const COUNT_BITS: u32 = 12;
/// The most sightings that a key's counter holds.
const MOST_SIGHTINGS: u32 = (1 << COUNT_BITS) - 1;

/// When keys come and go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Admission {
    /// How many buckets the table has.
    pub buckets: i64,
    /// The sightings after which a key is admitted.
    pub admit_after: u32,
    /// A key that has been idle for more steps than this gives way to a new one.
    pub evict_idle: u32,
    /// The steps between two halvings of the counters.
    pub halve_every: i64,
}

/// The buckets that some absent keys belong to, a row for each.
#[derive(Clone, Copy)]
pub struct Buckets<'a> {
    /// Their numbers, as ascending int64.
    pub homes: &'a Tensor,
    /// The int64 key in each way.
    pub held: &'a Tensor,
    /// The low half of the step that last trained each way, as int32. If it is empty, nothing is evicted.
    pub used: &'a Tensor,
    /// An int32 count of halvings, and then counters of sightings. If it is empty, nothing is remembered.
    pub sightings: &'a Tensor,
}

fn vector(values: &[i64]) -> Result<Tensor> {
    Tensor::from_slice(&[values.len()], values)
}

/// The width of a matrix that must have this type and so many rows, unless it has no columns.
fn width(matrix: &Tensor, dtype: DType, rows: usize) -> Result<usize> {
    let shape = matrix.shape();
    ensure!(
        matrix.dtype() == dtype && shape.len() == 2 && (shape[0] == rows || shape[1] == 0),
        "it needs {rows} rows of {dtype}"
    );
    Ok(shape[1])
}

fn ids(vector: &Tensor) -> Result<&[i64]> {
    ensure!(vector.dtype() == DType::I64 && vector.shape().len() == 1, "it needs a vector of int64");
    Ok(vector.values())
}

fn slot(home: i64, ways: usize, way: usize) -> i64 {
    home.wrapping_mul(ways as i64).wrapping_add(way as i64)
}

/// The bucket that a key belongs to.
#[inline]
pub fn home_of(key: i64, buckets: i64) -> i64 {
    (hash(key as u64) as i64).rem_euclid(buckets)
}

/// The slot of each key, or [`NO_ROW`] if it is not in its home bucket, whose ways are its row of `held`.
pub fn find_keys(keys: &Tensor, homes: &Tensor, held: &Tensor) -> Result<Tensor> {
    ensure!([keys, homes, held].iter().all(|it| it.dtype() == DType::I64), "it needs int64");
    let fits =
        homes.shape() == keys.shape() && matches!(held.shape().strip_prefix(keys.shape()), Some([..=64]));
    ensure!(fits, "it needs a bucket of up to 64 ways for each key");
    let (mut slots, ways) = (Tensor::scratch(DType::I64, keys.shape())?, held.shape()[keys.shape().len()]);
    let (out, [keys, homes, held]) = (slots.values_mut(), [keys, homes, held].map(Tensor::values::<i64>));
    crate::with_row_bytes(
        ways * size_of::<i64>(),
        #[inline(always)]
        |bytes| {
            let ways = bytes / size_of::<i64>();
            for at in stretches(keys.len()).flatten() {
                // Whether a key is there is a toss-up, so nothing branches on it.
                let mut hits = 0u64;
                for (way, &other) in held[at * ways..][..ways].iter().enumerate() {
                    hits |= u64::from(other == keys[at]) << way;
                }
                let found = slot(homes[at], ways, hits.trailing_zeros() as usize);
                out[at] = std::hint::select_unpredictable((hits != 0) & (keys[at] != NO_KEY), found, NO_ROW);
            }
        },
    );
    Ok(slots)
}

/// Of some distinct keys, those that have no slot, in order of bucket and then of key; their int32 counts; and their distinct buckets.
pub fn list_absent(keys: &Tensor, counts: &Tensor, homes: &Tensor, slots: &Tensor) -> Result<[Tensor; 3]> {
    let (counts, keys, homes, slots) = (counts_of(keys, counts)?, ids(keys)?, ids(homes)?, ids(slots)?);
    ensure!(homes.len() == keys.len() && slots.len() == keys.len(), "its inputs' lengths do not match");
    let (mut room, mut count) = (Tensor::scratch(DType::I64, &[keys.len(), 3])?, 0);
    let absent = room.values_mut::<i64>().as_chunks_mut().0;
    for at in stretches(keys.len()).flatten() {
        absent[count] = [homes[at], keys[at], counts[at].into()];
        count += usize::from((slots[at] == NO_ROW) & (keys[at] != NO_KEY));
    }
    let (absent, mut compared) = (&mut absent[..count], Counter::default());
    absent.sort_unstable_by_key(|&[home, key, _]| {
        compared.add_item();
        (i128::from(home) << 64).wrapping_add(key.into())
    });
    let column = |dtype| Tensor::scratch(dtype, &[count]);
    let (mut keys, mut counts, mut homes) = (column(DType::I64)?, column(DType::I32)?, column(DType::I64)?);
    let (columns, mut buckets) = ((keys.values_mut(), counts.values_mut(), homes.values_mut()), 0);
    for (at, &[home, key, count]) in absent.iter().enumerate().cancellable() {
        buckets += usize::from(at == 0 || absent[at - 1][0] != home);
        (columns.0[at], columns.1[at], columns.2[buckets - 1]) = (key, count as i32, home);
    }
    Ok([keys, counts, homes.slice_rows(0..buckets)])
}

fn counts_of<'a>(keys: &Tensor, counts: &'a Tensor) -> Result<&'a [i32]> {
    ensure!(
        counts.dtype() == DType::I32 && counts.shape() == keys.shape(),
        "it needs an int32 count for each key"
    );
    Ok(counts.values())
}

/// Adds the sightings of absent keys, which are as [`list_absent`] gives them, and admits all that are due and have room.
///
/// Gives the buckets whose keys have changed and those keys, every bucket's sightings, the slots that were taken, those of them that had
/// been used before, those whose keys were evicted, and the keys that were refused. Each list is in order of bucket.
pub fn admit_keys(
    keys: &Tensor,
    counts: &Tensor,
    buckets: Buckets,
    step: i64,
    rule: Admission,
) -> Result<[Tensor; 7]> {
    let (counts, keys, homes) = (counts_of(keys, counts)?, ids(keys)?, ids(buckets.homes)?);
    let ways = width(buckets.held, DType::I64, homes.len())?;
    let (ages, words) =
        (width(buckets.used, DType::I32, homes.len())?, width(buckets.sightings, DType::I32, homes.len())?);
    ensure!([0, ways].contains(&ages), "its inputs' lengths do not match");
    ensure!(
        rule.buckets > 0 && rule.halve_every > 0,
        "the buckets and the steps between halvings must be positive"
    );
    let mut sightings = Tensor::scratch(DType::I32, &[homes.len(), words])?;
    let all_counters = sightings.values_mut::<i32>();
    cancel::copy(all_counters, buckets.sightings.values());
    let [mut changed, mut new_held, mut taken, mut reused, mut evicted, mut refused] =
        [const { Vec::new() }; _];
    let (mut seen, halvings) = (Vec::new(), step / rule.halve_every);
    let mut absent = keys
        .iter()
        .zip(counts)
        .cancellable()
        .map(|(&key, &count)| (home_of(key, rule.buckets), key, count))
        .peekable();
    for (row, &home) in homes.iter().enumerate().cancellable() {
        let mut counters = Counters::at(&mut all_counters[row * words..][..words], halvings);
        seen.clear();
        while let Some((_, key, count)) = absent.next_if(|next| next.0 == home) {
            seen.push((counters.take(key) + u64::from(count as u32), key));
        }
        // If there is not room for all, the keys that are seen most come first.
        seen.sort_unstable_by_key(|&(count, key)| (std::cmp::Reverse(count), key));
        let (held, used) = (
            &buckets.held.values::<i64>()[row * ways..][..ways],
            &buckets.used.values::<i32>()[row * ages..][..ages],
        );
        let is_free = |way: usize| held[way] == NO_KEY || home_of(held[way], rule.buckets) != home;
        let idle = |way: usize| used.get(way).map_or(0, |&used| (step as u32).wrapping_sub(used as u32));
        let before = taken.len();
        for &(count, key) in seen.iter().cancellable() {
            if count >= u64::from(rule.admit_after) {
                let left = || (0..ways).filter(|&way| !taken[before..].contains(&slot(home, ways, way)));
                let idlest =
                    || left().filter(|&way| idle(way) > rule.evict_idle).min_by_key(|&way| !idle(way));
                if let Some(way) = left().find(|&way| is_free(way)).or_else(idlest) {
                    if taken.len() == before {
                        changed.push(home);
                        new_held.extend_from_slice(held);
                    }
                    new_held[(changed.len() - 1) * ways + way] = key;
                    taken.push(slot(home, ways, way));
                    reused.extend((held[way] != NO_KEY).then_some(slot(home, ways, way)));
                    evicted.extend((!is_free(way)).then_some(slot(home, ways, way)));
                    continue;
                }
                refused.push(key);
            }
            counters.put(key, count, step);
        }
    }
    // A key whose bucket was not given in its turn has no room either.
    refused.extend(absent.map(|(_, key, _)| key));
    Ok([
        vector(&changed)?,
        Tensor::from_slice(&[changed.len(), ways], &new_held)?,
        sightings,
        vector(&taken)?,
        vector(&reused)?,
        vector(&evicted)?,
        vector(&refused)?,
    ])
}

/// One bucket's counters of sightings. Each has some bits of its key's hash, so keys seldom count for each other.
struct Counters<'a>(&'a mut [i32]);

impl<'a> Counters<'a> {
    /// Makes the halvings that the row has missed since it was last written.
    fn at(row: &'a mut [i32], halvings: i64) -> Self {
        let Some((made, counters)) = row.split_first_mut() else { return Self(&mut []) };
        let missed =
            (halvings as u32).wrapping_sub(std::mem::replace(made, halvings as i32) as u32).min(COUNT_BITS);
        if missed > 0 {
            for counter in counters.iter_mut() {
                *counter = (Self::tag_in(*counter) | (Self::count_in(*counter) >> missed)) as i32;
            }
        }
        Self(counters)
    }

    fn count_in(counter: i32) -> u32 {
        counter as u32 & MOST_SIGHTINGS
    }

    fn tag_in(counter: i32) -> u32 {
        counter as u32 & !MOST_SIGHTINGS
    }

    fn tag_of(key: i64) -> u32 {
        Self::tag_in(hash(hash(key as u64)) as i32)
    }

    /// Gives a key's count, and frees its counter.
    fn take(&mut self, key: i64) -> u64 {
        let tag = Self::tag_of(key);
        let own = self.0.iter_mut().find(|it| Self::tag_in(**it) == tag && Self::count_in(**it) > 0);
        own.map_or(0, |counter| Self::count_in(std::mem::take(counter)).into())
    }

    /// Takes the place of the lowest count. Ties go by a draw, so that no two keys can keep each other out.
    fn put(&mut self, key: i64, count: u64, step: i64) {
        let first = hash(key as u64 ^ hash(step as u64)) as usize % self.0.len().max(1);
        let (mut order, count_at) =
            ((first..self.0.len()).chain(0..first), |&at: &usize| Self::count_in(self.0[at]));
        if let Some(at) =
            order.clone().find(|at| count_at(at) == 0).or_else(|| order.by_ref().min_by_key(count_at))
        {
            self.0[at] = (Self::tag_of(key) | count.min(MOST_SIGHTINGS.into()) as u32) as i32;
        }
    }
}
