//! What must be true of a workspace's steps whenever the coordinator has finished acting.

use std::collections::BTreeMap;

use super::Steps;
use crate::context::Context;

impl Steps {
    /// Panics if a count disagrees with the steps that are really queued and running.
    pub fn assert_invariants(&self, cx: &Context) {
        self.order.assert_invariants(cx.state(self.id).epoch);
        let queued = self.sessions.values().flat_map(|session| &session.queue);
        let running = self.order.slots.iter().map(|slot| &slot.pending);
        let (mut attempts, mut bytes) = (BTreeMap::<_, u32>::new(), 0);
        for step in queued.chain(running).filter_map(|pending| pending.step()) {
            *attempts.entry(step.key).or_default() += 1;
            bytes += step.weight();
        }
        let steps = attempts.values().sum::<u32>() as usize;
        assert_eq!(self.pending_steps, steps, "the count of pending steps is wrong");
        assert_eq!(self.pending_bytes, bytes, "the count of pending feeds is wrong");
        for (key, count) in attempts {
            assert_eq!(self.keys.attempts(key), count, "the count of attempts at a key is wrong");
        }
        for (id, session) in &self.sessions {
            assert!(session.queue.is_empty() || self.turns.contains(id), "a session will never get a turn");
        }
    }
}
