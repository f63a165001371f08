//! Finds the variables that can have owners: those that replicas read, and whose updates are row-wise.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stepwise_graph::{NodeId, Op, Pure, TensorType, UpdateKind, Value, VariableRef};
use stepwise_program::{ExchangeForm, TaskId};

use crate::flow::{Flow, Layout};
use crate::lower::exchange::{DISTINCT_SHARE, MOST_FLAT_MACHINES, pooling_saves_bytes};
use crate::place::Placement;

/// The guess for the share of a machine's distinct rows that go through owners.
pub(super) const NEAR_SHARE: f64 = 0.5;
/// Each machine that holds rows has a tensor for every owner, so those machines must be no more than this.
const MOST_HOLDERS: usize = 256;

/// Some variables whose rows are updated together, such as weights and their optimizer's state.
pub(super) struct Family {
    /// The tasks of the replicas that read them.
    pub spread: Arc<[TaskId]>,
    pub rows: Rows,
    /// Each variable, with a node that reads it.
    pub variables: BTreeMap<VariableRef, NodeId>,
    /// The nodes that owners repeat: sums, reads, operations and updates.
    pub nodes: BTreeSet<NodeId>,
    /// The replicas' lookups, or the reads of whole variables that they use, or what rounds those to 16 bits.
    pub served: Vec<NodeId>,
}

impl Family {
    pub fn is_table(&self) -> bool {
        matches!(self.rows, Rows::Listed(_))
    }

    /// How many machines its replicas are on.
    pub fn machines(&self) -> usize {
        count_machines(&self.spread)
    }

    /// The bytes of its gradients that one machine is expected to send to the owners in a step.
    pub fn bytes(&self, flow: &Flow) -> u64 {
        match self.rows {
            Rows::Listed(key) => {
                let replicas =
                    self.spread.iter().filter(|task| task.machine == self.spread[0].machine).count();
                let rows = flow.bytes(flow.node(key).inputs[1]) as f64 * replicas as f64;
                let of_bags =
                    flow.crossing(key, 0, replicas).map(|both_ways| both_ways.distinct as f64 / 2.0);
                (of_bags.unwrap_or(rows * DISTINCT_SHARE) * NEAR_SHARE) as u64
            }
            Rows::All(_) | Rows::Scalar => flow.bytes(self.served[0].into()),
        }
    }

    pub fn can_have(&self, form: ExchangeForm) -> bool {
        match form {
            ExchangeForm::Direct | ExchangeForm::Striped => true,
            ExchangeForm::Flat => self.machines() <= MOST_FLAT_MACHINES,
            ExchangeForm::Nested => self.machines() >= 4,
        }
    }
}

pub(super) fn count_machines(spread: &[TaskId]) -> usize {
    BTreeSet::from_iter(spread.iter().map(|task| task.machine)).len()
}

/// Which rows a step updates.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rows {
    /// The distinct ids of this `SumRows`.
    Listed(NodeId),
    /// All of this many.
    All(usize),
    /// The variables are scalars.
    Scalar,
}

pub(super) fn sources<'a>(flow: &'a Flow, id: NodeId) -> impl Iterator<Item = NodeId> + 'a {
    let node = flow.node(id);
    node.inputs.iter().map(|input| input.node).chain(node.after.iter().copied())
}

pub(super) struct Finder<'a> {
    flow: &'a Flow<'a>,
    placement: &'a Placement,
    /// For each variable, its updates in order.
    updates: Vec<Vec<NodeId>>,
    /// For each node, whether it can run before the step before has finished.
    is_early: Vec<bool>,
    /// For each node, its rows if owners could make them in stripes from sums over replicas and dense variables.
    striped: Vec<Option<Rows>>,
}

impl<'a> Finder<'a> {
    pub fn new(flow: &'a Flow<'a>, placement: &'a Placement) -> Self {
        let mut updates = vec![Vec::new(); flow.graph.variables().len()];
        for (id, node) in flow.nodes() {
            if let Op::Update(variable, _) = node.op {
                updates[variable.index()].push(id);
            }
        }
        let (is_early, striped) = (vec![false; flow.id_limit()], vec![None; flow.id_limit()]);
        let mut finder = Self { flow, placement, updates, is_early, striped };
        for (id, node) in flow.nodes() {
            let waits = match node.op {
                Op::Read(variable) | Op::Lookup(variable) | Op::FindKeys(variable) => {
                    flow.late_variables[variable.index()]
                }
                Op::Update(..) | Op::SumRows { .. } | Op::ReplicaSum => true,
                _ => false,
            };
            finder.is_early[id.index()] =
                !waits && sources(flow, id).all(|source| finder.is_early[source.index()]);
            finder.striped[id.index()] = finder.stripes_of(id);
        }
        finder
    }

    /// The tasks of a node's replicas, if they are on several machines.
    pub fn spread(&self, id: NodeId) -> Option<&'a Arc<[TaskId]>> {
        let spread = self.placement.spreads[id.index()].as_ref().filter(|_| self.flow.width(id).is_some())?;
        spread.iter().any(|task| task.machine != spread[0].machine).then_some(spread)
    }

    /// Whether only the sums of a node's bags need cross between machines, where owners would send their rows.
    fn is_pooled_beside_shards(&self, id: NodeId) -> bool {
        let (flow, variable) = (self.flow, self.flow.node(id).op.variable().expect("it has ids"));
        let homes = &self.placement.homes[variable.index()];
        flow.bags.sections.contains_key(&id)
            || homes.iter().all(|home| home.machine == homes[0].machine)
                && self.spread(id).is_some_and(|spread| pooling_saves_bytes(flow, id, 0, spread))
    }

    /// The family of the tables that are updated with the sums of `key`, if it is a `SumRows`.
    pub fn table(&self, key: NodeId) -> Option<Family> {
        let flow = self.flow;
        let Op::SumRows { variable: summed } = flow.node(key).op else { return None };
        let has_early_ids = |id: NodeId| {
            let node = flow.node(id);
            let ids = node.inputs[0].node;
            !self.is_pooled_beside_shards(id)
                && node.after.is_empty()
                && self.is_early[ids.index()]
                && flow.layout(ids) == Layout::Replicated
        };
        let spread = self.spread(key).filter(|_| has_early_ids(key))?.clone();
        let holders: BTreeSet<_> =
            self.placement.homes[summed.index()].iter().map(|home| home.machine).collect();
        let is_keyed = |variable: VariableRef| {
            self.updates[variable.index()].iter().all(|&update| match flow.node(update).inputs[..] {
                [ids, values] => {
                    flow.shard_key(ids, variable) == Some(key)
                        && flow.layout(values.node) == Layout::ByShard(key)
                }
                _ => false,
            })
        };
        let is_served = |&(id, variable): &(NodeId, VariableRef)| {
            flow.late_variables[variable.index()]
                && is_keyed(variable)
                && self.spread(id) == Some(&spread)
                && has_early_ids(id)
        };
        let lookups = flow.nodes().filter_map(|(id, node)| match node.op {
            Op::Lookup(variable) => Some((id, variable)),
            _ => None,
        });
        let served: Vec<NodeId> = lookups.filter(is_served).map(|(id, _)| id).collect();
        let (variables, mut nodes) = self.closure(&served, |id| flow.layout(id) == Layout::ByShard(key));
        nodes.retain(|id| !served.contains(id));
        let is_repeatable =
            |&id: &NodeId| matches!(flow.node(id).op, Op::Update(..)) || flow.node(id).after.is_empty();
        let is_sound = variables.keys().copied().all(is_keyed) && nodes.iter().all(is_repeatable);
        let family = Family { spread, rows: Rows::Listed(key), variables, nodes, served };
        (is_sound && !family.served.is_empty() && holders.len() <= MOST_HOLDERS).then_some(family)
    }

    /// The family of the variable that `read` reads, if it is a dense one that replicas use.
    pub fn dense(&self, read: NodeId) -> Option<Family> {
        let flow = self.flow;
        let Op::Read(variable) = flow.node(read).op else { return None };
        let rows = self.striped[read.index()].filter(|_| flow.late_variables[variable.index()])?;
        let served = flow
            .readers(read)
            .iter()
            .copied()
            .find(|&it| flow.is_narrowing(it) && self.replicas_of(it).is_some());
        let served = served.filter(|_| self.replicas_of(read).is_none()).unwrap_or(read);
        let spread = self.replicas_of(served)?;
        let is_sum = |id: NodeId| flow.node(id).op == Op::ReplicaSum;
        let is_inside = |id: NodeId| {
            self.striped[id.index()] == Some(rows) && (!is_sum(id) || self.spread(id) == Some(spread))
        };
        let (variables, nodes) = self.closure(&[read], is_inside);
        let family = Family { spread: spread.clone(), rows, variables, nodes, served: vec![served] };
        family.nodes.iter().any(|&id| is_sum(id)).then_some(family)
    }

    /// The tasks of the replicas that read an unreplicated node, if they are on several machines.
    fn replicas_of(&self, id: NodeId) -> Option<&'a Arc<[TaskId]>> {
        let is_replicated = |id: &NodeId| self.flow.layout(*id) == Layout::Replicated;
        let mut readers = self.flow.readers(id).iter().copied().filter(is_replicated);
        readers.find_map(|reader| self.spread(reader)).filter(|_| !is_replicated(&id))
    }

    /// All that owners need in order to update the variables that `reads` read: their updates, and as much of what
    /// those depend on as `is_inside` allows, which may bring in further variables.
    fn closure(
        &self,
        reads: &[NodeId],
        is_inside: impl Fn(NodeId) -> bool,
    ) -> (BTreeMap<VariableRef, NodeId>, BTreeSet<NodeId>) {
        let (mut variables, mut nodes, mut pending) = (BTreeMap::new(), BTreeSet::new(), reads.to_vec());
        while let Some(id) = pending.pop() {
            if !nodes.insert(id) {
                continue;
            }
            let node = self.flow.node(id);
            match node.op {
                Op::Read(variable) | Op::Lookup(variable) => {
                    variables.entry(variable).or_insert(id);
                    pending.extend(&self.updates[variable.index()]);
                }
                Op::Pure(_) | Op::Update(..) => {
                    let rowed = node.inputs.iter().filter(|&&input| has_rows_of(self.flow, id, input));
                    pending.extend(rowed.map(|input| input.node).filter(|&input| is_inside(input)));
                }
                _ => {}
            }
        }
        (variables, nodes)
    }

    fn stripes_of(&self, id: NodeId) -> Option<Rows> {
        let (flow, node) = (self.flow, self.flow.node(id));
        let [output] = &node.outputs[..] else { return None };
        let rows = rows_of(output).filter(|_| node.after.is_empty())?;
        let can_be_striped = match &node.op {
            Op::ReplicaSum => true,
            Op::Read(variable) => {
                let is_whole = |&update: &NodeId| {
                    let update = flow.node(update);
                    matches!(update.op, Op::Update(_, UpdateKind::Assign | UpdateKind::Add))
                        && flow.type_of(update.inputs[0]) == output
                };
                let updates = &self.updates[variable.index()];
                !updates.is_empty() && updates.iter().all(is_whole)
            }
            Op::Pure(pure) => {
                let rowed = || node.inputs.iter().filter(|&&input| has_rows_of(flow, id, input));
                !matches!(flow.layout(id), Layout::Replicated | Layout::ByShard(_) | Layout::Anywhere)
                    && node.constraint == Default::default()
                    && rowed().all(|&input| rows_of(flow.type_of(input)) == Some(rows))
                    && rowed().any(|input| self.striped[input.node.index()].is_some())
                    && self.is_rowwise(pure, &node.inputs, rows)
            }
            _ => false,
        };
        can_be_striped.then_some(rows)
    }

    fn is_rowwise(&self, pure: &Pure, inputs: &[Value], rows: Rows) -> bool {
        match rows {
            Rows::Scalar => pure.bodies().next().is_none() && pure.is_repeatable(),
            _ => pure.is_rowwise(&Vec::from_iter(inputs.iter().map(|&input| self.flow.type_of(input)))),
        }
    }
}

/// Whether a row-wise operation or an update takes rows from this input, and not the whole of it.
pub(super) fn has_rows_of(flow: &Flow, id: NodeId, input: Value) -> bool {
    let rank = |&value: &Value| flow.type_of(value).dims.len();
    matches!(flow.node(id).op, Op::Update(..))
        || flow.node(id).inputs.iter().map(rank).max() == Some(rank(&input))
}

/// `None` unless the shape is certain and has some elements.
fn rows_of(ty: &TensorType) -> Option<Rows> {
    let lengths: Option<Vec<usize>> =
        ty.dims.iter().map(|dim| dim.known().filter(|&length| length > 0)).collect();
    match lengths?.first() {
        None => Some(Rows::Scalar),
        Some(&rows) => u32::try_from(rows).is_ok().then_some(Rows::All(rows)),
    }
}
