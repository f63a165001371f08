//! Keeps the account of each session's [`Stalls`], tells its client, and gives up the steps and moves that have had too many.
//!
//! A call is stalled while something that it needs is out of reach or silent, while it waits for the recovery from a fault,
//! and for any short work of its own that is then undone. Trouble is charged to the calls that it touches, and to no others.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use stepwise_protocol::PlanId;
use stepwise_protocol::client::{CallId, Error, SessionId};
use stepwise_protocol::stalls::{ArrivingSteps, EVERY_CALL, Headway, Stalls, Waiter};
use stepwise_protocol::timing::{
    LEAST_WAIT, LONG_ATTEMPT, LONGEST_RECOVERY, MOST_STALLED, STEADY, UNNOTICED,
};

use super::Workspace;
use crate::TICK;
use crate::context::Context;
use crate::io::ConnectionId;
use crate::outbox::Caller;
use crate::planner::Fingerprint;
use crate::plans::Route;
use crate::wait::{Stall, Wait};

/// The queued steps are checked for shards that are out of reach at every tick, unless their feeds are so large that the leader
/// would go through more than this in a second.
const CHECKED_BYTES_A_SECOND: f64 = 64e6;

const INTERRUPTED: &str = "it was interrupted by one failure after another";

/// The accounts of one workspace's connections.
#[derive(Debug, Default)]
pub(super) struct Accounts {
    by_connection: BTreeMap<ConnectionId, Account>,
    /// When the workspace last met a fault. The start of the term counts as one.
    fault_at: Duration,
    /// When a fault last ended its epoch. Only such a fault holds up a step that is waiting for its turn.
    interrupted_at: Duration,
    queues_checked_at: Duration,
}

#[derive(Debug, Default)]
struct Account {
    stalls: Stalls,
    /// Each call's waits that came soon after a fault, and are so far taken to have been for the recovery from it.
    recoveries: BTreeMap<CallId, Stalls>,
    /// Its waits for the store. The leader's requests to the store have limits of their own, so only the client acts on these.
    store_stalls: Stalls,
    held_up: Option<HeldUp>,
    /// The latest cause, to explain giving up.
    why: String,
}

/// A step that a silence has lately held up.
#[derive(Debug)]
struct HeldUp {
    call: CallId,
    /// The routes on which that happened, each with its silences since, whether or not the step has stayed on it.
    /// They are copies, since a plan stays installed for as long as its own route is held.
    routes: BTreeMap<PlanId, (Route, Stalls)>,
    /// Its attempts that drains have undone since, and that it has not been charged with.
    drained: Vec<Restart>,
}

/// An attempt at a step that was undone.
#[derive(Debug)]
struct Restart {
    call: CallId,
    attempt: Range<Duration>,
    is_first: bool,
}

impl Account {
    /// An attempt is a setback only if it was long without the time for which it was stalled.
    fn note_restart(&mut self, Restart { call, attempt, is_first }: Restart) {
        let Range { start, end } = attempt;
        let stalled = self.stalls.stalled_for(Waiter { call, began: start, is_step: true }, end);
        if end - start >= LONG_ATTEMPT + stalled {
            self.stalls.note_undone(call, attempt);
        } else {
            // Steps are launched together, and the work of those that have committed is not undone.
            let start = start.max(self.stalls.last_commit_ahead_of(call));
            let start = if is_first { start.max(end.saturating_sub(UNNOTICED)) } else { start };
            self.stalls.note_stall(call, start..end);
        }
    }

    /// Rule: drains do not put off the error that a step would have had if it had stayed where it was, and bring it no other.
    fn follow_silent_routes(&mut self, cx: &Context) {
        let Some(HeldUp { call, routes, drained }) = &mut self.held_up else { return };
        let waiter = Waiter { call: *call, began: Duration::ZERO, is_step: true };
        routes.retain(|_, (route, silences)| {
            if let Some((since, _)) = route.silence(cx) {
                silences.note_silence(*call, since.max(cx.now.saturating_sub(STEADY))..cx.now);
            }
            silences.forget_old(cx.now);
            !silences.is_empty()
        });
        if routes.values().any(|(_, silences)| silences.stalled_for(waiter, cx.now) >= MOST_STALLED) {
            std::mem::take(drained).into_iter().for_each(|restart| self.note_restart(restart));
        }
    }

    /// All that the leader itself acts on.
    fn charges(&self) -> Stalls {
        let mut charges = self.stalls.clone();
        self.recoveries.values().for_each(|waits| charges.add(waits, |time| time));
        charges
    }

    fn firsts(&self) -> impl Iterator<Item = CallId> {
        self.stalls.firsts().chain(self.recoveries.keys().copied())
    }

    /// Forgets the stalls that no longer count, and says whether any charge is left.
    fn keep_recent(&mut self, now: Duration) -> bool {
        let keep_recent = |stalls: &mut Stalls| {
            stalls.forget_old(now);
            !stalls.is_empty()
        };
        self.held_up.take_if(|step| !self.stalls.has_lone_silence(step.call, now));
        self.recoveries.retain(|_, waits| keep_recent(waits));
        keep_recent(&mut self.stalls) | keep_recent(&mut self.store_stalls) | !self.recoveries.is_empty()
    }
}

impl Accounts {
    pub fn note_fault(&mut self, now: Duration) {
        self.fault_at = now;
    }

    /// Notes a fault that has ended the epoch.
    pub fn note_interruption(&mut self, now: Duration) {
        (self.fault_at, self.interrupted_at) = (now, now);
    }

    pub fn note_commit(&mut self, caller: Caller, now: Duration) {
        if let Some(account) = self.by_connection.get_mut(&caller.connection) {
            account.stalls.note_commit(caller.call, now);
            account.held_up = None;
        }
    }

    /// Notes that a call's work since this time must be done again.
    pub fn note_undone(&mut self, caller: Caller, since: Duration, now: Duration) {
        self.stalls_of(caller.connection, INTERRUPTED).note_undone(caller.call, since..now);
    }

    fn note_restart(&mut self, connection: ConnectionId, restart: Restart) {
        self.account_of(connection, INTERRUPTED).note_restart(restart);
    }

    fn note_restart_for_drain(&mut self, connection: ConnectionId, restart: Restart) {
        let held_up = self.by_connection.get_mut(&connection).and_then(|account| account.held_up.as_mut());
        if let Some(step) = held_up.filter(|step| step.call == restart.call) {
            step.drained.push(restart);
        }
    }

    /// Notes that a session's first step is running on a route which is silent.
    fn note_silent_route(&mut self, Caller { connection, call }: Caller, route: &Route) {
        let held_up = &mut self.by_connection.entry(connection).or_default().held_up;
        held_up.take_if(|step| step.call != call);
        let step = held_up.get_or_insert(HeldUp { call, routes: BTreeMap::new(), drained: Vec::new() });
        step.routes.entry(route.plan).or_insert_with(|| (route.clone(), Stalls::default()));
    }

    /// The error for a call, if it is time to give it up.
    pub fn verdict(&self, connection: ConnectionId, waiter: Waiter, now: Duration) -> Option<Error> {
        let account = self.by_connection.get(&connection).filter(|_| now - waiter.began >= LEAST_WAIT)?;
        let (charges, why) = (account.charges(), &account.why);
        let stalled = charges.stalled_for(waiter, now).max(charges.stuck_for(waiter, now));
        let is_spent = stalled >= MOST_STALLED || charges.is_worn_out(waiter);
        is_spent.then(|| Error::Unavailable(format!("the call got nowhere for too long: {why}")))
    }

    fn note_stall(&mut self, caller: Caller, since: Duration, why: &str, now: Duration) {
        // Some causes are dated from before they held anything up.
        self.stalls_of(caller.connection, why)
            .note_stall(caller.call, since.max(now.saturating_sub(STEADY))..now);
    }

    fn note_silence(&mut self, (caller, since, why): &Stall, now: Duration) {
        let since = now.saturating_sub(STEADY).max(*since);
        self.stalls_of(caller.connection, why).note_silence(caller.call, since..now);
    }

    /// The commit of an earlier step that was stalled too does not take this back, since that one may have needed less.
    fn note_silence_of_step(&mut self, stall: Stall, now: Duration) {
        self.note_silence(&stall, now);
        let (caller, since, why) = stall;
        let since = since.max(now.saturating_sub(STEADY));
        self.stalls_of(caller.connection, &why).note_lone_silence(caller.call, since..now);
    }

    /// Any wait soon after a fault is taken to be for the recovery from it, unless it goes on for much longer. It is then long work,
    /// which the fault may have undone.
    fn note_wait_for_recovery(&mut self, caller: Caller, now: Duration) {
        if now - self.fault_at < STEADY {
            let account = self.by_connection.entry(caller.connection).or_default();
            let since = self.fault_at.max(now.saturating_sub(2 * TICK));
            INTERRUPTED.clone_into(&mut account.why);
            account.recoveries.entry(caller.call).or_default().note_stall(caller.call, since..now);
        } else if now - self.fault_at >= LONGEST_RECOVERY
            && let Some(account) = self.by_connection.get_mut(&caller.connection)
            && account.recoveries.remove(&caller.call).is_some()
        {
            // Its own restart by that fault, if it had one, is the same setback.
            account.stalls.note_undone(caller.call, self.fault_at.saturating_sub(TICK)..now);
        }
    }

    /// A fault that the running steps have outlasted adds nothing to a wait behind them.
    fn note_wait_for_turn(&mut self, caller: Caller, now: Duration) {
        if now - self.interrupted_at < STEADY || now - self.fault_at >= STEADY {
            self.note_wait_for_recovery(caller, now);
        }
    }

    pub fn store_stalls_of(&mut self, connection: ConnectionId) -> &mut Stalls {
        &mut self.by_connection.entry(connection).or_default().store_stalls
    }

    /// A connection's stalls, to add one that has this cause.
    fn stalls_of(&mut self, connection: ConnectionId, why: &str) -> &mut Stalls {
        &mut self.account_of(connection, why).stalls
    }

    fn account_of(&mut self, connection: ConnectionId, why: &str) -> &mut Account {
        let account = self.by_connection.entry(connection).or_default();
        why.clone_into(&mut account.why);
        account
    }
}

impl Workspace {
    /// Tells a client what its calls are waiting for.
    pub fn headway(&self, cx: &Context, connection: ConnectionId) -> Headway {
        let mut stalls = Stalls::default();
        if let Some(account) = self.accounts.by_connection.get(&connection) {
            stalls = account.charges();
            stalls.add(&account.store_stalls, |time| time);
        }
        Headway { work: self.work_of(cx, connection), stalls, now: cx.now, arriving: None }
    }

    /// Notes why some calls cannot go on yet. Large loads are left to `store_waits`, which sees how far they get.
    pub(super) fn note_waits(&mut self, cx: &Context, waits: impl IntoIterator<Item = (Caller, Wait)>) {
        let is_loading = self.shards.is_loading();
        for (caller, wait) in waits {
            self.monitor.note_wait(&wait, is_loading, cx.now);
            match wait {
                Wait::Trouble(since, why) | Wait::Slow(since, why) => {
                    let since = since.min(cx.now.saturating_sub(2 * TICK));
                    self.accounts.note_stall(caller, since, &why, cx.now);
                }
                Wait::Busy if !self.shards.is_filling(cx, None) => {
                    self.accounts.note_wait_for_recovery(caller, cx.now)
                }
                Wait::Busy | Wait::Hopeless(_) => {}
            }
        }
    }

    /// A step that waits for its plan's machines is stalled while one is silent, even if it needs no row from there.
    pub(super) fn note_silence_of_plan(&mut self, cx: &Context, caller: Caller, step: Fingerprint) {
        if let Some(route) = self.plans.route_of(step)
            && let Some((since, why)) = cx.silence_among(|suspect| route.depends_on(suspect))
            && !self.shards.is_filling(cx, None)
        {
            self.accounts.note_silence(&(caller, since, why), cx.now);
        }
    }

    /// Charges the running steps with the end of their epoch, unless they have been restarted fewer times than are `free`.
    pub(super) fn note_restarts(&mut self, cx: &Context, free: usize) {
        for (caller, launched, _, restarts) in self.steps.first_attempts_of_sessions() {
            let restart = Restart { call: caller.call, attempt: launched..cx.now, is_first: restarts == 0 };
            if restarts as usize >= free {
                self.accounts.note_restart(caller.connection, restart);
            } else {
                self.accounts.note_restart_for_drain(caller.connection, restart);
            }
        }
    }

    /// Notes that it is a fault which is about to restart the running steps.
    pub(super) fn note_restarts_by_fault(&mut self, cx: &Context) {
        for (caller, launched, ..) in self.steps.first_attempts_of_sessions() {
            self.accounts
                .stalls_of(caller.connection, INTERRUPTED)
                .note_restart_by_fault(caller.call, launched..cx.now);
        }
    }

    /// Finds the stalls that no part reports as a [`Wait`].
    pub(super) fn watch_for_stalls(&mut self, cx: &Context) {
        let attempts = self.steps.stalled_attempts(cx);
        for stall in self.steps.stalled_barriers(&attempts, |request| self.gives_way_to_step(cx, request)) {
            self.accounts.note_silence(&stall, cx.now);
        }
        for stall in attempts {
            self.accounts.note_silence_of_step(stall, cx.now);
        }
        if !self.shards.is_filling(cx, None) {
            self.steps.held_back().for_each(|caller| self.accounts.note_wait_for_turn(caller, cx.now));
        }
        let mut stalled = self.snapshots.stalled_chores(cx, &self.shards);
        stalled.extend(self.shards.stalled_moves(cx));
        stalled.iter().for_each(|stall| self.accounts.note_silence(stall, cx.now));
        self.watch_queues(cx);
        if let Err(Wait::Trouble(since, why)) = self.durability.check_answers(cx) {
            let held = self.steps.connections().filter(|&(_, is_running)| !is_running);
            let callers = held.map(|(connection, _)| Caller { connection, call: EVERY_CALL });
            callers.for_each(|caller| self.accounts.note_stall(caller, since, &why, cx.now));
        }
        if !self.accounts.by_connection.is_empty() {
            for (caller, _, route, _) in self.steps.first_attempts_of_sessions() {
                if route.silence(cx).is_some() {
                    self.accounts.note_silent_route(caller, route);
                }
            }
            self.accounts.by_connection.values_mut().for_each(|account| account.follow_silent_routes(cx));
            let open: BTreeSet<_> = self.steps.connections().map(|(connection, _)| connection).collect();
            let accounts = &mut self.accounts.by_connection;
            accounts.retain(|connection, account| open.contains(connection) && account.keep_recent(cx.now));
        }
    }

    /// Finds the calls that need a shard which is out of reach, however far back in their queues they are.
    fn watch_queues(&mut self, cx: &Context) {
        let pause = Duration::from_secs_f64(self.steps.pending_bytes() as f64 / CHECKED_BYTES_A_SECOND);
        if !self.steps.has_waiting_calls() || cx.now - self.accounts.queues_checked_at < pause.min(UNNOTICED)
        {
            return;
        }
        self.accounts.queues_checked_at = cx.now;
        let absent = self.shards.out_of_reach(cx);
        if absent.is_empty() {
            return;
        }
        for stall in self.steps.queued_out_of_reach(&absent) {
            self.accounts.note_silence_of_step(stall, cx.now);
        }
        for (caller, since, why) in self.steps.snapshots_out_of_reach(&absent) {
            self.accounts.stalls_of(caller.connection, &why).note_lone_silence(caller.call, since..cx.now);
        }
    }

    /// Says which of the steps that have yet to arrive, from `first` on, may need a shard which is out of reach.
    ///
    /// Rule: a step that is still on a thin link is in its queue too.
    pub fn arriving_steps(&self, cx: &Context, session: SessionId, first: CallId) -> Option<ArrivingSteps> {
        let absent = self.shards.out_of_reach(cx).into_iter().filter_map(|(name, shards)| {
            Some((name, shards.iter().map(|shard| shard.since).min()?.max(cx.now.saturating_sub(STEADY))))
        });
        let absent: BTreeMap<_, _> = absent.collect();
        let snapshots_stalled_since = *absent.values().min()?;
        let stalls = self.plans.compiled_by(session).filter_map(|(&id, compiled)| {
            let variables = compiled.step.graph.variables().iter();
            Some((id, *variables.filter_map(|variable| absent.get(variable.name.as_str())).min()?))
        });
        Some(ArrivingSteps { first, stalled_since: stalls.collect(), snapshots_stalled_since })
    }

    /// Fails the calls in the queues and in the order that have had too many stalls. A step takes its session's later steps along.
    pub(super) fn give_up_spent_calls(&mut self, cx: &mut Context) {
        let (accounts, now) = (&self.accounts, cx.now);
        let firsts =
            |connection| accounts.by_connection.get(&connection).into_iter().flat_map(Account::firsts);
        let verdict = |connection, waiter| accounts.verdict(connection, waiter, now);
        for (session, call, error) in self.steps.spent_calls(firsts, verdict) {
            self.steps.refuse_spent(cx, session, call, error);
        }
    }
}
