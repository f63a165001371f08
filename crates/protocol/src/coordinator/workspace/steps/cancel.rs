//! Takes back steps that have not committed.

use super::sessions::Item;
use crate::client::{CallId, Error, SessionId};
use crate::coordinator::context::Context;
use crate::coordinator::workspace::Workspace;

impl Workspace {
    /// Drops a step if it is queued or running. One that has had its outcome keeps it.
    ///
    /// Rule: "not applied" is said only once the attempt can no longer commit. The reply waits for the record
    /// that ends its epoch. If the reply is lost, the client sends the step again, and the cancel after it.
    pub fn cancel(&mut self, cx: &mut Context, id: SessionId, call: CallId) {
        let is_it = |item: &Item| item.session == id && item.caller.call == call && item.step().is_some();
        if self.order.slots.iter().any(|slot| is_it(&slot.item)) {
            // That puts it back in its queue.
            self.end_epoch(cx);
        }
        let Some(queue) = self.sessions.get_mut(&id).map(|session| &mut session.queue) else { return };
        let Some(item) = queue.iter().position(is_it).and_then(|at| queue.remove(at)) else { return };
        if queue.is_empty() {
            self.turns.retain(|&session| session != id);
        }
        self.discharge(&item);
        let verdict = self.verdict(cx, item.step().expect("it was a step"), Error::Cancelled);
        cx.out.reply(item.caller, verdict);
    }

    /// Drops a closed session's running steps if one of them may never end, since no one is left to cancel it.
    pub(super) fn cancel_orphaned_loops(&mut self, cx: &mut Context, id: SessionId) {
        let own = self.order.slots.iter().filter(|slot| slot.item.session == id);
        if own.filter_map(|slot| slot.item.step()).any(|step| step.compiled.step.loops()) {
            self.end_epoch(cx);
        }
    }
}
