//! A shape for every value, with a guess for each length that varies. Only costs depend on the guesses.

use std::collections::BTreeMap;

use stepwise_graph::ops::Cell;
use stepwise_graph::{Dim, Graph, Node, NodeId, Op, Pure, Step, Value};
use stepwise_tensor::{DType, Shape};

use super::selections::Selection;

/// The guess for a fed length, in each replica.
const FED_LENGTH: usize = 64;
/// The guess for the ids in a bag that a dataset has.
const BAG_LENGTH: usize = 8;
/// No guess is longer, so that kernels' cost formulas do not overflow on one.
const LONGEST_GUESS: usize = 1 << 24;

/// How many nodes select rows by a mask of each length. Lengths that vary count as one.
type MaskCounts = BTreeMap<Option<usize>, usize>;

pub(super) struct Sizes(Vec<Vec<Shape>>);

impl Sizes {
    /// `feed_shapes` is empty, or has a shape for each of the step's feeds.
    pub fn estimate(Step { graph, feeds, .. }: &Step, feed_shapes: &[Shape]) -> Self {
        let fed: BTreeMap<_, _> = feeds.iter().copied().zip(feed_shapes).collect();
        let replicas = graph.nodes().iter().filter_map(|node| node.replicas).max().unwrap_or(1);
        let mut masks = MaskCounts::new();
        for length in graph.nodes().iter().filter_map(|node| mask_length(graph, node)) {
            *masks.entry(length).or_default() += 1;
        }
        // The positions by which ids are picked for each range of a table, and how many ranges each vector of ids has.
        let (mut picks, mut ranges) = (BTreeMap::new(), BTreeMap::<Value, usize>::new());
        for (id, node) in graph.ids().zip(graph.nodes()) {
            if let Some(Selection { source, .. }) = Selection::of(graph.nodes(), id.into())
                && let (Op::Pure(Pure::Gather(_)), [_, positions]) = (&node.op, &node.inputs[..])
            {
                picks.insert(positions.node, source);
                *ranges.entry(source).or_default() += 1;
            }
        }
        let mut sizes = Self(Vec::with_capacity(graph.nodes().len()));
        for (id, node) in graph.ids().zip(graph.nodes()) {
            let length = |output: usize, (axis, dim): (usize, &Dim)| match *dim {
                Dim::Known(length) => length,
                _ if let Some(shape) = fed.get(&id) => shape[axis].clamp(1, LONGEST_GUESS),
                Dim::Of(value, axis) if value.node.index() < sizes.0.len() => {
                    sizes.shape(value)[usize::from(axis)]
                }
                _ if let Some(source) = picks.get(&id) => {
                    sizes.shape(*source)[0].div_ceil(ranges[source].max(2))
                }
                _ => sizes
                    .guess(graph, node, (output, axis), replicas as usize, &masks)
                    .clamp(1, LONGEST_GUESS),
            };
            let shapes = node
                .outputs
                .iter()
                .enumerate()
                .map(|(output, ty)| ty.dims.iter().enumerate().map(|dim| length(output, dim)).collect());
            sizes.0.push(shapes.collect());
        }
        sizes
    }

    pub fn shape(&self, value: Value) -> &[usize] {
        &self.0[value.node.index()][usize::from(value.output)]
    }

    /// For a value that a rewrite has changed.
    pub fn set(&mut self, value: Value, shape: Shape) {
        self.0[value.node.index()][usize::from(value.output)] = shape;
    }

    /// A length that first appears at this node.
    fn guess(
        &self,
        graph: &Graph,
        node: &Node,
        (output, axis): (usize, usize),
        most_replicas: usize,
        masks: &MaskCounts,
    ) -> usize {
        let inputs = node.inputs.iter().filter_map(|&input| self.shape(input).get(axis).copied());
        let inherited = inputs.max().unwrap_or(FED_LENGTH);
        let gathered = || graph.node(node.inputs[0].node).replicas.unwrap_or(1) as usize;
        match node.op {
            Op::Input { .. } if axis == 0 => FED_LENGTH * most_replicas,
            Op::Pure(Pure::ReadBatch(ref read)) => {
                let mut outputs = read
                    .dataset
                    .columns
                    .iter()
                    .flat_map(|it| (it.cell == Cell::Bag).then_some(BAG_LENGTH).into_iter().chain([1]));
                read.dataset.batch_rows as usize * outputs.nth(output).unwrap_or(1)
            }
            Op::Pure(Pure::Reshape(_)) if node.outputs[0].dims.len() == 1 => {
                self.shape(node.inputs[0]).iter().fold(1, |elements, &n| elements.saturating_mul(n))
            }
            Op::Split { .. } | Op::SplitBy => inherited / node.replicas.unwrap_or(1) as usize,
            Op::Join if axis == 0 => inherited.saturating_mul(gathered()),
            Op::SumRows { variable } => {
                let ids = self.shape(node.inputs[0]).iter().fold(gathered(), |ids, &n| ids.saturating_mul(n));
                (ids / 2).min(graph.variables()[variable.index()].sharding().rows)
            }
            // A sparse variable holds what an earlier step has summed for a table of its shape.
            Op::ListRows(variable) => {
                let is_like = |&id: &NodeId| matches!(graph.node(id).op, Op::SumRows { variable: table } if graph.variable(table).shape == graph.variable(variable).shape);
                let summed = (0..self.0.len() as u32).rev().map(NodeId).find(is_like);
                summed.map_or(inherited, |id| self.shape(id.into())[0])
            }
            Op::AbsentKeys(_) => {
                self.shape(node.inputs[0]).iter().fold(gathered(), |keys, &n| keys.saturating_mul(n)) / 4
            }
            // Few of the absent keys are admitted in any one step.
            Op::Pure(Pure::AdmitKeys(_)) if axis == 0 => inherited / 16,
            // Several masks of one length usually divide it among them, as those that route examples to experts do.
            _ if axis == 0
                && let Some(length) = mask_length(graph, node) =>
            {
                inherited / masks[&length].max(2)
            }
            _ => inherited,
        }
    }
}

/// The length of the mask by which a node selects rows, if it does so, as `flatnonzero` and indexing by a mask do.
fn mask_length(graph: &Graph, node: &Node) -> Option<Option<usize>> {
    let (Op::Pure(Pure::Repeat(_)), &[_, counts]) = (&node.op, &node.inputs[..]) else { return None };
    let (Op::Pure(Pure::Cast(_)), &[mask]) =
        (&graph.node(counts.node).op, &graph.node(counts.node).inputs[..])
    else {
        return None;
    };
    (graph.type_of(mask).dtype == DType::Bool).then(|| graph.type_of(mask).dims[0].known())
}
