mod infer;

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};

use crate::{
    Constraint, Context, Dim, GraphError, NodeId, Op, Origin, TensorType, Value, Variable, VariableRef,
};

/// One operation in a graph.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    /// What it does.
    pub op: Op,
    /// Data edges.
    pub inputs: Vec<Value>,
    /// Control edges: it runs only after these, in all of their replicas.
    pub after: Vec<NodeId>,
    /// The type of each output, in one replica.
    pub outputs: Vec<TensorType>,
    /// `Some(n)` if each output is `n` tensors, one for each replica. An unreplicated input is then seen
    /// whole by every replica.
    pub replicas: Option<u32>,
    /// Where it may run.
    pub constraint: Constraint,
    /// The user's line.
    pub origin: Origin,
}

/// Operations on tensors, and the variables that they read and update.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Graph {
    nodes: Vec<Node>,
    pub(crate) variables: Vec<Variable>,
    /// The name of a replica's share of each length that has been split, by the number of replicas. Without
    /// it, two splits of one batch would not be known to match.
    #[serde(skip)]
    pub(crate) shares: HashMap<(Dim, u32), Dim>,
    /// The nodes that differentiation added. They rely on lengths of one name being equal.
    #[serde(skip)]
    pub(crate) derived: Vec<std::ops::Range<usize>>,
    /// For the last node of each fused operation that was added as its definition: the fused node, and the values that stand for its outputs.
    #[serde(skip)]
    pub(crate) expansions: HashMap<NodeId, (NodeId, Vec<Value>)>,
    /// The nodes that were added to follow from the whole of a sharded variable.
    #[serde(skip)]
    pub(crate) from_shards: HashSet<NodeId>,
}

impl PartialEq for Graph {
    fn eq(&self, other: &Self) -> bool {
        self.nodes == other.nodes && self.variables == other.variables
    }
}

impl Graph {
    /// Appends a node, inferring its types and its replicas. On an error the graph is unchanged.
    pub fn add(&mut self, op: Op, inputs: &[Value], context: Context) -> Result<NodeId, GraphError> {
        let Context { after, constraint, origin } = context;
        let inferred = self.check_edges(inputs, &after, &constraint).and_then(|()| self.infer(&op, inputs));
        let (mut outputs, replicas) = match inferred {
            Ok(inferred) => inferred,
            Err(message) => return Err(GraphError { operation: op.name(self), origin, message }),
        };
        let id = NodeId(self.nodes.len() as u32);
        for (output, ty) in outputs.iter_mut().enumerate() {
            ty.name_unknown_dims(Value { node: id, output: output as u16 });
        }
        match op {
            Op::Split { replicas } => {
                self.shares.insert((self.type_of(inputs[0]).dims[0], replicas), outputs[0].dims[0]);
            }
            // There is a row for each id.
            Op::SumRows { .. } | Op::ListRows(_) => outputs[1].dims[0] = outputs[0].dims[0],
            _ => {}
        }
        if matches!(op, Op::Read(it) if self.variable(it).shards > 1)
            || inputs.iter().any(|input| self.from_shards.contains(&input.node))
        {
            self.from_shards.insert(id);
        }
        self.nodes.push(Node { op, inputs: inputs.to_vec(), after, outputs, replicas, constraint, origin });
        Ok(id)
    }

    fn check_edges(&self, inputs: &[Value], after: &[NodeId], constraint: &Constraint) -> Result<(), String> {
        let mut needed = inputs.iter().map(|input| &input.node).chain(after).chain(&constraint.near);
        if let Some(later) = needed.find(|node| node.index() >= self.nodes.len()) {
            return Err(format!("it depends on node {later}, which is not earlier: a graph has no cycles"));
        }
        match inputs.iter().find(|&&input| !self.contains(input)) {
            Some(input) => {
                Err(format!("{} has no output {}", self.node(input.node).op.name(self), input.output))
            }
            None => Ok(()),
        }
    }

    /// Declares a variable. That no two have one name is checked for each [`crate::Step`].
    pub fn declare(&mut self, variable: Variable) -> Result<VariableRef, GraphError> {
        let id = VariableRef(self.variables.len() as u32);
        variable.check()?;
        self.check_anchor(id, &variable)?;
        self.variables.push(variable);
        Ok(id)
    }

    /// A variable can be near only an earlier variable, because it outlives every operation.
    pub(crate) fn check_anchor(&self, id: VariableRef, variable: &Variable) -> Result<(), GraphError> {
        match variable.constraint.near.map(|near| self.nodes.get(near.index()).map(|node| &node.op)) {
            None => Ok(()),
            Some(Some(Op::Read(anchor))) if *anchor < id => Ok(()),
            Some(_) => Err(variable.blame("a variable can be placed near an earlier variable only")),
        }
    }

    /// Whether the graph has this value.
    pub fn contains(&self, value: Value) -> bool {
        self.nodes.get(value.node.index()).is_some_and(|node| usize::from(value.output) < node.outputs.len())
    }

    /// Every node's id, in order.
    pub fn ids(&self) -> impl DoubleEndedIterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u32).map(NodeId)
    }

    /// How many replicas a value has, if it is replicated.
    pub fn replicas_of(&self, value: Value) -> Option<u32> {
        self.node(value.node).replicas
    }

    /// One variable.
    pub fn variable(&self, id: VariableRef) -> &Variable {
        &self.variables[id.index()]
    }

    /// Asks for at least this many copies of a variable, which changes nothing that the graph computes.
    pub fn raise_copies(&mut self, id: VariableRef, copies: u32) {
        let variable = &mut self.variables[id.index()];
        variable.copies = variable.copies.max(copies);
    }

    /// Says what a variable is for, which changes nothing that the graph computes.
    pub fn set_role(&mut self, id: VariableRef, role: crate::Role) {
        self.variables[id.index()].role = role;
    }

    /// Asks that a variable be [elastic](Variable::is_elastic), which changes nothing that the graph computes.
    pub fn make_elastic(&mut self, id: VariableRef) -> Result<(), GraphError> {
        let elastic = Variable { is_elastic: true, ..self.variables[id.index()].clone() };
        elastic.check().map(|()| self.variables[id.index()] = elastic)
    }

    /// Says what a variable's shards store, which changes nothing that the graph computes.
    pub fn set_occupancy(&mut self, id: VariableRef, occupancy: crate::Occupancy) {
        self.variables[id.index()].occupancy = occupancy;
    }

    /// Says where a variable's shards have been cut, which changes nothing that the graph computes.
    pub fn set_cuts(&mut self, id: VariableRef, cuts: crate::Cuts) {
        self.variables[id.index()].cuts = cuts;
    }

    /// Makes a variable look as if it had one shard, cut at these rows. That changes nothing that the graph computes.
    pub fn divide_at(&mut self, id: VariableRef, cuts: crate::Cuts) {
        self.variables[id.index()].shards = 1;
        self.set_cuts(id, cuts);
    }

    /// Gives a variable another first value, which changes nothing unless this graph creates the variable.
    pub fn set_initializer(&mut self, id: VariableRef, init: crate::Initializer) -> Result<(), GraphError> {
        let variable = Variable { init, ..self.variables[id.index()].clone() };
        variable.check()?;
        self.variables[id.index()] = variable;
        Ok(())
    }

    /// Every node, each after all that it depends on.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// One node.
    pub fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id.index()]
    }

    /// The type of a value.
    pub fn type_of(&self, value: Value) -> &TensorType {
        &self.node(value.node).outputs[usize::from(value.output)]
    }

    /// The declared variables, indexed by [`crate::VariableRef`].
    pub fn variables(&self) -> &[Variable] {
        &self.variables
    }

    /// An error that names a node and its user's line.
    pub fn blame(&self, id: NodeId, message: impl ToString) -> GraphError {
        let node = self.node(id);
        GraphError {
            operation: node.op.name(self),
            origin: node.origin.clone(),
            message: message.to_string(),
        }
    }
}
