//! How an agent and its tasks wake each other.
//!
//! Tasks sleep on one futex, each on its own bit, so one system call wakes any set of them. Those that are woken together may form a
//! *cohort*: they leave their results in their rings, and only the last to finish wakes the agent.
//!
//! These words are the only memory that several processes write. Each change is one atomic instruction, and none is a lock. The agent
//! waits for a cohort only for a bounded time, so a member that is killed or frozen holds nobody up for longer.

use std::io;
use std::num::NonZeroU32;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::task::{Wake, Waker};
use std::time::Duration;

use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use rustix::io::Errno;
use rustix::thread::futex;
use rustix::time::{ClockId, Timespec, clock_gettime};
use smallvec::SmallVec;

use super::Segment;
use super::busy_cores::Seats;

/// How many tasks sleep on one futex.
pub(super) const GROUP_TASKS: usize = u32::BITS as usize;

/// The state of up to 32 tasks, with a bit for each.
#[repr(C, align(64))]
pub(super) struct Group {
    /// The futex. A task whose bit is set will look at its ring again before it sleeps.
    awake: AtomicU32,
    /// The members of the cohort that have yet to finish.
    cohort: AtomicU32,
    /// The tasks that have written something since the agent last looked.
    news: AtomicU32,
    /// The number of the agent's present sleep, or zero if it is awake or has been woken.
    agent_sleep: AtomicU32,
    /// One more than the core that the machine keeps to, or else zero. Only the agent writes it.
    home_core: AtomicU32,
    pub(super) seats: Seats,
}

impl Group {
    pub(super) fn awake_tasks(&self) -> u32 {
        self.awake.load(SeqCst)
    }

    fn wake(&self, tasks: u32) {
        self.wake_futex(tasks & !self.awake.fetch_or(tasks, SeqCst));
    }

    fn wake_futex(&self, tasks: u32) {
        if let Some(tasks) = NonZeroU32::new(tasks) {
            futex::wake_bitset(&self.awake, futex::Flags::empty(), i32::MAX as u32, tasks)
                .expect("it is mapped");
        }
    }
}

pub(super) fn group_and_bit(task: u16) -> (usize, u32) {
    (usize::from(task) / GROUP_TASKS, 1 << (usize::from(task) % GROUP_TASKS))
}

/// The agent's side.
pub struct AgentSignals {
    segment: Arc<Segment>,
    event: OwnedFd,
    /// For each group, the tasks to be woken, and those of them that must not be in a cohort.
    due: Vec<(u32, u32)>,
    sleeps: u32,
}

impl AgentSignals {
    /// For all the tasks that the segment was made for.
    pub fn new(segment: Arc<Segment>) -> io::Result<Self> {
        let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self { due: vec![(0, 0); segment.groups().len()], segment, event, sleeps: 0 })
    }

    /// What tasks write to, to wake the agent. It is to be polled edge-triggered.
    pub fn event(&self) -> &OwnedFd {
        &self.event
    }

    /// Lets the agent's other threads wake it by that event.
    pub fn waker(&self) -> io::Result<Waker> {
        Ok(Arc::new(EventWaker(self.event.try_clone()?)).into())
    }

    /// Sleeps until the event has been written to, one of these sockets can be read, or the time is up. It may end early.
    pub fn sleep_on(&self, sockets: &[BorrowedFd], timeout: Duration) {
        let files = std::iter::once(self.event.as_fd()).chain(sockets.iter().copied());
        let mut watched: SmallVec<[_; 16]> =
            files.map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN)).collect();
        let _ = poll(&mut watched, Timespec::try_from(timeout).ok().as_ref());
        if !watched[0].revents().is_empty() {
            let _ = rustix::io::read(&self.event, &mut [0; 8]);
        }
    }

    /// Adds a task to the next [`Self::wake`].
    pub fn mark(&mut self, task: u16, may_join_cohort: bool) {
        let (group, bit) = group_and_bit(task);
        self.due[group].0 |= bit;
        self.due[group].1 |= if may_join_cohort { 0 } else { bit };
    }

    /// Wakes the marked tasks. Those that were asleep join the cohort if there are at least `least_cohort`. True if any did.
    pub fn wake(&mut self, least_cohort: u32) -> bool {
        let mut has_joined = false;
        for (group, due) in self.segment.groups().iter().zip(&mut self.due).filter(|(_, due)| due.0 != 0) {
            let (tasks, loners) = std::mem::take(due);
            let members = tasks & !loners & !group.awake.load(SeqCst);
            if members.count_ones() >= least_cohort {
                group.cohort.fetch_or(members, SeqCst);
                has_joined = true;
            }
            group.wake(tasks);
        }
        has_joined
    }

    /// Wakes a task whatever its bit says, since its last life may have set that as it died.
    pub fn wake_again(&self, task: u16) {
        let (group, bit) = group_and_bit(task);
        self.segment.groups()[group].awake.fetch_or(bit, SeqCst);
        self.segment.groups()[group].wake_futex(bit);
    }

    /// Names the core that the tasks are to keep to from their next wake-up, if any.
    pub fn set_home_core(&self, core: Option<usize>) {
        let word = core.map_or(0, |core| core as u32 + 1);
        self.segment.groups().iter().for_each(|group| group.home_core.store(word, SeqCst));
    }

    /// Whether any member of the cohort has yet to finish.
    pub fn has_cohort(&self) -> bool {
        self.segment.groups().iter().any(|group| group.cohort.load(SeqCst) != 0)
    }

    /// Has every task wake the agent for itself again.
    pub fn disband_cohort(&self) {
        self.segment.groups().iter().for_each(|group| group.cohort.store(0, SeqCst));
    }

    /// Has tasks write to the [event](Self::event) from now on. False if there is news already, so that the agent must not sleep.
    pub fn prepare_to_sleep(&mut self) -> bool {
        self.sleeps = self.sleeps.checked_add(1).unwrap_or(1);
        self.segment.groups().iter().all(|group| {
            group.agent_sleep.store(self.sleeps, SeqCst);
            group.news.load(SeqCst) == 0
        })
    }

    /// Notes that the agent is awake, and appends the tasks whose rings it should read.
    pub fn take_news(&self, tasks: &mut Vec<u16>) {
        for (index, group) in self.segment.groups().iter().enumerate() {
            group.agent_sleep.store(0, SeqCst);
            let mut news = group.news.swap(0, SeqCst);
            while news != 0 {
                tasks.push((index * GROUP_TASKS) as u16 + news.trailing_zeros() as u16);
                news &= news - 1;
            }
        }
    }
}

struct EventWaker(OwnedFd);

impl Wake for EventWaker {
    fn wake(self: Arc<Self>) {
        ring(&self.0);
    }
}

fn ring(event: &OwnedFd) {
    let _ = rustix::io::write(event, &1u64.to_ne_bytes());
}

/// One task's side. As a [`std::task::Waker`], it lets the task's other threads wake the main one.
pub struct TaskSignals {
    segment: Arc<Segment>,
    agent_event: OwnedFd,
    group: usize,
    bit: u32,
    is_woken_by_thread: AtomicBool,
}

impl TaskSignals {
    /// For the task with this index, which has been sent its agent's [event](AgentSignals::event).
    pub fn new(segment: Arc<Segment>, task: u16, agent_event: OwnedFd) -> Self {
        let (group, bit) = group_and_bit(task);
        Self { segment, agent_event, group, bit, is_woken_by_thread: false.into() }
    }

    fn group(&self) -> &Group {
        &self.segment.groups()[self.group]
    }

    /// Has the agent read this task's ring when it is next awake.
    pub fn post(&self) {
        self.group().news.fetch_or(self.bit, SeqCst);
    }

    /// See [`AgentSignals::set_home_core`].
    pub fn home_core(&self) -> Option<usize> {
        (self.group().home_core.load(SeqCst) as usize).checked_sub(1)
    }

    /// Whether it was woken with others, and has yet to finish.
    pub fn is_in_cohort(&self) -> bool {
        self.group().cohort.load(SeqCst) & self.bit != 0
    }

    /// Leaves the cohort. Unless others are still in it, the agent is woken for all that has been posted.
    pub fn finish(&self) {
        if self.group().cohort.fetch_and(!self.bit, SeqCst) & !self.bit == 0 {
            self.wake_agent();
        }
    }

    /// Wakes the agent for all that has been posted, whoever is still at work.
    pub fn wake_agent(&self) {
        let Group { agent_sleep, news, .. } = self.group();
        let sleep = agent_sleep.load(SeqCst);
        if sleep != 0 && news.load(SeqCst) != 0 {
            // Others are spared the call only once it has been made, since this task could be frozen in between.
            ring(&self.agent_event);
            let _ = agent_sleep.compare_exchange(sleep, 0, SeqCst, SeqCst);
        }
    }

    /// Finishes, and sleeps until it is woken or the time is up, unless `has_work`.
    pub fn sleep(&self, timeout: Option<Duration>, has_work: impl FnOnce() -> bool) {
        let (awake, bit) = (&self.group().awake, NonZeroU32::new(self.bit).expect("it is one bit"));
        // Whoever gives it work or puts it in a cohort after this also wakes it.
        awake.fetch_and(!self.bit, SeqCst);
        self.finish();
        let mut must_wait = !has_work() && !self.is_woken_by_thread.load(SeqCst);
        let deadline = timeout
            .and_then(|it| clock_gettime(ClockId::Monotonic).checked_add(Timespec::try_from(it).ok()?));
        while must_wait {
            let word = awake.load(SeqCst);
            must_wait = word & self.bit == 0
                && futex::wait_bitset(awake, futex::Flags::empty(), word, deadline.as_ref(), bit)
                    != Err(Errno::TIMEDOUT);
        }
        if !self.is_awake() {
            awake.fetch_or(self.bit, SeqCst);
        }
        self.is_woken_by_thread.swap(false, SeqCst);
    }

    /// Whether the main thread is awake, or should be.
    pub fn is_awake(&self) -> bool {
        self.group().awake.load(SeqCst) & self.bit != 0
    }
}

impl Wake for TaskSignals {
    fn wake(self: Arc<Self>) {
        self.is_woken_by_thread.store(true, SeqCst);
        self.group().wake(self.bit);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    /// An agent that has woken three tasks as a cohort, and has gone to sleep.
    fn cohort() -> (AgentSignals, [TaskSignals; 3]) {
        let mut agent = AgentSignals::new(Segment::create(4).unwrap()).unwrap();
        let tasks = [0, 1, 2].map(|index| task_of(&agent, index));
        (0..3).for_each(|task| agent.mark(task, true));
        assert!(agent.wake(3) && agent.prepare_to_sleep());
        (agent, tasks)
    }

    fn task_of(agent: &AgentSignals, index: u16) -> TaskSignals {
        let segment = agent.segment.for_region(usize::from(index) + 1);
        TaskSignals::new(segment, index, agent.event().try_clone().unwrap())
    }

    fn wake_ups(agent: &AgentSignals) -> u64 {
        let mut count = [0; 8];
        let _ = rustix::io::read(agent.event(), &mut count);
        u64::from_ne_bytes(count)
    }

    fn answer(task: &TaskSignals) {
        task.post();
        task.finish();
    }

    fn news(agent: &AgentSignals) -> Vec<u16> {
        let mut news = Vec::new();
        agent.take_news(&mut news);
        news
    }

    #[test]
    fn only_the_last_of_a_cohort_wakes_the_agent_though_it_has_nothing_to_say() {
        let (agent, tasks) = cohort();
        tasks[..2].iter().for_each(answer);
        assert_eq!(wake_ups(&agent), 0);
        tasks[2].sleep(Some(Duration::ZERO), || false);
        assert_eq!((wake_ups(&agent), news(&agent)), (1, vec![0, 1]));
    }

    #[test]
    fn a_member_that_never_finishes_holds_the_others_up_only_once() {
        let (mut agent, tasks) = cohort();
        // The first two have gone to sleep, and the third is frozen.
        tasks[0].group().awake.store(0b100, SeqCst);
        agent.disband_cohort();
        (0..3).for_each(|task| agent.mark(task, true));
        assert!(agent.wake(2) && agent.prepare_to_sleep());
        assert_eq!(tasks.each_ref().map(TaskSignals::is_in_cohort), [true, true, false]);
        tasks[..2].iter().for_each(answer);
        assert_eq!((wake_ups(&agent), news(&agent)), (1, vec![0, 1]));
    }

    #[test]
    fn an_agent_does_not_sleep_on_news() {
        let (mut agent, tasks) = cohort();
        tasks[1].post();
        assert!(!agent.prepare_to_sleep());
    }

    #[test]
    fn no_wake_up_is_lost_either_way() {
        const TASKS: u16 = 35;
        const ROUNDS: usize = 2000;
        let mut agent = AgentSignals::new(Segment::create(usize::from(TASKS) + 1).unwrap()).unwrap();
        let asked = Arc::new(AtomicUsize::new(0));
        for (task, asked) in (0..TASKS).map(|index| (task_of(&agent, index), asked.clone())) {
            std::thread::spawn(move || {
                for round in 1..=ROUNDS {
                    while asked.load(SeqCst) < round {
                        task.sleep(None, || asked.load(SeqCst) >= round);
                    }
                    answer(&task);
                }
                // The agent may have made it a member after it had answered.
                while asked.load(SeqCst) == ROUNDS {
                    task.sleep(Some(Duration::from_millis(10)), || false);
                }
            });
        }
        for round in 1..=ROUNDS {
            asked.store(round, SeqCst);
            (0..TASKS).for_each(|task| agent.mark(task, (usize::from(task) + round) % 7 != 0));
            agent.wake(3);
            let mut answers = 0;
            while answers < usize::from(TASKS) {
                if agent.prepare_to_sleep() {
                    let mut event = [rustix::event::PollFd::new(agent.event(), rustix::event::PollFlags::IN)];
                    let patience = Timespec { tv_sec: 60, tv_nsec: 0 };
                    assert_eq!(rustix::event::poll(&mut event, Some(&patience)), Ok(1));
                    wake_ups(&agent);
                }
                answers += news(&agent).len();
            }
        }
        asked.store(ROUNDS + 1, SeqCst);
    }

    #[test]
    fn another_thread_can_wake_a_task_before_it_sleeps() {
        let (_agent, [task, ..]) = cohort();
        let task = Arc::new(task);
        task.clone().wake();
        task.sleep(None, || false);
        assert!(task.is_awake());
    }
}
