//! Makes room for the workspaces that were recovered from the store and have none, by moving those that were placed before them.
//!
//! All of them fitted on the tasks that they were saved from. So each former task is given a *successor* with room for all that it
//! held, and shards move to their successors, while steps go on, until the homeless ones fit.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::TaskKind;
use stepwise_ledger::catalog::Entry;
use stepwise_planner::Cluster;
use stepwise_program::TaskId;
use stepwise_protocol::{ShardId, WorkspaceId};

use super::packing::{Homeless, Successors, choose_successors, task_for};
use crate::context::Context;

/// A copy that is to go to another task.
#[derive(Clone, Copy, Debug)]
pub struct Shift {
    pub shard: ShardId,
    pub to: TaskId,
    /// Whether it is the shard's home, or else its standby.
    pub is_home: bool,
}

/// The layout of the cluster that the store was written by, laid over this one.
#[derive(Default)]
pub(super) struct FormerLayout {
    pub successors: Successors,
    /// The copies that are out of place, with their sizes. There are none unless every former task has a successor.
    strays: Vec<(WorkspaceId, Shift, u64)>,
}

/// A shard that has been given a home since it was recovered.
struct Placed<'a> {
    workspace: WorkspaceId,
    shard: ShardId,
    entry: &'a Entry,
    former: TaskId,
}

impl Placed<'_> {
    fn home(&self) -> TaskId {
        self.entry.homes[self.shard.index as usize]
    }

    fn bytes(&self) -> u64 {
        self.entry.declaration.shard_bytes(self.shard.index)
    }
}

impl FormerLayout {
    /// It is empty unless some of the `homeless` have had no home since they were recovered.
    pub fn find(cx: &Context, homeless: &[Homeless], cluster: &Cluster) -> Self {
        let is_unplaced = |it: &&Homeless| {
            let state = cx.ledger.workspaces.get(&it.id.0);
            state.is_none_or(|state| state.former_homes.get(&it.id.1) == Some(it.homes))
        };
        let mut all: Vec<_> = homeless.iter().filter(is_unplaced).cloned().collect();
        if all.is_empty() {
            return Self::default();
        }
        let placed = add_placed(cx, cluster, &mut all);
        let (mut emptied, mut held) = (cluster.clone(), BTreeMap::<_, u64>::new());
        let mut freed = BTreeMap::<_, u64>::new();
        cx.incoming.values().for_each(|&(task, bytes)| *freed.entry(task).or_default() += bytes);
        for it in &placed {
            *held.entry((it.former, it.home())).or_default() += it.bytes();
            it.entry.holders(it.shard.index).for_each(|task| *freed.entry(task).or_default() += it.bytes());
        }
        for task in &mut emptied.tasks {
            task.used_bytes = task.used_bytes.saturating_sub(freed.get(&task.id).copied().unwrap_or(0));
        }
        // A task that has most of a former one's shards should keep them.
        let mut preferred = Vec::from_iter(held.keys().copied());
        preferred.sort_by_key(|pair| Reverse(held[pair]));
        let formers: BTreeSet<_> = all.iter().flat_map(|it| it.homes).collect();
        let mut successors = choose_successors(&all, &preferred, emptied.clone());
        if successors.len() < formers.len() {
            successors = choose_successors(&all, &[], emptied.clone());
        }
        if successors.len() < formers.len() {
            return Self { successors, strays: Vec::new() };
        }
        let mut room = room_in(&emptied);
        for (former, bytes) in all.iter().flat_map(Homeless::shards) {
            room.entry(successors[&former]).and_modify(|room| *room -= bytes);
        }
        let strays = placed.iter().filter(|it| it.home() != successors[&it.former]).map(|it| {
            (it.workspace, Shift { shard: it.shard, to: successors[&it.former], is_home: true }, it.bytes())
        });
        let strays = strays.chain(stray_standbys(&placed, &emptied, room)).collect();
        Self { successors, strays }
    }

    /// Whether the homeless would all fit once some copies had moved.
    pub fn has_strays(&self) -> bool {
        !self.strays.is_empty()
    }

    /// The moves that there is room for now, and for which the cluster is charged.
    pub fn shifts(&self, cx: &Context, cluster: &mut Cluster) -> Vec<(WorkspaceId, Shift)> {
        let mut shifts = Vec::new();
        for &(workspace, shift @ Shift { shard, to, .. }, bytes) in &self.strays {
            let Some(task) = cluster.tasks.iter_mut().find(|task| task.id == to) else { continue };
            let mut holders = cx.metadata(workspace).catalog[&shard.variable].holders(shard.index);
            let needed = if holders.any(|holder| holder == to) { 0 } else { bytes };
            if task.used_bytes.saturating_add(needed) <= task.spec.memory_bytes {
                task.used_bytes += needed;
                shifts.push((workspace, shift));
            }
        }
        if shifts.is_empty() && cx.incoming.is_empty() { self.detours(cx, cluster) } else { shifts }
    }

    /// Breaks a circle of strays that wait for each other's room. Some go to any task that has room, if that lets one reach its successor.
    fn detours(&self, cx: &Context, cluster: &Cluster) -> Vec<(WorkspaceId, Shift)> {
        let entry_of = |workspace, shard: ShardId| &cx.metadata(workspace).catalog[&shard.variable];
        let (mut by_home, mut least_wanted) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for &(workspace, Shift { shard, to, .. }, bytes) in self.strays.iter().filter(|it| it.1.is_home) {
            let home = entry_of(workspace, shard).homes[shard.index as usize];
            by_home.entry(home).or_default().push((workspace, shard, bytes));
            least_wanted.entry(to).and_modify(|least: &mut u64| *least = bytes.min(*least)).or_insert(bytes);
        }
        for (task, wanted) in least_wanted {
            let (mut trial, mut detours) = (cluster.clone(), Vec::new());
            let mut lacking = wanted.saturating_sub(room_in(cluster)[&task]);
            trial.tasks.retain(|other| other.id != task && other.spec.kind == TaskKind::Parameter);
            for (workspace, shard, bytes) in by_home.remove(&task).unwrap_or_default() {
                let variable = &entry_of(workspace, shard).declaration.variable;
                let Some(to) = task_for(variable, bytes, None, &trial).filter(|_| lacking > 0) else {
                    continue;
                };
                trial.tasks.iter_mut().filter(|it| it.id == to).for_each(|it| it.used_bytes += bytes);
                detours.push((workspace, Shift { shard, to, is_home: true }));
                lacking = lacking.saturating_sub(bytes);
            }
            if lacking == 0 {
                return detours;
            }
        }
        Vec::new()
    }
}

/// Adds the recovered variables that have homes, as they were before, and gives their shards.
fn add_placed<'a>(cx: &'a Context, cluster: &Cluster, all: &mut Vec<Homeless<'a>>) -> Vec<Placed<'a>> {
    let (usable, mut placed) = (room_in(cluster), Vec::new());
    for (&workspace, state) in &cx.ledger.workspaces {
        for (&variable, homes) in state.former_homes.iter() {
            let is_movable = |entry: &&Entry| {
                entry.homes.len() == homes.len() && entry.homes.iter().all(|home| usable.contains_key(home))
            };
            let Some(entry) = state.metadata.catalog.get(&variable).filter(is_movable) else { continue };
            let (id, declaration) = ((workspace, variable), &*entry.declaration);
            all.push(Homeless { id, declaration, homes, kept: vec![None; homes.len()] });
            let shard =
                |(index, &former)| Placed { workspace, shard: ShardId { variable, index }, entry, former };
            placed.extend((0..).zip(homes).map(shard));
        }
    }
    placed
}

/// Finds other tasks for the standbys that take more than the `room` which the homes will leave.
fn stray_standbys(
    placed: &[Placed],
    cluster: &Cluster,
    mut room: BTreeMap<TaskId, u64>,
) -> Vec<(WorkspaceId, Shift, u64)> {
    let mut take = |task: TaskId, bytes: u64| {
        room.get_mut(&task).filter(|room| **room >= bytes).map(|room| *room -= bytes).is_some()
    };
    let mut standbys: Vec<_> = placed
        .iter()
        .flat_map(|it| it.entry.holders(it.shard.index).skip(1).map(move |task| (it, task)))
        .collect();
    standbys.sort_by_key(|(it, _)| Reverse(it.bytes()));
    standbys.retain(|&(it, task)| !take(task, it.bytes()));
    let rehouse = |(it, _): (&Placed, TaskId)| {
        let is_apart =
            |task: &TaskId| it.entry.holders(it.shard.index).all(|holder| holder.machine != task.machine);
        let hosts = cluster.tasks.iter().filter(|task| task.spec.kind == TaskKind::Parameter);
        let to = hosts.map(|task| task.id).filter(is_apart).find(|&task| take(task, it.bytes()))?;
        Some((it.workspace, Shift { shard: it.shard, to, is_home: false }, it.bytes()))
    };
    standbys.into_iter().filter_map(rehouse).collect()
}

fn room_in(cluster: &Cluster) -> BTreeMap<TaskId, u64> {
    cluster
        .tasks
        .iter()
        .map(|task| (task.id, task.spec.memory_bytes.saturating_sub(task.used_bytes)))
        .collect()
}
