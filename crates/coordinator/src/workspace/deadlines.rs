//! Finds what stalls each call, tells its client, and gives up the calls that have expired.
//!
//! A call is stalled while something that it needs is out of reach or silent, while it waits for the recovery from a fault,
//! and for any short work of its own that is then undone. Trouble is charged to the calls that it touches, and to no others.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_protocol::client::{AbsentRows, ArrivingSteps, CallId, Progress, Request, SessionId, Work};
use stepwise_protocol::deadline::{Cause, Scope};
use stepwise_protocol::timing::{PROMISED_BOUND, UNNOTICED};

use super::Workspace;
use super::accounts::{INTERRUPTED, Restart, lately};
use crate::TICK;
use crate::context::Context;
use crate::io::ConnectionId;
use crate::outbox::Caller;
use crate::planner::Fingerprint;
use crate::shards::AbsentShard;
use crate::wait::Wait;

/// The queued steps are checked for shards that are out of reach at every tick, unless their feeds are so large that the leader
/// would go through more than this in a second.
const CHECKED_BYTES_A_SECOND: f64 = 64e6;
/// The most ranges of absent rows that a client is sent, since its link is full. Beyond that, a step that has yet to arrive is taken to
/// need all the shards of its variables.
const MOST_ABSENT_RANGES: usize = 256;

impl Workspace {
    /// Tells a client what its calls are waiting for.
    pub fn progress(&self, cx: &Context, connection: ConnectionId) -> Progress {
        let stalls = self.accounts.report(connection);
        let work = self.work_of(cx, connection);
        let store_calls = matches!(work, Work::Store(_)).then(|| self.store_calls_of(connection)).flatten();
        Progress { work, stalls, now: cx.now, store_calls, ..Progress::default() }
    }

    /// Notes why some calls cannot go on yet. Large loads are left to `store_waits`, which sees how far they get.
    pub(super) fn note_waits(&mut self, cx: &Context, waits: impl IntoIterator<Item = (Caller, Wait)>) {
        let is_loading = self.shards.is_loading();
        for (caller, wait) in waits {
            self.monitor.note_wait(&wait, is_loading, cx.now);
            match wait {
                Wait::Trouble(since, why) | Wait::Slow(since, why) => {
                    let since = since.min(cx.now.saturating_sub(2 * TICK));
                    self.accounts.stalls_of(caller.connection, &why).charge(
                        Scope::From(caller.call),
                        Cause::Outage,
                        lately(since, cx.now),
                    );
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
        if let Some((since, why)) = self.plans.silence_of(cx, step)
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

    /// Notes that it is a fault which is about to restart the running steps. A crash after long work may be the step's own doing, and
    /// it takes several attempts to show that, so those do not count as repeated in vain.
    pub(super) fn note_restarts_by_fault(&mut self, cx: &Context, is_crash: bool) {
        for (caller, launched, ..) in self.steps.first_attempts_of_sessions() {
            let since = if is_crash && cx.now - launched > PROMISED_BOUND { cx.now } else { launched };
            self.accounts.stalls_of(caller.connection, INTERRUPTED).charge(
                Scope::Only(caller.call),
                Cause::Restart,
                since..cx.now,
            );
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
        let restores = self.steps.callers_of_barriers(|request| {
            matches!(request, Request::RestoreOnto(_, counts) if self.shards.awaits_hosts_for_restore(cx, counts))
        });
        let lacks_hosts =
            || Wait::Trouble(cx.now, "the new shards need a machine that cannot be reached".into());
        self.note_waits(cx, restores.into_iter().map(|caller| (caller, lacks_hosts())));
        stalled.iter().for_each(|stall| self.accounts.note_silence(stall, cx.now));
        self.watch_queues(cx);
        if let Err(Wait::Trouble(since, why)) = self.durability.check_answers(cx) {
            for (connection, _) in self.steps.connections().filter(|&(_, is_running)| !is_running) {
                self.accounts.stalls_of(connection, &why).charge(
                    Scope::Session,
                    Cause::Outage,
                    lately(since, cx.now),
                );
            }
        }
        if !self.accounts.is_empty() {
            for (caller, _, attempt, _) in self.steps.first_attempts_of_sessions() {
                if attempt.route.silence(cx, &attempt.gaps).is_some() {
                    self.accounts.note_silent_route(caller, &attempt.route, &attempt.gaps);
                }
            }
            self.accounts.review(cx, &self.steps.connections().map(|(connection, _)| connection).collect());
        }
    }

    /// Finds the calls that need a shard which is out of reach, however far back in their queues they are.
    fn watch_queues(&mut self, cx: &Context) {
        let pause = Duration::from_secs_f64(self.steps.pending_bytes() as f64 / CHECKED_BYTES_A_SECOND);
        if !self.steps.has_waiting_calls() || cx.now - self.queues_checked_at < pause.min(UNNOTICED) {
            return;
        }
        self.queues_checked_at = cx.now;
        let absent = self.shards.out_of_reach(cx);
        if absent.is_empty() {
            return;
        }
        for stall in self.steps.queued_out_of_reach(&absent) {
            self.accounts.note_silence_of_step(stall, cx.now);
        }
        for (caller, since, why) in self.steps.snapshots_out_of_reach(&absent) {
            self.accounts.stalls_of(caller.connection, &why).charge(
                Scope::Only(caller.call),
                Cause::Silence,
                since..cx.now,
            );
        }
    }

    /// Says which of the steps that have yet to arrive, from `first` on, may need a shard which is out of reach.
    ///
    /// Rule: a step that is still on a thin link is in its queue too.
    pub fn arriving_steps(&self, cx: &Context, session: SessionId, first: CallId) -> Option<ArrivingSteps> {
        let shards = self.shards.out_of_reach(cx);
        let absent = shards.iter().filter_map(|(&name, shards)| {
            Some((name, lately(shards.iter().map(|shard| shard.since).min()?, cx.now).start))
        });
        let absent: BTreeMap<_, _> = absent.collect();
        let snapshots_stalled_since = *absent.values().min()?;
        let stalls = self.plans.compiled_by(session).filter_map(|(&id, compiled)| {
            let variables = compiled.step.graph.variables().iter();
            Some((id, *variables.filter_map(|variable| absent.get(variable.name.as_str())).min()?))
        });
        let absent_rows = self.absent_rows(cx, session, &shards);
        Some(ArrivingSteps { first, stalled_since: stalls.collect(), snapshots_stalled_since, absent_rows })
    }

    /// The rows for which a session's steps would need one of these shards, unless they are too many to list.
    fn absent_rows(
        &self,
        cx: &Context,
        session: SessionId,
        absent: &BTreeMap<&str, Vec<AbsentShard>>,
    ) -> Option<AbsentRows> {
        let (metadata, mut listed, mut room) = (cx.metadata(self.id), AbsentRows::new(), MOST_ABSENT_RANGES);
        for (_, compiled) in self.plans.compiled_by(session) {
            let graph = &compiled.step.graph;
            let entries = || graph.variables().iter().filter_map(|it| Some(metadata.variable(&it.name)?.1));
            for (entry, shards) in entries().filter_map(|entry| Some((entry, absent.get(entry.name())?))) {
                // A first write needs every shard, and variables that are divided alike are planned on the same shards.
                let is_first_write = entry.is_pristine()
                    && compiled.writes.iter().any(|&it| graph.variable(it).name == entry.name());
                for alike in entries().filter(|other| other.sharding() == entry.sharding()) {
                    room = room.checked_sub(shards.len())?;
                    let rows =
                        |it: &AbsentShard| if is_first_write { 0..usize::MAX } else { it.rows.clone() };
                    listed.entry(alike.name().into()).or_default().extend(shards.iter().map(rows));
                }
            }
        }
        Some(listed)
    }

    /// Fails the calls in the queues and in the order that have had too many stalls. A step takes its session's later steps along.
    pub(super) fn give_up_expired_calls(&mut self, cx: &mut Context) {
        loop {
            let verdict = |connection, waiter| self.accounts.verdict(connection, waiter, cx.now);
            let expired = self.steps.expired_calls(|connection| self.accounts.firsts(connection), verdict);
            if expired.is_empty() {
                return;
            }
            for (session, caller, error) in expired {
                self.steps.refuse_expired(cx, session, caller.call, error);
                self.accounts.note_given_up(caller);
            }
        }
    }
}
