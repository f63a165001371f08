//! The index of a table by key: a set-associative hash table whose buckets are rows of ordinary variables.
//!
//! A key lives in one of the ways of its home bucket, `hash(key) % buckets`. A way that holds any other bucket's key counts as
//! free, so repeating the buckets a whole number of times changes no lookup. Stored tables rely on all of this file's formats.

use super::random::hash;
use crate::cancel::Cancellable;
use crate::{DType, Result, Tensor, ensure};

/// What a way holds until it is first taken. It is never found or admitted, and is no number that anyone would choose for an id.
const NO_KEY: i64 = -0x6b1d_53c7_90ae_24f9;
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
    /// Their numbers, as int64.
    pub homes: &'a Tensor,
    /// The int64 key in each way.
    pub held: &'a Tensor,
    /// The low half of the step that last trained each way, as int32. With no columns, nothing is evicted.
    pub used: &'a Tensor,
    /// An int32 count of halvings, and then counters of sightings. With no columns, nothing is remembered.
    pub sightings: &'a Tensor,
}

fn vector(values: &[i64]) -> Result<Tensor> {
    Tensor::from_slice(&[values.len()], values)
}

/// The width of a matrix that must have this type and so many rows.
fn width(matrix: &Tensor, dtype: DType, rows: usize) -> Result<usize> {
    let shape = matrix.shape();
    ensure!(
        matrix.dtype() == dtype && shape.len() == 2 && shape[0] == rows,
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

/// Looks for each key in its home bucket, whose ways are its row of `held`.
///
/// Gives the slots of those that are there, their positions among the keys, and the absent keys.
pub fn find_keys(keys: &Tensor, homes: &Tensor, held: &Tensor) -> Result<[Tensor; 3]> {
    let (keys, homes) = (ids(keys)?, ids(homes)?);
    let (ways, held) = (width(held, DType::I64, keys.len())?, held.values::<i64>());
    ensure!(homes.len() == keys.len(), "it needs a bucket for each key");
    let [mut slots, mut positions, mut absent] = [(); 3].map(|()| Vec::with_capacity(keys.len()));
    for (at, &key) in keys.iter().enumerate().cancellable().filter(|(_, key)| **key != NO_KEY) {
        match held[at * ways..][..ways].iter().position(|&other| other == key) {
            Some(way) => {
                slots.push(slot(homes[at], ways, way));
                positions.push(at as i64);
            }
            None => absent.push(key),
        }
    }
    Ok([vector(&slots)?, vector(&positions)?, vector(&absent)?])
}

/// Counts absent keys, each in the row of `buckets` that `rows` gives, and admits all that are due and have room.
///
/// The order of the keys makes no difference. Gives the buckets whose keys have changed and those keys, every row's
/// sightings, the slots that were taken, those of them that had been used before, and how many keys were admitted,
/// evicted and refused.
pub fn admit_keys(
    keys: &Tensor,
    rows: &Tensor,
    buckets: Buckets,
    step: i64,
    rule: Admission,
) -> Result<[Tensor; 6]> {
    let (keys, rows, homes) = (ids(keys)?, ids(rows)?, ids(buckets.homes)?);
    let ways = width(buckets.held, DType::I64, homes.len())?;
    let (ages, words) =
        (width(buckets.used, DType::I32, homes.len())?, width(buckets.sightings, DType::I32, homes.len())?);
    ensure!(keys.len() == rows.len() && [0, ways].contains(&ages), "its inputs' lengths do not match");
    ensure!(
        rule.buckets > 0 && rule.halve_every > 0,
        "the buckets and the steps between halvings must be positive"
    );
    let (mut grouped, ends) = group(keys, rows, homes.len())?;
    let mut sightings = buckets.sightings.values::<i32>().to_vec();
    let (mut changed, mut new_held, mut taken, mut reused) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let (mut evicted, mut refused, mut seen, mut start) = (0, 0, Vec::new(), 0);
    for (row, (&home, &end)) in homes.iter().zip(&ends).enumerate().cancellable() {
        let mut counters = Counters::at(&mut sightings[row * words..][..words], step / rule.halve_every);
        let own = &mut grouped[std::mem::replace(&mut start, end)..end];
        own.sort_unstable();
        seen.clear();
        let tally = |same: &[i64]| (counters.take(same[0]) + same.len() as u64, same[0]);
        seen.extend(own.chunk_by(|a, b| a == b).cancellable().map(tally));
        // If there is not room for all, the keys that are seen most come first.
        seen.sort_unstable_by_key(|&(count, key)| (std::cmp::Reverse(count), key));
        let (held, used) = (
            &buckets.held.values::<i64>()[row * ways..][..ways],
            &buckets.used.values::<i32>()[row * ages..][..ages],
        );
        let is_free = |way: usize| {
            held[way] == NO_KEY || (hash(held[way] as u64) as i64).rem_euclid(rule.buckets) != home
        };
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
                    evicted += i64::from(!is_free(way));
                    continue;
                }
                refused += 1;
            }
            counters.put(key, count, step);
        }
    }
    Ok([
        vector(&changed)?,
        Tensor::from_slice(&[changed.len(), ways], &new_held)?,
        Tensor::from_slice(buckets.sightings.shape(), &sightings)?,
        vector(&taken)?,
        vector(&reused)?,
        vector(&[taken.len() as i64, evicted, refused])?,
    ])
}

/// The keys in the order of their rows, and where each row's end.
fn group(keys: &[i64], rows: &[i64], count: usize) -> Result<(Vec<i64>, Vec<usize>)> {
    let mut next = vec![0; count + 1];
    for &row in rows.iter().cancellable() {
        ensure!((0..count as i64).contains(&row), "row {row} is out of range for {count} buckets");
        next[row as usize + 1] += 1;
    }
    (0..count).for_each(|row| next[row + 1] += next[row]);
    let mut grouped = vec![0; keys.len()];
    for (&key, &row) in keys.iter().zip(rows).cancellable() {
        grouped[next[row as usize]] = key;
        next[row as usize] += 1;
    }
    next.truncate(count);
    Ok((grouped, next))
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
        let own = self.0.iter_mut().find(|counter| Self::tag_in(**counter) == tag);
        own.map_or(0, |counter| Self::count_in(std::mem::take(counter)).into())
    }

    /// Takes the place of the lowest count. Ties go by a draw, so that no two keys can keep each other out.
    fn put(&mut self, key: i64, count: u64, step: i64) {
        let first = hash(key as u64 ^ hash(step as u64)) as usize % self.0.len().max(1);
        if let Some(at) = (first..self.0.len()).chain(0..first).min_by_key(|&at| Self::count_in(self.0[at])) {
            self.0[at] = (Self::tag_of(key) | count.min(MOST_SIGHTINGS.into()) as u32) as i32;
        }
    }
}
