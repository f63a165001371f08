//! How much of each task's time the installed plans want, so that a new plan can go where the others are not.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::TaskId;
use stepwise_protocol::PlanId;
use stepwise_tensor::kernels::random::hash;

/// A plan's activity is averaged over about this long. A new plan counts as busy until it has had time to show otherwise.
const MEMORY: Duration = Duration::from_secs(10);
/// Plans that are made at the same moment see the same idle tasks. Each is shown a different trace of demand on every
/// task, up to this much, so that they do not all choose the first.
const TIE_BREAK: f64 = 0.004;
/// A plan is out of date if demand that it did not see would make its steps longer by this share.
const MOST_UNSEEN_DELAY: f64 = 0.4;

#[derive(Debug, Default)]
pub(crate) struct Demand {
    installed: BTreeMap<PlanId, PlanDemand>,
    /// Plans that have been made and not yet installed, by the planner's job.
    reserved: BTreeMap<u64, PlanDemand>,
}

#[derive(Debug)]
struct PlanDemand {
    /// The share of each task's time that it takes while it has steps in flight.
    utilization: Vec<(TaskId, f64)>,
    /// The share of the time that it has had steps in flight, as of `at`.
    activity: f64,
    at: Duration,
}

impl PlanDemand {
    fn activity(&self, now: Duration) -> f64 {
        self.activity * decay(now - self.at)
    }
}

fn decay(elapsed: Duration) -> f64 {
    (-elapsed.div_duration_f64(MEMORY)).exp()
}

impl Demand {
    pub fn add(&mut self, plan: PlanId, utilization: Vec<(TaskId, f64)>, now: Duration) {
        self.installed.insert(plan, PlanDemand { utilization, activity: 1.0, at: now });
    }

    /// Counts a plan from when it is made, so that steps which are compiled together see each other's.
    pub fn reserve(&mut self, job: u64, utilization: Vec<(TaskId, f64)>, now: Duration) {
        self.reserved.retain(|_, demand| now - demand.at < MEMORY);
        self.reserved.insert(job, PlanDemand { utilization, activity: 1.0, at: now });
    }

    pub fn release(&mut self, job: u64) {
        self.reserved.remove(&job);
    }

    pub fn remove(&mut self, plan: PlanId) {
        self.installed.remove(&plan);
    }

    /// Replaces a plan's estimates by those from its measured costs.
    pub fn revise(&mut self, plan: PlanId, utilization: &[(TaskId, f64)]) {
        self.installed.entry(plan).and_modify(|demand| demand.utilization = utilization.to_vec());
    }

    /// Notes that a step which was launched at that time has just committed.
    pub fn note_step(&mut self, plan: PlanId, launched: Duration, now: Duration) {
        if let Some(demand) = self.installed.get_mut(&plan) {
            demand.activity = demand.activity(now) + 1.0 - decay(now - launched.max(demand.at));
            demand.at = now;
        }
    }

    /// Whether a plan with this utilization would be much slower than it was thought to be when the others' demand was `seen`.
    pub fn has_grown_on(
        &self,
        utilization: &[(TaskId, f64)],
        seen: &BTreeMap<TaskId, f64>,
        own: Option<PlanId>,
        now: Duration,
    ) -> bool {
        let current = self.of_others(own, now);
        let stretch = |demand: &BTreeMap<TaskId, f64>, task| 1.0 + demand.get(task).copied().unwrap_or(0.0);
        utilization.iter().any(|(task, share)| {
            share * (stretch(&current, task) / stretch(seen, task) - 1.0) > MOST_UNSEEN_DELAY
        })
    }

    /// What all plans but `own` want of each task. It is above 1 if together they want more than the task has.
    pub fn of_others(&self, own: Option<PlanId>, now: Duration) -> BTreeMap<TaskId, f64> {
        let mut totals = BTreeMap::new();
        let installed =
            self.installed.iter().filter(|(plan, _)| Some(**plan) != own).map(|(_, demand)| demand);
        for demand in installed.chain(self.reserved.values()) {
            let activity = demand.activity(now);
            demand
                .utilization
                .iter()
                .for_each(|&(task, share)| *totals.entry(task).or_default() += share * activity);
        }
        totals
    }
}

/// Makes equally busy tasks differ a little, in a way that depends on the seed. The tasks of one machine stay closer to
/// each other than to the rest, so that a plan still keeps to few machines.
pub(crate) fn break_ties(demand: &mut BTreeMap<TaskId, f64>, tasks: impl Iterator<Item = TaskId>, seed: u64) {
    let draw = |key: u64| (hash(hash(seed) ^ key) >> 11) as f64 / (1u64 << 53) as f64;
    for task in tasks {
        let machine = u64::from(task.machine.0) << 32;
        *demand.entry(task).or_default() +=
            TIE_BREAK * (0.9 * draw(machine) + 0.1 * draw(machine + 1 + u64::from(task.index)));
    }
}

#[cfg(test)]
mod tests {
    use stepwise_program::MachineId;

    use super::*;

    #[test]
    fn a_plan_is_out_of_date_if_another_has_taken_a_task_that_it_keeps_busy() {
        let (task, mut demand) = (TaskId { machine: MachineId(0), index: 0 }, Demand::default());
        let (before, now) = (BTreeMap::new(), Duration::ZERO);
        demand.add(PlanId(1), vec![(task, 1.0)], now);
        assert!(demand.has_grown_on(&[(task, 0.9)], &before, None, now));
        assert!(!demand.has_grown_on(&[(task, 0.1)], &before, None, now));
        assert!(!demand.has_grown_on(&[(task, 0.9)], &demand.of_others(None, now), None, now));
        assert!(!demand.has_grown_on(&[(task, 0.9)], &before, Some(PlanId(1)), now));
        demand.reserve(7, vec![(task, 1.0)], now);
        assert!(demand.has_grown_on(&[(task, 0.9)], &before, Some(PlanId(1)), now));
        demand.release(7);
        assert!(!demand.has_grown_on(&[(task, 0.9)], &before, Some(PlanId(1)), now));
    }

    #[test]
    fn only_other_plans_count_and_only_while_they_run() {
        let (task, mut demand) = (TaskId { machine: MachineId(0), index: 0 }, Demand::default());
        (1..=3).for_each(|plan| demand.add(PlanId(plan), vec![(task, 0.5)], Duration::ZERO));
        assert_eq!(demand.of_others(Some(PlanId(1)), Duration::ZERO)[&task], 1.0);
        for second in 1..=60 {
            let now = Duration::from_secs(second);
            demand.note_step(PlanId(2), now.saturating_sub(Duration::from_secs(3)), now);
        }
        assert!((demand.of_others(Some(PlanId(1)), Duration::from_secs(60))[&task] - 0.5).abs() < 0.01);
    }
}
