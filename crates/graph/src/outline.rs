//! Lifts part of a graph out into the bodies of a branch or a loop.
//!
//! A body is traced into the enclosing graph like any other code, with inputs standing in for its parameters.
//! What the tracing leaves behind is never needed by a step, and so is pruned.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_tensor::Tensor;

use crate::ops::control::{Line, Source};
use crate::ops::{BinaryOp, Body, Check, Gather};
use crate::{Graph, GraphError, NodeId, Op, Origin, Pure, TensorType, Value, VariableRef};

/// The part of a graph that is to become bodies: by default, all that depends on a parameter.
#[derive(Clone, Debug, Default)]
pub struct Region {
    /// The name and the type of the input that stands for each parameter.
    pub parameters: Vec<(String, TensorType)>,
    /// For a branch, which must not run unless it is taken, the first node that was traced in it. The region is
    /// then all from there on that a body can hold.
    pub first: Option<NodeId>,
}

/// Bodies that all take the region's parameters and then the same captured values.
#[derive(Clone, Debug)]
pub struct Outline {
    /// One for each list of results.
    pub bodies: Vec<Body>,
    /// The values from outside that they use.
    pub captures: Vec<Value>,
    /// The nodes outside that they have control edges from.
    pub after: Vec<NodeId>,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Outside,
    Parameter(usize),
    Inside,
}

impl Graph {
    /// Makes a body for each list of results. The graph is unchanged.
    pub fn outline(&self, region: &Region, results: &[Vec<Value>]) -> Result<Outline, GraphError> {
        if !results.iter().flatten().all(|&result| self.contains(result)) {
            return Err(crate::Step::blame("a body's result is not in the graph"));
        }
        let (captures, after) = Default::default();
        let mut outliner = Outliner { graph: self, region, roles: self.roles(region), captures, after };
        let members =
            results.iter().map(|results| outliner.members(results)).collect::<Result<Vec<_>, _>>()?;
        let bodies = members.iter().zip(results).map(|(members, results)| outliner.body(members, results));
        Ok(Outline {
            bodies: bodies.collect::<Result<_, _>>()?,
            captures: outliner.captures.into_iter().collect(),
            after: outliner.after.into_iter().collect(),
        })
    }

    fn roles(&self, region: &Region) -> Vec<Role> {
        let mut roles: Vec<Role> = Vec::with_capacity(self.nodes().len());
        for (id, node) in self.ids().zip(self.nodes()) {
            let sources = node.inputs.iter().map(|input| &input.node).chain(&node.after);
            let depends = sources.into_iter().any(|source| roles[source.index()] != Role::Outside);
            roles.push(match &node.op {
                Op::Input { name, .. } => {
                    let position = region.parameters.iter().position(|(parameter, _)| parameter == name);
                    position.map_or(Role::Outside, Role::Parameter)
                }
                Op::Read(_) | Op::ReplicaIndex { .. } => Role::Outside,
                Op::Pure(_) | Op::Lookup(_) if region.first.is_some_and(|first| id >= first) => Role::Inside,
                _ if depends && region.first.is_none() => Role::Inside,
                _ => Role::Outside,
            });
        }
        roles
    }
}

struct Outliner<'a> {
    graph: &'a Graph,
    region: &'a Region,
    roles: Vec<Role>,
    captures: BTreeSet<Value>,
    after: BTreeSet<NodeId>,
}

impl Outliner<'_> {
    /// The nodes inside that the results need. It notes what they need from outside.
    fn members(&mut self, results: &[Value]) -> Result<BTreeSet<NodeId>, GraphError> {
        let (mut members, mut pending) = (BTreeSet::new(), results.to_vec());
        while let Some(value) = pending.pop() {
            match self.roles[value.node.index()] {
                Role::Outside => drop(self.captures.insert(value)),
                Role::Inside if members.insert(value.node) => {
                    let node = self.graph.node(value.node);
                    match node.op {
                        Op::Pure(_) => {}
                        Op::Lookup(variable) => pending.push(self.whole(value.node, variable)?),
                        _ => return Err(self.graph.blame(value.node, "it cannot be inside a loop")),
                    }
                    pending.extend(&node.inputs);
                    for &source in &node.after {
                        match self.roles[source.index()] {
                            Role::Outside => drop(self.after.insert(source)),
                            _ => pending.push(source.into()),
                        }
                    }
                }
                _ => {}
            }
        }
        Ok(members)
    }

    /// A body cannot reach a shard, so a lookup in one picks its rows from a read of the whole variable.
    fn whole(&self, lookup: NodeId, variable: VariableRef) -> Result<Value, GraphError> {
        let read = self.graph.ids().find(|&id| self.graph.node(id).op == Op::Read(variable));
        read.map(Value::from).ok_or_else(|| self.graph.blame(lookup, "the graph never reads the variable"))
    }

    fn body(&self, members: &BTreeSet<NodeId>, results: &[Value]) -> Result<Body, GraphError> {
        let freed = |&value: &Value| self.graph.type_of(value).freed();
        let declared = self.region.parameters.iter().map(|(_, ty)| ty.clone());
        let parameters = declared.chain(self.captures.iter().map(freed)).collect();
        let mut source =
            Source { parameters, types: results.iter().map(freed).collect(), ..Source::default() };
        let positions = (self.region.parameters.len() as u32..).map(NodeId);
        let captures: BTreeMap<Value, NodeId> = self.captures.iter().copied().zip(positions).collect();
        let mut copies: BTreeMap<NodeId, NodeId> = BTreeMap::new();
        let within = |copies: &BTreeMap<NodeId, NodeId>, value: Value| match self.roles[value.node.index()] {
            Role::Outside => captures[&value].into(),
            Role::Parameter(position) => NodeId(position as u32).into(),
            Role::Inside => Value { node: copies[&value.node], ..value },
        };
        for &id in members {
            let node = self.graph.node(id);
            let inputs: Vec<_> = node.inputs.iter().map(|&input| within(&copies, input)).collect();
            let copy = match &node.op {
                Op::Pure(op) => source.push(op.clone(), &inputs, &node.origin),
                &Op::Lookup(variable) => {
                    let table = within(&copies, self.whole(id, variable)?);
                    let zero = Tensor::zeros(self.graph.type_of(node.inputs[0]).dtype, &[]);
                    source.look_up(table, inputs[0], zero.expect("a scalar is stored inline"), &node.origin)
                }
                _ => unreachable!("no other member was let in"),
            };
            copies.insert(id, copy.node);
        }
        source.results = results.iter().map(|&result| within(&copies, result)).collect();
        Body::new(source)
    }
}

impl Source {
    fn push(&mut self, op: impl Into<Pure>, inputs: &[Value], origin: &Origin) -> Value {
        self.lines.push(Line { op: op.into(), inputs: inputs.to_vec(), origin: origin.clone() });
        NodeId((self.parameters.len() + self.lines.len() - 1) as u32).into()
    }

    /// A gather counts negative ids from the end, which a lookup refuses to do.
    fn look_up(&mut self, table: Value, ids: Value, zero: Tensor, origin: &Origin) -> Value {
        let zero = self.push(Pure::Constant(zero), &[], origin);
        let in_range = self.push(BinaryOp::Ge, &[ids, zero], origin);
        let ids = self.push(
            Check { message: "a negative row id is out of range".into() },
            &[in_range, ids],
            origin,
        );
        self.push(Gather { axis: 0 }, &[table, ids], origin)
    }
}
