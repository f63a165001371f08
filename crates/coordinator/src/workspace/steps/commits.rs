//! Settles the slots that are due: commits steps, fails them, and performs marks.

use stepwise_graph::GraphError;
use stepwise_ledger::change::{Commit, Edit, SessionEdit};
use stepwise_ledger::workspace::{KEPT_BYTES_A_STEP, weight};
use stepwise_protocol::StepKey;
use stepwise_protocol::client::{Error, Reply};
use stepwise_protocol::step::Failure;
use stepwise_tensor::Tensor;

use super::order::{Due, Flight, Slot};
use super::sessions::{Item, Job};
use crate::context::Context;
use crate::workspace::Workspace;
use crate::workspace::monitoring::StepTimes;

/// The most of a failure's text that is logged and kept.
const FAILURE_BYTES: usize = 4096;

impl Workspace {
    pub fn awaits_log(&self) -> bool {
        self.order.undurable() > 0
    }

    /// Notes that an attempt is staged everywhere, or has failed.
    pub fn finished(&mut self, key: StepKey, outcome: Result<Vec<Tensor>, Failure>) {
        // Rule: a transfer is matched by epoch as well as ticket. So is a report.
        let mut flights = self.order.slots.iter_mut().filter_map(|slot| slot.flight.as_mut());
        if let Some(flight) = flights.find(|flight| flight.key == key) {
            flight.outcome.get_or_insert(outcome);
        }
    }

    /// Settles every slot that is due.
    pub fn commit(&mut self, cx: &mut Context) {
        while self.dropped_by.is_none()
            && let Some(Due { at, readers }) = self.order.next_due(|mark| self.can_perform(cx, mark))
        {
            readers.into_iter().for_each(|reader| self.reserved_number(cx, reader));
            self.settle(cx, at);
        }
        self.clear_aborted_slots(cx);
        self.order.note_durable(|position| cx.out.is_durable(position));
        self.slow_steps.note_durable(cx);
    }

    fn settle(&mut self, cx: &mut Context, at: usize) {
        let Some(flight) = &mut self.order.slots[at].flight else {
            let mark = self.order.remove(at).item;
            return self.perform(cx, mark);
        };
        cx.precedence.landed(flight.key, cx.now);
        let key = flight.key;
        let plan = flight.route.plan;
        match flight.outcome.take().expect("it is due") {
            Ok(fetches) => {
                self.note_traced_outcome(key, Ok(()));
                let Slot { item, flight: Some(flight) } = self.order.remove(at) else {
                    unreachable!("it flew")
                };
                let fingerprint = item.step().expect("only steps fly").planned.fingerprint;
                self.time_step(cx, fingerprint, flight.route.plan, flight.launched);
                self.commit_step(cx, item, flight, fetches);
            }
            Err(failure) if failure.is_transient => {
                let item = self.order.remove(at).item;
                self.fail_for_now(cx, item, failure);
            }
            // It may have run out only because of the steps in flight behind it.
            Err(failure) if failure.is_out_of_memory && self.plans.run_singly(plan, cx.now) => {
                self.end_epoch(cx)
            }
            // Only now is the fault known to be its own: until now its inputs were tentative.
            Err(failure) => {
                let item = self.aborted_slot(cx, at);
                let error = blame(&item.step().expect("only steps fly").compiled.step, failure);
                self.note_traced_outcome(key, Err(&error));
                self.fail_step(cx, item, error);
            }
        }
        cx.trial.take_if(|workspace| *workspace == self.id);
    }

    /// Fails a step by its own fault. The caller ends the epoch, or leaves an aborted slot.
    pub fn fail_step(&mut self, cx: &mut Context, item: Item, mut error: GraphError) {
        for text in [&mut error.message, &mut error.operation] {
            text.truncate(text.floor_char_boundary(FAILURE_BYTES));
        }
        self.keys.charge(error.message.len() + error.operation.len() + error.origin.0.len());
        log_in!(info, cx.state(self.id), %error, "a step failed");
        self.discharge(&item);
        self.meter.outcomes.note_failure(&error);
        cx.edit(self.id, Edit::Session(item.session, SessionEdit::Failed(item.caller.call, error.clone())));
        cx.out.reply_after_log(item.caller, Err(Error::StepFailed(error)));
    }

    fn reserved_number(&mut self, cx: &mut Context, at: usize) {
        let Slot { item, flight: Some(flight) } = &mut self.order.slots[at] else {
            unreachable!("it is a reader")
        };
        cx.edit(self.id, Edit::ReservedNumber(item.step().expect("only steps fly").request.clone()));
        flight.reserved_number = Some(cx.metadata(self.id).committed);
    }

    fn commit_step(&mut self, cx: &mut Context, item: Item, flight: Flight, fetches: Vec<Tensor>) {
        self.discharge(&item);
        let Item { session, caller, job: Job::Step(step), .. } = item else { unreachable!("only steps fly") };
        self.meter.outcomes.note_commit(cx.now, &step.request.key, &step.compiled.step, &fetches);
        let kept = if weight(&fetches) <= KEPT_BYTES_A_STEP { fetches.clone() } else { Vec::new() };
        let (Flight { key, reserved_number, .. }, writes) = (&flight, flight.route.writes.clone());
        assert_eq!(key.epoch, cx.state(self.id).epoch, "a step commits only in the epoch that it ran in");
        assert!(
            reserved_number.is_none() || writes.is_empty(),
            "only a step that writes nothing has a reserved number"
        );
        let key_bytes = step.request.key.len();
        let (call, ticket, reserved_number, request) =
            (caller.call, key.ticket, *reserved_number, step.request);
        let subsets = flight.route.subsets.clone();
        cx.edit(
            self.id,
            Edit::Commit(Commit { session, call, ticket, reserved_number, request, writes, subsets, kept }),
        );
        let number = reserved_number.unwrap_or(cx.metadata(self.id).committed);
        self.keys.commit(cx.state(self.id), (step.key, key_bytes), number);
        self.order.suspects.acquit(step.key);
        self.order.committed_at = cx.now;
        self.order.note_recorded(cx.out.position(), ticket);
        let (root, launched) = (flight.route.root, flight.launched);
        let times = StepTimes { number, root, arrived: step.arrived, launched, recorded: cx.now };
        self.slow_steps.note_recorded(cx.out.position(), times);
        self.meter.latency.record(cx.now - step.arrived);
        let reply = Reply::Committed(number, fetches);
        if cx.state(self.id).is_unpublished(number) {
            self.durability.reply_when_published(cx, caller, reply);
        } else {
            cx.out.reply_after_log(caller, Ok(reply));
        }
    }
}

pub fn blame(step: &stepwise_graph::Step, Failure { node, message, .. }: Failure) -> GraphError {
    if node.index() < step.graph.nodes().len() {
        step.graph.blame(node, message)
    } else {
        GraphError { operation: "the step".into(), origin: Default::default(), message }
    }
}
