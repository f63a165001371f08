//! Tells a process that keeps being halted, as by swapping or by its host, from one that is busy or waiting for a core.

use std::time::{Duration, Instant};

use stepwise_trace::downtime::Downtime;

use super::host::ThreadTimes;

/// Watches the wakes of one thread, from that thread.
#[derive(Default)]
pub(super) struct HaltWatch {
    pub downtime: Downtime,
    times: Option<ThreadTimes>,
    /// The time for which the thread had been runnable at its last wake.
    runnable: Option<Duration>,
}

impl HaltWatch {
    /// The thread had meant to sleep for `slept`, until `due`. If the system does not tell what it did meanwhile, it was not halted.
    pub fn note_wake(&mut self, slept: Duration, due: Instant) {
        let times = self.times.get_or_insert_with(ThreadTimes::of_this_thread);
        let (late, runnable) = (due.elapsed(), times.runnable_time());
        let before = std::mem::replace(&mut self.runnable, runnable);
        let excused = runnable.zip(before).map_or(late, |(now, before)| now.saturating_sub(before));
        self.downtime.note_wake(slept, late.saturating_sub(excused));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a thread is taken to be halted, if it spends 20 ms in this way each time that it should have woken.
    fn is_halted(linger: impl Fn(Instant)) -> bool {
        let mut watch = HaltWatch::default();
        for _ in 0..10 {
            let due = Instant::now();
            linger(due + Duration::from_millis(20));
            watch.note_wake(Duration::from_millis(100), due);
        }
        watch.downtime.is_mostly_down()
    }

    #[test]
    fn a_thread_that_is_late_was_halted_unless_it_was_runnable() {
        assert!(is_halted(|_| std::thread::sleep(Duration::from_millis(20))));
        assert!(!is_halted(|until| while Instant::now() < until {}));
    }
}
