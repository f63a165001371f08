//! Lists a workspace's folder just before a restore, so that the restore knows of every part that is missing.

use std::time::Duration;

use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::client::Error;

use super::missing::Listing;
use crate::context::Context;
use crate::durability::{STORE_RETRY, StoreResult};
use crate::io::StoreCallId;

#[derive(Debug, Default)]
pub(in crate::durability) struct RestoreCheck {
    stage: Stage,
    began_at: Duration,
}

#[derive(Debug, Default)]
enum Stage {
    #[default]
    Idle,
    /// With the workspace as it was when the listing began.
    Listing(StoreCallId, Box<Metadata>),
    RetryAt(Duration),
    Ended(Result<(), Error>),
}

impl RestoreCheck {
    pub fn advance(&mut self, cx: &mut Context, id: WorkspaceId, is_due: bool) {
        match self.stage {
            _ if !is_due => self.stage = Stage::Idle,
            Stage::Idle if let Err(error) = cx.check_store_has_not_gone_back() => {
                self.stage = Stage::Ended(Err(error))
            }
            Stage::Idle => {
                self.began_at = cx.now;
                self.list(cx, id);
            }
            Stage::RetryAt(at) if at <= cx.now => self.list(cx, id),
            _ => {}
        }
    }

    pub fn on_answer(&mut self, cx: &mut Context, id: WorkspaceId, call: StoreCallId, answer: &StoreResult) {
        self.stage = match (&self.stage, answer) {
            (Stage::Listing(awaited, _), _) if *awaited != call => return,
            (Stage::Listing(_, metadata), Ok(listed)) => {
                let mut listing = Listing::default();
                listing.extend(listed);
                listing.record(cx, id, metadata);
                Stage::Ended(Ok(()))
            }
            (Stage::Listing(..), _) if cx.now - self.began_at >= cx.settings.patience => {
                Stage::Ended(Err(Error::Unavailable(cx.store_trouble())))
            }
            (Stage::Listing(..), _) => Stage::RetryAt(cx.now + STORE_RETRY),
            _ => return,
        };
    }

    pub fn is_under_way(&self) -> bool {
        matches!(self.stage, Stage::Listing(..) | Stage::RetryAt(_))
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Ended(_))
    }

    pub fn take(&mut self) -> Result<(), Error> {
        let Stage::Ended(outcome) = std::mem::take(&mut self.stage) else {
            unreachable!("a restore waits for its check")
        };
        outcome
    }

    fn list(&mut self, cx: &mut Context, id: WorkspaceId) {
        let metadata = Box::new(cx.metadata(id).clone());
        self.stage = Stage::Listing(cx.store(Some(id), Listing::call_for(cx, &metadata)), metadata);
    }
}
