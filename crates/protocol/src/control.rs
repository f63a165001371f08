//! What the leader and an agent say to each other.
//!
//! An agent keeps one connection, to the leader. Messages on it arrive in order, and the agent passes them to
//! each task in order. The exception is that others may overtake a message that has a lane, such as [`Command::lane`] gives it,
//! so that nobody waits behind another workspace's bulk data. When the connection breaks, anything may have been lost: the agent uninstalls its plans and drops its chores
//! and running steps, but never a shard, and the leader starts new epochs.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stepwise_graph::Initializer;
use stepwise_program::{MachineId, MachinePlan, Takeover, TaskId, TaskSpec};
use stepwise_tensor::{DType, Tensor};

use crate::client::{Priority, SaveProgress};
use crate::parcel::{DepotAnswer, DepotRequest, Fed, Item, Layout, ParcelId, Purpose};
use crate::step::{Failure, Launch, Watermark};
use crate::upload::{UploadGrant, UploadId};
use crate::{
    ChangeCount, ChoreId, ClusterId, Epoch, Incarnation, Part, PlanId, Rewrite, Rows, ShardId, StepKey,
    StoreId, StreamId, Term, TraceId, VariableId, Version, WorkspaceId,
};

/// From the leader to an agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Accepts a [`Report::Join`]. An agent hangs up on an older term of the cluster it knows, and restarts
    /// its tasks if the cluster is another.
    Welcome(Welcome),
    /// Answers a join at a master that does not lead, with the leader's address if it knows one.
    Redirect(Option<String>),
    /// Refuses a join for good, and says why.
    Refuse(String),
    /// Answers each heartbeat, so that an agent notices a silent leader and looks for another.
    Pong,
    /// Says through which agent to send heartbeats, or whose to send. It holds until the connection ends.
    Relay(RelayRole),
    /// Answers a [`Report::Relayed`]. The relay tells each of these members that the leader is there.
    PongMembers(Vec<MachineId>),
    /// Asks for a [`Report::Alive`] at once, however busy the agent is.
    Ping,
    /// Says how often to be heard from, and how long to wait. It follows a welcome, and the cluster's growth.
    Relax(crate::Slack),
    /// Drops a workspace's uncommitted work. Answered by [`Report::Entered`], and by a [`Report::Holding`]
    /// from each task that is named.
    Enter(NewEpoch),
    /// Hands over a plan. Answered by [`Report::Installed`].
    Install(Box<Install>),
    /// Forgets a plan that no step in flight uses.
    Uninstall(WorkspaceId, PlanId),
    /// Forgets a workspace's parts in [`Report::KeptPlans`].
    ForgetKeptPlans(WorkspaceId),
    /// Starts a step at its plan's root, once all the plan's machines have it and have entered the epoch.
    Launch(Launch, Fed),
    /// Moves the watermark of the given epoch when no launch is there to carry it.
    Advance(WorkspaceId, Epoch, Watermark),
    /// Has the agent remember a durable change count for as long as it lives. Answered by [`Report::Witnessed`].
    Witness(WorkspaceId, ChangeCount),
    /// Lets it forget a dropped workspace's change count, since a tombstone now shows up any disk that has the workspace.
    ForgetWorkspace(WorkspaceId),
    /// Has the agent keep this in the place of any earlier one, and bring it to each leader that it joins.
    Remember(Box<Memo>),
    /// Gives a chore to a task. Answered by [`Report::Chore`], unless the task dies first.
    Chore(ChoreOrder),
    /// Take a client's pieces for this upload, and put them in the store.
    GrantUpload(UploadGrant),
    /// Take no more.
    RevokeUpload(UploadId),
    /// Put a workspace's uploads in the store no faster than this.
    ShareStore(StoreShare),
    /// Kills this life of a task, which the leader has given up on, and starts another.
    Restart(u16, Incarnation),
    /// Asks for a [`Report::Timeline`] from the agent and from each of its tasks.
    SendTrace(WorkspaceId, TraceId),
    /// Answers a [`Report::AwaitsReadiness`], once the machine has all its copies and no shard lacks one.
    Ready,
    /// Stops the agent and its tasks. It answers a [`Report::Leaving`], once the machine is of no more use.
    Shutdown,
    /// Gives every master's address, whenever that list has changed since the welcome.
    Masters(Vec<String>),
    /// Makes an empty parcel for a step's feeds. Answered by a [`Report::Parcel`] with this number.
    Expect(WorkspaceId, u64, Vec<Layout>),
    /// Forgets a parcel, after the workspace's earlier launches.
    Discard(Option<WorkspaceId>, ParcelId),
    /// From a client that cannot reach the depot. Answered by [`Report::Forwarded`].
    Forward(WorkspaceId, DepotRequest),
}

impl Command {
    /// The addresses that it gives, if it changes which peers the agent needs links to.
    pub fn peer_addresses(&self) -> Option<&[(MachineId, String)]> {
        match self {
            Self::Install(install) => Some(&install.addresses),
            Self::Uninstall(..) => Some(&[]),
            Self::Relay(role) => Some(role.addresses()),
            _ => None,
        }
    }

    /// The commands about one workspace stay in order. Those about the machine may overtake them.
    pub fn lane(&self) -> Option<u64> {
        let workspace = match self {
            Self::Install(install) => &install.workspace,
            Self::Enter(NewEpoch { workspace, .. })
            | Self::Uninstall(workspace, _)
            | Self::Launch(Launch { key: StepKey { workspace, .. }, .. }, _)
            | Self::Advance(workspace, ..)
            | Self::Expect(workspace, ..)
            | Self::Discard(Some(workspace), _)
            | Self::Forward(workspace, _)
            | Self::Witness(workspace, _)
            | Self::ForgetWorkspace(workspace)
            | Self::ForgetKeptPlans(workspace)
            | Self::Chore(ChoreOrder { workspace, .. })
            | Self::SendTrace(workspace, _) => workspace,
            _ => return None,
        };
        Some(workspace.index() as u64)
    }

    /// Whether it makes an earlier command of its lane pointless. A cancel must not wait for the feeds of the steps that it stops.
    pub fn supersedes(&self, earlier: &Self) -> bool {
        matches!((self, earlier), (Self::Enter(new), Self::Launch(launch, _)) if launch.key.epoch < new.epoch)
    }
}

impl Report {
    /// As [`Command::lane`]. These reports are as true late as early, so any other may overtake them.
    pub fn lane(&self) -> Option<u64> {
        const READS_LANE: u64 = u64::MAX;
        match self {
            Self::Staged(StepKey { workspace, .. }, _) | Self::Timeline(workspace, ..) => {
                Some(workspace.index() as u64)
            }
            Self::Chore(_, Ok(ChoreOutput::Rows(_))) | Self::Forwarded(_) => Some(READS_LANE),
            _ => None,
        }
    }
}

/// An agent's part in gathering heartbeats. Each peer comes with its address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayRole {
    /// It sends its own heartbeats to the leader, and those of these members.
    Relay(Vec<(MachineId, String)>),
    /// It sends its heartbeats to this relay.
    Member((MachineId, String)),
}

impl RelayRole {
    /// Its relay, if it is a member.
    pub fn relay(&self) -> Option<MachineId> {
        if let Self::Member((relay, _)) = self { Some(*relay) } else { None }
    }

    /// Those of its relay or its members.
    pub fn addresses(&self) -> &[(MachineId, String)] {
        match self {
            Self::Relay(members) => members,
            Self::Member(relay) => std::slice::from_ref(relay),
        }
    }
}

impl Default for RelayRole {
    fn default() -> Self {
        Self::Relay(Vec::new())
    }
}

/// A member's heartbeat, on its way from its relay to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayedHeartbeat {
    /// The member.
    pub machine: MachineId,
    /// How it was.
    pub health: Health,
    /// How long the relay has held it.
    pub age: Duration,
}

/// From an agent to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    /// The first message on a connection.
    Join(Box<Join>),
    /// Answers a [`Command::Welcome`] to a cluster that the agent already knew: its epoch in each workspace with
    /// the last ticket that it has heard to be committed, and the change counts that it has witnessed. A log that has
    /// less has been rewound.
    Progress(Vec<StepKey>, Vec<(WorkspaceId, ChangeCount)>),
    /// Follows [`Report::Progress`], if the machine has kept parts of large plans from earlier connections.
    KeptPlans(Vec<KeptPlan>),
    /// The agent will remember this change count.
    Witnessed(WorkspaceId, ChangeCount),
    /// Answers a [`Command::Welcome`] whose term is older than one that the agent has seen, and then it hangs
    /// up. A leader that can still commit after hearing this has had its log rewound.
    Superseded,
    /// The machine has been given notice, and is to be drained. It says so again to each leader.
    Leaving,
    /// Asks for a [`Command::Ready`].
    AwaitsReadiness,
    /// Twice a second, and at once when a task dies or a peer's reachability changes.
    Heartbeat(Health),
    /// Follows each of a relay's regular heartbeats, with those that its members have sent it since the last.
    Relayed(Vec<RelayedHeartbeat>),
    /// When the report before it was sent, by the agent's clock. It follows each [`Report::Staged`] and each heartbeat.
    SentAt(stepwise_trace::lateness::Stamp),
    /// Answers a [`Command::Ping`].
    Alive,
    /// Stands in for a heartbeat that is late because the agent's loop is busy. It is answered like one.
    Busy,
    /// Not a byte had come from the leader for this long. It precedes the answer to whatever has come now.
    HeardNothing(Duration),
    /// A connection to this peer broke, so transfers in either direction may have been lost.
    LinkBroke(MachineId),
    /// The agent has entered the epoch, and each task will before it sees any later message.
    Entered(WorkspaceId, Epoch),
    /// A task has entered an epoch, and holds each of its shards at the version named, except these.
    Holding {
        /// The task.
        task: u16,
        /// Which life of it.
        incarnation: Incarnation,
        /// The workspace.
        workspace: WorkspaceId,
        /// The epoch.
        epoch: Epoch,
        /// What it lacks.
        missing: Vec<ShardId>,
    },
    /// The machine has the plan.
    Installed(PlanId),
    /// From the root: every instruction on every machine has succeeded, and these are the fetches.
    Staged(StepKey, Vec<Tensor>),
    /// From any machine: an operation failed. The step will never be staged.
    Failed(StepKey, Failure),
    /// What one process did in a trace's steps.
    Timeline(WorkspaceId, TraceId, stepwise_trace::Timeline),
    /// A long [`Chore::Load`] has come this many thousandths of the way. An import says only that it has got further.
    Loading(ChoreId, u16),
    /// A [`Chore::Save`] has come this far.
    Saving(ChoreId, SaveProgress),
    /// A chore's outcome.
    Chore(ChoreId, Result<ChoreOutput, ChoreError>),
    /// The depot has a new parcel, for the absent ones among these. It stands in for a `Staged`, or for a chore's outcome.
    Parcel(Purpose, ParcelId, Vec<Item>),
    /// A client has filled this parcel.
    Filled(ParcelId),
    /// Answers a [`Command::Forward`].
    Forwarded(DepotAnswer),
}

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
    /// The leader's own address among the masters'.
    pub leader: String,
    /// Every master's address, since they can be replaced.
    pub masters: Vec<String>,
}

/// How a machine is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    /// Each task, by index.
    pub tasks: Vec<TaskHealth>,
    /// Peers in its plans that it has not heard from for some seconds.
    pub unreachable: Vec<MachineId>,
    /// Peers that were silent for most of a second or more, and have been heard again since the last heartbeat.
    pub stalled: Vec<MachineId>,
    /// Peers whose links have just brought nothing for so long, though something had been sent.
    pub silences: Vec<(MachineId, Duration)>,
    /// Whether the agent has lately been halted for most of the time, though it was not waiting for a core.
    pub is_halting: bool,
    /// Bytes written to other agents' sockets in this life.
    pub sent_bytes: u64,
    /// Bytes read from them.
    pub received_bytes: u64,
    /// The agent's process.
    pub pid: u32,
    /// The processor time that the agent's loop has had.
    pub agent_nanos: u64,
    /// The same for all its living tasks.
    pub task_nanos: u64,
    /// How late the worst of them has mostly been in waking from a sleep, lately.
    pub task_lag: Duration,
    /// The echoes that have come back since the last heartbeat.
    pub round_trips: Vec<RoundTrip>,
    /// The link whose echoes take far longer than those of its others, if one does.
    pub slow_link: Option<SlowLink>,
    /// The longest delays that the agent has seen since then.
    pub delays: Vec<Delay>,
}

/// A time for which something kept an agent waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    /// What it was.
    pub source: DelaySource,
    /// How long it lasted.
    pub length: Duration,
    /// The time from its end to the heartbeat.
    pub ended_ago: Duration,
}

impl Delay {
    /// Shorter delays are not reported.
    pub const SHORTEST: Duration = Duration::from_millis(10);
}

/// What kept an agent waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DelaySource {
    /// The agent was due to run, and did not: its process or its machine was paused, or it had no core.
    NotRunning,
    /// One turn of the agent's loop was all work.
    AgentBusy,
    /// This task had its inputs, and had not answered.
    Task(u16),
    /// A frame from this peer was later than the link's best.
    LinkFrom(MachineId),
    /// Frames for this peer waited for a connection, or for room in its socket.
    SendQueueTo(MachineId),
}

/// A request for an echo, to another agent, and its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundTrip {
    /// The other agent.
    pub peer: MachineId,
    /// The padding that it carried on the way out.
    pub bytes: u32,
    /// How long it took.
    pub nanos: u64,
}

/// A link that one of its ends finds slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowLink {
    /// The other end.
    pub peer: MachineId,
    /// How much longer most of its recent echoes have taken than those of the other links.
    pub lag: Duration,
    /// Whether even the quickest of them was late. A queue is empty now and then, and a slow path never is quick.
    pub is_never_prompt: bool,
}

/// How a task is. One that dies is restarted at once, empty and with no plans, under a new incarnation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TaskHealth {
    /// This life of it.
    pub incarnation: Incarnation,
    /// Its process.
    pub pid: u32,
    /// Whether it shows signs of life. A long computation does show them.
    pub liveness: Liveness,
    /// Whether it has missed a beat just now, or has lately been halted for most of the time, though it was not waiting for a core.
    pub is_overdue: bool,
    /// The time that it has spent running instructions in this life.
    pub busy_seconds: f64,
}

/// Whether a task shows signs of life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Liveness {
    /// It does, or is only waiting for a core.
    #[default]
    Alive,
    /// Its process has been halted for half a second or more, or is very slow to start, so the leader may suspect it.
    Silent,
    /// It has shown none for some seconds, so the leader gives it up.
    Frozen,
}

/// The start of an epoch, as one machine needs to know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewEpoch {
    /// The workspace.
    pub workspace: WorkspaceId,
    /// The epoch. An older one than the machine is in is ignored. The same one aborts nothing, and only
    /// asks again what is held.
    pub epoch: Epoch,
    /// Every shard of the workspace that has a copy on this machine, with its task. Later versions are undone.
    /// Rows that are not listed, or that lack their version, are thrown away.
    pub shards: Vec<(u16, ShardAssignment)>,
}

/// A shard that a task should hold. If it holds the same rows divided in another way, it divides them again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardAssignment {
    /// The shard.
    pub shard: ShardId,
    /// Its rows.
    pub rows: Range<usize>,
    /// Its last committed version, or for a lagging copy the last that it had.
    pub version: Version,
    /// An older version with the same value, after a rollback. A shard that can go back to it need not be loaded.
    pub restored_from: Option<Version>,
    /// The version that is being saved. What an earlier leader had begun of any other save is dropped.
    pub saving: Option<Version>,
    /// Whether the shard has gone on without this copy. The task sets it aside, where no step or chore can use it, until it
    /// becomes live again or a stream starts from it.
    pub is_lagging: bool,
}

/// A machine's part of a plan, and what its references mean.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Install {
    /// The workspace that it is for.
    pub workspace: WorkspaceId,
    /// The plan's id.
    pub id: PlanId,
    /// The id of each of the step's variables.
    pub variables: Vec<VariableId>,
    /// The programs.
    pub plan: InstalledPart,
    /// The address of each of the plan's peers.
    pub addresses: Vec<(MachineId, String)>,
    /// Only a part with a stamp can be patched, and it is kept when the connection ends.
    pub stamp: Option<PlanStamp>,
}

/// Names one installation of a large plan, to the leaders that come after its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PlanStamp {
    /// A hash of the step, and of where its variables' shards and standbys are.
    pub inputs: u128,
    /// Different for every installation, in any term.
    pub installation: u64,
    /// How many machines have a part.
    pub machines: u32,
    /// Operations as placed.
    pub operations: u64,
    /// How many of its steps there is memory for.
    pub most_in_flight: u32,
}

/// A machine's part of a plan that is no longer installed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptPlan {
    /// The workspace that it was for.
    pub workspace: WorkspaceId,
    /// The installation.
    pub stamp: PlanStamp,
    /// The id that the machine had then.
    pub machine: MachineId,
    /// See [`MachinePlan::outline`].
    pub outline: MachinePlan,
}

/// Where a machine gets its part of a plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum InstalledPart {
    /// This is it.
    Whole(Arc<MachinePlan>),
    /// It is the machine's part of a plan that is still installed, readdressed for each of these takeovers in turn.
    Patched(PlanId, Vec<Takeover>),
    /// It is one of the machine's [`Report::KeptPlans`].
    Kept(PlanStamp),
}

/// A chore, and the shard that it concerns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChoreOrder {
    /// Its id.
    pub id: ChoreId,
    /// The task.
    pub task: u16,
    /// The workspace.
    pub workspace: WorkspaceId,
    /// The workspace's owner, as in a step's launch. Owners take turns, and are charged for their chores' memory.
    pub tenant: u32,
    /// The workspace's priority.
    pub priority: Priority,
    /// The shard.
    pub shard: ShardId,
    /// The version to make, or the committed and pinned version to read.
    pub version: Version,
    /// The identity that the checkpoint store must show, once the leader knows it.
    pub store: Option<crate::StoreIdentity>,
    /// What to do.
    pub chore: Chore,
}

/// Work on one shard outside any step. It goes on across epochs while the version stands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Chore {
    /// Makes the shard, unless the task already holds this version or a later one.
    Load(Recipe),
    /// Makes the shard, and sets it aside. Its version is of the present epoch. If the next epoch that the task
    /// enters names that version, it replaces any shard with the same id. Otherwise it is thrown away.
    LoadSuccessor(Recipe),
    /// Writes the shard to the store.
    Save(SaveOrder),
    /// Drops what is left of the workspace's save, whichever shard the order names. It is not answered.
    CancelSave,
    /// Copies rows of a new variable's first value into the store. The order names no real shard.
    Import(Box<ImportOrder>),
    /// Drops the imports that write under this folder. It is not answered.
    CancelImport(String),
    /// Reads a part back from the store. The task need not hold the shard.
    Verify(Part),
    /// Reads some of the shard's rows. A scalar comes back with shape `[1]`.
    Read(Rows),
    /// Fetches from another task the rows that it has not sent yet, or has changed since it did.
    Copy(Pass),
    /// Forgets a stream, at either end. It is not answered.
    CloseStream(StreamId),
    /// Slows the workspace's transfers to and from the store, those under way too. It is not answered.
    ShareStore(StoreShare),
    /// Like `Read`, but the rows stay in the agent's depot.
    Deposit(Rows),
}

/// How much of the store one task or agent may use for a workspace, while other users want it too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreShare {
    /// The workspace's folder in the store.
    pub folder: String,
    /// How many parts may be on their way at once. Below one, the task rests between parts, so that this is the average.
    pub parts: f32,
}

impl StoreShare {
    /// A task forgets a workspace's share of the store after this long, unless the leader has repeated it.
    pub const LEASE: Duration = Duration::from_secs(1);
}

/// How to make a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    /// The variable's type.
    pub dtype: DType,
    /// The variable's whole shape.
    pub shape: Vec<usize>,
    /// The shard's rows.
    pub rows: Range<usize>,
    /// Where the variable's first value comes from.
    pub source: Source,
    /// The ranges of rows that start from the first value, in ascending order. `saved` holds every other row.
    pub implicit: Vec<Range<usize>>,
    /// The parts of a checkpoint, each laid over the first value and over those before it.
    pub saved: Vec<Part>,
}

/// What a shard is to write for a checkpoint.
///
/// A task that is given the same `folder` and version again goes on from where it was, or gives the same answer again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SaveOrder {
    /// Where the save's parts go, with a `/` at the end.
    pub folder: String,
    /// The start of each part's name in that folder. No other order has it.
    pub prefix: String,
    /// The version in the parent checkpoint. Every row that has changed since then is written.
    pub since: Version,
    /// Ranges that must be rewritten.
    pub required: Vec<Rewrite>,
    /// The rest of the shard's rows, in the order in which compaction should rewrite them.
    pub oldest_first: Vec<Rewrite>,
    /// When to compact.
    pub compaction: Compaction,
    /// The version under the parent's newest small layers, or `since` if it has none. A later save may ask for all changes after it.
    pub anchor: Version,
    /// Whether this one does, so that its layer can take the place of those. A shard that does not know them goes by `since`.
    pub merges: bool,
    /// The shard's share of all that its machine holds of the variables being saved, and so of the machine's budget for saves.
    pub share_of_machine: f32,
    /// Compaction rewrites at least this much, so that a small shard is not spread over many tiny parts.
    pub least_compaction_bytes: u64,
}

/// When a save rewrites some of a shard's rows that have not changed, so that older parts can go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Compaction {
    /// Not this time, since too little of the variable is changing.
    Deferred,
    /// If any row of the shard has changed.
    #[default]
    IfChanged,
    /// Even if none has.
    Always,
}

/// One sweep over a shard, toward a new copy of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pass {
    /// The same for every pass toward one copy.
    pub stream: StreamId,
    /// The task that holds the shard.
    pub from: TaskId,
    /// The variable's type.
    pub dtype: DType,
    /// The shard's own shape.
    pub shape: Vec<usize>,
    /// The id of its first row.
    pub first_row: usize,
    /// Whether the copy is to become a shard now. The pass then fails unless it ends at the chore's version.
    pub is_last: bool,
}

/// Where a variable's first value comes from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    /// Gives the rows that no part holds.
    pub init: Initializer,
    /// They are laid over that.
    pub parts: Vec<Part>,
}

/// Some rows of a new variable's first value, which a task is to copy into parts.
///
/// A task that is given the same order again, after the store has failed it, goes on from where it was.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ImportOrder {
    /// The start of each part's name. No other order has it.
    pub prefix: String,
    /// The variable's type.
    pub dtype: DType,
    /// The variable's whole shape.
    pub shape: Vec<usize>,
    /// The rows. Those beyond the source's last are left out.
    pub rows: Range<usize>,
    /// The source's row that the first of them comes from.
    pub first_source_row: usize,
    /// Where the elements of each row go.
    pub fit: stepwise_graph::Fit,
    /// Whether a file may lack the tensor.
    pub is_optional: bool,
    /// Gives the elements that the source lacks. A row that is just as this gives it need not be written.
    pub init: Initializer,
    /// The source.
    pub from: ImportFrom,
}

/// What an [`ImportOrder`] reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ImportFrom {
    /// As many rows of a saved variable.
    Checkpoint(Recipe),
    /// A tensor in a safetensors file.
    File {
        /// An absolute path, or an `s3://` URL.
        path: String,
        /// The tensor's name in the file.
        tensor: String,
    },
}

/// What a chore gave.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChoreOutput {
    /// The shard is in place.
    Loaded,
    /// The pass is over.
    Copied,
    /// The parts are durable.
    Saved {
        /// The parts.
        parts: Vec<Part>,
        /// The ranges for which they hold everything that is needed.
        rewritten: Vec<Rewrite>,
        /// The parts hold every row that has changed since this version.
        since: Version,
    },
    /// An import's parts are durable.
    Imported {
        /// In ascending order.
        parts: Vec<Part>,
        /// If it read a file, this differs once the file has been written or replaced.
        stamp: Option<u64>,
    },
    /// The part is what was written.
    Verified,
    /// The rows.
    Rows(Tensor),
    /// The rows are in this parcel.
    Parcel(ParcelId),
}

/// Why a chore failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ChoreError {
    /// The task does not hold that version.
    #[error("the shard is no longer held at that version")]
    Gone,
    /// An earlier try at a save has used up that version.
    #[error("the shard has let go of rows that it had saved already")]
    Spent,
    /// The store failed, and might work later.
    #[error("the checkpoint store failed: {0}")]
    Store(String),
    /// A part is missing or is not what was written. The text names it.
    #[error("{0}")]
    Damaged(String),
    /// The chore cannot be done, such as for want of memory.
    #[error("{0}")]
    Invalid(String),
    /// Too many reads are waiting on the task, so this one must be given again later. For an import, those are reads of its user's
    /// other files, and they are getting on.
    #[error("too many reads are waiting")]
    Crowded,
}
