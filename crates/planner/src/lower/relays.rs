//! A level of relays between many machines that have replicas and many that hold shards.
//!
//! The first form groups, and the second sets. One machine of each group merges all that the group has for one set, and hands
//! out all that comes back from it. There are as many sets as a group has machines, so that all do the same work. Rows and the
//! stripes of dense variables take the same relays, and so share their frames.

use std::collections::BTreeSet;
use std::ops::Range;

use stepwise_program::MachineId;

use crate::Costs;
use crate::fan::aligned_parts;

/// Beyond this there are relays whatever a hop costs, so that no machine's connections grow with the cluster.
pub(super) const MOST_PEERS: usize = 128;
/// The planner compares plans with and without relays if replicas are on at least this many machines.
const FEWEST_RELAYED: usize = 20;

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
        let relay = |group: Range<usize>| {
            let mut seen = BTreeSet::new();
            // The steadiest first, or else from the end, since the first machines of a group are the inner nodes of the trees of sums.
            let machines = sources[group.clone()].iter().rev().map(|source| source.1);
            let mut machines = Vec::from_iter(machines.filter(|&machine| seen.insert(machine)));
            machines.sort_by_key(|&machine| costs.unsteadiness(machine).to_bits());
            (group, machines[set % machines.len()])
        };
        let groups = self.sources.div_ceil(self.radix());
        // A few groups to spare, or the loss of a few machines could double the size of all.
        aligned_parts(&leaves, groups + groups.div_ceil(8).min(groups - 1)).into_iter().map(relay).collect()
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
