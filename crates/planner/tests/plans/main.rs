//! Plans, checked for their structure and run in one process against the serial interpreter.

mod backups;
mod bags;
mod chain;
mod delay;
mod equivalence;
mod models;
mod overlap;
mod patch;
mod pipeline;
mod placement;
mod random_graph;
mod random_trainer;
mod recast;
mod repair;
mod runner;
mod scale;
mod shape;
mod sketch;
mod streams;
mod validate;
mod wide;

use std::sync::Arc;

use stepwise_graph::{GraphError, Step, TaskKind};
use stepwise_planner::{Cluster, Costs, Measure, Plan, Request, Task};
use stepwise_program::{Homes, MachineId, Placer, TaskId, TaskSpec};

/// Parameter machines and then compute machines, of `per_machine` tasks each.
fn cluster(parameter_tasks: usize, compute_tasks: usize, per_machine: usize) -> Cluster {
    let mut tasks = Vec::new();
    let kinds =
        [(TaskKind::Parameter, "parameter", parameter_tasks), (TaskKind::Compute, "compute", compute_tasks)];
    for (kind, name, count) in kinds {
        let first_machine = tasks.last().map_or(0, |task: &Task| task.id.machine.0 + 1);
        tasks.extend((0..count).map(|n| Task {
            id: TaskId {
                machine: MachineId(first_machine + (n / per_machine) as u32),
                index: (n % per_machine) as u16,
            },
            spec: TaskSpec {
                name: format!("{name}-{n}"),
                kind,
                speed: 1.0,
                disk_bytes: 0,
                memory_bytes: 1 << 30,
            },
            used_bytes: 0,
            load: 0.0,
            spare: false,
        }));
    }
    Cluster { tasks, ..Cluster::default() }
}

/// Plans a step whose variables are all new, and validates the plan.
fn plan_with(
    step: &Step,
    cluster: &Cluster,
    placer: Placer,
    costs: &Costs,
) -> Result<(Plan, Vec<Homes>), GraphError> {
    let homes = vec![None; step.graph.variables().len()];
    let (plan, homes) = stepwise_planner::plan(&Request {
        step,
        cluster,
        homes: &homes,
        standbys: &[],
        placer,
        costs,
        memory_limit: &Default::default(),
    })?;
    validate::validate(&plan, step, cluster, &homes);
    Ok((plan, homes))
}

fn plan(step: &Step, cluster: &Cluster) -> (Plan, Vec<Homes>) {
    plan_with(step, cluster, Placer::Cost, &Costs::default()).unwrap()
}

/// The measures of machines that are so many seconds late, by id.
fn late(seconds: impl IntoIterator<Item = f64>) -> Arc<[Measure]> {
    seconds.into_iter().map(|lateness| Measure { lateness, speed: 1.0 }).collect()
}
