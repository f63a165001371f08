//! Places a step as its precedent did, and moves only what has lost its task.

use std::sync::Arc;

use std::collections::{BTreeMap, BTreeSet};
use stepwise_graph::NodeId;

use stepwise_program::{Choices, Homes, TaskId};

use super::constraints::Constraints;
use super::{Placement, Room, choose_root, replicas};
use crate::flow::Flow;
use crate::{Cluster, Precedent};

/// Gives `None` if the precedent does not suit the step or the cluster, and then a search has to find out why.
pub(crate) fn repair(
    flow: &Flow,
    cluster: &Cluster,
    homes: &[Option<Homes>],
    precedent: &Precedent,
) -> Option<Placement> {
    let homes: Vec<Homes> = homes.iter().cloned().collect::<Option<_>>()?;
    let mut room = Room::new(cluster, None);
    if cluster.tasks.is_empty() || homes.iter().flatten().any(|&home| room.position(home).is_none()) {
        return None;
    }
    room.avoid(flow.costs, 0.0);
    let mut constraints = Constraints::resolve(flow, cluster).ok()?;
    constraints.settle_variables(flow, &room, &homes).ok()?;
    let spreads = replicas::place(flow, &mut room, &mut constraints, Some(precedent)).ok()?;
    let root = choose_root(flow, &mut room, &homes, &spreads);
    let substitutes = substitutes(&room, &constraints, &homes, precedent);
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
    Some(Placement { root, homes, spreads, tasks, free_bytes: room.free_bytes })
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
    pub fn precedent(&self, choices: Choices, seconds: f64) -> Precedent {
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
            seconds,
        }
    }
}
