//! The threads that run an executor's long instructions.

use std::sync::Arc;
use std::time::{Duration, Instant};

use stepwise_worker::{Job, Spawner};

/// How much nicer a thread is if its step is outranked. It gets about a tenth of a core that others want.
const OUTRANKED_NICENESS: i32 = 10;

/// After each job, `worked` is told how long it took, and then `wake` is called.
pub(super) fn spawner(
    worked: impl Fn(Duration) + Send + Sync + 'static,
    wake: impl Fn() + Send + Sync + 'static,
) -> Spawner {
    let hooks = Arc::new((worked, wake));
    Box::new(move |mut job: Job| {
        let shared = hooks.clone();
        let run = move || {
            if job.is_outranked {
                // On Linux this is the thread's alone. If the system refuses, neighbours are merely a little slower.
                let _ = rustix::process::nice(OUTRANKED_NICENESS);
            }
            let (began, (worked, wake)) = (Instant::now(), &*shared);
            job.run();
            worked(began.elapsed());
            drop(job);
            wake();
        };
        // A job that is dropped without having run fails its step, and the executor looks for that before it sleeps.
        let _ = std::thread::Builder::new().name("long-kernel".into()).stack_size(8 << 20).spawn(run);
    })
}
