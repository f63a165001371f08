//! The workspace as it was between two commits, while steps go on.
//!
//! `reads` and `saves` pin such a cut, and run as `errands` to its shards.

mod errands;
mod reads;
mod saves;

pub(super) use self::errands::Errands;
pub(super) use self::reads::Reads;
pub(super) use self::saves::{Purpose, Save};
