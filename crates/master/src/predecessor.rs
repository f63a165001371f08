//! Finds the cluster that is using a new master's store.
//!
//! A master that has no log and was given no peers would start a cluster of its own, and take the store from any other. But it is
//! far more likely to be the replacement of a lone master, started with that one's configuration.

use std::time::Duration;

use stepwise_checkpoint::Store;
use stepwise_consensus::admin::Admin;
use stepwise_ledger::format::decode_fence;
use stepwise_ledger::manifest::{FENCES, fence_path, fence_token};
use stepwise_transport::Security;
use tokio::time::timeout;

/// How long a new master with no peers waits for the store to say whether another cluster is using it.
const STORE_PATIENCE: Duration = Duration::from_secs(10);
/// How often a new master with no peers asks the store's last leader whether it still runs. Each try takes up to a second.
const TRIES: u32 = 5;

/// The address of the last leader to claim the store, if that is not `own` and a master answers there.
pub(crate) async fn find(store: &Store, own: &str, security: &Security) -> Option<String> {
    let leader = timeout(STORE_PATIENCE, last_leader(store)).await.ok()?.filter(|leader| leader != own)?;
    let admin = Admin { addresses: vec![leader.clone()], security: security.clone() };
    for _ in 0..TRIES {
        if admin.members().await.is_ok() {
            tracing::warn!(
                "the cluster at {leader} is using this store, so this master waits to be added to it. To take the store over \
                 instead, start it with --peers {own}"
            );
            return Some(leader);
        }
    }
    None
}

async fn last_leader(store: &Store) -> Option<String> {
    let fences = store.list(&format!("{}/", FENCES.trim_end_matches('/'))).await.ok()?;
    let token = fences.iter().filter_map(|path| fence_token(path)).max()?;
    let (leader, _) = decode_fence(token, &store.get(&fence_path(token)).await.ok()??).ok()?;
    Some(leader)
}
