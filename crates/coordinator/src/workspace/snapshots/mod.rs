//! The workspace as it was between two commits, while steps go on.
//!
//! `reads` and `saves` pin such a cut, and run as `chore_batches` to its shards. `scrub` reads checkpoints back.

mod chore_batches;
mod reads;
mod save_orders;
mod save_queue;
mod saves;
mod scrub;
mod store_watch;

pub(super) use self::chore_batches::ChoreBatches;
pub(super) use self::reads::Reads;
pub(super) use self::save_queue::{Purpose, Saves};
pub(super) use self::scrub::Scrubber;
