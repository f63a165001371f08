//! The requests that happen between two commits.

use std::collections::BTreeSet;

use stepwise_ledger::catalog::{Declaration, Entry};
use stepwise_ledger::change::{Edit, SessionEdit};
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::client::{Error, HISTORY_PAGE, Reply, Request, SessionId};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::keeps::{Keep, Provenance};
use stepwise_protocol::{Generation, StepNumber, VariableId};

use super::Workspace;
use crate::context::Context;
use crate::outbox::Caller;
use crate::plans::beginning_of;
use crate::sharing::budget::{USER_NAME_BYTES, record_bytes_of_users};
use crate::snapshots::places::{self, Placing};
use crate::snapshots::{Depth, MOST_LISTED_VARIABLES, Purpose, SaveRequest, describe_variables, keeps};
use crate::steps::Barrier;

/// The most users that a workspace may be shared with.
const USERS_SHARED_WITH: usize = 4096;
/// A step in an answer counts as a unit of work for each so many bytes of its key.
const BYTES_A_UNIT_OF_WORK: usize = 256;
/// What a step takes in an answer, beside its key.
const STEP_BYTES: usize = 48;

/// An answer, or none if it will be given later.
type Outcome = Result<Option<Reply>, Error>;

impl Workspace {
    /// A variable cannot be dropped from under a save, nor the workspace from under the answers to its steps.
    ///
    /// Rule: no save begins while a variable's drop is waiting, or saves that overlap would starve it. They do pass one that
    /// waits for a step or a rescue, and ordinary saves pass one that waits for a full save.
    pub(super) fn can_perform(&self, cx: &Context, request: &Request) -> bool {
        match request {
            // Its work follows its own size, and the master has paced it by that.
            Request::Peek(..) => true,
            _ if !cx.may_work(self.id) || only_looks(request) && !cx.may_look(self.id) => false,
            _ if self.gives_way_to_step(cx, request) => false,
            _ if self.awaits_rescue(request) => false,
            Request::DropVariable(_) | Request::Replace(..) => {
                !self.removed_by(cx, request).into_iter().any(|id| self.snapshots.is_saving(id))
            }
            Request::Save | Request::SaveKept { full: false, .. } if self.is_drop_due(cx, false) => false,
            Request::SaveFull | Request::SaveKept { full: true, .. } | Request::Reshard(_) => {
                !self.is_drop_due(cx, true)
            }
            Request::DropWorkspace => self.durability.is_all_told(cx),
            Request::RestoreOnto(_, counts) if self.shards.awaits_hosts_for_restore(cx, counts) => false,
            _ => self.checkpoint_to_check(cx, request).is_none_or(|it| self.snapshots.has_checked(it)),
        }
    }

    /// Whether the drop of a variable is waiting for nothing but saves, with or without full ones.
    pub(super) fn is_drop_due(&self, cx: &Context, with_full_saves: bool) -> bool {
        let awaits_full_save =
            |it: &Request| self.removed_by(cx, it).into_iter().any(|id| self.snapshots.is_saving_in_full(id));
        self.steps.is_barrier_waiting(|it| {
            matches!(it, Request::DropVariable(_) | Request::Replace(..))
                && !self.is_drop_behind_step(cx, it)
                && !self.awaits_rescue(it)
                && (with_full_saves || !awaits_full_save(it))
        })
    }

    /// Whether a barrier would make a shard set out again that is leaving a machine with notice.
    fn awaits_rescue(&self, request: &Request) -> bool {
        use Request::{Replace, Reshard, Restore, RestoreOnto};
        matches!(request, Reshard(_) | Restore(_) | RestoreOnto(..) | Replace(..))
            && self.shards.is_rescuing()
    }

    /// Whether a barrier waits for a running step that it would restart once more.
    pub(super) fn gives_way_to_step(&self, cx: &Context, request: &Request) -> bool {
        self.is_drop_behind_step(cx, request)
            || matches!(request, Request::Reshard(_)) && self.steps.must_delay_moves(Some(request), cx.now)
    }

    fn is_drop_behind_step(&self, cx: &Context, request: &Request) -> bool {
        self.removed_by(cx, request).into_iter().any(|id| self.steps.must_delay_drop(request, id, cx.now))
    }

    /// The variables that a request would remove.
    fn removed_by(&self, cx: &Context, request: &Request) -> Vec<VariableId> {
        let id_of = |name: &String| Some(cx.metadata(self.id).variable(name)?.0);
        match request {
            Request::DropVariable(name) => id_of(name).into_iter().collect(),
            Request::Replace(_, pairs) => pairs.iter().flat_map(|(a, b)| [a, b]).filter_map(id_of).collect(),
            _ => Vec::new(),
        }
    }

    /// Rule: a restore gives up the live shards only for a checkpoint whose every part has just been read back.
    /// Only one that the store has just been seen to hold is given a name, or returned for one that it has. A save looks at the base checkpoint by itself.
    /// Neither a restore nor a name is refused for damage that is only remembered.
    fn checkpoint_to_check<'a>(&self, cx: &Context, request: &'a Request) -> Option<(&'a str, Depth)> {
        match request {
            Request::Restore(checkpoint) | Request::RestoreOnto(checkpoint, _) => {
                Some((checkpoint, Depth::Whole))
            }
            Request::NameCheckpoint { checkpoint, .. } | Request::CheckCheckpoint(checkpoint) => {
                Some((checkpoint, Depth::KnownDamage))
            }
            Request::SaveKept { keep: Keep::Name(name), full: false } => {
                let metadata = cx.metadata(self.id);
                let named = metadata.find_checkpoint(name)?;
                (named.step == metadata.head && Some(named.serial) != metadata.base)
                    .then_some((name, Depth::KnownDamage))
            }
            _ => None,
        }
    }

    pub(super) fn advance_checkpoint_check(&mut self, cx: &mut Context) {
        let request = self.steps.due_barrier(|request| self.checkpoint_to_check(cx, request).is_some());
        let due = request.and_then(|request| self.checkpoint_to_check(cx, request));
        self.snapshots.advance_check(cx, due);
    }

    pub(super) fn perform(&mut self, cx: &mut Context, Barrier { session, caller, request }: Barrier) {
        cx.charge_work(self.id, work_of(cx.metadata(self.id), &request));
        if may_see_variables(&request) {
            self.plans.provisional_mut().keep_all(cx, self.id);
        }
        let outcome = self.outcome_of(cx, session, caller, request);
        if let Ok(Some(Reply::Losses(losses))) | Err(Error::StepsLost(losses)) = &outcome {
            cx.charge_work(
                self.id,
                losses.iter().map(|loss| 1 + loss.listed_bytes(STEP_BYTES).0 / BYTES_A_UNIT_OF_WORK).sum(),
            );
        }
        if let Some(reply) = outcome.transpose() {
            cx.out.reply(caller, reply);
        }
    }

    fn outcome_of(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        request: Request,
    ) -> Outcome {
        if request == Request::EndRun && matches!(self.steps.earlier_effect(cx, session, caller), Ok(Some(_)))
        {
            return Ok(Some(Reply::Done));
        }
        self.steps.check_run_of(cx, session)?;
        let state = cx.state(self.id);
        Ok(Some(match request {
            Request::History(after) => {
                let page = Reply::History(self.history_page(cx, after));
                return self.tell_history(cx, caller, page);
            }
            Request::Outline { after, head } => {
                let page = state.outline(after, head);
                let bytes: usize = page.series.iter().map(|it| STEP_BYTES + it.stem.len()).sum();
                cx.charge_work(self.id, bytes / BYTES_A_UNIT_OF_WORK + work_of_listing(&page.single));
                return self.tell_history(cx, caller, Reply::Outline(page));
            }
            Request::LossesSince(generation) => Reply::Losses(self.steps.losses_for(cx, session, generation)),
            Request::Losses => Reply::Losses(self.steps.losses_for(cx, session, Generation(0))),
            Request::Checkpoints => {
                self.durability.list_checkpoints(cx, caller);
                return Ok(None);
            }
            Request::Beginning => Reply::Beginning(beginning_of(&state.metadata)),
            Request::Variables => Reply::Variables(describe_variables(cx, self.id)),
            Request::Pin => {
                self.steps.check_losses(cx, session)?;
                self.snapshots.pin(cx, caller, &self.steps.pins_of_present(cx), None)?
            }
            Request::PinRows(wanted) => {
                self.steps.check_losses(cx, session)?;
                self.snapshots.pin(cx, caller, &self.steps.pins_of_present(cx), Some(wanted))?
            }
            Request::Peek(name, layout, rows) => {
                self.steps.check_losses(cx, session)?;
                let present = self.steps.pins_of_present(cx);
                return self.snapshots.peek(
                    cx,
                    self.budget(),
                    (session, caller),
                    present,
                    (&name, &layout),
                    rows,
                );
            }
            Request::Save => return self.save(cx, session, caller, false, None),
            Request::SaveFull => return self.save(cx, session, caller, true, None),
            Request::SaveKept { keep, full } => return self.save(cx, session, caller, full, Some(keep)),
            Request::NameCheckpoint { checkpoint, name, replace } => {
                let check = self.snapshots.take_check(&checkpoint).expect("a name waits for its check");
                if self.steps.already_did(cx, session, caller)?.is_none() {
                    check?;
                    keeps::name_checkpoint(cx, self.id, &mut self.durability, (&checkpoint, &name, replace))?;
                    cx.edit(self.id, Edit::Session(session, SessionEdit::Did(caller.call)));
                }
                let metadata = cx.metadata(self.id);
                let named = metadata
                    .summary_of(metadata.find_checkpoint(&name).ok_or_else(|| keeps::released(&name))?);
                self.durability.reply_when_published(cx, caller, Reply::Saved(named));
                return Ok(None);
            }
            Request::CheckCheckpoint(checkpoint) => {
                self.snapshots.take_check(&checkpoint).expect("it waits for its check")?;
                keeps::check_sound(cx.state(self.id), &checkpoint)?;
                Reply::Done
            }
            Request::ReleaseCheckpoint(checkpoint) => {
                if self.steps.already_did(cx, session, caller)?.is_none() {
                    keeps::release_checkpoint(cx, self.id, &mut self.durability, &checkpoint)?;
                    cx.edit(self.id, Edit::Session(session, SessionEdit::Did(caller.call)));
                }
                self.durability.reply_when_published(cx, caller, Reply::Done);
                return Ok(None);
            }
            Request::Scrub => {
                self.snapshots.request_scrub(caller, self.steps.user_of(session), cx.now);
                return Ok(None);
            }
            Request::Restore(checkpoint) => return self.restore(cx, session, caller, &checkpoint, &[]),
            Request::RestoreOnto(id, counts) => return self.restore(cx, session, caller, &id, &counts),
            Request::Reshard(counts) => return self.reshard(cx, session, caller, counts),
            Request::DropVariable(name) => return self.drop_variable(cx, session, caller, &name),
            Request::Replace(id, pairs) => return self.replace(cx, session, caller, &id, &pairs),
            Request::Share(users) => return self.share(cx, session, caller, users),
            Request::EndRun => {
                let run = self.steps.run_of(session).to_owned();
                if !cx.metadata(self.id).runs.contains_key(&run) {
                    cx.edit(self.id, Edit::BeginRun(run.clone()));
                }
                cx.edit(self.id, Edit::EndRun(run.clone()));
                self.steps.refuse_steps_of_ended_run(cx, &run);
                cx.edit(self.id, Edit::Session(session, SessionEdit::Did(caller.call)));
                self.durability.note_change();
                Reply::Done
            }
            Request::DropWorkspace => {
                self.steps.check_owner(cx, session)?;
                self.dropped_by = Some(caller);
                return Ok(None);
            }
            _ => unreachable!("no other request is queued as a barrier"),
        }))
    }

    /// Rule: the history lists no reader that a lost log would take out of it again.
    fn tell_history(&mut self, cx: &mut Context, caller: Caller, page: Reply) -> Outcome {
        if !cx.state(self.id).has_unpublished_reader() {
            return Ok(Some(page));
        }
        Probe::HistoryAwaitedManifest.hit();
        self.durability.reply_when_published(cx, caller, page);
        Ok(None)
    }

    fn history_page(&self, cx: &mut Context, after: StepNumber) -> Vec<(StepNumber, String)> {
        let steps = cx.state(self.id).steps(after).take(HISTORY_PAGE);
        let page: Vec<_> = steps.map(|(step, request)| (step, request.key.into())).collect();
        cx.charge_work(self.id, work_of_listing(&page));
        page
    }

    fn save(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        is_full: bool,
        keep: Option<Keep>,
    ) -> Outcome {
        let name = if let Some(Keep::Name(name)) = &keep { Some(name) } else { None };
        let check = name.filter(|_| !is_full).and_then(|name| self.snapshots.take_check(name));
        self.steps.check_not_stopped(session)?;
        self.steps.check_losses(cx, session)?;
        let checked =
            check.transpose()?.and(name).and_then(|name| cx.metadata(self.id).find_checkpoint(name));
        let found_whole = checked.map(|state| state.serial);
        match places::place(cx, self.id, (session, caller.call), (keep, is_full), found_whole)? {
            Placing::Answer(first) => {
                if is_full {
                    self.durability.renew_history(cx);
                }
                self.durability.reply_when_published(cx, caller, Reply::Saved(first));
            }
            Placing::Write(placed) => {
                self.steps.abandon_orphaned_loops(cx);
                let request =
                    SaveRequest { session, caller, user: self.steps.user_of(session), placed: Some(placed) };
                let present = self.steps.pins_of_present(cx);
                match is_full {
                    true => self.snapshots.save_in_full(cx, request, &present)?,
                    false => self.snapshots.save(cx, request, Purpose::Checkpoint, &present)?,
                }
            }
        }
        Ok(None)
    }

    /// Rule: a reshard that is sent again undoes no later one.
    fn reshard(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        counts: Vec<(String, u32)>,
    ) -> Outcome {
        let is_done = places::has_resharded(cx.state(self.id), session, caller.call);
        if !is_done {
            self.steps.check_losses(cx, session)?;
        }
        if !is_done && self.shards.check_reshard(cx, &counts)? {
            let request = SaveRequest { session, caller, user: self.steps.user_of(session), placed: None };
            let present = self.steps.pins_of_present(cx);
            self.snapshots.save(cx, request, Purpose::Reshard(counts), &present)?;
            return Ok(None);
        }
        self.durability.reply_when_published(cx, caller, Reply::Done);
        Ok(None)
    }

    fn restore(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        id: &str,
        counts: &[(String, u32)],
    ) -> Outcome {
        let check = self.snapshots.take_check(id).expect("a restore waits for its check");
        let generation = match self.steps.already_did(cx, session, caller)? {
            Some(generation) => generation,
            None => {
                let state = keeps::find(cx.metadata(self.id), id)?;
                if let Some(part) = cx.state(self.id).saving.damage_in(state) {
                    let why = format!(
                        "the checkpoint '{id}' cannot be restored, so nothing has changed: {}",
                        part.reason
                    );
                    return Err(Error::Checkpoint(why));
                }
                check?;
                let state = state.clone();
                self.budget().check_records(cx, 0)?;
                self.shards.check_room_for_restore(cx, &state)?;
                self.shards.divide_for_restore(cx, &state, counts)?;
                self.roll_back_on_request(cx, state.serial, format!("the checkpoint '{id}' was restored"));
                cx.edit(self.id, Edit::Session(session, SessionEdit::Did(caller.call)));
                cx.metadata(self.id).generation()
            }
        };
        let mut losses = self.steps.losses_for(cx, session, Generation(generation.0.saturating_sub(1)));
        losses.truncate(1);
        self.durability.reply_when_published(cx, caller, Reply::Losses(losses));
        Ok(None)
    }

    fn drop_variable(&mut self, cx: &mut Context, session: SessionId, caller: Caller, name: &str) -> Outcome {
        if self.steps.already_did(cx, session, caller)?.is_none() {
            let Some((variable, _)) = cx.metadata(self.id).variable(name) else {
                return Err(Error::Invalid(format!("there is no variable '{name}'")));
            };
            self.remove_variable(cx, variable, Edit::DropVariable);
            self.note_removal(cx, session, caller);
        }
        self.confirm_removal(cx, caller)
    }

    /// Each new variable is made again under the old one's name, from the first value that it has in the store.
    fn replace(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        checkpoint: &str,
        pairs: &[(String, String)],
    ) -> Outcome {
        if self.steps.already_did(cx, session, caller)?.is_none() {
            self.steps.check_losses(cx, session)?;
            for ([old, stand_in], declaration, like) in replacements(cx.metadata(self.id), checkpoint, pairs)?
            {
                self.remove_variable(cx, old, Edit::ReplaceVariable);
                self.remove_variable(cx, stand_in, Edit::DropVariable);
                self.plans.create_variable(cx, &mut self.shards, declaration, &like.homes, &like.standbys);
            }
            self.note_removal(cx, session, caller);
        }
        self.confirm_removal(cx, caller)
    }

    fn note_removal(&mut self, cx: &mut Context, session: SessionId, caller: Caller) {
        cx.edit(self.id, Edit::Session(session, SessionEdit::Did(caller.call)));
        self.plans.check_variables(cx);
        if self.steps.must_clear_aborted_slots(cx) {
            self.end_epoch_for_free(cx, "a variable was dropped");
        }
    }

    fn confirm_removal(&mut self, cx: &mut Context, caller: Caller) -> Outcome {
        // Rule: the store hears first of a drop, or recovery would bring the variable back without a word.
        let state = cx.state(self.id);
        if state.published_change_count < state.drop_change_count {
            self.durability.reply_when_published(cx, caller, Reply::Done);
            return Ok(None);
        }
        Ok(Some(Reply::Done))
    }

    /// Tasks let a dropped variable go when they enter the next epoch. That waits for a protected step that does not use it.
    fn remove_variable(&mut self, cx: &mut Context, variable: VariableId, edit: fn(VariableId) -> Edit) {
        let present = self.steps.pins_of_present(cx);
        self.snapshots.release_variable(cx, &mut self.durability, variable, &present);
        self.shards.forget_variable(cx, variable);
        cx.edit(self.id, edit(variable));
        self.durability.note_change();
        self.durability.note_garbage();
        self.steps.withdraw_users_of(variable, cx.now);
        self.steps.note_dropped_variable();
    }

    /// Rule: a step that is refused leaves no variable behind, unless another call may have seen that.
    pub(super) fn drop_unwanted_variables(&mut self, cx: &mut Context) {
        let (turned_away, pending) = (self.steps.turned_away(), self.steps.pending_work());
        let mut unwanted = self.plans.provisional_mut().take_unwanted(cx, self.id, turned_away, pending);
        unwanted.retain(|&variable| !self.snapshots.includes(variable));
        if !unwanted.is_empty() {
            Probe::RefusedStepsVariableDropped.hit();
            unwanted.into_iter().for_each(|variable| self.remove_variable(cx, variable, Edit::DropVariable));
            self.plans.check_variables(cx);
        }
    }

    /// The store hears first, so that recovery from it lets no one back in.
    fn share(&mut self, cx: &mut Context, session: SessionId, caller: Caller, users: Vec<String>) -> Outcome {
        self.steps.check_owner(cx, session)?;
        if self.steps.earlier_effect(cx, session, caller)?.is_none() {
            self.set_users(cx, users)?;
            cx.edit(self.id, Edit::Session(session, SessionEdit::Did(caller.call)));
        }
        self.durability.reply_when_published(cx, caller, Reply::Done);
        Ok(None)
    }

    fn set_users(&mut self, cx: &mut Context, users: Vec<String>) -> Result<(), Error> {
        if users.len() > USERS_SHARED_WITH || users.iter().any(|user| user.len() > USER_NAME_BYTES) {
            return Err(Error::Invalid("there are too many users, or a name is too long".into()));
        }
        let added = users.len().saturating_sub(cx.metadata(self.id).shared.len());
        if added > 0 {
            self.budget().check_records(cx, record_bytes_of_users(added))?;
        }
        let metadata = cx.metadata(self.id);
        let kept = BTreeSet::from_iter(users.iter().chain(&metadata.owner));
        let removed: BTreeSet<_> =
            metadata.shared.iter().filter(|user| !kept.contains(user)).cloned().collect();
        cx.edit(self.id, Edit::Share(users));
        if !removed.is_empty() {
            self.end_unshared_sessions(cx);
            self.withdraw_work(cx, |_, user| removed.contains(user));
            self.snapshots.withdraw_inherited_save(cx, &mut self.durability);
        }
        Ok(())
    }

    /// Rule: from the moment that a user's access ends, nothing that the user has asked for is run or answered.
    fn end_unshared_sessions(&mut self, cx: &mut Context) {
        let unshared = self.steps.unshared_sessions(cx);
        let has_slots = unshared.iter().any(|&(session, _)| self.steps.has_slots_of(session));
        for (session, connection) in unshared {
            self.close(cx, session, connection);
            self.unshared.push(connection);
        }
        if has_slots {
            self.end_epoch(cx, "a session lost its access");
        }
        self.plans.cancel_unwanted_planning(cx);
        let is_open = |session| self.steps.connection_of(session).is_some();
        self.plans.first_values_mut().suspend_orphaned_uploads(cx, is_open);
        // A trace needs no session, so it may be anybody's.
        if let Some(caller) = self.monitor.abandon_clients_trace() {
            cx.out
                .refuse(caller, Error::Unavailable("the workspace's users changed during the trace".into()));
        }
    }
}

/// For each pair of a [`Request::Replace`]: both variables, what to create in their place, and the second's entry.
fn replacements(
    metadata: &Metadata,
    checkpoint: &str,
    pairs: &[(String, String)],
) -> Result<Vec<([VariableId; 2], Declaration, Entry)>, Error> {
    let is_base = metadata.base().is_some_and(|base| base.id() == checkpoint);
    let copied = Provenance::Checkpoint { workspace: metadata.name.to_string(), id: checkpoint.into() };
    let mut named = BTreeSet::new();
    let mut find = |name: &String| {
        let found = metadata.variable(name).filter(|(id, _)| named.insert(*id));
        found.ok_or_else(|| Error::Invalid(format!("there is no variable '{name}', or it is named twice")))
    };
    let replacement = |(name, stand_in): &(String, String)| {
        let ((old_id, old), (new_id, new)) = (find(name)?, find(stand_in)?);
        // Rule: a variable gives way to a copy only if the copy lacks none of its steps.
        if !is_base
            || old.version != old.saved
            || new.version != new.loaded
            || new.declaration.provenance != copied
        {
            let why = format!(
                "'{name}' was written or saved by another session while it grew, so nothing has changed"
            );
            return Err(Error::Checkpoint(why));
        }
        let mut declaration = Declaration::clone(&new.declaration);
        (declaration.variable.name, declaration.variable.copies) = (name.clone(), old.copies.max(new.copies));
        declaration.provenance = match old.declaration.began_cold() {
            true => Provenance::Graph,
            false => old.declaration.provenance.clone(),
        };
        declaration.named_source.clone_from(&old.declaration.named_source);
        declaration.before_fork.clone_from(&old.declaration.before_fork);
        declaration.made_after = old.declaration.made_after;
        Ok(([old_id, new_id], declaration, new.clone()))
    };
    pairs.iter().map(replacement).collect()
}

/// About how many shards a barrier goes through.
fn work_of(metadata: &Metadata, request: &Request) -> usize {
    let shards_of = |(name, _): &(String, _)| metadata.variable(name).map_or(1, |(_, it)| it.homes.len());
    match request {
        Request::Peek(..) => 0,
        Request::PinRows(wanted) if wanted.len() <= MOST_LISTED_VARIABLES => {
            1 + wanted.iter().map(shards_of).sum::<usize>()
        }
        _ => 1 + metadata.catalog.values().map(|entry| entry.homes.len()).sum::<usize>(),
    }
}

/// Whether it is of the kinds that monitors and servers make all the time.
fn only_looks(request: &Request) -> bool {
    request.is_pin()
        || matches!(
            request,
            Request::Variables | Request::History(_) | Request::Outline { .. } | Request::Checkpoints
        )
}

fn may_see_variables(request: &Request) -> bool {
    !matches!(
        request,
        Request::History(_)
            | Request::Outline { .. }
            | Request::Losses
            | Request::LossesSince(_)
            | Request::Checkpoints
            | Request::DropVariable(_)
    )
}

fn work_of_listing(steps: &[(StepNumber, String)]) -> usize {
    steps.iter().map(|(_, key)| STEP_BYTES + key.len()).sum::<usize>() / BYTES_A_UNIT_OF_WORK
}
