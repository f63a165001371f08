//! Lets the passes over a large step run side by side. They share nothing that changes, so no plan depends on this.

use std::panic::resume_unwind;
use std::thread;

use stepwise_tensor::cancel::{self, CancelToken};

/// As much as the master gives the planner's own thread.
const STACK_BYTES: usize = 16 << 20;
/// Work on fewer operations and edges than this, over all replicas, stays on one thread.
const LEAST_SIZE_FOR_THREADS: u64 = 20_000;
/// One pass is divided among at most this many threads.
const MOST_THREADS_A_PASS: usize = 4;

/// How many threads one pass may use, including the caller's. Cancelling the caller stops them all.
#[derive(Clone, Copy)]
pub(crate) struct Threads(usize);

impl Threads {
    pub fn for_size(size: u64) -> Self {
        let cores = || thread::available_parallelism().map_or(1, usize::from);
        Self(if size >= LEAST_SIZE_FOR_THREADS { cores().min(MOST_THREADS_A_PASS) } else { 1 })
    }

    pub fn count(self) -> usize {
        self.0
    }

    pub fn join<A, B: Send>(self, one: impl FnOnce() -> A, other: impl Fn() -> B + Sync) -> (A, B) {
        if self.0 == 1 {
            return (one(), other());
        }
        let token = CancelToken::current().unwrap_or_default();
        thread::scope(|scope| {
            let builder = thread::Builder::new().name("planner".into()).stack_size(STACK_BYTES);
            let (spawned, first) = (builder.spawn_scoped(scope, || token.run(&other)), one());
            let second = match spawned {
                Ok(spawned) => spawned.join().unwrap_or_else(|panic| resume_unwind(panic)),
                // The system has refused a thread.
                Err(_) => Some(other()),
            };
            cancel::check();
            (first, second.expect("it was not cancelled"))
        })
    }

    pub fn map<T: Sync, U: Send>(self, items: &[T], work: &(impl Fn(&T) -> U + Sync)) -> Vec<U> {
        if items.len() < 2 {
            return items.iter().map(work).collect();
        }
        let ((left, right), half) = (items.split_at(items.len() / 2), Self(self.0.div_ceil(2)));
        let (mut results, rest) = self.join(|| half.map(left, work), || half.map(right, work));
        results.extend(rest);
        results
    }
}
