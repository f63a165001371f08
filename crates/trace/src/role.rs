//! What an instruction is for, whatever the job.

use serde::{Deserialize, Serialize};
use stepwise_graph::Pure;
use stepwise_program::Action;

/// The part that an instruction plays in its plan. A trace's phases are made from these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// One of the graph's operations.
    Operation,
    /// The arrival of data from files. Its span has no length, and the time before it is the read.
    Data,
    /// It decides where ids go.
    Routing,
    /// It reads a shard.
    Read,
    /// It writes a shard.
    Write,
    /// An owner stores a value for other steps.
    Keep,
    /// An owner takes a value from an earlier step.
    Recall,
    /// A send or a receive.
    Transfer,
    /// It divides, joins or sums tensors on their way.
    Exchange,
}

impl Role {
    /// The role of an instruction with this action.
    pub fn of(action: &Action) -> Self {
        match action {
            Action::Compute(Pure::ReadBatch(_)) | Action::ReadUpload(_) => Self::Data,
            Action::Compute(_) | Action::Part(..) | Action::InSlices(_) => Self::Operation,
            Action::Route(_)
            | Action::RouteToOwners(_)
            | Action::Reroute(..)
            | Action::Classify { .. }
            | Action::Unmarked => Self::Routing,
            Action::Write(..) => Self::Write,
            Action::Keep(_) => Self::Keep,
            Action::Recall { .. } => Self::Recall,
            Action::Send { .. } | Action::Receive => Self::Transfer,
            _ if action.shard().is_some() => Self::Read,
            _ => Self::Exchange,
        }
    }
}
