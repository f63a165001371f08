//! Where the user wrote a node or a variable, and where they want it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::limits::MAX_NAME_BYTES;

/// The user's line behind a node, as `file:line`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "String")]
pub struct Origin(pub Arc<str>);

/// Keeps only the end of a long one, since the leader copies it into errors, explanations, traces and its log.
impl From<String> for Origin {
    fn from(text: String) -> Self {
        Self(text[text.ceil_char_boundary(text.len().saturating_sub(MAX_NAME_BYTES))..].into())
    }
}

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

/// What a new node takes from the place where the user wrote it.
#[derive(Clone, Debug, Default)]
pub struct Context {
    /// See [`Node::after`].
    pub after: Vec<NodeId>,
    /// Where it may run.
    pub constraint: Constraint,
    /// The user's line.
    pub origin: Origin,
}
