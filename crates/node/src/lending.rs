//! Lends the cores that a machine's tasks leave idle to the kernels of those that are still at work.
//!
//! A thread that helps is sent to the very core that is idle, since Linux would often queue it behind the one that woke it. It leaves as
//! soon as a task needs a core. Other programs' threads are not counted, so one that has had to wait for its core rests for a while.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use stepwise_fabric::local::{BusyCores, Seat};
use stepwise_tensor::idle_cores::{self, Core, Job};

/// A core is borrowed only for about this many multiply-adds, since it is slow to wake. Less made small models slower.
const LEAST_SHARE: usize = 32 << 20;
/// The most cores that one task borrows.
const MOST_BORROWED: usize = 3;
/// A thread that helps a kernel may wait for this long in all, without a sign that others want its core.
const ORDINARY_WAIT: Duration = Duration::from_micros(500);
/// It rests for this many times as long as it has waited beyond that.
const REST_PER_WAIT: u32 = 8;
/// It rests for no longer than this.
const LONGEST_REST: Duration = Duration::from_millis(200);

/// This heeds a container's quota, for which it reads files. Most tasks never ask.
static CORES: LazyLock<usize> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

/// One task's threads for borrowed cores. They are started when they are first needed.
pub(super) struct Helpers {
    busy: BusyCores,
    /// The task's index.
    position: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    started: usize,
    /// Those that have no job, each with the time at which it will have rested.
    free: Vec<(Helper, Instant)>,
}

struct Helper {
    thread: Pid,
    errands: Sender<Errand>,
}

struct Errand {
    job: Job,
    helper: Helper,
    seat: Seat,
    /// The cores that the thread may use once it runs.
    allowed: CpuSet,
    sent_at: Instant,
}

impl Helpers {
    /// Lets the kernels of the task's main thread borrow, which must be the caller.
    pub(super) fn new(busy: BusyCores, position: usize) -> Arc<Self> {
        let helpers = Arc::new(Self { busy, position, state: Mutex::default() });
        let own = helpers.clone();
        idle_cores::lend(
            LEAST_SHARE,
            Box::new(move |wanted| {
                own.note_wake();
                own.find(wanted)
            }),
        );
        helpers.note_wake();
        helpers
    }

    /// The main thread may be on another core.
    pub(super) fn note_wake(&self) {
        self.busy.note_main_thread(sched_getcpu());
    }

    /// Counts the calling thread as being at work while it does this, and lets its kernels borrow.
    pub(super) fn beside_main_thread(self: &Arc<Self>, work: impl FnOnce()) {
        let (own, seat) = (self.clone(), self.busy.take_seat(sched_getcpu()));
        idle_cores::lend(
            LEAST_SHARE,
            Box::new(move |wanted| {
                seat.iter().for_each(|seat| seat.note(sched_getcpu()));
                own.find(wanted)
            }),
        );
        work();
        idle_cores::lend(LEAST_SHARE, Box::new(|_| Vec::new()));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn threads_at_work(&self) -> usize {
        let mut threads = 0;
        self.busy.for_each(|_, _| threads += 1);
        threads
    }

    fn find(self: &Arc<Self>, wanted: usize) -> Vec<Core> {
        let (mut taken, mut threads, mut tasks, mut last_task) = (CpuSet::new(), 0, 0, None);
        self.busy.for_each(|core, task| {
            taken.set(core % CpuSet::MAX_CPU);
            threads += 1;
            tasks += usize::from(last_task.replace(task) != Some(task));
        });
        let count = fair_share(*CORES, threads, tasks).min(wanted);
        let Some(allowed) = (count > 0).then(|| sched_getaffinity(None).ok()).flatten() else {
            return Vec::new();
        };
        let is_idle = |&core: &usize| allowed.is_set(core) && !taken.is_set(core);
        let mut idle = Vec::from_iter((0..CpuSet::MAX_CPU).filter(is_idle));
        // Tasks that ask at once then seldom pick the same.
        let first = self.position % idle.len().max(1);
        idle.rotate_left(first);
        idle.into_iter().take(count).map_while(|core| self.reserve(core, allowed)).collect()
    }

    fn reserve(self: &Arc<Self>, core: usize, allowed: CpuSet) -> Option<Core> {
        let (seat, helper) = (self.busy.take_seat(core)?, self.free_helper()?);
        Some(Box::new(move |job| {
            let mut only = CpuSet::new();
            only.set(core);
            // If the system refuses, the thread merely wakes wherever the system likes.
            let _ = sched_setaffinity(Some(helper.thread), &only);
            let _ =
                helper.errands.clone().send(Errand { job, helper, seat, allowed, sent_at: Instant::now() });
        }))
    }

    fn free_helper(self: &Arc<Self>) -> Option<Helper> {
        let (mut state, now) = (self.state(), Instant::now());
        if let Some(at) = state.free.iter().rposition(|&(_, rested_at)| rested_at <= now) {
            return Some(state.free.remove(at).0);
        }
        if state.started < MOST_BORROWED {
            // It joins the free ones once it runs. One that the system refuses is not asked for again.
            state.started += 1;
            let (own, thread) = (self.clone(), std::thread::Builder::new().name("helper".into()));
            let _ = thread.spawn(move || own.serve(channel()));
        }
        None
    }

    fn serve(&self, (errands, inbox): (Sender<Errand>, Receiver<Errand>)) {
        super::threads::set_policy(libc::SCHED_BATCH);
        let processor_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        self.state().free.push((Helper { thread: gettid(), errands }, Instant::now()));
        for Errand { job, helper, seat, allowed, sent_at } in inbox {
            let taken_before = processor_time();
            let _ = sched_setaffinity(None, &allowed);
            job.run(&|| self.threads_at_work() <= *CORES);
            drop(seat);
            let waited = sent_at.elapsed().saturating_sub(processor_time().saturating_sub(taken_before));
            self.state().free.push((helper, Instant::now() + rest_after(waited)));
        }
    }
}

/// How many cores a task may borrow while so many `threads` of so many `tasks` are at work.
fn fair_share(cores: usize, threads: usize, tasks: usize) -> usize {
    cores.saturating_sub(tasks).div_ceil(tasks.max(1)).min(cores.saturating_sub(threads))
}

fn rest_after(waited: Duration) -> Duration {
    (waited.saturating_sub(ORDINARY_WAIT) * REST_PER_WAIT).min(LONGEST_REST)
}

#[cfg(test)]
mod tests {
    use stepwise_fabric::local::Segment;
    use stepwise_tensor::{Tensor, kernels};

    use super::*;

    #[test]
    fn only_idle_cores_are_shared_out() {
        let shares = [(32, 32), (40, 40), (31, 31), (32, 20), (20, 16), (8, 8), (30, 8)];
        assert_eq!(shares.map(|(threads, tasks)| fair_share(32, threads, tasks)), [0, 0, 1, 0, 1, 3, 2]);
    }

    #[test]
    fn a_helper_rests_only_if_it_was_kept_waiting() {
        let rests = [0, 500, 1500, 9_000_000].map(|micros| rest_after(Duration::from_micros(micros)));
        assert_eq!(rests, [Duration::ZERO, Duration::ZERO, Duration::from_millis(8), LONGEST_REST]);
    }

    #[test]
    fn a_helper_does_the_work_that_it_is_sent_and_then_gives_up_its_seat() {
        let values = Vec::from_iter((0..300 * 300).map(|at| (at % 101) as f32 / 7.0));
        let x = Tensor::from_slice(&[300, 300], &values).unwrap();
        let product = || kernels::matmul(&x, false, &x, false).unwrap();
        let (alone, helpers) = (product(), Helpers::new(BusyCores::new(Segment::create(2).unwrap(), 0), 0));
        idle_cores::lend(
            2 << 20,
            Box::new(move |_| {
                let (allowed, own) = (sched_getaffinity(None).unwrap(), helpers.clone());
                let core = eventually(|| helpers.reserve(sched_getcpu(), allowed));
                assert_eq!(helpers.threads_at_work(), 1);
                vec![Box::new(move |job| {
                    core(job);
                    eventually(|| (own.threads_at_work() == 0).then_some(()));
                })]
            }),
        );
        assert!((0..10).all(|_| product() == alone));
    }

    fn eventually<T>(outcome: impl Fn() -> Option<T>) -> T {
        let began = Instant::now();
        loop {
            if let Some(outcome) = outcome() {
                return outcome;
            }
            assert!(began.elapsed() < Duration::from_secs(120));
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
