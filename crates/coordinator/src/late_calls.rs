//! Says which of the leader's calls to the store are [made again](stepwise_protocol::hedging) if they are late.
//!
//! Either answer to a read is of the store at some time after it was first asked for, which is all that any rule needs. The slower copy
//! of a manifest, an index or history is like any write that lands late. A fence is never repeated, since its answer says who holds the token.

use stepwise_ledger::manifest::FENCES;
use stepwise_ledger::workspace::Metadata;

use crate::store_jobs::{StoreCall, StoreJob};

/// A listing is small, and is made again if it is late, if it should have no more names than this.
pub(crate) const SMALL_LISTING_NAMES: usize = 1000;
/// An index is written again if it is late, and lists no more parts than this.
pub(crate) const SMALL_INDEX_PARTS: usize = 10_000;

/// Whether a listing of a workspace's whole folder is small, with so many files that its metadata does not name yet.
pub(crate) fn is_small_folder(metadata: &Metadata, unnamed: usize) -> bool {
    let mut parts = metadata.needed_parts().chain(metadata.unsaved_parts());
    let room = SMALL_LISTING_NAMES.checked_sub(metadata.archives.len() + unnamed);
    // Most of the parts that it names are needed, and counting those takes far longer.
    metadata.part_count() <= 10 * SMALL_LISTING_NAMES && room.is_some_and(|room| parts.nth(room).is_none())
}

pub(crate) fn may_be_repeated(call: &StoreCall) -> bool {
    match call {
        StoreCall::Create(path, _) => !path.starts_with(FENCES),
        StoreCall::Get(_)
        | StoreCall::List(_)
        | StoreCall::Job(StoreJob::Compare(_) | StoreJob::WriteIndex(..)) => true,
        _ => false,
    }
}
