//! What the leader and an agent say to each other.
//!
//! An agent keeps one connection, to the leader. Messages on it arrive in order, and the agent passes them to
//! each task in order. The exception is that others may overtake a message that has a lane, such as [`Command::lane`] gives it,
//! so that nobody waits behind another workspace's bulk data. When the connection breaks, anything may have been lost: the agent uninstalls its plans and drops its chores
//! and running steps, but never a shard, and the leader starts new epochs.

mod backups;
mod chores;
mod command;
mod epochs;
mod heartbeats;
mod joining;
mod plans;
mod report;

pub use backups::*;
pub use chores::*;
pub use command::*;
pub use epochs::*;
pub use heartbeats::*;
pub use joining::*;
pub use plans::*;
pub use report::*;
