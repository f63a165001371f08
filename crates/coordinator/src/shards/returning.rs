//! Finds room for the variables whose drops a rollback has undone.
//!
//! Rule: they take no room from another workspace, nor from anything that a checkpoint or a step has written. But the checkpoint must
//! be readable, so the workspace's later variables make way, if they have only their first values. Those then wait for room in their turn.

use stepwise_ledger::catalog::Entry;
use stepwise_planner::Cluster;
use stepwise_program::Homes;
use stepwise_protocol::{VariableId, WorkspaceId};

use super::divisions::for_each_copy;
use super::former_layout::Shift;
use super::packing::{Homeless, pack};
use crate::context::Context;

/// The variables for which there is room, with their homes, and those that must give up theirs.
#[derive(Default)]
pub(super) struct Placement<'a> {
    pub placed: Vec<(Homeless<'a>, Homes)>,
    pub displaced: Vec<(WorkspaceId, VariableId)>,
    /// The moves that will make room for more.
    pub shifts: Vec<(WorkspaceId, Shift)>,
}

impl<'a> Placement<'a> {
    /// Adds those of one workspace's `returning` variables that fit, and charges the cluster's tasks for them.
    pub fn add_returning(
        &mut self,
        cx: &'a Context,
        workspace: WorkspaceId,
        returning: Vec<Homeless<'a>>,
        cluster: &mut Cluster,
        may_displace: impl Fn(VariableId) -> bool,
    ) {
        let metadata = cx.metadata(workspace);
        let (saved, mut later): (Vec<_>, Vec<_>) =
            returning.into_iter().partition(|it| metadata.is_saved(it.id.1));
        let mut room = cx.leaving_room(cluster.clone(), workspace, 0);
        let before: Vec<_> = room.tasks.iter().map(|task| task.used_bytes).collect();
        let over_quota = cx.bytes_over_quota(workspace);
        let excess = over_quota.saturating_sub(later.iter().map(|it| it.declaration.bytes()).sum());
        let mut homes = (excess == 0).then(|| pack(&saved, &mut room).ok()).flatten();
        if homes.is_none() && !saved.is_empty() {
            let is_movable = |&(&id, entry): &(&VariableId, &Entry)| {
                !metadata.is_saved(id) && entry.is_pristine() && !entry.is_returning() && may_displace(id)
            };
            let movable: Vec<_> = metadata.catalog.iter().filter(is_movable).collect();
            if let Some((found, displaced)) = make_way(&saved, &movable, excess, &mut room) {
                homes = Some(found);
                self.displaced.extend(displaced.iter().map(|&id| (workspace, id)));
                // They look for room at once, before any second copy can take it.
                later.extend(displaced.into_iter().map(|id| {
                    let Entry { declaration, homes, .. } = &metadata.catalog[&id];
                    Homeless { id: (workspace, id), declaration, homes, kept: vec![None; homes.len()] }
                }));
            }
        }
        self.placed.extend(saved.into_iter().zip(homes.unwrap_or_default()));
        for one in later.into_iter().filter(|_| over_quota == 0) {
            let homes = pack(std::slice::from_ref(&one), &mut room).unwrap_or_default();
            self.placed.extend([one].into_iter().zip(homes));
        }
        for ((task, after), before) in cluster.tasks.iter_mut().zip(room.tasks).zip(before) {
            task.used_bytes += after.used_bytes.saturating_sub(before);
        }
    }
}

/// Gives homes for the `saved` variables, and those of the `movable` ones that must go: at least `excess` bytes of them, the newest
/// first. If that would not be enough, nothing is charged.
fn make_way(
    saved: &[Homeless],
    movable: &[(&VariableId, &Entry)],
    excess: u64,
    room: &mut Cluster,
) -> Option<(Vec<Homes>, Vec<VariableId>)> {
    let release = |cluster: &mut Cluster, entry| {
        for_each_copy(cluster, entry, |task, bytes| task.used_bytes = task.used_bytes.saturating_sub(bytes));
    };
    let bytes: u64 = movable.iter().map(|(_, entry)| entry.declaration.bytes()).sum();
    let mut quota_left = bytes.checked_sub(excess).filter(|_| !movable.is_empty())?;
    let mut trial = room.clone();
    movable.iter().for_each(|(_, entry)| release(&mut trial, entry));
    let homes = pack(saved, &mut trial).ok()?;
    let mut displaced = Vec::new();
    for &(&id, entry) in movable {
        for_each_copy(&mut trial, entry, |task, bytes| task.used_bytes += bytes);
        let mut tasks = trial.tasks.iter().zip(&room.tasks);
        let fits =
            tasks.all(|(task, before)| task.used_bytes <= task.spec.memory_bytes.max(before.used_bytes));
        match quota_left.checked_sub(entry.declaration.bytes()).filter(|_| fits) {
            Some(left) => quota_left = left,
            None => {
                release(&mut trial, entry);
                displaced.push(id);
            }
        }
    }
    *room = trial;
    Some((homes, displaced))
}
