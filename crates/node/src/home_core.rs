//! Keeps the main threads of a machine's processes on one core, while its [`Crowd`] says so.

use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};
use stepwise_worker::{Crowd, Usage};

/// A thread that a confined one starts is confined too, for about this long at most.
const FREE_THREADS_EVERY: Duration = Duration::from_millis(500);
/// A machine's use of its host is measured over at least this time.
const LEAST_MEASURED_TIME: Duration = Duration::from_millis(250);
/// It is also measured over at least this many launches, since those come in bursts.
const LEAST_MEASURED_STEPS: u32 = 16;
/// A machine that has had too few launches for this long keeps to no core.
const LONGEST_MEASURED_TIME: Duration = Duration::from_secs(3);

/// The core that one thread keeps to.
#[derive(Default)]
pub(super) struct HomeCore(Option<Confinement>);

struct Confinement {
    core: usize,
    /// The cores that the thread had before.
    allowed: CpuSet,
    freed_threads_at: Instant,
}

impl HomeCore {
    pub fn core(&self) -> Option<usize> {
        self.0.as_ref().map(|it| it.core)
    }

    /// The cores that the calling thread has when it is not confined.
    fn allowed(&self) -> Option<CpuSet> {
        self.0.as_ref().map(|it| it.allowed).or_else(|| sched_getaffinity(None).ok())
    }

    /// Confines the calling thread to a core, or frees it. If the system refuses, it merely runs wherever the system likes.
    #[inline]
    pub fn follow(&mut self, core: Option<usize>) {
        if core != self.core()
            || self.0.as_ref().is_some_and(|it| it.freed_threads_at.elapsed() >= FREE_THREADS_EVERY)
        {
            self.settle(core);
        }
    }

    #[cold]
    fn settle(&mut self, core: Option<usize>) {
        let Some(allowed) = self.allowed() else { return };
        self.0.iter().for_each(Confinement::free_other_threads);
        if core != self.core() {
            let _ = sched_setaffinity(None, &core.filter(|&core| allowed.is_set(core)).map_or(allowed, only));
        }
        self.0 = core.map(|core| Confinement { core, allowed, freed_threads_at: Instant::now() });
    }
}

impl Confinement {
    fn free_other_threads(&self) {
        let entries = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let threads = entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
        let (own, inherited) = (gettid(), Ok(only(self.core)));
        for thread in threads.filter(|&thread| thread != own && sched_getaffinity(Some(thread)) == inherited)
        {
            let _ = sched_setaffinity(Some(thread), &self.allowed);
        }
    }
}

fn only(core: usize) -> CpuSet {
    let mut set = CpuSet::new();
    set.set(core);
    set
}

/// A machine's totals at one time.
#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    launches: u32,
    agent: Duration,
    tasks: Duration,
}

/// An agent's choice of its machine's core.
#[derive(Default)]
pub(super) struct HomeChooser(Option<Reading>);

impl HomeChooser {
    /// The core to keep to from now on. `used` gives the processor time so far, of the agent and of its tasks.
    pub fn choose(
        &mut self,
        crowd: Option<Crowd>,
        home: &HomeCore,
        used: impl FnOnce() -> [Duration; 2],
    ) -> Option<usize> {
        let (at, earlier) = (Instant::now(), self.0.take());
        let crowd @ Crowd { launches, .. } = crowd?;
        let earlier = earlier.filter(|it| it.launches <= launches && at - it.at < LONGEST_MEASURED_TIME);
        if earlier.is_some_and(|it| {
            at - it.at < LEAST_MEASURED_TIME || launches - it.launches < LEAST_MEASURED_STEPS
        }) {
            self.0 = earlier;
            return home.core();
        }
        let [agent, tasks] = used();
        self.0 = Some(Reading { at, launches, agent, tasks });
        let (earlier, allowed) = (earlier?, home.allowed()?);
        let usage = Usage {
            elapsed: at - earlier.at,
            steps: launches - earlier.launches,
            agent: agent.checked_sub(earlier.agent)?,
            tasks: tasks.checked_sub(earlier.tasks)?,
        };
        let position = crowd.home_core(allowed.count(), usage)?;
        (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).nth(position as usize)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_thread_gets_its_cores_back_and_so_do_those_that_it_started_meanwhile() {
        let (mut home, allowed) = (HomeCore::default(), sched_getaffinity(None).unwrap());
        let core = (0..CpuSet::MAX_CPU).rfind(|&core| allowed.is_set(core)).unwrap();
        home.follow(Some(core));
        assert_eq!(sched_getaffinity(None), Ok(only(core)));
        let (ask, asked) = mpsc::channel();
        let started = std::thread::spawn(move || asked.recv().map(|()| sched_getaffinity(None)).unwrap());
        home.follow(None);
        ask.send(()).unwrap();
        assert_eq!([sched_getaffinity(None), started.join().unwrap()], [Ok(allowed); 2]);
    }
}
