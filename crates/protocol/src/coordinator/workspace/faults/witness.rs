//! Finds out whether masters that resumed from their disks have lost any steps.
//!
//! Raft cannot tell that every disk is old. So the workspace is in doubt, and opens no session, until a witness
//! speaks for the log: a machine that outlived the masters, or the store. The store can if the log says that the
//! workspace was resting, because the step that ends a rest waits for a manifest. With no witness the workspace
//! rolls back, and its loss is not exact.

use std::time::Duration;

use stepwise_planner::MachineId;

use crate::coordinator::context::Context;
use crate::coordinator::wait::Wait;
use crate::coordinator::workspace::Workspace;
use crate::ledger::change::Edit;
use crate::ledger::workspace::Activity;

/// A workspace with unsaved steps rests after this long without another. Any sooner, and a slow loop would wait
/// for the store at every step.
const IDLE: Duration = Duration::from_secs(5);
/// How long a step waits for the manifest that ends a rest. An absent store must not stop training.
const WAKING: Duration = Duration::from_secs(2);

pub(super) const UNVOUCHED: &str =
    "the cluster stopped while steps were running, and the masters' disks may lack the last of them";

#[derive(Debug, Default)]
pub struct Witness {
    /// When a step was last queued or running.
    busy_at: Duration,
    /// When steps will stop waiting for the manifest that ends the rest.
    waking_until: Option<Duration>,
    /// Whether a shard's last copy was found missing while the workspace was in doubt.
    misses_shard: bool,
}

impl Witness {
    pub fn note_store_failure(&mut self, now: Duration) {
        self.waking_until = self.waking_until.map(|until| until.min(now));
    }

    pub fn note_missing_shard(&mut self) {
        self.misses_shard = true;
    }
}

impl Workspace {
    /// Checks that the store would show a step to have run since the last rest, or has had its chance to.
    pub fn wake(&mut self, cx: &mut Context) -> Result<(), Wait> {
        let state = cx.state(self.id);
        match state.activity {
            Activity::Busy => return Ok(()),
            Activity::Resting => cx.edit(self.id, Edit::Activity(Activity::Waking(state.book.serial))),
            Activity::Waking(_) => {}
        }
        let until = *self.witness.waking_until.get_or_insert(cx.now + WAKING);
        if cx.now < until { Err(Wait::Busy) } else { Ok(()) }
    }

    /// A rest that follows a save is in the log before that save is acknowledged.
    pub fn rest_if_idle(&mut self, cx: &mut Context) {
        let state = cx.state(self.id);
        if self.order.pending_steps > 0 {
            self.witness.busy_at = cx.now;
        } else if state.activity == Activity::Busy
            && state.doubted_since.is_none()
            && (state.book.head == state.book.saved_step() || cx.now - self.witness.busy_at >= IDLE)
        {
            self.witness.waking_until = None;
            cx.edit(self.id, Edit::Activity(Activity::Resting));
        }
    }

    /// Ends the doubt, once there is a witness or none is left to wait for.
    pub fn weigh_doubt(&mut self, cx: &mut Context) {
        let state = cx.state(self.id);
        let Some(resumed) = state.doubted_since else { return };
        let member = |id: &MachineId| cx.members.machines.get(id.index());
        let outlived = |id| member(id).and_then(|it| it.member_since).is_some_and(|since| since < resumed);
        let has_testified = |id| member(id).is_some_and(|it| it.has_testified);
        let holders = state.book.machines();
        let mut joined = cx.members.by_connection.values();
        let all_heard = cx.members.assembled && joined.len() > 0 && joined.clone().all(has_testified);
        // Holders hear of every commit. Others hear only of the steps that they run.
        let is_vouched =
            holders.iter().any(outlived) || (holders.is_empty() && all_heard && joined.any(outlived));
        if is_vouched || (cx.surveyed && state.activity == Activity::Resting) {
            cx.edit(self.id, Edit::Vouched);
            // The next roll call finds it missing again, and then the loss is exact.
            self.order.broken |= self.witness.misses_shard;
        } else if cx.surveyed && all_heard && (self.witness.misses_shard || holders.iter().all(has_testified))
        {
            self.roll_back_blindly(cx, UNVOUCHED);
        }
    }
}
