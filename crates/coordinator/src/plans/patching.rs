//! Patches a large plan around lost compute machines, without the planner.
//!
//! The spoilt plan stays installed for a moment as the *base* of the next. Each lost machine's part goes whole to an heir, and every
//! other machine is sent only the list of takeovers, by which it readdresses its own part.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_planner::Patch;
use stepwise_program::{MachineId, Takeover, TaskId};
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::control::{InstalledPart, PlanStamp};
use stepwise_protocol::coverage::Probe;

use super::installs::{Installation, PlanEntry};
use crate::context::Context;
use crate::planner::plan_limits::PlanLimits;

/// How long a spoilt plan is kept installed. If no step wants its successor by then, there is no hurry.
const BASE_KEPT_FOR: Duration = Duration::from_secs(4);

/// Parts of a plan that the machines still have.
#[derive(Debug)]
pub struct Base {
    source: Source,
    since: Duration,
}

#[derive(Debug)]
enum Source {
    /// An installation that a fault has spoilt, and how the step's plan has been patched since.
    Spoilt(Installation, Vec<Takeover>),
    /// One of an earlier leader's, which every machine of the step's plan has kept.
    Kept(PlanStamp),
}

impl Base {
    pub(super) fn spoilt(installation: Installation, now: Duration) -> Self {
        Self { source: Source::Spoilt(installation, Vec::new()), since: now }
    }

    pub(super) fn kept(stamp: PlanStamp, now: Duration) -> Self {
        Self { source: Source::Kept(stamp), since: now }
    }

    pub(super) fn has_expired(&self, now: Duration) -> bool {
        now - self.since >= BASE_KEPT_FOR
    }

    /// How a machine can make its next part from the one that it has, if it can.
    pub(super) fn part_for(&self, cx: &Context, machine: MachineId) -> Option<InstalledPart> {
        match &self.source {
            Source::Kept(stamp) => Some(InstalledPart::Kept(*stamp)),
            Source::Spoilt(Installation { route, connections, .. }, takeovers) => {
                let sent_on = connections[route.machines.binary_search(&machine).ok()?]?;
                let is_heir = takeovers.iter().any(|takeover| takeover.heir == machine);
                (cx.members.connection(machine) == Some(sent_on) && !is_heir)
                    .then(|| InstalledPart::Patched(route.plan, takeovers.clone()))
            }
        }
    }

    fn uses(&self, task: TaskId) -> bool {
        matches!(&self.source, Source::Spoilt(installation, _) if installation.route.uses(task))
    }

    fn note_takeovers(&mut self, more: &[Takeover]) {
        if let Source::Spoilt(_, takeovers) = &mut self.source {
            takeovers.extend(more);
        }
    }
}

impl PlanEntry {
    /// Hands the parts of the machines that are away to others. False unless that gives a plan which can be used now.
    pub(super) fn patch(&mut self, cx: &Context, workspace: WorkspaceId) -> bool {
        // A small plan has no precedent. A search for it takes no time to speak of, and gives a better plan.
        let Some(layout) = self.layout.as_mut().filter(|_| self.precedent.is_some()) else { return false };
        let machines = layout.plan.machines.keys().copied();
        let lost: BTreeSet<_> = machines.filter(|&machine| !cx.members.is_responsive(machine)).collect();
        if lost.is_empty() || layout.homes.iter().flatten().any(|home| lost.contains(&home.machine)) {
            return false;
        }
        let mut cluster =
            cx.loaded(cx.cluster(), |task| self.base.as_ref().is_some_and(|base| base.uses(task)));
        cluster.cuts.extend(cx.health.flapping_links());
        let planned = (&*self.compiled.step, &layout.plan, &layout.homes[..]);
        let Some(patch) = Patch::find(planned, &lost, (&cluster, &cx.whole_cluster()), &cx.costs()) else {
            return false;
        };
        let is_unbalanced = patch.is_unbalanced();
        let takeovers = patch.apply(&mut layout.plan);
        layout.is_provisional |= is_unbalanced;
        let limits = PlanLimits::new(|limit| cx.limit_in(workspace, limit));
        for &Takeover { lost, heir, .. } in &takeovers {
            if limits.check(&layout.plan.machines[&heir]).is_err() {
                self.layout = None;
                self.base = None;
                return false;
            }
            let [lost, heir] = [lost, heir].map(|machine| &cx.ledger.machines[machine.index()].name);
            tracing::info!(lost, heir, "patched a plan");
            layout.plan.description += &format!("\nSince then, {heir} has taken over the work of {lost}.");
            if is_unbalanced { Probe::BusyMachineTookOver } else { Probe::IdleMachineTookOver }.hit();
        }
        self.tuning.trial = None;
        self.base.iter_mut().for_each(|base| base.note_takeovers(&takeovers));
        layout.is_usable(cx)
    }
}
