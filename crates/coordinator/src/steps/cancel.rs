//! Takes back steps that have not committed.

use std::collections::BTreeSet;

use stepwise_ledger::change::SessionsEdit;
use stepwise_protocol::client::{CallId, Error, SessionId};

use super::Steps;
use super::keys::KeyHash;
use super::requests::{PendingRequest, SubmittedStep};
use crate::context::Context;

/// How many of other sessions' cancels each session remembers.
const WITHDRAWN_KEPT: usize = 1024;

impl Steps {
    /// Drops the step of a `call`, for a later one, if it is queued or running. One that has had its outcome keeps it.
    ///
    /// Rule: "not applied" is said only once the attempt can no longer commit. This leader never commits an aborted slot, and
    /// the next begins a new epoch. The log has the cancel, since any client whose reply is lost sends its step again.
    pub fn cancel(&mut self, cx: &mut Context, id: SessionId, call: CallId, cancel: CallId) {
        let is_it = |pending: &PendingRequest| {
            pending.session == id && pending.caller.call == call && pending.step().is_some()
        };
        let Some(pending) = self.take_back(cx, is_it) else { return };
        let step = pending.step().expect("it was a step");
        self.record_for_sessions(cx, SessionsEdit::Cancelled(step.key.hashed(), id, cancel));
        self.cancel_duplicates(cx, step);
        self.withdraw(id, step.key);
        cx.out.reply(pending.caller, self.first_outcome(cx, step).unwrap_or(Err(Error::Cancelled)));
    }

    /// Drops a closed session's running steps. No one is left to cancel one that never ends, and the others could
    /// commit behind the steps of the session that takes up its run.
    pub(super) fn cancel_orphans(&mut self, cx: &Context, id: SessionId) {
        while self.take_back(cx, |pending| pending.session == id && pending.step().is_some()).is_some() {}
    }

    /// Rule: no step of a run commits after the run has ended, since its key could no longer be asked about.
    pub fn refuse_steps_of_ended_run(&mut self, cx: &mut Context, run: &str) {
        let error = self.check_run(cx, run).expect_err("the run has ended");
        let sessions =
            BTreeSet::from_iter(self.sessions.iter().filter(|(_, it)| it.run == run).map(|(&id, _)| id));
        while let Some(pending) =
            self.take_back(cx, |it| sessions.contains(&it.session) && it.step().is_some())
        {
            let outcome = self.first_outcome(cx, pending.step().expect("it was a step"));
            cx.out.reply(pending.caller, outcome.unwrap_or_else(|| Err(error.clone())));
        }
    }

    /// Rule: a cancel takes back every attempt at its request. One may belong to a crashed session that is not yet
    /// known to be dead, and would commit behind the steps that now go ahead.
    ///
    /// A failure is not shared in this way: it depends on the state, and so on the attempt's place in its own session.
    fn cancel_duplicates(&mut self, cx: &mut Context, step: &SubmittedStep) {
        let is_duplicate =
            |other: &PendingRequest| other.step().is_some_and(|other| other.request == step.request);
        while let Some(duplicate) = self.take_back(cx, is_duplicate) {
            cx.out.reply(duplicate.caller, self.first_outcome(cx, step).unwrap_or(Err(Error::Cancelled)));
        }
    }

    /// A crashed session's attempt may still be in the network. So each older session of the run is refused the key
    /// once, and one that is alive can ask again.
    fn withdraw(&mut self, by: SessionId, key: KeyHash) {
        let (run, connection) = (self.sessions[&by].run.clone(), self.sessions[&by].connection);
        for older in self.sessions.values_mut().filter(|it| it.run == run && it.connection < connection) {
            older.withdrawn.retain(|&other| other != key);
            older.withdrawn.truncate(WITHDRAWN_KEPT - 1);
            older.withdrawn.push_front(key);
        }
    }

    /// Whether this is a session's first attempt at a key since it was withdrawn.
    pub(super) fn take_withdrawal(&mut self, id: SessionId, key: KeyHash) -> bool {
        let withdrawn = &mut self.sessions.get_mut(&id).expect("the session is open").withdrawn;
        withdrawn.iter().position(|&other| other == key).and_then(|at| withdrawn.remove(at)).is_some()
    }

    /// Takes a step out of the order or out of its queue, and stops counting it.
    fn take_back(&mut self, cx: &Context, is_it: impl Fn(&PendingRequest) -> bool) -> Option<PendingRequest> {
        let pending = match self.order.slots.iter().position(|slot| is_it(&slot.pending)) {
            Some(at) => self.abort_slot(cx, at),
            None => self.unqueue(is_it)?,
        };
        self.stop_counting(&pending);
        Some(pending)
    }

    pub(super) fn unqueue(&mut self, is_it: impl Fn(&PendingRequest) -> bool) -> Option<PendingRequest> {
        self.sessions.iter_mut().find_map(|(id, session)| {
            let pending = session.queue.remove(session.queue.iter().position(&is_it)?);
            if session.queue.is_empty() {
                self.turns.retain(|session| session != id);
            }
            pending
        })
    }
}
