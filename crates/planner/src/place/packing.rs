//! The same replicas on fewer and steadier machines.
//!
//! A step waits for the latest of all its machines, and each machine sends a whole gradient of every dense variable. So light
//! replicas on many machines can be slower than on some of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stepwise_program::{Place, TaskId};

use super::Placement;
use crate::flow::Flow;
use crate::{Cluster, Costs};

/// Replicas on no more machines than this stay where they are.
const MOST_MACHINES_UNPACKED: usize = 12;

impl Placement {
    /// Raises the replicas on each machine to a power of two, so that at least a third of their machines are left out. Gives `None`
    /// if the stalls that this avoids would not even make up for the longer work.
    pub fn packed(&self, flow: &Flow, cluster: &Cluster) -> Option<Self> {
        flow.costs.has_late_machines().then_some(())?;
        let (mut placement, mut packed) = (self.clone(), FxHashMap::default());
        for spread in placement.spreads.iter_mut().flatten() {
            if let Some(new) =
                packed.entry(Arc::as_ptr(spread)).or_insert_with(|| pack(spread, cluster, flow.costs))
            {
                *spread = new.clone();
            }
        }
        (placement.work_and_stalls(flow) < self.work_and_stalls(flow)).then_some(placement)
    }

    /// The seconds that the replicas take on an average machine, and those that a step loses to late machines.
    fn work_and_stalls(&self, flow: &Flow) -> f64 {
        let mut machines = BTreeMap::from_iter(self.homes.iter().flatten().map(|home| (home.machine, 1.0)));
        let mut seconds = 0.0;
        for (id, spread) in flow.nodes().filter_map(|(id, _)| Some((id, self.spreads[id.index()].as_ref()?)))
        {
            let hosts =
                Vec::from_iter(spread.chunk_by(|a, b| a.machine == b.machine).map(|it| it[0].machine));
            seconds += (flow.seconds(id) + flow.costs.instruction_seconds) * spread.len() as f64
                / hosts.len() as f64;
            machines.extend(hosts.into_iter().map(|host| (host, 1.0)));
        }
        seconds / flow.costs.machine_cores.map_or(1.0, f64::from)
            + flow.costs.lateness(&machines) / f64::from(flow.overlap)
    }
}

/// The best machines come last, as owners do.
fn pack(spread: &[TaskId], cluster: &Cluster, costs: &Costs) -> Option<Arc<[TaskId]>> {
    let mut tasks = spread.to_vec();
    tasks.sort_unstable();
    let mut machines = Vec::from_iter(tasks.chunk_by(|a, b| a.machine == b.machine));
    if machines.len() <= MOST_MACHINES_UNPACKED {
        return None;
    }
    let each = (3 * spread.len()).div_ceil(2 * machines.len()).next_power_of_two();
    machines.sort_by_cached_key(|tasks| slowness(tasks, cluster, costs).to_bits());
    machines.truncate(spread.len().div_ceil(each));
    machines.reverse();
    let filled =
        machines.iter().flat_map(|tasks| (0..each).map(|replica| tasks[replica * tasks.len() / each]));
    Some(filled.take(spread.len()).collect())
}

/// Ranks the machine of some replicas by its stalls, its other work, and what their tasks can do.
fn slowness(replicas: &[TaskId], cluster: &Cluster, costs: &Costs) -> f64 {
    let tasks =
        Vec::from_iter(replicas.chunk_by(TaskId::eq).filter_map(|it| cluster.task(Place::Task(it[0]))));
    let (count, cores) = (tasks.len() as f64, costs.machine_cores.map_or(f64::INFINITY, f64::from));
    let capacity = tasks.iter().map(|task| task.spec.speed).sum::<f64>() * cores.min(count) / count;
    (1.0 + costs.unsteadiness(replicas[0].machine) + tasks.iter().map(|task| task.load).sum::<f64>())
        / capacity
}
