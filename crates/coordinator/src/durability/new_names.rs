//! Asks the store about a name before a workspace is created under it.
//!
//! The store may hold a workspace that the log does not know: one that has been copied there, or one whose manifest is missing. A new
//! and empty one must not take its place.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_ledger::manifest::{
    ManifestName, {self},
};
use stepwise_protocol::client::Error;

use super::fence::resign;
use super::recovery::Recovery;
use super::{STORE_RETRY, StoreResult};
use crate::context::Context;
use crate::io::{StoreCall, StoreCallId, StoreOutput};

/// The lookups that are under way or have just ended, by stem.
#[derive(Debug, Default)]
pub(super) struct NewNames(BTreeMap<String, Lookup>);

#[derive(Debug)]
enum Lookup {
    Manifests(StoreCallId),
    Files(StoreCallId),
    Ended(Finding, Duration),
}

#[derive(Debug)]
enum Finding {
    Free,
    /// This folder holds a save, and there is no manifest.
    Orphaned(String),
    Unknown,
}

impl NewNames {
    /// Says whether the name is free, or else that the store has yet to say.
    pub fn is_free(&mut self, cx: &mut Context, name: &str) -> Result<bool, Error> {
        let stem = manifest::stem_of_name(name);
        match self.0.get(&stem) {
            Some(Lookup::Ended(Finding::Free, _)) => return Ok(self.0.remove(&stem).is_some()),
            Some(Lookup::Ended(Finding::Orphaned(folder), _)) => {
                return Err(Error::Checkpoint(format!(
                    "the workspace '{name}' cannot be recovered: the store has its files, and no manifest in '{}'. \
                     Put that back, or delete '{}' to start afresh",
                    manifest::manifests_of(&stem),
                    manifest::data_of(folder)
                )));
            }
            // A leader that has lost the store opens no new workspace, and says so.
            None if cx.fence.token().is_some() => {
                let call = cx.store(None, StoreCall::List(manifest::manifests_of(&stem)));
                self.0.insert(stem, Lookup::Manifests(call));
            }
            _ => {}
        }
        Ok(false)
    }

    pub fn forget_stale(&mut self, now: Duration) {
        self.0.retain(|_, lookup| !matches!(lookup, Lookup::Ended(_, at) if now - *at >= STORE_RETRY));
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        call: StoreCallId,
        answer: &StoreResult,
    ) {
        let Some((stem, lookup)) = self.0.iter_mut().find(|(_, lookup)| lookup.awaits(call)) else { return };
        let finding = match (&*lookup, answer) {
            (Lookup::Manifests(_), Ok(StoreOutput::Listed(paths))) => {
                match paths.iter().filter_map(|path| ManifestName::parse(path)).max() {
                    None => {
                        *lookup =
                            Lookup::Files(cx.store(None, StoreCall::List(manifest::namesakes_of(stem))));
                        return;
                    }
                    // Recovery passes over only the manifests of workspaces that have been dropped.
                    Some(newest) if newest.is_tombstone || recovery.has_listed(&newest) => Finding::Free,
                    Some(_) => {
                        tracing::warn!(
                            stem,
                            "the store has a workspace that the log lacks, and it will be taken in"
                        );
                        resign(cx);
                        Finding::Unknown
                    }
                }
            }
            (_, Ok(StoreOutput::Listed(paths))) => {
                saved_folder(paths).map_or(Finding::Free, Finding::Orphaned)
            }
            _ => Finding::Unknown,
        };
        *lookup = Lookup::Ended(finding, cx.now);
    }
}

impl Lookup {
    fn awaits(&self, call: StoreCallId) -> bool {
        matches!(self, Self::Manifests(awaited) | Self::Files(awaited) if *awaited == call)
    }
}

/// A folder with both history and parts. One or the other alone may have landed late, after its workspace was dropped.
fn saved_folder(paths: &[String]) -> Option<String> {
    let mut folders: Vec<_> = paths.iter().filter_map(|path| path.split('/').nth(1)).collect();
    folders.dedup();
    let has = |prefix: String| paths.iter().any(|path| path.starts_with(&prefix));
    let is_saved = |folder: &&str| has(manifest::history_of(folder)) && has(manifest::parts_of(folder));
    folders.into_iter().find(is_saved).map(Into::into)
}
