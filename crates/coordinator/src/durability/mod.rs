//! Makes sure that what clients are told outlasts the masters' log.
//!
//! Raft keeps the log while a quorum of masters keeps running. It cannot help when they all return on old or empty
//! disks, and it cannot stop a write that is already on its way to the store. Each of these uses only those before it:
//!
//! - The `fence` makes the manifest with the highest serial number the truth, and leaves alone a store that has gone back.
//! - `replies` wait at its gate until the store or the witnesses know what they say.
//! - `garbage` is the only code that deletes.
//! - `reconcile` finds out what the store really holds, since the log is never trusted for that. Its audit compares the manifests with the log,
//!   and its inspections compare each manifest with its workspace's files.
//! - The `publisher` writes each workspace's manifests, and `allowances` the cluster's. For a full save, `renewal` replaces the history.
//! - `recover` starts each term: it claims a token, and takes in what only the store has.
//!
//! [`ClusterDurability`] and [`WorkspaceDurability`] own that state. Both use the [`Fence`] and the [`Gate`], and saves
//! use the [`Audit`], so those are kept in the context.

mod allowances;
mod cluster;
mod fence;
mod findings;
mod garbage;
mod publisher;
mod reconcile;
mod recover;
mod renewal;
mod replies;
mod workspace;

use std::time::Duration;

pub(super) use self::cluster::ClusterDurability;
pub(super) use self::fence::state::Fence;
pub(super) use self::findings::blind_generation;
pub(super) use self::garbage::collector::Unrecorded;
pub(super) use self::garbage::leases::Leases;
pub(super) use self::reconcile::audit::Audit;
pub(super) use self::reconcile::missing::{record_comparison, record_missing_parts};
pub(super) use self::reconcile::strays::describe_orphan;
pub(super) use self::replies::gate::Gate;
pub(super) use self::workspace::{Verdict, WorkspaceDurability};
use crate::store_jobs::StoreOutput;

/// How soon a failed store is tried again.
pub(super) const STORE_RETRY: Duration = Duration::from_secs(1);

type StoreResult = Result<StoreOutput, String>;

/// Where a task of several store calls stands after an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Pending,
    Done,
    Failed,
}
