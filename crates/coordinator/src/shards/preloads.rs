//! Has large shards read from the store while their holders' grace runs, on the tasks that would take them over.
//!
//! Rule: a preload changes only how long a later load takes. It is in no log, and its task uses it only for the very same recipe.

use std::collections::BTreeMap;
use std::ops::Range;

use stepwise_ledger::manifest::Serial;
use stepwise_planner::Cluster;
use stepwise_program::TaskId;
use stepwise_protocol::control::{Chore, Command};
use stepwise_protocol::{ShardId, Version, WorkspaceId};

use super::loads::is_in_store;
use super::packing::{Homeless, Preferences, pack_preferring};
use crate::context::Context;

#[derive(Debug, Default)]
pub(super) struct Preloads(BTreeMap<(WorkspaceId, ShardId), Preload>);

/// What decides a recipe, and who follows it.
#[derive(Debug, PartialEq)]
struct Preload {
    task: TaskId,
    checkpoint: Option<Serial>,
    rows: Range<usize>,
}

impl Preloads {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Where each shard is being read.
    pub fn tasks(&self) -> Preferences {
        self.0.iter().map(|(&shard, preload)| (shard, preload.task)).collect()
    }

    /// Begins those that are `wanted`, and cancels the others, but for any whose task is its home now and `may_load` it yet.
    pub fn review(
        &mut self,
        cx: &mut Context,
        mut wanted: Preferences,
        may_load: impl Fn(WorkspaceId, ShardId, TaskId) -> bool,
    ) {
        let preload = |cx: &Context, (workspace, shard): (WorkspaceId, ShardId), task| {
            let metadata = cx.metadata(workspace);
            let rows = metadata.catalog[&shard.variable].sharding().range(shard.index);
            Preload { task, checkpoint: metadata.base, rows }
        };
        self.0.retain(|&key @ (workspace, shard), begun| {
            let is_wanted = wanted.get(&key).map(|&task| preload(cx, key, task) == *begun);
            if is_wanted == Some(true) {
                wanted.remove(&key);
            }
            let stays = is_wanted.unwrap_or_else(|| may_load(workspace, shard, begun.task));
            if !stays {
                order(cx, key, begun.task, Chore::CancelPreload);
            }
            stays
        });
        let room = cx.settings.chores_at_once.saturating_sub(self.0.len());
        for (key @ (workspace, shard), task) in wanted.into_iter().take(room) {
            let metadata = cx.metadata(workspace);
            let entry = &metadata.catalog[&shard.variable];
            let saved = metadata.base().and_then(|base| base.variables.get(&shard.variable));
            let (recipe, variable, on) =
                (entry.declaration.recipe(saved, shard.index), entry.name(), cx.task_name(task));
            log_in!(info, cx.state(workspace), variable, shard = shard.index, %on, "loading a shard in case it is lost");
            self.0.insert(key, preload(cx, key, task));
            order(cx, key, task, Chore::Preload(recipe));
        }
    }

    /// Where the large shards among these would go, if they were given up now. None, unless all would have room.
    pub fn choose(&self, cx: &Context, absent: &[Homeless], mut cluster: Cluster) -> Preferences {
        let all_homes = pack_preferring(absent, &self.tasks(), &mut cluster).unwrap_or_default();
        let mut chosen = Preferences::new();
        for (Homeless { id: (workspace, variable), declaration, kept, .. }, homes) in
            absent.iter().zip(all_homes)
        {
            let is_worth_it = |&(index, _): &(u32, TaskId)| {
                kept[index as usize].is_none()
                    && declaration.shard_bytes(index) >= cx.settings.least_preloaded_bytes
                    && is_in_store(cx.metadata(*workspace), *variable)
            };
            let shards = (0..).zip(homes).filter(is_worth_it);
            chosen.extend(
                shards.map(|(index, task)| ((*workspace, ShardId { variable: *variable, index }), task)),
            );
        }
        chosen
    }
}

fn order(cx: &mut Context, (workspace, shard): (WorkspaceId, ShardId), task: TaskId, chore: Chore) {
    let order = cx.chore_order(workspace, task, (shard, Version::default()), |_| chore);
    cx.command(task.machine, Command::Preload(order));
}
