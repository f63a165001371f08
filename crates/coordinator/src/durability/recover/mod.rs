//! Starts each term: claims a fencing token, compares the ledger with the store, and takes in what only the store has.

mod claim;
mod copies;
mod failed_reads;
mod histories;
pub(super) mod identity;
mod old_drops;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::change::Change;
use stepwise_ledger::format::{self, Decoded, Flaw};
use stepwise_ledger::lineage::Lineage;
use stepwise_ledger::lives::Regression;
use stepwise_ledger::manifest::{
    self, ALLOWANCES, MANIFESTS, ManifestName, Marks, RANGE_TOMBSTONES, RangeTombstone, Serial,
};
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::coverage::Probe;

use self::claim::{Claim, Outcome, leave_lineage};
use self::failed_reads::FailedReads;
use self::histories::Histories;
use self::old_drops::OldDrops;
use crate::context::Context;
use crate::durability::allowances::adopt_allowances;
use crate::durability::fence::regression::note_regression;
use crate::durability::findings::{distrust_log, record_damage};
use crate::durability::reconcile::gaps::{ByStem, Expected, Gaps, find_gaps};
use crate::durability::replies::memos::Memos;
use crate::durability::{STORE_RETRY, StoreResult};
use crate::io::StoreCallId;
use crate::store_jobs::{StoreCall, StoreOutput};

/// How long the workspaces that have been recovered wait for those with longer histories, before they are served without them.
const HISTORIES_AWAITED: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Recovery {
    stage: Stage,
    claim: Claim,
    /// When the stage's calls may be made, or made again.
    due_at: Duration,
    /// The path of each call that is outstanding.
    calls: BTreeMap<StoreCallId, String>,
    failed_reads: FailedReads,
    /// What the store was found to have forgotten. Once this leader has written manifests, that would no longer show.
    gaps: Gaps,
    /// It is read before any manifest.
    range_tombstone: Option<RangeTombstone>,
    listed: ByStem,
    /// The manifests that came back with a backup.
    backups: BTreeMap<String, ManifestName>,
    marks: Marks,
    histories: Histories,
    old_drops: OldDrops,
}

#[derive(Debug, Default)]
enum Stage {
    /// Waits for the claim of a token.
    #[default]
    Claim,
    ListManifests(Lineage),
    /// Reads these, the last first.
    ReadManifests(Vec<ManifestName>),
    /// Waits for the histories, until this time at most.
    AwaitHistories(Duration),
    Done,
}

impl Recovery {
    /// Makes the calls that the stage needs, or ends it if it needs no more.
    pub fn advance(&mut self, cx: &mut Context, memos: &Memos) {
        self.histories.advance(cx);
        if cx.now < self.due_at || cx.is_resigning {
            return;
        }
        let (path, call): (String, fn(String) -> StoreCall) = match &mut self.stage {
            _ if !self.calls.is_empty() => return,
            Stage::Claim => {
                self.stage = match self.claim.advance(cx, memos) {
                    None => return,
                    Some(Outcome::Held(lineage)) => Stage::ListManifests(lineage),
                    Some(Outcome::GivenUp) => Stage::Done,
                };
                return self.advance(cx, memos);
            }
            Stage::ListManifests(_) => (MANIFESTS.into(), StoreCall::List),
            Stage::ReadManifests(names) => match names.last() {
                Some(name) => (name.path(), StoreCall::Get),
                None => {
                    self.stage = Stage::AwaitHistories(cx.now + HISTORIES_AWAITED);
                    return self.advance(cx, memos);
                }
            },
            Stage::AwaitHistories(until) if cx.now < *until && cx.ledger.recovering().next().is_some() => {
                return;
            }
            Stage::AwaitHistories(_) => return self.finish(cx),
            Stage::Done if cx.fence.token().is_some() => return self.old_drops.advance(cx),
            Stage::Done => return,
        };
        self.calls.insert(cx.store(None, call(path.clone())), path);
        self.advance(cx, memos);
    }

    pub fn on_answer(&mut self, cx: &mut Context, memos: &Memos, call: StoreCallId, answer: &StoreResult) {
        if self.claim.awaits(call) {
            self.claim.on_answer(cx, answer);
            return self.advance(cx, memos);
        }
        if self.old_drops.awaits(call) {
            return self.old_drops.on_answer(cx, answer);
        }
        if self.failed_reads.awaits(call) {
            return self.failed_reads.on_probe_answer(answer);
        }
        self.histories.on_answer(cx, call, answer);
        let Some(path) = self.calls.remove(&call) else {
            if let Stage::AwaitHistories(_) = self.stage {
                self.advance(cx, memos);
            }
            return;
        };
        let is_read = matches!(self.stage, Stage::ReadManifests(_));
        let reviewed = if is_read { self.failed_reads.review(cx, &path, answer) } else { None };
        let answer = reviewed.as_ref().unwrap_or(answer);
        self.stage = match (std::mem::take(&mut self.stage), answer) {
            (Stage::ListManifests(lineage), Ok(StoreOutput::Listed(paths))) => {
                self.gaps = find_gaps(&cx.ledger, &Expected::of(&cx.ledger), paths);
                self.compare(cx, lineage, paths)
            }
            (
                Stage::ReadManifests(mut rest),
                Ok(file @ (StoreOutput::Got(Some(_)) | StoreOutput::Manifest(_))),
            ) => {
                let name = rest.pop().expect("one is being read");
                match take_in(cx, &name, file, &self.marks, &mut self.range_tombstone) {
                    Ok(Some(mut decoded)) => {
                        let backup = self.backups.remove(&name.stem);
                        if backup.is_some() {
                            decoded.metadata.note_read_from_backup();
                        }
                        let backup = backup.filter(|backup| *backup != name);
                        self.histories.begin(cx, decoded, backup, self.marks.is_new_copy(&name))
                    }
                    Ok(None) => {}
                    // An older manifest could bring back less than the store holds, and so is not tried.
                    Err(flaw) => record_damage(cx, name.stem, &path, &flaw),
                }
                Stage::ReadManifests(rest)
            }
            (Stage::ReadManifests(mut rest), Ok(StoreOutput::Unreadable(flaw))) => {
                let name = rest.pop().expect("one is being read");
                record_damage(cx, name.stem, &path, flaw);
                Stage::ReadManifests(rest)
            }
            // Only a later leader deletes the newest manifest.
            (Stage::ReadManifests(_), Ok(_)) => {
                self.due_at = cx.now + STORE_RETRY;
                (self.claim, self.histories) = Default::default();
                Stage::Claim
            }
            (stage, _) => {
                self.due_at = cx.now + STORE_RETRY;
                stage
            }
        };
        self.advance(cx, memos);
    }

    /// Whether nothing waits for this call.
    pub fn is_background(&self, call: StoreCallId) -> bool {
        self.old_drops.awaits(call)
    }

    /// The workspaces whose histories are still being read.
    pub fn workspaces(&self) -> impl Iterator<Item = &Metadata> {
        self.histories.workspaces()
    }

    /// The stems of the workspaces that only the store has, and whose manifests have been listed and not yet read.
    pub fn unread_stems(&self) -> impl Iterator<Item = &String> {
        let names = if let Stage::ReadManifests(names) = &self.stage { &names[..] } else { &[] };
        let stems = names.iter().filter(|name| !name.is_tombstone).map(|name| &name.stem);
        stems.filter(|stem| ![ALLOWANCES, RANGE_TOMBSTONES].contains(&stem.as_str()))
    }

    /// What the store has forgotten, once the recovery is over and for the first caller only.
    pub fn take_gaps(&mut self, cx: &Context) -> Option<Gaps> {
        cx.fence.token().map(|_| Gaps {
            revived: Vec::new(),
            copied_stems: Vec::new(),
            ..std::mem::take(&mut self.gaps)
        })
    }

    /// By stem, the manifests that were in the store when the log was compared with it.
    pub fn listed(&self) -> &ByStem {
        &self.listed
    }

    /// The newest that the store had then.
    pub fn range_tombstone(&self) -> Option<&RangeTombstone> {
        self.range_tombstone.as_ref()
    }

    /// Decides from the names of the manifests whether the log is old, and which of them must be read.
    fn compare(&mut self, cx: &mut Context, lineage: Lineage, paths: &[String]) -> Stage {
        let mut by_stem = ByStem::new();
        for name in paths.iter().filter_map(|path| ManifestName::parse(path)) {
            by_stem.entry(name.stem.clone()).or_default().insert(name);
        }
        let newest = || by_stem.values().filter_map(|names| names.last());
        self.marks = Marks::among(paths);
        let highest =
            newest().chain(self.marks.copies()).map(|name| name.serial.token).max().unwrap_or_default();
        if highest >= lineage.last {
            // There is a later leader, or the manifests were copied here without their fences.
            self.claim = Claim::above(highest);
            return Stage::Claim;
        }
        // Rule: every serial number is in the log before it is in the store, so a higher one there shows the log to be
        // old. The allowances are always taken from the store, so a log that lacks only those will do.
        let ledger = &cx.ledger;
        let known: BTreeSet<_> = ledger.folders().map(|folder| manifest::stem_of_folder(folder)).collect();
        // A log that is known to be whole has every workspace of its own, so any other has been copied here. A copy that came with a
        // backup, of one that the log knows, counts like any other manifest.
        let is_copy = |name: &ManifestName| {
            self.marks.is_new_copy(name)
                || (ledger.claimed.is_some() || self.marks.is_copy(name))
                    && !known.contains(name.stem.as_str())
        };
        let is_ahead = |name: &ManifestName| name.stem != ALLOWANCES && name.serial > ledger.serial;
        let written_here =
            || by_stem.values().filter_map(|names| names.iter().rfind(|it| !self.marks.is_copy(it)));
        if ledger.recovered && newest().any(|name| is_ahead(name) && !is_copy(name)) {
            Probe::StoreAheadOfLog.hit();
            distrust_log(cx, "the store");
            return Stage::Done;
        }
        // A leader whose fence had been the highest may have gone on writing until this claim began.
        if written_here()
            .any(|name| known.contains(name.stem.as_str()) && ledger.lineage.excludes(name.serial))
        {
            leave_lineage(cx);
            return Stage::Done;
        }
        if let Some(lacks) = self.gaps.regression.take() {
            note_regression(cx, Regression { lacks, is_hidden: false });
            return Stage::Done;
        }
        let copied = newest().filter(|name| self.marks.is_new_copy(name)).map(|name| name.stem.as_str());
        if copies::make_way(cx, &copied.collect()) {
            return Stage::Done;
        }
        let known: BTreeSet<_> = cx.ledger.folders().map(|folder| manifest::stem_of_folder(folder)).collect();
        // A drop deletes the older manifests last, so a tombstone that is alone needs nothing more.
        let is_wanted = |name: &&ManifestName| {
            !known.contains(name.stem.as_str()) && (!name.is_tombstone || by_stem[&name.stem].len() > 1)
        };
        let mut wanted: Vec<_> = newest().filter(is_wanted).cloned().collect();
        wanted.sort_by_key(|name| (name.stem == RANGE_TOMBSTONES, name.stem == ALLOWANCES));
        self.range_tombstone = None;
        self.old_drops = OldDrops::among(cx, &by_stem);
        self.listed = by_stem;
        self.backups = manifest::backups_among(paths);
        cx.record(Change::Fenced(lineage));
        Stage::ReadManifests(wanted)
    }

    fn finish(&mut self, cx: &mut Context) {
        if !cx.ledger.recovered {
            cx.record(Change::Recovered(true));
        }
        cx.fence.hold(cx.ledger.serial.token);
        self.stage = Stage::Done;
    }
}

/// Acts on the newest object of a stem. If it is a workspace's manifest, gives that, whose history is still to be read.
fn take_in(
    cx: &mut Context,
    name: &ManifestName,
    file: &StoreOutput,
    marks: &Marks,
    range_tombstone: &mut Option<RangeTombstone>,
) -> Result<Option<Decoded>, Flaw> {
    const MISPLACED: &str = "it belongs under another name";
    let bytes = if let StoreOutput::Got(Some(bytes)) = file { &bytes[..] } else { &[] };
    if name.stem == ALLOWANCES {
        adopt_allowances(cx, name, bytes);
        return Ok(None);
    }
    if name.stem == RANGE_TOMBSTONES {
        *range_tombstone =
            Some(RangeTombstone { serial: name.serial, spared: format::decode_range_tombstone(bytes)? });
        return Ok(None);
    }
    if name.is_tombstone {
        let folder = format::decode_tombstone(bytes)?;
        if manifest::stem_of_folder(&folder) != name.stem {
            return Err(MISPLACED.into());
        }
        // Any other tombstone may never have counted, so nothing is deleted until there is a new one.
        let has_counted = cx.ledger.past_drops.tombstone_of(&folder) >= Some(name.serial);
        cx.record(if has_counted { Change::RepeatDrop(folder) } else { Change::ResumeDrop(folder) });
        return Ok(None);
    }
    let Decoded { metadata, lack } = file.manifest()?;
    let stems = [&manifest::stem_of_name(&metadata.name), manifest::stem_of_folder(&metadata.folder)];
    if metadata.serial != name.serial || stems != [&name.stem; 2] {
        return Err(MISPLACED.into());
    }
    // A tombstone stands for its older namesakes too, and the log may know only the last. A copy's serial number does not say how old it is.
    let covers = |(folder, tombstone): &&(String, Serial)| {
        let is_of_it = match marks.is_copy(name) {
            true => *folder == metadata.folder && !marks.is_new_copy(name),
            false => manifest::stem_of_folder(folder) == name.stem,
        };
        is_of_it && *tombstone > name.serial
    };
    let drop = cx.ledger.past_drops.iter().filter(covers).min_by_key(|(_, tombstone)| tombstone);
    if let Some((folder, _)) = drop.cloned() {
        cx.record(Change::RepeatDrop(folder));
        return Ok(None);
    }
    // It came late, or an operator has copied it here by hand. Nothing is deleted, since only the operator knows which.
    if range_tombstone.as_ref().is_some_and(|it| it.drops_manifest(&metadata.folder, name, marks)) {
        tracing::warn!(
            workspace = metadata.name,
            "the store has a manifest of a dropped workspace. If it is wanted, delete {MANIFESTS}{RANGE_TOMBSTONES} there and restart the leader"
        );
        return Ok(None);
    }
    Ok(Some(Decoded { metadata, lack }))
}
