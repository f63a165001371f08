//! Keeps a step that writes nothing from holding back other sessions' steps.
//!
//! A reader is launched on the newest versions, and can be given no number until their writers have theirs. Meanwhile no later
//! writer of anything that it reads can commit. If that may last, the reader *gives way*: it is taken back, and once its own
//! session's earlier steps have their numbers it *goes ahead* of the running writers. It then reads the committed versions, and takes
//! its number as it is launched, so it never gives way twice.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_protocol::client::SessionId;

use super::Steps;
use super::requests::RequestKind;
use crate::context::Context;

/// No reader is taken back until a step has run for this long, since a short wait costs less than a second attempt.
const LONG_RUN: Duration = Duration::from_millis(500);

impl Steps {
    /// Takes back the readers that are in a writer's way, with whatever follows them in their sessions. Says whether there were any.
    pub fn take_back_readers(&mut self, cx: &Context) -> bool {
        if self.order.sessions_running() < 2 || self.longest_run(cx.now) < LONG_RUN {
            return false;
        }
        let readers = self.order.readers_in_the_way();
        let (mut sessions, mut taken) = (BTreeSet::new(), Vec::new());
        for (at, slot) in self.order.slots.iter().enumerate() {
            sessions.extend(readers.contains(&at).then_some(slot.pending.session));
            if sessions.contains(&slot.pending.session) && !slot.pending.is_aborted_slot() {
                taken.push(at);
            }
        }
        for &at in taken.iter().rev() {
            let pending = match self.order.slots[at].attempt.as_ref().map(|it| it.route.writes.is_empty()) {
                Some(only_reads) => {
                    let mut pending = self.abort_slot(cx, at);
                    let RequestKind::Step(step) = &mut pending.kind else { unreachable!("it was launched") };
                    step.has_given_way = only_reads;
                    pending
                }
                None => self.order.remove(at).pending,
            };
            self.put_back(pending);
        }
        !taken.is_empty()
    }

    /// Whether all of a session's slots have their numbers, or need none.
    pub(super) fn is_out_of_the_way(&self, id: SessionId) -> bool {
        self.order.slots.iter().all(|slot| slot.pending.session != id || slot.is_out_of_the_way())
    }
}
