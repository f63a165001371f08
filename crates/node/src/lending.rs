//! Lends the cores that a machine's tasks leave idle to the kernels of those that are still at work.
//!
//! A thread that helps is sent to the very core that is idle, since Linux would often queue it behind the one that woke it. It stays from
//! one kernel to the next, and leaves as soon as a task needs a core.
//! Other programs' threads are not counted, so one that has had to wait for its core rests for a while.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use stepwise_fabric::local::{BusyCores, Seat};
use stepwise_tensor::idle_cores::{self, Core, Job};

/// A thread that is already waiting on its core is given a part in a kernel for about this many multiply-adds.
const LEAST_SHARE: usize = 1 << 20;
/// A core is slow to wake, so a task wakes one only for each so many multiply-adds that it has had since it last slept.
const SHARE_FOR_WAKING: usize = 32 << 20;
/// The most cores that one task borrows.
const MOST_BORROWED: usize = 6;
/// A borrowed core waits this long for its task's next kernel.
const LONGEST_STAY: Duration = Duration::from_micros(500);
/// A thread that helps a kernel may wait for this long in all, without a sign that others want its core.
const ORDINARY_WAIT: Duration = Duration::from_micros(500);
/// It leaves once it has waited for this long.
const LONGEST_WAIT: Duration = Duration::from_millis(2);
/// It rests for this many times as long as it has waited beyond the ordinary.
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
    /// The nanoseconds that they have worked for, since that was last taken.
    worked: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    started: usize,
    /// Those that have no job, each with the time at which it will have rested.
    free: Vec<(Helper, Instant)>,
    /// Those that have a core, and where each takes its jobs from.
    staying: Vec<(Pid, Sender<Job>)>,
    /// The shares of [`LEAST_SHARE`] in the task's kernels since it last slept.
    shares: usize,
}

struct Helper {
    thread: Pid,
    errands: Sender<Errand>,
}

struct Errand {
    jobs: Receiver<Job>,
    helper: Helper,
    core: usize,
    seat: Seat,
    /// The cores that the thread may use once it runs.
    allowed: CpuSet,
    sent_at: Instant,
}

impl Helpers {
    /// Lets the kernels of the task's main thread borrow, which must be the caller.
    pub(super) fn new(busy: BusyCores, position: usize) -> Arc<Self> {
        let helpers = Arc::new(Self { busy, position, worked: AtomicU64::new(0), state: Mutex::default() });
        let own = helpers.clone();
        idle_cores::lend(
            LEAST_SHARE,
            Box::new(move |wanted| {
                own.busy.note_main_thread(sched_getcpu());
                own.find(wanted)
            }),
        );
        helpers.note_wake();
        helpers
    }

    /// The main thread has slept, and may be on another core.
    pub(super) fn note_wake(&self) {
        self.state().shares = 0;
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

    /// The time that they have worked for, since the last call.
    pub(super) fn take_worked(&self) -> Duration {
        Duration::from_nanos(self.worked.swap(0, Relaxed))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn find(self: &Arc<Self>, wanted: usize) -> Vec<Core> {
        let (mut taken, mut threads, mut tasks, mut last_task) = (CpuSet::new(), 0, 0, None);
        self.busy.for_each(|core, task| {
            taken.set(core % CpuSet::MAX_CPU);
            threads += 1;
            tasks += usize::from(last_task.replace(task) != Some(task));
        });
        let (wanted, earned, staying) = {
            let mut state = self.state();
            state.shares = state.shares.saturating_add(wanted + 1);
            let earned = (state.shares / (SHARE_FOR_WAKING / LEAST_SHARE)).saturating_sub(1);
            (wanted.min(fair_share(*CORES, tasks)).min(MOST_BORROWED), earned, state.staying.len())
        };
        let more = wanted.min(earned).saturating_sub(staying).min(CORES.saturating_sub(threads));
        if let Some(allowed) = (more > 0).then(|| sched_getaffinity(None).ok()).flatten() {
            let is_idle = |&core: &usize| allowed.is_set(core) && !taken.is_set(core);
            let mut idle = Vec::from_iter((0..CpuSet::MAX_CPU).filter(is_idle));
            // Tasks that ask at once then seldom pick the same.
            let first = self.position % idle.len().max(1);
            idle.rotate_left(first);
            idle.into_iter().take(more).try_for_each(|core| self.send_helper(core, allowed));
        }
        self.staying(wanted)
    }

    /// At most so many of the cores that the task has. The job of one that is just leaving never starts.
    fn staying(&self, most: usize) -> Vec<Core> {
        let core = |jobs: Sender<Job>| Box::new(move |job| drop(jobs.send(job))) as Core;
        self.state().staying.iter().take(most).map(|(_, jobs)| core(jobs.clone())).collect()
    }

    fn send_helper(self: &Arc<Self>, core: usize, allowed: CpuSet) -> Option<()> {
        let (seat, helper, (sender, jobs)) = (self.busy.take_seat(core)?, self.free_helper()?, channel());
        self.state().staying.push((helper.thread, sender));
        let mut only = CpuSet::new();
        only.set(core);
        // If the system refuses, the thread merely wakes wherever the system likes.
        let _ = sched_setaffinity(Some(helper.thread), &only);
        helper
            .errands
            .clone()
            .send(Errand { jobs, helper, core, seat, allowed, sent_at: Instant::now() })
            .ok()
    }

    /// Whether a helper on this core is in nobody's way.
    fn may_stay_on(&self, own: usize) -> bool {
        let (mut threads, mut here) = (0, 0);
        self.busy.for_each(|core, _| (threads, here) = (threads + 1, here + usize::from(core == own)));
        threads <= *CORES && here <= 1
    }

    /// Runs jobs until they stop coming, or the core is needed.
    fn stay(&self, jobs: &Receiver<Job>, may_stay: &dyn Fn() -> bool) {
        let mut worked_at = Instant::now();
        while may_stay() {
            match jobs.try_recv() {
                Ok(job) => {
                    let began = Instant::now();
                    job.run(may_stay);
                    worked_at = Instant::now();
                    self.worked.fetch_add((worked_at - began).as_nanos() as u64, Relaxed);
                }
                Err(_) if worked_at.elapsed() < LONGEST_STAY => std::thread::yield_now(),
                Err(_) => return,
            }
        }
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
        for Errand { jobs, helper, core, seat, allowed, sent_at } in inbox {
            let taken_before = processor_time();
            let waited = || sent_at.elapsed().saturating_sub(processor_time().saturating_sub(taken_before));
            let _ = sched_setaffinity(None, &allowed);
            self.stay(&jobs, &|| self.may_stay_on(core) && waited() < LONGEST_WAIT);
            let mut state = self.state();
            state.staying.retain(|&(thread, _)| thread != helper.thread);
            state.free.push((helper, Instant::now() + rest_after(waited())));
            drop(seat);
        }
    }
}

/// How many cores a task may borrow while so many `tasks` are at work.
fn fair_share(cores: usize, tasks: usize) -> usize {
    cores.saturating_sub(tasks).div_ceil(tasks.max(1))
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
        assert_eq!([32, 40, 31, 20, 16, 8, 1].map(|tasks| fair_share(32, tasks)), [0, 0, 1, 1, 1, 3, 31]);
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
        let threads_at_work = |helpers: &Helpers| {
            let mut threads = 0;
            helpers.busy.for_each(|_, _| threads += 1);
            threads
        };
        idle_cores::lend(
            2 << 20,
            Box::new(move |_| {
                let own = helpers.clone();
                vec![Box::new(move |job| {
                    let (helper, (sender, jobs), core) =
                        (eventually(|| own.free_helper()), channel(), sched_getcpu());
                    let (seat, allowed) =
                        (own.busy.take_seat(core).unwrap(), sched_getaffinity(None).unwrap());
                    assert!(sender.send(job).is_ok() && threads_at_work(&own) == 1);
                    let errands = helper.errands.clone();
                    assert!(
                        errands
                            .send(Errand { jobs, helper, core, seat, allowed, sent_at: Instant::now() })
                            .is_ok()
                    );
                    eventually(|| (threads_at_work(&own) == 0).then_some(()));
                })]
            }),
        );
        assert!((0..10).all(|_| product() == alone));
    }

    #[test]
    fn a_helper_that_gets_no_job_leaves_and_can_be_sent_again() {
        let helpers = Helpers::new(BusyCores::new(Segment::create(2).unwrap(), 0), 0);
        for _ in 0..3 * MOST_BORROWED {
            eventually(|| helpers.send_helper(sched_getcpu(), sched_getaffinity(None).unwrap()));
            eventually(|| helpers.staying(1).is_empty().then_some(()));
        }
    }

    #[test]
    fn a_helper_may_not_stay_on_a_core_that_another_thread_has_come_to() {
        let helpers = Helpers::new(BusyCores::new(Segment::create(2).unwrap(), 0), 0);
        let _own = helpers.busy.take_seat(3);
        assert!(helpers.may_stay_on(3));
        let _other = helpers.busy.take_seat(3);
        assert!(!helpers.may_stay_on(3));
    }

    #[test]
    fn no_core_is_woken_for_short_bursts_or_while_all_are_busy() {
        let segment = Segment::create(2 + *CORES).unwrap();
        let helpers = Helpers::new(BusyCores::new(segment.clone(), 0), 0);
        for _ in 0..10 {
            helpers.note_wake();
            helpers.find(SHARE_FOR_WAKING / LEAST_SHARE);
        }
        // Each task has several threads, so its fair share is not what refuses.
        let tasks = Vec::from_iter((1..=*CORES).map(|task| BusyCores::new(segment.clone(), task as u16)));
        let _seats = Vec::from_iter((0..*CORES).map(|thread| tasks[thread / 4].take_seat(0)));
        helpers.find(1 << 20);
        assert_eq!(helpers.state().started, 0);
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
