//! Launches the sessions' steps and commits them, which takes something of every part of a workspace.

use std::sync::Arc;

use stepwise_protocol::client::{Error, Reply, SessionId};
use stepwise_protocol::step::Shortage;

use super::Workspace;
use crate::context::Context;
use crate::monitoring::{REVIEWED_STEPS, StepTimes};
use crate::planner::Fingerprint;
use crate::plans::Route;
use crate::steps::{CommittedStep, FailedAttempt, Settled, Turn};
use crate::wait::Wait;

impl Workspace {
    /// Gives each waiting session a turn. Says whether any took it.
    pub(super) fn take_turns(&mut self, cx: &mut Context) -> bool {
        let mut taken = false;
        // Those that pass keep their places, so the first of them gets the next free slot.
        let mut place = 0;
        for _ in 0..self.steps.sessions_waiting() {
            let Some(session) = self.steps.session_at(place).filter(|_| self.dropped_by.is_none()) else {
                break;
            };
            match self.take_turn(cx, session) {
                Turn::Passed => place += 1,
                Turn::Held => break,
                Turn::Taken => {
                    taken = true;
                    self.steps.end_turn(session);
                }
            }
        }
        taken
    }

    fn take_turn(&mut self, cx: &mut Context, session: SessionId) -> Turn {
        if let Some((caller, request)) = self.steps.next_barrier(session) {
            if self.plans.is_compiling_before(caller) || !self.steps.has_room_for_barrier(session) {
                return Turn::Passed;
            }
            let is_ready = self.can_perform(cx, request);
            if let Some(barrier) = self.steps.place_barrier(session, is_ready) {
                self.perform(cx, barrier);
            }
            return Turn::Taken;
        }
        if let Some(turn) = self.steps.skip_turn(cx, session) {
            return turn;
        }
        if self.shards.awaits_split_ranges(cx.now) || self.steps.would_add_to_earlier_save(cx, session) {
            return Turn::Passed;
        }
        match self.prepare_step(cx, session) {
            Ok((step, route)) if !self.steps.gather_feeds(cx, session, route.root) => {
                self.note_silence_of_plan(cx, self.steps.next_caller(session), step);
                Turn::Passed
            }
            Ok(_) if self.shards.holds_steps_back() => Turn::Passed,
            Ok((step, route)) => self.launch_step(cx, session, step, &route),
            Err(wait) => self.hold_or_fail_step(cx, session, wait),
        }
    }

    fn hold_or_fail_step(&mut self, cx: &mut Context, session: SessionId, wait: Wait) -> Turn {
        let (caller, is_trouble) = (self.steps.next_caller(session), matches!(wait, Wait::Trouble(..)));
        self.note_waits(cx, [(caller, wait.clone())]);
        if matches!(wait, Wait::Busy) && self.steps.goes_first(session, cx.now) {
            return Turn::Held;
        }
        let turn = self.steps.wait_or_fail(cx, session, wait);
        if is_trouble && matches!(turn, Turn::Taken) {
            self.accounts.note_given_up(caller);
            self.give_up_expired_calls(cx);
        }
        turn
    }

    /// Does whatever is next towards being able to launch a session's next step, and gives its plan once it can be.
    fn prepare_step(
        &mut self,
        cx: &mut Context,
        session: SessionId,
    ) -> Result<(Fingerprint, Arc<Route>), Wait> {
        self.durability.check_store(cx, self.steps.highest_next_number(cx))?;
        let step = self.steps.choose_plan(session, |full, rows, feeds, oversize| {
            self.plans.choose(cx, full, rows, feeds, oversize)
        });
        let budget = self.budget();
        let route = self.plans.prepare(cx, &mut self.shards, budget, step);
        if matches!(route, Err(Wait::Busy)) {
            self.note_silence_of_plan(cx, self.steps.next_caller(session), step);
        }
        let route = route?;
        self.plans.check_quota(cx, step)?;
        self.plans.check_author(cx, session, step, &route)?;
        // A step may run only if it could be proved to have committed.
        if self.durability.end_rest(cx) {
            self.appoint_witnesses(cx);
        }
        self.durability.check_witnesses(cx)?;
        Ok((step, route))
    }

    fn launch_step(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        step: Fingerprint,
        route: &Arc<Route>,
    ) -> Turn {
        if !self.monitor.is_tracing()
            && self.steps.are_next(session, step, REVIEWED_STEPS as usize)
            && self.shards.take_first_look(cx, step, &route.variables, |step| self.plans.is_compiled(step))
        {
            self.monitor.trace_for_heat(cx, step, route.plan);
        }
        let is_holder = |machine| self.shards.is_holder(machine);
        let absent = self.plans.absentees(step, route.plan);
        let places = route.places().filter(|place| !absent.has(place.machine()));
        let trace = |key, graph: &_| self.monitor.mark_for_trace(key, graph, route.plan, places, is_holder);
        match self.steps.launch_next(cx, session, route, &self.plans, &self.snapshots, trace) {
            Ok(has_predecessor) => {
                self.plans.note_launch(step, has_predecessor);
                Turn::Taken
            }
            Err(turn) => turn,
        }
    }

    /// Settles every slot of the order that is due.
    pub(super) fn settle_due_slots(&mut self, cx: &mut Context) {
        self.steps.note_collections(cx);
        while self.dropped_by.is_none() {
            self.drop_unwanted_variables(cx);
            let Some(due) = self.steps.next_due(|request| self.can_perform(cx, request)) else {
                if self.steps.take_back_readers(cx) {
                    continue;
                }
                let Some((abort, machines)) = self.steps.abort_attempts(cx) else { break };
                self.shards.announce_abort(cx, &abort, machines);
                self.plans.check_readiness_again();
                continue;
            };
            match self.steps.settle(cx, due) {
                Some(Settled::Committed(committed)) => self.answer_commit(cx, committed),
                Some(Settled::Failed(failed)) => self.fail_step(cx, failed),
                Some(Settled::Barrier(barrier)) => self.perform(cx, barrier),
                None => {}
            }
        }
        if self.steps.must_clear_aborted_slots(cx) {
            self.end_epoch_for_free(
                cx,
                "a step failed, was cancelled or was refused memory, or a variable was dropped",
            );
        }
        self.steps.pass_on_lone_turn(cx);
        self.steps.note_durable(cx);
        self.monitor.note_durable(cx, self.durability.proven_change_count(cx.state(self.id)));
    }

    fn answer_commit(&mut self, cx: &mut Context, committed: CommittedStep) {
        let CommittedStep {
            key,
            number,
            caller,
            request_key,
            planned,
            route,
            arrived,
            launched,
            fetches,
            parcel,
        } = committed;
        self.accounts.note_commit(caller, cx.now);
        self.plans.provisional_mut().keep_those_of(cx, self.id, &planned.step);
        let times = StepTimes { number, root: route.root, arrived, launched, recorded: cx.now };
        self.monitor.note_traced_outcome(key, Ok(()), cx.now);
        let fetch = |position: usize| match &parcel {
            Some(parcel) => parcel.items.get(position)?.value(),
            None => fetches.get(position),
        };
        self.monitor.note_commit(cx, times, &request_key, &planned.step, fetch);
        let (step, plan) = (planned.fingerprint, route.plan);
        let (can_trace, is_review_wanted) = (!self.monitor.is_tracing(), self.shards.wants_review(step));
        if let Some(instructions) =
            self.plans.time_step(cx, step, plan, launched, can_trace, is_review_wanted)
        {
            self.monitor.trace_for_review(cx, step, plan, instructions);
        }
        let reply = match parcel {
            Some(parcel) => Reply::CommittedWithParcel(number, parcel.items, parcel.id),
            None => Reply::Committed(number, fetches),
        };
        if cx.state(self.id).is_unpublished(number) {
            self.durability.reply_when_published(cx, caller, reply);
        } else {
            cx.out.reply_after_log(caller, Ok(reply));
        }
    }

    fn fail_step(&mut self, cx: &mut Context, failed: FailedAttempt) {
        match failed.failure.shortage {
            _ if failed.failure.is_transient => {
                self.steps.fail_for_now(cx, failed, |why| Error::Unavailable(why.to_string()))
            }
            Some(shortage) => self.answer_shortage(cx, failed, shortage),
            None => self.blame_step(cx, failed),
        }
    }

    /// Tries a step that was refused memory alone, then on other tasks, and then with what it replaces on disk. It fails only if none helps.
    ///
    /// Rule: a step is never blamed for the room that a save or a read has, or that is on a machine which is away.
    fn answer_shortage(&mut self, cx: &mut Context, failed: FailedAttempt, shortage: Shortage) {
        log_in!(info, cx.state(self.id), why = failed.failure.message, "a step was refused memory");
        let step = self.steps.work_of(&failed).0.fingerprint;
        let beside_others = shortage.task.filter(|_| shortage.is_crowded);
        if beside_others.is_some_and(|task| self.plans.plan_without_backups(step, failed.plan, task)) {
            return self.steps.retry_alone(cx, &failed, true);
        }
        let is_spilling = shortage.is_behind_writes && self.plans.may_spill(step);
        if self.steps.may_fit_alone(&failed, shortage.is_crowded || shortage.is_behind_pins || is_spilling) {
            self.plans.run_singly(failed.plan, cx.now);
            return self.steps.retry_alone(cx, &failed, false);
        }
        if shortage.is_behind_pins {
            let why = "saves or reads hold the room that the step needs, and its task's disk cannot take their old versions";
            return self
                .steps
                .fail_for_now(cx, failed, |error| Error::Unavailable(format!("{why}: {error}")));
        }
        let (planned, feeds) = self.steps.work_of(&failed);
        let (was_alone, has_fixed_sizes) = (!shortage.is_crowded, planned.has_fixed_sizes());
        if was_alone
            && !is_spilling
            && planned.cramped_bytes.is_none()
            && shortage.task.is_some_and(|task| self.plans.plan_with_less_of(step, task))
        {
            return self.steps.retry_alone(cx, &failed, true);
        }
        if !has_fixed_sizes {
            self.plans.forget_feeds(step, feeds);
            if shortage
                .task
                .is_some_and(|task| was_alone && self.steps.retry_with_more_room(cx, &failed, task))
            {
                return;
            }
        }
        if shortage.is_behind_writes && self.plans.allow_spilling(step) {
            self.steps.retry_alone(cx, &failed, true);
        } else if was_alone
            && has_fixed_sizes
            && !shortage.task.is_some_and(|task| cx.may_regain_memory(task))
        {
            self.steps.fail_for_now(cx, failed, Error::Placement);
        } else if !self.plans.has_lacked_workers(step) {
            self.blame_step(cx, failed);
        } else if cx.lacks_workers() {
            let why = "machines are silent or slow, and the step does not fit on the rest";
            self.steps.fail_for_now(cx, failed, |error| Error::Unavailable(format!("{why}: {error}")));
        } else {
            self.plans.plan_with_all_workers(step);
            self.steps.retry_alone(cx, &failed, true);
        }
    }

    fn blame_step(&mut self, cx: &mut Context, failed: FailedAttempt) {
        let (planned, feeds) = self.steps.work_of(&failed);
        self.plans.forget_feeds(planned.fingerprint, feeds);
        let key = failed.key;
        let error = self.steps.fail(cx, failed);
        self.monitor.note_traced_outcome(key, Err(&error), cx.now);
        self.monitor.note_failure(&error);
    }
}
