//! Goes on with a large plan of the last leader's, which its machines have kept.
//!
//! Each machine tells a new leader the *outline* of its part: all of it but the programs. Once every part of a plan has been found,
//! steps can run again, however long the planner would take. An outline can be installed only that once, so it is replaced in the
//! background by a plan that is repaired from the last leader's precedent.

use std::collections::BTreeMap;

use stepwise_graph::Sharding;
use stepwise_planner::Plan;
use stepwise_program::{Homes, Standbys};
use stepwise_protocol::control::PlanStamp;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::work::hash;
use stepwise_protocol::{VariableId, WorkspaceId};

use super::installation::Base;
use super::installs::PlanEntry;
use super::layout::{Binding, Layout};
use crate::context::Context;

impl PlanEntry {
    /// What a large plan is installed under, so that the next leader can tell whether it still suits the step.
    pub(super) fn stamp(&self, cx: &mut Context, workspace: WorkspaceId) -> Option<PlanStamp> {
        let layout = self.layout.as_ref().filter(|layout| layout.is_outline || self.precedent.is_some())?;
        let Layout { variables, homes, shardings, plan, .. } = layout;
        Some(PlanStamp {
            inputs: self.hash_inputs(workspace, (variables, homes, &plan.standbys, shardings)),
            installation: cx.leadership.seed.wrapping_add(cx.fresh_id()),
            machines: plan.machines.len() as u32,
            operations: plan.operations,
            most_in_flight: plan.model.most_in_flight(),
        })
    }

    /// Makes a kept plan the step's own, if one was made for these very bindings and all its machines have it.
    ///
    /// Rule: a kept plan is used only if every shard and every standby is where it was when the plan was made. Otherwise a step
    /// could commit without having been staged on some copy.
    pub(super) fn inherit(
        &mut self,
        cx: &mut Context,
        workspace: WorkspaceId,
        bindings: Vec<Binding>,
    ) -> bool {
        let Some(precedent) = cx.state(workspace).precedents.get(self.compiled.fingerprint.0) else {
            return false;
        };
        let (variables, homes, standbys, shardings): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
            bindings.into_iter().collect();
        let inputs = self.hash_inputs(workspace, (&variables, &homes, &standbys, &shardings));
        let mut found = BTreeMap::<PlanStamp, BTreeMap<_, _>>::new();
        for (machine, kept) in
            cx.members.kept_plans.of(workspace).filter(|(_, kept)| kept.stamp.inputs == inputs)
        {
            found.entry(kept.stamp).or_default().insert(machine, &kept.outline);
        }
        let Some((stamp, outlines)) =
            found.into_iter().find(|(stamp, parts)| parts.len() as u32 == stamp.machines)
        else {
            return false;
        };
        let outlines = outlines.into_iter().map(|(machine, outline)| (machine, outline.clone())).collect();
        let plan = Plan::from_outlines(outlines, standbys, precedent, stamp.operations, stamp.most_in_flight);
        let (growth, job) = (cx.members.growth, cx.fresh_id());
        let layout =
            Layout { plan, variables, shardings, homes, growth, is_provisional: true, is_outline: true, job };
        if !layout.is_usable(cx) {
            return false;
        }
        Probe::PlanWasInherited.hit();
        tracing::info!(machines = stamp.machines, "went on with a plan of the last leader's");
        self.layout = Some(layout);
        self.base = Some(Base::kept(stamp, cx.now));
        true
    }

    fn hash_inputs(
        &self,
        workspace: WorkspaceId,
        bindings: (&[VariableId], &[Homes], &[Standbys], &[Sharding]),
    ) -> u128 {
        hash(&(workspace, self.compiled.fingerprint.0, bindings)).0
    }
}
