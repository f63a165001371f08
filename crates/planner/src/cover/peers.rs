//! Which machines exchange frames. A host needs all of its guest's links, so one that has them already is the cheapest.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use stepwise_program::MachineId;

use crate::partition::Message;

/// So many more new links than the nearest host needs count for nothing.
const FEW_LINKS: usize = 4;

/// For each machine, itself and those that it sends to or hears from.
pub(crate) struct Peers(BTreeMap<MachineId, BTreeSet<MachineId>>);

impl Peers {
    pub fn of(messages: &[Message]) -> Self {
        let mut peers = BTreeMap::<_, BTreeSet<_>>::new();
        for ends in messages.iter().map(|it| [it.from.machine(), it.to.machine()]).filter(|it| it[0] != it[1])
        {
            ends.into_iter().for_each(|end| peers.entry(end).or_default().extend(ends));
        }
        Self(peers)
    }

    /// The hosts in the same order, but with a part's siblings in the tree first: those that have at least half as many of its links as
    /// any of them has. A machine with no links yet counts as one.
    pub fn nearest_first(&self, part: MachineId, hosts: &[MachineId]) -> Vec<MachineId> {
        let mut shared = FxHashMap::<MachineId, usize>::default();
        for other in self.0.get(&part).into_iter().flatten().flat_map(|peer| &self.0[peer]) {
            *shared.entry(*other).or_default() += 1;
        }
        let (shared, mut hosts) = (|host: &MachineId| shared.get(host).copied().unwrap_or(0), hosts.to_vec());
        hosts.retain(|&host| host != part);
        let most = hosts.iter().map(shared).max().unwrap_or(0);
        hosts.sort_by_key(|host| {
            self.0.contains_key(host) && 2 * shared(host) < most.saturating_sub(FEW_LINKS)
        });
        hosts
    }
}
