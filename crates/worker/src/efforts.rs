//! How long machines work on a step, so that one which serves many can begin with those that take the longest.
//!
//! They then start early, and end with the others. Speeds change from one step to the next, and this needs no new plan.

use std::collections::BTreeMap;

use stepwise_program::MachineId;
use stepwise_protocol::control::Worked;

/// A machine's effort is a moving average over about this many steps.
const STEPS_REMEMBERED: f64 = 2.5;
/// Efforts are compared in this many levels to each doubling, of which the first is at a millisecond.
const LEVELS_A_DOUBLING: f64 = 12.0;

/// One machine's own effort, and the last that each of its peers has told it of.
#[derive(Default)]
pub(crate) struct Efforts {
    /// The sums over its tasks of their steps, and of their nanoseconds.
    counted: [u64; 2],
    seconds: f64,
    pub peers: BTreeMap<MachineId, u8>,
}

impl Efforts {
    /// Takes in what each of the machine's tasks has done so far.
    pub fn note_work(&mut self, tasks: &[Worked]) {
        let counted =
            [|it: &Worked| it.steps, |it: &Worked| it.nanos[0]].map(|of| tasks.iter().map(of).sum());
        let before = std::mem::replace(&mut self.counted, counted);
        // Counts fall when a task starts again.
        let [steps, nanos] = [0, 1].map(|at| counted[at].saturating_sub(before[at]) as f64);
        if steps > 0.0 && nanos > 0.0 {
            let weight = (steps / (STEPS_REMEMBERED * tasks.len() as f64)).min(1.0);
            self.seconds += weight * (nanos / 1e9 / steps - self.seconds);
        }
    }

    /// The level of the time that an average task has lately taken over a step.
    pub fn own(&self) -> u8 {
        (LEVELS_A_DOUBLING * (1e3 * self.seconds).log2()) as u8
    }
}
