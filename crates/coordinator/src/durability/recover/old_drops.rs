//! Reads the tombstones of the drops that are older than the log, so that no backup can undo those either.
//!
//! Nothing waits for that, so they are read one at a time once the recovery is over.

use std::time::Duration;

use stepwise_ledger::change::Change;
use stepwise_ledger::format::decode_tombstone;
use stepwise_ledger::manifest::{ManifestName, stem_of_folder};

use crate::context::Context;
use crate::durability::reconcile::gaps::ByStem;
use crate::durability::{STORE_RETRY, StoreResult};
use crate::io::StoreCallId;
use crate::store_jobs::{StoreCall, StoreOutput};

#[derive(Debug, Default)]
pub(super) struct OldDrops {
    /// The last is read first.
    unread: Vec<ManifestName>,
    call: Option<StoreCallId>,
    retry_at: Duration,
}

impl OldDrops {
    /// A drop deletes the older manifests once its tombstone counts. So only one that is alone is known to have counted.
    pub fn among(cx: &Context, listed: &ByStem) -> Self {
        let drops = &cx.ledger.past_drops;
        let alone = listed.values().filter(|names| names.len() == 1).flatten();
        let is_news =
            |it: &&ManifestName| it.is_tombstone && drops.iter().all(|(_, known)| *known != it.serial);
        let mut unread: Vec<_> = alone.filter(is_news).cloned().collect();
        unread.sort_by_key(|name| std::cmp::Reverse(name.serial));
        unread.truncate(drops.room());
        Self { unread, ..Self::default() }
    }

    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.call == Some(call)
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if let Some(name) = self.unread.last().filter(|_| self.call.is_none() && cx.now >= self.retry_at) {
            self.call = Some(cx.store(None, StoreCall::Get(name.path())));
        }
    }

    /// Takes the answer to the call that it awaits.
    pub fn on_answer(&mut self, cx: &mut Context, answer: &StoreResult) {
        self.call = None;
        let name = self.unread.pop().expect("one is being read");
        match answer {
            Ok(StoreOutput::Got(Some(bytes))) => {
                let is_news = |folder: &String| {
                    stem_of_folder(folder) == name.stem
                        && cx.ledger.past_drops.tombstone_of(folder).is_none()
                        && cx.ledger.folders().all(|other| other != folder)
                };
                // A damaged one still drops all older workspaces of its name, so it counts as of a folder that none of them had.
                let folder =
                    decode_tombstone(bytes).unwrap_or_else(|_| format!("{}-{}", name.stem, name.serial));
                if is_news(&folder) {
                    cx.record(Change::PastDrop(folder, name.serial));
                }
            }
            Ok(_) => {}
            Err(_) => {
                self.unread.insert(0, name);
                self.retry_at = cx.now + STORE_RETRY;
            }
        }
        self.advance(cx);
    }
}
