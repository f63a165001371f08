//! Whether it pays a step to leave the machines that are found slow.
//!
//! Where whole hosts are noisy some machine is always late, and a plan without it soon waits for another. Only the
//! step's pace tells that from a machine that really holds it up. So each such change of plan is checked against the
//! pace, and after two in a row that gained nothing the step leaves no more machines, until it really slows down.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_planner::MachineId;

use super::pace::DRIFT;
use crate::coordinator::gauges::Gauges;

/// A change has paid if steps took this many times as long before it.
const PAID: f64 = 1.2;
/// One change may gain nothing only because a second slow machine was found later.
const FUTILE_CHANGES: u32 = 2;
/// It doubles with each further change that gains nothing.
const FIRST_TRUCE: Duration = Duration::from_secs(60);
const MOST_DOUBLINGS: u32 = 4;

#[derive(Debug, Default)]
pub struct Shunning {
    /// How many verdicts the last search knew of, and the machines that it avoided.
    verdicts: u64,
    avoided: BTreeSet<MachineId>,
    /// The time per step before slow machines were left, until the new plan's is known.
    before: Option<f64>,
    /// The changes in a row that have gained nothing.
    futile: u32,
    truce: Option<Truce>,
}

#[derive(Debug)]
struct Truce {
    until: Duration,
    /// The time per step that it puts up with.
    seconds: f64,
}

impl Shunning {
    /// Whether a plan is to avoid this machine while it is slow.
    pub fn heeds(&self, machine: MachineId) -> bool {
        self.truce.is_none() || self.avoided.contains(&machine)
    }

    /// Whether a search would avoid other machines than the last did.
    pub fn has_news(&self, gauges: &Gauges) -> bool {
        self.verdicts != gauges.verdicts && self.before.is_none() && self.to_avoid(gauges) != self.avoided
    }

    pub fn begin_search(&mut self, gauges: &Gauges) {
        (self.verdicts, self.avoided) = (gauges.verdicts, self.to_avoid(gauges));
    }

    /// Notes a new plan, with the old one's pace if the change was made to leave slow machines.
    pub fn note_change(&mut self, before: Option<f64>) {
        self.before = before;
    }

    /// Hears the new plan's pace, once it has settled.
    pub fn weigh(&mut self, seconds: f64, now: Duration) {
        let Some(before) = self.before.take() else { return };
        self.futile = if before >= PAID * seconds { 0 } else { self.futile + 1 };
        if let Some(beyond) = self.futile.checked_sub(FUTILE_CHANGES) {
            tracing::info!(before, seconds, "leaving slow machines gains a step nothing");
            let until = now + FIRST_TRUCE * (1 << MOST_DOUBLINGS.min(beyond));
            self.truce = Some(Truce { until, seconds: seconds.min(before) });
        }
    }

    /// Hears the best of the last few spells.
    pub fn watch(&mut self, seconds: f64, now: Duration) {
        if self.truce.take_if(|truce| now >= truce.until || seconds > DRIFT * truce.seconds).is_some() {
            self.verdicts = 0;
        }
    }

    fn to_avoid(&self, gauges: &Gauges) -> BTreeSet<MachineId> {
        gauges.slow_machines().filter(|&machine| self.heeds(machine)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For ten minutes another machine is found slow every 5 s. Gives the seconds at which the plan leaves any.
    /// `pace` has the time per step, from the second and from whether the plan uses the latest slow machine.
    fn changes(pace: impl Fn(u64, bool) -> f64) -> Vec<u64> {
        let (mut gauges, mut shunning, mut changes) = (Gauges::default(), Shunning::default(), Vec::new());
        gauges.machines = 1000;
        for second in 1..600 {
            let (now, latest) = (Duration::from_secs(second), MachineId(second as u32 / 5));
            gauges.tick(now);
            gauges.ban(latest, 0.05, now);
            let is_used = !shunning.avoided.contains(&latest);
            shunning.weigh(pace(second, is_used), now);
            shunning.watch(pace(second, is_used), now);
            if shunning.has_news(&gauges) {
                shunning.begin_search(&gauges);
                if is_used && shunning.avoided.contains(&latest) {
                    shunning.note_change(Some(pace(second, true)));
                    changes.push(second);
                }
            }
        }
        changes
    }

    #[test]
    fn every_machine_that_holds_steps_up_is_left() {
        assert_eq!(changes(|_, is_used| if is_used { 0.1 } else { 0.05 }).len(), 120);
    }

    #[test]
    fn changes_that_gain_nothing_grow_rare() {
        assert_eq!(changes(|_, _| 0.05), [1, 5, 66, 187, 428]);
    }

    #[test]
    fn a_real_slowdown_is_still_met_at_once() {
        let changes = changes(|second, is_used| if is_used && second >= 300 { 0.1 } else { 0.05 });
        assert_eq!(changes[4..7], [300, 305, 310]);
    }
}
