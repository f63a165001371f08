//! What a client and the leader say to each other.
//!
//! A connection carries `(CallId, Request)` one way and `(CallId, Result<Reply, Error>)` the other. Requests
//! take effect in the order sent; replies come in any order.

mod allowance;
mod checkpoints;
mod error;
mod ids;
mod loops;
mod opening;
mod progress;
mod reply;
mod request;
mod status;

pub use allowance::*;
pub use checkpoints::*;
pub use error::*;
pub use ids::*;
pub use loops::*;
pub use opening::*;
pub use progress::*;
pub use reply::*;
pub use request::*;
pub use status::*;

pub use crate::lost_steps::Loss;
