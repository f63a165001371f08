//! Owners of dense variables. Each owns a stripe of rows: a sum over replicas becomes a reduce-scatter to the owners, and
//! a read becomes an all-gather of what they kept in the step before.

use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use stepwise_graph::{NodeId, Op, VariableRef};
use stepwise_program::{Action, MachineId, Place, Register, ShardRef};

use super::families::{Family, Rows};
use super::nest::{Nest, NestNode};
use super::ownable::served_variable;
use super::{Division, Member, Owned, Team};
use crate::fan::aligned_groups;
use crate::lower::Lowering;
use crate::net::{Dispatch, Size, Wire, WireId, Wires};

/// Each stripe costs every machine a tensor in and a tensor out, so a small variable has few.
const LEAST_STRIPE_BYTES: u64 = 1 << 10;
/// Nor is a stripe much smaller than one part in this many of all that its owner has.
const MOST_STRIPES_FOR_AN_OWNER: u64 = 4;
/// But a stripe of this size is always worth its costs, so large variables load all owners' links alike.
const AMPLE_STRIPE_BYTES: u64 = 32 << 10;
/// An owner adds the terms of about this many machines at a time.
const TERMS_AT_ONCE: usize = 8;
/// It waits for all of them if they are smaller than this.
const LEAST_GROUPED_BYTES: u64 = 4 << 10;

/// Which rows of a family's variables each owner has.
pub(super) struct Stripes {
    nest: Rc<Nest>,
    /// Where each owner's rows start, and then where the last one's end. A scalar counts as one row.
    bounds: Vec<usize>,
}

impl Stripes {
    /// `next_owner` is where the last small family ended, so that they do not all burden the first owners.
    fn new(nest: Rc<Nest>, rows: usize, bytes: u64, share_bytes: u64, next_owner: &mut usize) -> Self {
        let owners = nest.owners().len();
        let least_bytes =
            (share_bytes / MOST_STRIPES_FOR_AN_OWNER).clamp(LEAST_STRIPE_BYTES, AMPLE_STRIPE_BYTES);
        let stripes = ((bytes / least_bytes) as usize).clamp(1, owners.min(rows));
        let first = if *next_owner + stripes <= owners { *next_owner } else { 0 };
        if stripes < owners {
            *next_owner = first + stripes;
        }
        let bound = |owner: usize| owner.saturating_sub(first).min(stripes) * rows / stripes;
        Self { bounds: (0..=owners).map(bound).collect(), nest }
    }

    fn rows_of(&self, node: &NestNode) -> Range<usize> {
        self.bounds[node.owners.start]..self.bounds[node.owners.end]
    }

    fn share_of(&self, node: &NestNode) -> f64 {
        self.rows_of(node).len() as f64 / self.bounds[self.bounds.len() - 1] as f64
    }

    fn size_at(&self, node: &NestNode, whole_bytes: u64) -> Size {
        Size::of((whole_bytes as f64 * self.share_of(node)) as u64)
    }

    /// The owners that have any rows.
    fn members(&self) -> impl Iterator<Item = &NestNode> {
        self.nest.owners().iter().filter(|owner| !self.rows_of(owner).is_empty())
    }

    /// The positions of a node's targets that have any rows.
    fn targets_of<'a>(&'a self, node: &'a NestNode) -> impl Iterator<Item = usize> + 'a {
        node.targets.iter().copied().filter(|&target| !self.rows_of(&self.nest.nodes()[target]).is_empty())
    }
}

fn owners_of<'a>(nodes: impl Iterator<Item = &'a NestNode>) -> Vec<Range<usize>> {
    nodes.map(|node| node.owners.clone()).collect()
}

impl Lowering<'_> {
    pub(super) fn appoint_dense_owners(
        &mut self,
        family: &Family,
        nest: Rc<Nest>,
        share_bytes: u64,
        next_owner: &mut usize,
    ) -> Team {
        let rows = if let Rows::All(rows) = family.rows { rows } else { 1 };
        let stripes = Rc::new(Stripes::new(
            nest,
            rows,
            self.flow.bytes(family.served[0].into()),
            share_bytes,
            next_owner,
        ));
        let member =
            |owner: &NestNode| Member { place: Place::Agent(owner.machine), share: stripes.share_of(owner) };
        let mut team = Team {
            division: Division::Dense(stripes.clone()),
            members: stripes.members().map(member).collect(),
            values: FxHashMap::default(),
            variables: Default::default(),
        };
        for (&variable, &read) in &family.variables {
            self.node = read;
            team.variables.insert(variable, self.recall_stripes(&stripes, variable));
        }
        for &read in &family.served {
            self.node = read;
            let mut kept = team.variables[&served_variable(self.flow, read)].before.clone();
            if let Op::Pure(rounding) = &self.flow.node(read).op {
                for stripe in &mut kept {
                    let (action, Wire { place, size, .. }) =
                        (Action::Compute(rounding.clone()), *self.net.wire(*stripe));
                    *stripe = self.emit_pass(
                        action,
                        place,
                        Wires::from_slice(&[*stripe]),
                        &[Size::of(size.bytes / 2)],
                        0,
                    )[0];
                }
            }
            self.all_gather(&stripes, &kept, read);
        }
        team
    }

    /// Each owner's stripe, from the step before or else from the shards.
    fn recall_stripes(&mut self, stripes: &Stripes, variable: VariableRef) -> Owned {
        let homes = self.homes(variable);
        // All but the first step of a succession send nothing, and that is what the forecast should count.
        let read = |(home, index)| {
            self.emit(Action::ReadUnlessKept(ShardRef { variable, index }), home, [], [Size::default()])[0]
        };
        let parts: Wires = homes.zip(0..).map(read).collect();
        let whole = match parts[..] {
            [only] => only,
            _ => {
                self.emit(Action::Concat, Place::Agent(self.net.machine(parts[0])), parts, [Size::default()])
                    [0]
            }
        };
        let bytes = self.flow.bytes(self.output());
        let registers: Vec<Register> = stripes.members().map(|_| self.owners.new_register()).collect();
        let defaults = self.divide_among_owners(stripes, whole);
        let recall = |((owner, default), &register): ((&NestNode, WireId), &Register)| {
            self.recall(
                Place::Agent(owner.machine),
                (register, 1),
                default,
                stripes.size_at(owner, bytes),
                true,
            )
        };
        let before: Vec<WireId> = stripes.members().zip(defaults).zip(&registers).map(recall).collect();
        Owned { registers, after: before.clone(), before }
    }

    /// Each owner's stripe of a whole tensor, cut where the tensor is.
    pub(super) fn divide_among_owners(&mut self, stripes: &Stripes, whole: WireId) -> Vec<WireId> {
        let (machine, bytes) = (self.net.machine(whole), self.net.bytes([whole]));
        let (members, mut divided) = (Vec::from_iter(stripes.members()), Vec::new());
        let sets =
            Vec::from_iter(members.chunk_by(|a, b| stripes.nest.deputy_of(a) == stripes.nest.deputy_of(b)));
        let spans = Vec::from_iter(sets.iter().map(|set| set[0].owners.start..set[set.len() - 1].owners.end));
        for (set, share) in sets.iter().zip(self.divide_among(stripes, &spans, whole, machine, bytes)) {
            let (owners, deputy) = (owners_of(set.iter().copied()), stripes.nest.deputy_of(set[0]));
            divided.extend(self.divide_among(stripes, &owners, share, deputy.unwrap_or(machine), bytes));
        }
        divided
    }

    /// Divides a tensor that has the rows of all these consecutive runs of owners, and no others.
    fn divide_among(
        &mut self,
        stripes: &Stripes,
        runs: &[Range<usize>],
        x: WireId,
        at: MachineId,
        whole_bytes: u64,
    ) -> Wires {
        if runs.len() == 1 {
            return Wires::from_slice(&[x]);
        }
        let ends = runs.iter().map(|run| (stripes.bounds[run.end] - stripes.bounds[runs[0].start]) as u32);
        let bounds: Vec<u32> = [0].into_iter().chain(ends).collect();
        let row_bytes = whole_bytes as f64 / stripes.bounds[stripes.bounds.len() - 1] as f64;
        let sizes = Vec::from_iter(
            bounds.windows(2).map(|it| Size::of((f64::from(it[1] - it[0]) * row_bytes) as u64)),
        );
        self.emit(Action::Divide { of: bounds[runs.len()], bounds }, Place::Agent(at), [x], sizes)
    }

    /// Puts the owners' stripes together on every machine that has replicas.
    fn all_gather(&mut self, stripes: &Stripes, kept: &[WireId], read: NodeId) {
        let (nodes, bytes) = (stripes.nest.nodes(), self.flow.bytes(read.into()));
        let (mut values, mut kept) = (vec![None; nodes.len()], kept.iter().copied().rev());
        // A machine may host several nodes that lead to the same owners.
        let mut joined: FxHashMap<(MachineId, Range<usize>), WireId> = FxHashMap::default();
        for (index, node) in
            nodes.iter().enumerate().rev().filter(|(_, node)| !stripes.rows_of(node).is_empty())
        {
            let parts: Wires = node.targets.iter().filter_map(|&target| values[target]).collect();
            let join = || {
                if let [only] = parts[..]
                    && node.sources.is_empty()
                {
                    return only;
                }
                self.emit_pass(
                    Action::Concat,
                    Place::Agent(node.machine),
                    parts,
                    &[stripes.size_at(node, bytes)],
                    0,
                )[0]
            };
            let wire = match node.targets.is_empty() {
                true => kept.next().expect("every owner with rows has kept them"),
                false => *joined.entry((node.machine, node.owners.clone())).or_insert_with(join),
            };
            self.net.set_dispatch(wire, Dispatch::JustInTime);
            values[index] = Some(wire);
        }
        for (leaf, value) in stripes.nest.leaves().iter().zip(values) {
            self.owners.served.insert((read, leaf.machine), value.expect("a leaf leads to every owner"));
        }
    }

    /// If the current node's replicas have owners, a tree over these subtrees of them whose every link has a frame of gradients.
    /// Each entry merges some of the subtrees and earlier entries, on a machine. The last is on the node's site, if that is an owner's.
    pub(in crate::lower) fn tree_to_an_owner(
        &self,
        first_replicas: impl Iterator<Item = u32>,
    ) -> Option<Vec<(MachineId, Vec<usize>)>> {
        let (nest, _) = self.owners.nests.get(&self.spread())?;
        if !first_replicas.eq(nest.leaves().iter().map(|leaf| leaf.first_replica)) {
            return None;
        }
        let site = self.site().machine();
        let owner = nest.owners().iter().position(|it| it.machine == site).unwrap_or(nest.owners().len() - 1);
        let on_the_way = (0..nest.nodes().len()).filter(|&node| nest.nodes()[node].owners.contains(&owner));
        let on_the_way = Vec::from_iter(on_the_way);
        let entry = |&node: &usize| {
            let NestNode { machine, sources, .. } = &nest.nodes()[node];
            (*machine, sources.iter().map(|source| on_the_way.partition_point(|it| it < source)).collect())
        };
        Some(on_the_way[nest.leaves().len()..].iter().map(entry).collect())
    }

    /// The replicas of each partial sum that [`Self::sum_through_owners`] wants, if the current node has owners.
    pub(in crate::lower) fn subtrees_for_owners(&self) -> Option<Vec<Range<usize>>> {
        let (_, Division::Dense(stripes)) = self.team()? else { return None };
        Some(stripes.nest.subtrees().to_vec())
    }

    /// Sums the current node's partial sums, one for each leaf, on its owners if it has any. Gives the whole sum, which
    /// only the shards wait for.
    pub(in crate::lower) fn sum_through_owners(
        &mut self,
        partials: impl Iterator<Item = WireId>,
    ) -> Option<WireId> {
        let (team, Division::Dense(stripes)) = self.team()? else { return None };
        let (nodes, size) = (stripes.nest.nodes(), self.size(self.output()));
        let (mut terms, mut partials, mut sums) = (vec![Wires::new(); nodes.len()], partials, Vec::new());
        for (index, node) in nodes.iter().enumerate().filter(|(_, node)| !stripes.rows_of(node).is_empty()) {
            let sum = partials.next().unwrap_or_else(|| {
                let leaves = Vec::from_iter(node.sources.iter().map(|&source| nodes[source].first_replica));
                self.sum_as_they_come(&leaves, &terms[index], node.machine, stripes.size_at(node, size.bytes))
            });
            if node.targets.is_empty() {
                self.net.set_dispatch(sum, Dispatch::Trailing);
                sums.push(sum);
                continue;
            }
            let targets = owners_of(stripes.targets_of(node).map(|target| &nodes[target]));
            let parts = self.divide_among(&stripes, &targets, sum, node.machine, size.bytes);
            stripes.targets_of(node).zip(parts).for_each(|(target, part)| terms[target].push(part));
        }
        let deputies = stripes.members().map(|owner| stripes.nest.deputy_of(owner));
        let mut shares = Wires::new();
        for set in Vec::from_iter(deputies.zip(sums.iter().copied())).chunk_by(|a, b| a.0 == b.0) {
            let parts = Wires::from_iter(set.iter().map(|&(_, sum)| sum));
            let sizes = [Size::of(self.net.bytes(parts.iter().copied()))];
            shares.extend(match set[0].0 {
                Some(deputy) => self.emit_pass(Action::Concat, Place::Agent(deputy), parts, &sizes, 0),
                None => parts,
            });
        }
        let whole = self.emit_pass(Action::Concat, self.site(), shares, &[size], 0)[0];
        let output = self.output();
        self.owners.teams[team].values.insert(output, sums);
        Some(whole)
    }

    /// Sums many large terms in groups. Each group is added while it is still in the cache, and only the last holds the step up.
    fn sum_as_they_come(&mut self, leaves: &[u32], terms: &[WireId], at: MachineId, size: Size) -> WireId {
        let (mut leaves, mut terms) = (leaves.to_vec(), Wires::from_slice(terms));
        if terms.len() > 2 * TERMS_AT_ONCE && size.bytes >= LEAST_GROUPED_BYTES {
            let groups = aligned_groups(&leaves, TERMS_AT_ONCE).into_iter();
            let sum = |group: Range<usize>| {
                let action = Action::TreeSum { leaves: leaves[group.clone()].into() };
                (
                    leaves[group.start],
                    self.emit_pass(action, Place::Agent(at), terms[group].into(), &[size], 0)[0],
                )
            };
            (leaves, terms) = groups.map(sum).unzip();
        }
        self.emit_pass(Action::TreeSum { leaves }, Place::Agent(at), terms, &[size], 0)[0]
    }
}
