//! The decisions that go in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stepwise_graph::{Cuts, GraphError};
use stepwise_program::{Homes, MachineId, Precedent, TaskId};
use stepwise_protocol::client::{Allowance, BegunLoop, CallId, LoopState, SessionId, StepKind, Subject};
use stepwise_protocol::keeps::Fork;
use stepwise_protocol::upload::UploadId;
use stepwise_protocol::{
    ChangeCount, ClusterId, Generation, ShardId, StepNumber, StoreId, Ticket, VariableId, Version,
    WorkspaceId,
};
use stepwise_tensor::Tensor;

use super::agents::Agents;
use super::catalog::{Declaration, Division, SavedState};
use super::fragments::Fragment;
use super::history::Request;
use super::keeps::KeepEdit;
use super::lineage::Lineage;
use super::lives::LifeEdit;
use super::loops::LoopEdit;
use super::machines::{MachineEntry, Presence};
use super::manifest::{Archive, Serial, Token};
use super::metadata::Metadata;
use super::packed::Packed;
use super::saving::{Place, SavingEdit};
use super::shard_versions::ShardSubset;
use super::uploads::Upload;
use super::witnesses::{Activity, Witness};

/// One decision about the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Starts from nothing, under an identity that fences the workers of any earlier cluster.
    Found(ClusterId),
    /// The checkpoint store has this identity.
    Store(StoreId),
    /// Something has happened to the store's life.
    Life(LifeEdit),
    /// Says whether the ledger can be trusted. If not, the next coordinator founds a new cluster.
    Recovered(bool),
    /// A new leader starts a new epoch in every workspace.
    Term,
    /// The masters have started again from disks that may be old, which puts every workspace in doubt.
    Resumed {
        /// Tells this start of the masters from every other.
        bootstrap: u64,
    },
    /// A leader commits this before it claims the token, which shows that it has not been deposed.
    Claiming(Token),
    /// The store has given a later token to another cluster.
    FencedOut,
    /// That token came with a backup, which another has replaced. Since version 12.
    Unfenced,
    /// The store is of another lineage, so what the log knew of its serial numbers no longer holds.
    Diverged,
    /// The leader holds the last token of this lineage, and the store has no manifest that the ledger lacks.
    Fenced(Lineage),
    /// Takes the next serial number, for something that belongs to no workspace in the ledger.
    Serial,
    /// A machine has joined for the first time, and takes the next machine id.
    AddMachine(MachineEntry),
    /// A machine that has joined before has come or gone.
    Machine {
        /// Which machine it is.
        id: MachineId,
        /// Whether it is now a spare.
        spare: bool,
        /// Whether a new leader should now expect it.
        presence: Presence,
    },
    /// Another life of a machine's agent has taken its name, or has been kept out.
    Agents(MachineId, Agents),
    /// An operator has begun to drain a machine, or has called that off.
    Drain(MachineId, bool),
    /// A machine has joined again with another label.
    Zone(MachineId, String),
    /// Replaces the list of the shards' holders that are out of reach.
    Absences(BTreeMap<TaskId, Duration>),
    /// Takes some off it.
    Returned(BTreeSet<TaskId>),
    /// The store has a workspace with this stem, whose history is about to be read from its start.
    Recovering(String),
    /// Some of the history of the workspace with this stem.
    Incoming(String, Arc<Packed>),
    /// Some variables and checkpoints for the next workspace to be added.
    IncomingFragments(Arc<[Fragment]>),
    /// A workspace is created or recovered. It takes the next id, its history, and whatever fragments are incoming.
    AddWorkspace(Box<Metadata>),
    /// The workspace with this stem cannot be recovered.
    Damaged {
        /// The part of its folder's name that comes from its own.
        stem: String,
        /// What to tell an operator who opens it.
        reason: String,
        /// What any user may be told.
        #[serde(default)]
        public_reason: Option<String>,
    },
    /// The store has this stem's saved files in this folder, and no manifest of them. With none, that is over.
    Orphaned(String, Option<String>),
    /// A workspace is gone from the ledger, and its files are to be deleted.
    DropWorkspace(WorkspaceId),
    /// A copy has taken a workspace's place in the store. The next term begins without it, and deletes nothing. From version 12.
    Superseded(WorkspaceId),
    /// An earlier cluster began to drop the workspace with this folder, and this one will finish.
    ResumeDrop(String),
    /// The past drop with this folder is to be made again, since the store has lost its tombstone or has gained files.
    RepeatDrop(String),
    /// The dropped workspace with this folder has a tombstone, with this serial number.
    TombstoneWritten(String, Serial),
    /// An agent remembers that the workspace with this folder had a tombstone with this serial number.
    PastDrop(String, Serial),
    /// A dropped workspace's files are deleted. Only its tombstone remains.
    FilesDeleted(String),
    /// An operator has set a user's or a workspace's allowance. The default one removes it.
    Allow(Subject, Allowance),
    /// The store has held the allowances under this serial number.
    AllowancesStored(Serial),
    /// The allowances under this serial number are damaged, and the log never had them. With none, that is over.
    AllowancesDamaged(Option<Serial>),
    /// A leader stopped while it was working for this user or workspace. The number tells that occasion from any other.
    Strike(Subject, u64),
    /// The strikes against a user or a workspace no longer count.
    Pardon(Subject),
    /// Every master reads this version of the log, and one that does not must stop here.
    LogVersion(u16),
    /// A decision about one workspace.
    In(WorkspaceId, Edit),
    /// The store has gone back, and holds this outline's checkpoint whole. That takes the incoming fragments, and is kept again.
    Salvaged(WorkspaceId, Box<Metadata>),
}

/// One decision about a workspace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Edit {
    /// Ends the epoch: no step launched so far and not yet committed ever will be.
    Epoch,
    /// A step takes effect.
    Commit(Commit),
    /// Sets the next number aside for a step that only reads, and is still running.
    ReservedNumber(Request),
    /// A variable is created with these homes, and takes the next id.
    CreateVariable(Arc<Declaration>, Homes),
    /// The shards whose copies are all gone get new homes, where they are loaded again.
    MoveVariable(VariableId, Homes),
    /// A shard's live copies, its home first. Any other is dead from now on.
    Holders(ShardId, Vec<TaskId>),
    /// How many copies a variable's shards should have.
    Copies(VariableId, u32),
    /// The same, and it is declared so from now on, so that later checkpoints have that number. Since version 12.
    DeclaredCopies(VariableId, u32),
    /// The step that commits next is the first to read or write these variables.
    FirstUse(Vec<VariableId>),
    /// The variable is gone from the catalog. Checkpoints keep it.
    DropVariable(VariableId),
    /// The variable is now divided among these tasks. Its value is the base checkpoint's, under this version.
    Reshard(Division, Version),
    /// The variable's shards now have these cuts. No row changes its holders or its version.
    Resplit(VariableId, Cuts),
    /// A client may write parts to the upload's folder from now on.
    BeginUpload(UploadId, Upload),
    /// The upload's parts are kept from now on only if a variable has them.
    EndUpload(UploadId),
    /// The decisions behind the plan of the step with this fingerprint.
    Precedent(u128, Arc<Precedent>),
    /// Replaces the list of the users who may open the workspace, beside its owner.
    Share(Vec<String>),
    /// A run with this name exists from now on, and need not hear of any earlier loss.
    BeginRun(String),
    /// The run has heard of every loss up to this generation.
    Acknowledge(String, Generation),
    /// No session of the run may be opened or used any more.
    EndRun(String),
    /// A change to what is remembered of one session.
    Session(SessionId, SessionEdit),
    /// Forgets the oldest kept fetches, until the rest weigh no more than this.
    TrimFetches(usize),
    /// Takes the next serial number, for a save or a manifest.
    Serial,
    /// A change to the save under way, or to what is known of damaged parts.
    Saving(SavingEdit),
    /// A checkpoint's parts are durable. `state` has only its own layers, which go over those of the base checkpoint.
    /// It may leave out the first values that the catalog has. Only the newest `keep` checkpoints stay.
    Saved {
        /// The new checkpoint.
        state: Arc<SavedState>,
        /// How many checkpoints to keep.
        keep: usize,
    },
    /// A change to the reasons for which checkpoints stay. One that is left with none goes, unless it is among the `newest`.
    Keep {
        /// The change.
        edit: KeepEdit,
        /// How many checkpoints stay for no other reason.
        newest: usize,
    },
    /// The variables that are created next are the workspace's first, and are all those of this checkpoint.
    Fork(Fork),
    /// The store holds the next file of history.
    /// The file takes the place of all but this many of the earlier ones.
    Archived(usize, Archive),
    /// The store has lost the file of history that follows this many. It and all later ones are to be written again.
    Unarchived(usize),
    /// The store holds this manifest, which reserves the step numbers up to `reserved`.
    Published {
        /// The manifest's serial number.
        serial: Serial,
        /// The generation that it has.
        generation: Generation,
        /// The highest number that a step may take before there is another manifest.
        reserved: StepNumber,
        /// The workspace's change count when the manifest was begun.
        change_count: ChangeCount,
    },
    /// The workspace goes back to a checkpoint, in a new epoch and a new generation.
    RollBack(RollBack),
    /// The workspace begins to rest, or begins to wake.
    Activity(Activity),
    /// These are the witnesses now, and any other is dismissed.
    Witnesses(BTreeSet<Witness>),
    /// A witness has shown that the log lacks none of its steps.
    LogConfirmed,
    /// The run is beginning this loop.
    BeginLoop(String, BegunLoop),
    /// The session says how the loop with this prefix stands.
    Loop(String, SessionId, LoopState),
    /// The shard's present home is where it has been asked for.
    Asked(ShardId),
    /// What some shards of a sparse variable now store, by their numbers. Since version 12.
    Occupancy(VariableId, BTreeMap<u32, u64>),
    /// Drops a variable whose name a copy of it is about to take.
    ReplaceVariable(VariableId),
    /// A change to what any session is held to when it connects again.
    Sessions(SessionsEdit),
    /// A change to what is known of the loop with this prefix. Since version 12.
    OfLoop(String, LoopEdit),
    /// Replaces the list of the variables that steps have made, and that no client has been told of. Since version 12.
    Provisional(BTreeSet<VariableId>),
}

impl Edit {
    /// Whether it raises the workspace's [`ChangeCount`], so that no session hears of it while an old disk could hide it.
    pub fn is_counted(&self) -> bool {
        match self {
            Self::Commit(_)
            | Self::CreateVariable(..)
            | Self::DropVariable(_)
            | Self::ReplaceVariable(_)
            | Self::Reshard(..)
            | Self::Saved { .. }
            | Self::Keep { .. }
            | Self::Fork(_)
            | Self::Share(_)
            | Self::EndRun(_) => true,
            // Sessions know only the generations that began with a loss.
            Self::RollBack(rollback) => rollback.reason.is_some(),
            // Where shards are changes no value, and the inventory finds any that is not where the log has it.
            Self::MoveVariable(..)
            | Self::Holders(..)
            | Self::Copies(..)
            | Self::DeclaredCopies(..)
            | Self::Resplit(..) => false,
            // A move that has been forgotten only lets its shard go back to a parameter task.
            Self::Asked(_) => false,
            // Tasks say that again in each epoch.
            Self::Occupancy(..) => false,
            // A run has no session until the store knows of it, and is told again of a loss if need be.
            Self::BeginRun(_) | Self::Acknowledge(..) => false,
            // A loop that has been forgotten only makes its next program more careful.
            Self::BeginLoop(..) => false,
            // A loop says again that it is running after any loss, and the store learns of it within about a second.
            Self::Loop(..) => false,
            // To forget these has a callback called again, or a write wait for the store.
            Self::OfLoop(..) => false,
            // No list outlasts the masters' start from their disks.
            Self::Provisional(_) => false,
            // These matter only to calls that are unanswered, and so are sent again.
            Self::Epoch
            | Self::ReservedNumber(_)
            | Self::Session(..)
            | Self::Sessions(_)
            | Self::TrimFetches(_) => false,
            // A client whose upload has been forgotten is given another folder, or is refused when it names the parts.
            Self::BeginUpload(..) | Self::EndUpload(_) => false,
            // No client hears of these.
            Self::Precedent(..)
            | Self::FirstUse(_)
            | Self::Serial
            | Self::Saving(_)
            | Self::Archived(..)
            | Self::Unarchived(_)
            | Self::Published { .. }
            | Self::Activity(_)
            | Self::Witnesses(_)
            | Self::LogConfirmed => false,
        }
    }
}

/// A step has committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    /// The session that submitted it.
    pub session: SessionId,
    /// The call that submitted it. No earlier call of the session may take effect after this.
    pub call: CallId,
    /// The ticket of the attempt that succeeded, which names the versions that it wrote.
    pub ticket: Ticket,
    /// Its number, unless it takes the next.
    pub reserved_number: Option<StepNumber>,
    /// What it was asked for as, for the history.
    pub request: Request,
    /// The variables that it updates.
    pub writes: Arc<[VariableId]>,
    /// The shards that it ran on, for the variables of which it left any out.
    pub subsets: Arc<BTreeMap<VariableId, ShardSubset>>,
    /// Its fetches if they are small, and otherwise none.
    pub kept: Vec<Tensor>,
    /// Whether those are kept as its session's. Since version 12.
    #[serde(default)]
    pub owned: bool,
    /// What its client declared it to be. Since version 13.
    #[serde(default)]
    pub kind: Option<StepKind>,
}

/// What a session's next connection must know, at whichever leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SessionEdit {
    /// The session has a new connection, and no earlier one may come back.
    Opened {
        /// The client's count of its attempts to connect.
        attempt: u64,
    },
    /// No earlier call may take effect any more.
    Passed(CallId),
    /// A call that must not be repeated took effect.
    Did(CallId),
    /// The call's step failed by its own fault. It is given the same error if it is sent again.
    Failed(CallId, GraphError),
    /// A step failed for the cluster's reasons, so the later steps of its streak must fail too.
    BrokeStreak {
        /// The streak that it was in.
        streak: u64,
        /// The call that submitted it.
        call: CallId,
    },
    /// The call is a save with this place in the order, and this is its checkpoint once it has one.
    Save(CallId, Place, Option<Serial>),
}

/// How far a log went when the masters resumed from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    /// Tells that start of the masters from every other.
    pub start: u64,
    /// The highest step number that it had given out.
    pub step: StepNumber,
    /// Its generation.
    pub generation: Generation,
}

/// A hash of a key and its run, but for the key's number, and that number.
pub type HashedKey = ([u8; 16], u64);

/// A change that concerns any session which connects again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SessionsEdit {
    /// The masters have resumed, and go on from here with no rollback.
    Resumed(Horizon),
    /// This call has cancelled a key, and so every earlier call of its session under that.
    Cancelled(HashedKey, SessionId, CallId),
    /// A program has asked for a cancelled key anew.
    Renewed(HashedKey),
}

/// Every variable goes back to a checkpoint, or to its initializer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RollBack {
    /// The checkpoint to go back to. With none, every variable has its first value again.
    pub checkpoint: Option<Serial>,
    /// The generation that begins.
    pub generation: Generation,
    /// What to tell clients, unless nothing is lost.
    pub reason: Option<String>,
    /// False if the log may lack steps that clients have seen, so that what is undone cannot be listed in full.
    pub exact: bool,
    /// Whether a client has asked for it, in which case it undoes every drop since the checkpoint.
    pub is_restore: bool,
}
