//! Finds out whether masters that resumed from their disks have lost any steps.
//!
//! Raft cannot tell that every disk is old. So the workspace is in doubt, and opens no session, until the store is
//! known to have no newer manifest, and one of the log's `witnesses` has outlived the masters and knows nothing more.
//! The store alone will do if the log says that the workspace was resting, because the step that ends a rest waits
//! for a manifest. Failing both, the workspace rolls back, and its loss is not exact.

use std::time::Duration;

use stepwise_planner::MachineId;

use crate::coordinator::context::Context;
use crate::coordinator::recovery::STORE_RETRY;
use crate::coordinator::wait::Wait;
use crate::coordinator::workspace::Workspace;
use crate::ledger::change::Edit;
use crate::ledger::workspace::{Activity, Witness};

pub(super) const UNVOUCHED: &str =
    "the cluster stopped while steps were running, and the masters' disks may lack the last of them";

#[derive(Debug, Default)]
pub struct Doubt {
    /// Since when steps have waited for the manifest that ends the rest.
    waking_since: Option<Duration>,
    /// Whether a shard's last copy was found missing while the workspace was in doubt.
    misses_shard: bool,
}

impl Doubt {
    pub fn note_missing_shard(&mut self) {
        self.misses_shard = true;
    }
}

impl Workspace {
    /// Checks that the store would show a step to have run since the last rest.
    pub fn wake(&mut self, cx: &mut Context) -> Result<(), Wait> {
        let state = cx.state(self.id);
        match state.activity {
            Activity::Busy => return Ok(()),
            Activity::Resting => {
                cx.edit(self.id, Edit::Activity(Activity::Waking(state.book.serial)));
                self.doubt.waking_since = None;
                self.appoint_witnesses(cx);
            }
            Activity::Waking(_) => {}
        }
        let since = *self.doubt.waking_since.get_or_insert(cx.now);
        Err(if cx.now - since < STORE_RETRY { Wait::Busy } else { Wait::Trouble(since, cx.store_trouble()) })
    }

    /// Only a workspace that is wholly in a working store rests, so that training which is under way never needs
    /// one. A rest that follows a save is in the log before that save is acknowledged.
    pub fn rest_if_saved(&mut self, cx: &mut Context) {
        let state = cx.state(self.id);
        if self.order.pending_steps == 0
            && state.activity == Activity::Busy
            && !state.is_doubted
            && state.book.head == state.book.saved_step()
            && state.published_tally == state.tally
            && self.publisher.callers().next().is_none()
            && cx.store_error.is_none()
        {
            cx.edit(self.id, Edit::Activity(Activity::Resting));
        }
    }

    /// Ends the doubt, once there is a witness or none is left to wait for.
    pub fn weigh_doubt(&mut self, cx: &mut Context) {
        let (state, members) = (cx.state(self.id), &cx.members);
        // The store may know of steps that the witnesses missed, or of other witnesses.
        if !state.is_doubted || !cx.surveyed {
            return;
        }
        let has_outlived =
            |it: &Witness| members.is_present(*it) && members.machines[it.machine.index()].remembers;
        let has_testified =
            |id: &MachineId| members.machines.get(id.index()).is_some_and(|it| it.has_testified);
        let mut joined = members.by_connection.values();
        let all_heard = members.assembled && joined.len() > 0 && joined.all(has_testified);
        if state.activity == Activity::Resting || state.witnesses.iter().any(has_outlived) {
            cx.edit(self.id, Edit::Vouched);
            // The next roll call finds it missing again, and then the loss is exact.
            self.order.broken |= self.doubt.misses_shard;
        } else if all_heard && (self.doubt.misses_shard || state.book.machines().iter().all(has_testified)) {
            self.roll_back_blindly(cx, UNVOUCHED);
        }
    }
}
