//! What the leader has learnt of the network's speed. It steers plans, and so never bears on a result.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stepwise_planner::{Costs, Overheads, quantile};
use stepwise_protocol::control::RoundTrip;

use crate::context::Context;

/// How often the round trips are looked over.
const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// How many round trips between agents must have been measured before any estimate is made from them.
const FEWEST_TRIPS: usize = 8;
/// How many of the newest empty echoes the network's round trip is estimated from.
const TRIPS_KEPT: usize = 512;
/// How many of the newest padded echoes the network's bandwidth is estimated from.
const PADDED_KEPT: usize = 64;
/// The round trip that is assumed between machines on different hosts, until it has been measured.
const ASSUMED_ROUND_TRIP_SECONDS: f64 = 2e-3;
/// The bandwidth that is assumed between machines on different hosts, until it has been measured.
const ASSUMED_BYTES_PER_SECOND: f64 = 250e6;
/// Echoes cannot show this. It is what fits the paces of the main job's exchanges between virtual machines.
const LINK_FRAME_SECONDS: f64 = 80e-6;

#[derive(Debug, Default)]
pub(crate) struct Gauges {
    /// What the reviews of all plans have shown of the costs of transfers.
    overheads: Overheads,
    /// The costs of transfers and wake-ups for a step that has not been reviewed itself.
    fitted: Costs,
    /// The steps committed in this term, in all workspaces.
    pub steps: u64,
    /// The seconds of the latest round trips between agents.
    trips: VecDeque<f64>,
    reviewed_at: Duration,
    round_trip_seconds: Option<f64>,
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

    fn wire_bytes_per_second(&self) -> Option<f64> {
        let empty = self.round_trip_seconds?;
        let rates = self.padded.iter().map(|(bytes, seconds)| bytes / (seconds - empty).max(1e-6));
        // Most shared a link with steps, or met a window that had not opened yet.
        quantile(rates.collect(), 0.95)
    }
}

impl Context {
    /// Whether all the machines that are connected share one host.
    pub fn is_on_one_host(&self) -> bool {
        let connected = self.members.machines.iter().filter(|machine| machine.connection.is_some());
        let mut hosts = connected.map(|machine| machine.host.id);
        hosts.next().is_some_and(|first| hosts.all(|host| host == first))
    }

    /// The best that is known of what things cost, apart from any one step's instructions. A step that has been reviewed gives the
    /// costs that were `fitted` to it.
    pub fn costs(&self, fitted: Option<&Costs>) -> Costs {
        let gauges = &self.gauges;
        let lags = self.health.stragglers().map(|it| (it.machine, it.lag.as_secs_f64())).collect();
        let mut costs = Costs { lags, ..fitted.unwrap_or(&gauges.fitted).clone() };
        let mut hosts: BTreeMap<u64, (u32, u32)> = BTreeMap::new();
        for machine in self.members.machines.iter().filter(|machine| machine.connection.is_some()) {
            hosts.entry(machine.host.id).or_insert((machine.host.cores, 0)).1 += 1;
        }
        let shares = hosts.values().map(|&(cores, machines)| f64::from(cores.div_ceil(machines)));
        let mut round_trip = gauges.round_trip_seconds;
        costs.network_bytes_per_second = costs.socket_bytes_per_second;
        if hosts.len() > 1 {
            costs.machine_cores =
                quantile(shares.collect(), 0.5).map(|cores| cores as u32).filter(|&cores| cores > 0);
            costs.stolen_shares = self.members.machines.iter().map(|it| it.health.stolen_share).collect();
            costs.link_frame_seconds = LINK_FRAME_SECONDS;
            round_trip = round_trip.or(Some(ASSUMED_ROUND_TRIP_SECONDS));
            let wire = gauges.wire_bytes_per_second().unwrap_or(ASSUMED_BYTES_PER_SECOND);
            costs.network_bytes_per_second = wire.min(costs.socket_bytes_per_second);
        } else {
            costs.shared_cores = hosts.into_values().map(|(cores, _)| cores).find(|&cores| cores > 0);
        }
        if let Some(seconds) = round_trip {
            costs.frame_latency_seconds = (seconds / 2.0 - 2.0 * costs.frame_seconds).max(seconds / 8.0);
        }
        costs
    }
}
