//! Tells a task's main thread that is stuck, as on a hung disk or a lock, from one that is idle, computing or waiting for a core.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use stepwise_fabric::local::TaskSignals;

use super::host;

/// A task's main thread is stuck once it has had work for this long, and has neither run nor waited for a core.
const STUCK_AFTER: Duration = Duration::from_secs(3);

/// How many waits for work the main thread has begun, plus how many have ended. It is odd during one.
#[derive(Clone, Default)]
pub(super) struct Waits(Arc<AtomicU64>);

impl Waits {
    pub fn count<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.0.fetch_add(1, Relaxed);
        let outcome = wait();
        self.0.fetch_add(1, Relaxed);
        outcome
    }
}

/// Watches the main thread from another.
pub(super) struct MainThreadWatch {
    waits: Waits,
    signals: Arc<TaskSignals>,
    seen_waits: u64,
    seen_switches: Option<u64>,
    still_for: Duration,
}

impl MainThreadWatch {
    pub fn new(waits: Waits, signals: Arc<TaskSignals>) -> Self {
        Self { waits, signals, seen_waits: 0, seen_switches: None, still_for: Duration::ZERO }
    }

    /// The caller has meant to sleep for `slept` since it last asked. No clock counts, so a paused process blames no one.
    pub fn is_stuck(&mut self, slept: Duration) -> bool {
        self.still_for = if self.is_still() { self.still_for + slept } else { Duration::ZERO };
        self.still_for >= STUCK_AFTER
    }

    fn is_still(&mut self) -> bool {
        let waits = self.waits.0.load(Relaxed);
        let is_idle = || waits % 2 == 1 && !self.signals.is_awake();
        if std::mem::replace(&mut self.seen_waits, waits) != waits || is_idle() {
            return false;
        }
        let switches = host::switches_of_sleeping_main_thread();
        std::mem::replace(&mut self.seen_switches, switches) == switches && switches.is_some()
    }
}
