//! Gives saves up, or starts them again: when the store is away, a variable is dropped, a user is shut out or the workspace rolls back.

use std::time::Duration;

use stepwise_ledger::change::Edit;
use stepwise_ledger::saving::{Cut, SavingEdit};
use stepwise_protocol::client::Error;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{Ticket, VariableId};

use super::chore_batches::cancel_saves_on_tasks;
use super::save_queue::{Purpose, Save, Stage};
use super::{Snapshots, Voided};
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

    /// The first save starts again, and takes those behind it along to keep them in order.
    pub(super) fn move_saves_to_the_present(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        present: &[Ticket],
    ) -> Stage {
        let stage = std::mem::replace(&mut self.saves.queue[0].stage, Stage::Waiting);
        self.abandon_stage(cx, durability, stage);
        let cut = Cut::of(cx.metadata(self.id), present.to_vec());
        self.saves.queue.iter_mut().for_each(|save| save.cut = cut.clone());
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
            if let Some((_, caller)) = save.caller.take() {
                Probe::SaveOutlivedCaller.hit();
                let is_dropped = matches!(save.purpose, Purpose::Reshard(_));
                let error = if is_dropped { Error::Checkpoint } else { Error::SaveUnfinished };
                cx.out.refuse(caller, error(why.clone()));
            }
        }
        // A full save waits for its next stage, but only one need do so.
        let mut has_full = false;
        self.drop_unawaited_saves(cx, durability, |save| match (&save.purpose, &save.stage) {
            (Purpose::Reshard(_), _) | (Purpose::Checkpoint, Stage::Waiting) => true,
            (Purpose::Full(_), _) if std::mem::replace(&mut has_full, true) => true,
            _ => now - since >= LONGEST_OUTAGE,
        });
    }

    /// Lets a variable be dropped, once no client waits for a save of it.
    pub fn release_variable(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        variable: VariableId,
        present: &[Ticket],
    ) {
        if let Some(first) = self.saves.queue.front()
            && !matches!(first.stage, Stage::Waiting)
            && first.cut.versions.contains_key(&variable)
        {
            self.move_saves_to_the_present(cx, durability, present);
        }
        self.saves.queue.iter_mut().for_each(|save| _ = save.cut.versions.remove(&variable));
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
        self.drop_unawaited_saves(cx, durability, |save| save.is_inherited);
    }

    fn drop_unawaited_saves(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        mut is_chosen: impl FnMut(&Save) -> bool,
    ) {
        for save in std::mem::take(&mut self.saves.queue) {
            if save.caller.is_none() && is_chosen(&save) {
                self.abandon_stage(cx, durability, save.stage);
            } else {
                self.saves.queue.push_back(save);
            }
        }
    }

    /// A full save that has failed or lost its leader can be taken up again, but not for ever.
    fn forget_idle_full_save(&mut self, cx: &mut Context) {
        if self.saves.queue.iter().any(|save| matches!(save.purpose, Purpose::Full(_))) {
            self.saves.full_seen_at = cx.now;
        } else if cx.state(self.id).saving.full_since().is_some()
            && cx.now - self.saves.full_seen_at >= LONGEST_OUTAGE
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
                let error = Error::Checkpoint("the workspace rolled back during the save".into());
                voided.push(Voided { session, caller, error });
            }
        }
        voided
    }
}
