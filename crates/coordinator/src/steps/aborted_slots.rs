//! Keeps failed and cancelled steps from starving a long one.
//!
//! Such a step leaves an *aborted slot* in the order: a slot that never commits, and holds up its session and whatever uses its
//! writes. Only the end of the epoch clears it, and that restarts every running step. So it is put off while a step
//! that has been restarted again and again is running, and need not follow the aborted slot.
//!
//! That step may never end. Its *protection* therefore lasts only twice as long as its longest attempt, and aborted slots are
//! then cleared at once for as long as they were kept waiting. No fault ever waits for it. The end of the epoch that follows
//! the drop of a variable is put off in the same way, and so is the drop itself if the step uses that variable.
//!
//! An aborted slot that writes nothing is *set aside*: it holds up nobody, not even its session. So it waits for any long step,
//! protected or not, and however long that is, unless its attempt goes on running or takes room that another step needs.

use std::time::Duration;

use stepwise_protocol::client::Request;
use stepwise_protocol::timing::LONG_ATTEMPT;
use stepwise_protocol::{PlanId, VariableId};

use super::Steps;
use super::order::{Attempt, Slot};
use super::requests::{PendingRequest, RequestKind};
use super::restart_costs::RestartCosts;
use crate::context::Context;
use crate::wait::Patience;

/// The slots that are set aside wait for a step that has run for this long.
const WORTH_KEEPING: Duration = Duration::from_secs(1);
/// Or for this share of the time that they have waited, if that is longer. Steps may overlap for ever, and shards would keep old versions for as long.
const SHARE_OF_WAIT: u32 = 8;
/// How long an attempt that is set aside may go on running. Only the end of the epoch stops it.
const TIME_TO_END: Duration = Duration::from_secs(1);
/// How many windows of slots may be set aside. Workers keep their runs, and shards their versions.
const WINDOWS_SET_ASIDE: usize = 4;

#[derive(Debug, Default)]
pub struct AbortedSlots {
    /// When the first began to hold anything up, if any does.
    since: Option<Duration>,
    /// No step is protected before this.
    rested_at: Duration,
    /// Whether tasks still hold a variable that was dropped in this epoch.
    has_dropped: bool,
}

impl AbortedSlots {
    pub fn note_left(&mut self, now: Duration) {
        self.since.get_or_insert(now);
    }

    pub fn note_cleared(&mut self, now: Duration) {
        self.has_dropped = false;
        if let Some(since) = self.since.take() {
            self.rested_at = self.rested_at.max(now + (now - since));
        }
    }
}

impl Steps {
    /// Has the epoch end as soon as that would starve no step.
    pub fn note_dropped_variable(&mut self) {
        self.aborted_slots.has_dropped = true;
    }

    /// Notes that the running steps are about to start again for a client's move or reshard.
    pub fn note_yielding(&mut self) {
        for slot in self.order.slots.iter_mut().filter(|slot| slot.attempt.is_some()) {
            if let RequestKind::Step(step) = &mut slot.pending.kind {
                step.restart_costs.has_yielded = true;
            }
        }
    }

    /// Whether clients' moves, or else this reshard, should wait to begin, because a running step has made way for one already. That step
    /// is left time for a short attempt, or for twice its longest.
    pub fn must_delay_moves(&self, reshard: Option<&Request>, now: Duration) -> bool {
        let is_ahead = |slot: &&Slot| reshard.is_none() || slot.pending.barrier() != reshard;
        let live = self.order.slots.iter().take_while(is_ahead).filter(|slot| !slot.is_withdrawn());
        live.filter_map(|slot| slot.pending.step().zip(slot.attempt.as_ref())).any(|(step, attempt)| {
            let RestartCosts { has_yielded, longest_attempt, .. } = step.restart_costs;
            has_yielded && now - attempt.launched < LONG_ATTEMPT.max(2 * longest_attempt)
        })
    }

    /// Withdraws the attempts that use a variable which has been dropped.
    pub fn withdraw_users_of(&mut self, variable: VariableId, now: Duration) {
        for slot in self.order.slots.iter_mut().filter(|slot| slot.is_live_user_of(variable)) {
            let (step, attempt) =
                slot.pending.step().zip(slot.attempt.as_mut()).expect("it is a running step");
            attempt.is_withdrawn = true;
            // The drop may have waited for the step's protection. Beyond a short attempt, that earns a rest.
            let began = (attempt.launched + LONG_ATTEMPT).max(self.aborted_slots.rested_at);
            let waited = now.min(attempt.launched + step.restart_costs.protection()).saturating_sub(began);
            self.aborted_slots.note_left(now - waited);
        }
    }

    /// Takes the step out of a slot, so that its attempt can never commit.
    pub(super) fn abort_slot(&mut self, cx: &Context, at: usize) -> PendingRequest {
        let has_room = self.order.count_set_aside() < WINDOWS_SET_ASIDE * cx.settings.in_flight;
        let Slot { pending, attempt } = &mut self.order.slots[at];
        let (session, caller, patience) = (pending.session, pending.caller, Patience::new(cx.now));
        let step = std::mem::replace(
            pending,
            PendingRequest { session, caller, patience, kind: RequestKind::AbortedSlot, _permit: None },
        );
        if has_room
            && let Some(reader) = attempt.as_mut().filter(|it| it.route.writes.is_empty() && !it.is_withdrawn)
        {
            reader.is_left_looping = step.step().is_some_and(|it| it.planned.loops());
            self.order.set_aside(at);
        } else {
            self.aborted_slots.note_left(cx.now);
        }
        step
    }

    /// Whether an attempt that is set aside, and so no session's, may still be running.
    pub fn has_stray_attempt(&self) -> bool {
        self.order.attempts_set_aside().any(|(attempt, _)| attempt.may_run_on())
    }

    /// Notes that a step waits because too many of its plan's hold memory, which those that are set aside do too.
    pub(super) fn note_crowded_plan(&mut self, plan: PlanId, now: Duration) {
        if self.order.attempts_set_aside().any(|(attempt, _)| attempt.route.plan == plan) {
            self.aborted_slots.note_left(now);
        }
    }

    /// Whether the epoch should end now, because it has aborted slots or dropped variables that need not wait for a protected step.
    pub fn must_clear_aborted_slots(&self, cx: &Context) -> bool {
        let AbortedSlots { since, rested_at, has_dropped } = self.aborted_slots;
        since.is_some() && cx.now < rested_at
            || (since.is_some() || has_dropped || self.should_clear_set_aside(cx))
                && !self.order.viable_slots().any(|slot| is_protected(slot, cx.now))
    }

    /// Whether any slot is set aside, and either does harm there or would cost little to clear.
    fn should_clear_set_aside(&self, cx: &Context) -> bool {
        let Some(waited) = self.order.attempts_set_aside().map(|(_, since)| cx.now - since).max() else {
            return false;
        };
        let least_run = WORTH_KEEPING.max(waited / SHARE_OF_WAIT);
        let does_harm = |(attempt, since): (&Attempt, Duration)| {
            let mut short_of_memory = cx.lone_turns.values().flat_map(|turn| &turn.tasks);
            attempt.may_run_on() && cx.now - since >= TIME_TO_END
                || short_of_memory.any(|&task| attempt.route.uses(task))
        };
        let is_worth_keeping = |Slot { pending, attempt }: &Slot| {
            pending.step().and(attempt.as_ref()).is_some_and(|it| cx.now - it.launched >= least_run)
        };
        self.order.attempts_set_aside().any(does_harm) || !self.order.slots.iter().any(is_worth_keeping)
    }

    /// Whether a drop should wait for a step that was launched before it, because the epoch would end with the drop.
    ///
    /// It always leaves a harried step time for a short attempt. A longer one it leaves only to the first protected step, if that uses the
    /// variable or is behind one that does.
    pub fn must_delay_drop(&self, drop: &Request, variable: VariableId, now: Duration) -> bool {
        let slots = &self.order.slots;
        let Some(first_user) = slots.iter().position(|slot| slot.is_live_user_of(variable)) else {
            return false;
        };
        let ahead = || slots.iter().take_while(|slot| slot.pending.barrier() != Some(drop));
        let is_short_and_harried = |slot: &Slot| {
            let attempt = slot.pending.step().zip(slot.attempt.as_ref()).filter(|_| !slot.is_withdrawn());
            attempt
                .is_some_and(|(step, it)| step.restart_costs.is_harried() && now - it.launched < LONG_ATTEMPT)
        };
        let first_protected = ahead().position(|slot| !slot.is_withdrawn() && is_protected(slot, now));
        ahead().any(is_short_and_harried)
            || now >= self.aborted_slots.rested_at && first_protected >= Some(first_user)
    }
}

/// Whether a slot has a step that is within its protection.
fn is_protected(Slot { pending, attempt }: &Slot, now: Duration) -> bool {
    let attempt = pending.step().zip(attempt.as_ref());
    attempt.is_some_and(|(step, attempt)| now - attempt.launched < step.restart_costs.protection())
}
