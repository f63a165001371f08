//! Measures how fast one installation of a plan runs, in windows of steps.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_planner::Spent;
use stepwise_program::MachineId;
use stepwise_protocol::PlanId;

use super::stopwatch::Stopwatch;
use crate::context::Context;

/// The windows between two reviews double, up to this many.
const MOST_WINDOWS_BETWEEN_REVIEWS: u32 = 128;
/// A pace or a forecast that is off by this factor calls for another look.
pub(super) const DRIFT: f64 = 1.4;
/// When the pace drops, each window is reviewed until it recovers, up to this many.
const LOOKS_AT_A_SLOWDOWN: u32 = 10;
/// A pace this many times slower than the plan's best never becomes the norm: if the looks find nothing, they begin
/// again.
const COLLAPSE: f64 = 4.0;
/// At such a pace a window ends after this long, with a quarter of its steps, since remedies are waiting for it.
const LONGEST_COLLAPSED_WINDOW: Duration = Duration::from_secs(2);

/// How one installation of a plan is doing.
#[derive(Debug, Default)]
pub struct Pace {
    pub(super) plan: Option<PlanId>,
    pub(super) window: Window,
    pub last_commit: Duration,
    pub(super) windows: u32,
    /// The time per step in the last window, the best one, and the one before the last review.
    pub seconds: Option<f64>,
    pub(super) best_seconds: Option<f64>,
    pub(super) reviewed_seconds: Option<f64>,
    /// How many steps the last window seemed to have in flight.
    in_flight: u32,
    pub(super) reviews: u32,
    /// The windows since the last review.
    pub(super) unreviewed: u32,
    pub(super) stopwatch: Stopwatch,
    pub(super) slowdown: Option<Slowdown>,
    since: Option<Reading>,
    /// What its reviews have seen the processes send.
    pub(super) sent_bytes: stepwise_planner::SentBytes,
}

#[derive(Debug)]
pub(super) struct Slowdown {
    /// The time per step before it.
    pub(super) seconds: f64,
    pub(super) looks: u32,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Window {
    pub(super) steps: u32,
    /// The time in which any step was running.
    pub(super) busy: Duration,
    /// The sum of the steps' own times.
    pub(super) flown: Duration,
}

/// The machines' counts of processor time, and what this plan has done since they were read.
#[derive(Debug)]
struct Reading {
    at: Duration,
    all_steps: u64,
    /// With the cluster's count of steps when each was reported.
    machines: BTreeMap<MachineId, (u64, [u64; 2])>,
    own: Window,
}

impl Window {
    pub(super) fn seconds(&self) -> Option<f64> {
        (self.steps > 0).then(|| self.busy.as_secs_f64() / f64::from(self.steps))
    }
}

impl Pace {
    pub(super) fn of(plan: PlanId) -> Self {
        Self { plan: Some(plan), ..Self::default() }
    }

    /// For a recast of its plan, which has the same instructions and so needs no early reviews.
    pub(super) fn of_recast(&self, plan: PlanId) -> Self {
        Self {
            reviews: self.reviews,
            unreviewed: self.unreviewed,
            reviewed_seconds: self.reviewed_seconds,
            ..Self::of(plan)
        }
    }

    /// Counts a step, and gives the window that it ends, if any.
    pub(super) fn count(
        &mut self,
        cx: &Context,
        launched: Duration,
        usual_seconds: Option<f64>,
    ) -> Option<Window> {
        let busy = cx.now - launched.max(std::mem::replace(&mut self.last_commit, cx.now));
        for window in std::iter::once(&mut self.window).chain(self.since.as_mut().map(|since| &mut since.own))
        {
            *window = Window {
                steps: window.steps + 1,
                busy: window.busy + busy,
                flown: window.flown + (cx.now - launched),
            };
        }
        let has_collapsed = self.window.busy >= LONGEST_COLLAPSED_WINDOW
            && 4 * self.window.steps >= cx.settings.window_steps
            && usual_seconds.is_some_and(|usual| self.window.seconds() > Some(COLLAPSE * usual));
        if self.window.steps < cx.settings.window_steps && !has_collapsed
            || self.window.busy < cx.settings.window
        {
            return None;
        }
        (self.windows, self.unreviewed) = (self.windows + 1, self.unreviewed + 1);
        self.seconds = self.window.seconds();
        self.best_seconds = self.seconds.into_iter().chain(self.best_seconds).reduce(f64::min);
        let is_slower = |then: f64| self.seconds.is_some_and(|now| now > DRIFT * then);
        self.slowdown
            .take_if(|slowdown| slowdown.looks >= LOOKS_AT_A_SLOWDOWN || !is_slower(slowdown.seconds));
        let dropped = self.reviewed_seconds.filter(|&then| is_slower(then));
        let collapsed = self.best_seconds.filter(|&best| self.seconds > Some(COLLAPSE * best));
        if let (None, Some(seconds)) = (&self.slowdown, dropped.or(collapsed)) {
            self.slowdown = Some(Slowdown { seconds, looks: 0 });
        }
        Some(std::mem::take(&mut self.window))
    }

    /// How many steps its clients keep in flight, given the window that has just ended.
    ///
    /// A window that ends just after a stall has all of the stall, but only the first of the steps that waited through it. So
    /// it takes two to show that there are fewer.
    pub(super) fn steps_in_flight(&mut self, window: Window) -> u32 {
        let seen = (window.flown.as_secs_f64() / window.busy.as_secs_f64()).round().max(1.0) as u32;
        std::mem::replace(&mut self.in_flight, seen).max(seen)
    }

    pub(super) fn is_review_due(&self) -> bool {
        let wait = MOST_WINDOWS_BETWEEN_REVIEWS.min(1 << self.reviews.min(16));
        self.unreviewed >= wait || self.slowdown.is_some()
    }

    /// Each machine's processor time for a step since the last call, if this plan had the cluster to itself and kept
    /// it busy.
    pub(super) fn spent(
        &mut self,
        cx: &Context,
        machines: impl Iterator<Item = MachineId>,
    ) -> BTreeMap<MachineId, Spent> {
        let read = |id: MachineId| {
            let machine = &cx.members.machines[id.index()];
            (id, (machine.heard_at_step, [machine.health.agent_nanos, machine.health.task_nanos]))
        };
        let (machines, own) = (machines.map(read).collect(), Window::default());
        let before = self.since.replace(Reading { at: cx.now, all_steps: cx.gauges.steps, machines, own });
        let is_clean = |before: &Reading| {
            10 * u64::from(before.own.steps) >= 9 * (cx.gauges.steps - before.all_steps)
                && 2 * before.own.busy >= cx.now - before.at
        };
        let per_step = |(id, (steps_then, then)): (MachineId, (u64, [u64; 2]))| {
            let (_, (steps, now)) = read(id);
            let steps = steps.checked_sub(steps_then).filter(|&steps| steps > 0 && now[0] > then[0])?;
            let seconds = |at: usize| Some(now[at].checked_sub(then[at])? as f64 / 1e9 / steps as f64);
            Some((id, Spent { agent_seconds: seconds(0)?, task_seconds: seconds(1)? }))
        };
        before.filter(is_clean).into_iter().flat_map(|before| before.machines).filter_map(per_step).collect()
    }
}
