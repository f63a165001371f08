//! Writes checkpoints while training goes on: the parts, a check that the store has all that they build on, the log
//! record, the manifest, and then the answer.
//!
//! A save outlives a failing store and its leader. Its caller is told in time that the store is gone, but the shards
//! keep what they have written and go on when it is back.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use stepwise_ledger::catalog::SavedState;
use stepwise_ledger::change::Edit;
use stepwise_ledger::manifest::{Serial, data_of, history_of};
use stepwise_ledger::saving::{Cut, SavingEdit};
use stepwise_program::TaskId;
use stepwise_protocol::client::{Checkpoint, DamagedPart, Error, Reply, SaveProgress, SessionId};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{Ticket, VariableId, WorkspaceId};

use super::chore_batches::cancel_saves_on_tasks;
use super::keeps::{self, Keeping};
use super::repairs::keep_dropped_variables;
use super::save_orders::{self, Demand, Orders};
use super::save_queue::{Listing, Purpose, Save, Stage};
use super::store_watch::StoreWatch;
use super::{Snapshots, Voided};
use crate::context::Context;
use crate::durability::WorkspaceDurability;
use crate::io::StoreCall;
use crate::late_calls::is_small_folder;
use crate::outbox::Caller;
use crate::shards::Shards;
use crate::store_jobs::StoreJob;
use crate::wait::Wait;

/// Each waiting save holds a pin, which costs the shards memory.
const SAVES_WAITING: usize = 64;
/// A save that no one waits for is given up once the store has been away for this long, since it too holds a pin.
const LONGEST_OUTAGE: Duration = Duration::from_secs(15 * 60);
/// How often a save begins again because the store lacks something, before it fails.
const MOST_REPAIRS: u32 = 2;
/// How long each stage of a full save should take. Other saves wait for one stage at most.
const STAGE: Duration = Duration::from_secs(25);
/// How many times larger than the last a stage may be.
const MOST_GROWTH: f64 = 4.0;

/// Who asks for a save, and what its checkpoint is to be kept as.
pub struct SaveRequest<'a> {
    pub session: SessionId,
    pub caller: Caller,
    pub user: Option<&'a str>,
    pub keeping: Option<Keeping>,
}

/// A reshard whose save is in the store, and not yet in the ledger.
#[derive(Debug)]
pub struct WrittenReshard {
    pub written: Arc<SavedState>,
    /// How many shards each named variable is to have.
    pub counts: Vec<(String, u32)>,
}

/// What becomes of a save whose parts have been written and checked.
enum Conclusion {
    Saved(Checkpoint),
    /// It is a full save, and some rows are still to be rewritten.
    NeedsAnotherStage,
    Reshard(WrittenReshard),
}

impl Snapshots {
    /// The task of each shard that is being saved, and of each part that is being read for a scrub that a client has asked for.
    pub fn tasks_at_store(&self) -> impl Iterator<Item = TaskId> {
        self.chore_batches.saving_tasks().chain(self.scrubber.hurrying_tasks())
    }

    pub fn has_saves(&self) -> bool {
        !self.saves.queue.is_empty()
    }

    pub fn save(
        &mut self,
        cx: &mut Context,
        SaveRequest { session, caller, user, keeping }: SaveRequest,
        purpose: Purpose,
        present: &[Ticket],
    ) -> Result<(), Error> {
        cx.check_store_bytes(self.id, 0)?;
        if self.saves.queue.len() >= SAVES_WAITING {
            return Err(Error::Overloaded("too many saves are waiting".into()));
        }
        if self.saves.queue.is_empty() {
            self.saves.store = StoreWatch::new(cx.now);
        }
        let cut = Cut::of(cx.state(self.id), present.to_vec());
        let save = Save::new(Some((session, caller)), purpose, cut, cx.now).kept_as(keeping);
        self.saves.queue.push_back(Save { user: user.map(Into::into), ..save });
        Ok(())
    }

    /// Begins a full save, or joins the one that is unfinished.
    pub fn save_in_full(
        &mut self,
        cx: &mut Context,
        request: SaveRequest,
        present: &[Ticket],
    ) -> Result<(), Error> {
        let state = cx.state(self.id);
        let unfinished = state.saving.full_since();
        let since = unfinished.unwrap_or(state.metadata.serial);
        self.save(cx, request, Purpose::Full(since), present)?;
        if unfinished.is_none() {
            cx.edit(self.id, Edit::Saving(SavingEdit::Full(Some(since))));
        }
        let metadata = cx.metadata(self.id);
        let lacking = metadata.base().and_then(|base| save_orders::lacking_bytes(base, since));
        self.saves.lacking_bytes = lacking.unwrap_or(metadata.bytes());
        Ok(())
    }

    /// Takes the saves as far as they can go. It stops at one that is written and whose reshard must now go on.
    pub fn advance_saves(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        durability: &mut WorkspaceDurability,
        present: &[Ticket],
        is_connected: impl Fn(SessionId, Caller) -> bool,
    ) -> Option<WrittenReshard> {
        loop {
            self.saves.skip_orphans(&is_connected);
            self.saves.catch_up(cx.now);
            let outcome = match self.write_and_check(cx, shards, durability, present)? {
                Ok(written) => match self.conclude(cx, durability, &written) {
                    Conclusion::Saved(checkpoint) => Ok(Reply::Saved(checkpoint)),
                    Conclusion::Reshard(reshard) => return Some(reshard),
                    Conclusion::NeedsAnotherStage => {
                        let save = self.pop_first_save(cx, durability);
                        self.queue_next_stage(cx, save, present);
                        continue;
                    }
                },
                Err(Error::Invalid(why)) => Err(Error::Checkpoint(why)),
                Err(error) => Err(error),
            };
            self.finish_first_save(cx, durability, outcome);
        }
    }

    /// Answers whoever waits for the first save, and lets the next begin.
    pub fn finish_first_save(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        outcome: Result<Reply, Error>,
    ) {
        let save = self.pop_first_save(cx, durability);
        match (outcome, save.caller) {
            (Ok(reply), Some((_, caller))) => durability.reply_when_published(cx, caller, reply),
            (Ok(_), None) => durability.note_change(),
            (Err(error), caller) => {
                log_in!(warn, cx.state(self.id), %error, "a save failed");
                self.abandon_stage(cx, durability, save.stage);
                caller.into_iter().for_each(|(_, caller)| cx.out.refuse(caller, error.clone()));
            }
        }
    }

    /// Counts a wait against the first save, and gives the error to fail it with if it has waited long enough.
    pub fn charge_wait_to_first_save(&mut self, cx: &Context, wait: Wait) -> Option<Error> {
        self.saves.queue[0].patience.wait_or_fail(wait, cx)
    }

    /// Gives up on what has waited too long for the store.
    pub fn watch_store(&mut self, cx: &mut Context, durability: &mut WorkspaceDurability) {
        self.report_store_outage(cx, durability);
        self.forget_idle_full_save(cx);
    }

    fn pop_first_save(&mut self, cx: &Context, durability: &mut WorkspaceDurability) -> Save {
        durability.note_garbage();
        if self.saves.store.outage().is_none() {
            self.saves.store = StoreWatch::new(cx.now);
        }
        self.saves.queue.pop_front().expect("it was just run")
    }

    /// How far the saves have come, while there are any.
    pub fn save_progress(&self) -> Option<SaveProgress> {
        let first = self.saves.queue.front()?;
        let mut progress = match &first.stage {
            Stage::Waiting | Stage::Inherited(_) => SaveProgress::default(),
            Stage::Writing(_, chore_batch) => self.chore_batches.progress(*chore_batch),
            Stage::Checking(state, _) | Stage::Checked(state) => {
                SaveProgress { written_bytes: state.bytes, left_bytes: 0 }
            }
        };
        if let Some(full) = self.saves.queue.iter().find(|save| matches!(save.purpose, Purpose::Full(_))) {
            let in_stage = if std::ptr::eq(full, first) { progress.written_bytes } else { 0 };
            progress.written_bytes = full.earlier_bytes + in_stage;
            progress.left_bytes = progress.left_bytes.max(self.saves.lacking_bytes.saturating_sub(in_stage));
        }
        Some(progress)
    }

    /// Records the checkpoint that the first save has written, unless a reshard must come first.
    fn conclude(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        written: &SavedState,
    ) -> Conclusion {
        let save = &mut self.saves.queue[0];
        let mut written = SavedState { is_interim: save.caller.is_none(), ..written.clone() };
        match &save.purpose {
            Purpose::Checkpoint if save.caller.is_none() => {
                keep_dropped_variables(cx.state(self.id), &mut written)
            }
            Purpose::Checkpoint => {}
            Purpose::Reshard(counts) => {
                return Conclusion::Reshard(WrittenReshard {
                    written: Arc::new(written),
                    counts: counts.clone(),
                });
            }
            &Purpose::Full(since) => {
                let lacking =
                    save_orders::lacking_bytes(&written.stacked_on(cx.metadata(self.id).base()), since);
                save.earlier_bytes += written.bytes;
                if let Some(lacking) = lacking {
                    self.saves.lacking_bytes = lacking;
                    self.record_checkpoint(
                        cx,
                        durability,
                        Arc::new(SavedState { is_interim: true, ..written }),
                    );
                    return Conclusion::NeedsAnotherStage;
                }
                written.bytes = save.earlier_bytes;
                if cx.state(self.id).saving.full_since() == Some(since) {
                    cx.edit(self.id, Edit::Saving(SavingEdit::Full(None)));
                }
            }
        }
        let keeping = save.keeping.take().filter(|_| save.caller.is_some());
        let checkpoint = self.record_checkpoint_as(cx, durability, Arc::new(written), keeping);
        Conclusion::Saved(checkpoint)
    }

    /// Takes the first save as far as it can go. In the end it gives the checkpoint, with only its own layers.
    fn write_and_check(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        durability: &mut WorkspaceDurability,
        present: &[Ticket],
    ) -> Option<Result<Arc<SavedState>, Error>> {
        loop {
            let save = self.saves.queue.front_mut()?;
            if let Err(error) = cx.check_store_has_not_gone_back() {
                return Some(Err(error));
            }
            let next = match &mut save.stage {
                Stage::Waiting => self.begin_writing(cx, None),
                &mut Stage::Inherited(serial) => self.begin_writing(cx, Some(serial)),
                // A shard that has let go of rows and then lost its work cannot begin again, and nor can a copy that is younger
                // than the cut. The next try spends nothing, so that faults which keep coming cannot keep it from ending.
                &mut Stage::Writing(_, chore_batch)
                    if self.chore_batches.has_found_spent(chore_batch)
                        || self.chore_batches.has_lost_version(chore_batch)
                            && save.cut.head != cx.metadata(self.id).head =>
                {
                    log_in!(info, cx.state(self.id), "an interrupted save begins again, from the present");
                    save.spends_its_cut = false;
                    self.move_saves_to_the_present(cx, durability, present)
                }
                &mut Stage::Writing(serial, chore_batch) => {
                    self.chore_batches.pass_news_of_store(chore_batch, &mut self.saves.store, cx.now);
                    match self.chore_batches.run(cx, shards, chore_batch)? {
                        Ok(shard_chores) => {
                            let cut = &self.saves.queue[0].cut;
                            let written =
                                save_orders::checkpoint(cx.metadata(self.id), serial, cut, shard_chores);
                            Stage::Checking(Arc::new(written), Listing::Due)
                        }
                        Err(error) => return Some(Err(error)),
                    }
                }
                Stage::Checking(written, listing @ Listing::Due) if self.saves.store.may_retry(cx.now) => {
                    save.history = durability.record_paths(cx);
                    save.audit = cx.audit.request();
                    let metadata = cx.metadata(self.id);
                    let layers = written.variables.values().flat_map(|saved| saved.layers.iter());
                    let is_small = is_small_folder(metadata, layers.map(|it| it.parts.len()).sum());
                    // No later save can stand in for one that is named or that ends a loop, so that looks for everything.
                    let trusts =
                        save.keeping.is_none() && metadata.part_count() > cx.settings.most_listed_parts;
                    let call = if Probe::OlderPartsTrusted.hit_if(trusts) {
                        // Sweeps look for the older parts. Nothing else looks for the history and the indexes, without which
                        // no checkpoint at all could be recovered.
                        let own = save_orders::folder_of(metadata, written.serial);
                        save.listed = vec![own, history_of(&metadata.folder)];
                        StoreCall::Job(StoreJob::List(save.listed.clone()))
                    } else {
                        save.listed = vec![data_of(&metadata.folder)];
                        StoreCall::List(data_of(&metadata.folder))
                    };
                    *listing = Listing::Asked(cx.read_store(Some(self.id), call, is_small));
                    return None;
                }
                Stage::Checking(_, Listing::Due | Listing::Asked(_)) => return None,
                Stage::Checking(..) if !cx.has_passed_audit(save.audit) => {
                    if let Some(why) = cx.audit.failure() {
                        self.saves.store.note_failure(why.into(), cx.now);
                    }
                    return None;
                }
                Stage::Checking(written, Listing::Heard(paths)) => {
                    let (written, paths) = (written.clone(), std::mem::take(paths));
                    // A reshard gives up the old shards on the strength of its save, so it takes no second chance.
                    let is_last_try =
                        save.repairs == MOST_REPAIRS || matches!(save.purpose, Purpose::Reshard(_));
                    match self.find_flaw(cx, durability, &written, &paths) {
                        None => match self.check_checkpoint(cx, durability, &written) {
                            Ok(()) => Stage::Checked(written),
                            Err(error) => return Some(Err(error)),
                        },
                        Some(flaw) if is_last_try => {
                            return Some(Err(Error::Checkpoint(flaw)));
                        }
                        Some(flaw) => {
                            log_in!(
                                warn,
                                cx.state(self.id),
                                flaw,
                                "a save begins again, to do without a part"
                            );
                            Probe::SaveFoundFlaw.hit();
                            self.saves.queue[0].repairs += 1;
                            self.move_saves_to_the_present(cx, durability, present)
                        }
                    }
                }
                Stage::Checked(written) => return Some(Ok(written.clone())),
            };
            self.saves.queue[0].stage = next;
        }
    }

    /// Checks that what the first save has written may be recorded.
    fn check_checkpoint(
        &self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        written: &SavedState,
    ) -> Result<(), Error> {
        if let Save { keeping: Some(keeping), caller: Some(_), .. } = &self.saves.queue[0] {
            keeping.check(cx, self.id, written)?;
        }
        check_size(cx, self.id, durability, written)
    }

    fn begin_writing(&mut self, cx: &mut Context, inherited: Option<Serial>) -> Stage {
        let save = &mut self.saves.queue[0];
        save.began_at = cx.now;
        let serial = inherited.unwrap_or_else(|| {
            cx.edit(self.id, Edit::Serial);
            cx.metadata(self.id).serial
        });
        let demand = match save.purpose {
            Purpose::Checkpoint => Demand::Nothing,
            Purpose::Reshard(_) => Demand::Everything,
            Purpose::Full(since) => Demand::Full {
                since,
                task_bytes: self.saves.stage_bytes.unwrap_or(cx.settings.first_stage_bytes),
            },
        };
        if inherited.is_none() && !matches!(save.purpose, Purpose::Reshard(_)) {
            cx.edit(self.id, Edit::Saving(SavingEdit::Begun(serial, Arc::new(save.cut.clone()))));
        }
        let state = cx.state(self.id);
        let orders = Orders {
            metadata: &state.metadata,
            damaged: state.saving.damaged(),
            serial,
            demand,
            settings: &cx.settings,
            is_on_one_host: cx.is_on_one_host(),
        };
        let shard_chores = orders.shard_chores(&save.cut);
        Stage::Writing(serial, self.chore_batches.start(cx, self.id, shard_chores, save.patience))
    }

    /// Says why a checkpoint could not be restored from a store that holds these `paths`, and notes any part that the
    /// next try must do without.
    ///
    /// Rule: a save is acknowledged only if the store has all that it builds on.
    fn find_flaw(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        written: &SavedState,
        paths: &[String],
    ) -> Option<String> {
        let present: FxHashSet<_> = paths.iter().map(String::as_str).collect();
        let history = std::mem::take(&mut self.saves.queue[0].history);
        let listed = &self.saves.queue[0].listed;
        let is_missing = |path: &str| listed.iter().any(|it| path.starts_with(it)) && !present.contains(path);
        for path in history.iter().filter(|path| is_missing(path)) {
            durability.rewrite_history(cx, path);
        }
        let state = cx.state(self.id);
        let own_folder = save_orders::folder_of(&state.metadata, written.serial);
        let may_find_older = !listed.contains(&own_folder) || !state.saving.damaged().is_empty();
        let whole = written.stacked_on(state.metadata.base().filter(|_| may_find_older));
        let (mut flaw, mut missing) = (None, Vec::new());
        for (id, part) in whole.needed_parts() {
            if let Some(damaged) = state.saving.damaged().get(&part.path) {
                flaw = Some(damaged.reason.clone());
            } else if is_missing(&part.path) {
                let reason = format!(
                    "the part {} is not in the checkpoint store. Every machine must see the same store",
                    cx.ledger.file_of(&part.path)
                );
                flaw = Some(reason.clone());
                if part.path.starts_with(&own_folder) {
                    continue;
                }
                let (path, rows) = (part.path.clone(), part.span.clone());
                missing.push(DamagedPart {
                    path,
                    variable: whole.variables[&id].declaration.variable.name.clone(),
                    rows,
                    reason,
                });
            }
        }
        if !missing.is_empty() {
            cx.edit(self.id, Edit::Saving(SavingEdit::Damaged(missing)));
        }
        flaw
    }

    /// The first save starts again, and takes those behind it along to keep them in order.
    fn move_saves_to_the_present(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        present: &[Ticket],
    ) -> Stage {
        let stage = std::mem::replace(&mut self.saves.queue[0].stage, Stage::Waiting);
        self.abandon_stage(cx, durability, stage);
        let cut = Cut::of(cx.state(self.id), present.to_vec());
        self.saves.queue.iter_mut().for_each(|save| save.cut = cut.clone());
        Stage::Waiting
    }

    /// A full save goes to the back of the queue between its stages, so that other saves have their turns. But a stage
    /// that was far shorter than it should be has not used its turn, and the next follows at once.
    fn queue_next_stage(&mut self, cx: &Context, save: Save, present: &[Ticket]) {
        Probe::FullSaveStaged.hit();
        let speedup = STAGE.as_secs_f64() / (cx.now - save.began_at).as_secs_f64();
        let bytes = self.saves.stage_bytes.unwrap_or(cx.settings.first_stage_bytes);
        // A stage also writes the rows that changed. If those alone take its whole time, it must still get further.
        let bytes = (bytes as f64 * speedup.clamp(0.5, MOST_GROWTH)) as u64;
        self.saves.stage_bytes = Some(bytes.max(cx.settings.first_stage_bytes));
        // Cuts must not go back in time along the queue.
        let (position, cut) = match self.saves.queue.front() {
            Some(waiting) if speedup > MOST_GROWTH => (0, waiting.cut.clone()),
            _ => (self.saves.queue.len(), Cut::of(cx.state(self.id), present.to_vec())),
        };
        let next = Save::new(save.caller, save.purpose, cut, cx.now).kept_as(save.keeping);
        self.saves
            .queue
            .insert(position, Save { user: save.user, earlier_bytes: save.earlier_bytes, ..next });
    }

    /// Has the shards drop their work. Whatever they wrote goes with the next sweep.
    fn abandon_stage(&mut self, cx: &mut Context, durability: &mut WorkspaceDurability, stage: Stage) {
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
            if !is_loss && save.cut.renew(cx.state(self.id), present.to_vec()) {
                self.saves.queue.push_back(Save { stage: Stage::Waiting, ..save });
            } else {
                let error = Error::Checkpoint("the workspace rolled back during the save".into());
                voided.push(Voided { session, caller, error });
            }
        }
        voided
    }

    /// `written` has only its own layers.
    pub fn record_checkpoint(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        written: Arc<SavedState>,
    ) {
        self.record_checkpoint_as(cx, durability, written, None);
    }

    fn record_checkpoint_as(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        written: Arc<SavedState>,
        keeping: Option<Keeping>,
    ) -> Checkpoint {
        // Saving nothing new must not push older checkpoints out.
        let same = cx.metadata(self.id).base().filter(|base| {
            (base.step, base.is_interim && !written.is_interim) == (written.step, false)
                && base.variables.keys().eq(written.variables.keys())
                && written.variables.values().all(|saved| saved.layers.is_empty())
        });
        let summary = cx.metadata(self.id).summary_of(same.unwrap_or(&written));
        self.saved_at = Some(cx.now);
        self.scrubber.note_checkpoint(cx.now);
        log_in!(
            info,
            cx.state(self.id),
            checkpoint = summary.id,
            bytes = summary.bytes,
            "wrote a checkpoint"
        );
        if same.is_some() {
            cx.edit(self.id, Edit::Saving(SavingEdit::Abandoned));
        } else {
            let handover = keeps::handover(cx, self.id, &written);
            let state = Arc::new(cx.metadata(self.id).without_first_values(&written));
            // A checkpoint that is about to be named pushes no other out.
            let keep =
                cx.settings.checkpoints_kept + usize::from(keeping.as_ref().is_some_and(Keeping::is_exact));
            cx.edit(self.id, Edit::Saved { state, keep });
            handover.into_iter().for_each(|edit| keeps::edit_keeps(cx, self.id, durability, edit));
            durability.note_change();
        }
        keeping.map_or(summary, |keeping| keeping.record(cx, self.id, durability))
    }
}

/// Rule: a save is acknowledged only if its manifest could be read back, and taken into a new log.
fn check_size(
    cx: &mut Context,
    id: WorkspaceId,
    durability: &mut WorkspaceDurability,
    written: &SavedState,
) -> Result<(), Error> {
    let (keep, most_bytes) = (cx.settings.checkpoints_kept, cx.settings.manifest_bytes);
    let Some(bytes) = cx.metadata(id).excess_after(written, keep, most_bytes) else { return Ok(()) };
    if keeps::make_room(cx, id, durability, |metadata| {
        metadata.excess_after(written, keep, most_bytes).is_none()
    }) {
        return Ok(());
    }
    Err(Error::Checkpoint(format!(
        "the workspace would be too large to recover: the list of its checkpoints' variables and parts would take {bytes} bytes, and \
         may take {most_bytes}. Have the masters keep fewer checkpoints (--checkpoints-kept), or drop some variables"
    )))
}
