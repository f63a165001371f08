//! The threads that run an executor's long instructions.

use std::sync::Arc;
use std::time::{Duration, Instant};

use stepwise_worker::{Job, Spawner};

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
                use_only_idle_cores();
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

/// A nice thread is not enough: a task that wakes never preempts one, and would wait out its slice.
#[allow(unsafe_code)]
fn use_only_idle_cores() {
    let parameter = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads its parameter, and changes this thread alone. If it fails, others are merely slower.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &raw const parameter) };
}
