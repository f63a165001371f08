//! What a compiled step and its plans take of `compiled_bytes`.
//!
//! Only the planner can tell how large a plan is. So it is given a little more than the step is charged for, and stops if that is
//! not enough. The step is then charged for more and planned again, for as long as its owner has room.

use stepwise_planner::MemoryLimit;

/// The planner may take this many times what a step is charged for.
const GROWTH: u64 = 4;
/// It may take this much more, so that a small plan needs only one try.
const SLACK_BYTES: u64 = 16 << 20;

#[derive(Debug)]
pub(super) struct Footprint {
    /// What the step's own size suggested.
    estimated_bytes: u64,
    /// What its last plan took.
    planned_bytes: u64,
    /// What its next plan has been found to need more than.
    tried_bytes: u64,
    /// Whether the last limit was all that its owner had room for.
    is_last_try: bool,
}

impl Footprint {
    pub fn new(estimated_bytes: u64) -> Self {
        Self { estimated_bytes, planned_bytes: 0, tried_bytes: 0, is_last_try: false }
    }

    pub fn bytes(&self) -> u64 {
        self.estimated_bytes.max(self.planned_bytes).max(self.tried_bytes)
    }

    /// The limit for a search, if the owner has this much room for the step. One that has been admitted, or has had a plan, can still
    /// have as large a plan when there is none, and one that a fault has made a little larger.
    pub fn begin_search(&mut self, room_bytes: u64) -> MemoryLimit {
        let most = room_bytes.max(self.estimated_bytes).max(self.planned_bytes + self.planned_bytes / 4);
        let wanted = self.bytes().saturating_mul(GROWTH).saturating_add(SLACK_BYTES);
        self.is_last_try = wanted >= most;
        MemoryLimit::new(wanted.min(most))
    }

    /// Says whether the search should be made again, with more memory.
    pub fn end_search(&mut self, limit: &MemoryLimit, has_plan: bool) -> bool {
        let needs_more = limit.is_exceeded() && !self.is_last_try;
        self.tried_bytes = if needs_more { limit.most_bytes() } else { 0 };
        if has_plan {
            self.planned_bytes = limit.wanted_bytes();
        }
        needs_more
    }
}
