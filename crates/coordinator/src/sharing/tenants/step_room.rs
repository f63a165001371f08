//! The memory that compiled steps need on each task, and which shards must therefore leave free.
//!
//! The ledger says what shards take (`cluster::shard_bytes`), and each step's latest plan what one of its runs does. That stands for as
//! long as the step is compiled, and not only while its plan is installed: shards are placed after faults, which is when plans are not.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_ledger::catalog::Entry;
use stepwise_planner::{Cluster, Model};
use stepwise_program::TaskId;
use stepwise_protocol::client::Priority;
use stepwise_protocol::{VariableId, WorkspaceId};

use crate::context::Context;

/// New shards leave room for this many of another user's steps, since one may hold more than was predicted.
const STEPS_RESERVED: u64 = 2;

/// What one run of a step needs, or the most that any of several do.
#[derive(Clone, Debug, Default)]
pub(crate) struct StepRoom {
    /// With the copies where they were when it was planned.
    by_task: BTreeMap<TaskId, u64>,
    /// What it needs whichever copies a task has, and what it needs for each copy of a variable's shards.
    apart_from_writes: BTreeMap<TaskId, u64>,
    beside_copy: BTreeMap<VariableId, u64>,
    /// The same in the worst order, for which its tasks may not have had room even then.
    most_beside_copy: BTreeMap<VariableId, u64>,
}

/// That of every compiled step that has had a plan.
#[derive(Debug, Default)]
pub(crate) struct StepRooms {
    /// By workspace and fingerprint.
    compiled: BTreeMap<(WorkspaceId, u128), StepRoom>,
    /// The largest that each workspace has let go of. Its job is likely to run again.
    former: BTreeMap<WorkspaceId, StepRoom>,
}

impl StepRoom {
    /// What steps need beside one copy of a variable's shard. Each replaces all of a pending gradient, whose size no plan knows.
    pub fn beside_copy(&self, id: VariableId, entry: &Entry, shard: u32) -> u64 {
        let is_pending = entry.declaration.variable.is_sparse();
        let least = if is_pending { entry.declaration.shard_bytes(shard) } else { 0 };
        self.beside_copy.get(&id).map_or(0, |&bytes| bytes.max(least))
    }

    /// What they need on each task whichever copies it has.
    pub fn apart_from_writes(&self) -> BTreeMap<TaskId, u64> {
        self.apart_from_writes.clone()
    }

    fn cover(mut self, other: &Self) -> Self {
        raise(&mut self.by_task, other.by_task.clone());
        raise(&mut self.apart_from_writes, other.apart_from_writes.clone());
        raise(&mut self.beside_copy, other.beside_copy.clone());
        raise(&mut self.most_beside_copy, other.most_beside_copy.clone());
        self
    }
}

impl StepRooms {
    /// Notes that a step is no longer compiled.
    pub fn release(&mut self, id: WorkspaceId, step: u128) {
        let total = |room: &StepRoom| room.by_task.values().sum::<u64>();
        if let Some(room) = self.compiled.remove(&(id, step))
            && self.former.get(&id).is_none_or(|former| total(former) <= total(&room))
        {
            self.former.insert(id, room);
        }
    }

    pub fn forget_workspace(&mut self, id: WorkspaceId) {
        self.compiled.retain(|&(other, _), _| other != id);
        self.former.remove(&id);
    }

    /// What a workspace's compiled steps need.
    pub fn of(&self, id: WorkspaceId) -> StepRoom {
        let own = self.compiled.range((id, 0)..=(id, u128::MAX));
        own.fold(StepRoom::default(), |most, (_, room)| most.cover(room))
    }

    /// What its copies should leave if they can: the need of those steps and of its largest former one, in the worst order.
    pub fn ample_for(&self, id: WorkspaceId) -> StepRoom {
        let room = self.former.get(&id).into_iter().fold(self.of(id), StepRoom::cover);
        StepRoom { beside_copy: room.most_beside_copy.clone(), ..room }
    }
}

impl Context {
    /// Notes what a step's new plan needs. An outline does not say, but its steps in flight fit at least.
    pub fn note_step_room(
        &mut self,
        (id, step): (WorkspaceId, u128),
        (model, variables): (&Model, &[VariableId]),
        tasks: impl Iterator<Item = TaskId>,
    ) {
        let room = match model.step_memory() {
            Some(memory) => {
                let written = variables.iter().copied().zip(memory.beside_copy.iter().copied());
                let written = written.filter(|&(_, bytes)| bytes > 0);
                let fitting = |(id, bytes)| (id, (bytes as f64 * memory.share_that_fits) as u64);
                StepRoom {
                    by_task: memory.by_task.clone(),
                    apart_from_writes: memory.apart_from_writes.clone(),
                    beside_copy: written.clone().map(fitting).collect(),
                    most_beside_copy: written.collect(),
                }
            }
            None => {
                let (used, steps) = (BTreeSet::from_iter(tasks), u64::from(model.most_in_flight().max(1)));
                let used = self.whole_cluster().tasks.into_iter().filter(|task| used.contains(&task.id));
                let by_task =
                    used.map(|task| (task.id, task.free_bytes() / steps / STEPS_RESERVED)).collect();
                StepRoom { by_task, ..StepRoom::default() }
            }
        };
        self.tenants.step_rooms.compiled.insert((id, step), room);
    }

    /// What other users' steps need on each task, unless they have a lower priority than this workspace.
    pub(super) fn reserved_by_others(&self, id: WorkspaceId) -> BTreeMap<TaskId, u64> {
        let (tenant, priority) = (self.tenant_id(id), self.priority(id));
        let is_chosen = |other| self.tenant_id(other) != tenant && self.priority(other) >= priority;
        self.reserved(STEPS_RESERVED, is_chosen, |_, _| true)
    }

    /// Counts as used what the steps of workspaces that are not `recovering` need beside their own shards.
    ///
    /// Rule: a recovery takes no memory that the running steps of its equals need. It leaves no headroom, and nothing for work that
    /// could go elsewhere, so what fitted before fits again.
    pub fn leaving_room_in_recovery(
        &self,
        mut cluster: Cluster,
        recovering: &BTreeSet<WorkspaceId>,
    ) -> Cluster {
        let known = recovering.iter().filter(|id| self.ledger.workspaces.contains_key(id));
        let priority = known.map(|&id| self.priority(id)).max().unwrap_or(Priority::default());
        let is_chosen = |other| !recovering.contains(&other) && self.priority(other) >= priority;
        let reserved = self.reserved(1, is_chosen, |other, task| self.has_shards_on(other, task));
        cluster.tasks.iter_mut().for_each(|task| task.used_bytes += reserved.get(&task.id).unwrap_or(&0));
        cluster
    }

    /// The most that so many runs of any one step of the chosen workspaces need, on each task where that counts.
    fn reserved(
        &self,
        runs: u64,
        is_chosen: impl Fn(WorkspaceId) -> bool,
        counts_on: impl Fn(WorkspaceId, TaskId) -> bool,
    ) -> BTreeMap<TaskId, u64> {
        let mut reserved = BTreeMap::new();
        for (&(id, _), room) in &self.tenants.step_rooms.compiled {
            if self.ledger.workspaces.contains_key(&id) && is_chosen(id) {
                let pending = self.pending_gradient_bytes(id);
                let needs = room.by_task.iter().filter(|(task, _)| counts_on(id, **task));
                raise(
                    &mut reserved,
                    needs.map(|(&task, bytes)| (task, runs * bytes + pending.get(&task).unwrap_or(&0))),
                );
            }
        }
        reserved
    }
}

fn raise<K: Ord>(most: &mut BTreeMap<K, u64>, others: impl IntoIterator<Item = (K, u64)>) {
    for (key, bytes) in others {
        let most = most.entry(key).or_default();
        *most = bytes.max(*most);
    }
}
