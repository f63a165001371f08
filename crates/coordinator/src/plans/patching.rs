//! Patches a large plan around lost machines and onto its shards' new holders, without a job for the planner.
//!
//! The spoilt plan stays installed for a moment as the *base* of the next. The few machines whose programs have been rewritten are sent
//! their parts whole. Every other is sent only the list of takeovers, by which it readdresses its own part.

use std::collections::BTreeSet;

use stepwise_planner::Change;
use stepwise_program::Takeover;
use stepwise_protocol::WorkspaceId;
use stepwise_protocol::coverage::Probe;

use super::installs::PlanEntry;
use super::layout::Binding;
use crate::context::Context;
use crate::planner::plan_limits::PlanLimits;

impl PlanEntry {
    /// Hands the parts of the machines that are away to others, and follows the shards to the holders in `bindings`, which can all be
    /// reached. False unless that gives a plan which can be used now.
    pub(super) fn patch(&mut self, cx: &Context, workspace: WorkspaceId, bindings: Vec<Binding>) -> bool {
        let is_outdated = self.outdated.is_some();
        let Some(layout) = self.outdated.as_mut().or(self.layout.as_mut()) else { return false };
        let (variables, homes, standbys, shardings): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
            bindings.into_iter().collect();
        let machines = layout.plan.machines.keys().copied();
        let lost: BTreeSet<_> = machines.filter(|&machine| !cx.members.is_responsive(machine)).collect();
        if lost.is_empty() && !is_outdated || variables != layout.variables || shardings != layout.shardings {
            return false;
        }
        let mut cluster =
            cx.loaded(cx.cluster(), |task| self.base.as_ref().is_some_and(|base| base.uses(task)));
        cluster.cuts.extend(cx.health.avoided_links());
        let change = Change {
            step: &self.compiled.step,
            old_homes: &layout.homes,
            homes: &homes,
            standbys: &standbys,
            lost: &lost,
            cluster: &cluster,
            whole: &cx.whole_cluster(),
            costs: &cx.costs(None),
        };
        let has_new_standbys = layout.plan.standbys != standbys;
        let Some(patch) = stepwise_planner::patch(&mut layout.plan, &change) else { return false };
        let mut layout = self.outdated.take().or(self.layout.take()).expect("it has just been patched");
        let limits = PlanLimits::new(|limit| cx.limit_in(workspace, limit));
        let mut rewritten = patch.rewritten.iter().filter_map(|machine| layout.plan.machines.get(machine));
        if rewritten.any(|part| limits.check(part).is_err()) {
            self.base = None;
            return false;
        }
        let has_new_homes = Probe::PatchFollowedHomes.hit_if(layout.homes != homes);
        if Probe::PatchFollowedStandbys.hit_if(has_new_standbys) || has_new_homes {
            tracing::info!(machines = patch.rewritten.len(), "patched a plan for its shards' new holders");
            layout.plan.description += "\nSince then, it has been patched for its shards' new holders.";
        }
        for &Takeover { lost, heir, .. } in patch.takeovers.iter().filter(|it| !it.lost.is_post()) {
            let [lost, heir] = [lost, heir].map(|machine| &cx.ledger.machines[machine.index()].name);
            tracing::info!(lost, heir, "patched a plan");
            layout.plan.description += &format!("\nSince then, {heir} has taken over the work of {lost}.");
            if patch.is_provisional { Probe::BusyMachineTookOver } else { Probe::IdleMachineTookOver }.hit();
        }
        layout.homes = homes;
        layout.is_provisional |= patch.is_provisional;
        self.tuning.trial = None;
        if let Some(base) = &mut self.base {
            base.note_patch(patch);
        }
        self.layout.insert(layout).is_usable(cx)
    }
}
