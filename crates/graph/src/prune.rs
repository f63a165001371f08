//! From a whole graph to the part that one step needs.

use std::collections::HashMap;

use crate::ops::{BinaryOp, Check};
use crate::{Constraint, Context, Dim, Graph, GraphError, NodeId, Op, Pure, Step, Value, VariableRef};

impl Step {
    /// The step that computes `fetches` and applies `updates`, given the values in `fed`.
    ///
    /// - Its feeds are `fed`, in order and whether needed or not, and then every other input that it needs,
    ///   in the graph's order. A fed value keeps its known lengths, and the others become free. But if the
    ///   step has a gradient, lengths that the graph knew to be equal must still be, or the step fails.
    /// - `updates` may name any node that has to run, such as a check. Each runs once however often it is
    ///   listed, and updates apply in the graph's order, not the list's.
    /// - A control edge brings its source into the step, so an update applies if anything needed comes after
    ///   it. Nothing in a step can see an update, so the edge then waits for the update's operands instead.
    pub fn prune(
        graph: &Graph,
        fed: &[Value],
        fetches: &[Value],
        updates: &[NodeId],
    ) -> Result<Self, GraphError> {
        check_request(graph, fed, fetches, updates)?;
        let mut pruner = Pruner::new(graph);
        let mut feeds = fed.iter().map(|&value| pruner.feed(value)).collect::<Result<Vec<_>, _>>()?;
        let needed = pruner.needed(fetches, updates);
        pruner.copy_variables(&needed);
        for id in graph.ids().filter(|id| needed[id.index()]) {
            let copy = pruner.copy(id)?;
            if matches!(graph.node(id).op, Op::Input { .. }) {
                feeds.push(copy);
            }
        }
        if graph.derived.iter().any(|nodes| needed[nodes.clone()].contains(&true)) {
            pruner.check_fed_lengths(fed, &needed)?;
        }
        for variable in &mut pruner.pruned.variables {
            variable.constraint.near = variable.constraint.near.and_then(|near| pruner.nodes[near.index()]);
        }
        let fetches = fetches.iter().map(|&fetch| pruner.value(fetch)).collect();
        let step = Self { graph: pruner.pruned, feeds, fetches, plotted: Vec::new() };
        step.check_whole()?;
        Ok(step)
    }
}

fn check_request(
    graph: &Graph,
    fed: &[Value],
    fetches: &[Value],
    updates: &[NodeId],
) -> Result<(), GraphError> {
    let known = fed.iter().chain(fetches).all(|&value| graph.contains(value));
    if !known || updates.iter().any(|update| update.index() >= graph.nodes().len()) {
        return Err(GraphError::of_step("it names something that is not in the graph"));
    }
    match fed.iter().chain(fetches).find(|&&value| graph.replicas_of(value).is_some()) {
        Some(value) => Err(graph.blame(value.node, "a tensor inside a replica cannot be fed or fetched")),
        None => Ok(()),
    }
}

/// An axis of a value, or else a scalar that is a length itself.
type Length = (Value, Option<usize>);

/// Copies nodes from `graph` into `pruned`, and remembers what each became.
struct Pruner<'a> {
    graph: &'a Graph,
    pruned: Graph,
    fed: HashMap<Value, NodeId>,
    nodes: Vec<Option<NodeId>>,
    variables: Vec<Option<VariableRef>>,
}

impl<'a> Pruner<'a> {
    fn new(graph: &'a Graph) -> Self {
        Self {
            graph,
            pruned: Graph::default(),
            fed: HashMap::new(),
            nodes: vec![None; graph.nodes().len()],
            variables: vec![None; graph.variables().len()],
        }
    }

    /// Adds the input that stands for a fed value.
    fn feed(&mut self, value: Value) -> Result<NodeId, GraphError> {
        let node = self.graph.node(value.node);
        let op = match &node.op {
            _ if self.fed.contains_key(&value) => {
                return Err(self.graph.blame(value.node, "it is fed twice"));
            }
            input @ Op::Input { .. } => input.clone(),
            op => Op::Input {
                name: format!("{:.200} #{}.{}", op.name(self.graph), value.node, value.output),
                ty: self.graph.type_of(value).freed(),
            },
        };
        let constraint = Constraint { near: None, ..node.constraint.clone() };
        let input = self.pruned.add(
            op,
            &[],
            Context { after: Vec::new(), constraint, origin: node.origin.clone() },
        )?;
        self.fed.insert(value, input);
        // A node whose every output is fed no longer runs, and edges to it lead to the input instead.
        let mut outputs = (0..node.outputs.len() as u16).map(|output| Value { output, ..value });
        if outputs.all(|output| self.fed.contains_key(&output)) {
            self.nodes[value.node.index()] = Some(input);
        }
        Ok(input)
    }

    /// A gradient has no operation to undo a broadcast that the graph had ruled out, so feeds must not cause one.
    fn check_fed_lengths(&mut self, fed: &[Value], needed: &[bool]) -> Result<(), GraphError> {
        let mut first_seen: HashMap<Dim, Length> = HashMap::new();
        for &value in fed {
            let axes =
                self.graph.type_of(value).dims.iter().enumerate().map(|(axis, &dim)| (dim, Some(axis)));
            for (dim, axis) in axes.chain([(self.graph.as_length(value), None)]) {
                let Dim::Of(source, source_axis) = dim else { continue };
                let own = (self.value(value), axis);
                let other = match needed[source.node.index()] {
                    true => (self.value(source), Some(usize::from(source_axis))),
                    false => *first_seen.entry(dim).or_insert(own),
                };
                if other != own {
                    self.check_equal(value.node, [own, other])?;
                }
            }
        }
        Ok(())
    }

    fn check_equal(&mut self, fed: NodeId, lengths: [Length; 2]) -> Result<(), GraphError> {
        let node = self.graph.node(fed);
        let context = Context { origin: node.origin.clone(), ..Context::default() };
        let mut emit = |op: Pure, inputs: &[Value]| {
            self.pruned.add(Op::Pure(op), inputs, context.clone()).map(Value::from)
        };
        let [a, b] = lengths.map(|(x, axis)| axis.map_or(Ok(x), |axis| emit(Pure::Dim { axis }, &[x])));
        let equal = emit(BinaryOp::Eq.into(), &[a?, b?])?;
        let message = format!(
            "the step has a gradient, so the feed for this {} must keep the lengths that it shares with the \
             step's other tensors",
            node.op.name(self.graph)
        );
        emit(Check { message: message.into() }.into(), &[equal, equal]).map(drop)
    }

    /// Which nodes have to be copied.
    fn needed(&self, fetches: &[Value], updates: &[NodeId]) -> Vec<bool> {
        let computed = |value: &Value| (!self.fed.contains_key(value)).then_some(value.node);
        let anchors = self.anchoring_reads();
        let mut needed = vec![false; self.nodes.len()];
        let mut pending: Vec<NodeId> =
            fetches.iter().filter_map(computed).chain(updates.iter().copied()).collect();
        while let Some(id) = pending.pop() {
            if self.nodes[id.index()].is_some() || std::mem::replace(&mut needed[id.index()], true) {
                continue;
            }
            let node = self.graph.node(id);
            pending.extend(node.inputs.iter().filter_map(computed).chain(node.after.iter().copied()));
            // A variable is still somewhere when the step does not use it, so one that is an anchor stays.
            pending.extend(anchors[id.index()]);
            pending.extend(
                node.op.variable().and_then(|variable| self.graph.variable(variable).constraint.near),
            );
        }
        needed
    }

    /// For each node, the read that it is near, directly or through other nodes.
    fn anchoring_reads(&self) -> Vec<Option<NodeId>> {
        let mut anchors: Vec<Option<NodeId>> = Vec::new();
        for node in self.graph.nodes() {
            let is_read = |near: NodeId| matches!(self.graph.node(near).op, Op::Read(_));
            anchors.push(
                node.constraint
                    .near
                    .and_then(|near| if is_read(near) { Some(near) } else { anchors[near.index()] }),
            );
        }
        anchors
    }

    fn copy_variables(&mut self, needed: &[bool]) {
        let nodes = self.graph.nodes().iter().zip(needed);
        let mut used: Vec<_> =
            nodes.filter_map(|(node, &needed)| node.op.variable().filter(|_| needed)).collect();
        used.sort_unstable();
        used.dedup();
        for variable in used {
            self.variables[variable.index()] = Some(VariableRef(self.pruned.variables.len() as u32));
            self.pruned.variables.push(self.graph.variable(variable).clone());
        }
    }

    fn copy(&mut self, id: NodeId) -> Result<NodeId, GraphError> {
        let node = self.graph.node(id);
        let op = match node.op.variable().and_then(|variable| self.variables[variable.index()]) {
            Some(variable) => node.op.on(variable),
            None => node.op.clone(),
        };
        let inputs: Vec<Value> = node.inputs.iter().map(|&input| self.value(input)).collect();
        let context = Context {
            after: self.after(&node.after),
            constraint: self.constraint(&node.constraint),
            origin: node.origin.clone(),
        };
        let copy = self.pruned.add(op, &inputs, context)?;
        self.nodes[id.index()] = Some(copy);
        Ok(copy)
    }

    fn node(&self, id: NodeId) -> NodeId {
        self.nodes[id.index()].expect("what a node needs is copied before it")
    }

    fn value(&self, value: Value) -> Value {
        self.fed
            .get(&value)
            .map_or_else(|| Value { node: self.node(value.node), ..value }, |&input| input.into())
    }

    /// A shard takes all of a step's updates at once, so waiting for one of them in order to compute another
    /// would be a cycle.
    fn after(&self, sources: &[NodeId]) -> Vec<NodeId> {
        let is_update = |id: NodeId| matches!(self.graph.node(id).op, Op::Update(..));
        let mut after = Vec::new();
        for &source in sources {
            if is_update(source) {
                let update = self.graph.node(source);
                after.extend(update.inputs.iter().map(|&input| self.value(input).node));
                after.extend(update.after.iter().filter(|&&id| !is_update(id)).map(|&id| self.node(id)));
            } else {
                after.push(self.node(source));
            }
        }
        after.sort_unstable();
        after.dedup();
        after
    }

    /// To be near a node that was pruned away is to be where that node would have had to be.
    fn constraint(&self, constraint: &Constraint) -> Constraint {
        let mut kept = Constraint { near: None, ..constraint.clone() };
        for near in std::iter::successors(constraint.near, |&near| self.graph.node(near).constraint.near) {
            kept.near = self.nodes[near.index()];
            if kept.near.is_some() {
                break;
            }
            let inherited = &self.graph.node(near).constraint;
            kept.kind = kept.kind.or(inherited.kind);
            if kept.tasks.is_empty() {
                kept.tasks.clone_from(&inherited.tasks);
            }
        }
        kept
    }
}
