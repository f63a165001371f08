//! The function inside a branch or a loop.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use stepwise_tensor::{Result, ensure};

use crate::limits::MAX_NESTING;
use crate::nesting::decode_nested;
use crate::{Context, Graph, GraphError, NodeId, Op, Origin, Pure, TensorType, Value};

/// The planner's guess for a length that varies inside a body.
const GUESSED_LENGTH: usize = 64;

/// An operation in a branch or a loop counts once more for each so many of its inputs, which take as long to decode and check.
const EDGES_AN_OPERATION: usize = 8;

/// Pure operations from parameters to results. It is checked when it is made or decoded, so every one is valid.
#[derive(Clone, Debug)]
pub struct Body(pub(super) Arc<Checked>);

/// A body as it is written, and as it crosses the wire. Its nodes are its parameters and then its lines.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Source {
    pub parameters: Vec<TensorType>,
    pub lines: Vec<Line>,
    pub results: Vec<Value>,
    /// Those of the results. They may say more than inference can without the enclosing graph, so they are
    /// checked whenever the body runs.
    pub types: Vec<TensorType>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Line {
    pub op: Pure,
    pub inputs: Vec<Value>,
    pub origin: Origin,
}

#[derive(Debug)]
pub(super) struct Checked {
    pub source: Source,
    /// Every output of every node has a slot. These are the first of each node.
    pub first_slots: Vec<usize>,
    /// How many times each slot is read.
    pub reads: Vec<u32>,
    depth: usize,
    operations: u64,
    loops: bool,
    cost_ns: f64,
}

impl Source {
    /// Its nodes, with the types that follow from these for its parameters.
    fn graph(&self, parameters: &[TensorType]) -> std::result::Result<Graph, GraphError> {
        let mut graph = Graph::default();
        let parameter = |ty: &TensorType| {
            graph.add(Op::Input { name: String::new(), ty: ty.clone() }, &[], Context::default())
        };
        parameters.iter().map(parameter).try_for_each(|added| added.map(drop))?;
        for Line { op, inputs, origin } in &self.lines {
            graph.add(
                Op::Pure(op.clone()),
                inputs,
                Context { origin: origin.clone(), ..Context::default() },
            )?;
        }
        Ok(graph)
    }
}

impl Body {
    pub(crate) fn new(source: Source) -> std::result::Result<Self, GraphError> {
        let graph = source.graph(&source.parameters)?;
        let is_right = |(&result, ty): (&Value, &TensorType)| {
            graph.contains(result) && graph.type_of(result).may_equal(ty) && *ty == ty.freed()
        };
        if source.results.len() != source.types.len()
            || !source.results.iter().zip(&source.types).all(is_right)
        {
            return Err(GraphError::of_step("a body's results are not of the types that it states"));
        }
        let inner = source.lines.iter().flat_map(|line| line.op.bodies());
        let depth = 1 + inner.map(|body| body.0.depth).max().unwrap_or(0);
        if depth > MAX_NESTING {
            return Err(GraphError::of_step(too_deep()));
        }
        let (mut first_slots, mut reads) = (Vec::new(), Vec::new());
        for node in graph.nodes() {
            first_slots.push(reads.len());
            reads.resize(reads.len() + node.outputs.len(), 0);
        }
        for value in source.lines.iter().flat_map(|line| &line.inputs).chain(&source.results) {
            reads[first_slots[value.node.index()] + usize::from(value.output)] += 1;
        }
        let (loops, cost_ns) = (source.lines.iter().any(|line| line.op.loops()), estimate_ns(&graph));
        let weight =
            |line: &Line| 1 + (line.inputs.len() / EDGES_AN_OPERATION) as u64 + line.op.inner_operations();
        let ends = (source.parameters.len() + source.results.len()) / EDGES_AN_OPERATION;
        let operations = ends as u64 + source.lines.iter().map(weight).sum::<u64>();
        Ok(Self(Arc::new(Checked { source, first_slots, reads, depth, operations, loops, cost_ns })))
    }

    /// How many operations it has, with those of the bodies inside it. One with very many inputs counts as several.
    pub fn operations(&self) -> u64 {
        self.0.operations
    }

    /// The types that it takes.
    pub fn parameters(&self) -> &[TensorType] {
        &self.0.source.parameters
    }

    /// The shapes that it would give for arguments of these types. A length that only running it could show is 0.
    pub(super) fn shapes_for(&self, arguments: &[TensorType]) -> Vec<Vec<usize>> {
        let Source { results, types, .. } = &self.0.source;
        let varies = types.iter().flat_map(|ty| &ty.dims).any(|dim| dim.known().is_none());
        let graph = varies.then(|| self.0.source.graph(arguments).ok()).flatten();
        let shape = |(&result, ty): (&Value, &TensorType)| {
            let inferred = |axis: usize| graph.as_ref()?.type_of(result).dims.get(axis)?.known();
            ty.dims
                .iter()
                .enumerate()
                .map(|(axis, dim)| dim.known().or(inferred(axis)).unwrap_or(0))
                .collect()
        };
        results.iter().zip(types).map(shape).collect()
    }

    /// The types that it gives.
    pub fn types(&self) -> &[TensorType] {
        &self.0.source.types
    }

    /// Adds its operations to a graph, given a node there for each parameter, and gives its results.
    pub(crate) fn inline(
        &self,
        graph: &mut Graph,
        arguments: &[NodeId],
    ) -> std::result::Result<Vec<Value>, GraphError> {
        let mut nodes = arguments.to_vec();
        let moved = |nodes: &[NodeId], values: &[Value]| -> Vec<Value> {
            values.iter().map(|&value| Value { node: nodes[value.node.index()], ..value }).collect()
        };
        for Line { op, inputs, origin } in &self.0.source.lines {
            let context = Context { origin: origin.clone(), ..Context::default() };
            nodes.push(graph.add(Op::Pure(op.clone()), &moved(&nodes, inputs), context)?);
        }
        Ok(moved(&nodes, &self.0.source.results))
    }

    pub(super) fn without_origins(&self) -> Self {
        let Source { parameters, lines, results, types } = &self.0.source;
        let bare = |line: &Line| Line {
            op: line.op.without_origins(),
            inputs: line.inputs.clone(),
            origin: Origin::default(),
        };
        let (parameters, results, types) = (parameters.clone(), results.clone(), types.clone());
        let source = Source { parameters, lines: lines.iter().map(bare).collect(), results, types };
        // The leader's own thread does this, and checking the body again would take it far longer.
        let (first_slots, reads) = (self.0.first_slots.clone(), self.0.reads.clone());
        Self(Arc::new(Checked { source, first_slots, reads, ..*self.0 }))
    }

    pub(super) fn check_arguments(&self, arguments: &[&TensorType]) -> Result<()> {
        let (wanted, got) = (self.parameters().len(), arguments.len());
        ensure!(wanted == got, "its body takes {wanted} arguments, not {got}");
        for (parameter, argument) in self.parameters().iter().zip(arguments) {
            ensure!(parameter.may_equal(argument), "its body takes {parameter}, not {argument}");
        }
        Ok(())
    }

    pub(super) fn loops(&self) -> bool {
        self.0.loops
    }

    pub(super) fn cost_ns(&self) -> f64 {
        self.0.cost_ns
    }

    /// All that decides what it computes, which the user's lines do not.
    fn meaning(&self) -> impl Eq + Hash {
        let Source { parameters, lines, results, types } = &self.0.source;
        (parameters, lines.iter().map(|line| (&line.op, &line.inputs)).collect::<Vec<_>>(), results, types)
    }
}

fn estimate_ns(graph: &Graph) -> f64 {
    let shape = |ty: &TensorType| -> Vec<usize> {
        ty.dims.iter().map(|dim| dim.known().unwrap_or(GUESSED_LENGTH)).collect()
    };
    let seconds = graph.nodes().iter().filter_map(|node| {
        let Op::Pure(op) = &node.op else { return None };
        let inputs: Vec<_> = node.inputs.iter().map(|&input| shape(graph.type_of(input))).collect();
        Some(op.cost(&inputs, &node.outputs.iter().map(shape).collect::<Vec<_>>()))
    });
    // Nested loops multiply, and the planner's sums must stay finite.
    seconds.sum::<f64>().min(1e6) * 1e9
}

fn too_deep() -> String {
    format!("branches and loops nest at most {MAX_NESTING} deep")
}

impl PartialEq for Body {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.meaning() == other.meaning()
    }
}

impl Eq for Body {}

impl Hash for Body {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.meaning().hash(state);
    }
}

impl Serialize for Body {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        self.0.source.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Body {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        Self::new(decode_nested(deserializer)?).map_err(de::Error::custom)
    }
}
