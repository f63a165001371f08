//! Holds back a task's bulk transfers while steps suffer from them: the pieces of a new copy, and the reads of a scrub.
//!
//! Unlike a save, neither has a time by which it should end. So they go at full speed until [`Backoff`] sets a limit.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use stepwise_protocol::coverage::Probe;

use super::backoff::Backoff;

/// The rate of transfers is measured over this long.
const MEASURED: Duration = Duration::from_secs(1);
/// A transfer is taken to use the link for this long after its turn has ended.
const LINGER: Duration = Duration::from_millis(300);

/// A queue of transfers, which leave in order.
pub(super) struct Throttle<T> {
    /// Each has its size in bytes. Whoever asked for one waits for it, which bounds this.
    waiting: VecDeque<(usize, T)>,
    backoff: Backoff,
    /// When each recent transfer began, and its size.
    recent: VecDeque<(Instant, usize)>,
    /// When the last transfer has had its share of time, and the next may begin.
    turn_ends: Instant,
}

impl<T> Throttle<T> {
    pub fn new(now: Instant) -> Self {
        let (waiting, backoff, recent) = Default::default();
        Self { waiting, backoff, recent, turn_ends: now }
    }

    pub fn push(&mut self, bytes: usize, transfer: T) {
        self.waiting.push_back((bytes, transfer));
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn note_step_ended(&mut self, now: Instant) {
        let is_in_use = !self.recent.is_empty() && now < self.turn_ends + LINGER;
        let bytes = self.recent.iter().map(|&(_, bytes)| bytes as f64);
        self.backoff.note_step_ended(now, is_in_use.then(|| bytes.sum::<f64>() / MEASURED.as_secs_f64()));
    }

    /// How long the first transfer must still wait, if there is one.
    pub fn delay(&self, now: Instant, are_steps_running: bool) -> Option<Duration> {
        let turn = if are_steps_running { self.turn_ends } else { now };
        self.waiting.front().map(|_| turn.saturating_duration_since(now))
    }

    /// Gives the first transfer, if its turn has come.
    pub fn admit(&mut self, now: Instant, are_steps_running: bool) -> Option<T> {
        if Probe::TransferGaveWay.hit_if(!self.delay(now, are_steps_running)?.is_zero()) {
            return None;
        }
        let (bytes, transfer) = self.waiting.pop_front()?;
        while self.recent.pop_front_if(|(began, _)| now - *began > MEASURED).is_some() {}
        self.recent.push_back((now, bytes));
        let seconds = self.backoff.ceiling().map_or(0.0, |rate| bytes as f64 / rate);
        self.turn_ends = now + Duration::from_secs_f64(seconds);
        Some(transfer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE_BYTES: usize = 2_000_000;
    const MILLISECOND: Duration = Duration::from_millis(1);

    /// The megabytes and the steps a second in the last minute of three. From the tenth second on, pieces go one at a
    /// time over a link of 200 MB/s. `step_millis` says how long a step takes while a piece is on the link, and while none is.
    fn copy_beside_steps(step_millis: impl Fn(bool) -> f64) -> (f64, f64) {
        let began = Instant::now();
        let (mut throttle, mut link_free_at) = (Throttle::new(began), 10_000);
        let (mut progress, mut pieces, mut steps) = (0.0, 0, 0);
        for millis in 0..180_000 {
            let (now, is_counted) = (began + MILLISECOND * millis, u32::from(millis >= 120_000));
            if millis == link_free_at {
                throttle.push(PIECE_BYTES, ());
            }
            if throttle.admit(now, true).is_some() {
                link_free_at = millis + 10;
                pieces += is_counted;
            }
            progress += 1.0 / if millis < 10_000 { 20.0 } else { step_millis(millis < link_free_at) };
            if progress >= 1.0 {
                progress -= 1.0;
                steps += is_counted;
                throttle.note_step_ended(now);
            }
        }
        (f64::from(pieces) * 2.0 / 60.0, f64::from(steps) / 60.0)
    }

    #[test]
    fn a_copy_goes_at_full_speed_unless_steps_suffer_from_it() {
        assert_eq!(copy_beside_steps(|_| 20.0).0, 200.0);
        let (megabytes, steps) = copy_beside_steps(|is_link_busy| if is_link_busy { 100.0 } else { 20.0 });
        assert!(megabytes > 24.0 && steps > 0.75 * 50.0, "{megabytes} MB/s, {steps} steps/s");
    }

    #[test]
    fn a_copy_is_not_held_back_for_long_by_steps_that_are_slow_without_it() {
        assert_eq!(copy_beside_steps(|_| 40.0).0, 200.0);
    }

    #[test]
    fn nothing_waits_while_no_steps_run() {
        let now = Instant::now();
        let mut throttle = Throttle { turn_ends: now + LINGER, ..Throttle::new(now) };
        throttle.push(PIECE_BYTES, ());
        assert_eq!((throttle.admit(now, true), throttle.admit(now, false)), (None, Some(())));
    }
}
