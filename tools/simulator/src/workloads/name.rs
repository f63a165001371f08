//! Names checkpoints, saves until they are old, goes back to them, and releases them.

use stepwise_protocol::client::{Checkpoint, Error, Reply};

use super::{Caller, Workload};
use crate::history::Ask;

pub const NAME: Workload = Workload { name: "name", start: |caller| Box::pin(name(caller, true)) };

/// It never goes back, so it suits a store that loses parts.
pub const NAME_ONLY: Workload = Workload { name: "name only", start: |caller| Box::pin(name(caller, false)) };

/// Lists the checkpoints once all is over, and has them read back.
pub const LAST_LISTING: Workload = Workload { name: "last listing", start: |caller| Box::pin(list(caller)) };

/// Above this, it releases a name before it gives another.
const MOST_NAMES: usize = 4;

async fn name(caller: Caller, restores: bool) {
    let mut random = caller.random();
    let attempt = async || {
        while !caller.is_calm() {
            caller.rest(caller.script.habits.rest).await;
            let Reply::Checkpoints(kept) = caller.call(Ask::Checkpoints).await? else { unreachable!() };
            if caller.is_calm() {
                break;
            }
            // A restore takes the name in place of the id.
            let by_name = |it: &Checkpoint| {
                Vec::from_iter(it.names.iter().map(|name| Checkpoint { id: name.clone(), ..it.clone() }))
            };
            let named: Vec<_> = kept.iter().flat_map(by_name).collect();
            let new = format!("name-{:x}", random.bits());
            let ask = match (random.within(0..=9), random.pick(&named), random.pick(&kept)) {
                (_, Some(old), _) if named.len() > MOST_NAMES => Ask::Release(old.id),
                (0, Some(old), _) => Ask::Release(old.id),
                (1 | 2, Some(old), _) if restores => Ask::Restore(old, Vec::new()),
                (3, _, Some(checkpoint)) => Ask::Name(checkpoint, new),
                (4 | 5, ..) => Ask::SaveNamed(new),
                (6, ..) => Ask::SaveFull,
                _ => Ask::Save,
            };
            caller.call(ask).await?;
        }
        Ok(())
    };
    caller.persist(attempt).await
}

async fn list(caller: Caller) {
    let attempt = async || -> Result<(), Error> {
        caller.call(Ask::Checkpoints).await?;
        caller.call(Ask::Scrub).await.map(drop)
    };
    caller.persist(attempt).await
}
