//! What a client and the leader say to each other.
//!
//! A connection carries `(CallId, Request)` one way and `(CallId, Result<Reply, Error>)` the other. Requests
//! take effect in the order sent; replies come in any order.

mod error;
mod loops;
mod opening;
mod outline;
mod progress;
mod reply;
mod request;

pub use error::*;
pub use loops::*;
pub use opening::*;
pub use outline::*;
pub use progress::*;
pub use reply::*;
pub use request::*;

pub use crate::allowance::*;
pub use crate::call_ids::*;
pub use crate::checkpoints::*;
pub use crate::lost_steps::Loss;
pub use crate::status::*;
