//! Clears away the attempts of failed and cancelled steps, and keeps the ends of epochs from starving a long step.
//!
//! Such a step leaves an *aborted slot* in the order, which never commits. Its machines are told to drop its attempt and undo its
//! writes. The steps that use those writes start again, and all others go on. If there are no others, the epoch simply ends.
//!
//! Only the end of the epoch clears a dropped variable, a withdrawn attempt, or an attempt on an agent that cannot abort. That
//! restarts every running step, so it is put off while one that has been restarted again and again is running.
//!
//! That step may never end. Its *protection* therefore lasts only twice as long as its longest attempt, and epochs then end at
//! once for as long as they were put off. No fault ever waits for it. A drop is put off too if the step uses that variable.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::client::Request;
use stepwise_protocol::control::Abort;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::timing::LONG_ATTEMPT;
use stepwise_protocol::{StepKey, VariableId};

use super::Steps;
use super::order::Slot;
use super::requests::{PendingRequest, RequestKind};
use super::restart_costs::{HEAD_START, RestartCosts};
use crate::context::Context;
use crate::wait::Patience;

#[derive(Debug, Default)]
pub struct AbortedSlots {
    /// Whether any slot has been aborted since [`Steps::abort_attempts`] last looked.
    has_new: bool,
    /// When the first slot began to wait for the end of the epoch, if any does.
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
        (self.has_new, self.has_dropped) = (false, false);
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
        // One that has just been restarted is about to be launched again.
        let mut next = self.sessions.values().filter_map(|session| session.queue.front()?.step());
        let is_back_soon = |it: RestartCosts| it.has_yielded && now - it.restarted_at() < HEAD_START;
        if reshard.is_none() && next.any(|step| is_back_soon(step.restart_costs)) {
            return true;
        }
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
        self.aborted_slots.has_new = true;
        let pending = &mut self.order.slots[at].pending;
        let (session, caller, patience) = (pending.session, pending.caller, Patience::new(cx.now));
        std::mem::replace(
            pending,
            PendingRequest { session, caller, patience, kind: RequestKind::AbortedSlot, _permit: None },
        )
    }

    /// Takes the aborted slots out of the order, and sends the steps that depend on them back to their queues. Gives what the caller
    /// must tell which machines, or nothing if the slots are left to the end of the epoch.
    pub fn abort_attempts(&mut self, cx: &mut Context) -> Option<(Abort, BTreeSet<MachineId>)> {
        if !std::mem::take(&mut self.aborted_slots.has_new) {
            return None;
        }
        let doomed = self.order.doomed_slots();
        let (mut undone, mut spared, mut machines) = (Vec::new(), Vec::new(), BTreeSet::new());
        let mut needs_epoch = false;
        for (slot, &is_doomed) in self.order.slots.iter().zip(&doomed) {
            let Some(attempt) = &slot.attempt else { continue };
            if is_doomed {
                undone.push(attempt.key.ticket);
                machines.extend(attempt.route.machines());
                needs_epoch |= attempt.is_withdrawn;
            } else {
                spared.push(attempt.key.ticket);
            }
        }
        needs_epoch |= machines.iter().any(|machine| !cx.members.machines[machine.index()].can_abort);
        if needs_epoch || spared.is_empty() {
            self.aborted_slots.note_left(cx.now);
            return None;
        }
        let state = cx.state(self.id);
        let last = StepKey { workspace: self.id, epoch: state.epoch, ticket: self.order.last_ticket() };
        let slots = self.order.take_doomed(state, &doomed);
        Probe::StepRestartedWithinEpoch.hit_if(slots.iter().any(|slot| slot.pending.step().is_some()));
        self.requeue(cx, slots);
        Some((Abort { last, undone, spared }, machines))
    }

    /// Whether the epoch should end now, because slots or dropped variables are left to that, and need not wait for a protected step.
    pub fn must_clear_aborted_slots(&self, cx: &Context) -> bool {
        let AbortedSlots { since, rested_at, has_dropped, .. } = self.aborted_slots;
        since.is_some() && cx.now < rested_at
            || (since.is_some() || has_dropped)
                && !self.order.viable_slots().any(|slot| is_protected(slot, cx.now))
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
