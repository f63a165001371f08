//! What a fault and the end of an epoch do to the steps: all that has not committed goes back to its queue.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::timing::LONG_ATTEMPT;

use super::Steps;
use super::order::{Attempt, Slot};
use super::requests::{PendingRequest, RequestKind};
use crate::cluster::faults::Fault;
use crate::context::Context;
use crate::outbox::Caller;
use crate::wait::Patience;

impl Steps {
    /// Whether the fault is the crash of a task that one of its steps was using.
    pub fn is_hit_by(&self, fault: Fault) -> bool {
        matches!(fault, Fault::TaskCrashed(task) if self.order.attempts().any(|attempt| attempt.route.uses(task)))
    }

    /// Breaks the epoch if a running step cannot finish after the fault. `is_shared` says whether it hit several workspaces.
    pub fn note_fault(&mut self, fault: Fault, is_shared: bool) {
        if !self.order.attempts().all(|attempt| attempt.outlasts(fault)) {
            self.break_epoch(&format!("{fault:?}"));
        }
        if let Fault::TaskCrashed(task) = fault {
            self.crashes.note_crash(task, self.is_epoch_broken() && self.is_hit_by(fault), is_shared);
        }
        let attempts = self.order.slots.iter_mut().filter_map(|slot| slot.attempt.as_mut());
        attempts.for_each(|attempt| attempt.note_fault(fault));
    }

    /// Whether there are attempts in the order, and none of them needs a machine. A variable's first write needs all of its shards.
    pub fn run_without(&self, cx: &Context, machine: MachineId) -> bool {
        let is_first_write_there = |id: &_| {
            let entry = cx.metadata(self.id).catalog.get(id).filter(|entry| entry.is_pristine());
            entry.is_some_and(|entry| entry.holdings().any(|(_, task)| task.machine == machine))
        };
        let needs_it = |attempt: &Attempt| {
            !attempt.outlasts(Fault::MachineLost(machine))
                || attempt.route.writes.iter().any(is_first_write_there)
        };
        self.is_any_running() && !self.order.attempts().any(needs_it)
    }

    /// Whether a running step has been restarted again and again.
    pub fn has_harried_step(&self) -> bool {
        self.order
            .slots
            .iter()
            .filter_map(|slot| slot.pending.step())
            .any(|step| step.restart_costs.is_harried())
    }

    /// Has the epoch end before any other step commits or is launched.
    pub fn break_epoch(&mut self, why: &str) {
        self.broken_by.get_or_insert_with(|| why.into());
    }

    pub fn is_epoch_broken(&self) -> bool {
        self.broken_by.is_some()
    }

    pub fn why_epoch_is_broken(&self) -> Option<&str> {
        self.broken_by.as_deref()
    }

    /// The first running step of each session: its caller, when its attempt began, that attempt, and how often it had been restarted.
    /// The time before an earlier step of the session failed was that one's work.
    pub fn first_attempts_of_sessions(&self) -> impl Iterator<Item = (Caller, Duration, &Attempt, u32)> {
        let mut sessions = BTreeSet::new();
        self.order.slots.iter().filter_map(move |Slot { pending, attempt }| {
            let (step, attempt) = pending.step().zip(attempt.as_ref())?;
            let restarts = step.restart_costs.restarts();
            let failed_at = self.sessions.get(&pending.session).map_or(Duration::ZERO, |it| it.failed_at);
            sessions.insert(pending.session).then_some((
                pending.caller,
                attempt.launched.max(failed_at),
                attempt,
                restarts,
            ))
        })
    }

    /// Takes back what is in the order. The caller records the end of the epoch.
    pub fn abort(&mut self, cx: &mut Context) {
        for session in self.sessions.values_mut() {
            if let Some(PendingRequest { kind: RequestKind::Step(step), .. }) = session.queue.front_mut() {
                step.restart_costs.note_restart(Duration::ZERO, cx.now);
            }
        }
        let slots = self.order.abort();
        self.requeue(cx, slots);
        self.broken_by = None;
        self.crashes.note_epoch_ended();
        self.aborted_slots.note_cleared(cx.now);
        cx.isolated.remove(&self.id);
        cx.lone_turns.remove(&self.id);
    }

    /// Puts the requests of slots that have been taken back at the front of their queues.
    pub(super) fn requeue(&mut self, cx: &mut Context, slots: VecDeque<Slot>) {
        for Slot { mut pending, attempt } in slots.into_iter().rev() {
            if let Some(attempt) = attempt {
                cx.precedence.note_finished(attempt.key, cx.now);
                let RequestKind::Step(step) = &mut pending.kind else { continue };
                step.restart_costs.note_restart(cx.now - attempt.launched, cx.now);
                if cx.now - attempt.launched >= LONG_ATTEMPT {
                    // Its shards have been within reach for long, so their next outage is a new one.
                    pending.patience = Patience::new(cx.now);
                }
            }
            self.put_back(pending);
        }
    }

    /// Puts a request at the front of its queue, unless its connection has closed.
    pub(super) fn put_back(&mut self, pending: PendingRequest) {
        match self.sessions.get_mut(&pending.session) {
            Some(session) if session.connection == pending.caller.connection => {
                self.turns.retain(|&session| session != pending.session);
                self.turns.push_front(pending.session);
                session.queue.push_front(pending);
            }
            _ => self.stop_counting(&pending),
        }
    }

    /// Follows the rollback that is the latest change to the ledger.
    pub fn follow_rollback(&mut self, cx: &Context, is_loss: bool) {
        if is_loss && self.keys.is_indexed() {
            self.keys.reindex(cx.state(self.id));
        }
        self.order.note_recorded(cx.out.position(), cx.state(self.id).ticket, None);
    }
}
