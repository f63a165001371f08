//! A durable log replicated by Raft, whose members never trust their own disks.
//!
//! Raft assumes that a member remembers what it promised. A disk may come back old or empty without knowing
//! it, so here no member ever comes back: each start of a [`Node`] is a new *life*, a stranger to Raft. What
//! lasts is its *seat*, the address at which the cluster expects a master. A new life either
//!
//! - **joins**: a leader with a quorum admits it as a learner, and gives it the seat's vote once it has caught
//!   up; or, when no quorum of the old lives is left,
//! - takes part in a **founding**: once every seat has shown its log, all start afresh from the best one.
//!
//! If too many logs are missing for the best to be sure to hold every commit, the founding starts a new
//! *lineage* from the machine's default state, and the application must recover by other means.
//!
//! Everything runs on the caller's tokio runtime, but for one thread that writes the log.

pub mod admin;
mod disk;
mod error;
mod failover;
mod leadership;
mod life;
mod node;
mod raft;
mod rejoin;
mod rpc;
mod seats;
mod server;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use error::{Error, Result};
pub use leadership::{Event, Leadership};
pub use node::{Config, Node};

/// The state that the log builds. A snapshot is the serde form of a clone, so cloning should be cheap.
pub trait Machine: Clone + Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// One change.
    type Record: Serialize + DeserializeOwned + Send + 'static;
    /// What the leader is told of each.
    type Output: Send + 'static;

    /// Applies the next record. It must give the same state on every member.
    fn apply(&mut self, record: &Self::Record) -> Self::Output;
}
