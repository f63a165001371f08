//! Lists the store's manifests, to find their [gaps](super::gaps).
//!
//! The leader does so every few seconds, and for each save, so that no save is acknowledged by a store that has forgotten a revocation or a drop.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::Ledger;
use stepwise_ledger::manifest::{MANIFESTS, ManifestName, stem_of_name};

use super::gaps::{Expected, Gaps, find_gaps};
use crate::context::Context;
use crate::durability::{STORE_RETRY, StoreResult};
use crate::io::StoreCallId;
use crate::late_calls::SMALL_LISTING_NAMES;
use crate::store_jobs::{StoreCall, StoreOutput};

/// The pause after a listing, for each so many manifests in it.
const PAUSE: Duration = Duration::from_secs(5);
/// How many manifests in a listing earn one pause. They fill a page in S3.
const MANIFESTS_A_PAUSE: usize = 1000;

/// The listings of the manifests, for one term.
#[derive(Debug, Default)]
pub struct Audit {
    listings: Vec<Listing>,
    due_at: Duration,
    /// Listings are numbered from 1. These are the last that has begun, the last that a save has asked for, and the last that
    /// found no revocation or drop missing.
    begun: u64,
    wanted: u64,
    passed: u64,
    /// What the store said, if it failed the last listing.
    failure: Option<String>,
    /// What the next listing takes as [`Expected::littered_stems`].
    littered_stems: BTreeSet<String>,
    /// The stems of the workspaces that are wanted as sources, and that the log lacks.
    sought: BTreeMap<String, Search>,
}

#[derive(Debug)]
enum Search {
    /// It waits for the listing with this number, or a later one.
    Awaits(u64),
    Ended(Duration),
}

#[derive(Debug)]
struct Listing {
    number: u64,
    expected: Expected,
    call: StoreCallId,
}

impl Audit {
    /// Asks for a listing that has not begun yet, and gives its number.
    pub fn request(&mut self) -> u64 {
        self.wanted = self.begun + 1;
        self.wanted
    }

    /// Has the next listing judge whether the files of a dropped workspace with this stem may be deleted.
    pub(in crate::durability) fn note_late_files(&mut self, stem: &str) {
        self.littered_stems.insert(stem.into());
    }

    fn forget_searches(&mut self, now: Duration) {
        self.sought.retain(|_, search| !matches!(search, Search::Ended(at) if now - *at >= STORE_RETRY));
    }

    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.listings.iter().any(|listing| listing.call == call)
    }

    pub fn failure(&self) -> Option<&str> {
        self.failure.as_deref()
    }
}

impl Context {
    /// Passes if a workspace is in the log, or once a listing since it was first sought has found no copy of it to take in.
    pub fn seek_source(&mut self, workspace: &str) -> Result<(), String> {
        self.ledger.check_recovered(workspace)?;
        if self.ledger.workspace_named(workspace).is_some() || self.fence.token().is_none() {
            return Ok(());
        }
        let (audit, now) = (&mut self.audit, self.now);
        audit.forget_searches(now);
        let search = audit.sought.entry(stem_of_name(workspace)).or_insert(Search::Awaits(audit.begun + 1));
        let has_ended = matches!(search, Search::Ended(_)) && !self.is_resigning;
        has_ended.then_some(()).ok_or_else(|| {
            format!("the checkpoint store has yet to say whether it has the workspace '{workspace}'")
        })
    }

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
    let is_sought =
        audit.sought.values().any(|it| matches!(*it, Search::Awaits(number) if number > audit.begun));
    let is_due = audit.listings.is_empty() && (is_sought || cx.now >= audit.due_at);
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
    cx.audit.forget_searches(cx.now);
    for search in
        cx.audit.sought.values_mut().filter(|it| matches!(**it, Search::Awaits(first) if first <= number))
    {
        *search = Search::Ended(cx.now);
    }
    let mut gaps = find_gaps(&cx.ledger, &expected, paths);
    // To take one in restarts every workspace's steps, so that waits until somebody needs it.
    gaps.copies.retain(|name| cx.audit.sought.contains_key(&name.stem));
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

fn has_cluster_records(ledger: &Ledger) -> bool {
    ledger.allowances_stored.is_some() || !ledger.past_drops.is_empty()
}
