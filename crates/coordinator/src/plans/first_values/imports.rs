//! Has tasks copy new variables' first values from checkpoints and files into the workspace's own folder.
//!
//! A step is planned first, so that nothing is copied for variables that have no room. Each shard's future home then
//! copies that shard's rows. Only when all are durable is the step planned again and its variables created. So a
//! failure changes nothing, and a variable never needs its source again. A new leader starts the copy afresh.
//!
//! A fork changes no row, so its tasks only check the source's parts, and have the store link them. They lay the parts down as they
//! check them, and so have the new shards ready when they are asked to load those.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use stepwise_graph::{Fit, Import, ImportSource, Initializer, Role, Sharding, Variable};
use stepwise_ledger::catalog::{Declaration, SavedVariable};
use stepwise_ledger::change::Edit;
use stepwise_ledger::manifest::{Serial, initializers_of};
use stepwise_program::{Homes, TaskId};
use stepwise_protocol::client::Error;
use stepwise_protocol::control::{Chore, ChoreError, ChoreOutput, ImportFrom, ImportOrder};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::keeps::{NamedSource, Provenance};
use stepwise_protocol::{ChoreId, Part, WorkspaceId};

use super::sources::find_saved;
use super::store_room::StoreRoom;
use crate::cluster::faults::Fault;
use crate::context::Context;
use crate::durability::STORE_RETRY;
use crate::planner::Fingerprint;
use crate::wait::{BULK_BYTES, Wait};

/// How many ranges one task copies at once, whatever their size.
const RANGES_A_TASK: usize = 4;
/// Small ranges mostly wait for the store, so one task copies this many of them at once.
const SMALL_RANGES_A_TASK: usize = 32;
/// A task copies more than a few ranges at once only while they come to no more than this.
const SMALL_RANGES_BYTES: u64 = 4 << 20;
/// A copy that no request has waited for in this long is given up.
const UNWANTED_AFTER: Duration = Duration::from_secs(5);
/// How long a failure stands as the answer, for the other requests that wait for the same step.
const FAILURE_STANDS: Duration = Duration::from_secs(1);
/// This long after a fork's variables have been created, tasks drop the shards that they made ready and have not been asked for.
const PRELOADS_KEPT: Duration = Duration::from_secs(3);

/// A fork links a variable's parts only if they take no more than this many times its size, so that forks of forks do not pile them up.
const MOST_LINKED_SIZES: u64 = 3;

/// A workspace's copies, by the step that needs each.
#[derive(Debug, Default)]
pub struct Imports {
    jobs: BTreeMap<Fingerprint, Job>,
    chores: BTreeMap<ChoreId, (Fingerprint, usize)>,
    /// The forks that have ended well, and when their tasks are to hear so.
    concluded: VecDeque<(Duration, Cancellation)>,
}

/// The tasks that may hold something of a copy, and its folder.
#[derive(Debug)]
struct Cancellation {
    tasks: BTreeSet<TaskId>,
    folder: String,
}

impl Cancellation {
    fn send(self, cx: &mut Context, workspace: WorkspaceId) {
        for task in self.tasks {
            cx.send_workspace_chore(workspace, task, Chore::CancelImport(self.folder.clone()));
        }
    }
}

/// What a variable will be declared with.
#[derive(Debug)]
struct NewVariable {
    /// Its parts are laid over this.
    init: Initializer,
    role: Role,
    provenance: Provenance,
    named_source: Option<NamedSource>,
    before_fork: Vec<Provenance>,
    /// The positions of its ranges.
    ranges: Range<usize>,
    /// If it is linked, which of those gives each of its parts. They keep their source's order, and so have no more layers than that.
    link_order: Vec<usize>,
}

#[derive(Debug)]
struct Job {
    /// Names the folder of its parts.
    serial: Serial,
    variables: BTreeMap<String, NewVariable>,
    ranges: Vec<RangeCopy>,
    /// The workspaces whose checkpoints it reads, and the users by whose right it does.
    sources: BTreeSet<WorkspaceId>,
    users: BTreeSet<Option<String>>,
    /// The size of all their rows.
    bytes: u64,
    room: StoreRoom,
    /// How many of them are done.
    done: usize,
    /// Each of the others is running, or is listed in one of these. So no look at the copy goes through them all.
    queued: BTreeMap<TaskId, VecDeque<usize>>,
    /// Those that no task has room for, in the order of the times at which they are queued again.
    resting: VecDeque<(Duration, usize)>,
    /// Those that have met trouble, in the order of the times at which they are asked for again.
    ///
    /// Rule: they keep their turns, since their tasks keep their buffers and may have no room to begin others.
    paused: VecDeque<(Duration, usize)>,
    running: BTreeMap<TaskId, Running>,
    /// What the first range to be done found each file to be.
    stamps: BTreeMap<String, u64>,
    /// Whether a range has had to wait for the headers of other files.
    was_crowded: bool,
    wanted_at: Duration,
    progress_at: Duration,
    /// What has gone wrong since then, if it may pass.
    trouble: Option<String>,
    failure: Option<(Error, Duration)>,
}

/// One shard's rows of one variable.
#[derive(Debug)]
struct RangeCopy {
    /// Shared, since a declaration may be large and have many ranges.
    variable: Arc<Variable>,
    order: ImportOrder,
    task: TaskId,
    /// A task that was given up may still be writing, so each attempt has names of its own.
    attempt: u32,
    /// Whether its task has been given this attempt.
    has_begun: bool,
    /// What it wrote, once it is done.
    parts: Option<Vec<Part>>,
}

/// The ranges that one task is copying.
#[derive(Clone, Copy, Debug, Default)]
struct Running {
    count: usize,
    bytes: u64,
}

impl Imports {
    pub fn busy_tasks(&self) -> BTreeSet<TaskId> {
        self.jobs.values().flat_map(|job| job.running.keys().copied()).collect()
    }

    /// Begins to copy these variables, each by the tasks that a plan has given its shards to. They have been checked.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        (workspace, step): (WorkspaceId, Fingerprint),
        variables: &[(Variable, &Homes)],
        users: &[Option<String>],
    ) {
        self.cancel(cx, workspace, step);
        cx.edit(workspace, Edit::Serial);
        let serial = cx.metadata(workspace).serial;
        let folder = format!("{}{serial}/", initializers_of(&cx.metadata(workspace).folder));
        let mut job = Job::new(serial, users.iter().cloned().collect(), cx.now);
        variables.iter().for_each(|(variable, homes)| job.add(cx, &folder, variable, homes));
        log_in!(info, cx.state(workspace), variables = variables.len(), "copying first values");
        self.jobs.insert(step, job);
    }

    /// Moves a step's copy on, and passes once it has ended well or if there is none.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        workspace: WorkspaceId,
        step: Fingerprint,
    ) -> Result<(), Wait> {
        let Some(job) = self.jobs.get_mut(&step) else { return Ok(()) };
        job.wanted_at = cx.now;
        job.check_access(cx);
        if let Err(exceeded) = job.room.claim(cx, workspace) {
            job.failure.get_or_insert((exceeded.into(), cx.now));
        }
        if let Some(why) = job.trouble.as_ref().filter(|_| cx.now - job.progress_at >= cx.settings.patience) {
            let error = Error::Unavailable(format!("a first value could not be copied: {why}"));
            job.failure.get_or_insert((error, cx.now));
        }
        if let Some((error, _)) = &job.failure {
            return Err(Wait::Hopeless(error.clone()));
        }
        for (index, chore) in job.send_due(cx, workspace) {
            self.chores.insert(chore, (step, index));
        }
        if job.is_done() { Ok(()) } else { Err(Wait::Busy) }
    }

    /// Fails a step's copy if a workspace that it reads is no longer shared with its users. Says whether that is so.
    pub fn has_lost_access(&mut self, cx: &Context, step: Fingerprint) -> bool {
        self.jobs.get_mut(&step).is_some_and(|job| !job.check_access(cx))
    }

    /// What to put in the catalog for a variable, if its copy is complete.
    pub fn declaration(&self, step: Fingerprint, variable: &Variable) -> Option<Declaration> {
        let job = self.jobs.get(&step).filter(|job| job.failure.is_none() && job.is_done())?;
        let NewVariable { init, role, provenance, named_source, before_fork, ranges, link_order } =
            job.variables.get(&variable.name)?;
        let (init, role, mut provenance) = (init.clone(), *role, provenance.clone());
        let mut lists = Vec::from_iter(job.ranges[ranges.clone()].iter().map(|it| it.parts.iter().flatten()));
        let mut parts: Vec<_> = link_order.iter().filter_map(|&at| lists[at].next()).cloned().collect();
        parts.extend(lists.into_iter().flatten().cloned());
        if let Some(Import { source: ImportSource::File { path, .. }, is_optional, .. }) = variable.import()
            && let Some(&stamp) = job.stamps.get(path)
            && !(*is_optional && parts.is_empty())
        {
            provenance = Provenance::File(stamp);
        }
        Some(Declaration {
            variable: Variable { init, role, ..variable.clone() },
            first_value: Some(parts.into()),
            provenance,
            named_source: named_source.clone(),
            before_fork: before_fork.clone(),
            made_after: None,
        })
    }

    /// The folders that are being written, which no sweep may touch.
    pub fn serials(&self) -> impl Iterator<Item = Serial> {
        self.jobs.values().map(|job| job.serial)
    }

    /// The size of all the rows of the copies that have not ended.
    ///
    /// A file that has answered counts as bulk. However tiny its tensors are, its header may be large, and be read for each.
    pub fn bytes_under_way(&self) -> u64 {
        let is_bulk = |job: &Job| job.was_crowded || !job.stamps.is_empty();
        let bytes = |job: &Job| job.bytes.max(if is_bulk(job) { BULK_BYTES } else { 0 });
        self.unfinished().map(bytes).fold(0, u64::saturating_add)
    }

    /// How many shards those rows are of.
    pub fn shards_under_way(&self) -> usize {
        self.unfinished().map(|job| job.ranges.len()).sum()
    }

    pub fn claimed_bytes(&self) -> u64 {
        self.jobs.values().map(|job| job.room.claimed()).sum()
    }

    fn unfinished(&self) -> impl Iterator<Item = &Job> {
        self.jobs.values().filter(|job| job.failure.is_none() && !job.is_done())
    }

    pub fn awaits(&self, chore: ChoreId) -> bool {
        self.chores.contains_key(&chore)
    }

    pub fn note_progress(&mut self, chore: ChoreId, now: Duration) {
        if let Some(job) = self.chores.get(&chore).and_then(|(step, _)| self.jobs.get_mut(step)) {
            job.progress_at = now;
            job.trouble = None;
        }
    }

    pub fn chore_ended(&mut self, chore: ChoreId, outcome: Result<ChoreOutput, ChoreError>, now: Duration) {
        if matches!(outcome, Ok(_) | Err(ChoreError::Crowded)) {
            self.note_progress(chore, now);
        }
        let (step, index) = self.chores.remove(&chore).expect("it is awaited");
        let job = self.jobs.get_mut(&step).expect("cancelling a copy forgets its chores");
        let blame = |job: &Job, why| {
            job.ranges[index].variable.blame(format!("its first value cannot be read: {why}"))
        };
        let failure = match outcome {
            Ok(ChoreOutput::Imported { parts, stamp }) => {
                job.room.note_written(&parts);
                job.ranges[index].parts = Some(parts);
                job.done += 1;
                (!job.note_stamp(index, stamp))
                    .then(|| Error::Graph(blame(job, "the file changed while it was being read".into())))
            }
            Err(ChoreError::Invalid(why)) => Some(Error::Graph(blame(job, why))),
            Err(ChoreError::Damaged(why)) => Some(Error::Checkpoint(blame(job, why).to_string())),
            Err(ChoreError::Crowded) => {
                job.was_crowded = true;
                return job.paused.push_back((now + STORE_RETRY, index));
            }
            other => {
                job.paused.push_back((now + STORE_RETRY, index));
                job.trouble = other.err().map(|error| match (error, &job.ranges[index].order.from) {
                    (ChoreError::Store(why), ImportFrom::File { .. }) => {
                        format!("its file or the checkpoint store failed: {why}")
                    }
                    (error, _) => error.to_string(),
                });
                return;
            }
        };
        job.end_turn(index);
        if let Some(error) = failure {
            job.failure.get_or_insert((error, now));
        }
    }

    /// Takes back the chores that a fault has ended, to give them again.
    pub fn interrupt(&mut self, cx: &mut Context, workspace: WorkspaceId, fault: Fault) {
        let Self { jobs, chores, .. } = self;
        chores.retain(|chore, (step, index)| {
            let job = jobs.get_mut(step).expect("cancelling a copy forgets its chores");
            let is_stopped = fault.stops(job.ranges[*index].task);
            if is_stopped {
                cx.chores.remove(chore);
                job.end_turn(*index);
                job.ranges[*index].give_up_attempt(cx, workspace);
                job.queue(*index);
            }
            !is_stopped
        });
    }

    /// Forgets a failure, so that a new request tries again. Says whether there was one.
    pub fn forget_failure(&mut self, cx: &mut Context, workspace: WorkspaceId, step: Fingerprint) -> bool {
        let has_failed = self.jobs.get(&step).is_some_and(|job| job.failure.is_some());
        if has_failed {
            self.cancel(cx, workspace, step);
        }
        has_failed
    }

    /// Cancels the copies that have failed, or that nobody waits for. Says whether there were any.
    pub fn tidy(&mut self, cx: &mut Context, workspace: WorkspaceId) -> bool {
        let is_over = |job: &Job| match job.failure {
            Some((_, at)) => cx.now - at >= FAILURE_STANDS,
            None => cx.now - job.wanted_at >= UNWANTED_AFTER,
        };
        let over: Vec<_> = self.jobs.iter().filter(|(_, job)| is_over(job)).map(|(&step, _)| step).collect();
        over.iter().for_each(|&step| self.cancel(cx, workspace, step));
        while let Some((_, cancellation)) = self.concluded.pop_front_if(|(due, _)| *due <= cx.now) {
            cancellation.send(cx, workspace);
        }
        !over.is_empty()
    }

    pub fn cancel_all(&mut self, cx: &mut Context, workspace: WorkspaceId) {
        while let Some(&step) = self.jobs.keys().next() {
            self.cancel(cx, workspace, step);
        }
        self.concluded.drain(..).for_each(|(_, cancellation)| cancellation.send(cx, workspace));
    }

    /// Forgets a step's copy, whether or not it is complete, and lets go of its sources.
    pub fn cancel(&mut self, cx: &mut Context, workspace: WorkspaceId, step: Fingerprint) {
        self.forget(cx, workspace, step).into_iter().for_each(|it| it.send(cx, workspace));
    }

    /// The same, for one whose variables are being created.
    pub fn conclude(&mut self, cx: &mut Context, workspace: WorkspaceId, step: Fingerprint) {
        let cancellation = self.forget(cx, workspace, step);
        self.concluded.extend(cancellation.map(|it| (cx.now + PRELOADS_KEPT, it)));
    }

    fn forget(
        &mut self,
        cx: &mut Context,
        workspace: WorkspaceId,
        step: Fingerprint,
    ) -> Option<Cancellation> {
        let job = self.jobs.remove(&step)?;
        cx.leases.release(job.serial);
        for (chore, _) in self.chores.extract_if(.., |_, (owner, _)| *owner == step) {
            cx.chores.remove(&chore);
        }
        let folder = format!("{}{}/", initializers_of(&cx.metadata(workspace).folder), job.serial);
        let held = job.ranges.iter().filter(|it| it.parts.is_none() || it.order.preloaded_rows().is_some());
        Some(Cancellation { tasks: held.map(|range| range.task).collect(), folder })
    }
}

impl Job {
    fn new(serial: Serial, users: BTreeSet<Option<String>>, now: Duration) -> Self {
        let (variables, ranges, sources, queued, resting, paused, running, stamps) = Default::default();
        Self {
            serial,
            variables,
            ranges,
            sources,
            users,
            bytes: 0,
            room: StoreRoom::default(),
            done: 0,
            queued,
            resting,
            paused,
            running,
            stamps,
            was_crowded: false,
            wanted_at: now,
            progress_at: now,
            trouble: None,
            failure: None,
        }
    }

    fn add(&mut self, cx: &mut Context, folder: &str, variable: &Variable, homes: &Homes) {
        let Import { source, rest, fit, is_optional, .. } =
            variable.import().expect("only imports are copied");
        let is_file = matches!(source, ImportSource::File { .. });
        let saved =
            if is_file { None } else { find_saved(&cx.ledger, variable).expect("it has been checked") };
        // With nothing to add, the source's own initializer gives the most rows for free.
        let gives_all = |source: &&Variable| match (fit, &source.init) {
            (Fit::Moved { .. }, _) => false,
            (Fit::Repeat { .. }, Initializer::Value(value)) if value.shape().is_empty() => true,
            _ => source.shape == variable.shape,
        };
        let init =
            saved.map(|(_, it)| &it.declaration.variable).filter(gives_all).map_or(rest, |it| &it.init);
        let (sharding, first, shared) = (variable.sharding(), self.ranges.len(), Arc::new(variable.clone()));
        let runs = fit.row_runs(saved.map_or(usize::MAX, |(_, saved)| saved.rows().end), sharding.rows);
        let mut add_range = |task, rows, first_source_row, from| {
            let order = ImportOrder {
                prefix: format!("{folder}{}-", self.ranges.len()),
                dtype: variable.dtype,
                shape: variable.shape.clone(),
                rows,
                first_source_row,
                fit: fit.clone(),
                is_optional: *is_optional,
                init: init.clone(),
                from,
            };
            let variable = shared.clone();
            let range = RangeCopy { variable, order, task, attempt: 0, has_begun: false, parts: None };
            self.bytes = self.bytes.saturating_add(range.bytes());
            self.ranges.push(range);
            self.queue(self.ranges.len() - 1);
        };
        let linked = saved.and_then(|(_, saved)| parts_to_link(variable, saved));
        let (shares, link_order) = share_by_shard(linked.as_deref().unwrap_or_default(), &sharding);
        for Share { shard, parts, has_all } in shares {
            Probe::ForkLinkedParts.hit();
            let rows = if has_all && !saved.is_some_and(|(_, it)| it.declaration.variable.grows()) {
                sharding.range(shard)
            } else {
                0..0
            };
            add_range(homes[shard as usize], rows, 0, ImportFrom::Parts(parts));
        }
        for (shard, &task) in (0..).zip(homes).filter(|_| linked.is_none()) {
            let own = sharding.range(shard);
            let later = &runs[runs.partition_point(|run| run.to.end < own.start)..];
            for run in later.iter().take_while(|run| run.to.start <= own.end).map(|run| run.within(&own)) {
                let from = match (source, saved) {
                    // A file is read for a variable with no rows too, which shows that it fits.
                    (ImportSource::File { path, tensor }, _) if !run.to.is_empty() || own.is_empty() => {
                        ImportFrom::File { path: path.clone(), tensor: tensor.clone() }
                    }
                    (_, Some((_, saved))) if !run.to.is_empty() => {
                        ImportFrom::Checkpoint(saved.declaration.recipe_for_rows(Some(saved), run.source()))
                    }
                    _ => continue,
                };
                add_range(task, run.to, run.from, from);
            }
        }
        let rows_bytes = self.ranges[first..].iter().map(RangeCopy::bytes).fold(0, u64::saturating_add);
        self.room.expect(variable, init, saved.map(|(_, it)| it), rows_bytes);
        let provenance = match (source, saved) {
            (ImportSource::Checkpoint { checkpoint, .. }, Some((metadata, _))) => Provenance::Checkpoint {
                workspace: metadata.name.to_string(),
                id: metadata.choose_checkpoint(checkpoint.as_deref()).expect("it has been checked").id(),
            },
            _ => Provenance::Unknown,
        };
        let role = match (variable.role, saved) {
            (Role::Unknown, Some((_, saved))) => saved.declaration.variable.role,
            (role, _) => role,
        };
        let (named_source, before_fork) = match variable.import().zip(saved) {
            _ if cx.ledger.log_version() < 13 => (None, Vec::new()),
            Some((import, (metadata, SavedVariable { declaration, .. }))) if import.is_fork => {
                (declaration.named_source.clone(), declaration.past_for_fork(metadata.fork.is_some()))
            }
            _ => (variable.import().and_then(named_source), Vec::new()),
        };
        let new = NewVariable {
            init: init.clone(),
            role,
            provenance,
            named_source,
            before_fork,
            ranges: first..self.ranges.len(),
            link_order,
        };
        self.variables.insert(variable.name.clone(), new);
        if let Some((metadata, saved)) = saved {
            let parts = saved.parts_for(saved.rows()).into_iter().map(|part| part.path.clone()).collect();
            self.sources.extend(cx.ledger.workspace_named(&metadata.name));
            cx.leases.take(self.serial, metadata.folder.clone(), parts);
        }
    }

    /// Says whether it may go on reading its sources, and fails it if not. One that has been dropped is still read.
    fn check_access(&mut self, cx: &Context) -> bool {
        let mut sources = self.sources.iter().filter_map(|id| cx.ledger.workspaces.get(id));
        let may_read = sources.all(|it| self.users.iter().any(|user| it.metadata.admits(user.as_deref())));
        if !may_read {
            let why = "a first value comes from a workspace that is no longer shared with you";
            self.failure.get_or_insert((Error::Denied(why.into()), cx.now));
        }
        may_read
    }

    fn is_done(&self) -> bool {
        self.done == self.ranges.len()
    }

    /// Notes what a range found its file to be. False if another range found otherwise.
    fn note_stamp(&mut self, index: usize, stamp: Option<u64>) -> bool {
        match (&self.ranges[index].order.from, stamp) {
            (ImportFrom::File { path, .. }, Some(stamp)) => {
                *self.stamps.entry(path.clone()).or_insert(stamp) == stamp
            }
            _ => true,
        }
    }

    fn queue(&mut self, index: usize) {
        self.queued.entry(self.ranges[index].task).or_default().push_back(index);
    }

    /// Frees the turn that a range had on its task.
    fn end_turn(&mut self, index: usize) {
        let range = &self.ranges[index];
        let running = self.running.get_mut(&range.task).expect("the range was running");
        running.count -= 1;
        running.bytes -= range.bytes();
        if running.count == 0 {
            self.running.remove(&range.task);
        }
    }

    /// Gives the queued ranges to their tasks, as far as those have turns free. Says which chore each became.
    fn send_due(&mut self, cx: &mut Context, workspace: WorkspaceId) -> Vec<(usize, ChoreId)> {
        while let Some((_, index)) = self.resting.pop_front_if(|(until, _)| *until <= cx.now) {
            self.queue(index);
        }
        let (mut sent, slots) = (self.resume_due(cx, workspace), cx.store_slots(workspace));
        self.leave_absent_tasks(cx, workspace);
        for (&task, queue) in &mut self.queued {
            if !self.running.contains_key(&task) && self.running.len() >= slots {
                continue;
            }
            let running = self.running.entry(task).or_default();
            while let Some(index) = queue.pop_front_if(|index| running.has_room_for(&self.ranges[*index])) {
                running.count += 1;
                running.bytes += self.ranges[index].bytes();
                sent.push((index, self.ranges[index].begin_attempt(cx, workspace)));
            }
        }
        self.queued.retain(|_, queue| !queue.is_empty());
        sent
    }

    /// Asks again for the paused ranges that are due, or queues them if their tasks are absent.
    fn resume_due(&mut self, cx: &mut Context, workspace: WorkspaceId) -> Vec<(usize, ChoreId)> {
        let mut sent = Vec::new();
        while let Some((_, index)) = self.paused.pop_front_if(|(until, _)| *until <= cx.now) {
            if cx.outage(self.ranges[index].task).is_some() {
                self.end_turn(index);
                self.queue(index);
            } else {
                sent.push((index, self.ranges[index].begin_attempt(cx, workspace)));
            }
        }
        sent
    }

    /// Moves each range that is queued for an absent task to the least busy one of the same kind that has room for its rows.
    fn leave_absent_tasks(&mut self, cx: &mut Context, workspace: WorkspaceId) {
        let stranded: Vec<_> = self.queued.extract_if(.., |&task, _| cx.outage(task).is_some()).collect();
        for (absent, queue) in stranded {
            let kind = cx.ledger.machines[absent.machine.index()].tasks[usize::from(absent.index)].kind;
            let mut others = cx.cluster().tasks;
            others.retain(|task| task.spec.kind == kind);
            for index in queue {
                let bytes = self.ranges[index].bytes();
                let roomy = others.iter().filter(|task| task.used_bytes + bytes <= task.spec.memory_bytes);
                if let Some(task) = roomy.map(|task| task.id).min_by_key(|&task| self.ranges_of(task)) {
                    self.ranges[index].give_up_attempt(cx, workspace);
                    self.ranges[index].task = task;
                    self.queue(index);
                } else {
                    self.trouble = Some("no task that has room for it is up".into());
                    self.resting.push_back((cx.now + STORE_RETRY, index));
                }
            }
        }
    }

    /// How many ranges a task is copying, or has queued.
    fn ranges_of(&self, task: TaskId) -> usize {
        self.running.get(&task).map_or(0, |it| it.count) + self.queued.get(&task).map_or(0, VecDeque::len)
    }
}

/// The parts that can be a variable's first value as they are, in the order in which they are laid.
fn parts_to_link<'a>(variable: &Variable, saved: &'a SavedVariable) -> Option<Vec<&'a Part>> {
    variable.import().filter(|it| {
        (it.is_fork && it.fit == Fit::Exact || variable.is_elastic)
            && saved.declaration.variable.ty() == variable.ty()
    })?;
    let parts = saved.parts_for(saved.rows());
    (parts.iter().map(|part| part.bytes).sum::<u64>() <= MOST_LINKED_SIZES * saved.declaration.dense_bytes())
        .then_some(parts)
}

/// The parts of a fork that begin in one of its shards.
struct Share {
    shard: u32,
    parts: Vec<Part>,
    /// Whether they are all that the shard needs.
    has_all: bool,
}

/// Lists the shares that have any parts, and says where in that list each part went.
fn share_by_shard(parts: &[&Part], sharding: &Sharding) -> (Vec<Share>, Vec<usize>) {
    let shards = Vec::from_iter(parts.iter().map(|part| sharding.shard_of(part.span.start)));
    let mut shares = BTreeMap::<_, Vec<_>>::new();
    shards.iter().zip(parts).for_each(|(&shard, &part)| shares.entry(shard).or_default().push(part.clone()));
    let mut reach = 0;
    let shares = Vec::from_iter(shares.into_iter().map(|(shard, parts)| {
        let has_all = reach <= sharding.range(shard).start;
        reach = parts.iter().map(|part| part.span.end).fold(reach, usize::max);
        Share { shard, parts, has_all }
    }));
    let order = shards.iter().map(|&shard| shares.partition_point(|share| share.shard < shard)).collect();
    (shares, order)
}

impl Running {
    fn has_room_for(self, range: &RangeCopy) -> bool {
        self.count < RANGES_A_TASK
            || self.count < SMALL_RANGES_A_TASK && self.bytes + range.bytes() <= SMALL_RANGES_BYTES
    }
}

impl RangeCopy {
    fn bytes(&self) -> u64 {
        if let ImportFrom::Parts(parts) = &self.order.from {
            return parts.iter().map(|part| part.bytes).sum();
        }
        let row_bytes = self.variable.row_shape().iter().product::<usize>() * self.variable.dtype.size();
        (self.order.rows.len() * row_bytes) as u64
    }

    /// What the names of this attempt's parts begin with.
    fn attempt_prefix(&self) -> String {
        format!("{}{}-", self.order.prefix, self.attempt)
    }

    /// Has its task begin this attempt, or go on with it.
    fn begin_attempt(&mut self, cx: &mut Context, workspace: WorkspaceId) -> ChoreId {
        self.has_begun = true;
        let order = Box::new(ImportOrder { prefix: self.attempt_prefix(), ..self.order.clone() });
        let chore = cx.send_workspace_chore(workspace, self.task, Chore::Import(order));
        cx.chores.insert(chore, workspace);
        chore
    }

    /// Rule: a task keeps an attempt that its store has failed until it is asked for that again, so it must hear of each that is
    /// given up. Even one that has restarted may have it, since the order can cross the news of the restart.
    fn give_up_attempt(&mut self, cx: &mut Context, workspace: WorkspaceId) {
        if std::mem::take(&mut self.has_begun) {
            cx.send_workspace_chore(workspace, self.task, Chore::CancelImport(self.attempt_prefix()));
            self.attempt += 1;
        }
    }
}

fn named_source(import: &Import) -> Option<NamedSource> {
    let (location, name) = match &import.source {
        ImportSource::Checkpoint { checkpoint, variable, .. } if !import.is_fork => {
            (import.pinned_from.clone().or_else(|| checkpoint.clone()).filter(|it| !it.is_empty()), variable)
        }
        ImportSource::File { path, tensor } => (Some(path.clone()), tensor),
        ImportSource::Checkpoint { .. } | ImportSource::Upload(_) => return None,
    };
    Some(NamedSource { location, name: name.clone() })
}
