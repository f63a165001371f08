//! Fan-in over trees of agents: joins, sums over replicas, and control edges.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use stepwise_graph::{NodeId, Op, Pure};
use stepwise_program::{Action, Place};

use super::Lowering;
use crate::fan::{Fan, aligned_groups, local_subtrees};
use crate::flow::Flow;
use crate::net::{Size, WireId, Wires, Work, stripes_of};

/// What a machine has to be merged goes with its gradients for an owner, if it is no larger than this.
const MOST_RIDING_BYTES: u64 = 4 << 10;

/// The result for one aligned subtree of replicas.
#[derive(Clone, Copy)]
struct Partial {
    first_replica: u32,
    wire: WireId,
}

#[derive(Clone, Copy, PartialEq)]
enum Merge {
    Sum,
    Concat,
}

/// For each number of replicas, the bytes that each has to have summed. One shape of tree is chosen for them
/// all, so that they can share its frames.
pub(super) fn summed_bytes(flow: &Flow) -> FxHashMap<u32, u64> {
    let mut bytes = FxHashMap::default();
    for (id, node) in flow.nodes().filter(|(_, node)| node.op == Op::ReplicaSum) {
        *bytes.entry(flow.width(id).expect("a sum has replicas")).or_default() += flow.bytes(node.inputs[0]);
    }
    bytes
}

impl Lowering<'_> {
    pub(super) fn join(&mut self) -> WireId {
        let partials = self.merge_locally(Merge::Concat);
        let (fan, _) = self.fan(&partials);
        // Unlike a sum it grows on the way, so a tree only pays while its frames cost more than its bytes.
        let costs = self.flow.costs;
        let is_small = costs.frame(self.net.bytes([partials[0].wire])) < 2.0 * costs.frame_seconds;
        let whole = match is_small {
            true => self.merge_stripe(Merge::Concat, partials, fan, 0),
            false => self.merge(Merge::Concat, &partials, self.site()).wire,
        };
        self.net.wires[whole.index()].size = self.size(self.output());
        whole
    }

    pub(super) fn replica_sum(&mut self) -> WireId {
        let term = self.input(0).node;
        let partials = if self.is_made_on_holders(term) {
            vec![Partial { first_replica: 0, wire: self.make_on_holders(term) }]
        } else if self.flow.runs_in_its_sum(term) {
            self.make_and_sum(term)
        } else {
            self.merge_locally(Merge::Sum)
        };
        if let Some(sum) = self.sum_through_owners(partials.iter().map(|partial| partial.wire)) {
            return sum;
        }
        // A sum that has been finished where it is used need not go by the agent.
        let is_user = |place| {
            self.flow
                .readers(self.node)
                .iter()
                .any(|it| self.placement.tasks[it.index()].map(Place::Task) == Some(place))
        };
        if let [only] = partials[..]
            && self.spread().len() > 1
            && is_user(self.net.wire(only.wire).place)
        {
            return only.wire;
        }
        let (fan, together_bytes) = self.fan(&partials);
        let size = self.size(self.input(0));
        if !fan.divides(size.bytes, size.rows, together_bytes) {
            return self.merge_stripe(Merge::Sum, partials, fan, 0);
        }
        let divide = |partial: &Partial| {
            let (action, sizes) = stripes_of(size, fan.stripes);
            self.emit(action, Place::Agent(self.net.machine(partial.wire)), [partial.wire], sizes)
        };
        let divided: Vec<Wires> = partials.iter().map(divide).collect();
        let sum = |stripe: usize| {
            let parts =
                partials.iter().zip(&divided).map(|(&whole, parts)| Partial { wire: parts[stripe], ..whole });
            self.merge_stripe(Merge::Sum, parts.collect(), fan, stripe)
        };
        let sums = (0..fan.stripes).map(sum).collect();
        self.emit_pass(Action::Concat, self.site(), sums, &[size], 0)[0]
    }

    fn fan(&self, partials: &[Partial]) -> (Fan, u64) {
        let bytes = self.summed_bytes.get(&(self.spread().len() as u32)).copied().unwrap_or(0);
        let machines = partials.chunk_by(|a, b| self.net.machine(a.wire) == self.net.machine(b.wire)).count();
        (Fan::choose(bytes, machines, self.flow.costs), bytes)
    }

    /// Merges what each machine holds of the current node's input, before anything leaves it.
    fn merge_locally(&mut self, merge: Merge) -> Vec<Partial> {
        let wires = self.in_replicas(self.input(0));
        let machines: Vec<_> = wires.iter().map(|&wire| self.net.machine(wire)).collect();
        let replicas: Vec<_> =
            wires.iter().zip(0..).map(|(&wire, first_replica)| Partial { first_replica, wire }).collect();
        let subtrees = self.subtrees_for_owners().unwrap_or_else(|| local_subtrees(&machines)).into_iter();
        let merge_subtree = |subtree: std::ops::Range<usize>| {
            let first_replica = subtree.start as u32;
            let sum =
                (merge == Merge::Sum).then(|| self.sum_on_tasks(&wires[subtree.clone()], first_replica));
            match sum.flatten() {
                Some(wire) => Partial { first_replica, wire },
                None => self.merge_at_member(merge, &replicas[subtree], 0),
            }
        };
        subtrees.map(merge_subtree).collect()
    }

    /// Makes each replica's term from its factors, where the terms of its subtree are summed.
    fn make_and_sum(&mut self, term: NodeId) -> Vec<Partial> {
        let (flow, size, spread) = (self.flow, self.size(self.input(0)), self.spread());
        let Op::Pure(pure @ Pure::Matmul(matmul)) = &flow.node(term).op else {
            unreachable!("only products run in a sum")
        };
        let factors: Vec<_> = flow.node(term).inputs.iter().map(|&factor| self.in_replicas(factor)).collect();
        let machines: Vec<_> = spread.iter().map(|task| task.machine).collect();
        let sum = |subtree: std::ops::Range<usize>| {
            let inputs = subtree.clone().flat_map(|replica| factors.iter().map(move |wires| wires[replica]));
            let leaves: Vec<u32> = subtree.clone().map(|replica| replica as u32).collect();
            let (first_replica, seconds) = (leaves[0], flow.seconds(term) * leaves.len() as f64);
            let (action, place) = match subtree.len() {
                1 => (Action::Compute(pure.clone()), self.net.wire(factors[0][subtree.start]).place),
                _ => (Action::SumOf { term: matmul.clone(), leaves }, Place::Agent(machines[subtree.start])),
            };
            let work = Work { seconds, ..Work::new(action, place, inputs, term) };
            Partial { first_replica, wire: self.push(work, [size], true)[0] }
        };
        local_subtrees(&machines).into_iter().map(sum).collect()
    }

    /// Merges up one tree. Each stripe's tree has other machines as its inner nodes.
    fn merge_stripe(&mut self, merge: Merge, mut partials: Vec<Partial>, fan: Fan, stripe: usize) -> WireId {
        let is_small = self.net.bytes([partials[0].wire]) <= MOST_RIDING_BYTES;
        if let Some(tree) =
            is_small.then(|| self.tree_to_an_owner(partials.iter().map(|it| it.first_replica))).flatten()
        {
            for (machine, sources) in tree {
                let group = Vec::from_iter(sources.into_iter().map(|source| partials[source]));
                partials.push(self.merge(merge, &group, Place::Agent(machine)));
            }
            return partials[partials.len() - 1].wire;
        }
        while partials.len() > fan.radix {
            let leaves: Vec<u32> = partials.iter().map(|partial| partial.first_replica).collect();
            let groups = aligned_groups(&leaves, fan.radix).into_iter();
            partials = groups.map(|group| self.merge_at_member(merge, &partials[group], stripe)).collect();
        }
        // The stripes are finished elsewhere, so that the site receives one copy and not `radix`.
        let finisher = self.net.machine(partials[stripe % partials.len()].wire);
        self.merge(merge, &partials, if fan.stripes > 1 { Place::Agent(finisher) } else { self.site() }).wire
    }

    fn merge_at_member(&mut self, merge: Merge, group: &[Partial], member: usize) -> Partial {
        match group {
            [only] => *only,
            _ => self.merge(merge, group, Place::Agent(self.net.machine(group[member % group.len()].wire))),
        }
    }

    fn merge(&mut self, merge: Merge, group: &[Partial], place: Place) -> Partial {
        let inputs: Wires = group.iter().map(|partial| partial.wire).collect();
        let leaves = group.iter().map(|partial| partial.first_replica).collect();
        let (action, size) = match merge {
            Merge::Sum => (Action::TreeSum { leaves }, self.net.wire(inputs[0]).size),
            Merge::Concat => (Action::Concat, Size::of(self.net.bytes(inputs.iter().copied()))),
        };
        Partial { wire: self.emit_pass(action, place, inputs, &[size], 0)[0], ..group[0] }
    }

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

/// How many tokens are merged at each level of the tree that says when all the pieces of a node have run.
const TOKEN_RADIX: usize = 16;
