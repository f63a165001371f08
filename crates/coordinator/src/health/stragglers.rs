//! Finds the machines that lag far more than the typical one, whichever way that was measured.
//!
//! Such a *straggler*'s lag is its lateness. It keeps that until it no longer stands out and has served a penalty, which doubles with each relapse,
//! since a machine that is left idle may well seem prompt.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_trace::lag::{CRAWLING_LAG, stands_out};

use super::penalty::Penalty;
use super::probation::least_penalty;

/// A lag that is this many times another takes the milder straggler's place, if there are too many.
const FAR_WORSE: u32 = 2;
/// How many machines may count as stragglers at once, however small the cluster is. Otherwise half of them may.
const LEAST_ALLOWED: usize = 2;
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
    fn worse(self, other: Self) -> Self {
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

#[derive(Debug, Default)]
pub struct Stragglers {
    /// The worst that has been found of each, and the end of its penalty.
    current: BTreeMap<MachineId, (Finding, Duration)>,
    /// The longest lag of each that has been timed directly, whatever else has been found of it.
    timed: BTreeMap<MachineId, Duration>,
    penalties: BTreeMap<MachineId, Penalty>,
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

impl Stragglers {
    pub fn get(&self, machine: MachineId) -> Option<&Finding> {
        self.current.get(&machine).map(|(finding, _)| finding)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Finding> {
        self.current.values().map(|(finding, _)| finding)
    }

    pub fn timed_lag(&self, machine: MachineId) -> Option<Duration> {
        self.timed.get(&machine).copied()
    }

    /// Whether it is too slow even for standbys.
    pub fn is_crawling(&self, machine: MachineId) -> bool {
        self.timed_lag(machine) >= Some(CRAWLING_LAG)
    }

    /// Those that have served their penalties, and are not among what stands out now.
    pub fn recovered(&self, findings: &[Finding], now: Duration) -> Vec<Finding> {
        let served = self.current.values().filter(|(_, until)| *until <= now).map(|&(finding, _)| finding);
        served.filter(|served| findings.iter().all(|it| it.machine != served.machine)).collect()
    }

    pub fn take_back(&mut self, machine: MachineId) {
        self.current.remove(&machine);
        self.timed.remove(&machine);
    }

    pub fn keep_until(&mut self, machine: MachineId, time: Duration) {
        self.current.entry(machine).and_modify(|(_, until)| *until = time);
    }

    /// Takes in all that stands out now, in a cluster of so many machines. Returns whether any machine has made way for a later one.
    pub fn review(&mut self, mut findings: Vec<Finding>, machines: usize, now: Duration) -> bool {
        findings.sort_by_key(|finding| std::cmp::Reverse(finding.lag));
        let mut taken_back = 0;
        self.penalties.retain(|_, penalty| !penalty.is_forgiven(now));
        for &finding in &findings {
            if let Some((worst, _)) = self.current.get_mut(&finding.machine) {
                *worst = finding.worse(*worst);
                continue;
            }
            if self.current.len() >= LEAST_ALLOWED.max(machines / 2) {
                // It takes the place of a far milder one, so that noise which moves about does not keep changing plans.
                let mildest =
                    self.iter().min_by_key(|it| it.lag).filter(|it| finding.lag > FAR_WORSE * it.lag);
                let Some(&Finding { machine, .. }) = mildest else { continue };
                self.current.remove(&machine);
                taken_back += 1;
            }
            tracing::warn!(machine = %finding.machine, why = %finding, "a machine is slow");
            let until = self
                .penalties
                .entry(finding.machine)
                .or_default()
                .impose(now)
                .max(now + least_penalty(machines));
            self.current.insert(finding.machine, (finding, until));
        }
        for finding in findings.iter().filter(|it| it.is_timed()) {
            let longest = self.timed.entry(finding.machine).or_default();
            *longest = finding.lag.max(*longest);
        }
        self.timed.retain(|machine, _| self.current.contains_key(machine));
        taken_back > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn among(machines: u32, lag_ms: impl Fn(u32) -> u64) -> Vec<Finding> {
        let lags = (0..machines).map(|id| (MachineId(id), Duration::from_millis(1 + lag_ms(id))));
        outliers(Symptom::LateAnswers, lags.collect(), Duration::ZERO)
    }

    fn ids<'a>(findings: impl IntoIterator<Item = &'a Finding>) -> Vec<u32> {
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

    #[test]
    fn a_straggler_is_taken_back_once_it_has_recovered_and_each_relapse_costs_twice_as_long() {
        let mut stragglers = Stragglers::default();
        let mut out = Vec::new();
        for second in 0..200 {
            let is_slow = (10..40).contains(&second) || second == 100;
            let findings = among(10, |machine| if machine == 3 && is_slow { 50 } else { 0 });
            let now = Duration::from_secs(second);
            stragglers.recovered(&findings, now).iter().for_each(|it| stragglers.take_back(it.machine));
            stragglers.review(findings, 10, now);
            out.extend(stragglers.get(MachineId(3)).map(|_| second));
        }
        assert_eq!(out, Vec::from_iter((10..40).chain(100..130)));
    }

    #[test]
    fn at_most_half_are_stragglers_and_a_far_slower_one_takes_the_place_of_the_mildest() {
        let mut stragglers = Stragglers::default();
        for (slow, lag_ms) in (0..).zip([30, 20, 30, 35, 100]) {
            stragglers.review(
                among(6, |machine| if machine == slow { lag_ms } else { 0 }),
                6,
                Duration::ZERO,
            );
        }
        assert_eq!(ids(stragglers.iter()), [0, 2, 4]);
    }

    #[test]
    fn a_machine_whose_outages_also_show_as_late_answers_is_flapping() {
        let found = |symptom, ms| Finding { machine: MachineId(1), symptom, lag: Duration::from_millis(ms) };
        let mut stragglers = Stragglers::default();
        for second in 0..2 {
            let findings = vec![found(Symptom::Flapping, 300), found(Symptom::LateAnswers, 1200)];
            stragglers.review(findings, 6, Duration::from_secs(second));
            assert_eq!(stragglers.get(MachineId(1)), Some(&found(Symptom::Flapping, 1200)));
        }
    }

    #[test]
    fn a_machine_that_answers_very_late_crawls_though_it_also_flaps() {
        let found = |symptom| Finding { machine: MachineId(1), symptom, lag: 2 * CRAWLING_LAG };
        let mut stragglers = Stragglers::default();
        let symptoms = [Symptom::Flapping, Symptom::LateAnswers, Symptom::Flapping];
        let crawls = symptoms.map(|symptom| {
            stragglers.review(vec![found(symptom)], 6, Duration::ZERO);
            stragglers.is_crawling(MachineId(1))
        });
        assert_eq!(crawls, [false, true, true]);
    }
}
