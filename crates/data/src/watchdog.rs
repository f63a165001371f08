//! Gives up on a read whose file system has stopped answering.
//!
//! A call into a hung file system cannot be interrupted. So a read runs on a thread of its own, which is left behind if one of its
//! calls does not return. The calls themselves cost only a counter.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use crate::{DataError, Result};

/// A step fails once one call to its data's file system has taken this long. A step that was behind it can wait as long again,
/// and still be told within its bound.
const SILENCE: Duration = Duration::from_secs(12);
/// How many times the watchdog looks at a read within [`SILENCE`].
const CHECKS: u32 = 48;
/// A read of a folder in which an earlier one is still stuck fails after this many. A failed step restarts the other sessions'
/// steps, and each would otherwise wait out a whole silence again.
const CHECKS_BESIDE_A_STUCK_READ: u32 = 2;
/// A read is said to be silent once one call has lasted for this many.
const CHECKS_OF_A_SILENT_READ: u32 = 2;
/// With this many threads left behind in one folder, its reads fail at once, so that the process does not run out of threads.
const MOST_STUCK: usize = 16;
/// One read is still let through this often, since a file system that is mounted afresh frees no thread.
const PROBE_EVERY: Duration = Duration::from_secs(20);

thread_local! {
    /// How many calls to the file system this thread has begun, plus how many have returned. It is odd during one.
    static CALLS: RefCell<Arc<AtomicU64>> = RefCell::default();
}

/// Makes a call that a hung file system could block. Such calls do not nest.
pub(crate) fn blocking<T>(call: impl FnOnce() -> T) -> T {
    let count = || CALLS.with_borrow(|calls| calls.fetch_add(1, Relaxed));
    count();
    let outcome = call();
    count();
    outcome
}

/// Notes that a [`blocking`] call has got somewhere, though it has not returned.
pub(crate) fn note_headway() {
    CALLS.with_borrow(|calls| calls.fetch_add(2, Relaxed));
}

pub(crate) struct Watchdog {
    silence: Duration,
    folders: Mutex<BTreeMap<String, Stuck>>,
}

/// The threads that have been left behind in one folder.
struct Stuck {
    /// Each is held by its thread alone.
    threads: Vec<Weak<AtomicU64>>,
    probed_at: Instant,
    /// Whether none has returned since a read last waited out a whole silence. If one has, the folder may only be slow.
    is_silent: bool,
}

impl Default for Watchdog {
    fn default() -> Self {
        Self { silence: SILENCE, folders: Mutex::default() }
    }
}

impl Watchdog {
    /// Waits for a read of files in `folder`, unless one of its [`blocking`] calls hangs.
    pub fn run<T: Send + 'static>(
        &self,
        folder: &str,
        read: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_and_tell(folder, read, |_| {})
    }

    /// The same, while it tells at each check whether the read is silent.
    pub fn run_and_tell<T: Send + 'static>(
        &self,
        folder: &str,
        read: impl FnOnce() -> Result<T> + Send + 'static,
        tell: impl Fn(bool),
    ) -> Result<T> {
        if !self.admits(folder, Instant::now()) {
            return Err(DataError::Hung(folder.into()));
        }
        let (calls, (sender, outcome)) = (Arc::new(AtomicU64::new(0)), mpsc::channel());
        let own = calls.clone();
        let work = move || {
            CALLS.set(own);
            // Nobody is listening if the read has been given up.
            let _ = sender.send(read());
        };
        let spawned = std::thread::Builder::new().name("data".into()).spawn(work);
        spawned.map_err(|error| DataError::no_thread(folder, error))?;
        // Silence is counted in checks and not by the clock, so a process that was paused blames no one.
        let (mut seen, mut silent_checks) = (0, 0);
        while silent_checks < self.checks_allowed(folder) {
            match outcome.recv_timeout(self.silence / CHECKS) {
                Ok(outcome) => return outcome.inspect(|_| self.forgive(folder)),
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(DataError::file(folder, "its reader panicked"));
                }
                Err(RecvTimeoutError::Timeout) => {}
            }
            let count = calls.load(Relaxed);
            silent_checks = match count % 2 {
                0 => 0,
                _ if count == seen => silent_checks + 1,
                _ => 1,
            };
            seen = count;
            tell(silent_checks >= CHECKS_OF_A_SILENT_READ);
        }
        let none = || Stuck { threads: Vec::new(), probed_at: Instant::now(), is_silent: false };
        let mut folders = self.lock();
        let stuck = folders.entry(folder.into()).or_insert_with(none);
        stuck.threads.push(Arc::downgrade(&calls));
        stuck.is_silent |= silent_checks >= CHECKS;
        Err(DataError::Hung(folder.into()))
    }

    /// Whether another thread may be risked in this folder.
    fn admits(&self, folder: &str, now: Instant) -> bool {
        let mut folders = self.lock();
        folders.retain(|_, stuck| {
            let before = stuck.threads.len();
            stuck.threads.retain(|thread| thread.strong_count() > 0);
            stuck.is_silent &= stuck.threads.len() == before;
            !stuck.threads.is_empty()
        });
        let Some(stuck) = folders.get_mut(folder) else { return true };
        let is_admitted = stuck.threads.len() < MOST_STUCK || now - stuck.probed_at >= PROBE_EVERY;
        if is_admitted {
            stuck.probed_at = now;
        }
        is_admitted
    }

    fn checks_allowed(&self, folder: &str) -> u32 {
        // A bucket has a watch of its own.
        if folder.starts_with("s3://") {
            return u32::MAX;
        }
        let is_hung = |stuck: &Stuck| stuck.is_silent && stuck.threads.iter().all(|it| it.strong_count() > 0);
        if self.lock().get(folder).is_some_and(is_hung) { CHECKS_BESIDE_A_STUCK_READ } else { CHECKS }
    }

    /// Notes that a folder answers, whatever threads are still stuck in it.
    fn forgive(&self, folder: &str) {
        self.lock().remove(folder);
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Stuck>> {
        self.folders.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;

    use super::*;

    fn hasty() -> Watchdog {
        Watchdog { silence: Duration::from_millis(12), ..Watchdog::default() }
    }

    /// A read whose one call returns only when the lock is free.
    fn read_behind(lock: &Arc<RwLock<()>>) -> impl FnOnce() -> Result<()> + use<> {
        let lock = lock.clone();
        move || blocking(|| lock.read().map(drop).map_err(|error| DataError::file("", error)))
    }

    #[test]
    fn work_between_calls_may_take_any_time() {
        let read = || {
            std::thread::sleep(Duration::from_millis(100));
            Ok(7)
        };
        assert_eq!(hasty().run("/data", read), Ok(7));
    }

    #[test]
    fn a_folder_that_answers_late_is_waited_for_again_though_a_thread_stays_stuck() {
        let (watchdog, dead, slow) = (hasty(), Arc::new(RwLock::new(())), Arc::new(RwLock::new(())));
        let (_for_ever, for_now) = (dead.write().unwrap(), slow.write().unwrap());
        for lock in [&dead, &slow] {
            watchdog.run("/data", read_behind(lock)).unwrap_err();
            assert_eq!(watchdog.checks_allowed("/data"), CHECKS_BESIDE_A_STUCK_READ);
        }
        drop(for_now);
        while watchdog.admits("/data", Instant::now()) && watchdog.lock()["/data"].threads.len() > 1 {
            std::thread::yield_now();
        }
        assert_eq!(watchdog.checks_allowed("/data"), CHECKS);

        watchdog.run("/data", read_behind(&dead)).unwrap_err();
        assert_eq!(watchdog.checks_allowed("/data"), CHECKS_BESIDE_A_STUCK_READ);
    }

    #[test]
    fn a_hung_folder_takes_only_so_many_threads_and_holds_up_no_other() {
        let (watchdog, lock) = (hasty(), Arc::new(RwLock::new(())));
        let hang = lock.write().unwrap();
        for _ in 0..2 * MOST_STUCK {
            assert_eq!(watchdog.run("/hung", read_behind(&lock)), Err(DataError::Hung("/hung".into())));
        }
        assert_eq!(Arc::strong_count(&lock) - 1, MOST_STUCK);
        assert_eq!(watchdog.run("/well", || Ok(())), Ok(()));

        let later = Instant::now() + PROBE_EVERY;
        assert!(watchdog.admits("/hung", later) && !watchdog.admits("/hung", later));

        drop(hang);
        while !watchdog.admits("/hung", later) {
            std::thread::yield_now();
        }
    }

    #[test]
    fn a_folder_whose_threads_never_return_is_tried_again_within_a_calls_bound() {
        let (watchdog, lock) = (hasty(), Arc::new(RwLock::new(())));
        let _hang = lock.write().unwrap();
        for _ in 0..MOST_STUCK {
            watchdog.run("/hung", read_behind(&lock)).unwrap_err();
        }
        assert!(watchdog.admits("/hung", Instant::now() + Duration::from_secs(30)));
    }
}
