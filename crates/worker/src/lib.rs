//! The logic of agents and tasks, which run plans.
//!
//! [`Agent`] and [`Task`] hold all the logic and do no I/O, so the simulator runs them as they are. Both run
//! their programs on an [`Executor`]. The `node` crate wraps them in real processes.

mod agent;
#[cfg(test)]
mod charges;
mod efforts;
mod exchange;
mod executor;
mod fragments;
mod grants;
mod message;
mod packing;
mod task;
mod thresholds;
mod watchdog;

pub use agent::{Agent, AgentOutput, Crowd, Depot, LONGEST_DEFERRAL, Usage};
pub use executor::{BatchId, BatchRequest, Clock, Event, Executor, Job, Shards, Spawner, StageRequest};
pub use fragments::{Room, SendQueues};
pub use grants::Grants;
pub use message::{BackupId, FragmentHead, FromTask, Offer, PeerMessage, StreamMessage, ToTask};
pub use task::{PartId, SaveBudget, Task, TaskOutput};
pub use thresholds::Thresholds;
pub use watchdog::{Activity, Watchdog};
