//! Learns which checkpoint store the cluster has, before anything is read from it or written to it.
//!
//! From then on the drivers refuse any store that does not show that identity. So the empty folder that a dropped mount
//! leaves behind, or another bucket, is treated as a store that is away, and never as one that has nothing in it.

use std::time::Duration;

use stepwise_ledger::change::Change;
use stepwise_protocol::StoreId;

use crate::context::Context;
use crate::durability::STORE_RETRY;
use crate::io::{StoreCall, StoreCallId, StoreOutput};

#[derive(Debug, Default)]
pub(in crate::durability) struct Identification {
    call: Option<StoreCallId>,
    retry_at: Duration,
}

impl Identification {
    /// Says whether the store's identity is known, and asks for it if not.
    pub fn advance(&mut self, cx: &mut Context) -> bool {
        if cx.ledger.store.is_none() && self.call.is_none() && cx.now >= self.retry_at {
            self.call = Some(cx.store(None, StoreCall::Identify(StoreId(cx.leadership.seed))));
        }
        cx.ledger.store.is_some()
    }

    /// Says whether this call has made the identity known.
    pub fn heard(
        &mut self,
        cx: &mut Context,
        call: StoreCallId,
        outcome: &Result<StoreOutput, String>,
    ) -> bool {
        if self.call.take_if(|asked| *asked == call).is_none() {
            return false;
        }
        match outcome {
            Ok(StoreOutput::Identified(store)) => cx.record(Change::Store(*store)),
            _ => self.retry_at = cx.now + STORE_RETRY,
        }
        cx.ledger.store.is_some()
    }
}
