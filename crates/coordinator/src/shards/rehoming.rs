//! Finds new homes for the shards whose holders have all been away for too long.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stepwise_graph::Occupancy;
use stepwise_ledger::catalog::{Declaration, SavedState, SavedVariable};
use stepwise_ledger::change::Edit;
use stepwise_ledger::saving::{Repair, Saving};
use stepwise_ledger::workspace::{Metadata, WorkspaceState};
use stepwise_planner::{Cluster, place_copies};
use stepwise_program::{Homes, MachineId, TaskId};
use stepwise_protocol::client::Error;
use stepwise_protocol::control::Recipe;
use stepwise_protocol::{ShardId, VariableId, WorkspaceId};

use super::Shards;
use super::divisions::for_each_copy;
use super::former_layout::{FormerLayout, Shift};
use super::loads::is_in_store;
use super::packing::{Homeless, pack, pack_beside, pack_preferring};
use super::preloads::Preloads;
use super::returning::Placement;
use super::sites::Sites;
use super::states::State;
use crate::cluster::members::Outage;
use crate::context::Context;
use crate::context::absences::LEAST_GRACE;
use crate::context::hosts::{await_parameter_tasks, is_pinned};
use crate::wait::Wait;

/// How often the leader looks for shards whose holders have been away for too long.
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// It waits that much longer for each so many shards and machines that its last search went through.
const WORK_A_WATCH: usize = 100_000;
/// Machines come in waves. No task is given up, and no shard is placed, until the last wave of parameter machines is over.
const QUIET: Duration = Duration::from_secs(2);

/// Shards that are to be loaded afresh on other tasks.
#[derive(Debug, Default)]
pub struct Rehoming {
    pub homes: Vec<(VariableId, Homes)>,
    /// The variables that must first give up their homes, to make room. Each has only its first value.
    pub displaced: Vec<VariableId>,
    /// If one of them has been written since it was loaded or saved, the reason for the rollback that must come first.
    pub loss: Option<String>,
    /// The live copies that are to make room for other workspaces.
    pub shifts: Vec<Shift>,
}

/// Looks for new homes on behalf of all workspaces together, since they share the tasks' room.
#[derive(Debug, Default)]
pub struct HomeFinder {
    /// When the homes were next checked for tasks that are not coming back.
    due_at: Duration,
    /// When copies were last seen on their way, while some had to make room.
    shifted_at: Duration,
    preloads: Preloads,
}

impl HomeFinder {
    /// Gives up on tasks that have been away too long, if there is room for their shards elsewhere.
    /// `is_proven` says whether the store has been shown in this term to hold what a workspace would be loaded from.
    /// Room is kept for the `recovering` workspaces, which are not in the ledger yet.
    pub fn find_new_homes<'a>(
        &mut self,
        cx: &mut Context,
        recovering: impl Iterator<Item = &'a Metadata>,
        is_proven: impl Fn(WorkspaceId) -> bool,
        is_saving: impl Fn(WorkspaceId) -> bool,
        may_load: impl Fn(WorkspaceId, ShardId, TaskId) -> bool,
    ) -> BTreeMap<WorkspaceId, Rehoming> {
        if cx.now < self.due_at || cx.quiet_of_hosts() < QUIET || !cx.members.assembled {
            return BTreeMap::new();
        }
        cx.members.kept_room.clear();
        cx.members.room_owed_since.take_if(|_| cx.fence.is_checked());
        let mut homeless = find_homeless(cx, &is_proven, Context::is_given_up);
        let resized =
            Vec::from_iter(homeless.iter().filter_map(|it| Some((it.id.0, size_as_saved(cx, it)?))));
        if !resized.is_empty() {
            resized.into_iter().for_each(|(workspace, edit)| cx.edit(workspace, edit));
            homeless = find_homeless(cx, &is_proven, Context::is_given_up);
        }
        let expected = find_expected(recovering);
        let work = homeless
            .iter()
            .chain(&expected)
            .map(|it| it.kept.len() + cx.ledger.machines.len())
            .sum::<usize>();
        self.due_at = cx.now + WATCH_EVERY * (1 + work / WORK_A_WATCH) as u32;
        let wanted = homeless.len();
        let may_displace = |workspace, id| {
            let WorkspaceState { metadata, saving, .. } = cx.state(workspace);
            let is_store_sound =
                is_proven(workspace) && !is_flawed(saving, metadata) && saving.damaged().is_empty();
            !is_saving(workspace) && (is_store_sound || !is_in_store(metadata, id))
        };
        let is_idle = wanted + expected.len() == 0;
        let Placement { mut placed, displaced, shifts } =
            if is_idle { Placement::default() } else { self.place(cx, homeless, expected, may_displace) };
        let mut kept_room = BTreeMap::new();
        for (expected, homes) in placed.extract_if(.., |(it, _)| !cx.ledger.workspaces.contains_key(&it.id.0))
        {
            for ((_, bytes), home) in expected.shards().zip(homes) {
                *kept_room.entry(home).or_default() += bytes;
            }
        }
        let lacks_room = placed.len() < wanted + displaced.len();
        let mut rehomings = BTreeMap::<_, Rehoming>::new();
        for (workspace, shift) in shifts {
            rehomings.entry(workspace).or_default().shifts.push(shift);
        }
        for (workspace, id) in displaced {
            rehomings.entry(workspace).or_default().displaced.push(id);
        }
        for (Homeless { id: (workspace, id), kept, .. }, homes) in placed {
            let (rehoming, entry) =
                (rehomings.entry(workspace).or_default(), &cx.metadata(workspace).catalog[&id]);
            rehoming.homes.push((id, homes));
            let is_lost = |&at: &usize| {
                let shard = ShardId { variable: id, index: at as u32 };
                kept[at].is_none() && !needs_no_rollback(cx.state(workspace), shard)
            };
            if let Some(shard) = (0..kept.len()).find(is_lost) {
                let task = cx.task_name(entry.homes[shard]);
                rehoming.loss =
                    Some(format!("{task} has gone, and with it shard {shard} of '{}'", entry.name()));
            }
        }
        (cx.members.lacks_room, cx.members.kept_room) = (lacks_room, kept_room);
        if rehomings.is_empty() {
            self.review_preloads(cx, is_proven, may_load);
        }
        rehomings
    }

    /// Has the shards read whose holders have all been away for as long as a machine may be silent.
    fn review_preloads(
        &mut self,
        cx: &mut Context,
        is_proven: impl Fn(WorkspaceId) -> bool,
        may_load: impl Fn(WorkspaceId, ShardId, TaskId) -> bool,
    ) {
        if self.preloads.is_empty() && cx.ledger.absences.is_empty() {
            return;
        }
        let absent =
            find_homeless(cx, is_proven, |cx, task, _| cx.absence(task) >= Some(cx.settings.silence));
        let cluster =
            cx.leaving_room_in_recovery(cx.staying_cluster(), &absent.iter().map(|it| it.id.0).collect());
        let wanted = self.preloads.choose(cx, &absent, cluster);
        self.preloads.review(cx, wanted, may_load);
    }

    /// Rule: a workspace's shards are placed all together or not at all. Some of them could otherwise take the room that the
    /// rest need, and a task that joined later would not help. Variables whose drops were undone get only what is left.
    fn place<'a>(
        &mut self,
        cx: &'a Context,
        homeless: Vec<Homeless<'a>>,
        expected: Vec<Homeless<'a>>,
        may_displace: impl Fn(WorkspaceId, VariableId) -> bool,
    ) -> Placement<'a> {
        let recovering = homeless.iter().map(|it| it.id.0).collect();
        let mut cluster = cx.leaving_room_in_recovery(cx.staying_cluster(), &recovering);
        let (mut returning, mut others): (Vec<_>, Vec<_>) =
            homeless.into_iter().partition(|it| cx.metadata(it.id.0).catalog[&it.id.1].is_returning());
        others.extend(expected);
        [&mut returning, &mut others].into_iter().for_each(|all| all.retain(|it| it.is_allowed_in(&cluster)));
        let unsettled: BTreeSet<_> = others.iter().map(|it| it.id.0).collect();
        let mut placement = Placement::default();
        placement.placed = match pack_preferring(&others, &self.preloads.tasks(), &mut cluster) {
            Ok(homes) => others.into_iter().zip(homes).collect(),
            Err(_) => {
                let layout = FormerLayout::find(cx, &others, &cluster);
                placement.shifts = layout.shifts(cx, &mut cluster);
                if layout.has_strays() && !cx.incoming.is_empty() {
                    self.shifted_at = cx.now;
                }
                if cx.quiet_of_hosts() < LEAST_GRACE {
                    return placement;
                }
                let is_shifting = layout.has_strays() && cx.now - self.shifted_at < LEAST_GRACE;
                place_each(others, &layout, is_shifting, &mut cluster)
            }
        };
        for (workspace, group) in by_workspace(returning) {
            let may_displace = |id| !unsettled.contains(&workspace) && may_displace(workspace, id);
            placement.add_returning(cx, workspace, group, &mut cluster, may_displace);
        }
        placement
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
        self.rehomed.push(variable);
        true
    }

    /// Has standbys loaded beside the new homes, so that no step commits on one copy. The epoch must end next.
    ///
    /// It comes after every workspace's homes have been recorded, since those have the first pick of the room.
    pub fn add_standbys_to_new_homes(&mut self, cx: &mut Context) {
        let rehomed = std::mem::take(&mut self.rehomed);
        if rehomed.is_empty() || cx.members.lacks_room {
            return;
        }
        let (sites, mut lone) = (Sites::new(cx, self.id), Vec::new());
        for variable in rehomed {
            let Some(entry) = cx.metadata(self.id).catalog.get(&variable) else { continue };
            let shards = entry.shards().map(|(index, home)| (ShardId { variable, index }, home));
            lone.extend(shards.filter(|&(shard, home)| {
                entry.copies > 1
                    && entry.standbys[shard.index as usize].is_empty()
                    && self.states.by_copy.get(&(shard, home)) == Some(&State::Missing)
            }));
        }
        let missing = Vec::from_iter(lone.iter().map(|&(shard, home)| sites.missing_copy(shard, vec![home])));
        let standbys = place_copies(&missing, &cx.leaving_room(cx.hosts(), self.id, 0));
        for ((shard, home), standby) in lone.into_iter().zip(standbys) {
            if let Some(standby) = standby {
                self.states.request_load(shard, standby);
                cx.edit(self.id, Edit::Holders(shard, vec![home, standby]));
            }
        }
    }
}

fn is_flawed(saving: &Saving, metadata: &Metadata) -> bool {
    saving.is_repair_owed() || metadata.base().is_some_and(|base| saving.damage_in(base).is_some())
}

/// Whether a shard that has no copy left is simply loaded again.
///
/// Rule: no step is undone for a shard whose present value the last checkpoint has. With no step to undo, a rollback is as good.
pub(super) fn needs_no_rollback(state: &WorkspaceState, shard: ShardId) -> bool {
    let WorkspaceState { metadata, saving, is_doubted, .. } = state;
    let entry = &metadata.catalog[&shard.variable];
    entry.is_pristine()
        || entry.can_reload(shard.index)
            && metadata.head != metadata.saved_step()
            && !is_doubted
            && !is_flawed(saving, metadata)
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

/// Checks that one of a shard's holders can be reached, and says so if the wait for it will not end by itself.
pub fn reach_holder(cx: &Context, id: WorkspaceId, shard: ShardId, task: TaskId) -> Result<(), Wait> {
    let entry = &cx.metadata(id).catalog[&shard.variable];
    let is_last_hope = || {
        cx.outage(task) != Some(Outage::Gone)
            && entry.holders(shard.index).all(|holder| cx.outage(holder).is_some())
            && (!entry.is_pristine() || is_in_store(cx.metadata(id), shard.variable))
            && is_irreplaceable(cx.state(id), shard)
    };
    cx.reach(entry.name(), shard.index, task).map_err(|wait| match wait {
        Wait::Trouble(since, why) if is_last_hope() => {
            let advice = "It is not given up while the checkpoint is not whole. If its machine will never return, \
                          start an agent under its name, or restore an older checkpoint";
            Wait::Trouble(since, format!("{why}. {advice}"))
        }
        wait => wait,
    })
}

/// The machines that are down with a shard that has not been given up, whether or not there is room for it elsewhere.
pub fn awaited_machines(cx: &Context) -> BTreeSet<MachineId> {
    let is_down = |task: &TaskId| cx.members.connection(task.machine).is_none();
    let mut awaited = BTreeSet::new();
    if !cx.shard_bytes().keys().any(is_down) {
        return awaited;
    }
    for state in cx.ledger.workspaces.values() {
        let is_undecided = state.is_doubted && !cx.fence.is_checked();
        for (&variable, entry) in state.metadata.catalog.iter() {
            let is_awaited = |&(index, task): &(u32, TaskId)| {
                is_down(&task)
                    && (is_undecided
                        || !cx.is_given_up(task, false)
                        || is_irreplaceable(state, ShardId { variable, index }))
            };
            awaited.extend(entry.holdings().filter(is_awaited).map(|(_, task)| task.machine));
        }
    }
    awaited
}

/// The variables that need homes and may be given them now, in the order of their workspaces.
fn find_homeless(
    cx: &Context,
    is_proven: impl Fn(WorkspaceId) -> bool,
    is_given_up: fn(&Context, TaskId, bool) -> bool,
) -> Vec<Homeless<'_>> {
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

/// Has the homeless shards of a variable that grows count for what they will be loaded with, unless they already do.
///
/// A holder that comes back instead tells of their sizes again.
fn size_as_saved(
    cx: &Context,
    Homeless { id: (workspace, id), declaration, kept, .. }: &Homeless,
) -> Option<Edit> {
    let variable = &declaration.variable;
    if !variable.grows() || cx.ledger.log_version() < 12 {
        return None;
    }
    let saved = cx.metadata(*workspace).base().and_then(|base| base.variables.get(id));
    let resized = |shard| {
        let Recipe { rows, source, saved, .. } = declaration.recipe(saved, shard);
        let parts = source.parts.iter().chain(&saved).map(|part| (part.span.clone(), part.bytes));
        let bytes = Occupancy::from_iter(parts).bytes_in(&rows);
        (bytes != variable.occupancy.bytes_in(&rows)).then_some((shard, bytes))
    };
    let lost = (0..).zip(kept).filter_map(|(shard, home)| home.is_none().then_some(shard));
    let sizes: BTreeMap<_, _> = lost.filter_map(resized).collect();
    (!sizes.is_empty()).then_some(Edit::Occupancy(*id, sizes))
}

/// The variables of the workspaces that are being recovered, under ids that no workspace has.
fn find_expected<'a>(recovering: impl Iterator<Item = &'a Metadata>) -> Vec<Homeless<'a>> {
    let mut expected = Vec::new();
    for (workspace, metadata) in (0..=u32::MAX).rev().map(WorkspaceId).zip(recovering) {
        for (&id, entry) in metadata.catalog.iter().filter(|(_, entry)| !entry.is_returning()) {
            let (declaration, homes) = (&*entry.declaration, &entry.homes);
            expected.push(Homeless {
                id: (workspace, id),
                declaration,
                homes,
                kept: vec![None; homes.len()],
            });
        }
    }
    expected
}

/// Places the workspaces that fit. Those that can be just as they were come first, and no other while copies make room.
fn place_each<'a>(
    homeless: Vec<Homeless<'a>>,
    layout: &FormerLayout,
    is_shifting: bool,
    cluster: &mut Cluster,
) -> Vec<(Homeless<'a>, Homes)> {
    let (successors, mut placed, mut others) = (&layout.successors, Vec::new(), Vec::new());
    let is_as_before = |(it, homes): (&Homeless, &Homes)| {
        it.homes.iter().zip(homes).all(|(former, home)| successors.get(former) == Some(home))
    };
    for group in by_workspace(homeless).into_values() {
        let mut trial = cluster.clone();
        match pack_beside(&group, successors, &mut trial) {
            Ok(homes) if group.iter().zip(&homes).all(is_as_before) => {
                *cluster = trial;
                placed.extend(group.into_iter().zip(homes));
            }
            _ => others.push(group),
        }
    }
    for group in others.into_iter().filter(|_| !is_shifting) {
        let has_successor =
            group.iter().flat_map(|it| it.homes).any(|former| successors.contains_key(former));
        let beside = has_successor.then(|| pack_beside(&group, successors, cluster).ok()).flatten();
        let homes = beside.or_else(|| pack(&group, cluster).ok()).unwrap_or_default();
        placed.extend(group.into_iter().zip(homes));
    }
    placed
}

fn by_workspace(homeless: Vec<Homeless>) -> BTreeMap<WorkspaceId, Vec<Homeless>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    homeless.into_iter().for_each(|it| groups.entry(it.id.0).or_default().push(it));
    groups
}
