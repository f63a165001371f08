//! Settles the slots that are due: commits steps, fails them, and hands out barriers.

use std::sync::Arc;
use std::time::Duration;

use stepwise_graph::GraphError;
use stepwise_ledger::change::{Commit, Edit, SessionEdit};
use stepwise_ledger::fetches::are_small;
use stepwise_protocol::client::{Error, Request};
use stepwise_protocol::step::Failure;
use stepwise_protocol::{PlanId, StepKey, StepNumber};
use stepwise_tensor::Tensor;

use super::Steps;
use super::order::{Attempt, Due, FetchParcel, Slot};
use super::requests::{Barrier, PendingRequest, RequestKind};
use crate::context::Context;
use crate::outbox::Caller;
use crate::plans::{Compiled, Feeds, Route};

/// The most of a failure's text that is logged and kept.
const FAILURE_BYTES: usize = 4096;

/// What has become of a slot that was due.
pub enum Settled {
    Committed(CommittedStep),
    /// The step is still in its slot. The caller fails it, or has it tried again.
    Failed(FailedAttempt),
    /// The caller performs it now.
    Barrier(Barrier),
}

/// A step that is in the ledger, and whose caller is still to be answered.
pub struct CommittedStep {
    pub key: StepKey,
    pub number: StepNumber,
    pub caller: Caller,
    /// The key that its client gave it.
    pub request_key: Box<str>,
    /// The step as it was planned, which may be a variant of the one that was submitted.
    pub planned: Arc<Compiled>,
    pub route: Arc<Route>,
    pub arrived: Duration,
    pub launched: Duration,
    pub fetches: Vec<Tensor>,
    /// It takes the place of those, if they are large.
    pub parcel: Option<FetchParcel>,
}

/// An attempt that has failed, with nothing ahead of it that could yet be undone.
pub struct FailedAttempt {
    pub(super) at: usize,
    pub key: StepKey,
    pub plan: PlanId,
    pub failure: Failure,
}

impl Steps {
    /// Whether any commit is on its way to the log.
    pub fn awaits_log(&self) -> bool {
        self.order.undurable() > 0
    }

    /// Notes that an attempt is staged everywhere.
    pub fn note_staged(&mut self, key: StepKey, fetches: Vec<Tensor>) {
        if let Some(attempt) = self.attempt_mut(key) {
            attempt.outcome.get_or_insert(Ok(fetches));
        }
    }

    /// Rule: a transfer is matched by epoch as well as ticket. So is a report.
    pub(super) fn attempt_mut(&mut self, key: StepKey) -> Option<&mut Attempt> {
        let mut attempts = self.order.slots.iter_mut().filter_map(|slot| slot.attempt.as_mut());
        attempts.find(|attempt| attempt.key == key)
    }

    /// The first slot that can be settled. `can_perform` says whether the rest of the workspace is ready for a barrier.
    pub fn next_due(&self, can_perform: impl Fn(&Request) -> bool) -> Option<Due> {
        self.order.next_due(|pending| pending.barrier().is_none_or(&can_perform))
    }

    /// The barrier that would be settled next, if just such ones could be performed.
    pub fn due_barrier(&self, is_it: impl Fn(&Request) -> bool) -> Option<&Request> {
        let due = self.is_barrier_waiting(&is_it).then(|| self.next_due(is_it))??;
        self.order.slots[due.at].pending.barrier()
    }

    /// Lets the watermark pass the commits that have become durable.
    pub fn note_durable(&mut self, cx: &Context) {
        self.order.note_durable(|position| cx.out.is_durable(position));
    }

    /// Commits the step that is due. A barrier or a failure is left to the caller, since it concerns more than the steps.
    /// Gives nothing for a barrier whose connection has closed.
    pub fn settle(&mut self, cx: &mut Context, Due { at, mut readers }: Due) -> Option<Settled> {
        readers.extend(self.readers_ahead_of(at));
        readers.sort_unstable();
        readers.dedup();
        readers.into_iter().for_each(|reader| self.reserve_number(cx, reader));
        let Some(attempt) = &mut self.order.slots[at].attempt else {
            let pending = self.order.remove(at).pending;
            return self.awaited_barrier(pending).map(Settled::Barrier);
        };
        cx.precedence.note_finished(attempt.key, cx.now);
        cx.isolated.remove(&self.id);
        Some(match attempt.outcome.take().expect("it is due") {
            Ok(fetches) => {
                let Slot { pending, attempt: Some(attempt) } = self.order.remove(at) else {
                    unreachable!("it was launched")
                };
                Settled::Committed(self.commit_step(cx, pending, attempt, fetches))
            }
            Err(failure) => {
                attempt.outcome = Some(Err(failure.clone()));
                Settled::Failed(FailedAttempt { at, key: attempt.key, plan: attempt.route.plan, failure })
            }
        })
    }

    /// Fails a step by its own fault, and says why. That is known only once its slot is due, since until then it had read
    /// the writes of steps that might yet be undone.
    pub fn fail(&mut self, cx: &mut Context, FailedAttempt { at, failure, .. }: FailedAttempt) -> GraphError {
        let pending = self.abort_slot(cx, at);
        let error = blame(&pending.step().expect("only steps are launched").compiled.step, failure);
        self.record_failure(cx, pending, error.clone());
        error
    }

    /// The step as it was planned for an attempt that has failed, and its feeds.
    pub fn work_of(&self, failed: &FailedAttempt) -> (&Compiled, &Feeds) {
        let step = self.order.slots[failed.at].pending.step().expect("only steps fail");
        (&step.planned, &step.feeds)
    }

    /// Fails a step for the cluster's reasons, and so its session's later steps too.
    pub fn fail_for_now(
        &mut self,
        cx: &mut Context,
        FailedAttempt { at, failure, .. }: FailedAttempt,
        error: impl FnOnce(GraphError) -> Error,
    ) {
        let pending = &self.order.slots[at].pending;
        let why = blame(&pending.step().expect("only steps fail").compiled.step, failure);
        self.give_up(cx, pending.session, pending.caller.call, &error(why));
    }

    /// Records that a step has failed by its own fault, and answers its client. The caller must then end the epoch, or
    /// leave an aborted slot.
    pub(super) fn record_failure(
        &mut self,
        cx: &mut Context,
        pending: PendingRequest,
        mut error: GraphError,
    ) {
        for text in [&mut error.message, &mut error.operation] {
            text.truncate(text.floor_char_boundary(FAILURE_BYTES));
        }
        self.keys.charge(error.message.len() + error.operation.len() + error.origin.0.len());
        log_in!(info, cx.state(self.id), %error, "a step failed");
        self.sessions.entry(pending.session).and_modify(|session| session.failed_at = cx.now);
        self.stop_counting(&pending);
        cx.edit(
            self.id,
            Edit::Session(pending.session, SessionEdit::Failed(pending.caller.call, error.clone())),
        );
        cx.out.reply_after_log(pending.caller, Err(Error::StepFailed(error)));
    }

    fn reserve_number(&mut self, cx: &mut Context, at: usize) {
        let Slot { pending, attempt: Some(attempt) } = &mut self.order.slots[at] else {
            unreachable!("it is a reader")
        };
        cx.edit(
            self.id,
            Edit::ReservedNumber(pending.step().expect("only steps are launched").request.clone()),
        );
        attempt.reserved_number = Some(cx.metadata(self.id).committed);
    }

    fn commit_step(
        &mut self,
        cx: &mut Context,
        pending: PendingRequest,
        attempt: Attempt,
        fetches: Vec<Tensor>,
    ) -> CommittedStep {
        self.stop_counting(&pending);
        let PendingRequest { session, caller, kind: RequestKind::Step(step), .. } = pending else {
            unreachable!("only steps are launched")
        };
        let kept = if are_small(&fetches) { fetches.clone() } else { Vec::new() };
        let owned = cx.ledger.log_version() >= 12;
        let (Attempt { key, reserved_number, .. }, writes) = (&attempt, attempt.route.writes.clone());
        assert_eq!(key.epoch, cx.state(self.id).epoch, "a step commits only in the epoch that it ran in");
        assert!(
            reserved_number.is_none() || writes.is_empty(),
            "only a step that writes nothing has a reserved number"
        );
        let request_key = step.request.key.clone();
        let (call, ticket, reserved_number, request) =
            (caller.call, key.ticket, *reserved_number, step.request);
        let subsets = attempt.route.subsets.clone();
        let unused = &cx.state(self.id).unused_variables;
        let first_used =
            Vec::from_iter(attempt.route.variables.iter().copied().filter(|id| unused.contains(id)));
        if !first_used.is_empty() {
            cx.edit(self.id, Edit::FirstUse(first_used));
        }
        cx.edit(
            self.id,
            Edit::Commit(Commit {
                session,
                call,
                ticket,
                reserved_number,
                request,
                writes,
                subsets,
                kept,
                owned,
                kind: step.kind.filter(|_| cx.ledger.log_version() >= 13),
            }),
        );
        let number = reserved_number.unwrap_or(cx.metadata(self.id).committed);
        self.keys.commit(cx.state(self.id), (step.key, request_key.len()), number);
        self.crashes.forget(step.key);
        if !attempt.route.redundancy.is_empty() {
            self.disagreements.note_commit(attempt.key, number, &attempt.route);
        }
        self.committed_at = cx.now;
        self.committed_steps += 1;
        let writer = (!attempt.route.writes.is_empty()).then_some(attempt.route.memory);
        self.order.note_recorded(cx.out.position(), ticket, writer);
        CommittedStep {
            key: attempt.key,
            number,
            caller,
            request_key,
            planned: step.planned,
            route: attempt.route,
            arrived: step.arrived,
            launched: attempt.launched,
            fetches,
            parcel: attempt.parcel,
        }
    }
}

pub(super) fn blame(step: &stepwise_graph::Step, Failure { node, message, .. }: Failure) -> GraphError {
    if node.index() < step.graph.nodes().len() {
        step.graph.blame(node, message)
    } else {
        let origin = step.graph.nodes().last().map(|node| node.origin.clone()).unwrap_or_default();
        GraphError { operation: "the step".into(), origin, message }
    }
}
