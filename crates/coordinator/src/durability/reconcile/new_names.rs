//! Asks the store about a name before a workspace is created under it.
//!
//! The store may hold a workspace that the log does not know: one that has been copied there, or one whose manifest is missing. A new
//! and empty one must not take its place. Each leader also asks about every folder that the log does not know, so that the status can
//! tell of a missing manifest before anyone opens that name.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::Ledger;
use stepwise_ledger::change::Change;
use stepwise_ledger::manifest::{self, ManifestName, WORKSPACES};
use stepwise_protocol::client::Error;

use crate::context::Context;
use crate::durability::fence::resign;
use crate::durability::recovery::Recovery;
use crate::durability::{STORE_RETRY, StoreResult};
use crate::io::StoreCallId;
use crate::store_jobs::{StoreCall, StoreOutput};

/// How soon the store's folders are gone through again, if one lacks its manifest or a request has failed.
const SURVEY_AGAIN: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(in crate::durability) struct NewNames {
    /// Those that are under way or have just ended, by stem.
    lookups: BTreeMap<String, Lookup>,
    survey: Survey,
}

/// The search for folders that have no manifest.
#[derive(Debug)]
enum Survey {
    DueAt(Duration),
    Listing(StoreCallId),
    /// These stems are looked up one at a time, from the first.
    LookingUp {
        stems: BTreeSet<String>,
        has_failed: bool,
    },
    Done,
}

impl Default for Survey {
    fn default() -> Self {
        Self::DueAt(Duration::ZERO)
    }
}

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
        match self.lookups.get(&stem) {
            Some(Lookup::Ended(Finding::Free, _)) => return Ok(self.lookups.remove(&stem).is_some()),
            Some(Lookup::Ended(Finding::Orphaned(folder), _)) => {
                let why = describe_orphan(folder);
                return Err(Error::Checkpoint(format!("the workspace '{name}' cannot be recovered: {why}")));
            }
            // A leader that has lost the store opens no new workspace, and says so.
            None if cx.fence.token().is_some() => self.look_up(cx, stem),
            _ => {}
        }
        Ok(false)
    }

    fn look_up(&mut self, cx: &mut Context, stem: String) {
        let call = cx.store(None, StoreCall::List(manifest::manifests_of(&stem)));
        self.lookups.insert(stem, Lookup::Manifests(call));
    }

    /// Makes the survey's next call, if one is due.
    pub fn advance(&mut self, cx: &mut Context) {
        if cx.fence.token().is_none() || cx.is_resigning {
            return;
        }
        match &self.survey {
            Survey::DueAt(time) if cx.now >= *time => {
                self.survey = Survey::Listing(cx.store(None, StoreCall::ListFolders(WORKSPACES.into())));
            }
            Survey::LookingUp { stems, has_failed } => match stems.first() {
                Some(stem) if !self.lookups.contains_key(stem) => self.look_up(cx, stem.clone()),
                Some(_) => {}
                None if *has_failed || !cx.ledger.orphaned.is_empty() => {
                    self.survey = Survey::DueAt(cx.now + SURVEY_AGAIN)
                }
                None => self.survey = Survey::Done,
            },
            _ => {}
        }
    }

    /// Whether this call lists the store's folders.
    pub fn is_surveying(&self, call: StoreCallId) -> bool {
        matches!(self.survey, Survey::Listing(awaited) if awaited == call)
    }

    pub fn forget_stale(&mut self, now: Duration) {
        self.lookups.retain(|_, lookup| !matches!(lookup, Lookup::Ended(_, at) if now - *at >= STORE_RETRY));
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        call: StoreCallId,
        answer: &StoreResult,
    ) {
        if self.is_surveying(call) {
            let stems = match answer {
                Ok(StoreOutput::Listed(folders)) => unaccounted_stems(&cx.ledger, recovery, folders),
                _ => BTreeSet::new(),
            };
            self.survey = Survey::LookingUp { stems, has_failed: answer.is_err() };
            return;
        }
        let Some((stem, lookup)) = self.lookups.iter_mut().find(|(_, lookup)| lookup.awaits(call)) else {
            return;
        };
        let finding = match (&*lookup, answer) {
            (Lookup::Manifests(_), Ok(StoreOutput::Listed(paths))) => {
                match paths.iter().filter_map(|path| ManifestName::parse(path)).max() {
                    None => {
                        *lookup = Lookup::Files(
                            cx.store(None, StoreCall::ListAllLives(manifest::namesakes_of(stem))),
                        );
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
            (_, Ok(StoreOutput::Listed(paths))) => manifest::saved_folders(paths)
                .first()
                .map_or(Finding::Free, |&it| Finding::Orphaned(it.into())),
            _ => Finding::Unknown,
        };
        if let Survey::LookingUp { stems, has_failed } = &mut self.survey {
            *has_failed |= stems.remove(stem) && matches!(finding, Finding::Unknown);
        }
        record_finding(cx, stem, &finding);
        *lookup = Lookup::Ended(finding, cx.now);
    }
}

impl Lookup {
    fn awaits(&self, call: StoreCallId) -> bool {
        matches!(self, Self::Manifests(awaited) | Self::Files(awaited) if *awaited == call)
    }
}

/// What is wrong with a folder that has no manifest, and what to do about it.
pub fn describe_orphan(folder: &str) -> String {
    format!(
        "the store has its files, and no manifest in '{}'. Put that back, or delete '{}' to start afresh. \
         Files from another store, or from before a backup was put back, count only once `stepwise store copy` has brought them",
        manifest::manifests_of(manifest::stem_of_folder(folder)),
        manifest::data_of(folder)
    )
}

/// The stems of those of these `folders` that neither the log nor a manifest accounts for, and of those that had no manifest before.
fn unaccounted_stems(ledger: &Ledger, recovery: &Recovery, folders: &[String]) -> BTreeSet<String> {
    let known: BTreeSet<_> = ledger.folders().map(|folder| manifest::stem_of_folder(folder)).collect();
    let stems = folders.iter().filter_map(|path| path.split('/').nth(1)).map(manifest::stem_of_folder);
    let unknown = stems.filter(|stem| !known.contains(stem) && !recovery.has_listed_stem(stem));
    unknown.map(Into::into).chain(ledger.orphaned.keys().cloned()).collect()
}

fn record_finding(cx: &mut Context, stem: &str, finding: &Finding) {
    let folder = match finding {
        Finding::Free => None,
        Finding::Orphaned(folder) => Some(folder),
        Finding::Unknown => return,
    };
    if cx.ledger.orphaned.get(stem) != folder {
        folder.inspect(|it| tracing::error!(reason = describe_orphan(it), "a workspace cannot be recovered"));
        cx.record(Change::Orphaned(stem.into(), folder.cloned()));
    }
}
