use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use stepwise_tensor::Tensor;

use crate::limits::{MAX_EXPANDED_SIZE, MAX_NODES};
use crate::{Context, Graph, GraphError, Node, NodeId, Op, TensorType, Value, VariableRef};

/// The part of a graph that some fetches and updates need, and nothing else: every node runs, every update
/// applies and every variable is used. A fed intermediate tensor has become an [`crate::Op::Input`].
///
/// No control edge comes from an update. A read that nothing consumes is there only for something to be
/// placed near, and moves no data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// The pruned graph.
    pub graph: Graph,
    /// Its inputs, in the order that feeds are given.
    pub feeds: Vec<NodeId>,
    /// What the client gets back, in order. None is replicated.
    pub fetches: Vec<Value>,
    /// The scalar fetches that the dashboard plots: each one's position in `fetches`, and its name.
    pub plotted: Vec<(u32, String)>,
}

impl Step {
    /// Checks a step that came off the wire. Nothing else in this crate may be called on it before.
    ///
    /// The graph is built again from its operations alone, so it passes only if [`Graph::add`] would have
    /// made it, types and all.
    pub fn validate(&self) -> Result<(), GraphError> {
        self.check_size()?;
        let mut rebuilt = Graph::default();
        for variable in self.graph.variables() {
            variable.check()?;
            rebuilt.variables.push(variable.clone());
        }
        for node in self.graph.nodes() {
            let Node { after, constraint, origin, .. } = node;
            let context =
                Context { after: after.clone(), constraint: constraint.clone(), origin: origin.clone() };
            let id = rebuilt.add(node.op.clone(), &node.inputs, context)?;
            if (&rebuilt.node(id).outputs, rebuilt.node(id).replicas) != (&node.outputs, node.replicas) {
                return Err(rebuilt.blame(id, "its stated types are not those that its inputs give"));
            }
            if after.iter().any(|&source| matches!(rebuilt.node(source).op, Op::Update(..))) {
                return Err(rebuilt.blame(id, "a step has no control edge from an update"));
            }
        }
        for (index, variable) in rebuilt.variables().iter().enumerate() {
            rebuilt.check_anchor(VariableRef(index as u32), variable)?;
        }
        self.check_whole()
    }

    /// Checks that there is one feed for each input, of the right type and shape.
    pub fn check_feeds(&self, feeds: &[Tensor]) -> Result<(), GraphError> {
        self.check_feed_layouts(feeds.iter().map(|feed| (feed.dtype(), feed.shape())))
    }

    /// The same, from just the type and shape of each.
    pub fn check_feed_layouts<'a>(
        &self,
        feeds: impl ExactSizeIterator<Item = (stepwise_tensor::DType, &'a [usize])>,
    ) -> Result<(), GraphError> {
        if let Some(&missing) = self.feeds.get(feeds.len()) {
            return Err(self.graph.blame(missing, "it was not fed"));
        }
        if feeds.len() > self.feeds.len() {
            return Err(GraphError::of_step(format!(
                "it has {} inputs but got {} feeds",
                self.feeds.len(),
                feeds.len()
            )));
        }
        for (&input, (dtype, shape)) in self.feeds.iter().zip(feeds) {
            let ty = self.graph.type_of(input.into());
            if !ty.admits_layout(dtype, shape) {
                return Err(self.graph.blame(
                    input,
                    format!("it takes {ty}, but was fed {}", TensorType::fixed(dtype, shape)),
                ));
            }
        }
        Ok(())
    }

    /// Whether it has a loop or its user's own code, and so may never end.
    pub fn loops(&self) -> bool {
        let may_not_end = |pure: &crate::Pure| pure.loops() || matches!(pure, crate::Pure::Stage(_));
        self.graph.nodes().iter().any(|node| matches!(&node.op, Op::Pure(pure) if may_not_end(pure)))
    }

    /// What must hold of a step beyond each node being right.
    pub(crate) fn check_whole(&self) -> Result<(), GraphError> {
        self.check_size()?;
        self.check_inputs()?;
        self.check_variables()?;
        let fetchable = |&value| self.graph.contains(value) && self.graph.replicas_of(value).is_none();
        if self.fetches.iter().all(fetchable) {
            Ok(())
        } else {
            Err(GraphError::of_step("a fetch is replicated or not in the graph"))
        }
    }

    /// Its operations and edges, counting each once for every replica or shard that it touches.
    pub fn expanded_size(&self) -> u64 {
        let graph = &self.graph;
        let replicas = |id: NodeId| graph.nodes().get(id.index()).and_then(|node| node.replicas).unwrap_or(1);
        let expanded = |id: NodeId| {
            let node = graph.node(id);
            let variable = node.op.variable().and_then(|variable| graph.variables().get(variable.index()));
            let sources = node.inputs.iter().map(|input| input.node).chain(node.after.iter().copied());
            let edges: u64 = sources.map(|source| u64::from(replicas(source).max(replicas(id)))).sum();
            let outputs = u64::from(replicas(id)) * node.outputs.len().max(1) as u64;
            edges
                .saturating_add(outputs)
                .saturating_add(variable.map_or(0, |variable| variable.shards.into()))
        };
        graph.ids().map(expanded).fold(0, u64::saturating_add)
    }

    fn check_size(&self) -> Result<(), GraphError> {
        let counts = [self.graph.nodes().len(), self.graph.variables().len(), self.fetches.len()];
        if counts.iter().any(|&count| count > MAX_NODES) || self.expanded_size() > MAX_EXPANDED_SIZE {
            return Err(GraphError::of_step(format!(
                "it has over {MAX_NODES} operations, or over {MAX_EXPANDED_SIZE} operations and edges in all replicas"
            )));
        }
        Ok(())
    }

    fn check_inputs(&self) -> Result<(), GraphError> {
        let (mut names, mut inputs) = (HashSet::new(), Vec::new());
        for id in self.graph.ids() {
            if let Op::Input { name, .. } = &self.graph.node(id).op {
                if !names.insert(name) {
                    return Err(self.graph.blame(id, "another input has the same name"));
                }
                inputs.push(id);
            }
        }
        let mut feeds = self.feeds.clone();
        feeds.sort_unstable();
        if feeds == inputs {
            Ok(())
        } else {
            Err(GraphError::of_step("its feeds are not exactly its inputs"))
        }
    }

    fn check_variables(&self) -> Result<(), GraphError> {
        let used: HashSet<VariableRef> =
            self.graph.nodes().iter().filter_map(|node| node.op.variable()).collect();
        let mut names = HashMap::new();
        for (index, variable) in self.graph.variables().iter().enumerate() {
            if let Some(origin) = names.insert(&variable.name, &variable.origin) {
                return Err(variable.blame(format!("the graph already declares it at {origin}")));
            }
            if !used.contains(&VariableRef(index as u32)) {
                return Err(variable.blame("the step declares it but does not use it"));
            }
        }
        Ok(())
    }
}
