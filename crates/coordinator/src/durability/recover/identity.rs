//! Learns which checkpoint store the cluster has, before anything is read from it or written to it, and follows it into each new life.
//!
//! From then on the drivers refuse any store that does not show that identity. So the empty folder that a dropped mount
//! leaves behind, or another bucket, is treated as a store that is away, and never as one that has nothing in it.

use std::time::Duration;

use stepwise_ledger::Ledger;
use stepwise_ledger::change::Change;
use stepwise_ledger::lives::LifeEdit;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{StoreId, StoreIdentity};

use crate::context::Context;
use crate::durability::fence::resign;
use crate::durability::replies::memos::Memos;
use crate::durability::{STORE_RETRY, StoreResult};
use crate::io::StoreCallId;
use crate::store_jobs::{StoreCall, StoreOutput};

#[derive(Debug)]
pub(in crate::durability) struct Identification {
    /// It stays when the ledger takes a new life, since calls that were decided on in the old one may be waiting for the log.
    known: Option<StoreIdentity>,
    call: Option<StoreCallId>,
    retry_at: Duration,
}

impl Identification {
    pub fn new(ledger: &Ledger) -> Self {
        Self { known: ledger.store_identity(), call: None, retry_at: Duration::ZERO }
    }

    pub fn known(&self) -> Option<StoreIdentity> {
        self.known
    }

    /// Says whether the store's identity is known. It asks for that if not, or if the store is failing, as one in a new life does.
    pub fn advance(&mut self, cx: &mut Context, memos: &Memos) -> bool {
        let is_known = cx.ledger.store.is_some();
        let is_failing = cx.store_error.is_some() || cx.audit.failure().is_some();
        let may_follow = !cx.ledger.is_fenced_out || cx.was_fenced_out_by_backup();
        let is_due = if is_known { is_failing && may_follow } else { !memos.is_too_soon(cx.now) };
        if is_due && self.call.is_none() && cx.now >= self.retry_at {
            let call = if is_known || memos.objection(cx, None).is_some() {
                StoreCall::ReadIdentity
            } else {
                StoreCall::Identify(StoreId(cx.leadership.seed))
            };
            self.call = Some(cx.store(None, call));
        }
        is_known
    }

    /// Whether this call only looks for a new life.
    pub fn is_watching(&self, call: StoreCallId) -> bool {
        self.call == Some(call) && self.known.is_some()
    }

    /// Says whether this call has made the identity known.
    pub fn heard(
        &mut self,
        cx: &mut Context,
        memos: &Memos,
        call: StoreCallId,
        answer: &StoreResult,
    ) -> bool {
        if self.call.take_if(|asked| *asked == call).is_none() {
            return false;
        }
        self.retry_at = cx.now + STORE_RETRY;
        let &Ok(StoreOutput::Identified(found)) = answer else { return false };
        let is_first = cx.ledger.store.is_none();
        if let Some(why) = memos.objection(cx, found.map(|it| it.store)).filter(|_| is_first) {
            tracing::warn!(why, "the checkpoint store is refused");
            cx.store_error = Some(why);
            return false;
        }
        let Some(StoreIdentity { store, life }) = found else { return false };
        if is_first {
            cx.record(Change::Store(store));
        }
        // Rule: a cluster follows its store only into a life that it has never used, and each coordinator has just one.
        if let Some(life) =
            life.filter(|&life| cx.ledger.store == Some(store) && cx.ledger.lives.is_new(life))
        {
            if cx.was_fenced_out_by_backup() {
                cx.record(Change::Unfenced);
            }
            cx.record(Change::Life(LifeEdit::Begun(life)));
            if Probe::BackupWasPutBack.hit_if(!is_first) {
                tracing::warn!("a backup of the checkpoint store has been put back");
                resign(cx);
            }
        }
        self.known = self.known.or(cx.ledger.store_identity());
        is_first
    }
}
