//! Ends the epoch when anything goes wrong.

use std::time::Duration;

use stepwise_ledger::change::Edit;
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::client::Error;
use stepwise_protocol::step::Failure;

use crate::context::Context;
use crate::wait::Patience;
use crate::workspace::Workspace;
use crate::workspace::steps::{Item, Job, Slot, blame};

/// Something that went wrong in the cluster.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Fault {
    MachineLost(MachineId),
    /// A machine is holding steps up and does not answer. It may only have stalled, so its chores go on.
    Suspected(MachineId),
    /// A task died, perhaps because of a step, and has restarted empty.
    TaskCrashed(TaskId),
    /// A task froze, or was restarted for that.
    TaskStopped(TaskId),
    /// Transfers between these may have been lost.
    LinkBroke(MachineId, MachineId),
    /// None can get through.
    Cut(MachineId, MachineId),
}

impl Fault {
    /// Whether it has put an end to whatever this task was doing.
    pub fn stops(self, task: TaskId) -> bool {
        match self {
            Self::MachineLost(machine) => task.machine == machine,
            Self::TaskCrashed(stopped) | Self::TaskStopped(stopped) => task == stopped,
            Self::Suspected(_) | Self::LinkBroke(..) | Self::Cut(..) => false,
        }
    }
}

impl Workspace {
    /// Whether the fault is the crash of a task that one of its steps was using.
    pub fn is_hit_by(&self, fault: Fault) -> bool {
        matches!(fault, Fault::TaskCrashed(task) if self.order.flights().any(|flight| flight.route.uses(task)))
    }

    /// `is_shared` says whether it hit several workspaces.
    pub fn suffer(&mut self, cx: &mut Context, fault: Fault, is_shared: bool) {
        // What held no shard and ran no step takes nothing with it. So of many such losses, only the first costs an
        // epoch.
        self.order.broken |= match fault {
            Fault::MachineLost(machine) => {
                self.note_fault_on(cx, machine);
                let is_holder = self.shards.is_holder(machine);
                self.shards.leave(machine);
                is_holder || self.order.flights().any(|flight| flight.route.has(machine))
            }
            Fault::Suspected(machine) => {
                self.note_fault_on(cx, machine);
                if self.shards.is_holder(machine) {
                    self.copies.unsettle(cx.now);
                }
                self.order.flights().any(|flight| flight.route.has(machine))
            }
            Fault::TaskCrashed(task) | Fault::TaskStopped(task) => {
                self.note_fault_on(cx, task.machine);
                self.shards.is_holder(task.machine)
                    || self.order.flights().any(|flight| flight.route.uses(task))
            }
            Fault::LinkBroke(one, other) | Fault::Cut(one, other) => {
                self.order.flights().any(|flight| flight.route.has(one) && flight.route.has(other))
            }
        };
        if let Fault::TaskCrashed(task) = fault {
            let (is_hit, suspects) = (self.is_hit_by(fault), &mut self.order.suspects);
            let was_fresh = !suspects.fresh.insert(task);
            if is_hit && (was_fresh || suspects.victim.is_none()) {
                (suspects.victim, suspects.victim_was_fresh, suspects.has_alibi) =
                    (Some(task), was_fresh, is_shared);
            }
        }
        self.plans.suffer(fault);
        self.shards.interrupt(cx, fault);
        self.chore_batches.interrupt(cx, fault);
        self.scrubber.interrupt(cx, fault);
        self.streams.interrupt(fault);
        self.first_values.interrupt(cx, fault);
    }

    fn note_fault_on(&mut self, cx: &Context, machine: MachineId) {
        if self.shards.was_told(machine) {
            self.troubled_at = Some(cx.now);
        }
    }

    pub fn end_broken_epoch(&mut self, cx: &mut Context) {
        if !self.order.broken {
            return;
        }
        self.troubled_at = Some(cx.now);
        if let Some(task) = self.order.suspects.victim.take() {
            self.judge(cx, task);
        }
        let mut worn_out = Vec::new();
        for Slot { item, flight } in &mut self.order.slots {
            let Some(flight) = flight else { continue };
            if cx.now - flight.launched >= cx.settings.patience {
                // Whatever troubled it before was over long ago.
                item.patience = Patience::new(cx.now);
            }
            if item.patience.troubled_for(cx.now, cx.now) >= 2 * cx.settings.patience {
                worn_out.push(item.session);
            }
        }
        self.end_epoch(cx);
        let error = Error::Unavailable("the step was interrupted by one failure after another".into());
        worn_out.into_iter().for_each(|session| self.fail_queued_steps(cx, session, &error));
    }

    /// Fails a step that was due for the cluster's reasons, and so its session's later ones too.
    pub fn fail_for_now(&mut self, cx: &mut Context, item: Item, failure: Failure) {
        let why = blame(&item.step().expect("only steps fail").compiled.step, failure);
        let session = item.session;
        self.order.slots.push_front(Slot { item, flight: None });
        self.troubled_at = Some(cx.now);
        self.end_epoch(cx);
        self.fail_queued_steps(cx, session, &Error::Unavailable(why.to_string()));
    }

    /// Drops all uncommitted work. The steps go back to their queues, and their clients notice nothing.
    pub fn end_epoch(&mut self, cx: &mut Context) {
        self.abort(cx);
        cx.edit(self.id, Edit::Epoch);
        log_in!(info, cx.state(self.id), "began an epoch");
        self.announce_epoch(cx);
    }

    /// Takes back what is in the order. The caller records the end of the epoch.
    pub fn abort(&mut self, cx: &mut Context) {
        for session in self.sessions.values_mut() {
            if let Some(Item { job: Job::Step(step), .. }) = session.queue.front_mut() {
                step.restart_costs.note_restart(Duration::ZERO, cx.now);
            }
        }
        for Slot { mut item, flight } in self.order.abort().into_iter().rev() {
            if let Some(flight) = flight {
                cx.precedence.landed(flight.key, cx.now);
                let Job::Step(step) = &mut item.job else { continue };
                step.restart_costs.note_restart(cx.now - flight.launched, cx.now);
            }
            match self.sessions.get_mut(&item.session) {
                Some(session) if session.connection == item.caller.connection => {
                    self.turns.retain(|&session| session != item.session);
                    self.turns.push_front(item.session);
                    session.queue.push_front(item);
                }
                _ => self.discharge(&item),
            }
        }
        self.order.suspects.victim = None;
        self.order.aborted_slots.note_cleared(cx.now);
        self.plans.doubt_readiness();
        cx.trial.take_if(|workspace| *workspace == self.id);
    }
}
