//! Brings a step to where it can be launched: planned, installed, its machines in the epoch and its shards held.

use std::sync::Arc;

use stepwise_graph::GraphError;
use stepwise_protocol::client::Error;
use stepwise_protocol::coverage::Probe;

use super::Plans;
use super::installation::Installation;
use super::installs::{Awaited, Blocker};
use super::route::Route;
use crate::TICK;
use crate::context::Context;
use crate::planner::Fingerprint;
use crate::shards::Shards;
use crate::sharing::budget::Budget;
use crate::wait::Wait;

impl Plans {
    /// Does whatever is next towards being able to launch a step, and says how to once it can be.
    pub fn prepare(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        budget: Budget,
        fingerprint: Fingerprint,
    ) -> Result<Arc<Route>, Wait> {
        let outcome = self.prepare_newest(cx, shards, budget, fingerprint);
        let entry = self.entry(fingerprint);
        entry.outgoing.take_if(|_| !matches!(outcome, Err(Wait::Busy)));
        let Some(outgoing) = &mut entry.outgoing else { return outcome };
        Probe::OutgoingPlanOffered.hit();
        outgoing.admit_latecomers(shards);
        Ok(outgoing.route.clone())
    }

    /// Installs the plans that are to replace others, even if no step is waiting to be launched.
    pub fn complete_changes(&mut self, cx: &mut Context, shards: &mut Shards, budget: Budget) {
        let changing = self.entries.iter().filter(|(_, entry)| entry.outgoing.is_some());
        for step in Vec::from_iter(changing.map(|(&step, _)| step)) {
            let _ = self.prepare(cx, shards, budget, step);
        }
    }

    fn prepare_newest(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        budget: Budget,
        fingerprint: Fingerprint,
    ) -> Result<Arc<Route>, Wait> {
        let entry = self.entry(fingerprint);
        if let Some(installation @ Installation { ready: true, .. }) = &mut entry.installation {
            installation.admit_latecomers(shards);
            let route = installation.route.clone();
            self.improve(cx, shards, budget, fingerprint);
            return Ok(route);
        }
        if let Some(Blocker(awaited, at)) = entry.blocker
            && cx.now - at < TICK
            && self.awaits(cx, shards, fingerprint, awaited)
        {
            return Err(Wait::Busy);
        }
        let outcome = self
            .lay_out(cx, shards, budget, fingerprint)
            .and_then(|()| self.install(cx, shards, fingerprint));
        let awaited = matches!(outcome, Err(Wait::Busy)).then(|| self.last_awaited(cx, shards, fingerprint));
        self.entry(fingerprint).blocker = awaited.flatten().map(|awaited| Blocker(awaited, cx.now));
        outcome
    }

    /// Checks that a step may run within its owner's quota.
    pub fn check_quota(&self, cx: &mut Context, step: Fingerprint) -> Result<(), Wait> {
        cx.check_pending_gradients(self.id, &self.entries[&step].compiled.step)
    }

    fn install(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        fingerprint: Fingerprint,
    ) -> Result<Arc<Route>, Wait> {
        let (id, entry) = (self.id, self.entry(fingerprint));
        let installation = match &mut entry.installation {
            Some(installation) => installation,
            None => {
                let programs = entry.programs();
                cx.check_programs(id, &programs).map_err(|message| {
                    let origin = entry.compiled.step.graph.nodes().last().map(|node| node.origin.clone());
                    let (operation, origin) = ("the step".into(), origin.unwrap_or_default());
                    Wait::Hopeless(Error::Placement(GraphError { operation, origin, message }))
                })?;
                let installation = entry.install(cx, id);
                cx.note_programs(installation.route.plan, programs);
                installation
            }
        };
        let route = installation.route.clone();
        if cx.installs.insert(route.plan, self.id).is_none() {
            let layout = self.entries[&fingerprint].layout.as_ref().expect("it has just been installed");
            layout.note_room(cx, self.id, fingerprint);
            if self.entries[&fingerprint].compiled.reads_data() {
                cx.data_readers.insert(route.plan, route.tasks().collect());
            }
        }
        route.machines.iter().for_each(|&machine| shards.enter(cx, machine));
        Wait::gravest(
            route
                .variables
                .iter()
                .map(|id| shards.check_variable(cx, *id, route.subsets.get(id), route.writes_to(id))),
        )?;
        let installation = self.entry(fingerprint).installation.as_mut().expect("it was just installed");
        if installation.call_roll(shards) { Ok(route) } else { Err(Wait::Busy) }
    }

    /// Machines answer roughly in the order in which they were asked.
    fn last_awaited(&self, cx: &mut Context, shards: &Shards, fingerprint: Fingerprint) -> Option<Awaited> {
        let machines = self.entries[&fingerprint].route().into_iter().flat_map(|route| &route.machines);
        let mut all = machines.rev().copied().map(Awaited::Machine).chain([Awaited::Planner]);
        all.find(|&awaited| self.awaits(cx, shards, fingerprint, awaited))
    }

    fn awaits(&self, cx: &mut Context, shards: &Shards, fingerprint: Fingerprint, awaited: Awaited) -> bool {
        let entry = &self.entries[&fingerprint];
        match (awaited, &entry.installation) {
            (Awaited::Planner, None) => !self.can_plan(cx, shards),
            (Awaited::Machine(machine), Some(Installation { route, unanswered, left_out, .. })) => {
                let live_copies = cx.live_copies(self.id);
                let mut needed = live_copies.on(machine).filter(|(_, shard)| route.uses_shard(*shard));
                let is_missing = |machine| {
                    unanswered.contains(&machine)
                        || left_out.has(machine)
                        || shards.was_told(machine) && !shards.has_entered(machine)
                };
                route.redundancy.waits_for(machine, is_missing)
                    || needed.any(|(task, shard)| shards.is_coming(shard, task))
            }
            _ => false,
        }
    }
}
