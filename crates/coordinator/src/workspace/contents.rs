//! Lists the variables of a checkpoint, which may be in a workspace that the leader is still reading from the store.

use std::time::Duration;

use stepwise_protocol::client::{Error, Reply, SessionId};
use stepwise_protocol::keeps::CheckpointAddress;

use super::Workspace;
use crate::context::Context;
use crate::outbox::Caller;
use crate::plans::checkpoint_contents;
use crate::wait::{Patience, Wait};

/// How many of a workspace's requests to list a checkpoint may wait for the recovery of its source. Any more are refused at once.
const MOST_WAITING_LISTINGS: usize = 256;

/// A request for the contents of a checkpoint.
#[derive(Debug)]
pub(super) struct Listing {
    session: SessionId,
    caller: Caller,
    address: CheckpointAddress,
    patience: Patience,
}

impl Listing {
    pub fn new(session: SessionId, caller: Caller, address: CheckpointAddress, now: Duration) -> Self {
        Self { session, caller, address, patience: Patience::new(now) }
    }
}

impl Workspace {
    /// Answers a listing, or has it wait for its source for as long as a warm start would.
    pub(super) fn list_checkpoint(&mut self, cx: &mut Context, mut listing: Listing) {
        let sought = cx.seek_source(&listing.address.workspace).map_err(Error::Unavailable);
        match sought
            .and_then(|()| checkpoint_contents(cx, &listing.address, self.steps.user_of(listing.session)))
        {
            Ok(contents) => {
                cx.charge_work(self.id, contents.variables.len());
                cx.out.reply(listing.caller, Ok(Reply::Contents(contents)));
            }
            Err(Error::Unavailable(why)) if self.listings.len() < MOST_WAITING_LISTINGS => {
                let wait = Wait::Trouble(cx.now, why);
                self.note_waits(cx, [(listing.caller, wait.clone())]);
                match listing.patience.wait_or_fail(wait, cx.now, &cx.settings) {
                    Some(error) => cx.out.refuse(listing.caller, error),
                    None => self.listings.push(listing),
                }
            }
            Err(error) => cx.out.refuse(listing.caller, error),
        }
    }

    pub(super) fn retry_listings(&mut self, cx: &mut Context) {
        for listing in std::mem::take(&mut self.listings) {
            if self.steps.is_open_on(listing.session, listing.caller.connection) {
                self.list_checkpoint(cx, listing);
            }
        }
    }
}
