//! The planner's work, which is too slow for the coordinator's own thread.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use stepwise_graph::{GraphError, Origin, Step};
use stepwise_planner::{
    Calibration, Cluster, Costs, Forecast, Homes, MachineId, Model, Observation, Placer, Plan, Request,
    Spent, Standbys,
};
use stepwise_trace::Trace;

use crate::{PlanId, WorkspaceId};

/// A call to the planner, with everything that it needs.
#[derive(Debug)]
pub struct PlanJob {
    workspace: WorkspaceId,
    work: Work,
}

#[derive(Debug)]
enum Work {
    Search(Search),
    Review(Review),
}

/// Finds a plan for a step.
#[derive(Debug)]
pub(super) struct Search {
    pub step: Arc<Step>,
    pub placer: Placer,
    pub homes: Vec<Option<Homes>>,
    pub standbys: Vec<Standbys>,
    pub cluster: Cluster,
    /// The cluster as it would be if every fault healed.
    pub whole: Cluster,
    pub costs: Costs,
    /// The plan to beat, if the step has one that would do.
    pub incumbent: Option<Arc<Model>>,
}

/// Fits the costs to what a plan was seen to do.
#[derive(Debug)]
pub(super) struct Review {
    pub plan: PlanId,
    pub model: Arc<Model>,
    pub trace: Trace,
    pub spent: BTreeMap<MachineId, Spent>,
    pub cluster: Cluster,
    pub costs: Costs,
}

/// What came of a [`PlanJob`].
#[derive(Debug)]
pub struct Planned {
    pub(super) workspace: WorkspaceId,
    pub(super) outcome: Box<Outcome>,
}

#[derive(Debug)]
pub(super) enum Outcome {
    /// With the forecast for the plan to beat, by the same costs.
    Plan(Result<(Plan, Vec<Homes>), Unplanned>, Option<Forecast>),
    Review(PlanId, Option<(Calibration, Forecast)>),
}

/// Why a step has no plan.
#[derive(Clone, Debug)]
pub(super) struct Unplanned {
    pub error: GraphError,
    /// Whether it would have one if every fault healed.
    pub for_now: bool,
}

impl PlanJob {
    pub(super) fn search(workspace: WorkspaceId, search: Search) -> Self {
        Self { workspace, work: Work::Search(search) }
    }

    pub(super) fn review(workspace: WorkspaceId, review: Review) -> Self {
        Self { workspace, work: Work::Review(review) }
    }

    /// Does the work: a pure function, which may take seconds and does not panic.
    pub fn run(self) -> Planned {
        let outcome = match self.work {
            Work::Search(search) => {
                let forecast = |model: &Arc<Model>| guarded(|| model.forecast(&search.whole, &search.costs));
                Outcome::Plan(search.run(), search.incumbent.as_ref().and_then(forecast))
            }
            Work::Review(review) => Outcome::Review(review.plan, guarded(|| review.run())),
        };
        Planned { workspace: self.workspace, outcome: Box::new(outcome) }
    }
}

/// One user's graph must not take the leader down, even by finding a bug.
fn guarded<T>(work: impl FnOnce() -> T) -> Option<T> {
    catch_unwind(AssertUnwindSafe(work)).ok()
}

impl Review {
    fn run(self) -> (Calibration, Forecast) {
        let seen = Observation { spent: self.spent, ..self.trace.observe() };
        let calibration = self.model.calibrate(&seen, &self.cluster, &self.costs);
        let forecast = self.model.forecast(&self.cluster, &calibration.costs);
        (calibration, forecast)
    }
}

impl Search {
    fn run(&self) -> Result<(Plan, Vec<Homes>), Unplanned> {
        self.plan_on(&self.cluster).or_else(|error| {
            if !self.cluster.cuts.is_empty()
                && let Ok(planned) = self.plan_on(&self.without_cut_machines())
            {
                return Ok(planned);
            }
            let for_now = self.whole.tasks.is_empty()
                || self.whole != self.cluster && self.plan_on(&self.whole).is_ok();
            Err(Unplanned { error, for_now })
        })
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
        let (step, homes, costs) = (&*self.step, &self.homes, &self.costs);
        let request = Request { step, cluster, homes, standbys: &self.standbys, placer: self.placer, costs };
        let planned = guarded(|| stepwise_planner::plan(&request));
        let (plan, homes) =
            planned.unwrap_or_else(|| Err(refusal("the planner failed on it, which is a bug")))?;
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
