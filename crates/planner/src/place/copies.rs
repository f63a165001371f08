//! Finds tasks for further copies of shards.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use stepwise_graph::{GraphError, TaskKind, Variable};
use stepwise_program::{Homes, Standbys, TaskId};

use super::Room;
use super::constraints::Allowed;
use super::shards::shard_bytes;
use crate::Cluster;

/// Tasks whose memory differs by less than this are equally full.
const GRAIN_BYTES: u64 = 8 << 20;

/// A shard that wants one more copy.
#[derive(Clone, Debug)]
pub struct MissingCopy<'a> {
    /// Its variable.
    pub variable: &'a Variable,
    /// Which shard.
    pub shard: u32,
    /// Its home, and then its standbys. The copy goes to none of their machines.
    pub holders: Vec<TaskId>,
    /// Where a shard that it is used with has its copy.
    pub beside: Option<TaskId>,
}

/// A task for each missing copy, where one has room.
///
/// A task in another zone than the home comes before any in the same. Shards that share a home stay together, so that a standby can repeat their optimizer's arithmetic. Among
/// equals the next machine wins, so that one machine's writes go to one other, in one frame.
pub fn place_copies(missing_copies: &[MissingCopy], cluster: &Cluster) -> Vec<Option<TaskId>> {
    let mut families = BTreeMap::<_, Vec<usize>>::new();
    for (at, MissingCopy { variable, shard, holders, beside }) in missing_copies.iter().enumerate() {
        families.entry((holders, variable.shards, shard, beside)).or_default().push(at);
    }
    let bytes = |family: &[usize]| {
        let bytes =
            |&at: &usize| shard_bytes(&[missing_copies[at].variable], missing_copies[at].shard as usize);
        family.iter().map(bytes).fold(0, u64::saturating_add)
    };
    let mut families: Vec<_> = families.into_values().collect();
    families.sort_by_key(|family| Reverse(bytes(family).max(GRAIN_BYTES).ilog2()));
    let mut chooser = Chooser { room: Room::new(cluster, None), taken: vec![0; cluster.tasks.len()] };
    let mut chosen = vec![None; missing_copies.len()];
    for family in families {
        let together = chooser.choose(&missing_copies[family[0]], bytes(&family));
        for at in family {
            chosen[at] = together.or_else(|| chooser.choose(&missing_copies[at], bytes(&[at])));
        }
    }
    chosen
}

/// Where the shard of the same number has a standby, in a variable with the same homes.
pub fn standby_beside<'a>(
    homes: &Homes,
    shard: u32,
    others: impl IntoIterator<Item = (&'a Homes, &'a Standbys)>,
) -> Option<TaskId> {
    let mut alike = others.into_iter().filter(|(theirs, _)| *theirs == homes);
    alike.find_map(|(_, standbys)| standbys[shard as usize].first().copied())
}

/// The standbys of all of a step's variables, having placed those of the ones that were not `known`.
pub(crate) fn place_standbys(
    variables: &[Variable],
    (known, known_standbys): (&[Option<Homes>], &[Standbys]),
    homes: &[Homes],
    cluster: &Cluster,
) -> Result<Vec<Standbys>, GraphError> {
    let given = |at: usize| known_standbys.get(at).filter(|given| given.len() == homes[at].len()).cloned();
    let mut standbys: Vec<Standbys> =
        (0..homes.len()).map(|at| given(at).unwrap_or_else(|| vec![Vec::new(); homes[at].len()])).collect();
    let mut cluster = cluster.clone();
    let position = |cluster: &Cluster, id| cluster.tasks.binary_search_by_key(&id, |task| task.id).ok();
    let (mut missing_copies, mut owners) = (Vec::new(), Vec::new());
    for (at, variable) in variables.iter().enumerate() {
        if standbys[at].iter().flatten().any(|&task| position(&cluster, task).is_none()) {
            return Err(variable.blame("one of its copies is on a task that cannot be reached"));
        }
        for (shard, &home) in (0..).zip(&homes[at]).filter(|_| known[at].is_none()) {
            let task = position(&cluster, home).expect("it was just placed there");
            cluster.tasks[task].used_bytes += shard_bytes(&[variable], shard as usize);
            if variable.copies > 1 {
                let beside = standby_beside(&homes[at], shard, homes.iter().zip(&standbys));
                missing_copies.push(MissingCopy { variable, shard, holders: vec![home], beside });
                owners.push(at);
            }
        }
    }
    for ((missing_copy, at), task) in
        missing_copies.iter().zip(owners).zip(place_copies(&missing_copies, &cluster))
    {
        let refusal = "it asks for 2 copies, which never share a machine, and no other machine has room";
        standbys[at][missing_copy.shard as usize]
            .push(task.ok_or_else(|| missing_copy.variable.blame(refusal))?);
    }
    Ok(standbys)
}

struct Chooser<'a> {
    room: Room<'a>,
    /// How many families each task has been given.
    taken: Vec<u32>,
}

impl Chooser<'_> {
    /// A constraint is only a preference here: one that names a single machine could never be met.
    fn choose(&mut self, missing_copy: &MissingCopy, bytes: u64) -> Option<TaskId> {
        let (cluster, constraint) = (self.room.cluster, &missing_copy.variable.constraint);
        let allowed = Allowed::by(constraint, cluster).ok();
        let is_apart = |id: TaskId| missing_copy.holders.iter().all(|holder| holder.machine != id.machine);
        let fits = |&at: &usize| self.room.free_bytes[at] >= bytes && is_apart(cluster.tasks[at].id);
        let home_zone = cluster.zones.get(&missing_copy.holders[0].machine);
        let best = (0..cluster.tasks.len()).filter(fits).min_by_key(|&at| {
            let task = &cluster.tasks[at];
            let used = task.spec.memory_bytes - self.room.free_bytes[at];
            let grain = bytes.max(GRAIN_BYTES);
            (
                cluster.zones.get(&task.id.machine) == home_zone,
                missing_copy.beside != Some(task.id),
                !allowed.as_ref().is_some_and(|allowed| allowed.contains(at)),
                (task.spec.kind != TaskKind::Parameter, task.spare),
                (used.saturating_add(grain / 2) / grain, self.taken[at], task.used_bytes > 0),
                task.id.machine.0.wrapping_sub(missing_copy.holders[0].machine.0),
            )
        })?;
        self.room.free_bytes[best] -= bytes;
        self.taken[best] += 1;
        Some(cluster.tasks[best].id)
    }
}
