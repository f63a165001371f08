//! Reduces all that is known of each machine to the two numbers that the planner is given: its lateness and its speed.

use std::sync::Arc;
use std::time::Duration;

use stepwise_planner::{Measure, quantile};
use stepwise_program::MachineId;
use stepwise_trace::lag::LEAST_LAG;

use crate::context::Context;

/// A step meets a machine's stalls about this many times over, since it passes through twice and uses several cores.
const WAKES_A_STEP: f64 = 4.0;
/// Among machines that share a host, lateness under this many seconds is noise.
const NOISE_ON_ONE_HOST: f64 = 0.3e-3;

impl Context {
    pub(super) fn measure_machines(&self) -> Arc<[Measure]> {
        let machines = &self.members.machines;
        let stalls = Vec::from_iter(machines.iter().map(|it| lateness_of_stalls(it.health.wake_delay)));
        // One host's stalls stop all its machines at once, so none of them is to blame.
        let connected = self.members.by_connection.values().map(|machine| stalls[machine.index()]);
        let common = self.is_on_one_host().then(|| quantile(connected.collect(), 0.5)).flatten();
        let measure = |(&stalls, machine): (&f64, MachineId)| {
            let stalls = common.map_or(stalls, |common| (stalls - common - NOISE_ON_ONE_HOST).max(0.0));
            let lag = self.health.straggler(machine).map(|it| it.lag.max(LEAST_LAG).as_secs_f64());
            Measure { lateness: lag.unwrap_or(stalls), speed: self.health.speeds.for_plans(machine) }
        };
        stalls.iter().zip((0..).map(MachineId)).map(measure).collect()
    }
}

/// It stays under [`LEAST_LAG`], which only a machine that stands out from the others reaches.
pub(super) fn lateness_of_stalls(wake_delay: Duration) -> f64 {
    let seconds = WAKES_A_STEP * wake_delay.min(LEAST_LAG).as_secs_f64();
    seconds / seconds.hypot(LEAST_LAG.as_secs_f64()) * LEAST_LAG.as_secs_f64()
}
