//! Shows that the store holds what a manifest names, after that manifest has counted.
//!
//! Rule: until then no save is acknowledged and nothing is deleted. So a backup that has been put back keeps its manifest and its parts
//! until a newer checkpoint is whole beside them.
//!
//! An inspection lists files first and manifests last. If the last manifest that was proven is still there, so is all that it named, and
//! only the files that are new since then need be listed. Otherwise the whole folder is. If something is missing, a repair is owed, and
//! the backup's manifest is read for a checkpoint to fall back on. Otherwise the older manifests are deleted.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use stepwise_ledger::catalog::SavedState;
use stepwise_ledger::change::Edit;
use stepwise_ledger::format::Decoded;
use stepwise_ledger::lives::Regression;
use stepwise_ledger::manifest::{self, ManifestName, Serial};
use stepwise_ledger::saving::{Repair, SavingEdit};
use stepwise_ledger::workspace::{Metadata, WorkspaceState};
use stepwise_protocol::client::{Error, Reply};
use stepwise_protocol::{VariableId, WorkspaceId};

use super::missing::{self, Listing};
use super::salvage::{Salvage, may_lack_later_checkpoint};
use crate::context::Context;
use crate::durability::fence::regression::note_regression;
use crate::durability::garbage::sweep::{Garbage, Sweep, advance_sweeps};
use crate::durability::{STORE_RETRY, StoreResult, garbage};
use crate::io::StoreCallId;
use crate::late_calls::{SMALL_LISTING_NAMES, is_small_folder};
use crate::store_jobs::{StoreCall, StoreOutput};

/// A backup's manifest is passed over once this many reads of it have failed, so that it cannot hold up the repair.
const MOST_FAILED_READS: u32 = 3;
/// If the new files are in more folders than this, one listing of the workspace's whole folder takes the place of theirs.
const MOST_LISTINGS: usize = 8;

/// One workspace's inspections and sweeps, for one term.
#[derive(Debug)]
pub(in crate::durability) struct Inspector {
    id: WorkspaceId,
    proven: Option<Proven>,
    inspection: Option<Inspection>,
    waiting: Option<Candidate>,
    head_start: Option<HeadStart>,
    retry_at: Duration,
    /// How many reads of a backup's manifest have failed in a row.
    failed_reads: u32,
    sweeps: Vec<Sweep>,
    /// The last call that deletes the manifests before a proven one.
    deletion: Option<(StoreCallId, Serial)>,
    /// The newest manifest for which such a call has succeeded.
    cleared: Option<Serial>,
}

/// A manifest that counts.
#[derive(Debug)]
pub(in crate::durability) struct Candidate {
    pub metadata: Metadata,
    /// The indexes that it refers to.
    pub indexes: BTreeSet<Serial>,
    /// The manifest before it in this life of the store. Only a store that has gone back has this one without that.
    pub replaced: Option<Serial>,
    /// What may go once it is proven, beside the older manifests.
    pub garbage: Vec<Garbage>,
}

/// What the publisher must do about a manifest that has not been proven.
#[derive(Debug, Default)]
pub(in crate::durability) struct Setback {
    /// Indexes too.
    pub missing_history: Vec<String>,
    pub needs_manifest: bool,
}

/// The last manifest that has been shown to be whole.
#[derive(Debug)]
struct Proven {
    name: ManifestName,
    newest_checkpoint: Option<Serial>,
    next_variable: VariableId,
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
    /// With whether no repair will bring another inspection, so that a manifest must follow even if nothing is found.
    ReadBackup(Salvage, bool),
    /// With the paths of the manifests.
    DeleteBackupMark(Vec<String>),
}

impl Inspector {
    pub fn new(id: WorkspaceId) -> Self {
        let (proven, inspection, waiting, head_start, retry_at, failed_reads, sweeps, deletion, cleared) =
            Default::default();
        Self {
            id,
            proven,
            inspection,
            waiting,
            head_start,
            retry_at,
            failed_reads,
            sweeps,
            deletion,
            cleared,
        }
    }

    pub fn is_proven(&self) -> bool {
        self.proven.is_some()
    }

    /// Takes a manifest that has just counted. It stands for any earlier one that is still waiting.
    pub fn enqueue(&mut self, mut candidate: Candidate) {
        if let Some(earlier) = self.waiting.take() {
            candidate.absorb(earlier);
        }
        self.waiting = Some(candidate);
    }

    /// Records that a backup has been put back, since the next manifest may leave a later leader nothing else to tell that by.
    pub fn note_gone_back(&mut self, cx: &mut Context) {
        self.set_repair(cx, Repair::Unassessed);
        self.forget_proof();
    }

    /// Begins the next inspection, if one is due.
    pub fn advance(&mut self, cx: &mut Context) {
        if self.inspection.is_some() || cx.now < self.retry_at {
            return;
        }
        let Some(candidate) = self.waiting.take() else { return };
        let new_files = self.new_files(&candidate);
        let folders = match &new_files {
            Some(paths) => folders_of(paths),
            None => [manifest::data_of(&candidate.metadata.folder)].into(),
        };
        let head_start = self.head_start.take_if(|it| it.manifest == candidate.metadata.serial);
        let (listing, calls) = match head_start.filter(|it| it.folders.is_superset(&folders)) {
            Some(HeadStart { listing, calls, .. }) => (listing, calls),
            None => (Listing::default(), self.list(cx, &candidate.metadata, new_files.as_deref())),
        };
        let stage = Stage::ListFiles;
        self.list_manifests_after_files(cx, Inspection { candidate, new_files, listing, stage, calls });
    }

    /// Begins to list the new files of a manifest that has just been written.
    ///
    /// If the next fence is then found absent, it was absent all along, and so the manifest has counted since it was written. A backup
    /// that took the fence away took the manifest too, and the manifests are listed only after both answers.
    pub fn list_ahead(&mut self, cx: &mut Context, written: &Candidate) {
        self.head_start = self.new_files(written).map(|paths| {
            let (folders, listing) = (folders_of(&paths), Listing::default());
            let calls = self.list(cx, &written.metadata, Some(&paths));
            HeadStart { manifest: written.metadata.serial, calls, folders, listing }
        });
    }

    /// The files of a manifest that are not known to be in the store, unless its whole folder must be listed.
    fn new_files(&self, candidate: &Candidate) -> Option<Vec<String>> {
        let new_files = self.proven.as_ref().map(|proven| proven.new_files(candidate));
        new_files.filter(|paths| folders_of(paths).len() <= MOST_LISTINGS)
    }

    fn list(
        &self,
        cx: &mut Context,
        metadata: &Metadata,
        new_files: Option<&[String]>,
    ) -> BTreeSet<StoreCallId> {
        let Some(paths) = new_files else {
            let is_small = is_small_folder(cx.metadata(self.id), 0);
            return [cx.read_store(Some(self.id), Listing::call_for(cx, metadata), is_small)].into();
        };
        let list = |folder| {
            cx.read_store(Some(self.id), StoreCall::List(folder), paths.len() <= SMALL_LISTING_NAMES)
        };
        folders_of(paths).into_iter().map(list).collect()
    }

    /// Takes any answer of the store's.
    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        call: StoreCallId,
        answer: &StoreResult,
    ) -> Option<Setback> {
        if let (Some((_, serial)), Ok(_)) = (self.deletion.take_if(|(awaited, _)| *awaited == call), answer) {
            self.cleared = Some(serial);
        }
        // A large workspace's saves do not look for its older parts, so its sweeps do.
        if matches!(answer, Ok(StoreOutput::Compared(it)) if !it.has_base)
            && self.sweeps.iter().any(|it| it.awaits(call))
        {
            if let Some(inspection) = self.inspection.take() {
                self.put_back(inspection.candidate);
            }
            self.forget_proof();
            return Some(Setback { needs_manifest: true, ..Setback::default() });
        }
        advance_sweeps(cx, &mut self.sweeps, call, answer);
        // After a failure, the inspection makes its own listings.
        if let Some(mut head_start) = self.head_start.take_if(|it| it.calls.remove(&call))
            && let Ok(listed) = answer
        {
            head_start.listing.extend(listed);
            self.head_start = Some(head_start);
        }
        let mut inspection = self.inspection.take_if(|inspection| inspection.calls.remove(&call))?;
        match (std::mem::replace(&mut inspection.stage, Stage::ListFiles), answer) {
            (Stage::ListFiles, Ok(listed)) => {
                inspection.listing.extend(listed);
                self.list_manifests_after_files(cx, inspection);
                None
            }
            (Stage::ListManifests, Ok(StoreOutput::Listed(paths))) => self.judge(cx, inspection, paths),
            (Stage::ReadBackup(mut salvage, needs_manifest), _)
                if answer.is_ok() || self.failed_reads >= MOST_FAILED_READS =>
            {
                if let Ok(file) = answer
                    && let Ok(backup) = file.manifest().and_then(Decoded::whole)
                {
                    salvage.consider(
                        cx.state(self.id),
                        &inspection.listing,
                        &inspection.candidate.metadata,
                        &backup,
                    );
                }
                Some(self.owe_repair(cx, &inspection, salvage, needs_manifest))
            }
            (Stage::DeleteBackupMark(paths), Ok(_)) => self.prove(cx, inspection.candidate, &paths),
            (stage, _) => {
                self.failed_reads += u32::from(matches!(stage, Stage::ReadBackup(..)));
                self.retry_at = cx.now + STORE_RETRY;
                self.put_back(inspection.candidate);
                None
            }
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
    fn judge(&mut self, cx: &mut Context, inspection: Inspection, paths: &[String]) -> Option<Setback> {
        let Candidate { metadata, replaced, .. } = &inspection.candidate;
        let names: BTreeSet<_> = paths.iter().filter_map(|path| ManifestName::parse(path)).collect();
        let has = |serial: Serial| names.iter().any(|name| name.serial == serial);
        if let Some(stranger) = names.last().filter(|name| name.serial > cx.metadata(self.id).serial) {
            let why = format!(
                "the store has '{}', which this cluster did not write",
                cx.ledger.file_of(&stranger.path())
            );
            log_in!(error, cx.state(self.id), why, "a manifest is outranked");
            self.answer_saves(cx, metadata.serial, Some(&why));
            self.forget_proof();
            return Some(Setback::default());
        }
        let proven = self.proven.as_ref().map(|proven| proven.name.serial);
        if let Some(serial) =
            [*replaced, proven, Some(metadata.serial)].into_iter().flatten().find(|&it| !has(it))
        {
            let lacks = ManifestName { serial, ..inspection.candidate.name() }.path();
            note_regression(cx, Regression { lacks, is_hidden: has(metadata.serial) });
            return None;
        }
        let Some(new_files) = &inspection.new_files else { return self.judge_whole(cx, inspection, paths) };
        // If a deleted manifest is back, the later ones may be second copies that have landed in a backup.
        let is_vouched_for = names.first().map(|oldest| oldest.serial) >= self.cleared;
        if is_vouched_for && new_files.iter().all(|path| inspection.listing.has(path)) {
            return self.prove(cx, inspection.candidate, paths);
        }
        self.put_back(inspection.candidate);
        self.forget_proof();
        // If the store turns out to be whole, no repair brings the later manifest that the garbage is left for.
        Some(Setback { needs_manifest: !is_vouched_for, ..Setback::default() })
    }

    /// Judges a manifest by a listing of its workspace's whole folder.
    fn judge_whole(
        &mut self,
        cx: &mut Context,
        mut inspection: Inspection,
        paths: &[String],
    ) -> Option<Setback> {
        let Inspection { candidate: Candidate { metadata, .. }, listing, .. } = &inspection;
        listing.record(cx, self.id, metadata);
        let (backup, missing) =
            (manifest::backups_among(paths).into_values().next(), listing.first_missing(metadata));
        if let Some(part) = missing {
            self.answer_saves(cx, metadata.serial, Some(&missing::reason(cx, &part.path)));
        }
        if missing.is_some() || may_lack_later_checkpoint(cx.state(self.id)) {
            self.forget_proof();
            let (salvage, needs_manifest) = (Salvage::new(cx.state(self.id), listing), missing.is_none());
            let Some(backup) = backup.filter(|_| !salvage.is_settled()) else {
                return Some(self.owe_repair(cx, &inspection, salvage, needs_manifest));
            };
            inspection.candidate.garbage.clear();
            let read = cx.store(Some(self.id), StoreCall::Get(backup.path()));
            self.go_on(inspection, read, Stage::ReadBackup(salvage, needs_manifest));
            return None;
        }
        let missing_history = inspection.missing_history();
        if !missing_history.is_empty() {
            self.forget_proof();
            return Some(Setback { missing_history, needs_manifest: true });
        }
        // Rule: no save is acknowledged while a backup could still stand in for it.
        let Some(backup) = backup else { return self.prove(cx, inspection.candidate, paths) };
        let deletion = garbage::delete(cx, Some(self.id), vec![backup.backup_mark()]);
        self.go_on(inspection, deletion, Stage::DeleteBackupMark(paths.to_vec()));
        None
    }

    fn go_on(&mut self, mut inspection: Inspection, call: StoreCallId, stage: Stage) {
        inspection.calls.insert(call);
        self.inspection = Some(Inspection { stage, ..inspection });
    }

    /// Acknowledges a whole manifest's saves, and deletes what it has made obsolete.
    fn prove(&mut self, cx: &mut Context, candidate: Candidate, manifests: &[String]) -> Option<Setback> {
        let (name, Candidate { metadata, garbage, .. }) = (candidate.name(), candidate);
        let was_owed = cx.state(self.id).saving.is_repair_owed();
        self.set_repair(cx, Repair::NotOwed);
        self.answer_saves(cx, name.serial, None);
        let older = Garbage::manifests_before(&name).among(manifests);
        if !older.is_empty() {
            self.deletion = Some((garbage::delete(cx, Some(self.id), older), name.serial));
        }
        self.sweeps.extend(garbage.into_iter().map(|garbage| Sweep::start(cx, Some(self.id), garbage)));
        let newest_checkpoint = metadata.checkpoints.last().map(|state| state.serial);
        self.proven = Some(Proven { name, newest_checkpoint, next_variable: metadata.next_variable });
        // What became garbage meanwhile has been left for a later manifest.
        was_owed.then(|| Setback { needs_manifest: true, ..Setback::default() })
    }

    fn owe_repair(
        &mut self,
        cx: &mut Context,
        inspection: &Inspection,
        mut salvage: Salvage,
        needs_manifest: bool,
    ) -> Setback {
        self.failed_reads = 0;
        let has_kept = salvage.keep_best(cx, self.id);
        let fallback = salvage.choose_fallback(cx.state(self.id), &inspection.listing);
        self.set_repair(cx, Repair::Owed(fallback));
        self.forget_proof();
        Setback { missing_history: inspection.missing_history(), needs_manifest: needs_manifest || has_kept }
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
        self.head_start = None;
        self.sweeps.clear();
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
    fn new_files(&self, Candidate { metadata: later, indexes, .. }: &Candidate) -> Vec<String> {
        let is_new = |serial: Serial| Some(serial) > self.newest_checkpoint;
        let saved = later.checkpoints.iter().filter(|state| is_new(state.serial));
        let own_layers =
            saved.flat_map(|state| state.variables.values()).flat_map(|saved| saved.layers.iter());
        let parts = own_layers.filter(|layer| is_new(layer.serial)).flat_map(|layer| &layer.parts);
        let first_values = missing::first_values(later).filter(|(id, _)| *id >= self.next_variable);
        let archives = later.archives.iter().zip(later.history_paths());
        let history = archives.filter(|(archive, _)| archive.serial > self.name.serial).map(|(_, path)| path);
        let history = history
            .chain(indexes.range(self.name.serial..).map(|&it| manifest::index_path(&later.folder, it)));
        parts.chain(first_values.map(|(_, part)| part)).map(|part| part.path.clone()).chain(history).collect()
    }
}

impl Inspection {
    fn missing_history(&self) -> Vec<String> {
        let Candidate { metadata, indexes, .. } = &self.candidate;
        let mut paths = metadata.history_paths();
        paths.extend(indexes.iter().map(|&serial| manifest::index_path(&metadata.folder, serial)));
        paths.retain(|path| !self.listing.has(path));
        paths
    }
}

fn folders_of(paths: &[String]) -> BTreeSet<String> {
    let folders: BTreeSet<_> = paths.iter().filter_map(|path| Some(&path[..=path.rfind('/')?])).collect();
    folders.into_iter().map(Into::into).collect()
}
