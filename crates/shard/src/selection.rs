//! Chooses what a save writes of a shard: the rows that changed, and a share of the others for compaction.
//!
//! The share is about the part of the shard that changed. So by the time that compaction has been once round the shard, the
//! changes written meanwhile add up to about the shard's size, and a restore reads about twice that at most.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use stepwise_protocol::control::{Compaction, SaveOrder};
use stepwise_protocol::{Rewrite, Version};

use super::bitmap::Bitmap;

/// Compaction goes round a shard in at most about this many of the saves that compact at all. That bounds a checkpoint's layers.
pub const COMPACTION_CYCLE: usize = 512;
/// It rewrites at least one part in this many of a shard at a time, and skips some saves if that is more than is due.
pub const COMPACTION_SLICES: usize = 128;
/// Rows rewritten for each row changed, when few have. At 1 a save would be a little over twice its changes. The ratio
/// grows with the share that changed, since so much of what is rewritten has then changed anyway.
const COMPACTION_RATIO: f64 = 0.85;
/// A listed row is stored with its id.
const ID_BYTES: usize = size_of::<i64>();

/// The rows that one save writes of one shard. Row ids are those of the whole variable.
pub struct Selection {
    first_row: usize,
    since: Version,
    rewritten: Vec<Rewrite>,
    /// The rows to write with their ids, counted from the shard's first. Bits in a dense range mean nothing.
    listed: Bitmap,
    runs: Vec<Run>,
}

/// A stretch of a shard that is written in one way.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// The stretch.
    pub rows: Range<usize>,
    /// Whether every row of it is written, without ids. Otherwise [`Selection::list`] names those that are.
    pub is_dense: bool,
    /// How many of its rows are written. It is never zero.
    pub count: usize,
}

impl Selection {
    /// `changed` is none if any row may have changed. `written` has every row that may differ from its first value.
    /// Changes are weighed against the rows that the shard has, or has room for: so many as it `holds`.
    pub(super) fn new(
        rows: Range<usize>,
        (width, holds): (usize, usize),
        (since, changed): (Version, Option<Bitmap>),
        written: &Bitmap,
        order: &SaveOrder,
    ) -> Self {
        let own = |range: &Range<usize>| range.start - rows.start..range.end - rows.start;
        let weight = |it: &Rewrite| if it.is_dense { it.rows.len() } else { written.count(own(&it.rows)) };
        let stored = order.required.iter().chain(&order.oldest_first).map(weight).sum();
        let mut budget = match &changed {
            Some(changed) => compaction_budget(changed.count(0..rows.len()), stored, holds, width, order),
            None => Some(stored),
        };
        let mut rewritten = order.required.clone();
        budget = budget.map(|budget| budget.saturating_sub(rewritten.iter().map(weight).sum()));
        for range in &order.oldest_first {
            let Some(left) = budget else { break };
            budget = left.checked_sub(weight(range));
            let end = match budget {
                Some(_) => range.rows.end,
                None if range.is_dense || left == 0 => range.rows.start + left,
                None => rows.start + written.nth_from(own(&range.rows).start, left),
            };
            rewritten.push(Rewrite { rows: range.rows.start..end, is_dense: range.is_dense });
        }
        rewritten.retain(|range| !range.rows.is_empty());
        for range in &mut rewritten {
            range.is_dense |= weight(range) * (width + ID_BYTES) >= range.rows.len() * width;
        }
        merge_neighbours(&mut rewritten);

        let mut listed = changed.unwrap_or_else(|| written.cleared());
        for range in rewritten.iter().filter(|range| !range.is_dense) {
            listed.include_range(written, own(&range.rows));
        }
        let (mut runs, mut start) = (Vec::new(), rows.start);
        let dense = rewritten.iter().filter(|range| range.is_dense).map(|range| range.rows.clone());
        for dense in dense.chain(std::iter::once(rows.end..rows.end)) {
            let between = start..dense.start;
            start = dense.end;
            runs.push(Run { count: listed.count(own(&between)), rows: between, is_dense: false });
            runs.push(Run { count: dense.len(), rows: dense, is_dense: true });
        }
        runs.retain(|run| run.count > 0);
        Self { first_row: rows.start, since, rewritten, listed, runs }
    }

    /// Rewrites all of a sparse shard, of whose `rows` only those with these `ids` are not blank.
    pub(super) fn of_sparse(rows: Range<usize>, ids: impl Iterator<Item = usize>, order: &SaveOrder) -> Self {
        let mut listed = Bitmap::new(rows.len(), ID_BYTES);
        let count = ids.inspect(|id| listed.set(id - rows.start)).count();
        let runs = Vec::from_iter((count > 0).then(|| Run { rows: rows.clone(), is_dense: false, count }));
        let (first_row, rewritten) = (rows.start, vec![Rewrite { rows, is_dense: false }]);
        Self { first_row, since: order.since, rewritten, listed, runs }
    }

    /// It has every row that has changed since this version.
    pub fn since(&self) -> Version {
        self.since
    }

    /// The ranges for which the save holds everything that is needed. They ascend.
    pub fn rewritten(&self) -> &[Rewrite] {
        &self.rewritten
    }

    /// All that is to be written, in ascending order.
    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    /// The ids of the rows to write from `start` on, within a run that is not dense.
    pub fn list(&self, start: usize) -> impl Iterator<Item = usize> {
        self.listed.iter_from(start - self.first_row).map(|row| self.first_row + row)
    }
}

/// How many of the `stored` rows to rewrite, or none if there is to be no compaction at all.
fn compaction_budget(
    changed: usize,
    stored: usize,
    rows: usize,
    width: usize,
    order: &SaveOrder,
) -> Option<usize> {
    if order.compaction == Compaction::Deferred || changed == 0 && order.compaction != Compaction::Always {
        return None;
    }
    let share = (changed * (width + ID_BYTES)) as f64 / (rows * width).max(1) as f64;
    // Past a half, rewriting the rest costs little more, and leaves no older part to read.
    if share > 0.5 {
        return Some(stored);
    }
    let least = order.least_compaction_bytes as usize / width.max(1);
    let due = (stored as f64 * share * (COMPACTION_RATIO + share)).ceil() as usize;
    let (due, slice) =
        (due.max(stored.div_ceil(COMPACTION_CYCLE)).max(least), stored.div_ceil(COMPACTION_SLICES));
    // Shards draw lots, so that each save rewrites about as much as the next.
    let lot = BuildHasherDefault::<DefaultHasher>::new().hash_one((&order.folder, &order.prefix)) as usize;
    (due >= slice || lot % slice < due).then_some(due.max(slice))
}

fn merge_neighbours(ranges: &mut Vec<Rewrite>) {
    ranges.sort_unstable_by_key(|range| range.rows.start);
    ranges.dedup_by(|next, last| {
        let is_one = last.rows.end == next.rows.start && last.is_dense == next.is_dense;
        if is_one {
            last.rows.end = next.rows.end;
        }
        is_one
    });
}
