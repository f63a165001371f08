//! Holds back a task's bulk transfers while steps suffer from them: the pieces of a new copy, and the reads of a scrub.
//!
//! Unlike a save, neither has a time by which it should end. So they go at full speed, and rest whenever steps have lost more than
//! their share of time. A long rest shows how steps go without them, so steps that are slow for another reason soon hold nothing back.
//! The pieces from a machine that has been given notice do have such a time, and never come here.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use stepwise_protocol::coverage::Probe;

/// The share of their rate that steps may lose to new copies and scrubs.
const TOLERATED_LOSS: f64 = 0.2;
/// Those rest for at least this long at a time.
const LEAST_REST: Duration = Duration::from_millis(25);
/// Steps end in bursts, so quick ones may make up for slow ones during one transfer, by up to this much.
const MOST_CREDIT: Duration = Duration::from_millis(100);
/// A transfer is taken to use the link for this long after it has begun.
const LINGER: Duration = Duration::from_millis(200);
/// The usual time between steps is an average over about this many.
const USUAL_STEPS: f64 = 16.0;
/// A gap between two steps counts for no more than this beyond the usual, and as much again as is usual. The rest may be a pause in training.
const LONGEST_DELAY: Duration = Duration::from_millis(500);

/// A queue of transfers, which leave in order.
pub(super) struct Throttle<T> {
    /// Whoever asked for one waits for it, which bounds this.
    waiting: VecDeque<T>,
    in_use_until: Instant,
    last_step: Option<Instant>,
    /// The seconds that steps have lately taken beside no transfer, and how many those were. Both fade.
    usual: (f64, f64),
    /// The seconds that steps have lost, beyond their share.
    debt: f64,
    rest_ends: Instant,
}

impl<T> Throttle<T> {
    pub fn new(now: Instant) -> Self {
        let (waiting, last_step, usual, debt) = Default::default();
        Self { waiting, in_use_until: now, last_step, usual, debt, rest_ends: now }
    }

    pub fn push(&mut self, transfer: T) {
        self.waiting.push_back(transfer);
    }

    /// Gives all that waits, whatever that costs the steps.
    pub fn take_all(&mut self) -> VecDeque<T> {
        std::mem::take(&mut self.waiting)
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// The pause between two epochs is no transfer's doing, and no rest would shorten it.
    pub fn note_new_epoch(&mut self) {
        self.last_step = None;
    }

    pub fn note_step_ended(&mut self, now: Instant) {
        let Some(began) = self.last_step.replace(now) else { return };
        let (gap, (seconds, steps)) = ((now - began).as_secs_f64(), self.usual);
        let usual = seconds / steps.max(1.0);
        let gap = gap.min(2.0 * usual + LONGEST_DELAY.as_secs_f64());
        if self.in_use_until <= began {
            let kept = 1.0 - 1.0 / USUAL_STEPS;
            self.usual = (kept * seconds + gap, kept * steps + 1.0);
            self.debt = (self.debt - TOLERATED_LOSS * gap).max(0.0);
            return;
        }
        self.debt = (self.debt + (1.0 - TOLERATED_LOSS) * gap - usual).max(-MOST_CREDIT.as_secs_f64());
        let rest = Duration::from_secs_f64(self.debt.max(0.0) / TOLERATED_LOSS);
        if rest >= LEAST_REST {
            self.rest_ends = now + rest;
        }
    }

    /// How long the first transfer must still wait, if there is one.
    pub fn delay(&self, now: Instant, are_steps_running: bool) -> Option<Duration> {
        let turn = if are_steps_running { self.rest_ends } else { now };
        self.waiting.front().map(|_| turn.saturating_duration_since(now))
    }

    /// Gives the first transfer, if its turn has come.
    pub fn admit(&mut self, now: Instant, are_steps_running: bool) -> Option<T> {
        if Probe::TransferGaveWay.hit_if(!self.delay(now, are_steps_running)?.is_zero()) {
            return None;
        }
        self.in_use_until = now + LINGER;
        self.waiting.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// The megabytes and the steps a second in the last minute of three. From the tenth second on, pieces of 2 MB go one at a
    /// time over a link of 200 MB/s. `step_millis` says how long a step takes while a piece is on the link, and while none is.
    fn copy_beside_steps(step_millis: impl Fn(bool) -> f64) -> (f64, f64) {
        copy_during(120_000..180_000, step_millis)
    }

    /// The same for any milliseconds.
    fn copy_during(counted: std::ops::Range<u32>, step_millis: impl Fn(bool) -> f64) -> (f64, f64) {
        let began = Instant::now();
        let (mut throttle, mut link_free_at) = (Throttle::new(began), 10_000);
        let (mut progress, mut pieces, mut steps) = (0.0, 0, 0);
        for millis in 0..counted.end {
            let (now, is_counted) = (began + MILLISECOND * millis, u32::from(millis >= counted.start));
            if millis == link_free_at {
                throttle.push(());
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
        let seconds = counted.len() as f64 / 1e3;
        (f64::from(pieces) * 2.0 / seconds, f64::from(steps) / seconds)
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
    fn steps_keep_their_share_from_the_start_of_a_copy() {
        let (megabytes, steps) = copy_during(10_000..10_500, |is_busy| if is_busy { 30.0 } else { 20.0 });
        assert!(megabytes > 100.0 && steps > 0.75 * 50.0, "{megabytes} MB/s, {steps} steps/s");
    }

    #[test]
    fn the_pause_of_a_hand_over_is_not_held_against_the_next_copy() {
        for is_hand_over in [false, true] {
            let began = Instant::now();
            let (mut throttle, at) = (Throttle::new(began), |millis| began + MILLISECOND * millis);
            (0..100).for_each(|millis| throttle.note_step_ended(at(millis)));
            (0..2).for_each(|_| throttle.push(()));
            throttle.admit(at(100), true).unwrap();
            if is_hand_over {
                throttle.note_new_epoch();
            }
            throttle.note_step_ended(at(250));
            assert_eq!(throttle.admit(at(250), true).is_some(), is_hand_over);
        }
    }

    #[test]
    fn nothing_waits_while_no_steps_run() {
        let now = Instant::now();
        let mut throttle = Throttle { rest_ends: now + LINGER, ..Throttle::new(now) };
        throttle.push(());
        assert_eq!((throttle.admit(now, true), throttle.admit(now, false)), (None, Some(())));
    }
}
