//! How nodes and their outputs are referred to.

use serde::{Deserialize, Serialize};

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

impl From<NodeId> for Value {
    /// The node's first output, which for most is the only one.
    fn from(node: NodeId) -> Self {
        Self { node, output: 0 }
    }
}
