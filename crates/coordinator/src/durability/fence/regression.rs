//! Leaves alone a store that has gone back within one life, as when a backup is copied over it by hand.
//!
//! Requests that were on their way may have harmed such a copy, and nothing has checked that it is whole. So the leader holds no token
//! there, and nothing is written, deleted or confirmed. That lasts until a backup is put back in a new life, or the real store returns.

use stepwise_ledger::change::Change;
use stepwise_ledger::lives::{LifeEdit, Regression};
use stepwise_protocol::client::Error;
use stepwise_protocol::coverage::Probe;

use super::resign;
use crate::context::Context;

impl Context {
    /// Why nothing can be written to the store, however well it answers.
    pub fn store_refusal(&self) -> Option<String> {
        let advice = if self.was_fenced_out_by_backup() { TRIED_OUT } else { "" };
        self.fence
            .error()
            .map(|why| why + advice)
            .or_else(|| self.ledger.lives.regression().map(|_| GONE_BACK.into()))
    }

    /// Whether the other cluster's fence was there when this one came to the store's present life. That says nothing of a later life.
    pub(in crate::durability) fn was_fenced_out_by_backup(&self) -> bool {
        self.ledger.is_fenced_out && self.ledger.lives.has_only_followed() && self.ledger.log_version() >= 12
    }

    /// Rule: nothing is written to a store that has gone back, and no live shard is given up for what it holds.
    pub fn check_store_has_not_gone_back(&self) -> Result<(), Error> {
        match self.ledger.lives.regression() {
            Some(_) => Err(Error::Checkpoint(format!("the checkpoint store failed: {GONE_BACK}"))),
            None => Ok(()),
        }
    }
}

const TRIED_OUT: &str = ". If that only tried out the backup which was put back, put back one that no other cluster has opened. \
     To have what this one holds instead, start the masters on empty folders";
const GONE_BACK: &str = "it has gone back to an earlier state, as when a backup is copied over it, and is left untouched. \
     Run `stepwise store put-back BACKUP --store STORE`, where BACKUP may be the store itself, or else bring the real store back";

/// Records that the store lacks a file that it had. The next coordinator starts without a token.
pub(in crate::durability) fn note_regression(cx: &mut Context, regression: Regression) {
    if cx.ledger.lives.regression().is_none() && !cx.is_resigning {
        tracing::error!(
            lacks = cx.ledger.file_of(&regression.lacks),
            "the checkpoint store failed: {GONE_BACK}"
        );
        Probe::StoreWentBack.hit();
        cx.record(Change::Life(LifeEdit::WentBack(regression)));
        resign(cx);
    }
}
