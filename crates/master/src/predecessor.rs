//! Finds the cluster that is using a new master's store.
//!
//! A master that has no log and was given no peers would start a cluster of its own, and take the store from any other. But it is
//! far more likely to be the replacement of a lone master, started with that one's configuration.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use stepwise_checkpoint::{Store, StoreError};
use stepwise_ledger::format::decode_fence;
use stepwise_ledger::manifest::{FENCES, fence_path, fence_token};
use stepwise_protocol::StoreId;

/// How soon a new master with no peers asks again, if the store has failed to say whether another cluster is using it.
const STORE_RETRY: Duration = Duration::from_secs(2);

/// The masters of the last cluster to claim the store, unless `own` was the only one.
///
/// Rule: silence is no sign that a cluster has stopped, whether it is the leader's or the store's. Only an operator can say so.
pub(crate) async fn find(store: &Store, own: &str) -> Option<Vec<String>> {
    let leader = loop {
        match last_leader(store).await {
            Ok(leader) => break leader.filter(|leader| leader != own)?,
            Err(error) => tracing::warn!(
                %error,
                "this master cannot tell whether another cluster is using its store, and waits for that. To take the store \
                 regardless, start it with --peers {own}"
            ),
        }
        tokio::time::sleep(STORE_RETRY).await;
    };
    tracing::warn!(
        "the cluster at {leader} was the last to use this store, so this master waits to be added to it. If that cluster is gone \
         for good, or to take the store over from it, start this one with --peers {own}"
    );
    Some(leader.split(',').map(Into::into).collect())
}

async fn last_leader(store: &Store) -> Result<Option<String>, StoreError> {
    if store.is_unused().await? {
        return Ok(None);
    }
    let identity = store.identify(StoreId(RandomState::new().hash_one(store.location()))).await?;
    let store = store.expecting(Some(identity));
    let Some(token) = store.list(FENCES).await?.iter().filter_map(|path| fence_token(path)).max() else {
        return Ok(None);
    };
    let fence = store.get(&fence_path(token)).await?;
    Ok(fence.and_then(|bytes| decode_fence(token, &bytes).ok()).map(|(leader, _)| leader))
}
