//! Runs blocking file operations, and gives up on one that has stopped making progress.
//!
//! A call into a hung file system cannot be interrupted. Its thread is left behind, and may still finish its work later.

use std::cell::RefCell;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::progress::Progress;

/// With this many threads left behind, the calls of the workspaces that left them fail at once, so that the process does not run out of threads.
const MOST_STUCK: usize = 128;
/// One call to the store is still let through this often, since a file system that is mounted afresh frees no thread.
const PROBE_EVERY: Duration = Duration::from_secs(20);

thread_local! {
    /// That of the operation that this thread is running.
    static PROGRESS: RefCell<Progress> = RefCell::default();
}

/// Says that the operation on this thread has got further.
pub(crate) fn note_progress() {
    PROGRESS.with_borrow(Progress::advance);
}

#[derive(Default)]
pub(crate) struct Watchdog(Mutex<Stuck>);

/// The threads that have been left behind since a probe last succeeded.
#[derive(Default)]
struct Stuck {
    /// Each is held by its thread alone, and comes with the workspace that it was for.
    threads: Vec<(Weak<()>, String)>,
    /// When one was last left behind, or a probe began.
    tried_at: Option<Instant>,
}

impl Watchdog {
    pub async fn run<T: Send + 'static>(
        &self,
        workspace: &str,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let is_probe = self.admit(workspace)?;
        let (progress, life, (sender, outcome)) = (Progress::default(), Arc::new(()), oneshot::channel());
        let (own, thread) = (progress.clone(), Arc::downgrade(&life));
        // A pool would run out of threads after a few outages.
        std::thread::Builder::new().name("store".into()).spawn(move || {
            PROGRESS.set(own);
            // Nobody is listening if the call has been given up.
            let _ = sender.send(work());
            drop(life);
        })?;
        let Some(outcome) = progress.watch(outcome).await else {
            let mut stuck = self.lock();
            stuck.threads.push((thread, workspace.into()));
            stuck.tried_at = Some(Instant::now());
            return Err(hung());
        };
        if is_probe {
            self.lock().threads.retain(|(_, other)| other != workspace);
        }
        outcome.map_err(|_| io::Error::other("a call to the file system panicked"))?
    }

    /// Checks that another thread may be risked, and says whether that is only as a probe.
    fn admit(&self, workspace: &str) -> io::Result<bool> {
        let mut stuck = self.lock();
        stuck.threads.retain(|(thread, _)| thread.strong_count() > 0);
        if stuck.threads.len() < MOST_STUCK || stuck.threads.iter().all(|(_, other)| other != workspace) {
            return Ok(false);
        }
        if stuck.tried_at.is_some_and(|at| at.elapsed() < PROBE_EVERY) {
            return Err(hung());
        }
        stuck.tried_at = Some(Instant::now());
        Ok(true)
    }

    fn lock(&self) -> MutexGuard<'_, Stuck> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn hung() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "the file system does not answer")
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_file_system_that_is_mounted_afresh_is_used_again_though_its_threads_stay_stuck() {
        let (watchdog, lock) = (Watchdog::default(), Arc::new(RwLock::new(())));
        let (release, released) = std::sync::mpsc::channel::<()>();
        let (held, is_held) = std::sync::mpsc::channel();
        let own = lock.clone();
        std::thread::spawn(move || {
            let _hang = own.write();
            held.send(()).unwrap();
            released.recv()
        });
        is_held.recv().unwrap();
        let stuck_call = || {
            let lock = lock.clone();
            watchdog.run("ada", move || Ok(lock.read().is_ok()))
        };
        assert!(join_all((0..MOST_STUCK).map(|_| stuck_call())).await.iter().all(Result::is_err));
        assert!(stuck_call().await.is_err());
        assert_eq!(Arc::strong_count(&lock) - 2, MOST_STUCK, "no further thread is risked at once");
        watchdog.run("bob", || Ok(())).await.unwrap();

        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(60)).await;
        tokio::time::resume();
        for _ in 0..3 {
            watchdog.run("ada", || Ok(())).await.unwrap();
        }
        drop(release);
    }
}
