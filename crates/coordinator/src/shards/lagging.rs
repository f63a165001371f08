//! Which of the ledger's lagging copies are really there, as the inventories have shown.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_ledger::lagging::LaggingCopy;
use stepwise_ledger::workspace::WorkspaceState;
use stepwise_program::TaskId;
use stepwise_protocol::ShardId;

use super::states::Holding;
use crate::cluster::members::Outage;
use crate::context::Context;
use crate::context::absences::LEAST_GRACE;

#[derive(Debug, Default)]
pub(super) struct LaggingInventory {
    /// Whether each task that has answered still has its copy.
    answers: BTreeMap<Holding, bool>,
    /// The shards whose last live copy is missing, and whose rollback has been put off in the hope of a lagging one.
    put_off: BTreeSet<ShardId>,
}

impl LaggingInventory {
    /// Takes in a task's answer to an inventory. Returns whether it must be taken again, because a rollback may have
    /// been put off for a copy that is not there.
    pub fn note_answer(&mut self, state: &WorkspaceState, task: TaskId, missing: &[ShardId]) -> bool {
        self.answers
            .retain(|(shard, task), _| state.lagging.of(*shard).iter().any(|copy| copy.task == *task));
        self.put_off.retain(|shard| !state.lagging.of(*shard).is_empty());
        let mut has_lost_hope = false;
        for (shard, _) in state.lagging.iter().filter(|(_, copy)| copy.task == task) {
            let is_there = !missing.contains(&shard);
            self.answers.insert((shard, task), is_there);
            has_lost_hope |= !is_there && self.put_off.remove(&shard);
        }
        has_lost_hope
    }

    /// Whether the shard's last live copy is known to be missing.
    pub fn is_last_hope(&self, shard: ShardId) -> bool {
        self.put_off.contains(&shard)
    }

    /// Forgets an answer about an earlier time that this copy lagged.
    pub fn forget(&mut self, shard: ShardId, task: TaskId) {
        self.answers.remove(&(shard, task));
        self.put_off.remove(&shard);
    }

    /// Whether a shard whose last live copy is missing need not roll back yet. That is so while a lagging copy that has missed
    /// no step is there, or its task is about to say whether it is, or its machine may still be looking for this leader.
    pub fn may_replace(&mut self, cx: &Context, state: &WorkspaceState, shard: ShardId) -> bool {
        let may_replace = self.has_hope(cx, state, shard);
        self.put_off.extend(may_replace.then_some(shard));
        may_replace
    }

    /// Whether the inventory must be taken again, because a rollback was put off for a machine that has not come.
    pub fn give_up_hopes(&mut self, cx: &Context, state: &WorkspaceState) -> bool {
        let is_in_vain =
            |&shard: &ShardId| !state.lagging.of(shard).is_empty() && !self.has_hope(cx, state, shard);
        let in_vain: BTreeSet<_> = self.put_off.iter().copied().filter(is_in_vain).collect();
        self.put_off.retain(|shard| !in_vain.contains(shard));
        !in_vain.is_empty()
    }

    fn has_hope(&self, cx: &Context, state: &WorkspaceState, shard: ShardId) -> bool {
        let entry = &state.metadata.catalog[&shard.variable];
        let may_come = |task| cx.outage(task) == Some(Outage::Unseen) && cx.now < LEAST_GRACE;
        state.lagging.of(shard).iter().any(|&LaggingCopy { task, version }| {
            version == entry.version_of(shard.index)
                && self.answers.get(&(shard, task)) != Some(&false)
                && (cx.is_usable_or_suspected(task) || may_come(task))
                && entry.holders(shard.index).all(|holder| holder.machine != task.machine)
        })
    }

    /// A lagging copy of the shard that is there, on a task that is up and on a machine with no live copy.
    pub fn found(&self, cx: &Context, state: &WorkspaceState, shard: ShardId) -> Option<LaggingCopy> {
        let entry = &state.metadata.catalog[&shard.variable];
        let found = state.lagging.of(shard).iter().copied().filter(|copy| {
            self.answers.get(&(shard, copy.task)) == Some(&true)
                && cx.outage(copy.task).is_none()
                && entry.holders(shard.index).all(|holder| holder.machine != copy.task.machine)
        });
        found.max_by_key(|copy| copy.version)
    }
}
