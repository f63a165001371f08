//! The coordinator's calls to the checkpoint store.

use std::time::Duration;

use stepwise_checkpoint::{Created, Store, StoreError};
use stepwise_coordinator::{StoreCall, StoreOutput};

/// A last resort, for a store that keeps a call barely alive. It gives up on a silent one sooner by itself.
const TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) async fn call(store: &Store, call: StoreCall) -> Result<StoreOutput, String> {
    let outcome = match tokio::time::timeout(TIMEOUT, perform(store, call)).await {
        Ok(outcome) => outcome.map_err(|error| error.to_string()),
        Err(_) => Err(format!("{} did not answer in time", store.location())),
    };
    outcome.inspect_err(|error| tracing::warn!(%error, "the checkpoint store failed"))
}

async fn perform(store: &Store, call: StoreCall) -> Result<StoreOutput, StoreError> {
    Ok(match call {
        StoreCall::Identify(proposed) => StoreOutput::Identified(store.identify(proposed).await?),
        StoreCall::Create(path, bytes) => {
            StoreOutput::Created(store.create(&path, bytes).await? == Created::New)
        }
        StoreCall::WritePart(path, piece) => StoreOutput::Written(store.write_part(&path, &piece).await?),
        StoreCall::Get(path) => StoreOutput::Got(store.get(&path).await?),
        StoreCall::List(mut folder) => {
            if !folder.is_empty() && !folder.ends_with('/') {
                folder.push('/');
            }
            StoreOutput::Listed(store.list(&folder).await?)
        }
        StoreCall::Delete(paths) => {
            store.delete(paths).await?;
            StoreOutput::Deleted
        }
    })
}
