//! The answers to requests that fail.

use serde::{Deserialize, Serialize};
use stepwise_graph::GraphError;

use crate::StepNumber;
use crate::limits::{Exceeded, Limit};
use crate::lost_steps::Loss;

/// Why a request failed. Each says whether a step happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// This master does not lead; the one at this address might. Send everything unanswered again there.
    #[error("this master is not the leader")]
    NotLeader(Option<String>),
    /// The graph is wrong, or declares a variable differently from the workspace. Nothing ran.
    #[error(transparent)]
    Graph(GraphError),
    /// A constraint or a size cannot be met. Nothing ran.
    #[error(transparent)]
    Placement(GraphError),
    /// The step failed by its own fault, and was not applied.
    #[error(transparent)]
    StepFailed(GraphError),
    /// Something that the request needs cannot be reached. It was not applied, and never will be.
    #[error("{0}")]
    Unavailable(String),
    /// Too much is waiting already. Not applied.
    #[error("{0}")]
    Overloaded(String),
    /// This key was used for different work. Not applied.
    #[error("the key '{0}' was used for a different graph or different feeds")]
    KeyConflict(String),
    /// The request did commit, as this step, but its fetches are no longer kept.
    #[error("the request committed as step {0}, but its fetches are no longer kept")]
    ResultExpired(StepNumber),
    /// The request with this key may or may not have been applied.
    #[error("the outcome of '{0}' is unknown; retry with the same key")]
    OutcomeUnknown(String),
    /// The workspace rolled back since the session last acknowledged. Not applied.
    #[error("steps were lost in a rollback")]
    StepsLost(Vec<Loss>),
    /// A checkpoint could not be written or read.
    #[error("{0}")]
    Checkpoint(String),
    /// The store has kept a save waiting for too long. The save may yet finish.
    #[error("the save has not finished, but may once the store is back: {0}")]
    SaveUnfinished(String),
    /// The user may not do this.
    #[error("{0}")]
    Denied(String),
    /// The request makes no sense, such as by naming something that does not exist.
    #[error("{0}")]
    Invalid(String),
    /// The client took the step back. Not applied.
    #[error("the step was cancelled, and was not applied")]
    Cancelled,
    /// A change other than a step may have taken effect, or may yet. A leader that has begun a change and cannot
    /// finish it says this, since every other error means that nothing has changed.
    #[error("{0}. It may or may not take effect; make the call again to settle it")]
    Unconfirmed(String),
    /// The request would take its user beyond a limit, and waiting will not help. Not applied.
    #[error(transparent)]
    Limit(Exceeded),
    /// The session has come back to a workspace, of this name, that has been dropped for good.
    #[error("the workspace '{0}' no longer exists")]
    WorkspaceIsGone(String),
}

impl Error {
    /// The answer to a read whose snapshot has gone, on which its client starts again. Clients go by its text.
    pub fn snapshot_gone() -> Self {
        Self::Unavailable("the snapshot is no longer pinned".into())
    }
}

impl From<Exceeded> for Error {
    fn from(exceeded: Exceeded) -> Self {
        match exceeded.limit {
            Limit::QueuedSteps | Limit::QueuedBytes | Limit::Snapshots => {
                Self::Overloaded(exceeded.to_string())
            }
            _ => Self::Limit(exceeded),
        }
    }
}
