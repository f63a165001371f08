//! Reads from the leader's state what `layout` needs to know.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::{Constraint, TaskKind};
use stepwise_ledger::catalog::Entry;
use stepwise_ledger::workspace::Metadata;
use stepwise_planner::{Cluster, MissingCopy, standby_beside, unsteady_holders};
use stepwise_program::TaskId;
use stepwise_protocol::{ShardId, VariableId, WorkspaceId};

use super::layout::{Group, Host, Layout, Site, Unit};
use crate::context::Context;
use crate::sharing::tenants::StepRoom;

/// A new standby follows those of the variables that were made within this many of its own. A search of all, for each of thousands
/// of shards, would hold up the leader.
const NEIGHBOURS: u32 = 128;

/// One workspace's view of the cluster.
#[derive(Clone, Copy)]
pub(super) struct Sites<'a> {
    cx: &'a Context,
    id: WorkspaceId,
    metadata: &'a Metadata,
    pub has_zones: bool,
}

impl<'a> Sites<'a> {
    pub fn new(cx: &'a Context, id: WorkspaceId) -> Self {
        Self { cx, id, metadata: cx.metadata(id), has_zones: cx.has_zones() }
    }

    pub fn shards(self) -> impl Iterator<Item = (ShardId, &'a Entry)> {
        self.metadata.catalog.iter().flat_map(|(&variable, entry)| {
            entry.shards().map(move |(index, _)| (ShardId { variable, index }, entry))
        })
    }

    pub fn layout<'h>(
        self,
        entry: &'a Entry,
        shard: u32,
        holders: &'h [TaskId],
    ) -> Layout<'h, impl Fn(TaskId) -> Site<'a> + use<'a>> {
        let site = move |task: TaskId| Site {
            zone: self.cx.zone(task.machine),
            is_draining: self.cx.is_draining(task.machine),
            has_notice: self.cx.members.notice(task.machine).is_some(),
            is_exposed: self.is_exposed(entry, shard, task),
            is_crawling: self.cx.health.is_crawling(task.machine),
            is_evacuated: self.cx.health.is_evacuated(task.machine)
                || self.cx.health.holds_steps_up(task.machine) && entry.asked.get(&shard) != Some(&task),
        };
        Layout { copies: entry.copies as usize, has_zones: self.has_zones, holders, site }
    }

    /// Whether a task is a compute task, and neither a move nor a constraint has asked for the shard there.
    pub fn is_exposed(self, entry: &Entry, shard: u32, task: TaskId) -> bool {
        let asks = |it: &Entry| {
            let Constraint { tasks, kind, .. } = &it.declaration.variable.constraint;
            *kind == Some(TaskKind::Compute) || tasks.iter().any(|name| name == self.cx.task_name(task))
        };
        !self.cx.is_for_shards(task)
            && entry.asked.get(&shard) != Some(&task)
            && !asks(entry)
            && !asks(self.principal(entry))
    }

    /// The variable that this one is the state of, as `table` is for `table/accumulator`, or else itself.
    fn principal(self, entry: &'a Entry) -> &'a Entry {
        let owner = entry.name().rsplit_once('/').and_then(|(name, _)| self.metadata.variable(name));
        owner.map_or(entry, |(_, owner)| owner)
    }

    /// Whether one variable is the other's state, or both are a third's. Levelling never parts those.
    pub fn are_kin(self, one: &'a Entry, other: &'a Entry) -> bool {
        self.principal(one).name() == self.principal(other).name()
    }

    /// Describes the copy that is to join the `staying` holders of a shard. It follows no neighbour to a worse task than it need.
    pub fn missing_copy(self, shard: ShardId, staying: Vec<TaskId>) -> MissingCopy<'a> {
        let entry = &self.metadata.catalog[&shard.variable];
        let id = shard.variable.0;
        let neighbours =
            VariableId(id.saturating_sub(NEIGHBOURS))..=VariableId(id.saturating_add(NEIGHBOURS));
        let others =
            self.metadata.catalog.range(neighbours).map(|(_, other)| (&other.homes, &other.standbys));
        let is_standby = entry.copies > 1 && staying == [entry.homes[shard.index as usize]];
        let beside = is_standby.then(|| standby_beside(&entry.homes, shard.index, others)).flatten();
        let beside = beside.filter(|&task| {
            !self.is_exposed(entry, shard.index, task) && self.cx.health.straggler(task.machine).is_none()
        });
        let leaving = entry.holders(shard.index).filter(|task| !staying.contains(task)).collect();
        let variable = &entry.declaration.variable;
        MissingCopy { variable, shard: shard.index, holders: staying, leaving, beside, step_bytes: 0 }
    }

    /// Counts as used what other users need of some tasks, and what the workspace's own `steps` do for its copies, `coming` ones too.
    ///
    /// Rule: a copy that nobody has asked for takes no memory that its own workspace's steps need.
    pub fn leaving_room(
        self,
        hosts: Cluster,
        steps: &StepRoom,
        coming: impl Iterator<Item = (ShardId, TaskId)>,
    ) -> Cluster {
        let (mut hosts, mut needed) = (self.cx.leaving_room(hosts, self.id, 0), steps.apart_from_writes());
        let held = self
            .shards()
            .flat_map(|(shard, entry)| entry.holders(shard.index).map(move |task| (shard, task)));
        for (ShardId { variable, index }, task) in held.chain(coming) {
            let entry = self.metadata.catalog.get(&variable).filter(|it| (index as usize) < it.homes.len());
            *needed.entry(task).or_default() += entry.map_or(0, |it| steps.beside_copy(variable, it, index));
        }
        hosts.tasks.iter_mut().for_each(|task| task.used_bytes += needed.get(&task.id).unwrap_or(&0));
        hosts
    }

    /// The same view, with another catalog.
    pub fn with(self, metadata: &'a Metadata) -> Self {
        Self { metadata, ..self }
    }

    /// Whether two tasks are on different machines, and in different zones if there are any.
    pub fn are_apart(self, one: TaskId, other: TaskId) -> bool {
        one.machine != other.machine
            && (!self.has_zones || self.cx.zone(one.machine) != self.cx.zone(other.machine))
    }

    /// The parameter tasks among which shards are levelled. Spares stay in reserve. The last round sent copies to the `newcomers`.
    pub fn hosts(self, newcomers: &BTreeSet<TaskId>) -> BTreeMap<TaskId, Host> {
        let cx = self.cx;
        let mut hosts = cx.hosts();
        let unsteady = unsteady_holders(&hosts, &cx.costs(None));
        hosts.tasks.retain(|task| {
            task.spec.kind == TaskKind::Parameter
                && !unsteady.contains(&task.id.machine)
                && !task.spare
                && cx.is_good_host(task.id)
                && !cx.health.is_evacuated(task.id.machine)
        });
        let holdings = self.metadata.catalog.values().flat_map(Entry::holdings);
        let holders: BTreeSet<_> = holdings.map(|(_, task)| task).collect();
        let used: Vec<_> = hosts.tasks.iter().map(|task| task.used_bytes).collect();
        let steps = cx.tenants.step_rooms.ample_for(self.id);
        let tasks = self.leaving_room(hosts, &steps, std::iter::empty()).tasks.into_iter().zip(used);
        let host = |(task, used): (stepwise_planner::Task, u64)| {
            let memory = task.spec.memory_bytes;
            let is_new = newcomers.contains(&task.id) || !holders.contains(&task.id);
            (task.id, Host { memory, used, is_new, room: memory.saturating_sub(task.used_bytes) })
        };
        tasks.map(host).collect()
    }

    /// The variables that move together. Each is with its state, and a sharded one also with those that are laid out just as it is,
    /// unless `only_kin`. The split ranges of hot shards are left to `heat`.
    pub fn groups(self, only_kin: bool) -> Vec<Group> {
        let mut members = BTreeMap::<_, Vec<_>>::new();
        for (&id, entry) in self.metadata.catalog.iter() {
            let kin = (only_kin || entry.homes.len() == 1).then(|| self.principal(entry).name());
            let rows = (entry.homes.len() > 1).then(|| entry.sharding());
            members.entry((kin, rows, &entry.homes, &entry.standbys)).or_default().push((id, entry));
        }
        let group = |members: Vec<(VariableId, &'a Entry)>| {
            let (entries, first) = (|| members.iter().map(|&(_, entry)| entry), members[0].1);
            let is_free = entries().flat_map(|it| [it, self.principal(it)]).all(|entry| {
                let Constraint { tasks, kind, .. } = &entry.declaration.variable.constraint;
                tasks.is_empty() && *kind != Some(TaskKind::Compute)
            });
            // The remedies for a slow machine are judged by the pace, which other moves would change.
            let is_prompt =
                first.holdings().all(|(_, task)| self.cx.health.straggler(task.machine).is_none());
            let unit = |(index, home): (u32, TaskId)| Unit {
                index,
                bytes: entries().map(|entry| entry.declaration.shard_bytes(index)).sum(),
                home,
                standby: first.standbys[index as usize].first().copied(),
                is_movable: is_free
                    && is_prompt
                    && first.holders(index).count() == first.copies as usize
                    && entries().all(|entry| !entry.asked.contains_key(&index)),
            };
            let sharding = first.sharding();
            let units =
                first.shards().filter(|&(index, _)| !sharding.is_split_range(index)).map(unit).collect();
            Group { variables: members.iter().map(|&(id, _)| id).collect(), units }
        };
        members.into_values().map(group).collect()
    }
}
