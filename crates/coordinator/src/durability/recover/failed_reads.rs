//! Tells a workspace's file that cannot be read, as on a bad sector, from a store that is failing. Recovery waits for the
//! store for as long as it takes, but one such file must not keep every other workspace from being served.

use std::collections::BTreeMap;

use stepwise_ledger::manifest::{ALLOWANCES, ManifestName, RANGE_TOMBSTONES, fence_path};

use crate::context::Context;
use crate::durability::StoreResult;
use crate::io::StoreCallId;
use crate::store_jobs::{StoreCall, StoreOutput};

/// A workspace's file is given up until the next election once so many reads of it have failed, a second or more apart, and
/// the store has given another object after each.
const MOST_FAILED_READS: u32 = 8;

#[derive(Debug, Default)]
pub(super) struct FailedReads {
    /// For each file that failed when it was last read, how many probes have passed since its first failure.
    passed_probes: BTreeMap<String, u32>,
    /// The read of this leader's own fence that is outstanding.
    probe: Option<StoreCallId>,
}

impl FailedReads {
    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.probe == Some(call)
    }

    pub fn on_probe_answer(&mut self, answer: &StoreResult) {
        self.probe = None;
        if matches!(answer, Ok(StoreOutput::Got(Some(_)))) {
            self.passed_probes.values_mut().for_each(|count| *count += 1);
        } else {
            self.passed_probes.clear();
        }
    }

    /// Takes the answer to a read of a manifest or of history, and gives the one to act on instead, if there is one.
    pub fn review(&mut self, cx: &mut Context, path: &str, answer: &StoreResult) -> Option<StoreResult> {
        let is_clusters =
            ManifestName::parse(path).is_some_and(|it| [ALLOWANCES, RANGE_TOMBSTONES].contains(&&*it.stem));
        match answer {
            // These concern every workspace, and have their own rules for contents that make no sense.
            Ok(StoreOutput::Unreadable(_)) if is_clusters => Some(Ok(StoreOutput::Got(Some(Vec::new())))),
            Err(error) if !is_clusters => {
                if *self.passed_probes.entry(path.into()).or_default() >= MOST_FAILED_READS {
                    self.passed_probes.clear();
                    let why = format!("it cannot be read: {error}. The next leader will try it again");
                    return Some(Ok(StoreOutput::Unreadable(why.into())));
                }
                let fence = fence_path(cx.ledger.serial.token);
                self.probe.get_or_insert_with(|| cx.store(None, StoreCall::Get(fence)));
                None
            }
            _ => {
                self.passed_probes.remove(path);
                None
            }
        }
    }
}
