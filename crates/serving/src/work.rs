//! Runs one job for each file, on a few threads.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, PoisonError};

use tokio::runtime::Runtime;

use crate::{Error, Result};

/// How many files of an export are worked on at once. Each takes its size in memory, and about as much again for the parts behind it.
const FILES_AT_ONCE: usize = 8;

/// How far an export or an application has come. Another thread may watch it, and cancel it.
#[derive(Debug, Default)]
pub struct Progress {
    done: AtomicU64,
    total: AtomicU64,
    is_cancelled: AtomicBool,
}

impl Progress {
    /// How many jobs have ended, and how many are known of. Each is of one file.
    pub fn counts(&self) -> (u64, u64) {
        (self.done.load(Relaxed), self.total.load(Relaxed))
    }

    /// Lets no further job begin.
    pub fn cancel(&self) {
        self.is_cancelled.store(true, Relaxed);
    }

    /// Gives the jobs' results in order. Jobs begin in order too, and none does once one has failed.
    pub(crate) fn run<J: Send, T: Send>(
        &self,
        jobs: Vec<J>,
        work: impl Fn(J) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        self.total.fetch_add(jobs.len() as u64, Relaxed);
        let threads = FILES_AT_ONCE.min(jobs.len());
        let (queue, outcomes) = (Mutex::new(jobs.into_iter().enumerate()), Mutex::new(Vec::new()));
        let next = || queue.lock().unwrap_or_else(PoisonError::into_inner).next();
        let serve = || {
            while let Some((position, job)) = next() {
                let outcome = if self.is_cancelled.load(Relaxed) { Err(Error::Cancelled) } else { work(job) };
                if outcome.is_err() {
                    while next().is_some() {}
                }
                self.done.fetch_add(1, Relaxed);
                outcomes.lock().unwrap_or_else(PoisonError::into_inner).push((position, outcome));
            }
        };
        std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(serve)));
        let mut outcomes = outcomes.into_inner().unwrap_or_else(PoisonError::into_inner);
        outcomes.sort_by_key(|(position, _)| *position);
        outcomes.into_iter().map(|(_, outcome)| outcome).collect()
    }
}

/// It only waits for stores. The jobs compute on their own threads, so they hold up none of its timers.
pub(crate) fn runtime() -> Result<Runtime> {
    let built = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    built.map_err(|error| Error::File("cannot start threads".into(), error))
}
