//! Decides whether a variable's next save compacts, and whether it merges the small layers before it.
//!
//! Compaction in proportion to very small changes would take so many saves to go round that a checkpoint had thousands of layers. So
//! those saves put it off, and merge their layers, until their changes add up to a share of the variable that is worth compacting for.

use stepwise_protocol::Version;

use super::layers::Layers;

/// Small layers are merged once a checkpoint has this many on top.
const LAYERS_A_MERGE: usize = 16;
/// A variable with this many layers compacts at every save, however little changes. Only many rollbacks lead to that.
const MOST_LAYERS: usize = 1024;

/// What all of a variable's shards do in one save.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Upkeep {
    /// Whether they compact.
    pub compacts: bool,
    /// The version under the newest small layers, if there are any.
    pub anchor: Option<Version>,
    /// Whether they write every row that has changed since then.
    pub merges: bool,
}

impl Layers {
    /// A layer of less than `small_bytes` is small. The shards know nothing of changes before they were `loaded`.
    pub fn upkeep(&self, small_bytes: u64, loaded: Version) -> Upkeep {
        let small: Vec<_> = self
            .increments()
            .take_while(|layer| layer.since >= Some(loaded) && layer.bytes() < small_bytes)
            .collect();
        let has_failed_to_merge = small.len() > LAYERS_A_MERGE;
        let compacts = self.iter().last().is_none_or(|newest| newest.bytes() >= small_bytes)
            || small.iter().map(|layer| layer.bytes()).sum::<u64>() >= small_bytes
            || has_failed_to_merge
            || self.len() >= MOST_LAYERS;
        Upkeep {
            compacts,
            anchor: small.last().and_then(|oldest| oldest.since),
            merges: !has_failed_to_merge && (compacts || small.len() == LAYERS_A_MERGE),
        }
    }
}
