//! Chooses the holders of variables that are to have other numbers of shards.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::{Cuts, Variable};
use stepwise_ledger::catalog::{Division, Entry};
use stepwise_ledger::workspace::Metadata;
use stepwise_planner::{Cluster, Task, place_copies, place_shards};
use stepwise_program::TaskId;
use stepwise_protocol::client::Error;
use stepwise_protocol::{ShardId, VariableId, WorkspaceId};

use super::sites::Sites;
use crate::context::Context;

/// What becomes of the old shards while the new ones load.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum OldShards {
    Kept,
    Dropped,
}

/// The variables that are not divided evenly into the counts asked for, declared as they are to be.
pub(super) fn changes(
    metadata: &Metadata,
    counts: &[(String, u32)],
) -> Result<Vec<(VariableId, Variable)>, Error> {
    let (mut changed, mut seen) = (Vec::new(), BTreeSet::new());
    for (name, shards) in counts {
        let (id, entry) = metadata
            .variable(name)
            .ok_or_else(|| Error::Invalid(format!("there is no variable '{name}'")))?;
        let variable =
            Variable { shards: *shards, cuts: Cuts::default(), ..entry.declaration.variable.clone() };
        variable.check().map_err(Error::Graph)?;
        if variable.sharding() != entry.sharding() && seen.insert(id) {
            changed.push((id, variable));
        }
    }
    Ok(changed)
}

/// Variables that shared their tasks go on doing so if they can.
pub(super) fn divide(
    cx: &Context,
    workspace: WorkspaceId,
    changed: &[(VariableId, Variable)],
    old_shards: OldShards,
    cluster: Cluster,
) -> Result<Vec<Division>, Error> {
    let metadata = cx.metadata(workspace);
    let shards_before: u64 =
        changed.iter().map(|(id, _)| u64::from(metadata.catalog[id].declaration.variable.shards)).sum();
    let shards_after: u64 = changed.iter().map(|(_, variable)| u64::from(variable.shards)).sum();
    cx.check_new_shards(workspace, shards_after.saturating_sub(shards_before))?;
    let (mut cluster, mut divided) = (cx.leaving_room(cluster, workspace, 0), metadata.clone());
    if cluster.tasks.is_empty() {
        return Err(Error::Unavailable("no task is up to hold the shards".into()));
    }
    for (id, _) in changed {
        // Shards that are kept take room, but must not tilt the balance that is left once they have gone.
        for_each_copy(&mut cluster, &metadata.catalog[id], |task, bytes| {
            task.used_bytes = task.used_bytes.saturating_sub(bytes);
            if old_shards == OldShards::Kept {
                task.spec.memory_bytes = task.spec.memory_bytes.saturating_sub(bytes);
            }
        });
    }
    let (mut divisions, mut first_alike) = (Vec::<Division>::new(), BTreeMap::new());
    for (id, variable) in changed {
        let unplaced = vec![None; variable.shards as usize];
        let first =
            *first_alike.entry((&metadata.catalog[id].homes, variable.shards)).or_insert(divisions.len());
        let beside = divisions.get(first);
        let homes = place_shards(variable, &unplaced, beside.map(|other| &other.homes[..]), &cluster)
            .map_err(Error::Placement)?;
        let division = Division { variable: *id, standbys: vec![Vec::new(); homes.len()], homes };
        if let Some(entry) = divided.catalog.get_mut(id) {
            entry.divide(&division);
        }
        for_each_copy(&mut cluster, &divided.catalog[id], |task, bytes| task.used_bytes += bytes);
        divisions.push(division);
    }
    cluster.tasks.retain(|task| cx.can_host(task.id));
    add_standbys(&mut divisions, &divided, Sites::new(cx, workspace).with(&divided), &cluster);
    Ok(divisions)
}

/// A shard for which no task has room goes without, until a copy can be streamed.
fn add_standbys(divisions: &mut [Division], divided: &Metadata, sites: Sites, hosts: &Cluster) {
    let (mut missing_copies, mut standbys) = (Vec::new(), Vec::<&mut Vec<TaskId>>::new());
    for division in divisions.iter_mut().filter(|division| divided.catalog[&division.variable].copies > 1) {
        for (index, of_shard) in (0..).zip(&mut division.standbys) {
            let shard = ShardId { variable: division.variable, index };
            missing_copies.push(sites.missing_copy(shard, vec![division.homes[index as usize]]));
            standbys.push(of_shard);
        }
    }
    standbys
        .into_iter()
        .zip(place_copies(&missing_copies, hosts))
        .for_each(|(of_shard, task)| of_shard.extend(task));
}

pub(super) fn for_each_copy(cluster: &mut Cluster, entry: &Entry, apply: impl Fn(&mut Task, u64)) {
    for (shard, holder) in entry.holdings() {
        if let Some(task) = cluster.tasks.iter_mut().find(|task| task.id == holder) {
            apply(task, entry.declaration.shard_bytes(shard));
        }
    }
}
