//! Has the tasks of a machine wake on different cores.
//!
//! An agent wakes many tasks at once. Linux, above all in a virtual machine, often queues several of them on one core while
//! others are idle, and the step then waits for the last in that queue. So a task whose bursts of work are long confines
//! itself to a core of its own while it sleeps. It is free again as soon as it runs, so nothing can trap it there.

use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// A shorter burst does not keep another task waiting for long enough to be worth two system calls.
const LEAST_BURST: Duration = Duration::from_micros(200);
/// On a machine with fewer cores, the core that a task would wait for is often the one that its agent is using.
const MANY_CORES: usize = 16;
/// There, a task wakes on a core of its own only if its bursts are this long.
const LEAST_BURST_ON_FEW_CORES: Duration = Duration::from_millis(1);
/// The usual burst is a moving average over about this many.
const AVERAGED_BURSTS: u32 = 16;

/// The core on which one task wakes.
pub(super) struct WakeCore {
    /// Its position among the cores that the task may use.
    position: usize,
    /// Those cores, while the task is confined.
    allowed: Option<CpuSet>,
    usual_burst: Duration,
    least_burst: Duration,
    woken_at: Instant,
}

impl WakeCore {
    /// For the task with this index among so many. It is `None` unless they are at least half as many as the cores, since
    /// an agent with fewer probably shares its host, and cannot know which cores the others use.
    pub(super) fn of(index: usize, tasks: usize) -> Option<Self> {
        let cores = sched_getaffinity(None).ok()?.count() as usize;
        let (position, usual_burst) = (index, Duration::ZERO);
        let least_burst = if cores >= MANY_CORES { LEAST_BURST } else { LEAST_BURST_ON_FEW_CORES };
        (2 * tasks >= cores).then(|| Self {
            position,
            allowed: None,
            usual_burst,
            least_burst,
            woken_at: Instant::now(),
        })
    }

    /// The task is about to sleep. If the system refuses, it merely wakes wherever the system likes.
    pub(super) fn confine(&mut self) {
        self.usual_burst =
            (self.usual_burst * (AVERAGED_BURSTS - 1) + self.woken_at.elapsed()) / AVERAGED_BURSTS;
        // The cores are asked for each time, because an operator may have changed them.
        if self.usual_burst >= self.least_burst
            && let Ok(allowed) = sched_getaffinity(None)
            && let mut cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core))
            && let Some(core) = cores.nth(self.position % allowed.count() as usize)
        {
            let mut only = CpuSet::new();
            only.set(core);
            self.allowed = sched_setaffinity(None, &only).ok().map(|()| allowed);
        }
    }

    /// The task has woken.
    pub(super) fn release(&mut self) {
        if let Some(allowed) = self.allowed.take() {
            let _ = sched_setaffinity(None, &allowed);
        }
        self.woken_at = Instant::now();
    }
}
