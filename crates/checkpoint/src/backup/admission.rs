//! Holds a copy to the reserved names, the quotas and the limits that its new store has.

use std::collections::BTreeMap;

use stepwise_ledger::format::decode_allowances;
use stepwise_ledger::manifest::{ALLOWANCES, MANIFESTS, ManifestName, RANGE_TOMBSTONES};
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::client::Subject;
use stepwise_protocol::limits::Limit;

use crate::{Result, Store, StoreError, manifests};

/// What some workspaces take of their owner's quota and limits.
#[derive(Default)]
struct Usage {
    workspaces: u64,
    memory_bytes: u64,
    store_bytes: u64,
}

impl Usage {
    fn add(&mut self, workspace: &Metadata) {
        // The ends of old loops give way to all else. Only the masters know how many of them are among the newest that they keep.
        let store_bytes = workspace.store_bytes(&workspace.spare_checkpoints(1), |_| false);
        self.workspaces += 1;
        self.memory_bytes = self.memory_bytes.saturating_add(workspace.bytes());
        self.store_bytes = self.store_bytes.saturating_add(store_bytes);
    }
}

/// Says why the store must not have this workspace, if it must not. One with no owner goes to the user for whom its name is reserved.
pub(super) async fn admit(store: &Store, copy: &mut Metadata) -> Result<std::result::Result<(), String>> {
    let allowances = newest_of(store, ALLOWANCES).await?.map(|bytes| decode_allowances(&bytes)).transpose();
    let allowances = allowances
        .map_err(|flaw| StoreError::damaged(store.place(MANIFESTS), format!("its allowances: {flaw}")))?
        .unwrap_or_default();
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
    let owners = copy.owner.clone().map(Subject::User).into_iter().chain([Subject::EachUser]);
    let owners: Vec<_> = owners.filter_map(|it| allowances.get(&it)).collect();
    let others = usage_of(store, copy.owner.as_deref()).await?;
    let quota = owners.iter().find_map(|it| it.memory_bytes);
    if let Some(quota) = quota.filter(|&quota| others.memory_bytes.saturating_add(wanted) > quota) {
        return Ok(excess("its owner", quota, others.memory_bytes));
    }
    // A workspace with no owner has the store's limit to itself.
    let is_user = copy.owner.is_some();
    let mut all = Usage { store_bytes: if is_user { others.store_bytes } else { 0 }, ..others };
    all.add(copy);
    let check = |limit: Limit, wanted| limit.check(wanted, limit.under(owners.iter().copied(), is_user));
    let verdict = check(Limit::Workspaces, all.workspaces).and(check(Limit::StoreBytes, all.store_bytes));
    Ok(verdict.map_err(|exceeded| exceeded.to_string()))
}

/// That of all this owner's workspaces.
async fn usage_of(store: &Store, owner: Option<&str>) -> Result<Usage> {
    let names = store.list(MANIFESTS).await?.into_iter().filter_map(|path| ManifestName::parse(&path));
    let mut stems: BTreeMap<_, _> = names.map(|name| (name.stem, name.is_tombstone)).collect();
    stems.retain(|stem, is_dropped| !*is_dropped && ![ALLOWANCES, RANGE_TOMBSTONES].contains(&stem.as_str()));
    let mut usage = Usage::default();
    for stem in stems.keys() {
        let Some(file) = newest_of(store, stem).await? else { continue };
        let found = manifests::decode(store, &file).await?.ok().map(|(decoded, _)| decoded.metadata);
        found.iter().filter(|it| it.owner.as_deref() == owner).for_each(|it| usage.add(it));
    }
    Ok(usage)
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
