//! Tells a store that is slow or fails now and then from one that is gone, for work that keeps trying either way.

use std::time::Duration;

/// Work that moves this much shows that the store is there. Less may be only the odd request that gets through.
const PROOF_BYTES: u64 = 1 << 20;
/// What a request counts for, however small it is.
const REQUEST_BYTES: u64 = 16 << 10;
/// The pause before the store is tried again after a failure. It doubles with each further failure.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// The longest pause between two tries of a store that keeps failing.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct StoreWatch {
    /// When the work began, or last showed that the store is there, and what it has moved since.
    proved_at: Duration,
    unproven_bytes: u64,
    /// What the store said when it last failed, unless a request has succeeded since.
    failure: Option<String>,
    retry_at: Duration,
    pause: Duration,
}

impl StoreWatch {
    pub fn new(now: Duration) -> Self {
        Self { proved_at: now, unproven_bytes: 0, failure: None, retry_at: now, pause: FIRST_PAUSE }
    }

    pub fn note_success(&mut self, bytes: u64, now: Duration) {
        self.unproven_bytes += bytes + REQUEST_BYTES;
        if self.unproven_bytes >= PROOF_BYTES {
            self.proved_at = now;
            self.unproven_bytes = 0;
        }
        self.failure = None;
        self.pause = FIRST_PAUSE;
    }

    pub fn note_failure(&mut self, why: String, now: Duration) {
        if now >= self.retry_at {
            self.retry_at = now + self.pause;
            self.pause = LONGEST_PAUSE.min(2 * self.pause);
        }
        self.failure = Some(why);
    }

    /// Whether what has failed may be tried again.
    pub fn may_retry(&self, now: Duration) -> bool {
        now >= self.retry_at
    }

    /// While the store is failing: since when the work has been getting nowhere, and what the store says.
    pub fn outage(&self) -> Option<(Duration, &str)> {
        self.failure.as_deref().map(|why| (self.proved_at, why))
    }
}
