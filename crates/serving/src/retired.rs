//! Tells a damaged checkpoint from one that a running cluster has retired during its export.

use std::time::Duration;

use stepwise_checkpoint::{Store, StoreError, read_manifest};
use stepwise_ledger::catalog::SavedState;
use tokio::runtime::Runtime;

use crate::Error;

/// The look that explains a failure is given up after this long, since the store may be silent.
const LONGEST_LOOK: Duration = Duration::from_secs(5);

/// Names the true cause, if the store has failed an export because one of its `checkpoints` is no longer kept.
pub(crate) fn explain<'a>(
    error: Error,
    (store, runtime): (&Store, &Runtime),
    workspace: &str,
    checkpoints: impl IntoIterator<Item = &'a SavedState>,
) -> Error {
    let Error::Store(StoreError::Damaged { place, .. } | StoreError::Unavailable { place, .. }) = &error
    else {
        return error;
    };
    if !place.starts_with(&format!("{}/", store.location())) {
        return error;
    }
    let look = async { tokio::time::timeout(LONGEST_LOOK, read_manifest(store, workspace)).await };
    let Ok(Ok(now)) = runtime.block_on(look) else { return error };
    let Some(gone) = checkpoints.into_iter().find(|it| now.checkpoint(Some(it.serial)).is_none()) else {
        return error;
    };
    Error::Damaged(format!(
        "the checkpoint '{}' of '{workspace}' was retired or released while it was being exported, and {place} is missing now. \
         Give a checkpoint a name to keep it",
        gone.id()
    ))
}
