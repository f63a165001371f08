//! What a fault and the end of an epoch do to the steps: all that has not committed goes back to its queue.

use std::time::Duration;

use stepwise_protocol::client::SessionId;

use super::Steps;
use super::order::{Attempt, Slot};
use super::sessions::{PendingRequest, RequestKind};
use crate::cluster::faults::Fault;
use crate::context::Context;
use crate::wait::Patience;

impl Steps {
    /// Whether the fault is the crash of a task that one of its steps was using.
    pub fn is_hit_by(&self, fault: Fault) -> bool {
        matches!(fault, Fault::TaskCrashed(task) if self.order.attempts().any(|attempt| attempt.route.uses(task)))
    }

    /// Breaks the epoch if the fault touches a running step. `is_shared` says whether it hit several workspaces.
    pub fn note_fault(&mut self, fault: Fault, is_shared: bool) {
        self.is_epoch_broken |= self.order.attempts().any(|Attempt { route, .. }| match fault {
            Fault::MachineLost(machine) => route.has(machine),
            Fault::Suspected(suspect) => route.depends_on(suspect),
            Fault::TaskCrashed(task) | Fault::TaskStopped(task) => route.uses(task),
            Fault::LinkBroke(one, other) | Fault::Cut(one, other) => route.has(one) && route.has(other),
        });
        if let Fault::TaskCrashed(task) = fault {
            self.crashes.note_crash(task, self.is_hit_by(fault), is_shared);
        }
    }

    /// Has the epoch end before any other step commits or is launched.
    pub fn break_epoch(&mut self) {
        self.is_epoch_broken = true;
    }

    pub fn is_epoch_broken(&self) -> bool {
        self.is_epoch_broken
    }

    /// Counts an interruption against each running step. Gives the sessions of those that have had nothing else for too long,
    /// or too often.
    pub fn charge_interruption(&mut self, cx: &Context) -> Vec<SessionId> {
        let mut worn_out = Vec::new();
        for Slot { pending, attempt } in &mut self.order.slots {
            let Some(attempt) = attempt else { continue };
            if cx.now - attempt.launched >= cx.settings.patience {
                // Whatever troubled it before was over long ago.
                pending.patience = Patience::new(cx.now);
                if let RequestKind::Step(step) = &mut pending.kind
                    && step.restart_costs.note_late_fault()
                {
                    worn_out.push(pending.session);
                }
            }
            if pending.patience.troubled_for(cx.now, cx.now) >= 2 * cx.settings.patience {
                worn_out.push(pending.session);
            }
        }
        worn_out
    }

    /// Takes back what is in the order. The caller records the end of the epoch.
    pub fn abort(&mut self, cx: &mut Context) {
        for session in self.sessions.values_mut() {
            if let Some(PendingRequest { kind: RequestKind::Step(step), .. }) = session.queue.front_mut() {
                step.restart_costs.note_restart(Duration::ZERO, cx.now);
            }
        }
        for Slot { mut pending, attempt } in self.order.abort().into_iter().rev() {
            if let Some(attempt) = attempt {
                cx.precedence.note_finished(attempt.key, cx.now);
                let RequestKind::Step(step) = &mut pending.kind else { continue };
                step.restart_costs.note_restart(cx.now - attempt.launched, cx.now);
            }
            match self.sessions.get_mut(&pending.session) {
                Some(session) if session.connection == pending.caller.connection => {
                    self.turns.retain(|&session| session != pending.session);
                    self.turns.push_front(pending.session);
                    session.queue.push_front(pending);
                }
                _ => self.stop_counting(&pending),
            }
        }
        self.is_epoch_broken = false;
        self.crashes.note_epoch_ended();
        self.aborted_slots.note_cleared(cx.now);
        cx.isolating.take_if(|workspace| *workspace == self.id);
    }

    /// Follows the rollback that is the latest change to the ledger.
    pub fn follow_rollback(&mut self, cx: &Context, is_loss: bool) {
        if is_loss && self.keys.is_indexed() {
            self.keys.reindex(cx.state(self.id));
        }
        self.order.note_recorded(cx.out.position(), cx.state(self.id).ticket);
    }
}
