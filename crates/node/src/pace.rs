//! Spreads a task's saves over some seconds while steps are running.
//!
//! Every shard of a workspace begins its save at the same instant. At full speed they take all the cores, the disk or
//! the link that they can find, and commits stop until they are done. But the longer a save lasts, the more rows change
//! ahead of it and have to be kept twice, and the more a failure can lose.
//!
//! Between two steps, a shard's task is the chain. Then the towers want every core. So slices go just before the next
//! step is due to reach the shard, when most towers have finished and nothing waits for the task.

use std::time::{Duration, Instant};

use stepwise_worker::SaveBudget;

use super::backoff::Backoff;

/// How long saves are to take, unless even the least rate is quicker, or the store is slower, or steps suffer.
const SPREAD_SECONDS: f64 = 8.0;
/// A save is to take no more than this share of the time since the one before. Whoever saves often wants each soon.
const MOST_OF_PERIOD: f64 = 1.0 / 3.0;
/// The rate at which a machine's tasks save together, if spreading the save over [`SPREAD_SECONDS`] would be slower.
const LEAST_BYTES_A_SECOND: f64 = 12e6;
/// While steps run, a part is sent this many times as fast as it was copied. That leaves the store time to answer before the next is ready.
const WRITE_SPEEDUP: f64 = 4.0;
/// Each task starts late by a random share of one part, so that their parts do not reach the store together.
const STAGGER_BYTES: usize = 4 << 20;
/// However slowly it saves, a task starts no later than this.
const MOST_STAGGER_SECONDS: f64 = 2.0;
/// A save that has been held up makes up for no more than this.
const MOST_ARREARS: Duration = Duration::from_millis(100);
/// With no step for this long there is nothing to give way to. A stall in commits must not pass for that.
const QUIET: Duration = Duration::from_millis(300);
/// The idle gap begins this far through the usual time from one step's end to the next.
const IDLE_GAP: f64 = 0.7;
/// A slice that is due waits no longer than this for an idle gap. It must be well within the arrears.
const MOST_WAIT_FOR_IDLE_GAP: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct Pace {
    /// When the last step ended here, and the usual time between two.
    rhythm: Option<(Instant, Duration)>,
    stepped_at: Option<Instant>,
    schedule: Option<Schedule>,
    backoff: Backoff,
}

struct Schedule {
    unsaved_bytes: usize,
    /// A task saves its large shards in turn, so the later ones have the shares of those that are done.
    share: f64,
    bytes_a_second: f64,
    next_slice: Instant,
}

impl Pace {
    /// Follows the rhythm of steps, while there is a save to fit into it.
    pub(super) fn note_step_ended(&mut self, now: Instant) {
        let save_rate = self.schedule.as_ref().map(|schedule| self.backoff.limit(schedule.bytes_a_second));
        self.backoff.note_step_ended(now, save_rate);
        self.rhythm = self.schedule.is_some().then_some(now).map(|now| match self.rhythm {
            Some((then, Duration::ZERO)) => (now, now - then),
            Some((then, usual)) => (now, (usual * 7 + (now - then)) / 8),
            None => (now, Duration::ZERO),
        });
    }

    /// Whether there are steps to give way to, as far as [`Self::rest`] has been told.
    pub(super) fn are_steps_running(&self, now: Instant) -> bool {
        self.stepped_at.is_some_and(|then| now - then < QUIET)
    }

    /// The bytes a second at which to send a part, unless it may go at full speed.
    pub(super) fn write_rate(&self) -> Option<f64> {
        self.schedule.as_ref().map(|schedule| WRITE_SPEEDUP * self.backoff.limit(schedule.bytes_a_second))
    }

    /// How long the next slice of a chore must still wait. `unsaved_bytes` is what saves have yet to copy, or 0 if
    /// there is a chore that steps are waiting for.
    pub(super) fn rest(
        &mut self,
        now: Instant,
        (unsaved_bytes, budget): (usize, SaveBudget),
        has_steps: bool,
    ) -> Duration {
        if has_steps {
            self.stepped_at = Some(now);
        }
        if unsaved_bytes == 0 || !self.are_steps_running(now) {
            self.schedule = None;
            return Duration::ZERO;
        }
        // Shards that take turns have the rates of those that wait, so that the whole save is no longer for having many.
        let turns = 1.0 + f64::from(budget.other_turns);
        let share = (turns * f64::from(budget.share_of_machine)).min(1.0);
        let period = budget.period_seconds.map_or(f64::INFINITY, f64::from);
        let spread = (MOST_OF_PERIOD * period).clamp(MOST_ARREARS.as_secs_f64(), SPREAD_SECONDS);
        let rate = (turns * unsaved_bytes as f64 / spread).max(share * LEAST_BYTES_A_SECOND);
        let schedule = self.schedule.get_or_insert_with(|| Schedule::new(now, unsaved_bytes, rate));
        schedule.share = schedule.share.max(share);
        self.backoff.set_share(schedule.share);
        schedule.follow(now, unsaved_bytes, rate, &self.backoff);
        let (due, latest) = (schedule.next_slice, schedule.next_slice + MOST_WAIT_FOR_IDLE_GAP);
        let start = match self.rhythm.map(|(ended, usual)| ended + usual.mul_f64(IDLE_GAP)) {
            Some(idle_gap) if due <= idle_gap => idle_gap.min(latest),
            Some(_) => latest,
            None => due,
        };
        start.saturating_duration_since(now)
    }
}

impl Schedule {
    fn new(now: Instant, unsaved_bytes: usize, rate: f64) -> Self {
        let late = super::luck() * MOST_STAGGER_SECONDS.min(unsaved_bytes.min(STAGGER_BYTES) as f64 / rate);
        Self {
            unsaved_bytes,
            share: 0.0,
            bytes_a_second: 0.0,
            next_slice: now + Duration::from_secs_f64(late),
        }
    }

    /// Charges for what has been copied since the last call, and speeds up if another save has begun.
    fn follow(&mut self, now: Instant, unsaved_bytes: usize, rate: f64, backoff: &Backoff) {
        self.bytes_a_second = self.bytes_a_second.max(rate);
        let copied = std::mem::replace(&mut self.unsaved_bytes, unsaved_bytes).saturating_sub(unsaved_bytes);
        let earliest = now.checked_sub(MOST_ARREARS).unwrap_or(now);
        self.next_slice = self.next_slice.max(earliest)
            + Duration::from_secs_f64(copied as f64 / backoff.limit(self.bytes_a_second));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn budget(share_of_machine: f32) -> SaveBudget {
        SaveBudget { share_of_machine, ..SaveBudget::default() }
    }

    /// The seconds that a save takes if slices take none, and steps stop after `training` seconds.
    fn seconds(bytes: usize, training: f64) -> f64 {
        seconds_of_turn(bytes, training, 0)
    }

    fn seconds_of_turn(bytes: usize, training: f64, other_turns: u32) -> f64 {
        seconds_within(bytes, training, SaveBudget { other_turns, ..budget(1.0) })
    }

    fn seconds_within(mut bytes: usize, training: f64, budget: SaveBudget) -> f64 {
        let (mut pace, began, mut age) = (Pace::default(), Instant::now(), Duration::ZERO);
        while bytes > 0 {
            match pace.rest(began + age, (bytes, budget), age.as_secs_f64() < training) {
                Duration::ZERO => bytes = bytes.saturating_sub(256 << 10),
                rest => age += rest,
            }
        }
        age.as_secs_f64()
    }

    #[test]
    fn a_save_is_spread_out_only_if_it_is_large_and_only_while_steps_run() {
        assert!((7.9..8.4).contains(&seconds(100_000_000, 60.0)));
        assert!((7.9..8.1).contains(&seconds(15_000_000_000, 60.0)));
        assert!(seconds(100_000, 60.0) < 0.01);
        assert!(seconds(100_000_000, 1.0) < 1.4);
        assert_eq!(seconds(100_000_000, 0.0), 0.0);
    }

    #[test]
    fn a_save_ends_well_before_the_next_is_due() {
        let every = |seconds| {
            seconds_within(100_000_000, 60.0, SaveBudget { period_seconds: Some(seconds), ..budget(1.0) })
        };
        assert!((0.3..0.4).contains(&every(1.0)) && (7.9..8.4).contains(&every(30.0)));
    }

    #[test]
    fn shards_that_take_turns_are_together_no_slower_than_one() {
        assert!((7.9..8.4).contains(&(9.0 * seconds_of_turn(100_000_000, 60.0, 8))));
    }

    #[test]
    fn a_machine_saves_no_faster_for_having_more_tasks() {
        for tasks in [1, 8, 64] {
            let (mut pace, began, all) = (Pace::default(), Instant::now(), 62_000_000 / tasks);
            let (mut now, mut left) = (began, all);
            while now - began < Duration::from_secs(3) {
                match pace.rest(now, (left, budget(1.0 / tasks as f32)), true) {
                    Duration::ZERO => left = left.checked_sub(16 << 10).expect("it takes longer"),
                    rest => now += rest,
                }
            }
            let copied = (all - left) * tasks;
            assert!((11_000_000..39_000_000).contains(&copied), "{tasks}: {copied}");
        }
    }

    #[test]
    fn a_save_ends_within_30_s_however_steps_suffer() {
        for bytes in [32_000_000, 15_000_000_000] {
            let (mut pace, began) = (Pace::default(), Instant::now());
            let (mut now, mut left, mut step) =
                (began + Duration::from_secs(2), bytes, Duration::from_millis(10));
            (0..200).for_each(|count| pace.note_step_ended(began + count * step));
            let mut next_end = now;
            while left > 0 {
                let share = if left > bytes / 2 { 1.0 / 16.0 } else { 1.0 / 32.0 };
                match pace.rest(now, (left, budget(share)), true) {
                    Duration::ZERO => left = left.saturating_sub(256 << 10),
                    rest if now + rest < next_end => now += rest,
                    _ => {
                        (now, next_end, step) = (next_end, next_end + step, step.mul_f64(1.02));
                        pace.note_step_ended(now);
                    }
                }
            }
            assert!((12..=27).contains(&(now - began).as_secs()), "{bytes}: {:?}", now - began);
        }
    }

    /// The seconds that a save takes among steps that end evenly, and the share of its slices that fall in idle gaps.
    fn among_steps(mut bytes: usize, step: Duration) -> (f64, f64) {
        let (mut pace, began) = (Pace::default(), Instant::now());
        let (mut now, mut next_end, mut slices) = (began, began + step, Vec::new());
        while bytes > 0 {
            match pace.rest(now, (bytes, budget(1.0)), true) {
                Duration::ZERO => {
                    bytes = bytes.saturating_sub(256 << 10);
                    slices.push(next_end - now <= step.mul_f64(1.01 - IDLE_GAP));
                }
                rest if now + rest < next_end => now += rest,
                _ => {
                    (now, next_end) = (next_end, next_end + step);
                    pace.note_step_ended(now);
                }
            }
        }
        let in_idle_gaps = slices.iter().filter(|&&is_in_idle_gap| is_in_idle_gap).count();
        ((now - began).as_secs_f64(), in_idle_gaps as f64 / slices.len() as f64)
    }

    #[test]
    fn slices_wait_for_idle_gaps_and_the_save_is_no_longer_for_it() {
        for bytes in [100_000_000, 15_000_000_000] {
            for millis in [1, 16, 50, 250, 5000] {
                let (seconds, in_idle_gaps) = among_steps(bytes, Duration::from_millis(millis));
                assert!((7.9..8.5).contains(&seconds), "{bytes}, {millis}: {seconds}");
                assert!(millis > 16 || in_idle_gaps > 0.98, "{bytes}, {millis}: {in_idle_gaps}");
            }
        }
    }
}
