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
        self.note_figures(slept, late, runnable);
    }

    fn note_figures(&mut self, slept: Duration, late: Duration, runnable: Option<Duration>) {
        let before = std::mem::replace(&mut self.runnable, runnable);
        let excused = runnable.zip(before).map_or(late, |(now, before)| now.saturating_sub(before));
        self.downtime.note_wake(slept, late.saturating_sub(excused));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATE: Duration = Duration::from_millis(20);

    #[test]
    fn a_thread_that_is_late_was_halted_unless_it_was_runnable() {
        for (runnable, is_halted) in [(Some(Duration::ZERO), true), (Some(LATE), false), (None, false)] {
            let mut watch = HaltWatch::default();
            (0..10).for_each(|wake| watch.note_figures(5 * LATE, LATE, runnable.map(|time| time * wake)));
            assert_eq!(watch.downtime.is_mostly_down(), is_halted, "{runnable:?}");
        }
    }

    /// A busy host can add to either time, so each is bounded on one side.
    #[test]
    fn the_system_counts_work_as_runnable_and_sleep_as_not() {
        let (mut watch, began) = (HaltWatch::default(), Instant::now());
        let mut runnable_after = |linger: &dyn Fn()| {
            linger();
            watch.note_wake(5 * LATE, began);
            watch.runnable.unwrap()
        };
        let before = runnable_after(&|| {});
        let slept = runnable_after(&|| std::thread::sleep(10 * LATE));
        assert!(slept - before <= began.elapsed() - 5 * LATE);
        let until = crate::host::processor_time() + 2 * LATE;
        assert!(runnable_after(&|| while crate::host::processor_time() < until {}) - slept >= LATE);
    }
}
