//! Lifts part of a graph out into the bodies of a branch or a loop.
//!
//! A body is traced into the enclosing graph like any other code, with inputs standing in for its parameters.
//! What the tracing leaves behind is never needed by a step, and so is pruned.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stepwise_tensor::Tensor;

use crate::ops::control::{Line, Source};
use crate::ops::{BinaryOp, Body, Check, Gather};
use crate::{Dim, Graph, GraphError, NodeId, Op, Origin, Pure, TensorType, Value, VariableRef};

/// The part of a graph that is to become bodies: by default, all that depends on a parameter.
#[derive(Clone, Debug, Default)]
pub struct Region {
    /// The name and the type of the input that stands for each parameter.
    pub parameters: Vec<(String, TensorType)>,
    /// For a branch, which must not run unless it is taken, the nodes that were traced in it. The region is then
    /// all of those that a body can hold.
    pub branch: Option<Range<NodeId>>,
    /// The nodes in that range that are older than the branch, and so are not part of it.
    pub older: BTreeSet<NodeId>,
    /// The lookups whose rows are fetched beforehand. For each, those rows, and the positions among them that
    /// take the place of its ids. Each of the two is a parameter or is from outside.
    pub fetched: BTreeMap<NodeId, [Value; 2]>,
}

impl Region {
    fn was_traced_in_branch(&self, id: NodeId) -> bool {
        self.branch.as_ref().is_some_and(|branch| branch.contains(&id)) && !self.older.contains(&id)
    }
}

/// What it takes to compute some values inside a region.
#[derive(Clone, Debug)]
pub struct Needs {
    /// The positions of the parameters.
    pub parameters: BTreeSet<usize>,
    /// The lookups that would read a whole variable, in order. With each, whether its ids are sure to have the
    /// same shape whenever the parameters do.
    pub lookups: Vec<(NodeId, bool)>,
    /// The nodes of a branch that cross between replicas, and so can only be captured from outside.
    pub crossings: BTreeSet<NodeId>,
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
        let mut outliner = self.outliner(region, &results.concat())?;
        let members =
            results.iter().map(|results| outliner.members(results)).collect::<Result<Vec<_>, _>>()?;
        let bodies = members.iter().zip(results).map(|(members, results)| outliner.body(members, results));
        Ok(Outline {
            bodies: bodies.collect::<Result<_, _>>()?,
            captures: outliner.captures.into_iter().collect(),
            after: outliner.after.into_iter().collect(),
        })
    }

    /// What a body with these results would need.
    pub fn needs(&self, region: &Region, results: &[Value]) -> Result<Needs, GraphError> {
        let mut outliner = self.outliner(region, results)?;
        let (members, steady) = (outliner.members(results)?, outliner.steady_shapes());
        let lookups = members
            .into_iter()
            .filter(|id| matches!(self.node(*id).op, Op::Lookup(_)) && !region.fetched.contains_key(id))
            .map(|id| (id, steady[id.index()]));
        let crosses = |&id: &NodeId| {
            use Op::{Join, ReplicaSum, Split, SplitBy, SumRows};
            matches!(self.node(id).op, Split { .. } | SplitBy | Join | ReplicaSum | SumRows { .. })
                && region.was_traced_in_branch(id)
        };
        let crossings = outliner.captures.iter().map(|value| value.node).filter(crosses).collect();
        Ok(Needs { lookups: lookups.collect(), crossings, parameters: outliner.parameters })
    }

    fn outliner<'a>(&'a self, region: &'a Region, results: &[Value]) -> Result<Outliner<'a>, GraphError> {
        if !results.iter().chain(region.fetched.values().flatten()).all(|&value| self.contains(value)) {
            return Err(GraphError::of_step("a body's result is not in the graph"));
        }
        let (parameters, captures, after) = Default::default();
        Ok(Outliner { graph: self, region, roles: self.roles(region), parameters, captures, after })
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
                // It now depends on its positions, and no longer on what its ids did.
                Op::Lookup(_) if region.fetched.contains_key(&id) => Role::Inside,
                Op::Pure(_) | Op::Lookup(_) if region.was_traced_in_branch(id) => Role::Inside,
                _ if depends && region.branch.is_none() => Role::Inside,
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
    parameters: BTreeSet<usize>,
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
                Role::Parameter(position) => drop(self.parameters.insert(position)),
                Role::Inside if members.insert(value.node) => {
                    let node = self.graph.node(value.node);
                    match (&node.op, self.region.fetched.get(&value.node)) {
                        (Op::Pure(_), _) => pending.extend(&node.inputs),
                        (Op::Lookup(_), Some(fetched)) => pending.extend(fetched),
                        (&Op::Lookup(variable), None) => {
                            pending.extend([self.whole(value.node, variable)?, node.inputs[0]])
                        }
                        _ => return Err(self.graph.blame(value.node, "it cannot be inside a loop")),
                    }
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

    /// For each node, whether its shapes follow from those of the parameters, and not from their elements.
    fn steady_shapes(&self) -> Vec<bool> {
        let mut steady: Vec<bool> = Vec::with_capacity(self.roles.len());
        for (node, &role) in self.graph.nodes().iter().zip(&self.roles) {
            let is_old = |dim: &Dim| match dim {
                Dim::Of(source, _) => steady.get(source.node.index()) == Some(&true),
                _ => dim.known().is_some(),
            };
            let by_shapes = matches!(
                node.op,
                Op::Pure(Pure::Binary(_) | Pure::Select(_) | Pure::Slice(_) | Pure::Concat(_))
            );
            steady.push(
                role != Role::Inside
                    || node.outputs.iter().flat_map(|ty| &ty.dims).all(is_old)
                    || (by_shapes && node.inputs.iter().all(|input| steady[input.node.index()])),
            );
        }
        steady
    }

    /// A body cannot reach a shard, so rows that were not fetched for it come from a read of the whole variable.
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
            let fetched = self.region.fetched.get(&id).filter(|_| matches!(node.op, Op::Lookup(_)));
            let inputs = fetched.map_or(&node.inputs[..], |fetched| fetched);
            let inputs: Vec<_> = inputs.iter().map(|&input| within(&copies, input)).collect();
            let copy = match &node.op {
                _ if fetched.is_some() => source.push(Gather { axis: 0 }, &inputs, &node.origin),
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
