//! What workers say among themselves.

use serde::{Deserialize, Serialize};
use stepwise_fabric::Payload;
use stepwise_program::{Departure, EdgeId, Place, Program, Seat, TaskId};
use stepwise_protocol::client::SaveProgress;
use stepwise_protocol::control::{Abort, ChoreError, ChoreOrder, ChoreOutput, Health, ShardAssignment};
use stepwise_protocol::step::{Failure, Launch, Transfer, Watermark};
use stepwise_protocol::{
    ChoreId, Epoch, PlanId, ShardId, StepKey, StoreIdentity, StreamId, TraceId, VariableId, Version,
    WorkspaceId,
};
use stepwise_tensor::{DType, Tensor};
use stepwise_trace::Timeline;

stepwise_tensor::id! {
    /// A position among a plan's [backups](stepwise_program::Repeats::backups).
    BackupId(u32)
}

/// From an agent to one of its tasks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToTask {
    /// Where checkpoints go.
    Store(String, Option<StoreIdentity>),
    /// The leader is gone: drop plans, steps and chores, but no shard, nor what has been loaded, saved or copied of one.
    /// Answered by [`FromTask::Reset`].
    Reset,
    /// An epoch starts, and these are the task's shards in it, each at its last committed version.
    Enter(WorkspaceId, Epoch, Vec<ShardAssignment>),
    /// Stop some attempts, and undo their writes.
    Abort(Box<Abort>),
    /// The task's program of a plan, and the ids of the plan's variables.
    Install(PlanId, Program, Vec<VariableId>),
    /// The task's program of one of the plan's guests.
    InstallGuest(PlanId, Seat, Program),
    /// Forget a plan.
    Uninstall(PlanId),
    /// Start a step.
    Launch(Launch),
    /// Start a guest's part of a step. The launch may be an old one.
    LaunchGuest(Seat, Launch),
    /// Steps have committed.
    Advance(WorkspaceId, Epoch, Watermark),
    /// Tensors for a step.
    Transfer(Transfer),
    /// Answered by [`FromTask::Timeline`]. The task is told its own place, which it has no other use for.
    SendTrace(WorkspaceId, TraceId, Place),
    /// Work on a shard.
    Chore(Box<ChoreOrder>),
    /// From the task at the other end of a stream.
    Stream(TaskId, StreamMessage),
    /// The machine will stop after this long.
    Notice(std::time::Duration),
}

impl ToTask {
    /// The workspace with whose epochs it must stay in order, if any.
    pub(crate) fn workspace(&self) -> Option<WorkspaceId> {
        match self {
            Self::Enter(workspace, ..) | Self::Advance(workspace, ..) | Self::SendTrace(workspace, ..) => {
                Some(*workspace)
            }
            Self::Launch(Launch { key, .. })
            | Self::LaunchGuest(_, Launch { key, .. })
            | Self::Transfer(Transfer { key, .. }) => Some(key.workspace),
            Self::Abort(abort) => Some(abort.last.workspace),
            Self::Chore(order) => Some(order.workspace),
            Self::Stream(_, StreamMessage::Ask { shard: (workspace, _), .. }) => Some(*workspace),
            _ => None,
        }
    }
}

/// From a task to its agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromTask {
    /// All that follows is meant for the next leader.
    Reset,
    /// The task has entered the epoch, and lacks these of its shards.
    Holding(WorkspaceId, Epoch, Vec<ShardId>),
    /// Tensors for a step.
    Transfer(Transfer),
    /// The task has run its whole part of a step.
    Staged(StepKey),
    /// An operation failed.
    Failed(StepKey, Failure),
    /// The task has run a guest's part of a step, or has failed in it.
    GuestEnded(StepKey, Seat, Option<Failure>),
    /// What the task did in a trace's steps.
    Timeline(WorkspaceId, TraceId, Timeline),
    /// A long load has come this many thousandths of the way.
    Loading(ChoreId, u16),
    /// A save has come this far.
    Saving(ChoreId, SaveProgress),
    /// A chore's outcome.
    Chore(ChoreId, Result<ChoreOutput, ChoreError>),
    /// The one tensor that answers a read. It is lent, so the task knows when its agent has sent it on.
    Rows(ChoreId, Vec<Tensor>),
    /// For the task at the other end of a stream.
    Stream(TaskId, StreamMessage),
    /// What its streams have yet to send, after a [`ToTask::Notice`].
    Backlog(stepwise_protocol::control::Backlog),
    /// What some of its sparse shards now store, in bytes.
    Occupancy(WorkspaceId, Vec<(ShardId, u64)>),
    /// What it was sending under the last leader. It answers a [`ToTask::Store`].
    UnfinishedCopies(Vec<stepwise_protocol::control::UnfinishedCopy>),
}

/// From one agent to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Down the plan's tree: start a step.
    Launch(Box<Launch>),
    /// Tensors for a step.
    Transfer(Transfer),
    /// The next elements of a transfer that is too large to go at once, as a vector for each tensor that they are of.
    Fragment(Box<FragmentHead>, Vec<Tensor>),
    /// Up the tree: the sender and all below it have run their parts.
    Staged(StepKey),
    /// Asks for an echo at once. The tensors are only padding.
    EchoRequest(Stamp, Vec<Tensor>),
    /// Answers that request, from the host with this id.
    Echo(Stamp, u64),
    /// From a member to its relay.
    Heartbeat(Box<Health>),
    /// From a relay to a member: the leader has just answered.
    Pong,
    /// From one of the sender's tasks to one of the receiver's, by their indices.
    Stream((u16, u16), StreamMessage),
    /// The sender also takes the pieces of streams at this address.
    SideLinkTo(String),
    /// A backup runs these steps. A receiver says so to its host, and the host to all that send to its guest.
    Awake(BackupId, Vec<StepKey>),
    /// The sender has a large transfer ready. Only a plan with [departures](stepwise_program::Departure) has it say so.
    Offer(Offer),
    /// The transfer that was offered for this step and receive may come.
    Grant(StepKey, EdgeId),
}

/// A transfer that its sender has ready.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    /// The transfer's step.
    pub key: StepKey,
    /// The matching receive.
    pub edge: EdgeId,
    /// The size of its tensors.
    pub bytes: usize,
    /// When it is due, and whether it waits for a grant.
    pub departure: Departure,
    /// The longer its sender works on a step, the higher this is.
    pub effort: u8,
}

pub(crate) fn bytes_of(tensors: &[Tensor]) -> usize {
    tensors.iter().map(|tensor| tensor.bytes().len()).sum()
}

/// Says which transfer a [`PeerMessage::Fragment`] is of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FragmentHead {
    /// The transfer's step.
    pub key: StepKey,
    /// The matching receive.
    pub edge: EdgeId,
    /// How many of the transfer's bytes have gone before.
    pub start: usize,
    /// In the first fragment, the type and shape of each of the transfer's tensors.
    pub types: Vec<(DType, Vec<usize>)>,
    /// If any of its vectors may be packed, the bytes that each stands for.
    #[serde(default)]
    pub unpacked: Vec<usize>,
}

impl FragmentHead {
    /// How many of the transfer's bytes the fragment with these vectors has.
    pub(crate) fn bytes(&self, slices: &[Tensor]) -> usize {
        if self.unpacked.is_empty() { bytes_of(slices) } else { self.unpacked.iter().sum() }
    }
}

/// Between a task that holds a shard and one that is making a copy of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StreamMessage {
    /// Asks for more of the unsent rows.
    Ask {
        /// The stream.
        stream: StreamId,
        /// The shard.
        shard: (WorkspaceId, ShardId),
        /// Whether it begins a pass. If not, it says that one more piece has arrived.
        begins_pass: bool,
        /// Whether this is the stream's first message.
        opens: bool,
        /// The committed version that the receiver had before the stream, if it had any. For a sparse shard, the version that the
        /// last pass brought, which `dd8ab6c7` neither keeps nor names.
        base: Option<Version>,
        /// The interrupted streams that the receiver goes on from, and how many pieces of each had come without a gap, over all its passes.
        /// There are several if the later ones brought nothing, since the sender may never have heard of those.
        #[serde(default)]
        resumes: Vec<(StreamId, usize)>,
        /// As in the leader's order for the pass.
        #[serde(default)]
        is_urgent: bool,
    },
    /// The parts of a [`stepwise_shard::RowBatch`].
    Piece {
        /// The stream.
        stream: StreamId,
        /// The rows' positions and their values, and then the shard's marks if the piece is `exact`.
        tensors: Vec<Tensor>,
        /// How many of the pass's pieces come before it.
        number: usize,
        /// Whether it is the pass's last.
        ends_pass: bool,
        /// The version that the receiver now has, if it has one, and the one that the marks go back to.
        exact: Option<(Version, Version)>,
        /// Whether the sender's machine has been given notice.
        #[serde(default)]
        is_rescue: bool,
    },
    /// The task no longer has the shard, or the stream.
    Refusal(StreamId),
}

macro_rules! carry_transfers {
    ($($message:ty $(| $other:ident)*),*) => {$(
        impl Payload for $message {
            fn tensors(&mut self) -> Option<&mut Vec<Tensor>> {
                match self {
                    Self::Transfer(Transfer { tensors, .. })
                    | Self::Stream(_, StreamMessage::Piece { tensors, .. }) => Some(tensors),
                    $(Self::$other(_, tensors) => Some(tensors),)*
                    _ => None,
                }
            }
        }
    )*};
}
carry_transfers!(ToTask, FromTask | Rows, PeerMessage | EchoRequest | Fragment);

/// Says when a request for an echo left, by its sender's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub(crate) sent: i64,
    pub(crate) bytes: u32,
}
