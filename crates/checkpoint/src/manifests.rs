//! Reads manifests from the store.

use stepwise_ledger::format::decode_manifest;
use stepwise_ledger::saved;
use stepwise_ledger::workspace::Metadata;

use crate::{Result, Store, StoreError};

fn refusal(store: &Store, workspace: &str, why: &str) -> StoreError {
    StoreError::Invalid(format!("cannot export '{workspace}' from {}: {why}", store.location()))
}

/// A workspace as its newest manifest has it. The store must be [in its present life](Store::as_shown).
pub async fn read_manifest(store: &Store, workspace: &str) -> Result<Metadata> {
    let mut gone = None;
    // A running cluster may replace the manifest between the listing and the reading.
    let manifest = loop {
        let names = store.list(&saved::manifests_prefix(workspace)).await?;
        let newest = saved::newest_manifest(&names).filter(|&name| Some(name) != gone.as_ref());
        let name = newest.ok_or_else(|| refusal(store, workspace, "there is no such workspace"))?;
        match store.get(name).await? {
            Some(manifest) => break manifest,
            None => gone = Some(name.clone()),
        }
    };
    decode_manifest(&manifest)
        .map_err(|flaw| refusal(store, workspace, &format!("its manifest is damaged: {flaw}")))
}
