//! Where the parts of an exchange run.

use std::ops::Range;

use rustc_hash::FxHashMap;
use stepwise_program::{Hub, MachineId, Place};

use crate::fan::local_subtrees;
use crate::place::Incumbents;
use crate::{Costs, Measure, quantile};

/// A machine is as good a host as the steadiest of its group, unless it is over this many times as unsteady.
const TOLERATED_UNSTEADINESS: f64 = 2.0;
/// Sending takes processor time too, so a machine at less than this speed is spared however few replicas it has.
const SLOWEST_HOST: f64 = 0.45;
/// Beside a step this long, new connections take no time.
const LONG_STEP_SECONDS: f64 = 0.25;

/// An aligned subtree of replicas, and a place where they meet.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(in crate::lower) struct Subtree {
    pub replicas: Range<usize>,
    pub place: Place,
}

impl Subtree {
    /// The largest that each lie in one place, given that of each replica.
    pub fn local(places: impl IntoIterator<Item = Place>) -> Vec<Self> {
        let places = Vec::from_iter(places);
        let subtree = |replicas: Range<usize>| Self { place: places[replicas.start], replicas };
        local_subtrees(&places).into_iter().map(subtree).collect()
    }

    /// The largest that each lie on one machine, at its agent.
    pub fn on_machines(machines: impl IntoIterator<Item = MachineId>) -> Vec<Self> {
        Self::local(machines.into_iter().map(Place::Agent))
    }
}

/// Why a place had better host nothing, the gravest last.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Burden {
    #[default]
    None,
    /// It is slow, but has so few replicas that it has time to spare.
    Slow,
    /// It ends its replicas well after the others, or is too slow even to fill its link.
    Late,
    /// It has taken over a slow or lost one's replicas, and sends a further sum for them.
    FurtherSum,
}

/// In a short step there are none unless some place is slow, since other hosts would need new connections.
fn burdens(members: &[Subtree], costs: &Costs) -> FxHashMap<Place, Burden> {
    let measure = |place: Place| costs.measure(place.machine());
    if costs.usual_seconds < LONG_STEP_SECONDS && !members.iter().any(|it| measure(it.place).is_slow()) {
        return FxHashMap::default();
    }
    let mut shares = FxHashMap::<Place, (f64, usize)>::default();
    for Subtree { replicas, place } in members {
        let share = shares.entry(*place).or_default();
        *share = (share.0 + replicas.len() as f64, share.1 + 1);
    }
    let median = |values: Vec<f64>| quantile(values, 0.5).expect("there are members");
    let usual_replicas = median(shares.values().map(|it| it.0).collect());
    let usual_pace = median(shares.iter().map(|(&place, it)| measure(place).speed / it.0).collect());
    let burden = |(place, (replicas, sums)): (Place, (f64, usize))| match measure(place) {
        _ if replicas > usual_replicas && sums > 1 => Burden::FurtherSum,
        Measure { speed, .. } if speed < SLOWEST_HOST || Measure::is_slower(speed / replicas, usual_pace) => {
            Burden::Late
        }
        measure if measure.is_slow() => Burden::Slow,
        _ => Burden::None,
    };
    shares.into_iter().map(|share| (share.0, burden(share))).collect()
}

/// How many of these places have enough to do without hosting.
pub(in crate::lower) fn count_burdened(members: &[Subtree], costs: &Costs) -> usize {
    burdens(members, costs).into_values().filter(|&burden| burden >= Burden::Late).count()
}

/// How many parts of one level each place has.
pub(super) type Loads = FxHashMap<Place, usize>;

/// The host of each of a group's sets of stripes, among the places of its members.
///
/// A new host needs new connections, which hold up a change of plan. So each set stays where it was, or else has a fixed position among the
/// group's replicas, and goes to the member there.
/// Only if that one has a part already, or quicker or steadier ones are to spare, does the nearest of the least loaded take it.
pub(super) fn appoint(
    members: &[Subtree],
    (sets, hub): (usize, impl Fn(MachineId, usize) -> Hub),
    loads: &mut Loads,
    costs: &Costs,
    incumbents: &Incumbents,
) -> Vec<Place> {
    let runs = Vec::from_iter(members.chunk_by(|a, b| a.place == b.place).map(|run| &run[0]));
    let unsteadiness = |at: usize| incumbents.unsteadiness(hub(runs[at].place.machine(), 0), costs);
    let mut ranked = Vec::from_iter((0..runs.len()).map(unsteadiness));
    ranked.sort_by(f64::total_cmp);
    let tolerated = ranked[sets.min(runs.len()) - 1].max(TOLERATED_UNSTEADINESS * ranked[0]);
    let (start, end) = (members[0].replicas.start, members[members.len() - 1].replicas.end);
    let position = |set: usize| {
        let replica = end - 1 - (2 * set + 1) * (end - start) / (2 * sets);
        runs.partition_point(|run| run.replicas.start <= replica) - 1
    };
    let burdens = burdens(members, costs);
    let rank = |at: usize, loads: &Loads| {
        let place = runs[at].place;
        (
            loads.get(&place).copied().unwrap_or(0),
            burdens.get(&place).copied().unwrap_or_default(),
            unsteadiness(at) > tolerated,
        )
    };
    let take = |at: usize, loads: &mut Loads| {
        *loads.entry(runs[at].place).or_default() += 1;
        runs[at].place
    };
    let mut keep = |set: usize| {
        let had_it =
            |run: &&Subtree| matches!(run.place, Place::Agent(it) if incumbents.hubs.contains(&hub(it, set)));
        // Ends have the same peers, whichever stripe each has.
        let at = runs.iter().position(had_it).filter(|&at| !hub(runs[at].place.machine(), set).is_end)?;
        matches!(rank(at, loads), (_, Burden::None, false)).then(|| take(at, loads))
    };
    let mut fixed = Vec::from_iter((0..sets).map(&mut keep));
    for (set, host) in fixed.iter_mut().enumerate().filter(|(_, host)| host.is_none()) {
        *host = (rank(position(set), loads) == (0, Burden::None, false)).then(|| take(position(set), loads));
    }
    let mut substitute = |wanted: usize| {
        let at = (0..runs.len()).min_by_key(|&at| (rank(at, loads), at.abs_diff(wanted)));
        take(at.expect("a group has members"), loads)
    };
    (0..sets).map(|set| fixed[set].unwrap_or_else(|| substitute(position(set)))).collect()
}
