//! Lets a large kernel borrow the cores that its machine's other tasks leave idle.
//!
//! A step waits for its slowest replica, and a virtual core's speed varies twofold with what shares its real one. So once the others
//! have finished, more threads take pieces of that replica's kernels. Each element is still made whole by one thread, so no bit changes.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, TryLockError};
use std::time::{Duration, Instant};

use crate::Result;
use crate::cancel::CancelToken;
use crate::isa::Isa;

/// A kernel waits this long for the last pieces before its thread sleeps, since its core would be slow to wake.
const LONGEST_SPIN: Duration = Duration::from_micros(500);

/// Finds at most so many idle cores.
pub type Lender = Box<dyn Fn(usize) -> Vec<Core>>;
/// Runs a job on an idle core, and does not wait for it. The job may start late, or never.
pub type Core = Box<dyn FnOnce(Job)>;

type Work<'a> = &'a (dyn Fn(&dyn Fn() -> bool) + Sync);

thread_local! {
    static LENDER: RefCell<Option<(usize, Lender)>> = const { RefCell::new(None) };
}

/// Lets this thread's kernels borrow cores, each for at least so many multiply-adds or as much other work.
pub fn lend(least_share: usize, lender: Lender) {
    LENDER.set(Some((least_share, lender)));
}

/// A part in one kernel's work. That is `None` once the kernel has ended.
#[derive(Clone)]
pub struct Job(Arc<RwLock<Option<Work<'static>>>>);

impl Job {
    /// Takes pieces for as long as any are left and it `may_go_on`.
    pub fn run(&self, may_go_on: &dyn Fn() -> bool) {
        if let Some(work) = &*self.0.read().unwrap_or_else(PoisonError::into_inner) {
            work(may_go_on);
        }
    }
}

/// When it is dropped, it waits for the threads that have begun a job, and leaves nothing for those that have not.
struct Ending(Job);

impl Drop for Ending {
    fn drop(&mut self) {
        let (work, began) = (&self.0.0, Instant::now());
        while matches!(work.try_write(), Err(TryLockError::WouldBlock)) && began.elapsed() < LONGEST_SPIN {
            std::thread::yield_now();
        }
        *work.write().unwrap_or_else(PoisonError::into_inner) = None;
    }
}

/// The cores that one kernel has beside its own.
pub struct Borrowed(Vec<Core>);

impl Borrowed {
    /// As many as are idle, and worth waking for so many multiply-adds. Work that gives way to others gets none.
    #[inline]
    pub fn for_effort(effort: usize) -> Self {
        let gives_way = || CancelToken::current().is_some_and(|token| token.gives_way());
        Self(LENDER.with_borrow(|lender| match lender {
            Some((share, find)) if effort / 2 >= *share && !gives_way() => find(effort / share - 1),
            _ => Vec::new(),
        }))
    }

    /// How many threads will do the work, with this one.
    pub fn threads(&self) -> usize {
        1 + self.0.len()
    }

    /// Calls `work` on each thread, with the pieces that it is first to ask for.
    pub fn share<I: Iterator + Send>(
        self,
        mut pieces: I,
        work: impl Fn(&mut dyn Iterator<Item = I::Item>) -> Result<()> + Sync,
    ) -> Result<()> {
        if self.0.is_empty() {
            return work(&mut pieces);
        }
        let (pieces, failure) = (Mutex::new(Some(pieces)), Mutex::new(None));
        self.on_each_thread(&|may_go_on| {
            let mut claims = std::iter::from_fn(|| may_go_on().then(|| lock(&pieces).as_mut()?.next())?);
            let outcome = catch_unwind(AssertUnwindSafe(|| work(&mut claims)));
            if !matches!(outcome, Ok(Ok(()))) {
                *lock(&pieces) = None;
                lock(&failure).get_or_insert(outcome);
            }
        });
        let failure = lock(&failure).take();
        failure.map_or(Ok(()), |outcome| outcome.unwrap_or_else(|panic| resume_unwind(panic)))
    }

    fn on_each_thread(self, work: Work<'_>) {
        let (isa, token) = (Isa::current(), CancelToken::current().unwrap_or_default());
        let help: Work<'_> = &|may_go_on| {
            isa.limit_this_thread();
            token.run(|| work(may_go_on));
        };
        // SAFETY: the reference is used only under the job's lock. `ending` takes it out under that lock before `help` goes, even in a panic.
        let help = unsafe { std::mem::transmute::<Work<'_>, Work<'static>>(help) };
        let ending = Ending(Job(Arc::new(RwLock::new(Some(help)))));
        self.0.into_iter().for_each(|core| core(ending.0.clone()));
        work(&|| true);
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
