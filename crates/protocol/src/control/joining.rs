//! How a machine joins a cluster.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stepwise_program::{MachineId, TaskSpec};

use super::heartbeats::Health;
use crate::{ClusterId, Incarnation, StoreId, StoreIdentity, Term, WorkspaceId};

/// A machine's introduction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Join {
    /// Unique in the cluster, and the same after a restart.
    pub name: String,
    /// This life of the agent.
    pub incarnation: Incarnation,
    /// Where other agents reach it.
    pub address: String,
    /// Where clients send it their uploads.
    pub upload_address: String,
    /// What it runs on.
    pub host: Host,
    /// Whether it is held in reserve until another machine is lost.
    pub spare: bool,
    /// The operator's name for the machines that may fail together with it, such as a rack. Empty if it has none.
    pub zone: String,
    /// Its tasks.
    pub tasks: Vec<TaskSpec>,
    /// How they are.
    pub health: Health,
    /// The workspaces that it has entered, so that the leader can clear any that are gone.
    pub workspaces: Vec<WorkspaceId>,
    /// The last that a leader has given it.
    pub memo: Option<Box<Memo>>,
    /// Whether it obeys [`Command::Abort`](super::Command::Abort), which an agent of protocol 11 would skip.
    #[serde(default)]
    pub can_abort: bool,
    /// What runs users' own code there. With none, no such code may.
    #[serde(default)]
    pub python: Option<Python>,
}

/// A machine's interpreter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Python {
    /// The version of Python and of each package, by the name under which it is imported. An empty one is not known.
    pub packages: BTreeMap<String, String>,
    /// If it has no sandbox, the one user whose code it may run, beside the operators'.
    pub only_for: Option<String>,
}

/// What a new cluster must know of a store that may have been put back from a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memo {
    /// The store.
    pub store: StoreId,
    /// The users who have been revoked.
    pub revoked: Vec<String>,
    /// The last workspaces to be dropped, and the lineage of the leader's fencing token. Only leaders decode it.
    pub drops_and_lineage: Vec<u8>,
}

/// A computer, which may pose as many machines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// The same for all the machines on it.
    pub id: u64,
    /// Zero if that is not known.
    pub cores: u32,
}

/// A machine's place in a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// The cluster.
    pub cluster: ClusterId,
    /// The leader's term.
    pub term: Term,
    /// The machine's id.
    pub machine: MachineId,
    /// Where checkpoints go: a folder, or an `s3://` URL.
    pub store: String,
    /// The identity that the store must show, if the leader knows it yet. Each new life has a new leader.
    #[serde(default)]
    pub identity: Option<StoreIdentity>,
    /// The leader's own address among the masters'.
    pub leader: String,
    /// Every master's address, since they can be replaced.
    pub masters: Vec<String>,
    /// Whether this leader says whose each parcel is, with [`Command::Consign`](super::Command::Consign).
    #[serde(default)]
    pub consigns: bool,
}
