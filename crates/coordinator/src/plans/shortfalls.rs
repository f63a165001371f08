//! Plans a step again when it has run out of memory by itself, with nothing beside it.
//!
//! The planner's count of memory is an estimate, since a task runs whatever is ready and kernels need room of their own. So the
//! next search is shown less of the task that ran short. The step ends in a placement that runs, or is refused.

use std::sync::Arc;

use stepwise_planner::Cluster;
use stepwise_program::{Cover, Exchange, Placer, TaskId};
use stepwise_protocol::PlanId;

use super::{Plans, Route};
use crate::planner::Fingerprint;

/// A step is planned again at most this many times before it is refused.
const MOST_SHORTFALLS: usize = 8;
/// After this many, the step has only moved among tasks that are alike, so each further one counts for all of that size.
const SHORTFALLS_OF_ONE_TASK: usize = 2;

/// If more of a plan's steps fit at once, the tensors that the planner counts are small, and a batch is the likelier cause.
const TIGHT_IN_FLIGHT: u32 = 4;

/// A task lets steps pass its limit by one part in this many.
const SLACK: u64 = 16;

/// The tasks on which one compiled step has run short, in order.
#[derive(Debug, Default)]
pub(super) struct Shortfalls {
    tasks: Vec<TaskId>,
    /// Whether the planner has found no placement in what they leave.
    is_hopeless: bool,
    /// Whether the planner is shown what tasks allow beyond their limits.
    has_slack: bool,
    /// Whether a plan has been made while machines were away.
    pub has_lacked_workers: bool,
    /// Whether its backups have taken memory that it needed.
    forgoes_backups: bool,
}

impl Shortfalls {
    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    /// Notes that a search has failed, and says whether these may be why. If so, the next is shown the cluster as it is.
    pub fn excuse_refusal(&mut self) -> bool {
        let were_counted = !std::mem::take(&mut self.tasks).is_empty();
        self.is_hopeless |= were_counted;
        were_counted
    }

    /// Has later searches count on the tasks' slack. False if they already do.
    ///
    /// Rule: a step that has run is not refused for the little more that it needs once standbys have become homes.
    pub fn take_slack(&mut self) -> bool {
        !std::mem::replace(&mut self.has_slack, true)
    }

    /// What the planner is asked for, given what the client asked for.
    pub fn placer(&self, asked: Placer) -> Placer {
        let exchange = asked.exchange().filter(|_| self.forgoes_backups);
        exchange.map_or(asked, |it| Placer::Exchange(Exchange { cover: Some(Cover::None), ..it }))
    }

    /// Takes a third of a task's free memory away for each shortfall.
    pub fn apply(&self, mut cluster: Cluster) -> Cluster {
        for task in cluster.tasks.iter_mut().filter(|_| self.has_slack) {
            task.used_bytes = task.used_bytes.saturating_sub(task.spec.memory_bytes / SLACK);
        }
        for (round, &short) in self.tasks.iter().enumerate() {
            let size = cluster.tasks.iter().find(|task| task.id == short).map(|task| task.spec.memory_bytes);
            for task in &mut cluster.tasks {
                if task.id == short || round >= SHORTFALLS_OF_ONE_TASK && Some(task.spec.memory_bytes) == size
                {
                    task.used_bytes += task.spec.memory_bytes.saturating_sub(task.used_bytes) / 3;
                }
            }
        }
        cluster
    }
}

impl Plans {
    pub fn may_spill(&self, fingerprint: Fingerprint) -> bool {
        self.entries.get(&fingerprint).is_some_and(|entry| entry.may_spill)
    }

    /// Lets tasks that lack room move the values that a step replaces to disk. False if they already may.
    pub fn allow_spilling(&mut self, fingerprint: Fingerprint) -> bool {
        !std::mem::replace(&mut self.entry(fingerprint).may_spill, true)
    }

    /// Drops the plan of a step that does not fit a task. False if no other is worth trying. The next run of the step then starts
    /// afresh, since there may be more room by then.
    pub fn plan_with_less_of(&mut self, fingerprint: Fingerprint, task: TaskId) -> bool {
        let entry = self.entry(fingerprint);
        if entry.shortfalls.is_hopeless || entry.shortfalls.tasks.len() >= MOST_SHORTFALLS {
            entry.shortfalls = Shortfalls::default();
            // Any plan that was made with less room is replaced in the background.
            entry.layout.iter_mut().for_each(|layout| layout.growth = 0);
            return false;
        }
        let is_tight = entry.route().is_some_and(|route| route.memory.one_in <= TIGHT_IN_FLIGHT);
        if !is_tight && !entry.compiled.has_fixed_sizes() {
            return false;
        }
        entry.shortfalls.tasks.push(task);
        self.drop_plan(fingerprint);
        true
    }

    pub fn has_lacked_workers(&self, fingerprint: Fingerprint) -> bool {
        self.entries.get(&fingerprint).is_some_and(|entry| entry.shortfalls.has_lacked_workers)
    }

    /// Drops the plan of a step that may have been short only of the machines that are now back.
    pub fn plan_with_all_workers(&mut self, fingerprint: Fingerprint) {
        self.entry(fingerprint).shortfalls.has_lacked_workers = false;
        self.drop_plan(fingerprint);
    }

    /// Drops a plan whose steps run singly and still do not fit, if a guest may have had the room. Its successors have no backups.
    pub fn plan_without_backups(&mut self, fingerprint: Fingerprint, plan: PlanId, task: TaskId) -> bool {
        let is_to_blame = |route: &&Arc<Route>| {
            route.plan == plan
                && self.runs_singly(route)
                && route.redundancy.backups().any(|(_, host)| host == task.machine)
        };
        let is_to_blame =
            self.entries.get(&fingerprint).and_then(|it| it.route()).filter(is_to_blame).is_some();
        if !is_to_blame || std::mem::replace(&mut self.entry(fingerprint).shortfalls.forgoes_backups, true) {
            return false;
        }
        self.drop_plan(fingerprint);
        true
    }

    fn drop_plan(&mut self, fingerprint: Fingerprint) {
        let entry = self.entry(fingerprint);
        (entry.layout, entry.outdated, entry.precedent, entry.tuning.trial) = (None, None, None, None);
        self.retire(fingerprint);
        self.planning.take_if(|planning| planning.is_of(fingerprint));
    }
}
