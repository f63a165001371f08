//! Fits the costs to what a plan was seen to do.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stepwise_graph::NodeId;
use stepwise_program::{MachineId, Place};

use super::{Kind, Model, Overheads, Priced, steady};
use crate::costs::Timings;
use crate::{Cluster, Costs, SentBytes};

/// Few rounds, so that what the measurements cannot tell apart keeps its usual proportions.
const FITTING_ROUNDS: usize = 12;
/// See [`Timings::overhead`].
const USUAL_OVERHEAD: f64 = 0.03;
/// A longer wait is one machine's stall, and says nothing of the others.
const LONGEST_WAKE_SECONDS: f64 = 5e-3;
/// More comes only from bursts that take every core, and the rest of a step is free of those.
const MOST_JITTER_SECONDS: f64 = 150e-6;
/// Where all machines share one host, long waits are mostly for a core, and a forecast works those out for itself.
const MOST_JITTER_ON_ONE_HOST_SECONDS: f64 = 75e-6;

/// What was measured while a plan ran. It may cover only some of the plan's machines.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    /// The instructions that were timed.
    pub timings: Vec<Timing>,
    /// The time from send to receive of each message between an agent and an idle task.
    pub wake_seconds: Vec<f64>,
    /// The processor time that each machine spent on a step. Empty if other work had a part in that.
    pub spent: BTreeMap<MachineId, Spent>,
    /// What the processes sent.
    pub sent_bytes: SentBytes,
}

/// The time that one process gave in a step to one node's instructions of one name.
#[derive(Clone, Debug)]
pub struct Timing {
    /// The process.
    pub place: Place,
    /// The node.
    pub node: NodeId,
    /// As [`Action::name`](stepwise_program::Action::name) gives it.
    pub name: String,
    /// In the median step, which leaves out most interruptions.
    pub usual_seconds: f64,
}

/// One machine's processor time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spent {
    /// Its agent's.
    pub agent_seconds: f64,
    /// All its tasks'.
    pub task_seconds: f64,
}

/// What an observation shows.
#[derive(Clone, Debug)]
pub struct Calibration {
    /// The costs as before, but for those that were measured.
    pub costs: Costs,
    /// What it says of other plans' transfers.
    pub overheads: Overheads,
    /// What the processes sent.
    pub sent_bytes: SentBytes,
}

/// A timing, and its estimate.
type Sample<'a> = (&'a Timing, f64);

impl Model {
    /// Fits the costs of instructions, messages and frames.
    pub fn calibrate(&self, seen: &Observation, cluster: &Cluster, costs: &Costs) -> Calibration {
        let mut estimates: FxHashMap<(Place, NodeId, &str), f64> = FxHashMap::default();
        for job in self.jobs.iter() {
            if let Kind::Work { node, name, seconds, cold_bytes } = job.kind {
                let key = (self.places[job.process as usize], node, name);
                *estimates.entry(key).or_default() +=
                    costs.instruction_seconds + seconds + costs.handover(cold_bytes);
            }
        }
        let estimate = |timing: &Timing| estimates.get(&(timing.place, timing.node, &timing.name)).copied();
        let samples: Vec<Sample> =
            seen.timings.iter().filter_map(|timing| Some((timing, estimate(timing)?))).collect();
        let mut costs = Costs { timings: fit_timings(&samples, &costs.timings).into(), ..costs.clone() };
        let overheads = self.fit_overheads(&seen.spent, cluster, &mut costs);
        self.fit_wakes(&seen.wake_seconds, cluster, &mut costs);
        Calibration { costs, overheads, sent_bytes: seen.sent_bytes.clone() }
    }

    /// The quick wake-ups give the latency. The others waited for a core, which a forecast works out for itself, or
    /// else met with jitter.
    fn fit_wakes(&self, wakes: &[f64], cluster: &Cluster, costs: &mut Costs) {
        let Some(quick) = quantile(wakes.to_vec(), 0.25) else { return };
        let mean = wakes.iter().map(|wake| wake.min(LONGEST_WAKE_SECONDS)).sum::<f64>() / wakes.len() as f64;
        costs.message_latency_seconds = (quick - costs.message_seconds).clamp(2e-6, 1e-3);
        let unexplained = mean - quick - steady::core_wait(&Priced::new(self, cluster, costs));
        let most =
            if costs.shared_cores.is_some() { MOST_JITTER_ON_ONE_HOST_SECONDS } else { MOST_JITTER_SECONDS };
        costs.wake_jitter_seconds = (costs.wake_jitter_seconds + unexplained.clamp(0.0, most)) / 2.0;
    }

    /// Whatever processor time the instructions do not explain went on messages, frames and their bytes, or else on
    /// interruptions and page faults, which grow with the instructions' own time.
    fn fit_overheads(
        &self,
        spent: &BTreeMap<MachineId, Spent>,
        cluster: &Cluster,
        costs: &mut Costs,
    ) -> Overheads {
        let (priced, usual) = (Priced::new(self, cluster, costs), Costs::default());
        let mut rows: BTreeMap<(MachineId, bool), (f64, [f64; 4])> = BTreeMap::new();
        for (&machine, spent) in spent {
            rows.insert((machine, false), (spent.agent_seconds, [0.0; 4]));
            rows.insert((machine, true), (spent.task_seconds, [0.0; 4]));
        }
        for (job, seconds) in self.jobs.iter().zip(&priced.seconds) {
            let place = self.places[job.process as usize];
            let Some((unexplained, parts)) =
                rows.get_mut(&(place.machine(), matches!(place, Place::Task(_))))
            else {
                continue;
            };
            let (messages, frames, bytes) = match job.kind {
                Kind::Work { .. } => {
                    let usual =
                        seconds * priced.core_shares[job.process as usize] / (1.0 + costs.timings.overhead);
                    *unexplained -= usual;
                    parts[3] += USUAL_OVERHEAD * usual;
                    continue;
                }
                Kind::Message { share, .. } => (share, 0.0, 0),
                Kind::Frame { bytes, share, .. } => (0.0, share, bytes),
                Kind::Launch { messages, frames } => (f64::from(messages), f64::from(frames), 0),
            };
            parts[0] += messages * usual.message_seconds;
            parts[1] += frames * usual.frame_seconds;
            parts[2] += bytes as f64 / usual.socket_bytes_per_second;
        }
        let rows = Vec::from_iter(rows.into_values());
        let [message, frame, byte, overhead] = fit_scales(&rows);
        if let Some(scale) = overhead {
            Arc::make_mut(&mut costs.timings).overhead = USUAL_OVERHEAD * scale;
        }
        costs.message_seconds = message.map_or(costs.message_seconds, |scale| usual.message_seconds * scale);
        costs.frame_seconds = frame.map_or(costs.frame_seconds, |scale| usual.frame_seconds * scale);
        if let Some(rate) = byte.map(|scale| usual.socket_bytes_per_second / scale) {
            costs.network_bytes_per_second =
                if costs.has_slower_wire() { rate.min(costs.network_bytes_per_second) } else { rate };
            costs.socket_bytes_per_second = rate;
        }
        let total: f64 = spent.values().map(|spent| spent.agent_seconds + spent.task_seconds).sum();
        let share = |part: usize| (rows.iter().map(|(_, parts)| parts[part]).sum::<f64>() / total).min(1.0);
        Overheads::of_fit([message, frame, byte], [0, 1, 2].map(share))
    }
}

/// Positive scales for the parts, so that each row's add up to about its total, and all rows' to theirs. These are
/// Richardson and Lucy's multiplicative updates.
fn fit_scales(rows: &[(f64, [f64; 4])]) -> [Option<f64>; 4] {
    let weights = [0, 1, 2, 3].map(|part| rows.iter().map(|(_, parts)| parts[part]).sum::<f64>());
    let mut scales = [1.0; 4];
    for _ in 0..FITTING_ROUNDS {
        let mut shares = [0.0; 4];
        for (total, parts) in rows {
            let fitted: f64 = parts.iter().zip(scales).map(|(part, scale)| part * scale).sum();
            for part in (0..4).filter(|&part| parts[part] > 0.0) {
                shares[part] += total.max(0.0) * parts[part] * scales[part] / fitted;
            }
        }
        scales =
            [0, 1, 2, 3].map(|part| (shares[part] / weights[part].max(f64::MIN_POSITIVE)).clamp(0.1, 30.0));
    }
    [0, 1, 2, 3].map(|part| (weights[part] > 0.0).then_some(scales[part]))
}

/// Each node's factor is that of its median replica, so that one slow machine does not make the node look dear.
fn fit_timings(samples: &[Sample], before: &Timings) -> Timings {
    let mut by_node: BTreeMap<(&str, NodeId), Vec<(f64, f64)>> = BTreeMap::new();
    for (timing, estimate) in samples {
        by_node.entry((&timing.name, timing.node)).or_default().push((timing.usual_seconds, *estimate));
    }
    let mut timings = before.clone();
    let mut by_name: BTreeMap<&str, (f64, f64)> = BTreeMap::new();
    for ((name, node), pairs) in by_node {
        let median =
            quantile(pairs.iter().map(|(took, estimate)| took / estimate).collect(), 0.5).unwrap_or(1.0);
        // Estimates that differ from place to place may be wrong by different factors, so outliers are only trimmed.
        let took: f64 = pairs.iter().map(|(took, estimate)| took.min(4.0 * median * estimate)).sum();
        let estimated: f64 = pairs.iter().map(|(_, estimate)| estimate).sum();
        timings.note(name, Some(node), took / estimated);
        let totals = by_name.entry(name).or_default();
        *totals = (totals.0 + took, totals.1 + estimated);
    }
    by_name.into_iter().for_each(|(name, (took, estimated))| timings.note(name, None, took / estimated));
    timings
}

/// The value that this share of the others lie below.
pub fn quantile(mut values: Vec<f64>, share: f64) -> Option<f64> {
    let position = (values.len().checked_sub(1)? as f64 * share) as usize;
    Some(*values.select_nth_unstable_by(position, f64::total_cmp).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scales_are_found_for_the_parts_that_occur() {
        let rows =
            [(6.0, [2.0, 0.0, 0.0, 0.0]), (3.0 + 2.0, [1.0, 4.0, 0.0, 0.0]), (1.0, [0.0, 2.0, 0.0, 0.0])];
        let [Some(first), Some(second), None, None] = fit_scales(&rows) else { panic!("two parts occur") };
        assert!((first - 3.0).abs() < 0.01 && (second - 0.5).abs() < 0.01, "{first} {second}");
    }
}
