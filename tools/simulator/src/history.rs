//! What clients asked and what they were told. The checks of the promises see nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use stepwise_client::session::Outcome;
use stepwise_graph::Step;
use stepwise_protocol::client::{Checkpoint, Error, Move, Reply};
use stepwise_protocol::keeps::CheckpointAddress;
use stepwise_protocol::upload::UploadId;
use stepwise_protocol::{Generation, Piece, StepKey, StepNumber};
use stepwise_tensor::Tensor;

use crate::programs::Work;
use crate::world::{Launched, Turns};

/// One call of one session.
#[derive(Debug)]
pub struct Call {
    pub workspace: String,
    pub run: String,
    pub session: u64,
    /// What the session had acknowledged. It is `None` only until the session has opened.
    pub generation: Option<Generation>,
    pub ask: Ask,
    pub began: Duration,
    /// The last time that a call ahead of it succeeded while all that it needs was within reach.
    pub backlog_moved: Option<Duration>,
    /// When tasks computed it or a step ahead of it, in each attempt.
    pub computed: BTreeMap<Launched, BTreeMap<StepKey, Turns>>,
    /// Each launch of its step. They are known only where there is a timesheet.
    pub attempts: BTreeSet<StepKey>,
    /// When it was answered, or when its client crashed.
    pub ended: Option<Duration>,
    pub outcome: Option<Outcome>,
    /// If it is a step that failed, when its workload looked at the error.
    pub noticed: Option<Duration>,
}

#[derive(Clone, Debug)]
pub enum Ask {
    Open,
    Compile(usize),
    /// A step that is none of the workspace's programs.
    CompileStep(Declaring),
    Upload(UploadId),
    UploadPiece(UploadId, Piece),
    EndUpload(UploadId),
    Submit(Rc<Work>),
    /// Different work, under a key that the session knows to be used.
    Misuse(Rc<Work>),
    /// Takes back the request with this key, which the call at this position in the history submitted.
    Cancel(usize, String),
    Pin,
    Peek {
        variable: String,
        layout: stepwise_protocol::parcel::Layout,
        rows: Vec<i64>,
    },
    /// Some rows of a variable, from the snapshot that the call at this position in the history pinned.
    Read {
        pin: usize,
        variable: String,
        rows: Vec<i64>,
    },
    Save,
    SaveFull,
    SaveNamed(String),
    /// Gives a checkpoint that has been listed this name.
    Name(Checkpoint, String),
    Release(String),
    Contents(CheckpointAddress),
    Beginning,
    Scrub,
    DropScratch,
    Move(Move),
    Drain(String, bool),
    /// Gives the user of this name a quota.
    Allow(String),
    Status,
    /// With the variables that are to have other numbers of shards.
    Restore(Checkpoint, Vec<(String, u32)>),
    Reshard(Vec<(String, u32)>),
    Variables,
    Acknowledge(Generation),
    History(StepNumber),
    Losses,
    Checkpoints,
}

/// A step, which traces show by the names of its variables.
#[derive(Clone)]
pub struct Declaring(pub Rc<Step>);

impl std::fmt::Debug for Declaring {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.0.graph.variables().iter().map(|variable| &variable.name)).finish()
    }
}

impl Ask {
    /// Whether it changes something, and is not a step.
    pub fn is_change(&self) -> bool {
        matches!(
            self,
            Self::Save
                | Self::SaveFull
                | Self::SaveNamed(_)
                | Self::Name(..)
                | Self::Release(_)
                | Self::Compile(_)
                | Self::CompileStep(_)
                | Self::DropScratch
                | Self::Move(_)
                | Self::Drain(..)
                | Self::Allow(_)
                | Self::Restore(..)
                | Self::Reshard(_)
                | Self::Acknowledge(_)
        )
    }
}

impl Call {
    /// Whether it asked for a change, and was told that nothing has changed.
    pub fn is_refused_change(&self) -> bool {
        self.ask.is_change()
            && self
                .error()
                .is_some_and(|error| !matches!(error, Error::Unconfirmed(_) | Error::SaveUnfinished(_)))
    }

    pub fn work(&self) -> Option<&Rc<Work>> {
        if let Ask::Submit(work) = &self.ask { Some(work) } else { None }
    }

    /// What it feeds, if it is a step.
    pub fn feeds(&self) -> Option<&[Tensor]> {
        self.work().map(|work| if work.stand_in.is_some() { &[][..] } else { &work.feeds })
    }

    pub fn cancels(&self, key: &str) -> bool {
        matches!(&self.ask, Ask::Cancel(_, cancelled) if cancelled == key)
    }

    pub fn reply(&self) -> Option<&Reply> {
        self.outcome.as_ref()?.as_ref().ok()
    }

    pub fn error(&self) -> Option<&Error> {
        self.outcome.as_ref()?.as_ref().err()
    }

    /// The step that it was told it committed as.
    pub fn step(&self) -> Option<StepNumber> {
        match self.outcome {
            Some(Ok(Reply::Committed(step, _)) | Err(Error::ResultExpired(step))) => Some(step),
            _ => None,
        }
    }

    /// Whether it had ended before `other` began.
    pub fn precedes(&self, other: &Self) -> bool {
        self.ended.is_some_and(|ended| ended < other.began)
    }
}

impl std::fmt::Display for Call {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { run, ask, began, outcome, .. } = self;
        write!(f, "{run}'s {ask:?} at {began:.6?}")?;
        match outcome {
            Some(Ok(Reply::Committed(step, _))) => write!(f, " (committed as step {step})"),
            Some(Err(error)) => write!(f, " ({error:?})"),
            _ => Ok(()),
        }
    }
}
