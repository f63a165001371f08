//! How long to wait before trusting something that has failed, when only using it again can show whether it works.

use std::time::Duration;

/// How long something that has failed for the first time waits before it is trusted again.
const FIRST: Duration = Duration::from_secs(15);
/// How many times relapses can double the wait before something is trusted again.
const MOST_DOUBLINGS: u32 = 6;
/// After this long with no relapse, the next penalty is the first again.
const FORGIVEN_AFTER: Duration = Duration::from_secs(1800);

/// A wait that doubles with each relapse.
#[derive(Debug, Default)]
pub struct Penalty {
    served: u32,
    until: Duration,
}

impl Penalty {
    /// Begins the next wait, and returns the time at which it ends.
    pub fn impose(&mut self, now: Duration) -> Duration {
        if self.is_forgiven(now) {
            self.served = 0;
        }
        self.until = now + FIRST * (1 << MOST_DOUBLINGS.min(self.served));
        self.served += 1;
        self.until
    }

    pub fn is_forgiven(&self, now: Duration) -> bool {
        now >= self.until + FORGIVEN_AFTER
    }
}
