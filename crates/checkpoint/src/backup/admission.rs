//! Holds a copy to the reserved names and the quotas that its new store has.

use std::collections::BTreeMap;

use stepwise_ledger::format::decode_allowances;
use stepwise_ledger::manifest::{ALLOWANCES, MANIFESTS, ManifestName, RANGE_TOMBSTONES};
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::client::Subject;

use crate::{Result, Store, StoreError, manifests};

/// Says why the store must not have this workspace, if it must not. One with no owner goes to the user for whom its name is reserved.
pub(super) async fn admit(store: &Store, copy: &mut Metadata) -> Result<std::result::Result<(), String>> {
    let Some(bytes) = newest_of(store, ALLOWANCES).await? else { return Ok(Ok(())) };
    let allowances = decode_allowances(&bytes)
        .map_err(|flaw| StoreError::damaged(store.place(MANIFESTS), format!("its allowances: {flaw}")))?;
    let own = allowances.get(&Subject::Workspace(copy.name.clone()));
    if let Some(reserved) = own.and_then(|it| it.owner.as_ref()) {
        let owner = copy.owner.get_or_insert_with(|| reserved.clone());
        if owner != reserved {
            return Ok(Err(format!(
                "the name is reserved for the user '{reserved}', and the workspace is of '{owner}'"
            )));
        }
    }
    let wanted = copy.bytes();
    let excess = |whose: &str, quota: u64, used: u64| {
        Err(format!(
            "its variables need {wanted} bytes, and {used} of {quota} are in use in the memory quota of {whose}. \
             Raise that with `stepwise allow`"
        ))
    };
    if let Some(quota) = own.and_then(|it| it.memory_bytes).filter(|&quota| wanted > quota) {
        return Ok(excess("that workspace", quota, 0));
    }
    let mut owners = copy.owner.clone().map(Subject::User).into_iter().chain([Subject::EachUser]);
    let Some(quota) = owners.find_map(|it| allowances.get(&it)?.memory_bytes) else { return Ok(Ok(())) };
    let used = bytes_of(store, copy.owner.as_deref()).await?;
    Ok(if used.saturating_add(wanted) > quota { excess("its owner", quota, used) } else { Ok(()) })
}

/// The size of the variables in all this owner's workspaces.
async fn bytes_of(store: &Store, owner: Option<&str>) -> Result<u64> {
    let names = store.list(MANIFESTS).await?.into_iter().filter_map(|path| ManifestName::parse(&path));
    let mut stems: BTreeMap<_, _> = names.map(|name| (name.stem, name.is_tombstone)).collect();
    stems.retain(|stem, is_dropped| !*is_dropped && ![ALLOWANCES, RANGE_TOMBSTONES].contains(&stem.as_str()));
    let mut bytes = 0u64;
    for stem in stems.keys() {
        let Some(file) = newest_of(store, stem).await? else { continue };
        let found = manifests::decode(store, &file).await?.ok().map(|(decoded, _)| decoded.metadata);
        bytes =
            bytes.saturating_add(found.filter(|it| it.owner.as_deref() == owner).map_or(0, |it| it.bytes()));
    }
    Ok(bytes)
}

/// A running cluster may replace it between the listing and the reading.
pub(super) async fn newest_of(store: &Store, stem: &str) -> Result<Option<Vec<u8>>> {
    let mut tried = None;
    loop {
        let paths = store.list(&stepwise_ledger::manifest::manifests_of(stem)).await?;
        let newest = paths.iter().filter_map(|path| ManifestName::parse(path)).max();
        let Some(name) = newest.filter(|name| Some(name) != tried.as_ref()) else { return Ok(None) };
        if let Some(bytes) = store.get(&name.path()).await? {
            return Ok(Some(bytes));
        }
        tried = Some(name);
    }
}
