use serde::{Deserialize, Serialize};

use crate::{Graph, NodeId, Value};

/// The part of a graph that some fetches and updates need, and nothing else: every node runs, every update
/// applies and every variable is used. A fed intermediate tensor has become an [`crate::Op::Input`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// The pruned graph.
    pub graph: Graph,
    /// Its inputs, in the order that feeds are given.
    pub feeds: Vec<NodeId>,
    /// What the client gets back, in order. None is replicated.
    pub fetches: Vec<Value>,
}
