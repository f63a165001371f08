//! Tells the machines of each epoch, and hears which shards their tasks still hold.

use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::control::{Charge, Command, NewEpoch};
use stepwise_protocol::{Epoch, ShardId, Version};

use super::states::State;
use crate::context::Context;
use crate::workspace::Workspace;

impl Workspace {
    /// Tells a machine of the epoch, unless it has been told or cannot be.
    ///
    /// Rule: a shard that slept through epochs learns where each one ended. Its last committed version says
    /// so, because a version names the epoch that wrote it.
    pub fn enter(&mut self, cx: &mut Context, machine: MachineId) {
        // A broken epoch may have reached this machine before it was lost, so it must hear of the next.
        self.end_broken_epoch(cx);
        if self.shards.was_told(machine) || cx.members.connection(machine).is_none() {
            return;
        }
        let (roster, state) = (cx.roster(self.id), cx.state(self.id));
        let charge = |task: TaskId, shard: ShardId, lagging_at: Option<Version>| {
            let entry = &state.metadata.catalog[&shard.variable];
            let (rows, version) =
                (entry.sharding().range(shard.index), lagging_at.unwrap_or(entry.version_of(shard.index)));
            let restored_from = state.saving.restored_from(shard, version);
            let saving = state.saving.under_way().and_then(|(_, cut)| {
                cut.versions.contains_key(&shard.variable).then(|| cut.version_of(shard))
            });
            (
                task.index,
                Charge { shard, rows, version, restored_from, saving, is_lagging: lagging_at.is_some() },
            )
        };
        let mut shards: Vec<_> = roster.on(machine).map(|(task, shard)| charge(task, shard, None)).collect();
        let lagging = state.lagging.iter().filter(|(_, copy)| copy.task.machine == machine);
        shards.extend(lagging.map(|(shard, copy)| charge(copy.task, shard, Some(copy.version))));
        if !shards.is_empty() {
            self.shards.holders.insert(machine);
        }
        cx.command(machine, Command::Enter(NewEpoch { workspace: self.id, epoch: state.epoch, shards }));
        self.shards.entered.insert(machine, false);
    }

    pub fn announce_epoch(&mut self, cx: &mut Context) {
        let metadata = cx.metadata(self.id);
        self.shards.follow(metadata);
        self.shards.holders.clear();
        let mut machines: Vec<_> = std::mem::take(&mut self.shards.entered).into_keys().collect();
        machines.extend(metadata.machines());
        machines.into_iter().for_each(|machine| self.enter(cx, machine));
    }

    pub fn entered(&mut self, cx: &Context, machine: MachineId, epoch: Epoch) {
        if epoch == cx.state(self.id).epoch {
            self.shards.entered.entry(machine).and_modify(|answered| *answered = true);
            self.order.spread_again();
        }
    }

    pub fn holding(&mut self, cx: &mut Context, task: TaskId, epoch: Epoch, missing: &[ShardId]) {
        let (roster, state) = (cx.roster(self.id), cx.state(self.id));
        if epoch != state.epoch {
            return;
        }
        self.order.broken |= self.copies.lagging.hear(state, task, missing);
        let (mut lost, mut failovers) = (None, Vec::new());
        for (_, shard) in roster.on(task.machine).filter(|&(holder, _)| holder == task) {
            let (entry, index) = (&state.metadata.catalog[&shard.variable], shard.index);
            if self.shards.states[&(shard, task)] != State::Unknown {
            } else if !missing.contains(&shard) {
                self.shards.states.insert((shard, task), State::Held);
            } else if entry.is_pristine() {
                self.shards.want(shard, task);
            } else if entry.holders(index).count() > 1 {
                // If the others turn out to have lost theirs too, the last to say so causes the rollback.
                failovers.push((shard, entry.holders(index).filter(|&holder| holder != task).collect()));
            } else if !self.copies.lagging.may_replace(cx, state, shard) {
                lost =
                    Some(format!("{} no longer has shard {index} of '{}'", cx.task_name(task), entry.name()));
            }
        }
        if !failovers.is_empty() {
            // No step that uses these shards is running, since they were never vouched for in this epoch.
            failovers.into_iter().for_each(|(shard, holders)| self.set_holders(cx, shard, holders));
            self.follow_holders(cx);
            // The ledger now has them as lagging, and this is all that the task will say of them in this epoch.
            self.copies.lagging.hear(cx.state(self.id), task, missing);
        }
        if let Some(reason) = lost {
            if cx.state(self.id).is_doubted {
                return self.durability.note_missing_shard();
            }
            self.lose_shard(cx, reason);
        }
    }

    /// Whether tasks that will soon answer have yet to say if they still hold their shards.
    pub fn is_taking_inventory(&self, cx: &Context) -> bool {
        let catalog = &cx.metadata(self.id).catalog;
        let mut unknown = self.shards.states.iter().filter(|(_, state)| **state == State::Unknown);
        unknown.any(|((shard, task), _)| {
            !catalog[&shard.variable].is_pristine() && (!cx.members.assembled || cx.outage(*task).is_none())
        })
    }
}
