//! Where the parts of an exchange run.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use stepwise_program::{MachineId, Place};

use crate::Costs;
use crate::fan::local_subtrees;

/// A machine is as good a host as the steadiest of its group, unless it is over this many times as unsteady.
const TOLERATED_UNSTEADINESS: f64 = 2.0;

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

/// The places among these that have enough to do without hosting: those that are slow, and those that have taken over a slow one's replicas.
pub(in crate::lower) fn burdened(members: &[Subtree], costs: &Costs) -> FxHashSet<Place> {
    let is_slow = |place: Place| costs.measure(place.machine()).speed < 1.0;
    let (runs, mut seen) =
        (members.chunk_by(|a, b| a.place == b.place).map(|run| run[0].place), FxHashSet::default());
    let has_slow = members.iter().any(|it| is_slow(it.place));
    runs.filter(|&place| has_slow && (!seen.insert(place) || is_slow(place))).collect()
}

/// How many parts of one level each place has.
pub(super) type Loads = FxHashMap<Place, usize>;

/// The host of each of a group's sets of stripes, among the places of its members.
///
/// A new host needs new connections, which hold up a change of plan. So each set has a fixed position among the group's replicas, and goes
/// to the member there. Only if that one has a part already, or quicker or steadier ones are to spare, does the nearest of the least loaded take it.
pub(super) fn appoint(members: &[Subtree], sets: usize, loads: &mut Loads, costs: &Costs) -> Vec<Place> {
    let runs = Vec::from_iter(members.chunk_by(|a, b| a.place == b.place).map(|run| &run[0]));
    let unsteadiness = |at: usize| costs.unsteadiness(runs[at].place.machine());
    let mut ranked = Vec::from_iter((0..runs.len()).map(unsteadiness));
    ranked.sort_by(f64::total_cmp);
    let tolerated = ranked[sets.min(runs.len()) - 1].max(TOLERATED_UNSTEADINESS * ranked[0]);
    let (start, end) = (members[0].replicas.start, members[members.len() - 1].replicas.end);
    let position = |set: usize| {
        let replica = end - 1 - (2 * set + 1) * (end - start) / (2 * sets);
        runs.partition_point(|run| run.replicas.start <= replica) - 1
    };
    let burdened = burdened(members, costs);
    let rank = |at: usize, loads: &Loads| {
        let place = runs[at].place;
        (loads.get(&place).copied().unwrap_or(0), burdened.contains(&place), unsteadiness(at) > tolerated)
    };
    let take = |at: usize, loads: &mut Loads| {
        *loads.entry(runs[at].place).or_default() += 1;
        runs[at].place
    };
    let fixed =
        (0..sets).map(position).map(|at| (rank(at, loads) == (0, false, false)).then(|| take(at, loads)));
    let fixed = Vec::from_iter(fixed);
    let mut substitute = |wanted: usize| {
        let at = (0..runs.len()).min_by_key(|&at| (rank(at, loads), at.abs_diff(wanted)));
        take(at.expect("a group has members"), loads)
    };
    (0..sets).map(|set| fixed[set].unwrap_or_else(|| substitute(position(set)))).collect()
}
