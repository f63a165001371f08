//! Gives saves up, or starts them again: when the store is away, a variable is dropped, a user is shut out or the workspace rolls back.

use std::time::Duration;

use stepwise_ledger::change::Edit;
use stepwise_ledger::saving::{Cut, SavingEdit};
use stepwise_protocol::client::Error;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{Ticket, VariableId};

use super::chore_batches::cancel_saves_on_tasks;
use super::save_queue::{Purpose, Save, Stage};
use super::{Snapshots, Voided, places};
use crate::context::Context;
use crate::durability::WorkspaceDurability;

/// A save that no one waits for is given up once the store has been away for this long, since it too holds a pin.
const LONGEST_OUTAGE: Duration = Duration::from_secs(15 * 60);

impl Snapshots {
    /// Gives up on what has waited too long for the store.
    pub fn watch_store(&mut self, cx: &mut Context, durability: &mut WorkspaceDurability) {
        self.report_store_outage(cx, durability);
        self.forget_idle_full_save(cx);
    }

    /// The first save starts again from a later cut, and takes those behind it along to keep them in order. That is the cut of the
    /// next named save, which can have no other, or else the present.
    pub(super) fn move_saves_on(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        present: &[Ticket],
    ) -> Stage {
        let stage = std::mem::replace(&mut self.saves.queue[0].stage, Stage::Waiting);
        self.abandon_stage(cx, durability, stage);
        let queue = &mut self.saves.queue;
        let (end, cut) = match queue.iter().position(|it| it.is_exact() && it.cut.head != queue[0].cut.head) {
            Some(at) => (at, queue[at].cut.clone()),
            None => (queue.len(), Cut::of(cx.metadata(self.id), present.to_vec())),
        };
        queue.range_mut(..end).for_each(|save| save.cut = cut.clone());
        Stage::Waiting
    }

    /// Has the shards drop their work. Whatever they wrote goes with the next sweep.
    pub(super) fn abandon_stage(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        stage: Stage,
    ) {
        if let Stage::Writing(_, chore_batch) = stage {
            self.chore_batches.cancel(cx, chore_batch);
        }
        if !matches!(stage, Stage::Waiting) {
            cancel_saves_on_tasks(cx, self.id);
            cx.edit(self.id, Edit::Saving(SavingEdit::Abandoned));
            durability.note_garbage();
            durability.note_change();
        }
    }

    /// Answers the callers that a failing store has kept waiting for long enough. The save under way goes on.
    fn report_store_outage(&mut self, cx: &mut Context, durability: &mut WorkspaceDurability) {
        let Some((since, why)) = self.saves.store.outage().filter(|_| !self.saves.queue.is_empty()) else {
            return;
        };
        let (now, patience) = (cx.now, cx.settings.patience);
        let why = format!("the checkpoint store failed: {why}");
        let is_overdue = |save: &Save| (now - since).min(save.patience.waited(now)) >= patience;
        for save in self.saves.queue.iter_mut().filter(|save| is_overdue(save)) {
            save.placed = None;
            if let Some((_, caller)) = save.caller.take() {
                Probe::SaveOutlivedCaller.hit();
                let is_dropped = matches!(save.purpose, Purpose::Reshard(_));
                let error = if is_dropped { Error::Checkpoint } else { Error::SaveUnfinished };
                cx.out.refuse(caller, error(why.clone()));
            }
        }
        if let Some(first) =
            self.saves.queue.front().filter(|it| !matches!(it.stage, Stage::Waiting | Stage::Checked(_)))
        {
            places::record_owner(cx, self.id, first.placed.as_ref());
        }
        // The newest save has the steps of all those before it. A full save waits for its next stage too, but only one need do so.
        let is_unawaited = |save: &&Save| !save.is_awaited() && !matches!(save.purpose, Purpose::Reshard(_));
        let (mut later, mut has_full) = (self.saves.queue.iter().filter(is_unawaited).count(), false);
        self.drop_saves(cx, durability, |save| {
            if !is_unawaited(&save) {
                return !save.is_awaited();
            }
            later -= 1;
            let is_first_full = save.is_full() && !std::mem::replace(&mut has_full, true);
            let goes_on = later == 0 || is_first_full || !matches!(save.stage, Stage::Waiting);
            !goes_on || now - since >= LONGEST_OUTAGE
        });
    }

    /// Lets a variable be dropped, once no client waits for a save of it.
    ///
    /// Rule: no checkpoint lacks a variable that there was at its step. So the saves that have it move on to the drop.
    pub fn release_variable(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        variable: VariableId,
        present: &[Ticket],
    ) {
        let Some(at) = self.saves.queue.iter().position(|save| save.cut.versions.contains_key(&variable))
        else {
            return;
        };
        let stage = std::mem::replace(&mut self.saves.queue[at].stage, Stage::Waiting);
        self.abandon_stage(cx, durability, stage);
        let mut cut = Cut::of(cx.metadata(self.id), present.to_vec());
        cut.versions.remove(&variable);
        self.saves.queue.range_mut(at..).for_each(|save| save.cut = cut.clone());
    }

    /// Gives up the saves and scrubs of each user who `is_out`.
    pub fn withdraw_requests(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        is_out: impl Fn(&Context, &str) -> bool,
    ) {
        self.scrubber.forget_callers(|user| is_out(cx, user));
        let is_withdrawn =
            |cx: &Context, save: &Save| save.user.as_ref().is_some_and(|user| is_out(cx, user));
        while let Some(at) = self.saves.queue.iter().position(|save| is_withdrawn(cx, save)) {
            let save = self.saves.queue.remove(at).expect("it was just found");
            self.abandon_stage(cx, durability, save.stage);
        }
    }

    /// Gives up the save that an earlier leader began, which may be anybody's. Whoever still wants it asks again.
    pub fn withdraw_inherited_save(&mut self, cx: &mut Context, durability: &mut WorkspaceDurability) {
        self.drop_saves(cx, durability, |save| save.is_inherited);
    }

    fn drop_saves(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        mut is_chosen: impl FnMut(&Save) -> bool,
    ) {
        for save in std::mem::take(&mut self.saves.queue) {
            if is_chosen(&save) {
                self.abandon_stage(cx, durability, save.stage);
            } else {
                self.saves.queue.push_back(save);
            }
        }
    }

    /// Rule: a full save joins only one that is unfinished. One that has failed leaves nothing to take up, since later damage may lie under it.
    fn forget_idle_full_save(&mut self, cx: &mut Context) {
        let may_be_sent_again = self.saves.full_left_at.is_some_and(|at| cx.now - at < LONGEST_OUTAGE);
        if cx.state(self.id).saving.full_since().is_some()
            && !may_be_sent_again
            && !self.saves.queue.iter().any(Save::is_full)
        {
            cx.edit(self.id, Edit::Saving(SavingEdit::Full(None)));
        }
    }

    /// Follows a rollback. A save of the very state that it brought back starts again.
    pub(super) fn void_saves(&mut self, cx: &mut Context, is_loss: bool, present: &[Ticket]) -> Vec<Voided> {
        let mut voided = Vec::new();
        if !self.saves.queue.is_empty() {
            cancel_saves_on_tasks(cx, self.id);
        }
        for mut save in std::mem::take(&mut self.saves.queue) {
            let Some((session, caller)) = save.caller else { continue };
            if !is_loss && save.cut.renew(cx.metadata(self.id), present.to_vec()) {
                self.saves.queue.push_back(Save { stage: Stage::Waiting, ..save });
            } else {
                voided.push(Voided { session, caller, error: places::rolled_back() });
            }
        }
        voided
    }
}
