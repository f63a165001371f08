//! Which machines can reach which.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashSet;
use stepwise_graph::TaskKind;
use stepwise_program::{Homes, MachineId};

use crate::Cluster;

/// The links between machines: all pairs but the cut ones.
pub(crate) struct Links {
    machines: Vec<MachineId>,
    cuts: FxHashSet<(MachineId, MachineId)>,
}

impl Links {
    pub fn new(cluster: &Cluster) -> Self {
        let machines: BTreeSet<_> = cluster.tasks.iter().map(|task| task.id.machine).collect();
        let cuts = cluster.cuts.iter().flat_map(|&(a, b)| [(a, b), (b, a)]).collect();
        Self { machines: machines.into_iter().collect(), cuts }
    }

    pub fn are_direct(&self, a: MachineId, b: MachineId) -> bool {
        !self.cuts.contains(&(a, b))
    }

    /// A shortest way between two machines that can reach each other somehow, with both of its ends.
    pub fn path(&self, from: MachineId, to: MachineId) -> Vec<MachineId> {
        if self.are_direct(from, to) {
            return vec![from, to];
        }
        let toward = self.search(to, Some(from));
        std::iter::successors(Some(from), |at| (*at != to).then(|| toward[at])).collect()
    }

    /// The machines that `start` can reach, each with its next hop back. Stops early at `goal`.
    fn search(&self, start: MachineId, goal: Option<MachineId>) -> BTreeMap<MachineId, MachineId> {
        let mut found = BTreeMap::from([(start, start)]);
        let mut unseen: Vec<_> = self.machines.iter().copied().filter(|&machine| machine != start).collect();
        let mut frontier = VecDeque::from([start]);
        while let Some(at) =
            frontier.pop_front().filter(|_| goal.is_none_or(|goal| !found.contains_key(&goal)))
        {
            for next in unseen.extract_if(.., |next| self.are_direct(at, *next)) {
                found.insert(next, at);
                frontier.push_back(next);
            }
        }
        found
    }

    /// The part of the cluster that one plan can use: what the existing shards can reach, or else the largest part that
    /// has a parameter task for the new ones.
    pub fn island(&self, cluster: &Cluster, homes: &[Option<Homes>]) -> Cluster {
        let mut best = BTreeMap::new();
        if let Some(home) = homes.iter().flatten().flatten().next() {
            best = self.search(home.machine, None);
        } else {
            let holders = cluster.tasks.iter().filter(|task| task.spec.kind == TaskKind::Parameter);
            let holders: Vec<_> = holders.map(|task| task.id.machine).collect();
            for &machine in if holders.is_empty() { &self.machines } else { &holders } {
                if 2 * best.len() < self.machines.len() && !best.contains_key(&machine) {
                    best = std::cmp::max_by_key(self.search(machine, None), best, BTreeMap::len);
                }
            }
        }
        let tasks = cluster.tasks.iter().filter(|task| best.contains_key(&task.id.machine));
        Cluster { tasks: tasks.cloned().collect(), cuts: cluster.cuts.clone(), zones: cluster.zones.clone() }
    }
}
