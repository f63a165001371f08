//! Lets a large kernel borrow the cores that its machine's other tasks leave idle.
//!
//! A step waits for its slowest replica, and a virtual core's speed varies twofold with what shares its real one. So once the others
//! have finished, more threads take pieces of that replica's kernels. Each element is still made whole by one thread, so no bit changes.

use std::cell::{OnceCell, RefCell};
use std::sync::{Mutex, OnceLock, PoisonError};

use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::Result;
use crate::kernels::Isa;

/// The most cores that one task borrows.
const MOST_BORROWED: usize = 3;
/// A thread is woken only for about this many multiply-adds, or as much other work.
const LEAST_SHARE: usize = 4 << 20;

thread_local! {
    static LENDER: RefCell<Option<Box<dyn Fn() -> usize>>> = const { RefCell::new(None) };
    /// It is `None` if the system has refused the threads.
    static POOL: OnceCell<Option<ThreadPool>> = const { OnceCell::new() };
}

/// Lets this thread's kernels borrow as many cores as `count` says at the time.
pub fn lend(count: impl Fn() -> usize + 'static) {
    LENDER.set(Some(Box::new(count)));
}

/// The cores that one kernel has beside its own.
#[derive(Clone, Copy)]
pub(crate) struct Borrowed(usize);

impl Borrowed {
    /// As many as are idle, and worth waking for so many multiply-adds.
    #[inline]
    pub fn for_effort(effort: usize) -> Self {
        Self(match (effort / LEAST_SHARE).saturating_sub(1).min(MOST_BORROWED) {
            0 => 0,
            wanted => LENDER.with_borrow(|count| count.as_ref().map_or(0, |count| count().min(wanted))),
        })
    }

    /// How many threads will do the work, with this one.
    pub fn threads(self) -> usize {
        1 + self.0
    }

    /// Calls `work` on each thread, with the pieces that it is first to ask for. Only this thread can be cancelled.
    pub fn share<I: Iterator + Send>(
        self,
        mut pieces: I,
        work: impl Fn(&mut dyn Iterator<Item = I::Item>) -> Result<()> + Sync,
    ) -> Result<()> {
        if self.0 == 0 {
            return work(&mut pieces);
        }
        let (pieces, error) = (Mutex::new(Some(pieces)), OnceLock::new());
        self.on_each_thread(&|| _ = work(&mut Claims(&pieces)).map_err(|it| error.set(it)));
        error.into_inner().map_or(Ok(()), Err)
    }

    fn on_each_thread(self, work: &(dyn Fn() + Sync)) {
        let builder =
            || ThreadPoolBuilder::new().num_threads(MOST_BORROWED).thread_name(|_| "kernels".into());
        let isa = Isa::current();
        POOL.with(|pool| match pool.get_or_init(|| builder().build().ok()) {
            None => work(),
            Some(pool) => pool.in_place_scope(|scope| {
                for _ in 0..self.0 {
                    scope.spawn(move |_| {
                        isa.limit_this_thread();
                        work();
                    });
                }
                work();
            }),
        });
    }
}

/// One thread's way to the pieces. When it ends, whether by an error or a cancel, the others get no more.
struct Claims<'a, I>(&'a Mutex<Option<I>>);

impl<I: Iterator> Iterator for Claims<'_, I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).as_mut()?.next()
    }
}

impl<I> Drop for Claims<'_, I> {
    fn drop(&mut self) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = None;
    }
}
