//! Notices when a plan was wrong.
//!
//! Each plan's pace is measured in windows of steps. Now and then, and whenever the pace drops, a few steps are
//! traced and the costs are fitted to them: a review. If that or a slow machine changes the outlook, the step is
//! planned again. The new plan takes over between two steps if it promises a real gain, and gives way to the old one
//! again if it proves slower. No plan changes a result.

use std::sync::Arc;
use std::time::Duration;

use stepwise_planner::{Calibration, Costs, Forecast, Timings};
use stepwise_program::Placer;
use stepwise_protocol::PlanId;
use stepwise_trace::Trace;

use super::Plans;
use super::feeds::{FeedShapes, Feeds};
use super::installs::PlanEntry;
use super::layout::Layout;
use super::pace::{DRIFT, Pace};
use super::recasts::{News, Recasts};
use crate::context::Context;
use crate::health::PaceSample;
use crate::io::Effect;
use crate::planner::Fingerprint;
use crate::planner::job::{PlanJob, Review};

/// A plan's first review sees it warming up.
const REVIEWS_BEFORE_SEARCH: u32 = 2;
/// A new plan is judged by its best window out of this many.
const TRIAL_WINDOWS: u32 = 4;
/// A new plan is given up for the old one if its best window is slower by more than this factor.
const TRIAL_MARGIN: f64 = 1.05;
/// A recast must promise only this share of the gain that a search must, since its forecast errs in the same ways as the old one.
const GAIN_OF_A_RECAST: f64 = 0.4;
/// But a change of plan costs most of a step, and machines keep their speeds for about ten steps this long. So those need all of it.
const LONG_STEP_SECONDS: f64 = 2.0;
/// A step's machines are compared with their measures for this long after it last committed.
const IN_USE_FOR: Duration = Duration::from_secs(1);

/// Owners are no use to a step if more than this share of its recent launches start a new succession.
const MOST_SUCCESSION_STARTS: f64 = 0.2;
/// The share of launches that start a new succession is a moving average over about this many.
const LAUNCHES_REMEMBERED: f64 = 64.0;

/// After a search or a review, none that could wait is begun for this many times as long as it took.
const REST: u32 = 5;
/// In a large cluster a change of plan stops training for a second or more, so each step of slack adds this to the
/// rest after a search.
const REST_FOR_SLACK: Duration = Duration::from_secs(15);

/// Keeps tuning to a small share of the leader's time. With a thousand machines a search takes seconds, and there is
/// always news of one of them.
#[derive(Debug, Default)]
pub struct Effort {
    began: Duration,
    rested_at: Duration,
}

impl Effort {
    pub fn begin(&mut self, now: Duration) {
        self.began = now;
    }

    pub fn end(&mut self, now: Duration) {
        self.rested_at = self.rested_at.max(now + (now - self.began) * REST);
    }

    pub fn end_search(&mut self, cx: &Context) {
        self.end(cx.now);
        self.rested_at = self.rested_at.max(cx.now + REST_FOR_SLACK * (cx.slack().factor() - 1));
    }

    pub fn is_rested(&self, now: Duration) -> bool {
        now >= self.rested_at
    }
}

/// What has been learnt of one compiled step.
#[derive(Debug, Default)]
pub(super) struct Tuning {
    timings: Arc<Timings>,
    /// With the costs of transfers and wake-ups that its last review found.
    fitted: Option<Costs>,
    /// How many steps its clients keep in flight.
    in_flight: Option<u32>,
    /// The share of its recent launches that had no predecessor.
    succession_starts: f64,
    /// The forecast after the last search for a better plan, if that knew the measured costs.
    searched_seconds: Option<f64>,
    /// What stalls were forecast to cost it then.
    searched_lateness: f64,
    pub recasts: Recasts,
    /// Whether its present plan is a recast of the one before.
    is_recast: bool,
    /// The best pace of the last plan that has had one measured, or of an earlier one if a late machine holds that up.
    usual_seconds: Option<f64>,
    /// The forecast for its last plan, or zero.
    pub forecast_seconds: f64,
    /// The logarithm of the measured pace over the forecast, as the reviews have found it. Plans are compared without it.
    log_correction: f64,
    /// How many new plans have proved slower. Each doubles the gain that the next must promise.
    failed_trials: u32,
    /// How many new plans in a row were dropped because other steps' plans had just taken their tasks.
    pub lost_races: u32,
    /// The plan before the present one, and its pace.
    pub trial: Option<(Layout, f64)>,
    pub pace: Pace,
    pub feeds: FeedShapes,
}

impl Tuning {
    /// `own` is the step's installed plan, which is no rival to itself.
    pub fn costs(&self, cx: &Context, own: Option<PlanId>) -> Costs {
        let steps_in_flight = self.in_flight.unwrap_or(cx.settings.in_flight as u32);
        let runs_in_succession = self.succession_starts < MOST_SUCCESSION_STARTS;
        let feed_shapes = self.feeds.shapes().to_vec();
        Costs {
            usual_seconds: self.expected_seconds(),
            timings: self.timings.clone(),
            feed_shapes,
            contention: cx.demand.of_others(own, cx.now),
            steps_in_flight,
            runs_in_succession,
            ..cx.costs(self.fitted.as_ref())
        }
    }

    pub fn note_launch(&mut self, has_predecessor: bool) {
        self.succession_starts +=
            (f64::from(u8::from(!has_predecessor)) - self.succession_starts) / LAUNCHES_REMEMBERED;
    }

    /// What a forecast has to be multiplied by, for all that the model leaves out.
    pub fn correction(&self) -> f64 {
        self.log_correction.exp()
    }

    /// Notes that the planner is starting from all that is known now.
    pub fn begin_search(&mut self, cx: &Context) {
        self.recasts.begin(cx);
        if self.feeds.is_new() {
            // These were measured against estimates for other shapes.
            (self.timings, self.log_correction, self.pace) = Default::default();
            self.feeds.mark_planned();
        }
    }

    pub fn end_search(&mut self, forecast: &Forecast) {
        self.searched_seconds = (self.pace.reviews >= REVIEWS_BEFORE_SEARCH).then_some(forecast.seconds);
        self.searched_lateness = forecast.lateness;
    }

    /// How long the step takes when no machine is slow. Until its pace is known, its forecast stands in for that.
    pub fn expected_seconds(&self) -> f64 {
        self.usual_seconds.unwrap_or(self.forecast_seconds)
    }

    pub fn early_seconds(&self) -> Option<f64> {
        self.usual_seconds.is_none().then(|| self.pace.window.seconds().unwrap_or(0.0))
    }

    /// Whether one of a plan's machines has become late since it was made, or is due a search for another reason.
    pub fn wants_search(&self, cx: &Context, placer: Placer, layout: &Layout, is_rested: bool) -> bool {
        let forecast = &layout.plan.forecast;
        let has_drifted = |then: f64| forecast.seconds > DRIFT * then || then > DRIFT * forecast.seconds;
        let least_gain = f64::from(cx.settings.least_gain_percent.abs()) / 100.0 * forecast.seconds;
        let has_more_stalls = forecast.lateness > self.searched_lateness + least_gain;
        let knows_better = self.pace.reviews >= REVIEWS_BEFORE_SEARCH
            && (self.searched_seconds.is_none_or(has_drifted) || has_more_stalls);
        is_tuned(placer)
            && (self.recasts.news >= News::Late || is_rested && knows_better && self.trial.is_none())
    }

    /// Whether the plan should follow its machines' measures now.
    pub fn wants_recast(&self, cx: &Context, placer: Placer) -> bool {
        is_tuned(placer) && self.recasts.is_due(cx, self.trial.is_some())
    }

    pub fn is_worth_a_change(&self, cx: &Context, old: f64, new: f64, is_recast: bool) -> bool {
        let of_a_recast = (old / LONG_STEP_SECONDS).clamp(GAIN_OF_A_RECAST, 1.0);
        let factor = if is_recast { of_a_recast } else { f64::from(1 << self.failed_trials.min(4)) };
        let gain = f64::from(cx.settings.least_gain_percent) / 100.0 * factor;
        new * (1.0 + gain) < old
    }

    /// Notes a new plan. If it was chosen only for its speed, the `old` one is kept to fall back on.
    pub fn begin_trial(&mut self, old: Option<Layout>, is_recast: bool) {
        let paces = self.pace.seconds.into_iter().chain(self.pace.window.seconds());
        // A machine may have slowed too lately for a window to show it.
        let latest = self.pace.stopwatch.step_seconds.filter(|_| is_recast);
        (self.trial, self.is_recast) = (old.zip(paces.chain(latest).reduce(f64::max)), is_recast);
    }

    /// Ends a trial that has lasted long enough. Gives the old plan and its pace if the new one has proved slower.
    fn end_trial(&mut self, now: Duration) -> Option<(Layout, f64)> {
        let trial = self.trial.take_if(|_| self.pace.windows >= TRIAL_WINDOWS)?;
        let was_slower = self.pace.best_seconds.is_some_and(|seconds| seconds > TRIAL_MARGIN * trial.1);
        if self.is_recast {
            self.recasts.end_trial(was_slower, now);
        }
        was_slower.then_some(trial)
    }
}

/// The placers that are kept for comparison stay as they are.
fn is_tuned(placer: Placer) -> bool {
    !matches!(placer, Placer::Greedy | Placer::RoundRobin)
}

fn slow_machines(cx: &Context, layout: &Layout) -> usize {
    cx.health.stragglers().filter(|it| layout.plan.machines.contains_key(&it.machine)).count()
}

impl Plans {
    /// Compares the machines with what they were when each step that is in use was planned.
    pub(super) fn review_measures(&mut self, cx: &Context, is_awaited: impl Fn(Fingerprint) -> bool) {
        // A large plan's forecast can be several times too low, and its machines lag while they make their first connections. So only a
        // measured pace shows that one holds it up. For a step that seldom runs, that is the pace of the slowest beside it.
        let slowest = self.entries.values().filter_map(|it| it.tuning.usual_seconds).reduce(f64::max);
        for (&step, PlanEntry { layout, tuning, installation, .. }) in &mut self.entries {
            let is_in_use = || cx.now - tuning.pace.last_commit < IN_USE_FOR || is_awaited(step);
            match layout.as_ref().filter(|_| is_in_use()) {
                Some(layout) => {
                    let (seconds, measured) = (tuning.expected_seconds(), tuning.usual_seconds.or(slowest));
                    let route = installation.as_ref().map(|it| &*it.route);
                    tuning.recasts.review(cx, (&layout.plan, route), seconds, measured);
                }
                None => tuning.recasts.news = News::Nothing,
            }
        }
    }

    /// Notes whether a step that has just been launched continues a succession.
    pub fn note_launch(&mut self, fingerprint: Fingerprint, has_predecessor: bool) {
        self.entry(fingerprint).tuning.note_launch(has_predecessor);
    }

    /// Keeps the batch of a step that has failed from shaping any later plan.
    pub fn forget_feeds(&mut self, fingerprint: Fingerprint, feeds: &Feeds) {
        self.entry(fingerprint).tuning.feeds.forget(feeds);
    }

    /// Counts a step that has just committed. If its plan is now to be reviewed, gives the number of its instructions, and
    /// the caller has it traced.
    #[must_use]
    pub fn time_step(
        &mut self,
        cx: &mut Context,
        fingerprint: Fingerprint,
        plan: PlanId,
        launched: Duration,
        can_trace: bool,
        is_review_wanted: bool,
    ) -> Option<usize> {
        cx.gauges.steps += 1;
        cx.demand.note_step(plan, launched, cx.now);
        let (is_free, is_rested) = (can_trace && !self.is_reviewing, self.effort.is_rested(cx.now));
        let (step, entry) = ((self.id, fingerprint), self.entry(fingerprint));
        let route = entry.route().filter(|route| route.plan == plan)?;
        let (most_in_flight, tuning) = (route.memory.one_in, &mut entry.tuning);
        if tuning.pace.plan != Some(plan) {
            tuning.pace = if tuning.is_recast { tuning.pace.of_recast(plan) } else { Pace::of(plan) };
        }
        // A patch may have given one machine the work of two.
        if let Some(layout) = entry.layout.as_ref().filter(|layout| !layout.is_provisional) {
            tuning.pace.stopwatch.count(cx, &layout.plan);
        }
        let window = tuning.pace.count(cx, launched, tuning.usual_seconds)?;
        // Otherwise a late machine that no plan can leave would soon be excused for a lag that is short beside the steps.
        let is_held_up = entry.layout.as_ref().is_some_and(|layout| slow_machines(cx, layout) > 0);
        let earlier = tuning.usual_seconds.filter(|_| is_held_up);
        tuning.usual_seconds = tuning.pace.best_seconds.into_iter().chain(earlier).reduce(f64::min);
        let sample =
            PaceSample { step, plan, steps: window.steps, seconds: window.seconds()?, ended_at: cx.now };
        cx.health.note_pace(sample, |machine| {
            entry.layout.as_ref().is_some_and(|it| it.plan.machines.contains_key(&machine))
        });
        let in_flight = tuning.pace.steps_in_flight(window);
        // If memory is what holds steps back, the clients may well be offering more.
        tuning.in_flight = (in_flight < most_in_flight).then_some(in_flight);
        // Unless the cluster is so large that reviews are dear, a plan's first ones do not wait for its search's rest.
        let is_new = tuning.pace.reviews < REVIEWS_BEFORE_SEARCH && cx.slack().factor() == 1;
        let has_model = entry.layout.as_ref().is_some_and(|layout| !layout.is_outline);
        let can_review = is_free && has_model && (is_rested || is_new);
        if let Some((old, old_seconds)) = tuning.end_trial(cx.now)
            && old.is_usable(cx)
            // A machine that stops now and then can show a good window, and nothing would move the work off it again.
            && slow_machines(cx, &old) <= entry.layout.as_ref().map_or(0, |new| slow_machines(cx, new))
        {
            tracing::info!(
                old_seconds,
                seconds = tuning.pace.best_seconds,
                "went back to a step's earlier plan"
            );
            if !tuning.is_recast {
                tuning.failed_trials += 1;
                tuning.searched_seconds = Some(old.plan.forecast.seconds);
                tuning.searched_lateness = old.plan.forecast.lateness;
            }
            entry.precedent = entry.precedent.take().map(|_| (old.plan.precedent.clone(), old.growth));
            entry.layout = Some(old);
            self.phase_out(fingerprint);
        } else if can_review && (tuning.pace.is_review_due() || is_review_wanted) {
            (tuning.pace.unreviewed, tuning.pace.reviewed_seconds) = (0, tuning.pace.seconds);
            return Some(entry.layout.as_ref().map_or(0, |layout| layout.plan.model.instructions()));
        }
        None
    }

    /// Has a trace analysed, on another thread.
    pub fn begin_review(&mut self, cx: &mut Context, fingerprint: Fingerprint, plan: PlanId, trace: Trace) {
        let Some(entry) = self.running(fingerprint, plan) else { return };
        let Some(layout) = &entry.layout else { return };
        let spent = entry.tuning.pace.spent(cx, layout.plan.machines.keys().copied());
        let (model, costs) = (layout.plan.model.clone(), entry.tuning.costs(cx, Some(plan)));
        let review = Review { plan, model, trace, spent, cluster: cx.whole_cluster(), costs };
        let job = PlanJob::review(cx, self.id, review);
        cx.out.at_once(Effect::Plan(Box::new(job)));
        self.is_reviewing = true;
        self.effort.begin(cx.now);
    }

    /// Takes in the costs that were fitted to a trace.
    pub fn finish_review(
        &mut self,
        cx: &mut Context,
        plan: PlanId,
        findings: Option<(Calibration, Forecast)>,
    ) {
        self.is_reviewing = false;
        self.effort.end(cx.now);
        let mut entries = self.entries.values_mut();
        let Some(entry) = entries.find(|entry| entry.route().is_some_and(|route| route.plan == plan)) else {
            return;
        };
        let (Some((Calibration { costs, overheads, sent_bytes }, forecast)), Some(layout)) =
            (findings, &mut entry.layout)
        else {
            return;
        };
        let Tuning { timings, fitted, pace, log_correction, .. } = &mut entry.tuning;
        tracing::debug!(predicted = forecast.seconds, measured = pace.seconds, ?costs, "reviewed a plan");
        let Costs {
            message_seconds,
            message_latency_seconds,
            wake_jitter_seconds,
            frame_seconds,
            socket_bytes_per_second,
            ..
        } = costs;
        cx.gauges.note_fit(overheads, &costs);
        *fitted = Some(Costs {
            message_seconds,
            message_latency_seconds,
            wake_jitter_seconds,
            frame_seconds,
            socket_bytes_per_second,
            ..Costs::default()
        });
        // A slow machine's lag is only a guess, and the next plan will be rid of it.
        if let Some(seconds) = pace.seconds.filter(|_| slow_machines(cx, layout) == 0)
            && let error = (seconds / forecast.seconds).ln()
            && error.is_finite()
        {
            *log_correction = log_correction.midpoint(error);
        }
        cx.demand.revise(plan, &forecast.utilization);
        (*timings, layout.plan.forecast) = (costs.timings, forecast);
        pace.reviews += 1;
        pace.sent_bytes.extend(sent_bytes);
        pace.slowdown.iter_mut().for_each(|slowdown| slowdown.looks += 1);
    }
}
