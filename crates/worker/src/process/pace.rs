//! Holds a young save back while steps are running.
//!
//! Every shard of a workspace begins its save at the same instant. At full speed they take all the cores and all the
//! memory's bandwidth that they can find, and commits stop until they are done. So a save starts with a small share of
//! its task's time, which is all that a small shard needs, and a large one is given more as it goes on.

use std::time::{Duration, Instant};

const FIRST_SHARE: f64 = 0.04;
/// By this age a save has all the time that steps leave.
const FULL_SPEED_AGE: Duration = Duration::from_secs(20);
/// Whatever one slice seemed to take: most of that may have been spent waiting for a core.
const LONGEST_REST: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Pace {
    began: Option<Instant>,
    next_slice: Option<Instant>,
}

impl Pace {
    /// How long the next slice must still wait.
    pub(super) fn rest(&self) -> Duration {
        self.next_slice.map_or(Duration::ZERO, |next| next.saturating_duration_since(Instant::now()))
    }

    /// Notes a slice that began at `started` and has just ended.
    pub(super) fn sliced(&mut self, started: Instant, is_saving: bool, has_steps: bool) {
        self.began = is_saving.then(|| self.began.unwrap_or(started));
        self.next_slice = self.began.filter(|_| has_steps).map(|began| {
            let now = Instant::now();
            let share = (now - began).div_duration_f64(FULL_SPEED_AGE).clamp(FIRST_SHARE, 1.0);
            now + (now - started).mul_f64(1.0 / share - 1.0).min(LONGEST_REST)
        });
    }
}
