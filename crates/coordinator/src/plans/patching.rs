//! Patches a large plan around lost compute machines, without the planner.
//!
//! The spoilt plan stays installed for a moment as the *base* of the next. Each lost machine's part goes whole to an heir, and every
//! other machine is sent only the list of takeovers, by which it readdresses its own part.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_planner::Patch;
use stepwise_program::{MachineId, Takeover};
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::control::InstalledPart;
use stepwise_protocol::coverage::Probe;

use super::installs::{Installation, PlanEntry};
use crate::context::Context;
use crate::planner::plan_limits::PlanLimits;

/// How long a spoilt plan is kept installed. If no step wants its successor by then, there is no hurry.
const BASE_KEPT_FOR: Duration = Duration::from_secs(4);

/// A spoilt installation, which the machines still have.
#[derive(Debug)]
pub struct Base {
    installation: Installation,
    spoilt_at: Duration,
    /// How the step's plan has been patched since.
    takeovers: Vec<Takeover>,
}

impl Base {
    pub(super) fn new(installation: Installation, now: Duration) -> Self {
        Self { installation, spoilt_at: now, takeovers: Vec::new() }
    }

    pub(super) fn has_expired(&self, now: Duration) -> bool {
        now - self.spoilt_at >= BASE_KEPT_FOR
    }

    /// Whether a machine can make its next part from the one that it has.
    pub(super) fn serves(&self, cx: &Context, machine: MachineId) -> bool {
        let Installation { route, connections, .. } = &self.installation;
        let sent_on = route.machines.binary_search(&machine).ok().and_then(|at| connections[at]);
        sent_on.is_some_and(|connection| cx.members.connection(machine) == Some(connection))
            && self.takeovers.iter().all(|takeover| takeover.heir != machine)
    }

    pub(super) fn patched_part(&self) -> InstalledPart {
        InstalledPart::Patched(self.installation.route.plan, self.takeovers.clone())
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
        let own = self.base.as_ref().map(|base| &base.installation.route);
        let mut cluster = cx.loaded(cx.cluster(), |task| own.is_some_and(|route| route.uses(task)));
        cluster.cuts.extend(cx.health.flapping_links());
        let planned = (&*self.compiled.step, &layout.plan, &layout.homes[..]);
        let Some(patch) = Patch::find(planned, &lost, (&cluster, &cx.whole_cluster()), &cx.costs()) else {
            return false;
        };
        let is_unbalanced = patch.is_unbalanced();
        let takeovers = patch.apply(&mut layout.plan);
        layout.is_unbalanced |= is_unbalanced;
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
        self.base.iter_mut().for_each(|base| base.takeovers.extend(&takeovers));
        layout.is_usable(cx)
    }
}
