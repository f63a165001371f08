//! The answer to a client's ping.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::call_ids::{CallId, CompiledId};
use crate::deadline::Stalls;

/// A leader's word on a session's calls.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// What the calls are waiting for when they are not stalled.
    pub work: Work,
    /// What has held them up on this connection.
    pub stalls: Stalls,
    /// The time now, on the clock of `stalls`.
    pub now: Duration,
    /// Only an unasked answer has this, and only while a shard is out of reach.
    pub arriving: Option<ArrivingSteps>,
    /// Only a connection that has no session is told this.
    #[serde(default)]
    pub cluster: Option<Box<ClusterIdentity>>,
    /// If it is given, only these calls wait for the store. The others wait for a step that is running, and does not.
    #[serde(default)]
    pub store_calls: Option<Box<[CallId]>>,
}

/// What tells a leader's cluster from another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterIdentity {
    /// Its store, once it has found that. Unlike the log's identity, this outlasts the loss of all the masters.
    pub store: Option<crate::StoreId>,
    /// Every master's address.
    pub masters: Vec<String>,
}

/// What stalls the steps that are still on their way to the leader. Only the client knows which steps those are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArrivingSteps {
    /// No earlier step has yet to arrive.
    pub first: CallId,
    /// The compiled steps that have a variable with a shard out of reach, and since when that counts.
    pub stalled_since: BTreeMap<CompiledId, Duration>,
    /// The same for a save or a read that follows such a step, since it takes all of the workspace's shards.
    pub snapshots_stalled_since: Duration,
    /// If it is given, those compiled steps are stalled only with feeds that may touch these rows of these variables.
    #[serde(default)]
    pub absent_rows: Option<AbsentRows>,
}

/// For some variables, by name, the rows that a step cannot use just now.
pub type AbsentRows = BTreeMap<String, Vec<Range<usize>>>;

/// The kind of work that a session is waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    /// That of the leader, or of machines that answer it.
    #[default]
    Machines,
    /// That of the store, now or lately. It last got anywhere this long ago, if it has.
    Store(Option<Duration>),
}
