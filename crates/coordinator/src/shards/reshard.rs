//! Changes how many shards a variable has.
//!
//! Parts are named by their rows, so a save loads onto any number of shards. A reshard saves, has tasks load the new
//! shards from that save beside the old ones, and only then records both the checkpoint and the change. Until that
//! record the log knows nothing of it, so whatever goes wrong leaves the old shards as they were.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stepwise_graph::Variable;
use stepwise_ledger::catalog::{Division, SavedState};
use stepwise_ledger::change::Edit;
use stepwise_planner::Task;
use stepwise_program::TaskId;
use stepwise_protocol::client::Error;
use stepwise_protocol::control::{Chore, ChoreError, Recipe};
use stepwise_protocol::{ChoreId, Epoch, ShardId, StreamId, VariableId, Version};

use super::Shards;
use super::divisions::{OldShards, changes, divide};
use super::states::LOADS_A_TASK;
use crate::cluster::members::Outage;
use crate::context::Context;
use crate::context::hosts::await_parameter_tasks;
use crate::wait::Wait;

/// The new shards of a reshard, before they take the old ones' place. Tasks keep them for one epoch.
#[derive(Debug)]
pub(super) struct Successors {
    epoch: Epoch,
    divisions: Vec<Division>,
    /// Those that have not begun, and those that have not ended.
    queue: BTreeMap<TaskId, VecDeque<Load>>,
    loads: BTreeMap<ChoreId, Load>,
    /// Their entries in [`Context::incoming`].
    reservations: Vec<StreamId>,
    failure: Option<ChoreError>,
}

#[derive(Debug)]
struct Load {
    task: TaskId,
    shard: (ShardId, Version),
    recipe: Recipe,
    bytes: u64,
    thousandths: u16,
}

/// How far a reshard has come, once its save is written.
#[derive(Debug)]
pub enum ReshardStage {
    /// The new shards have holders. [`Shards::load_successors`] must follow, in a new epoch.
    Placed(Vec<Division>),
    /// Every copy of every new shard holds its variable's present value.
    Loaded,
}

impl Successors {
    pub fn awaits(&self, chore: ChoreId) -> bool {
        self.loads.contains_key(&chore)
    }

    pub fn loading_tasks(&self) -> impl Iterator<Item = TaskId> {
        self.loads.values().map(|load| load.task)
    }

    pub fn load_progressed(&mut self, chore: ChoreId, thousandths: u16) {
        self.loads.entry(chore).and_modify(|load| load.thousandths = thousandths.min(999));
    }

    pub fn load_ended(&mut self, chore: ChoreId, failure: Option<ChoreError>) {
        self.loads.remove(&chore);
        self.failure = self.failure.take().or(failure);
    }

    pub fn loading_bytes(&self) -> u64 {
        let left = |load: &Load| load.bytes.saturating_mul(u64::from(1000 - load.thousandths)).div_ceil(1000);
        self.unfinished().map(left).sum()
    }

    fn unfinished(&self) -> impl Iterator<Item = &Load> {
        self.loads.values().chain(self.queue.values().flatten())
    }

    /// Only steps write later tickets in this epoch, and no rollback began it, so the version names nothing else.
    /// It keeps the old ticket, by which saves and reads have pinned the value.
    fn version(&self, old: Version) -> Version {
        Version { epoch: self.epoch, ..old }
    }
}

impl Shards {
    /// Checks a request to reshard, so that what cannot fit is refused before anything is written. Says whether it would
    /// change anything.
    pub fn check_reshard(&self, cx: &Context, counts: &[(String, u32)]) -> Result<bool, Error> {
        let changed = changes(cx.metadata(self.id), counts)?;
        match self.lay_out_shards(cx, &changed, OldShards::Kept) {
            Err(Wait::Hopeless(error)) => Err(error),
            _ => Ok(!changed.is_empty()),
        }
    }

    /// Whether a restore onto these counts should wait for machines that are probably about to come.
    pub fn awaits_hosts_for_restore(&self, cx: &Context, counts: &[(String, u32)]) -> bool {
        let has_just_gone = |task: &Task| match cx.outage(task.id) {
            Some(Outage::Since(since)) => cx.now - since < cx.settings.patience,
            _ => false,
        };
        let lacks_hosts = |changed: Vec<_>| {
            matches!(self.lay_out_shards(cx, &changed, OldShards::Dropped), Err(Wait::Trouble(..)))
        };
        !cx.members.assembled
            || cx.whole_cluster().tasks.iter().any(has_just_gone)
                && changes(cx.metadata(self.id), counts).is_ok_and(lacks_hosts)
    }

    /// Changes the counts at once. The rollback to `checkpoint` must come next: it gives up the old shards anyway.
    pub fn divide_for_restore(
        &mut self,
        cx: &mut Context,
        checkpoint: &SavedState,
        counts: &[(String, u32)],
    ) -> Result<(), Error> {
        let asked: BTreeSet<_> = counts.iter().map(|(name, _)| name).collect();
        for (_, saved) in cx.metadata(self.id).dropped_since(checkpoint) {
            let name = &saved.declaration.variable.name;
            if asked.contains(name) {
                let why =
                    format!("'{name}' has been dropped since that checkpoint; restore first, then reshard");
                return Err(Error::Invalid(why));
            }
        }
        let changed = changes(cx.metadata(self.id), counts)?;
        let divisions = self.lay_out_shards(cx, &changed, OldShards::Dropped).map_err(|wait| match wait {
            Wait::Hopeless(error) => error,
            Wait::Trouble(_, why) | Wait::Slow(_, why) => Error::Unavailable(why),
            Wait::Busy => Error::Unavailable("the machines have yet to find the leader".into()),
        });
        for division in divisions? {
            cx.edit(self.id, Edit::Reshard(division, Version::default()));
        }
        Ok(())
    }

    /// Stops waiting for the new shards. Their tasks let them go when the epoch ends. Says whether there were any.
    pub fn dismiss_successors(&mut self, cx: &mut Context) -> bool {
        self.take_successors(cx).is_some()
    }

    fn take_successors(&mut self, cx: &mut Context) -> Option<Successors> {
        let successors = self.successors.take()?;
        successors.loads.keys().for_each(|chore| _ = cx.chores.remove(chore));
        successors.reservations.iter().for_each(|id| _ = cx.incoming.remove(id));
        Some(successors)
    }

    /// Whether a machine that has new shards of this epoch has been given notice.
    pub fn has_successors_on_notice(&self, cx: &Context) -> bool {
        let successors = self.successors.iter().filter(|it| it.epoch == cx.state(self.id).epoch);
        let mut homes = successors.flat_map(|it| &it.divisions).flat_map(|it| &it.homes);
        homes.any(|home| cx.members.notice(home.machine).is_some())
    }

    /// Goes on with the reshard that a save was `written` for.
    ///
    /// Rule: the old shards are given up only when the new ones have loaded.
    pub fn advance_reshard(
        &mut self,
        cx: &mut Context,
        written: &SavedState,
        counts: &[(String, u32)],
    ) -> Result<ReshardStage, Wait> {
        let state = cx.state(self.id);
        let changed = changes(&state.metadata, counts).map_err(Wait::Hopeless)?;
        for (id, variable) in &changed {
            if written
                .variables
                .get(id)
                .is_none_or(|saved| saved.version != state.metadata.catalog[id].version)
            {
                let why = format!("a step wrote '{}' while it was being resharded", variable.name);
                return Err(Wait::Hopeless(Error::Checkpoint(why)));
            }
        }
        if self.is_rescuing() {
            return Err(Wait::Busy);
        }
        let Some(successors) = &self.successors else {
            return self.lay_out_shards(cx, &changed, OldShards::Kept).map(ReshardStage::Placed);
        };
        if successors.epoch != state.epoch {
            self.dismiss_successors(cx);
            Err(Wait::Trouble(cx.now, "the reshard was interrupted by one failure after another".into()))
        } else if let Some(error) = &successors.failure {
            let why = format!("the new shards could not be loaded, so the old ones stay: {error}");
            Err(Wait::Hopeless(Error::Checkpoint(why)))
        } else if let Some(load) = successors.unfinished().find(|load| cx.outage(load.task).is_some()) {
            Err(Wait::Trouble(cx.now, format!("{} cannot be reached", cx.task_name(load.task))))
        } else if successors.unfinished().next().is_none() {
            Ok(ReshardStage::Loaded)
        } else {
            self.load_more_successors(cx);
            Err(Wait::Busy)
        }
    }

    /// Rule: room is blamed only if it would be lacking with every machine back. One that has been given notice is as good as gone.
    fn lay_out_shards(
        &self,
        cx: &Context,
        changed: &[(VariableId, Variable)],
        old_shards: OldShards,
    ) -> Result<Vec<Division>, Wait> {
        if changed.is_empty() {
            return Ok(Vec::new());
        }
        if !cx.members.assembled {
            return Err(Wait::Busy);
        }
        if let Err(wait @ Wait::Trouble(..)) = await_parameter_tasks(cx, changed.iter().map(|it| &it.1)) {
            return Err(wait);
        }
        let divide = |old_shards, cluster| divide(cx, self.id, changed, old_shards, cluster);
        let is_away = |task: TaskId| cx.outage(task).is_some() || cx.members.notice(task.machine).is_some();
        let why = match divide(old_shards, cx.staying_cluster()) {
            Err(Error::Placement(why)) => why,
            Err(Error::Unavailable(why)) => return Err(Wait::Trouble(cx.now, why)),
            outcome => return outcome.map_err(Wait::Hopeless),
        };
        let if_healed = divide(old_shards, cx.whole_cluster()).into_iter().flatten().flat_map(|it| it.homes);
        if let Some(away) = if_healed.into_iter().find(|&task| is_away(task)) {
            let away = cx.task_name(away);
            let why = format!("the new shards need {away}, which cannot be reached or is leaving");
            return Err(Wait::Trouble(cx.now, why));
        }
        Err(Wait::Hopeless(Error::Placement(match divide(OldShards::Dropped, cx.staying_cluster()) {
            Ok(_) => changed[0].1.blame(
                "there is no room for its new shards beside the old ones. Add tasks, or give up the old ones \
                 first with `session.restore(session.save(), shards=...)`",
            ),
            Err(_) => why,
        })))
    }

    /// Has tasks begin to load the new shards beside the old ones.
    pub fn load_successors(&mut self, cx: &mut Context, written: &SavedState, divisions: Vec<Division>) {
        let written = written.stacked_on(cx.metadata(self.id).base());
        let (epoch, (queue, loads, reservations, failure)) = (cx.state(self.id).epoch, Default::default());
        let mut successors =
            Successors { epoch, divisions: divisions.clone(), queue, loads, reservations, failure };
        for division in &divisions {
            let (variable, mut entry) =
                (division.variable, cx.metadata(self.id).catalog[&division.variable].clone());
            entry.divide(division);
            for (index, task) in entry.holdings() {
                let recipe = entry.declaration.recipe(written.variables.get(&variable), index);
                let shard = (ShardId { variable, index }, successors.version(entry.version));
                let bytes = entry.declaration.shard_bytes(index);
                let id = StreamId(cx.leadership.seed.wrapping_add(cx.fresh_id()));
                successors.queue.entry(task).or_default().push_back(Load {
                    task,
                    shard,
                    recipe,
                    bytes,
                    thousandths: 0,
                });
                successors.reservations.push(id);
                cx.incoming.insert(id, (task, bytes));
            }
        }
        self.successors = Some(successors);
        self.load_more_successors(cx);
    }

    fn load_more_successors(&mut self, cx: &mut Context) {
        let Some(mut successors) = self.successors.take() else { return };
        let mut loading = BTreeMap::<TaskId, usize>::new();
        successors.loads.values().for_each(|load| *loading.entry(load.task).or_default() += 1);
        for (&task, queue) in &mut successors.queue {
            if loading.len() >= cx.settings.chores_at_once && !loading.contains_key(&task) {
                continue;
            }
            let room = LOADS_A_TASK.saturating_sub(*loading.entry(task).or_default());
            for load in queue.drain(..room.min(queue.len())) {
                let chore =
                    self.give_chore(cx, task, load.shard, |_| Chore::LoadSuccessor(load.recipe.clone()));
                successors.loads.insert(chore, load);
            }
        }
        successors.queue.retain(|_, queue| !queue.is_empty());
        self.successors = Some(successors);
    }

    /// The next epoch names the new shards and not the old. One whose task has lost it meanwhile is loaded again.
    /// Gives each variable that has changed, with the old and the new version of its value.
    pub fn promote_successors(&mut self, cx: &mut Context) -> Vec<(VariableId, Version, Version)> {
        let successors = self.take_successors(cx).expect("they have loaded");
        let mut changed = Vec::new();
        self.close_streams(cx);
        for division in &successors.divisions {
            let (variable, entry) = (division.variable, &cx.metadata(self.id).catalog[&division.variable]);
            let (old, new) = (entry.version, successors.version(entry.version));
            entry.holdings().for_each(|(index, task)| self.states.forget(ShardId { variable, index }, task));
            cx.edit(self.id, Edit::Reshard(division.clone(), new));
            changed.push((variable, old, new));
        }
        changed
    }
}
