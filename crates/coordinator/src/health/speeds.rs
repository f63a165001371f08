//! Each machine's speed, as a share of that of its like. It changes seldom and in large steps, since each change moves replicas.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::MachineId;

use super::penalty::Penalty;

/// A machine's speed changes once samples have kept differing from it by this factor.
const NOTABLE: f64 = 1.3;
/// They must be at least two, and cover this long. A core is a third slower whenever the one that it shares is busy.
const LASTING: Duration = Duration::from_secs(2);
/// A slow machine is back at full speed once they have kept this near to it.
const NEARLY_FULL: f64 = 0.87;
/// No machine counts as slower than this.
const LEAST: f64 = 0.05;
/// A machine that is slow again within this long may seem quick only while it has less to do. It then serves a penalty.
const RELAPSE_WITHIN: Duration = Duration::from_secs(10);
/// A slow machine that has no work cannot be timed, so it is tried at full speed after this long, and three samples' time more.
const TRIED_AGAIN_AFTER: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
pub struct Speeds(BTreeMap<MachineId, Record>);

#[derive(Debug, Default)]
struct Record {
    /// It is `None` at full speed.
    speed: Option<f64>,
    /// Whether the latest samples have been above it or below, and since when.
    streak: Option<(bool, Duration)>,
    expires_at: Duration,
    /// When it was last taken to be quicker than before.
    rose_at: Option<Duration>,
    held_until: Duration,
    penalty: Penalty,
}

impl Speeds {
    pub fn of(&self, machine: MachineId) -> f64 {
        self.0.get(&machine).and_then(|record| record.speed).unwrap_or(1.0)
    }

    /// Takes in a sample, which was taken over the time `span`.
    pub fn note(&mut self, machine: MachineId, sample: f64, span: Duration, now: Duration) {
        let (speed, sample) = (self.of(machine), sample.clamp(LEAST, 1.0));
        let record = self.0.entry(machine).or_default();
        record.expires_at = now + TRIED_AGAIN_AFTER + 3 * span;
        let is_above = speed < 1.0 && sample > NEARLY_FULL.min(speed * NOTABLE);
        if !is_above && sample * NOTABLE >= speed {
            record.streak = None;
            return;
        }
        let Some((_, since)) = record.streak.filter(|&(was_above, _)| was_above == is_above) else {
            record.streak = Some((is_above, now.saturating_sub(span)));
            return;
        };
        if now - since < LASTING || is_above && now < record.held_until {
            return;
        }
        let rose_at = std::mem::replace(&mut record.rose_at, is_above.then_some(now));
        if !is_above && rose_at.is_some_and(|at| now - at < RELAPSE_WITHIN + 8 * span) {
            record.held_until = record.penalty.impose(now);
        }
        (record.speed, record.streak) = (Some(sample).filter(|&it| it < NEARLY_FULL), None);
    }

    pub fn forget_old(&mut self, now: Duration) {
        for record in self.0.values_mut().filter(|it| now >= it.expires_at.max(it.held_until)) {
            record.streak = None;
            if record.speed.take().is_some() {
                record.rose_at = Some(now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which the speed changes, and to what. Each has a sample or none, by the second and the speed then.
    fn changes(seconds: u64, sample: impl Fn(u64, f64) -> Option<f64>) -> Vec<(u64, f64)> {
        let (mut speeds, machine) = (Speeds::default(), MachineId(0));
        let change = |second| {
            let (before, now) = (speeds.of(machine), Duration::from_secs(second));
            speeds.forget_old(now);
            if let Some(sample) = sample(second, speeds.of(machine)) {
                speeds.note(machine, sample, Duration::from_secs(1), now);
            }
            Some((second, speeds.of(machine))).filter(|&(_, speed)| speed != before)
        };
        (0..seconds).filter_map(change).collect()
    }

    #[test]
    fn a_speed_follows_two_samples_running_and_no_noise() {
        let halved = |second, _| Some(if (10..50).contains(&second) { 0.5 } else { 0.95 });
        assert_eq!(changes(100, halved), [(11, 0.5), (51, 1.0)]);
        assert_eq!(changes(100, |second, _| Some([1.0, 0.3, 0.8, 0.78][second as usize % 4])), []);
    }

    #[test]
    fn a_machine_that_is_slow_only_with_a_full_share_is_given_it_ever_more_rarely() {
        for with_less in [Some(1.0), None] {
            let changes = changes(1000, |_, speed| if speed < 1.0 { with_less } else { Some(0.5) });
            assert!((6..=16).contains(&changes.len()), "{changes:?}");
        }
    }
}
