//! The latest fence that the store has been found to hold.

use std::collections::BTreeMap;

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
    /// By stem, the serial number of the newest manifest or tombstone.
    pub newest: BTreeMap<String, Serial>,
}

impl Head {
    /// Whether the store is the past or the future of this lineage, so that serial numbers of the two can be compared.
    pub fn agrees_with(&self, lineage: &Lineage) -> bool {
        let newest = Serial { token: self.lineage.last, count: self.count };
        !self.lineage.has_diverged_from(lineage) && !lineage.excludes(newest)
    }

    /// Whether the store has something under this stem, and all of that is from before it parted from this lineage.
    pub fn shares_stem_with(&self, lineage: &Lineage, stem: &str) -> bool {
        self.newest.get(stem).is_some_and(|&serial| {
            let holder = lineage.holder_of(serial.token).filter(|_| serial.token <= lineage.last);
            holder.is_some() && holder == self.lineage.holder_of(serial.token) && !lineage.excludes(serial)
        })
    }
}
