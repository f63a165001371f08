//! Stopping a long computation from another thread, and having it give way to others.
//!
//! Kernels and the planner are pure functions with no handle to pass down. So the token belongs to the thread, and
//! [`check`] leaves the computation by unwinding, which frees whatever it held.
//!
//! A loop over a user's data visits it through [`stretches`] if it is to be vectorized, and otherwise through [`Cancellable`] or a
//! [`Counter`]. `graph/tests/operations/cancels.rs` holds every operation to that.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Work that gives way looks at whether the cores are wanted after each stretch of this long.
const TURN: Duration = Duration::from_millis(4);
/// It then rests for this many times as long as it has been kept waiting for a core.
const REST_PER_WAIT: u32 = 16;
/// But it rests for no more than this many times as long as it has run.
const MOST_REST_PER_RUN: u32 = 5;
/// Nor does it rest for longer than this at a time, so that it soon notices a cancel.
const LONGEST_REST: Duration = Duration::from_millis(200);

thread_local! {
    /// When this thread's turn began, and the processor time that it had taken by then.
    static TURN_BEGAN: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
    static CURRENT: RefCell<Option<CancelToken>> = const { RefCell::new(None) };
}

/// Shared by a computation and whoever may stop it.
#[derive(Clone, Debug, Default)]
pub struct CancelToken(Arc<Flags>);

#[derive(Debug, Default)]
struct Flags {
    is_cancelled: AtomicBool,
    gives_way: AtomicBool,
    /// The first check from then on cancels the work.
    deadline: Option<Instant>,
}

impl CancelToken {
    /// A token that cancels its work at the first [`check`] after this long.
    pub fn expiring_in(time: Duration) -> Self {
        Self(Arc::new(Flags { deadline: Some(Instant::now() + time), ..Flags::default() }))
    }

    /// The token that this thread's work runs under, for other threads that help with it.
    pub fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// Makes the computation stop at its next [`check`].
    pub fn cancel(&self) {
        self.0.is_cancelled.store(true, Ordering::Relaxed);
    }

    /// Makes the computation rest at its checks, for as long as the machine's cores are wanted by others.
    ///
    /// The lowest scheduling class is not enough. A thread in it still takes its share of a physical core, of the caches and of the
    /// memory's bandwidth, whenever one logical processor is free.
    pub fn give_way(&self) {
        self.0.gives_way.store(true, Ordering::Relaxed);
    }

    /// Whether [`Self::give_way`] has been called.
    pub(crate) fn gives_way(&self) -> bool {
        self.0.gives_way.load(Ordering::Relaxed)
    }

    /// Whether [`Self::cancel`] has been called.
    pub fn is_cancelled(&self) -> bool {
        self.0.is_cancelled.load(Ordering::Relaxed)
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
    CURRENT.with_borrow(|token| {
        let Some(token) = token else { return };
        if token.0.deadline.is_some_and(|deadline| Instant::now() >= deadline) {
            token.cancel();
        }
        if token.gives_way() && !token.is_cancelled() {
            rest_if_cores_are_wanted();
        }
        if token.is_cancelled() {
            resume_unwind(Box::new("cancelled"));
        }
    });
}

/// A thread that has been kept waiting for a core knows that others want them. On a machine with cores to spare it never rests.
#[cold]
fn rest_if_cores_are_wanted() {
    let processor_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    if let Some((began, taken_before)) = TURN_BEGAN.get() {
        let elapsed = began.elapsed();
        if elapsed < TURN {
            return;
        }
        let ran = processor_time().saturating_sub(taken_before);
        std::thread::sleep(rest_after(ran, elapsed.saturating_sub(ran)));
    }
    TURN_BEGAN.set(Some((Instant::now(), processor_time())));
}

fn rest_after(ran: Duration, waited: Duration) -> Duration {
    (waited * REST_PER_WAIT).min(ran * MOST_REST_PER_RUN).min(LONGEST_REST)
}

/// How many elements a pass over a tensor covers between two checks. That is a few milliseconds' worth at most.
pub const STRETCH: usize = 1 << 20;
/// An item of a [`Cancellable`] iterator counts as this many elements, since its loop is not vectorized and may miss the cache.
const ELEMENTS_AN_ITEM: usize = 16;

/// Cuts `0..length` into stretches, and checks between them.
#[inline(always)]
pub fn stretches(length: usize) -> impl Iterator<Item = Range<usize>> {
    (0..length.div_ceil(STRETCH)).map(move |index| {
        if index > 0 {
            check();
        }
        index * STRETCH..length.min((index + 1) * STRETCH)
    })
}

/// Any iterator.
pub trait Cancellable: Iterator + Sized {
    /// Gives the same items, and checks after each stretch of them.
    #[inline(always)]
    fn cancellable(self) -> impl Iterator<Item = Self::Item> {
        let mut covered = Counter::default();
        self.inspect(move |_| covered.add_item())
    }
}

impl<I: Iterator> Cancellable for I {}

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
pub fn copy<T: Copy>(to: &mut [T], from: &[T]) {
    if to.len() <= STRETCH {
        return to.copy_from_slice(from);
    }
    in_stretches(to, |start, stretch| stretch.copy_from_slice(&from[start..][..stretch.len()]));
}

/// Counts the elements that a loop over runs of any length has covered, and checks after each stretch.
#[derive(Default)]
pub struct Counter(usize);

impl Counter {
    /// Counts one turn of a loop that is not vectorized, such as one comparison in a sort.
    #[inline(always)]
    pub fn add_item(&mut self) {
        self.add(ELEMENTS_AN_ITEM);
    }

    /// Counts a run of so many elements.
    #[inline(always)]
    pub fn add(&mut self, elements: usize) {
        self.0 += elements;
        if self.0 > STRETCH {
            self.0 = 0;
            check();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_gives_way_rests_only_if_it_was_kept_waiting_and_is_never_stopped() {
        let millis = Duration::from_millis;
        assert_eq!(rest_after(millis(4), Duration::ZERO), Duration::ZERO);
        assert_eq!(rest_after(millis(4), millis(1)), millis(16));
        assert_eq!(rest_after(millis(4), millis(1000)), millis(20));
        assert_eq!(rest_after(millis(1000), millis(1000)), LONGEST_REST);
    }
}
