//! The planner's work, which is too slow for the coordinator's own thread.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use stepwise_graph::{GraphError, Origin, Step};
use stepwise_planner::{Cluster, Costs, Homes, MachineId, Placer, Plan, Request, Standbys};

use crate::WorkspaceId;

/// A call to the planner, with everything that it needs.
#[derive(Debug)]
pub struct PlanJob {
    pub(super) workspace: WorkspaceId,
    pub(super) step: Arc<Step>,
    pub(super) placer: Placer,
    pub(super) homes: Vec<Option<Homes>>,
    pub(super) standbys: Vec<Standbys>,
    pub(super) cluster: Cluster,
    /// The cluster as it would be if every fault healed.
    pub(super) whole: Cluster,
}

/// What came of a [`PlanJob`].
#[derive(Debug)]
pub struct Planned {
    pub(super) workspace: WorkspaceId,
    pub(super) outcome: Result<(Plan, Vec<Homes>), Unplanned>,
}

/// Why a step has no plan.
#[derive(Clone, Debug)]
pub(super) struct Unplanned {
    pub error: GraphError,
    /// Whether it would have one if every fault healed.
    pub for_now: bool,
}

impl PlanJob {
    /// Does the work: a pure function, which may take seconds and does not panic.
    pub fn run(self) -> Planned {
        let outcome = self.plan_on(&self.cluster).or_else(|error| {
            if !self.cluster.cuts.is_empty()
                && let Ok(planned) = self.plan_on(&self.without_cut_machines())
            {
                return Ok(planned);
            }
            let for_now = self.whole.tasks.is_empty()
                || self.whole != self.cluster && self.plan_on(&self.whole).is_ok();
            Err(Unplanned { error, for_now })
        });
        Planned { workspace: self.workspace, outcome }
    }

    fn plan_on(&self, cluster: &Cluster) -> Result<(Plan, Vec<Homes>), GraphError> {
        let refusal = |message: &str| GraphError {
            operation: "the step".into(),
            origin: self.step.graph.nodes().last().map_or_else(Origin::default, |node| node.origin.clone()),
            message: message.into(),
        };
        if cluster.tasks.is_empty() {
            return Err(refusal("no machine with any tasks is up"));
        }
        let (step, homes, costs) = (&*self.step, &self.homes, &Costs::default());
        let request = Request { step, cluster, homes, standbys: &self.standbys, placer: self.placer, costs };
        // One user's graph must not take the leader down, even by finding a bug.
        let planned = catch_unwind(AssertUnwindSafe(|| stepwise_planner::plan(&request)));
        let (plan, homes) =
            planned.unwrap_or_else(|_| Err(refusal("the planner failed on it, which is a bug")))?;
        let crosses = |(one, other): &(MachineId, MachineId)| {
            plan.machines.get(one).is_some_and(|part| part.peers.contains(other))
        };
        if cluster.cuts.iter().any(crosses) {
            return Err(refusal("it needs two machines that cannot reach each other"));
        }
        Ok((plan, homes))
    }

    /// Leaves out one end of each cut where it can: the end with the most cuts that holds none of the shards.
    fn without_cut_machines(&self) -> Cluster {
        let holders = self.homes.iter().flatten().chain(self.standbys.iter().flatten()).flatten();
        let needed: BTreeSet<_> = holders.map(|task| task.machine).collect();
        let mut cluster = self.cluster.clone();
        loop {
            let ends = || cluster.cuts.iter().flat_map(|&(one, other)| [one, other]);
            let dispensable = ends().filter(|machine| !needed.contains(machine));
            let Some(worst) = dispensable.max_by_key(|&machine| ends().filter(|&end| end == machine).count())
            else {
                return cluster;
            };
            cluster.tasks.retain(|task| task.id.machine != worst);
            cluster.cuts.retain(|&(one, other)| one != worst && other != worst);
        }
    }
}
