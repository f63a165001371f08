//! Each machine's speed, as a share of that of its like. It is the median of its latest samples.
//!
//! Each change may move replicas, so plans hear of one only when some machine's *level* has changed, which it does seldom and in large
//! steps. They then hear every machine's speed, since it matters as much who takes a slow one's replicas.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stepwise_planner::Measure;
use stepwise_program::MachineId;

use super::penalty::Penalty;

/// The median is of at least so many samples, so it takes two to move it.
const LEAST_SAMPLES: usize = 3;
/// They cover this long. A core is a third slower whenever the one that it shares is busy.
const COVERED: Duration = Duration::from_secs(3);
/// A machine that is this near to full speed has it.
const NEARLY_FULL: f64 = 0.87;
/// No machine counts as slower than this.
const LEAST: f64 = 0.05;
/// A machine that is slow again within this long may seem quick only while it has less to do. It then serves a penalty.
const RELAPSE_WITHIN: Duration = Duration::from_secs(10);
/// A slow machine that has no work cannot be timed, so it is tried at full speed after this long, and some samples' time more.
const TRIED_AGAIN_AFTER: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
pub struct Speeds {
    records: BTreeMap<MachineId, Record>,
    /// Whether a level has changed since the last tick.
    has_news: bool,
}

#[derive(Debug, Default)]
struct Record {
    /// The latest last, each with the time that it covers.
    samples: VecDeque<(f64, Duration)>,
    /// Both are `None` at full speed.
    level: Option<f64>,
    for_plans: Option<f64>,
    expires_at: Duration,
    /// When it was last taken to be quicker than before.
    rose_at: Option<Duration>,
    held_until: Duration,
    penalty: Penalty,
}

impl Record {
    fn covered(&self) -> Duration {
        self.samples.iter().map(|&(_, span)| span).sum()
    }

    /// It is `None` at full speed. Samples that are lacking count as that.
    fn median(&self) -> Option<f64> {
        let wanted = (self.samples.len() as f64 * COVERED.div_duration_f64(self.covered()).max(1.0)) as usize;
        let mut speeds = Vec::from_iter(self.samples.iter().map(|&(speed, _)| speed));
        speeds.sort_by(f64::total_cmp);
        speeds.get(wanted.max(LEAST_SAMPLES) / 2).copied().filter(|&speed| speed < NEARLY_FULL)
    }
}

impl Speeds {
    pub fn level(&self, machine: MachineId) -> f64 {
        self.records.get(&machine).and_then(|record| record.level).unwrap_or(1.0)
    }

    pub fn for_plans(&self, machine: MachineId) -> f64 {
        self.records.get(&machine).and_then(|record| record.for_plans).unwrap_or(1.0)
    }

    /// Takes in a sample, which was taken over the time `span`.
    pub fn note(&mut self, machine: MachineId, sample: f64, span: Duration, now: Duration) {
        let (level, record) = (self.level(machine), self.records.entry(machine).or_default());
        record.expires_at = now + TRIED_AGAIN_AFTER + 3 * span;
        record.samples.push_back((sample.clamp(LEAST, 1.0), span));
        while record.samples.len() > LEAST_SAMPLES && record.covered() - record.samples[0].1 >= COVERED {
            record.samples.pop_front();
        }
        let median = record.median();
        let has_risen = median.map_or(level < 1.0, |median| Measure::is_slower(level, median));
        let has_fallen = median.is_some_and(|median| Measure::is_slower(median, level));
        if has_fallen || has_risen && now >= record.held_until {
            let rose_at = std::mem::replace(&mut record.rose_at, has_risen.then_some(now));
            if has_fallen && rose_at.is_some_and(|at| now - at < RELAPSE_WITHIN + 8 * span) {
                record.held_until = record.penalty.impose(now);
            }
            (record.level, self.has_news) = (median, true);
        }
    }

    /// Forgets what is old, and tells plans what is new.
    pub fn tick(&mut self, now: Duration) {
        for record in self.records.values_mut().filter(|it| now >= it.expires_at.max(it.held_until)) {
            record.samples.clear();
            if record.level.take().is_some() {
                (record.rose_at, self.has_news) = (Some(now), true);
            }
        }
        if std::mem::take(&mut self.has_news) {
            let is_calm = self.records.values().all(|record| record.level.is_none());
            for record in self.records.values_mut() {
                let held = record.level.filter(|_| now < record.held_until);
                record.for_plans = held.or(record.median()).filter(|_| !is_calm);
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
            let (before, now) = (speeds.for_plans(machine), Duration::from_secs(second));
            speeds.tick(now);
            if let Some(sample) = sample(second, speeds.for_plans(machine)) {
                speeds.note(machine, sample, Duration::from_secs(1), now);
            }
            speeds.tick(now);
            Some((second, speeds.for_plans(machine))).filter(|&(_, speed)| speed != before)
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

    #[test]
    fn plans_hear_every_speed_once_one_machine_is_slow_and_none_when_it_has_recovered() {
        let (mut speeds, span) = (Speeds::default(), Duration::from_secs(4));
        let heard = [0.9, 0.9, 0.3, 0.35, 0.3, 1.0, 1.0].into_iter().zip(1..).map(|(first, step)| {
            (0..)
                .zip([first, 0.8, 0.95])
                .for_each(|(id, it)| speeds.note(MachineId(id), it, span, step * span));
            speeds.tick(step * span);
            [0, 1, 2].map(|id| speeds.for_plans(MachineId(id)))
        });
        let (calm, slow) = ([1.0; 3], [0.35, 0.8, 1.0]);
        assert_eq!(Vec::from_iter(heard), [calm, calm, calm, slow, slow, slow, calm]);
    }
}
