//! The levels and the ends that suit each exchange between machines.

use std::collections::BTreeSet;
use std::f64::consts::SQRT_2;

use stepwise_program::{Choices, MachineId, Place};

use super::hosts::Subtree;
use super::tree::{Ends, Level, Shape};
use crate::Costs;
use crate::fan::{Fan, aligned_groups};
use crate::place::MACHINES_FOR_EACH_SPARED;

/// Beyond this there are relays whatever a hop costs, so that no machine's connections grow with the cluster.
pub(super) const MOST_PEERS: usize = 128;
/// The planner compares plans with and without relays if replicas are on at least this many machines.
const FEWEST_RELAYED: usize = 20;
/// Owners hear straight from no more machines than this.
pub(in crate::lower) const MOST_FLAT_MACHINES: usize = 64;
/// Beyond that, only the steadiest one in so many relays for them.
const MACHINES_FOR_A_RELAY: usize = 2;
/// Every owner talks to every machine that holds shards, so a large cluster has no more owners than this.
const OWNERS_OF_MANY_MACHINES: usize = 48;
/// With no more machines than this, fewer owners would save too few frames to matter.
const FEWEST_OWNERS: usize = 8;
/// With more owners of stripes than this, a dense variable's shard hears from them through a few.
const MOST_OWNERS_WITHOUT_DEPUTIES: usize = 16;

/// The numbers of machines at an exchange's leaves and at its ends.
#[derive(Clone, Copy)]
pub(crate) struct Breadth {
    pub leaves: usize,
    pub ends: usize,
}

impl Breadth {
    /// Leaves on one machine share their frames, so they count as one.
    pub(in crate::lower) fn of(leaves: &[Subtree], ends: usize) -> Self {
        Self { leaves: BTreeSet::from_iter(leaves.iter().map(|leaf| leaf.place.machine())).len(), ends }
    }

    /// Whether one hop would give some machine too many peers.
    pub fn needs_relays(self) -> bool {
        self.exceeds(MOST_PEERS)
    }

    fn exceeds(self, most_peers: usize) -> bool {
        self.can_have_relays() && self.leaves.max(self.ends) > most_peers
    }

    /// Whether it needs relays, or else has many leaves and is in a plan that prefers them.
    pub fn has_relays(self, are_preferred: bool) -> bool {
        self.needs_relays() || are_preferred && self.can_have_relays() && self.leaves >= FEWEST_RELAYED
    }

    /// Whether there are relays, after whose sums an end gets no more of a dense gradient than a node of a binary tree would.
    pub fn suits_stripes(self) -> bool {
        self.needs_relays() && self.leaves > self.ends && self.leaves <= 2 * self.ends * self.radix()
    }

    /// Whether relays save more time in frames than their hop takes, if each leaf has so many bytes.
    pub fn gains_from_relays(self, bytes: u64, costs: &Costs) -> bool {
        let (Self { leaves, ends }, sets, radix) = (self, self.sets(self.radix()), self.radix());
        let relayed_frames = sets + radix + ends / sets + leaves.div_ceil(radix);
        let saved = ((ends + leaves) as f64 - relayed_frames as f64) * costs.frame_seconds;
        // A relay's link carries its own machine's bytes too.
        let relayed = ((radix + sets) as u64).saturating_mul(bytes) / sets as u64;
        self.can_have_relays() && saved > costs.remote_hop(relayed)
    }

    /// One level of relays if there is a radix for it, on one in so many `machines`, and then as many as are needed.
    fn levels(self, radix: Option<usize>, machines: usize, most_peers: usize) -> Vec<Level> {
        let Some(radix) = radix.or(self.exceeds(most_peers).then(|| self.radix())) else { return Vec::new() };
        let (count, sets) = (self.leaves.div_ceil(radix * machines), self.sets(radix));
        // A few groups to spare, or the loss of a few machines could double the size of all.
        let groups = count + count.div_ceil(8).min(count - 1);
        let rest = Self { leaves: count, ends: self.ends.div_ceil(sets) };
        [vec![Level::Relays { groups, sets }], rest.levels(None, 1, most_peers)].concat()
    }

    fn can_have_relays(self) -> bool {
        self.leaves > 2 && self.ends > 1
    }

    /// The machines in a group. Each way, a leaf has `2 * radix + ends / radix` frames and an end `leaves / radix`. This is
    /// the power of two below the least sum of those, since a smaller group also sends fewer bytes.
    fn radix(self) -> usize {
        1 << self.leaves.midpoint(self.ends).isqrt().max(2).ilog2()
    }

    /// About as many as a group has machines, so that those share the work. Each set has at least two stripes.
    fn sets(self, radix: usize) -> usize {
        radix.min(self.ends / 2).max(1)
    }
}

impl Shape {
    /// Toward the machines that hold shards.
    pub fn to_holders(breadth: Breadth, holders: Vec<Place>, is_relayed: bool) -> Self {
        Self {
            levels: breadth.levels(is_relayed.then(|| breadth.radix()), 1, MOST_PEERS),
            ends: Ends::At(holders),
        }
    }

    /// Toward owners on the leaves' own machines. A hash divides ids among them, so all of a level's sets are alike.
    pub fn to_owners(
        machines: usize,
        (is_nested, choices): (bool, Choices),
        bytes: u64,
        costs: &Costs,
    ) -> Self {
        let usual = match is_nested {
            false => count_flat_owners(machines, bytes, costs),
            true if machines <= MOST_FLAT_MACHINES => machines,
            true => OWNERS_OF_MANY_MACHINES,
        };
        let thinned = (usual as f64 / SQRT_2.powi(choices.thinning.into())).round() as u32;
        let wanted = (choices.owners.unwrap_or(thinned) as usize).clamp(2, machines.min(MOST_PEERS));
        // The same machines are at both ends, so they have the fewest frames when each level divides the owners alike.
        let (breadth, even) =
            (Breadth { leaves: machines, ends: wanted }, wanted.next_power_of_two().ilog2().div_ceil(2));
        let levels = breadth.levels(
            is_nested.then(|| breadth.radix().max(1 << even.min((machines / 2).ilog2()))),
            if machines > MOST_FLAT_MACHINES { MACHINES_FOR_A_RELAY } else { 1 },
            costs.most_peers_of_owners,
        );
        let sets = |level: &Level| if let Level::Relays { sets, .. } = level { *sets } else { 1 };
        let sets: usize = levels.iter().map(sets).product();
        Self { levels, ends: Ends::Among(wanted / sets * sets) }
    }

    /// The same with few enough owners that so many of the `machines` need be none, though at most a third of them.
    ///
    /// A machine that is late with its gradients would otherwise have as many bytes of weights to send after them.
    pub fn sparing(self, spared: usize, machines: usize) -> Self {
        match self.ends {
            Ends::Among(count) if self.levels.is_empty() => Self {
                ends: Ends::Among(count.min(machines - spared.min(machines / MACHINES_FOR_EACH_SPARED))),
                ..self
            },
            _ => self,
        }
    }

    /// The same with its owners on the first of these machines, if there are enough.
    pub fn ending_on(self, mut machines: Vec<MachineId>) -> Self {
        match self.ends {
            Ends::Among(count) if count <= machines.len() => {
                machines[..count].sort_unstable();
                Self { ends: Ends::At(machines[..count].iter().copied().map(Place::Agent).collect()), ..self }
            }
            _ => self,
        }
    }

    /// From one site to the ends of this shape. Owners among the replicas have frames for every holder anyway.
    pub fn through_deputies(&self, ends: impl Iterator<Item = Place>) -> Self {
        let level = match &self.ends {
            Ends::At(all) if all.len() > MOST_OWNERS_WITHOUT_DEPUTIES => {
                Some(Level::Deputies { sets: all.len().isqrt() })
            }
            _ => None,
        };
        Self { levels: level.into_iter().collect(), ..Self::straight_to(ends) }
    }

    /// For sums that have no owners. Stripes are finished elsewhere, so that the site receives one copy and not a radix of them.
    pub fn fanning_in(leaves: &[Subtree], Fan { radix, stripes }: Fan, site: Place) -> Self {
        let (mut firsts, mut levels) =
            (Vec::from_iter(leaves.iter().map(|it| it.replicas.start as u32)), Vec::new());
        while firsts.len() > radix {
            firsts = aligned_groups(&firsts, radix).into_iter().map(|group| firsts[group.start]).collect();
            levels.push(Level::Relays {
                groups: firsts.len(),
                sets: if levels.is_empty() { stripes } else { 1 },
            });
        }
        Self { levels, ends: if stripes > 1 { Ends::Among(stripes) } else { Ends::At(vec![site]) } }
    }
}

/// Each further owner takes bytes off the others' links, and adds a frame to every machine's. This many balance the two.
fn count_flat_owners(machines: usize, bytes: u64, costs: &Costs) -> usize {
    let byte_seconds = machines as f64 * bytes as f64 / costs.network_bytes_per_second;
    let owners = (byte_seconds / (costs.frame_seconds + costs.link_frame_seconds)).sqrt();
    (owners.round() as usize).max(FEWEST_OWNERS).min(machines)
}

#[cfg(test)]
mod tests {
    use stepwise_program::ExchangeForm;

    use super::super::tree::Tree;
    use super::*;

    #[test]
    fn dearer_frames_mean_fewer_owners_and_slower_links_more() {
        let owners = |link_frame_seconds, network_bytes_per_second| {
            let costs = Costs { link_frame_seconds, network_bytes_per_second, ..Costs::default() };
            count_flat_owners(50, 225_000, &costs)
        };
        assert_eq!([owners(1e-4, 250e6), owners(1e-3, 250e6), owners(1e-4, 10e6)], [20, 8, 50]);
    }

    #[test]
    fn no_machine_is_two_owners() {
        for (machines, tasks) in [(50, 8), (50, 5), (125, 32), (7, 1)] {
            let leaves = Subtree::on_machines((0..machines * tasks).map(|task| MachineId(task / tasks)));
            for is_nested in [false, true] {
                let shape = Shape::to_owners(
                    machines as usize,
                    (is_nested, ExchangeForm::Flat.into()),
                    200_000,
                    &Costs::default(),
                );
                let tree = Tree::new(&leaves, &shape, &Costs::default(), &Default::default());
                let hosts = BTreeSet::from_iter(tree.ends());
                assert!(hosts.len() == tree.stripes() || tasks == 5 && is_nested, "{machines} of {tasks}");
                assert_eq!(tree.ends().count(), tree.stripes());
            }
        }
    }
}
