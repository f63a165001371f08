//! Claims a fencing token, unless the highest fence in the store shows that this log must not have one.

use std::time::Duration;

use stepwise_ledger::change::Change;
use stepwise_ledger::format::{decode_fence, encode_fence};
use stepwise_ledger::lineage::{Holder, Lineage};
use stepwise_ledger::manifest::{FENCES, Token, fence_path, fence_token};
use stepwise_protocol::coverage::Probe;

use super::fence::yield_store;
use super::memos::Memos;
use super::recovery::distrust_log;
use super::{STORE_RETRY, StoreResult};
use crate::context::Context;
use crate::io::{StoreCall, StoreCallId, StoreOutput};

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
    /// The highest fence in the store has this lineage, and was created by the leader at this address.
    Judge(String, Lineage),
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
            Stage::Judge(leader, stored) if is_another_clusters(cx, leader, stored) => {
                yield_store(cx);
                return Some(Outcome::GivenUp);
            }
            // Rule: a log is believed only if its lineage agrees with the store's.
            Stage::Judge(_, stored) if stored.has_diverged_from(&cx.ledger.lineage) => {
                cx.record(Change::Diverged);
                distrust_log(cx, "another lineage in the store");
                return Some(Outcome::GivenUp);
            }
            Stage::Judge(_, stored) => {
                // Agents may know of drops, and of a higher token, that the store has lost.
                if cx.ledger.claimed.is_none() && stored.last > Token(0) && memos.is_too_soon(cx.now) {
                    return None;
                }
                let used = self.used.max(memos.recall(cx, stored));
                // Rule: the first fence is the very next in the store, which is the one that the last leader there looks for.
                self.stage = Stage::CreateFence(stored.last.next(), record_claim(cx, stored, used));
                return self.advance(cx, memos);
            }
            Stage::CreateFence(token, lineage) => {
                let fence = encode_fence(&cx.leadership.address, cx.leadership.term, &lineage.until(*token));
                StoreCall::Create(fence_path(*token), fence)
            }
            Stage::Held(lineage) => return Some(Outcome::Held(lineage.clone())),
        };
        self.call = Some(cx.store(None, call));
        None
    }

    /// Takes the answer to the call that it awaits.
    pub fn on_answer(&mut self, cx: &Context, answer: &StoreResult) {
        self.call = None;
        self.stage = match (std::mem::take(&mut self.stage), answer) {
            (Stage::ListFences, Ok(StoreOutput::Listed(paths))) => {
                let highest = paths.iter().filter_map(|path| fence_token(path)).max();
                highest.map_or(Stage::Judge(String::new(), Lineage::default()), Stage::ReadFence)
            }
            // A fence works by being there, so a damaged one only says less.
            (Stage::ReadFence(token), Ok(StoreOutput::Got(Some(bytes)))) => {
                let unknown = |_| (String::new(), Lineage::unknown(token));
                let (leader, lineage) = decode_fence(token, bytes).unwrap_or_else(unknown);
                Stage::Judge(leader, lineage)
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
                    Stage::CreateFence(lineage.last, lineage)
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

/// Whether the store's highest fence shows that another cluster has taken it from this one.
///
/// A whole log knows every token that it may have claimed. An old one does not, but its lost future had the same log, or else
/// began anew on the same machines. Masters that have never held a token take the store from anyone.
fn is_another_clusters(cx: &Context, leader: &str, stored: &Lineage) -> bool {
    let ours = &cx.ledger.lineage;
    let is_news = ours.last > Token(0) && (stored.last > ours.last || stored.has_diverged_from(ours));
    let is_strangers = stored.last_holder().is_some_and(|holder| Some(holder.log) != cx.ledger.log)
        && cx.leadership.masters.iter().all(|master| master != leader);
    cx.ledger.claimed.is_some_and(|claimed| stored.last > claimed) || (is_news && is_strangers)
}

/// Chooses the token to claim, and gives its lineage. It is not the very next in the store only if that has lost fences.
fn record_claim(cx: &mut Context, stored: &Lineage, used: Token) -> Lineage {
    let ledger = &cx.ledger;
    let next = stored.last.max(used).max(ledger.serial.token).next();
    // An earlier leader's claim may yet land. Below it, this one would take that for another cluster's.
    let token = next.max(ledger.claimed.unwrap_or_default());
    let holder = Holder { log: ledger.log.expect("the cluster is founded"), bootstrap: ledger.bootstrap };
    let past = if ledger.lineage.last >= stored.last { &ledger.lineage } else { stored };
    let lineage = past.extended(holder, token);
    // Rule: a claim follows a record. A deposed leader that has seen its successor's fence cannot commit one.
    cx.record(Change::Claiming(token));
    lineage
}
