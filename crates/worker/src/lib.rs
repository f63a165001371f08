//! Agents and tasks: the processes that run plans.
//!
//! [`Agent`] and [`Task`] hold all the logic and do no I/O, so the simulator runs them as they are. Both run
//! their programs on an [`Executor`]. [`run_agent`] and [`run_task`] wrap them in real processes.

mod agent;
mod exchange;
mod executor;
mod message;
mod process;
mod task;

pub use agent::{Agent, AgentOutput, Hold};
pub use executor::{Clock, Event, Executor, Job, Shards, Spawner};
pub use message::{FromTask, PeerMessage, StreamMessage, ToTask};
pub use process::{AgentConfig, WorkerError, run_agent, run_task};
pub use task::{PartId, Task, TaskOutput};
