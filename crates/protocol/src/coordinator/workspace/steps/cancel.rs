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
        let item = match self.order.slots.iter().position(|slot| is_it(&slot.item)) {
            Some(at) => self.wreck(cx, at),
            None => {
                let Some(queue) = self.sessions.get_mut(&id).map(|session| &mut session.queue) else {
                    return;
                };
                let Some(item) = queue.iter().position(is_it).and_then(|at| queue.remove(at)) else { return };
                if queue.is_empty() {
                    self.turns.retain(|&session| session != id);
                }
                item
            }
        };
        self.discharge(&item);
        let verdict = self.verdict(cx, item.step().expect("it was a step"), Error::Cancelled);
        cx.out.reply(item.caller, verdict);
    }

    /// Drops a closed session's running steps if one of them may never end, since no one is left to cancel it.
    pub(super) fn cancel_orphans(&mut self, cx: &Context, id: SessionId) {
        let may_never_end = |item: &Item| {
            item.session == id && item.step().is_some_and(|it| it.compiled.step.may_never_end())
        };
        // The session's later steps are stuck behind the wreck, and go with the epoch.
        if let Some(at) = self.order.slots.iter().position(|slot| may_never_end(&slot.item)) {
            let item = self.wreck(cx, at);
            self.discharge(&item);
        }
    }
}
