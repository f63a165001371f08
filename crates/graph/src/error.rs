use serde::{Deserialize, Serialize};

use crate::Origin;

/// Something wrong with one operation, found while building a graph or while running it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{operation} at {origin}: {message}")]
pub struct GraphError {
    /// The operation's name.
    pub operation: String,
    /// The user's line that made it.
    pub origin: Origin,
    /// What is wrong.
    pub message: String,
}
