//! Decides whether a variable's next save compacts, and whether it merges the small layers before it.
//!
//! Compaction rewrites rows that have not changed, so that old layers can go. Where saves keep changing the same few rows, merging their
//! layers does that more cheaply, and leaves the other rows in parts that checkpoints share. So small saves merge, and put compaction
//! off until the *distinct* rows that they have changed are a share of the variable that is worth it.

use std::ops::Range;
use std::sync::Arc;

use stepwise_protocol::Version;

use super::layers::{Layer, Layers, overlapping};
use super::manifest::Serial;

/// Small layers are merged once a checkpoint has this many on top, if the oldest of them is tiny.
const LAYERS_A_MERGE: u64 = 16;
/// A merge writes the oldest layer's rows again, so the larger that is, the more layers it waits for, up to this many.
const MOST_LAYERS_A_MERGE: u64 = 256;
/// A variable with this many layers compacts at every save, however little changes. Only many rollbacks lead to that.
const MOST_LAYERS: usize = 1024;

/// What all of a variable's shards do in one save.
#[derive(Clone, Debug, PartialEq)]
pub struct Upkeep {
    /// Whether they compact.
    pub compacts: bool,
    /// The version under the newest small layers, if there are any.
    pub anchor: Option<Version>,
    /// Whether they write every row that has changed since then.
    pub merges: bool,
    /// The layers whose compaction was put off until this save.
    owed: Vec<Arc<Layer>>,
    /// At most this share of the variable is stored. Compaction passes over the rest for nothing.
    stored_share: f64,
}

impl Upkeep {
    /// How much of these rows to rewrite, to make up for the saves that have put that off.
    pub fn owed_bytes(&self, rows: &Range<usize>) -> u64 {
        let parts = self.owed.iter().flat_map(|layer| overlapping(&layer.parts, |part| &part.span, rows));
        (parts.map(|part| part.bytes).sum::<u64>() as f64 * self.stored_share) as u64
    }
}

impl Layers {
    /// A layer of less than `small_bytes` is small. The shards know nothing of changes before they were `loaded`. The `kept` checkpoints
    /// are those from which a delta may be made much later.
    pub fn upkeep(&self, variable_bytes: u64, small_bytes: u64, loaded: Version, kept: &[Serial]) -> Upkeep {
        let mut increments = Vec::from_iter(self.increments().cloned());
        increments.reverse();
        let (settled, open) = increments.split_at(count_settled(&increments, small_bytes, loaded, kept));
        let has_failed_to_merge = open.split_last().is_some_and(|(_, older)| is_due(older, small_bytes));
        let compacts = self.iter().last().is_none_or(|newest| newest.bytes() >= small_bytes)
            || bytes_of(settled) >= small_bytes
            || has_failed_to_merge
            || self.len() >= MOST_LAYERS;
        let anchor = open.first().and_then(|oldest| oldest.since);
        let merges = !compacts && is_due(open, small_bytes);
        // No merge makes a larger layer. To make up for a bulk write would cost a small save as much as that did.
        increments.retain(|layer| compacts && layer.bytes() < 3 * small_bytes);
        let stored_bytes = variable_bytes.min(self.iter().map(|layer| layer.bytes()).sum());
        let stored_share = stored_bytes as f64 / variable_bytes.max(1) as f64;
        Upkeep { compacts, anchor, merges, owed: increments, stored_share }
    }
}

/// How many of the oldest `increments` are not to be merged. A kept checkpoint's are not, unless they are tiny: a delta from it would
/// then read rows that had changed before it.
fn count_settled(increments: &[Arc<Layer>], small_bytes: u64, loaded: Version, kept: &[Serial]) -> usize {
    let (mut count, mut open_bytes) = (0, 0);
    for (position, layer) in increments.iter().enumerate() {
        open_bytes += layer.bytes();
        let next = increments.get(position + 1);
        let is_top_of = |&kept: &Serial| layer.serial <= kept && next.is_none_or(|next| kept < next.serial);
        let is_tiny = open_bytes * MOST_LAYERS_A_MERGE < small_bytes * LAYERS_A_MERGE;
        if layer.since < Some(loaded)
            || layer.bytes() >= small_bytes
            || !is_tiny && kept.iter().any(is_top_of)
        {
            (count, open_bytes) = (position + 1, 0);
        }
    }
    count
}

/// Whether these small layers, oldest first, are many or large enough to merge.
fn is_due(layers: &[Arc<Layer>], small_bytes: u64) -> bool {
    layers.first().is_some_and(|oldest| {
        layers.len() as u64 >= LAYERS_A_MERGE.max(MOST_LAYERS_A_MERGE * oldest.bytes() / small_bytes)
            || bytes_of(layers) >= 2 * small_bytes
    })
}

fn bytes_of(layers: &[Arc<Layer>]) -> u64 {
    layers.iter().map(|layer| layer.bytes()).sum()
}
