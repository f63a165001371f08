//! What the ends of epochs have cost a step, and the protection that this earns it.

use std::time::Duration;

/// A step that has been restarted this often is protected.
const RESTARTS_TO_PROTECT: u32 = 2;
/// How long other sessions wait for it to be launched first, since an aborted slot that it follows cannot wait for it.
pub(super) const HEAD_START: Duration = Duration::from_secs(1);

/// What the ends of epochs have cost one step.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestartCosts {
    restarts: u32,
    pub(super) longest_attempt: Duration,
    restarted_at: Duration,
    /// Whether it has started again for a client's move or reshard.
    pub(super) has_yielded: bool,
}

impl RestartCosts {
    /// One that was next to be launched has been set back too, since its machines must enter the new epoch first.
    pub fn note_restart(&mut self, ran_for: Duration, now: Duration) {
        self.restarts = self.restarts.saturating_add(1);
        (self.longest_attempt, self.restarted_at) = (self.longest_attempt.max(ran_for), now);
    }

    pub fn restarts(&self) -> u32 {
        self.restarts
    }

    pub fn restarted_at(&self) -> Duration {
        self.restarted_at
    }

    pub fn is_harried(&self) -> bool {
        self.restarts >= RESTARTS_TO_PROTECT
    }

    pub fn has_head_start(&self, now: Duration) -> bool {
        self.is_harried() && now - self.restarted_at < HEAD_START
    }

    pub(super) fn protection(&self) -> Duration {
        if self.is_harried() { 2 * self.longest_attempt } else { Duration::ZERO }
    }
}
