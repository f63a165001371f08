//! What the leader has learnt of the cluster's speed. It steers plans, and so never bears on a result.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_planner::{Costs, MachineId, is_late, quantile};

use super::context::Context;
use crate::Slack;
use crate::control::RoundTrip;

/// How far back round trips count, and how often they are looked over.
const MEMORY: Duration = Duration::from_secs(2);
const JUDGE_EVERY: Duration = Duration::from_millis(500);
/// A machine that has just been given work is installing its plan and dialling its peers, and probes wait for both.
const WARM_UP: Duration = Duration::from_secs(1);
const FEWEST_TRIPS: usize = 8;
/// The share of a slow machine's round trips that are late.
const LATE_SHARE: f64 = 0.55;
/// Probes queue behind an agent's work. So one that uses this share of a core, and this many times what most do, is
/// late because of its plan. An agent that is held up does no more than its peers, and traces show a weak processor.
const BUSY_SHARE: f64 = 0.06;
const BUSY_FACTOR: f64 = 1.5;
/// A machine that has no work shows nothing of its speed, so it gets another chance after this long. The time
/// doubles with each chance that it wastes.
const FIRST_BAN: Duration = Duration::from_secs(30);
const MOST_DOUBLINGS: u32 = 5;
/// No more than one machine in this many is banned at once, but always this many may be.
const MACHINES_FOR_A_BAN: usize = 20;
const LEAST_BANS: usize = 2;
/// A step waits for its slowest machine. So a ban gains little unless that one lags this many times as much as those
/// that must stay.
const STANDS_OUT: f64 = 2.0;
const BALLASTED_KEPT: usize = 64;
/// For machines on different hosts, until their network has been measured.
const ASSUMED_ROUND_TRIP_SECONDS: f64 = 2e-3;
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
    /// How many are connected.
    pub machines: usize,
    trips: VecDeque<Trip>,
    /// Recent readings of each agent's processor time, with when they came.
    loads: BTreeMap<MachineId, VecDeque<(Duration, u64)>>,
    /// Since when each machine in `trips` has been there.
    in_use: BTreeMap<MachineId, Duration>,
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

impl Trip {
    /// When it should have left, give or take a heartbeat.
    fn due_seconds(&self) -> f64 {
        self.heard.as_secs_f64() - self.overdue_seconds
    }
}

struct Suspect {
    /// How many it is late with.
    peers: usize,
    lag_seconds: f64,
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
                self.in_use.entry(machine).or_insert(now);
                self.in_use.entry(trip.peer).or_insert(now);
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

    pub fn hear_load(&mut self, machine: MachineId, agent_nanos: u64, now: Duration) {
        self.loads.entry(machine).or_default().push_back((now, agent_nanos));
    }

    pub fn is_slow(&self, machine: MachineId) -> bool {
        self.slow.contains_key(&machine)
    }

    pub fn slow_machines(&self) -> impl Iterator<Item = MachineId> {
        self.slow.keys().copied()
    }

    /// Has plans avoid a machine for a while. If no more can be spared, it must be far slower than one that is banned.
    pub fn ban(&mut self, machine: MachineId, lag_seconds: f64, now: Duration) {
        if self.is_slow(machine) {
            return;
        }
        if self.slow.len() >= self.most_bans() {
            let mildest = self.slow.iter().min_by(|a, b| a.1.lag_seconds.total_cmp(&b.1.lag_seconds));
            let Some((&mildest, _)) = mildest.filter(|(_, ban)| lag_seconds > STANDS_OUT * ban.lag_seconds)
            else {
                return;
            };
            self.slow.remove(&mildest);
        }
        tracing::warn!(%machine, lag_seconds, load = self.load(machine), "a machine is slow");
        let offences = self.offences.entry(machine).or_default();
        let until = now + FIRST_BAN * (1 << MOST_DOUBLINGS.min(*offences));
        *offences += 1;
        self.slow.insert(machine, Ban { lag_seconds, until });
        self.verdicts += 1;
    }

    fn most_bans(&self) -> usize {
        LEAST_BANS.max(self.machines / MACHINES_FOR_A_BAN)
    }

    pub fn tick(&mut self, now: Duration) {
        if now - self.judged_at < JUDGE_EVERY * self.slack.factor() {
            return;
        }
        self.judged_at = now;
        self.verdicts += self.slow.extract_if(.., |_, ban| ban.until <= now).count() as u64;
        while self.trips.pop_front_if(|trip| now - trip.heard > MEMORY * self.slack.factor()).is_some() {}
        let ends: BTreeSet<_> = self.trips.iter().flat_map(|trip| trip.ends).collect();
        self.in_use.retain(|machine, _| ends.contains(machine));
        self.loads.retain(|_, readings| {
            readings.retain(|&(heard, _)| now - heard <= MEMORY * self.slack.factor());
            !readings.is_empty()
        });
        if self.trips.len() >= FEWEST_TRIPS {
            // The slower ones queued behind work, which a forecast works out for itself.
            self.round_trip_seconds = quantile(self.trips.iter().map(|trip| trip.seconds).collect(), 0.1);
            self.find_slow_machine().into_iter().for_each(|(machine, lag)| self.ban(machine, lag, now));
        }
    }

    /// The share of a core that a machine's agent has lately used.
    fn load(&self, machine: MachineId) -> Option<f64> {
        let readings = self.loads.get(&machine)?;
        let (&(from, before), &(to, after)) = (readings.front()?, readings.back()?);
        (to > from).then(|| after.saturating_sub(before) as f64 / (to - from).as_nanos() as f64)
    }

    /// Those whose agents have far more to do than most others that are in use.
    fn busy_machines(&self) -> BTreeSet<MachineId> {
        let shares: Vec<_> = self.in_use.keys().filter_map(|&id| Some((id, self.load(id)?))).collect();
        let usual = quantile(shares.iter().map(|&(_, share)| share).collect(), 0.5).unwrap_or(0.0);
        let least = BUSY_SHARE.max(BUSY_FACTOR * usual);
        shares.into_iter().filter(|&(_, share)| share >= least).map(|(machine, _)| machine).collect()
    }

    /// A late machine makes its peers look late too, so only one that is late with about the most peers is named. If
    /// that is merely busy, the others are judged again without it and its like.
    fn find_slow_machine(&self) -> Option<(MachineId, f64)> {
        let (mut suspects, mut excused) = (self.suspects(&BTreeSet::new()), self.busy_machines());
        excused.retain(|busy| suspects.contains_key(busy));
        if likeliest(&suspects).any(|(machine, _)| excused.contains(&machine)) {
            tracing::debug!(?excused, "machines are late because they are busy");
            suspects = self.suspects(&excused);
        }
        let (machine, lag) = likeliest(&suspects).max_by(|a, b| a.1.total_cmp(&b.1))?;
        excused.insert(machine);
        (lag > STANDS_OUT * self.lag_that_stays(&excused)).then_some((machine, lag))
    }

    /// The lag of the slowest machine that would be left, if all the bans that are allowed went to those with most.
    fn lag_that_stays(&self, excused: &BTreeSet<MachineId>) -> f64 {
        let by_machine = self.trips_by_machine(excused);
        let judged = by_machine.values().filter(|trips| trips.len() >= FEWEST_TRIPS);
        let mut times: Vec<_> = judged.filter_map(|trips| median_time(trips)).collect();
        times.sort_by(|a, b| b.total_cmp(a));
        times.get(self.most_bans() - 1).map_or(0.0, |time| time - usual_time(&by_machine))
    }

    /// The trips that count, under each of their ends.
    fn trips_by_machine(&self, excused: &BTreeSet<MachineId>) -> BTreeMap<MachineId, Vec<&Trip>> {
        let mut by_machine: BTreeMap<MachineId, Vec<&Trip>> = BTreeMap::new();
        let counts = |trip: &Trip, end: &MachineId| {
            let warm_at = self.in_use[end] + WARM_UP * self.slack.factor();
            !self.is_slow(*end) && !excused.contains(end) && trip.due_seconds() >= warm_at.as_secs_f64()
        };
        for trip in self.trips.iter().filter(|trip| trip.ends.iter().all(|end| counts(trip, end))) {
            trip.ends.iter().for_each(|&end| by_machine.entry(end).or_default().push(trip));
        }
        by_machine
    }

    /// The machines whose trips are mostly late.
    fn suspects(&self, excused: &BTreeSet<MachineId>) -> BTreeMap<MachineId, Suspect> {
        let by_machine = self.trips_by_machine(excused);
        let usual = usual_time(&by_machine);
        let suspects = by_machine.iter().filter_map(|(&machine, trips)| {
            let late: Vec<&Trip> =
                trips.iter().copied().filter(|trip| is_late(trip.overdue_seconds, usual)).collect();
            // Probes that one pause held up left at different times and come back together, or the other way round.
            let back = late.last()?.heard - late.first()?.heard;
            let left = late.iter().map(|trip| trip.due_seconds());
            let out = left.clone().reduce(f64::max)? - left.reduce(f64::min)?;
            let has_lasted = out.min(back.as_secs_f64()) >= (MEMORY * self.slack.factor() / 2).as_secs_f64();
            let ends: BTreeSet<_> = late.iter().flat_map(|trip| trip.ends).collect();
            (has_lasted && late.len() >= FEWEST_TRIPS && late.len() as f64 >= LATE_SHARE * trips.len() as f64)
                .then_some((
                    machine,
                    Suspect { peers: ends.len() - 1, lag_seconds: median_time(&late)? - usual },
                ))
        });
        suspects.collect()
    }

    fn wire_bytes_per_second(&self) -> Option<f64> {
        let empty = self.round_trip_seconds?;
        let rates = self.ballasted.iter().map(|(bytes, seconds)| bytes / (seconds - empty).max(1e-6));
        // Most shared a link with steps, or met a window that had not opened yet.
        quantile(rates.collect(), 0.95)
    }
}

/// Those that are late with about the most peers, and their lags.
fn likeliest(suspects: &BTreeMap<MachineId, Suspect>) -> impl Iterator<Item = (MachineId, f64)> {
    let most = suspects.values().map(|suspect| suspect.peers).max().unwrap_or(0);
    let likeliest = suspects.iter().filter(move |(_, suspect)| 4 * suspect.peers >= 3 * most);
    likeliest.map(|(&machine, suspect)| (machine, suspect.lag_seconds))
}

fn median_time(trips: &[&Trip]) -> Option<f64> {
    quantile(trips.iter().map(|trip| trip.overdue_seconds).collect(), 0.5)
}

fn usual_time(by_machine: &BTreeMap<MachineId, Vec<&Trip>>) -> f64 {
    quantile(by_machine.values().filter_map(|trips| median_time(trips)).collect(), 0.4).unwrap_or(0.0)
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
    fn a_late_machine_is_banned_only_if_it_is_no_busier_than_the_rest() {
        for (percent, others_percent, bans) in [(60, 5, 0), (20, 20, 1), (3, 1, 1)] {
            let mut gauges = Gauges::default();
            for now in (1..=30).map(|tenths| Duration::from_millis(100 * tenths)) {
                for (from, to) in LINKS {
                    let nanos = if from == 3 || to == 3 { 51_000_000 } else { 1_000_000 };
                    let trip = RoundTrip { peer: MachineId(to), bytes: 0, nanos, overdue_nanos: 0 };
                    gauges.hear(MachineId(from), &[trip], now);
                }
                for machine in 0..5 {
                    let percent = if machine == 3 { percent } else { others_percent };
                    gauges.hear_load(MachineId(machine), now.as_nanos() as u64 * percent / 100, now);
                }
                gauges.tick(now);
            }
            assert_eq!(gauges.slow.len(), bans, "at {percent}% of a core");
        }
    }

    #[test]
    fn probes_that_left_together_show_only_one_bad_moment() {
        let mut gauges = watch(&LINKS, |_, _| false);
        let left = Duration::from_secs(3);
        for from in 10..70 {
            let took = Duration::from_millis(25 * u64::from(from));
            let trip =
                RoundTrip { peer: MachineId(9), bytes: 0, nanos: took.as_nanos() as u64, overdue_nanos: 0 };
            let prompt = RoundTrip { peer: MachineId(0), nanos: 1_000_000, ..trip };
            gauges.hear(MachineId(from), &[trip, prompt, prompt], left + took);
            gauges.tick(left + took);
        }
        assert!(gauges.slow.is_empty());
    }

    /// Ten seconds of 200 machines, each of which probes others in turn and holds probes up for so many ms.
    fn watch_many(lag_ms: impl Fn(u32) -> u64) -> Vec<u32> {
        let mut gauges = Gauges { machines: 200, ..Gauges::default() };
        for turn in 1..=100 {
            let now = Duration::from_millis(100 * u64::from(turn));
            for (from, to) in (0..200).map(|from| (from, (from + 1 + 7 * turn % 199) % 200)) {
                let nanos = 1_000_000 * (1 + lag_ms(from).max(lag_ms(to)));
                gauges.hear(
                    MachineId(from),
                    &[RoundTrip { peer: MachineId(to), bytes: 0, nanos, overdue_nanos: 0 }],
                    now,
                );
            }
            gauges.tick(now);
        }
        gauges.slow_machines().map(|machine| machine.0).collect()
    }

    #[test]
    fn among_noisy_hosts_only_a_machine_that_is_far_worse_is_banned() {
        let noise = |machine: u32| if machine % 29 < 4 { 40 + u64::from(machine % 20) } else { 0 };
        assert_eq!(watch_many(noise), [0; 0]);
        assert_eq!(watch_many(|machine| if machine == 77 { 300 } else { noise(machine) }), [77]);
        assert_eq!(watch_many(|machine| if machine % 50 == 0 { 50 } else { 0 }), [0, 50, 100, 150]);
    }

    #[test]
    fn few_are_banned_at_once_and_a_far_slower_one_takes_the_place_of_the_mildest() {
        let mut gauges = Gauges { machines: 60, ..Gauges::default() };
        for (machine, lag) in (0..).zip([0.03, 0.02, 0.03, 0.035, 0.1]) {
            gauges.ban(MachineId(machine), lag, Duration::ZERO);
        }
        assert_eq!(Vec::from_iter(gauges.slow_machines()), [0, 2, 4].map(MachineId));
    }

    #[test]
    fn a_slow_start_is_forgiven() {
        assert!(watch(&LINKS, |machine, now| machine == 3 && now.as_millis() < 1900).slow.is_empty());
    }

    #[test]
    fn neither_a_hiccup_nor_a_slow_network_bans_anyone() {
        assert!(watch(&LINKS, |machine, now| machine == 3 && now.as_millis() / 800 == 1).slow.is_empty());
        assert!(watch(&LINKS, |_, _| true).slow.is_empty());
    }
}
