//! The step as the later passes see it: simplified, sized, and with a layout for each node. Replicas and
//! shards are still symbolic.

mod bags;
mod chain;
mod crossing;
mod hashes;
mod in_transit;
mod layout;
mod narrow;
mod search;
mod selections;
mod sharded;
mod ship;
mod simplify;
mod sink;
mod sizes;

pub(crate) use bags::{Bagging, Baggings, Section};
pub(crate) use crossing::{RUN_BYTES, distinct_rows, row_bytes};
pub(crate) use layout::Layout;
use rustc_hash::FxHashMap;
pub(crate) use sharded::Distribution;
use sizes::Sizes;
use stepwise_graph::{Graph, Node, NodeId, Op, Pure, Step, TensorType, Value};
use stepwise_tensor::Tensor;

use crate::Costs;

/// A rewritten copy of a step. Nodes keep their ids, so that each can still be blamed.
pub(crate) struct Flow<'a> {
    /// The graph as the client sent it.
    pub graph: &'a Graph,
    pub feeds: &'a [NodeId],
    pub fetches: Vec<Value>,
    pub costs: &'a Costs,
    nodes: Vec<Node>,
    /// The nodes that still run, in order.
    live: Vec<NodeId>,
    /// For each node, the live nodes that read it, in order.
    readers: Vec<Vec<NodeId>>,
    /// Whether another node waits for this one or stays near it, so that it has to run somewhere definite.
    landmarks: Vec<bool>,
    sizes: Sizes,
    seconds: Vec<f64>,
    layouts: Vec<Layout>,
    distributions: FxHashMap<NodeId, Distribution>,
    in_transit: Vec<bool>,
    /// For each variable, whether its next version takes long enough to hold the next step up.
    pub late_variables: Vec<bool>,
    /// How many steps can be on the chain at once.
    pub overlap: u32,
    pub bags: Baggings,
    /// See [`Graph::takers_of_slots`].
    pub takes_slots: Vec<bool>,
}

impl<'a> Flow<'a> {
    pub fn new(step: &'a Step, costs: &'a Costs) -> Self {
        let mut flow = Self {
            graph: &step.graph,
            feeds: &step.feeds,
            fetches: step.fetches.clone(),
            costs,
            nodes: step.graph.nodes().to_vec(),
            live: Vec::new(),
            readers: Vec::new(),
            landmarks: Vec::new(),
            sizes: Sizes::estimate(step, &costs.feed_shapes),
            seconds: Vec::new(),
            layouts: Vec::new(),
            distributions: FxHashMap::default(),
            in_transit: vec![false; step.graph.nodes().len()],
            late_variables: Vec::new(),
            overlap: 1,
            bags: Baggings::default(),
            takes_slots: step.graph.takers_of_slots(),
        };
        flow.simplify();
        flow.narrow_products();
        flow.seconds = flow.nodes.iter().zip(0..).map(|(_, id)| flow.estimate_seconds(NodeId(id))).collect();
        flow.sink_into_replicas();
        flow.choose_layouts();
        flow.find_bags();
        flow.in_transit = flow.find_operations_in_transit();
        flow.late_variables = flow.find_late_variables();
        flow.overlap = flow.find_overlap();
        flow
    }

    /// One more than the largest node id.
    pub fn id_limit(&self) -> usize {
        self.nodes.len()
    }

    /// The nodes that run, each after all that it depends on.
    pub fn nodes(&self) -> impl DoubleEndedIterator<Item = (NodeId, &Node)> {
        self.live.iter().map(|&id| (id, self.node(id)))
    }

    pub fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id.index()]
    }

    pub fn readers(&self, id: NodeId) -> &[NodeId] {
        &self.readers[id.index()]
    }

    pub fn layout(&self, id: NodeId) -> Layout {
        self.layouts[id.index()]
    }

    pub fn type_of(&self, value: Value) -> &TensorType {
        &self.node(value.node).outputs[usize::from(value.output)]
    }

    /// The shape of a value in one replica, guessed where it varies.
    pub fn shape(&self, value: Value) -> &[usize] {
        self.sizes.shape(value)
    }

    /// The bytes of [`Self::shape`].
    pub fn bytes(&self, value: Value) -> u64 {
        if self.is_only_searched(value.node) {
            0
        } else {
            bytes_of(self.type_of(value), self.shape(value).iter().copied())
        }
    }

    /// The least memory in which a node can run: one output and its largest input may share theirs.
    pub fn least_memory(&self, id: NodeId) -> u64 {
        let least = |value| {
            let ty = self.type_of(value);
            bytes_of(ty, ty.dims.iter().map(|dim| dim.known().unwrap_or(0)))
        };
        let mut inputs = self.node(id).inputs.clone();
        inputs.retain(|input| !self.is_only_searched(input.node));
        inputs.sort_unstable();
        inputs.dedup();
        let read = inputs.into_iter().map(least).fold(0, u64::saturating_add);
        read.max(self.outputs(id).map(least).fold(0, u64::saturating_add))
    }

    /// Whether the sizes of a node's outputs are known for sure.
    pub fn is_static(&self, id: NodeId) -> bool {
        self.node(id).outputs.iter().flat_map(|ty| &ty.dims).all(|dim| dim.known().is_some())
    }

    pub fn outputs(&self, node: NodeId) -> impl Iterator<Item = Value> + use<> {
        (0..self.node(node).outputs.len() as u16).map(move |output| Value { node, output })
    }

    /// The time that one replica of a pure operation takes on an ordinary task. Zero for any other node.
    pub fn seconds(&self, id: NodeId) -> f64 {
        self.seconds[id.index()]
    }

    /// The elements of [`Self::shape`].
    pub fn elements(&self, value: Value) -> u64 {
        self.bytes(value) / self.type_of(value).dtype.size() as u64
    }

    /// The replicas that a node runs in, or that it gathers from. Its inputs no longer tell, since those that
    /// are the same in every replica may have been folded.
    pub fn width(&self, id: NodeId) -> Option<u32> {
        match self.node(id).op {
            Op::Join | Op::ReplicaSum | Op::SumRows { .. } | Op::AbsentKeys(_) => {
                self.graph.node(self.graph.node(id).inputs[0].node).replicas
            }
            _ => self.node(id).replicas,
        }
    }

    pub fn constant(&self, value: Value) -> Option<&Tensor> {
        match &self.node(value.node).op {
            Op::Pure(Pure::Constant(tensor)) => Some(tensor),
            _ => None,
        }
    }

    /// Whether the placer has to find a task for a node. A length is read wherever its tensor is, and agents merge
    /// shards' parts and run operations in transit.
    pub fn needs_task(&self, id: NodeId) -> bool {
        let follows = matches!(self.node(id).op, Op::Pure(Pure::Dim { .. })) && self.is_free(id);
        self.layout(id) == Layout::Single
            && matches!(self.node(id).op, Op::Pure(_))
            && !follows
            && !self.in_transit[id.index()]
            && self.distribution(id).is_none()
    }

    /// Whether the user has said nothing of where or when a node runs.
    pub fn is_free(&self, id: NodeId) -> bool {
        let node = self.node(id);
        node.after.is_empty() && node.constraint == Default::default() && !self.landmarks[id.index()]
    }

    /// Whether running a node takes less time than sending its tensors to another machine would.
    pub fn is_cheap(&self, id: NodeId) -> bool {
        let bytes = self.outputs(id).map(|value| self.bytes(value)).fold(0, u64::saturating_add);
        self.seconds(id) <= 2.0 * self.costs.frame(bytes)
    }

    fn estimate_seconds(&self, id: NodeId) -> f64 {
        let Op::Pure(pure) = &self.node(id).op else { return 0.0 };
        let inputs: Vec<_> = self.node(id).inputs.iter().map(|&value| self.shape(value)).collect();
        let outputs: Vec<_> = self.outputs(id).map(|value| self.shape(value)).collect();
        pure.cost(&inputs, &outputs) * self.costs.compute_scale
    }
}

/// Estimates stop here, far beyond any memory, so that sums and products of them cannot overflow.
const MOST_BYTES: u64 = 1 << 40;

fn bytes_of(ty: &TensorType, lengths: impl Iterator<Item = usize>) -> u64 {
    lengths.fold(ty.dtype.size() as u64, |bytes, length| bytes.saturating_mul(length as u64)).min(MOST_BYTES)
}
