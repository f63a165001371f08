//! Reduces all that is known of each machine to the two numbers that the planner is given: its lateness and its speed.
//!
//! How long steps have waited for a machine shows within a heartbeat. But they also wait for one that has more to do, or for its link, and any
//! other machine would then do no better. So waits count only against a machine whose host is seen to stall it, which takes longer to measure well.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_graph::TaskKind;
use stepwise_planner::{Measure, quantile};
use stepwise_program::MachineId;
use stepwise_trace::lag::LEAST_LAG;

use super::accounts::Subject;
use super::watch::Work;
use crate::context::Context;

/// A step meets a machine's stalls about this many times over, since it passes through twice and uses several cores.
const WAKES_A_STEP: f64 = 4.0;
/// Among machines that share a host, lateness under this many seconds is noise.
const NOISE_ON_ONE_HOST: f64 = 0.3e-3;
/// Stalls explain waits of up to this many times their own lateness, since their mean is slow to follow them.
const WAITS_FOR_STALLS: f64 = 10.0;
/// Waits of less than this share of a step come and go with each heartbeat, and plans would follow that noise.
const LEAST_SHARE_OF_WAITS: f64 = 0.1;
/// A parameter machine's stalls stand out if they are this many times the median one's, and this many seconds of lateness.
const STALLS_STAND_OUT: (f64, f64) = (4.0, 1e-3);
/// It takes only this share of that if the steps are known to wait for it.
const SHARE_BESIDE_WAITS: f64 = 0.4;
/// It must cost this share of a step, as well as half the share of the work that the other parameter machines would take on.
const LEAST_SHARE_OF_A_STEP: f64 = 0.05;

impl Context {
    pub(super) fn measure_machines(&mut self, works: &BTreeMap<MachineId, Work>) {
        let (connected, waits) = (|| self.members.by_connection.values().copied(), &self.health.waits);
        // One host's stalls stop all its machines at once, so none of them is to blame.
        let common = self.is_on_one_host().then(|| median(connected().map(|it| self.stalls_of(it))));
        let usual_wait = waits.usual(connected());
        let measure = |machine| {
            let stalls = (self.stalls_of(machine) - common.map_or(0.0, |it| it + NOISE_ON_ONE_HOST)).max(0.0);
            let least =
                works.get(&machine).map_or(0.0, |work| LEAST_SHARE_OF_WAITS * work.step.as_secs_f64());
            let waited = waits.of(machine).map(|it| it - usual_wait).filter(|&it| it >= least);
            let waited = waited.map_or(0.0, |it| it.min(WAITS_FOR_STALLS * stalls));
            let lag = self.health.straggler(machine).map(|it| it.lag.max(LEAST_LAG).as_secs_f64());
            let lateness = lag.unwrap_or(stalls.max(short_of_a_lag(waited)));
            (Measure { lateness, speed: self.health.speeds.for_plans(machine) }, waited)
        };
        let (measures, waited): (Vec<_>, _) =
            (0..self.members.machines.len() as u32).map(MachineId).map(measure).unzip();
        (self.health.measures, self.health.waited) = (measures.into(), waited);
    }

    /// Charges the parameter machines whose stalls stand out with what they cost, and vacates those that have cost enough.
    pub(super) fn review_holders(&mut self, works: &BTreeMap<MachineId, Work>) {
        let holds = |id: &MachineId| {
            self.ledger.machines[id.index()].tasks.iter().any(|task| task.kind == TaskKind::Parameter)
        };
        let holders = self.members.by_connection.values().copied().filter(holds);
        let stalls = BTreeMap::from_iter(holders.map(|id| (id, self.stalls_of(id))));
        let usual_stalls = median(stalls.values().copied());
        let usual_wait = self.health.waits.usual(stalls.keys().copied());
        let bar = (STALLS_STAND_OUT.0 * usual_stalls).max(STALLS_STAND_OUT.1);
        let least_share = LEAST_SHARE_OF_A_STEP.max(0.5 / stalls.len() as f64);
        let mut stalling = Vec::new();
        for (&machine, &own) in &stalls {
            let seconds = match self.health.waits.of(machine) {
                Some(wait) if own >= SHARE_BESIDE_WAITS * bar => wait - usual_wait,
                // Its steps have no fan-in, so the loss is a guess. On one host that would be wrong too often.
                None if own >= bar && !self.is_on_one_host() => own - usual_stalls,
                _ => continue,
            };
            let share = works.get(&machine).map(|work| seconds / work.step.as_secs_f64());
            self.health
                .accounts
                .charge(Subject::Machine(machine), share.filter(|&it| it >= least_share).unwrap_or(0.0));
            stalling.extend((share >= Some(least_share)).then_some(machine));
        }
        let is_steady = |machine| stalls.get(&machine).is_none_or(|&own| own < SHARE_BESIDE_WAITS * bar);
        self.vacate_holders(stalling, stalls.len(), is_steady);
    }

    /// The lateness of its host's stalls.
    fn stalls_of(&self, machine: MachineId) -> f64 {
        let wake_delay: Duration = self.members.machines[machine.index()].health.wake_delay;
        short_of_a_lag(WAKES_A_STEP * wake_delay.min(LEAST_LAG).as_secs_f64())
    }
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    quantile(values.collect(), 0.5).unwrap_or(0.0)
}

/// It stays under [`LEAST_LAG`], which only a straggler reaches.
fn short_of_a_lag(seconds: f64) -> f64 {
    seconds / seconds.hypot(LEAST_LAG.as_secs_f64()) * LEAST_LAG.as_secs_f64()
}
