//! How a machine gets its part of a plan, and keeps it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_program::{MachineId, MachinePlan, Takeover};

use crate::{PlanId, VariableId, WorkspaceId};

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
    /// It is one of the machine's [`Report::KeptPlans`](super::Report::KeptPlans).
    Kept(PlanStamp),
}
