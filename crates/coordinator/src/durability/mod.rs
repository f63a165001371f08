//! Makes sure that what clients are told outlasts the masters' log.
//!
//! Raft keeps the log while a quorum of masters keeps running. It cannot help when they all return on old or empty
//! disks, and it cannot stop a write that is already on its way to the store. This folder answers five questions:
//!
//! - *Which manifest is the truth?* The one with the highest serial number, because of the `fence`. Each term starts with a
//!   `claim`, and `recovery` then compares the log with the store, and reads the `histories` that it lacks. The `publisher`, `tombstones` and `allowances` write new ones,
//!   and each then has a `sweep` delete what is obsolete and under none of the `leases`. `compaction` bounds the tombstones.
//! - *Do the masters' disks lack steps that no manifest has?* The `witnesses` know. A write that follows only evaluations has a manifest too.
//! - *Has the store gone back?* The `identity` tells of a backup that was put back, and the `audit` of what that lacks. If the log is lost too,
//!   agents bring `memos`. A store that goes back by other means is a `regression`, and is left alone.
//! - *Does the store hold what a manifest names?* The log is never trusted for that. An `inspection` follows each manifest,
//!   and records what is `missing`. `strays` are what it holds and the log does not know.
//! - *When may a reply leave?* The `gate` holds each until the store or the witnesses know what it says.
//!
//! [`ClusterDurability`] and [`WorkspaceDurability`] own that state. Both use the [`Fence`] and the [`Gate`], and saves
//! use the [`Audit`], so those are kept in the context.

mod allowances;
mod cluster;
mod fence;
mod findings;
mod garbage;
mod histories;
mod publisher;
mod reconcile;
mod recovery;
mod replies;
mod workspace;

use std::time::Duration;

pub(super) use self::cluster::ClusterDurability;
pub(super) use self::fence::state::Fence;
pub(super) use self::findings::blind_generation;
pub(super) use self::garbage::collector::Unrecorded;
pub(super) use self::garbage::leases::Leases;
pub(super) use self::reconcile::audit::state::Audit;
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
