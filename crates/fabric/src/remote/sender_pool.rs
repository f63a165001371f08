//! A few threads that share the sending when many of an agent's links have much to send at once.
//!
//! No replica can start until the last shard's machine has reached it, so while an agent seals and writes its frames
//! one after another, the whole cluster waits.

use std::sync::{Mutex, OnceLock, PoisonError};

use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// Less than this is sent by the time that the other threads would have woken.
pub(super) const WORTHWHILE_BYTES: usize = 600 << 10;
const MOST_THREADS: usize = 3;

/// Started on first use, so most agents never have one.
fn pool() -> Option<&'static ThreadPool> {
    static POOL: OnceLock<Option<ThreadPool>> = OnceLock::new();
    let start = || {
        let threads = (std::thread::available_parallelism().ok()?.get() / 2).min(MOST_THREADS);
        let builder = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "links".into());
        (threads > 0).then(|| builder.build().ok()).flatten()
    };
    POOL.get_or_init(start).as_ref()
}

/// Does `work` on every item, starting them in order. The caller takes its share.
pub(super) fn share<T: Send>(items: &mut [T], work: impl Fn(&mut T) + Sync) {
    let (count, queue) = (items.len(), Mutex::new(items.iter_mut()));
    let next = || queue.lock().unwrap_or_else(PoisonError::into_inner).next();
    let drain = || std::iter::from_fn(next).for_each(&work);
    let Some(pool) = (count > 1).then(pool).flatten() else { return drain() };
    pool.in_place_scope(|scope| {
        (0..pool.current_num_threads().min(count - 1)).for_each(|_| scope.spawn(|_| drain()));
        drain();
    });
}
