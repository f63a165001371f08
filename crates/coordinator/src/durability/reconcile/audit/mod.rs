//! Compares the store's manifests with what the log knows it to have had.
//!
//! The leader lists them every few seconds, and for each save, so that no save is acknowledged by a store that has forgotten a
//! revocation or a drop. What a backup lacks of an earlier life is written again. What the store lacks of its present life shows that it
//! has gone back by other means.

pub mod state;

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_ledger::Ledger;
use stepwise_ledger::manifest::{
    ALLOWANCES, MANIFESTS, ManifestName, RANGE_TOMBSTONES, Serial, is_copy_mark, manifests_of, stem_of_folder,
};

use self::state::{Expected, Listing};
use crate::context::Context;
use crate::durability::garbage::compaction::{copied_stems, count_tombstones};
use crate::durability::{STORE_RETRY, StoreResult};
use crate::io::StoreCallId;
use crate::late_calls::SMALL_LISTING_NAMES;
use crate::store_jobs::{StoreCall, StoreOutput};

/// The pause after a listing, for each so many manifests in it.
const PAUSE: Duration = Duration::from_secs(5);
/// How many manifests in a listing earn one pause. They fill a page in S3.
const MANIFESTS_A_PAUSE: usize = 1000;

/// What the store has forgotten, and what it need no longer keep.
#[derive(Debug, Default)]
pub(in crate::durability) struct Gaps {
    /// A file that it has had in its present life. If there is one, nothing is written again.
    pub regression: Option<String>,
    pub lacks_allowances: bool,
    /// Whether it lacks the newest manifest of any workspace. If so, it may lack parts of all of them.
    pub lacks_manifest: bool,
    /// The folders of the dropped workspaces that it would bring back.
    pub revived: Vec<String>,
    /// The folders whose drops are to be made again, because files have landed since.
    pub littered: Vec<String>,
    /// How many tombstones a compaction would delete.
    pub tombstones: usize,
    /// Those that a compaction must spare, though the log does not know them.
    pub copied_stems: Vec<String>,
}

impl Context {
    /// Whether that listing or a later one has found every revocation and drop in the store. A leader that has been fenced
    /// out cannot mend it, and acknowledges nothing anyway.
    pub fn has_passed_audit(&self, number: u64) -> bool {
        !has_cluster_records(&self.ledger) || self.fence.error().is_some() || self.audit.passed >= number
    }
}

/// Begins a listing if one is due.
pub(in crate::durability) fn advance(cx: &mut Context) {
    let audit = &cx.audit;
    let is_wanted = audit.wanted > audit.begun && !cx.has_passed_audit(audit.wanted);
    let is_due = audit.listings.is_empty() && cx.now >= audit.due_at;
    if (is_wanted || is_due) && cx.fence.token().is_some() {
        begin_listing(cx);
    }
}

fn begin_listing(cx: &mut Context) {
    let littered_stems = std::mem::take(&mut cx.audit.littered_stems);
    let expected = Expected { littered_stems, ..Expected::of(&cx.ledger) };
    let is_small = expected.manifests.len() + expected.drops.len() <= SMALL_LISTING_NAMES;
    let call = cx.read_store(None, StoreCall::List(MANIFESTS.into()), is_small);
    cx.audit.begun += 1;
    cx.audit.listings.push(Listing { number: cx.audit.begun, expected, call });
}

/// Takes the answer to a call that the audit awaits. It gives nothing if the store has failed.
pub(in crate::durability) fn on_answer(
    cx: &mut Context,
    call: StoreCallId,
    answer: &StoreResult,
) -> Option<Gaps> {
    let at = cx.audit.listings.iter().position(|listing| listing.call == call).expect("it is awaited");
    let Listing { number, expected, .. } = cx.audit.listings.remove(at);
    cx.audit.due_at = cx.now + STORE_RETRY;
    cx.audit.failure = answer.as_ref().err().cloned();
    let Ok(StoreOutput::Listed(paths)) = answer else { return None };
    let gaps = find_gaps(&cx.ledger, &expected, paths);
    let mut past_drops = cx.ledger.past_drops.iter();
    let is_dropping = past_drops.any(|(folder, _)| cx.ledger.dropped.get(folder) == Some(&None));
    if gaps.regression.is_none() && !gaps.lacks_allowances && gaps.revived.is_empty() && !is_dropping {
        cx.audit.passed = cx.audit.passed.max(number);
        if cx.has_passed_audit(cx.audit.wanted) {
            let manifests = paths.iter().filter_map(|path| ManifestName::parse(path)).count();
            cx.audit.due_at = cx.now + PAUSE * manifests.div_ceil(MANIFESTS_A_PAUSE).max(1) as u32;
        }
    }
    Some(gaps)
}

/// Compares the `paths` of the manifests with what was `expected` before they were listed.
pub(in crate::durability) fn find_gaps(ledger: &Ledger, expected: &Expected, paths: &[String]) -> Gaps {
    let mut names: Vec<_> = paths.iter().filter_map(|path| ManifestName::parse(path)).collect();
    names.sort();
    let newest: BTreeMap<_, _> = names.iter().map(|name| (name.stem.as_str(), name)).collect();
    let is_lacking = |stem: &str| newest.get(stem).map(|name| &name.serial) < expected.manifests.get(stem);
    let is_revived = |(folder, tombstone): &&(String, Serial)| {
        let stem = stem_of_folder(folder);
        ledger.past_drops.tombstone_of(folder) == Some(*tombstone)
            && newest.get(stem).is_some_and(|name| !name.is_tombstone && name.serial < *tombstone)
            && ledger.unrecovered().all(|other| other != stem)
            && ledger.folders().all(|other| stem_of_folder(other) != stem)
    };
    let revived: Vec<_> = expected.drops.iter().filter(is_revived).collect();

    // A range tombstone takes the place of what drops have left, even of drops that the log does not know.
    let compacted = newest.get(RANGE_TOMBSTONES).map(|name| name.serial);
    let stems = ledger.workspaces.values().map(|it| stem_of_folder(&it.metadata.folder));
    let stems = stems.filter(|stem| compacted <= Some(ledger.serial) || newest.contains_key(stem));
    // An operator is told to delete a damaged file of allowances.
    let stems = stems.chain(ledger.damaged_allowances.is_none().then_some(ALLOWANCES));
    let lacking = stems.filter(|stem| is_lacking(stem)).map(|stem| (stem, expected.manifests[stem], false));
    let lacks_manifest = ledger.workspaces.values().any(|it| is_lacking(stem_of_folder(&it.metadata.folder)));
    let undone = revived.iter().filter(|(_, tombstone)| compacted < Some(*tombstone));
    let undone = undone.map(|(folder, tombstone)| (stem_of_folder(folder), *tombstone, true));
    let lost = lacking.chain(undone).find(|&(_, serial, _)| ledger.lives.must_have(serial));

    // Rule: a dropped workspace's files are deleted again only if no manifest or copy, listed after them, may account for them.
    let drop_to_repeat = |stem: &String| {
        let drops = ledger.past_drops.iter().filter(|(folder, _)| stem_of_folder(folder) == stem);
        // A drop also deletes the files of older namesakes.
        let (folder, tombstone) = drops.max_by_key(|(_, tombstone)| tombstone)?;
        let is_live = ledger.workspaces.values().any(|it| stem_of_folder(&it.metadata.folder) == stem);
        let is_known = |name: &&ManifestName| match name.is_tombstone {
            true => name.serial == *tombstone,
            false => name.serial > *tombstone && is_live,
        };
        (newest.get(stem.as_str()).map_or(!is_live, is_known)
            && !paths.iter().any(|path| is_copy_mark(path) && path.starts_with(&manifests_of(stem)))
            && ledger.folders().chain(ledger.unrecovered()).all(|other| other != folder && other != stem))
        .then(|| folder.clone())
    };
    Gaps {
        littered: expected.littered_stems.iter().filter_map(drop_to_repeat).collect(),
        regression: lost.map(|(stem, serial, is_tombstone)| {
            ManifestName { stem: stem.into(), serial, is_tombstone }.path()
        }),
        lacks_allowances: is_lacking(ALLOWANCES),
        lacks_manifest,
        revived: revived.into_iter().map(|(folder, _)| folder.clone()).collect(),
        tombstones: count_tombstones(ledger, &names),
        copied_stems: copied_stems(ledger, &newest),
    }
}

fn has_cluster_records(ledger: &Ledger) -> bool {
    ledger.allowances_stored.is_some() || !ledger.past_drops.is_empty()
}
