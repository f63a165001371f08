//! Reads and saves while others train, and holds its snapshots for a while first.

use super::{Caller, Workload};
use crate::history::Ask;

pub const WATCH: Workload = Workload { name: "watch", start: |caller| Box::pin(watch(caller)) };

async fn watch(caller: Caller) {
    let (rest, mut random) = (caller.script.habits.rest, caller.random());
    let attempt = async || {
        while !caller.is_calm() {
            let pin = caller.start(Ask::Pin);
            caller.rest(rest).await;
            caller.read(pin, false).await?;
            if random.chance(0.3) {
                caller.call(random.one_of([Ask::Save, Ask::Losses])).await?;
            }
        }
        Ok(())
    };
    caller.persist(attempt).await
}
