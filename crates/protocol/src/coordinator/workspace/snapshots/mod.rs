//! The workspace as it was between two commits, while steps go on.
//!
//! `reads` and `saves` pin such a cut, and run as `errands` to its shards. `publisher` writes the manifests that make a
//! checkpoint, and all else in the ledger, outlast the log.

mod errands;
mod publisher;
mod reads;
mod saves;

pub(super) use self::errands::Errands;
pub(super) use self::publisher::Publisher;
pub(super) use self::reads::Reads;
pub(super) use self::saves::{Purpose, Save};
