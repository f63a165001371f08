//! Takes back steps that have not committed.

use super::sessions::Item;
use crate::client::{CallId, Error, SessionId};
use crate::coordinator::context::Context;
use crate::coordinator::workspace::Workspace;

impl Workspace {
    /// Drops a step if it is queued or running. One that has had its outcome keeps it.
    ///
    /// Rule: "not applied" is said only once the attempt can no longer commit. This leader never commits a wreck, and
    /// the next begins a new epoch. If the reply is lost, the client sends the step again, and the cancel after it.
    pub fn cancel(&mut self, cx: &mut Context, id: SessionId, call: CallId) {
        let is_it = |item: &Item| item.session == id && item.caller.call == call && item.step().is_some();
        if let Some(item) = self.take_back(cx, is_it) {
            self.drop_out(cx, item, Error::Cancelled);
        }
    }

    /// Drops a closed session's running steps. No one is left to cancel one that never ends, and the others could
    /// commit behind the steps of the session that takes up its run.
    pub(super) fn cancel_orphans(&mut self, cx: &Context, id: SessionId) {
        while self.take_back(cx, |item| item.session == id && item.step().is_some()).is_some() {}
    }

    /// Fails a step that has been discharged, and lets its session's later ones go on.
    pub(super) fn drop_out(&mut self, cx: &mut Context, item: Item, error: Error) {
        self.fail_twins(cx, &item, &error);
        let verdict = self.verdict(cx, item.step().expect("it was a step"), error);
        cx.out.reply(item.caller, verdict);
    }

    /// Gives every other attempt at a request the outcome of the one that has dropped out.
    ///
    /// Rule: a step that drops out alone takes its twins with it. One may belong to a crashed session that is not yet
    /// known to be dead, and would commit behind the steps that now go ahead.
    pub(super) fn fail_twins(&mut self, cx: &mut Context, item: &Item, error: &Error) {
        let step = item.step().expect("it was a step");
        let is_twin = |other: &Item| other.step().is_some_and(|other| other.request == step.request);
        while self.keys.attempts(step.key) > 0
            && let Some(twin) = self.take_back(cx, is_twin)
        {
            cx.out.reply(twin.caller, self.first_outcome(cx, step).unwrap_or_else(|| Err(error.clone())));
        }
    }

    /// Takes a step out of the order or out of its queue, and discharges it.
    fn take_back(&mut self, cx: &Context, is_it: impl Fn(&Item) -> bool) -> Option<Item> {
        let item = match self.order.slots.iter().position(|slot| is_it(&slot.item)) {
            Some(at) => self.wreck(cx, at),
            None => self.unqueue(is_it)?,
        };
        self.discharge(&item);
        Some(item)
    }

    fn unqueue(&mut self, is_it: impl Fn(&Item) -> bool) -> Option<Item> {
        self.sessions.iter_mut().find_map(|(id, session)| {
            let item = session.queue.remove(session.queue.iter().position(&is_it)?);
            if session.queue.is_empty() {
                self.turns.retain(|session| session != id);
            }
            item
        })
    }
}
