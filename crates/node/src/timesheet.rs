//! Counts a task's steps and the time that they took it, from which the leader finds its machine's speed.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use stepwise_fabric::local::Heartbeat;
use stepwise_protocol::control::Worked;

use super::host::{ThreadTimes, processor_time};

/// A task publishes its count of steps, and their time, at the end of one and at most this often.
const PUBLISHED_EVERY: Duration = Duration::from_millis(100);

/// It belongs to the task's main thread.
pub(super) struct Timesheet {
    times: ThreadTimes,
    steps: u64,
    /// The main thread's time on steps since the last publication.
    worked: Duration,
    /// When that was, and for how long the thread had run and had waited for a core by then.
    published: (Instant, [Duration; 2]),
}

impl Timesheet {
    pub fn new() -> Self {
        let times = ThreadTimes::of_this_thread();
        let published = (Instant::now(), [processor_time(), times.waited_time().unwrap_or_default()]);
        Self { times, steps: 0, worked: Duration::ZERO, published }
    }

    pub fn note_work(&mut self, time: Duration) {
        self.worked += time;
    }

    /// `borrowed` gives the time that other cores have worked for it since the last call.
    pub fn note_step(&mut self, heartbeat: &Heartbeat, borrowed: impl FnOnce() -> Duration, now: Instant) {
        self.steps += 1;
        let (then, [had_run, had_waited]) = self.published;
        if now - then < PUBLISHED_EVERY {
            return;
        }
        let (worked, ran) = (std::mem::take(&mut self.worked), processor_time());
        let waited = self.times.waited_time();
        // Some of the waits came before the work, so its processor time may say more.
        let unqueued =
            waited.map_or(Duration::ZERO, |it| worked.saturating_sub(it.saturating_sub(had_waited)));
        let borrowed = borrowed();
        note_time(heartbeat, worked + borrowed, unqueued.max(worked.min(ran - had_run)) + borrowed);
        for (published, running) in heartbeat.stepped_nanoseconds.iter().zip(&heartbeat.stepping_nanoseconds)
        {
            published.store(running.load(Relaxed), Relaxed);
        }
        heartbeat.steps.store(self.steps, Relaxed);
        self.published = (now, [ran, waited.unwrap_or_default()]);
    }
}

/// Adds time that any of the task's threads has spent on steps: in all, and apart from its waits for a core.
pub(super) fn note_time(heartbeat: &Heartbeat, all: Duration, unqueued: Duration) {
    for (sum, time) in heartbeat.stepping_nanoseconds.iter().zip([all, unqueued]) {
        sum.fetch_add(time.as_nanos() as u64, Relaxed);
    }
}

/// What a task has last published.
pub(super) fn read(heartbeat: &Heartbeat) -> Worked {
    let nanos = heartbeat.stepped_nanoseconds.each_ref().map(|it| it.load(Relaxed));
    Worked { steps: heartbeat.steps.load(Relaxed), nanos }
}
