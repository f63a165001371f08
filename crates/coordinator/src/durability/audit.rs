//! Notices a store that has been put back from a backup, by comparing its manifests with what the log knows it to have had.
//!
//! The leader lists them every few seconds, and for each save, so that no save is acknowledged by a store that has
//! forgotten a revocation or a drop. Whatever the store lacks is then written again.
//!
//! Tombstones are never deleted, so the folder of all manifests grows without bound. Once it is large, a save has only
//! the stems listed that the log can say anything about. That finds the same gaps.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::Ledger;
use stepwise_ledger::manifest::{ALLOWANCES, MANIFESTS, ManifestName, Serial, manifests_of, stem_of_folder};

use super::{STORE_RETRY, StoreResult};
use crate::context::Context;
use crate::io::{StoreCall, StoreCallId, StoreOutput};

/// The pause after a listing, for each page of it.
const PAUSE: Duration = Duration::from_secs(5);
/// How many names count as one page of a listing of the store, as they do in S3.
const NAMES_A_PAGE: usize = 1000;
/// The stems are listed one by one if the whole folder has more than this many names for each of them.
const NAMES_A_STEM: usize = 8;

/// The listings of the manifests, for one term.
#[derive(Debug, Default)]
pub struct Audit {
    listings: Vec<Listing>,
    /// How many names the whole folder had when it was last listed.
    names: usize,
    due_at: Duration,
    /// Listings are numbered from 1. These are the last that has begun, the last that a save has asked for, and the last that
    /// found no revocation or drop missing.
    begun: u64,
    wanted: u64,
    passed: u64,
    /// What the store said, if it failed the last listing.
    failure: Option<String>,
}

#[derive(Debug)]
struct Listing {
    number: u64,
    /// The newest manifest of each stem that counted when it began.
    expected: BTreeMap<String, Serial>,
    /// The folders of the drops that counted when it began.
    drops: BTreeSet<String>,
    is_by_stem: bool,
    calls: BTreeSet<StoreCallId>,
    /// What the calls have found so far, or nothing if one has failed.
    paths: Option<Vec<String>>,
}

/// What the store has forgotten.
#[derive(Debug, Default)]
pub(super) struct Gaps {
    pub lacks_allowances: bool,
    /// Whether it lacks the newest manifest of any workspace. If so, it may lack parts of all of them.
    pub lacks_manifest: bool,
    /// The folders of the dropped workspaces that it would bring back.
    pub revived: Vec<String>,
}

impl Audit {
    /// Asks for a listing that has not begun yet, and gives its number.
    pub fn request(&mut self) -> u64 {
        self.wanted = self.begun + 1;
        self.wanted
    }

    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.listings.iter().any(|listing| listing.calls.contains(&call))
    }

    /// Whether this call is all that a listing still awaits.
    pub fn ends_with(&self, call: StoreCallId) -> bool {
        self.listings.iter().any(|listing| listing.calls.len() == 1 && listing.calls.contains(&call))
    }

    pub fn failure(&self) -> Option<&str> {
        self.failure.as_deref()
    }
}

impl Context {
    /// Whether that listing or a later one has found every revocation and drop in the store. A leader that has been fenced
    /// out cannot mend it, and acknowledges nothing anyway.
    pub fn has_passed_audit(&self, number: u64) -> bool {
        !has_cluster_records(&self.ledger) || self.fence.error().is_some() || self.audit.passed >= number
    }
}

/// Begins a listing if one is due.
pub(super) fn advance(cx: &mut Context) {
    let audit = &cx.audit;
    let is_wanted = audit.wanted > audit.begun && !cx.has_passed_audit(audit.wanted);
    let is_due = audit.listings.is_empty() && cx.now >= audit.due_at;
    // A listing by stem takes many calls, so the saves that come during one share the next.
    let is_busy = audit.listings.iter().any(|listing| listing.is_by_stem);
    if (is_wanted || is_due) && !is_busy && cx.fence.token().is_some() {
        begin_listing(cx);
    }
}

fn begin_listing(cx: &mut Context) {
    let expected = expected_manifests(&cx.ledger);
    let drops: BTreeSet<_> = cx.ledger.past_drops.iter().map(|(folder, _)| folder.clone()).collect();
    let stems = drops.iter().map(|folder| stem_of_folder(folder)).chain(expected.keys().map(String::as_str));
    let folders: BTreeSet<_> = stems.chain([ALLOWANCES]).map(manifests_of).collect();
    let is_by_stem = !cx.has_passed_audit(cx.audit.wanted) && cx.audit.names > NAMES_A_STEM * folders.len();
    let folders = if is_by_stem { folders } else { [MANIFESTS.into()].into() };
    let calls = folders.into_iter().map(|folder| cx.store(None, StoreCall::List(folder))).collect();
    cx.audit.begun += 1;
    let number = cx.audit.begun;
    cx.audit.listings.push(Listing { number, expected, drops, is_by_stem, calls, paths: Some(Vec::new()) });
}

/// Takes the answer to a call that the audit awaits.
pub(super) fn on_answer(cx: &mut Context, call: StoreCallId, answer: &StoreResult) -> Gaps {
    let audit = &mut cx.audit;
    let at = audit.listings.iter().position(|listing| listing.calls.contains(&call)).expect("it is awaited");
    let listing = &mut audit.listings[at];
    listing.calls.remove(&call);
    match (answer, &mut listing.paths) {
        (Ok(StoreOutput::Listed(found)), Some(paths)) => paths.extend_from_slice(found),
        (Err(error), _) => (listing.paths, audit.failure) = (None, Some(error.clone())),
        _ => listing.paths = None,
    }
    if !listing.calls.is_empty() {
        return Gaps::default();
    }
    let listing = audit.listings.remove(at);
    end_listing(cx, listing)
}

fn end_listing(
    cx: &mut Context,
    Listing { number, expected, drops, is_by_stem, paths, .. }: Listing,
) -> Gaps {
    cx.audit.due_at = cx.now + STORE_RETRY;
    let Some(paths) = paths else { return Gaps::default() };
    cx.audit.failure = None;
    if !is_by_stem {
        cx.audit.names = paths.len();
    }
    let mut gaps = find_gaps(&cx.ledger, &expected, &paths);
    // A tombstone that is younger than the listing need not be in it. The next listing looks for it.
    gaps.revived.retain(|folder| drops.contains(folder));
    let mut past_drops = cx.ledger.past_drops.iter();
    let is_dropping = past_drops.any(|(folder, _)| cx.ledger.dropped.get(folder) == Some(&None));
    if !gaps.lacks_allowances && gaps.revived.is_empty() && !is_dropping {
        cx.audit.passed = cx.audit.passed.max(number);
        if cx.has_passed_audit(cx.audit.wanted) {
            cx.audit.due_at = cx.now + PAUSE * cx.audit.names.div_ceil(NAMES_A_PAGE).max(1) as u32;
        }
    }
    gaps
}

/// The newest manifest of each stem that has counted.
pub(super) fn expected_manifests(ledger: &Ledger) -> BTreeMap<String, Serial> {
    let workspaces = ledger.workspaces.values();
    let published =
        workspaces.filter_map(|it| Some((stem_of_folder(&it.metadata.folder).into(), it.published?)));
    published.chain(ledger.allowances_stored.map(|serial| (ALLOWANCES.into(), serial))).collect()
}

/// Compares the `paths` of the manifests with what was `expected` before they were listed.
pub(super) fn find_gaps(ledger: &Ledger, expected: &BTreeMap<String, Serial>, paths: &[String]) -> Gaps {
    let mut names: Vec<_> = paths.iter().filter_map(|path| ManifestName::parse(path)).collect();
    names.sort();
    let newest: BTreeMap<_, _> = names.iter().map(|name| (name.stem.as_str(), name)).collect();
    let is_lacking = |stem: &str| newest.get(stem).map(|name| &name.serial) < expected.get(stem);
    let is_revived = |(folder, tombstone): &&(String, Serial)| {
        let stem = stem_of_folder(folder);
        newest.get(stem).is_some_and(|name| !name.is_tombstone && name.serial < *tombstone)
            && !ledger.damaged.contains_key(stem)
            && ledger.folders().all(|other| stem_of_folder(other) != stem)
    };
    Gaps {
        lacks_allowances: is_lacking(ALLOWANCES),
        lacks_manifest: ledger.workspaces.values().any(|it| is_lacking(stem_of_folder(&it.metadata.folder))),
        revived: ledger.past_drops.iter().filter(is_revived).map(|(folder, _)| folder.clone()).collect(),
    }
}

fn has_cluster_records(ledger: &Ledger) -> bool {
    ledger.allowances_stored.is_some() || !ledger.past_drops.is_empty()
}
