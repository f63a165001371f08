//! What the leader has learnt of the network's speed. It steers plans, and so never bears on a result.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stepwise_planner::{Costs, Overheads, quantile};
use stepwise_program::MachineId;
use stepwise_protocol::control::RoundTrip;

/// How often the round trips are looked over.
const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// How many round trips between agents must have been measured before any estimate is made from them.
const FEWEST_TRIPS: usize = 8;
/// How many of the newest empty echoes the network's round trip is estimated from.
const TRIPS_KEPT: usize = 512;
/// How many of the newest padded echoes the network's bandwidth is estimated from.
const PADDED_KEPT: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Gauges {
    /// What the reviews of all plans have shown of the costs of transfers.
    overheads: Overheads,
    /// The costs of transfers and wake-ups for a step that has not been reviewed itself.
    pub fitted: Costs,
    /// The steps committed in this term, in all workspaces.
    pub steps: u64,
    /// The seconds of the latest round trips between agents.
    trips: VecDeque<f64>,
    reviewed_at: Duration,
    pub round_trip_seconds: Option<f64>,
    /// The bytes and the seconds of the latest round trips with padding.
    padded: VecDeque<(f64, f64)>,
    /// What each machine's link carried in a second, when it was last full.
    link_rates: BTreeMap<MachineId, f32>,
}

impl Gauges {
    /// Takes in what one plan's review has found.
    pub fn note_fit(&mut self, overheads: Overheads, costs: &Costs) {
        let Costs { message_latency_seconds, wake_jitter_seconds, .. } = *costs;
        self.overheads.add(overheads);
        self.fitted = Costs { message_latency_seconds, wake_jitter_seconds, ..self.overheads.costs() };
    }

    pub fn hear(&mut self, trips: &[RoundTrip]) {
        for trip in trips {
            let seconds = trip.nanos as f64 / 1e9;
            if trip.bytes == 0 {
                self.trips.push_front(seconds);
            } else {
                self.padded.push_front((trip.bytes.into(), seconds));
            }
        }
        self.trips.truncate(TRIPS_KEPT);
        self.padded.truncate(PADDED_KEPT);
    }

    pub fn tick(&mut self, now: Duration) {
        if now - self.reviewed_at >= REVIEW_EVERY && self.trips.len() >= FEWEST_TRIPS {
            self.reviewed_at = now;
            // The slower ones queued behind work, which a forecast works out for itself.
            self.round_trip_seconds = quantile(self.trips.iter().copied().collect(), 0.1);
        }
    }

    pub fn hear_link_rate(&mut self, machine: MachineId, rate: Option<f32>) {
        self.link_rates.extend(rate.filter(|&rate| rate > 0.0).map(|rate| (machine, rate)));
    }

    /// Full links tell it best, if those of most of these machines have been. An echo may pass in a burst, or wait behind a step.
    pub fn wire_bytes_per_second(&self, machines: &[MachineId]) -> Option<f64> {
        let full =
            Vec::from_iter(machines.iter().filter_map(|it| self.link_rates.get(it)).map(|&it| f64::from(it)));
        if 2 * full.len() > machines.len() {
            // The slower ones were held up by their receivers.
            return quantile(full, 0.75);
        }
        let empty = self.round_trip_seconds?;
        let rates = self.padded.iter().map(|(bytes, seconds)| bytes / (seconds - empty).max(1e-6));
        // Most shared a link with steps, or met a window that had not opened yet.
        quantile(rates.collect(), 0.95)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_links_outweigh_echoes_only_if_most_are_full() {
        let (mut gauges, machines) = (Gauges::default(), [0, 1, 2, 3, 4].map(MachineId));
        let trip = |bytes, nanos| RoundTrip { peer: MachineId(0), bytes, nanos };
        gauges.hear(&[[trip(0, 1_000_000); FEWEST_TRIPS], [trip(500_000, 2_000_000); FEWEST_TRIPS]].concat());
        gauges.tick(REVIEW_EVERY);
        let rates = [1e6, 125e6, 125e6].into_iter().zip(machines).map(|(rate, machine)| {
            gauges.hear_link_rate(machine, Some(rate));
            (gauges.wire_bytes_per_second(&machines).unwrap() / 1e6).round()
        });
        assert_eq!(Vec::from_iter(rates), [500.0, 500.0, 125.0]);
    }
}
