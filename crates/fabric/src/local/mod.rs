//! Inside a machine.
//!
//! One [`Segment`] of shared memory has a region for each process. A process writes only its own region, and
//! a tensor only before anyone else has heard of it. A [`Channel`] then lends it by address. No lock
//! is shared, so a process killed at any instruction leaves nothing for its neighbours to wait on.

mod busy_cores;
mod channel;
mod huge_pages;
mod mapping;
mod pool;
mod ring;
mod segment;
mod signals;
mod space;

pub use busy_cores::{BusyCores, Seat};
pub use channel::Channel;
pub use pool::RegionPool;
pub use segment::{Heartbeat, Layout, Segment};
pub use signals::{AgentSignals, TaskSignals};
