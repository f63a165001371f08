//! Moves shards and drains machines, while others use them.

use stepwise_protocol::client::{Error, Move};

use super::{Caller, Workload};
use crate::history::Ask;
use crate::scenario::STEADFAST_MACHINES;

pub const SHUFFLE: Workload = Workload { name: "shuffle", start: |caller| Box::pin(shuffle(caller)) };

async fn shuffle(caller: Caller) {
    let attempt = async || {
        while !caller.is_calm() {
            caller.rest(2 * caller.script.habits.rest).await;
            let mut random = caller.random();
            let machine = random.within(0..=5);
            let name = format!("machine-{machine}");
            let ask = if machine >= STEADFAST_MACHINES && random.chance(0.5) {
                Ask::Drain(name, random.chance(0.6))
            } else {
                let variables = caller.script.workspace.variables.iter().filter(|_| random.chance(0.3));
                let shards = variables.map(|it| (it.name.clone(), machine as u32 % it.shards)).collect();
                let task = format!("parameter-{machine}-1");
                Ask::Move(Move { shards, to: random.one_of([None, Some(name), Some(task)]) })
            };
            match caller.call(ask).await {
                // What it names may not exist, or may be draining.
                Ok(_) | Err(Error::Invalid(_) | Error::Placement(_) | Error::Unavailable(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    };
    caller.persist(attempt).await
}
