//! The tasks, and what is left of them as a plan takes its share.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use stepwise_graph::TaskKind;
use stepwise_program::{MachineId, TaskId};
use stepwise_trace::lag::CRAWLING_LAG;

use super::Rng;
use super::constraints::Allowed;
use super::roster::machines_to_leave;
use crate::{Cluster, Costs, Task};

/// Whether new shards avoid a machine with this lag. They always bear a mild one.
pub(crate) fn repels_shards(lag: f64, borne_lag: f64) -> bool {
    lag >= CRAWLING_LAG.as_secs_f64().max(borne_lag)
}

/// Tasks are known by their positions in the cluster's list.
pub(super) struct Room<'a> {
    pub cluster: &'a Cluster,
    pub free_bytes: Vec<u64>,
    /// This plan's replicas so far, in seconds a step.
    pub busy: Vec<f64>,
    /// With these, choices are made at random.
    pub rng: Option<Rng>,
    /// Whether each is on a machine that hardly runs, or too small for the batch.
    is_last_resort: Vec<bool>,
    /// Whether each is on a machine that is late, and that it pays to do without.
    pub is_slow: Vec<bool>,
    /// Those of each one's machine.
    pub unsteadiness: Vec<f64>,
    pub speeds: Vec<f64>,
    positions: FxHashMap<TaskId, usize>,
}

impl<'a> Room<'a> {
    pub fn new(cluster: &'a Cluster, rng: Option<Rng>) -> Self {
        let tasks = &cluster.tasks;
        Self {
            cluster,
            free_bytes: tasks.iter().map(Task::free_bytes).collect(),
            busy: vec![0.0; tasks.len()],
            rng,
            is_last_resort: vec![false; tasks.len()],
            is_slow: vec![false; tasks.len()],
            unsteadiness: vec![0.0; tasks.len()],
            speeds: vec![1.0; tasks.len()],
            positions: tasks.iter().enumerate().map(|(position, task)| (task.id, position)).collect(),
        }
    }

    /// Makes the tasks of slow machines, and those that are too small, a last resort. Shards do not mind a lag under `borne_lag`.
    pub fn avoid(&mut self, costs: &Costs, borne_lag: f64) {
        let is_avoided = |id: TaskId| {
            repels_shards(costs.measure(id.machine).lateness, borne_lag) || costs.cramped.contains(&id)
        };
        let left = machines_to_leave(self.cluster, costs);
        self.is_last_resort = self.cluster.tasks.iter().map(|task| is_avoided(task.id)).collect();
        self.is_slow = self.cluster.tasks.iter().map(|task| left.contains(&task.id.machine)).collect();
        self.speeds = self.cluster.tasks.iter().map(|task| costs.measure(task.id.machine).speed).collect();
        self.unsteadiness =
            self.cluster.tasks.iter().map(|task| costs.unsteadiness(task.id.machine)).collect();
    }

    /// Makes these machines' parameter tasks a last resort too.
    pub fn shun_holders(&mut self, machines: &BTreeSet<MachineId>) {
        for (task, is_last_resort) in self.cluster.tasks.iter().zip(&mut self.is_last_resort) {
            *is_last_resort |= task.spec.kind == TaskKind::Parameter && machines.contains(&task.id.machine);
        }
    }

    pub fn position(&self, id: TaskId) -> Option<usize> {
        self.positions.get(&id).copied()
    }

    /// The positions of tasks that are known to be in the cluster.
    pub fn positions(&self, ids: &[TaskId]) -> Vec<usize> {
        ids.iter().map(|id| self.positions[id]).collect()
    }

    pub fn id(&self, task: usize) -> TaskId {
        self.cluster.tasks[task].id
    }

    /// How much longer than on an idle, ordinary task work takes. However loaded a task is, it counts as better
    /// than half of one, so that a plan still spreads over all the tasks before it doubles up on any.
    pub fn slowness(&self, task: usize) -> f64 {
        let task = &self.cluster.tasks[task];
        (1.0 + task.load / (1.0 + task.load)) / task.spec.speed
    }

    /// The share of a task's memory that is taken.
    pub fn fullness(&self, task: usize) -> f64 {
        1.0 - self.free_bytes[task] as f64 / self.cluster.tasks[task].spec.memory_bytes.max(1) as f64
    }

    /// Ever wider sets of the allowed tasks, to be tried in turn: those of the right kind before the others,
    /// and spares only when the rest will not do. Tasks that were asked for by name are all alike, unless they are a last resort.
    pub fn choices(&self, allowed: &Allowed, kind: Option<TaskKind>) -> Vec<Vec<usize>> {
        self.tiers(allowed, kind, |task| self.is_last_resort[task] || self.is_slow[task])
    }

    fn tiers(
        &self,
        allowed: &Allowed,
        kind: Option<TaskKind>,
        is_last_resort: impl Fn(usize) -> bool,
    ) -> Vec<Vec<usize>> {
        stepwise_tensor::cancel::check();
        let tasks = &self.cluster.tasks;
        let tier = |task: usize| match allowed.is_named {
            _ if is_last_resort(task) => 4,
            true => 0,
            false => {
                2 * u8::from(kind.is_some_and(|kind| kind != tasks[task].spec.kind))
                    + u8::from(tasks[task].spare)
            }
        };
        let up_to =
            |limit| allowed.tasks.iter().copied().filter(|&task| tier(task) <= limit).collect::<Vec<_>>();
        let mut choices: Vec<_> = (0..5).map(up_to).filter(|tasks| !tasks.is_empty()).collect();
        choices.dedup();
        choices
    }

    /// [`Self::choices`] for a shard. Compute tasks hold nothing that matters, unless they are named or there are no
    /// others. Nor do shards crowd together to escape a mild lag: a slow machine gets better, and a shard stays where it is put.
    pub fn holders(&self, allowed: &Allowed) -> Vec<Vec<usize>> {
        let holds = |&task: &usize| self.cluster.tasks[task].spec.kind == TaskKind::Parameter;
        let is_last_resort = |task: usize| self.is_last_resort[task];
        if allowed.is_named || !allowed.tasks.iter().any(holds) {
            return self.tiers(allowed, None, is_last_resort);
        }
        let tasks = allowed.tasks.iter().copied().filter(holds).collect();
        self.tiers(&Allowed { tasks, is_named: false }, None, is_last_resort)
    }

    /// The first of [`Self::choices`] in which some tasks have `bytes` free, and only those tasks.
    pub fn with_memory(
        &self,
        allowed: &Allowed,
        kind: Option<TaskKind>,
        bytes: u64,
    ) -> Result<Vec<usize>, String> {
        let roomy = |tasks: Vec<usize>| {
            Vec::from_iter(tasks.into_iter().filter(|&task| self.free_bytes[task] >= bytes))
        };
        self.choices(allowed, kind).into_iter().map(roomy).find(|tasks| !tasks.is_empty()).ok_or_else(|| {
            let most = allowed.tasks.iter().map(|&task| self.free_bytes[task]).max().unwrap_or(0);
            let [bytes, most] = [bytes, most].map(crate::wording::size);
            format!("it needs {bytes} of memory, and no task that it may use has more than {most} free")
        })
    }
}
