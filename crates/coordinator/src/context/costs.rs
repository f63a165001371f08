//! The costs that the planner goes by, from the gauges and the hosts.

use std::collections::BTreeMap;

use stepwise_planner::{Costs, quantile};

use super::Context;

/// The round trip that is assumed between machines on different hosts, until it has been measured.
const ASSUMED_ROUND_TRIP_SECONDS: f64 = 2e-3;
/// The bandwidth that is assumed between machines on different hosts, until it has been measured.
const ASSUMED_BYTES_PER_SECOND: f64 = 250e6;
/// Echoes cannot show this. It is what fits the paces of the main job's exchanges between virtual machines.
const LINK_FRAME_SECONDS: f64 = 80e-6;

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
        let measures = self.health.measures().clone();
        let mut costs = Costs { measures, ..fitted.unwrap_or(&gauges.fitted).clone() };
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
            costs.link_frame_seconds = LINK_FRAME_SECONDS;
            round_trip = round_trip.or(Some(ASSUMED_ROUND_TRIP_SECONDS));
            let connected = Vec::from_iter(self.members.by_connection.values().copied());
            let wire = gauges.wire_bytes_per_second(&connected).unwrap_or(ASSUMED_BYTES_PER_SECOND);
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
