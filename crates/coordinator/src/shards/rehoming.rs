//! Finds new homes for the shards whose holders have all been away for too long.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_ledger::catalog::Entry;
use stepwise_ledger::change::Edit;
use stepwise_planner::{Cluster, place_shards};
use stepwise_program::{Homes, TaskId};
use stepwise_protocol::{ShardId, VariableId};

use super::Shards;
use crate::cluster::hosts::{await_parameter_tasks, is_pinned};
use crate::cluster::members::Outage;
use crate::context::Context;

/// How often the leader looks for shards whose holders have been away for too long.
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// Machines come in waves. No task is given up, and no shard is placed, until the last wave is over.
const QUIET: Duration = Duration::from_secs(2);
/// The grace for a machine that has missed the start of the term, when going on without it loses nothing, or it has
/// had its grace from earlier leaders.
pub(super) const LEAST_GRACE: Duration = Duration::from_secs(6);

/// Shards that are to be loaded afresh on other tasks.
#[derive(Debug, Default)]
pub struct Rehoming {
    pub homes: Vec<(VariableId, Homes)>,
    /// If one of them has been written since it was loaded, the reason for the rollback that must come first.
    pub loss: Option<String>,
}

impl Shards {
    /// Gives up on tasks that have been away too long, if there is room for their shards elsewhere.
    pub fn find_new_homes(&mut self, cx: &mut Context) -> Rehoming {
        if cx.now - self.watched_at < WATCH_EVERY || cx.quiet() < QUIET || !cx.members.assembled {
            return Rehoming::default();
        }
        // A rollback would end the doubt before the log had been compared with the store.
        if !cx.fence.is_checked() && cx.state(self.id).is_doubted {
            return Rehoming::default();
        }
        if !cx.upkeep.has_turn(self.id) {
            return Rehoming::default();
        }
        self.watched_at = cx.now;
        let metadata = cx.metadata(self.id);
        let is_all_saved = metadata.head == metadata.saved_step();
        let (mut moves, mut lost, mut cluster, mut has_hosts) = (Vec::new(), None, None, None);
        // Variables that had the same homes stay together.
        let (mut new_homes, mut work) = (BTreeMap::new(), 0);
        for (&id, entry) in metadata.catalog.iter() {
            let is_painless = is_all_saved || entry.is_pristine();
            let stays = |shard| entry.holders(shard).any(|task| !is_given_up(cx, task, is_painless));
            let kept: Vec<_> = entry.shards().map(|(shard, home)| stays(shard).then_some(home)).collect();
            let Some(shard) = kept.iter().position(Option::is_none) else { continue };
            let (variable, cluster) =
                (&entry.declaration.variable, cluster.get_or_insert_with(|| cx.cluster()));
            work += kept.len() + cluster.tasks.len();
            if !is_pinned(variable)
                && !*has_hosts.get_or_insert_with(|| await_parameter_tasks(cx, [variable]).is_ok())
            {
                continue;
            }
            let Some(homes) = rehome(entry, &kept, new_homes.get(&entry.homes), cluster) else { continue };
            new_homes.entry(&entry.homes).or_insert_with(|| homes.clone());
            moves.push((id, homes));
            if !entry.is_pristine() {
                let task = cx.task_name(entry.homes[shard]);
                lost = Some(format!("{task} has gone, and with it shard {shard} of '{}'", entry.name()));
            }
        }
        cx.upkeep.charge(work);
        Rehoming { homes: moves, loss: lost }
    }

    /// Records a variable's new homes, and has the shards that moved loaded there. No step that uses it is running, since one
    /// of its shards has been out of reach all this epoch. Returns false if a rollback has removed the variable meanwhile.
    pub fn move_variable(&mut self, cx: &mut Context, variable: VariableId, homes: Homes) -> bool {
        let Some(entry) = cx.metadata(self.id).catalog.get(&variable) else { return false };
        for (index, _) in entry.shards().filter(|&(index, home)| homes[index as usize] != home) {
            let shard = ShardId { variable, index };
            entry.holders(index).for_each(|task| self.states.forget(shard, task));
            self.states.request_load(shard, homes[index as usize]);
        }
        cx.edit(self.id, Edit::MoveVariable(variable, homes));
        true
    }
}

fn is_given_up(cx: &Context, task: TaskId, is_painless: bool) -> bool {
    let grace = cx.settings.shard_grace;
    let is_overdue = cx.absence(task) >= Some(grace);
    match cx.outage(task) {
        None => false,
        Some(Outage::Gone) => true,
        Some(Outage::Unseen) => cx.now >= LEAST_GRACE.min(grace) && (is_painless || is_overdue),
        Some(Outage::Since(_)) => is_overdue,
    }
}

/// Places the shards that have no home in `kept`, and charges the cluster's tasks for them.
fn rehome(
    entry: &Entry,
    kept: &[Option<TaskId>],
    beside: Option<&Homes>,
    cluster: &mut Cluster,
) -> Option<Homes> {
    if cluster.tasks.is_empty() {
        return None;
    }
    let homes = place_shards(&entry.declaration.variable, kept, beside.map(Vec::as_slice), cluster).ok()?;
    for (shard, home) in (0..).zip(&homes).filter(|(shard, _)| kept[*shard as usize].is_none()) {
        let position = cluster.tasks.binary_search_by_key(home, |task| task.id).ok()?;
        cluster.tasks[position].used_bytes += entry.declaration.shard_bytes(shard);
    }
    Some(homes)
}
