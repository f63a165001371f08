//! Gives sessions their turns, and launches their steps.

use std::sync::Arc;
use std::time::Duration;

use stepwise_protocol::client::{Error, Priority, Request, SessionId};
use stepwise_protocol::control::Command;
use stepwise_protocol::step::{Launch, Watermark};
use stepwise_protocol::{StepId, StepKey};

use super::keys::KeyHash;
use super::order::{Flight, Slot};
use super::sessions::{Item, Job, Submitted};
use crate::context::Context;
use crate::wait::Wait;
use crate::workspace::Workspace;
use crate::workspace::plans::Route;

/// How many windows of commits may be on their way to the log, for each session. Shards keep them all, to undo.
const WINDOWS_AHEAD_OF_LOG: usize = 3;
/// However many sessions there are, neither those nor the running steps take more windows than this.
const MOST_WINDOWS: usize = 32;
/// How often the watermark goes to every shard, for those that no launch reaches.
const SPREAD_EVERY: Duration = Duration::from_secs(1);
/// Feeds of this size can hold up a ping that follows them.
const BULK_BYTES: usize = 128 << 10;

/// What came of a session's turn.
enum Turn {
    Taken,
    Passed,
    /// Its step must run alone or go first, so no other may start.
    Held,
}

impl Workspace {
    /// Has workspaces of lower priority give way, for as long as this one is busy.
    pub fn claim_precedence(&self, cx: &mut Context) {
        if let Some(flight) = self.order.slots.back().and_then(|slot| slot.flight.as_ref()) {
            cx.precedence.note_busy(self.id, cx.priority(self.id), flight.route.footprint(), cx.now);
        }
    }

    /// Gives each waiting session a turn. Says whether any took it.
    pub fn take_turns(&mut self, cx: &mut Context) -> bool {
        let mut taken = false;
        // Those that pass keep their places, so the first of them gets the next free slot.
        let mut at = 0;
        for _ in 0..self.turns.len() {
            let Some(&id) = self.turns.get(at).filter(|_| self.dropped_by.is_none()) else { break };
            match self.take_turn(cx, id) {
                Turn::Passed => at += 1,
                Turn::Held => break,
                Turn::Taken => {
                    taken = true;
                    self.turns.retain(|&session| session != id);
                    if !self.sessions[&id].queue.is_empty() {
                        self.turns.push_back(id);
                    }
                }
            }
        }
        taken
    }

    /// Tells every shard what it may forget, when that has changed.
    pub fn spread_watermark(&mut self, cx: &mut Context) {
        let watermark = self.watermark(cx);
        if watermark != self.order.spread && cx.now - self.order.spread_at >= SPREAD_EVERY {
            let epoch = cx.state(self.id).epoch;
            let mut reached_all = true;
            // Launches carry it, so while steps flow this costs the leader no message.
            let lately = self.order.flights().last().filter(|flight| cx.now - flight.launched < SPREAD_EVERY);
            for machine in self.shards.holders() {
                if self.shards.has_entered(machine) && !lately.is_some_and(|flight| flight.route.has(machine))
                {
                    cx.command_at_once(machine, Command::Advance(self.id, epoch, watermark.clone()));
                } else {
                    reached_all = false;
                }
            }
            self.order.spread_at = cx.now;
            if reached_all {
                self.order.spread = watermark;
            }
        }
    }

    /// The tickets as of which a save or a read needs the shards.
    pub fn pins(&self) -> impl Iterator<Item = StepId> {
        self.reads.pins().chain(self.saves.pins())
    }

    /// A pin is taken when its step is the last to have committed, so no watermark passes it before.
    fn watermark(&self, cx: &Context) -> Watermark {
        let (saving, others) = self.saves.pins_by_kind();
        let restore_point = Some(cx.state(self.id).saving.restore_point());
        Watermark { restore_point, ..self.order.watermark(self.reads.pins().chain(others), saving) }
    }

    fn take_turn(&mut self, cx: &mut Context, id: SessionId) -> Turn {
        let Some(item) = self.sessions[&id].queue.front() else { return Turn::Taken };
        let Some(step) = item.step() else { return self.place_barrier(cx, id) };
        if self.sessions[&id].is_behind {
            return Turn::Passed;
        }
        if let Some(outcome) = self.first_outcome(cx, step) {
            let item = self.next_of(id);
            self.discharge(&item);
            cx.out.reply(item.caller, outcome);
            return Turn::Taken;
        }
        let key = step.key;
        let goes_first = step.restart_costs.has_head_start(cx.now);
        let prepared =
            self.durability.check_store(cx, self.next_step(cx)).and_then(|()| self.prepare_next_of(cx, id));
        let route = match prepared.and_then(|route| self.check_durability(cx).map(|()| route)) {
            Ok(route) => route,
            Err(Wait::Busy) if goes_first => return Turn::Held,
            Err(wait) => return self.bear(cx, id, wait),
        };
        if !self.has_room(cx, id, &route) || self.has_enough_of(&route) || self.is_running(key) {
            return Turn::Passed;
        }
        let priority = cx.priority(self.id);
        let outranked = cx.precedence.outranked(priority, route.footprint());
        if outranked.is_some() && (self.order.running_of(id) > 0 || !cx.precedence.admits(self.id, cx.now)) {
            return Turn::Passed;
        }
        if self.needs_trial(cx, key) {
            if self.order.running > 0 || cx.trial.is_some() {
                return Turn::Held;
            }
            cx.trial = Some(self.id);
        }
        let item = self.next_of(id);
        let flight = self.launch(cx, item.step().expect("it was a step"), route, priority);
        outranked.inspect(|&width| cx.precedence.launched(flight.key, width, cx.now));
        self.order.suspects.note_launch(key);
        self.order.push(Slot { item, flight: Some(flight) });
        Turn::Taken
    }

    /// Chooses the plan for a session's next step, and does whatever is next towards being able to launch it.
    fn prepare_next_of(&mut self, cx: &mut Context, id: SessionId) -> Result<Arc<Route>, Wait> {
        let next = self.sessions.get_mut(&id).and_then(|session| session.queue.front_mut());
        let Some(Item { job: Job::Step(step), .. }) = next else { unreachable!("a step has its turn") };
        step.planned = self.plans.choose(cx, cx.metadata(self.id), &step.compiled, &mut step.rows);
        let fingerprint = step.planned.fingerprint;
        self.plans.entry(fingerprint).tuning.feeds.observe(&step.compiled.step, &step.feeds);
        self.prepare(cx, fingerprint)
    }

    fn place_barrier(&mut self, cx: &mut Context, id: SessionId) -> Turn {
        let front = self.sessions[&id].queue.front().expect("the mark is there");
        if self.plans.is_compiling_before(front.caller) {
            return Turn::Passed;
        }
        let item = self.next_of(id);
        if self.order.has_any_of(id) || !self.can_perform(cx, &item) {
            self.order.push(Slot { item, flight: None });
        } else {
            // With nothing of its own session's to wait for, it goes ahead of the steps that are running.
            self.perform(cx, item);
        }
        Turn::Taken
    }

    fn bear(&mut self, cx: &mut Context, id: SessionId, wait: Wait) -> Turn {
        self.note_wait(cx, &wait);
        let item = self.sessions.get_mut(&id).and_then(|session| session.queue.front_mut());
        match item.expect("a step is waiting").patience.bear(wait, cx) {
            None => return Turn::Passed,
            // A machine may join, and make room for the next step, just after this one has found none.
            Some(
                error
                @ (Error::Unavailable(_) | Error::Checkpoint(_) | Error::Placement(_) | Error::Limit(_)),
            ) => self.fail_queued_steps(cx, id, &error),
            Some(error) => {
                let item = self.next_of(id);
                self.discharge(&item);
                let verdict = self.verdict(cx, item.step().expect("it was a step"), error);
                cx.out.reply(item.caller, verdict);
            }
        }
        Turn::Taken
    }

    fn next_of(&mut self, id: SessionId) -> Item {
        self.sessions.get_mut(&id).and_then(|session| session.queue.pop_front()).expect("it has its turn")
    }

    /// The highest number that the running steps and one more could take.
    pub fn next_step(&self, cx: &Context) -> StepId {
        StepId(cx.metadata(self.id).committed.0 + self.order.running as u64 + 1)
    }

    /// Whether there is no memory for another step of this plan.
    fn has_enough_of(&self, route: &Route) -> bool {
        let running = self.order.flights().filter(|flight| flight.route.plan == route.plan);
        running.count() >= if self.plans.runs_singly(route.plan) { 1 } else { route.most_in_flight as usize }
    }

    /// A retry waits for the attempt in flight, and then finds its outcome.
    fn is_running(&self, key: KeyHash) -> bool {
        let mut running = self.order.slots.iter().filter_map(|slot| slot.item.step());
        self.keys.attempts(key) > 1 && running.any(|step| step.key == key)
    }

    /// Each session has a share of its own, so that another's long steps cannot keep it waiting.
    fn has_room(&self, cx: &Context, session: SessionId, route: &Route) -> bool {
        let (order, window) = (&self.order, cx.settings.in_flight);
        let own = order.running_of(session);
        let share = (2 * window / (order.sessions_running() + usize::from(own == 0))).max(1);
        let slack = if order.filling { 1 } else { burst(window, route) };
        cx.trial != Some(self.id)
            && !self.streams.hold_steps()
            // It waits for the answers to all that has committed, and would never catch up with a busy session.
            && !order.is_waiting(|request| matches!(request, Request::DropWorkspace))
            && own + slack <= window
            && (own < share || order.running + slack <= 2 * window)
            && order.running < MOST_WINDOWS * window
            && order.undurable() < window * MOST_WINDOWS.min(WINDOWS_AHEAD_OF_LOG * self.sessions.len())
    }

    /// A launch need not wait for the log: its machines have acknowledged the epoch, which they heard of only
    /// once it was durable, and so is its watermark.
    fn launch(
        &mut self,
        cx: &mut Context,
        step: &Submitted,
        route: Arc<Route>,
        priority: Priority,
    ) -> Flight {
        let state = cx.state(self.id);
        let key = StepKey { workspace: self.id, epoch: state.epoch, ticket: self.order.take_ticket(state) };
        let (versions, shard_versions) = self.order.take_versions(state, &route, key.version());
        let is_written = |variable: &_| route.writes.contains(variable);
        let predecessors =
            self.order.successions.extend(key, route.plan, &route.variables, &versions, is_written);
        self.plans.entry(step.planned.fingerprint).tuning.note_launch(!predecessors.is_empty());
        let trace = self.mark_for_trace(key, &step.compiled.step, &route);
        let launch = Launch {
            key,
            plan: route.plan,
            versions,
            shard_versions,
            predecessors,
            watermark: self.watermark(cx),
            priority,
            tenant: cx.tenancy(self.id),
            trace,
        };
        if step.feeds.iter().map(|feed| feed.bytes().len()).sum::<usize>() >= BULK_BYTES {
            cx.health.note_bulk(route.root);
        }
        cx.command_at_once(route.root, Command::Launch(launch, step.feeds.clone()));
        Flight { key, route, launched: cx.now, outcome: None, reserved_number: None }
    }
}

/// How many steps refill a full window at a time: half of it, if the rest is twice what keeps the workers busy.
fn burst(window: usize, route: &Route) -> usize {
    window.div_ceil(if 4.0 * route.overlap <= window as f64 { 2 } else { 4 })
}
