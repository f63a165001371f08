//! Has tasks copy new variables' first values from checkpoints and files into the workspace's own folder.
//!
//! A step is planned first, so that nothing is copied for variables that have no room. Each shard's future home then
//! copies that shard's rows. Only when all are durable is the step planned again and its variables created. So a
//! failure changes nothing, and a variable never needs its source again. A new leader starts the copy afresh.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use stepwise_graph::{Import, ImportSource, Initializer, Variable};
use stepwise_ledger::catalog::Declaration;
use stepwise_ledger::change::Edit;
use stepwise_ledger::manifest::{Serial, initializers_of};
use stepwise_program::{Homes, TaskId};
use stepwise_protocol::client::Error;
use stepwise_protocol::control::{Chore, ChoreError, ChoreOutput, ImportFrom, ImportOrder};
use stepwise_protocol::{ChoreId, Part, WorkspaceId};

use super::sources::find_saved;
use crate::cluster::faults::Fault;
use crate::context::Context;
use crate::durability::STORE_RETRY;
use crate::planner::Fingerprint;
use crate::wait::Wait;

/// How many ranges one task copies at once.
const RANGES_A_TASK: usize = 4;
/// A copy that no request has waited for in this long is given up.
const UNWANTED_AFTER: Duration = Duration::from_secs(5);
/// How long a failure stands as the answer, for the other requests that wait for the same step.
const FAILURE_STANDS: Duration = Duration::from_secs(1);

/// A workspace's copies, by the step that needs each.
#[derive(Debug, Default)]
pub struct Imports {
    jobs: BTreeMap<Fingerprint, Job>,
    chores: BTreeMap<ChoreId, (Fingerprint, usize)>,
}

#[derive(Debug)]
struct Job {
    /// Names the folder of its parts.
    serial: Serial,
    /// What each variable will be declared with, and the positions of its ranges. Their parts are laid over that initializer.
    variables: BTreeMap<String, (Initializer, Range<usize>)>,
    ranges: Vec<RangeCopy>,
    /// How many of them are done.
    done: usize,
    wanted_at: Duration,
    progress_at: Duration,
    /// What has gone wrong since then, if it may pass.
    trouble: Option<String>,
    failure: Option<(Error, Duration)>,
}

/// One shard's rows of one variable.
#[derive(Debug)]
struct RangeCopy {
    variable: Variable,
    order: ImportOrder,
    task: TaskId,
    /// A task that was given up may still be writing, so each attempt has names of its own.
    attempt: u32,
    state: State,
}

#[derive(Debug)]
enum State {
    DueAt(Duration),
    Running,
    Done { parts: Vec<Part>, stamp: Option<u64> },
}

impl Imports {
    pub fn busy_tasks(&self) -> BTreeSet<TaskId> {
        self.chores
            .values()
            .filter_map(|(step, range)| Some(self.jobs.get(step)?.ranges[*range].task))
            .collect()
    }

    /// Begins to copy these variables, each by the tasks that a plan has given its shards to. They have been checked.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        (workspace, step): (WorkspaceId, Fingerprint),
        variables: &[(Variable, &Homes)],
    ) {
        self.cancel(cx, workspace, step);
        cx.edit(workspace, Edit::Serial);
        let serial = cx.metadata(workspace).serial;
        let folder = format!("{}{serial}/", initializers_of(&cx.metadata(workspace).folder));
        let (inits, ranges, now) = (BTreeMap::new(), Vec::new(), cx.now);
        let mut job = Job {
            serial,
            variables: inits,
            ranges,
            done: 0,
            wanted_at: now,
            progress_at: now,
            trouble: None,
            failure: None,
        };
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

    /// What to put in the catalog for a variable, if its copy is complete.
    pub fn declaration(&self, step: Fingerprint, variable: &Variable) -> Option<Declaration> {
        let job = self.jobs.get(&step).filter(|job| job.failure.is_none() && job.is_done())?;
        let (init, positions) = job.variables.get(&variable.name)?.clone();
        let ranges = job.ranges[positions].iter();
        let parts: Vec<_> = ranges.filter_map(RangeCopy::parts).flatten().cloned().collect();
        Some(Declaration { variable: Variable { init, ..variable.clone() }, first_value: Some(parts) })
    }

    /// The folders that are being written, which no sweep may touch.
    pub fn serials(&self) -> impl Iterator<Item = Serial> {
        self.jobs.values().map(|job| job.serial)
    }

    /// The size of all the rows of the copies that have not ended.
    pub fn bytes_under_way(&self) -> u64 {
        let unfinished = self.jobs.values().filter(|job| job.failure.is_none() && !job.is_done());
        unfinished.flat_map(|job| &job.ranges).map(RangeCopy::bytes).fold(0, u64::saturating_add)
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
        if outcome.is_ok() {
            self.note_progress(chore, now);
        }
        let (step, index) = self.chores.remove(&chore).expect("it is awaited");
        let job = self.jobs.get_mut(&step).expect("cancelling a copy forgets its chores");
        let range = &mut job.ranges[index];
        range.state = State::DueAt(now + STORE_RETRY);
        let blame = |why| range.variable.blame(format!("its first value cannot be read: {why}"));
        let failure = match outcome {
            Ok(ChoreOutput::Imported { parts, stamp }) => {
                let changed = Error::Graph(blame("the file changed while it was being read".into()));
                range.state = State::Done { parts, stamp };
                job.done += 1;
                job.has_mixed_files(index).then_some(changed)
            }
            Err(ChoreError::Invalid(why)) => Some(Error::Graph(blame(why))),
            Err(ChoreError::Damaged(why)) => Some(Error::Checkpoint(blame(why).to_string())),
            other => {
                job.trouble = other.err().map(|error| error.to_string());
                None
            }
        };
        if let Some(error) = failure {
            job.failure.get_or_insert((error, now));
        }
    }

    /// Takes back the chores that a fault has ended, to give them again.
    pub fn interrupt(&mut self, cx: &mut Context, fault: Fault) {
        let Self { jobs, chores } = self;
        chores.retain(|chore, (step, index)| {
            let range = &mut jobs.get_mut(step).expect("cancelling a copy forgets its chores").ranges[*index];
            let is_stopped = fault.stops(range.task);
            if is_stopped {
                cx.chores.remove(chore);
                range.attempt += 1;
                range.state = State::DueAt(cx.now);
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
        !over.is_empty()
    }

    pub fn cancel_all(&mut self, cx: &mut Context, workspace: WorkspaceId) {
        while let Some(&step) = self.jobs.keys().next() {
            self.cancel(cx, workspace, step);
        }
    }

    /// Forgets a step's copy, whether or not it is complete, and lets go of its sources.
    pub fn cancel(&mut self, cx: &mut Context, workspace: WorkspaceId, step: Fingerprint) {
        let Some(job) = self.jobs.remove(&step) else { return };
        cx.leases.release(job.serial);
        for (chore, _) in self.chores.extract_if(.., |_, (owner, _)| *owner == step) {
            cx.chores.remove(&chore);
        }
        let folder = format!("{}{}/", initializers_of(&cx.metadata(workspace).folder), job.serial);
        let unfinished = job.ranges.iter().filter(|range| range.parts().is_none());
        for task in unfinished.map(|range| range.task).collect::<BTreeSet<_>>() {
            cx.send_workspace_chore(workspace, task, Chore::CancelImport(folder.clone()));
        }
    }
}

impl Job {
    fn add(&mut self, cx: &mut Context, folder: &str, variable: &Variable, homes: &Homes) {
        let Import { source, rest } = variable.import().expect("only imports are copied");
        let saved = matches!(source, ImportSource::Checkpoint { .. })
            .then(|| find_saved(&cx.ledger, variable).expect("it has been checked"));
        // With nothing to add, the source's own initializer gives the most rows for free.
        let same_shape =
            saved.map(|(_, it)| &it.declaration.variable).filter(|it| it.shape == variable.shape);
        let init = same_shape.map_or(rest, |source| &source.init);
        let source_rows = saved.map_or(usize::MAX, |(_, saved)| saved.rows().end);
        let (sharding, first) = (variable.sharding(), self.ranges.len());
        for (shard, &task) in (0..).zip(homes) {
            let rows = sharding.range(shard).start..sharding.range(shard).end.min(source_rows);
            let from = match (source, saved) {
                (ImportSource::File { path, tensor }, _) => {
                    ImportFrom::File { path: path.clone(), tensor: tensor.clone() }
                }
                (_, Some((_, saved))) if !rows.is_empty() => {
                    ImportFrom::Checkpoint(saved.declaration.recipe_for_rows(Some(saved), rows.clone()))
                }
                _ => continue,
            };
            let prefix = format!("{folder}{}-", self.ranges.len());
            let (dtype, shape) = (variable.dtype, variable.shape.clone());
            let order = ImportOrder { prefix, dtype, shape, rows, init: init.clone(), from };
            let (variable, state) = (variable.clone(), State::DueAt(cx.now));
            self.ranges.push(RangeCopy { variable, order, task, attempt: 0, state });
        }
        self.variables.insert(variable.name.clone(), (init.clone(), first..self.ranges.len()));
        if let Some((metadata, saved)) = saved {
            let parts = saved.parts_for(saved.rows()).into_iter().map(|part| part.path.clone()).collect();
            cx.leases.take(self.serial, metadata.folder.clone(), parts);
        }
    }

    fn is_done(&self) -> bool {
        self.done == self.ranges.len()
    }

    /// Whether any range of the same file found it to be another than this range did.
    fn has_mixed_files(&self, index: usize) -> bool {
        let Some((path, stamp)) = self.ranges[index].file() else { return false };
        self.ranges.iter().filter_map(RangeCopy::file).any(|other| other.0 == path && other.1 != stamp)
    }

    /// Gives each range that is due to a task with a turn free. Says which chore each became.
    fn send_due(&mut self, cx: &mut Context, workspace: WorkspaceId) -> Vec<(usize, ChoreId)> {
        let mut running = BTreeMap::<TaskId, usize>::new();
        for range in self.ranges.iter().filter(|range| matches!(range.state, State::Running)) {
            *running.entry(range.task).or_default() += 1;
        }
        let mut sent = Vec::new();
        for (index, range) in self.ranges.iter_mut().enumerate() {
            if !matches!(range.state, State::DueAt(at) if at <= cx.now) {
                continue;
            }
            if cx.outage(range.task).is_some() && !range.move_to_another_task(cx, &running) {
                self.trouble = Some("no task that has room for it is up".into());
                range.state = State::DueAt(cx.now + STORE_RETRY);
                continue;
            }
            let has_turn = running
                .get(&range.task)
                .map_or(running.len() < cx.store_slots(workspace), |&count| count < RANGES_A_TASK);
            if has_turn {
                *running.entry(range.task).or_default() += 1;
                range.state = State::Running;
                let prefix = format!("{}{}-", range.order.prefix, range.attempt);
                let order = Box::new(ImportOrder { prefix, ..range.order.clone() });
                let chore = cx.send_workspace_chore(workspace, range.task, Chore::Import(order));
                cx.chores.insert(chore, workspace);
                sent.push((index, chore));
            }
        }
        sent
    }
}

impl RangeCopy {
    fn bytes(&self) -> u64 {
        let row_bytes = self.variable.row_shape().iter().product::<usize>() * self.variable.dtype.size();
        (self.order.rows.len() * row_bytes) as u64
    }

    fn parts(&self) -> Option<&[Part]> {
        if let State::Done { parts, .. } = &self.state { Some(parts) } else { None }
    }

    /// The path and the stamp of the file that it has read.
    fn file(&self) -> Option<(&str, u64)> {
        match (&self.order.from, &self.state) {
            (ImportFrom::File { path, .. }, State::Done { stamp, .. }) => Some((path, (*stamp)?)),
            _ => None,
        }
    }

    /// Takes the least busy task of the same kind that has room for its rows. False if there is none.
    fn move_to_another_task(&mut self, cx: &Context, running: &BTreeMap<TaskId, usize>) -> bool {
        let bytes = self.bytes();
        let kind = cx.ledger.machines[self.task.machine.index()].tasks[usize::from(self.task.index)].kind;
        let mut tasks = cx.cluster().tasks;
        tasks.retain(|task| task.spec.kind == kind && task.used_bytes + bytes <= task.spec.memory_bytes);
        let Some(task) = tasks.iter().min_by_key(|task| running.get(&task.id)) else { return false };
        self.task = task.id;
        self.attempt += 1;
        true
    }
}
