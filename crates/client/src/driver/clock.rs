//! The time for which the client has been running, so that its own pauses are not blamed on the cluster.

use std::time::{Duration, Instant};

/// A longer gap between two of a client's ticks was a pause of its own, and counts for only this much.
const LONGEST_GAP: Duration = Duration::from_secs(1);

pub(super) struct Clock {
    awake: Duration,
    read_at: Instant,
}

impl Clock {
    pub fn new() -> Self {
        Self { awake: Duration::ZERO, read_at: Instant::now() }
    }

    /// It must be read at every tick.
    pub fn now(&mut self) -> Duration {
        let before = std::mem::replace(&mut self.read_at, Instant::now());
        self.awake += (self.read_at - before).min(LONGEST_GAP);
        self.awake
    }
}
