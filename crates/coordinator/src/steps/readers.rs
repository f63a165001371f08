//! Keeps a step that writes nothing from waiting for other sessions' steps, and from holding them back.
//!
//! A reader *goes ahead* of the running writers: it reads the committed versions, which have every step that anyone has been told
//! of. It can then be given a number at any time, and is given one before any write of what it reads commits.
//!
//! One that has a writer of its own session before it must see that. So it *follows*: it is launched on the newest versions, and can
//! be given no number until their writers have theirs. Meanwhile no later writer of anything that it reads can commit. If that may
//! last, it *gives way*: it is taken back, and goes ahead once its own session's earlier steps have their numbers.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_protocol::client::SessionId;

use super::Steps;
use super::order::{Attempt, Slot};
use super::requests::{RequestKind, SubmittedStep};
use crate::context::Context;
use crate::plans::Route;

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

    /// Whether a session's next step goes ahead. There is no answer if it is to wait until it can.
    pub(super) fn may_go_ahead(&self, id: SessionId, step: &SubmittedStep, route: &Route) -> Option<bool> {
        if !route.writes.is_empty() {
            return Some(false);
        }
        let own = || self.order.slots.iter().filter(|slot| slot.pending.session == id);
        if own()
            .all(|slot| slot.is_out_of_the_way() || slot.attempt.as_ref().is_some_and(Attempt::goes_ahead))
        {
            return Some(true);
        }
        // If readers followed readers, a session that always has one in flight would follow for ever after a single write.
        let only_reads = |slot: &Slot| slot.attempt.as_ref().is_some_and(|it| it.route.writes.is_empty());
        let must_wait =
            step.has_given_way || own().all(only_reads) && self.order.is_writing_any(&route.variables);
        (!must_wait).then_some(false)
    }

    /// The readers that go ahead and must be given numbers now, if this slot is about to commit a write.
    ///
    /// Rule: a number is reserved only just before a commit, so the head, which checkpoints and losses name, is always a step.
    pub(super) fn readers_ahead_of(&self, at: usize) -> Vec<usize> {
        let is_due =
            |slot: &Slot| slot.attempt.as_ref().is_some_and(Attempt::goes_ahead) && !slot.is_out_of_the_way();
        let due = self.order.slots.iter().enumerate().filter(|(_, slot)| is_due(slot));
        self.order.readers_before(&self.order.slots[at], due.map(|(at, _)| at).collect())
    }
}
