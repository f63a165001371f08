//! Deletes from the store what nothing needs any more.

pub(super) mod collector;
pub(super) mod compaction;
pub(super) mod leases;
pub(super) mod sweep;
pub(super) mod tombstones;

use stepwise_protocol::WorkspaceId;

use crate::context::Context;
use crate::io::StoreCallId;
use crate::store_jobs::StoreCall;

/// The only way in which the leader deletes from the store.
fn delete(cx: &mut Context, listener: Option<WorkspaceId>, paths: Vec<String>) -> StoreCallId {
    assert!(cx.fence.is_checked(), "nothing is deleted before the log has been compared with the store");
    cx.store(listener, StoreCall::Delete(paths))
}
