//! Places a step as its precedent did, and moves only what has lost its task.

use std::sync::Arc;

use std::collections::{BTreeMap, BTreeSet};
use stepwise_graph::NodeId;

use stepwise_program::{Backup, Choices, Homes, Hub, TaskId};

use super::constraints::Constraints;
use super::roster::FOR_AN_INCUMBENT;
use super::{Incumbents, Placement, Room, choose_root, replicas};
use crate::flow::Flow;
use crate::{Cluster, Precedent};

/// What becomes of a precedent's replicas.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Replicas {
    /// Each stays on its task if it can.
    Stay,
    /// They go to the machines that are now the best, in the shares that now suit those. Unless the client has fixed the number of
    /// `machines`, those are only about as many as the precedent had.
    Recast { machines: Option<u32> },
}

/// Gives `None` if the precedent does not suit the step or the cluster, and then a search has to find out why.
pub(crate) fn repair(
    flow: &Flow,
    cluster: &Cluster,
    homes: &[Option<Homes>],
    (precedent, replicas): (&Precedent, Replicas),
) -> Option<Placement> {
    let homes: Vec<Homes> = homes.iter().cloned().collect::<Option<_>>()?;
    let mut room = Room::new(cluster, None);
    if cluster.tasks.is_empty() || homes.iter().flatten().any(|&home| room.position(home).is_none()) {
        return None;
    }
    room.avoid(flow.costs, 0.0);
    let mut constraints = Constraints::resolve(flow, cluster).ok()?;
    constraints.settle_variables(flow, &room, &homes).ok()?;
    let weight = if replicas == Replicas::Stay { 0.0 } else { FOR_AN_INCUMBENT };
    let (set_aside, incumbents) = (BTreeSet::new(), Incumbents { hubs: precedent.hubs.clone(), weight });
    let spreads = match replicas {
        Replicas::Stay => replicas::place(flow, &mut room, &mut constraints, Some(precedent)).ok()?,
        Replicas::Recast { machines } => {
            let kept = BTreeSet::from_iter(precedent.spreads.iter().flat_map(|(_, spread)| spread));
            let kept = Vec::from_iter(kept.into_iter().filter_map(|&task| room.position(task)));
            kept.into_iter().for_each(|task| room.unsteadiness[task] *= FOR_AN_INCUMBENT);
            let spreads = replicas::place(flow, &mut room, &mut constraints, None).ok()?;
            let (root, homes, tasks, free_bytes) =
                (cluster.tasks[0].id.machine, Vec::new(), Vec::new(), Vec::new());
            let (set_aside, incumbents) = (set_aside.clone(), incumbents.clone());
            let even = Placement { root, homes, spreads, tasks, free_bytes, set_aside, incumbents };
            let widest = even.within(machines, precedent.choices, Some(precedent), flow, cluster);
            let chosen =
                if machines.is_none() { widest.packed_like(precedent, flow, cluster) } else { widest };
            chosen.with_shares(flow, cluster).spreads
        }
    };
    let root = choose_root(flow, &mut room, &homes, &spreads, precedent.choices.cover);
    let mut substitutes = substitutes(&room, &constraints, &homes, precedent);
    if replicas != Replicas::Stay {
        substitutes.extend(following_replicas(precedent, &homes, &spreads));
    }
    let mut tasks = vec![None; flow.id_limit()];
    for (id, _) in flow.nodes().filter(|&(id, _)| flow.needs_task(id)) {
        let before = (*precedent.tasks.get(id.index())?)?;
        let task = match constraints.allowed(constraints.anchor(id)) {
            None => substitutes[&before],
            Some(allowed) => {
                let suits = |task: &TaskId| room.position(*task).is_some_and(|task| allowed.contains(task));
                let kept = [substitutes[&before], before].into_iter().find(suits);
                kept.unwrap_or_else(|| room.id(room.choices(allowed, None)[0][0]))
            }
        };
        tasks[id.index()] = Some(task);
    }
    Some(Placement { root, homes, spreads, tasks, free_bytes: room.free_bytes, set_aside, incumbents })
}

/// For each task of a machine that has been left with no replica and no shard, the task that now has one of its replicas.
fn following_replicas(
    precedent: &Precedent,
    homes: &[Homes],
    spreads: &[Option<Arc<[TaskId]>>],
) -> Vec<(TaskId, TaskId)> {
    let pairs = precedent
        .spreads
        .iter()
        .filter_map(|(id, before)| Some((before, spreads.get(id.index())?.as_ref()?)));
    let pairs =
        Vec::from_iter(pairs.flat_map(|(before, now)| before.iter().copied().zip(now.iter().copied())));
    let used = homes.iter().flatten().chain(pairs.iter().map(|(_, now)| now));
    let used = BTreeSet::from_iter(used.map(|task| task.machine));
    pairs.into_iter().filter(|(before, _)| !used.contains(&before.machine)).collect()
}

/// For each task that had single operations, the task that is to have them now. They follow a task's shards if all of those have
/// gone elsewhere. Otherwise, if the task is gone or to be avoided, they go to one with as few others' as possible.
fn substitutes(
    room: &Room,
    constraints: &Constraints,
    homes: &[Homes],
    precedent: &Precedent,
) -> BTreeMap<TaskId, TaskId> {
    let holders: BTreeSet<_> = homes.iter().flatten().collect();
    let pairs = precedent.homes.iter().zip(homes).filter(|(old, new)| old.len() == new.len());
    let followed: BTreeMap<_, _> =
        pairs.flat_map(|(old, new)| old.iter().zip(new)).filter(|(old, _)| !holders.contains(old)).collect();
    let used: BTreeSet<TaskId> = precedent.tasks.iter().flatten().copied().collect();
    let fit: BTreeSet<_> =
        room.choices(&constraints.anywhere, None)[0].iter().map(|&task| room.id(task)).collect();
    let mut vacant: Vec<_> = fit.iter().copied().collect();
    vacant.sort_by_key(|task| (used.contains(task), holders.contains(task)));
    let mut vacant = vacant.into_iter().cycle();
    let substitute = |task: &TaskId| match followed.get(task) {
        Some(&&home) => (*task, home),
        None if fit.contains(task) || holders.contains(task) => (*task, *task),
        None => (*task, vacant.next().expect("the cluster has tasks")),
    };
    used.iter().map(substitute).collect()
}

impl Placement {
    /// What a later repair needs of a plan that has this placement, and should take these `seconds` a step.
    pub fn precedent(
        &self,
        choices: Choices,
        (backups, hubs): (&[Backup], &BTreeSet<Hub>),
        seconds: f64,
    ) -> Precedent {
        let mut spreads: Vec<(NodeId, &Arc<[TaskId]>)> = Vec::new();
        for (id, spread) in (0..).map(NodeId).zip(&self.spreads) {
            let is_new = |spread: &&_| !spreads.iter().any(|(_, other)| Arc::ptr_eq(spread, other));
            spreads.extend(spread.as_ref().filter(is_new).map(|spread| (id, spread)));
        }
        Precedent {
            homes: self.homes.clone(),
            spreads: spreads.into_iter().map(|(id, spread)| (id, spread.to_vec())).collect(),
            tasks: self.tasks.clone(),
            choices,
            backups: backups.to_vec(),
            hubs: hubs.clone(),
            seconds,
        }
    }
}
