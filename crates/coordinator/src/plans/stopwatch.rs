//! Times the machines that run a plan's replicas, by what their tasks report of their own work.
//!
//! A machine's rate is the work that the forecast gives its tasks, over the time that they took for it. Estimates are wrong by the same
//! factor for all replicas, so its speed is that rate over a quick machine's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_planner::{Plan, quantile};
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::control::Worked;

use crate::context::Context;

/// The machines of a plan are timed at most this often, which is how often their heartbeats come.
const EVERY: Duration = Duration::from_millis(500);
/// A machine whose tasks have fewer seconds of work in a step is not timed.
const LEAST_WORK: f64 = 1e-3;
/// Full speed is that of the machine which is quicker than this share of the others.
const FULL_SPEED_RANK: f64 = 0.75;

/// For one installation of a plan.
#[derive(Debug, Default)]
pub(super) struct Stopwatch {
    /// When the machines were last timed, and how many steps the whole cluster had committed.
    looked: Option<(Duration, u64)>,
    /// The plan's own commits since.
    steps: u64,
    /// The time between its commits, from the look before to the last.
    pub step_seconds: Option<f64>,
    /// What each task had done then. By the first look, no report is left from before the plan's steps.
    readings: BTreeMap<TaskId, Worked>,
    rates: BTreeMap<MachineId, f64>,
}

impl Stopwatch {
    /// Counts a step that has just committed.
    pub fn count(&mut self, cx: &mut Context, plan: &Plan) {
        let every = EVERY * cx.slack().factor();
        // A long step has left no older report by the time it commits.
        let is_first_and_long = self.looked.is_none() && plan.forecast.seconds >= 2.0 * every.as_secs_f64();
        let (looked_at, all_steps) = *self.looked.get_or_insert((cx.now, cx.gauges.steps));
        let span = cx.now - looked_at;
        self.steps += 1;
        if span < every && !is_first_and_long {
            return;
        }
        let steps = std::mem::take(&mut self.steps);
        let is_alone = 10 * steps >= 9 * (cx.gauges.steps - all_steps);
        self.looked = Some((cx.now, cx.gauges.steps));
        self.step_seconds = (!is_first_and_long).then(|| span.as_secs_f64() / steps as f64);
        let spreads = plan.precedent.spreads.iter().flat_map(|(_, spread)| spread);
        let with_replicas = BTreeSet::from_iter(spreads.map(|task| task.machine));
        let mut timed = Vec::new();
        for work in plan.forecast.work.chunk_by(|one, other| one.0.machine == other.0.machine) {
            let machine = work[0].0.machine;
            if with_replicas.contains(&machine)
                && let Some(rate) = self.rate(cx, work)
                && (is_alone || work.iter().all(|(task, _)| cx.plans_on.get(task) == Some(&1)))
            {
                self.rates.insert(machine, rate);
                timed.push(machine);
            }
        }
        // Ranked from the top, so that the quicker of two machines sets it.
        let rates = Vec::from_iter(self.rates.values().map(|rate| -rate));
        let Some(full) = quantile(rates, 1.0 - FULL_SPEED_RANK) else { return };
        timed.into_iter().for_each(|it| cx.health.note_speed(it, self.rates[&it] / -full, span, cx.now));
    }

    /// That of one machine's tasks, if all have finished a step since it was last taken.
    fn rate(&mut self, cx: &Context, work: &[(TaskId, f64)]) -> Option<f64> {
        let machine = &cx.members.machines[work[0].0.machine.index()];
        let read = |task: &TaskId| Some(machine.health.tasks.get(usize::from(task.index))?.worked);
        let latest: Vec<_> =
            work.iter().map(|(task, _)| Some((*task, read(task)?))).collect::<Option<_>>()?;
        if latest.iter().any(|(task, now)| self.readings.get(task).is_some_and(|it| it.steps == now.steps)) {
            return None;
        }
        let a_step = latest.into_iter().map(|(task, now)| now.a_step_since(self.readings.insert(task, now)?));
        let (mut all, mut unqueued) = (0.0, 0.0);
        for seconds in Vec::from_iter(a_step) {
            (all, unqueued) = (all + seconds?[0], unqueued + seconds?[1]);
        }
        // Waits for a core are the machine's fault only beyond those that its own tasks cause one another.
        let crowding = (work.len() as f64 / f64::from(machine.host.cores.max(1))).max(1.0);
        let seconds = if cx.is_on_one_host() { unqueued } else { unqueued.max(all / crowding) };
        (seconds >= LEAST_WORK).then(|| work.iter().map(|(_, seconds)| seconds).sum::<f64>() / seconds)
    }
}
