//! Where frames for shards wait while their agent has work in hand, so that the chain between steps leaves first.
//!
//! An owner has its sums before it has updated its rows and served them to the next step. If the sums left at once, every frame that
//! the next step waits for would queue behind them, while the shards have several steps to spare.

use stepwise_protocol::coverage::Probe;

use super::AgentOutput;

/// The most nanoseconds that they wait for an agent that never runs out of work.
const LONGEST_TRAILING: i64 = 2_000_000;

#[derive(Default)]
pub(super) struct Trailing {
    waiting: Vec<AgentOutput>,
    since: i64,
}

impl Trailing {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn hold(&mut self, frames: impl IntoIterator<Item = AgentOutput>, now: i64) {
        if self.waiting.is_empty() {
            self.since = now;
        }
        self.waiting.extend(frames);
    }

    /// Moves them to `outputs`, unless they can wait for more work.
    pub fn release(&mut self, has_work: bool, now: i64, outputs: &mut Vec<AgentOutput>) {
        if !Probe::FramesTrailed.hit_if(has_work && (0..LONGEST_TRAILING).contains(&(now - self.since))) {
            outputs.append(&mut self.waiting);
        }
    }
}
