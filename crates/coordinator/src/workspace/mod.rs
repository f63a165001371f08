//! Wires together the parts of one workspace: its [`Steps`], [`Plans`], [`Shards`], [`Snapshots`], [`Monitor`] and
//! [`WorkspaceDurability`].
//!
//! Each part owns its state. Whatever one decides that concerns a part above it comes back as a value, and is passed on
//! here. `inputs` hands out what arrives, and [`Workspace::advance`] then gives each part its turn. `turns` is a step's way
//! from its queue to its answer, `barriers` are the requests that happen between two commits, and `recovery` ends epochs and
//! rolls back. `deadlines` and `store_waits` find the waits that are getting nowhere, and charge them to `accounts`.

mod accounts;
mod barriers;
mod contents;
mod deadlines;
mod inputs;
mod naps;
mod recovery;
mod store_waits;
mod turns;
mod usage;

use std::time::Duration;

use stepwise_ledger::change::{Change, Edit};
use stepwise_protocol::client::{Error, Reply};
use stepwise_protocol::control::{Command, NewEpoch};
use stepwise_protocol::{Epoch, WorkspaceId};

use self::accounts::Accounts;
use self::contents::Listing;
use self::store_waits::StoreWaits;
use crate::context::Context;
use crate::durability::{Unrecorded, WorkspaceDurability};
use crate::io::ConnectionId;
use crate::monitoring::{Monitor, ReviewTrace};
use crate::outbox::Caller;
use crate::plans::Plans;
use crate::shards::{Needs, Rehoming, ReshardStage, Shards};
use crate::snapshots::{Snapshots, WrittenReshard};
use crate::steps::Steps;
use crate::wait::Wait;

#[derive(Debug)]
pub(super) struct Workspace {
    id: WorkspaceId,
    steps: Steps,
    plans: Plans,
    snapshots: Snapshots,
    shards: Shards,
    monitor: Monitor,
    accounts: Accounts,
    store_waits: StoreWaits,
    naps: naps::Naps,
    /// The listings of checkpoints whose workspaces have yet to be taken in from the store.
    listings: Vec<Listing>,
    /// The coordinator asks it directly about sessions, witnesses and replies.
    pub durability: WorkspaceDurability,
    /// What its variables, runs and losses take in the ledger, as of the last tick.
    metadata_bytes: u64,
    store_bytes: usage::StoreBytes,
    /// When its tasks may next be told their share of the store.
    store_share_due_at: Duration,
    /// When its queued calls were last checked for shards that are out of reach.
    queues_checked_at: Duration,
    /// Who has dropped the workspace.
    dropped_by: Option<Caller>,
    /// The connections whose sessions it has ended, because it is no longer shared with their users.
    unshared: Vec<ConnectionId>,
}

impl Workspace {
    pub fn new(cx: &Context, id: WorkspaceId) -> Self {
        Self {
            id,
            steps: Steps::new(cx, id),
            plans: Plans::new(cx, id),
            snapshots: Snapshots::new(cx, id),
            shards: Shards::new(cx, id),
            monitor: Monitor::new(id),
            accounts: Accounts::default(),
            store_waits: StoreWaits::default(),
            naps: naps::Naps::default(),
            listings: Vec::new(),
            durability: WorkspaceDurability::new(cx, id),
            metadata_bytes: 0,
            store_bytes: usage::StoreBytes::default(),
            store_share_due_at: Duration::ZERO,
            queues_checked_at: Duration::ZERO,
            dropped_by: None,
            unshared: Vec::new(),
        }
    }

    pub fn steps(&self) -> &Steps {
        &self.steps
    }

    pub fn plans(&self) -> &Plans {
        &self.plans
    }

    pub fn snapshots(&self) -> &Snapshots {
        &self.snapshots
    }

    pub fn shards(&self) -> &Shards {
        &self.shards
    }

    pub fn monitor(&self) -> &Monitor {
        &self.monitor
    }

    /// The connections whose users have lost their access since the last call.
    pub fn take_unshared(&mut self) -> Vec<ConnectionId> {
        std::mem::take(&mut self.unshared)
    }

    /// Does all that can be done now. If the workspace is to be dropped, gives the request that said so.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Caller> {
        self.resolve_doubt(cx);
        self.end_broken_epoch(cx);
        self.withdraw_work(cx, |cx, user| cx.check_standing(Some(user)).is_err());
        self.advance_shards(cx);
        let budget = self.budget();
        self.plans.refuse_compiles(cx, |cx, session, step| self.steps.check_undone_drops(cx, session, step));
        let is_behind_save = |session, caller| self.steps.has_save_before(session, caller);
        let waits =
            self.plans.advance_compiles(cx, &mut self.shards, &mut self.durability, budget, is_behind_save);
        self.note_waits(cx, waits);
        let is_open = |session| self.steps.connection_of(session).is_some();
        let waits = self.plans.first_values_mut().answer_upload_requests(cx, is_open);
        self.note_waits(cx, waits);
        self.steps.claim_precedence(cx);
        self.settle_due_slots(cx);
        let interruption =
            self.shards.advance_streams(cx, self.steps.has_writers(), self.snapshots.has_saves());
        self.interrupt_for_shards(cx, interruption);
        while self.dropped_by.is_none() && self.take_turns(cx) {
            self.settle_due_slots(cx);
        }
        self.steps.stop_filling();
        self.steps.discard_spent_feeds(cx);
        if self.dropped_by.is_none() {
            self.advance_checkpoint_check(cx);
            self.advance_moves(cx);
            self.advance_snapshots(cx);
            self.advance_durability(cx);
            self.advance_trace(cx);
        }
        // The parts tell machines of the epoch as they go, and a broken one must reach no more of them.
        assert!(!self.steps.is_epoch_broken(), "only an input or a tick breaks an epoch");
        self.dropped_by
    }

    pub fn tick(&mut self, cx: &mut Context, rehoming: Rehoming) {
        self.steps.index_keys_in_turn(cx);
        self.go_on_without_suspects(cx);
        self.end_broken_epoch(cx);
        self.steps.end_overdue_isolation(cx);
        self.rehome_shards(cx, rehoming);
        self.fall_back(cx);
        self.shards.reload_failed_standbys(cx);
        self.monitor.tick(cx, self.steps.pending_steps() > 0);
        self.snapshots.expire_idle(cx);
        self.snapshots.repair_checkpoint(cx, &self.shards, |cx| self.steps.pins_of_present(cx));
        if self.plans.tidy(cx, self.steps.longest_run(cx.now)) {
            self.durability.note_garbage();
            self.durability.note_change();
        }
        self.review_usage(cx);
        self.share_store(cx);
        self.plans.leave_unfit_machines(cx, &self.shards, self.budget(), |step| self.steps.is_awaiting(step));
        let budget = self.budget();
        self.plans.complete_changes(cx, &mut self.shards, budget);
        self.steps.spread_watermark(cx, &self.shards, &self.snapshots);
        self.appoint_witnesses(cx);
        self.retry_listings(cx);
        self.note_store_waits(cx);
        self.watch_for_stalls(cx);
        self.give_up_expired_calls(cx);
    }

    fn advance_shards(&mut self, cx: &mut Context) {
        self.shards.drop_failed_streams(cx);
        let has_pins = self.snapshots.pins().next().is_some();
        let interruption = self.shards.apply_rebalances(cx, self.steps.longest_run(cx.now), has_pins);
        self.interrupt_for_shards(cx, interruption);
        let now = cx.now;
        let needs = Needs {
            are_steps_waiting_on: &|suspect| self.steps.are_waiting_on(suspect),
            is_in_use: &|suspect| self.steps.are_using(suspect),
            would_notice: &|lag| self.plans.would_notice(lag),
            is_pinned_before: &|ticket| self.snapshots.pins().any(|pin| pin < ticket),
            has_harried_step: self.steps.has_harried_step(),
            has_long_step: self.steps.longest_run(now) > cx.settings.patience,
            must_delay_moves: &|| self.steps.must_delay_moves(None, now),
        };
        if !self.is_napping(cx) {
            let interruption = self.shards.review_copies(cx, &needs);
            self.interrupt_for_shards(cx, interruption);
        }
        self.shards.load_shards(cx);
    }

    fn advance_moves(&mut self, cx: &mut Context) {
        for (caller, since) in self.shards.take_undone_moves() {
            self.accounts.note_undone(caller, since, cx.now);
        }
        let now = cx.now;
        let waits =
            self.shards.answer_moves(cx, |connection, waiter| self.accounts.verdict(connection, waiter, now));
        self.note_waits(cx, waits);
    }

    fn advance_snapshots(&mut self, cx: &mut Context) {
        self.snapshots.advance_reads(cx, &mut self.shards);
        while self.snapshots.has_saves()
            && let present = self.steps.pins_of_present(cx)
            && let unheard = self.steps.hear_comparisons(cx, &self.shards, &self.snapshots)
            && let Some(reshard) = self.snapshots.advance_saves(
                cx,
                &mut self.shards,
                &mut self.durability,
                (&present, unheard),
                |session, caller| self.steps.is_open_on(session, caller.connection),
            )
            && let Some(outcome) = self.advance_reshard(cx, reshard)
        {
            self.snapshots.finish_first_save(cx, &mut self.durability, outcome);
        }
        let waits = self.snapshots.take_waits();
        self.note_waits(cx, waits);
        self.snapshots.watch_store(cx, &mut self.durability);
        self.snapshots.advance_scrub(cx, &mut self.durability);
        if self.snapshots.pins().next().is_some() {
            cx.pinning.insert(self.id);
        } else {
            cx.pinning.remove(&self.id);
        }
    }

    /// Gives up the saves, reshards, scrubs and moves of each user who `is_out`. Those outlast their sessions.
    fn withdraw_work(&mut self, cx: &mut Context, is_out: impl Fn(&Context, &str) -> bool) {
        self.shards.withdraw_moves(cx, &is_out);
        self.snapshots.withdraw_requests(cx, &mut self.durability, &is_out);
        if !self.snapshots.is_resharding() && self.shards.dismiss_successors(cx) {
            self.end_epoch(cx, "a reshard was given up");
        }
    }

    /// Loads the new shards from a reshard's save, and then records both together. Gives its outcome once it has one.
    fn advance_reshard(
        &mut self,
        cx: &mut Context,
        WrittenReshard { written, counts }: WrittenReshard,
    ) -> Option<Result<Reply, Error>> {
        // Rule: no save waits for a rescue that may be too late. It could keep the steps that would then be lost.
        let is_in_the_way = self.shards.is_short_of_time() && self.snapshots.save_callers().nth(1).is_some();
        if self.shards.has_successors_on_notice(cx) {
            // That gives them up, and they are placed afresh.
            self.end_epoch(cx, "a reshard needs other machines");
        }
        let stage = if is_in_the_way {
            let why =
                "the reshard was waiting for a machine that has been given notice, and gave way to a save";
            Err(Wait::Hopeless(Error::Unavailable(why.into())))
        } else {
            self.shards.advance_reshard(cx, &written, &counts)
        };
        let progress = stage.and_then(|stage| {
            let ReshardStage::Placed(divisions) = stage else { return Ok(()) };
            let progress = if divisions.is_empty() { Ok(()) } else { Err(Wait::Busy) };
            self.steps.note_yielding();
            self.end_epoch(cx, "a reshard's shards have their places");
            self.shards.load_successors(cx, &written, divisions);
            progress
        });
        if let Err(wait) = progress {
            let waits: Vec<_> = self.snapshots.save_callers().map(|caller| (caller, wait.clone())).collect();
            self.note_waits(cx, waits);
            let error = self.snapshots.charge_wait_to_first_save(cx, wait)?;
            if self.shards.dismiss_successors(cx) {
                self.end_epoch(cx, "a reshard was given up");
            }
            return Some(Err(error));
        }
        self.snapshots.record_checkpoint(cx, &mut self.durability, written);
        for (variable, old, new) in self.shards.promote_successors(cx) {
            self.snapshots.follow_reshard(cx, variable, old, new);
        }
        self.plans.check_variables(cx);
        self.steps.note_yielding();
        self.end_epoch(cx, "a reshard is complete");
        Some(Ok(Reply::Done))
    }

    fn advance_durability(&mut self, cx: &mut Context) {
        let unrecorded = || Unrecorded {
            save: self.snapshots.serial_under_way(),
            inline: self.plans.first_values().inline_paths().cloned().collect(),
            imports: self.plans.first_values().import_serials().collect(),
        };
        self.durability.advance(cx, self.steps.pending_steps() > 0, unrecorded);
    }

    fn advance_trace(&mut self, cx: &mut Context) {
        let is_installed = |step, plan| self.plans.is_installed(step, plan);
        let finished = self.monitor.advance_trace(cx, is_installed, |key| self.steps.is_in_flight(key));
        if let Some(ReviewTrace { step, reviewed_plan, trace }) = finished {
            self.shards.find_hot_shards(cx, step, &trace, |step| self.plans.is_compiled(step));
            if let Some(plan) = reviewed_plan {
                self.plans.begin_review(cx, step, plan, trace);
            }
        }
    }

    fn appoint_witnesses(&mut self, cx: &mut Context) {
        let Some(chosen) = self.durability.choose_witnesses(cx) else { return };
        // They then know its epochs too.
        chosen.iter().for_each(|witness| self.enter(cx, witness.machine));
        cx.edit(self.id, Edit::Witnesses(chosen));
        self.durability.note_change();
    }

    /// Fails whatever is still waiting, and frees all that the workers hold.
    pub fn shut_down(mut self, cx: &mut Context) {
        let error = Error::Invalid("the workspace has been dropped".into());
        self.steps.abort(cx);
        self.shards.abandon_new_copies(cx);
        let mut callers = self.plans.abandon_compiles();
        callers.extend(self.steps.queued_callers().chain(self.snapshots.callers()));
        callers.extend(self.plans.first_values_mut().abandon(cx));
        callers.extend(self.monitor.caller());
        let mut begun = self.durability.close(cx);
        begun.extend(self.shards.callers());
        cx.pinning.remove(&self.id);
        cx.record(Change::DropWorkspace(self.id));
        callers.into_iter().for_each(|caller| cx.out.refuse(caller, error.clone()));
        for caller in begun {
            cx.out.refuse(caller, Error::Unconfirmed(error.to_string()));
        }
        for machine in self.shards.machines() {
            let last = NewEpoch { workspace: self.id, epoch: Epoch(u64::MAX), shards: Vec::new() };
            cx.command(machine, Command::Enter(last));
        }
        self.plans.uninstall_all(cx);
        cx.chores.retain(|_, workspace| *workspace != self.id);
    }
}
