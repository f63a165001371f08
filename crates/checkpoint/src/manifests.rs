//! Reads manifests from the store.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use stepwise_ledger::format::{Decoded, Flaw, Manifest};
use stepwise_ledger::saved;
use stepwise_ledger::workspace::Metadata;

use crate::{Result, Store, StoreError};

/// How many of a manifest's indexes a command reads at once.
const INDEXES_AT_ONCE: usize = 16;

fn refusal(store: &Store, workspace: &str, why: &str) -> StoreError {
    StoreError::Invalid(format!("cannot export '{workspace}' from {}: {why}", store.location()))
}

/// A workspace as its newest manifest has it. The store must be [in its present life](Store::as_shown).
pub async fn read_manifest(store: &Store, workspace: &str) -> Result<Metadata> {
    let (mut tried, mut why) = (None, "there is no such workspace".to_string());
    // A running cluster may replace the manifest, and delete its indexes, between the listing and the reading.
    loop {
        let names = store.list(&saved::manifests_prefix(workspace)).await?;
        let newest = saved::newest_manifest(&names).filter(|&name| Some(name) != tried.as_ref());
        let name = newest.ok_or_else(|| refusal(store, workspace, &why))?;
        if let Some(bytes) = store.get(name).await? {
            match decode(store, &bytes).await?.and_then(|(decoded, _)| decoded.whole()) {
                Ok(metadata) => return Ok(metadata),
                Err(flaw) => why = format!("its manifest is damaged: {flaw}"),
            }
        }
        tried = Some(name.clone());
    }
}

/// Reads a manifest's indexes. Also gives their paths.
pub(crate) async fn decode(
    store: &Store,
    bytes: &[u8],
) -> Result<std::result::Result<(Decoded, Vec<String>), Flaw>> {
    let manifest = Manifest::parse(bytes);
    let paths: Vec<_> = manifest.iter().flat_map(Manifest::index_paths).collect();
    let reads = stream::iter(0..paths.len()).map(|at| store.get(&paths[at]));
    let files: Vec<_> = reads.buffered(INDEXES_AT_ONCE).try_collect().await?;
    let indexes: BTreeMap<_, _> =
        paths.iter().zip(files).filter_map(|(path, file)| Some((path.clone(), file?))).collect();
    Ok(manifest.and_then(|manifest| manifest.decode(indexes)).map(|decoded| (decoded, paths)))
}
