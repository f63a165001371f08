//! The queue of a task's chores. They go in slices between steps, on the same thread, so shards need no lock.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::Poll;
use std::time::Duration;

use stepwise_data::TensorRows;
use stepwise_protocol::client::Priority;
use stepwise_protocol::control::{
    Chore, ChoreError, ChoreOrder, ChoreOutput, Recipe, SaveOrder, ShardAssignment,
};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::hedging::SMALL_WRITE_BYTES;
use stepwise_protocol::{ChoreId, Epoch, Part, Piece, ShardId, Version, WorkspaceId, without_file_names};
use stepwise_tensor::TensorError;

use super::TaskOutput;
use super::import::Import;
use super::load::{Housing, Load};
use super::save::{Save, SaveBudget, SpareBuffers};
use crate::FromTask;
use crate::executor::{Executor, Shards};

/// How much of a shard one slice of a chore copies: about a tenth of a millisecond's worth.
pub(super) const SLICE_BYTES: usize = 256 << 10;
/// A user's large saves go one at a time on a task, since more would only take more memory. Small ones mostly wait for the store, so
/// this many go together while their pieces come to no more than this.
const MOST_SAVES_AT_ONCE: usize = 16;
/// Several saves go together on a task only while their pieces come to no more than this.
const SMALL_SAVES_BYTES: usize = 4 << 20;
/// The buffers of all users' saves take no more than this share of a task's memory, or the least if that is more.
const SAVE_BUFFERS_SHARE: usize = 8;
/// The memory that saves may use for buffers, however small the task is.
const LEAST_SAVE_BUFFER_BYTES: usize = 32 << 20;
/// A save that has waited this long behind other workspaces' on its task goes ahead, with its buffers on disk. So does an import, if
/// those ahead of it have got no further in that time.
const LONGEST_WAIT_FOR_BUFFERS: Duration = Duration::from_secs(4);
/// How often a task looks again at the jobs that have waited that long, and are behind their own workspaces'.
const REVIEW: Duration = Duration::from_millis(100);
/// This many users may each copy a first value on a task, whatever the buffers take. So one user's slow file holds up nobody else.
const IMPORTING_USERS: usize = 2;
/// Any user may copy a first value whose buffers take no more than this, and keeps nobody out by that.
const SMALL_IMPORT_BYTES: usize = 4 << 20;

/// After this many slices, the user who had the last goes to the back of the queue.
const SLICES_A_TURN: u64 = 16;

/// One request to the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PartId {
    /// For a load, a save or an import.
    Job {
        /// Unlike a [`ChoreId`], this is not used again under another leader.
        job: u64,
        /// Which of the job's parts it is.
        position: usize,
    },
    /// For a save whose write is late, and is made again.
    Repeat {
        /// The save's job.
        job: u64,
        /// Which of the task's repeats it is.
        number: u64,
    },
    /// For a step that writes an upload.
    Upload {
        /// Which of the task's reads of uploads it is for.
        read: u64,
        /// Which of that read's parts it is.
        position: usize,
    },
    /// For a [`Chore::Verify`].
    Verification {
        /// The chore.
        chore: ChoreId,
        /// How many leaders the task had lost when it was given the chore.
        resets: u64,
        /// The user whose checkpoint it is.
        tenant: u32,
    },
}

impl PartId {
    /// The load, save or import that it is for.
    pub fn job(self) -> Option<u64> {
        match self {
            Self::Job { job, .. } | Self::Repeat { job, .. } => Some(job),
            Self::Upload { .. } | Self::Verification { .. } => None,
        }
    }
}

enum Work {
    Load(Load, Destination),
    Save(Save),
    Import(Box<Import>),
}

#[derive(Clone, Copy, PartialEq)]
enum Destination {
    InUse,
    Successor,
    /// It stays in the queue, even once it has all its rows, until a load takes it over.
    Preload,
}

struct Job {
    number: u64,
    /// More than one if the leader asked for the same thing again. With none, it has lost its leader or its store,
    /// and keeps what it has until it is asked for again.
    chores: Vec<ChoreId>,
    tenant: u32,
    priority: Priority,
    shard: (WorkspaceId, ShardId),
    version: Version,
    /// When it is next asked whether it has waited too long, if it is a save or an import that has not begun.
    review_at: Duration,
    work: Work,
}

impl Job {
    fn is_load(&self) -> bool {
        matches!(self.work, Work::Load(_, Destination::InUse))
    }

    fn preload(&self) -> Option<&Load> {
        if let Work::Load(load, Destination::Preload) = &self.work { Some(load) } else { None }
    }

    fn is_save(&self) -> bool {
        matches!(self.work, Work::Save(_))
    }

    /// Whether it needs only its turn and its buffers to begin.
    fn is_waiting(&self) -> bool {
        self.is_wanted()
            && match &self.work {
                Work::Save(save) => !save.has_begun(),
                Work::Import(import) => !import.has_begun() && !import.is_file_in_doubt(),
                Work::Load(..) => false,
            }
    }

    /// What its buffers take, if it is a save that has begun.
    fn buffer_bytes(&self) -> usize {
        match &self.work {
            Work::Save(save) if save.has_begun() => save.buffer_bytes(),
            _ => 0,
        }
    }

    /// Whether it goes before a job that came earlier. The shortest save goes first, so that a small workspace does not wait for a
    /// large one's. But a save that is overtaken keeps its buffers, so only one that needs far fewer may overtake its owner's.
    fn overtakes(&self, other: &Self) -> bool {
        let Work::Save(save) = &self.work else { return false };
        let held = if other.tenant == self.tenant { other.buffer_bytes() } else { 0 };
        other.unsaved_bytes() > Some(save.bytes_left()) && (held == 0 || 2 * save.buffer_bytes() <= held)
    }

    fn import(&self) -> Option<&Import> {
        if let Work::Import(import) = &self.work { Some(import) } else { None }
    }

    /// Whether it is an import that may be waiting for one of this user's to end.
    fn waits_for_import_of(&self, tenant: u32, importing: &Importing) -> bool {
        self.import().is_some_and(|import| !import.has_begun())
            && (self.tenant == tenant || importing.keeps_out(self))
    }

    /// Whether it has not begun, and needs the file or the store that has just failed another job.
    fn shares_failure_of(&self, failed: &Self, importing: &Importing) -> bool {
        let failed_file = failed.import().filter(|import| !import.has_begun()).and_then(Import::file);
        match &self.work {
            Work::Save(save) => !save.has_begun() && failed_file.is_none() && self.shard.0 == failed.shard.0,
            Work::Import(import) => {
                let needs_it = failed_file.is_none() || import.file() == failed_file;
                failed.import().is_some() && self.waits_for_import_of(failed.tenant, importing) && needs_it
            }
            Work::Load(..) => false,
        }
    }

    /// Whether it waits to be asked for again when it loses its leader or its store. An import outlasts only its store.
    fn is_resumable(&self) -> bool {
        self.is_load() || self.is_save()
    }

    /// `None` if it is a load.
    fn unsaved_bytes(&self) -> Option<usize> {
        match &self.work {
            Work::Save(save) => Some(save.bytes_left()),
            Work::Load(..) | Work::Import(_) => None,
        }
    }

    fn is_wanted(&self) -> bool {
        !self.chores.is_empty()
    }
}

/// The imports that have begun on a task.
struct Importing {
    /// What they may hold, for each user who has any.
    buffers: BTreeMap<u32, usize>,
    highest: Option<Priority>,
    most_bytes: Option<usize>,
}

impl Importing {
    fn admits(&self, job: &Job) -> bool {
        if self.buffers.contains_key(&job.tenant) { self.has_room_for(job) } else { !self.keeps_out(job) }
    }

    /// Whether an import of a user who has none must wait for other users'.
    fn keeps_out(&self, job: &Job) -> bool {
        self.buffers.values().filter(|&&bytes| bytes > SMALL_IMPORT_BYTES).count() >= IMPORTING_USERS
            && !self.buffers.contains_key(&job.tenant)
            && Some(job.priority) <= self.highest
            && job.import().is_some_and(|import| import.buffer_bytes() > SMALL_IMPORT_BYTES)
            && !self.has_room_for(job)
    }

    fn has_room_for(&self, job: &Job) -> bool {
        let wanted = self.buffers.values().sum::<usize>() + job.import().map_or(0, Import::buffer_bytes);
        self.most_bytes.is_none_or(|most| wanted <= most)
    }
}

#[derive(Default)]
pub(super) struct Chores {
    jobs: VecDeque<Job>,
    last_job: u64,
    resets: u64,
    /// Each shard's last finished save, in case the leader that was told of it has gone: its folder, version and output.
    saved: BTreeMap<(WorkspaceId, ShardId), (String, Version, ChoreOutput)>,
    slices: u64,
    /// What [`Chore::LoadSuccessor`] has made. They outlive a leader, since the log may already count on them.
    successors: Shards,
    /// What saves' buffers may take together, if memory is limited. Those of imports may take as much again.
    most_buffer_bytes: Option<usize>,
    /// What each user's were last said to take.
    told_buffers: BTreeMap<u32, usize>,
    spare_buffers: SpareBuffers,
    /// The shards that forks have made ready and that have not been asked for, by the prefixes of their imports.
    preloads: BTreeMap<String, Box<Load>>,
}

pub(super) fn invalid(error: TensorError) -> ChoreError {
    ChoreError::Invalid(error.to_string())
}

fn answer(chores: &[ChoreId], outcome: &Result<ChoreOutput, ChoreError>, outputs: &mut Vec<TaskOutput>) {
    outputs.extend(chores.iter().map(|&chore| TaskOutput::Agent(FromTask::Chore(chore, outcome.clone()))));
}

impl Chores {
    pub(super) fn limit_memory(&mut self, memory_bytes: usize) {
        self.most_buffer_bytes = Some(LEAST_SAVE_BUFFER_BYTES.max(memory_bytes / SAVE_BUFFERS_SHARE));
        self.spare_buffers = SpareBuffers::within(memory_bytes);
    }

    /// What each user's saves hold, if that has changed since the last call.
    pub(super) fn take_changed_buffers(&mut self) -> Option<BTreeMap<u32, usize>> {
        let mut buffers = BTreeMap::new();
        for job in self.jobs.iter().filter(|job| job.buffer_bytes() > 0) {
            *buffers.entry(job.tenant).or_default() += job.buffer_bytes();
        }
        (buffers != self.told_buffers).then(|| {
            self.told_buffers = buffers;
            self.told_buffers.clone()
        })
    }

    /// What the preloads take, with those that are still being made.
    pub(super) fn preloaded_bytes(&self) -> usize {
        let unfinished = self.jobs.iter().filter_map(|job| job.import()?.preload());
        let of_lost_shards = self.jobs.iter().filter_map(Job::preload).filter(|load| !load.is_on_disk());
        unfinished
            .chain(of_lost_shards)
            .chain(self.preloads.values().map(|load| &**load))
            .map(Load::bytes)
            .sum()
    }

    /// What the shards take that are being loaded, or have been and are not in use yet.
    pub(super) fn coming_bytes(&self) -> usize {
        let jobs = self.jobs.iter().filter(|job| job.preload().is_none());
        let loads = jobs.map(|job| if let Work::Load(load, _) = &job.work { load.bytes() } else { 0 });
        loads.chain(self.successors.values().map(|shard| shard.value().memory_bytes())).sum()
    }

    pub(super) fn drop_preloads(&mut self) {
        self.preloads.clear();
        self.jobs.retain(|job| job.preload().is_none_or(Load::is_on_disk));
        for job in &mut self.jobs {
            if let Work::Import(import) = &mut job.work {
                import.take_preload();
            }
        }
    }

    /// A preload is used only if its recipe is the very same, names and checksums too.
    fn load_for(
        &mut self,
        recipe: Recipe,
        shard: (WorkspaceId, ShardId),
        housing: Housing,
    ) -> Result<Load, ChoreError> {
        let preload = self.preloads.extract_if(.., |_, load| load.follows(&recipe)).next();
        Probe::ForkUsedPreload.hit_if(preload.is_some());
        preload.map_or_else(|| Load::of_shard(recipe, shard, housing), |(_, load)| Ok(*load))
    }

    /// Makes a shard's preload into its load at this version, if it follows the recipe, and otherwise drops it.
    fn take_over_preload(&mut self, shard: (WorkspaceId, ShardId), version: Version, recipe: &Recipe) {
        self.jobs.retain_mut(|job| match &mut job.work {
            Work::Load(load, destination @ Destination::Preload) if job.shard == shard => {
                (*destination, job.version, job.chores) = (Destination::InUse, version, Vec::new());
                Probe::LoadUsedPreload.hit_if(load.follows(recipe))
            }
            _ => true,
        });
    }

    fn cancel_preload(&mut self, shard: (WorkspaceId, ShardId)) {
        self.jobs.retain(|job| job.shard != shard || job.preload().is_none());
    }

    /// `room` is what a new preload may take.
    pub(super) fn begin(
        &mut self,
        order: ChoreOrder,
        (room, housing): (usize, Housing),
        now: Duration,
        shards: &mut Shards,
        outputs: &mut Vec<TaskOutput>,
    ) {
        let ChoreOrder { id, workspace, tenant, priority, shard, version, chore, .. } = order;
        let key = (workspace, shard);
        let work = match chore {
            Chore::Copy(_)
            | Chore::CloseStream(_)
            | Chore::ShareStore(_)
            | Chore::Read(_)
            | Chore::Deposit(_) => {
                unreachable!("it needs no queue")
            }
            Chore::Verify(part) => {
                let request = PartId::Verification { chore: id, resets: self.resets, tenant };
                return outputs.push(TaskOutput::Bulk(Box::new(TaskOutput::ReadPart(request, part))));
            }
            Chore::CancelSave => return self.drop_saves(|(owner, _)| owner == workspace),
            Chore::CancelImport(folder) => return self.cancel_imports(&folder),
            Chore::Import(order) => {
                let is_same = |job: &&mut Job| job.import().is_some_and(|import| import.follows(&order));
                match self.jobs.iter_mut().find(is_same) {
                    Some(Job { chores, work: Work::Import(import), .. }) => {
                        import.resume();
                        return chores.push(id);
                    }
                    _ => {
                        let mut import = Import::new(*order, self.most_buffer_bytes);
                        import.preload_within(room);
                        Ok(Work::Import(Box::new(import)))
                    }
                }
            }
            Chore::Load(_) if shards.get(&key).is_some_and(|held| held.head() >= version) => {
                return answer(&[id], &Ok(ChoreOutput::Loaded), outputs);
            }
            Chore::CancelPreload => return self.cancel_preload(key),
            Chore::Preload(recipe) => {
                self.cancel_preload(key);
                Load::of_shard(recipe, key, housing).map(|load| Work::Load(load, Destination::Preload))
            }
            Chore::Load(recipe) => {
                self.take_over_preload(key, version, &recipe);
                let is_same = |job: &Job| job.is_load() && (job.shard, job.version) == (key, version);
                // The same value may have been saved again since, and its old parts removed.
                let is_stale = |job: &Job| matches!(&job.work, Work::Load(load, _) if !load.follows(&recipe));
                self.jobs.retain(|job| job.is_wanted() || !is_same(job) || !is_stale(job));
                match self.jobs.iter_mut().find(|job| is_same(job)) {
                    Some(Job { chores, work: Work::Load(load, _), .. }) => {
                        load.resume();
                        return chores.push(id);
                    }
                    _ => self.load_for(recipe, key, housing).map(|load| Work::Load(load, Destination::InUse)),
                }
            }
            Chore::LoadSuccessor(recipe) => {
                Load::of_shard(recipe, key, housing).map(|load| Work::Load(load, Destination::Successor))
            }
            Chore::Save(order) if self.resume_save(id, key, version, &order, outputs) => return,
            Chore::Save(order) => {
                // A workspace's saves go one at a time, so the leader has given up on any earlier one.
                self.drop_saves(|other| other == key);
                match shards.get_mut(&key) {
                    Some(held) if held.has_spent(version) => Err(ChoreError::Spent),
                    held => held
                        .and_then(|it| Save::new(it, version, order))
                        .map(Work::Save)
                        .ok_or(ChoreError::Gone),
                }
            }
        };
        self.last_job += 1;
        match work {
            Ok(work) => {
                let job = Job {
                    number: self.last_job,
                    chores: vec![id],
                    tenant,
                    priority,
                    shard: key,
                    version,
                    review_at: now + LONGEST_WAIT_FOR_BUFFERS,
                    work,
                };
                let last_kept_ahead = self.jobs.iter().rposition(|other| {
                    other.tenant == tenant && other.buffer_bytes() > 0 && !job.overtakes(other)
                });
                let mut places = last_kept_ahead.map_or(0, |place| place + 1)..self.jobs.len();
                let place = places.find(|&place| job.overtakes(&self.jobs[place]));
                self.jobs.insert(place.unwrap_or(self.jobs.len()), job);
            }
            Err(error) => answer(&[id], &Err(error), outputs),
        }
    }

    /// Takes up a save that this task has begun or finished already. False if there is none.
    fn resume_save(
        &mut self,
        chore: ChoreId,
        shard: (WorkspaceId, ShardId),
        version: Version,
        order: &SaveOrder,
        outputs: &mut Vec<TaskOutput>,
    ) -> bool {
        if let Some((folder, saved, output)) = self.saved.get(&shard)
            && (folder, *saved) == (&order.folder, version)
        {
            answer(&[chore], &Ok(output.clone()), outputs);
            return true;
        }
        for job in self.jobs.iter_mut().filter(|job| (job.shard, job.version) == (shard, version)) {
            if let Work::Save(save) = &mut job.work
                && save.folder() == order.folder
            {
                Probe::SaveResumed.hit();
                save.resume();
                job.chores.push(chore);
                return true;
            }
        }
        false
    }

    /// Rule: a read of a file cannot be stopped, so its import keeps its turn until that has ended and freed its memory.
    fn cancel_imports(&mut self, folder: &str) {
        self.preloads.retain(|prefix, _| !prefix.starts_with(folder));
        self.jobs.retain_mut(|job| match &mut job.work {
            Work::Import(import) if import.order().prefix.starts_with(folder) => {
                job.chores.clear();
                import.cancel();
                !import.is_over()
            }
            _ => true,
        });
    }

    fn drop_saves(&mut self, is_chosen: impl Fn((WorkspaceId, ShardId)) -> bool) {
        self.jobs.retain(|job| !is_chosen(job.shard) || !job.is_save());
    }

    /// Drops the saves that are waiting to be asked for again, once the workspace has no save under way. The leader may have
    /// finished them from another copy of the shard, and then it never asks.
    pub(super) fn drop_paused_saves(&mut self, workspace: WorkspaceId) {
        self.jobs.retain(|job| job.shard.0 != workspace || !job.is_save() || job.is_wanted());
    }

    /// Drops what it has kept of the workspace's saves, except of those that the leader may yet ask for again.
    pub(super) fn keep_saving_only(
        &mut self,
        workspace: WorkspaceId,
        assignments: &[ShardAssignment],
        outputs: &mut Vec<TaskOutput>,
    ) {
        let saving: BTreeMap<_, _> =
            assignments.iter().map(|assignment| (assignment.shard, assignment.saving)).collect();
        let stays =
            |(owner, shard), version| owner != workspace || saving.get(&shard) == Some(&Some(version));
        self.jobs.retain(|job| {
            let is_wanted = job.is_wanted() && saving.contains_key(&job.shard.1);
            let keep = !job.is_save() || is_wanted || stays(job.shard, job.version);
            if !keep {
                answer(&job.chores, &Err(ChoreError::Gone), outputs);
            }
            keep
        });
        self.saved.retain(|&shard, (_, version, _)| stays(shard, *version));
        if self.saved.is_empty() {
            self.spare_buffers.clear();
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.jobs.is_empty() && self.successors.is_empty() && self.preloads.is_empty()
    }

    /// The leader is gone. The next will most likely want the same loads and saves.
    pub(super) fn reset(&mut self) {
        self.resets += 1;
        self.preloads.clear();
        self.jobs.retain(Job::is_resumable);
        self.jobs.iter_mut().for_each(|job| job.chores.clear());
    }

    /// Puts to use the successors from earlier epochs that are named in `versions`, and drops the others.
    pub(super) fn settle_successors(
        &mut self,
        (workspace, epoch): (WorkspaceId, Epoch),
        versions: &BTreeMap<ShardId, Version>,
        shards: &mut Shards,
    ) {
        let is_over = |owner, version: Version| owner == workspace && version.epoch < epoch;
        self.jobs.retain(|job| {
            !matches!(job.work, Work::Load(_, Destination::Successor)) || !is_over(job.shard.0, job.version)
        });
        let settled = self.successors.extract_if(.., |(owner, _), shard| is_over(*owner, shard.head()));
        shards.extend(settled.filter(|((_, id), shard)| versions.get(id) == Some(&shard.head())));
    }

    /// Gives up the workspace's loads of anything but these versions.
    pub(super) fn keep_loading_only(
        &mut self,
        workspace: WorkspaceId,
        versions: &BTreeMap<ShardId, Version>,
        shards: &Shards,
        outputs: &mut Vec<TaskOutput>,
    ) {
        self.jobs.retain(|job| {
            let is_of_use = job.is_wanted() || !shards.contains_key(&job.shard);
            let keep = job.shard.0 != workspace
                || !job.is_load()
                || versions.get(&job.shard.1) == Some(&job.version) && is_of_use;
            if !keep {
                answer(&job.chores, &Err(ChoreError::Gone), outputs);
            }
            keep
        });
    }

    pub(super) fn part_written(&mut self, id: PartId, outcome: Result<Part, ChoreError>) {
        let PartId::Job { job, position } = id else { return };
        match self.work_of(job) {
            Some(Work::Save(save)) => save.written(position, outcome),
            Some(Work::Import(import)) => import.part_written(position, outcome),
            _ => {}
        }
    }

    pub(super) fn file_read(&mut self, job: u64, outcome: Result<TensorRows, ChoreError>) {
        if let Some(Work::Import(import)) = self.work_of(job) {
            let has_failed = matches!(outcome, Err(ChoreError::Store(_)));
            import.file_read(outcome);
            if import.is_over() {
                self.jobs.retain(|other| other.number != job);
                if has_failed {
                    self.doubt_files();
                }
            }
        }
    }

    pub(super) fn part_read(
        &mut self,
        id: PartId,
        outcome: Result<Piece, ChoreError>,
        outputs: &mut Vec<TaskOutput>,
    ) {
        match id {
            PartId::Verification { chore, resets, .. } if resets == self.resets => {
                answer(&[chore], &outcome.map(|_| ChoreOutput::Verified), outputs)
            }
            PartId::Verification { .. } | PartId::Upload { .. } | PartId::Repeat { .. } => {}
            PartId::Job { job, position } => match self.work_of(job) {
                Some(Work::Load(load, _)) => load.arrived(position, outcome),
                Some(Work::Import(import)) => import.part_read(position, outcome),
                _ => {}
            },
        }
    }

    pub(super) fn tenant_of(&self, number: u64) -> Option<u32> {
        self.jobs.iter().find(|job| job.number == number).map(|job| job.tenant)
    }

    /// Whether a write is for a save that is going on, and whose buffers are small enough to be held by copies that straggle.
    pub(super) fn is_for_small_save(&self, id: PartId) -> bool {
        let job = self.jobs.iter().find(|job| Some(job.number) == id.job());
        matches!(job, Some(Job { work: Work::Save(save), .. }) if save.piece_bytes() <= SMALL_WRITE_BYTES)
    }

    fn work_of(&mut self, number: u64) -> Option<&mut Work> {
        self.jobs.iter_mut().find(|job| job.number == number).map(|job| &mut job.work)
    }

    pub(super) fn is_ready(&self) -> bool {
        self.first_ready().is_some()
    }

    /// `None` if there is a load.
    pub(super) fn unsaved_bytes(&self) -> Option<usize> {
        self.jobs.iter().filter(|job| job.is_wanted()).map(Job::unsaved_bytes).sum()
    }

    /// That of the saves that have rows left to copy.
    pub(super) fn save_budget(&self) -> SaveBudget {
        let budgets = self.jobs.iter().filter_map(|job| match &job.work {
            Work::Save(save) if job.is_wanted() && save.bytes_left() > 0 => Some(save.budget()),
            _ => None,
        });
        let together = |one: SaveBudget, other: SaveBudget| SaveBudget {
            share_of_machine: one.share_of_machine + other.share_of_machine,
            other_turns: one.other_turns.min(other.other_turns),
            period_seconds: one.period_seconds.into_iter().chain(other.period_seconds).reduce(f32::min),
        };
        budgets.reduce(together).unwrap_or_default()
    }

    fn first_ready(&self) -> Option<usize> {
        self.readiness().position(|is_ready| is_ready)
    }

    /// Whether each job in turn has a slice to do.
    fn readiness(&self) -> impl Iterator<Item = bool> {
        // For each user, the saves so far and the size of their pieces.
        let mut ahead = BTreeMap::<u32, (usize, usize)>::new();
        let begun = || self.jobs.iter().filter(|job| job.is_wanted() && job.buffer_bytes() > 0);
        let buffers = LazyCell::new(move || {
            (begun().map(Job::buffer_bytes).sum::<usize>(), begun().map(|job| job.priority).max())
        });
        let importing = LazyCell::new(|| self.importing());
        self.jobs.iter().map(move |job| match &job.work {
            _ if !job.is_wanted() => false,
            Work::Load(load, _) => load.is_ready(),
            Work::Import(import) if import.has_begun() => import.is_ready(),
            Work::Import(import) => import.is_ready_to_begin(|| importing.admits(job)),
            Work::Save(save) => {
                let (saves, bytes) = ahead.entry(job.tenant).or_default();
                (*saves, *bytes) = (*saves + 1, *bytes + save.piece_bytes());
                let has_turn = *saves == 1 || *saves <= MOST_SAVES_AT_ONCE && *bytes <= SMALL_SAVES_BYTES;
                let has_room = || {
                    let (held, highest) = *buffers;
                    Some(job.priority) > highest
                        || self.most_buffer_bytes.is_none_or(|most| held + save.buffer_bytes() <= most)
                };
                // A save that holds buffers must be able to end, or it could keep those ahead of it from beginning.
                save.is_ready() && (save.has_begun() || has_turn && has_room())
            }
        })
    }

    /// When [`Self::begin_overdue`] may next have something to do.
    pub(super) fn next_review(&self) -> Option<Duration> {
        self.jobs.iter().filter(|job| job.is_waiting()).map(|job| job.review_at).min()
    }

    /// Other workspaces' writes may never end, so no workspace waits long for the turn or the memory that they hold.
    pub(super) fn begin_overdue(&mut self, now: Duration, shards: &Shards, executor: &Executor) {
        let is_going = |&(job, is_ready): &(&Job, bool)| match &job.work {
            Work::Save(save) => job.is_wanted() && (is_ready || save.has_begun()),
            // One whose write has failed keeps its disk while it waits to be asked for again.
            Work::Import(import) => import.has_begun() || is_ready && job.is_waiting(),
            Work::Load(..) => false,
        };
        let going = self.jobs.iter().zip(self.readiness()).filter(is_going);
        let mut going: BTreeSet<_> = going.map(|(job, _)| (job.shard.0, job.is_save())).collect();
        for job in self.jobs.iter_mut().filter(|job| job.is_waiting() && job.review_at <= now + REVIEW) {
            job.review_at = now + REVIEW;
            let _charging = executor.charging_user(job.tenant);
            match (&mut job.work, shards.get(&job.shard)) {
                (Work::Save(save), Some(shard)) if going.insert((job.shard.0, true)) => {
                    save.begin_spilled(shard.value());
                }
                (Work::Import(import), _) if going.insert((job.shard.0, false)) => import.begin_spilled(),
                _ => {}
            }
        }
    }

    fn importing(&self) -> Importing {
        let (mut buffers, mut highest) = (BTreeMap::new(), None);
        for job in &self.jobs {
            if let Some(import) = job.import().filter(|import| import.has_begun()) {
                *buffers.entry(job.tenant).or_default() += import.buffer_bytes();
                highest = highest.max(Some(job.priority));
            }
        }
        Importing { buffers, highest, most_bytes: self.most_buffer_bytes }
    }

    /// An import that is about to begin beside others, and beyond their allowance, takes as little as it can.
    fn economize_if_crowded(&mut self, position: usize) {
        if self.jobs[position].import().is_some_and(|import| !import.has_begun())
            && let importing = self.importing()
            && !importing.buffers.is_empty()
            && !importing.has_room_for(&self.jobs[position])
            && let Work::Import(import) = &mut self.jobs[position].work
        {
            import.economize();
        }
    }

    /// Does one slice. Says so if a shard has just been loaded.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        shards: &mut Shards,
        outputs: &mut Vec<TaskOutput>,
    ) -> Option<(WorkspaceId, ShardId, Version)> {
        self.slices += 1;
        if self.slices.is_multiple_of(SLICES_A_TURN) {
            // Each user's own chores keep their order.
            let served = self.jobs[self.first_ready()?].tenant;
            self.jobs.make_contiguous().sort_by_key(|job| job.tenant == served);
        }
        let position = self.first_ready()?;
        if let Some(import) = self.jobs[position].import().filter(|import| import.is_check_due())
            && (import.buffer_bytes() > SMALL_IMPORT_BYTES || !self.importing().admits(&self.jobs[position]))
            && let Job { number, work: Work::Import(import), .. } = &mut self.jobs[position]
        {
            import.check_file(*number, outputs);
            return None;
        }
        let had_turn = self.jobs[position].import().is_some_and(Import::has_begun);
        self.economize_if_crowded(position);
        let Job { number, chores, tenant, shard, version, work, .. } = &mut self.jobs[position];
        let progress = match work {
            Work::Import(import) => import.advance(*number, outputs),
            Work::Save(save) => {
                save.advance(*number, shards.get_mut(shard), *version, &mut self.spare_buffers, outputs)
            }
            Work::Load(load, Destination::Preload) => {
                load.lay_slice(*number, outputs).map_ok(|()| ChoreOutput::Loaded)
            }
            Work::Load(load, destination) => load.advance(*number, *version, outputs).map_ok(|loaded| {
                let shards = if *destination == Destination::InUse { shards } else { &mut self.successors };
                if shards.get(shard).is_none_or(|held| held.head() < *version) {
                    shards.insert(*shard, loaded);
                }
                ChoreOutput::Loaded
            }),
        };
        let Poll::Ready(outcome) = progress else {
            let news: Vec<_> = match work {
                Work::Load(load, _) => {
                    let done = load.take_news()?;
                    chores.iter().map(|&chore| FromTask::Loading(chore, done)).collect()
                }
                Work::Import(import) => {
                    import.take_news().then_some(())?;
                    // Those that wait for it have come nearer to their turn, which is no use to one whose file is silent.
                    let (mut chores, tenant, workspace) = (chores.clone(), *tenant, shard.0);
                    let (is_spilled, importing) = (import.is_spilled(), self.importing());
                    for job in self.jobs.iter_mut().filter(|job| {
                        job.waits_for_import_of(tenant, &importing)
                            && !job.import().is_some_and(Import::is_file_in_doubt)
                            && (!is_spilled || job.shard.0 == workspace)
                    }) {
                        job.review_at = now + LONGEST_WAIT_FOR_BUFFERS;
                        chores.extend(&job.chores);
                    }
                    chores.into_iter().map(|chore| FromTask::Loading(chore, 0)).collect()
                }
                Work::Save(save) => {
                    let progress = save.take_news()?;
                    chores.iter().map(|&chore| FromTask::Saving(chore, progress)).collect()
                }
            };
            outputs.extend(news.into_iter().map(TaskOutput::Agent));
            return None;
        };
        answer(&std::mem::take(chores), &outcome, outputs);
        let job = &self.jobs[position];
        if job.preload().is_some() && matches!(outcome, Ok(_) | Err(ChoreError::Store(_))) {
            return None;
        }
        if outcome == Err(ChoreError::Crowded) {
            // Nothing has failed. The import keeps what it has, until it is asked for again.
            return None;
        }
        if let Err(ChoreError::Store(why)) = &outcome
            && (job.is_resumable() || job.import().is_some())
        {
            if had_turn && job.import().is_some_and(|import| !import.has_begun()) {
                self.doubt_files();
            }
            self.hold_back(position, why, outputs);
            return None;
        }
        let mut job = self.jobs.remove(position)?;
        let output = outcome.ok()?;
        if let Work::Import(import) = &mut job.work {
            self.preloads.extend(import.take_preload().map(|load| (import.order().prefix.clone(), load)));
        }
        if let Work::Save(save) = &job.work {
            self.saved.insert(job.shard, (save.folder().into(), job.version, output));
        }
        job.is_load().then_some((job.shard.0, job.shard.1, job.version))
    }

    /// One file has failed, and those of the imports that wait may have gone with it.
    fn doubt_files(&mut self) {
        for job in &mut self.jobs {
            if let Work::Import(import) = &mut job.work {
                import.doubt_file();
            }
        }
    }

    /// The jobs that have not begun share a failure that they would meet too. Otherwise each would fill its buffers and then wait.
    ///
    /// Rule: no other workspace is told which file it was, since the name tells of steps and rows.
    fn hold_back(&mut self, failed: usize, why: &str, outputs: &mut Vec<TaskOutput>) {
        let (importing, (workspace, _)) = (self.importing(), self.jobs[failed].shard);
        for position in 0..self.jobs.len() {
            if self.jobs[position].shares_failure_of(&self.jobs[failed], &importing) {
                let job = &mut self.jobs[position];
                let why = if job.shard.0 == workspace { why.into() } else { without_file_names(why) };
                answer(&std::mem::take(&mut job.chores), &Err(ChoreError::Store(why)), outputs);
            }
        }
    }
}
