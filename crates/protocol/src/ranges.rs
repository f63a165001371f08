//! A set of rows, held as the ranges that it consists of.

use std::collections::BTreeMap;
use std::ops::Range;

/// Ranges that are not empty and do not overlap, as a map from each one's start to its end.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeSet(BTreeMap<usize, usize>);

/// Whether two ranges have a row in common.
pub fn overlap(one: &Range<usize>, other: &Range<usize>) -> bool {
    one.start.max(other.start) < one.end.min(other.end)
}

impl RangeSet {
    /// The set of these rows.
    pub fn of(rows: Range<usize>) -> Self {
        Self((!rows.is_empty()).then_some((rows.start, rows.end)).into_iter().collect())
    }

    /// Whether it has no rows.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// In ascending order.
    pub fn ranges(&self) -> impl Iterator<Item = Range<usize>> {
        self.0.iter().map(|(&start, &end)| start..end)
    }

    /// Whether any of these rows is in the set.
    pub fn overlaps(&self, rows: &Range<usize>) -> bool {
        self.last_overlapping(rows).is_some()
    }

    /// Removes these rows, and returns those of them that were in the set, in ascending order.
    pub fn remove(&mut self, rows: &Range<usize>) -> Vec<Range<usize>> {
        let mut removed = Vec::new();
        while let Some(held) = self.last_overlapping(rows) {
            self.0.remove(&held.start);
            self.0.extend((held.start < rows.start).then_some((held.start, rows.start)));
            self.0.extend((rows.end < held.end).then_some((rows.end, held.end)));
            removed.push(held.start.max(rows.start)..held.end.min(rows.end));
        }
        removed.reverse();
        removed
    }

    fn last_overlapping(&self, rows: &Range<usize>) -> Option<Range<usize>> {
        let (&start, &end) = self.0.range(..rows.end).next_back()?;
        overlap(&(start..end), rows).then_some(start..end)
    }
}
