//! Tells a slow machine from one that merely has more to do.
//!
//! On a busy host every wake-up and every slice of work may have to wait for a core, so a task that has many loses
//! more than one that has few. A machine is late only if it loses far more for each of them than the others do.

use std::collections::BTreeMap;

use stepwise_program::{MachineId, Place};

use super::calibrate::{Observation, Sample, quantile};
use crate::Cluster;
use crate::costs::Timings;

const LEAST_LAG_SECONDS: f64 = 0.01;
const LAG_FACTOR: f64 = 4.0;
/// About how long a task works before it looks for messages.
const SLICE_SECONDS: f64 = 1e-3;

/// What one process lost in a step.
#[derive(Clone, Copy, Default)]
struct Loss {
    seconds: f64,
    /// Its chances to lose anything: messages, and slices of work.
    turns: f64,
    /// Its longest instruction.
    longest_seconds: f64,
}

/// Whether a wait, in a trace or of a probe, is well beyond a few times what is to be expected.
pub fn is_late(seconds: f64, usual_seconds: f64) -> bool {
    seconds > LAG_FACTOR * usual_seconds + LEAST_LAG_SECONDS
}

/// The late machines, and by how much a step.
pub(super) fn late_machines(
    samples: &[Sample],
    seen: &Observation,
    cluster: &Cluster,
    timings: &Timings,
) -> Vec<(MachineId, f64)> {
    let mut machines: BTreeMap<MachineId, Vec<Loss>> = BTreeMap::new();
    for (place, loss) in losses(samples, seen, cluster, timings) {
        machines.entry(place.machine()).or_default().push(loss);
    }
    let worst = |losses: &Vec<Loss>| losses.iter().map(|loss| loss.seconds).fold(0.0, f64::max);
    let usual = quantile(machines.values().map(worst).collect(), 0.5).unwrap_or(0.0);
    let per_turn = usual_loss_per_turn(&machines);
    let lag = |(&machine, losses): (&MachineId, &Vec<Loss>)| {
        let stands_out = |loss: &&Loss| is_late(loss.seconds, usual.max(loss.turns * per_turn));
        Some((machine, losses.iter().filter(stands_out).map(|loss| loss.seconds).reduce(f64::max)?))
    };
    machines.iter().filter_map(lag).collect()
}

fn losses(
    samples: &[Sample],
    seen: &Observation,
    cluster: &Cluster,
    timings: &Timings,
) -> BTreeMap<Place, Loss> {
    let mut losses: BTreeMap<Place, Loss> = BTreeMap::new();
    for (timing, estimate) in samples {
        let expected = estimate * timings.factor(&timing.name, timing.node);
        let loss = losses.entry(timing.place).or_default();
        loss.seconds += timing.mean_seconds - expected;
        loss.turns += expected / SLICE_SECONDS;
        loss.longest_seconds = loss.longest_seconds.max(expected);
    }
    let steps = f64::from(seen.steps.max(1));
    for (&task, stalls) in &seen.stalls {
        let speed = cluster.task(Place::Task(task)).map_or(1.0, |task| task.spec.speed.min(1.0));
        let loss = losses.entry(Place::Task(task)).or_default();
        // A task also seems stalled while it runs a step that is not traced, and while it is being held back.
        let explained = (SLICE_SECONDS + loss.longest_seconds) / speed;
        loss.seconds += stalls.iter().map(|stall| (stall - explained).max(0.0)).sum::<f64>() / steps;
        loss.turns += stalls.len() as f64 / steps;
    }
    losses
}

/// Over all machines but the worst third, since any of those may be slow.
fn usual_loss_per_turn(machines: &BTreeMap<MachineId, Vec<Loss>>) -> f64 {
    let add = |sums: [f64; 2], [seconds, turns]: [f64; 2]| [sums[0] + seconds, sums[1] + turns];
    let per_turn = |[seconds, turns]: [f64; 2]| seconds / turns.max(1.0);
    let total = |losses: &Vec<Loss>| {
        losses.iter().map(|loss| [loss.seconds.max(0.0), loss.turns]).fold([0.0; 2], add)
    };
    let mut totals: Vec<_> = machines.values().map(total).collect();
    totals.sort_by(|&a, &b| per_turn(a).total_cmp(&per_turn(b)));
    totals.truncate(2 * totals.len() / 3);
    per_turn(totals.into_iter().fold([0.0; 2], add))
}

#[cfg(test)]
mod tests {
    use stepwise_program::TaskId;

    use super::*;

    /// Each machine has one task, which gets so many messages in a step and stalls for so many ms at each.
    fn late(machines: &[(usize, f64)]) -> Vec<u32> {
        let stalls = |(machine, &(messages, ms)): (u32, &(usize, f64))| {
            (TaskId { machine: MachineId(machine), index: 0 }, vec![ms / 1e3; messages])
        };
        let seen =
            Observation { steps: 1, stalls: (0..).zip(machines).map(stalls).collect(), ..Default::default() };
        let late = late_machines(&[], &seen, &Cluster::default(), &Timings::default());
        late.into_iter().map(|(machine, _)| machine.0).collect()
    }

    #[test]
    fn a_hub_is_not_late_for_waiting_often() {
        assert_eq!(late(&[(2, 0.1), (2, 0.1), (2, 0.1), (300, 0.8)]), [0; 0]);
        assert_eq!(late(&[(2, 3.0), (2, 2.0), (2, 3.0), (300, 3.0)]), [0; 0]);
    }

    #[test]
    fn machines_that_stop_are_late_whether_or_not_they_are_hubs() {
        assert_eq!(late(&[(2, 0.1), (2, 50.0), (2, 0.1), (300, 0.8)]), [1]);
        assert_eq!(late(&[(2, 2.0), (2, 2.0), (2, 2.0), (2, 2.0), (2, 50.0), (300, 10.0)]), [4, 5]);
    }
}
