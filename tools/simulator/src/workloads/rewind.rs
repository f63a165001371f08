//! Saves, and goes back on purpose to any checkpoint that is kept, even one that an earlier restore undid.

use stepwise_protocol::client::Reply;

use super::{Caller, Workload};
use crate::history::Ask;

pub const REWIND: Workload = Workload { name: "rewind", start: |caller| Box::pin(rewind(caller)) };

/// It seldom saves first, and so goes back even while the store takes nothing.
pub const RESTORE: Workload = Workload { name: "restore", start: |caller| Box::pin(restore(caller)) };

async fn restore(caller: Caller) {
    let mut random = caller.random();
    let attempt = async || {
        while !caller.is_calm() {
            caller.rest(2 * caller.script.habits.rest).await;
            let Reply::Checkpoints(kept) = caller.call(Ask::Checkpoints).await? else { unreachable!() };
            let ask = match random.pick(&kept).filter(|_| random.chance(0.5)) {
                Some(checkpoint) => Ask::Restore(checkpoint, Vec::new()),
                None => Ask::Save,
            };
            caller.call(ask).await?;
        }
        Ok(())
    };
    caller.persist(attempt).await
}

async fn rewind(caller: Caller) {
    let (rest, mut random) = (4 * caller.script.habits.rest, caller.random());
    let attempt = async || {
        while !caller.is_calm() {
            caller.rest(rest).await;
            caller.call(Ask::Save).await?;
            if let Reply::Checkpoints(checkpoints) = caller.call(Ask::Checkpoints).await?
                && let Some(checkpoint) = random.pick(&checkpoints).filter(|_| random.chance(0.5))
            {
                caller.call(Ask::Restore(checkpoint, Vec::new())).await?;
            }
        }
        Ok(())
    };
    caller.persist(attempt).await
}
