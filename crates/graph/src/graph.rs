use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{GraphError, Op, TensorType, Variable};

stepwise_tensor::id! {
    /// A node's position in its graph. Nodes refer only to earlier ones, so there are no cycles.
    NodeId(u32)
}

/// One output of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Value {
    /// The node.
    pub node: NodeId,
    /// Which of its outputs.
    pub output: u16,
}

/// The user's line behind a node, as `file:line`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin(pub Arc<str>);

impl std::fmt::Display for Origin {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

/// What a task is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TaskKind {
    /// Holds shards.
    Parameter,
    /// Holds nothing that matters.
    Compute,
}

/// Where the user wants a node or a variable. The default is anywhere.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Constraint {
    /// Only on the tasks with these names; replicas and shards spread over them. Empty means any.
    pub tasks: Vec<String>,
    /// Only on tasks of this kind.
    pub kind: Option<TaskKind>,
    /// On the same task as this earlier node.
    pub near: Option<NodeId>,
}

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
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Graph {
    nodes: Vec<Node>,
    variables: Vec<Variable>,
}

impl Graph {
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
