//! Settles the slots that are due: commits steps, fails them, and hands out barriers.

use std::sync::Arc;
use std::time::Duration;

use stepwise_graph::GraphError;
use stepwise_ledger::change::{Commit, Edit, SessionEdit};
use stepwise_ledger::workspace::{KEPT_BYTES_A_STEP, weight};
use stepwise_protocol::client::{Error, Request, SessionId};
use stepwise_protocol::step::Failure;
use stepwise_protocol::{PlanId, StepId, StepKey};
use stepwise_tensor::Tensor;

use super::Steps;
use super::order::{Due, Flight, Slot};
use super::sessions::{Barrier, Item, Job};
use crate::context::Context;
use crate::outbox::Caller;
use crate::plans::{Compiled, Route};

/// The most of a failure's text that is logged and kept.
const FAILURE_BYTES: usize = 4096;

/// What has become of a slot that was due.
pub enum Settled {
    Committed(Committed),
    /// The step is still in its slot. The caller fails it, puts it back, or ends the epoch.
    Failed(Failed),
    /// The caller performs it now.
    Barrier(Barrier),
}

/// A step that is in the ledger, and whose caller is still to be answered.
pub struct Committed {
    pub key: StepKey,
    pub number: StepId,
    pub caller: Caller,
    /// The key that its client gave it.
    pub request_key: Box<str>,
    /// The step as it was planned, which may be a variant of the one that was submitted.
    pub planned: Arc<Compiled>,
    pub route: Arc<Route>,
    pub arrived: Duration,
    pub launched: Duration,
    pub fetches: Vec<Tensor>,
}

/// An attempt that has failed, with nothing ahead of it that could yet be undone.
pub struct Failed {
    at: usize,
    pub key: StepKey,
    pub plan: PlanId,
    pub failure: Failure,
}

impl Steps {
    /// Whether any commit is on its way to the log.
    pub fn awaits_log(&self) -> bool {
        self.order.undurable() > 0
    }

    /// Notes that an attempt is staged everywhere, or has failed.
    pub fn note_outcome(&mut self, key: StepKey, outcome: Result<Vec<Tensor>, Failure>) {
        // Rule: a transfer is matched by epoch as well as ticket. So is a report.
        let mut flights = self.order.slots.iter_mut().filter_map(|slot| slot.flight.as_mut());
        if let Some(flight) = flights.find(|flight| flight.key == key) {
            flight.outcome.get_or_insert(outcome);
        }
    }

    /// The first slot that can be settled. `can_perform` says whether the rest of the workspace is ready for a barrier.
    pub fn next_due(&self, can_perform: impl Fn(&Request) -> bool) -> Option<Due> {
        self.order.next_due(|item| item.barrier().is_none_or(&can_perform))
    }

    /// Lets the watermark pass the commits that have become durable.
    pub fn note_durable(&mut self, cx: &Context) {
        self.order.note_durable(|position| cx.out.is_durable(position));
    }

    /// Commits the step that is due. A barrier or a failure is left to the caller, since it concerns more than the steps.
    pub fn settle(&mut self, cx: &mut Context, Due { at, readers }: Due) -> Option<Settled> {
        readers.into_iter().for_each(|reader| self.reserve_number(cx, reader));
        let Some(flight) = &mut self.order.slots[at].flight else {
            let item = self.order.remove(at).item;
            return self.awaited_barrier(item).map(Settled::Barrier);
        };
        cx.precedence.landed(flight.key, cx.now);
        cx.trial.take_if(|workspace| *workspace == self.id);
        Some(match flight.outcome.take().expect("it is due") {
            Ok(fetches) => {
                let Slot { item, flight: Some(flight) } = self.order.remove(at) else {
                    unreachable!("it flew")
                };
                Settled::Committed(self.commit_step(cx, item, flight, fetches))
            }
            Err(failure) => Settled::Failed(Failed { at, key: flight.key, plan: flight.route.plan, failure }),
        })
    }

    /// Fails a step by its own fault, and says why. Only now is that known: until now its inputs were tentative.
    pub fn fail(&mut self, cx: &mut Context, Failed { at, failure, .. }: Failed) -> GraphError {
        let item = self.abort_slot(cx, at);
        let error = blame(&item.step().expect("only steps fly").compiled.step, failure);
        self.record_failure(cx, item, error.clone());
        error
    }

    /// Puts a step that has failed for the cluster's reasons at the front of the order, so that the end of the epoch queues
    /// it again. Gives its session, and the error for that session's queued steps.
    pub fn put_back(&mut self, Failed { at, failure, .. }: Failed) -> (SessionId, Error) {
        let item = self.order.remove(at).item;
        let why = blame(&item.step().expect("only steps fail").compiled.step, failure);
        let session = item.session;
        self.order.slots.push_front(Slot { item, flight: None });
        (session, Error::Unavailable(why.to_string()))
    }

    /// The caller ends the epoch, or leaves an aborted slot.
    pub(super) fn record_failure(&mut self, cx: &mut Context, item: Item, mut error: GraphError) {
        for text in [&mut error.message, &mut error.operation] {
            text.truncate(text.floor_char_boundary(FAILURE_BYTES));
        }
        self.keys.charge(error.message.len() + error.operation.len() + error.origin.0.len());
        log_in!(info, cx.state(self.id), %error, "a step failed");
        self.discharge(&item);
        cx.edit(self.id, Edit::Session(item.session, SessionEdit::Failed(item.caller.call, error.clone())));
        cx.out.reply_after_log(item.caller, Err(Error::StepFailed(error)));
    }

    fn reserve_number(&mut self, cx: &mut Context, at: usize) {
        let Slot { item, flight: Some(flight) } = &mut self.order.slots[at] else {
            unreachable!("it is a reader")
        };
        cx.edit(self.id, Edit::ReservedNumber(item.step().expect("only steps fly").request.clone()));
        flight.reserved_number = Some(cx.metadata(self.id).committed);
    }

    fn commit_step(
        &mut self,
        cx: &mut Context,
        item: Item,
        flight: Flight,
        fetches: Vec<Tensor>,
    ) -> Committed {
        self.discharge(&item);
        let Item { session, caller, job: Job::Step(step), .. } = item else { unreachable!("only steps fly") };
        let kept = if weight(&fetches) <= KEPT_BYTES_A_STEP { fetches.clone() } else { Vec::new() };
        let (Flight { key, reserved_number, .. }, writes) = (&flight, flight.route.writes.clone());
        assert_eq!(key.epoch, cx.state(self.id).epoch, "a step commits only in the epoch that it ran in");
        assert!(
            reserved_number.is_none() || writes.is_empty(),
            "only a step that writes nothing has a reserved number"
        );
        let request_key = step.request.key.clone();
        let (call, ticket, reserved_number, request) =
            (caller.call, key.ticket, *reserved_number, step.request);
        let subsets = flight.route.subsets.clone();
        cx.edit(
            self.id,
            Edit::Commit(Commit { session, call, ticket, reserved_number, request, writes, subsets, kept }),
        );
        let number = reserved_number.unwrap_or(cx.metadata(self.id).committed);
        self.keys.commit(cx.state(self.id), (step.key, request_key.len()), number);
        self.suspects.acquit(step.key);
        self.committed_at = cx.now;
        self.order.note_recorded(cx.out.position(), ticket);
        Committed {
            key: flight.key,
            number,
            caller,
            request_key,
            planned: step.planned,
            route: flight.route,
            arrived: step.arrived,
            launched: flight.launched,
            fetches,
        }
    }
}

pub(super) fn blame(step: &stepwise_graph::Step, Failure { node, message, .. }: Failure) -> GraphError {
    if node.index() < step.graph.nodes().len() {
        step.graph.blame(node, message)
    } else {
        GraphError { operation: "the step".into(), origin: Default::default(), message }
    }
}
