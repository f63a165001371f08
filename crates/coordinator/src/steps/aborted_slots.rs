//! Keeps failed and cancelled steps from starving a long one.
//!
//! Such a step leaves an *aborted slot* in the order: a slot that never commits, and holds up its session and whatever uses its
//! writes. Only the end of the epoch clears it, and that restarts every running step. So it is put off while a step
//! that has been restarted again and again is running ahead of the aborted slot.
//!
//! That step may never end. Its *protection* therefore lasts only twice as long as its longest attempt, and aborted slots are
//! then cleared at once for as long as they were kept waiting. No fault ever waits for it. The drop of a variable does, for a while.

use std::time::Duration;

use stepwise_protocol::client::Request;

use super::Steps;
use super::order::Slot;
use super::sessions::{PendingRequest, RequestKind};
use crate::context::Context;
use crate::wait::Patience;

/// A step that has been restarted this often is protected.
const RESTARTS_TO_PROTECT: u32 = 2;
/// A step fails once this many faults have each undone a long attempt at it, since it may well outlast every lull between them.
const MOST_LATE_FAULTS: u32 = 10;
/// The longest that the drop of a variable, which also ends the epoch, waits for a protected step.
const LONGEST_WAIT_OF_A_DROP: Duration = Duration::from_secs(10);
/// How long other sessions wait for it to be launched first, since an aborted slot ahead of it cannot wait for it.
const HEAD_START: Duration = Duration::from_secs(1);

/// What the ends of epochs have cost one step.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestartCosts {
    restarts: u32,
    /// How many of them were for faults that came after it had run for long.
    late_faults: u32,
    longest_attempt: Duration,
    restarted_at: Duration,
}

#[derive(Debug, Default)]
pub struct AbortedSlots {
    /// When the first was left, if there are any.
    since: Option<Duration>,
    /// No step is protected before this.
    rested_at: Duration,
}

impl RestartCosts {
    /// One that was next to be launched has been set back too, since its machines must enter the new epoch first.
    pub fn note_restart(&mut self, ran_for: Duration, now: Duration) {
        self.restarts = self.restarts.saturating_add(1);
        (self.longest_attempt, self.restarted_at) = (self.longest_attempt.max(ran_for), now);
    }

    /// Counts a fault that has undone a long attempt, and says whether the step should be given up.
    pub fn note_late_fault(&mut self) -> bool {
        self.late_faults += 1;
        self.late_faults >= MOST_LATE_FAULTS
    }

    pub fn has_head_start(&self, now: Duration) -> bool {
        self.restarts >= RESTARTS_TO_PROTECT && now - self.restarted_at < HEAD_START
    }

    fn protection(&self) -> Duration {
        if self.restarts >= RESTARTS_TO_PROTECT { 2 * self.longest_attempt } else { Duration::ZERO }
    }
}

impl AbortedSlots {
    pub fn note_cleared(&mut self, now: Duration) {
        if let Some(since) = self.since.take() {
            self.rested_at = self.rested_at.max(now + (now - since));
        }
    }
}

impl Steps {
    /// Takes the step out of a slot, so that its attempt can never commit.
    pub(super) fn abort_slot(&mut self, cx: &Context, at: usize) -> PendingRequest {
        self.aborted_slots.since.get_or_insert(cx.now);
        let pending = &mut self.order.slots[at].pending;
        let (session, caller, patience) = (pending.session, pending.caller, Patience::new(cx.now));
        std::mem::replace(
            pending,
            PendingRequest { session, caller, patience, kind: RequestKind::AbortedSlot, _permit: None },
        )
    }

    /// Whether the epoch should end now, because it has aborted slots that need not wait for a protected step.
    pub fn must_clear_aborted_slots(&self, cx: &Context) -> bool {
        let AbortedSlots { since: Some(_), rested_at } = self.aborted_slots else { return false };
        let ahead = || self.order.slots.iter().take_while(|slot| !slot.pending.is_aborted_slot());
        cx.now < rested_at || !ahead().any(|slot| is_protected(slot, cx.now, Duration::MAX))
    }

    /// Whether the first drop of a variable in the order should wait, because a protected step is running ahead of it.
    pub fn must_delay_drop(&self, now: Duration) -> bool {
        let is_drop =
            |slot: &Slot| matches!(&slot.pending.kind, RequestKind::Barrier(Request::DropVariable(_)));
        let mut ahead = self.order.slots.iter().take_while(|slot| !is_drop(slot));
        ahead.any(|slot| is_protected(slot, now, LONGEST_WAIT_OF_A_DROP))
    }
}

/// Whether a slot has a step that is within its protection, and has run for less than `longest`.
fn is_protected(Slot { pending, attempt }: &Slot, now: Duration, longest: Duration) -> bool {
    let attempt = pending.step().zip(attempt.as_ref());
    attempt
        .is_some_and(|(step, attempt)| now - attempt.launched < step.restart_costs.protection().min(longest))
}
