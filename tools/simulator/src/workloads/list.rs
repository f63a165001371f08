//! Lists the history again and again, while others train.

use super::{Caller, Workload};

pub const LIST: Workload = Workload { name: "list", start: |caller| Box::pin(list(caller)) };

async fn list(caller: Caller) {
    let attempt = async || {
        while !caller.is_calm() {
            caller.rest(caller.script.habits.rest / 8).await;
            caller.history().await?;
        }
        Ok(())
    };
    caller.persist(attempt).await
}
