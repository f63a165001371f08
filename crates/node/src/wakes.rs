//! Measures how late this machine's host lets it run, whether or not it has work.
//!
//! A thread sleeps again and again, and notes how late it wakes. Its waits for a core are left out, since those come from the machine's
//! own work, and a machine would otherwise seem later for being used.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::host::ThreadTimes;
use super::luck;

/// The thread that times an agent's wakes sleeps for about this long.
const SLEEP: Duration = Duration::from_millis(20);
/// The system's timers may be this late on any machine.
const ORDINARY: Duration = Duration::from_micros(200);
/// A longer stall counts as so long, for all the time that it lasts. It holds up one step, and the next ones not at all.
const LONGEST: Duration = Duration::from_millis(10);
/// The delays are averaged over about this long.
const REMEMBERED_FOR: Duration = Duration::from_secs(8);

/// The mean delay, in nanoseconds.
pub(super) struct WakeWatch(Arc<AtomicU64>);

impl WakeWatch {
    pub fn start() -> io::Result<Self> {
        let nanos = Arc::new(AtomicU64::new(0));
        let shared = Arc::downgrade(&nanos);
        let watch = move || {
            let (times, mut mean) = (ThreadTimes::of_this_thread(), Mean::default());
            let mut waited = times.waited_time();
            while let Some(nanos) = shared.upgrade() {
                // The sleeps vary, so as not to keep in step with whatever stops the machine.
                let (sleep, began) = (SLEEP.mul_f64(0.5 + luck()), Instant::now());
                std::thread::sleep(sleep);
                let (late, before) = (began.elapsed().saturating_sub(sleep), waited);
                waited = times.waited_time();
                let excused = waited.zip(before).map_or(late, |(now, before)| now.saturating_sub(before));
                nanos.store(mean.add(sleep, late.saturating_sub(excused)).as_nanos() as u64, Relaxed);
            }
        };
        std::thread::Builder::new().name("wakes".into()).stack_size(64 << 10).spawn(watch)?;
        Ok(Self(nanos))
    }

    /// How long something that comes at a random moment has lately had to wait for the machine to run.
    pub fn delay(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }
}

/// A mean over time, which fades.
#[derive(Default)]
struct Mean {
    sum: f64,
    seconds: f64,
}

impl Mean {
    fn add(&mut self, slept: Duration, late: Duration) -> Duration {
        // One freeze, however long, says little of the next few seconds.
        let seconds = (slept + late.min(10 * LONGEST)).as_secs_f64();
        let kept = (-seconds / REMEMBERED_FOR.as_secs_f64()).exp();
        self.sum = kept * self.sum + seconds * late.saturating_sub(ORDINARY).min(LONGEST).as_secs_f64();
        self.seconds = kept * self.seconds + seconds;
        Duration::from_secs_f64(self.sum / self.seconds.max(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In microseconds, after so many wakes, each of which is so many late.
    fn delay(wakes: u64, late_us: impl Fn(u64) -> u64) -> u128 {
        let mut mean = Mean::default();
        (0..wakes)
            .map(|wake| mean.add(SLEEP, Duration::from_micros(late_us(wake))))
            .last()
            .unwrap()
            .as_micros()
    }

    #[test]
    fn stalls_count_while_they_keep_coming_and_one_freeze_counts_for_little() {
        assert_eq!(delay(1000, |_| 150), 0);
        assert!((500..700).contains(&delay(1000, |wake| if wake % 10 == 0 { 5200 } else { 0 })));
        assert!(delay(3000, |wake| if wake % 10 == 0 && wake < 1000 { 5200 } else { 0 }) < 10);
        assert!(delay(1000, |wake| if wake == 999 { 60_000_000 } else { 0 }) < 200);
    }
}
