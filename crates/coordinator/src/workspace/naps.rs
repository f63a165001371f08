//! Lets a workspace with nothing to do miss ticks, since each goes through all its shards.

use std::time::Duration;

use super::Workspace;
use crate::context::Context;

/// What a tick costs a workspace beside its shards, counted in copies of shards.
const WORK_OF_A_TICK: usize = 32;
/// A workspace counts as in use for this long after its last session has gone, since a client may be connecting again.
const RETURN_AWAITED: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct Naps {
    present: Option<Nap>,
    /// The cluster's growth at the last tick that it was awake for.
    growth_seen: u64,
    /// When that last changed.
    grew_at: Duration,
    /// When a tick last found a session.
    used_at: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Nap {
    end: Duration,
    work: usize,
}

impl Workspace {
    /// A nap ends as soon as anybody waits for the workspace, its shards need work, or a machine joins or is drained.
    pub fn is_napping(&self, cx: &Context) -> bool {
        self.naps.present.is_some_and(|nap| cx.now < nap.end)
            && self.naps.growth_seen == cx.members.growth
            && self.is_idle()
    }

    /// Says whether the workspace takes part in this tick. The idle ones all share a small part of the leader's time.
    pub fn takes_tick(&mut self, cx: &mut Context) -> bool {
        if self.steps.connections().next().is_some() {
            self.naps.used_at = cx.now;
        }
        if self.is_napping(cx) {
            return false;
        }
        if std::mem::replace(&mut self.naps.growth_seen, cx.members.growth) != cx.members.growth {
            self.naps.grew_at = cx.now;
        }
        match self.naps.present.take() {
            Some(nap) if cx.now < nap.end => cx.upkeep.cancel_nap(nap.work),
            None if self.is_idle()
                && self.shards.reviewed_at() >= self.naps.grew_at
                && !self.is_on_notice(cx) =>
            {
                let work = WORK_OF_A_TICK + self.shards.copy_count();
                self.naps.present = cx.upkeep.book_nap(cx.now, work).map(|end| Nap { end, work });
            }
            _ => {}
        }
        self.naps.present.is_none()
    }

    /// Whether it has a session, or has had one lately.
    pub fn is_in_use(&self, now: Duration) -> bool {
        now - self.naps.used_at < RETURN_AWAITED
    }

    /// Rule: a rescue waits for no nap, even if a review has found nothing that it can do yet.
    fn is_on_notice(&self, cx: &Context) -> bool {
        self.shards.holders().any(|machine| cx.members.notice(machine).is_some())
    }

    fn is_idle(&self) -> bool {
        self.steps.pending_steps() == 0
            && self.steps.queued_callers().chain(self.snapshots.callers()).next().is_none()
            && !self.plans.has_compiles()
            && !self.snapshots.has_saves()
            && self.monitor.caller().is_none()
            && self.listings.is_empty()
            && self.shards.are_at_rest()
    }
}
