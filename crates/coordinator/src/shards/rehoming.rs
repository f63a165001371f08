//! Finds new homes for the shards whose holders have all been away for too long.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_ledger::catalog::{Declaration, SavedState, SavedVariable};
use stepwise_ledger::change::Edit;
use stepwise_ledger::saving::{Repair, Saving};
use stepwise_ledger::workspace::{Metadata, WorkspaceState};
use stepwise_program::{Homes, TaskId};
use stepwise_protocol::client::Error;
use stepwise_protocol::{ShardId, VariableId, WorkspaceId};

use super::Shards;
use super::divisions::for_each_copy;
use super::loads::is_in_store;
use super::packing::{Homeless, pack};
use super::returning::Placement;
use crate::cluster::hosts::{await_parameter_tasks, is_pinned};
use crate::cluster::members::Outage;
use crate::context::Context;

/// How often the leader looks for shards whose holders have been away for too long.
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// It waits that much longer for each so many shards and machines that its last search went through.
const WORK_A_WATCH: usize = 100_000;
/// Machines come in waves. No task is given up, and no shard is placed, until the last wave is over.
const QUIET: Duration = Duration::from_secs(2);
/// The grace for a machine that has missed the start of the term, when going on without it loses nothing, or it has
/// had its grace from earlier leaders. If the shards of all workspaces do not fit, more machines are awaited for as long.
pub(super) const LEAST_GRACE: Duration = Duration::from_secs(6);

/// Shards that are to be loaded afresh on other tasks.
#[derive(Debug, Default)]
pub struct Rehoming {
    pub homes: Vec<(VariableId, Homes)>,
    /// The variables that must first give up their homes, to make room. Each has only its first value.
    pub displaced: Vec<VariableId>,
    /// If one of them has been written since it was loaded, the reason for the rollback that must come first.
    pub loss: Option<String>,
}

/// Looks for new homes on behalf of all workspaces together, since they share the tasks' room.
#[derive(Debug, Default)]
pub struct HomeFinder {
    /// When the homes were next checked for tasks that are not coming back.
    due_at: Duration,
}

impl HomeFinder {
    /// Gives up on tasks that have been away too long, if there is room for their shards elsewhere.
    /// `is_proven` says whether the store has been shown in this term to hold what a workspace would be loaded from.
    pub fn find_new_homes(
        &mut self,
        cx: &mut Context,
        is_proven: impl Fn(WorkspaceId) -> bool,
        is_saving: impl Fn(WorkspaceId) -> bool,
    ) -> BTreeMap<WorkspaceId, Rehoming> {
        if cx.now < self.due_at || cx.quiet() < QUIET || !cx.members.assembled {
            return BTreeMap::new();
        }
        let homeless = find_homeless(cx, &is_proven);
        let work = homeless.iter().map(|it| it.kept.len() + cx.ledger.machines.len()).sum::<usize>();
        self.due_at = cx.now + WATCH_EVERY * (1 + work / WORK_A_WATCH) as u32;
        let wanted = homeless.len();
        let may_displace = |workspace, id| {
            let WorkspaceState { metadata, saving, .. } = cx.state(workspace);
            let is_store_sound =
                is_proven(workspace) && !is_flawed(saving, metadata) && saving.damaged().is_empty();
            !is_saving(workspace) && (is_store_sound || !is_in_store(metadata, id))
        };
        let Placement { placed, displaced } =
            if wanted == 0 { Placement::default() } else { place(cx, homeless, may_displace) };
        let lacks_room = placed.len() < wanted || !displaced.is_empty();
        let mut rehomings = BTreeMap::<_, Rehoming>::new();
        for (workspace, id) in displaced {
            rehomings.entry(workspace).or_default().displaced.push(id);
        }
        for (Homeless { id: (workspace, id), kept, .. }, homes) in placed {
            let (rehoming, entry) =
                (rehomings.entry(workspace).or_default(), &cx.metadata(workspace).catalog[&id]);
            rehoming.homes.push((id, homes));
            if let Some(shard) = kept.iter().position(Option::is_none).filter(|_| !entry.is_pristine()) {
                let task = cx.task_name(entry.homes[shard]);
                rehoming.loss =
                    Some(format!("{task} has gone, and with it shard {shard} of '{}'", entry.name()));
            }
        }
        cx.members.lacks_room = lacks_room;
        rehomings
    }
}

impl Shards {
    /// Checks that the dropped variables which restoring a checkpoint brings back could be created now.
    ///
    /// Rule: a variable that comes back is held to the same limits as a new one.
    pub fn check_room_for_restore(&self, cx: &Context, checkpoint: &SavedState) -> Result<(), Error> {
        let (metadata, mut returning) = (cx.metadata(self.id), Vec::new());
        for (id, SavedVariable { declaration, homes, .. }) in metadata.dropped_since(checkpoint) {
            returning.push(Homeless { id: (self.id, id), declaration, homes, kept: vec![None; homes.len()] });
        }
        if returning.is_empty() {
            return Ok(());
        }
        let new: Vec<_> = returning.iter().map(|it| it.declaration.clone()).collect();
        let replaced: Vec<_> =
            new.iter().filter_map(|it| Some(metadata.variable(&it.variable.name)?.1)).collect();
        let freed_bytes = replaced.iter().map(|entry| entry.declaration.bytes()).sum();
        cx.check_quota_after_freeing(self.id, &new, freed_bytes).map_err(Error::Placement)?;
        let new_shards: u64 = new.iter().map(|it| u64::from(it.variable.shards)).sum();
        let freed_shards = replaced.iter().map(|it| u64::from(it.declaration.variable.shards)).sum();
        cx.check_new_shards(self.id, new_shards.saturating_sub(freed_shards))?;
        let new_bytes = new.iter().map(Declaration::bytes).fold(0, u64::saturating_add);
        let mut cluster = cx.leaving_room(cx.whole_cluster(), self.id, new_bytes.saturating_sub(freed_bytes));
        if cluster.tasks.is_empty() {
            return Err(Error::Unavailable("no task is up to hold the shards".into()));
        }
        for entry in replaced {
            for_each_copy(&mut cluster, entry, |task, bytes| {
                task.used_bytes = task.used_bytes.saturating_sub(bytes)
            });
        }
        pack(&returning, &mut cluster).map(drop).map_err(Error::Placement)
    }

    /// Records a variable's new homes, and has the shards that moved loaded there. No step that uses it is running, since one
    /// of its shards has been out of reach all this epoch. Returns false if a rollback has removed the variable meanwhile.
    pub fn move_variable(&mut self, cx: &mut Context, variable: VariableId, homes: Homes) -> bool {
        let Some(entry) = cx.metadata(self.id).catalog.get(&variable) else { return false };
        for (index, _) in entry.shards().filter(|&(index, home)| homes[index as usize] != home) {
            let shard = ShardId { variable, index };
            entry.holders(index).for_each(|task| self.states.forget(shard, task));
            self.states.request_load(shard, homes[index as usize]);
        }
        cx.edit(self.id, Edit::MoveVariable(variable, homes));
        true
    }
}

fn is_flawed(saving: &Saving, metadata: &Metadata) -> bool {
    saving.is_repair_owed() || metadata.base().is_some_and(|base| saving.damage_in(base).is_some())
}

/// Whether going on without a shard would need parts that the store may lack, with no older checkpoint to fall back on.
///
/// Rule: no live shard is given up for a checkpoint that is known not to be whole.
fn is_irreplaceable(WorkspaceState { metadata, saving, .. }: &WorkspaceState, shard: ShardId) -> bool {
    if saving.fallback(metadata).is_some_and(|it| it.stranded.is_empty()) || !is_flawed(saving, metadata) {
        return false;
    }
    let entry = &metadata.catalog[&shard.variable];
    let reloads_others = !entry.is_pristine() && metadata.head != metadata.saved_step();
    reloads_others
        || *saving.repair() == Repair::Unassessed
        || saving.has_damaged_rows(metadata, shard.variable, entry.sharding().range(shard.index))
}

fn is_given_up(cx: &Context, task: TaskId, is_painless: bool) -> bool {
    let grace = cx.settings.shard_grace;
    let is_overdue = cx.absence(task) >= Some(grace);
    match cx.outage(task) {
        None => false,
        Some(Outage::Gone) => true,
        Some(Outage::Unseen) => cx.now >= LEAST_GRACE.min(grace) && (is_painless || is_overdue),
        Some(Outage::Since(_)) => is_overdue,
    }
}

/// The variables that need homes and may be given them now, in the order of their workspaces.
fn find_homeless(cx: &Context, is_proven: impl Fn(WorkspaceId) -> bool) -> Vec<Homeless<'_>> {
    let mut homeless = Vec::new();
    // A rollback would end the doubt before the log had been compared with the store.
    let states = cx.ledger.workspaces.iter().filter(|(_, state)| cx.fence.is_checked() || !state.is_doubted);
    for (&workspace, state @ WorkspaceState { metadata, saving, .. }) in states {
        let is_store_sound = is_proven(workspace) && !is_flawed(saving, metadata);
        let is_all_saved = metadata.head == metadata.saved_step();
        for (&id, entry) in metadata.catalog.iter() {
            let needs_no_store = entry.is_pristine() && !is_in_store(metadata, id);
            let is_painless = needs_no_store || is_store_sound && (is_all_saved || entry.is_pristine());
            let is_needed =
                |index| !needs_no_store && is_irreplaceable(state, ShardId { variable: id, index });
            let may_return = |task| !matches!(cx.outage(task), Some(Outage::Gone));
            let stays = |shard| {
                entry.holders(shard).any(|task| !is_given_up(cx, task, is_painless))
                    || entry.holders(shard).any(may_return) && is_needed(shard)
            };
            let kept: Vec<_> = entry.shards().map(|(shard, home)| stays(shard).then_some(home)).collect();
            if kept.contains(&None) {
                let (declaration, homes) = (&*entry.declaration, &entry.homes);
                homeless.push(Homeless { id: (workspace, id), declaration, homes, kept });
            }
        }
    }
    if await_parameter_tasks(cx, homeless.iter().map(|it| &it.declaration.variable)).is_err() {
        homeless.retain(|it| is_pinned(&it.declaration.variable));
    }
    homeless
}

/// Gives the variables for which there is room, with their homes.
///
/// Rule: a workspace's shards are placed all together or not at all. Some of them could otherwise take the room that the
/// rest need, and a task that joined later would not help. Variables whose drops were undone get only what is left.
fn place<'a>(
    cx: &Context,
    mut homeless: Vec<Homeless<'a>>,
    may_displace: impl Fn(WorkspaceId, VariableId) -> bool,
) -> Placement<'a> {
    let mut cluster = cx.cluster();
    homeless.retain(|it| it.is_allowed_in(&cluster));
    let (returning, others): (Vec<_>, Vec<_>) =
        homeless.into_iter().partition(|it| cx.metadata(it.id.0).catalog[&it.id.1].is_returning());
    let unsettled: BTreeSet<_> = others.iter().map(|it| it.id.0).collect();
    let mut placed = Vec::new();
    match pack(&others, &mut cluster) {
        Ok(homes) => placed.extend(others.into_iter().zip(homes)),
        Err(_) if cx.quiet() < LEAST_GRACE => return Placement::default(),
        Err(_) => {
            for group in by_workspace(others).into_values() {
                let homes = pack(&group, &mut cluster).unwrap_or_default();
                placed.extend(group.into_iter().zip(homes));
            }
        }
    }
    let mut placement = Placement { placed, displaced: Vec::new() };
    for (workspace, group) in by_workspace(returning) {
        let may_displace = |id| !unsettled.contains(&workspace) && may_displace(workspace, id);
        placement.add_returning(cx, workspace, group, &mut cluster, may_displace);
    }
    placement
}

fn by_workspace(homeless: Vec<Homeless>) -> BTreeMap<WorkspaceId, Vec<Homeless>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    homeless.into_iter().for_each(|it| groups.entry(it.id.0).or_default().push(it));
    groups
}
