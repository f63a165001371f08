//! How long steps have lately waited for each machine, by the word of the agents that receive from it.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_planner::quantile;
use stepwise_program::MachineId;
use stepwise_protocol::control::Wait;

/// A report counts for 1/e as much after this long, or after so many of its machine's steps if those take longer.
const MEMORY: (Duration, u32) = (Duration::from_secs(1), 20);
/// A machine's mean is forgotten once it rests on fewer steps than this.
const LEAST_STEPS: f64 = 4.0;

/// Each machine's seconds of waiting and its steps, both summed over its receivers.
#[derive(Debug, Default)]
pub struct Waits(BTreeMap<MachineId, (f64, f64)>);

impl Waits {
    pub fn hear(&mut self, waits: &[Wait]) {
        for wait in waits {
            let (seconds, steps) = self.0.entry(wait.sender).or_default();
            (*seconds, *steps) = (*seconds + f64::from(wait.micros) / 1e6, *steps + f64::from(wait.steps));
        }
    }

    /// Lets this much time pass. `step` gives the time of a machine's steps, if it has any.
    pub fn fade(&mut self, time: Duration, step: impl Fn(MachineId) -> Option<Duration>) {
        self.0.retain(|&machine, (seconds, steps)| {
            let memory = step(machine).unwrap_or_default().saturating_mul(MEMORY.1).max(MEMORY.0);
            let kept = (-time.div_duration_f64(memory)).exp();
            (*seconds, *steps) = (*seconds * kept, *steps * kept);
            *steps >= LEAST_STEPS / 8.0
        });
    }

    /// What a step has waited for the median one of these machines.
    pub fn usual(&self, machines: impl Iterator<Item = MachineId>) -> f64 {
        quantile(machines.filter_map(|it| self.of(it)).collect(), 0.5).unwrap_or(0.0)
    }

    /// The seconds that each step has waited for a machine, if that is known.
    pub fn of(&self, machine: MachineId) -> Option<f64> {
        self.0
            .get(&machine)
            .filter(|(_, steps)| *steps >= LEAST_STEPS)
            .map(|(seconds, steps)| seconds / steps)
    }
}
