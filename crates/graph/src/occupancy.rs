//! What the shards of a sparse variable really store.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// A sparse shard is taken to store at least one part in this many of its rows, so that a new one has some room to grow in.
const LEAST_SHARE: u64 = 16;
/// The most that it is taken to store for that reason.
const MOST_UNMEASURED_BYTES: u64 = 1 << 20;

/// The bytes that ranges of a variable's rows have been found to take, if any have. The ranges ascend.
///
/// It steers placement and quotas, and is no part of what a variable is declared as. So any two are equal.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Occupancy(Option<Arc<[Measured]>>);

/// Some rows, and their bytes.
type Measured = (Range<usize>, u64);

impl PartialEq for Occupancy {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl FromIterator<(Range<usize>, u64)> for Occupancy {
    fn from_iter<I: IntoIterator<Item = (Range<usize>, u64)>>(ranges: I) -> Self {
        let mut ranges =
            Vec::from_iter(ranges.into_iter().filter(|(rows, bytes)| !rows.is_empty() && *bytes > 0));
        ranges.sort_by_key(|(rows, _)| rows.start);
        Self(Some(ranges.into()))
    }
}

impl Occupancy {
    /// What a sparse shard counts for however little it stores, if all its rows would take so many bytes.
    pub fn least_bytes(dense_bytes: u64) -> u64 {
        dense_bytes.div_ceil(LEAST_SHARE).min(MOST_UNMEASURED_BYTES)
    }

    /// Whether anything has been found.
    pub fn is_known(&self) -> bool {
        self.0.is_some()
    }

    /// What some rows take, if each range's bytes are spread evenly over it.
    pub fn bytes_in(&self, rows: &Range<usize>) -> u64 {
        let ranges = self.0.as_deref().unwrap_or_default();
        let later = &ranges[ranges.partition_point(|(it, _)| it.end <= rows.start)..];
        let part = |(it, bytes): &(Range<usize>, u64)| {
            let shared = it.end.min(rows.end).saturating_sub(it.start.max(rows.start));
            (u128::from(*bytes) * shared as u128 / it.len().max(1) as u128) as u64
        };
        later.iter().take_while(|(it, _)| it.start < rows.end).map(part).fold(0, u64::saturating_add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_for_any_division_of_the_rows() {
        let occupancy = Occupancy::from_iter([(30..40, 1000), (0..10, 100)]);
        assert_eq!([0..10, 5..35, 10..30, 0..50].map(|rows| occupancy.bytes_in(&rows)), [100, 550, 0, 1100]);
    }
}
