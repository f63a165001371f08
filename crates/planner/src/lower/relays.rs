//! A level of relays between many machines that have replicas and many that hold shards.
//!
//! The first form groups, and the second sets. One machine of each group merges all that the group has for one set, and hands
//! out all that comes back from it. There are about as many sets as a group has machines, so that they share the work. Rows and the
//! stripes of dense variables take the same relays, and so share their frames.

use std::ops::Range;

use rustc_hash::FxHashMap;
use stepwise_program::MachineId;

use crate::Costs;
use crate::fan::{aligned_parts, ranges};

/// Beyond this there are relays whatever a hop costs, so that no machine's connections grow with the cluster.
pub(super) const MOST_PEERS: usize = 128;
/// The planner compares plans with and without relays if replicas are on at least this many machines.
const FEWEST_RELAYED: usize = 20;
/// A machine whose host steals more than this share of its time is a relay only if its group has no other to spare.
const MOST_STOLEN_FROM_A_RELAY: f64 = 0.05;

/// The numbers of machines at the two ends of an exchange.
#[derive(Clone, Copy)]
pub(crate) struct Ends {
    pub sources: usize,
    pub holders: usize,
}

impl Ends {
    /// Whether one level would give some machine too many peers.
    pub fn need_relays(self) -> bool {
        self.can_have_relays() && self.sources.max(self.holders) > MOST_PEERS
    }

    /// Whether they need relays, or else are many and are in a plan that prefers them.
    pub fn have_relays(self, are_preferred: bool) -> bool {
        self.need_relays() || are_preferred && self.can_have_relays() && self.sources >= FEWEST_RELAYED
    }

    /// Whether there are relays, after whose sums a holder gets no more of a dense gradient than a node of a binary tree would.
    pub fn suit_stripes(self) -> bool {
        self.need_relays() && self.sources > self.holders && self.sources <= 2 * self.holders * self.radix()
    }

    /// Whether relays save more time in frames than their hop takes, if each source has so many bytes.
    pub fn gain_from_relays(self, bytes: u64, costs: &Costs) -> bool {
        let (Self { sources, holders }, sets, radix) = (self, self.sets(), self.radix());
        let relayed_frames = sets + radix + holders / sets + sources.div_ceil(radix);
        let saved = ((holders + sources) as f64 - relayed_frames as f64) * costs.frame_seconds;
        // A relay's link carries its own machine's bytes too.
        let relayed = ((radix + sets) as u64).saturating_mul(bytes) / sets as u64;
        self.can_have_relays() && saved > costs.remote_hop(relayed)
    }

    /// Into how many sets the holders are divided. Each has at least two.
    pub fn sets(self) -> usize {
        self.radix().min(self.holders / 2).max(1)
    }

    /// The positions of each group's sources, and its relay for one set. The sources are aligned subtrees of replicas, each given
    /// by its first replica and its machine.
    pub fn relays(
        self,
        sources: &[(u32, MachineId)],
        set: usize,
        costs: &Costs,
    ) -> Vec<(Range<usize>, MachineId)> {
        let leaves = Vec::from_iter(sources.iter().map(|source| source.0));
        let count = self.sources.div_ceil(self.radix());
        // A few groups to spare, or the loss of a few machines could double the size of all.
        let groups = aligned_parts(&leaves, count + count.div_ceil(8).min(count - 1));
        let runs = Vec::from_iter(groups.iter().map(|group| runs_in(sources, group.clone())));
        let mut longest = FxHashMap::<MachineId, &Run>::default();
        for run in runs.iter().flatten() {
            let known = longest.entry(run.machine).or_insert(run);
            *known = std::cmp::max_by_key(run, *known, |it| it.replicas.len());
        }
        let relay =
            |runs: &Vec<Run>| appoint(runs, self.sets(), |run| longest[&run.machine] == run, costs)[set];
        groups.into_iter().zip(runs.iter().map(relay)).collect()
    }

    fn can_have_relays(self) -> bool {
        self.sources > 2 && self.holders > 1
    }

    /// The machines in a group. Each way, a source has `2 * radix + holders / radix` frames and a holder `sources / radix`. This is
    /// the power of two below the least sum of those, since a smaller group also sends fewer bytes.
    fn radix(self) -> usize {
        1 << self.sources.midpoint(self.holders).isqrt().max(2).ilog2()
    }
}

/// Consecutive replicas of one group, on one machine.
#[derive(PartialEq)]
struct Run {
    replicas: Range<u32>,
    machine: MachineId,
}

/// The last of all the sources is taken to be as long as the one before it.
fn runs_in(sources: &[(u32, MachineId)], group: Range<usize>) -> Vec<Run> {
    let (last, before) = (sources[sources.len() - 1].0, sources[sources.len().saturating_sub(2)].0);
    let start = |source: usize| sources.get(source).map_or(last + (last - before).max(1), |it| it.0);
    let run = |within: Range<usize>| Run {
        replicas: start(group.start + within.start)..start(group.start + within.end),
        machine: sources[group.start + within.start].1,
    };
    ranges(sources[group.clone()].chunk_by(|a, b| a.1 == b.1).map(<[_]>::len)).into_iter().map(run).collect()
}

/// One group's relay for each set. A machine belongs to the group that has its main run.
///
/// A new relay needs new connections, which hold up a change of plan. So each set has a fixed place among the group's replicas, and goes
/// to the machine there. Only if that one is unsteady, belongs elsewhere or has a set already does the least loaded take it.
fn appoint(runs: &[Run], sets: usize, is_main: impl Fn(&Run) -> bool, costs: &Costs) -> Vec<MachineId> {
    let is_unsteady = |run: &Run| 1.0 - costs.granted_share(run.machine) > MOST_STOLEN_FROM_A_RELAY;
    let (start, end) = (runs[0].replicas.start as usize, runs[runs.len() - 1].replicas.end as usize);
    // From the end, since the first machines of a group are the inner nodes of the trees of sums.
    let place_of = |set: usize| {
        let replica = end - 1 - (2 * set + 1) * (end - start) / (2 * sets);
        runs.partition_point(|run| run.replicas.end as usize <= replica)
    };
    let (mut loads, mut relays) = (vec![0; runs.len()], vec![None; sets]);
    for (relay, at) in relays.iter_mut().zip((0..sets).map(place_of)) {
        if loads[at] == 0 && is_main(&runs[at]) && !is_unsteady(&runs[at]) {
            (loads[at], *relay) = (1, Some(at));
        }
    }
    let mut substitute = |set: usize| {
        let rank = |&at: &usize| {
            (!is_main(&runs[at]), loads[at], is_unsteady(&runs[at]), at.abs_diff(place_of(set)))
        };
        let at = (0..runs.len()).min_by_key(rank).expect("a group has machines");
        loads[at] += 1;
        at
    };
    (0..sets).map(|set| runs[relays[set].unwrap_or_else(|| substitute(set))].machine).collect()
}
