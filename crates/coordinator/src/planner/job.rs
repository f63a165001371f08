//! The planner's work, which is too slow for the coordinator's own thread.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use stepwise_graph::{GraphError, Origin, TaskKind, VariableRef};
use stepwise_planner::{Calibration, Cluster, Costs, Forecast, Model, Observation, Plan, Request, Spent};
use stepwise_program::{Homes, MachineId};
use stepwise_protocol::client::{Priority, Subject};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{PlanId, WorkspaceId};
use stepwise_tensor::cancel::CancelToken;
use stepwise_trace::Trace;

use super::search::Search;
use crate::planner::subsets::Reduction;

/// Why a step is refused if its planning has panicked.
const FAILED: &str = "the planner failed on it, which is a bug";

/// A call to the planner, with everything that it needs.
#[derive(Debug)]
pub struct PlanJob {
    pub(crate) workspace: WorkspaceId,
    pub(crate) payer: Subject,
    pub(crate) claim: PlanClaim,
    pub(crate) token: CancelToken,
    pub(crate) work: Work,
}

/// What decides when a [`PlanJob`] has its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlanClaim {
    /// The user whom it is for.
    pub tenant: u32,
    /// Its workspace's priority.
    pub priority: Priority,
    /// Whether a workspace of higher priority is busy.
    pub is_outranked: bool,
    /// False if the step has a plan that works, and this can only make it faster.
    pub is_needed: bool,
    /// Whether submitted steps are waiting for it.
    pub is_awaited: bool,
    /// About the memory that it will take.
    pub bytes: u64,
}

/// Cancels a job when the coordinator forgets that it asked for it.
#[derive(Debug)]
pub(crate) struct CancelOnDrop(CancelToken);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

#[derive(Debug)]
pub(crate) enum Work {
    Search(Search),
    Review(Review),
}

/// Fits the costs to what a plan was seen to do.
#[derive(Debug)]
pub(crate) struct Review {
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
    pub(crate) workspace: WorkspaceId,
    /// The result of a job that was cancelled is ignored, even if it was ready by then.
    pub(crate) token: CancelToken,
    pub(crate) outcome: Box<Outcome>,
}

#[derive(Debug)]
pub(crate) enum Outcome {
    /// With the job, and the forecast for the plan to beat, by the same costs.
    Plan(u64, Result<(Plan, Vec<Homes>), Unplanned>, Option<Forecast>),
    Review(PlanId, Option<(Calibration, Forecast)>),
}

/// Why a step has no plan.
#[derive(Clone, Debug)]
pub(crate) struct Unplanned {
    pub error: GraphError,
    /// Whether it would have one if every fault healed.
    pub for_now: bool,
}

impl PlanJob {
    pub(crate) fn cancel_on_drop(&self) -> CancelOnDrop {
        CancelOnDrop(self.token.clone())
    }

    /// The user whom it is for, or its workspace if that has no owner.
    pub fn payer(&self) -> Subject {
        self.payer.clone()
    }

    /// Its standing in the queue.
    pub fn claim(&self) -> PlanClaim {
        self.claim
    }

    /// The coordinator cancels this once it no longer wants the result. Work that runs under it then stops.
    pub fn token(&self) -> CancelToken {
        self.token.clone()
    }

    /// Does the work: a pure function, which may take seconds and does not panic.
    pub fn run(self) -> Planned {
        let outcome = match self.work {
            Work::Search(mut search) => {
                let planned = guarded(|| {
                    search.apply_cuts();
                    let reduction = Reduction::apply(&mut search);
                    search.run().map(|planned| reduction.undo(planned))
                });
                let failure = || Err(Unplanned { error: search.refusal(FAILED), for_now: false });
                let forecast = |model: &Arc<Model>| guarded(|| model.forecast(&search.whole, &search.costs));
                Outcome::Plan(
                    search.job,
                    planned.unwrap_or_else(failure),
                    search.incumbent.as_ref().and_then(forecast),
                )
            }
            Work::Review(review) => Outcome::Review(review.plan, guarded(|| review.run())),
        };
        Planned { workspace: self.workspace, token: self.token, outcome: Box::new(outcome) }
    }
}

/// One user's graph must not take the leader down, even by finding a bug.
fn guarded<T>(work: impl FnOnce() -> T) -> Option<T> {
    catch_unwind(AssertUnwindSafe(work)).ok()
}

impl Review {
    fn run(self) -> (Calibration, Forecast) {
        let seen = Observation { spent: self.spent, ..Observation::of(&self.trace) };
        let calibration = self.model.calibrate(&seen, &self.cluster, &self.costs);
        let forecast = self.model.forecast(&self.cluster, &calibration.costs);
        (calibration, forecast)
    }
}

impl Search {
    fn apply_cuts(&mut self) {
        for (id, cuts) in (0..).map(VariableRef).zip(&self.cuts) {
            if self.step.graph.variable(id).cuts != *cuts {
                Arc::make_mut(&mut self.step).graph.set_cuts(id, cuts.clone());
            }
        }
        for (id, occupancy) in (0..).map(VariableRef).zip(&self.occupancies) {
            if occupancy.is_known() || self.step.graph.variable(id).occupancy.is_known() {
                Arc::make_mut(&mut self.step).graph.set_occupancy(id, occupancy.clone());
            }
        }
    }

    fn run(&self) -> Result<(Plan, Vec<Homes>), Unplanned> {
        if !self.avoided_links.is_empty() {
            let mut cluster = self.cluster.clone();
            cluster.cuts.extend(&self.avoided_links);
            if let Ok(planned) = self.plan_on(&cluster) {
                return Ok(planned);
            }
        }
        self.plan_on(&self.cluster).or_else(|error| {
            if !self.cluster.cuts.is_empty()
                && let reduced = self.without_cut_machines()
                && self.keeps_a_parameter_task(&reduced)
                && let Ok(planned) = self.plan_on(&reduced)
            {
                return Ok(planned);
            }
            let for_now = self.whole.tasks.is_empty()
                || self.whole != self.cluster && self.plan_on(&self.whole).is_ok();
            Err(Unplanned { error, for_now })
        })
    }

    fn refusal(&self, message: &str) -> GraphError {
        GraphError {
            operation: "the step".into(),
            origin: self.step.graph.nodes().last().map_or_else(Origin::default, |node| node.origin.clone()),
            message: message.into(),
        }
    }

    fn plan_on(&self, cluster: &Cluster) -> Result<(Plan, Vec<Homes>), GraphError> {
        let refusal = |message: &str| self.refusal(message);
        if cluster.tasks.is_empty() {
            return Err(refusal("no machine with any tasks is up"));
        }
        let (step, homes, costs, memory_limit) = (&*self.step, &self.homes, &self.costs, &self.memory_limit);
        let check_memory = || match memory_limit.is_exceeded() {
            true => Err(refusal(&format!(
                "its plan would take over {} bytes in the leader, which is all that the limit 'compiled_bytes' leaves. An operation \
                 on a whole sharded variable counts once for each shard",
                memory_limit.most_bytes()
            ))),
            false => Ok(()),
        };
        check_memory()?;
        let request = Request {
            step,
            cluster,
            homes,
            standbys: &self.standbys,
            placer: self.placer,
            costs,
            memory_limit,
        };
        let planned = guarded(|| {
            let follow = if self.is_recast { stepwise_planner::recast } else { stepwise_planner::repair };
            let repaired = self.precedent.as_ref().and_then(|precedent| follow(&request, precedent));
            Probe::PlanWasRepaired.hit_if(repaired.is_some() && !self.is_recast);
            repaired.map_or_else(|| stepwise_planner::plan(&request), Ok)
        });
        check_memory()?;
        let (plan, homes) = planned.unwrap_or_else(|| Err(refusal(FAILED)))?;
        let crosses = |(one, other): &(MachineId, MachineId)| {
            plan.machines.get(one).is_some_and(|part| part.peers.contains(other))
        };
        if cluster.cuts.iter().any(crosses) {
            return Err(refusal("it needs two machines that cannot reach each other"));
        }
        plan.machines.values().try_for_each(|part| self.limits.check(part)).map_err(|why| refusal(&why))?;
        Ok((plan, homes))
    }

    /// Whether new variables would still find a parameter task in a part of the cluster, if they do in all of it.
    fn keeps_a_parameter_task(&self, part: &Cluster) -> bool {
        let has_one =
            |cluster: &Cluster| cluster.tasks.iter().any(|task| task.spec.kind == TaskKind::Parameter);
        !self.homes.contains(&None) || has_one(part) || !has_one(&self.cluster)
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

#[cfg(test)]
mod tests {
    use stepwise_graph::ops::Gather;
    use stepwise_graph::{Cuts, Step};
    use stepwise_graph::{Graph, Op, Pure};
    use stepwise_planner::MemoryLimit;
    use stepwise_planner::Task;
    use stepwise_program::Placer;
    use stepwise_program::{TaskId, TaskSpec};
    use stepwise_tensor::{DType, Tensor};

    use super::*;
    use crate::planner::plan_limits::PlanLimits;

    /// It is for a step in which each of one machine's 16 tasks takes an element of the same constant.
    fn search_with_constant(bytes: usize) -> Search {
        let mut graph = Graph::default();
        let mut add = |op, inputs: &[_]| graph.add(op, inputs, Default::default()).unwrap().into();
        let table = add(Op::Pure(Pure::Constant(Tensor::zeros(DType::I64, &[bytes / 8]).unwrap())), &[]);
        let replica = add(Op::ReplicaIndex { replicas: 16 }, &[]);
        let element = add(Op::Pure(Gather { axis: 0 }.into()), &[table, replica]);
        let sum = add(Op::ReplicaSum, &[element]);
        let step = Arc::new(Step::prune(&graph, &[], &[sum], &[]).unwrap());
        let task = |index| Task {
            id: TaskId { machine: MachineId(0), index },
            spec: TaskSpec {
                name: String::new(),
                kind: TaskKind::Compute,
                speed: 1.0,
                disk_bytes: 0,
                memory_bytes: 1 << 34,
            },
            used_bytes: 0,
            load: 0.0,
            spare: false,
        };
        let cluster = Cluster { tasks: (0..16).map(task).collect(), ..Cluster::default() };
        let (whole, (cuts, homes, standbys, costs, incumbent)) = (cluster.clone(), Default::default());
        Search {
            job: 0,
            limits: PlanLimits::new(|limit| limit.for_operators()),
            memory_limit: MemoryLimit::default(),
            precedent: None,
            is_recast: false,
            step,
            cuts,
            occupancies: Vec::new(),
            avoided_links: Vec::new(),
            subsets: Vec::new(),
            placer: Placer::Cost,
            homes,
            standbys,
            cluster,
            whole,
            costs,
            incumbent,
        }
    }

    #[test]
    fn a_plan_that_is_too_large_to_send_is_refused() {
        assert!(search_with_constant(1 << 20).run().is_ok());
        let refusal = search_with_constant(64 << 20).run().map(drop).unwrap_err();
        assert!(refusal.error.message.contains("constants") && !refusal.for_now, "{refusal:?}");
    }

    #[test]
    fn a_panic_outside_the_planner_itself_fails_only_its_step() {
        // The step has no variable for these to be the cuts of.
        let search = Search { cuts: vec![Cuts::default()], ..search_with_constant(8) };
        let (priority, is_outranked, is_needed, is_awaited, bytes) = Default::default();
        let job = PlanJob {
            workspace: WorkspaceId(0),
            payer: Subject::EachUser,
            claim: PlanClaim { tenant: 0, priority, is_outranked, is_needed, is_awaited, bytes },
            token: CancelToken::default(),
            work: Work::Search(search),
        };
        assert!(matches!(*job.run().outcome, Outcome::Plan(_, Err(Unplanned { for_now: false, .. }), None)));
    }
}
