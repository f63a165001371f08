//! Writes checkpoints while training goes on: the parts, a check that the store has all that they build on, the log
//! record, the manifest, and then the answer.
//!
//! A save outlives a failing store and its leader. Its caller is told in time that the store is gone, but the shards
//! keep what they have written and go on when it is back.

use std::sync::Arc;
use std::time::Duration;

use stepwise_ledger::catalog::SavedState;
use stepwise_ledger::change::{Edit, SessionEdit};
use stepwise_ledger::manifest::Serial;
use stepwise_ledger::saving::{Cut, SavingEdit};
use stepwise_ledger::workspace::Metadata;
use stepwise_program::TaskId;
use stepwise_protocol::client::{Checkpoint, Error, Reply, SaveProgress, SessionId};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{StepNumber, Ticket};

use super::places::{self, PlacedSave};
use super::repairs::keep_dropped_variables;
use super::save_orders::{self, Demand, Orders};
use super::save_queue::{Listing, Purpose, Save, SharedCheck, Stage};
use super::store_watch::StoreWatch;
use super::{Snapshots, keeps, repairs, save_checks};
use crate::context::Context;
use crate::durability::WorkspaceDurability;
use crate::outbox::Caller;
use crate::shards::Shards;
use crate::wait::Wait;

/// Each waiting save holds a pin, which costs the shards memory. As many may wait for a manifest, each with its checkpoint.
const SAVES_WAITING: usize = 64;
/// How often a save begins again because the store lacks something, before it fails.
const MOST_REPAIRS: u32 = 2;
/// How long each stage of a full save should take. Other saves wait for one stage at most.
const STAGE: Duration = Duration::from_secs(25);
/// How many times larger than the last a stage may be.
const MOST_GROWTH: f64 = 4.0;

/// Who asks for a save, and for what.
pub struct SaveRequest<'a> {
    pub session: SessionId,
    pub caller: Caller,
    pub user: Option<&'a str>,
    pub placed: Option<PlacedSave>,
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

    /// The last step of the save that is under way.
    pub fn next_step_to_save(&self) -> Option<StepNumber> {
        self.saves.queue.front().map(|save| save.cut.head)
    }

    pub fn save(
        &mut self,
        cx: &mut Context,
        SaveRequest { session, caller, user, placed }: SaveRequest,
        purpose: Purpose,
        present: &[Ticket],
    ) -> Result<(), Error> {
        cx.check_store_bytes(self.id, 0)?;
        if self.saves.queue.len().max(keeps::unanswered_checkpoints(cx, self.id)) >= SAVES_WAITING {
            return Err(Error::Overloaded("too many saves are waiting".into()));
        }
        if self.saves.queue.is_empty() {
            self.saves.store = StoreWatch::new(cx.now);
        }
        let cut = Cut::of(cx.metadata(self.id), present.to_vec());
        match &placed {
            Some(placed) => placed.record(cx, self.id, None),
            None => cx.edit(self.id, Edit::Session(session, SessionEdit::Passed(caller.call))),
        }
        let save = Save::new(Some((session, caller)), purpose, cut, cx.now).placed_as(placed);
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
        self.saves.full_left_at = None;
        if unfinished.is_none() {
            cx.edit(self.id, Edit::Saving(SavingEdit::Full(Some(since))));
        }
        let metadata = cx.metadata(self.id);
        let lacking = metadata.base().and_then(|base| save_orders::lacking_bytes(base, since));
        self.saves.lacking_bytes = lacking.unwrap_or(metadata.bytes());
        Ok(())
    }

    /// Takes the saves as far as they can go. It stops at one that is written and whose reshard must now go on. None is recorded that
    /// has the step `unheard`.
    pub fn advance_saves(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        durability: &mut WorkspaceDurability,
        (present, unheard): (&[Ticket], Option<StepNumber>),
        is_connected: impl Fn(SessionId, Caller) -> bool,
    ) -> Option<WrittenReshard> {
        loop {
            self.saves.skip_orphans(&is_connected);
            self.saves.catch_up(cx.metadata(self.id), cx.now);
            let outcome = match self.write_and_check(cx, shards, durability, (present, unheard))? {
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
            (Ok(reply), Some((session, caller))) => {
                if matches!(save.purpose, Purpose::Reshard(_)) {
                    places::record_reshard(cx, self.id, session, caller.call);
                }
                durability.reply_when_published(cx, caller, reply);
            }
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
        self.saves.queue[0].patience.wait_or_fail(wait, cx.now, &cx.settings)
    }

    fn pop_first_save(&mut self, cx: &Context, durability: &mut WorkspaceDurability) -> Save {
        durability.note_garbage();
        if self.saves.store.outage().is_none() {
            self.saves.store = StoreWatch::new(cx.now);
        }
        let save = self.saves.queue.pop_front().expect("it was just run");
        self.saves.last_took = cx.now - save.began_at;
        save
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
        let mut written = SavedState { is_interim: !save.is_awaited(), ..written.clone() };
        match &save.purpose {
            Purpose::Checkpoint if !save.is_awaited() => {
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
        let placed = save.placed.take();
        let checkpoint = self.record_checkpoint_as(cx, durability, Arc::new(written), placed);
        Conclusion::Saved(checkpoint)
    }

    /// Takes the first save as far as it can go. In the end it gives the checkpoint, with only its own layers.
    fn write_and_check(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        durability: &mut WorkspaceDurability,
        (present, unheard): (&[Ticket], Option<StepNumber>),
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
                    log_in!(info, cx.state(self.id), "an interrupted save begins again, from a later step");
                    save.spends_its_cut = false;
                    self.move_saves_on(cx, durability, present)
                }
                &mut Stage::Writing(serial, chore_batch) => {
                    self.chore_batches.pass_news_of_store(chore_batch, &mut self.saves.store, cx.now);
                    match self.chore_batches.run(cx, shards, chore_batch)? {
                        Ok(shard_chores) => {
                            let cut = &self.saves.queue[0].cut;
                            let written =
                                save_orders::checkpoint(cx.metadata(self.id), serial, cut, shard_chores);
                            let same = same_base(cx.metadata(self.id), &written);
                            let shared = same.map(|base| SharedCheck::Passed(base.serial));
                            let Save { purpose, shared_check, .. } = &self.saves.queue[0];
                            let is_shared =
                                matches!(purpose, Purpose::Checkpoint) && shared == Some(*shared_check);
                            let listing = match Probe::SaveSharedCheck.hit_if(is_shared) {
                                true => Listing::Shared,
                                false => Listing::Due,
                            };
                            Stage::Checking(Arc::new(written), listing)
                        }
                        Err(error) => return Some(Err(error)),
                    }
                }
                Stage::Checking(written, listing @ Listing::Due) if self.saves.store.may_retry(cx.now) => {
                    save.audit = cx.audit.request();
                    *listing = Listing::Asked(save_checks::look_for_needs(cx, self.id, durability, written));
                    self.saves.note_check_asked();
                    return None;
                }
                Stage::Checking(_, Listing::Due | Listing::Asked(..)) => return None,
                Stage::Checking(..) if !cx.has_passed_audit(save.audit) => {
                    if let Some(why) = cx.audit.failure() {
                        self.saves.store.note_failure(why.into(), cx.now);
                    }
                    return None;
                }
                Stage::Checking(written, _) if unheard.is_some_and(|step| step <= written.step) => {
                    Probe::SaveAwaitedHearing.hit();
                    return None;
                }
                Stage::Checking(written, listing) => {
                    let written = written.clone();
                    let heard = if let Listing::Heard(comparison) = listing {
                        Some(comparison.clone())
                    } else {
                        None
                    };
                    // A reshard gives up the old shards on the strength of its save, so it takes no second chance.
                    let is_last_try =
                        save.repairs == MOST_REPAIRS || matches!(save.purpose, Purpose::Reshard(_));
                    match save_checks::find_flaw(
                        cx,
                        self.id,
                        durability,
                        &written,
                        &heard.clone().unwrap_or_default(),
                    ) {
                        None => match self.check_checkpoint(cx, durability, &written) {
                            Ok(()) if heard.is_some() => {
                                let whole = same_base(cx.metadata(self.id), &written).unwrap_or(&written);
                                self.saves.note_check_passed(whole.serial);
                                Stage::Checked(written)
                            }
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
                            self.move_saves_on(cx, durability, present)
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
        if let Some(placed) = &self.saves.queue[0].placed {
            placed.check(cx, self.id, written)?;
        }
        save_checks::check_size(cx, self.id, durability, written)
    }

    fn begin_writing(&mut self, cx: &mut Context, inherited: Option<Serial>) -> Stage {
        let period = self.saves.last_began_at.replace(cx.now).map(|then| cx.now - then);
        let save = &mut self.saves.queue[0];
        save.began_at = cx.now;
        save.placed.iter().for_each(|placed| placed.narrow(&mut save.cut));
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
            places::record_owner(cx, self.id, save.placed.as_ref());
        }
        let state = cx.state(self.id);
        let orders = Orders {
            metadata: &state.metadata,
            damaged: state.saving.damaged(),
            serial,
            demand,
            settings: &cx.settings,
            is_on_one_host: cx.is_on_one_host(),
            period,
        };
        let shard_chores = orders.shard_chores(&save.cut);
        Stage::Writing(serial, self.chore_batches.start(cx, self.id, shard_chores, save.patience))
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
            _ => (self.saves.queue.len(), Cut::of(cx.metadata(self.id), present.to_vec())),
        };
        let next = Save::new(save.caller, save.purpose, cut, cx.now).placed_as(save.placed);
        self.saves.queue.insert(
            position,
            Save {
                user: save.user,
                is_inherited: save.is_inherited,
                earlier_bytes: save.earlier_bytes,
                ..next
            },
        );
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
        placed: Option<PlacedSave>,
    ) -> Checkpoint {
        let written = repairs::record_repair_apart(cx, self.id, durability, written);
        // Saving nothing new must not push older checkpoints out. But a client is given the base only if that will stay as long as a new
        // checkpoint would, and after a restore it may be the oldest.
        let (metadata, name) = (cx.metadata(self.id), placed.as_ref().and_then(PlacedSave::name));
        let same = same_base(metadata, &written).filter(|base| {
            let is_newest = metadata.checkpoints.last().is_some_and(|last| last.serial == base.serial);
            let has_name = metadata.keeps.names_of(base.serial).any(|it| Some(it.as_str()) == name);
            written.is_interim || has_name || is_newest && !base.is_interim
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
            let (metadata, mut handover) = (cx.metadata(self.id), Vec::new());
            let mut state = metadata.without_first_values(&written);
            if let Some(damaged) = keeps::repaired_by(cx, self.id, &written) {
                handover = metadata.keeps.handover(damaged.serial, written.serial);
                state.inherited_digest = repairs::inherited_digest(cx, self.id, damaged, &written);
            }
            // Rule: a save that nobody is told of retires nothing that anybody was. Nor does one that is about to be named push any out.
            let keep = match name {
                Some(_) => keeps::newest_kept(cx, self.id, 0) + 1,
                None if state.is_interim => usize::MAX,
                // Nor does one that only renews a restored checkpoint, unless a program does nothing else.
                None if same_base(metadata, &written).is_some() => {
                    keeps::newest_kept(cx, self.id, 1) + cx.settings.checkpoints_kept
                }
                None => keeps::newest_kept(cx, self.id, 1),
            };
            cx.edit(self.id, Edit::Saved { state: Arc::new(state), keep });
            for edit in handover {
                cx.edit(self.id, Edit::Keep { edit, newest: keep });
                durability.note_garbage();
            }
            durability.note_change();
        }
        placed.map_or(summary, |placed| placed.conclude(cx, self.id, durability))
    }
}

/// The base checkpoint, if a save has added nothing to it. `written` has only its own layers.
fn same_base<'a>(metadata: &'a Metadata, written: &SavedState) -> Option<&'a SavedState> {
    metadata.base().map(|base| &**base).filter(|base| {
        base.step == written.step
            && written.variables.values().all(|saved| saved.layers.is_empty())
            && base.declares_the_same(written)
    })
}
