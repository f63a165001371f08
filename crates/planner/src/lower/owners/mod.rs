//! Owners: agents that repeat a variable's update, so that the next step need not wait for its shards.
//!
//! An owner is the agent of a machine that runs replicas or holds tables. It finishes the sum of some rows' gradients, applies
//! the update to those rows, keeps the result, and serves it to the next step. The sums then go on to the shards, which update
//! themselves as they always do. Owners run the same kernels on the same bits, so the two stay equal.

mod families;
mod ownable;
mod stripes;
mod tables;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stepwise_graph::{NodeId, Op, Pure, UpdateKind, Value, VariableRef};
use stepwise_program::{Action, ExchangeForm, MachineId, OwnersOn, Place, Register, TaskId};
use stepwise_tensor::Tensor;

use self::families::{Family, Rows, has_rows_of};
pub(crate) use self::ownable::Ownable;
use self::stripes::Stripes;
use self::tables::Table;
use super::Lowering;
use super::exchange::{Breadth, Shape, Subtree, Tree, count_burdened};
use crate::net::{Size, WireId, Wires, Work};

/// The owners of the plan that is being lowered.
#[derive(Default)]
pub(super) struct Owners {
    teams: Vec<Team>,
    /// By the tasks of their replicas.
    networks: FxHashMap<Arc<[TaskId]>, Network>,
    /// The team that repeats or serves each node.
    team_of: FxHashMap<NodeId, usize>,
    /// For each read of a dense variable, its value on each machine that has replicas.
    served: FxHashMap<(NodeId, MachineId), WireId>,
    registers: u32,
}

/// What joins some replicas to the owners of all their variables.
#[derive(Clone)]
struct Network {
    shape: Shape,
    tree: Rc<Tree>,
    /// What each machine has for the owners in a step.
    bytes: u64,
}

/// The owners of one family of variables.
struct Team {
    division: Division,
    members: Vec<Member>,
    /// Each member's rows of the values that have been repeated so far.
    values: FxHashMap<Value, Vec<WireId>>,
    variables: BTreeMap<VariableRef, Owned>,
}

/// How a family's rows are divided among its owners.
#[derive(Clone)]
enum Division {
    Dense(Rc<Stripes>),
    Table(Rc<Table>),
}

#[derive(Clone, Copy)]
struct Member {
    place: Place,
    /// Its expected share of the bytes and the time of each of the family's operations.
    share: f64,
}

/// Each member's rows of one variable.
struct Owned {
    /// Where they are kept for the next steps. One machine may be several members.
    registers: Vec<Register>,
    before: Vec<WireId>,
    /// With the updates that have been repeated so far.
    after: Vec<WireId>,
}

impl Owners {
    /// What a read gives the replicas on a machine, if owners serve it.
    pub fn served(&self, read: NodeId, machine: MachineId) -> Option<WireId> {
        self.served.get(&(read, machine)).copied()
    }

    fn new_register(&mut self) -> Register {
        self.registers += 1;
        Register(self.registers - 1)
    }
}

impl Lowering<'_> {
    /// Gives every family its owners, and brings them their rows as they were before the step. Those on `homes` get posts.
    pub(super) fn appoint_owners(&mut self, ownable: &Ownable, homes: &BTreeSet<MachineId>) {
        self.gate.clear();
        let mut next_stripe = 0;
        for family in ownable.families_in(self.choices) {
            let network = self.network(ownable, family, homes);
            let team = match family.rows {
                Rows::Listed(key) => self.appoint_table_owners(family, key, &network.tree),
                Rows::All(_) | Rows::Scalar => self.appoint_dense_owners(family, &network, &mut next_stripe),
            };
            let index = self.owners.teams.len();
            self.owners.team_of.extend(family.nodes.iter().chain(&family.served).map(|&id| (id, index)));
            let constants =
                team.variables.keys().filter(|&&variable| self.writes.last_of(variable).is_none());
            let constants: Vec<_> = constants.copied().collect();
            self.owners.teams.push(team);
            constants.into_iter().for_each(|variable| self.keep_rows(index, variable));
        }
    }

    /// The network that a family shares with all others that have the same replicas.
    fn network(&mut self, ownable: &Ownable, family: &Family, homes: &BTreeSet<MachineId>) -> Network {
        if let Some(network) = self.owners.networks.get(&family.spread) {
            return network.clone();
        }
        let (form, leaves) =
            (self.choices.form, Subtree::on_machines(family.spread.iter().map(|task| task.machine)));
        let sharing = ownable.families_in(self.choices).filter(|other| other.spread == family.spread);
        let bytes = sharing.map(|family| family.bytes(self.flow)).fold(0, u64::saturating_add);
        let shape = if form == ExchangeForm::Striped {
            let holders = Vec::from_iter(ownable.holders_beside(family).iter().copied().map(Place::Agent));
            let breadth = Breadth::of(&leaves, holders.len());
            Shape::to_holders(breadth, holders, breadth.has_relays(self.choices.prefers_relays))
        } else {
            // Where the form is not possible, it takes the other.
            let is_nested = family.can_have(ExchangeForm::Nested)
                && (form == ExchangeForm::Nested || !family.can_have(form));
            let shape =
                Shape::to_owners(family.machines(), (is_nested, self.choices), bytes, self.flow.costs);
            match self.choices.owners_on {
                OwnersOn::Idle => {
                    shape.ending_on(self.placement.idle_machines(self.cluster, self.flow.costs))
                }
                OwnersOn::Replicas if self.choices.owners.is_some() => shape,
                OwnersOn::Replicas => {
                    shape.sparing(count_burdened(&leaves, self.flow.costs), family.machines())
                }
            }
        };
        let network =
            Network { tree: self.tree(&leaves, shape.clone()).at_posts(homes).into(), shape, bytes };
        self.owners.networks.insert(family.spread.clone(), network.clone());
        network
    }

    /// The team that has a part in the current node, and how it divides its rows.
    fn team(&self) -> Option<(usize, Division)> {
        self.owners.team_of.get(&self.node).map(|&team| (team, self.owners.teams[team].division.clone()))
    }

    /// Has the owners repeat the current node on their rows, if it is part of an update that they own.
    pub(super) fn repeat_on_owners(&mut self) {
        let (Some((team, _)), flow) = (self.team(), self.flow) else { return };
        // An update's control edges hold up only the shards. What owners do for a step that fails is never used.
        self.gate.clear();
        match &flow.node(self.node).op {
            Op::Pure(pure) => self.repeat_operation(team, pure),
            Op::Read(variable) | Op::Lookup(variable) if flow.width(self.node).is_none() => {
                let (output, team) = (self.output(), &mut self.owners.teams[team]);
                team.values.insert(output, team.variables[variable].before.clone());
            }
            Op::Update(variable, kind) => self.repeat_update(team, *variable, *kind),
            _ => {}
        }
    }

    fn repeat_operation(&mut self, team: usize, pure: &Pure) {
        let (flow, id) = (self.flow, self.node);
        let operands: Vec<_> =
            flow.node(id).inputs.iter().map(|&input| self.on_owners(team, input)).collect();
        let mut results = vec![Vec::new(); flow.node(id).outputs.len()];
        for (index, Member { place, share }) in
            self.owners.teams[team].members.clone().into_iter().enumerate()
        {
            let work =
                self.work(Action::Compute(pure.clone()), place, operands.iter().map(|wires| wires[index]));
            let sizes = flow.outputs(id).map(|value| Size::of((flow.bytes(value) as f64 * share) as u64));
            let outputs = self.push(Work { seconds: flow.seconds(id) * share, ..work }, sizes, true);
            results.iter_mut().zip(outputs).for_each(|(result, wire)| result.push(wire));
        }
        self.owners.teams[team].values.extend(flow.outputs(id).zip(results));
    }

    /// What each member sees of an input of the current node: its own rows, or else the whole.
    fn on_owners(&mut self, team: usize, input: Value) -> Vec<WireId> {
        let Team { division, members, values, .. } = &self.owners.teams[team];
        match (has_rows_of(self.flow, self.node, input), values.get(&input), division.clone()) {
            (true, Some(rows), _) => rows.clone(),
            (true, None, Division::Dense(stripes)) => {
                let whole = self.whole(input, self.site());
                self.divide_among_owners(&stripes, whole)
            }
            _ => members.clone().into_iter().map(|member| self.whole(input, member.place)).collect(),
        }
    }

    fn repeat_update(&mut self, team: usize, variable: VariableRef, kind: UpdateKind) {
        let value = *self.flow.node(self.node).inputs.last().expect("an update has a value");
        let mut rows = self.on_owners(team, value);
        if matches!(kind, UpdateKind::Add | UpdateKind::ScatterAdd) {
            let so_far = self.owners.teams[team].variables[&variable].after.clone();
            for (change, before) in rows.iter_mut().zip(so_far) {
                let (action, wire) = (Action::TreeSum { leaves: vec![0, 1] }, *self.net.wire(before));
                *change = self.emit_pass(
                    action,
                    wire.place,
                    Wires::from_slice(&[before, *change]),
                    &[wire.size],
                    0,
                )[0];
            }
        }
        self.owners.teams[team].variables.get_mut(&variable).expect("the team owns it").after = rows;
        if self.writes.last_of(variable) == Some(self.node) {
            self.keep_rows(team, variable);
        }
    }

    fn keep_rows(&mut self, team: usize, variable: VariableRef) {
        let Team { members, variables, .. } = &self.owners.teams[team];
        let Owned { registers, after, .. } = &variables[&variable];
        let kept: Vec<_> = registers.iter().copied().zip(after.iter().copied()).collect();
        for (member, (register, rows)) in members.clone().into_iter().zip(kept) {
            self.emit(Action::Keep(register), member.place, [rows], []);
        }
    }

    /// What the step `steps_back` before kept at `place`, or else `default`. Rows are on the chain, and ids are not.
    fn recall(
        &mut self,
        place: Place,
        (register, steps_back): (Register, usize),
        default: WireId,
        size: Size,
        chained: bool,
    ) -> WireId {
        let action = Action::Recall { register, steps_back: steps_back as u32 };
        self.push(Work { chained, ..self.work(action, place, [default]) }, [size], true)[0]
    }

    fn constant_at(&mut self, place: Place, tensor: Tensor) -> WireId {
        self.emit(Action::Compute(Pure::Constant(tensor)), place, [], [Size::default()])[0]
    }
}
