//! Says which machines the steps are waiting for, and whether they would do better to go on without one.

use std::time::Duration;

use stepwise_program::MachineId;

use super::Steps;
use crate::cluster::faults::Suspect;
use crate::context::Context;
use crate::plans::{InstalledPlan, Plans};

/// A step is overdue once none of its plan has committed for this many times as long as is usual, and `LEAST_OVERDUE` more.
const OVERDUE_FACTOR: f64 = 2.0;
/// The time that is added to a plan's usual wait before its steps count as overdue, which protects very short steps.
const LEAST_OVERDUE: Duration = Duration::from_millis(100);
/// Going on without a machine starts the running steps again. That is worth it once the machine has been silent for this share
/// of the time that they have had.
const SHARE_OF_WORK: u32 = 3;

impl Steps {
    /// The machines of the plans that have steps to run, each with the time at which such a step became overdue, if one has.
    pub fn machines_at_work(
        &self,
        plans: &Plans,
        now: Duration,
    ) -> impl Iterator<Item = (MachineId, Option<Duration>)> {
        let waiting = plans.installed().filter_map(move |plan| Some((plan, self.waiting_since(plan, now)?)));
        waiting.flat_map(move |(plan, since)| {
            let usual = Duration::from_secs_f64(OVERDUE_FACTOR * plan.step_seconds.unwrap_or(0.0));
            let overdue_since = Some(since + usual + LEAST_OVERDUE).filter(|&overdue| overdue <= now);
            plan.route.machines().map(move |machine| (machine, overdue_since))
        })
    }

    /// Whether steps are waiting for something that has been silent for this long, and would do better to go on without it.
    pub fn is_held_up_by(&self, cx: &Context, plans: &Plans, suspect: Suspect, silence: Duration) -> bool {
        let is_stalled = plans.installed().filter(|plan| plan.route.depends_on(suspect)).any(|plan| {
            let waited = self.waiting_since(plan, cx.now).map(|since| cx.now - since);
            // Steps that have gone on committing show that it is there.
            waited.is_some_and(|waited| !plan.is_ready || 2 * waited >= silence)
        });
        let mut attempts = self
            .order
            .attempts()
            .filter(|attempt| attempt.route.depends_on(suspect) && attempt.outcome.is_none());
        let is_cheap = attempts
            .all(|attempt| cx.now - attempt.launched.max(self.committed_at) <= SHARE_OF_WORK * silence);
        is_stalled && is_cheap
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
