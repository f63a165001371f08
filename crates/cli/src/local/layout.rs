//! Which tasks go on which machine.

use std::ops::Range;

use anyhow::ensure;
use clap::Args;
use serde::{Deserialize, Serialize};
use stepwise_graph::Sharding;

/// How large a cluster is.
#[derive(Args, Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    /// How many tasks hold shards
    #[arg(long, value_name = "COUNT", default_value_t = 2)]
    pub parameter_tasks: usize,
    /// How many tasks only compute
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    pub compute_tasks: usize,
    /// How many machines to pose as. They share nothing but TCP, and each has one kind of task
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub machines: u32,
    /// How many more machines to hold in reserve, each able to replace any other
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub spares: u32,
}

/// One machine, and the numbers of its tasks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    pub name: String,
    pub parameter: Range<usize>,
    pub compute: Range<usize>,
    pub spare: bool,
}

impl Machine {
    /// A machine whose name and tasks follow on from the last of `others`.
    pub fn after(others: &[Self], parameter_tasks: usize, compute_tasks: usize, spare: bool) -> Self {
        let (parameter, compute) =
            others.last().map_or((0, 0), |last| (last.parameter.end, last.compute.end));
        Self {
            name: format!("machine-{}", others.len()),
            parameter: parameter..parameter + parameter_tasks,
            compute: compute..compute + compute_tasks,
            spare,
        }
    }
}

impl Size {
    pub fn layout(&self) -> anyhow::Result<Vec<Machine>> {
        let mut counts = self.task_counts()?;
        let largest = counts.iter().fold((0, 0), |most, counts| (counts.0.max(most.0), counts.1.max(most.1)));
        counts.extend(std::iter::repeat_n(largest, self.spares as usize));
        let mut machines = Vec::new();
        for (index, (parameter, compute)) in (0..).zip(counts) {
            machines.push(Machine::after(&machines, parameter, compute, index >= self.machines));
        }
        Ok(machines)
    }

    /// Each machine's parameter and compute tasks. The kinds get machines in proportion to their numbers.
    fn task_counts(&self) -> anyhow::Result<Vec<(usize, usize)>> {
        let (parameter, compute, machines) =
            (self.parameter_tasks, self.compute_tasks, self.machines as usize);
        let tasks = parameter + compute;
        ensure!((1..=tasks).contains(&machines), "{tasks} tasks cannot make {machines} machines");
        if machines == 1 {
            return Ok(vec![(parameter, compute)]);
        }
        let fewest = machines.saturating_sub(compute).max(parameter.min(1));
        let most = parameter.min(machines - compute.min(1));
        let for_parameter = ((machines * parameter + tasks / 2) / tasks).clamp(fewest, most) as u32;
        let spread =
            |rows, shards| (0..shards).map(move |index| Sharding::even(rows, shards).range(index).len());
        let holding = spread(parameter, for_parameter).map(|count| (count, 0));
        Ok(holding.chain(spread(compute, self.machines - for_parameter).map(|count| (0, count))).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_main_job_gets_eight_tasks_a_machine_and_spares_that_can_replace_any() {
        let layout =
            Size { parameter_tasks: 80, compute_tasks: 400, machines: 60, spares: 2 }.layout().unwrap();
        let counts: Vec<_> =
            layout.iter().map(|it| (it.parameter.len(), it.compute.len(), it.spare)).collect();
        assert_eq!(
            counts,
            [vec![(8, 0, false); 10], vec![(0, 8, false); 50], vec![(8, 8, true); 2]].concat()
        );
    }

    #[test]
    fn every_task_has_one_machine_and_no_machine_is_empty() {
        for (parameter_tasks, compute_tasks) in (0..12).flat_map(|p| (0..12).map(move |c| (p, c))) {
            let size = |machines| Size { parameter_tasks, compute_tasks, machines, spares: 0 };
            let tasks = (parameter_tasks + compute_tasks) as u32;
            assert!(size(0).layout().is_err() && size(tasks + 1).layout().is_err());
            for machines in 1..=tasks {
                let layout = size(machines).layout().unwrap();
                assert_eq!(layout.len(), machines as usize);
                assert!(layout.iter().flat_map(|it| it.parameter.clone()).eq(0..parameter_tasks));
                assert!(layout.iter().flat_map(|it| it.compute.clone()).eq(0..compute_tasks));
                assert!(layout.iter().all(|it| it.parameter.len() + it.compute.len() > 0));
            }
        }
    }
}
