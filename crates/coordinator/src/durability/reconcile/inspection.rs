//! Shows that the store holds what a manifest names, after that manifest has counted.
//!
//! Rule: until then no save is acknowledged and nothing is deleted. So a backup that has been put back keeps its manifest and its parts
//! until a newer checkpoint is whole beside them.
//!
//! An inspection lists files first and manifests last. If the last manifest that was proven is still there, so is all that it named, and
//! only the files that are new since then need be listed. Otherwise the whole folder is. If something is missing, a repair is owed, and
//! the backup's manifest is read for a checkpoint to fall back on. Otherwise the collector is told.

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

use super::missing::{self, record_comparison};
use super::salvage::{Salvage, may_lack_checkpoint};
use crate::context::Context;
use crate::durability::fence::regression::note_regression;
use crate::durability::garbage::collector::Collector;
use crate::durability::{STORE_RETRY, StoreResult};
use crate::io::StoreCallId;
use crate::late_calls::{SMALL_LISTING_NAMES, is_small_folder};
use crate::needs::{Comparison, Needs};
use crate::outbox::Caller;
use crate::store_jobs::{StoreCall, StoreOutput};

/// A backup's manifest is passed over once this many reads of it have failed, so that it cannot hold up the repair.
const MOST_FAILED_READS: u32 = 3;
/// If the new files are in more folders than this, one listing of the workspace's whole folder takes the place of theirs.
const MOST_LISTINGS: usize = 8;

/// One workspace's inspections, for one term.
#[derive(Debug)]
pub(in crate::durability) struct Inspector {
    id: WorkspaceId,
    proven: Option<Proven>,
    inspection: Option<(Inspection, Stage, StoreCallId)>,
    waiting: Option<Candidate>,
    /// The look for this manifest's new files, begun once it was written and while the leader was still finding out whether it counts.
    head_start: Option<(Serial, Look)>,
    retry_at: Duration,
    /// How many reads of a backup's manifest have failed in a row.
    failed_reads: u32,
    confirmed: Vec<(Caller, Duration)>,
}

/// A manifest that is to be inspected once it counts.
#[derive(Debug)]
pub(in crate::durability) struct Candidate {
    pub metadata: Arc<Metadata>,
    /// The indexes that it refers to.
    pub indexes: BTreeSet<Serial>,
    /// The manifest before it in this life of the store. Only a store that has gone back has this one without that.
    pub replaced: Option<Serial>,
}

/// Asks the publisher for another manifest, after these indexes and files of history have been written again.
#[derive(Debug, Default)]
pub(in crate::durability) struct Republish {
    pub missing_records: Vec<String>,
}

/// The last manifest that has been shown to be whole.
#[derive(Debug)]
struct Proven {
    serial: Serial,
    newest_checkpoint: Option<Serial>,
    next_variable: VariableId,
}

#[derive(Debug)]
enum Look {
    Asked(StoreCallId),
    Heard(Arc<Comparison>),
}

#[derive(Debug)]
struct Inspection {
    candidate: Candidate,
    /// Whether it looks for all the files, and not only for the new ones.
    is_whole: bool,
    /// It is empty until they have been listed.
    files: Arc<Comparison>,
}

#[derive(Debug)]
enum Stage {
    ListFiles,
    ListManifests,
    /// With whether no repair will bring another inspection, so that a manifest must follow even if nothing is found.
    ReadBackup(Salvage, bool),
    /// With the paths of the manifests.
    RetireBackup(Vec<String>),
}

impl Inspector {
    pub fn new(id: WorkspaceId) -> Self {
        let (proven, inspection, waiting, head_start, retry_at, failed_reads) = Default::default();
        Self { id, proven, inspection, waiting, head_start, retry_at, failed_reads, confirmed: Vec::new() }
    }

    /// The saves that have been confirmed since the last call, and when.
    pub fn take_confirmed(&mut self) -> Vec<(Caller, Duration)> {
        std::mem::take(&mut self.confirmed)
    }

    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.inspection.as_ref().is_some_and(|(.., awaited)| *awaited == call)
    }

    pub fn is_proven(&self) -> bool {
        self.proven.is_some()
    }

    /// Takes a manifest that has just counted. It stands for any earlier one that is still waiting.
    pub fn enqueue(&mut self, candidate: Candidate) {
        if let Some(earlier) = self.waiting.replace(candidate) {
            self.put_back(earlier);
        }
    }

    fn put_back(&mut self, earlier: Candidate) {
        match &mut self.waiting {
            Some(later) => later.replaced = earlier.replaced.or(later.replaced),
            None => self.waiting = Some(earlier),
        }
    }

    /// Records that a backup has been put back, since the next manifest may leave a later leader nothing else to tell that by.
    pub fn note_gone_back(&mut self, cx: &mut Context, collector: &mut Collector) {
        self.set_repair(cx, Repair::Unassessed);
        self.forget_proof(collector);
    }

    /// Begins the next inspection, if one is due.
    pub fn advance(&mut self, cx: &mut Context) {
        let is_free = self.inspection.is_none() && cx.now >= self.retry_at;
        let Some(candidate) = self.waiting.take_if(|_| is_free) else { return };
        let head_start = self.head_start.take_if(|(serial, _)| *serial == candidate.metadata.serial);
        let look = head_start.map(|(_, look)| look).or_else(|| self.look_for_new_files(cx, &candidate));
        let inspection = Inspection { candidate, is_whole: look.is_none(), files: Arc::default() };
        match look.unwrap_or_else(|| self.look_for_all_files(cx, &inspection.candidate)) {
            Look::Asked(call) => self.inspection = Some((inspection, Stage::ListFiles, call)),
            Look::Heard(files) => self.list_manifests(cx, Inspection { files, ..inspection }),
        }
    }

    /// Begins to list the new files of a manifest that has just been written.
    ///
    /// If the next fence is then found absent, it was absent all along, and so the manifest has counted since it was written. A backup
    /// that took the fence away took the manifest too, and the manifests are listed only after both answers.
    pub fn list_ahead(&mut self, cx: &mut Context, written: &Candidate) {
        self.head_start = self.look_for_new_files(cx, written).map(|look| (written.metadata.serial, look));
    }

    /// Gives nothing if the whole folder must be listed instead.
    fn look_for_new_files(&self, cx: &mut Context, candidate: &Candidate) -> Option<Look> {
        let needs = Needs::of_files(candidate.files_after(self.proven.as_ref()?));
        let is_small = needs.files.len() <= SMALL_LISTING_NAMES;
        match needs.folders.len() {
            0 => Some(Look::Heard(Arc::default())),
            1..=MOST_LISTINGS => Some(Look::Asked(cx.compare_with_store(self.id, needs, is_small))),
            _ => None,
        }
    }

    fn look_for_all_files(&self, cx: &mut Context, candidate: &Candidate) -> Look {
        let needs = Needs::of_workspace(candidate.metadata.clone(), candidate.records_after(None));
        Look::Asked(cx.compare_with_store(self.id, needs, is_small_folder(cx.metadata(self.id), 0)))
    }

    fn list_manifests(&mut self, cx: &mut Context, inspection: Inspection) {
        let folder = manifest::manifests_of(&inspection.candidate.name().stem);
        let call = cx.read_store(Some(self.id), StoreCall::List(folder), true);
        self.inspection = Some((inspection, Stage::ListManifests, call));
    }

    /// Takes any answer of the store's.
    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        collector: &mut Collector,
        call: StoreCallId,
        answer: &StoreResult,
    ) -> Option<Republish> {
        let is_asked = |(_, look): &mut (_, Look)| matches!(look, Look::Asked(awaited) if *awaited == call);
        // After a failure, the inspection makes its own listings.
        if let (Some((serial, _)), Ok(StoreOutput::Compared(files))) =
            (self.head_start.take_if(is_asked), answer)
        {
            self.head_start = Some((serial, Look::Heard(files.clone())));
        }
        let (inspection, stage, _) = self.inspection.take_if(|(.., awaited)| *awaited == call)?;
        match (stage, answer) {
            (Stage::ListFiles, Ok(StoreOutput::Compared(files))) => {
                self.list_manifests(cx, Inspection { files: files.clone(), ..inspection });
                None
            }
            (Stage::ListManifests, Ok(StoreOutput::Listed(paths))) => {
                self.judge(cx, collector, inspection, paths)
            }
            (Stage::ReadBackup(mut salvage, needs_manifest), _)
                if answer.is_ok() || self.failed_reads >= MOST_FAILED_READS =>
            {
                if let Ok(file) = answer
                    && let Ok(backup) = file.manifest().and_then(Decoded::whole)
                {
                    let Inspection { candidate, files, .. } = &inspection;
                    salvage.consider(cx.state(self.id), files, &candidate.metadata, &backup);
                }
                self.owe_repair(cx, collector, &inspection.files, salvage, needs_manifest)
            }
            (Stage::RetireBackup(paths), Ok(_)) => self.prove(cx, collector, &inspection.candidate, &paths),
            (stage, _) => {
                self.failed_reads += u32::from(matches!(stage, Stage::ReadBackup(..)));
                self.retry_at = cx.now + STORE_RETRY;
                self.put_back(inspection.candidate);
                None
            }
        }
    }

    /// Goes on once the `paths` of the manifests have been listed too.
    fn judge(
        &mut self,
        cx: &mut Context,
        collector: &mut Collector,
        inspection: Inspection,
        paths: &[String],
    ) -> Option<Republish> {
        let Candidate { metadata, replaced, .. } = &inspection.candidate;
        let names: BTreeSet<_> = paths.iter().filter_map(|path| ManifestName::parse(path)).collect();
        let has = |serial: Serial| names.iter().any(|name| name.serial == serial);
        if let Some(stranger) = names.last().filter(|name| name.serial > cx.metadata(self.id).serial) {
            let file = cx.ledger.file_of(&stranger.path());
            let why = format!("the store has '{file}', which this cluster did not write");
            log_in!(error, cx.state(self.id), why, "a manifest is outranked");
            self.answer_saves(cx, metadata.serial, Some(&why));
            self.forget_proof(collector);
            return None;
        }
        let proven = self.proven.as_ref().map(|proven| proven.serial);
        if let Some(serial) =
            [*replaced, proven, Some(metadata.serial)].into_iter().flatten().find(|&it| !has(it))
        {
            let lacks = ManifestName { serial, ..inspection.candidate.name() }.path();
            note_regression(cx, Regression { lacks, is_hidden: has(metadata.serial) });
            return None;
        }
        if inspection.is_whole {
            return self.judge_whole(cx, collector, inspection, paths);
        }
        // If a deleted manifest is back, the later ones may be second copies that have landed in a backup.
        let is_vouched_for = names.first().map(|oldest| oldest.serial) >= collector.cleared();
        if is_vouched_for && inspection.files.missing_files.is_empty() {
            return self.prove(cx, collector, &inspection.candidate, paths);
        }
        self.put_back(inspection.candidate);
        self.forget_proof(collector);
        // If the store turns out to be whole, no repair brings the later manifest that the garbage is left for.
        (!is_vouched_for).then(Republish::default)
    }

    /// Judges a manifest by a listing of its workspace's whole folder.
    fn judge_whole(
        &mut self,
        cx: &mut Context,
        collector: &mut Collector,
        inspection: Inspection,
        paths: &[String],
    ) -> Option<Republish> {
        let Inspection { candidate, files, .. } = &inspection;
        record_comparison(cx, self.id, files);
        let backup = manifest::backups_among(paths).into_values().next();
        let flaw = files.missing_vital_part.as_ref().map(|part| missing::reason(cx, &part.path));
        if flaw.is_some() {
            self.answer_saves(cx, candidate.metadata.serial, flaw.as_deref());
        }
        let (stage, call) = if flaw.is_some() || may_lack_checkpoint(cx.state(self.id)) {
            self.forget_proof(collector);
            let salvage = Salvage::new(cx.state(self.id), files);
            let Some(backup) = backup.filter(|_| !salvage.is_settled()) else {
                return self.owe_repair(cx, collector, files, salvage, flaw.is_none());
            };
            (
                Stage::ReadBackup(salvage, flaw.is_none()),
                cx.store(Some(self.id), StoreCall::Get(backup.path())),
            )
        } else if !files.missing_files.is_empty() {
            self.forget_proof(collector);
            return Some(Republish { missing_records: files.missing_files.clone() });
        } else if let Some(backup) = backup {
            // Rule: no save is acknowledged while a backup could still stand in for it.
            (Stage::RetireBackup(paths.to_vec()), collector.retire_backup(cx, &backup))
        } else {
            return self.prove(cx, collector, candidate, paths);
        };
        self.inspection = Some((inspection, stage, call));
        None
    }

    /// Acknowledges a whole manifest's saves, and lets what it has made obsolete be deleted.
    fn prove(
        &mut self,
        cx: &mut Context,
        collector: &mut Collector,
        candidate: &Candidate,
        manifests: &[String],
    ) -> Option<Republish> {
        let Metadata { serial, next_variable, ref checkpoints, .. } = *candidate.metadata;
        let was_owed = cx.state(self.id).saving.is_repair_owed();
        if was_owed {
            collector.keep_all();
        }
        self.set_repair(cx, Repair::NotOwed);
        self.answer_saves(cx, serial, None);
        collector.collect(cx, &candidate.name(), manifests);
        self.proven =
            Some(Proven { serial, newest_checkpoint: checkpoints.last().map(|it| it.serial), next_variable });
        was_owed.then(Republish::default)
    }

    fn owe_repair(
        &mut self,
        cx: &mut Context,
        collector: &mut Collector,
        files: &Comparison,
        mut salvage: Salvage,
        needs_manifest: bool,
    ) -> Option<Republish> {
        self.failed_reads = 0;
        let has_kept = salvage.keep_found(cx, self.id);
        let fallback = salvage.choose_fallback(cx.state(self.id), files);
        self.set_repair(cx, Repair::Owed(fallback));
        self.forget_proof(collector);
        let missing_records = files.missing_files.clone();
        (needs_manifest || has_kept || !missing_records.is_empty()).then_some(Republish { missing_records })
    }

    /// Answers the saves that this manifest was to confirm, given what it lacks.
    fn answer_saves(&mut self, cx: &mut Context, manifest: Serial, flaw: Option<&str>) {
        for (caller, reply) in cx.gate.take_inspected(self.id, manifest) {
            let WorkspaceState { metadata, saving, .. } = cx.state(self.id);
            let is_own =
                |state: &&Arc<SavedState>| matches!(&reply, Reply::Saved(own) if own.id == state.id());
            let damaged = metadata.checkpoints.iter().find(is_own).and_then(|state| saving.damage_in(state));
            let flaw = flaw.or(damaged.map(|part| part.reason.as_str()));
            let outcome = flaw.map_or(Ok(reply), |flaw| Err(Error::SaveUnfinished(flaw.into())));
            self.confirmed.extend(outcome.is_ok().then_some((caller, cx.now)));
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

    /// Trusts nothing that was shown so far.
    fn forget_proof(&mut self, collector: &mut Collector) {
        (self.proven, self.head_start) = (None, None);
        collector.keep_all();
    }
}

impl Candidate {
    pub fn name(&self) -> ManifestName {
        let stem = manifest::stem_of_name(&self.metadata.name);
        ManifestName { stem, serial: self.metadata.serial, is_tombstone: false }
    }

    /// The paths of its files of history and indexes that are newer than this.
    pub fn records_after(&self, serial: Option<Serial>) -> Vec<String> {
        let archives = self.metadata.archives.iter().zip(self.metadata.history_paths());
        let history = archives.filter(|(archive, _)| Some(archive.serial) > serial).map(|(_, path)| path);
        let indexes = self.indexes.iter().filter(|&&it| Some(it) > serial);
        history.chain(indexes.map(|&it| manifest::index_path(&self.metadata.folder, it))).collect()
    }

    /// The files that it names and an earlier manifest did not.
    fn files_after(&self, earlier: &Proven) -> Vec<String> {
        let is_new = |serial: Serial| Some(serial) > earlier.newest_checkpoint;
        let saved = self.metadata.checkpoints.iter().filter(|state| is_new(state.serial));
        let layers = saved.flat_map(|state| state.variables.values()).flat_map(|saved| saved.layers.iter());
        let parts = layers.filter(|layer| is_new(layer.serial)).flat_map(|layer| &layer.parts);
        let variables = self.metadata.catalog.iter().filter(|(id, _)| **id >= earlier.next_variable);
        let first_values = variables.flat_map(|(_, entry)| &entry.declaration.first_value).flatten();
        parts
            .chain(first_values)
            .map(|part| part.path.clone())
            .chain(self.records_after(Some(earlier.serial)))
            .collect()
    }
}
