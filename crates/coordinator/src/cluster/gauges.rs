//! What the leader has learnt of the network's speed. It steers plans, and so never bears on a result.

use std::collections::VecDeque;
use std::time::Duration;

use stepwise_planner::{Costs, Overheads, quantile};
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

    pub fn wire_bytes_per_second(&self) -> Option<f64> {
        let empty = self.round_trip_seconds?;
        let rates = self.padded.iter().map(|(bytes, seconds)| bytes / (seconds - empty).max(1e-6));
        // Most shared a link with steps, or met a window that had not opened yet.
        quantile(rates.collect(), 0.95)
    }
}
