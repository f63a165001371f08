//! The [`Stalls`] of each of a workspace's connections.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use stepwise_protocol::PlanId;
use stepwise_protocol::client::{CallId, Error};
use stepwise_protocol::deadline::{CallKind, Cause, Deadline, Scope, Stalls, Waiter};
use stepwise_protocol::timing::{
    LEAST_WAIT, LONG_ATTEMPT, LONGEST_RECOVERY, MOST_STALLED, SILENCES_ADD_UP_FOR, STEADY, UNNOTICED,
};

use crate::TICK;
use crate::context::Context;
use crate::io::ConnectionId;
use crate::outbox::Caller;
use crate::plans::{Gaps, Route};
use crate::wait::Stall;

pub(super) const INTERRUPTED: &str = "it was interrupted by one failure after another";

/// The accounts of one workspace's connections.
#[derive(Debug, Default)]
pub(super) struct Accounts {
    by_connection: BTreeMap<ConnectionId, Account>,
    /// When the workspace last met a fault. The start of the term counts as one.
    fault_at: Duration,
    /// When a fault last ended its epoch. Only such a fault holds up a step that is waiting for its turn.
    interrupted_at: Option<Duration>,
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
    routes: BTreeMap<PlanId, (Route, Gaps, Stalls)>,
    /// Its attempts that drains have undone since, and that it has not been charged with.
    drained: Vec<Restart>,
}

/// An attempt at a step that was undone.
#[derive(Debug)]
pub(super) struct Restart {
    pub call: CallId,
    pub attempt: Range<Duration>,
    pub is_first: bool,
}

impl Account {
    /// An attempt is a setback only if it was long without the time for which it was stalled.
    fn note_restart(&mut self, Restart { call, attempt, is_first }: Restart) {
        let Range { start, end } = attempt;
        let stalled = self.stalls.stalled_for(Waiter { call, began: start, kind: CallKind::Step }, end);
        if end - start >= LONG_ATTEMPT + stalled {
            self.stalls.charge(Scope::From(call), Cause::LongAttempt, attempt);
        } else {
            // Steps are launched together, and the work of those that have committed is not undone.
            let start = start.max(self.stalls.last_commit_ahead_of(call));
            let start = if is_first { start.max(end.saturating_sub(UNNOTICED)) } else { start };
            self.stalls.charge(Scope::From(call), Cause::ShortAttempt, start..end);
        }
    }

    /// Rule: drains do not put off the error that a step would have had if it had stayed where it was, and bring it no other.
    fn follow_silent_routes(&mut self, cx: &Context) {
        let Some(HeldUp { call, routes, drained }) = &mut self.held_up else { return };
        let waiter = Waiter { call: *call, began: Duration::ZERO, kind: CallKind::Step };
        routes.retain(|_, (route, gaps, silences)| {
            if let Some((since, _)) = route.silence(cx, gaps) {
                silences.charge(Scope::From(*call), Cause::Silence, lately(since, cx.now));
            }
            silences.forget_old(cx.now);
            !silences.is_empty()
        });
        if routes.values().any(|(.., silences)| silences.stalled_for(waiter, cx.now) >= MOST_STALLED) {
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
        self.held_up.take_if(|step| {
            let mut silences = self.stalls.times(Scope::Only(step.call), &[Cause::Silence]);
            silences.all(|silence| silence.end + SILENCES_ADD_UP_FOR <= now)
        });
        self.recoveries.retain(|_, waits| keep_recent(waits));
        keep_recent(&mut self.stalls) | keep_recent(&mut self.store_stalls) | !self.recoveries.is_empty()
    }
}

impl Accounts {
    pub fn note_fault(&mut self, now: Duration) {
        self.fault_at = now;
    }

    /// Notes a fault that has ended the epoch, and so undone the work that these calls were `held_back` by.
    ///
    /// Rule: a wait for a turn at the start of a term is a stall only once that work is undone. If the term itself ends, the client
    /// charges it.
    pub fn note_interruption(&mut self, held_back: impl Iterator<Item = Caller>, now: Duration) {
        if self.interrupted_at.is_none() && now < LONGEST_RECOVERY {
            held_back.for_each(|caller| self.note_recovery(caller, Duration::ZERO..now.min(STEADY)));
        }
        (self.fault_at, self.interrupted_at) = (now, Some(now));
    }

    pub fn note_commit(&mut self, caller: Caller, now: Duration) {
        if let Some(account) = self.by_connection.get_mut(&caller.connection) {
            account.stalls.note_commit(caller.call, now);
            account.held_up = None;
        }
    }

    /// Notes that a call's work since this time must be done again.
    pub fn note_undone(&mut self, caller: Caller, since: Duration, now: Duration) {
        let cause = Cause::of_undone(&(since..now));
        self.stalls_of(caller.connection, INTERRUPTED).charge(Scope::From(caller.call), cause, since..now);
    }

    pub fn note_restart(&mut self, connection: ConnectionId, restart: Restart) {
        self.account_of(connection, INTERRUPTED).note_restart(restart);
    }

    pub fn note_restart_for_drain(&mut self, connection: ConnectionId, restart: Restart) {
        let held_up = self.by_connection.get_mut(&connection).and_then(|account| account.held_up.as_mut());
        if let Some(step) = held_up.filter(|step| step.call == restart.call) {
            step.drained.push(restart);
        }
    }

    /// Notes that a session's first step is running on a route which is silent.
    pub fn note_silent_route(&mut self, Caller { connection, call }: Caller, route: &Route, gaps: &Gaps) {
        let held_up = &mut self.by_connection.entry(connection).or_default().held_up;
        held_up.take_if(|step| step.call != call);
        let step = held_up.get_or_insert(HeldUp { call, routes: BTreeMap::new(), drained: Vec::new() });
        step.routes.entry(route.plan).or_insert_with(|| (route.clone(), gaps.clone(), Stalls::default()));
    }

    /// The error for a call, if it is time to give it up.
    pub fn verdict(&self, connection: ConnectionId, waiter: Waiter, now: Duration) -> Option<Error> {
        let account = self.by_connection.get(&connection).filter(|_| now - waiter.began >= LEAST_WAIT)?;
        let has_expired = account.charges().has_expired(waiter, Deadline::LEADER, now);
        has_expired.then(|| Error::Unavailable(format!("the call got nowhere for too long: {}", account.why)))
    }

    /// Notes that a step has been given up. The calls behind it have then waited in vain for all the attempts that faults undid.
    pub fn note_given_up(&mut self, Caller { connection, call }: Caller) {
        let stalls = &mut self.by_connection.entry(connection).or_default().stalls;
        for attempt in Vec::from_iter(stalls.times(Scope::Only(call), &[Cause::Restart])) {
            stalls.charge(Scope::From(call), Cause::Outage, attempt);
        }
    }

    pub fn note_silence(&mut self, (caller, since, why): &Stall, now: Duration) {
        self.stalls_of(caller.connection, why).charge(
            Scope::From(caller.call),
            Cause::Silence,
            lately(*since, now),
        );
    }

    /// The commit of an earlier step that was stalled too does not take this back, since that one may have needed less.
    pub fn note_silence_of_step(&mut self, stall: Stall, now: Duration) {
        self.note_silence(&stall, now);
        let (caller, since, why) = stall;
        self.stalls_of(caller.connection, &why).charge(
            Scope::Only(caller.call),
            Cause::Silence,
            lately(since, now),
        );
    }

    /// Any wait soon after a fault is taken to be for the recovery from it, unless it goes on for much longer. It is then long work,
    /// which the fault may have undone.
    pub fn note_wait_for_recovery(&mut self, caller: Caller, now: Duration) {
        if now - self.fault_at < STEADY {
            self.note_recovery(caller, self.fault_at.max(now.saturating_sub(2 * TICK))..now);
        } else if now - self.fault_at >= LONGEST_RECOVERY
            && let Some(account) = self.by_connection.get_mut(&caller.connection)
            && account.recoveries.remove(&caller.call).is_some()
        {
            // Its own restart by that fault, if it had one, is the same setback.
            account.stalls.charge(
                Scope::From(caller.call),
                Cause::LongAttempt,
                self.fault_at.saturating_sub(TICK)..now,
            );
        }
    }

    fn note_recovery(&mut self, Caller { connection, call }: Caller, time: Range<Duration>) {
        let waits = self.account_of(connection, INTERRUPTED).recoveries.entry(call).or_default();
        waits.charge(Scope::From(call), Cause::Outage, time);
    }

    /// A fault that the running steps have outlasted adds nothing to a wait behind them.
    pub fn note_wait_for_turn(&mut self, caller: Caller, now: Duration) {
        if self.interrupted_at.is_some_and(|at| now - at < STEADY) || now - self.fault_at >= STEADY {
            self.note_wait_for_recovery(caller, now);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.by_connection.is_empty()
    }

    /// The calls of a connection at which a charge begins.
    pub fn firsts(&self, connection: ConnectionId) -> impl Iterator<Item = CallId> {
        self.by_connection.get(&connection).into_iter().flat_map(Account::firsts)
    }

    /// All that a client is told of.
    pub fn report(&self, connection: ConnectionId) -> Stalls {
        let Some(account) = self.by_connection.get(&connection) else { return Stalls::default() };
        let mut stalls = account.charges();
        stalls.add(&account.store_stalls, |time| time);
        stalls
    }

    /// Brings the accounts of the `open` connections up to date, and forgets the others.
    pub fn review(&mut self, cx: &Context, open: &BTreeSet<ConnectionId>) {
        self.by_connection.values_mut().for_each(|account| account.follow_silent_routes(cx));
        self.by_connection
            .retain(|connection, account| open.contains(connection) && account.keep_recent(cx.now));
    }

    pub fn store_stalls_of(&mut self, connection: ConnectionId) -> &mut Stalls {
        &mut self.by_connection.entry(connection).or_default().store_stalls
    }

    /// A connection's stalls, to add one that has this cause.
    pub fn stalls_of(&mut self, connection: ConnectionId, why: &str) -> &mut Stalls {
        &mut self.account_of(connection, why).stalls
    }

    fn account_of(&mut self, connection: ConnectionId, why: &str) -> &mut Account {
        let account = self.by_connection.entry(connection).or_default();
        why.clone_into(&mut account.why);
        account
    }
}

/// The part of the time since something began that can be news. Some causes are dated from before they held anything up.
pub(super) fn lately(since: Duration, now: Duration) -> Range<Duration> {
    since.max(now.saturating_sub(STEADY))..now
}
