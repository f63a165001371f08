//! The workspace as it was between two commits, while steps go on.
//!
//! `reads` and `saves` pin such a cut, and run as `chore_batches` to its shards. `scrub` reads checkpoints back, and `repairs`
//! are the saves that nobody has asked for. `places` holds a save to the moment at which it was asked for. `keeps` decides which checkpoints stay, and a `checkpoint_check` comes before one is restored or refused.
//!
//! Whatever takes a new cut is given the `present`: the pins that keep every variable's last committed version.

mod checkpoint_check;
mod chore_batches;
pub mod keeps;
pub mod places;
mod read_back;
mod reads;
mod repairs;
mod save_checks;
mod save_orders;
mod save_queue;
mod save_setbacks;
mod saves;
mod scrub;
mod store_watch;

use std::time::Duration;

use stepwise_protocol::client::{Error, SaveProgress, SessionId};
use stepwise_protocol::control::{ChoreError, ChoreOutput};
use stepwise_protocol::{ChoreId, Ticket, VariableId, Version, WorkspaceId};

use self::checkpoint_check::CheckpointCheck;
pub use self::checkpoint_check::Depth;
use self::chore_batches::{ChoreBatchId, ChoreBatches};
use self::reads::Reads;
pub use self::reads::{MOST_LISTED_VARIABLES, describe_variables};
use self::repairs::RepairTimer;
pub use self::save_queue::Purpose;
use self::save_queue::{Save, Saves, Stage};
pub use self::saves::{SaveRequest, WrittenReshard};
use self::scrub::Scrubber;
use crate::cluster::faults::Fault;
use crate::context::Context;
use crate::durability::WorkspaceDurability;
use crate::io::StoreCallId;
use crate::outbox::Caller;
use crate::shards::Shards;
use crate::store_jobs::StoreOutput;
use crate::wait::{Stall, Wait};

/// One workspace's snapshots, reads, saves and scrubs, for one term. It knows nothing of steps, sessions or plans.
#[derive(Debug)]
pub struct Snapshots {
    id: WorkspaceId,
    chore_batches: ChoreBatches,
    reads: Reads,
    saves: Saves,
    scrubber: Scrubber,
    check: Option<CheckpointCheck>,
    /// When the workspace was last saved, if that was in this term.
    saved_at: Option<Duration>,
    repair_timer: RepairTimer,
}

/// A save or a read that a rollback has ended. Its caller is owed an answer.
#[derive(Debug)]
pub struct Voided {
    pub session: SessionId,
    pub caller: Caller,
    /// What to answer, unless the session has a loss to hear of.
    pub error: Error,
}

impl Snapshots {
    pub fn new(cx: &Context, id: WorkspaceId) -> Self {
        Self {
            id,
            chore_batches: ChoreBatches::default(),
            reads: Reads::default(),
            saves: Saves::new(&cx.state(id).saving, cx.now),
            scrubber: Scrubber::new(id, cx.now),
            check: None,
            saved_at: None,
            repair_timer: RepairTimer::default(),
        }
    }

    pub fn saved_at(&self) -> Option<Duration> {
        self.saved_at
    }

    /// What the store said, if it is failing a save that is under way.
    pub fn store_failure(&self) -> Option<&str> {
        self.saves.store.outage().filter(|_| self.has_saves()).map(|(_, why)| why)
    }

    /// The tickets as of which a save or a read needs the shards.
    pub fn pins(&self) -> impl Iterator<Item = Ticket> {
        self.reads.pins().chain(self.saves.pins())
    }

    /// The pins whose rows shards may forget as they save them, and the rest that concern every shard.
    pub fn pins_by_kind(&self) -> (Vec<Ticket>, impl Iterator<Item = Ticket>) {
        let (saving, others) = self.saves.pins_by_kind();
        (saving, self.reads.whole_pins().chain(others))
    }

    /// What saves and reads have been found waiting for since the last call.
    pub fn take_waits(&mut self) -> Vec<(Caller, Wait)> {
        let waits = self.chore_batches.take_waits();
        let for_callers =
            |(id, wait): (_, Wait)| self.callers_of(id).map(move |caller| (caller, wait.clone()));
        waits.into_iter().flat_map(for_callers).collect()
    }

    /// The saves and reads that are waiting only for tasks that are silent.
    pub fn stalled_chores(&self, cx: &Context, shards: &Shards) -> Vec<Stall> {
        let for_callers = |(id, (since, why)): (_, (Duration, String))| {
            self.callers_of(id).map(move |caller| (caller, since, why.clone()))
        };
        self.chore_batches.stalled(cx, shards).into_iter().flat_map(for_callers).collect()
    }

    /// Those who wait for a chore batch. Every save waits for the first.
    fn callers_of(&self, id: ChoreBatchId) -> impl Iterator<Item = Caller> {
        let is_save =
            matches!(self.saves.queue.front(), Some(Save { stage: Stage::Writing(_, it), .. }) if *it == id);
        self.saves.callers().filter(move |_| is_save).chain(self.reads.caller_of(id))
    }

    /// Everyone who is waiting for a save, a scrub or a read.
    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.saves.callers().chain(self.scrubber.callers()).chain(self.reads.callers())
    }

    pub fn request_scrub(&mut self, caller: Caller, user: Option<&str>, now: Duration) {
        self.scrubber.request(caller, user, now);
    }

    /// Those who wait for a save.
    pub fn save_callers(&self) -> impl Iterator<Item = Caller> {
        self.saves.callers()
    }

    pub fn plain_save_callers(&self) -> impl Iterator<Item = Caller> {
        self.saves.plain_callers()
    }

    /// When a scrub last got further.
    pub fn scrubbed_at(&self) -> Option<Duration> {
        self.scrubber.read_at
    }

    pub fn scrub_callers(&self) -> impl Iterator<Item = Caller> {
        self.scrubber.callers()
    }

    /// Reads back more of the checkpoints.
    pub fn advance_scrub(&mut self, cx: &mut Context, durability: &mut WorkspaceDurability) {
        self.scrubber.advance(cx, durability, self.saved_at);
    }

    /// Looks at the checkpoint that the next request waits for, if there is one.
    pub fn advance_check(&mut self, cx: &mut Context, due: Option<(&str, Depth)>) {
        if let Some(mut unwanted) = self.check.take_if(|check| !due.is_some_and(|due| check.serves(due))) {
            unwanted.stop_reading(cx);
        }
        if let Some(checkpoint) = due {
            self.check.get_or_insert_with(|| CheckpointCheck::new(self.id, checkpoint, cx.now)).advance(cx);
        }
    }

    pub fn is_checking(&self) -> bool {
        self.check.as_ref().is_some_and(|check| check.outcome().is_none())
    }

    pub fn has_checked(&self, wanted: (&str, Depth)) -> bool {
        self.check.as_ref().is_some_and(|check| check.serves(wanted) && check.outcome().is_some())
    }

    /// How the look at this checkpoint has ended. The next request has one of its own.
    pub fn take_check(&mut self, checkpoint: &str) -> Option<Result<(), Error>> {
        let has_checked = self.has_checked((checkpoint, Depth::KnownDamage));
        self.check.take_if(|_| has_checked)?.outcome().cloned()
    }

    pub fn note_save_progress(&mut self, chore: ChoreId, progress: SaveProgress) {
        self.chore_batches.save_progressed(chore, progress);
    }

    pub fn chore_ended(
        &mut self,
        cx: &mut Context,
        chore: ChoreId,
        outcome: Result<ChoreOutput, ChoreError>,
    ) {
        if let Some(check) = self.check.as_mut().filter(|check| check.awaits(chore)) {
            check.chore_ended(cx, chore, outcome);
        } else if self.scrubber.awaits(chore) {
            self.scrubber.chore_ended(cx, chore, outcome);
        } else {
            self.chore_batches.chore_ended(cx, chore, outcome);
        }
    }

    pub fn awaits_store(&self, call: StoreCallId) -> bool {
        self.saves.awaits_store(call)
            || self.scrubber.awaits_store(call)
            || self.check.as_ref().is_some_and(|check| check.awaits_store(call))
    }

    pub fn on_store_answer(
        &mut self,
        cx: &mut Context,
        durability: &mut WorkspaceDurability,
        call: StoreCallId,
        outcome: Result<StoreOutput, String>,
    ) {
        if let Some(check) = self.check.as_mut().filter(|check| check.awaits_store(call)) {
            check.on_store_answer(cx, outcome);
        } else if self.saves.awaits_store(call) {
            self.saves.heard_from_store(outcome, cx.now);
        } else if let Some(path) = self.scrubber.heard_from_store(call, outcome, cx.now) {
            durability.rewrite_record(cx, &path);
        }
    }

    /// Takes back the chores that a fault has ended.
    pub fn note_fault(&mut self, cx: &mut Context, fault: Fault) {
        self.chore_batches.interrupt(cx, fault);
        self.scrubber.interrupt(cx, fault);
        self.check.iter_mut().for_each(|check| check.interrupt(cx, fault));
    }

    /// Follows a reshard, which gave a variable's present value a new version.
    pub fn follow_reshard(&mut self, cx: &mut Context, variable: VariableId, old: Version, new: Version) {
        self.redirect_reads(cx, variable, old, new);
        // The saves behind the reshard's own are of the same value, since nothing has written it.
        self.saves.follow(variable, old, new);
    }

    /// Follows a rollback. Only what was about the very state that it brought back goes on.
    ///
    /// Rule: a rollback voids the checkpoints under way.
    #[must_use]
    pub fn follow_rollback(&mut self, cx: &mut Context, is_loss: bool, present: &[Ticket]) -> Vec<Voided> {
        self.chore_batches.clear(cx);
        let mut voided = self.void_saves(cx, is_loss, present);
        voided.extend(self.void_reads(cx, is_loss, present));
        voided
    }
}
