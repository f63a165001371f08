//! One workspace while its leader lasts.
//!
//! Start with `steps`, which is a step's whole way. It is launched once `plans` and `shards` say that the workers
//! are ready for it. `faults` takes work back, `snapshots` reads and saves beside the steps, and `monitoring` shows
//! them. Each folder keeps its own part of [`Workspace`], and [`Workspace::advance`] gives each its turn.

/// Logs an event of a workspace, with its name, its epoch and its last committed step.
macro_rules! log_in {
    ($level:ident, $state:expr, $($event:tt)+) => {{
        let (metadata, epoch) = (&$state.metadata, $state.epoch.0);
        tracing::$level!(workspace = metadata.name, epoch, step = metadata.head.0, $($event)+)
    }};
}

mod faults;
mod monitoring;
mod plans;
mod shards;
mod snapshots;
mod steps;
mod usage;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stepwise_ledger::change::{Change, Edit};
use stepwise_protocol::client::{Error, STEADY, SaveProgress, SessionId};
use stepwise_protocol::control::{ChoreError, ChoreOutput, Command, NewEpoch};
use stepwise_protocol::{ChoreId, Epoch, WorkspaceId};

pub(super) use self::faults::Fault;
use self::monitoring::{Meter, SlowSteps, Tracing};
use self::plans::{FirstValues, Plans};
use self::shards::{Copies, Heat, Moves, Shards, Streams, Successors};
use self::snapshots::{ChoreBatches, Reads, Saves, Scrubber};
use self::steps::{Keys, Order, Session};
use super::context::Context;
use super::durability::{Unrecorded, Verdict, WorkspaceDurability};
use super::io::{StoreCallId, StoreOutput};
use super::outbox::Caller;
use super::wait::Wait;

#[derive(Debug)]
pub(super) struct Workspace {
    id: WorkspaceId,
    sessions: BTreeMap<SessionId, Session>,
    /// The sessions with anything in their queues, in the order of their turns.
    turns: VecDeque<SessionId>,
    keys: Keys,
    order: Order,
    plans: Plans,
    first_values: FirstValues,
    shards: Shards,
    copies: Copies,
    streams: Streams,
    moves: Moves,
    heat: Heat,
    chore_batches: ChoreBatches,
    reads: Reads,
    saves: Saves,
    scrubber: Scrubber,
    /// The new shards that are loading from the first save, if it is for a reshard.
    successors: Option<Successors>,
    /// The coordinator asks it directly about sessions, witnesses and replies.
    pub durability: WorkspaceDurability,
    meter: Meter,
    slow_steps: SlowSteps,
    tracing: Option<Tracing>,
    /// What its variables, runs and losses take in the ledger, as of the last tick.
    metadata_bytes: u64,
    /// When a fault last ended an epoch or held a request up.
    troubled_at: Option<Duration>,
    /// Who has dropped the workspace.
    dropped_by: Option<Caller>,
}

impl Workspace {
    pub fn new(cx: &Context, id: WorkspaceId) -> Self {
        let state = cx.state(id);
        Self {
            id,
            sessions: BTreeMap::new(),
            turns: VecDeque::new(),
            keys: Keys::new(state),
            order: Order::new(state),
            plans: Plans::default(),
            first_values: FirstValues::new(id),
            shards: Shards::new(&state.metadata),
            copies: Copies::default(),
            streams: Streams::default(),
            moves: Moves::default(),
            heat: Heat::default(),
            chore_batches: ChoreBatches::default(),
            reads: Reads::default(),
            saves: Saves::new(&state.saving, cx.now),
            scrubber: Scrubber::new(id, cx.now),
            successors: None,
            meter: Meter::default(),
            durability: WorkspaceDurability::new(cx, id),
            slow_steps: SlowSteps::default(),
            tracing: None,
            metadata_bytes: 0,
            troubled_at: None,
            dropped_by: None,
        }
    }

    /// Does all that can be done now. If the workspace is to be dropped, gives the request that said so.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Caller> {
        self.resolve_doubt(cx);
        self.end_broken_epoch(cx);
        self.drop_failed_streams(cx);
        self.apply_rebalances(cx);
        self.review_copies(cx);
        self.load_shards(cx);
        self.advance_compiles(cx);
        self.claim_precedence(cx);
        self.commit(cx);
        self.advance_streams(cx);
        while self.dropped_by.is_none() && self.take_turns(cx) {
            self.commit(cx);
        }
        self.order.filling = false;
        if self.dropped_by.is_none() {
            self.answer_moves(cx);
            self.advance_reads(cx);
            self.advance_saves(cx);
            self.scrubber.advance(cx, &mut self.durability, self.meter.saved_at);
            if self.scrubber.is_troubled(cx) {
                self.troubled_at = Some(cx.now);
            }
            self.advance_durability(cx);
            self.advance_trace(cx);
        }
        self.dropped_by
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.leave_suspects(cx);
        self.end_broken_epoch(cx);
        self.adjourn_trial(cx);
        self.watch_homes(cx);
        self.reload_failed_standbys(cx);
        self.meter.tick(cx.now);
        self.slow_steps.tick(cx, &cx.metadata(self.id).name, self.pending_steps() > 0);
        self.expire_snapshots(cx);
        self.tidy_plans(cx);
        self.review_usage(cx);
        self.leave_draining_machines(cx);
        self.spread_watermark(cx);
        self.appoint_witnesses(cx);
    }

    /// Checks that a step which committed now could be proved to have, and sets that going if it could not.
    fn check_durability(&mut self, cx: &mut Context) -> Result<(), Wait> {
        if self.durability.end_rest(cx) {
            self.appoint_witnesses(cx);
        }
        self.durability.check_witnesses(cx)
    }

    fn appoint_witnesses(&mut self, cx: &mut Context) {
        let Some(chosen) = self.durability.choose_witnesses(cx) else { return };
        // They then know its epochs too.
        chosen.iter().for_each(|witness| self.enter(cx, witness.machine));
        cx.edit(self.id, Edit::Witnesses(chosen));
        self.durability.note_change();
    }

    fn resolve_doubt(&mut self, cx: &mut Context) {
        match self.durability.resolve_doubt(cx) {
            // The next inventory finds the shard missing again, and then the loss is exact.
            Some(Verdict::LogIsWhole { misses_shard }) => self.order.broken |= misses_shard,
            Some(Verdict::Unknowable) => self.roll_back_unvouched(cx),
            None => {}
        }
    }

    fn advance_durability(&mut self, cx: &mut Context) {
        let unrecorded = || Unrecorded {
            save: self.saves.serial_under_way(),
            inline: self.first_values.inline_paths().cloned().collect(),
            imports: self.first_values.import_serials().collect(),
        };
        self.durability.advance(cx, self.order.pending_steps > 0, unrecorded);
        if self.durability.is_stalled(cx) {
            self.troubled_at = Some(cx.now);
        }
    }

    pub fn is_troubled(&self, cx: &Context) -> bool {
        self.troubled_at.is_some_and(|at| cx.now - at < STEADY)
    }

    pub fn slow_steps(&self) -> &SlowSteps {
        &self.slow_steps
    }

    fn note_wait(&mut self, cx: &Context, wait: &Wait) {
        self.slow_steps.note_wait(wait, !self.shards.loads.is_empty(), cx.now);
        if matches!(wait, Wait::Trouble(..)) {
            self.troubled_at = Some(cx.now);
        }
    }

    pub fn chore_ended(
        &mut self,
        cx: &mut Context,
        chore: ChoreId,
        outcome: Result<ChoreOutput, ChoreError>,
    ) {
        if let Some(successors) = self.successors.as_mut().filter(|successors| successors.awaits(chore)) {
            return successors.load_ended(chore, outcome.err());
        }
        match self.shards.loads.remove(&chore) {
            Some(copy) => self.shards.load_ended(copy, outcome.err(), cx.now),
            None if self.first_values.awaits_chore(chore) => {
                self.first_values.chore_ended(chore, outcome, cx.now)
            }
            None if self.streams.awaits(chore) => self.streams.pass_ended(chore, outcome.err()),
            None if self.scrubber.awaits(chore) => self.scrubber.chore_ended(cx, chore, outcome),
            None => self.chore_batches.chore_ended(chore, outcome, cx.now),
        }
    }

    pub fn save_progressed(&mut self, chore: ChoreId, progress: SaveProgress) {
        self.chore_batches.save_progressed(chore, progress);
    }

    pub fn stored(&mut self, cx: &mut Context, call: StoreCallId, outcome: Result<StoreOutput, String>) {
        if self.first_values.awaits_store(call) {
            self.first_values.on_store_answer(cx, call, outcome);
        } else if self.saves.awaits_store(call) {
            self.saves.heard_from_store(outcome, cx.now);
        } else if self.scrubber.awaits_store(call) {
            if let Some(path) = self.scrubber.heard_from_store(call, outcome, cx.now) {
                self.durability.rewrite_history(cx, &path);
            }
        } else {
            self.durability.on_store_answer(cx, call, &outcome);
        }
    }

    /// Fails whatever is still waiting, and frees all that the workers hold.
    pub fn dissolve(mut self, cx: &mut Context) {
        let error = Error::Invalid("the workspace has been dropped".into());
        self.abort(cx);
        self.close_streams(cx);
        self.dismiss_successors(cx);
        let mut callers = self.plans.abandon_compiles();
        callers.extend(self.sessions.values().flat_map(|session| &session.queue).map(|item| item.caller));
        callers.extend(self.saves.callers().chain(self.scrubber.callers()));
        callers.extend(self.first_values.abandon(cx));
        callers.extend(self.reads.callers());
        callers.extend(self.tracing.as_ref().and_then(Tracing::caller));
        let mut begun = self.durability.dissolve(cx);
        begun.extend(self.moves.callers());
        let machines = self.shards.machines();
        cx.record(Change::DropWorkspace(self.id));
        callers.into_iter().for_each(|caller| cx.out.refuse(caller, error.clone()));
        for caller in begun {
            cx.out.refuse(caller, Error::Unconfirmed(error.to_string()));
        }
        for machine in machines {
            let last = NewEpoch { workspace: self.id, epoch: Epoch(u64::MAX), shards: Vec::new() };
            cx.command(machine, Command::Enter(last));
        }
        self.plans.uninstall_all(cx);
        cx.chores.retain(|_, workspace| *workspace != self.id);
    }
}
