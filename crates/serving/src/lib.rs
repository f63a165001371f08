//! Exports of checkpoints for serving, and the deltas between them. All is made from the store alone.
//!
//! An export is a folder of safetensors files and an index. A delta has the rows in which two exports differ. Applying it to the
//! one gives the other, byte for byte.

mod apply;
mod checksum;
mod destination;
mod direct_file;
mod export;
mod file;
mod index;
mod lists;
mod lock;
mod one_file;
mod precision;
mod retired;
mod rows;
mod shipment;
mod shipped;
mod work;

pub use apply::apply;
pub use direct_file::DirectFile;
pub use export::{FILE_BYTES, Order, export};
pub use index::{Index, Summary};
pub use one_file::export_file;
pub use precision::Precision;
pub use shipment::Shipment;
pub use shipped::Shipped;
use stepwise_checkpoint::StoreError;
pub use work::Progress;

/// Why an export could not be made, read or applied.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// What was asked for makes no sense, or does not fit what is there. Nothing has changed.
    #[error("{0}")]
    Refused(String),
    /// A file is not what was written.
    #[error("{0}")]
    Damaged(String),
    /// The checkpoint store, or the place of an export, failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A local file failed.
    #[error("{0}: {1}")]
    File(String, std::io::Error),
    /// The caller gave it up.
    #[error("it was cancelled")]
    Cancelled,
}

/// The outcome of anything in this crate.
pub type Result<T> = std::result::Result<T, Error>;
