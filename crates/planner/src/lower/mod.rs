//! Expands replicas and shards: from placed nodes to placed instructions.

mod along_shards;
mod bags;
mod exchange;
mod halves;
mod keys;
mod listed_rows;
mod owners;
mod search;
mod sharded;
mod slices;
mod split;
mod tokens;
mod variables;

use std::collections::BTreeSet;
use std::sync::Arc;

use bags::Pools;
pub(crate) use exchange::Breadth;
use exchange::{Exchanges, Load, Trees};
pub(crate) use owners::Ownable;
use owners::Owners;
use rustc_hash::FxHashMap;
use slices::Candidates;
use stepwise_graph::{NodeId, Op, Pure, Value};
use stepwise_program::{Action, Choices, ExchangeForm, MachineId, Place, Standbys, TaskId};
use stepwise_tensor::Tensor;
use variables::Writes;

use crate::flow::{Flow, Layout};
use crate::net::{Net, Size, WireId, Wires, Work};
use crate::place::Placement;
use crate::{Cluster, MemoryLimit};

/// A tensor up to this size may wait for others to share a message, whatever made it.
const SMALL_BYTES: u64 = 16 << 10;
/// A weight of this size, and its gradient, travel as soon as they are made, while other layers are being worked on.
const LAYER_BYTES: u64 = 1 << 20;

/// What is asked of the tasks that hold variables, whose memory is mostly taken.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Holders {
    /// They also route ids, pool rows and sum replicas' gradients, wherever that is quicker.
    Help,
    /// All that is left to the agents and the replicas' tasks.
    OnlyHold,
}

pub(crate) fn lower(
    flow: &Flow,
    cluster: &Cluster,
    (placement, standbys): (&Placement, &[Standbys]),
    (ownable, homes): (&Ownable, &BTreeSet<MachineId>),
    (choices, holders): (Choices, Holders),
    limit: &MemoryLimit,
) -> Net {
    let mut lowering = Lowering {
        flow,
        cluster,
        placement,
        standbys,
        holders,
        choices,
        net: Net::new(limit.clone()),
        node: NodeId(0),
        gate: Wires::new(),
        pieces: vec![Vec::new(); flow.id_limit()],
        remade: FxHashMap::default(),
        collected: FxHashMap::default(),
        tokens: FxHashMap::default(),
        sites: choose_sites(flow, placement),
        summed_bytes: exchange::summed_bytes(flow),
        exchanges: Exchanges::default(),
        pools: Pools::default(),
        candidates: Candidates::default(),
        load: Load::of(flow, placement),
        trees: Trees::default(),
        found_keys: FxHashMap::default(),
        writes: Writes::new(flow),
        owners: Owners::default(),
    };
    // Owners must have the ids of all of a table's lookups before they can serve any.
    let has_owners = choices.form != ExchangeForm::Direct;
    let nodes = flow.nodes().map(|(id, _)| id);
    let (first, rest): (Vec<_>, Vec<_>) = nodes.partition(|&id| has_owners && ownable.leads_to_ids(id));
    first.into_iter().for_each(|id| lowering.lower_node(id));
    if has_owners {
        lowering.appoint_owners(ownable, homes);
    }
    rest.into_iter().for_each(|id| lowering.lower_node(id));
    lowering.gate.clear();
    for (&fetch, position) in flow.fetches.iter().zip(0..) {
        lowering.node = fetch.node;
        let root = Place::Agent(placement.root);
        let value = lowering.whole(fetch, root);
        lowering.net.push(Work::new(Action::Fetch(position), root, [value], fetch.node), [], false);
    }
    lowering.run_in_slices();
    halves::convert_at_the_far_end(flow, &mut lowering.net);
    for (id, node) in flow.nodes() {
        let is_rounded = flow.is_narrowing(id) && node.replicas.is_none();
        if (is_rounded || matches!(node.op, Op::Read(_) | Op::ReplicaSum))
            && flow.bytes(id.into()) >= LAYER_BYTES
        {
            lowering.net.large_nodes.extend(node.inputs.iter().map(|term| term.node).chain([id]));
        }
    }
    lowering.net.bypasses = flow.nodes().map(|(id, _)| id).filter(|&id| flow.has_bypass(id)).collect();
    lowering.net.overlap = flow.overlap;
    lowering.net.hubs = lowering.trees.values().flat_map(|tree| tree.hubs()).collect();
    lowering.send_tables_apart();
    lowering.net
}

struct Lowering<'a> {
    flow: &'a Flow<'a>,
    cluster: &'a Cluster,
    placement: &'a Placement,
    standbys: &'a [Standbys],
    holders: Holders,
    choices: Choices,
    net: Net,
    /// The node being lowered.
    node: NodeId,
    /// The tokens of its control edges.
    gate: Wires,
    /// For each node, the outputs of each replica or shard, or of its only piece.
    pieces: Vec<Vec<Wires>>,
    remade: FxHashMap<(NodeId, Place), Wires>,
    collected: FxHashMap<Value, WireId>,
    tokens: FxHashMap<NodeId, WireId>,
    sites: Vec<Option<MachineId>>,
    summed_bytes: FxHashMap<u32, u64>,
    exchanges: Exchanges,
    pools: Pools,
    candidates: Candidates,
    load: Load,
    trees: Trees,
    /// By the variable of the buckets, and a shard's keys.
    found_keys: FxHashMap<(stepwise_graph::VariableRef, WireId), keys::Found>,
    writes: Writes,
    owners: Owners,
}

impl Lowering<'_> {
    fn lower_node(&mut self, id: NodeId) {
        let node = self.flow.node(id);
        self.node = id;
        self.gate.clear();
        self.gate = node.after.iter().map(|&after| self.token(after)).collect();
        let single = |wire| vec![Wires::from_slice(&[wire])];
        self.pieces[id.index()] = match &node.op {
            Op::Pure(_) if self.flow.runs_in_its_sum(id) || self.is_made_on_holders(id) => Vec::new(),
            Op::Pure(Pure::BestRows(op)) if let Some(variables) = self.flow.searched(id) => {
                self.search(op, &variables)
            }
            Op::Read(_) if self.flow.is_only_searched(id) => Vec::new(),
            Op::Pure(_) if self.flow.bags.skipped.contains(&id) => Vec::new(),
            Op::Pure(_) if let Some(parts) = self.flow.bags.joins.get(&id) => self.join_bags(parts),
            Op::Pure(sum) if let Some(&lookup) = self.flow.bags.lookups.get(&id) => self.pool(sum, lookup),
            Op::Pure(pure) if let Some(distribution) = self.flow.distribution(id) => {
                if distribution.is_along_axis {
                    self.along_shards(pure, distribution.variable)
                } else {
                    self.on_shards(pure, distribution)
                }
            }
            Op::Pure(pure) => self.pure(pure),
            Op::Input { .. } => single(self.feed()),
            Op::Read(variable) => self.read(*variable),
            Op::Lookup(variable) => {
                self.lookup_through_owners(*variable).unwrap_or_else(|| self.lookup(*variable))
            }
            Op::FindKeys(variable) => self.find_keys(*variable),
            Op::AbsentKeys(variable) => self.absent_keys(*variable),
            Op::ListRows(variable) => self.list_rows(*variable),
            Op::Update(variable, kind) => self.update(*variable, *kind),
            Op::ReplicaIndex { .. } => self.constants(|replica| Tensor::scalar(replica as i64)),
            Op::Split { .. } => self.split(),
            Op::SplitBy => self.split_by(),
            Op::Join => single(self.join()),
            Op::ReplicaSum => single(self.replica_sum()),
            Op::SumRows { variable } => {
                self.sum_rows_through_owners().unwrap_or_else(|| self.sum_rows(*variable))
            }
        };
        self.repeat_on_owners();
    }

    fn feed(&mut self) -> WireId {
        let position = self.flow.feeds.iter().position(|&feed| feed == self.node).expect("an input is fed");
        let (root, size) = (Place::Agent(self.placement.root), self.size(self.output()));
        let work = self.work(Action::Feed(position as u32), root, []);
        self.net.push(work, [size], size.bytes <= SMALL_BYTES)[0]
    }

    fn pure(&mut self, pure: &Pure) -> Vec<Wires> {
        let (flow, id) = (self.flow, self.node);
        let places: Vec<Place> = match flow.layout(id) {
            Layout::Anywhere => Vec::new(),
            Layout::Single => vec![match self.placement.tasks[id.index()] {
                Some(task) => Place::Task(task),
                None => {
                    let measured = self.whole(flow.node(id).inputs[0], self.site());
                    self.net.wire(measured).place
                }
            }],
            Layout::Replicated => self.spread().iter().copied().map(Place::Task).collect(),
            Layout::ByShard(key) => self.homes(flow.keyed_variable(key)).collect(),
            Layout::Sharded { .. } => unreachable!("it has a distribution"),
        };
        let is_wide = flow.layout(id) != Layout::Single;
        let share = if matches!(flow.layout(id), Layout::ByShard(_)) { places.len() } else { 1 };
        let size =
            |value| if share == 1 { self.size(value) } else { Size::of(flow.bytes(value) / share as u64) };
        let sizes: Vec<Size> = flow.outputs(id).map(size).collect();
        let piece = |(index, place): (usize, Place)| {
            let inputs: Wires =
                flow.node(id).inputs.iter().map(|&input| self.operand(input, index, place)).collect();
            let mut work = self.work(Action::Compute(pure.clone()), place, inputs);
            work.seconds = flow.seconds(id) / share as f64;
            self.push(work, sizes.iter().copied(), is_wide)
        };
        places.into_iter().enumerate().map(piece).collect()
    }

    /// A constant in each replica.
    fn constants(&mut self, value: impl Fn(usize) -> Tensor) -> Vec<Wires> {
        let (size, spread) = (self.size(self.output()), self.spread());
        let constant = |(replica, &task)| {
            self.emit(Action::Compute(Pure::Constant(value(replica))), Place::Task(task), [], [size])
        };
        spread.iter().enumerate().map(constant).collect()
    }

    /// What one piece of the current node sees of an input.
    fn operand(&mut self, value: Value, piece: usize, place: Place) -> WireId {
        match self.flow.layout(value.node) {
            Layout::Replicated => self.piece(value, piece),
            layout @ Layout::ByShard(_) if layout == self.flow.layout(self.node) => self.piece(value, piece),
            _ if self.flow.layout(self.node) == Layout::Replicated => self.whole_in_replica(value, place),
            _ => self.whole(value, place),
        }
    }

    /// An unreplicated value for a replica, which gets a variable from its owners if it has any.
    fn whole_in_replica(&mut self, value: Value, place: Place) -> WireId {
        self.owners.served(value.node, place.machine()).unwrap_or_else(|| self.whole(value, place))
    }

    /// An input of the current node, in each of its replicas.
    fn in_replicas(&mut self, value: Value) -> Vec<WireId> {
        let spread = self.spread();
        let is_replicated = self.flow.layout(value.node) == Layout::Replicated;
        let replica = |(replica, &task)| match is_replicated {
            true => self.piece(value, replica),
            false => self.whole_in_replica(value, Place::Task(task)),
        };
        spread.iter().enumerate().map(replica).collect()
    }

    fn piece(&self, value: Value, piece: usize) -> WireId {
        self.pieces[value.node.index()][piece][usize::from(value.output)]
    }

    /// An unreplicated value as one tensor. If it has to be made or collected first, that is done near `user`.
    fn whole(&mut self, value: Value, user: Place) -> WireId {
        match self.flow.layout(value.node) {
            Layout::Anywhere => self.remake(value.node, user)[usize::from(value.output)],
            Layout::ByShard(key) => self.collect(value, key, user.machine()),
            Layout::Sharded { axis, .. } => self.concatenate(value, axis),
            Layout::Single => self.piece(value, 0),
            Layout::Replicated => unreachable!("only replicas read a replicated value"),
        }
    }

    fn remake(&mut self, id: NodeId, place: Place) -> Wires {
        if let Some(outputs) = self.remade.get(&(id, place)) {
            return outputs.clone();
        }
        let node = self.flow.node(id);
        let Op::Pure(pure) = &node.op else { unreachable!("only pure operations run anywhere") };
        let inputs: Wires = node.inputs.iter().map(|&input| self.whole(input, place)).collect();
        let work = Work {
            seconds: self.flow.seconds(id),
            ..Work::new(Action::Compute(pure.clone()), place, inputs, id)
        };
        let sizes: Vec<Size> = self.flow.outputs(id).map(|value| self.size(value)).collect();
        let outputs = self.net.push(work, sizes, false);
        self.remade.insert((id, place), outputs.clone());
        outputs
    }

    fn collect(&mut self, value: Value, key: NodeId, machine: MachineId) -> WireId {
        if let Some(&whole) = self.collected.get(&value) {
            return whole;
        }
        let (ids, shards) = (Value { node: key, output: 0 }, 0..self.pieces[key.index()].len());
        let (action, parts) = match self.flow.is_in_buckets(key) {
            true => (Action::Concat, &[value][..]),
            false => (Action::Collect, &[ids, value][..]),
        };
        let inputs: Wires = shards
            .flat_map(|shard| parts.iter().map(move |&x| (x, shard)))
            .map(|(x, shard)| self.piece(x, shard))
            .collect();
        let work = Work::new(action, Place::Agent(machine), inputs, value.node);
        let work =
            Work { seconds: self.flow.shape(parts[0])[0] as f64 * self.flow.costs.row_seconds, ..work };
        let whole = self.push(work, [self.size(value)], true)[0];
        self.collected.insert(value, whole);
        whole
    }

    /// Work for the current node, behind its control edges.
    fn work(&self, action: Action, place: Place, inputs: impl IntoIterator<Item = WireId>) -> Work {
        Work { after: self.gate.clone(), ..Work::new(action, place, inputs, self.node) }
    }

    /// Adds work. What replicas, shards and exchanges read and write may be bundled.
    fn push(&mut self, work: Work, sizes: impl IntoIterator<Item = Size>, is_wide: bool) -> Wires {
        work.needs().for_each(|wire| self.net.wires[wire.index()].bundled |= is_wide);
        self.net.push(work, sizes, is_wide)
    }

    /// Adds one piece of the current node that takes no time to speak of.
    fn emit(
        &mut self,
        action: Action,
        place: Place,
        inputs: impl IntoIterator<Item = WireId>,
        sizes: impl IntoIterator<Item = Size>,
    ) -> Wires {
        self.push(self.work(action, place, inputs), sizes, true)
    }

    /// One piece of the current node that passes over its inputs, and over some rows by their ids.
    fn pass(&self, action: Action, place: Place, inputs: Wires, ids: u64) -> Work {
        let costs = self.flow.costs;
        let seconds = costs.touch(self.net.bytes(inputs.iter().copied())) + ids as f64 * costs.row_seconds;
        Work { seconds, ..self.work(action, place, inputs) }
    }

    /// Adds such a piece.
    fn emit_pass(&mut self, action: Action, place: Place, inputs: Wires, sizes: &[Size], ids: u64) -> Wires {
        self.push(self.pass(action, place, inputs, ids), sizes.iter().copied(), true)
    }

    fn size(&self, value: Value) -> Size {
        let rows = self.flow.type_of(value).dims.first().and_then(|dim| dim.known());
        Size { bytes: self.flow.bytes(value), rows: rows.unwrap_or(0) }
    }

    /// The memory that a task's shards leave.
    fn free_bytes(&self, task: TaskId) -> u64 {
        self.cluster.position(task).map_or(0, |position| self.placement.free_bytes[position])
    }

    fn input(&self, position: usize) -> Value {
        self.flow.node(self.node).inputs[position]
    }

    fn output(&self) -> Value {
        Value { node: self.node, output: 0 }
    }

    fn spread(&self) -> Arc<[TaskId]> {
        self.placement.spreads[self.node.index()].clone().expect("a node with replicas has a spread")
    }

    /// The task of the first thing to read the current node that has just one task.
    fn user(&self) -> Option<TaskId> {
        self.flow.readers(self.node).iter().find_map(|reader| self.placement.tasks[reader.index()])
    }

    /// The agent at which the current node's result is put together.
    fn site(&self) -> Place {
        self.site_of(self.node)
    }

    fn site_of(&self, node: NodeId) -> Place {
        Place::Agent(self.sites[node.index()].unwrap_or(self.placement.root))
    }
}

/// For each node, the machine of the first thing to read it that has just one machine.
fn choose_sites(flow: &Flow, placement: &Placement) -> Vec<Option<MachineId>> {
    let mut sites = vec![None; flow.id_limit()];
    for (id, node) in flow.nodes().rev() {
        sites[id.index()] = match (&node.op, placement.tasks[id.index()]) {
            (_, Some(task)) => Some(task.machine),
            (Op::Update(variable, _), _) => Some(placement.homes[variable.index()][0].machine),
            _ if !matches!(flow.layout(id), Layout::Single | Layout::Sharded { .. }) => None,
            _ => flow.readers(id).iter().find_map(|reader| sites[reader.index()]),
        };
    }
    sites
}
