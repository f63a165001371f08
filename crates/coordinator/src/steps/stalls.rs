//! Says which machines the steps are waiting for, whether they would do better to go on without one, and which steps are stalled.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::ops::Range;
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::Rows;
use stepwise_protocol::client::{CallId, Error, Request, SessionId};
use stepwise_protocol::deadline::{CallKind, Waiter};
use stepwise_tensor::DType;

use super::Steps;
use super::order::{Attempt, Slot};
use super::requests::PendingRequest;
use crate::cluster::faults::{Fault, Suspect};
use crate::context::Context;
use crate::health::{Work, cost_of_a_change};
use crate::io::ConnectionId;
use crate::outbox::Caller;
use crate::planner::Fingerprint;
use crate::plans::{Adopted, InstalledPlan, Plans, Route};
use crate::shards::AbsentShard;
use crate::wait::Stall;

/// A step is overdue once none of its plan has committed for this many times as long as is usual, and `LEAST_OVERDUE` more.
const OVERDUE_FACTOR: f64 = 2.0;
/// The time that is added to a plan's usual wait before its steps count as overdue, which protects very short steps.
const LEAST_OVERDUE: Duration = Duration::from_millis(100);
/// For this long, late answers during the very first step of a job may be due only to its own traffic.
const FIRST_STEP_AWAITED: Duration = Duration::from_secs(5);
/// Going on without a machine starts the running steps again. That is worth it once the machine has been silent for this share
/// of the time that they have had.
const SHARE_OF_WORK: u32 = 3;
/// What it costs to start the running steps again, apart from the work that they have done.
const COST_OF_AN_EPOCH: Duration = Duration::from_millis(50);

/// A read that waits for its turn is judged by its own shards only if it lists no more variables or rows than this.
const MOST_CHECKED: usize = 1024;

/// A running step that is getting nowhere, since when, and why.
struct StalledAttempt<'a> {
    session: SessionId,
    route: &'a Route,
    /// Whether other sessions' steps that conflict with it must wait. One that only reads is overtaken, or gives way.
    holds_others: bool,
    since: Duration,
    why: String,
}

impl Steps {
    /// The machines of the plans that have steps to run.
    pub fn machines_at_work(&self, plans: &Plans, now: Duration) -> impl Iterator<Item = (MachineId, Work)> {
        let waiting = plans.installed().filter_map(move |plan| Some((plan, self.waiting_since(plan, now)?)));
        // A plan that has been retired still runs the steps that it had.
        let is_retired = move |attempt: &&Attempt| {
            now - attempt.launched >= LEAST_OVERDUE
                && plans.installed().all(|it| it.route.plan != attempt.route.plan)
        };
        let retired = self.order.attempts().filter(is_retired).flat_map(move |attempt| {
            let work = Work {
                step: now - attempt.launched,
                usual_step: None,
                overdue_since: None,
                is_untimed: false,
            };
            attempt.route.machines().map(move |machine| (machine, work))
        });
        let installed = waiting.flat_map(move |(plan, since)| {
            let usual = Duration::from_secs_f64(OVERDUE_FACTOR * plan.step_seconds.unwrap_or(0.0));
            let overdue_since = Some(since + usual + LEAST_OVERDUE).filter(|&overdue| overdue <= now);
            // A forecast may be far too short, so until the pace is known the first steps count too.
            let seen = plan.early_seconds.unwrap_or(0.0);
            let is_untimed = plan.early_seconds == Some(0.0) && now - since < FIRST_STEP_AWAITED;
            let [step, usual_step] =
                [plan.step_seconds.unwrap_or(plan.expected_seconds), plan.expected_seconds.max(seen)]
                    .map(|seconds| Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX));
            let work = Work { step, usual_step: Some(usual_step), overdue_since, is_untimed };
            plan.route.machines().map(move |machine| (machine, work))
        });
        installed.chain(retired)
    }

    /// Whether steps are waiting for something that has been silent for this long, and would do better to go on without it.
    pub fn is_held_up_by(&self, cx: &Context, plans: &Plans, suspect: Suspect, silence: Duration) -> bool {
        let machine = suspect.machine();
        let users =
            || plans.installed().filter(|it| it.route.depends_on(suspect) && !it.left_out.has(machine));
        let is_stalled = users().any(|plan| {
            let waited = self.waiting_since(plan, cx.now).map(|since| cx.now - since);
            // Steps that have gone on committing show that it is there.
            waited.is_some_and(|waited| !plan.is_ready || 2 * waited >= silence)
        });
        let attempts = || self.order.attempts().filter(|it| it.counts_on(suspect) && it.outcome.is_none());
        // Nothing starts again for a machine that has a backup, and its part has no other until there is a new plan.
        let costs_nothing = attempts().next().is_some()
            && attempts().all(|attempt| attempt.can_spare(machine))
            && users().all(|plan| plan.route.redundancy.spans(&plan.left_out.with([machine])));
        let waited = |attempt: &Attempt| cx.now - attempt.launched.max(self.committed_at);
        // The next plan may do without it, and its steps follow these.
        let holds_up_a_change = attempts().any(|attempt| {
            2 * waited(attempt) >= silence && plans.installed().all(|it| it.route.plan != attempt.route.plan)
        });
        costs_nothing
            || (is_stalled || holds_up_a_change) && attempts().all(|it| waited(it) <= SHARE_OF_WORK * silence)
    }

    /// Whether a step that has this plan is running, or is its session's next.
    pub fn is_awaiting(&self, planned: Fingerprint) -> bool {
        let next = self.sessions.values().filter_map(|session| session.queue.front());
        let pending = self.order.slots.iter().map(|slot| &slot.pending).chain(next);
        pending.filter_map(PendingRequest::step).any(|step| step.planned.fingerprint == planned)
    }

    /// Whether the running steps would end sooner if they started again, now that a plan does without some stragglers.
    pub fn gain_by_starting_again(&self, cx: &Context, adopted: &Adopted) -> bool {
        let now = cx.now;
        let one_step = Duration::try_from_secs_f64(adopted.seconds).unwrap_or(Duration::MAX);
        let (mut gain, mut loss) = (Duration::ZERO, Duration::ZERO);
        for Slot { pending, attempt } in &self.order.slots {
            let Some((step, attempt)) = pending.step().zip(attempt.as_ref()) else { continue };
            let left_out =
                adopted.left_out.iter().filter(|it| !attempt.outlasts(Fault::MachineLost(it.machine)));
            let lag = left_out.map(|it| it.lag).max().filter(|_| step.planned.fingerprint == adopted.step);
            gain += lag.filter(|_| attempt.outcome.is_none()).unwrap_or_default();
            // One that a straggler holds up has spent the rest of its time waiting.
            loss =
                loss.max((now - attempt.launched).min(if lag.is_some() { one_step } else { Duration::MAX }));
        }
        // They would wait for the new plan, which is otherwise installed while they run.
        gain > loss + COST_OF_AN_EPOCH.max(cost_of_a_change(cx.members.by_connection.len()))
    }

    /// The running steps that need something silent, or that must follow such a step. Only each session's first of a plan is listed.
    pub fn stalled_attempts(&self, cx: &Context) -> Vec<Stall> {
        let mut listed = BTreeSet::new();
        let (mut stalls, mut ahead) = (Vec::new(), Vec::<StalledAttempt>::new());
        for Slot { pending, attempt } in self.order.slots.iter().filter(|slot| slot.pending.step().is_some())
        {
            let Some(attempt @ Attempt { route, launched, outcome, .. }) = attempt else { continue };
            let own = match outcome {
                Some(Err(failure)) if failure.is_transient => Some((*launched, failure.message.clone())),
                _ => route.silence(cx, &attempt.gaps),
            };
            let followed = ahead.iter().find(|it| it.holds_others && route.conflicts_with(it.route));
            let followed = followed.filter(|_| !attempt.goes_ahead());
            let of_session = ahead.iter().rfind(|it| it.session == pending.session);
            let holds_others = !route.writes.is_empty();
            let cause = |it: &StalledAttempt| (it.since, it.why.clone());
            // What it is charged for following its own session's steps is on the account already.
            let is_listed = own.is_some() || followed.is_some();
            let Some((since, why)) = own.or_else(|| followed.or(of_session).map(cause)) else { continue };
            if is_listed && listed.insert((pending.session, route.plan)) {
                stalls.push((pending.caller, since.max(*launched), why.clone()));
            }
            if of_session.is_none_or(|it| (it.route.plan, it.holds_others) != (route.plan, holds_others)) {
                ahead.push(StalledAttempt { session: pending.session, route, holds_others, since, why });
            }
        }
        stalls
    }

    /// Those who have such a barrier in the order.
    pub fn callers_of_barriers(&self, is_it: impl Fn(&Request) -> bool) -> Vec<Caller> {
        let slots = self.order.slots.iter().filter(|slot| !slot.is_withdrawn());
        slots.filter(|slot| slot.pending.barrier().is_some_and(&is_it)).map(|it| it.pending.caller).collect()
    }

    /// The barriers that give way to a step which has been restarted, while all such steps ahead of them are stalled.
    pub fn stalled_barriers(&self, stalls: &[Stall], gives_way: impl Fn(&Request) -> bool) -> Vec<Stall> {
        let (mut barriers, mut cause) = (Vec::new(), None::<&Stall>);
        for slot in self.order.slots.iter().filter(|slot| !stalls.is_empty() && !slot.is_withdrawn()) {
            let Caller { connection, call } = slot.pending.caller;
            if let Some(request) = slot.pending.barrier() {
                let cause = cause.filter(|_| gives_way(request));
                barriers.extend(cause.map(|(_, since, why)| (slot.pending.caller, *since, why.clone())));
            } else if slot.pending.step().is_some_and(|step| step.restart_costs.restarts() > 0) {
                cause = stalls.iter().find(|(it, ..)| it.connection == connection && it.call <= call);
                if cause.is_none() {
                    break;
                }
            }
        }
        barriers
    }

    /// The connections whose next call to end is a running step that reads no upload, and follows no barrier and no step that does.
    pub fn connections_free_of_store(&self) -> BTreeSet<ConnectionId> {
        let may_need_store = |slot: &Slot| match (slot.pending.step(), &slot.attempt) {
            (Some(step), Some(attempt)) => step.compiled.reads_upload && attempt.outcome.is_none(),
            _ => slot.pending.barrier().is_some(),
        };
        let free = self.order.slots_clear_of(may_need_store).filter(|slot| slot.pending.step().is_some());
        free.map(|slot| slot.pending.caller.connection).collect()
    }

    /// Whether any call is waiting for its turn, in a queue or in the order.
    pub fn has_waiting_calls(&self) -> bool {
        !self.turns.is_empty() || self.order.slots.len() > self.order.running
    }

    /// The queued steps that need one of these shards. Only each session's first of a kind is listed.
    pub fn queued_out_of_reach(&self, absent: &BTreeMap<&str, Vec<AbsentShard>>) -> Vec<Stall> {
        let mut listed = BTreeSet::new();
        let stall = |pending: &PendingRequest| {
            let step = pending.step()?;
            let kind =
                Some((pending.session, step.compiled.fingerprint)).filter(|it| !listed.contains(it))?;
            let mut variables = step.compiled.step.graph.variables().iter().enumerate();
            let shard = variables.find_map(|(at, variable)| {
                absent.get(variable.name.as_str())?.iter().find(|shard| step.rows.may_touch(at, &shard.rows))
            })?;
            listed.insert(kind);
            Some((pending.caller, step.arrived.max(shard.since), shard.why.clone()))
        };
        self.sessions.values().flat_map(|session| &session.queue).filter_map(stall).collect()
    }

    /// The next request of each session that is waiting for a turn, and has no step running.
    pub fn held_back(&self) -> impl Iterator<Item = Caller> {
        let idle = self.turns.iter().filter(|&&id| self.order.running_of(id) == 0);
        idle.filter_map(|id| Some(self.sessions[id].queue.front()?.caller))
    }

    /// The saves and reads that wait for their turn, and will then need one of these shards. A save needs them all.
    pub fn snapshots_out_of_reach(&self, absent: &BTreeMap<&str, Vec<AbsentShard>>) -> Vec<Stall> {
        let earliest = absent.values().flatten().min_by_key(|shard| shard.since);
        let holder = |name: &str, rows: &Range<usize>| {
            let shards = absent.get(name)?;
            let shard = shards.get(shards.partition_point(|shard| shard.rows.end <= rows.start))?;
            (shard.rows.start < rows.end).then_some(shard)
        };
        let stall = |pending: &PendingRequest| {
            let shard = match pending.barrier()? {
                Request::PinRows(wanted) if wanted.len() <= MOST_CHECKED => {
                    wanted.iter().find_map(|(name, rows)| holder(name, rows))
                }
                Request::Peek(name, _, Rows::Range(rows)) => holder(name, rows),
                Request::Peek(name, _, Rows::Listed(ids))
                    if ids.dtype() == DType::I64 && ids.len() <= MOST_CHECKED =>
                {
                    let mut rows = ids.values::<i64>().iter().filter_map(|&id| usize::try_from(id).ok());
                    rows.find_map(|row| holder(name, &(row..row + 1)))
                }
                Request::Peek(name, ..) => holder(name, &(0..usize::MAX)),
                _ => earliest.filter(|_| takes_snapshot(pending)),
            }?;
            Some((pending.caller, shard.since, shard.why.clone()))
        };
        let queued = self.sessions.values().flat_map(|session| &session.queue);
        self.order.slots.iter().map(|slot| &slot.pending).chain(queued).filter_map(stall).collect()
    }

    /// The steps, saves and pins for which `verdict` gives an error, as far as each session's first such step. It asks about a step
    /// only if `firsts` says that a charge begins there.
    pub fn expired_calls<I: Iterator<Item = CallId>>(
        &self,
        firsts: impl Fn(ConnectionId) -> I,
        verdict: impl Fn(ConnectionId, Waiter) -> Option<Error>,
    ) -> Vec<(SessionId, Caller, Error)> {
        let mut expired = Vec::new();
        for (&id, session) in &self.sessions {
            let mut firsts = BTreeSet::from_iter(firsts(session.connection)).into_iter().peekable();
            if firsts.peek().is_none() {
                continue;
            }
            let placed = self.order.slots.iter().map(|slot| &slot.pending).filter(|it| it.session == id);
            for pending in
                placed.chain(&session.queue).filter(|it| it.caller.connection == session.connection)
            {
                let call = pending.caller.call;
                let began = match pending.step() {
                    Some(step) if iter::from_fn(|| firsts.next_if(|&it| it <= call)).count() > 0 => {
                        step.arrived
                    }
                    None if takes_snapshot(pending) => pending.patience.arrived(),
                    _ => continue,
                };
                let kind = if pending.step().is_some() { CallKind::Step } else { CallKind::Other };
                let Some(error) = verdict(session.connection, Waiter { call, began, kind }) else {
                    continue;
                };
                expired.push((id, pending.caller, error));
                if kind == CallKind::Step {
                    break;
                }
            }
        }
        expired
    }

    /// Fails one of the [`Self::expired_calls`].
    pub fn refuse_expired(&mut self, cx: &mut Context, id: SessionId, call: CallId, error: Error) {
        let is_barrier =
            |it: &PendingRequest| it.session == id && it.caller.call == call && takes_snapshot(it);
        let barrier = match self.order.slots.iter().position(|slot| is_barrier(&slot.pending)) {
            Some(at) => Some(self.order.remove(at).pending),
            None => self.unqueue(is_barrier),
        };
        match barrier {
            Some(barrier) => cx.out.reply(barrier.caller, Err(error)),
            None => self.give_up(cx, id, call, &error),
        }
    }

    /// Since when a plan's steps have made no progress, if it has any that are running or waiting for its installation.
    fn waiting_since(&self, plan: InstalledPlan, now: Duration) -> Option<Duration> {
        match self
            .order
            .attempts()
            .find(|attempt| attempt.route.plan == plan.route.plan && attempt.outcome.is_none())
        {
            Some(attempt) => Some(attempt.launched.max(plan.last_commit)),
            None => (!plan.is_ready && self.pending_steps > self.order.running).then_some(now),
        }
    }
}

fn takes_snapshot(pending: &PendingRequest) -> bool {
    pending
        .barrier()
        .is_some_and(|request| request.is_pin() || matches!(request, Request::Peek(..)) || request.is_save())
}
