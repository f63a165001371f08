//! Keeps the number of tombstones in the store bounded, however many workspaces users make and drop.
//!
//! A range tombstone names the workspaces that exist, and drops every other whose manifests are all older than it. Once it
//! counts, it does the work of every earlier tombstone, and those are deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::Ledger;
use stepwise_ledger::change::Change;
use stepwise_ledger::format::encode_range_tombstone;
use stepwise_ledger::manifest::{
    ALLOWANCES, MANIFESTS, ManifestName, RANGE_TOMBSTONES, RangeTombstone, Serial, stem_of_folder,
};
use stepwise_protocol::coverage::Probe;

use crate::context::Context;
use crate::durability::fence::FencedWrite;
use crate::durability::{Progress, STORE_RETRY, StoreResult};
use crate::io::StoreCallId;
use crate::store_jobs::{StoreCall, StoreOutput};

#[derive(Debug, Default)]
pub(in crate::durability) struct Compaction {
    /// How many tombstones could be deleted, as far as this leader knows.
    tombstones: usize,
    /// The stems of the workspaces that have been copied to the store in this term. The log has yet to take them in.
    copied_stems: BTreeSet<String>,
    stage: Option<Stage>,
    /// The stems that the range tombstone under way does not stand for.
    spared_stems: BTreeSet<String>,
    due_at: Duration,
    /// The last range tombstone of this term that has counted.
    pub counted: Option<RangeTombstone>,
}

#[derive(Debug)]
enum Stage {
    /// With the folders and stems that it spares.
    Write(FencedWrite, BTreeSet<String>),
    List(StoreCallId, Serial),
    Delete(StoreCallId),
}

impl Compaction {
    /// Takes what a listing has found.
    pub fn note_listed(&mut self, tombstones: usize, copied_stems: Vec<String>) {
        self.tombstones = self.tombstones.max(tombstones);
        self.copied_stems.extend(copied_stems);
    }

    /// Notes that one more workspace has left nothing but its tombstone.
    pub fn note_drop(&mut self) {
        self.tombstones += 1;
    }

    /// A range tombstone that is damaged is replaced too, once the leader `knows_orphans`, which the new one must spare.
    pub fn advance(&mut self, cx: &mut Context, knows_orphans: bool) {
        let Ledger { damaged, public_damage, .. } = &cx.ledger;
        let is_damaged =
            damaged.contains_key(RANGE_TOMBSTONES) && !public_damage.contains_key(RANGE_TOMBSTONES);
        let is_wanted = self.tombstones > cx.settings.most_tombstones
            || is_damaged && knows_orphans && self.counted.is_none();
        let is_due = is_wanted && cx.now >= self.due_at;
        if !is_due || self.stage.is_some() || cx.fence.token().is_none() {
            return;
        }
        self.tombstones = 0;
        self.spared_stems = stems_in_use(&cx.ledger).map(Into::into).collect();
        self.spared_stems.extend(self.copied_stems.iter().cloned());
        let spared: BTreeSet<_> = cx
            .ledger
            .folders()
            .chain(cx.ledger.unrecovered())
            .chain(cx.ledger.orphaned.values())
            .chain(&self.copied_stems)
            .cloned()
            .collect();
        cx.record(Change::Serial);
        let name =
            ManifestName { stem: RANGE_TOMBSTONES.into(), serial: cx.ledger.serial, is_tombstone: false };
        let write = FencedWrite::start(cx, None, name, encode_range_tombstone(spared.clone()));
        self.stage = Some(Stage::Write(write, spared));
    }

    /// A compaction that fails is begun again once an audit has found the tombstones still there.
    pub fn on_answer(&mut self, cx: &mut Context, call: StoreCallId, answer: &StoreResult) {
        let Some(stage) = self.stage.take_if(|stage| stage.awaits(call)) else { return };
        self.due_at = cx.now + STORE_RETRY;
        self.stage = match (stage, answer) {
            (Stage::Write(mut write, spared), _) => match write.on_answer(cx, answer) {
                Progress::Pending => Some(Stage::Write(write, spared)),
                // Rule: a tombstone is deleted only once a range tombstone that stands for it counts.
                Progress::Done => {
                    let serial = write.name().serial;
                    self.counted = Some(RangeTombstone { serial, spared });
                    Some(Stage::List(cx.store(None, StoreCall::List(MANIFESTS.into())), serial))
                }
                Progress::Failed => None,
            },
            (Stage::List(_, serial), Ok(StoreOutput::Listed(paths))) => {
                Probe::TombstonesCompacted.hit();
                let paths = self.superseded(paths, serial);
                (!paths.is_empty()).then(|| Stage::Delete(super::delete(cx, None, paths)))
            }
            _ => None,
        };
    }

    /// The paths that the range tombstone with this serial number has made needless.
    fn superseded(&self, paths: &[String], serial: Serial) -> Vec<String> {
        let names: Vec<_> = paths.iter().filter_map(|path| ManifestName::parse(path)).collect();
        let tombstones = lone_tombstones(&names).filter(|name| !self.spared_stems.contains(&name.stem));
        let range_tombstones = names.iter().filter(|name| name.stem == RANGE_TOMBSTONES);
        tombstones
            .chain(range_tombstones)
            .filter(|name| name.serial < serial)
            .map(ManifestName::path)
            .collect()
    }
}

impl Stage {
    fn awaits(&self, call: StoreCallId) -> bool {
        match self {
            Self::Write(write, _) => write.awaits(call),
            Self::List(awaited, _) | Self::Delete(awaited) => *awaited == call,
        }
    }
}

/// How many of these names a compaction would delete.
pub(in crate::durability) fn count_tombstones(ledger: &Ledger, names: &[ManifestName]) -> usize {
    let in_use: BTreeSet<_> = stems_in_use(ledger).collect();
    lone_tombstones(names).filter(|name| !in_use.contains(name.stem.as_str())).count()
}

/// The stems among the `newest` manifests that the log does not know, and that no tombstone stands for.
pub(in crate::durability) fn copied_stems(
    ledger: &Ledger,
    newest: &BTreeMap<&str, &ManifestName>,
) -> Vec<String> {
    let dropped = ledger.past_drops.iter().map(|(folder, _)| stem_of_folder(folder));
    let known: BTreeSet<_> =
        stems_in_use(ledger).chain(dropped).chain([ALLOWANCES, RANGE_TOMBSTONES]).collect();
    let compacted = newest.get(RANGE_TOMBSTONES).map(|name| name.serial);
    let is_copy = |name: &ManifestName| {
        !name.is_tombstone && Some(name.serial) >= compacted && !known.contains(name.stem.as_str())
    };
    newest.values().filter(|name| is_copy(name)).map(|name| name.stem.clone()).collect()
}

fn stems_in_use(ledger: &Ledger) -> impl Iterator<Item = &str> {
    ledger.folders().map(|folder| stem_of_folder(folder)).chain(ledger.unrecovered().map(String::as_str))
}

/// A tombstone with a manifest beside it is of a drop that the next leader is to finish, and stays for that.
fn lone_tombstones(names: &[ManifestName]) -> impl Iterator<Item = &ManifestName> {
    let mut counts = BTreeMap::<&str, usize>::new();
    names.iter().for_each(|name| *counts.entry(&name.stem).or_default() += 1);
    names.iter().filter(move |name| name.is_tombstone && counts[name.stem.as_str()] == 1)
}
