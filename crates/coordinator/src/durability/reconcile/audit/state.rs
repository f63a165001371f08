//! When the store is next listed, and what that listing should show.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::Ledger;
use stepwise_ledger::manifest::{ALLOWANCES, Serial, stem_of_folder};

use crate::io::StoreCallId;

/// The listings of the manifests, for one term.
#[derive(Debug, Default)]
pub struct Audit {
    pub(super) listings: Vec<Listing>,
    pub(super) due_at: Duration,
    /// Listings are numbered from 1. These are the last that has begun, the last that a save has asked for, and the last that
    /// found no revocation or drop missing.
    pub(super) begun: u64,
    pub(super) wanted: u64,
    pub(super) passed: u64,
    /// What the store said, if it failed the last listing.
    pub(super) failure: Option<String>,
    /// What the next listing takes as [`Expected::littered_stems`].
    pub(super) littered_stems: BTreeSet<String>,
}

#[derive(Debug)]
pub(super) struct Listing {
    pub(super) number: u64,
    pub(super) expected: Expected,
    pub(super) call: StoreCallId,
}

/// What had counted when a listing began. Anything younger need not be in it.
#[derive(Debug)]
pub(in crate::durability) struct Expected {
    /// The newest manifest of each stem.
    pub(super) manifests: BTreeMap<String, Serial>,
    /// The folders and tombstones of the last drops.
    pub(super) drops: Vec<(String, Serial)>,
    /// The stems of the dropped workspaces in whose folders files had been seen.
    pub(super) littered_stems: BTreeSet<String>,
}

impl Expected {
    pub fn of(ledger: &Ledger) -> Self {
        let workspaces = ledger.workspaces.values();
        let published = workspaces
            .filter_map(|it| Some((stem_of_folder(&it.metadata.folder).into(), it.last_published?)));
        let manifests = published.chain(ledger.allowances_stored.map(|serial| (ALLOWANCES.into(), serial)));
        Self {
            manifests: manifests.collect(),
            drops: ledger.past_drops.iter().cloned().collect(),
            littered_stems: BTreeSet::new(),
        }
    }
}

impl Audit {
    /// Asks for a listing that has not begun yet, and gives its number.
    pub fn request(&mut self) -> u64 {
        self.wanted = self.begun + 1;
        self.wanted
    }

    /// Has the next listing judge whether the files of a dropped workspace with this stem may be deleted.
    pub(in crate::durability) fn note_late_files(&mut self, stem: &str) {
        self.littered_stems.insert(stem.into());
    }

    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.listings.iter().any(|listing| listing.call == call)
    }

    pub fn failure(&self) -> Option<&str> {
        self.failure.as_deref()
    }
}
