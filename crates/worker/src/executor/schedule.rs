//! Which step runs next, when several can.
//!
//! The earliest to have arrived does, with two corrections. A step of lower priority counts as having arrived later
//! by a fixed time, so it gives way but cannot starve. And a plan whose step has run for a whole slice goes to the
//! back, so that a long step holds up others for only one instruction. One plan's steps always keep their order.

use std::collections::BTreeMap;

use stepwise_protocol::PlanId;
use stepwise_protocol::client::Priority;

/// All times are in nanoseconds.
pub(super) const SLICE: i64 = 1_000_000;
/// How much later a step counts as, for each priority that there is above its own.
const HANDICAP: i64 = 50_000_000;

/// A step's standing in the queue.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub plan: PlanId,
    arrived: i64,
    handicap: i64,
    /// How long it has run since its plan last went to the back.
    pub used: i64,
}

#[derive(Default)]
pub(super) struct Schedule {
    /// It never goes back, even if the clock does.
    now: i64,
    sent_back_at: BTreeMap<PlanId, i64>,
}

impl Schedule {
    pub fn claim(&mut self, plan: PlanId, priority: Priority, clock: i64) -> Claim {
        self.now = self.now.max(clock);
        Claim {
            plan,
            arrived: self.now,
            handicap: HANDICAP * (Priority::High as i64 - priority as i64),
            used: 0,
        }
    }

    /// The lowest runs first.
    pub fn rank(&self, claim: &Claim) -> i64 {
        self.sent_back_at.get(&claim.plan).map_or(claim.arrived, |&at| at.max(claim.arrived)) + claim.handicap
    }

    /// Notes that a step ran between these times.
    pub fn charge(&mut self, claim: &mut Claim, began: i64, ended: i64) {
        self.now = self.now.max(ended);
        claim.used += (ended - began).max(0);
        if claim.used >= SLICE {
            claim.used = 0;
            self.sent_back_at.insert(claim.plan, self.now);
        }
    }

    pub fn keep_only(&mut self, is_installed: impl Fn(&PlanId) -> bool) {
        self.sent_back_at.retain(|plan, _| is_installed(plan));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lower_priority_gives_way_but_not_for_ever() {
        let mut schedule = Schedule::default();
        let low = schedule.claim(PlanId(1), Priority::Low, 0);
        let [soon, late] = [1, 2 * HANDICAP + 1].map(|at| schedule.claim(PlanId(2), Priority::High, at));
        assert!(schedule.rank(&soon) < schedule.rank(&low) && schedule.rank(&low) < schedule.rank(&late));
    }

    #[test]
    fn a_long_step_lets_other_plans_pass_but_not_its_own() {
        let mut schedule = Schedule::default();
        let [mut long, next, other] =
            [(1, 0), (1, 1), (2, 2)].map(|(plan, at)| schedule.claim(PlanId(plan), Priority::Normal, at));
        schedule.charge(&mut long, 2, SLICE / 2);
        assert!(schedule.rank(&long) < schedule.rank(&other));
        schedule.charge(&mut long, SLICE / 2, 2 * SLICE);
        assert!(schedule.rank(&other) < schedule.rank(&long) && schedule.rank(&long) <= schedule.rank(&next));
    }
}
