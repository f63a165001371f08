//! Stopping a long computation from another thread.
//!
//! Kernels and the planner are pure functions with no handle to pass down. So the token belongs to the thread, and
//! [`check`] leaves the computation by unwinding, which frees whatever it held.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

thread_local! {
    static CURRENT: RefCell<Option<CancelToken>> = const { RefCell::new(None) };
}

/// Shared by a computation and whoever may stop it.
#[derive(Clone, Debug, Default)]
pub struct CancelToken(Arc<AtomicBool>);

impl CancelToken {
    /// The token that this thread's work runs under, for other threads that help with it.
    pub fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// Makes the computation stop at its next [`check`].
    pub fn cancel(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Whether [`Self::cancel`] has been called.
    pub fn is_cancelled(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Does `work` on this thread, and gives its result unless it was cancelled.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let outer = CURRENT.replace(Some(self.clone()));
        let outcome = catch_unwind(AssertUnwindSafe(work));
        CURRENT.set(outer);
        // The work may have caught the unwinding itself, and made an error of it that nobody should see.
        (!self.is_cancelled()).then(|| outcome.unwrap_or_else(|panic| resume_unwind(panic)))
    }
}

/// Unwinds to [`CancelToken::run`] if this thread's work has been cancelled. It takes a few nanoseconds.
#[inline(never)]
pub fn check() {
    if CURRENT.with_borrow(|token| token.as_ref().is_some_and(CancelToken::is_cancelled)) {
        resume_unwind(Box::new("cancelled"));
    }
}

/// Checks for one position in many thousands, and so costs an inner loop next to nothing.
#[inline(always)]
pub(crate) fn check_now_and_then(position: i64) {
    if position & 0xFFFF == 0xFFFF {
        check();
    }
}

/// How many elements a pass over a tensor covers between two checks. That is a few milliseconds' worth at most.
pub(crate) const STRETCH: usize = 1 << 20;

/// Visits a slice a stretch at a time, with where each starts, and checks between stretches.
#[inline(always)]
pub(crate) fn in_stretches<T>(values: &mut [T], mut visit: impl FnMut(usize, &mut [T])) {
    if values.len() <= STRETCH {
        return visit(0, values);
    }
    for (index, stretch) in values.chunks_mut(STRETCH).enumerate() {
        check();
        visit(index * STRETCH, stretch);
    }
}

/// `copy_from_slice`, with checks if it is long.
#[inline(always)]
pub(crate) fn copy<T: Copy>(to: &mut [T], from: &[T]) {
    if to.len() <= STRETCH {
        return to.copy_from_slice(from);
    }
    in_stretches(to, |start, stretch| stretch.copy_from_slice(&from[start..][..stretch.len()]));
}

/// Counts the elements that a loop over runs of any length has covered, and checks after each stretch.
#[derive(Default)]
pub(crate) struct Counter(usize);

impl Counter {
    #[inline(always)]
    pub fn add(&mut self, elements: usize) {
        self.0 += elements;
        if self.0 > STRETCH {
            self.0 = 0;
            check();
        }
    }
}
