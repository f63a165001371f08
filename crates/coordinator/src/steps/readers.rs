//! Keeps a step that writes nothing from holding back other sessions' steps.
//!
//! A reader is launched on the newest versions, and can be given no number until their writers have theirs. Meanwhile no later
//! writer of anything that it reads can commit. If that may last, the reader *gives way*: it is taken back, and once its own
//! session's earlier steps have their numbers it *goes ahead* of the running writers. It then reads the committed versions, and can be
//! given a number at any time, so it never gives way twice.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_protocol::client::SessionId;

use super::Steps;
use super::order::{Attempt, Slot};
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

    /// Whether all of a session's slots have their numbers, need none, or go ahead.
    pub(super) fn is_out_of_the_way(&self, id: SessionId) -> bool {
        let mut own = self.order.slots.iter().filter(|slot| slot.pending.session == id);
        own.all(|slot| slot.is_out_of_the_way() || slot.attempt.as_ref().is_some_and(Attempt::goes_ahead))
    }

    /// The readers that go ahead and have no numbers yet, if this slot is about to commit a write.
    ///
    /// Rule: a number is reserved only just before a commit, so the head, which checkpoints and losses name, is always a step.
    pub(super) fn readers_ahead_of(&self, at: usize) -> Vec<usize> {
        let writes = |it: &Attempt| matches!(it.outcome, Some(Ok(_))) && !it.route.writes.is_empty();
        if !self.order.slots[at].attempt.as_ref().is_some_and(writes) {
            return Vec::new();
        }
        let is_due =
            |slot: &Slot| slot.attempt.as_ref().is_some_and(Attempt::goes_ahead) && !slot.is_out_of_the_way();
        self.order.slots.iter().enumerate().filter(|(_, slot)| is_due(slot)).map(|(at, _)| at).collect()
    }
}
