//! What an agent tells the leader.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stepwise_program::{MachineId, TaskId};
use stepwise_tensor::Tensor;

use super::backups::{Disagreement, Tally};
use super::chores::{ChoreError, ChoreOutput};
use super::heartbeats::{Health, RelayedHeartbeat};
use super::joining::Join;
use super::plans::KeptPlan;
use crate::checkpoints::SaveProgress;
use crate::parcel::{DepotAnswer, Item, ParcelId, Purpose};
use crate::step::Failure;
use crate::{ChangeCount, ChoreId, Epoch, Incarnation, PlanId, ShardId, StepKey, TraceId, WorkspaceId};

impl Report {
    /// As [`Command::lane`](super::Command::lane). These reports are as true late as early, so any other may overtake them.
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

/// From an agent to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    /// The first message on a connection.
    Join(Box<Join>),
    /// Answers a [`Command::Welcome`](super::Command::Welcome) to a cluster that the agent already knew: its epoch in each workspace with
    /// the last ticket that it has heard to be committed, and the change counts that it has witnessed. A log that has
    /// less has been rewound.
    Progress(Vec<StepKey>, Vec<(WorkspaceId, ChangeCount)>),
    /// Follows [`Report::Progress`], if the machine has kept parts of large plans from earlier connections.
    KeptPlans(Vec<KeptPlan>),
    /// The agent will remember this change count.
    Witnessed(WorkspaceId, ChangeCount),
    /// Answers a [`Command::Welcome`](super::Command::Welcome) whose term is older than one that the agent has seen, and then it hangs
    /// up. A leader that can still commit after hearing this has had its log rewound.
    Superseded,
    /// The machine has been given notice, and is to be drained. It says so again to each leader.
    Leaving,
    /// Asks for a [`Command::Ready`](super::Command::Ready).
    AwaitsReadiness,
    /// Twice a second, and at once when a task dies or a peer's reachability changes.
    Heartbeat(Health),
    /// Follows each of a relay's regular heartbeats, with those that its members have sent it since the last.
    Relayed(Vec<RelayedHeartbeat>),
    /// When the report before it was sent, by the agent's clock. It follows each [`Report::Staged`] and each heartbeat.
    SentAt(stepwise_trace::lateness::Stamp),
    /// Answers a [`Command::Ping`](super::Command::Ping).
    Alive,
    /// Answers a [`Command::Padding`](super::Command::Padding).
    Padding(Vec<u8>),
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
    /// A long [`Chore::Load`](super::Chore::Load) has come this many thousandths of the way. An import says only that it has got further.
    Loading(ChoreId, u16),
    /// A [`Chore::Save`](super::Chore::Save) has come this far.
    Saving(ChoreId, SaveProgress),
    /// A chore's outcome.
    Chore(ChoreId, Result<ChoreOutput, ChoreError>),
    /// The depot has a new parcel, for the absent ones among these. It stands in for a `Staged`, or for a chore's outcome.
    Parcel(Purpose, ParcelId, Vec<Item>),
    /// A client has filled this parcel.
    Filled(ParcelId),
    /// Answers a [`Command::Forward`](super::Command::Forward).
    Forwarded(DepotAnswer),
    /// The agent has obeyed one more [`Command::Abort`](super::Command::Abort), and each task will before it sees any later message.
    Aborted(WorkspaceId, Epoch),
    /// How the shards are getting away from this task of a machine that has been given notice.
    Backlog(u16, Backlog),
    /// What some of this task's sparse shards now store, in bytes.
    Occupancy(u16, WorkspaceId, Vec<(ShardId, u64)>),
    /// The new copies that a task was sending when the last connection ended. It precedes that task's first [`Report::Holding`].
    UnfinishedCopies(Vec<UnfinishedCopy>),
    /// This machine could not run a step of this part, which is its guest, for a reason that another host need not have.
    BackupFailed(StepKey, MachineId, Failure),
    /// Two hosts of a part have sent this machine different bits.
    Disagreed(Disagreement),
    /// Follows a heartbeat, if a plan with backups has run since the last.
    Tallies(WorkspaceId, Vec<Tally>),
    /// This machine has long waited to run a step of this post, for registers that only another host can send it.
    LacksRegisters(StepKey, MachineId),
}

/// A copy that is likely to go on from where it was, if a stream is soon opened to the same task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnfinishedCopy {
    /// The workspace.
    pub workspace: WorkspaceId,
    /// The shard.
    pub shard: ShardId,
    /// The task that was receiving it.
    pub to: TaskId,
}

/// What a task has yet to send to new copies before its machine stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// All that it would have to send if no step wrote any more.
    pub unsent_bytes: u64,
    /// How fast it has sent since the last report.
    pub bytes_a_second: u64,
    /// The rest of the notice.
    pub time_left: Duration,
}

impl Backlog {
    /// How often a task that has been given notice tells the leader what it has yet to send.
    pub const EVERY: Duration = Duration::from_millis(500);
    /// Steps and readers give way once a machine needs more than this share of the rest of its notice to send its shards away.
    pub const TIGHT_SHARE: f64 = 0.7;
}
