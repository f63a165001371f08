//! Which shard holds which rows.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::MAX_SHARDS;

/// The rows, ascending, at which a shard begins although an even division begins none there.
pub type Cuts = Arc<[usize]>;

/// Rows divided into contiguous ranges: as `numpy.array_split` divides them, and then again at each cut.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sharding {
    /// The rows in all.
    pub rows: usize,
    /// The number of ranges, at least one. Each cut counts for one more.
    pub shards: u32,
    cuts: Cuts,
}

impl Sharding {
    /// With no cuts.
    pub fn even(rows: usize, shards: u32) -> Self {
        Self { rows, shards, cuts: Cuts::default() }
    }

    /// With these cuts in place of its own. It must allow them.
    #[must_use]
    pub fn with_cuts(&self, cuts: Cuts) -> Self {
        Self { rows: self.rows, shards: self.even_shards() + cuts.len() as u32, cuts }
    }

    /// With none of its cuts.
    #[must_use]
    pub fn uncut(&self) -> Self {
        Self::even(self.rows, self.even_shards())
    }

    /// Its cuts.
    pub fn cuts(&self) -> &Cuts {
        &self.cuts
    }

    /// Whether each of these would begin a new range. Plans name the rows of a cut in 32 bits.
    pub fn allows(&self, cuts: &[usize]) -> bool {
        let is_inside = |&cut: &usize| cut < self.rows && self.even_start(self.even_shard_of(cut)) != cut;
        cuts.is_empty()
            || u32::try_from(self.rows).is_ok()
                && self.even_shards() as usize + cuts.len() <= MAX_SHARDS as usize
                && cuts.is_sorted_by(|one, next| one < next)
                && cuts.iter().all(is_inside)
    }

    /// The rows of one shard.
    pub fn range(&self, shard: u32) -> Range<usize> {
        self.start(shard)..self.start(shard + 1)
    }

    /// Whether a shard begins at a cut.
    pub fn is_split_range(&self, shard: u32) -> bool {
        self.cuts.binary_search(&self.start(shard)).is_ok()
    }

    /// The shard that holds a row, which must be in range.
    #[inline]
    pub fn shard_of(&self, row: usize) -> u32 {
        let passed = match *self.cuts {
            [] => 0,
            [first, ..] if row < first => 0,
            [.., last] if row >= last => self.cuts.len(),
            _ => self.cuts.partition_point(|&cut| cut <= row),
        };
        self.even_shard_of(row) + passed as u32
    }

    fn start(&self, shard: u32) -> usize {
        let passed = self.cuts.partition_point(|&cut| self.shard_of(cut) <= shard);
        let last_cut = self.cuts[..passed].last().copied().unwrap_or(0);
        self.even_start(shard - passed as u32).max(last_cut)
    }

    #[inline]
    fn even_shards(&self) -> u32 {
        self.shards - self.cuts.len() as u32
    }

    /// The rows of a short shard, and how many shards have one more.
    #[inline]
    fn even_lengths(&self) -> (usize, usize) {
        (self.rows / self.even_shards() as usize, self.rows % self.even_shards() as usize)
    }

    fn even_start(&self, shard: u32) -> usize {
        let (least, longer) = self.even_lengths();
        shard as usize * least + longer.min(shard as usize)
    }

    #[inline]
    fn even_shard_of(&self, row: usize) -> u32 {
        let (least, longer) = self.even_lengths();
        match row.checked_sub(longer * (least + 1)) {
            None => (row / (least + 1)) as u32,
            Some(rest) => (longer + rest / least) as u32,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_to_cut_a_small_variable_tiles_its_rows() {
        let even = Sharding::even(11, 3);
        for chosen in 0..1u32 << 12 {
            let cuts: Cuts = (0..12).filter(|row| chosen >> row & 1 == 1).collect();
            assert_eq!(even.allows(&cuts), cuts.iter().all(|cut| ![0, 4, 8, 11].contains(cut)));
            if !even.allows(&cuts) {
                continue;
            }
            let (sharding, mut bounds) = (even.with_cuts(cuts.clone()), [&[0, 4, 8, 11], &*cuts].concat());
            bounds.sort_unstable();
            assert_eq!(sharding.shards as usize, bounds.len() - 1);
            for (shard, bounds) in (0..).zip(bounds.windows(2)) {
                assert_eq!(sharding.range(shard), bounds[0]..bounds[1]);
                assert_eq!(sharding.is_split_range(shard), cuts.contains(&bounds[0]));
                assert!(sharding.range(shard).all(|row| sharding.shard_of(row) == shard));
            }
        }
    }
}
