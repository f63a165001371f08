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

#[derive(Debug, Default)]
pub(crate) struct Demand(BTreeMap<PlanId, PlanDemand>);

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
        self.0.insert(plan, PlanDemand { utilization, activity: 1.0, at: now });
    }

    pub fn remove(&mut self, plan: PlanId) {
        self.0.remove(&plan);
    }

    /// Replaces a plan's estimates by those from its measured costs.
    pub fn revise(&mut self, plan: PlanId, utilization: &[(TaskId, f64)]) {
        self.0.entry(plan).and_modify(|demand| demand.utilization = utilization.to_vec());
    }

    /// Notes that a step which was launched at that time has just committed.
    pub fn note_step(&mut self, plan: PlanId, launched: Duration, now: Duration) {
        if let Some(demand) = self.0.get_mut(&plan) {
            demand.activity = demand.activity(now) + 1.0 - decay(now - launched.max(demand.at));
            demand.at = now;
        }
    }

    /// What all plans but `own` want of each task. It is above 1 if together they want more than the task has.
    pub fn of_others(&self, own: Option<PlanId>, now: Duration) -> BTreeMap<TaskId, f64> {
        let mut totals = BTreeMap::new();
        for (_, demand) in self.0.iter().filter(|(plan, _)| Some(**plan) != own) {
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
