//! Checkpoint parts, and the folder or S3 bucket that keeps them.
//!
//! A [`Store`] holds two kinds of object. *Parts* are safetensors files of a variable's rows, written and
//! read by the tasks that hold the shards. *Records*, such as manifests, are opaque bytes that the leader
//! creates only if absent. A write of either kind is durable once it returns, and never visible half done.

mod backup;
mod bucket;
mod direct;
mod error;
mod folder;
mod format;
mod hedge;
mod identity;
mod manifests;
mod object;
mod pacing;
mod peek;
mod progress;
mod selection;
mod send_queue;
mod skew;
mod store;
mod stride;
mod watchdog;

pub use backup::{Backup, Findings, PutBack};
pub use bucket::Bucket;
pub use direct::{BLOCK_BYTES, set_direct};
pub use error::{Result, StoreError};
pub use manifests::read_manifest;
pub use object::{Created, Spill};
pub use peek::Outline;
pub use selection::Selection;
pub use store::Store;
