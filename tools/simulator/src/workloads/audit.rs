//! Asks for every loss, the history and every variable, once all other clients have finished.

use super::{Caller, Workload};
use crate::history::Ask;

pub const AUDIT: Workload = Workload { name: "audit", start: |caller| Box::pin(audit(caller)) };

async fn audit(caller: Caller) {
    let attempt = async || {
        caller.call(Ask::Losses).await?;
        caller.history().await?;
        // This fails if there has been a rollback meanwhile, so the three answers are of one moment.
        caller.read(caller.start(Ask::Pin), true).await
    };
    caller.persist(attempt).await
}
