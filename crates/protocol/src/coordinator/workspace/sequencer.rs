//! Gives steps their places in the order, launches them, and commits them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stepwise_graph::GraphError;
use stepwise_tensor::Tensor;

use super::Workspace;
use super::epochs::Suspects;
use super::plans::Route;
use super::sessions::{Item, Job, Submitted};
use crate::client::{Error, Reply, SessionId};
use crate::control::Command;
use crate::coordinator::context::Context;
use crate::coordinator::wait::Wait;
use crate::ledger::change::{Commit, Edit, SessionEdit};
use crate::ledger::workspace::{KEPT_BYTES_A_STEP, WorkspaceState, weight};
use crate::step::{Failure, Launch, Watermark};
use crate::{StepId, StepKey, VariableId, Version};

/// How many windows of steps may be launched beyond the durable ones. Shards keep them all, to undo.
const WINDOWS_AHEAD_OF_LOG: u64 = 4;
/// How often the watermark goes to every shard, for those that no launch reaches.
const SPREAD_EVERY: Duration = Duration::from_secs(1);

/// The part of the order that has not committed.
#[derive(Debug, Default)]
pub(super) struct Order {
    pub slots: VecDeque<Slot>,
    /// How many of the slots are steps.
    pub running: usize,
    /// Whether a step has just been launched. A full window is refilled a quarter at a time, so that the work
    /// which those steps can do ahead shares its frames and wake-ups.
    pub filling: bool,
    /// The version left by the last running step that writes each variable.
    pub tentative: BTreeMap<VariableId, Version>,
    /// Whether something has happened that ends the epoch.
    pub broken: bool,
    pub suspects: Suspects,
    /// The steps that are queued or running, and their feeds.
    pub pending_steps: usize,
    pub pending_bytes: usize,
    /// The last step whose commit is durable. For each record since, its position and last step.
    durable: StepId,
    recorded: VecDeque<(u64, StepId)>,
    spread: Watermark,
    spread_at: Duration,
}

#[derive(Debug)]
pub(super) struct Slot {
    pub item: Item,
    /// A mark has none.
    pub flight: Option<Flight>,
}

/// One attempt at a step.
#[derive(Debug)]
pub(super) struct Flight {
    key: StepKey,
    pub route: Arc<Route>,
    pub launched: Duration,
    outcome: Option<Result<Vec<Tensor>, Failure>>,
}

/// What came of a session's turn.
enum Turn {
    Taken,
    Passed,
    /// Its step must run alone, so no other may start.
    Held,
}

impl Order {
    pub fn new(state: &WorkspaceState) -> Self {
        Self { durable: state.book.committed, ..Self::default() }
    }

    /// Notes that the steps up to this one will be durable with the record at this position.
    pub fn note_recorded(&mut self, position: u64, step: StepId) {
        self.recorded.push_back((position, step));
    }

    /// Notes that some machine may have missed the last watermark.
    pub fn spread_again(&mut self) {
        self.spread = Watermark::default();
    }

    pub fn has_any_of(&self, session: SessionId) -> bool {
        self.slots.iter().any(|slot| slot.item.session == session)
    }

    pub fn flights(&self) -> impl Iterator<Item = &Flight> {
        self.slots.iter().filter_map(|slot| slot.flight.as_ref())
    }
}

impl Workspace {
    pub fn awaits_log(&self) -> bool {
        !self.order.recorded.is_empty()
    }

    /// Notes that an attempt is staged everywhere, or has failed.
    pub fn finished(&mut self, key: StepKey, outcome: Result<Vec<Tensor>, Failure>) {
        // Rule: a transfer is matched by epoch as well as step. So is a report.
        let mut flights = self.order.slots.iter_mut().filter_map(|slot| slot.flight.as_mut());
        if let Some(flight) = flights.find(|flight| flight.key == key) {
            flight.outcome.get_or_insert(outcome);
        }
    }

    /// Settles the front of the order for as long as its outcome is known.
    ///
    /// Rule: a step commits only when every live copy of every shard has staged it, its fetches are in hand, and the steps
    /// before it have committed. The root's report of `Staged` speaks for every machine of the plan.
    pub(super) fn commit(&mut self, cx: &mut Context) {
        while self.dropped_by.is_none() && self.order.slots.front().is_some_and(|slot| self.is_due(slot)) {
            let Slot { item, flight } = self.order.slots.pop_front().expect("there is a front");
            let Some(Flight { key, route, launched, outcome: Some(outcome) }) = flight else {
                self.perform(cx, item);
                continue;
            };
            self.order.running -= 1;
            match outcome {
                Ok(fetches) => {
                    let fingerprint = item.step().expect("only steps fly").compiled.fingerprint;
                    self.time_step(cx, fingerprint, route.plan, launched);
                    self.commit_step(cx, item, key.step, &route, fetches);
                }
                Err(failure) if failure.is_transient => self.fail_for_now(cx, item, failure),
                // Only now is the fault known to be its own: until it was first, its inputs were tentative.
                Err(failure) => {
                    let step = &item.step().expect("only steps fly").compiled.step;
                    let error = blame(step, failure);
                    self.fail_step(cx, item, error);
                    self.end_epoch(cx);
                }
            }
            cx.trial.take_if(|workspace| *workspace == self.id);
        }
        while let Some((_, step)) = self.order.recorded.pop_front_if(|(at, _)| cx.out.is_durable(*at)) {
            self.order.durable = step;
        }
    }

    /// Fails a step by its own fault. The caller ends the epoch.
    pub(super) fn fail_step(&mut self, cx: &mut Context, item: Item, error: GraphError) {
        self.discharge(&item);
        cx.edit(self.id, Edit::Session(item.session, SessionEdit::Failed(item.caller.call, error.clone())));
        cx.out.reply_after_log(item.caller, Err(Error::StepFailed(error)));
    }

    /// Gives each waiting session a turn. Says whether any took it.
    pub(super) fn take_turns(&mut self, cx: &mut Context) -> bool {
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
    pub(super) fn spread_watermark(&mut self, cx: &mut Context) {
        let watermark = self.watermark();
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

    /// The steps as of which a save or a read needs the shards.
    pub(super) fn pins(&self) -> impl Iterator<Item = StepId> {
        self.reads.pins().chain(self.saves.iter().map(|save| save.cut.at))
    }

    /// A pin is taken when its step is the last to have committed, so no watermark passes it before.
    fn watermark(&self) -> Watermark {
        let mut pins: Vec<_> = self.pins().collect();
        pins.sort_unstable();
        pins.dedup();
        Watermark { committed: self.order.durable, pins }
    }

    fn is_due(&self, slot: &Slot) -> bool {
        slot.flight.as_ref().map_or_else(|| self.can_perform(&slot.item), |flight| flight.outcome.is_some())
    }

    fn commit_step(&mut self, cx: &mut Context, item: Item, id: StepId, route: &Route, fetches: Vec<Tensor>) {
        self.discharge(&item);
        let Item { session, caller, job: Job::Step(step), .. } = item else { unreachable!("only steps fly") };
        let kept = if weight(&fetches) <= KEPT_BYTES_A_STEP { fetches.clone() } else { Vec::new() };
        let commit =
            Commit { session, call: caller.call, request: step.request, writes: route.writes.clone(), kept };
        cx.edit(self.id, Edit::Commit(commit));
        assert_eq!(cx.book(self.id).committed, id, "steps commit under the numbers that they ran with");
        cx.out.reply_after_log(caller, Ok(Reply::Committed(id, fetches)));
        self.keys.commit(step.key, id);
        self.order.suspects.acquit(step.key);
        self.order.note_recorded(cx.out.position(), id);
    }

    fn take_turn(&mut self, cx: &mut Context, id: SessionId) -> Turn {
        let Some(item) = self.sessions[&id].queue.front() else { return Turn::Taken };
        let Some(step) = item.step() else { return self.place_mark(cx, id) };
        if self.sessions[&id].is_behind {
            return Turn::Passed;
        }
        if let Some(outcome) = self.first_outcome(cx, step) {
            let item = self.next_of(id);
            self.discharge(&item);
            cx.out.reply(item.caller, outcome);
            return Turn::Taken;
        }
        let (key, fingerprint) = (step.key, step.compiled.fingerprint);
        let stored = self.check_store(cx).and_then(|()| self.check_run(cx, id));
        let route = match stored.and_then(|()| self.prepare(cx, fingerprint)) {
            Ok(route) => route,
            Err(wait) => return self.bear(cx, id, wait),
        };
        // A retry waits for the attempt in flight, and then finds its outcome.
        let mut running = self.order.slots.iter().filter_map(|slot| slot.item.step());
        if !self.has_room(cx) || (self.keys.attempts(key) > 1 && running.any(|step| step.key == key)) {
            return Turn::Passed;
        }
        if self.order.flights().filter(|flight| flight.route.plan == route.plan).count()
            >= route.most_in_flight as usize
        {
            return Turn::Passed;
        }
        if self.order.suspects.must_run_alone(key) {
            if self.order.running > 0 || cx.trial.is_some() {
                return Turn::Held;
            }
            cx.trial = Some(self.id);
        }
        let item = self.next_of(id);
        let flight = self.launch(cx, item.step().expect("it was a step"), route);
        self.order.slots.push_back(Slot { item, flight: Some(flight) });
        self.order.running += 1;
        self.order.filling = true;
        Turn::Taken
    }

    fn place_mark(&mut self, cx: &mut Context, id: SessionId) -> Turn {
        let front = self.sessions[&id].queue.front().expect("the mark is there");
        let can_perform = self.can_perform(front);
        if self.plans.is_compiling_before(front.caller) {
            Turn::Passed
        } else if self.order.has_any_of(id) {
            let item = self.next_of(id);
            self.order.slots.push_back(Slot { item, flight: None });
            Turn::Taken
        } else if can_perform {
            // With nothing of its own session's to wait for, it goes ahead of the steps that are running.
            let item = self.next_of(id);
            self.perform(cx, item);
            Turn::Taken
        } else {
            Turn::Passed
        }
    }

    fn bear(&mut self, cx: &mut Context, id: SessionId, wait: Wait) -> Turn {
        self.note_wait(cx, &wait);
        let item = self.sessions.get_mut(&id).and_then(|session| session.queue.front_mut());
        match item.expect("a step is waiting").patience.bear(wait, cx) {
            None => return Turn::Passed,
            Some(error @ (Error::Unavailable(_) | Error::Checkpoint(_))) => {
                self.fail_queued_steps(cx, id, &error)
            }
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

    pub(super) fn next_step(&self, cx: &Context) -> StepId {
        StepId(cx.book(self.id).committed.0 + self.order.running as u64 + 1)
    }

    fn has_room(&self, cx: &Context) -> bool {
        let is_crowded = || {
            let mut sessions =
                self.turns.iter().chain(self.order.slots.iter().map(|slot| &slot.item.session));
            sessions.next().is_some_and(|first| sessions.any(|other| other != first))
        };
        let (running, window) = (self.order.running, cx.settings.in_flight);
        let slack = if self.order.filling { 1 } else { window.div_ceil(4) };
        cx.trial != Some(self.id)
            && !self.streams.hold_steps()
            && (running + slack <= window || (running + slack <= 2 * window && is_crowded()))
            && self.next_step(cx).0 - self.order.durable.0 <= WINDOWS_AHEAD_OF_LOG * window as u64
    }

    /// A launch need not wait for the log: its machines have acknowledged the epoch, which they heard of only
    /// once it was durable, and so is its watermark.
    fn launch(&mut self, cx: &mut Context, step: &Submitted, route: Arc<Route>) -> Flight {
        let state = cx.state(self.id);
        let key = StepKey { workspace: self.id, epoch: state.epoch, step: self.next_step(cx) };
        // Rule: a read names the version it needs.
        let version =
            |id| self.order.tentative.get(id).copied().unwrap_or_else(|| state.book.catalog[id].version);
        let versions = route.variables.iter().map(version).collect();
        self.order.tentative.extend(route.writes.iter().map(|&id| (id, key.version())));
        let trace = self.mark_for_trace(key.step, &step.compiled.step, &route);
        let launch = Launch { key, plan: route.plan, versions, watermark: self.watermark(), trace };
        cx.command_at_once(route.root, Command::Launch(launch, step.feeds.clone()));
        Flight { key, route, launched: cx.now, outcome: None }
    }
}

pub(super) fn blame(step: &stepwise_graph::Step, Failure { node, message, .. }: Failure) -> GraphError {
    if node.index() < step.graph.nodes().len() {
        step.graph.blame(node, message)
    } else {
        GraphError { operation: "the step".into(), origin: Default::default(), message }
    }
}
