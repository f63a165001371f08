//! What the leader is told of training loops.

use serde::{Deserialize, Serialize};

use crate::StepNumber;

/// Whether a loop would run its batches again, if a rollback undid them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoopState {
    /// It would, and its session makes no other change.
    Running,
    /// It has raised, and would once it is resumed.
    Interrupted,
    /// It would not. This is its last batch's step, or 0. It is refused if that is unsaved and the session has a loss to hear of.
    Ended(StepNumber),
}

/// A loop of a run, by which its next program can tell whether a loss that lists no steps has undone only that loop's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BegunLoop {
    /// A hash of how its keys begin.
    pub prefix: u64,
    /// The last step before it, which it cannot run again, or 0.
    pub after: StepNumber,
    /// How many batches it will have run when it stops, if that is known.
    pub end: Option<u64>,
}

/// What a step is to a loop that finds it lost. A loop can do without all but the last kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepKind {
    /// It updates nothing but datasets' positions and metrics' counts.
    Evaluation,
    /// It moves a dataset.
    Restart,
    /// It keeps the run's other sessions from a dataset, and changes no value.
    Claim,
    /// Any other step.
    Other,
}
