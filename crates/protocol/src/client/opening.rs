//! How a session names itself, its run and its workspace.

use serde::{Deserialize, Serialize};

use crate::call_ids::SessionId;
use crate::{ClusterId, Generation, StepNumber};

/// Starts the name of a run that the user did not name, and so will not resume. Nothing is kept of it but the keys
/// of its steps, so there is nothing to clear away, even after a client that crashed. A user may give such a name too: see
/// [`Open::is_named`].
pub const UNNAMED_RUN: &str = "unnamed-";

/// Who is calling.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    /// The workspace, which is created if it is new.
    pub workspace: String,
    /// Whose workspace the caller means, if that is not the caller's own.
    pub owner: Option<String>,
    /// The run that keys and acknowledged losses belong to.
    pub run: String,
    /// Whether the user gave the run's name. If so the run is kept, even if its name starts with [`UNNAMED_RUN`].
    pub is_named: bool,
    /// The session.
    pub session: SessionId,
    /// Counts the session's connections. A later one silences all earlier ones.
    pub attempt: u64,
    /// What the session has acknowledged, unless it is new and takes its run's word.
    pub generation: Option<Generation>,
    /// The highest step number that the session has been told, or 0. A log that lacks it has been rewound.
    pub seen: StepNumber,
    /// The workspace as the session last found it, unless it is new.
    pub identity: Option<WorkspaceIdentity>,
}

/// Tells a workspace from any other of its name, and from what a later cluster has recovered of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkspaceIdentity {
    /// Its folder in the store.
    pub folder: String,
    /// The cluster that runs it.
    pub cluster: ClusterId,
    /// The store that has the folder. Two clusters with stores of their own can give out the same folder.
    pub store: Option<crate::StoreId>,
    /// The latest starts of the masters from their disks that it has come through. Before protocol 13 neither side says.
    #[serde(default)]
    pub starts: Option<Vec<u64>>,
}

impl WorkspaceIdentity {
    /// What a [`Loss`](super::Loss) of this workspace has as its folder. It outlasts the loss of the masters' log.
    pub fn qualified_folder(&self) -> String {
        format!("{:016x}/{}", self.store.map_or(0, |store| store.0), self.folder)
    }
}

impl Open {
    /// Whether the leader records the run, and what it has acknowledged.
    pub fn keeps_run(&self) -> bool {
        self.is_named || !self.run.starts_with(UNNAMED_RUN)
    }

    /// Whether the run's name has the form of those that clients make up.
    pub fn has_made_up_name(&self) -> bool {
        self.run.strip_prefix(UNNAMED_RUN).is_some_and(|rest| rest.bytes().all(|it| it.is_ascii_hexdigit()))
    }
}
