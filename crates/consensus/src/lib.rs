//! A durable log replicated by Raft, whose members never trust their own disks.
//!
//! Raft assumes that a member remembers what it promised. A disk may come back old or empty without knowing
//! it, so here no member ever comes back: each start of a [`Node`] is a new *incarnation*, a stranger to Raft. What
//! lasts is its *member slot*, the address at which the cluster expects a master. A new incarnation either
//!
//! - **joins**: a leader with a quorum admits it as a learner, and gives it the member slot's vote once it has caught
//!   up; or, when no quorum of the old incarnations is left,
//! - takes part in a **bootstrap**: once every member slot has shown its log, all start afresh from the best one.
//!
//! If too many logs are missing for the best to be sure to hold every commit, the bootstrap starts a new
//! *history* from the machine's default state, and the application must recover by other means.
//!
//! A bootstrap without some member slots needs an operator's word. It starts a new history too, from the best log if most are there.
//!
//! Everything runs on the caller's tokio runtime, but for one thread that writes the log.

pub mod admin;
mod discovery;
mod disk;
mod error;
mod failover;
mod format;
mod incarnation;
mod leadership;
mod member_slots;
mod node;
mod raft;
mod rejoin;
mod rpc;
mod server;
mod types;

pub use error::{Error, Result};
pub use leadership::Leadership;
pub use node::{Config, Node};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stepwise_encoding::layout::Layouts;

pub use self::raft::machine::Event;

/// The state that the log builds. A snapshot is the serde form of a clone, so cloning should be cheap.
pub trait Machine: Clone + Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// One change.
    type Record: Serialize + DeserializeOwned + Send + 'static;
    /// What the leader is told of each.
    type Output: Send + 'static;

    /// Applies the next record. It must give the same state on every member.
    fn apply(&mut self, record: &Self::Record) -> Self::Output;

    /// The version of the log that a member must read to have this state. A record raises it after an [`Event::Readable`].
    fn version(&self) -> u16 {
        stepwise_encoding::FIRST_TAGGED_LOG_VERSION
    }

    /// Drops what can be spared from the state that a stopped group resumes from. One member does it, and gives the result to all.
    fn shed(&mut self) {}

    /// What a new log starts from if this state is given up, since it may lack commits. Only what no commit can have undone may stay.
    fn remnant(self) -> Self {
        Self::default()
    }

    /// Its `state` and its `record` as they were before the log was tagged, if it had a log then.
    fn compact_layouts() -> Option<Layouts> {
        None
    }
}
