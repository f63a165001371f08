//! Finds tasks: for variables first, then for replicas, and last for single operations, which fit around both.

mod affinity;
mod constraints;
mod copies;
mod incumbents;
mod repair;
mod replicas;
mod room;
mod roster;
mod shards;
mod shares;
mod singles;
mod tables;
mod variables;

use std::collections::BTreeSet;
use std::sync::Arc;

pub(crate) use constraints::Anchor;
use constraints::Constraints;
pub(crate) use copies::place_standbys;
pub use copies::{MissingCopy, place_copies, standby_beside};
pub(crate) use incumbents::Incumbents;
pub(crate) use repair::{Replicas, repair};
use room::Room;
pub(crate) use room::repels_shards;
pub(crate) use roster::shunned_holders;
pub use roster::unsteady_holders;
pub use shards::place_shards;
pub(crate) use shards::shard_bytes;
use singles::Setting;
use stepwise_graph::{GraphError, Origin};
use stepwise_program::{Cover, Homes, MachineId, Placer, TaskId};
pub use tables::crowded_share;

pub(crate) use self::shares::MACHINES_FOR_EACH_SPARED;
use crate::Cluster;
use crate::flow::Flow;
use crate::rng::Rng;

/// Where everything runs.
#[derive(Clone)]
pub(crate) struct Placement {
    /// The machine at which feeds enter and fetches leave.
    pub root: MachineId,
    /// For each variable.
    pub homes: Vec<Homes>,
    /// For each node that has replicas or gathers from them, the task of each replica.
    pub spreads: Vec<Option<Arc<[TaskId]>>>,
    /// For each node that needs one task.
    pub tasks: Vec<Option<TaskId>>,
    /// For each task of the cluster, the memory that shards leave for steps.
    pub free_bytes: Vec<u64>,
    /// The machines that packed replicas leave to owners.
    pub set_aside: BTreeSet<MachineId>,
    pub incumbents: Incumbents,
}

/// New shards avoid the `shunned` machines, and those that lag by `borne_lag` or more. If `is_cautious`, it allows memory for every tensor at once.
pub(crate) fn place(
    flow: &Flow,
    cluster: &Cluster,
    homes: &[Option<Homes>],
    shunned: &BTreeSet<MachineId>,
    borne_lag: f64,
    (placer, cover): (Placer, Cover),
    is_cautious: bool,
) -> Result<Placement, GraphError> {
    if cluster.tasks.is_empty() {
        let message = "the cluster has no tasks".into();
        return Err(GraphError { operation: "step".into(), origin: Origin::default(), message });
    }
    let mut room = Room::new(cluster, Rng::of(placer));
    room.avoid(flow.costs, borne_lag);
    room.shun_holders(shunned);
    let mut constraints = Constraints::resolve(flow, cluster)?;
    let affinity = affinity::Affinity::find(flow);
    let drifters = if placer == Placer::Cost {
        variables::drifters(flow, &constraints, &affinity, homes)
    } else {
        Vec::new()
    };
    let homes = variables::place(flow, &mut room, &constraints, &affinity, homes)?;
    constraints.settle_variables(flow, &room, &homes)?;
    let spreads = replicas::place(flow, &mut room, &mut constraints, None)?;
    let root = choose_root(flow, &mut room, &homes, &spreads, cover);
    let placement = Placement {
        root,
        homes,
        spreads,
        tasks: Vec::new(),
        free_bytes: cluster
            .tasks
            .iter()
            .zip(&room.free_bytes)
            .map(|(it, &free)| it.spec.room_for_steps(free))
            .collect(),
        set_aside: BTreeSet::new(),
        incumbents: Incumbents::default(),
    };
    let affinity = Some(&affinity).filter(|_| placer == Placer::Cost);
    let mut setting = Setting {
        flow,
        constraints: &constraints,
        affinity,
        placement: &placement,
        drifters: &drifters,
        is_cautious,
    };
    if let Some(placement) = singles::place(setting, &mut room, placer)? {
        return Ok(placement);
    }
    // The variables fit nowhere that the search took them, so they keep the homes that they were first given.
    setting.drifters = &[];
    Ok(singles::place(setting, &mut room, placer)?.expect("only variables that move can fail to fit"))
}

/// The root is best with the dense variables: the step starts there, and what it fetches can come back with the gradients.
///
/// Feeds would crowd that machine's link. They enter beside a table that is spread over several machines, since each of those has a
/// frame for every replica's anyway, and launches then pass through no replica's machine. Failing that they enter beside replicas. So they
/// do where all share one host, since the holders' agents are the busiest there. But the root can have no backup.
fn choose_root(
    flow: &Flow,
    room: &mut Room,
    homes: &[Homes],
    spreads: &[Option<Arc<[TaskId]>>],
    cover: Cover,
) -> MachineId {
    let tasks = &room.cluster.tasks;
    if let Some(rng) = &mut room.rng {
        return tasks[rng.below(tasks.len())].id.machine;
    }
    let late_first = |(variable, homes): &(usize, &Homes)| (homes.len() > 1, !flow.late_variables[*variable]);
    let home = homes.iter().enumerate().min_by_key(late_first).map(|(_, homes)| homes[0]);
    let replica = spreads.iter().flatten().next().map(|spread| spread[0]);
    let replica = replica.filter(|_| cover == Cover::None || home.is_none());
    let idlest = tasks.iter().min_by(|a, b| a.spare.cmp(&b.spare).then(a.load.total_cmp(&b.load)));
    let is_spread = |tasks: &[TaskId]| tasks.iter().any(|task| task.machine != tasks[0].machine);
    let table = homes.iter().find(|it| is_spread(it) && spreads.iter().flatten().any(|it| is_spread(it)));
    let table = table.filter(|_| flow.costs.shared_cores.is_none());
    let beside_table =
        table.and_then(|it| it.iter().rfind(|it| Some(it.machine) != home.map(|it| it.machine)));
    let task =
        if flow.feeds.is_empty() { home.or(replica) } else { beside_table.copied().or(replica).or(home) };
    task.or(idlest.map(|task| task.id)).expect("the cluster has tasks").machine
}
