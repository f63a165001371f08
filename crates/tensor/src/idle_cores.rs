//! Lets a large kernel borrow the cores that its machine's other tasks leave idle.
//!
//! A step waits for its slowest replica, and a virtual core's speed varies twofold with what shares its real one. So once the others
//! have finished, more threads take pieces of that replica's kernels. Each element is still made whole by one thread, so no bit changes.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, TryLockError};
use std::time::{Duration, Instant};

use crate::Result;
use crate::cancel::{self, CancelToken};
use crate::isa::Isa;

/// A kernel waits this long for the last pieces before its thread sleeps, since its core would be slow to wake.
const LONGEST_SPIN: Duration = Duration::from_micros(500);

/// A long kernel asks for idle cores again whenever its own thread has done this many of the least shares.
const SHARES_BETWEEN_ASKS: usize = 16;
/// Threads that share a pass over a tensor take about this much of it at a time.
const PIECE_BYTES: usize = 64 << 10;
/// What reading or writing one byte of a large tensor costs, in multiply-adds.
const BYTE_COST: usize = 2;

/// Finds at most so many idle cores.
pub type Lender = Box<dyn Fn(usize) -> Vec<Core>>;
/// Runs a job on an idle core, and does not wait for it. The job may start late, or never.
pub type Core = Box<dyn FnOnce(Job)>;

/// Takes a thread's job, and whether it may go on.
type Work<'a> = &'a (dyn Fn(&Job, &dyn Fn() -> bool) + Sync);

thread_local! {
    static LENDER: RefCell<Option<(usize, Lender)>> = const { RefCell::new(None) };
}

/// Lets this thread's kernels borrow cores, each for at least so many multiply-adds or as much other work.
pub fn lend(least_share: usize, lender: Lender) {
    LENDER.set(Some((least_share, lender)));
}

/// A part in one kernel's work. That is `None` once the kernel has ended.
pub struct Job {
    work: Arc<RwLock<Option<Work<'static>>>>,
    /// Which of the [`Runs`] is kept for it, if any. The first is that of the kernel's own thread.
    run: Option<usize>,
}

impl Job {
    fn with_run(&self, run: Option<usize>) -> Self {
        Self { work: self.work.clone(), run }
    }

    /// Takes pieces for as long as any are left and it `may_go_on`.
    pub fn run(&self, may_go_on: &dyn Fn() -> bool) {
        if let Some(work) = &*self.work.read().unwrap_or_else(PoisonError::into_inner) {
            work(self, may_go_on);
        }
    }
}

/// When it is dropped, it waits for the threads that have begun a job, and leaves nothing for those that have not.
struct Ending(Job);

impl Drop for Ending {
    fn drop(&mut self) {
        let (work, began) = (&self.0.work, Instant::now());
        while matches!(work.try_write(), Err(TryLockError::WouldBlock)) && began.elapsed() < LONGEST_SPIN {
            std::thread::yield_now();
        }
        *work.write().unwrap_or_else(PoisonError::into_inner) = None;
    }
}

/// The cores that one kernel has beside its own.
pub struct Borrowed {
    cores: Vec<Core>,
    /// How many threads its work would be enough for.
    shares: usize,
}

fn find(wanted: usize) -> Vec<Core> {
    let gives_way = CancelToken::current().is_some_and(|token| token.gives_way());
    LENDER.with_borrow(|lender| {
        lender.as_ref().filter(|_| !gives_way).map_or(Vec::new(), |(_, find)| find(wanted))
    })
}

impl Borrowed {
    /// As many as are idle, and worth having for so many multiply-adds. Work that gives way to others gets none.
    #[inline]
    pub fn for_effort(effort: usize) -> Self {
        let shares = LENDER.with_borrow(|lender| lender.as_ref().map_or(0, |(share, _)| effort / share));
        if shares < 2 { Self::none() } else { Self { cores: find(shares - 1), shares } }
    }

    /// For work that is already one piece of a kernel.
    pub fn none() -> Self {
        Self { cores: Vec::new(), shares: 0 }
    }

    /// Whether it has no other core, and will end too soon to ask again.
    pub fn is_alone(&self) -> bool {
        self.cores.is_empty() && self.shares < 2 * SHARES_BETWEEN_ASKS
    }

    /// Those for a pass that reads and writes so many bytes in all.
    #[inline]
    pub fn for_bytes(bytes: usize) -> Self {
        if bytes <= PIECE_BYTES { Self::none() } else { Self::for_effort(bytes.saturating_mul(BYTE_COST)) }
    }

    /// How many threads will do the work, with this one.
    pub fn threads(&self) -> usize {
        1 + self.cores.len()
    }

    /// Visits each piece of `output` once, with where it starts. That is at a multiple of `unit`.
    #[inline]
    pub fn fill<T: Send>(
        self,
        output: &mut [T],
        unit: usize,
        visit: impl Fn(usize, &mut [T]) -> Result<()> + Sync,
    ) -> Result<()> {
        if self.is_alone() {
            return visit(0, output);
        }
        let length = (PIECE_BYTES / size_of::<T>()).next_multiple_of(unit.max(1));
        self.share((0..).step_by(length).zip(output.chunks_mut(length)), |pieces| {
            for (start, piece) in pieces {
                cancel::check();
                visit(start, piece)?;
            }
            Ok(())
        })
    }

    /// Calls `work` on each thread, with the pieces that fall to it.
    pub fn share<I: Iterator<Item: Send>>(
        self,
        mut pieces: I,
        work: impl Fn(&mut dyn Iterator<Item = I::Item>) -> Result<()> + Sync,
    ) -> Result<()> {
        if self.is_alone() {
            return work(&mut pieces);
        }
        let pieces = VecDeque::from_iter(pieces);
        let between_asks = (pieces.len() * SHARES_BETWEEN_ASKS).div_ceil(self.shares);
        let (pieces, failure) = (Mutex::new(Runs::new(pieces, self.threads())), Mutex::new(None));
        self.on_each_thread(&|job, may_go_on| {
            let (run, mut taken) = (job.run.unwrap_or_else(|| lock(&pieces).add()), 0usize);
            let mut claims = std::iter::from_fn(|| {
                let piece = may_go_on().then(|| lock(&pieces).take(run))??;
                if run == 0 && taken > 0 && taken.is_multiple_of(between_asks) {
                    // A thread that is already here starts its second job once no piece is left.
                    find(SHARES_BETWEEN_ASKS).into_iter().for_each(|core| core(job.with_run(None)));
                }
                taken += 1;
                Some(piece)
            });
            let outcome = catch_unwind(AssertUnwindSafe(|| work(&mut claims)));
            if !matches!(outcome, Ok(Ok(()))) {
                lock(&pieces).0.iter_mut().for_each(VecDeque::clear);
                lock(&failure).get_or_insert(outcome);
            }
        });
        let failure = lock(&failure).take();
        failure.map_or(Ok(()), |outcome| outcome.unwrap_or_else(|panic| resume_unwind(panic)))
    }

    fn on_each_thread(self, work: Work<'_>) {
        let (isa, token) = (Isa::current(), CancelToken::current().unwrap_or_default());
        let help: Work<'_> = &|job, may_go_on| {
            isa.limit_this_thread();
            token.run(|| work(job, may_go_on));
        };
        // SAFETY: the reference is used only under the job's lock. `ending` takes it out under that lock before `help` goes, even in a panic.
        let help = unsafe { std::mem::transmute::<Work<'_>, Work<'static>>(help) };
        let ending = Ending(Job { work: Arc::new(RwLock::new(Some(help))), run: Some(0) });
        self.cores.into_iter().zip(1..).for_each(|(core, run)| core(ending.0.with_run(Some(run))));
        work(&ending.0, &|| true);
    }
}

/// The pieces that each thread has left. Each begins with consecutive ones, so it meets the same rows in kernel after kernel.
struct Runs<P>(Vec<VecDeque<P>>);

impl<P> Runs<P> {
    fn new(mut all: VecDeque<P>, threads: usize) -> Self {
        Self((1..=threads).rev().map(|left| all.drain(..all.len().div_ceil(left)).collect()).collect())
    }

    /// An empty run, for a thread that joins late.
    fn add(&mut self) -> usize {
        self.0.push(VecDeque::new());
        self.0.len() - 1
    }

    /// A run that is empty first takes the later half of the longest.
    fn take(&mut self, run: usize) -> Option<P> {
        if self.0[run].is_empty() {
            let longest = self.0.iter_mut().max_by_key(|run| run.len())?;
            self.0[run] = longest.split_off(longest.len() / 2);
        }
        self.0[run].pop_front()
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
