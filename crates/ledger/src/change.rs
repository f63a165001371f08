//! The decisions that go in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stepwise_graph::{Cuts, GraphError};
use stepwise_planner::Precedent;
use stepwise_program::{Homes, MachineId, TaskId};
use stepwise_protocol::client::{Allowance, CallId, SessionId, Subject};
use stepwise_protocol::upload::UploadId;
use stepwise_protocol::{
    ChangeCount, ClusterId, Generation, ShardId, StepNumber, StoreId, Ticket, VariableId, Version,
    WorkspaceId,
};
use stepwise_tensor::Tensor;

use super::catalog::{Declaration, Division, SavedState};
use super::history::Request;
use super::manifest::{Serial, Token};
use super::packed::Packed;
use super::saving::SavingEdit;
use super::shard_versions::ShardSubset;
use super::workspace::{Activity, Archive, Metadata, Upload, Witness};
use super::{MachineEntry, Presence};

/// One decision about the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Starts from nothing, under an identity that fences the workers of any earlier cluster.
    Found(ClusterId),
    /// The checkpoint store has this identity.
    Store(StoreId),
    /// Says whether the ledger can be trusted. If not, the next coordinator founds a new cluster.
    Recovered(bool),
    /// A new leader starts a new epoch in every workspace.
    Term,
    /// The masters have started again from disks that may be old, which puts every workspace in doubt.
    Resumed {
        bootstrap: u64,
    },
    /// Changes nothing. A leader commits it before it claims a token, which shows that it has not been deposed.
    Claiming,
    /// The leader holds this token, and the store has no manifest that the ledger lacks.
    Fenced(Token),
    /// Takes the next serial number, for something that belongs to no workspace in the ledger.
    Serial,
    AddMachine(MachineEntry),
    Machine {
        id: MachineId,
        spare: bool,
        presence: Presence,
    },
    Drain(MachineId, bool),
    /// A machine has joined again with another label.
    Zone(MachineId, String),
    /// Replaces the list of the shards' holders that are out of reach.
    Absences(BTreeMap<TaskId, Duration>),
    /// Takes some off it.
    Returned(BTreeSet<TaskId>),
    /// Some history for the next workspace to be added.
    Incoming(Arc<Packed>),
    AddWorkspace(Box<Metadata>),
    /// The workspace with this stem cannot be recovered.
    Damaged {
        stem: String,
        reason: String,
    },
    DropWorkspace(WorkspaceId),
    /// An earlier cluster began to drop the workspace with this folder, and this one will finish.
    ResumeDrop(String),
    /// The dropped workspace with this folder has a tombstone, with this serial number.
    TombstoneWritten(String, Serial),
    /// A dropped workspace's files are deleted. Only its tombstone remains.
    FilesDeleted(String),
    Allow(Subject, Allowance),
    /// The store has held the allowances under this serial number.
    AllowancesStored(Serial),
    In(WorkspaceId, Edit),
}

/// One decision about a workspace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Edit {
    /// Ends the epoch: no step launched so far and not yet committed ever will be.
    Epoch,
    Commit(Commit),
    /// Sets the next number aside for a step that only reads, and is still running.
    ReservedNumber(Request),
    CreateVariable(Arc<Declaration>, Homes),
    MoveVariable(VariableId, Homes),
    /// A shard's live copies, its home first. Any other is dead from now on.
    Holders(ShardId, Vec<TaskId>),
    /// How many copies a variable's shards should have.
    Copies(VariableId, u32),
    DropVariable(VariableId),
    /// The variable is now divided among these tasks. Its value is the base checkpoint's, under this version.
    Reshard(Division, Version),
    /// The variable's shards now have these cuts. No row changes its holders or its version.
    Resplit(VariableId, Cuts),
    BeginUpload(UploadId, Upload),
    EndUpload(UploadId),
    /// The decisions behind the plan of the step with this fingerprint.
    Precedent(u128, Arc<Precedent>),
    Share(Vec<String>),
    BeginRun(String),
    Acknowledge(String, Generation),
    EndRun(String),
    Session(SessionId, SessionEdit),
    /// Forgets the oldest kept fetches, until the rest weigh no more than this.
    TrimFetches(usize),
    /// Takes the next serial number, for a save or a manifest.
    Serial,
    Saving(SavingEdit),
    /// A checkpoint's parts are durable. `state` has only its own layers, which go over those of the base checkpoint.
    /// Only the newest `keep` checkpoints stay.
    Saved {
        state: Arc<SavedState>,
        keep: usize,
    },
    /// The store holds the next file of history.
    /// The file takes the place of all but this many of the earlier ones.
    Archived(usize, Archive),
    /// The store has lost the file of history that follows this many. It and all later ones are to be written again.
    Unarchived(usize),
    /// The store holds this manifest, which reserves the step numbers up to `reserved`.
    Published {
        serial: Serial,
        generation: Generation,
        reserved: StepNumber,
        change_count: ChangeCount,
    },
    RollBack(RollBack),
    Activity(Activity),
    /// These are the witnesses now, and any other is dismissed.
    Witnesses(BTreeSet<Witness>),
    /// A witness has shown that the log lacks none of its steps.
    Vouched,
}

impl Edit {
    /// Whether it raises the workspace's [`ChangeCount`], so that no session hears of it while an old disk could hide it.
    pub fn is_counted(&self) -> bool {
        match self {
            Self::Commit(_)
            | Self::CreateVariable(..)
            | Self::DropVariable(_)
            | Self::Reshard(..)
            | Self::Saved { .. }
            | Self::Share(_)
            | Self::EndRun(_) => true,
            // Sessions know only the generations that began with a loss.
            Self::RollBack(rollback) => rollback.reason.is_some(),
            // Where shards are changes no value, and the inventory finds any that is not where the log has it.
            Self::MoveVariable(..) | Self::Holders(..) | Self::Copies(..) | Self::Resplit(..) => false,
            // A run has no session until the store knows of it, and is told again of a loss if need be.
            Self::BeginRun(_) | Self::Acknowledge(..) => false,
            // These matter only to calls that are unanswered, and so are sent again.
            Self::Epoch | Self::ReservedNumber(_) | Self::Session(..) | Self::TrimFetches(_) => false,
            // A client whose upload has been forgotten is given another folder, or is refused when it names the parts.
            Self::BeginUpload(..) | Self::EndUpload(_) => false,
            // No client hears of these.
            Self::Precedent(..)
            | Self::Serial
            | Self::Saving(_)
            | Self::Archived(..)
            | Self::Unarchived(_)
            | Self::Published { .. }
            | Self::Activity(_)
            | Self::Witnesses(_)
            | Self::Vouched => false,
        }
    }
}

/// A step has committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    pub session: SessionId,
    pub call: CallId,
    pub ticket: Ticket,
    /// Its number, unless it takes the next.
    pub reserved_number: Option<StepNumber>,
    pub request: Request,
    pub writes: Arc<[VariableId]>,
    /// The shards that it ran on, for the variables of which it left any out.
    pub subsets: Arc<BTreeMap<VariableId, ShardSubset>>,
    /// Its fetches if they are small, and otherwise none.
    pub kept: Vec<Tensor>,
}

/// What a session's next connection must know, at whichever leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SessionEdit {
    Opened {
        attempt: u64,
    },
    /// No earlier call may take effect any more.
    Passed(CallId),
    /// A call that must not be repeated took effect.
    Did(CallId),
    Failed(CallId, GraphError),
    BrokeStreak {
        streak: u64,
        call: CallId,
    },
}

/// Every variable goes back to a checkpoint, or to its initializer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RollBack {
    pub checkpoint: Option<Serial>,
    pub generation: Generation,
    /// What to tell clients, unless nothing is lost.
    pub reason: Option<String>,
    pub exact: bool,
}
