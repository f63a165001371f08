//! Gives variables other numbers of shards, while others write, read and save them.

use stepwise_protocol::client::{Error, Reply, VariableInfo};

use super::{Caller, Workload};
use crate::history::Ask;
use crate::random::Random;

pub const RESHARD: Workload = Workload { name: "reshard", start: |caller| Box::pin(reshard(caller, 0.0)) };

pub const RESHARD_AND_RESTORE: Workload =
    Workload { name: "reshard and restore", start: |caller| Box::pin(reshard(caller, 0.3)) };

/// That share of the changes are made by restoring a checkpoint.
async fn reshard(caller: Caller, restores: f64) {
    let attempt = async || {
        while !caller.is_calm() {
            caller.rest(2 * caller.script.habits.rest).await;
            let mut random = caller.random();
            let Reply::Variables(variables) = caller.call(Ask::Variables).await? else { unreachable!() };
            let Reply::Checkpoints(kept) = caller.call(Ask::Checkpoints).await? else { unreachable!() };
            let counts: Vec<_> = variables.iter().filter_map(|info| other_count(info, &mut random)).collect();
            let ask = match random.pick(&kept).filter(|_| random.chance(restores)) {
                _ if counts.is_empty() => continue,
                Some(checkpoint) => Ask::Restore(checkpoint, counts),
                None => Ask::Reshard(counts),
            };
            match caller.call(ask).await {
                // A variable may have been dropped, or written meanwhile.
                Ok(_) | Err(Error::Invalid(_) | Error::Checkpoint(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    };
    caller.persist(attempt).await
}

fn other_count(info: &VariableInfo, random: &mut Random) -> Option<(String, u32)> {
    let count = random.within(1..=*info.shape.first()?.min(&5));
    (count != info.shards as usize && random.chance(0.5)).then(|| (info.name.clone(), count as u32))
}
