//! Finds room for many homeless shards together, so that none takes the room that another needs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::{Constraint, GraphError, Variable};
use stepwise_ledger::catalog::Declaration;
use stepwise_planner::{Cluster, place_shards};
use stepwise_program::{Homes, TaskId};
use stepwise_protocol::{ShardId, VariableId, WorkspaceId};
use stepwise_tensor::DType;

/// For some tasks that shards were on, the task that takes them all.
pub(super) type Successors = BTreeMap<TaskId, TaskId>;

/// For some shards, the task that each should go to if it has room.
pub(super) type Preferences = BTreeMap<(WorkspaceId, ShardId), TaskId>;

/// Which task a shard is offered first.
#[derive(Clone, Copy)]
enum FirstChoice<'a> {
    /// The successor of its former task, if that has one.
    Successor(&'a Successors),
    /// The preferred one. Otherwise variables that shared all their tasks go on doing so.
    Preferred(&'a Preferences),
}

/// A variable of which some shards need a home.
#[derive(Clone)]
pub(super) struct Homeless<'a> {
    pub id: (WorkspaceId, VariableId),
    pub declaration: &'a Declaration,
    /// Where its shards were.
    pub homes: &'a Homes,
    /// The homes that stay.
    pub kept: Vec<Option<TaskId>>,
}

impl Homeless<'_> {
    /// The former home and the size of each shard that needs a new home.
    pub fn shards(&self) -> impl Iterator<Item = (TaskId, u64)> {
        let shards = (0..).zip(self.homes).filter(|&(shard, _)| self.kept[shard as usize].is_none());
        shards.map(|(shard, &home)| (home, self.declaration.shard_bytes(shard)))
    }

    /// Whether the cluster has any task that its constraint allows.
    pub fn is_allowed_in(&self, cluster: &Cluster) -> bool {
        let Constraint { tasks: names, kind, .. } = &self.declaration.variable.constraint;
        cluster.tasks.iter().any(|task| {
            (names.is_empty() || names.contains(&task.spec.name))
                && kind.is_none_or(|it| it == task.spec.kind)
        })
    }
}

/// Gives the homes of each variable, and charges the cluster's tasks for them. If any does not fit, nothing is charged.
///
/// Shards are spread as new ones would be, if that works. Otherwise those that shared a task share one again, which
/// works on any tasks that are as large as the former ones. The last resort is to place the largest shards first.
pub(super) fn pack(homeless: &[Homeless], cluster: &mut Cluster) -> Result<Vec<Homes>, GraphError> {
    pack_preferring(homeless, &Preferences::new(), cluster)
}

/// The same, but it first tries to give some shards their `preferred` tasks.
pub(super) fn pack_preferring(
    homeless: &[Homeless],
    preferred: &Preferences,
    cluster: &mut Cluster,
) -> Result<Vec<Homes>, GraphError> {
    let in_order: Vec<_> = (0..homeless.len()).collect();
    place_in_turn(homeless, &in_order, FirstChoice::Preferred(preferred), cluster).or_else(|error| {
        if !preferred.is_empty() {
            return pack(homeless, cluster);
        }
        if !has_room_in_all(homeless, cluster) {
            return Err(error);
        }
        let successors = choose_successors(homeless, &[], cluster.clone());
        pack_beside(homeless, &successors, cluster).or_else(|_| {
            place_in_turn(homeless, &by_size(homeless), FirstChoice::Preferred(preferred), cluster)
        })
    })
}

/// Like [`pack`], but each shard goes to the successor of its former task if it can.
pub(super) fn pack_beside(
    homeless: &[Homeless],
    successors: &Successors,
    cluster: &mut Cluster,
) -> Result<Vec<Homes>, GraphError> {
    place_in_turn(homeless, &by_size(homeless), FirstChoice::Successor(successors), cluster)
}

fn by_size(homeless: &[Homeless]) -> Vec<usize> {
    let mut order: Vec<_> = (0..homeless.len()).collect();
    order.sort_by_cached_key(|&at| Reverse(homeless[at].shards().map(|(_, bytes)| bytes).max()));
    order
}

fn has_room_in_all(homeless: &[Homeless], cluster: &Cluster) -> bool {
    let free = cluster.tasks.iter().map(|task| task.spec.memory_bytes.saturating_sub(task.used_bytes));
    let needed = homeless.iter().flat_map(Homeless::shards).map(|(_, bytes)| bytes);
    needed.fold(0, u64::saturating_add) <= free.fold(0, u64::saturating_add)
}

fn place_in_turn(
    homeless: &[Homeless],
    order: &[usize],
    first_choice: FirstChoice,
    cluster: &mut Cluster,
) -> Result<Vec<Homes>, GraphError> {
    let (mut trial, mut placed) = (cluster.clone(), vec![Homes::new(); homeless.len()]);
    let positions: BTreeMap<_, _> = trial.tasks.iter().map(|task| task.id).zip(0..).collect();
    let mut first_alike = BTreeMap::new();
    for &at in order {
        let Homeless { id: (workspace, variable), declaration, homes, kept } = &homeless[at];
        let beside: Homes = match first_choice {
            FirstChoice::Successor(successors) => {
                homes.iter().map(|home| *successors.get(home).unwrap_or(home)).collect()
            }
            FirstChoice::Preferred(preferred) => {
                let mut beside = placed[*first_alike.entry((workspace, homes)).or_insert(at)].clone();
                let key = |index| (*workspace, ShardId { variable: *variable, index });
                for (&(_, shard), &task) in preferred.range(key(0)..key(homes.len() as u32)) {
                    // A former home is not among the cluster's tasks, and so stands for no choice.
                    beside.extend(&homes[beside.len()..]);
                    beside[shard.index as usize] = task;
                }
                beside
            }
        };
        placed[at] = place_shards(&declaration.variable, kept, Some(&beside), &trial)?;
        for (shard, home) in (0..).zip(&placed[at]).filter(|&(shard, _)| kept[shard as usize].is_none()) {
            trial.tasks[positions[home]].used_bytes += declaration.shard_bytes(shard);
        }
    }
    *cluster = trial;
    Ok(placed)
}

/// For each former task, one that has room for all that it held, and that all their constraints allow. The `preferred` pairs are tried
/// first. Of the other former tasks the fullest choose first, and each takes the emptiest.
pub(super) fn choose_successors(
    homeless: &[Homeless],
    preferred: &[(TaskId, TaskId)],
    mut cluster: Cluster,
) -> Successors {
    // It is higher for a constraint that allows fewer tasks.
    let strictness = |variable: &Variable| {
        let Constraint { tasks, kind, .. } = &variable.constraint;
        (!tasks.is_empty(), Reverse(tasks.len()), kind.is_some())
    };
    let mut held = BTreeMap::<TaskId, (u64, Variable)>::new();
    for one in homeless {
        let variable = &one.declaration.variable;
        for (former, bytes) in one.shards() {
            let (sum, all) = held.entry(former).or_insert_with(|| (0, variable.clone()));
            *sum = sum.saturating_add(bytes);
            narrow(&mut all.constraint, &variable.constraint);
        }
    }
    let mut formers = Vec::from_iter(held.keys().copied());
    formers.sort_by_key(|former| Reverse((strictness(&held[former].1), held[former].0)));
    let tries = preferred.iter().map(|&(former, task)| (former, Some(task)));
    let choose = |(former, wanted): (TaskId, Option<TaskId>)| {
        let &(bytes, ref all) = held.get(&former)?;
        let successor = task_for(all, bytes, wanted, &cluster)?;
        let is_wanted = wanted.is_none_or(|wanted| wanted == successor);
        cluster.tasks.iter_mut().find(|task| is_wanted && task.id == successor)?.used_bytes += bytes;
        held.remove(&former);
        Some((former, successor))
    };
    tries.chain(formers.into_iter().map(|former| (former, None))).filter_map(choose).collect()
}

/// Leaves a constraint allowing only what another allows too, unless they have no task in common.
fn narrow(constraint: &mut Constraint, other: &Constraint) {
    constraint.kind = constraint.kind.or(other.kind);
    if constraint.tasks.is_empty() {
        constraint.tasks.clone_from(&other.tasks);
    } else if constraint.tasks != other.tasks {
        let named: BTreeSet<_> = other.tasks.iter().collect();
        if constraint.tasks.iter().any(|name| named.contains(name)) {
            constraint.tasks.retain(|name| named.contains(name));
        }
    }
}

/// A task that a variable's constraint allows and that has room for so many bytes: the `wanted` one, or else the emptiest.
pub(super) fn task_for(
    variable: &Variable,
    bytes: u64,
    wanted: Option<TaskId>,
    cluster: &Cluster,
) -> Option<TaskId> {
    let (dtype, shape, cuts) = (DType::Bool, vec![1, bytes as usize], Default::default());
    let all_as_one = Variable { dtype, shape, shards: 1, cuts, ..variable.clone() };
    Some(place_shards(&all_as_one, &[None], Some(wanted.as_slice()), cluster).ok()?[0])
}
