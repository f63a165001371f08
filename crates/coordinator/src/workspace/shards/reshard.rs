//! Changes how many shards a variable has.
//!
//! Parts are named by their rows, so a save loads onto any number of shards. A reshard saves, has tasks load the new
//! shards from that save beside the old ones, and only then records both the checkpoint and the change. Until that
//! record the log knows nothing of it, so whatever goes wrong leaves the old shards as they were.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stepwise_graph::Variable;
use stepwise_ledger::catalog::{Division, SavedState};
use stepwise_ledger::change::Edit;
use stepwise_program::TaskId;
use stepwise_protocol::client::{Error, Reply, SessionId};
use stepwise_protocol::control::{Chore, ChoreError, Recipe};
use stepwise_protocol::{ChoreId, Epoch, ShardId, StreamId, VariableId, Version};

use super::divisions::{OldShards, changes, divide};
use crate::context::Context;
use crate::outbox::Caller;
use crate::wait::Wait;
use crate::workspace::Workspace;
use crate::workspace::plans::await_parameter_tasks;
use crate::workspace::snapshots::Purpose;

/// The new shards of a reshard, before they take the old ones' place. Tasks keep them for one epoch.
#[derive(Debug)]
pub struct Successors {
    epoch: Epoch,
    divisions: Vec<Division>,
    /// Those that have not begun, and those that have not ended.
    queue: BTreeMap<TaskId, Vec<Load>>,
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

impl Successors {
    pub fn awaits(&self, chore: ChoreId) -> bool {
        self.loads.contains_key(&chore)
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

impl Workspace {
    /// Repeating it changes nothing, so it need not be remembered.
    pub fn reshard(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        counts: Vec<(String, u32)>,
    ) -> Result<(), Error> {
        self.check_losses(cx, session)?;
        let changed = changes(cx.metadata(self.id), &counts)?;
        if changed.is_empty() {
            self.durability.reply_when_published(cx, caller, Reply::Done);
            return Ok(());
        }
        // What cannot fit is refused before anything is written.
        self.lay_out_shards(cx, &changed, OldShards::Kept)?;
        self.save(cx, session, caller, Purpose::Reshard(counts))
    }

    /// Changes the counts at once. The rollback to `checkpoint` must come next: it gives up the old shards anyway.
    pub fn divide_for_restore(
        &mut self,
        cx: &mut Context,
        checkpoint: &SavedState,
        counts: &[(String, u32)],
    ) -> Result<(), Error> {
        for (id, saved) in &checkpoint.variables {
            let name = &saved.declaration.variable.name;
            if counts.iter().any(|(asked, _)| asked == name) && !cx.metadata(self.id).catalog.contains_key(id)
            {
                let why =
                    format!("'{name}' has been dropped since that checkpoint; restore first, then reshard");
                return Err(Error::Invalid(why));
            }
        }
        let changed = changes(cx.metadata(self.id), counts)?;
        for division in self.lay_out_shards(cx, &changed, OldShards::Dropped)? {
            cx.edit(self.id, Edit::Reshard(division, Version::default()));
        }
        Ok(())
    }

    /// Goes on with the reshard that the first save was `written` for. Gives its outcome once it has one.
    pub fn advance_reshard(
        &mut self,
        cx: &mut Context,
        written: Arc<SavedState>,
        counts: &[(String, u32)],
    ) -> Option<Result<(), Error>> {
        self.end_broken_epoch(cx);
        let Err(wait) = self.load_successors(cx, &written, counts) else {
            self.record_checkpoint(cx, written);
            self.promote_successors(cx);
            return Some(Ok(()));
        };
        self.note_wait(cx, &wait);
        let error = self.saves.patience().bear(wait, cx)?;
        if self.dismiss_successors(cx).is_some() {
            self.end_epoch(cx);
        }
        Some(Err(error))
    }

    /// Stops waiting for the new shards. Their tasks let them go when the epoch ends.
    pub fn dismiss_successors(&mut self, cx: &mut Context) -> Option<Successors> {
        let successors = self.successors.take()?;
        successors.loads.keys().for_each(|chore| _ = cx.chores.remove(chore));
        successors.reservations.iter().for_each(|id| _ = cx.incoming.remove(id));
        Some(successors)
    }

    /// Succeeds once every copy of every new shard holds its variable's present value.
    ///
    /// Rule: the old shards are given up only when the new ones have loaded.
    fn load_successors(
        &mut self,
        cx: &mut Context,
        written: &SavedState,
        counts: &[(String, u32)],
    ) -> Result<(), Wait> {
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
        let Some(successors) = &self.successors else {
            let divisions = self.lay_out_shards(cx, &changed, OldShards::Kept).map_err(Wait::Hopeless)?;
            self.begin_loading(cx, written, divisions);
            return if changed.is_empty() { Ok(()) } else { Err(Wait::Busy) };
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
            Ok(())
        } else {
            self.load_more_successors(cx);
            Err(Wait::Busy)
        }
    }

    fn lay_out_shards(
        &self,
        cx: &Context,
        changed: &[(VariableId, Variable)],
        old_shards: OldShards,
    ) -> Result<Vec<Division>, Error> {
        if changed.is_empty() {
            return Ok(Vec::new());
        }
        if let Err(Wait::Trouble(_, why)) =
            await_parameter_tasks(cx, changed.iter().map(|(_, variable)| variable))
        {
            return Err(Error::Unavailable(why));
        }
        divide(cx, self.id, changed, old_shards).map_err(|error| match error {
            Error::Placement(_) if divide(cx, self.id, changed, OldShards::Dropped).is_ok() => {
                Error::Placement(changed[0].1.blame(
                    "there is no room for its new shards beside the old ones. Add tasks, or give up the old ones \
                     first with `session.restore(session.save(), shards=...)`",
                ))
            }
            error => error,
        })
    }

    fn begin_loading(&mut self, cx: &mut Context, written: &SavedState, divisions: Vec<Division>) {
        self.end_epoch(cx);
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
                successors.queue.entry(task).or_default().push(Load {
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
        let loading: BTreeSet<_> = successors.loads.values().map(|load| load.task).collect();
        let room = cx.settings.chores_at_once.saturating_sub(loading.len());
        for load in
            std::iter::from_fn(|| successors.queue.pop_first()).take(room).flat_map(|(_, loads)| loads)
        {
            let chore =
                self.give_chore(cx, load.task, load.shard, |_| Chore::LoadSuccessor(load.recipe.clone()));
            successors.loads.insert(chore, load);
        }
        self.successors = Some(successors);
    }

    /// The next epoch names the new shards and not the old. One whose task has lost it meanwhile is loaded again.
    fn promote_successors(&mut self, cx: &mut Context) {
        let successors = self.dismiss_successors(cx).expect("they have loaded");
        self.close_streams(cx);
        for division in &successors.divisions {
            let (variable, entry) = (division.variable, &cx.metadata(self.id).catalog[&division.variable]);
            let (old, new) = (entry.version, successors.version(entry.version));
            entry.holdings().for_each(|(index, task)| self.shards.forget(ShardId { variable, index }, task));
            cx.edit(self.id, Edit::Reshard(division.clone(), new));
            self.redirect_reads(cx, variable, old, new);
            // Those behind this one are of the same value, since nothing has written it.
            self.saves.follow(variable, old, new);
        }
        self.plans.check_variables(cx.metadata(self.id));
        self.end_epoch(cx);
    }
}
