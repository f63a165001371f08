//! Control edges between the pieces of nodes.

use std::collections::BTreeMap;

use stepwise_graph::NodeId;
use stepwise_program::{Action, Place};

use super::Lowering;
use crate::net::{Size, WireId, Wires, Work};

/// How many tokens are merged at each level of the tree that says when all the pieces of a node have run.
const TOKEN_RADIX: usize = 16;

impl Lowering<'_> {
    /// A token that exists once all the pieces of a node have run.
    pub(super) fn token(&mut self, id: NodeId) -> WireId {
        if let Some(&token) = self.tokens.get(&id) {
            return token;
        }
        let done: Vec<WireId> = self.pieces[id.index()].iter().flatten().copied().collect();
        let mut tokens = self.signals(id, &done, |place| place);
        if tokens.len() > 1 {
            tokens = self.signals(id, &tokens, |place| Place::Agent(place.machine()));
        }
        while tokens.len() > 1 {
            let merge = |group: &[WireId]| {
                let first = self.net.wire(group[0]).place;
                self.signals(id, group, |_| first)
            };
            tokens = tokens.chunks(TOKEN_RADIX).flat_map(merge).collect();
        }
        self.tokens.insert(id, tokens[0]);
        tokens[0]
    }

    /// One signal for each place at which some of `wires` meet.
    fn signals(&mut self, node: NodeId, wires: &[WireId], meeting: impl Fn(Place) -> Place) -> Vec<WireId> {
        let mut waiting: BTreeMap<Place, Wires> = BTreeMap::new();
        wires
            .iter()
            .for_each(|&wire| waiting.entry(meeting(self.net.wire(wire).place)).or_default().push(wire));
        let signal = |(place, after)| {
            self.net.push(
                Work { after, ..Work::new(Action::Signal, place, [], node) },
                [Size::default()],
                false,
            )[0]
        };
        waiting.into_iter().map(signal).collect()
    }
}
