//! Gives sessions their turns, and launches their steps.

use std::sync::Arc;
use std::time::Duration;

use stepwise_graph::Step;
use stepwise_protocol::client::{Error, Request, SessionId};
use stepwise_protocol::control::Command;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::step::{Launch, Watermark};
use stepwise_protocol::{StepKey, StepNumber, TraceId};

use super::Steps;
use super::keys::KeyHash;
use super::order::{Attempt, Slot};
use super::requests::{Barrier, PendingRequest, RequestKind, SubmittedStep};
use crate::cluster::faults::Suspect;
use crate::context::Context;
use crate::outbox::Caller;
use crate::planner::Fingerprint;
use crate::plans::{Compiled, Feeds, Oversize, Plans, Route, TouchedRows};
use crate::shards::Shards;
use crate::snapshots::Snapshots;
use crate::wait::Wait;

/// How many windows of commits may be on their way to the log, for each session. Shards keep them all, to undo.
const WINDOWS_AHEAD_OF_LOG: usize = 3;
/// However many sessions there are, neither those nor the running steps take more windows than this.
const MOST_WINDOWS: usize = 32;
/// How many of a session's barriers may be in the order. The rest stay in its queue, where nothing searches through them.
const BARRIERS_IN_ORDER: usize = 4;
/// How often the watermark goes to every machine, for those that no launch reaches.
const SPREAD_EVERY: Duration = Duration::from_secs(1);

/// What came of a session's turn.
pub enum Turn {
    Taken,
    Passed,
    /// Its step must run alone or go first, so no other may start.
    Held,
}

impl Steps {
    /// Has workspaces of lower priority give way, for as long as this one is busy.
    pub fn claim_precedence(&self, cx: &mut Context) {
        if let Some(attempt) = self.order.slots.back().and_then(|slot| slot.attempt.as_ref()) {
            cx.precedence.note_busy(self.id, cx.priority(self.id), attempt.route.footprint(), cx.now);
        }
    }

    /// How many sessions have anything in their queues.
    pub fn sessions_waiting(&self) -> usize {
        self.turns.len()
    }

    /// The session at this place in the order of turns.
    pub fn session_at(&self, place: usize) -> Option<SessionId> {
        self.turns.get(place).copied()
    }

    /// Sends a session that has taken its turn to the back.
    pub fn end_turn(&mut self, id: SessionId) {
        self.turns.retain(|&session| session != id);
        if !self.sessions[&id].queue.is_empty() {
            self.turns.push_back(id);
        }
    }

    /// Tells every machine what it may forget, when that has changed.
    ///
    /// Rule: not only shards keep things until then. So do the senders to a part that has a backup, and a laggard its unfinished runs.
    pub fn spread_watermark(&mut self, cx: &mut Context, shards: &Shards, snapshots: &Snapshots) {
        let watermark = self.watermark(cx, snapshots);
        // What this workspace's last steps replaced may be all that is in the way of another's lone turn.
        let is_urgent = || {
            self.order.running == 0
                && self.is_held_back_from_elsewhere(cx, |task| shards.is_holder(task.machine))
        };
        if watermark != self.spread && (cx.now - self.spread_at >= SPREAD_EVERY || is_urgent()) {
            let epoch = cx.state(self.id).epoch;
            let mut reached_all = true;
            // Launches carry it, so while steps flow this costs the leader no message.
            let lately =
                self.order.attempts().last().filter(|attempt| cx.now - attempt.launched < SPREAD_EVERY);
            for machine in shards.machines() {
                let is_launched_on = |attempt: &Attempt| attempt.counts_on(Suspect::Machine(machine));
                if shards.has_entered(machine) && !lately.is_some_and(is_launched_on) {
                    cx.command_at_once(machine, Command::Advance(self.id, epoch, watermark.clone()));
                } else {
                    reached_all = false;
                }
            }
            self.spread_at = cx.now;
            if reached_all {
                self.spread = watermark;
            }
        }
    }

    /// Notes that some machine may have missed the last watermark.
    pub fn spread_again(&mut self) {
        self.spread = Watermark::default();
    }

    /// A pin is taken when its step is the last to have committed, so no watermark passes it before.
    pub(super) fn watermark(&self, cx: &Context, snapshots: &Snapshots) -> Watermark {
        let (saving, others) = snapshots.pins_by_kind();
        let restore_point = Some(cx.state(self.id).saving.restore_point());
        Watermark { restore_point, row_pins: snapshots.row_pins(), ..self.order.watermark(others, saving) }
    }

    /// The barrier at the front of a session's queue, if that is what is there.
    pub fn next_barrier(&self, id: SessionId) -> Option<(Caller, &Request)> {
        let pending = self.sessions[&id].queue.front()?;
        Some((pending.caller, pending.barrier()?))
    }

    /// Whether a session's next barrier may leave its queue.
    pub fn has_room_for_barrier(&self, id: SessionId) -> bool {
        let own = self.order.slots.iter().filter(|slot| slot.pending.session == id);
        own.filter(|slot| slot.pending.barrier().is_some()).count() < BARRIERS_IN_ORDER
    }

    /// Moves a session's next barrier into the order. But one that is ready, and has nothing of its own session's to wait for,
    /// goes ahead of the steps that are running: it is given to the caller to perform.
    pub fn place_barrier(&mut self, id: SessionId, is_ready: bool) -> Option<Barrier> {
        let pending = self.next_of(id);
        if self.order.has_any_of(id) || !is_ready {
            self.order.push(Slot { pending, attempt: None });
            return None;
        }
        self.awaited_barrier(pending)
    }

    /// Ends a session's turn early if it has no step, is behind with its replies, or has a step that has committed or is ruled out.
    pub fn skip_turn(&mut self, cx: &mut Context, id: SessionId) -> Option<Turn> {
        let Some(step) = self.sessions[&id].queue.front().and_then(PendingRequest::step) else {
            return Some(Turn::Taken);
        };
        if self.is_behind(cx, id) {
            return Some(Turn::Passed);
        }
        let outcome = self.first_outcome(cx, step);
        if outcome.is_none() && !self.is_ruled_out(step) {
            return None;
        }
        let pending = self.next_of(id);
        self.stop_counting(&pending);
        let refusal = || self.answer_ruled_out(cx, pending.step().expect("it was a step"));
        let outcome = outcome.unwrap_or_else(refusal);
        cx.out.reply(pending.caller, outcome);
        Some(Turn::Taken)
    }

    /// Whether a session's next step would make a dropped variable again, before a save that is ahead of it has its place.
    pub fn would_add_to_earlier_save(&self, cx: &Context, id: SessionId) -> bool {
        let is_own_save =
            |it: &PendingRequest| it.session == id && it.barrier().is_some_and(Request::is_save);
        let mut variables = self.front_step(id).compiled.step.graph.variables().iter();
        self.order.slots.len() > self.order.running
            && self.order.slots.iter().any(|slot| is_own_save(&slot.pending))
            && variables.any(|it| cx.metadata(self.id).variable(&it.name).is_none())
    }

    /// Has `choose` pick the plan for a session's next step, from its graph, its rows and its feeds.
    pub fn choose_plan(
        &mut self,
        id: SessionId,
        choose: impl FnOnce(&Arc<Compiled>, &mut TouchedRows, &Feeds, Oversize) -> Arc<Compiled>,
    ) -> Fingerprint {
        let next = self.sessions.get_mut(&id).and_then(|session| session.queue.front_mut());
        let Some(PendingRequest { kind: RequestKind::Step(step), .. }) = next else {
            unreachable!("a step has its turn")
        };
        step.planned = choose(&step.compiled, &mut step.rows, &step.feeds, step.oversize);
        step.planned.fingerprint
    }

    /// Whether a session's first so many requests, running or queued, are all of one compiled step.
    pub fn are_next(&self, id: SessionId, step: Fingerprint, count: usize) -> bool {
        let running = self.order.slots.iter().map(|slot| &slot.pending).filter(|it| it.session == id);
        let first = running.chain(&self.sessions[&id].queue).take(count).filter_map(PendingRequest::step);
        first.filter(|it| it.compiled.fingerprint == step).count() == count
    }

    /// Whether a session's next step has been restarted so often that others must wait for it to be launched first.
    pub fn goes_first(&self, id: SessionId, now: Duration) -> bool {
        self.front_step(id).restart_costs.has_head_start(now)
    }

    /// Launches a session's next step on a plan that is ready, and says whether it continues a succession. If it cannot be
    /// launched yet, gives what has come of the turn instead. `trace` gives the trace that an attempt belongs to.
    pub fn launch_next(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        route: &Arc<Route>,
        plans: &Plans,
        snapshots: &Snapshots,
        trace: impl FnOnce(StepKey, &Step) -> Option<TraceId>,
    ) -> Result<bool, Turn> {
        let key = self.front_step(id).key;
        if !self.has_room(cx, id, route) || self.is_running(key) {
            return Err(Turn::Passed);
        }
        if !self.order.has_memory_for(plans.memory_share(route)) {
            return Err(Turn::Passed);
        }
        if !self.has_memory(cx, id, route, plans) || self.may_be_ruled_out(self.front_step(id)) {
            return Err(Turn::Passed);
        }
        let goes_ahead = self.may_go_ahead(id, self.front_step(id), route).ok_or(Turn::Passed)?;
        let outranked = cx.precedence.outranked(cx.priority(self.id), route.footprint());
        if outranked.is_some()
            && (self.order.running_of(id) > 0
                || !cx.precedence.admits(self.id, cx.tenant_id(self.id), cx.now))
        {
            return Err(Turn::Passed);
        }
        if self.needs_isolation(cx, key) {
            if self.order.running > 0 || self.must_await_other_isolation(cx, self.front_step(id), route) {
                return Err(Turn::Held);
            }
            cx.isolated.insert(self.id, route.tasks().collect());
        }
        let pending = self.next_of(id);
        let step = pending.step().expect("it was a step");
        let (attempt, has_predecessor) =
            self.launch(cx, (id, step), route.clone(), goes_ahead, (plans, snapshots), trace);
        outranked.inspect(|&width| cx.precedence.note_launched(attempt.key, width, cx.now));
        self.crashes.note_launch(key);
        self.order.push(Slot { pending, attempt: Some(attempt) });
        Ok(has_predecessor)
    }

    /// Notes that no session can take another turn just now, so that a full window is next refilled several steps at a time.
    pub fn stop_filling(&mut self) {
        self.order.filling = false;
    }

    /// Has a session's next step wait, or fails it if waiting will not help or has gone on for too long.
    pub fn wait_or_fail(&mut self, cx: &mut Context, id: SessionId, wait: Wait) -> Turn {
        let pending = self.sessions.get_mut(&id).and_then(|session| session.queue.front_mut());
        match pending.expect("a step is waiting").patience.wait_or_fail(wait, cx.now, &cx.settings) {
            None => return Turn::Passed,
            // A machine may join, and make room for the next step, just after this one has found none.
            Some(
                error
                @ (Error::Unavailable(_) | Error::Checkpoint(_) | Error::Placement(_) | Error::Limit(_)),
            ) => self.give_up(cx, id, self.next_caller(id).call, &error),
            Some(error) => {
                let pending = self.next_of(id);
                self.stop_counting(&pending);
                let answer = self.answer_rejected(cx, pending.step().expect("it was a step"), error);
                cx.out.reply(pending.caller, answer);
            }
        }
        Turn::Taken
    }

    /// Whose request is at the front of a session's queue.
    pub fn next_caller(&self, id: SessionId) -> Caller {
        self.sessions[&id].queue.front().expect("it has its turn").caller
    }

    fn front_step(&self, id: SessionId) -> &SubmittedStep {
        self.sessions[&id].queue.front().and_then(PendingRequest::step).expect("a step has its turn")
    }

    fn next_of(&mut self, id: SessionId) -> PendingRequest {
        self.sessions.get_mut(&id).and_then(|session| session.queue.pop_front()).expect("it has its turn")
    }

    /// The highest number that the running steps and one more could take.
    pub fn highest_next_number(&self, cx: &Context) -> StepNumber {
        StepNumber(cx.metadata(self.id).committed.0 + self.order.running as u64 + 1)
    }

    /// Whether another request with this key is in flight. A retry waits for that one, and then finds its outcome.
    fn is_running(&self, key: KeyHash) -> bool {
        let mut running = self.order.slots.iter().filter_map(|slot| slot.pending.step());
        self.keys.attempts(key) > 1 && running.any(|step| step.key == key)
    }

    /// Whether a step is in flight whose key could rule this one out, by committing before it.
    fn may_be_ruled_out(&self, step: &SubmittedStep) -> bool {
        let running = || self.order.slots.iter().filter_map(|slot| slot.pending.step());
        step.unless.iter().any(|&key| running().any(|earlier| earlier.key.reaches(key)))
    }

    /// Each session has a share of its own, so that another's long steps cannot keep it waiting.
    fn has_room(&self, cx: &Context, session: SessionId, route: &Route) -> bool {
        let (order, window) = (&self.order, cx.settings.in_flight);
        let own = order.running_of(session);
        let share = (2 * window / (order.sessions_running() + usize::from(own == 0))).max(1);
        // A full window is refilled a quarter at a time, so that those steps' launches and ids share their wake-ups. But a step
        // that is held back is one fewer for the others to look ahead to.
        let slack = if order.filling || route.looks_ahead { 1 } else { window.div_ceil(4) };
        !cx.isolated.contains_key(&self.id)
            // It waits for the answers to all that has committed, and would never catch up with a busy session.
            && !order.is_waiting(|request| matches!(request, Request::DropWorkspace))
            && own + slack <= window
            && (own < share || order.running + slack <= 2 * window)
            && order.running < MOST_WINDOWS * window
            && order.undurable() < window * MOST_WINDOWS.min(WINDOWS_AHEAD_OF_LOG * self.sessions.len())
    }

    fn has_memory(&self, cx: &Context, session: SessionId, route: &Route, plans: &Plans) -> bool {
        !self.would_crowd(session, route, |route| plans.runs_singly(route))
            && !self.awaits_lone_turn(cx, session, route)
    }

    /// A launch need not wait for the log: its machines have acknowledged the epoch, which they heard of only
    /// once it was durable, and so is its watermark.
    fn launch(
        &mut self,
        cx: &mut Context,
        (session, step): (SessionId, &SubmittedStep),
        route: Arc<Route>,
        goes_ahead: bool,
        (plans, snapshots): (&Plans, &Snapshots),
        trace: impl FnOnce(StepKey, &Step) -> Option<TraceId>,
    ) -> (Attempt, bool) {
        let state = cx.state(self.id);
        let key = StepKey { workspace: self.id, epoch: state.epoch, ticket: self.order.take_ticket(state) };
        let (versions, shard_versions) = self.order.take_versions(state, &route, key.version(), goes_ahead);
        let pins = if goes_ahead { self.order.pins_of_present(state) } else { Vec::new() };
        let is_written = |variable: &_| route.writes_to(variable);
        let predecessors =
            self.order.successions.extend(key, route.plan, &route.variables, &versions, is_written);
        let has_predecessor = !predecessors.is_empty();
        let trace = trace(key, &step.compiled.step);
        let gaps = plans.absentees(step.planned.fingerprint, route.plan).clone();
        assert!(route.redundancy.spans(&gaps), "a launch reaches a machine of every part");
        Probe::LaunchLeftMachineOut.hit_if(!gaps.machines.is_empty());
        let launch = Launch {
            key,
            plan: route.plan,
            versions,
            shard_versions,
            predecessors,
            watermark: self.watermark(cx, snapshots),
            priority: cx.priority(self.id),
            tenant: cx.tenancy(self.id),
            trace,
            reader: route.writes.is_empty().then_some(session),
            may_spill: plans.may_spill(step.planned.fingerprint),
            absent: gaps.machines.iter().copied().collect(),
        };
        cx.command_at_once(route.root, Command::Launch(launch, step.fed(cx)));
        let (outcome, parcel, reserved_number, is_withdrawn) = Default::default();
        let launched = cx.now;
        let attempt =
            Attempt { key, route, gaps, launched, outcome, parcel, reserved_number, pins, is_withdrawn };
        (attempt, has_predecessor)
    }
}
