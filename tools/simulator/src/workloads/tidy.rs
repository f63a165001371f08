//! Drops a variable again and again, while others write it and save it.

use stepwise_protocol::client::Error;

use super::{Caller, Workload};
use crate::history::Ask;

pub const TIDY: Workload = Workload { name: "tidy", start: |caller| Box::pin(tidy(caller)) };

async fn tidy(caller: Caller) {
    let attempt = async || {
        while !caller.is_calm() {
            caller.rest(2 * caller.script.habits.rest).await;
            match caller.call(Ask::DropScratch).await {
                // It may not exist just now.
                Ok(_) | Err(Error::Invalid(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    };
    caller.persist(attempt).await
}
