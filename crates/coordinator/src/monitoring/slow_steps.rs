//! Keeps a workspace's slowest steps of the last hour, each with the reasons why it was slow.
//!
//! With many steps in flight, one stall adds to the latency of all of them. So a step is charged only its *own time*:
//! from the later of its arrival and the commit before it, until its own commit is durable and witnessed. After a fault it
//! is also charged the time of the steps that failed before it, or a rollback would not show at all.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::control::Delay;
use stepwise_protocol::watch::{Cause, CauseKind, SlowStep};
use stepwise_protocol::{ChangeCount, StepNumber};

use crate::TICK;
use crate::cluster::delays::overlap;
use crate::context::Context;
use crate::wait::Wait;

/// How long a slow step stays in the list.
const KEPT_FOR: Duration = Duration::from_secs(3600);
/// The slowest few of each minute are kept, so that one bad minute does not push the rest of the hour out.
const KEPT_A_MINUTE: usize = 20;
/// Delays come with heartbeats, so a step's causes are settled only this long after it, times the cluster's slack.
const REPORTS_DUE: Duration = Duration::from_secs(2);
/// A client that has no step pending for longer than this is not waiting for one.
const IDLE: Duration = Duration::from_secs(1);
/// A call whose answer has waited this long for the log keeps its client from training, as a pending step does.
const HELD_UP: Duration = Duration::from_millis(500);
/// How many of the queue's latest waits are remembered to explain a slow step.
const MOST_WAITS: usize = 16;
/// The usual time is a moving average over about this many steps.
const AVERAGED_STEPS: u32 = 256;
/// A cause is shown only if it covers at least one part in this many of the step's own time.
const LEAST_SHARE_DIVISOR: f64 = 8.0;
/// A step that is slower than this, and than ten usual steps, is logged too, since logs outlast a leader.
const LOGGED_SECONDS: f64 = 1.0;
const AWAITED_ITS_PLAN: &str = "its plan was being made or installed";

/// When a committed step passed each stage at the leader.
#[derive(Clone, Copy, Debug)]
pub struct StepTimes {
    pub number: StepNumber,
    /// The machine that told the leader that it was staged.
    pub root: MachineId,
    pub arrived: Duration,
    /// Of the attempt that succeeded.
    pub launched: Duration,
    pub recorded: Duration,
}

#[derive(Debug)]
struct Entry {
    times: StepTimes,
    durable: Duration,
    window: Range<Duration>,
    /// How long steps had waited for its fault before the window, and failed.
    earlier_wait: Duration,
    /// That, the window's length, and any pause of the leader's that its clock left out.
    own_time: Duration,
    usual: Duration,
    /// What the leader's queue waited for longest within the window.
    waited_for: Option<String>,
    /// The name and description of a fault that came before its launch.
    fault: Option<(String, String)>,
    /// `None` until the machines' reports are due.
    causes: Option<Vec<Cause>>,
}

/// A fault that held steps up until they failed, and that no commit has been charged with yet.
#[derive(Debug)]
struct UnchargedFault {
    fault: (String, String),
    waited: Duration,
}

#[derive(Debug, Default)]
pub(super) struct SlowSteps {
    /// Commits that are on their way to the log, each with its record's position.
    undurable: VecDeque<(u64, ChangeCount, StepTimes)>,
    /// Commits whose answers wait for the workspace's witnesses, each with when it became durable.
    unwitnessed: VecDeque<(ChangeCount, Duration, StepTimes)>,
    last_answered: Duration,
    /// The faults before this came before the launch of a step that has been answered.
    uncharged_from: Duration,
    /// The latest stretch in which steps were pending, with no long break.
    busy: Range<Duration>,
    /// The fault of an earlier stretch.
    uncharged: Option<UnchargedFault>,
    /// The oldest call whose answer may be waiting for the log: the position of its record, and when it came.
    call: Option<(u64, Duration)>,
    usual: Duration,
    averaged: u32,
    /// What the queue has waited for lately, and when.
    waits: VecDeque<(Range<Duration>, String)>,
    /// In order of commit.
    entries: VecDeque<Entry>,
}

impl SlowSteps {
    /// Notes why a request cannot start yet.
    pub fn note_wait(&mut self, wait: &Wait, is_loading: bool, now: Duration) {
        let reason = match wait {
            Wait::Busy if is_loading => "shards were loading",
            Wait::Busy => AWAITED_ITS_PLAN,
            Wait::Trouble(_, why) | Wait::Slow(_, why) => why,
            Wait::Hopeless(_) => return,
        };
        match self.waits.back_mut() {
            Some((times, last)) if last == reason && now - times.end <= 2 * TICK => times.end = now,
            _ => self.waits.push_back((now..now, reason.into())),
        }
        if self.waits.len() > MOST_WAITS {
            self.waits.pop_front();
        }
    }

    /// Notes a call that has just been handled.
    pub fn note_call(&mut self, cx: &Context) {
        self.call.take_if(|(position, _)| cx.out.is_durable(*position));
        self.call.get_or_insert((cx.out.position(), cx.now));
    }

    /// Notes that a client was waiting at this time. After a long break, that begins a new stretch.
    fn note_busy(&mut self, cx: &Context, at: Duration) {
        if at.saturating_sub(self.busy.end) <= IDLE {
            self.busy.end = self.busy.end.max(at);
            return;
        }
        let ended = std::mem::replace(&mut self.busy, at..at);
        let waited = ended.end.saturating_sub(ended.start.max(self.last_answered));
        if let Some(fault) = self.first_fault(cx, &ended).filter(|_| !waited.is_zero()) {
            self.uncharged.get_or_insert(UnchargedFault { fault, waited: Duration::ZERO }).waited += waited;
        }
    }

    /// The first fault that can have caused a wait, and that no answered step has seen.
    fn first_fault(&self, cx: &Context, wait: &Range<Duration>) -> Option<(String, String)> {
        let start = wait.start.saturating_sub(IDLE).max(self.uncharged_from);
        cx.delays.first_fault(&(start..wait.end), &cx.ledger)
    }

    /// Notes a step whose commit will be durable with the record at this position.
    pub fn note_recorded(&mut self, position: u64, change_count: ChangeCount, times: StepTimes) {
        self.undurable.push_back((position, change_count, times));
    }

    /// Times the steps whose commits have become durable, and are among the changes that have been `witnessed`.
    pub fn note_durable(&mut self, cx: &Context, witnessed: ChangeCount) {
        while let Some((_, count, times)) = self.undurable.pop_front_if(|(at, ..)| cx.out.is_durable(*at)) {
            self.unwitnessed.push_back((count, cx.now, times));
        }
        while let Some((_, durable, times)) = self.unwitnessed.pop_front_if(|(count, ..)| *count <= witnessed)
        {
            self.note_busy(cx, times.arrived);
            let busy_since = self.busy.start.min(times.arrived);
            let (fault, earlier_wait) = match self.uncharged.take() {
                Some(UnchargedFault { fault, waited }) => (Some(fault), waited),
                None => (self.first_fault(cx, &(busy_since..times.launched)), Duration::ZERO),
            };
            let start = if fault.is_some() { busy_since } else { times.arrived };
            let window = start.max(self.last_answered)..cx.now;
            let own_time = earlier_wait + (window.end - window.start) + cx.delays.leader_pause(&window).1;
            self.last_answered = cx.now;
            self.uncharged_from = self.uncharged_from.max(times.launched + Duration::from_nanos(1));
            if own_time >= Delay::SHORTEST && self.make_room(own_time, cx.now) {
                let wait = self
                    .waits
                    .iter()
                    .filter(|(times, _)| times.end >= window.start)
                    .max_by_key(|(times, _)| overlap(times, &window));
                let waited_for = wait.map(|(_, reason)| reason.clone());
                let usual = if self.averaged == 0 { own_time } else { self.usual };
                self.entries.push_back(Entry {
                    times,
                    durable,
                    window,
                    earlier_wait,
                    own_time,
                    usual,
                    waited_for,
                    fault,
                    causes: None,
                });
            }
            self.averaged = AVERAGED_STEPS.min(self.averaged + 1);
            self.usual = (self.usual * (self.averaged - 1) + own_time) / self.averaged;
        }
    }

    /// Whether a step is among the slowest of this minute. If so, the one that it displaces is dropped.
    fn make_room(&mut self, own_time: Duration, now: Duration) -> bool {
        let minute = |time: Duration| time.as_secs() / 60;
        let first = self.entries.partition_point(|entry| minute(entry.window.end) < minute(now));
        if self.entries.len() - first < KEPT_A_MINUTE {
            return true;
        }
        let quickest = (first..self.entries.len()).min_by_key(|&at| self.entries[at].own_time);
        quickest
            .filter(|&at| self.entries[at].own_time < own_time)
            .and_then(|at| self.entries.remove(at))
            .is_some()
    }

    /// Settles the causes that are due, and forgets old steps.
    pub fn tick(&mut self, cx: &Context, workspace: &str, has_pending_steps: bool) {
        self.call.take_if(|(position, _)| cx.out.is_durable(*position));
        let held_up_since = self.call.map(|(_, since)| since).filter(|&since| cx.now - since >= HELD_UP);
        if has_pending_steps || held_up_since.is_some() {
            self.note_busy(cx, held_up_since.unwrap_or(cx.now));
            self.busy.end = cx.now;
        }
        while self.entries.pop_front_if(|entry| cx.now - entry.window.end > KEPT_FOR).is_some() {}
        let due = REPORTS_DUE * cx.slack().factor();
        let unsettled = self.entries.iter_mut().rev().take_while(|entry| entry.causes.is_none());
        for entry in unsettled.filter(|entry| cx.now - entry.window.end >= due) {
            let (causes, seconds) = (entry.find_causes(cx), entry.own_time.as_secs_f64());
            if seconds >= LOGGED_SECONDS && entry.own_time >= 10 * entry.usual {
                let cause = causes.first().map(|cause| &cause.description);
                tracing::info!(workspace, step = entry.times.number.0, seconds, cause, "a step was slow");
            }
            entry.causes = Some(causes);
        }
    }

    /// The slowest steps that committed within `period`, slowest first.
    pub fn slowest(&self, cx: &Context, period: Duration, count: usize) -> Vec<SlowStep> {
        let mut entries = Vec::from_iter(self.entries.iter().filter(|it| cx.now - it.window.end <= period));
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.own_time));
        let view = |entry: &Entry| SlowStep {
            step: entry.times.number,
            seconds: entry.own_time.as_secs_f64(),
            usual_seconds: entry.usual.as_secs_f64(),
            seconds_ago: (cx.now - entry.window.end).as_secs_f64(),
            causes: entry.causes.clone().unwrap_or_else(|| entry.find_causes(cx)),
        };
        entries.into_iter().take(count).map(view).collect()
    }
}

impl Entry {
    fn find_causes(&self, cx: &Context) -> Vec<Cause> {
        let Range { start, end } = self.window;
        let (launched, recorded) = (self.times.launched.max(start), self.times.recorded.max(start));
        let (paused, _) = cx.delays.leader_pause(&self.window);
        let leader = || cx.leadership.address.clone();
        let durable = self.durable.max(start);
        let mut causes = vec![
            Cause::new(
                CauseKind::Leader,
                leader(),
                format!("the leader, {}, was paused or busy", leader()),
                paused,
            ),
            Cause::new(
                CauseKind::Log,
                leader(),
                "its commit waited for the masters' disks, or the links between them".into(),
                durable - recorded,
            ),
        ];
        let queueing = self.cause_of_queueing(self.earlier_wait + (launched - start));
        if self.fault.is_none() && self.waited_for.as_deref() == Some(AWAITED_ITS_PLAN) {
            causes.extend(causes_of_wait_for_agents(cx, queueing, &(start..launched)));
        } else {
            causes.push(queueing);
        }
        let description = "its answer waited for the workspace's witnesses, or for the store".into();
        let witnessing = Cause::new(CauseKind::Log, leader(), description, end - durable);
        causes.extend(causes_of_wait_for_agents(cx, witnessing, &(durable..end)));
        causes.extend(cx.delays.causes(&(launched..recorded), &cx.ledger));
        // Reports are late too while the leader is not reading them.
        let late_report = cx.delays.late_report(self.times.root, &(launched..recorded), &cx.ledger);
        causes.extend(Some(late_report).filter(|late| late.seconds > 2.0 * paused.as_secs_f64()));
        let least_seconds = self.own_time.as_secs_f64() / LEAST_SHARE_DIVISOR;
        causes.retain(|cause| cause.seconds >= least_seconds);
        causes.sort_by(|a, b| b.seconds.total_cmp(&a.seconds));
        causes
    }

    /// Why the attempt that succeeded was launched so long after the window began.
    fn cause_of_queueing(&self, length: Duration) -> Cause {
        if let Some((name, description)) = &self.fault {
            return Cause::new(CauseKind::Fault, name.into(), description.into(), length);
        }
        let reason = self.waited_for.as_deref().unwrap_or("other steps had the turn");
        Cause::new(
            CauseKind::Queue,
            "leader".into(),
            format!("it waited in the leader's queue: {reason}"),
            length,
        )
    }
}

/// An install and a witnessed answer each need word from agents. So such a wait is charged to the machines that stalled
/// during it, and only what is left of it to the wait itself.
fn causes_of_wait_for_agents(cx: &Context, mut wait: Cause, times: &Range<Duration>) -> Vec<Cause> {
    let mut causes = cx.delays.causes(times, &cx.ledger);
    causes.retain(|cause| cause.kind == CauseKind::Machine);
    wait.seconds -= causes.first().map_or(0.0, |longest| longest.seconds);
    causes.push(wait);
    causes
}
