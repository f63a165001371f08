//! What the leader tells an agent.

use serde::{Deserialize, Serialize};
use stepwise_program::MachineId;

use super::chores::{ChoreOrder, StoreShare};
use super::epochs::{Abort, NewEpoch};
use super::heartbeats::RelayRole;
use super::joining::{Memo, Welcome};
use super::plans::Install;
use crate::parcel::{DepotRequest, Fed, Layout, ParcelId};
use crate::step::{Launch, Watermark};
use crate::upload::{UploadGrant, UploadId};
use crate::{ChangeCount, Epoch, Incarnation, PlanId, StepKey, TraceId, WorkspaceId};

/// From the leader to an agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Accepts a [`Report::Join`](super::Report::Join). An agent hangs up on an older term of the cluster it knows, and restarts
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
    /// Answers a [`Report::Relayed`](super::Report::Relayed). The relay tells each of these members that the leader is there.
    PongMembers(Vec<MachineId>),
    /// Asks for a [`Report::Alive`](super::Report::Alive) at once, however busy the agent is.
    Ping,
    /// Asks for these bytes back in a [`Report::Padding`](super::Report::Padding), so that the next ping shows how wide the link is.
    Padding(Vec<u8>),
    /// Says how often to be heard from, and how long to wait. It follows a welcome, and the cluster's growth.
    Relax(crate::Slack),
    /// Drops a workspace's uncommitted work. Answered by [`Report::Entered`](super::Report::Entered), and by a [`Report::Holding`](super::Report::Holding)
    /// from each task that is named.
    Enter(NewEpoch),
    /// Hands over a plan. Answered by [`Report::Installed`](super::Report::Installed).
    Install(Box<Install>),
    /// Forgets a plan that no step in flight uses.
    Uninstall(WorkspaceId, PlanId),
    /// Forgets a workspace's parts in [`Report::KeptPlans`](super::Report::KeptPlans).
    ForgetKeptPlans(WorkspaceId),
    /// Starts a step at its plan's root, once all the plan's machines have it and have entered the epoch.
    Launch(Launch, Fed),
    /// Moves the watermark of the given epoch when no launch is there to carry it.
    Advance(WorkspaceId, Epoch, Watermark),
    /// Has the agent remember a durable change count for as long as it lives. Answered by [`Report::Witnessed`](super::Report::Witnessed).
    Witness(WorkspaceId, ChangeCount),
    /// Lets it forget a dropped workspace's change count, since a tombstone now shows up any disk that has the workspace.
    ForgetWorkspace(WorkspaceId),
    /// Has the agent keep this in the place of any earlier one, and bring it to each leader that it joins.
    Remember(Box<Memo>),
    /// Gives a chore to a task. Answered by [`Report::Chore`](super::Report::Chore), unless the task dies first.
    Chore(ChoreOrder),
    /// The same, for a preload or its cancellation. An older agent skips this, and would drop its connection at an unknown chore.
    Preload(ChoreOrder),
    /// Take a client's pieces for this upload, and put them in the store.
    GrantUpload(UploadGrant),
    /// Take no more.
    RevokeUpload(UploadId),
    /// Put a workspace's uploads in the store no faster than this.
    ShareStore(StoreShare),
    /// Kills this life of a task, which the leader has given up on, and starts another.
    Restart(u16, Incarnation),
    /// Asks for a [`Report::Timeline`](super::Report::Timeline) from the agent and from each of its tasks.
    SendTrace(WorkspaceId, TraceId),
    /// Answers a [`Report::AwaitsReadiness`](super::Report::AwaitsReadiness), once the machine has all its copies and no shard lacks one.
    Ready,
    /// Stops the agent and its tasks. It answers a [`Report::Leaving`](super::Report::Leaving), once the machine is of no more use.
    Shutdown,
    /// Gives every master's address, whenever that list has changed since the welcome.
    Masters(Vec<String>),
    /// Makes an empty parcel for a step's feeds. Answered by a [`Report::Parcel`](super::Report::Parcel) with this number.
    Expect(WorkspaceId, u64, Vec<Layout>),
    /// Forgets a parcel, after the workspace's earlier launches.
    Discard(Option<WorkspaceId>, ParcelId),
    /// From a client that cannot reach the depot. Answered by [`Report::Forwarded`](super::Report::Forwarded).
    Forward(WorkspaceId, DepotRequest),
    /// Stops some attempts, and undoes their writes. Answered by [`Report::Aborted`](super::Report::Aborted).
    Abort(Box<Abort>),
    /// The one user who may fill or collect a parcel. An operator's parcels have none.
    Consign(ParcelId, String),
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
            Self::Abort(abort) => &abort.last.workspace,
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
        match (self, earlier) {
            (Self::Enter(new), Self::Launch(launch, _)) => launch.key.epoch < new.epoch,
            (Self::Abort(abort), Self::Launch(launch, _)) => abort.has_ended(launch.key),
            _ => false,
        }
    }
}
