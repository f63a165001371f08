//! Finds what the store holds and the log does not know.
//!
//! That may be a workspace that has been copied there, or one whose manifest is missing. A new and empty one must not take its place, so
//! each name is looked up before it is used. Each leader also surveys the folders, so that the status can tell of a missing manifest before
//! anyone opens that name.
//!
//! It may also be a file that landed after its workspace was dropped. No wait bounds a late write, so after a drop the surveys go on for good.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::Ledger;
use stepwise_ledger::change::Change;
use stepwise_ledger::manifest::{self, ManifestName, RangeTombstone, Serial, WORKSPACES, stem_of_folder};
use stepwise_protocol::client::Error;

use super::gaps::ByStem;
use crate::context::Context;
use crate::durability::fence::resign;
use crate::durability::{STORE_RETRY, StoreResult};
use crate::io::StoreCallId;
use crate::store_jobs::{StoreCall, StoreOutput};

/// How soon the store's folders are gone through again after a drop, or if one lacks its manifest or a request has failed.
const SHORTEST_SURVEY_PAUSE: Duration = Duration::from_secs(30);
/// The pause between two searches for the files of dropped workspaces is as long as the time since the last drop, but at most this.
const LONGEST_SURVEY_PAUSE: Duration = Duration::from_secs(3600);

#[derive(Debug, Default)]
pub(in crate::durability) struct Strays {
    /// Those that are under way or have just ended, by stem.
    lookups: BTreeMap<String, Lookup>,
    /// What the survey has yet to ask about, one at a time.
    unknown_stems: BTreeSet<String>,
    dropped_folders: Vec<String>,
    /// The survey's listing of all the folders, or of this dropped one.
    listing: Option<(StoreCallId, Option<String>)>,
    /// Whether a survey has taken up every unknown stem, and no lookup has failed since.
    has_all_stems: bool,
    surveyed_at: Option<Duration>,
    dropping_at: Duration,
}

#[derive(Debug)]
enum Lookup {
    Manifests(StoreCallId),
    Files {
        call: StoreCallId,
        /// Whether a copy of the workspace has begun.
        is_copy: bool,
        /// The tombstone, or the manifest of a dropped workspace, that accounts for those made before it.
        newest: Option<Serial>,
    },
    Ended(Finding, Duration),
}

#[derive(Debug)]
enum Finding {
    Free,
    /// This folder has files, and there is no manifest.
    Orphaned(String),
    Unknown,
}

impl Strays {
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
        if !cx.ledger.dropped.is_empty() {
            self.dropping_at = cx.now;
        }
        if cx.fence.token().is_none() || cx.is_resigning || self.listing.is_some() {
            return;
        }
        if let Some(stem) = self.unknown_stems.first() {
            if !self.lookups.contains_key(stem) {
                self.look_up(cx, stem.clone());
            }
        } else if let Some(folder) = self.dropped_folders.pop() {
            self.listing = Some((cx.store(None, StoreCall::List(manifest::data_of(&folder))), Some(folder)));
        } else if self.is_survey_due(cx) {
            self.listing = Some((cx.store(None, StoreCall::ListFolders(WORKSPACES.into())), None));
        }
    }

    fn is_survey_due(&self, cx: &Context) -> bool {
        let Some(last) = self.surveyed_at else { return true };
        if !self.has_all_stems || !cx.ledger.orphaned.is_empty() {
            return cx.now - last >= SHORTEST_SURVEY_PAUSE;
        }
        let pause = last.saturating_sub(self.dropping_at).clamp(SHORTEST_SURVEY_PAUSE, LONGEST_SURVEY_PAUSE);
        !cx.ledger.past_drops.is_empty() && cx.now - last >= pause
    }

    /// Whether every folder that lacks its manifest has been found.
    pub fn has_surveyed(&self) -> bool {
        self.has_all_stems && self.unknown_stems.is_empty()
    }

    /// Whether this call is one of the survey's listings.
    pub fn is_surveying(&self, call: StoreCallId) -> bool {
        self.listing.as_ref().is_some_and(|(awaited, _)| *awaited == call)
    }

    pub fn forget_stale(&mut self, now: Duration) {
        self.lookups.retain(|_, lookup| !matches!(lookup, Lookup::Ended(_, at) if now - *at >= STORE_RETRY));
    }

    /// Takes any answer of the store's. The `recovered` manifests and the range tombstone are those that it had at the start of the term.
    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        (recovered, range_tombstone): (&ByStem, Option<&RangeTombstone>),
        call: StoreCallId,
        answer: &StoreResult,
    ) {
        if let Some((_, dropped)) = self.listing.take_if(|(awaited, _)| *awaited == call) {
            self.surveyed_at = Some(cx.now);
            match (dropped, answer) {
                (None, Ok(StoreOutput::Listed(paths))) => self.take_folders(&cx.ledger, recovered, paths),
                (Some(folder), Ok(StoreOutput::Listed(paths))) => note_late_files(cx, &folder, paths),
                _ => {}
            }
            return;
        }
        let Some((stem, lookup)) = self.lookups.iter_mut().find(|(_, lookup)| lookup.awaits(call)) else {
            return;
        };
        let finding = match (&*lookup, answer) {
            (Lookup::Manifests(_), Ok(StoreOutput::Listed(paths))) => {
                let newest = paths.iter().filter_map(|path| ManifestName::parse(path)).max();
                // Recovery passes over only the manifests of workspaces that have been dropped.
                let is_dropped = |name| recovered.get(stem).is_some_and(|it| it.contains(name));
                if newest.as_ref().is_none_or(|name| name.is_tombstone || is_dropped(name)) {
                    *lookup = Lookup::Files {
                        call: cx.store(None, StoreCall::ListAllLives(manifest::namesakes_of(stem))),
                        is_copy: paths.iter().any(|path| manifest::is_copy_mark(path)),
                        newest: newest.map(|name| name.serial),
                    };
                    return;
                }
                tracing::warn!(stem, "the store has a workspace that the log lacks, and it will be taken in");
                resign(cx);
                Finding::Unknown
            }
            (&Lookup::Files { is_copy, newest, .. }, Ok(StoreOutput::Listed(paths))) => {
                let was_dropped = |folder: &str, written| {
                    cx.ledger.past_drops.tombstone_of(folder) > Some(written)
                        || range_tombstone.is_some_and(|it| it.drops(folder, written))
                };
                // A drop deletes nothing of an earlier life, and so explains all that is left of it there.
                let present = cx.ledger.store_identity();
                let counts = |path: &&String| {
                    manifest::origin_of(path).is_some_and(|(folder, written)| {
                        manifest::is_made_after(folder, newest)
                            && (present.is_none_or(|it| it.has_file(path)) || !was_dropped(folder, written))
                    })
                };
                let is_explained = |folder: &str, written| !is_copy && was_dropped(folder, written);
                let orphans = manifest::orphans_among(paths.iter().filter(counts), is_explained);
                orphans.first().map_or(Finding::Free, |&it| Finding::Orphaned(it.into()))
            }
            _ => Finding::Unknown,
        };
        self.has_all_stems &= !(self.unknown_stems.remove(stem) && matches!(finding, Finding::Unknown));
        record_finding(cx, stem, &finding);
        *lookup = Lookup::Ended(finding, cx.now);
    }

    /// Chooses what to ask about, among the `paths` of all the workspaces' folders.
    fn take_folders(&mut self, ledger: &Ledger, recovered: &ByStem, paths: &[String]) {
        let known: BTreeSet<_> = ledger.folders().map(String::as_str).collect();
        let unknown = paths.iter().filter_map(|path| path.split('/').nth(1)).filter(|it| !known.contains(it));
        let dropped = unknown.clone().filter(|folder| ledger.past_drops.tombstone_of(folder).is_some());
        self.dropped_folders = dropped.map(Into::into).collect();
        if !std::mem::replace(&mut self.has_all_stems, true) || !ledger.orphaned.is_empty() {
            let known: BTreeSet<_> = known.iter().map(|folder| stem_of_folder(folder)).collect();
            let unaccounted = unknown.filter(|folder| {
                let newest = recovered.get(stem_of_folder(folder)).and_then(BTreeSet::last);
                newest.is_none_or(|it| it.is_tombstone && manifest::is_made_after(folder, Some(it.serial)))
            });
            let stems = unaccounted.map(stem_of_folder).filter(|it| !known.contains(it));
            self.unknown_stems = stems.map(Into::into).chain(ledger.orphaned.keys().cloned()).collect();
        }
    }
}

impl Lookup {
    fn awaits(&self, call: StoreCallId) -> bool {
        matches!(self, Self::Manifests(awaited) | Self::Files { call: awaited, .. } if *awaited == call)
    }
}

/// What is wrong with a folder that has no manifest, and what to do about it.
pub fn describe_orphan(folder: &str) -> String {
    format!(
        "the store has its files, and no manifest in '{}'. Put that back, or delete '{}' to start afresh. \
         Files from another store, or from before a backup was put back, count only once `stepwise store copy` has brought them",
        manifest::manifests_of(stem_of_folder(folder)),
        manifest::data_of(folder)
    )
}

/// Tells the audit if the `paths` in a dropped folder are all from before its tombstone. A later one was saved by someone who brought it back.
fn note_late_files(cx: &mut Context, folder: &str, paths: &[String]) {
    let kinds = [manifest::parts_of, manifest::initializers_of, manifest::history_of].map(|of| of(folder));
    let serials = paths.iter().filter_map(|path| kinds.iter().find_map(|kind| Serial::under(kind, path)));
    if serials.max().is_some_and(|newest| Some(newest) < cx.ledger.past_drops.tombstone_of(folder)) {
        cx.audit.note_late_files(stem_of_folder(folder));
    }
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
