//! The latest fence that the store has been found to hold.

use stepwise_ledger::lineage::Lineage;
use stepwise_ledger::manifest::Serial;

/// How far the store has come.
#[derive(Debug, Default)]
pub(in crate::durability) struct Head {
    /// The address of the leader that created the highest fence.
    pub leader: String,
    /// That of the highest fence.
    pub lineage: Lineage,
    /// The highest count in a manifest of that leader's. It matters only if the log could lack that manifest.
    pub count: u64,
    /// A file that the store has had in its present life, and lacks.
    pub lacks: Option<String>,
}

impl Head {
    /// Whether the store is the past or the future of this lineage, so that serial numbers of the two can be compared.
    pub fn agrees_with(&self, lineage: &Lineage) -> bool {
        let newest = Serial { token: self.lineage.last, count: self.count };
        !self.lineage.has_diverged_from(lineage) && !lineage.excludes(newest)
    }
}
