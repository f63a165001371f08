//! Deletes from the store what nothing needs any more.

pub(super) mod compaction;
pub(super) mod leases;
pub(super) mod sweep;
pub(super) mod tombstones;
