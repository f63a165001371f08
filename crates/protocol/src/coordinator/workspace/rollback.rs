//! Goes back to a checkpoint when a shard is lost, and finds new homes for shards whose tasks are.

use std::time::Duration;

use stepwise_graph::TaskKind;
use stepwise_planner::{Cluster, Homes, TaskId, place_shards};

use super::Workspace;
use super::sessions::Job;
use super::witness::UNVOUCHED;
use crate::client::{Error, Open};
use crate::coordinator::context::Context;
use crate::coordinator::members::Outage;
use crate::coordinator::recovery::GENERATION_LEAP;
use crate::ledger::catalog::Entry;
use crate::ledger::change::{Edit, RollBack};
use crate::ledger::manifest::Serial;
use crate::{Generation, ShardId, VariableId};

const WATCH_EVERY: Duration = Duration::from_millis(250);
/// Machines come in waves. No task is given up, and no shard is placed, until the last wave is over.
const QUIET: Duration = Duration::from_secs(2);
/// The grace for a machine that has missed the start of the term, when going on without it loses nothing.
const PAINLESS_GRACE: Duration = Duration::from_secs(6);

impl Workspace {
    /// Rolls back because the last copy of a shard is gone.
    pub(super) fn lose_shard(&mut self, cx: &mut Context, reason: String) {
        if cx.state(self.id).doubted_since.is_some() {
            return self.roll_back_blindly(cx, UNVOUCHED);
        }
        // A step that killed the task is charged with it first.
        self.end_broken_epoch(cx);
        let book = cx.book(self.id);
        log_in!(warn, cx.state(self.id), to = book.saved_step().0, reason, "rolling back");
        self.roll_back(cx, book.base, (book.head != book.saved_step()).then_some(reason));
    }

    /// Starts a new generation from a checkpoint. Clients are told if there is a `reason`.
    pub(super) fn roll_back(&mut self, cx: &mut Context, checkpoint: Option<Serial>, reason: Option<String>) {
        let generation = cx.book(self.id).generation().next();
        self.begin_generation(cx, RollBack { checkpoint, generation, reason, exact: true });
    }

    /// Rolls back if a returning session knows more than the ledger does. It can only if the masters have come
    /// back on old disks, and its last steps are then gone.
    pub(super) fn compare_memory(&mut self, cx: &mut Context, open: &Open) -> Result<(), Error> {
        let state = cx.state(self.id);
        let book = &state.book;
        if open.seen <= book.committed && open.generation <= Some(book.generation()) {
            return Ok(());
        }
        if !cx.surveyed {
            return Err(Error::Unavailable(cx.store_trouble()));
        }
        // Its workspace may have been dropped, and this one made under the same name.
        if state.sessions.get(open.session).is_none() {
            let name = &book.name;
            return Err(Error::Invalid(format!(
                "'{name}' is not the workspace that ran this session's steps"
            )));
        }
        log_in!(error, cx.state(self.id), "a session is ahead of the masters' log");
        self.roll_back_blindly(cx, "the masters' log had lost its last records");
        Ok(())
    }

    /// Rolls back without knowing what is undone, and so past any step number or generation that was seen.
    pub(super) fn roll_back_blindly(&mut self, cx: &mut Context, reason: &str) {
        let book = cx.book(self.id);
        log_in!(warn, cx.state(self.id), to = book.saved_step().0, reason, "rolling back");
        let generation = Generation(book.generation().0 + GENERATION_LEAP);
        let rollback =
            RollBack { checkpoint: book.base, generation, reason: Some(reason.into()), exact: false };
        self.begin_generation(cx, rollback);
    }

    fn begin_generation(&mut self, cx: &mut Context, rollback: RollBack) {
        let is_loss = rollback.reason.is_some();
        self.abort(cx);
        cx.edit(self.id, Edit::RollBack(rollback));
        self.order.note_recorded(cx.out.position(), cx.state(self.id).ticket);
        self.shards.start_over();
        self.announce_epoch(cx);
        self.plans.check_variables(cx.book(self.id));
        self.publisher.note_urgent_change(cx.now);
        // Rule: a rollback voids the checkpoints under way.
        self.errands.clear(cx);
        self.close_streams(cx);
        self.void_saves(cx, is_loss);
        self.void_reads(cx, is_loss);
        if is_loss {
            self.keys.reindex(cx.state(self.id));
            self.refuse_queued_steps(cx);
        }
    }

    /// Gives up on tasks that have been away too long, if there is room for their shards elsewhere.
    pub(super) fn watch_homes(&mut self, cx: &mut Context) {
        if cx.now - self.shards.watched_at < WATCH_EVERY || cx.quiet() < QUIET || !cx.members.assembled {
            return;
        }
        // A new generation would hide from the survey that the store is ahead.
        if !cx.surveyed && cx.state(self.id).doubted_since.is_some() {
            return;
        }
        self.shards.watched_at = cx.now;
        let book = cx.book(self.id);
        let is_all_saved = book.head == book.saved_step();
        let (mut moves, mut lost, mut cluster) = (Vec::new(), None, None);
        for (&id, entry) in &book.catalog {
            let is_painless = is_all_saved || entry.is_pristine();
            let stays = |shard| entry.holders(shard).any(|task| !is_given_up(cx, task, is_painless));
            let kept: Vec<_> = entry.shards().map(|(shard, home)| stays(shard).then_some(home)).collect();
            let Some(shard) = kept.iter().position(Option::is_none) else { continue };
            let cluster = cluster.get_or_insert_with(|| cx.cluster());
            let beside = moves.iter().find(|(other, _)| book.catalog[other].homes == entry.homes);
            let Some(homes) = rehome(entry, &kept, beside.map(|(_, homes)| homes), cluster) else { continue };
            if entry.homes.iter().zip(&homes).any(|(&old, &new)| is_demotion(cx, old, new)) {
                continue;
            }
            moves.push((id, homes));
            if !entry.is_pristine() {
                let task = cx.task_name(entry.homes[shard]);
                lost = Some(format!("{task} has gone, and with it shard {shard} of '{}'", entry.name()));
            }
        }
        if let Some(reason) = lost {
            self.lose_shard(cx, reason);
        }
        moves.into_iter().for_each(|(variable, homes)| self.move_variable(cx, variable, homes));
    }

    /// No step that uses the variable is running: one of its shards has been out of reach all this epoch.
    fn move_variable(&mut self, cx: &mut Context, variable: VariableId, homes: Homes) {
        let Some(entry) = cx.book(self.id).catalog.get(&variable) else { return };
        for (index, _) in entry.shards().filter(|&(index, home)| homes[index as usize] != home) {
            let shard = ShardId { variable, index };
            entry.holders(index).for_each(|task| self.shards.forget(shard, task));
            self.shards.want(shard, homes[index as usize]);
        }
        cx.edit(self.id, Edit::MoveVariable(variable, homes));
        self.plans.check_variables(cx.book(self.id));
        // The next epoch tells the old home to let go, should it only have been frozen.
        self.order.broken = true;
    }

    /// Marks stay, since each looks for losses when its turn comes.
    fn refuse_queued_steps(&mut self, cx: &mut Context) {
        for id in self.turns.clone() {
            let Err(error) = self.check_losses(cx, id) else { continue };
            let session = self.sessions.get_mut(&id).expect("it has a turn");
            let (steps, marks) = session.queue.drain(..).partition(|item| matches!(item.job, Job::Step(_)));
            session.queue = marks;
            for item in steps {
                self.discharge(&item);
                cx.out.refuse(item.caller, error.clone());
            }
        }
        self.turns.retain(|id| !self.sessions[id].queue.is_empty());
    }
}

/// Whether a shard would land on a compute task only because no parameter task is up. It would stay there, and
/// every loss of that task would be a rollback, so it waits for a parameter task instead.
fn is_demotion(cx: &Context, old: TaskId, new: TaskId) -> bool {
    let kind = |task: TaskId| {
        let machine = cx.ledger.machines.get(task.machine.index())?;
        machine.tasks.get(usize::from(task.index)).map(|spec| spec.kind)
    };
    // The kind of a former cluster's task is not known, so the wait for a parameter task has to end.
    let wants_parameter =
        kind(old).map_or(cx.now < cx.settings.shard_grace, |kind| kind == TaskKind::Parameter);
    wants_parameter && kind(new) == Some(TaskKind::Compute)
}

fn is_given_up(cx: &Context, task: TaskId, is_painless: bool) -> bool {
    let grace = cx.settings.shard_grace;
    match cx.outage(task) {
        None => false,
        Some(Outage::Gone) => true,
        Some(Outage::Unseen) => cx.now >= if is_painless { PAINLESS_GRACE.min(grace) } else { grace },
        Some(Outage::Since(since)) => cx.now - since >= grace,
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
        let task = cluster.tasks.iter_mut().find(|task| task.id == *home)?;
        task.used_bytes += entry.declaration.shard_bytes(shard);
    }
    Some(homes)
}
