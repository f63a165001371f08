//! Runs blocking file operations, and gives up on one that has stopped making progress.
//!
//! A call into a hung file system cannot be interrupted. Its thread is left behind, and may still finish its work later.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// As long as a bucket may be silent. It leaves time to tell a client within its bound.
const SILENCE: Duration = Duration::from_secs(15);
/// How many times the watchdog looks for progress within [`SILENCE`].
const CHECKS: u32 = 15;
/// With this many threads left behind, calls fail at once, so that the process does not run out of threads.
const MOST_STUCK: usize = 128;

thread_local! {
    /// The count of progress for the operation that this thread is running.
    static PROGRESS: RefCell<Arc<AtomicU64>> = RefCell::default();
}

/// Says that the operation on this thread has got further.
pub(crate) fn note_progress() {
    PROGRESS.with_borrow(|progress| progress.fetch_add(1, Relaxed));
}

#[derive(Default)]
pub(crate) struct Watchdog {
    stuck: Arc<AtomicUsize>,
}

impl Watchdog {
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        if self.stuck.load(Relaxed) >= MOST_STUCK {
            return Err(hung());
        }
        let progress = Arc::new(AtomicU64::new(0));
        let own = progress.clone();
        let mut thread = tokio::task::spawn_blocking(move || {
            PROGRESS.set(own);
            work()
        });
        // Silence is counted in checks and not by the clock, so a process that was paused blames no one.
        let (mut seen, mut silent_checks) = (0, 0);
        while silent_checks < CHECKS {
            if let Ok(outcome) = tokio::time::timeout(SILENCE / CHECKS, &mut thread).await {
                return outcome?;
            }
            let now = progress.load(Relaxed);
            silent_checks = if std::mem::replace(&mut seen, now) == now { silent_checks + 1 } else { 0 };
        }
        let stuck = self.stuck.clone();
        stuck.fetch_add(1, Relaxed);
        tokio::spawn(async move {
            let _ = thread.await;
            stuck.fetch_sub(1, Relaxed);
        });
        Err(hung())
    }
}

fn hung() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "the file system does not answer")
}
