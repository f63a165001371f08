//! What the leader has learnt of the cluster's speed. It steers plans, and so never bears on a result.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_planner::{Costs, MachineId, quantile};

use super::context::Context;
use crate::Slack;
use crate::control::RoundTrip;

/// How far back round trips count, and how often they are looked over.
const MEMORY: Duration = Duration::from_secs(2);
const JUDGE_EVERY: Duration = Duration::from_millis(500);
const FEWEST_TRIPS: usize = 8;
/// A round trip is late if it takes this much more than a few times the usual one.
const LEAST_LAG_SECONDS: f64 = 0.01;
const LAG_FACTOR: f64 = 4.0;
/// The share of a slow machine's round trips that are late.
const LATE_SHARE: f64 = 0.55;
/// A machine that has no work shows nothing of its speed, so it gets another chance after this long. The time
/// doubles with each chance that it wastes.
const FIRST_BAN: Duration = Duration::from_secs(30);
const MOST_DOUBLINGS: u32 = 5;
const BALLASTED_KEPT: usize = 64;
/// For machines on different hosts, until their network has been measured.
const ASSUMED_ROUND_TRIP_SECONDS: f64 = 500e-6;
const ASSUMED_BYTES_PER_SECOND: f64 = 250e6;

#[derive(Debug, Default)]
pub(super) struct Gauges {
    /// With the overheads of messages and frames as they were last fitted.
    pub fitted: Costs,
    /// The steps committed in this term, in all workspaces.
    pub steps: u64,
    /// Grows whenever a machine is found slow or gets another chance.
    pub verdicts: u64,
    /// Probes are rarer by this much, so they count for as much longer.
    pub slack: Slack,
    trips: VecDeque<Trip>,
    judged_at: Duration,
    round_trip_seconds: Option<f64>,
    /// The bytes and the seconds of the latest round trips with ballast.
    ballasted: VecDeque<(f64, f64)>,
    slow: BTreeMap<MachineId, Ban>,
    offences: BTreeMap<MachineId, u32>,
}

#[derive(Debug)]
struct Trip {
    ends: [MachineId; 2],
    heard: Duration,
    seconds: f64,
    /// From when it should have left. An agent that is often stopped sends only when it has just woken.
    overdue_seconds: f64,
}

#[derive(Debug)]
struct Ban {
    lag_seconds: f64,
    until: Duration,
}

impl Gauges {
    pub fn hear(&mut self, machine: MachineId, trips: &[RoundTrip], now: Duration) {
        for trip in trips {
            let seconds = trip.nanos as f64 / 1e9;
            if trip.bytes == 0 {
                let overdue_seconds = seconds + trip.overdue_nanos as f64 / 1e9;
                self.trips.push_back(Trip {
                    ends: [machine, trip.peer],
                    heard: now,
                    seconds,
                    overdue_seconds,
                });
            } else {
                self.ballasted.push_front((trip.bytes.into(), seconds));
                self.ballasted.truncate(BALLASTED_KEPT);
            }
        }
    }

    pub fn is_slow(&self, machine: MachineId) -> bool {
        self.slow.contains_key(&machine)
    }

    /// Has plans avoid a machine for a while.
    pub fn ban(&mut self, machine: MachineId, lag_seconds: f64, now: Duration) {
        if !self.is_slow(machine) {
            tracing::warn!(%machine, lag_seconds, "a machine is slow");
            let offences = self.offences.entry(machine).or_default();
            let until = now + FIRST_BAN * (1 << MOST_DOUBLINGS.min(*offences));
            *offences += 1;
            self.slow.insert(machine, Ban { lag_seconds, until });
            self.verdicts += 1;
        }
    }

    pub fn tick(&mut self, now: Duration) {
        if now - self.judged_at < JUDGE_EVERY * self.slack.factor() {
            return;
        }
        self.judged_at = now;
        self.verdicts += self.slow.extract_if(.., |_, ban| ban.until <= now).count() as u64;
        while self.trips.pop_front_if(|trip| now - trip.heard > MEMORY * self.slack.factor()).is_some() {}
        if self.trips.len() >= FEWEST_TRIPS {
            // The slower ones queued behind work, which a forecast works out for itself.
            self.round_trip_seconds = quantile(self.trips.iter().map(|trip| trip.seconds).collect(), 0.25);
            self.find_slow_machine().into_iter().for_each(|(machine, lag)| self.ban(machine, lag, now));
        }
    }

    /// A slow machine makes its peers look slow too, so only the one that is late with the most peers is named.
    fn find_slow_machine(&self) -> Option<(MachineId, f64)> {
        let mut by_machine: BTreeMap<MachineId, Vec<&Trip>> = BTreeMap::new();
        for trip in self.trips.iter().filter(|trip| !trip.ends.iter().any(|&end| self.is_slow(end))) {
            trip.ends.iter().for_each(|&end| by_machine.entry(end).or_default().push(trip));
        }
        let time_of =
            |trips: &[&Trip], share| quantile(trips.iter().map(|trip| trip.overdue_seconds).collect(), share);
        let usual = quantile(by_machine.values().filter_map(|trips| time_of(trips, 0.5)).collect(), 0.4)?;
        let suspects = by_machine.iter().filter_map(|(&machine, trips)| {
            let is_late = |trip: &&Trip| trip.overdue_seconds > LAG_FACTOR * usual + LEAST_LAG_SECONDS;
            let late: Vec<&Trip> = trips.iter().copied().filter(is_late).collect();
            let has_lasted = late.last()?.heard - late.first()?.heard >= MEMORY * self.slack.factor() / 2;
            let ends: BTreeSet<_> = late.iter().flat_map(|trip| trip.ends).collect();
            (has_lasted && late.len() >= FEWEST_TRIPS && late.len() as f64 >= LATE_SHARE * trips.len() as f64)
                .then_some((ends.len(), machine, time_of(&late, 0.5)? - usual))
        });
        suspects.max_by_key(|&(peers, ..)| peers).map(|(_, machine, lag)| (machine, lag))
    }

    fn wire_bytes_per_second(&self) -> Option<f64> {
        let empty = self.round_trip_seconds?;
        let rates = self.ballasted.iter().map(|(bytes, seconds)| bytes / (seconds - empty).max(1e-6));
        quantile(rates.collect(), 0.75)
    }
}

impl Context {
    /// The best that is known of what things cost, apart from any one step's instructions.
    pub fn costs(&self) -> Costs {
        let gauges = &self.gauges;
        let lags = gauges.slow.iter().map(|(&machine, ban)| (machine, ban.lag_seconds)).collect();
        let mut costs = Costs { lags, ..gauges.fitted.clone() };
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Three seconds in which each link is probed ten times a second, and those of one machine are 50 ms late.
    fn watch(links: &[(u32, u32)], is_late: impl Fn(u32, Duration) -> bool) -> Gauges {
        let mut gauges = Gauges::default();
        for now in (1..=30).map(|tenths| Duration::from_millis(100 * tenths)) {
            for &(from, to) in links {
                let nanos = if is_late(from, now) || is_late(to, now) { 51_000_000 } else { 1_000_000 };
                gauges.hear(
                    MachineId(from),
                    &[RoundTrip { peer: MachineId(to), bytes: 0, nanos, overdue_nanos: 0 }],
                    now,
                );
            }
            gauges.tick(now);
        }
        gauges
    }

    const LINKS: [(u32, u32); 6] = [(0, 1), (0, 2), (0, 3), (1, 2), (2, 3), (3, 4)];

    #[test]
    fn a_slow_machine_is_banned_for_a_while_and_its_only_peer_is_not() {
        let mut gauges = watch(&LINKS, |machine, _| machine == 3);
        assert_eq!(Vec::from_iter(gauges.slow.keys()), [&MachineId(3)]);
        gauges.tick(2 * FIRST_BAN);
        assert!(gauges.slow.is_empty() && gauges.verdicts == 2);
    }

    #[test]
    fn neither_a_hiccup_nor_a_slow_network_bans_anyone() {
        assert!(watch(&LINKS, |machine, now| machine == 3 && now.as_millis() / 800 == 1).slow.is_empty());
        assert!(watch(&LINKS, |_, _| true).slow.is_empty());
    }
}
