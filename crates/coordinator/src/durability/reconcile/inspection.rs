//! Shows that the store holds what a manifest names, after that manifest has counted.
//!
//! Rule: until then no save is acknowledged and nothing is deleted. So whenever the store is put back from a backup, the backup's own
//! manifest and parts stay until a newer checkpoint is whole beside them.
//!
//! An inspection lists files first and manifests last. If the last manifest that was proven is still there with its mark, so is all that
//! it named, and only the files that are new since then need be listed. Otherwise the whole folder is. If something is missing, a repair is
//! owed, and the older manifests are read for a checkpoint to fall back on. Otherwise it is marked, and then they are deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stepwise_ledger::catalog::{SavedState, disown};
use stepwise_ledger::change::{Change, Edit};
use stepwise_ledger::format::{decode_manifest, may_have_left_older_manifests};
use stepwise_ledger::manifest::{
    ManifestName, Serial, {self},
};
use stepwise_ledger::saving::{Fallback, Repair, SavingEdit};
use stepwise_ledger::workspace::{Metadata, WorkspaceState};
use stepwise_protocol::client::{Error, Reply};
use stepwise_protocol::{VariableId, WorkspaceId};

use super::missing::{
    Listing, {self},
};
use crate::context::Context;
use crate::durability::fence::read_fence;
use crate::durability::garbage::sweep::{Garbage, Sweeps};
use crate::durability::recovery::record_fragments;
use crate::durability::{STORE_RETRY, StoreResult};
use crate::io::{Deletion, StoreCall, StoreCallId, StoreOutput};
use crate::late_reads::{SMALL_LISTING_NAMES, is_small_folder};

/// How many of the store's oldest manifests are read for a checkpoint to fall back on. The later ones were written since it went back.
const MANIFESTS_READ: usize = 8;
/// An older manifest is passed over once this many reads of such manifests have failed, so that it cannot hold up the repair.
const MOST_FAILED_READS: u32 = 3;
/// If the new files are in more folders than this, one listing of the workspace's whole folder takes the place of theirs.
const MOST_LISTINGS: usize = 8;
/// The longest pause before a manifest that is written only for the sake of its mark.
const MOST_MARK_PAUSE: Duration = Duration::from_secs(600);

/// One workspace's inspections and sweeps, for one term.
#[derive(Debug)]
pub(in crate::durability) struct Inspector {
    id: WorkspaceId,
    proven: Option<Proven>,
    inspection: Option<Inspection>,
    waiting: Option<Candidate>,
    head_start: Option<HeadStart>,
    retry_at: Duration,
    /// How many reads of older manifests have failed since a search of them last ended.
    failed_reads: u32,
    sweeps: Sweeps,
    /// The calls that delete older manifests, each with the proven one whose saves wait for it.
    deletions: BTreeMap<StoreCallId, ManifestName>,
    /// Whether the last of those to be answered has failed.
    has_deletion_failed: bool,
    /// The newest manifest whose mark counts, and the newest that no longer waits for the older ones to be deleted.
    marked: Option<Serial>,
    cleared: Option<Serial>,
    /// The last call that deletes manifests whose marks have failed.
    tidying: Option<StoreCallId>,
    /// This doubles whenever such a call fails, since each further try then leaves a manifest behind.
    mark_pause: Duration,
}

/// A manifest that counts.
#[derive(Debug)]
pub(in crate::durability) struct Candidate {
    pub metadata: Metadata,
    /// The manifest before it. Only a store that has been put back from a backup has this one without that.
    pub replaced: Option<Serial>,
    /// What may go once it is proven, beside the older manifests.
    pub garbage: Vec<Garbage>,
}

/// What the publisher must do about a manifest that has not been proven.
#[derive(Debug, Default)]
pub(in crate::durability) struct Setback {
    pub missing_history: Vec<String>,
    pub needs_manifest: bool,
    /// Whether a manifest must follow because the last has no mark.
    pub needs_mark: bool,
}

/// The last manifest that has been shown to be whole.
#[derive(Debug)]
struct Proven {
    name: ManifestName,
    newest_checkpoint: Option<Serial>,
    next_variable: VariableId,
    /// The call that writes its mark, or then looks for the next fence. No inspection begins meanwhile.
    marking: Option<StoreCallId>,
    /// Whether that call has failed. It then vouches for nothing.
    has_mark_failed: bool,
    /// The older manifests and their marks, until its own has been written.
    older: Vec<String>,
}

#[derive(Debug)]
struct Inspection {
    candidate: Candidate,
    /// The files that the last proven manifest did not name. There are none if the whole folder is listed.
    new_files: Option<Vec<String>>,
    listing: Listing,
    stage: Stage,
    calls: BTreeSet<StoreCallId>,
}

/// The listings of a manifest's new files, begun once it was written and while the leader was still finding out whether it counts.
#[derive(Debug)]
struct HeadStart {
    manifest: Serial,
    folders: BTreeSet<String>,
    listing: Listing,
    calls: BTreeSet<StoreCallId>,
}

#[derive(Debug)]
enum Stage {
    ListFiles,
    ListManifests,
    ReadOlder(Salvage),
}

/// The search for a checkpoint to fall back on.
#[derive(Debug, Default)]
struct Salvage {
    unread: Vec<ManifestName>,
    /// Whether the store is known to have gone back. If it has only lost a part, no older checkpoint stands in unasked.
    has_gone_back: bool,
    /// Whether release 0.2 may have written a manifest that is newer than the unread ones.
    may_be_leftovers: bool,
    /// Whether it has a manifest from before the first save.
    was_unsaved: bool,
    /// The newest whole checkpoint in the manifests that have been read.
    best: Option<Arc<SavedState>>,
    /// Whether no repair will bring another inspection, so that a manifest must follow even if nothing is found.
    needs_manifest: bool,
}

impl Inspector {
    pub fn new(id: WorkspaceId) -> Self {
        let (proven, inspection, waiting, retry_at, failed_reads, sweeps, deletions) = Default::default();
        Self {
            id,
            proven,
            inspection,
            waiting,
            head_start: None,
            retry_at,
            failed_reads,
            sweeps,
            deletions,
            has_deletion_failed: false,
            marked: None,
            cleared: None,
            tidying: None,
            mark_pause: Duration::ZERO,
        }
    }

    pub fn is_proven(&self) -> bool {
        self.proven.is_some()
    }

    pub fn mark_pause(&self) -> Duration {
        self.mark_pause
    }

    /// Takes a manifest that has just counted. It stands for any earlier one that is still waiting.
    pub fn enqueue(&mut self, mut candidate: Candidate) {
        if let Some(earlier) = self.waiting.take() {
            candidate.absorb(earlier);
        }
        self.waiting = Some(candidate);
    }

    /// Records that the store has gone back, since the next manifest may leave a later leader nothing else to tell that by.
    pub fn note_gone_back(&mut self, cx: &mut Context) {
        self.set_repair(cx, Repair::Unassessed);
        self.forget_proof();
    }

    /// Begins the next inspection, if one is due.
    pub fn advance(&mut self, cx: &mut Context) {
        let is_marking = self.proven.as_ref().is_some_and(|proven| proven.marking.is_some());
        if self.inspection.is_some() || is_marking || cx.now < self.retry_at {
            return;
        }
        let Some(candidate) = self.waiting.take() else { return };
        let new_files = self.new_files(&candidate.metadata);
        let folders = match &new_files {
            Some(paths) => folders_of(paths),
            None => [manifest::data_of(&candidate.metadata.folder)].into(),
        };
        let head_start = self.head_start.take_if(|it| it.manifest == candidate.metadata.serial);
        let (listing, calls) = match head_start.filter(|it| it.folders.is_superset(&folders)) {
            Some(HeadStart { listing, calls, .. }) => (listing, calls),
            None => (Listing::default(), self.list(cx, &folders, new_files.as_deref())),
        };
        let stage = Stage::ListFiles;
        self.list_manifests_after_files(cx, Inspection { candidate, new_files, listing, stage, calls });
    }

    /// Begins to list the new files of a manifest that has just been written.
    ///
    /// If the next fence is then found absent, it was absent all along, and so the manifest has counted since it was written. A backup
    /// that took the fence away took the manifest too, and the manifests are listed only after both answers.
    pub fn list_ahead(&mut self, cx: &mut Context, written: &Metadata) {
        self.head_start = self.new_files(written).map(|paths| {
            let (folders, listing) = (folders_of(&paths), Listing::default());
            let calls = self.list(cx, &folders, Some(&paths));
            HeadStart { manifest: written.serial, calls, folders, listing }
        });
    }

    /// The files of a manifest that are not known to be in the store, unless its whole folder must be listed.
    fn new_files(&self, metadata: &Metadata) -> Option<Vec<String>> {
        let new_files = self
            .proven
            .as_ref()
            .filter(|proven| !proven.has_mark_failed)
            .map(|proven| proven.new_files(metadata));
        new_files.filter(|paths| folders_of(paths).len() <= MOST_LISTINGS)
    }

    fn list(
        &self,
        cx: &mut Context,
        folders: &BTreeSet<String>,
        new_files: Option<&[String]>,
    ) -> BTreeSet<StoreCallId> {
        let is_small = match new_files {
            Some(paths) => paths.len() <= SMALL_LISTING_NAMES,
            None => is_small_folder(cx.metadata(self.id), 0),
        };
        folders
            .iter()
            .map(|folder| cx.read_store(Some(self.id), StoreCall::List(folder.clone()), is_small))
            .collect()
    }

    /// Takes any answer of the store's.
    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        call: StoreCallId,
        answer: &StoreResult,
    ) -> Option<Setback> {
        if let Some(manifest) = self.deletions.remove(&call) {
            self.follow_deletion(cx, &manifest, answer);
        }
        if self.tidying.take_if(|tidying| *tidying == call).is_some() {
            let longer = (2 * self.mark_pause).clamp(STORE_RETRY, MOST_MARK_PAUSE);
            self.mark_pause = if answer.is_err() { longer } else { Duration::ZERO };
        }
        if self.proven.as_ref().is_some_and(|proven| proven.marking == Some(call)) {
            return self.follow_mark(cx, answer);
        }
        if let Some(proven) = &self.proven {
            self.sweeps.on_answer(cx, self.id, &proven.name, call, answer);
        }
        // After a failure, the inspection makes its own listings.
        if let Some(mut head_start) = self.head_start.take_if(|it| it.calls.remove(&call))
            && let Ok(StoreOutput::Listed(paths)) = answer
        {
            head_start.listing.extend(paths);
            self.head_start = Some(head_start);
        }
        let mut inspection = self.inspection.take_if(|inspection| inspection.calls.remove(&call))?;
        match (std::mem::replace(&mut inspection.stage, Stage::ListFiles), answer) {
            (Stage::ListFiles, Ok(StoreOutput::Listed(paths))) => {
                inspection.listing.extend(paths);
                self.list_manifests_after_files(cx, inspection);
                None
            }
            (Stage::ListManifests, Ok(StoreOutput::Listed(paths))) => self.judge(cx, inspection, paths),
            (Stage::ReadOlder(mut salvage), Ok(output)) => {
                if let StoreOutput::Got(Some(bytes)) = output
                    && let Ok(older) = decode_manifest(bytes)
                {
                    if !salvage.passes_over(bytes) {
                        salvage.consider(cx.state(self.id), &inspection, &older);
                    }
                } else {
                    salvage.may_be_leftovers = true;
                }
                self.salvage(cx, inspection, salvage)
            }
            (Stage::ReadOlder(salvage), Err(_)) if self.failed_reads >= MOST_FAILED_READS => {
                self.salvage(cx, inspection, Salvage { may_be_leftovers: true, ..salvage })
            }
            (stage, _) => {
                self.failed_reads += u32::from(matches!(stage, Stage::ReadOlder(_)));
                self.retry_at = cx.now + STORE_RETRY;
                self.put_back(inspection.candidate);
                None
            }
        }
    }

    fn follow_deletion(&mut self, cx: &mut Context, manifest: &ManifestName, answer: &StoreResult) {
        self.has_deletion_failed = answer.is_err();
        if !matches!(answer, Ok(StoreOutput::Spared)) {
            self.cleared = self.cleared.max(Some(manifest.serial));
        } else if let Some(proven) = self.proven.as_mut().filter(|it| it.name == *manifest) {
            // The store no longer has this manifest, so its saves wait for the next.
            (proven.marking, self.marked) = (None, None);
        }
        self.confirm_saves(cx);
    }

    /// Like a manifest, a mark counts only if the next fence is still absent after it was written. Later leaders then know of it.
    ///
    /// Rule: the older manifests are deleted only once the mark is written, so the store never loses its newest mark. Only those that this
    /// leader has failed to mark since may go sooner.
    fn follow_mark(&mut self, cx: &mut Context, answer: &StoreResult) -> Option<Setback> {
        let Proven { name, marking, has_mark_failed, older, .. } = self.proven.as_mut()?;
        *marking = None;
        match answer {
            Ok(StoreOutput::Created(_)) => {
                *marking = Some(read_fence(cx, Some(self.id), name.serial.token.next()));
                if older.is_empty() {
                    self.cleared = Some(name.serial);
                } else {
                    let deletion = Deletion { paths: std::mem::take(older), obsoleted_by: Some(name.path()) };
                    self.deletions.insert(cx.store(Some(self.id), StoreCall::Delete(deletion)), name.clone());
                }
            }
            Ok(StoreOutput::Got(None)) => {
                self.marked = Some(name.serial);
                (self.tidying, self.mark_pause) = (None, Duration::ZERO);
                self.confirm_saves(cx);
            }
            _ => {
                *has_mark_failed = true;
                // Otherwise a store that refuses every mark would gain a manifest at each try.
                let paths = unmarked_of_own_term(name, older);
                if !paths.is_empty() {
                    let deletion = Deletion { paths, obsoleted_by: Some(name.path()) };
                    self.tidying = Some(cx.store(Some(self.id), StoreCall::Delete(deletion)));
                }
                return Some(Setback { needs_mark: true, ..Setback::default() });
            }
        }
        None
    }

    /// Rule: a save waits for its manifest's mark. An older manifest may stay, or land again at any time, and without the mark it would
    /// pass for a backup's if a file then went missing.
    ///
    /// It also waits for the older ones to be deleted, unless the store refuses deletions.
    fn confirm_saves(&self, cx: &mut Context) {
        let newest = if self.has_deletion_failed { self.marked } else { self.marked.min(self.cleared) };
        if let Some(manifest) = newest {
            self.answer_saves(cx, manifest, None);
        }
    }

    fn list_manifests_after_files(&mut self, cx: &mut Context, mut inspection: Inspection) {
        if inspection.calls.is_empty() {
            let folder = manifest::manifests_of(&inspection.candidate.name().stem);
            inspection.calls.insert(cx.read_store(Some(self.id), StoreCall::List(folder), true));
            inspection.stage = Stage::ListManifests;
        }
        self.inspection = Some(inspection);
    }

    fn put_back(&mut self, candidate: Candidate) {
        match &mut self.waiting {
            Some(later) => later.absorb(candidate),
            None => self.waiting = Some(candidate),
        }
    }

    /// Goes on once the `paths` of the manifests have been listed too.
    fn judge(&mut self, cx: &mut Context, mut inspection: Inspection, paths: &[String]) -> Option<Setback> {
        let Candidate { metadata, replaced, .. } = &inspection.candidate;
        let names: BTreeSet<_> = paths.iter().filter_map(|path| ManifestName::parse(path)).collect();
        let has = |serial: Serial| names.iter().any(|name| name.serial == serial);
        if let Some(stranger) = names.last().filter(|name| name.serial > cx.metadata(self.id).serial) {
            let why = format!("the store has '{}', which this cluster did not write", stranger.path());
            log_in!(error, cx.state(self.id), why, "a manifest is outranked");
            self.answer_saves(cx, metadata.serial, Some(&why));
            self.forget_proof();
            return Some(Setback::default());
        }
        if !has(metadata.serial) {
            self.note_gone_back(cx);
            return Some(Setback { needs_manifest: true, ..Setback::default() });
        }
        let proven = self.proven.as_ref().map(|proven| proven.name.serial);
        if !replaced.iter().chain(&proven).all(|&serial| has(serial)) {
            self.note_gone_back(cx);
            inspection.candidate.garbage.clear();
        }
        let Some(new_files) = &inspection.new_files else {
            return self.judge_whole(cx, inspection, &names, paths);
        };
        // A second copy of a manifest can land in a backup, and then lacks its mark.
        let is_vouched_for = self.proven.as_ref().is_some_and(|it| paths.contains(&it.name.mark_path()));
        if is_vouched_for && new_files.iter().all(|path| inspection.listing.has(path)) {
            self.prove(cx, inspection.candidate, paths);
            return None;
        }
        self.put_back(inspection.candidate);
        self.forget_proof();
        // With only a mark missing, no repair brings the later manifest that the garbage is left for.
        Some(Setback { needs_manifest: !is_vouched_for, ..Setback::default() })
    }

    /// Judges a manifest by a listing of its workspace's whole folder.
    fn judge_whole(
        &mut self,
        cx: &mut Context,
        inspection: Inspection,
        names: &BTreeSet<ManifestName>,
        paths: &[String],
    ) -> Option<Setback> {
        let Inspection { candidate: Candidate { metadata, .. }, listing, .. } = &inspection;
        listing.record(cx, self.id, metadata);
        if let Some(part) = listing.first_missing(metadata) {
            self.answer_saves(cx, metadata.serial, Some(&missing::reason(&part.path)));
            self.forget_proof();
            let salvage = Salvage::new(cx.state(self.id), listing).with_unread(metadata, names, paths);
            return self.salvage(cx, inspection, salvage);
        }
        if may_lack_later_checkpoint(cx.state(self.id)) {
            self.forget_proof();
            let salvage = Salvage::new(cx.state(self.id), listing).with_unread(metadata, names, paths);
            return self.salvage(cx, inspection, Salvage { needs_manifest: true, ..salvage });
        }
        let missing_history = inspection.missing_history();
        if !missing_history.is_empty() {
            self.forget_proof();
            return Some(Setback { missing_history, needs_manifest: true, needs_mark: false });
        }
        let was_owed = cx.state(self.id).saving.is_repair_owed();
        self.prove(cx, inspection.candidate, paths);
        // What became garbage meanwhile has been left for a later manifest.
        was_owed.then(|| Setback { needs_manifest: true, ..Setback::default() })
    }

    fn prove(&mut self, cx: &mut Context, candidate: Candidate, manifests: &[String]) {
        let (name, Candidate { metadata, garbage, .. }) = (candidate.name(), candidate);
        self.set_repair(cx, Repair::NotOwed);
        let older = Garbage::manifests_before(&name).among(manifests);
        let marking = Some(cx.store(Some(self.id), StoreCall::Create(name.mark_path(), Vec::new())));
        garbage.into_iter().for_each(|garbage| self.sweeps.start(cx, self.id, garbage));
        let newest_checkpoint = metadata.checkpoints.last().map(|state| state.serial);
        self.proven = Some(Proven {
            name,
            newest_checkpoint,
            next_variable: metadata.next_variable,
            marking,
            has_mark_failed: false,
            older,
        });
    }

    /// Reads the next older manifest, or else records the repair that is owed.
    fn salvage(
        &mut self,
        cx: &mut Context,
        mut inspection: Inspection,
        mut salvage: Salvage,
    ) -> Option<Setback> {
        if let Some(name) = salvage.unread.pop() {
            inspection.calls.insert(cx.store(Some(self.id), StoreCall::Get(name.path())));
            inspection.candidate.garbage.clear();
            self.inspection = Some(Inspection { stage: Stage::ReadOlder(salvage), ..inspection });
            return None;
        }
        self.failed_reads = 0;
        let found =
            salvage.best.take().filter(|best| cx.metadata(self.id).checkpoint(Some(best.serial)).is_none());
        let needs_manifest = found.is_some() || salvage.needs_manifest;
        if let Some(mut state) = found {
            // Its machines may be those of an earlier cluster.
            Arc::make_mut(&mut state).variables.values_mut().for_each(|saved| disown(&mut saved.homes));
            let (outline, fragments) = Metadata { checkpoints: vec![state], ..Metadata::default() }.split();
            record_fragments(cx, fragments);
            cx.record(Change::Salvaged(self.id, Box::new(outline)));
        }
        let fallback = salvage.choose_fallback(cx.state(self.id), &inspection.listing);
        self.set_repair(cx, Repair::Owed(fallback));
        self.forget_proof();
        Some(Setback { missing_history: inspection.missing_history(), needs_manifest, needs_mark: false })
    }

    /// Answers the saves that this manifest was to confirm, given what it lacks.
    fn answer_saves(&self, cx: &mut Context, manifest: Serial, flaw: Option<&str>) {
        for (caller, reply) in cx.gate.take_inspected(self.id, manifest) {
            let WorkspaceState { metadata, saving, .. } = cx.state(self.id);
            let is_own =
                |state: &&Arc<SavedState>| matches!(&reply, Reply::Saved(own) if own.id == state.id());
            let damaged = metadata.checkpoints.iter().find(is_own).and_then(|state| saving.damage_in(state));
            let flaw = flaw.or(damaged.map(|part| part.reason.as_str()));
            let outcome = flaw.map_or(Ok(reply), |flaw| Err(Error::SaveUnfinished(flaw.into())));
            cx.out.reply(caller, outcome);
        }
    }

    fn set_repair(&self, cx: &mut Context, repair: Repair) {
        if *cx.state(self.id).saving.repair() != repair {
            if matches!(repair, Repair::Owed(_)) {
                log_in!(
                    error,
                    cx.state(self.id),
                    "the checkpoint store lacks parts that the workspace needs"
                );
            }
            cx.edit(self.id, Edit::Saving(SavingEdit::Repair(repair)));
        }
    }

    /// Trusts nothing that was shown so far, and gives up all garbage, since a checkpoint that is salvaged may need some of it.
    fn forget_proof(&mut self) {
        self.proven = None;
        self.marked = None;
        self.head_start = None;
        self.sweeps = Sweeps::default();
        let inspected = self.inspection.iter_mut().map(|inspection| &mut inspection.candidate);
        inspected.chain(&mut self.waiting).for_each(|candidate| candidate.garbage.clear());
    }
}

impl Candidate {
    fn name(&self) -> ManifestName {
        let stem = manifest::stem_of_folder(&self.metadata.folder).into();
        ManifestName { stem, serial: self.metadata.serial, is_tombstone: false }
    }

    /// Takes the place of an earlier manifest that has not been proven. Of two sweeps of one folder, the later finds all.
    fn absorb(&mut self, mut earlier: Self) {
        self.replaced = earlier.replaced.or(self.replaced);
        earlier.garbage.retain(|old| self.garbage.iter().all(|new| !new.has_folder_of(old)));
        self.garbage.extend(earlier.garbage);
    }
}

impl Proven {
    /// The files that a later manifest names and this one did not.
    fn new_files(&self, later: &Metadata) -> Vec<String> {
        let is_new = |serial: Serial| Some(serial) > self.newest_checkpoint;
        let saved = later.checkpoints.iter().filter(|state| is_new(state.serial));
        let own_layers =
            saved.flat_map(|state| state.variables.values()).flat_map(|saved| saved.layers.iter());
        let parts = own_layers.filter(|layer| is_new(layer.serial)).flat_map(|layer| &layer.parts);
        let first_values = missing::first_values(later).filter(|(id, _)| *id >= self.next_variable);
        let archives = later.archives.iter().zip(manifest::history_paths(later));
        let history = archives.filter(|(archive, _)| archive.serial > self.name.serial).map(|(_, path)| path);
        parts.chain(first_values.map(|(_, part)| part)).map(|part| part.path.clone()).chain(history).collect()
    }
}

impl Inspection {
    fn missing_history(&self) -> Vec<String> {
        let mut paths = manifest::history_paths(&self.candidate.metadata);
        paths.retain(|path| !self.listing.has(path));
        paths
    }
}

impl Salvage {
    /// Starts from what an earlier inspection has found, if the store still holds that.
    fn new(WorkspaceState { metadata, saving, .. }: &WorkspaceState, listing: &Listing) -> Self {
        let Repair::Owed(Some(fallback)) = saving.repair() else {
            return Self { has_gone_back: *saving.repair() == Repair::Unassessed, ..Self::default() };
        };
        let best = metadata.checkpoint(fallback.checkpoint).filter(|state| listing.holds(state)).cloned();
        Self { has_gone_back: true, was_unsaved: fallback.checkpoint.is_none(), best, ..Self::default() }
    }

    /// Chooses the manifests to read, unless an earlier search has settled the matter. Those before a marked one tell nothing.
    fn with_unread(mut self, newer: &Metadata, names: &BTreeSet<ManifestName>, paths: &[String]) -> Self {
        if self.best.is_none() && !self.was_unsaved {
            let serials =
                manifest::newest_marked(paths).into_values().max().unwrap_or_default()..newer.serial;
            let mut older = names.iter().filter(|name| serials.contains(&name.serial) && !name.is_tombstone);
            self.unread = older.by_ref().take(MANIFESTS_READ).cloned().collect();
            self.may_be_leftovers = older.next().is_some();
        }
        self
    }

    /// Whether the next manifest may be one that release 0.2 left behind, and so must not be taken for a backup's. Its newest is not.
    fn passes_over(&mut self, manifest: &[u8]) -> bool {
        // Release 0.2 wrote no manifest after one that a later release wrote.
        let is_old = may_have_left_older_manifests(manifest);
        std::mem::replace(&mut self.may_be_leftovers, is_old) && is_old && !self.has_gone_back
    }

    /// Takes in an older manifest. If its base is whole where the newer one's is not, the store went back before that was proven.
    fn consider(
        &mut self,
        state: &WorkspaceState,
        Inspection { candidate, listing, .. }: &Inspection,
        older: &Metadata,
    ) {
        let newer = &candidate.metadata;
        if older.folder != newer.folder || older.next_variable > newer.next_variable {
            return;
        }
        self.was_unsaved |= older.base.is_none();
        self.has_gone_back |= older.base().is_none_or(|base| listing.holds(base));
        let is_in_history = |it: &SavedState| it.step.0 == 0 || state.history.get(it.step).is_some();
        let mut usable = older.base().into_iter().chain(older.checkpoints.iter().rev());
        let found = usable.find(|it| is_in_history(it) && listing.holds(it)).filter(|_| self.has_gone_back);
        self.best = self.best.iter().chain(found).max_by_key(|it| it.serial).cloned();
    }

    /// The newest whole checkpoint that led to the present state, or else the newest whole one of all.
    fn choose_fallback(&self, state: &WorkspaceState, listing: &Listing) -> Option<Fallback> {
        let WorkspaceState { metadata, saving, history, .. } = state;
        let stands = |it: &SavedState| history.undone_numbers(it.step, metadata.head).next().is_none();
        let mut kept: Vec<_> =
            metadata.checkpoints.iter().filter(|it| saving.damage_in(it).is_none()).collect();
        kept.sort_by_key(|it| (stands(it), it.serial));
        let whole = kept.into_iter().rfind(|it| listing.holds(it));
        if !self.has_gone_back || whole.is_none() && !self.was_unsaved {
            return None;
        }
        let is_stranded = |id: &VariableId| whole.is_none_or(|whole| !whole.variables.contains_key(id));
        let missing = missing::first_values(metadata).filter(|(_, part)| !listing.has(&part.path));
        let stranded = missing.map(|(id, _)| id).filter(is_stranded).collect();
        Some(Fallback { checkpoint: whole.map(|whole| whole.serial), stranded })
    }
}

/// Whether a backup has come back after the workspace had gone back to an older checkpoint, as when the first backup to be tried was
/// the wrong one. The base checkpoint may be whole in it, and yet it may have a later one that must be kept.
fn may_lack_later_checkpoint(WorkspaceState { metadata, saving, .. }: &WorkspaceState) -> bool {
    *saving.repair() == Repair::Unassessed && metadata.checkpoints.last().map(|it| it.serial) > metadata.base
}

/// Those `older` manifests that follow the newest marked one, and that the writer of the `proven` one wrote. None has confirmed a save.
fn unmarked_of_own_term(proven: &ManifestName, older: &[String]) -> Vec<String> {
    let marked = manifest::newest_marked(older).into_values().max();
    let names = older.iter().filter_map(|path| ManifestName::parse(path)).filter(|name| !name.is_tombstone);
    let unmarked =
        names.filter(|name| name.serial.token == proven.serial.token && Some(name.serial) > marked);
    unmarked.map(|name| name.path()).collect()
}

fn folders_of(paths: &[String]) -> BTreeSet<String> {
    let folders: BTreeSet<_> = paths.iter().filter_map(|path| Some(&path[..=path.rfind('/')?])).collect();
    folders.into_iter().map(Into::into).collect()
}
