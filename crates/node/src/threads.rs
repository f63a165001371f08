//! The threads that run an executor's long instructions.

use std::sync::Arc;
use std::time::{Duration, Instant};

use stepwise_worker::{Job, Spawner};

use super::host::ThreadTimes;
use super::lending::Helpers;

/// After each job, `worked` is told how long it took and how much of that it waited for a core, and then `wake` is called.
pub(super) fn spawner(
    helpers: Option<Arc<Helpers>>,
    worked: impl Fn(Duration, Duration) + Send + Sync + 'static,
    wake: impl Fn() + Send + Sync + 'static,
) -> Spawner {
    let hooks = Arc::new((helpers, worked, wake));
    Box::new(move |mut job: Job| {
        let shared = hooks.clone();
        let run = move || {
            if job.is_outranked {
                // A nice thread is not enough: a task that wakes never preempts one, and would wait out its slice.
                set_policy(libc::SCHED_IDLE);
            }
            let (began, (helpers, worked, wake)) = (Instant::now(), &*shared);
            let times = ThreadTimes::of_this_thread();
            let had_waited = times.waited_time().unwrap_or_default();
            match helpers {
                Some(helpers) if !job.is_outranked => helpers.beside_main_thread(|| job.run()),
                _ => job.run(),
            }
            worked(began.elapsed(), times.waited_time().unwrap_or_default().saturating_sub(had_waited));
            drop(job);
            wake();
        };
        // A job that is dropped without having run fails its step, and the executor looks for that before it sleeps.
        let _ = std::thread::Builder::new().name("long-kernel".into()).stack_size(8 << 20).spawn(run);
    })
}

/// Puts the calling thread in one of the scheduling classes that have no priorities.
#[allow(unsafe_code)]
pub(super) fn set_policy(policy: libc::c_int) {
    let parameter = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads its parameter, and changes this thread alone. If it fails, others are merely slower.
    unsafe { libc::sched_setscheduler(0, policy, &raw const parameter) };
}
