//! What a client and the leader say to each other.
//!
//! A connection carries `(CallId, Request)` one way and `(CallId, Result<Reply, Error>)` the other. Requests
//! take effect in the order sent; replies come in any order.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_graph::{GraphError, Initializer, Step, TaskKind};
use stepwise_program::Placer;
use stepwise_tensor::{Tensor, id};

use crate::keeps::{Beginning, CheckpointAddress, CheckpointContents, Keep, Provenance};
use crate::limits::{Exceeded, Limit};
use crate::parcel::{DepotAnswer, DepotRequest, FeedOutline, Item, Layout, Parcel, ParcelId};
use crate::upload::{UploadId, UploadTargets};
use crate::watch::{PlanView, SlowStep, VitalsReport, Watch};
use crate::{ClusterId, Generation, Rows, StepNumber};

id! {
    /// Matches a reply to its request. It grows through a session's life and is kept when a request is sent
    /// again, so it is also the session's order.
    CallId(u64)
}
/// No request has this id. What the leader says unasked does.
pub const NEWS: CallId = CallId(u64::MAX);
/// Nor has any an id from here on. A client's pings wait behind requests that are slow to arrive, so the leader answers pings of these ids meanwhile.
pub const FIRST_UNASKED_PING: CallId = CallId(1 << 63);
id! {
    /// A session, across all its connections: random.
    SessionId(u64)
}
id! {
    /// A compiled step. The client chooses it, and compiles it again on each new connection.
    CompiledId(u64)
}
id! {
    /// A pinned state of the workspace, good until it is released or its connection ends.
    SnapshotId(u64)
}

/// Starts the name of a run that the user did not name, and so will not resume. Nothing is kept of it but the keys
/// of its steps, so there is nothing to clear away, even after a client that crashed. A user may give such a name too: see
/// [`Open::is_named`].
pub const UNNAMED_RUN: &str = "unnamed-";

/// The most parcels that a client says it has collected in one request.
pub const MOST_COLLECTED: usize = 1024;

/// From a client to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Binds the connection to a session. Answered by [`Reply::Opened`].
    Open(Open),
    /// Answered by [`Reply::Headway`], or by [`Reply::Done`] if there is no session, and only while this master still leads a quorum.
    Ping,
    /// Creates any variables that are new, and plans the step. Answered by [`Reply::Compiled`].
    Compile(CompiledId, Box<Step>, Placer),
    /// Forgets a compiled step once its submitted steps have ended.
    Release(CompiledId),
    /// Runs a step. Answered by [`Reply::Committed`] or [`Reply::CommittedWithParcel`].
    Submit(Submit),
    /// Pins the workspace after the session's earlier steps. Answered by [`Reply::Pinned`].
    Pin,
    /// Reads rows of a named variable from a snapshot. Answered by [`Reply::Rows`] or [`Reply::RowParcels`].
    Read(SnapshotId, String, Rows),
    /// Releases a snapshot.
    Unpin(SnapshotId),
    /// Answered by [`Reply::Saved`], once the checkpoint is durable.
    Save,
    /// Like `Save`, but the checkpoint needs no initializer and no part from before the full save began. A large one is
    /// written in stages, with other saves between them, and is of the workspace as it was at the last stage.
    SaveFull,
    /// Reads back all that the kept checkpoints need. Answered by [`Reply::Scrubbed`].
    Scrub,
    /// Goes back to a checkpoint, by its id or a name. Answered by [`Reply::Losses`], with the one that this caused.
    Restore(String),
    /// Like `Restore`, and divides each named variable into that many shards.
    RestoreOnto(String, Vec<(String, u32)>),
    /// Divides each named variable into that many shards. It saves in full, and gives up the old shards only once
    /// the new ones have loaded from that save. If they cannot, or a step writes one of the variables meanwhile,
    /// it is refused with [`Error::Checkpoint`] and nothing has changed.
    Reshard(Vec<(String, u32)>),
    /// Accepts every loss up to this generation, for the session and its run. One that the workspace has not had is refused.
    Acknowledge(Generation),
    /// Removes a variable, after the steps before it.
    DropVariable(String),
    /// Gives the name of the first variable of each pair to the second, and removes the first, for all of them or none.
    ///
    /// The seconds were made from this checkpoint. It is refused with [`Error::Checkpoint`] unless that is still the workspace's
    /// base, and no step has written any of them since.
    Replace(String, Vec<(String, String)>),
    /// Removes the workspace with its variables, runs and checkpoints.
    DropWorkspace,
    /// Forgets the session's run and its keys. Using it again is an error.
    EndRun,
    /// Sets the users, besides its owner, who may open the workspace.
    Share(Vec<String>),
    /// The next page of committed steps after this one. Answered by [`Reply::History`]; empty at the end.
    History(StepNumber),
    /// Answered by [`Reply::Losses`].
    Losses,
    /// Answered by [`Reply::Checkpoints`].
    Checkpoints,
    /// Answered by [`Reply::Variables`].
    Variables,
    /// Traces the workspace's next few steps, whoever submits them. Answered by [`Reply::Traced`].
    Trace(u32),
    /// Gives shards a new home while steps go on. Answered once they are there.
    Move(Move),
    /// Asks about a compiled step's present plan. Answered by [`Reply::Compiled`].
    Explain(CompiledId),
    /// Asks where a compiled step's variables and operations are. Answered by [`Reply::Placement`].
    Placement(CompiledId),
    /// Needs no session. Answered by [`Reply::Status`].
    Status,
    /// Sets a quota and a priority. Needs no session, but is only for an operator. Answered once the store has it.
    Allow(Subject, Allowance),
    /// Takes back the step that this call submitted, which then gets [`Error::Cancelled`] unless it has had
    /// its outcome already. So does any other call that waits for the same key and work. Answered by [`Reply::Done`]
    /// either way.
    Cancel(CallId),
    /// Starts or stops taking all shards and work off the machine of this name. Needs no session, but a node's
    /// credentials. Answered at once: [`MachineStatus::in_use`] says when it is done.
    Drain(String, bool),
    /// Needs no session. A node may name a user, and is then allowed only what that user is.
    Watch(Watch, Option<String>),
    /// Begins an [upload](crate::upload) of so many bytes, or goes on with it. Answered by [`Reply::Upload`].
    Upload(UploadId, u64),
    /// Has the leader itself write a piece, for a client that can reach no agent. Answered by [`Reply::Part`].
    UploadPiece(UploadId, Rows, Tensor),
    /// Ends an upload, so that its parts are deleted unless a variable has taken them.
    EndUpload(UploadId),
    /// Ends a user's access at once, and for good. It is otherwise like `Allow`.
    Revoke(String),
    /// The call by which a program connects. Answered by [`Reply::Done`] once its session is open.
    Greet,
    /// Lets a step that was compiled on an earlier connection be submitted on this one. It creates no variable, since the
    /// steps that follow may have committed already, and the variable been dropped since. Answered by [`Reply::Done`].
    Recompile(CompiledId, Box<Step>, Placer),
    /// Records the loop that a named run is beginning, which the store learns within about a second. It is refused if the
    /// session has a loss to hear of.
    BeginLoop(BegunLoop),
    /// Answered by [`Reply::LastLoop`], even if the session has a loss to hear of.
    LastLoop,
    /// Like `Save`, or `SaveFull` if it is `full`, and the checkpoint outlasts later ones.
    SaveKept {
        /// What it is kept as.
        keep: Keep,
        /// Whether it is a full save.
        full: bool,
    },
    /// Names a checkpoint, which then stays. Answered by [`Reply::Saved`], once the store has the name.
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
    /// Lists a checkpoint's variables. Answered by [`Reply::Contents`].
    Contents(CheckpointAddress),
    /// Asks whether the workspace is a fork. Answered by [`Reply::Beginning`].
    Beginning,
    /// Says how the loop whose keys have this prefix stands. Answered by [`Reply::Done`].
    Loop(String, LoopState),
    /// Answered by [`Reply::Loops`], even if the session has a loss to hear of.
    Loops,
    /// Like `Pin`, but only for the shards that have these rows of these variables. A name that no variable has is left out.
    PinRows(Vec<(String, Range<usize>)>),
    /// Reads rows of a variable after the session's earlier steps, and pins nothing. Answered like `Read`, or by [`Reply::Done`] if
    /// the client must use a snapshot: because no variable has this name and layout, or a shard has gone on too far meanwhile.
    Peek(String, Layout, Rows),
    /// Says that the client has done with these parcels. Answered by [`Reply::Done`].
    Collected(Vec<ParcelId>),
    /// For the depot of an agent that the client cannot reach. Answered by [`Reply::Done`], and later by [`Reply::Forwarded`].
    Forward(DepotRequest),
}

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
            | Self::Losses
            | Self::Checkpoints
            | Self::Contents(_)
            | Self::Beginning
            | Self::Variables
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

/// Whose steps go first, where steps compete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    /// Gives way to both the others.
    Low,
    /// What a workspace has unless an operator says otherwise.
    #[default]
    Normal,
    /// Gives way to none.
    High,
}

impl Priority {
    /// Lowest first.
    pub const ALL: [Self; 3] = [Self::Low, Self::Normal, Self::High];
}

/// What an [`Allowance`] is for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// Each user, wherever their own allowance says nothing.
    EachUser,
    /// All the workspaces that a user owns.
    User(String),
    /// One workspace. Its priority overrides its owner's, and its quota is as well as its owner's.
    Workspace(String),
}

/// What an operator has granted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Allowance {
    /// The most that variables may take. Lowering it removes none, but no more can be made.
    pub memory_bytes: Option<u64>,
    /// The priority of steps.
    pub priority: Option<Priority>,
    /// For users: the limits that differ from the defaults.
    pub limits: BTreeMap<Limit, u64>,
    /// For a workspace: the only user who may make it, and the only one for whom the rest counts.
    pub owner: Option<String>,
    /// For a user: whether their access has ended. No later allowance clears it.
    pub is_revoked: bool,
}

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
}

impl WorkspaceIdentity {
    /// What a [`Loss`] of this workspace has as its folder. It outlasts the loss of the masters' log.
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
    /// Keys of the run that rule the step out. It is refused with [`Error::Invalid`] if one of them would come before it in the
    /// history, or a key that differs from one only by a higher number of as many digits.
    pub unless: Vec<String>,
}

/// The answer to a request that succeeded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// There is nothing more to say.
    Done,
    /// The session is open.
    Opened {
        /// What it has acknowledged.
        generation: Generation,
        /// The workspace that it is open on.
        identity: WorkspaceIdentity,
        /// Every master's address.
        masters: Vec<String>,
    },
    /// The step is planned and its variables exist.
    Compiled(Explanation),
    /// Where a step's variables and operations are.
    Placement(Placement),
    /// The step committed, with these fetches.
    Committed(StepNumber, Vec<Tensor>),
    /// The snapshot, and the variables in it.
    Pinned(SnapshotId, Vec<VariableInfo>),
    /// The rows asked for, in order.
    Rows(Tensor),
    /// The checkpoint is durable.
    Saved(Checkpoint),
    /// The parts that are damaged.
    Scrubbed(Vec<DamagedPart>),
    /// Committed steps and their keys, in order.
    History(Vec<(StepNumber, String)>),
    /// Losses, oldest first.
    Losses(Vec<Loss>),
    /// The checkpoints that are kept, oldest first.
    Checkpoints(Vec<Checkpoint>),
    /// The workspace's variables.
    Variables(Vec<VariableInfo>),
    /// The trace, with its machines' clocks not yet aligned.
    Traced(Box<stepwise_trace::Trace>),
    /// The cluster.
    Status(Status),
    /// What the session's calls are waiting for.
    Headway(crate::stalls::Headway),
    /// How the workspaces are doing.
    VitalsReport(VitalsReport),
    /// A workspace's installed plans.
    Plans(Vec<PlanView>),
    /// Where to send an upload's pieces.
    Upload(UploadTargets),
    /// The piece is durable.
    Part(crate::Part),
    /// A workspace's slowest steps, slowest first.
    SlowSteps(Vec<SlowStep>),
    /// Every master's address. The leader sends it unasked, as the answer to [`NEWS`], whenever that list changes.
    Masters(Vec<String>),
    /// The last loop that the run is known to have begun.
    LastLoop(Option<BegunLoop>),
    /// What a checkpoint holds.
    Contents(CheckpointContents),
    /// How the workspace began.
    Beginning(Beginning),
    /// How the keys of a workspace's loops begin.
    Loops {
        /// Those that are running, or may be resumed.
        unended: Vec<String>,
        /// For a loop whose prefix begins with one of these, [`Loss::hides_write`] may be false though a write was lost.
        forgotten: Vec<String>,
    },
    /// A parcel to fill or to collect for this call. It is [`NEWS`], and comes before the call's answer.
    Parcel(CallId, Parcel),
    /// What a depot has answered, or would have. It is [`NEWS`].
    Forwarded(DepotAnswer),
    /// The step committed, and its large fetches are in this parcel.
    CommittedWithParcel(StepNumber, Vec<Item>, ParcelId),
    /// The rows asked for have this layout, and are in these parcels. Each comes with the first row of its shard, in ascending order.
    RowParcels(Layout, Vec<(usize, ParcelId)>),
}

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

impl Error {
    /// What a session is told when it comes back to a workspace that has been dropped for good.
    pub fn workspace_is_gone(name: &str) -> Self {
        Self::Invalid(format!("the workspace '{name}' no longer exists"))
    }
}

/// What the planner made of a step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Explanation {
    /// Placement, transfers and cost, for people.
    pub text: String,
    /// Operations as placed, without transfers.
    pub operations: u64,
    /// The tasks that it uses.
    pub tasks: u32,
    /// The machines that it uses.
    pub machines: u32,
    /// The predicted time per step in the steady state: the model's, corrected by how far out it has been.
    pub predicted_seconds: f64,
    /// The same from the costs of the parts alone. No measured time of a whole step goes into it.
    pub modelled_seconds: f64,
    /// In the answer to a compile, the variables that exist and did not start as the step declares.
    pub unused_initializers: Vec<String>,
    /// In the answer to a compile, for each variable that starts from a checkpoint, the random initializer that the saved one began with.
    pub source_initializers: BTreeMap<String, Initializer>,
}

/// Where a step's variables and operations are. Processes are named as their tasks and machines are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Each variable's name, and the task of each of its shards.
    pub variables: Vec<(String, Vec<String>)>,
    /// The distinct sets of processes that operations run on.
    pub sites: Vec<Vec<String>>,
    /// For each operation as written: its name, the user's line, and its position in `sites`.
    pub operations: Vec<(String, String, usize)>,
}

/// A saved state of a workspace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// What tells it from the workspace's others, for good.
    pub id: String,
    /// The last step in it.
    pub step: StepNumber,
    /// The bytes written for it, not counting its parents'.
    pub bytes: u64,
    /// The names that it has, in order. It stays for as long as it has any.
    pub names: Vec<String>,
    /// Whether it is kept as the last of a recent training loop.
    pub ends_loop: bool,
}

/// A file that a kept checkpoint needs, and that is missing or is not what was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedPart {
    /// Its name in the store.
    pub path: String,
    /// The variable that it is of.
    pub variable: String,
    /// A range that covers its rows.
    pub rows: std::ops::Range<usize>,
    /// What is wrong with it.
    pub reason: String,
}

/// How far a save has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaveProgress {
    /// What is durable.
    pub written_bytes: u64,
    /// What is known to be left. Shards that have not begun may add to it.
    pub left_bytes: u64,
}

/// One rollback.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The name of the workspace that rolled back.
    pub workspace: String,
    /// Its [store and folder](WorkspaceIdentity::qualified_folder), which tell it from any other that has had that name.
    pub folder: String,
    /// The generation that it began.
    pub generation: Generation,
    /// The last step that stands.
    pub restored_step: StepNumber,
    /// The steps undone, with their keys, whichever runs they belong to.
    pub steps: Vec<(StepNumber, String)>,
    /// How many of those, from the first, a later restore has brought back, so that they stand at the time of the answer.
    pub brought_back: usize,
    /// Those of the keys that belong to the caller's run, and that no step holds at the time of the answer.
    pub keys_to_redo: Vec<String>,
    /// The leader sends this in place of `steps` and `keys_to_redo`, and the session [spells it out](crate::lost_steps::spell_out).
    pub packed: Vec<crate::lost_steps::LostStretch>,
    /// False if the masters' log was lost too, so that `steps` may lack some of those after `restored_step`.
    pub exact: bool,
    /// What happened.
    pub reason: String,
    /// The names whose drops it undid. Each is now that of the checkpoint's variable, or is free.
    pub undone_drops: Vec<String>,
    /// Whether it is not exact, and is known to have undone a write that was made beside a loop.
    pub hides_write: bool,
}

/// A variable in a workspace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VariableInfo {
    /// Its name.
    pub name: String,
    /// The type of its elements.
    pub dtype: stepwise_tensor::DType,
    /// Its whole shape.
    pub shape: Vec<usize>,
    /// How many shards a graph must declare it with. It has more if a hot one has been cut.
    pub shards: u32,
    /// Where each shard begins.
    pub first_rows: Vec<usize>,
    /// The name of the task that holds each shard.
    pub homes: Vec<String>,
    /// For each shard, the names of the tasks that have further copies.
    pub standbys: Vec<Vec<String>>,
    /// Where its first value came from.
    #[serde(default)]
    pub provenance: Provenance,
}

/// A cluster as its leader sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The leader's address.
    pub leader: String,
    /// Every master's address.
    pub masters: Vec<String>,
    /// What the leader has done in its term.
    pub load: LeaderLoad,
    /// Every machine that has joined.
    pub machines: Vec<MachineStatus>,
    /// The workspaces that the caller may open.
    pub workspaces: Vec<WorkspaceStatus>,
    /// The allowances that concern the caller.
    pub allowances: Vec<(Subject, Allowance)>,
}

/// A leader's work since it began to lead.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeaderLoad {
    /// Its term.
    pub term: crate::Term,
    /// How long it has led.
    pub seconds: f64,
    /// The processor time that its process has taken, planning and the log included.
    pub cpu_seconds: f64,
    /// The plans that it has installed.
    pub plans: u64,
}

/// One machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachineStatus {
    /// Its name.
    pub name: String,
    /// Where other agents reach it.
    pub address: String,
    /// The zone that its operator gave it, or nothing.
    #[serde(default)]
    pub zone: String,
    /// Whether its agent is answering.
    pub up: bool,
    /// Whether it is still held in reserve.
    pub spare: bool,
    /// Whether shards and work are being kept off it.
    pub draining: bool,
    /// Why plans are avoiding it, if they are.
    #[serde(default)]
    pub avoided: Option<String>,
    /// Whether it holds any shard or any part of a plan.
    pub in_use: bool,
    /// Its agent's process.
    pub pid: u32,
    /// Bytes written to other machines, as of its last heartbeat.
    pub sent_bytes: u64,
    /// Bytes read from them.
    pub received_bytes: u64,
    /// Its tasks.
    pub tasks: Vec<TaskStatus>,
}

/// One task.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TaskStatus {
    /// Its name.
    pub name: String,
    /// What it is for.
    pub kind: TaskKind,
    /// Its speed beside an ordinary task's 1.
    pub speed: f64,
    /// Whether it can take work.
    pub up: bool,
    /// Its process.
    pub pid: u32,
    /// The memory that its shards take.
    pub shard_bytes: u64,
    /// The time that it has spent running instructions.
    pub busy_seconds: f64,
}

/// One workspace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkspaceStatus {
    /// Its name.
    pub name: String,
    /// The user who made it.
    pub owner: String,
    /// Its last committed step.
    pub step: StepNumber,
    /// Its epoch, which grows with every failure.
    pub epoch: crate::Epoch,
    /// The priority of its steps.
    pub priority: Priority,
    /// Its plans that workers hold.
    pub plans: u32,
    /// Steps submitted and not yet answered.
    pub pending: u32,
    /// Its newest checkpoint.
    pub checkpoint: Option<Checkpoint>,
    /// Steps lost in all its rollbacks.
    pub lost_steps: u64,
    /// The size of its variables.
    pub bytes: u64,
    /// How much of that tasks are still loading, from a checkpoint or an initializer.
    pub loading_bytes: u64,
    /// Shards that have fewer copies than they should, until those are rebuilt.
    pub missing_copies: u32,
    /// How far its saves have come, while there are any.
    pub saving: Option<SaveProgress>,
    /// The damaged parts that its kept checkpoints need.
    pub damaged_parts: u32,
    /// Whether the checkpoint that a rollback would go back to needs one of them. The next save ends that.
    pub is_checkpoint_damaged: bool,
}
