//! Brings a step to where it can be launched: planned, installed, its machines in the epoch and its shards held.

use std::sync::Arc;
use std::time::Duration;

use stepwise_program::MachineId;

use super::compiled::Fingerprint;
use super::installs::{Installation, Route};
use crate::TICK;
use crate::context::Context;
use crate::wait::Wait;
use crate::workspace::Workspace;

/// One thing that a step was found to be waiting for, and when.
///
/// Every machine's every answer dirties the workspace, and a full look goes through all machines and shards. So until
/// this one thing has come, the next look waits for a tick.
#[derive(Clone, Copy, Debug)]
pub struct Blocker(Awaited, Duration);

#[derive(Clone, Copy, Debug)]
enum Awaited {
    Planner,
    Machine(MachineId),
}

impl Workspace {
    /// Does whatever is next towards being able to launch a step, and says how to once it can be.
    pub fn prepare(&mut self, cx: &mut Context, fingerprint: Fingerprint) -> Result<Arc<Route>, Wait> {
        let entry = self.plans.entry(fingerprint);
        if let Some(Installation { route, ready: true, .. }) = &entry.installation {
            let route = route.clone();
            self.improve(cx, fingerprint);
            return Ok(route);
        }
        if let Some(Blocker(awaited, at)) = entry.blocker
            && cx.now - at < TICK
            && self.awaits(cx, fingerprint, awaited)
        {
            return Err(Wait::Busy);
        }
        let outcome = self.lay_out(cx, fingerprint).and_then(|()| self.install(cx, fingerprint));
        let awaited = matches!(outcome, Err(Wait::Busy)).then(|| self.last_awaited(cx, fingerprint));
        self.plans.entry(fingerprint).blocker = awaited.flatten().map(|awaited| Blocker(awaited, cx.now));
        outcome
    }

    fn install(&mut self, cx: &mut Context, fingerprint: Fingerprint) -> Result<Arc<Route>, Wait> {
        let entry = self.plans.entry(fingerprint);
        let installation = match &mut entry.installation {
            Some(installation) => installation,
            None => entry.install(cx),
        };
        let (route, is_installed) = (installation.route.clone(), installation.unanswered.is_empty());
        if cx.installs.insert(route.plan, self.id).is_none() {
            cx.reserve_for_plan(route.plan, |task| route.uses(task), route.most_in_flight);
        }
        route.machines.iter().for_each(|&machine| self.enter(cx, machine));
        Wait::gravest(route.variables.iter().map(|&variable| self.check_variable(cx, variable, &route)))?;
        if !is_installed || !route.machines.iter().all(|&machine| self.shards.has_entered(machine)) {
            return Err(Wait::Busy);
        }
        self.plans.entry(fingerprint).installation.as_mut().expect("it was just installed").ready = true;
        Ok(route)
    }

    /// Machines answer roughly in the order in which they were asked.
    fn last_awaited(&self, cx: &mut Context, fingerprint: Fingerprint) -> Option<Awaited> {
        let machines = self.plans.entries[&fingerprint].route().into_iter().flat_map(|route| &route.machines);
        let mut all = machines.rev().copied().map(Awaited::Machine).chain([Awaited::Planner]);
        all.find(|&awaited| self.awaits(cx, fingerprint, awaited))
    }

    fn awaits(&self, cx: &mut Context, fingerprint: Fingerprint, awaited: Awaited) -> bool {
        let entry = &self.plans.entries[&fingerprint];
        match (awaited, &entry.installation) {
            (Awaited::Planner, None) => !self.can_plan(cx),
            (Awaited::Machine(machine), Some(Installation { route, unanswered, .. })) => {
                let roster = cx.roster(self.id);
                let mut needed = roster.on(machine).filter(|(_, shard)| route.uses_shard(*shard));
                unanswered.contains(&machine)
                    || self.shards.was_told(machine) && !self.shards.has_entered(machine)
                    || needed.any(|(task, shard)| self.shards.is_coming(shard, task))
            }
            _ => false,
        }
    }
}
