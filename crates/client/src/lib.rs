//! A client's side of the protocol: finding the leader, and retrying without applying anything twice.
//!
//! [`session::Session`] makes every decision and does no I/O, so that a simulator can run it. [`Client`] gives
//! it sockets and a clock. An [`UploadLink`] carries a large array around the leader.

mod driver;
mod memory;
pub mod session;
mod upload;

pub use driver::{Client, Config, Pending, random, sockets};
pub use memory::memory_bytes;
pub use upload::UploadLink;
