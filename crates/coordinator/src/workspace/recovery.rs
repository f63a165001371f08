//! What a failure undoes, in every part of a workspace.
//!
//! Any fault ends the epoch, which drops only uncommitted work. The loss of a shard's last copy is a rollback to a
//! checkpoint, and so is a client's restore.

use std::time::Duration;

use stepwise_ledger::catalog::suspended;
use stepwise_ledger::change::{Edit, Horizon, RollBack, SessionsEdit};
use stepwise_ledger::manifest::Serial;
use stepwise_program::MachineId;
use stepwise_protocol::client::{Error, Open};
use stepwise_protocol::control::Disagreement;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::lost_steps::Doubt;

use super::Workspace;
use crate::cluster::faults::{Fault, Suspect};
use crate::context::Context;
use crate::durability::{Verdict, blind_generation};
use crate::shards::{Interruption, Rehoming};
use crate::snapshots::Voided;
use crate::steps::DoubtedStep;

/// A drain is no fault, and waits for no step. So drains may restart a step this often for each machine before they count against it.
const RESTARTS_FOR_A_DRAIN: usize = 8;

impl Workspace {
    /// Tells every part of a fault. `is_shared` says whether it hit several workspaces.
    pub fn note_fault(&mut self, cx: &mut Context, fault: Fault, is_shared: bool) {
        if fault.machine().is_some_and(|machine| self.shards.was_told(machine)) {
            self.accounts.note_fault(cx.now);
        }
        // What held no shard and ran no step takes nothing with it. So of many such losses, only the first costs an epoch.
        if self.shards.note_fault(cx, fault) && !self.go_on_without(cx, fault) {
            self.steps.break_epoch(&format!("{fault:?}"));
        }
        self.steps.note_fault(fault, is_shared);
        self.snapshots.note_fault(cx, fault);
        self.plans.note_fault(cx, fault);
    }

    /// Keeps the epoch after the loss of a machine that holds shards, if steps are running and none of them needs it. Says whether it has.
    ///
    /// Rule: a machine enters an epoch again only if all that it has staged in that epoch has committed.
    fn go_on_without(&mut self, cx: &Context, fault: Fault) -> bool {
        let Fault::MachineLost(machine) = fault else { return false };
        let can_go_on = self.steps.run_without(cx, machine) && self.shards.await_return(machine);
        if Probe::EpochOutlivedHolder.hit_if(can_go_on) {
            self.plans.check_readiness_again();
        }
        can_go_on
    }

    /// Whether steps are waiting for something that has been silent for this long, and could go on without it.
    pub fn is_held_up_by(&self, cx: &Context, suspect: Suspect, silence: Duration) -> bool {
        self.steps.is_held_up_by(cx, &self.plans, suspect, silence)
            && !self.shards.is_loading_on(suspect.machine())
            && self.shards.has_copies_elsewhere(cx, suspect)
    }

    /// Breaks the epoch, and retires the plans, that a suspect is holding up.
    pub(super) fn go_on_without_suspects(&mut self, cx: &mut Context) {
        let suspects: Vec<_> =
            cx.members.suspects().map(|(suspect, heard)| (suspect, cx.now - heard)).collect();
        for (suspect, silence) in suspects {
            if Probe::SuspectWasLeft.hit_if(self.is_held_up_by(cx, suspect, silence)) {
                cx.delays.note_fault(Fault::Suspected(suspect), cx.now);
                self.note_fault(cx, Fault::Suspected(suspect), false);
            }
        }
    }

    /// Ends the epoch if a fault has broken it, and fails the steps that faults have interrupted too often.
    pub(super) fn end_broken_epoch(&mut self, cx: &mut Context) {
        let Some(why) = self.steps.why_epoch_is_broken().map(str::to_owned) else { return };
        self.accounts.note_interruption(self.steps.held_back(), cx.now);
        let is_crash = self.steps.has_met_crash();
        if let Some(error) = self.steps.charge_crash(cx) {
            self.monitor.note_failure(&error);
        }
        self.note_restarts_by_fault(cx, is_crash);
        self.shards.add_standbys_to_new_homes(cx);
        self.end_epoch(cx, &why);
        self.give_up_expired_calls(cx);
    }

    /// Drops all uncommitted work, and charges the running steps with that. They go back to their queues.
    pub(super) fn end_epoch(&mut self, cx: &mut Context, why: &str) {
        self.note_restarts(cx, 0);
        self.end_epoch_for_free(cx, why);
    }

    /// The same, for a cause from which a step is protected in the end, and which therefore must not wear it out.
    pub(super) fn end_epoch_for_free(&mut self, cx: &mut Context, why: &str) {
        self.abort_steps(cx);
        cx.edit(self.id, Edit::Epoch);
        log_in!(info, cx.state(self.id), why, "began an epoch");
        self.shards.announce_epoch(cx);
    }

    fn abort_steps(&mut self, cx: &mut Context) {
        self.steps.abort(cx);
        self.plans.check_readiness_again();
    }

    /// Ends the epoch for the shards, if they have asked.
    pub(super) fn interrupt_for_shards(&mut self, cx: &mut Context, interruption: Option<Interruption>) {
        let Some(interruption) = interruption else { return };
        if !matches!(interruption, Interruption::SlowWriters | Interruption::DrainsSlowWriters) {
            self.plans.check_variables(cx);
        }
        // A step that needed one of those machines was taken back when it was lost.
        if interruption != Interruption::FewerHolders || !self.steps.is_any_running() {
            if self.shards.has_clients_changes() {
                self.steps.note_yielding();
            }
            let is_for_drain =
                matches!(interruption, Interruption::DrainsHolders | Interruption::DrainsSlowWriters);
            self.note_restarts(
                cx,
                if is_for_drain { RESTARTS_FOR_A_DRAIN * cx.ledger.machines.len() } else { 0 },
            );
            self.end_epoch_for_free(cx, &format!("{interruption:?}"));
        }
        if matches!(
            interruption,
            Interruption::NewHolders | Interruption::FewerHolders | Interruption::DrainsHolders
        ) {
            // In the same record, or a new copy's zone could count as safe while both witnesses are in the other.
            self.appoint_witnesses(cx);
        }
    }

    /// Gives new homes to the shards whose holders have all been away for too long.
    pub(super) fn rehome_shards(
        &mut self,
        cx: &mut Context,
        Rehoming { homes, displaced, loss, shifts }: Rehoming,
    ) {
        self.shards.shift(shifts);
        if !displaced.is_empty() {
            for variable in displaced {
                let homes = suspended(&cx.metadata(self.id).catalog[&variable].homes);
                cx.edit(self.id, Edit::MoveVariable(variable, homes));
            }
            // Tasks let them go as they enter the epoch, and so before they load anything in their place.
            self.interrupt_for_shards(cx, Some(Interruption::NewHolders));
        }
        if let Some(reason) = loss {
            self.lose_shard(cx, reason);
        }
        let mut has_moved = false;
        for (variable, homes) in homes {
            has_moved |= self.shards.move_variable(cx, variable, homes);
        }
        if has_moved {
            self.plans.check_variables(cx);
            // The next epoch tells the old home to let go, should it only have been frozen.
            self.steps.break_epoch("shards have new homes");
        }
    }

    /// Goes back to what a store that was put back still holds, once a shard is neither there nor anywhere else.
    pub(super) fn fall_back(&mut self, cx: &mut Context) {
        let state = cx.state(self.id);
        let Some(fallback) = state.saving.fallback(&state.metadata).filter(|_| !state.is_doubted) else {
            return;
        };
        if self
            .shards
            .unloadable_shards(cx)
            .any(|shard| fallback.is_called_for_by(&state.metadata, shard.variable))
        {
            let reason = "the checkpoint store was put back from a backup, and lacks the later checkpoints";
            let (checkpoint, generation) = (fallback.checkpoint, state.metadata.generation().next());
            log_in!(error, state, reason, "rolling back past the last checkpoint");
            Probe::FellBackToBackup.hit();
            let reason = Some(reason.into());
            self.begin_generation(
                cx,
                RollBack { checkpoint, generation, reason, exact: true, is_restore: false },
            );
        }
    }

    /// Goes on or rolls back, once it is known whether the masters' disks lack anything.
    pub(super) fn resolve_doubt(&mut self, cx: &mut Context) {
        let verdict = self.durability.resolve_doubt(cx);
        if let Some(Verdict::LogIsWhole { .. }) = verdict {
            let (start, metadata) = (cx.ledger.bootstrap, cx.metadata(self.id));
            let horizon = Horizon { start, step: metadata.committed, generation: metadata.generation() };
            self.steps.record_for_sessions(cx, SessionsEdit::Resumed(horizon));
        }
        match verdict {
            // The next inventory finds the shard missing again, and then the loss is exact.
            Some(Verdict::LogIsWhole { misses_shard: true }) => self.steps.break_epoch("a shard is missing"),
            Some(Verdict::Unknowable) => self.roll_back_unconfirmed(cx),
            Some(Verdict::LogIsWhole { misses_shard: false }) | None => {}
        }
    }

    /// Rolls back because the last copy of a shard is gone.
    pub(super) fn lose_shard(&mut self, cx: &mut Context, reason: String) {
        if cx.state(self.id).is_doubted {
            return self.roll_back_unconfirmed(cx);
        }
        // A step that killed the task is charged with it first.
        self.end_broken_epoch(cx);
        let metadata = cx.metadata(self.id);
        log_in!(warn, cx.state(self.id), to = metadata.saved_step().0, reason, "rolling back");
        let (checkpoint, generation) = (metadata.base, metadata.generation().next());
        let reason = (metadata.head != metadata.saved_step()).then_some(reason);
        self.begin_generation(
            cx,
            RollBack { checkpoint, generation, reason, exact: true, is_restore: false },
        );
    }

    /// Stops the job, since one of two machines has computed wrongly.
    ///
    /// Rule: a step that has committed may have used the wrong result, so it is undone with all that has not been saved. No program
    /// that is started again then builds on it.
    pub fn note_disagreement(&mut self, cx: &mut Context, Disagreement { key, machines, .. }: Disagreement) {
        let (metadata, step) = (cx.metadata(self.id), self.steps.doubted_step(key));
        let name = |it: MachineId| cx.ledger.machines.get(it.index()).map_or("?", |entry| &entry.name);
        let ([one, other], saved) = (machines.map(name), metadata.saved_step());
        let outcome = match &step {
            DoubtedStep::Running(key) => format!("the step '{key}', which was not applied"),
            DoubtedStep::Committed(number) if *number > saved => {
                format!("step {number}, so the steps after step {saved} have been undone")
            }
            DoubtedStep::Committed(number) => format!("step {number}: restore a checkpoint from before it"),
            DoubtedStep::TakenBack => "a step that was not applied".into(),
            DoubtedStep::Forgotten => {
                format!("a step of long ago, and all after step {saved} have been undone")
            }
        };
        let why = format!(
            "{one} and {other} got different results for {outcome}. One of them has a faulty processor or memory: \
             drain both, and start the program again"
        );
        Probe::HostsDisagreed.hit();
        log_in!(error, cx.state(self.id), why, "two machines disagreed");
        let must_undo =
            matches!(step, DoubtedStep::Committed(_) | DoubtedStep::Forgotten) && metadata.head != saved;
        if must_undo || self.steps.has_unstopped_session() {
            self.steps.stop_sessions(cx, why.clone());
        }
        if must_undo {
            self.lose_shard(cx, why);
        }
    }

    /// Starts a new generation from the checkpoint that a client has asked for.
    pub(super) fn roll_back_on_request(&mut self, cx: &mut Context, checkpoint: Serial, reason: String) {
        let (checkpoint, reason) = (Some(checkpoint), Some(reason));
        let generation = cx.metadata(self.id).generation().next();
        self.begin_generation(cx, RollBack { checkpoint, generation, reason, exact: true, is_restore: true });
    }

    /// Rolls back if a returning session knows more than the ledger does. It can only if the masters have come
    /// back on old disks, and its last steps are then gone.
    pub(super) fn roll_back_if_session_is_ahead(
        &mut self,
        cx: &mut Context,
        open: &Open,
    ) -> Result<(), Error> {
        let state = cx.state(self.id);
        let metadata = &state.metadata;
        // A session of an earlier cluster cannot have heard of this one's recovery. If it seems to have, then the store has gone
        // back and that generation has been used twice.
        let is_from_elsewhere =
            open.identity.as_ref().is_some_and(|known| known.cluster != cx.ledger.cluster);
        let would_miss_recovery = is_from_elsewhere && open.generation >= state.first_new_loss();
        let refusal = || {
            Error::Invalid(format!("'{}' is not the workspace that ran this session's steps", metadata.name))
        };
        if open.seen <= metadata.committed
            && open.generation <= Some(metadata.generation())
            && !would_miss_recovery
        {
            // Rule: a session is held to the log as the masters found it, since others may have taken its steps' numbers since.
            let horizon = state.sessions.horizon_of(open);
            let was_ahead =
                horizon.is_some_and(|it| open.seen > it.step || open.generation > Some(it.generation));
            return if was_ahead { Err(refusal()) } else { Ok(()) };
        }
        if !cx.fence.is_checked() {
            return Err(Error::Unavailable(cx.store_trouble()));
        }
        // The store has gone back too, so nobody can say which of its steps stand.
        if state.sessions.get(open.session).is_none() {
            return Err(refusal());
        }
        log_in!(error, cx.state(self.id), "a session is ahead of the masters' log");
        self.roll_back_blindly(cx, "the masters' log had lost its last records");
        Ok(())
    }

    /// Rolls back because the masters have resumed, and no witness can say that their disks lack nothing.
    fn roll_back_unconfirmed(&mut self, cx: &mut Context) {
        let reason = format!("{}, and the masters' disks may lack the last of them", Doubt::STOPPED_MARK);
        self.roll_back_blindly(cx, &reason);
    }

    /// Rolls back without knowing what is undone, and so past any step number or generation that was seen.
    fn roll_back_blindly(&mut self, cx: &mut Context, reason: &str) {
        let metadata = cx.metadata(self.id);
        log_in!(warn, cx.state(self.id), to = metadata.saved_step().0, reason, "rolling back");
        let generation = blind_generation(cx, metadata);
        let rollback = RollBack {
            checkpoint: metadata.base,
            generation,
            reason: Some(reason.into()),
            exact: false,
            is_restore: false,
        };
        self.begin_generation(cx, rollback);
    }

    fn begin_generation(&mut self, cx: &mut Context, rollback: RollBack) {
        let is_loss = rollback.reason.is_some();
        self.abort_steps(cx);
        cx.edit(self.id, Edit::RollBack(rollback));
        // This comes before any caller is told, since the keys to redo are looked up in the steps' index.
        self.steps.follow_rollback(cx, is_loss);
        self.shards.note_rollback();
        self.shards.announce_epoch(cx);
        self.shards.abandon_new_copies(cx);
        self.plans.check_variables(cx);
        self.durability.note_rollback(cx.now);
        let voided = self.snapshots.follow_rollback(cx, is_loss, &self.steps.pins_of_present(cx));
        for Voided { session, caller, error } in voided {
            if self.steps.is_open_on(session, caller.connection) {
                let error = self.steps.check_losses(cx, session).err().unwrap_or(error);
                cx.out.refuse(caller, error);
            }
        }
        if is_loss {
            self.steps.refuse_steps_after_loss(cx);
        }
    }
}
