//! Judges a task by its beats, and by what the system says of a process that has missed them.

use stepwise_protocol::Slack;
use stepwise_protocol::control::Liveness;

/// A task sleeps for less than this many ticks between two beats.
const OVERDUE_TICKS: u32 = 5;
/// A task whose beat is overdue is silent once it has been seen halted at this many ticks running, which is about as long as a
/// machine may leave a ping unanswered.
const SILENT_TICKS: u32 = 5;
/// A running task counts as frozen after this many ticks without a beat. A large cluster's slack adds to that.
const FROZEN_TICKS: u32 = 30;
/// How long a task has for its first beat. It doubles for each that was killed before it: when thousands start at
/// once on one host, restarting the slow ones only makes all of them slower.
const STARTING_TICKS: u32 = 80;
/// The most ticks that a task is given for its first beat, however many before it were too slow, and even if it is blocked in the kernel.
const MOST_STARTING_TICKS: u32 = 8 * STARTING_TICKS;

/// What the system says that a process is doing. The busiest of its threads counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Activity {
    /// It is stopped, or asleep.
    Halted,
    /// It is waiting inside the kernel, as for a disk or a lock.
    Blocked,
    /// It is running, or waiting for a core.
    Runnable,
}

/// Watches one life of one task. It counts in its agent's ticks, so a pause of the whole machine counts for nothing.
#[derive(Debug)]
pub struct Watchdog {
    starting_ticks: u32,
    has_started: bool,
    /// The ticks since it last beat, or was seen to be runnable.
    quiet_ticks: u32,
    /// For how many ticks running it has been seen halted.
    halted_ticks: u32,
    is_overdue: bool,
    liveness: Liveness,
}

impl Default for Watchdog {
    fn default() -> Self {
        Self {
            starting_ticks: STARTING_TICKS,
            has_started: false,
            quiet_ticks: 0,
            halted_ticks: 0,
            is_overdue: false,
            liveness: Liveness::Alive,
        }
    }
}

impl Watchdog {
    /// How the task is.
    pub fn liveness(&self) -> Liveness {
        self.liveness
    }

    /// Whether it has missed a beat, though it was not waiting for a core. That is too little to give it up for, but a task that
    /// does so again and again gets no work done.
    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    /// Counts a tick, and says whether the task's liveness has changed. `look` is called only when a beat is overdue.
    pub fn tick(&mut self, has_beaten: bool, look: impl FnOnce() -> Activity, slack: Slack) -> bool {
        self.has_started |= has_beaten;
        self.quiet_ticks = if has_beaten { 0 } else { self.quiet_ticks.saturating_add(1) };
        let overdue_ticks =
            if self.has_started { OVERDUE_TICKS } else { self.starting_ticks + 1 - SILENT_TICKS };
        let is_overdue = self.quiet_ticks >= overdue_ticks;
        if is_overdue && self.liveness == Liveness::Frozen {
            return false;
        }
        let activity = is_overdue.then(look);
        if activity == Some(Activity::Runnable) {
            // It is only waiting for a core, as when thousands of tasks start or make their shards on one host.
            self.quiet_ticks = 0;
        }
        self.is_overdue = self.has_started && self.quiet_ticks >= OVERDUE_TICKS;
        self.halted_ticks = if activity == Some(Activity::Halted) { self.halted_ticks + 1 } else { 0 };
        let is_halted = self.halted_ticks >= SILENT_TICKS;
        let (is_silent, is_frozen) = if self.has_started {
            (is_halted, self.quiet_ticks >= slack.patience(FROZEN_TICKS))
        } else {
            // Processes that start together queue for the same locks in the kernel, and another life would join that queue.
            (self.quiet_ticks >= self.starting_ticks, is_halted || self.quiet_ticks >= MOST_STARTING_TICKS)
        };
        let liveness = match (is_silent, is_frozen) {
            (_, true) => Liveness::Frozen,
            (true, false) => Liveness::Silent,
            (false, false) => Liveness::Alive,
        };
        std::mem::replace(&mut self.liveness, liveness) != liveness
    }

    /// A watchdog for the task's next life.
    #[must_use]
    pub fn successor(&self) -> Self {
        let was_too_slow = !self.has_started && self.liveness == Liveness::Frozen;
        let starting_ticks =
            if was_too_slow { MOST_STARTING_TICKS.min(2 * self.starting_ticks) } else { STARTING_TICKS };
        Self { starting_ticks, ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks at which a task that beats no more changes, and what it becomes.
    fn changes(watchdog: &mut Watchdog, activity: impl Fn(u32) -> Activity) -> Vec<(u32, Liveness)> {
        let tick =
            |tick| watchdog.tick(false, || activity(tick), Slack::NONE).then(|| (tick, watchdog.liveness()));
        (1..1000).filter_map(tick).collect()
    }

    fn started() -> Watchdog {
        let mut watchdog = Watchdog::default();
        watchdog.tick(true, || unreachable!("its beat is not overdue"), Slack::NONE);
        watchdog
    }

    #[test]
    fn a_task_that_stops_briefly_is_overdue_unless_it_was_waiting_for_a_core() {
        for (activity, is_overdue) in
            [(Activity::Halted, true), (Activity::Blocked, true), (Activity::Runnable, false)]
        {
            let mut watchdog = started();
            (0..OVERDUE_TICKS).for_each(|_| assert!(!watchdog.tick(false, || activity, Slack::NONE)));
            assert_eq!(watchdog.is_overdue(), is_overdue);
            watchdog.tick(true, || activity, Slack::NONE);
            assert!(!watchdog.is_overdue());
        }
    }

    #[test]
    fn only_a_halted_task_is_silent_before_it_is_frozen() {
        let (silent, frozen) = ((9, Liveness::Silent), (30, Liveness::Frozen));
        assert_eq!(changes(&mut started(), |_| Activity::Halted), [silent, frozen]);
        assert_eq!(changes(&mut started(), |_| Activity::Blocked), [frozen]);
        assert_eq!(changes(&mut started(), |_| Activity::Runnable), []);
    }

    #[test]
    fn a_task_that_is_blocked_whenever_it_gets_a_core_is_not_frozen() {
        let starved = |tick| if tick % 5 == 1 { Activity::Runnable } else { Activity::Blocked };
        assert_eq!(changes(&mut started(), starved), []);
    }

    #[test]
    fn a_task_that_is_blocked_as_it_starts_is_only_silent_for_long() {
        let found = changes(&mut Watchdog::default(), |_| Activity::Blocked);
        assert_eq!(found, [(80, Liveness::Silent), (640, Liveness::Frozen)]);
    }

    #[test]
    fn each_life_that_never_starts_gives_the_next_twice_as_long() {
        let mut watchdog = Watchdog::default();
        for ticks in [80, 160, 320, 640, 640] {
            assert_eq!(changes(&mut watchdog, |_| Activity::Halted), [(ticks, Liveness::Frozen)]);
            watchdog = watchdog.successor();
        }
    }
}
