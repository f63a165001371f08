//! Keeps a task to one core, for as long as its turns are short.
//!
//! An agent wakes all its tasks at once. On a busy host the kernel hardly looks for idle cores, and queues them behind
//! each other. It would move them at its next tick, but by then a short turn is over.

use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The kernel places turns of this length well enough, and knows of other programs' work, as we do not.
const LONG_TURN: Duration = Duration::from_millis(4);
/// A task settles after this many short turns in a row.
const SETTLING_TURNS: u32 = 16;

pub(super) struct Berth {
    home: CpuSet,
    anywhere: CpuSet,
    short_turns: u32,
}

impl Berth {
    /// At the core with this position among those that the thread may use, counting round and round.
    pub(super) fn new(position: usize) -> Option<Self> {
        let (anywhere, mut home) = (sched_getaffinity(None).ok()?, CpuSet::new());
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| anywhere.is_set(core)));
        home.set(cores[position.checked_rem(cores.len())?]);
        Some(Self { home, anywhere, short_turns: 0 })
    }

    pub(super) fn worked(&mut self, turn: Duration) {
        if turn >= LONG_TURN || stepwise_tensor::knob("A", 0) == 0 {
            return self.leave();
        }
        self.short_turns = self.short_turns.saturating_add(1);
        if self.short_turns == SETTLING_TURNS {
            // If the system refuses, steps are merely a little slower.
            let _ = sched_setaffinity(None, &self.home);
        }
    }

    /// Lets it run anywhere. This must come before starting a thread, which would be kept to the same core.
    pub(super) fn leave(&mut self) {
        if std::mem::take(&mut self.short_turns) >= SETTLING_TURNS {
            let _ = sched_setaffinity(None, &self.anywhere);
        }
    }
}
