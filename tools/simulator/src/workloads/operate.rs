//! Sets quotas, each for a user that no client is, and looks at what is in force.

use super::{Caller, Workload};
use crate::history::Ask;

pub const OPERATE: Workload = Workload { name: "operate", start: |caller| Box::pin(operate(caller)) };

async fn operate(caller: Caller) {
    let mut random = caller.random();
    let attempt = async || {
        while !caller.is_calm() {
            caller.rest(2 * caller.script.habits.rest).await;
            caller.call(Ask::Status).await?;
            caller.call(Ask::Allow(format!("user-{}", random.bits()))).await?;
        }
        caller.call(Ask::Status).await.map(drop)
    };
    caller.persist(attempt).await
}
