//! A task's logic: its shards, the steps that run on them, and the chores that load and save them.

mod chores;
mod import;
mod lagging;
mod links;
mod load;
mod occupancy;
mod paging;
mod reads;
mod resplit;
#[cfg(test)]
mod resume_tests;
mod save;
mod stream;
#[cfg(test)]
mod tests;
mod unfinished;
mod uploads;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use stepwise_data::{TensorRead, TensorRows};
use stepwise_graph::ops::Outputs;
use stepwise_program::{Action, Instruction};
use stepwise_protocol::control::{Abort, Chore, ChoreError, ChoreOrder, ShardAssignment, StoreShare};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::hedging::LateCalls;
use stepwise_protocol::step::Watermark;
use stepwise_protocol::{Epoch, Part, Piece, ShardId, StoreIdentity, VariableId, WorkspaceId};
use stepwise_shard::{Disk, Volume};
use stepwise_tensor::account::Charging;

use self::chores::Chores;
pub use self::chores::PartId;
use self::lagging::LaggingCopies;
use self::load::Housing;
use self::occupancy::Occupancies;
use self::paging::{Paging, limit_growth};
use self::reads::Reads;
pub use self::save::SaveBudget;
use self::stream::Streams;
use self::uploads::{Finished, UploadReads};
use crate::executor::{BatchId, BatchRequest, Clock, Event, Executor, Shards, Spawner};
use crate::{FromTask, Thresholds, ToTask};

/// What a task wants done.
#[derive(Debug, PartialEq)]
pub enum TaskOutput {
    /// Tell the agent.
    Agent(FromTask),
    /// Use this store from now on.
    UseStore(String),
    /// The store must show this identity from now on.
    ExpectStore(StoreIdentity),
    /// Use no more of the store than this for one workspace.
    ShareStore(StoreShare),
    /// Write a piece under this name, and then call [`Task::part_written`].
    WritePart(PartId, String, Piece),
    /// Give a part this second name, and then call [`Task::part_written`].
    LinkPart(PartId, String, Part),
    /// Read a part, and then call [`Task::part_read`].
    ReadPart(PartId, Part),
    /// Read rows of a tensor in a file, and then call [`Task::file_read`] with this number. The reads of one warm start
    /// name the same folder, which is the one that it writes to.
    ReadFile(u64, TensorRead, String),
    /// Read a batch of data, and then call [`Task::batch_read`].
    ReadBatch(BatchRequest),
    /// Call a user's own code, and then [`Task::batch_read`].
    RunStage(Box<crate::StageRequest>),
    /// Do this when steps can spare the link. Later outputs may overtake it.
    Bulk(Box<Self>),
    /// End the process for this reason, as if it had crashed. The task says nothing else from now on.
    Stop(String),
}

impl From<Event> for TaskOutput {
    fn from(event: Event) -> Self {
        Self::Agent(match event {
            Event::Send(_, transfer) => FromTask::Transfer(transfer),
            Event::Done(key, _) => FromTask::Staged(key),
            Event::Failed(key, failure) => FromTask::Failed(key, failure),
            Event::GuestEnded(key, seat, failure) => FromTask::GuestEnded(key, seat, failure),
            Event::ReadBatch(request) => return Self::ReadBatch(request),
            Event::RunStage(request) => return Self::RunStage(request),
            Event::ReadUpload(..) => unreachable!("the task itself asks for an upload's parts"),
        })
    }
}

/// Each launch that has not been folded keeps about one more write.
const MOST_UNFOLDED: usize = 8;
/// Preloads leave one part in this many of a task's memory for parts on their way from the store.
const PARTS_SHARE: usize = 4;

/// What a workspace's shards have yet to do, because large writes are still being undone.
struct Undoing {
    cause: Cause,
    /// The workspace's later messages, which wait for that.
    held: Vec<ToTask>,
}

enum Cause {
    /// Within an epoch, only a copy that has begun to lag is rewound.
    Epoch {
        epoch: Epoch,
        is_new_epoch: bool,
        assignments: Vec<ShardAssignment>,
    },
    Abort(Box<Abort>),
}

/// One task, without its channel and its store.
#[derive(Default)]
pub struct Task {
    executor: Executor,
    shards: Shards,
    chores: Chores,
    /// The slower copy of a part has the same bytes. If it lands after the part has been deleted, the next sweep takes it.
    late_writes: LateCalls<PartId, (String, Piece)>,
    repeats: u64,
    memory_bytes: Option<usize>,
    /// If it has a disk for rows.
    paging: Option<Paging>,
    /// At least what the chores' preloads take. It is counted only when a chore begins, so that steps need not.
    preloaded_bytes: usize,
    reads: Reads,
    streams: Streams,
    uploads: UploadReads,
    store: Option<StoreIdentity>,
    lagging: LaggingCopies,
    occupancies: Occupancies,
    /// Watermarks that shards have yet to hear of. During a save they then copy old rows, so that waits with the chores.
    unfolded: Vec<(WorkspaceId, Watermark)>,
    /// See [`Self::take_released_bytes`].
    released_bytes: usize,
    undoing: BTreeMap<WorkspaceId, Undoing>,
    outputs: Vec<TaskOutput>,
}

impl Task {
    /// Gives it a clock to time traced steps by.
    #[must_use]
    pub fn with_clock(mut self, clock: Clock) -> Self {
        self.executor.use_clock(clock);
        self
    }

    /// See [`Executor::use_thresholds`].
    #[must_use]
    pub fn with_thresholds(mut self, thresholds: Thresholds) -> Self {
        self.executor.use_thresholds(thresholds);
        self
    }

    /// See [`Executor::isolate_users`].
    #[must_use]
    pub fn isolating_users(mut self, memory_bytes: usize, spawner: Spawner) -> Self {
        self.executor.isolate_users(memory_bytes, spawner);
        self.memory_bytes = Some(memory_bytes);
        self.uploads.limit_memory(memory_bytes);
        self.chores.limit_memory(memory_bytes);
        self.reads.limit_memory(memory_bytes);
        self
    }

    /// Gives it a disk for old versions, before it [isolates users](Self::isolating_users). With a `memory_beside` that, its shards keep their
    /// rows there too, and cache the busy ones within so much.
    #[must_use]
    pub fn with_disk(mut self, disk: Arc<dyn Disk>, memory_beside: Option<usize>) -> Self {
        let volume = Volume::new(disk);
        self.paging = memory_beside.map(|bytes| Paging::new(volume.clone(), bytes));
        self.executor.use_disk(volume, self.paging.is_some());
        self
    }

    /// What it wants done, in order.
    pub fn outputs(&mut self) -> Vec<TaskOutput> {
        if let Some(why) = self.executor.volume().and_then(Volume::loss) {
            return vec![TaskOutput::Stop(why.into())];
        }
        std::mem::take(&mut self.outputs)
    }

    /// Its shards.
    pub fn shards(&self) -> &Shards {
        &self.shards
    }

    /// Whether it holds nothing of any step or chore.
    pub fn is_idle(&self) -> bool {
        self.executor.is_empty()
            && self.chores.is_empty()
            && self.reads.is_empty()
            && self.streams.is_empty()
            && self.lagging.is_empty()
            && self.unfolded.is_empty()
            && self.undoing.is_empty()
    }

    /// Hears from its agent.
    pub fn handle(&mut self, message: ToTask) {
        if let Some(undoing) = message.workspace().and_then(|workspace| self.undoing.get_mut(&workspace)) {
            return undoing.held.push(message);
        }
        if !matches!(message, ToTask::Launch(_) | ToTask::LaunchGuest(..) | ToTask::Transfer(_)) {
            self.catch_up();
        }
        match message {
            ToTask::Store(store, identity) => {
                self.outputs.push(TaskOutput::UseStore(store));
                self.expect_store(identity);
                let copies = self.streams.unfinished.meet_leader(self.now());
                if !copies.is_empty() {
                    self.outputs.push(TaskOutput::Agent(FromTask::UnfinishedCopies(copies)));
                }
            }
            ToTask::Reset => {
                // What is held is from the lost leader, and must be dealt with before the answer.
                while !self.undoing.is_empty() {
                    self.advance_undoing();
                }
                self.executor.reset();
                self.chores.reset();
                self.reads.clear();
                self.streams.interrupt();
                self.uploads.keep_only(|_| false);
                self.outputs.push(TaskOutput::Agent(FromTask::Reset));
            }
            ToTask::Enter(workspace, epoch, shards) => self.enter(workspace, epoch, shards),
            ToTask::Abort(abort) => self.abort(abort),
            ToTask::Install(plan, program, variables) => {
                for Instruction { action, .. } in program.instructions.iter().filter(|it| it.inputs.len() > 1)
                {
                    Probe::TaskMergesIds.hit_if(matches!(action, Action::Route(_)));
                    Probe::TaskSumsReplicas.hit_if(matches!(action, Action::TreeSum { .. }));
                }
                self.executor.install(plan, program, variables)
            }
            ToTask::InstallGuest(plan, seat, program) => self.executor.install_guest(plan, seat, program),
            ToTask::LaunchGuest(seat, launch) => _ = self.executor.launch_at(seat, &launch, Vec::new()),
            ToTask::Uninstall(plan) => self.executor.uninstall(plan),
            ToTask::Launch(launch) => {
                if self.executor.launch(&launch, Vec::new()) {
                    self.share_memory(launch.key.workspace);
                    self.unfolded.push((launch.key.workspace, launch.watermark));
                    let can_wait = self.unsaved_bytes().unwrap_or(0) > 0 && !self.executor.is_cramped();
                    if self.unfolded.len() > MOST_UNFOLDED || !can_wait {
                        self.catch_up();
                    }
                }
            }
            ToTask::Advance(workspace, epoch, watermark) => {
                if self.executor.commit(workspace, epoch, &watermark) {
                    self.unfolded.push((workspace, watermark));
                    self.catch_up();
                    self.outputs.extend(self.occupancies.review_exactly(workspace, &self.shards));
                }
            }
            ToTask::Transfer(transfer) => _ = self.executor.deliver(transfer),
            ToTask::SendTrace(workspace, trace, place) => {
                let timeline = self.executor.take_timeline(trace, place);
                self.outputs.push(TaskOutput::Agent(FromTask::Timeline(workspace, trace, timeline)));
            }
            ToTask::Chore(order) => self.begin_chore(*order),
            ToTask::Stream(from, message) => {
                let pace = (self.now(), self.executor.thresholds().copied_bytes);
                self.outputs.extend(self.streams.hear(from, message, &mut self.shards, pace));
            }
            ToTask::Notice(time_left) => {
                let now = self.now();
                self.outputs.extend(self.streams.hear_notice(time_left, &self.shards, now));
            }
        }
    }

    /// The store has finished with a [`TaskOutput::WritePart`].
    pub fn part_written(&mut self, id: PartId, outcome: Result<Part, ChoreError>) {
        if let Some(first) = self.late_writes.take_answer(id, outcome.is_ok()) {
            self.chores.part_written(first, outcome);
        }
    }

    /// How soon [`Self::pass_late_writes`] may have something to do.
    pub fn late_write_delay(&self) -> Option<Duration> {
        self.late_writes
            .next_due()
            .into_iter()
            .chain(self.chores.next_review())
            .chain(self.streams.unfinished.expires_at)
            .min()
            .map(|due| due.saturating_sub(self.now()))
    }

    /// Writes again those parts of small saves that the store is late with, and begins the saves and imports that wait behind others' late writes.
    /// It also drops the unfinished copies that no leader has gone on with.
    pub fn pass_late_writes(&mut self) {
        if self.late_write_delay() != Some(Duration::ZERO) {
            return;
        }
        self.streams.unfinished.expire(self.now(), &mut self.shards);
        self.chores.begin_overdue(self.now(), &self.shards, &self.executor);
        self.late_writes.keep_only(|id| self.chores.is_for_small_save(id));
        let repeats = self.late_writes.repeat(self.now(), |first| {
            self.repeats += 1;
            PartId::Repeat { job: first.job().expect("only jobs write"), number: self.repeats }
        });
        Probe::PartWrittenAgain.hit_if(!repeats.is_empty());
        let write = |(id, (name, piece))| TaskOutput::WritePart(id, name, piece);
        self.outputs.extend(repeats.into_iter().map(write));
    }

    /// The store has finished with a [`TaskOutput::ReadPart`].
    pub fn part_read(&mut self, id: PartId, outcome: Result<Piece, ChoreError>) {
        let outcome = outcome.map_err(|error| match error {
            ChoreError::Missing(why) if !matches!(id, PartId::Verification { .. }) => {
                ChoreError::Damaged(why)
            }
            error => error,
        });
        let PartId::Upload { read, position } = id else {
            return self.chores.part_read(id, outcome, &mut self.outputs);
        };
        self.uploads.forget_unless(read, |id| self.executor.awaits(id));
        let finished = self.uploads.part_read((read, position), outcome, &mut self.outputs);
        self.upload_read(finished);
    }

    /// Whether a [`TaskOutput::ReadPart`] or a [`TaskOutput::WritePart`] may still be wanted.
    pub fn awaits_part(&self, id: PartId) -> bool {
        match id {
            PartId::Job { job, .. } | PartId::Repeat { job, .. } => self.tenant_of_job(job).is_some(),
            PartId::Upload { read, .. } => self.uploads.has(read),
            PartId::Verification { .. } => true,
        }
    }

    /// Charges the thread's new tensors to the user whom a [`TaskOutput::ReadPart`] is for.
    pub fn charging_reader(&self, id: PartId) -> Option<Charging> {
        match id {
            PartId::Job { job, .. } | PartId::Repeat { job, .. } => {
                self.executor.charging_user(self.tenant_of_job(job)?)
            }
            PartId::Upload { read, .. } => self.executor.charging_steps_of(self.uploads.batch_of(read)?)?.1,
            PartId::Verification { tenant, .. } => self.executor.charging_user(tenant),
        }
    }

    /// Whose a [`TaskOutput::ReadFile`] or a [`TaskOutput::WritePart`] is, unless it has been given up.
    pub fn tenant_of_job(&self, job: u64) -> Option<u32> {
        self.chores.tenant_of(job)
    }

    /// The reader has finished with a [`TaskOutput::ReadFile`].
    pub fn file_read(&mut self, job: u64, outcome: Result<TensorRows, ChoreError>) {
        self.chores.file_read(job, outcome);
    }

    /// Whether [`Self::advance`] has anything to do.
    pub fn is_ready(&self) -> bool {
        self.executor.is_ready()
    }

    /// Runs some of the step whose turn it is.
    pub fn advance(&mut self) {
        if let Some(buffers) = self.chores.take_changed_buffers() {
            self.executor.note_buffers(buffers);
        }
        if self.preloaded_bytes > 0 && !self.executor.has_room_for(self.preloaded_bytes) {
            self.drop_preloads();
        }
        let mut events = Vec::new();
        self.executor.advance(&mut self.shards, &mut events);
        for event in events {
            match event {
                Event::ReadUpload(id, read) => {
                    let finished =
                        self.uploads.begin(id, *read, &self.shards, &self.executor, &mut self.outputs);
                    self.upload_read(finished);
                }
                Event::Done(key, _) if self.occupancies.has(key.workspace) => {
                    self.outputs.extend(self.occupancies.review(key.workspace, &self.shards));
                    self.outputs.push(event.into());
                }
                event => self.outputs.push(event.into()),
            }
        }
    }

    /// Whose a [`TaskOutput::ReadBatch`] is, if it is still wanted. What the thread reads meanwhile is charged to that user.
    pub fn charging_reader_of(&self, id: BatchId) -> Option<(u32, Option<Charging>)> {
        self.executor.charging_steps_of(id)
    }

    /// The reader has finished with a [`TaskOutput::ReadBatch`].
    pub fn batch_read(&mut self, id: BatchId, outcome: stepwise_data::Result<Outputs>) {
        self.outputs.extend(self.executor.batch_read(id, outcome).map(TaskOutput::from));
    }

    /// Whether [`Self::answer_slow_read`] has anything to do.
    pub fn has_slow_reads(&self) -> bool {
        self.reads.is_ready()
    }

    /// Works on a read that is long, has waited for room, or must look through a large write. That may take tens of milliseconds.
    pub fn answer_slow_read(&mut self) {
        self.outputs.extend(self.reads.advance(&self.shards));
    }

    /// Whether [`Self::advance_chores`] has anything to do.
    pub fn has_chores(&self) -> bool {
        self.chores.is_ready() || !self.unfolded.is_empty() || !self.undoing.is_empty()
    }

    /// What its saves have yet to copy, unless it has a chore that steps are waiting for.
    pub fn unsaved_bytes(&self) -> Option<usize> {
        self.chores.unsaved_bytes().filter(|_| self.undoing.is_empty())
    }

    /// How much of their machine's budget its saves have.
    pub fn save_budget(&self) -> SaveBudget {
        self.chores.save_budget()
    }

    /// How much memory its shards have freed since the last call, that they had kept for saves, reads and rollbacks.
    pub fn take_released_bytes(&mut self) -> usize {
        std::mem::take(&mut self.released_bytes)
    }

    /// Its process has this much memory, by the system's count. The rows that it caches from its disk give way if that is near its limit.
    pub fn note_resident(&mut self, bytes: usize) {
        let now = self.now();
        self.paging.iter_mut().for_each(|paging| paging.note_resident(bytes, now, &self.shards));
    }

    /// Past this, they do.
    pub fn crowded_bytes(&self) -> usize {
        self.paging.as_ref().map_or(usize::MAX, Paging::crowded_bytes)
    }

    /// Whether any step is in flight here.
    pub fn has_steps(&self) -> bool {
        !self.executor.is_empty()
    }

    /// Does a slice of a chore, short enough that no step notices.
    pub fn advance_chores(&mut self) {
        self.catch_up();
        self.advance_undoing();
        let earlier = self.outputs.len();
        if let Some((workspace, shard, version)) =
            self.chores.advance(self.now(), &mut self.shards, &mut self.outputs)
        {
            self.executor.version_arrived(workspace, shard, version);
        }
        for output in &self.outputs[earlier..] {
            if let TaskOutput::WritePart(id, name, piece) = output
                && self.chores.is_for_small_save(*id)
            {
                self.late_writes.watch(*id, (name.clone(), piece.clone()), self.now());
            }
        }
    }

    fn now(&self) -> Duration {
        Duration::from_nanos(self.executor.now() as u64)
    }

    fn upload_read(&mut self, finished: Option<Finished>) {
        if let Some((id, outcome)) = finished {
            let has_failed = outcome.is_err();
            self.batch_read(id, outcome);
            if has_failed {
                self.uploads.keep_only(|id| self.executor.awaits(id));
            }
        }
    }

    fn expect_store(&mut self, identity: Option<StoreIdentity>) {
        if let Some(store) = identity.filter(|&store| self.store.replace(store) != Some(store)) {
            self.outputs.push(TaskOutput::ExpectStore(store));
        }
    }

    fn begin_chore(&mut self, order: ChoreOrder) {
        let shard = (order.workspace, order.shard);
        self.expect_store(order.store);
        let may_preload = matches!(order.chore, Chore::Preload(_))
            || matches!(&order.chore, Chore::Import(order) if order.preloaded_rows().is_some());
        let room =
            may_preload.then(|| self.room_for_preloads().saturating_sub(self.chores.preloaded_bytes()));
        let room = room.unwrap_or(0);
        let volume = self.paging.as_ref().and_then(|it| it.volume_for(&order.chore, self.whole_bytes()));
        let is_on_disk = volume.is_some();
        match order.chore {
            Chore::Copy(pass) => {
                let base = self.lagging.take(shard);
                self.outputs.push(self.streams.begin_pass(
                    shard,
                    (pass, order.id, order.version),
                    (base, volume),
                ))
            }
            Chore::CloseStream(stream) => {
                let now = self.now();
                self.streams.close((shard, stream), &mut self.shards, now);
            }
            Chore::ShareStore(share) => self.outputs.push(TaskOutput::ShareStore(share)),
            Chore::Read(rows) => {
                let (wanted, thresholds) = ((shard, order.version), self.executor.thresholds());
                self.outputs.extend(self.reads.begin(
                    (order.id, order.tenant),
                    wanted,
                    rows,
                    &self.shards,
                    thresholds,
                ));
            }
            _ => {
                let housing = Housing {
                    volume,
                    least_packed_bytes: self.executor.thresholds().least_packed_bytes,
                    memory_bytes: self.memory_bytes,
                };
                self.chores.begin(order, (room, housing), self.now(), &mut self.shards, &mut self.outputs)
            }
        }
        if is_on_disk {
            self.share_memory(shard.0);
        }
        // The leader keeps no room for unfinished copies either.
        if !self.streams.unfinished.received.is_empty()
            && self.memory_bytes.is_some_and(|bytes| self.taken_bytes() > bytes)
        {
            self.streams.unfinished.received.clear();
        }
        if may_preload || self.preloaded_bytes > 0 {
            self.preloaded_bytes = self.chores.preloaded_bytes();
            if self.preloaded_bytes > self.room_for_preloads() {
                self.drop_preloads();
            }
        }
    }

    /// Rule: the leader keeps no room for a preload, so it gives way to any shard or step that needs the memory, and leaves room
    /// for the parts that are being read.
    fn room_for_preloads(&self) -> usize {
        let room = self.memory_bytes.map_or(usize::MAX, |bytes| bytes - bytes / PARTS_SHARE);
        let room = room.saturating_sub(self.taken_bytes());
        self.paging.as_ref().map_or(room, |paging| room.min(paging.room_beside(self.whole_bytes())))
    }

    /// What its shards take, but for the rows that those on disk have in memory, which give way.
    fn whole_bytes(&self) -> usize {
        let cached = self.shards.values().map(|shard| shard.value()).filter(|it| it.is_on_disk());
        self.taken_bytes() - cached.map(|value| value.memory_bytes()).sum::<usize>()
    }

    /// What its shards take, with those that are on their way or set aside.
    fn taken_bytes(&self) -> usize {
        let held: usize = self.shards.values().map(|shard| shard.value().memory_bytes()).sum();
        let set_aside = self.lagging.bytes() + self.streams.unfinished.bytes(&self.shards);
        held + self.chores.coming_bytes() + self.streams.incoming_bytes() + set_aside
    }

    /// Tells the shards that have no fixed size how much memory they may take, before a step or a load of this workspace.
    #[inline]
    fn share_memory(&mut self, workspace: WorkspaceId) {
        match (&self.paging, self.memory_bytes) {
            (Some(paging), _) => paging.share_memory(&self.shards),
            (None, Some(bytes)) if self.occupancies.has(workspace) => limit_growth(&mut self.shards, bytes),
            (None, _) => {}
        }
    }

    fn drop_preloads(&mut self) {
        self.chores.drop_preloads();
        self.preloaded_bytes = 0;
    }

    fn enter(&mut self, workspace: WorkspaceId, epoch: Epoch, assignments: Vec<ShardAssignment>) {
        let order = self.executor.enter(workspace, epoch);
        self.uploads.keep_only(|id| self.executor.awaits(id));
        let is_new_epoch = order.is_gt();
        if order.is_ge() {
            let cause = Cause::Epoch { epoch, is_new_epoch, assignments };
            self.undo_some(workspace, Undoing { cause, held: Vec::new() });
        }
    }

    fn abort(&mut self, abort: Box<Abort>) {
        if self.executor.abort(&abort) {
            self.uploads.keep_only(|id| self.executor.awaits(id));
            self.undo_some(abort.last.workspace, Undoing { cause: Cause::Abort(abort), held: Vec::new() });
        }
    }

    /// Undoes some of the aborted attempts' writes. False if any are left.
    ///
    /// Rule: an aborted write is undone before the shard hears of any later launch or watermark.
    fn rewind_aborted(&mut self, abort: &Abort) -> bool {
        let mut budget = self.executor.thresholds().old_rows_budget;
        let mut own = self.shards.iter_mut().filter(|((owner, _), _)| *owner == abort.last.workspace);
        own.all(|(_, shard)| {
            let before = shard.version_before(|version| abort.undoes(version));
            Probe::WriteUndoneWithinEpoch.hit_if(before.is_some());
            before.is_none_or(|version| shard.rewind_within(version, &mut budget))
        })
    }

    /// Undoes some of the writes that the assignments take back. False if any are left, or any of the last epoch's folds.
    fn rewind_some(
        &mut self,
        workspace: WorkspaceId,
        assignments: &[ShardAssignment],
        is_new_epoch: bool,
    ) -> bool {
        let mut budget = self.executor.thresholds().old_rows_budget;
        let rewind = |assignment: &ShardAssignment| {
            let key = (workspace, assignment.shard);
            let live = self.shards.get_mut(&key).filter(|_| is_new_epoch || assignment.is_lagging);
            let mut copies = live.into_iter().chain(self.lagging.get_mut(key));
            copies.all(|it| it.rows() != assignment.rows || it.rewind_within(assignment.version, &mut budget))
        };
        let is_folded = !is_new_epoch || self.unfolded.iter().all(|(other, _)| *other != workspace);
        is_folded && assignments.iter().all(rewind)
    }

    fn advance_undoing(&mut self) {
        if !self.undoing.is_empty() {
            self.catch_up();
        }
        for workspace in self.undoing.keys().copied().collect::<Vec<_>>() {
            let undoing = self.undoing.remove(&workspace).expect("only this loop takes it away");
            self.undo_some(workspace, undoing);
        }
    }

    fn undo_some(&mut self, workspace: WorkspaceId, undoing: Undoing) {
        match &undoing.cause {
            Cause::Epoch { epoch, is_new_epoch, assignments }
                if self.rewind_some(workspace, assignments, *is_new_epoch) =>
            {
                self.take_assignments(workspace, *epoch, assignments, *is_new_epoch)
            }
            Cause::Abort(abort) if self.rewind_aborted(abort) => {}
            _ => return drop(self.undoing.insert(workspace, undoing)),
        }
        undoing.held.into_iter().for_each(|message| self.handle(message));
    }

    fn take_assignments(
        &mut self,
        workspace: WorkspaceId,
        epoch: Epoch,
        assignments: &[ShardAssignment],
        is_new_epoch: bool,
    ) {
        self.lagging.enter(workspace, assignments, &mut self.shards);
        self.occupancies.forget(workspace);
        let wanted: &[ShardAssignment] =
            &Vec::from_iter(assignments.iter().filter(|assignment| !assignment.is_lagging).cloned());
        let versions: BTreeMap<_, _> =
            wanted.iter().map(|assignment| (assignment.shard, assignment.version)).collect();
        self.chores.settle_successors((workspace, epoch), &versions, &mut self.shards);
        if !is_new_epoch {
            // Within an epoch nothing is undone, and launches may have overtaken this message.
            self.shards.retain(|(owner, id), shard| {
                let is_current =
                    |&version| shard.holds(version) || shard.head().epoch == epoch && shard.head() >= version;
                *owner != workspace || versions.get(id).is_some_and(is_current)
            });
        } else {
            resplit::take_up(workspace, wanted, &mut self.shards);
        }
        // A copy that is in use must share its rows with nothing, or its first write would copy them all.
        let is_in_use = |shard: &(_, _)| shard.0 == workspace && versions.contains_key(&shard.1);
        self.streams.unfinished.received.retain(|shard, _| !is_in_use(shard));
        self.chores.keep_loading_only(workspace, &versions, &self.shards, &mut self.outputs);
        self.chores.keep_saving_only(workspace, wanted, &mut self.outputs);
        if !assignments.is_empty() {
            let is_here =
                |id| self.shards.contains_key(&(workspace, id)) || self.lagging.has((workspace, id));
            let missing = assignments.iter().map(|assignment| assignment.shard).filter(|&id| !is_here(id));
            self.outputs.push(TaskOutput::Agent(FromTask::Holding(workspace, epoch, missing.collect())));
        }
    }

    fn catch_up(&mut self) {
        let mut unfolded = std::mem::take(&mut self.unfolded);
        let mut behind = BTreeSet::new();
        unfolded.retain(|(workspace, watermark)| {
            if !behind.contains(workspace) && !self.fold(*workspace, watermark) {
                behind.insert(*workspace);
            }
            behind.contains(workspace)
        });
        self.unfolded = unfolded;
    }

    /// False if there is more to fold than one turn should take.
    fn fold(&mut self, workspace: WorkspaceId, watermark: &Watermark) -> bool {
        let _charging = self.executor.charging_folds_of(workspace);
        let first = (workspace, ShardId { variable: VariableId(0), index: 0 });
        let mut own = self.shards.range_mut(first..).take_while(|((owner, _), _)| *owner == workspace);
        let mut budget = self.executor.thresholds().old_rows_budget;
        let mut any_grows = false;
        let is_done = own.all(|((_, id), shard)| {
            any_grows |= shard.is_sparse() || shard.value().is_elastic();
            let is_done = shard.fold_within(&watermark.for_shard(id.variable, shard.rows()), &mut budget);
            shard.watch_restore_points(|| Duration::from_nanos(self.executor.now() as u64));
            self.released_bytes += shard.take_released_bytes();
            is_done
        });
        if any_grows {
            self.outputs.extend(self.occupancies.review(workspace, &self.shards));
        }
        if is_done && watermark.pins.is_empty() && watermark.saving.is_empty() {
            self.chores.drop_paused_saves(workspace);
        }
        is_done
    }
}
