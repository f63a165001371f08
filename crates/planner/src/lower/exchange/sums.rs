//! Dense tensors along a tree: forward for sums over replicas and for joins, and back for what owners serve.
//!
//! A tensor's stripes are those of `numpy.array_split`. A run of them is itself divided in that way, so every tree cuts the same rows.

use std::ops::Range;

use rustc_hash::FxHashMap;
use stepwise_graph::{NodeId, Op, Pure};
use stepwise_program::{Action, Place};

use super::hosts::Subtree;
use super::shape::Breadth;
use super::tree::{Part, Shape, Tree};
use crate::fan::{Fan, aligned_groups};
use crate::flow::Flow;
use crate::lower::Lowering;
use crate::net::{Dispatch, Size, WireId, Wires, Work};

/// What a machine has to be merged goes with its gradients for an owner, if it is no larger than this.
const MOST_RIDING_BYTES: u64 = 4 << 10;
/// An agent adds the terms of about this many machines at a time.
const TERMS_AT_ONCE: usize = 8;
/// It waits for all of them if they are smaller than this.
const LEAST_GROUPED_BYTES: u64 = 4 << 10;

/// The result for one aligned subtree of replicas, and the first of those.
type Partial = (u32, WireId);

#[derive(Clone, Copy, PartialEq)]
enum Merge {
    Sum,
    Concat,
}

/// For each number of replicas, the bytes that each has to have summed. One shape of tree is chosen for them
/// all, so that they can share its frames.
pub(in crate::lower) fn summed_bytes(flow: &Flow) -> FxHashMap<u32, u64> {
    let mut bytes = FxHashMap::default();
    for (id, node) in flow.nodes().filter(|(_, node)| node.op == Op::ReplicaSum) {
        *bytes.entry(flow.width(id).expect("a sum has replicas")).or_default() += flow.bytes(node.inputs[0]);
    }
    bytes
}

impl Lowering<'_> {
    pub(in crate::lower) fn join(&mut self) -> WireId {
        let (leaves, partials) = self.merge_on_machines(Merge::Concat, None);
        // Unlike a sum it grows on the way, so a tree only pays while its frames cost more than its bytes.
        let costs = self.flow.costs;
        let whole = match costs.frame(self.net.bytes([partials[0]])) < 2.0 * costs.frame_seconds {
            true => self.merge_across_machines(Merge::Concat, &leaves, partials),
            false => self.merge_straight(Merge::Concat, &leaves, partials, [self.site()])[0],
        };
        self.net.wires[whole.index()].size = self.size(self.output());
        whole
    }

    pub(in crate::lower) fn replica_sum(&mut self) -> WireId {
        let (term, stripes) = (self.input(0).node, self.owners_stripes());
        if self.is_made_on_holders(term) {
            let leaves = self.makers(term);
            let (partials, end) =
                (self.make_terms(term, &leaves), self.user().map_or(self.site(), Place::Task));
            return self.merge_straight(Merge::Sum, &leaves, partials, [end])[0];
        }
        let (leaves, partials) = if self.flow.runs_in_its_sum(term) {
            let leaves = Subtree::on_machines(self.spread().iter().map(|task| task.machine));
            (leaves.clone(), self.make_terms(term, &leaves))
        } else {
            self.merge_on_machines(Merge::Sum, stripes.as_ref().map(|it| it.tree.subtrees()))
        };
        if let Some(stripes) = stripes {
            let sums = self.merge_along(Merge::Sum, &stripes.tree, partials);
            return self.take_owners_sums(&stripes, sums);
        }
        match partials[..] {
            // A sum that has been finished where it is used need not go by the agent.
            [only]
                if leaves[0].replicas.len() > 1
                    && self.user().map(Place::Task) == Some(self.net.wire(only).place) =>
            {
                only
            }
            _ => self.merge_across_machines(Merge::Sum, &leaves, partials),
        }
    }

    /// Merges what each machine holds of the current node's input, before anything leaves it. Gives the leaves, and the result of each.
    fn merge_on_machines(
        &mut self,
        merge: Merge,
        leaves: Option<Vec<Subtree>>,
    ) -> (Vec<Subtree>, Vec<WireId>) {
        let terms = self.in_replicas(self.input(0));
        let leaves =
            leaves.unwrap_or_else(|| Subtree::on_machines(terms.iter().map(|&term| self.net.machine(term))));
        let merge_leaf = |Subtree { replicas, place }: &Subtree| {
            let terms = &terms[replicas.clone()];
            if let [only] = terms {
                return *only;
            }
            let helpers =
                (merge == Merge::Sum).then(|| self.summing_helpers(terms, replicas.clone())).flatten();
            let (ends, user) = helpers.unwrap_or((vec![*place], *place));
            let own = |(at, &term)| Subtree { replicas: at..at + 1, place: self.net.wire(term).place };
            let own = Vec::from_iter(replicas.clone().zip(terms).map(own));
            let stripes = self.merge_straight(merge, &own, terms.to_vec(), ends);
            self.join_stripes(stripes, user)
        };
        let partials = leaves.iter().map(merge_leaf).collect();
        (leaves, partials)
    }

    /// Makes each replica's term from its factors, where the terms of its leaf are summed.
    fn make_terms(&mut self, term: NodeId, leaves: &[Subtree]) -> Vec<WireId> {
        let (flow, size) = (self.flow, self.size(self.input(0)));
        let Op::Pure(pure @ Pure::Matmul(matmul)) = &flow.node(term).op else {
            unreachable!("only products run in a sum")
        };
        let factors = Vec::from_iter(flow.node(term).inputs.iter().map(|&factor| self.in_replicas(factor)));
        let sum = |Subtree { replicas, place }: &Subtree| {
            let inputs = replicas.clone().flat_map(|replica| factors.iter().map(move |wires| wires[replica]));
            let leaves = replicas.clone().map(|replica| replica as u32).collect();
            let (action, place) = match (replicas.len(), place) {
                (1, Place::Agent(_)) => {
                    (Action::Compute(pure.clone()), self.net.wire(factors[0][replicas.start]).place)
                }
                _ => (Action::SumOf { term: matmul.clone(), leaves }, *place),
            };
            let seconds = flow.seconds(term) * replicas.len() as f64;
            self.push(Work { seconds, ..Work::new(action, place, inputs, term) }, [size], true)[0]
        };
        leaves.iter().map(sum).collect()
    }

    /// Merges the leaves' results of a node that has no owners of its own.
    fn merge_across_machines(&mut self, merge: Merge, leaves: &[Subtree], partials: Vec<WireId>) -> WireId {
        let together_bytes = self.summed_bytes.get(&(self.spread().len() as u32)).copied().unwrap_or(0);
        let fan = Fan::choose(together_bytes, Breadth::of(leaves, 1).leaves, self.flow.costs);
        let (size, site) = (self.size(self.input(0)), self.site());
        let is_divided = merge == Merge::Sum && fan.divides(size.bytes, size.rows, together_bytes);
        let rides = !is_divided && self.net.bytes([partials[0]]) <= MOST_RIDING_BYTES;
        let tree = rides.then(|| self.tree_to_an_owner(leaves)).flatten().unwrap_or_else(|| {
            self.tree(leaves, Shape::fanning_in(leaves, fan, site))
                .within(0..if is_divided { fan.stripes } else { 1 })
        });
        let stripes = self.merge_along(merge, &tree, partials);
        self.join_stripes(stripes, site)
    }

    fn merge_straight(
        &mut self,
        merge: Merge,
        leaves: &[Subtree],
        partials: Vec<WireId>,
        ends: impl IntoIterator<Item = Place>,
    ) -> Vec<WireId> {
        let tree = Tree::new(leaves, &Shape::straight_to(ends), self.flow.costs, &self.placement.incumbents);
        self.merge_along(merge, &tree, partials)
    }

    /// From a whole tensor at each leaf to a merged stripe at each end.
    fn merge_along(&mut self, merge: Merge, tree: &Tree, partials: Vec<WireId>) -> Vec<WireId> {
        let merge_part = |part: &Part, group: Vec<Partial>| {
            let merged = if part.is_leaf { group[0].1 } else { self.merge_at(merge, group, part.place()) };
            let first_replica = part.subtree.replicas.start as u32;
            self.divide_at(part, merged).into_iter().map(|wire| (first_replica, wire)).collect()
        };
        let stripes = tree.forward(partials.into_iter().map(|wire| vec![(0, wire)]), merge_part);
        stripes.into_iter().map(|(_, wire)| wire).collect()
    }

    /// Sums many large terms from other machines in groups. Each group is added while it is still in the cache, and only the last
    /// holds the step up.
    fn merge_at(&mut self, merge: Merge, group: Vec<Partial>, place: Place) -> WireId {
        let (leaves, inputs): (Vec<u32>, Wires) = group.iter().copied().unzip();
        let size = self.net.wire(inputs[0]).size;
        if merge == Merge::Concat {
            return self.concat_at(place, inputs);
        }
        let is_remote = inputs.iter().any(|&input| self.net.machine(input) != place.machine());
        if is_remote && group.len() > 2 * TERMS_AT_ONCE && size.bytes >= LEAST_GROUPED_BYTES {
            let groups = aligned_groups(&leaves, TERMS_AT_ONCE);
            let sum = |some: Range<usize>| {
                let action = Action::TreeSum { leaves: leaves[some.clone()].into() };
                (leaves[some.start], self.emit_pass(action, place, inputs[some].into(), &[size], 0)[0])
            };
            let sums = groups.into_iter().map(sum).collect();
            return self.merge_at(merge, sums, place);
        }
        self.emit_pass(Action::TreeSum { leaves }, place, inputs, &[size], 0)[0]
    }

    /// From one whole tensor to its stripes, cut on the way to each end.
    pub(in crate::lower) fn deal_along(&mut self, tree: &Tree, whole: WireId) -> Vec<WireId> {
        tree.forward([vec![whole]], |part, wires| self.divide_at(part, wires[0]))
    }

    /// Divides a part's stripes of a tensor among its targets.
    fn divide_at(&mut self, part: &Part, x: WireId) -> Vec<WireId> {
        if part.sets().len() <= 1 {
            return vec![x];
        }
        let (stripes, bytes) = (part.stripes.len(), self.net.bytes([x]) as f64);
        let ends = part.sets().map(|set| (set.end - part.stripes.start) as u32);
        let action = Action::Divide { of: stripes as u32, bounds: [0].into_iter().chain(ends).collect() };
        let sizes = part.sets().map(|set| Size::of((bytes * set.len() as f64 / stripes as f64) as u64));
        self.emit(action, part.place(), [x], sizes).to_vec()
    }

    /// From a stripe at each end to the whole tensor for each leaf. What the parts on the way send has this dispatch.
    pub(in crate::lower) fn gather_along(
        &mut self,
        tree: &Tree,
        stripes: &[WireId],
        dispatch: Dispatch,
    ) -> Vec<WireId> {
        // A machine may host several parts that have the same stripes.
        let mut joined = FxHashMap::default();
        tree.backward(stripes, |part, wires| match wires[..] {
            [only] if part.is_leaf => only,
            _ => *joined.entry((part.place(), part.stripes.clone())).or_insert_with(|| {
                let wire = self.concat_at(part.place(), wires.into());
                self.net.set_dispatch(wire, dispatch);
                wire
            }),
        })
    }

    fn join_stripes(&mut self, stripes: Vec<WireId>, place: Place) -> WireId {
        if let [only] = stripes[..] {
            return only;
        }
        let whole = self.concat_at(place, stripes.into());
        self.net.wires[whole.index()].size = self.size(self.input(0));
        whole
    }

    fn concat_at(&mut self, place: Place, inputs: Wires) -> WireId {
        let size = Size::of(self.net.bytes(inputs.iter().copied()));
        self.emit_pass(Action::Concat, place, inputs, &[size], 0)[0]
    }
}
