//! Lets a search make its drafts side by side. They share nothing that changes, so no plan depends on this.

use std::panic::resume_unwind;
use std::thread;

use stepwise_tensor::cancel::{self, CancelToken};

/// As much as the master gives the planner's own thread.
const STACK_BYTES: usize = 16 << 20;

/// Maps each item, on at most `threads` threads including the caller's. Cancelling the caller stops them all.
pub(crate) fn map<T: Sync, U: Send>(items: &[T], threads: usize, work: impl Fn(&T) -> U + Sync) -> Vec<U> {
    let mut chunks = items.chunks(items.len().div_ceil(threads.max(1)).max(1));
    let (own, token) = (chunks.next().unwrap_or_default(), CancelToken::current().unwrap_or_default());
    let map_chunk = |chunk: &[T]| chunk.iter().map(&work).collect::<Vec<_>>();
    thread::scope(|scope| {
        let (token, map_chunk) = (&token, &map_chunk);
        let spawn = |chunk| {
            let builder = thread::Builder::new().name("planner".into()).stack_size(STACK_BYTES);
            (chunk, builder.spawn_scoped(scope, move || token.run(|| map_chunk(chunk))))
        };
        let others: Vec<_> = chunks.map(spawn).collect();
        let mut results = map_chunk(own);
        for (chunk, other) in others {
            let mapped = match other {
                Ok(other) => other.join().unwrap_or_else(|panic| resume_unwind(panic)),
                // The system has refused a thread.
                Err(_) => Some(map_chunk(chunk)),
            };
            cancel::check();
            results.extend(mapped.expect("it was not cancelled"));
        }
        results
    })
}
