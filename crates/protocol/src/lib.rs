//! What the processes say to each other, and the state machines that keep the promises.
//!
//! Nothing here does I/O or reads a clock: time is an argument, so the simulator runs this very code.

pub mod client;
pub mod control;
pub mod coordinator;
pub mod coverage;
mod ids;
pub mod ledger;
pub mod limits;
mod part;
mod ranges;
pub mod shard;
mod slack;
pub mod step;
pub mod succession;
pub mod upload;
pub mod watch;

pub use coordinator::Coordinator;
pub use ids::*;
pub use ledger::{Ledger, Record};
pub use part::{Part, Piece, Rewrite, Rows};
pub use slack::Slack;
