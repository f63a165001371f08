//! Spreads the shards of one variable, or of several that go together.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use stepwise_graph::{GraphError, Variable};
use stepwise_program::{Homes, TaskId};

use super::Room;
use super::constraints::Allowed;
use crate::Cluster;
use crate::wording::size;

/// Gives a home to each shard of `variable` that has `None` in `homes`, and keeps the others.
///
/// `beside` is the homes of a variable that this one is used with: shards go to the same tasks if they fit.
pub fn place_shards(
    variable: &Variable,
    homes: &[Option<TaskId>],
    beside: Option<&[TaskId]>,
    cluster: &Cluster,
) -> Result<Homes, GraphError> {
    let mut room = Room::new(cluster, None);
    let allowed = Allowed::by(&variable.constraint, cluster).map_err(|message| variable.blame(message))?;
    fill(&mut room, &[variable], &allowed, homes, beside.unwrap_or_default())
}

/// The bytes of one shard of each of some variables.
pub(crate) fn shard_bytes(variables: &[&Variable], shard: usize) -> u64 {
    variables.iter().map(|it| it.shard_bytes(shard as u32)).fold(0, u64::saturating_add)
}

/// Finds the missing homes of variables that have equally many shards and share them, and takes the memory.
/// Takes none if it fails.
pub(super) fn fill(
    room: &mut Room,
    variables: &[&Variable],
    allowed: &Allowed,
    homes: &[Option<TaskId>],
    beside: &[TaskId],
) -> Result<Homes, GraphError> {
    let (mut homes, free_before) = (homes.to_vec(), room.free_bytes.clone());
    for (shard, (home, &wanted)) in
        homes.iter_mut().zip(beside).enumerate().filter(|(_, (home, _))| home.is_none())
    {
        let bytes = shard_bytes(variables, shard);
        let suits = |&task: &usize| allowed.contains(task) && room.free_bytes[task] >= bytes;
        if let Some(task) = room.position(wanted).filter(suits) {
            (*home, room.free_bytes[task]) = (Some(wanted), room.free_bytes[task] - bytes);
        }
    }
    let missing: Vec<usize> = (0..homes.len()).filter(|&shard| homes[shard].is_none()).collect();
    let bytes = missing.iter().map(|&shard| shard_bytes(variables, shard)).max().unwrap_or(0);
    let choices = room.holders(allowed);
    let Some(chosen) = choices.iter().find_map(|tasks| choose(room, tasks, &homes, missing.len(), bytes))
    else {
        room.free_bytes = free_before;
        let tasks = choices.last().map_or(&[][..], Vec::as_slice);
        return Err(variables[0].blame(no_room(room, tasks, missing.len(), bytes)));
    };
    for (shard, task) in missing.into_iter().zip(chosen) {
        room.free_bytes[task] -= shard_bytes(variables, shard);
        homes[shard] = Some(room.id(task));
    }
    Ok(homes.into_iter().flatten().collect())
}

/// Tasks for `count` more shards: those with the fewest of this variable's, and of those the emptiest. They come
/// in the cluster's order, so that neighbouring shards share a machine.
fn choose(
    room: &mut Room,
    tasks: &[usize],
    homes: &[Option<TaskId>],
    count: usize,
    bytes: u64,
) -> Option<Vec<usize>> {
    let mut held = vec![0u64; room.free_bytes.len()];
    homes.iter().flatten().filter_map(|&home| room.position(home)).for_each(|task| held[task] += 1);
    let entry = |room: &mut Room, task: usize, taken: u64| {
        let luck = room.rng.as_mut().map_or(0, |rng| rng.below(1 << 20));
        let fits = (taken + 1).saturating_mul(bytes) <= room.free_bytes[task];
        // Shards beyond one for each task go round the machines.
        let turn = if held[task] + taken > 0 { room.id(task).index } else { 0 };
        let rank =
            (room.fullness(task).to_bits(), turn, room.is_slow[task], room.unsteadiness[task].to_bits());
        fits.then(|| Reverse((luck, held[task] + taken, rank, task, taken)))
    };
    let mut best: BinaryHeap<_> = tasks.iter().filter_map(|&task| entry(room, task, 0)).collect();
    let mut chosen = Vec::with_capacity(count);
    while chosen.len() < count {
        let Reverse((.., task, taken)) = best.pop()?;
        chosen.push(task);
        best.extend(entry(room, task, taken + 1));
    }
    if room.rng.is_none() {
        chosen.sort_unstable();
    }
    Some(chosen)
}

fn no_room(room: &Room, tasks: &[usize], count: usize, bytes: u64) -> String {
    let free = || tasks.iter().map(|&task| room.free_bytes[task]);
    format!(
        "it does not fit in memory: it needs room for {count} shard(s) of {}, and the {} task(s) that may hold it \
         have {} free in all, and at most {} on one. With --disk, agents keep the rest of a table on disk",
        size(bytes),
        tasks.len(),
        size(free().fold(0, u64::saturating_add)),
        size(free().max().unwrap_or(0)),
    )
}
