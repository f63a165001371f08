//! The parameter machines that are given no new shards, because their hosts keep stalling them.
//!
//! Every step waits for every machine that holds a shard of its tables. Among many, a few stall far more than the rest, and the
//! others lose less by taking their shards than by waiting for them.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use stepwise_graph::TaskKind;
use stepwise_program::{Homes, MachineId};

use super::shard_bytes;
use crate::flow::Flow;
use crate::{Cluster, Costs, Task};

/// With fewer parameter machines than this, all are given shards however their hosts stall them.
const FEWEST_HOLDERS_TO_CHOOSE_AMONG: usize = 32;
/// One parameter machine in this many may be given no shards because its host stalls it.
const HOLDERS_FOR_EACH_SHUNNED: usize = 8;
/// So may up to half of them, if that leaves this many.
const AMPLE_HOLDERS: usize = 64;
/// A parameter machine may be given no new variable's shards if its host steals more than this share of its time.
const UNSTEADY_STOLEN_SHARE: f64 = 0.2;

/// The machines that a step's new variables should do without. There are none unless the rest have memory to spare.
pub(crate) fn shunned_holders(
    flow: &Flow,
    cluster: &Cluster,
    homes: &[Option<Homes>],
) -> BTreeSet<MachineId> {
    let new = flow.graph.variables().iter().zip(homes).filter(|(_, homes)| homes.is_none());
    let bytes: f64 = new.map(|(it, _)| shard_bytes(&[it], 0) as f64 * f64::from(it.shards)).sum();
    let free_bytes: f64 = holders(cluster).map(|task| task.free_bytes() as f64).sum();
    let most = |count: usize| match 4.0 * bytes <= free_bytes {
        true => count.saturating_sub(AMPLE_HOLDERS).clamp(count / HOLDERS_FOR_EACH_SHUNNED, count / 2),
        false => 0,
    };
    worst_holders(cluster, flow.costs, UNSTEADY_STOLEN_SHARE, most)
}

/// The machines that shards should not be moved to for the sake of evenness. They are more than new variables do without, so that
/// a small change in one's stalls moves nothing.
pub fn unsteady_holders(cluster: &Cluster, costs: &Costs) -> BTreeSet<MachineId> {
    worst_holders(cluster, costs, UNSTEADY_STOLEN_SHARE / 2.0, |count| count * 2 / 3)
}

fn worst_holders(
    cluster: &Cluster,
    costs: &Costs,
    least_stolen: f64,
    most: impl Fn(usize) -> usize,
) -> BTreeSet<MachineId> {
    let mut machines = Vec::from_iter(holders(cluster).map(|task| task.id.machine));
    machines.dedup();
    let most = if machines.len() < FEWEST_HOLDERS_TO_CHOOSE_AMONG { 0 } else { most(machines.len()) };
    machines.retain(|&machine| 1.0 - costs.granted_share(machine) > least_stolen);
    machines.sort_by_key(|&machine| Reverse(costs.unsteadiness(machine).to_bits()));
    machines.into_iter().take(most).collect()
}

fn holders(cluster: &Cluster) -> impl Iterator<Item = &Task> {
    cluster.tasks.iter().filter(|task| task.spec.kind == TaskKind::Parameter && !task.spare)
}
