//! Decides whether a workspace should go on without a machine that has stopped answering.

use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::coverage::Probe;

use super::Fault;
use crate::context::Context;
use crate::workspace::Workspace;
use crate::workspace::plans::PlanEntry;

/// A step is overdue once none of its plan has committed for this many times as long as is usual, and `LEAST_OVERDUE` more.
const OVERDUE_FACTOR: f64 = 2.0;
const LEAST_OVERDUE: Duration = Duration::from_millis(100);
/// Going on without a machine starts the running steps again. That is worth it once the machine has been silent for this share
/// of the time that they have had.
const SHARE_OF_WORK: u32 = 3;

impl Workspace {
    /// The machines of the plans that have steps to run, each with the time at which such a step became overdue, if one has.
    pub fn machines_at_work(&self, now: Duration) -> impl Iterator<Item = (MachineId, Option<Duration>)> {
        let entries = self
            .plans
            .entries
            .values()
            .filter_map(move |entry| Some((entry, self.waiting_since(entry, now)?)));
        entries.flat_map(move |(entry, since)| {
            let usual = Duration::from_secs_f64(OVERDUE_FACTOR * entry.tuning.pace.seconds.unwrap_or(0.0));
            let overdue_since = Some(since + usual + LEAST_OVERDUE).filter(|&overdue| overdue <= now);
            entry
                .route()
                .into_iter()
                .flat_map(|route| route.machines())
                .map(move |machine| (machine, overdue_since))
        })
    }

    /// Whether steps are waiting for a machine that has been silent for this long, and would do better to go on without it.
    pub fn is_held_up_by(&self, cx: &Context, machine: MachineId, silence: Duration) -> bool {
        let mut entries =
            self.plans.entries.values().filter(|it| it.route().is_some_and(|route| route.has(machine)));
        let is_stalled = entries.any(|entry| {
            let waited = self.waiting_since(entry, cx.now).map(|since| cx.now - since);
            // Steps that have gone on committing show that the machine is there.
            waited.is_some_and(|waited| !entry.is_ready() || 2 * waited >= silence)
        });
        let mut flights =
            self.order.flights().filter(|flight| flight.route.has(machine) && flight.outcome.is_none());
        let is_cheap = flights
            .all(|flight| cx.now - flight.launched.max(self.order.committed_at) <= SHARE_OF_WORK * silence);
        is_stalled && is_cheap && !self.is_loading_on(machine) && self.has_copies_elsewhere(cx, machine)
    }

    /// Whether any of a machine's tasks is making or loading a shard.
    pub fn is_loading_on(&self, machine: MachineId) -> bool {
        self.shards.loads.values().any(|(_, task)| task.machine == machine)
    }

    /// Ends the epoch, and retires the plans, that a suspected machine is holding up.
    pub fn leave_suspects(&mut self, cx: &mut Context) {
        let suspects: Vec<_> =
            cx.members.suspects().map(|(machine, heard)| (machine, cx.now - heard)).collect();
        for (machine, silence) in suspects {
            if Probe::SuspectWasLeft.hit_if(self.is_held_up_by(cx, machine, silence)) {
                self.suffer(cx, Fault::Suspected(machine), false);
            }
        }
    }

    /// Since when a plan's steps have made no progress, if it has any that are running or waiting for its installation.
    fn waiting_since(&self, entry: &PlanEntry, now: Duration) -> Option<Duration> {
        let plan = entry.route()?.plan;
        match self.order.flights().find(|flight| flight.route.plan == plan && flight.outcome.is_none()) {
            Some(flight) => Some(flight.launched.max(entry.tuning.pace.last_commit)),
            None => (!entry.is_ready() && self.order.pending_steps > self.order.running).then_some(now),
        }
    }

    fn has_copies_elsewhere(&self, cx: &Context, machine: MachineId) -> bool {
        cx.metadata(self.id).catalog.values().all(|entry| {
            entry.holdings().filter(|(_, task)| task.machine == machine).all(|(shard, _)| {
                entry.holders(shard).any(|task| task.machine != machine && cx.outage(task).is_none())
            })
        })
    }
}
