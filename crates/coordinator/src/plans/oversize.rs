//! Gives a batch that is too large for its task a plan of its own, on tasks that have more room.
//!
//! The planner cannot count tensors whose sizes vary. The plan is a variant of the step, which only such batches use, so one of them
//! does not crowd a whole job onto the few large tasks.

use std::sync::Arc;

use stepwise_program::TaskId;

use super::Plans;
use super::compiled::Compiled;
use super::installs::PlanEntry;
use crate::context::Context;

/// One submitted step moves to larger tasks at most this many times.
const MOST_MOVES: u32 = 8;
/// A task counts as larger only if its free memory is greater by one part in so many.
const LEAST_GAIN: u64 = 16;

/// What is known of the tasks that one submitted step is too large for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Oversize {
    /// The free memory that is too little.
    cramped_bytes: Option<u64>,
    moves: u32,
}

impl Oversize {
    /// Notes that the step has run short on `task`. `None` if no task is larger, or the step could not leave this one.
    pub fn after_shortage(self, cx: &Context, task: TaskId) -> Option<Self> {
        let tasks = cx.cluster().tasks;
        let free_bytes = tasks.iter().find(|it| it.id == task)?.free_bytes();
        let cramped_bytes = free_bytes.saturating_add(free_bytes / LEAST_GAIN);
        let can_move = self.moves < MOST_MOVES
            && Some(free_bytes) > self.cramped_bytes
            && tasks.iter().any(|it| it.free_bytes() > cramped_bytes);
        can_move.then_some(Self { cramped_bytes: Some(cramped_bytes), moves: self.moves + 1 })
    }
}

impl Plans {
    /// The variant of `step` for an oversized batch. If the planner has refused that, the batch fails on the usual plan.
    pub(super) fn with_room_for(
        &mut self,
        cx: &Context,
        step: &Compiled,
        oversize: Oversize,
    ) -> Option<Arc<Compiled>> {
        let bytes = oversize.cramped_bytes?;
        let entry = self.entries.entry(step.roomy_fingerprint(bytes));
        let entry = entry.or_insert_with(|| PlanEntry::new(step.roomy_variant(bytes), cx.now));
        if entry.refusal.is_some() && entry.layout.is_none() {
            return None;
        }
        entry.wanted_at = cx.now;
        Some(entry.compiled.clone())
    }
}
