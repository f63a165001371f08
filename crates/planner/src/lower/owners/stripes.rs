//! Owners of dense variables. Each owns a stripe of rows: a sum over replicas becomes a reduce-scatter to the owners, and
//! a read becomes an all-gather of what they kept in the step before.

use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use stepwise_graph::{Op, VariableRef};
use stepwise_program::{Action, MachineId, Place, ShardRef};

use super::families::{Family, Rows};
use super::ownable::served_variable;
use super::{Division, Member, Network, Owned, Team};
use crate::lower::Lowering;
use crate::lower::exchange::{Shape, Subtree, Tree};
use crate::net::{Dispatch, Size, Wire, WireId, Wires};

/// Each stripe costs every machine a tensor in and a tensor out, so a small variable has few.
const LEAST_STRIPE_BYTES: u64 = 1 << 10;
/// Nor is a stripe much smaller than one part in this many of all that its owner has.
const MOST_STRIPES_FOR_AN_OWNER: u64 = 4;
/// But a stripe of this size is always worth its costs, so large variables load all owners' links alike.
const AMPLE_STRIPE_BYTES: u64 = 32 << 10;

/// The owners that have a stripe of a family's variables. A scalar counts as one row.
pub(in crate::lower) struct Stripes {
    /// From the replicas to them.
    pub tree: Tree,
    /// Their positions among all the owners of the network.
    owners: Range<usize>,
    /// From any one site to all of those.
    from_a_site: Shape,
}

impl Stripes {
    /// `next_owner` is where the last small family ended, so that they do not all burden the first owners.
    fn new(network: &Network, rows: usize, bytes: u64, next_owner: &mut usize) -> Self {
        let owners = network.tree.stripes();
        let least_bytes = (network.bytes / owners as u64 / MOST_STRIPES_FOR_AN_OWNER)
            .clamp(LEAST_STRIPE_BYTES, AMPLE_STRIPE_BYTES);
        let stripes = ((bytes / least_bytes) as usize).clamp(1, owners.min(rows));
        let first = if *next_owner + stripes <= owners { *next_owner } else { 0 };
        if stripes < owners {
            *next_owner = first + stripes;
        }
        let (owners, from_a_site) =
            (first..first + stripes, network.shape.through_deputies(network.tree.ends()));
        Self { tree: network.tree.within(owners.clone()), owners, from_a_site }
    }
}

impl Lowering<'_> {
    pub(super) fn appoint_dense_owners(
        &mut self,
        family: &Family,
        network: &Network,
        next_owner: &mut usize,
    ) -> Team {
        let rows = if let Rows::All(rows) = family.rows { rows } else { 1 };
        let stripes =
            Rc::new(Stripes::new(network, rows, self.flow.bytes(family.served[0].into()), next_owner));
        let mut team = Team {
            division: Division::Dense(stripes.clone()),
            members: stripes
                .tree
                .ends()
                .map(|place| Member { place, share: 1.0 / stripes.owners.len() as f64 })
                .collect(),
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
            for stripe in &mut kept {
                if let Op::Pure(rounding) = &self.flow.node(read).op {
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
                self.net.set_dispatch(*stripe, Dispatch::JustInTime);
            }
            let wholes = self.gather_along(&stripes.tree, &kept, Dispatch::JustInTime);
            self.owners
                .served
                .extend(stripes.tree.leaves().map(|leaf| (read, leaf.place().machine())).zip(wholes));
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
        let size = Size::of(self.flow.bytes(self.output()) / stripes.owners.len() as u64);
        let (mut registers, mut before) = (Vec::new(), Vec::new());
        for (owner, default) in stripes.tree.ends().zip(self.divide_among_owners(stripes, whole)) {
            let register = self.owners.new_register();
            registers.push(register);
            before.push(self.recall(owner, (register, 1), default, size, true));
        }
        Owned { registers, after: before.clone(), before }
    }

    /// Each owner's stripe of a whole tensor, cut where the tensor is.
    pub(super) fn divide_among_owners(&mut self, stripes: &Stripes, whole: WireId) -> Vec<WireId> {
        let tree = self.tree_from_site(stripes, self.net.machine(whole));
        self.deal_along(&tree, whole)
    }

    fn tree_from_site(&mut self, stripes: &Stripes, site: MachineId) -> Tree {
        self.tree(&Subtree::on_machines([site]), stripes.from_a_site.clone()).within(stripes.owners.clone())
    }

    /// The stripes of the current node, if it has dense owners.
    pub(in crate::lower) fn owners_stripes(&self) -> Option<Rc<Stripes>> {
        let (_, Division::Dense(stripes)) = self.team()? else { return None };
        Some(stripes)
    }

    /// Gives each owner its stripe of the current node's sum. The result is the whole sum, which only the shards wait for.
    pub(in crate::lower) fn take_owners_sums(&mut self, stripes: &Stripes, sums: Vec<WireId>) -> WireId {
        sums.iter().for_each(|&sum| self.net.set_dispatch(sum, Dispatch::Trailing));
        let (tree, output) = (self.tree_from_site(stripes, self.site().machine()), self.output());
        let whole = self.gather_along(&tree, &sums, Dispatch::Early)[0];
        self.net.wires[whole.index()].size = self.size(output);
        self.owners.teams[self.owners.team_of[&self.node]].values.insert(output, sums);
        whole
    }

    /// If the current node's replicas have owners, a tree from these leaves whose every link has a frame of gradients. It ends on the
    /// node's site, if that is an owner's.
    pub(in crate::lower) fn tree_to_an_owner(&self, leaves: &[Subtree]) -> Option<Tree> {
        let Network { tree, .. } = self.owners.networks.get(&self.spread())?;
        let owner = tree.ends().position(|place| place == self.site()).unwrap_or(tree.stripes() - 1);
        (tree.subtrees() == leaves).then(|| tree.within(owner..owner + 1))
    }
}
