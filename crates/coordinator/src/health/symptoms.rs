//! Finds the machines that lag far more than the typical one, whichever way that was measured.

use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_trace::lag::stands_out;

/// A typical lag is the median, and this many times its distance from the lower quartile. In an overloaded cluster lags differ widely.
const SPREADS: u32 = 2;

/// How a machine was seen to lag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Symptom {
    /// It answers the leader's pings late.
    LateAnswers,
    /// One of its tasks' processes keeps being stopped, or waiting for a core.
    StalledTasks,
    /// It, or one of its links, keeps failing.
    Flapping,
}

/// One machine's lag in a step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Finding {
    pub machine: MachineId,
    pub symptom: Symptom,
    pub lag: Duration,
}

impl Finding {
    /// Whether its lag was timed directly. Outages are counted, and are found only once they have lasted.
    pub fn is_timed(&self) -> bool {
        matches!(self.symptom, Symptom::LateAnswers | Symptom::StalledTasks)
    }

    /// The longer of two lags of one machine. Flapping stays its symptom, since outages show as late answers too, and need no trial.
    pub(super) fn worse(self, other: Self) -> Self {
        let longer = std::cmp::max_by_key(self, other, |it| it.lag);
        let flaps = [self, other].iter().any(|it| it.symptom == Symptom::Flapping);
        Self { symptom: if flaps { Symptom::Flapping } else { longer.symptom }, ..longer }
    }
}

impl std::fmt::Display for Finding {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.symptom {
            Symptom::LateAnswers => write!(f, "it answered {} ms late", self.lag.as_millis()),
            Symptom::StalledTasks => write!(f, "its tasks ran {} ms late", self.lag.as_millis()),
            Symptom::Flapping => write!(f, "it or one of its links kept failing"),
        }
    }
}

/// How a machine has shown that it hardly runs. Distance cannot make its own tasks wake late, nor make it late if it has been prompt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stutter {
    /// It answers far later than it used to, and steps have slowed. They may only have filled a thin link.
    Likely,
    /// Its tasks wake late, by its own clock.
    Certain,
}

/// The machines that stand out from the typical one, among those for which one symptom has been measured. A lag of `noise` is typical
/// in any case.
pub fn outliers(symptom: Symptom, mut lags: Vec<(MachineId, Duration)>, noise: Duration) -> Vec<Finding> {
    lags.sort_by_key(|&(_, lag)| std::cmp::Reverse(lag));
    let Some(&(_, median)) = lags.get(lags.len() / 2) else { return Vec::new() };
    let typical = noise.max(median + SPREADS * (median - lags[3 * lags.len() / 4].1));
    let late = lags.into_iter().take_while(|&(_, lag)| stands_out(lag, typical));
    late.map(|(machine, lag)| Finding { machine, symptom, lag: lag - median }).collect()
}

#[cfg(test)]
pub(super) mod tests {
    use std::collections::BTreeMap;

    use super::*;

    pub fn among(machines: u32, lag_ms: impl Fn(u32) -> u64) -> Vec<Finding> {
        let lags = (0..machines).map(|id| (MachineId(id), Duration::from_millis(1 + lag_ms(id))));
        outliers(Symptom::LateAnswers, lags.collect(), Duration::ZERO)
    }

    pub fn ids<'a>(findings: impl IntoIterator<Item = &'a Finding>) -> Vec<u32> {
        findings.into_iter().map(|finding| finding.machine.0).collect()
    }

    #[test]
    fn only_a_machine_that_is_far_worse_than_the_typical_one_stands_out() {
        let overloaded = |machine: u32| u64::from(machine % 20).pow(2) / 2;
        assert_eq!(ids(&among(200, overloaded)), [0; 0]);
        assert_eq!(ids(&among(200, |machine| if machine == 77 { 300 } else { overloaded(machine) })), [77]);
        assert_eq!(ids(&among(200, |machine| if machine % 50 == 0 { 50 } else { 0 })), [0, 50, 100, 150]);
        assert_eq!(ids(&among(12, |machine| if machine < 5 { 400 } else { 0 })), [0, 1, 2, 3, 4]);
        assert_eq!(ids(&among(5, |_| 50)), [0; 0], "a slow network is nobody's fault");
        assert_eq!(ids(&among(2, |machine| 50 * u64::from(machine))), [1]);
        assert_eq!(ids(&among(1, |_| 50)), [0; 0]);
    }

    /// The planner's tests of which machines to leave out start from these same lags.
    #[test]
    fn each_of_a_few_late_machines_is_found_with_its_own_lag() {
        let few: fn(u32) -> u64 = |machine| [20, 100, 20, 400].get(machine as usize).map_or(0, |&it| it);
        let noise = |machine: u32| if machine % 29 < 4 { 40 + u64::from(machine % 20) } else { 0 };
        let one_worse = |machine| if machine == 77 { 300 } else { noise(machine) };
        for (machines, lag_ms) in [(12, &few as &dyn Fn(u32) -> u64), (200, &noise), (200, &one_worse)] {
            let found =
                among(machines, lag_ms).into_iter().map(|it| (it.machine.0, it.lag.as_millis() as u64));
            let late = (0..machines).map(|it| (it, lag_ms(it))).filter(|&(_, ms)| ms > 0);
            assert_eq!(BTreeMap::from_iter(found), BTreeMap::from_iter(late));
        }
    }
}
