//! A client's side of the protocol: finding the leader, and retrying without applying anything twice.
//!
//! [`session::Session`] makes every decision and does no I/O, so that a simulator can run it. [`Client`] gives
//! it sockets and a clock.

mod driver;
pub mod session;

pub use driver::{Client, Config, Pending, random};
