//! Lets a lag count only once it has cost the steps as much as its remedy would.
//!
//! Every remedy changes a plan, which takes longer the more machines there are. In a large cluster some host is always stalling, and
//! mostly stops within seconds. And a lag of milliseconds costs a step of seconds next to nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_trace::lag::CRAWLING_LAG;

use crate::TICK;

/// What a change of plan costs the steps, for each machine of the cluster.
const COST_OF_A_CHANGE: Duration = Duration::from_millis(5);
/// A lag that may be only a host's stalls must have cost this many changes of plan, since its remedy will soon be undone.
const CHANGES_FOR_A_MILD_LAG: u32 = 3;
/// A remedy stays in force for at least this many times the cost of a change of plan.
const CHANGES_IN_A_PENALTY: u32 = 20;

/// The time that steps lose when their plan changes, in a cluster of so many machines.
pub fn cost_of_a_change(machines: usize) -> Duration {
    COST_OF_A_CHANGE * machines as u32
}

/// The least time for which a remedy stays in force there.
pub fn least_penalty(machines: usize) -> Duration {
    CHANGES_IN_A_PENALTY * cost_of_a_change(machines)
}

/// What each machine or link that lags has cost the steps since it began to.
#[derive(Debug)]
pub struct Probation<K>(BTreeMap<K, Duration>);

impl<K> Default for Probation<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Copy + Ord> Probation<K> {
    /// Takes in all the lags of one tick. `step` gives the time of the shortest step that is waiting for a subject, if any is.
    pub fn review(
        &mut self,
        lags: impl Iterator<Item = (K, Duration)>,
        step: impl Fn(K) -> Option<Duration>,
    ) {
        let before = std::mem::take(&mut self.0);
        for (subject, lag) in lags {
            let loss = match step(subject) {
                // Such a lag says only how long the subject stops for, and not how often.
                _ if lag >= CRAWLING_LAG => TICK,
                Some(step) if lag < step => TICK.mul_f64(lag.div_duration_f64(step)),
                Some(_) => TICK,
                None => Duration::ZERO,
            };
            let lost = self.0.entry(subject).or_default();
            *lost = (*lost).max(before.get(&subject).copied().unwrap_or_default() + loss);
        }
    }

    /// Whether a subject's lag has cost enough, in a cluster of so many machines.
    pub fn has_failed(&self, subject: K, lag: Duration, machines: usize) -> bool {
        let changes = if lag >= CRAWLING_LAG { 1 } else { CHANGES_FOR_A_MILD_LAG };
        self.0.get(&subject).is_some_and(|&lost| lost >= changes * cost_of_a_change(machines))
    }
}
