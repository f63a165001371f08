//! How a checkpoint holds a variable: as layers of parts, laid in order over the variable's first value.
//!
//! Each save adds one layer, with the rows that changed since its parent. It also *rewrites* some ranges of rows, which
//! means that it holds everything that is needed for them. An older part is dead once all of its span has been
//! rewritten. Compaction, full saves and the repair of damaged parts are all done by choosing what to rewrite.
//!
//! Saves that change very little rewrite nothing. Every so often one holds all their rows again, and its layer takes the place of theirs.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_graph::Sharding;
use stepwise_protocol::coverage::count_work;
use stepwise_protocol::ranges::overlap;
use stepwise_protocol::{Part, Rewrite, Version};

use super::manifest::Serial;

/// What one save wrote of one variable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layer {
    /// The serial number of the save.
    pub serial: Serial,
    /// The ranges for which no older layer is needed. They ascend and do not overlap.
    pub rewritten: Vec<Rewrite>,
    /// Their spans ascend and do not overlap.
    pub parts: Vec<Part>,
    /// It has every row that has changed since this version. Only the log knows that, and no manifest does.
    #[serde(default)]
    pub since: Option<Version>,
}

/// A variable's layers, oldest first. Checkpoints share the layers that they have in common.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layers(Vec<Arc<Layer>>);

/// What some rows of a variable are made from.
pub struct Composition<'a> {
    /// The parts that are still needed for them, in the order in which they are laid.
    pub parts: Vec<&'a Part>,
    /// All the rows, by the save that last rewrote them, oldest first. Rows that none has rewritten come first.
    pub ranges: Vec<(Option<Serial>, Rewrite)>,
    /// The position of the oldest layer that has one of the parts.
    oldest_layer: usize,
}

impl Layer {
    /// The size of its parts.
    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.bytes).fold(0, u64::saturating_add)
    }

    /// Whether its ranges and parts are in order, as they must be in anything that is read from the store.
    pub fn is_well_formed(&self) -> bool {
        fn ascend<'a>(mut ranges: impl Iterator<Item = &'a Range<usize>>) -> bool {
            let next =
                |end: usize, it: &Range<usize>| (end <= it.start && it.start <= it.end).then_some(it.end);
            ranges.try_fold(0, next).is_some()
        }
        ascend(self.rewritten.iter().map(|it| &it.rows)) && ascend(self.parts.iter().map(|it| &it.span))
    }
}

impl FromIterator<Arc<Layer>> for Layers {
    fn from_iter<I: IntoIterator<Item = Arc<Layer>>>(layers: I) -> Self {
        Self(layers.into_iter().collect())
    }
}

impl Layers {
    /// Each layer, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Layer>> {
        self.0.iter()
    }

    /// How many layers there are.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether no save has written any of the variable's rows.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The layers above the last that rewrote anything, newest first. Without them, the rest are an older value.
    pub fn increments(&self) -> impl Iterator<Item = &Arc<Layer>> {
        self.0.iter().rev().take_while(|layer| layer.rewritten.is_empty())
    }

    /// These layers with `newer` on top, less those that it has merged, and less the oldest ones if none of their parts is needed any more.
    ///
    /// If the variable `is_sparse`, a layer with no parts is needed too, since it says that the rows which it rewrites are blank.
    pub fn under(&self, newer: &Self, rows: usize, is_sparse: bool) -> Self {
        let since = newer.0.first().and_then(|layer| layer.since);
        let merged = self.increments().position(|layer| since.is_some() && layer.since == since);
        let kept = &self.0[..self.len() - merged.map_or(0, |position| position + 1)];
        let mut stacked: Self = kept.iter().chain(newer.iter()).cloned().collect();
        if !newer.is_empty() {
            let Composition { ranges, oldest_layer, .. } = stacked.composition(0..rows);
            let oldest_rewrite = ranges.iter().find_map(|(serial, _)| *serial).filter(|_| is_sparse);
            let dead =
                stacked.iter().take(oldest_layer).take_while(|it| Some(it.serial) != oldest_rewrite).count();
            stacked.0.drain(..dead);
        }
        stacked
    }

    /// Parts are chosen by their rows, so it does not matter how many shards wrote them.
    pub fn composition(&self, rows: Range<usize>) -> Composition<'_> {
        self.composition_from(0, rows)
    }

    /// The needed parts of the layers that were laid over `older`, or `None` if these are not built on those.
    pub(super) fn parts_above(&self, older: &Self, rows: Range<usize>) -> Option<Vec<&Part>> {
        // Its increments may have been merged since, and no part under them is needed any the less for them.
        let mut tops = older.0.iter().rev().take(older.increments().count() + 1);
        let shared = tops.find_map(|top| self.0.iter().rposition(|layer| layer.serial == top.serial));
        let first = if older.is_empty() { 0 } else { shared? + 1 };
        Some(self.composition_from(first, rows).parts)
    }

    /// As if the layers before the `first` were not there.
    fn composition_from(&self, first: usize, rows: Range<usize>) -> Composition<'_> {
        let mut composition = Composition { parts: Vec::new(), ranges: Vec::new(), oldest_layer: self.len() };
        // These ascend, so each layer takes one pass over them, its parts and its rewrites.
        let (mut unresolved, mut rest) =
            (Vec::from_iter(Some(rows.clone()).filter(|rows| !rows.is_empty())), Vec::new());
        // Everything is gathered newest first and in descending order, and reversed at the end.
        for (position, layer) in self.0.iter().enumerate().skip(first).rev() {
            if unresolved.is_empty() {
                break;
            }
            let (parts, mut below) = (overlapping(&layer.parts, |part| &part.span, &rows), &unresolved[..]);
            count_work(1 + parts.len());
            for part in parts.iter().rev() {
                while let [lower @ .., last] = below
                    && last.start >= part.span.end
                {
                    below = lower;
                }
                if below.last().is_some_and(|last| overlap(last, &part.span)) {
                    composition.parts.push(part);
                    composition.oldest_layer = position;
                }
            }
            let rewrites = overlapping(&layer.rewritten, |rewrite| &rewrite.rows, &rows).iter().rev();
            for &Rewrite { rows: Range { start, end }, is_dense } in rewrites.filter(|it| !it.rows.is_empty())
            {
                while let Some(held) = unresolved.pop_if(|held| held.end > start) {
                    rest.extend((held.end > end).then(|| held.start.max(end)..held.end));
                    unresolved.extend((held.start < start).then_some(held.start..start));
                    let rows = held.start.max(start)..held.end.min(end);
                    if !rows.is_empty() {
                        composition.ranges.push((Some(layer.serial), Rewrite { rows, is_dense }));
                    }
                }
            }
            unresolved.extend(rest.drain(..).rev());
        }
        composition.parts.reverse();
        composition.ranges.reverse();
        composition
            .ranges
            .splice(..0, unresolved.into_iter().map(|rows| (None, Rewrite { rows, is_dense: false })));
        composition
    }
}

impl Composition<'_> {
    /// Divides that of a whole variable among its shards, which is far quicker than composing each. They get only the chosen parts.
    pub fn by_shard(self, sharding: &Sharding, is_chosen: impl Fn(&Part) -> bool) -> Vec<Self> {
        let shards: Vec<_> = (0..sharding.shards).map(|shard| sharding.range(shard)).collect();
        let blank = |_| Self { parts: Vec::new(), ranges: Vec::new(), oldest_layer: self.oldest_layer };
        let (mut divided, mut first) = (Vec::from_iter(shards.iter().map(blank)), 0);
        for part in self.parts.into_iter().filter(|part| is_chosen(part)) {
            let start = shards.partition_point(|own| own.end <= part.span.start);
            let count = overlapping(&shards, |own| own, &part.span).len();
            divided[start..][..count].iter_mut().for_each(|shard| shard.parts.push(part));
        }
        for (serial, Rewrite { rows, is_dense }) in self.ranges {
            if !shards.get(first).is_some_and(|own| own.contains(&rows.start)) {
                first = shards.partition_point(|own| own.end <= rows.start);
            }
            while let Some(own) = shards.get(first).filter(|own| own.start < rows.end) {
                let rows = own.start.max(rows.start)..own.end.min(rows.end);
                divided[first]
                    .ranges
                    .extend((!rows.is_empty()).then_some((serial, Rewrite { rows, is_dense })));
                first += 1;
            }
        }
        divided
    }

    /// The ranges in which a row that no part holds has the variable's first value. They ascend.
    pub fn implicit(&self) -> Vec<Range<usize>> {
        let sparse = self.ranges.iter().filter(|(_, range)| !range.is_dense);
        let mut ranges: Vec<_> = sparse.map(|(_, range)| range.rows.clone()).collect();
        ranges.sort_unstable_by_key(|rows| rows.start);
        ranges.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
        ranges
    }
}

/// Those of `items`, whose ranges ascend, that overlap `rows`.
pub(super) fn overlapping<'a, T>(
    items: &'a [T],
    range: impl Fn(&T) -> &Range<usize>,
    rows: &Range<usize>,
) -> &'a [T] {
    let items = &items[items.partition_point(|item| range(item).end <= rows.start)..];
    &items[..items.partition_point(|item| range(item).start < rows.end)]
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const ROWS: usize = 12;

    /// A layer with one part, which rewrites its span unless `rewrites` is false.
    fn layer(count: usize, span: Range<usize>, rewrites: bool) -> Layers {
        let rewritten = Vec::from_iter(rewrites.then(|| Rewrite { rows: span.clone(), is_dense: true }));
        let parts = vec![Part { path: count.to_string(), span, bytes: 1, checksum: 0 }];
        Layers(vec![Arc::new(Layer {
            serial: Serial { count: count as u64, ..Serial::default() },
            rewritten,
            parts,
            since: None,
        })])
    }

    fn paths(parts: Vec<&Part>) -> BTreeSet<&str> {
        parts.into_iter().map(|part| part.path.as_str()).collect()
    }

    proptest! {
        /// Each save builds on any earlier checkpoint, as it may after a restore.
        #[test]
        fn the_parts_above_an_older_checkpoint_are_all_that_it_lacks(
            saves in vec((0..3usize, 0..ROWS, 1..ROWS, any::<bool>()), 1..20),
        ) {
            let mut checkpoints = vec![Layers::default()];
            for (count, (back, start, length, rewrites)) in saves.into_iter().enumerate() {
                let newer = layer(count, start..ROWS.min(start + length), rewrites);
                checkpoints.push(checkpoints[count.saturating_sub(back)].under(&newer, ROWS, false));
            }
            for older in &checkpoints {
                for newer in &checkpoints {
                    let Some(above) = newer.parts_above(older, 0..ROWS) else { continue };
                    let [had, needed] = [older, newer].map(|layers| paths(layers.composition(0..ROWS).parts));
                    prop_assert_eq!(&needed - &had, paths(above));
                }
            }
        }
    }
}
