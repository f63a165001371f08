//! The answers to requests that succeed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stepwise_graph::Initializer;
use stepwise_tensor::Tensor;

use super::error::Error;
use super::loops::BegunLoop;
use super::opening::WorkspaceIdentity;
use super::outline::Outline;
use super::progress::Progress;
use crate::call_ids::{CallId, SnapshotId};
use crate::checkpoints::{Checkpoint, DamagedPart};
use crate::keeps::{Beginning, CheckpointContents, NamedSource, Provenance};
use crate::lost_steps::Loss;
use crate::parcel::{DepotAnswer, Item, Layout, Parcel, ParcelId};
use crate::status::Status;
use crate::upload::UploadTargets;
use crate::watch::{PlanView, SlowStep, VitalsReport};
use crate::{Generation, StepNumber};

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
    Progress(Progress),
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
    /// Every master's address. The leader sends it unasked, as the answer to [`NEWS`](super::NEWS), whenever that list changes.
    Masters(Vec<String>),
    /// The last loop that the run is known to have begun.
    LastLoop(Option<BegunLoop>),
    /// What a checkpoint holds.
    Contents(CheckpointContents),
    /// How the workspace began.
    Beginning(Beginning),
    /// How the keys of a workspace's loops begin.
    Loops {
        /// Those that are running, or whose programs have crashed.
        unended: Vec<String>,
        /// For a loop whose prefix begins with one of these, [`Loss::hides_write`] may be false though a write was lost.
        forgotten: Vec<String>,
        /// Those that have raised, and may never be resumed.
        #[serde(default)]
        interrupted: Vec<String>,
        /// Those of either kind that are *orphaned*: their run has ended, or has no name and no open session. Nobody can tell it of a loss.
        #[serde(default)]
        orphaned: Vec<String>,
        /// The last key of each series of such a run's, in the losses that the session has yet to acknowledge.
        #[serde(default)]
        orphaned_keys: Vec<String>,
        /// What those of either kind last said by [`Request::Reported`](super::Request::Reported).
        #[serde(default)]
        reported: BTreeMap<String, u64>,
    },
    /// A parcel to fill or to collect for this call. It is [`NEWS`](super::NEWS), and comes before the call's answer.
    Parcel(CallId, Parcel),
    /// What a depot has answered, or would have. It is [`NEWS`](super::NEWS).
    Forwarded(DepotAnswer),
    /// The step committed, and its large fetches are in this parcel.
    CommittedWithParcel(StepNumber, Vec<Item>, ParcelId),
    /// The rows asked for have this layout, and are in these parcels. Each comes with the first row of its shard, in ascending order.
    RowParcels(Layout, Vec<(usize, ParcelId)>),
    /// Committed steps and their keys, by series.
    Outline(Outline),
    /// The checkpoint store, as agents open it.
    Store(String),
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
    /// Tells it from any other variable that has had its name.
    #[serde(default)]
    pub id: Option<crate::VariableId>,
    /// Whether the checkpoint last saved or restored has an earlier variable of its name.
    #[serde(default)]
    pub replaces_saved: bool,
    /// What it is for, unless the leader is too old to say.
    #[serde(default)]
    pub role: Option<stepwise_graph::Role>,
    /// How its graph named the source of its first value, if that is recorded.
    #[serde(default)]
    pub named_source: Option<NamedSource>,
    /// If it is a fork's, how it first began and then the earlier forks that it has been through.
    #[serde(default)]
    pub before_fork: Vec<Provenance>,
    /// The last step that stood when it was made, unless an earlier release made it.
    #[serde(default)]
    pub made_after: Option<crate::StepNumber>,
}

/// Fills in the steps and the keys of any losses in the leader's answer.
pub fn spell_out(outcome: &mut Result<Reply, Error>) {
    if let Ok(Reply::Losses(losses)) | Err(Error::StepsLost(losses)) = outcome {
        losses.iter_mut().for_each(Loss::spell_out);
    }
}
