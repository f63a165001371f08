//! What a client can ask, and what each request may leave behind.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_graph::Step;
use stepwise_program::Placer;
use stepwise_tensor::Tensor;

use super::loops::{BegunLoop, LoopState, StepKind};
use super::opening::Open;
use crate::allowance::{Allowance, Subject};
use crate::call_ids::{CallId, CompiledId, SnapshotId};
use crate::keeps::{CheckpointAddress, Keep};
use crate::parcel::{DepotRequest, FeedOutline, Layout, ParcelId};
use crate::upload::UploadId;
use crate::watch::Watch;
use crate::{Generation, Rows, StepNumber};

/// The most parcels that a client says it has collected in one request.
pub const MOST_COLLECTED: usize = 1024;
/// How many steps a page of history lists, unless it is the last. Clients go by that, so it is part of the protocol.
pub const HISTORY_PAGE: usize = 16_384;

/// From a client to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Binds the connection to a session. Answered by [`Reply::Opened`](super::Reply::Opened).
    Open(Open),
    /// Answered by [`Reply::Progress`](super::Reply::Progress), and only while this master still leads a quorum.
    Ping,
    /// Creates any variables that are new, and plans the step. Answered by [`Reply::Compiled`](super::Reply::Compiled).
    Compile(CompiledId, Box<Step>, Placer),
    /// Forgets a compiled step once its submitted steps have ended.
    Release(CompiledId),
    /// Runs a step. Answered by [`Reply::Committed`](super::Reply::Committed) or [`Reply::CommittedWithParcel`](super::Reply::CommittedWithParcel).
    Submit(Submit),
    /// Pins the workspace after the session's earlier steps. Answered by [`Reply::Pinned`](super::Reply::Pinned).
    Pin,
    /// Reads rows of a named variable from a snapshot. Answered by [`Reply::Rows`](super::Reply::Rows) or [`Reply::RowParcels`](super::Reply::RowParcels).
    Read(SnapshotId, String, Rows),
    /// Releases a snapshot.
    Unpin(SnapshotId),
    /// Answered by [`Reply::Saved`](super::Reply::Saved), once the checkpoint is durable.
    Save,
    /// Like `Save`, but the checkpoint needs no initializer and no part from before the full save began. A large one is
    /// written in stages, with other saves between them, and is of the workspace as it was at the last stage.
    SaveFull,
    /// Reads back all that the kept checkpoints need. Answered by [`Reply::Scrubbed`](super::Reply::Scrubbed).
    Scrub,
    /// Goes back to a checkpoint, by its id or a name. Answered by [`Reply::Losses`](super::Reply::Losses), with the one that this caused.
    Restore(String),
    /// Like `Restore`, and divides each named variable into that many shards.
    RestoreOnto(String, Vec<(String, u32)>),
    /// Divides each named variable into that many shards. It saves in full, and gives up the old shards only once
    /// the new ones have loaded from that save. If they cannot, or a step writes one of the variables meanwhile,
    /// it is refused with [`Error::Checkpoint`](super::Error::Checkpoint) and nothing has changed.
    Reshard(Vec<(String, u32)>),
    /// Accepts every loss up to this generation, for the session and its run. One that the workspace has not had is refused.
    Acknowledge(Generation),
    /// Removes a variable, after the steps before it.
    DropVariable(String),
    /// Gives the name of the first variable of each pair to the second, and removes the first, for all of them or none.
    ///
    /// The seconds were made from this checkpoint. It is refused with [`Error::Checkpoint`](super::Error::Checkpoint) unless that is still the workspace's
    /// base, and no step has written any of them since.
    Replace(String, Vec<(String, String)>),
    /// Removes the workspace with its variables, runs and checkpoints.
    DropWorkspace,
    /// Forgets the session's run and its keys. Using it again is an error.
    EndRun,
    /// Sets the users, besides its owner, who may open the workspace.
    Share(Vec<String>),
    /// The next page of committed steps after this one. Answered by [`Reply::History`](super::Reply::History), with at most [`HISTORY_PAGE`].
    History(StepNumber),
    /// Answered by [`Reply::Losses`](super::Reply::Losses).
    Losses,
    /// Answered by [`Reply::Checkpoints`](super::Reply::Checkpoints).
    Checkpoints,
    /// Answered by [`Reply::Variables`](super::Reply::Variables).
    Variables,
    /// Traces the workspace's next few steps, whoever submits them. Answered by [`Reply::Traced`](super::Reply::Traced).
    Trace(u32),
    /// Gives shards a new home while steps go on. Answered once they are there.
    Move(Move),
    /// Asks about a compiled step's present plan. Answered by [`Reply::Compiled`](super::Reply::Compiled).
    Explain(CompiledId),
    /// Asks where a compiled step's variables and operations are. Answered by [`Reply::Placement`](super::Reply::Placement).
    Placement(CompiledId),
    /// Needs no session. Answered by [`Reply::Status`](super::Reply::Status).
    Status,
    /// Sets a quota and a priority. Needs no session, but is only for an operator. Answered once the store has it.
    Allow(Subject, Allowance),
    /// Takes back the step that this call submitted, which then gets [`Error::Cancelled`](super::Error::Cancelled) unless it has had
    /// its outcome already. So does any other call that waits for the same key and work. Answered by [`Reply::Done`](super::Reply::Done)
    /// either way.
    Cancel(CallId),
    /// Starts or stops taking all shards and work off the machine of this name. Needs no session, but a node's
    /// credentials. Answered at once: [`MachineStatus::in_use`](super::MachineStatus::in_use) says when it is done.
    Drain(String, bool),
    /// Needs no session. A node may name a user, and is then allowed only what that user is.
    Watch(Watch, Option<String>),
    /// Begins an [upload](crate::upload) of so many bytes, or goes on with it. Answered by [`Reply::Upload`](super::Reply::Upload).
    Upload(UploadId, u64),
    /// Has the leader itself write a piece, for a client that can reach no agent. Answered by [`Reply::Part`](super::Reply::Part).
    UploadPiece(UploadId, Rows, Tensor),
    /// Ends an upload, so that its parts are deleted unless a variable has taken them.
    EndUpload(UploadId),
    /// Ends a user's access at once, and for good. It is otherwise like `Allow`.
    Revoke(String),
    /// The call by which a program connects. Answered by [`Reply::Done`](super::Reply::Done) once its session is open.
    Greet,
    /// Lets a step that was compiled on an earlier connection be submitted on this one. It creates no variable, since the
    /// steps that follow may have committed already, and the variable been dropped since. Answered by [`Reply::Done`](super::Reply::Done).
    Recompile(CompiledId, Box<Step>, Placer),
    /// Records the loop that a named run is beginning, which the store learns within about a second. It is refused if the
    /// session has a loss to hear of.
    BeginLoop(BegunLoop),
    /// Answered by [`Reply::LastLoop`](super::Reply::LastLoop), even if the session has a loss to hear of.
    LastLoop,
    /// Like `Save`, or `SaveFull` if it is `full`, and the checkpoint outlasts later ones.
    SaveKept {
        /// What it is kept as.
        keep: Keep,
        /// Whether it is a full save.
        full: bool,
    },
    /// Names a checkpoint, which then stays. Answered by [`Reply::Saved`](super::Reply::Saved), once the store has the name.
    NameCheckpoint {
        /// Its id, or a name that it has.
        checkpoint: String,
        /// The new name.
        name: String,
        /// Whether the name may be taken from another checkpoint.
        replace: bool,
    },
    /// Takes a name away, or given an id, every reason for which that checkpoint outlasts later ones.
    ReleaseCheckpoint(String),
    /// Lists a checkpoint's variables. Answered by [`Reply::Contents`](super::Reply::Contents).
    Contents(CheckpointAddress),
    /// Asks whether the workspace is a fork. Answered by [`Reply::Beginning`](super::Reply::Beginning).
    Beginning,
    /// Says how the loop whose keys have this prefix stands. Answered by [`Reply::Done`](super::Reply::Done).
    Loop(String, LoopState),
    /// Answered by [`Reply::Loops`](super::Reply::Loops), even if the session has a loss to hear of.
    Loops,
    /// Like `Pin`, but only for the shards that have these rows of these variables. A name that no variable has is left out.
    PinRows(Vec<(String, Range<usize>)>),
    /// Reads rows of a variable after the session's earlier steps, and pins nothing. Answered like `Read`, or by [`Reply::Done`](super::Reply::Done) if
    /// the client must use a snapshot: because no variable has this name and layout, or a shard has gone on too far meanwhile.
    Peek(String, Layout, Rows),
    /// Says that the client has done with these parcels. Answered by [`Reply::Done`](super::Reply::Done).
    Collected(Vec<ParcelId>),
    /// For the depot of an agent that the client cannot reach. Answered by [`Reply::Done`](super::Reply::Done), and later by [`Reply::Forwarded`](super::Reply::Forwarded).
    Forward(DepotRequest),
    /// Says how many of a loop's batches have been reported to its callback, or with none that no earlier one is to be. The step is that
    /// of the last of them, or 0. Answered by [`Reply::Done`](super::Reply::Done), which with none waits for the store.
    Reported(String, Option<u64>, StepNumber),
    /// As `Variables`, but it does not wait for the session's running steps, which make and remove none. Since protocol 13.
    Catalog,
    /// Answered by [`Reply::Done`](super::Reply::Done) if the store has all that this checkpoint needs, and none of it is known to be damaged.
    /// Since protocol 13.
    CheckCheckpoint(String),
    /// Like `History`, with each series of keys given once. Answered by [`Reply::Outline`](super::Reply::Outline). Since protocol 14.
    Outline {
        /// Only later steps are wanted.
        after: StepNumber,
        /// The step that they lead to, if that is not to be the last that stands.
        head: Option<StepNumber>,
    },
    /// Like `Losses`, for those that began a later generation than this. Since protocol 14.
    LossesSince(Generation),
    /// Only for an operator. Answered by [`Reply::Store`](super::Reply::Store). Since protocol 14.
    Store,
}

/// What a request may leave behind, which decides what its caller is told when no leader can confirm it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consequence<'a> {
    /// Nothing that matters if it happens unannounced. Opening is here, since a session does that by itself, and keeps its own account of it.
    None,
    /// The step with this key. Leaders remember keys, so they can settle a step that is sent again.
    Step(&'a str),
    /// Any other change, as a phrase for messages.
    Change(&'static str),
}

impl Request {
    /// Whether it is a save of any kind.
    pub fn is_save(&self) -> bool {
        matches!(self, Self::Save | Self::SaveFull | Self::SaveKept { .. })
    }

    /// Whether it asks for a snapshot.
    pub fn is_pin(&self) -> bool {
        matches!(self, Self::Pin | Self::PinRows(_))
    }

    /// What it may leave behind.
    pub fn consequence(&self) -> Consequence<'_> {
        match self {
            Self::Submit(submit) => Consequence::Step(&submit.key),
            Self::Save | Self::SaveFull | Self::SaveKept { .. } => Consequence::Change("the save"),
            Self::NameCheckpoint { .. } => Consequence::Change("the naming of the checkpoint"),
            Self::ReleaseCheckpoint(_) => Consequence::Change("the release of the checkpoint"),
            Self::Restore(_) | Self::RestoreOnto(..) => Consequence::Change("the restore"),
            Self::Replace(..) => Consequence::Change("the growth"),
            Self::Reshard(_) => Consequence::Change("the reshard"),
            Self::Acknowledge(_) => Consequence::Change("the acknowledgement"),
            Self::DropVariable(_) | Self::DropWorkspace => Consequence::Change("the drop"),
            Self::EndRun => Consequence::Change("the end of the run"),
            Self::Share(_) => Consequence::Change("the change of users"),
            Self::Move(_) => Consequence::Change("the move"),
            Self::Allow(..) => Consequence::Change("the allowance"),
            Self::Revoke(_) => Consequence::Change("the revocation"),
            Self::Drain(..) => Consequence::Change("the drain"),
            Self::Compile(_, step, _) if !step.graph.variables().is_empty() => {
                Consequence::Change("the making of the step's variables")
            }
            // The step's own outcome says whether it was cancelled.
            Self::Cancel(_) => Consequence::None,
            Self::Open(_)
            | Self::Ping
            | Self::Compile(..)
            | Self::Recompile(..)
            | Self::Release(_)
            | Self::Pin
            | Self::Scrub
            | Self::Read(..)
            | Self::Unpin(_)
            | Self::History(_)
            | Self::Outline { .. }
            | Self::Losses
            | Self::LossesSince(_)
            | Self::Store
            | Self::Checkpoints
            | Self::Contents(_)
            | Self::Beginning
            | Self::Variables
            | Self::Catalog
            | Self::CheckCheckpoint(_)
            | Self::Trace(_)
            | Self::Explain(_)
            | Self::Placement(_)
            | Self::Status
            | Self::Upload(..)
            | Self::UploadPiece(..)
            | Self::EndUpload(_)
            | Self::Greet
            | Self::BeginLoop(_)
            | Self::LastLoop
            | Self::Loop(..)
            | Self::Loops
            | Self::Reported(..)
            | Self::PinRows(_)
            | Self::Peek(..)
            | Self::Collected(_)
            | Self::Forward(_)
            | Self::Watch(..) => Consequence::None,
        }
    }
}

/// Shards to move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// Each as its variable's name and its number.
    pub shards: Vec<(String, u32)>,
    /// The name of a task or a machine. With none, they go to the emptiest on a machine that has no copy.
    pub to: Option<String>,
}

/// What a program says of a step, beside its key and its feeds. [`Submit`] describes the fields.
#[derive(Clone, Debug, PartialEq)]
pub struct Terms {
    /// The keys that rule it out.
    pub unless: Vec<String>,
    /// What it is to a training loop.
    pub kind: StepKind,
}

impl Default for Terms {
    fn default() -> Self {
        Self { unless: Vec::new(), kind: StepKind::Other }
    }
}

/// One step to run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submit {
    /// What to run.
    pub compiled: CompiledId,
    /// The request's key. The client makes one up if the user gave none.
    pub key: String,
    /// One tensor for each of the step's feeds, unless there is an outline.
    pub feeds: Vec<Tensor>,
    /// It stands in for feeds that need a parcel.
    pub outline: Option<Box<FeedOutline>>,
    /// Counts the failures for the cluster's reasons that the session had heard of. Once a step fails so,
    /// every later step of the same streak does too, even one that was still on its way.
    pub streak: u64,
    /// Whether this very call went out on an earlier connection. A leader that has lost its log cannot tell.
    pub resent: bool,
    /// Whether the client knows that an earlier step has broken its streak. A leader on an old disk may not.
    pub doomed: bool,
    /// Keys of the run that rule the step out. It is refused with [`Error::Invalid`](super::Error::Invalid) if one of them would come before it in the
    /// history, or a key that differs from one only by a higher number of as many digits.
    pub unless: Vec<String>,
    /// What it is to a training loop. Clients say so since protocol 14.
    #[serde(default)]
    pub kind: Option<StepKind>,
}
