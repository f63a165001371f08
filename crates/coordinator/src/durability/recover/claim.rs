//! Claims a fencing token, unless the highest fence in the store shows that this log must not have one.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_ledger::Ledger;
use stepwise_ledger::change::Change;
use stepwise_ledger::format::decode_fence;
use stepwise_ledger::lineage::{Holder, Lineage};
use stepwise_ledger::lives::{LifeEdit, Regression};
use stepwise_ledger::manifest::{FENCES, MANIFESTS, ManifestName, Marks, Token, fence_path, fence_token};
use stepwise_protocol::coverage::Probe;

use crate::context::Context;
use crate::durability::fence::head::Head;
use crate::durability::fence::masters::{name_masters, own_fence};
use crate::durability::fence::regression::note_regression;
use crate::durability::fence::yield_store;
use crate::durability::findings::distrust_log;
use crate::durability::reconcile::gaps::{Expected, find_gaps};
use crate::durability::replies::memos::Memos;
use crate::durability::{STORE_RETRY, StoreResult};
use crate::io::StoreCallId;
use crate::store_jobs::{StoreCall, StoreOutput};

/// One leader's way to its token.
#[derive(Debug, Default)]
pub(super) struct Claim {
    stage: Stage,
    /// The highest token that names a manifest, if that is above the fences.
    used: Token,
    call: Option<StoreCallId>,
    retry_at: Duration,
}

/// How a claim has ended.
#[derive(Debug)]
pub(super) enum Outcome {
    /// The leader has created the fence of the last token in this lineage.
    Held(Lineage),
    /// The store is another cluster's, or the log cannot be trusted.
    GivenUp,
}

#[derive(Debug, Default)]
enum Stage {
    #[default]
    ListFences,
    ReadFence(Token),
    ListManifests(Head),
    Judge(Head),
    /// Creates the fence of this token, on the way to the last one in the lineage.
    CreateFence(Token, Lineage),
    Held(Lineage),
}

impl Claim {
    /// Begins a claim of a token above one that is in use.
    pub fn above(used: Token) -> Self {
        Self { used, ..Self::default() }
    }

    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.call == Some(call)
    }

    /// Makes the next call, or says how the claim has ended.
    pub fn advance(&mut self, cx: &mut Context, memos: &Memos) -> Option<Outcome> {
        if self.call.is_some() || cx.now < self.retry_at {
            return None;
        }
        let call = match &self.stage {
            Stage::ListFences if cx.ledger.is_fenced_out => {
                yield_store(cx);
                return Some(Outcome::GivenUp);
            }
            Stage::ListFences => StoreCall::List(FENCES.into()),
            Stage::ReadFence(token) => StoreCall::Get(fence_path(*token)),
            Stage::ListManifests(_) => StoreCall::List(MANIFESTS.into()),
            Stage::Judge(head) if is_another_clusters(cx, head) => {
                yield_store(cx);
                return Some(Outcome::GivenUp);
            }
            // A whole log that has held a token in this life has had another fence there.
            Stage::Judge(head)
                if cx.ledger.lives.has_had(cx.ledger.lineage.last)
                    && head.lineage.has_diverged_from(&cx.ledger.lineage)
                    && has_served(&cx.ledger) =>
            {
                return self.leave_untouched(cx, fence_path(cx.ledger.lineage.last));
            }
            // Rule: a log is believed only in a store that is its own past or future.
            Stage::Judge(head) if !head.agrees_with(&cx.ledger.lineage) => {
                leave_lineage(cx);
                return Some(Outcome::GivenUp);
            }
            Stage::Judge(Head { lacks: Some(path), .. }) => return self.leave_untouched(cx, path.clone()),
            Stage::Judge(head) => {
                if cx.ledger.lives.regression().is_some() {
                    tracing::warn!("the checkpoint store has all that it had again");
                    cx.record(Change::Life(LifeEdit::Returned));
                }
                let highest = head.lineage.last;
                // Agents may know of drops, and of a higher token, that the store has lost.
                if cx.ledger.claimed.is_none() && highest > Token(0) && memos.is_too_soon(cx.now) {
                    return None;
                }
                let used = self.used.max(memos.recall(cx, head));
                // Rule: fences leave no gap, since each leader looks only for the one after its own.
                self.stage = Stage::CreateFence(highest.next(), record_claim(cx, head, used));
                return self.advance(cx, memos);
            }
            Stage::CreateFence(token, lineage) => {
                name_masters(cx);
                StoreCall::Create(fence_path(*token), own_fence(cx, lineage))
            }
            Stage::Held(lineage) => return Some(Outcome::Held(lineage.clone())),
        };
        self.call = Some(cx.store(None, call));
        None
    }

    /// Follows a store that has gone back and `lacks` this file, and looks again later.
    fn leave_untouched(&mut self, cx: &mut Context, lacks: String) -> Option<Outcome> {
        note_regression(cx, Regression { lacks, is_hidden: false });
        (self.stage, self.retry_at) = (Stage::ListFences, cx.now + STORE_RETRY);
        None
    }

    /// Takes the answer to the call that it awaits.
    pub fn on_answer(&mut self, cx: &Context, answer: &StoreResult) {
        self.call = None;
        self.stage = match (std::mem::take(&mut self.stage), answer) {
            (Stage::ListFences, Ok(StoreOutput::Listed(paths))) => {
                let highest = paths.iter().filter_map(|path| fence_token(path)).max();
                highest.map_or_else(|| look_further(cx, Head::default()), Stage::ReadFence)
            }
            // A fence works by being there, so a damaged one only says less.
            (Stage::ReadFence(token), Ok(StoreOutput::Got(Some(bytes)))) => {
                let unknown = |_| (String::new(), Lineage::unknown(token));
                let (leader, lineage) = decode_fence(token, bytes).unwrap_or_else(unknown);
                look_further(cx, Head { leader, lineage, ..Head::default() })
            }
            (Stage::ListManifests(head), Ok(StoreOutput::Listed(paths))) => {
                let names: BTreeSet<_> = paths.iter().filter_map(|path| ManifestName::parse(path)).collect();
                let marks = Marks::among(paths);
                let serials = names.iter().filter(|name| !marks.is_copy(name)).map(|name| name.serial);
                let newest = serials.filter(|serial| serial.token == head.lineage.last).max();
                let count = if is_ours(cx, &head) { 0 } else { newest.unwrap_or_default().count };
                let newest = names.into_iter().map(|name| (name.stem, name.serial)).collect();
                Stage::Judge(Head { count, newest, lacks: find_lack(&cx.ledger, &head, paths), ..head })
            }
            (Stage::ReadFence(_), Ok(_)) => {
                self.retry_at = cx.now + STORE_RETRY;
                Stage::ListFences
            }
            // Rule: a leader holds a token only if it created the fence, and lists the manifests only then.
            (Stage::CreateFence(token, lineage), Ok(StoreOutput::Created(true))) => {
                if token == lineage.last {
                    Stage::Held(lineage)
                } else {
                    Stage::CreateFence(token.next(), lineage)
                }
            }
            (Stage::CreateFence(..), Ok(_)) => {
                Probe::TokenTaken.hit();
                Stage::ListFences
            }
            (stage, _) => {
                self.retry_at = cx.now + STORE_RETRY;
                stage
            }
        };
    }
}

/// Lists the manifests before a fence is written, unless they could say nothing.
fn look_further(cx: &Context, head: Head) -> Stage {
    let is_new_store = head.lineage.last == Token(0) && !cx.ledger.lives.has_had(cx.ledger.serial.token);
    if is_new_store { Stage::Judge(head) } else { Stage::ListManifests(head) }
}

/// Whether a whole log has written the highest fence.
fn is_ours(cx: &Context, head: &Head) -> bool {
    cx.ledger.claimed.is_some() && head.lineage.last_holder().map(|it| it.log) == cx.ledger.log
}

/// A file that shows the store to have gone back within its life, given the `paths` of its manifests.
fn find_lack(ledger: &Ledger, head: &Head, paths: &[String]) -> Option<String> {
    let last = ledger.lineage.last;
    let fence = (ledger.lives.has_had(last) && head.lineage.last < last).then(|| fence_path(last));
    let hidden = ledger.lives.regression().filter(|it| it.is_hidden && !paths.contains(&it.lacks));
    let manifest = || find_gaps(ledger, &Expected::of(ledger), paths).regression;
    fence.or(hidden.map(|it| it.lacks.clone())).or_else(manifest)
}

/// Gives up a log that the store has parted from. The next coordinator recovers from the store.
///
/// Rule: a whole log that has served clients is never given up for a backup, since it may be the only record of what they were told. It waits for another.
pub(super) fn leave_lineage(cx: &mut Context) {
    if cx.ledger.lives.has_only_followed() && has_served(&cx.ledger) {
        return yield_store(cx);
    }
    cx.record(Change::Diverged);
    distrust_log(cx, "another lineage in the store");
}

/// Whether the log is whole, has held a token, and has anything to lose.
fn has_served(ledger: &Ledger) -> bool {
    let is_blank = ledger.next_workspace == Default::default() && ledger.allowances.is_empty();
    !is_blank
        && ledger.claimed.is_some()
        && ledger.lineage.last_holder().is_some_and(|it| Some(it.log) == ledger.log)
}

/// Whether the store's highest fence shows that another cluster has taken it from this one.
///
/// A whole log knows every token that it may have claimed. An old one does not, but its lost future had the same log, or else
/// began anew on the same machines. Masters that have never held a token take the store from anyone.
fn is_another_clusters(cx: &Context, head: &Head) -> bool {
    let (stored, ours) = (&head.lineage, &cx.ledger.lineage);
    let is_news = ours.last > Token(0) && (stored.last > ours.last || !head.agrees_with(ours));
    let is_strangers = stored.last_holder().is_some_and(|holder| Some(holder.log) != cx.ledger.log)
        && !cx.leadership.masters.iter().any(|master| head.leader.split(',').next() == Some(master));
    cx.ledger.claimed.is_some_and(|claimed| stored.last > claimed) || (is_news && is_strangers)
}

/// Chooses the token to claim, and gives its lineage. It is not the very next in the store only if that has lost fences.
fn record_claim(cx: &mut Context, head: &Head, used: Token) -> Lineage {
    let (ledger, stored) = (&cx.ledger, &head.lineage);
    let next = stored.last.max(used).max(ledger.serial.token).next();
    // An earlier leader's claim may yet land. Below it, this one would take that for another cluster's.
    let token = next.max(ledger.claimed.unwrap_or_default());
    let holder = Holder { log: ledger.log.expect("the cluster is founded"), bootstrap: ledger.bootstrap };
    let past = if ledger.lineage.last >= stored.last { &ledger.lineage } else { stored };
    let lineage = past.extended(holder, head.count, token);
    // Rule: a claim follows a record. A deposed leader that has seen its successor's fence cannot commit one.
    cx.record(Change::Claiming(token));
    lineage
}
