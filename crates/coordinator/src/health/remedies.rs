//! What is being done about each machine whose account has reached a remedy's price.
//!
//! Plans avoid a *straggler*. One that *stutters* hardly runs, so steps also go on without its copies. Distance makes a machine late too, but a copy
//! that is far away is doing what it is for. A parameter machine is *vacated* if its host keeps stalling it. That is a matter of milliseconds, but
//! no backup can cover for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::coverage::Probe;

use super::accounts::{Accounts, Subject};
use super::symptoms::{Finding, Stutter};
use crate::context::Context;

/// A lag that is this many times another takes the milder straggler's place, if there are too many.
const FAR_WORSE: u32 = 2;
/// How many machines may count as stragglers at once, however small the cluster is. Otherwise half of them may.
const LEAST_ALLOWED: usize = 2;
/// A machine stutters once it has shown it for this long, in which a small copy can be replaced without ever being missed.
const GRACE: Duration = Duration::from_secs(5);
/// Within the grace, a pause of this length starts it again.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A machine no longer stutters after this long without a sign of it, even if it is still a straggler.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// What steps lose to the epochs and plans of a move, however many machines it vacates.
const COST_OF_A_MOVE: Duration = Duration::from_millis(500);
/// They lose a second more for so many bytes, since a stalling machine copies about 80 MB a second, which slows them by about a tenth.
const BYTES_A_LOST_SECOND: f64 = 0.8e9;
/// One parameter machine in this many may be vacated.
const HOLDERS_FOR_EACH_VACATED: usize = 4;
/// A vacated machine has no shards for this long, unless another must take its place. To move them back costs as much, and gains little.
const LEAST_VACANCY: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub struct Remedies {
    stragglers: BTreeMap<MachineId, Straggler>,
    pub vacated: BTreeSet<MachineId>,
    /// How many times a machine has shown its first sign of a stutter.
    pub stutters_begun: u64,
}

#[derive(Debug)]
pub struct Straggler {
    /// The worst that has been found of it.
    pub finding: Finding,
    /// Its longest lag that has been timed directly.
    pub timed_lag: Option<Duration>,
    /// How it has shown that it stutters, and when it first and last did.
    signs: Option<(Stutter, Duration, Duration)>,
}

impl Straggler {
    pub fn stutter(&self) -> Option<Stutter> {
        self.signs.filter(|&(_, first, last)| last - first >= GRACE).map(|(stutter, ..)| stutter)
    }

    /// Whether it has shown a sign of a stutter just now, for however short a time.
    pub fn is_stuttering(&self, now: Duration) -> bool {
        self.signs.is_some_and(|(.., last)| now - last < LONGEST_PAUSE)
    }
}

impl Remedies {
    pub fn straggler(&self, machine: MachineId) -> Option<&Straggler> {
        self.stragglers.get(&machine)
    }

    pub fn stragglers(&self) -> impl Iterator<Item = &Finding> {
        self.stragglers.values().map(|it| &it.finding)
    }

    pub fn take_back(&mut self, machine: MachineId) {
        self.stragglers.remove(&machine);
    }

    /// Has plans avoid these machines, in a cluster of so many. Returns whether any has made way for a later one.
    pub fn avoid(
        &mut self,
        mut findings: Vec<Finding>,
        accounts: &mut Accounts,
        machines: usize,
        now: Duration,
    ) -> bool {
        findings.sort_by_key(|finding| std::cmp::Reverse(finding.lag));
        let mut has_made_way = false;
        for finding in findings {
            let (machine, timed_lag) = (finding.machine, finding.is_timed().then_some(finding.lag));
            if let Some(known) = self.stragglers.get_mut(&machine) {
                (known.finding, known.timed_lag) =
                    (finding.worse(known.finding), timed_lag.max(known.timed_lag));
                continue;
            }
            if self.stragglers.len() >= LEAST_ALLOWED.max(machines / 2) {
                // It takes the place of a far milder one, so that noise which moves about does not keep changing plans.
                let mildest = self.stragglers().min_by_key(|it| it.lag);
                let Some(&mildest) = mildest.filter(|it| finding.lag > FAR_WORSE * it.lag) else { continue };
                self.take_back(mildest.machine);
                has_made_way = true;
            }
            tracing::warn!(%machine, why = %finding, "a machine is slow");
            accounts.impose_penalty(Subject::Machine(machine), now);
            self.stragglers.insert(machine, Straggler { finding, timed_lag, signs: None });
        }
        has_made_way
    }

    /// Takes in the signs of stutters that there are now.
    pub fn note_stutters(&mut self, signs: Vec<(MachineId, Stutter)>, now: Duration) {
        for (machine, stutter) in signs {
            let Some(Straggler { signs, .. }) = self.stragglers.get_mut(&machine) else { continue };
            self.stutters_begun += u64::from(signs.is_none());
            *signs =
                Some(signs.map_or((stutter, now, now), |(known, first, _)| (known.max(stutter), first, now)));
        }
        for straggler in self.stragglers.values_mut() {
            let memory = if straggler.stutter().is_some() { FORGOTTEN_AFTER } else { LONGEST_PAUSE };
            straggler.signs.take_if(|(.., last)| now - *last >= memory);
        }
    }
}

impl Context {
    /// Vacates the `stalling` parameter machines, of so many `holders`, once they have together cost as much as one move. A vacated machine
    /// gets shards again only if it `is_steady`.
    pub(super) fn vacate_holders(
        &mut self,
        mut stalling: Vec<MachineId>,
        holders: usize,
        is_steady: impl Fn(MachineId) -> bool,
    ) {
        let (now, health) = (self.now, &mut self.health);
        let (accounts, vacated) = (&health.accounts, &mut health.remedies.vacated);
        vacated.retain(|&it| !(is_steady(it) && accounts.has_served(Subject::Machine(it), now)));
        let lost_to = |machine| accounts.lost_to(Subject::Machine(machine));
        stalling.retain(|machine| !vacated.contains(machine));
        stalling.sort_by_key(|&machine| std::cmp::Reverse(lost_to(machine)));
        let (steady, most) = (
            Vec::from_iter(vacated.iter().copied().filter(|&it| is_steady(it))),
            holders / HOLDERS_FOR_EACH_VACATED,
        );
        stalling.truncate((most + steady.len()).saturating_sub(vacated.len()));
        // One that has only just begun to stall does not go along with the worst.
        let worst = stalling.first().map_or(Duration::ZERO, |&it| lost_to(it));
        stalling.retain(|&machine| lost_to(machine) * 4 >= worst);
        let lost: Duration = stalling.iter().map(|&machine| lost_to(machine)).sum();
        if lost < COST_OF_A_MOVE {
            return;
        }
        let held = self.shard_bytes().into_iter().filter(|(task, _)| stalling.contains(&task.machine));
        if (lost - COST_OF_A_MOVE).as_secs_f64() * BYTES_A_LOST_SECOND
            < held.map(|(_, bytes)| bytes as f64).sum()
        {
            return;
        }
        let (health, mut steady) = (&mut self.health, steady.into_iter());
        for machine in stalling {
            Probe::StallingHolderWasLeft.hit();
            let name = &self.ledger.machines[machine.index()].name;
            tracing::warn!(machine = name, ?lost, "moving shards off a machine whose host keeps stalling it");
            health.accounts.impose_penalty(Subject::Machine(machine), now);
            health.accounts.extend_penalty(Subject::Machine(machine), now + LEAST_VACANCY);
            health.remedies.vacated.insert(machine);
            if health.remedies.vacated.len() > most {
                steady.next().map(|it| health.remedies.vacated.remove(&it));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::symptoms::Symptom;
    use super::super::symptoms::tests::{among, ids};
    use super::*;

    #[test]
    fn a_straggler_is_taken_back_once_it_has_recovered_and_each_relapse_costs_twice_as_long() {
        let mut health = super::super::Health::default();
        let mut out = Vec::new();
        for second in 0..200 {
            let is_slow = (10..40).contains(&second) || second == 100;
            let findings = among(10, |machine| if machine == 3 && is_slow { 50 } else { 0 });
            let now = Duration::from_secs(second);
            health.accounts.begin_tick(10, now);
            health.take_back_recovered(&findings, &BTreeMap::new(), now);
            health.remedies.avoid(findings, &mut health.accounts, 10, now);
            out.extend(health.straggler(MachineId(3)).map(|_| second));
        }
        assert_eq!(out, Vec::from_iter((10..40).chain(100..130)));
    }

    #[test]
    fn at_most_half_are_stragglers_and_a_far_slower_one_takes_the_place_of_the_mildest() {
        let (mut remedies, mut accounts) = <(Remedies, Accounts)>::default();
        for (slow, lag_ms) in (0..).zip([30, 20, 30, 35, 100]) {
            let findings = among(6, |machine| if machine == slow { lag_ms } else { 0 });
            remedies.avoid(findings, &mut accounts, 6, Duration::ZERO);
        }
        assert_eq!(ids(remedies.stragglers()), [0, 2, 4]);
    }

    #[test]
    fn a_machine_whose_outages_also_show_as_late_answers_is_flapping() {
        let found = |symptom, ms| Finding { machine: MachineId(1), symptom, lag: Duration::from_millis(ms) };
        let (mut remedies, mut accounts) = <(Remedies, Accounts)>::default();
        for second in 0..2 {
            let findings = vec![found(Symptom::Flapping, 300), found(Symptom::LateAnswers, 1200)];
            remedies.avoid(findings, &mut accounts, 6, Duration::from_secs(second));
            assert_eq!(remedies.stragglers().next(), Some(&found(Symptom::Flapping, 1200)));
        }
    }

    #[test]
    fn a_machine_that_answers_very_late_crawls_though_it_also_flaps() {
        let lag = 2 * stepwise_trace::lag::CRAWLING_LAG;
        let mut health = super::super::Health::default();
        let crawls = [Symptom::Flapping, Symptom::LateAnswers, Symptom::Flapping].map(|symptom| {
            let findings = vec![Finding { machine: MachineId(1), symptom, lag }];
            health.remedies.avoid(findings, &mut health.accounts, 6, Duration::ZERO);
            health.is_crawling(MachineId(1))
        });
        assert_eq!(crawls, [false, true, true]);
    }
}
