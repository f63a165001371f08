//! The queue of a task's chores. They go in slices between steps, on the same thread, so shards need no lock.

use std::collections::{BTreeMap, VecDeque};
use std::task::Poll;

use stepwise_protocol::control::{Chore, ChoreError, ChoreOrder, ChoreOutput};
use stepwise_protocol::shard::Shard;
use stepwise_protocol::{ChoreId, Epoch, Part, Piece, Rows, ShardId, Version, WorkspaceId};
use stepwise_tensor::{Tensor, TensorError};

use super::TaskOutput;
use super::load::Load;
use super::save::Save;
use crate::FromTask;
use crate::executor::Shards;

/// How much of a shard one slice of a chore copies: about a tenth of a millisecond's worth.
pub(super) const SLICE_BYTES: usize = 256 << 10;
/// Large saves go one at a time, since more would only take more memory. Small ones mostly wait for the store, so
/// this many go together while their pieces come to no more than this.
const MOST_SAVES_AT_ONCE: usize = 16;
const SMALL_SAVES_BYTES: usize = 4 << 20;

/// One request to the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartId {
    /// Unlike a [`ChoreId`], this is not used again under another leader.
    pub(super) job: u64,
    pub(super) position: usize,
}

enum Work {
    Load(Load, Destination),
    Save(Save),
}

#[derive(Clone, Copy, PartialEq)]
enum Destination {
    InUse,
    Successor,
}

struct Job {
    number: u64,
    /// More than one if the leader asked for the same load again. With none, it is a load that has lost its leader or
    /// its store, and keeps what it has until it is asked for again.
    chores: Vec<ChoreId>,
    shard: (WorkspaceId, ShardId),
    version: Version,
    work: Work,
}

impl Job {
    fn is_load(&self) -> bool {
        matches!(self.work, Work::Load(_, Destination::InUse))
    }

    fn is_wanted(&self) -> bool {
        !self.chores.is_empty()
    }
}

#[derive(Default)]
pub(super) struct Chores {
    jobs: VecDeque<Job>,
    last_job: u64,
    /// What [`Chore::LoadSuccessor`] has made. They outlive a leader, since the log may already count on them.
    successors: Shards,
}

pub(super) fn invalid(error: TensorError) -> ChoreError {
    ChoreError::Invalid(error.to_string())
}

fn answer(chores: &[ChoreId], outcome: &Result<ChoreOutput, ChoreError>, outputs: &mut Vec<TaskOutput>) {
    outputs.extend(chores.iter().map(|&chore| TaskOutput::Agent(FromTask::Chore(chore, outcome.clone()))));
}

fn read(shard: Option<&Shard>, version: Version, rows: Rows) -> Result<ChoreOutput, ChoreError> {
    let shard = shard.ok_or(ChoreError::Gone)?;
    match rows {
        Rows::Listed(ids) => shard.read_rows(version, &ids).ok_or(ChoreError::Gone)?.map_err(invalid),
        Rows::Range(range) => {
            let shape = [&[range.len()], shard.value().row_shape()].concat();
            let mut rows = Tensor::scratch(shard.value().dtype(), &shape).map_err(invalid)?;
            shard.copy_range(version, range, rows.bytes_mut()).map(|()| rows).ok_or(ChoreError::Gone)
        }
    }
    .map(ChoreOutput::Rows)
}

impl Chores {
    pub(super) fn begin(&mut self, order: ChoreOrder, shards: &mut Shards, outputs: &mut Vec<TaskOutput>) {
        let ChoreOrder { id, workspace, shard, version, chore, .. } = order;
        let key = (workspace, shard);
        let work = match chore {
            Chore::Copy(_) | Chore::CloseStream(_) => unreachable!("streams need no queue"),
            Chore::Read(rows) => return answer(&[id], &read(shards.get(&key), version, rows), outputs),
            Chore::Load(_) if shards.get(&key).is_some_and(|held| held.head() >= version) => {
                return answer(&[id], &Ok(ChoreOutput::Loaded), outputs);
            }
            Chore::Load(recipe) => {
                let is_same = |job: &Job| job.is_load() && (job.shard, job.version) == (key, version);
                // The same value may have been saved again since, and its old parts removed.
                let is_stale = |job: &Job| matches!(&job.work, Work::Load(load, _) if !load.follows(&recipe));
                self.jobs.retain(|job| job.is_wanted() || !is_same(job) || !is_stale(job));
                match self.jobs.iter_mut().find(|job| is_same(job)) {
                    Some(Job { chores, work: Work::Load(load, _), .. }) => {
                        load.resume();
                        return chores.push(id);
                    }
                    _ => Load::new(recipe).map(|load| Work::Load(load, Destination::InUse)),
                }
            }
            Chore::LoadSuccessor(recipe) => {
                Load::new(recipe).map(|load| Work::Load(load, Destination::Successor))
            }
            Chore::Save { prefix, since } => {
                self.abandon_saves(key);
                match shards.get_mut(&key) {
                    Some(held) if held.holds(version) => {
                        Ok(Work::Save(Save::new(held, version, since, prefix)))
                    }
                    Some(held) if held.has_spent(version) => Err(ChoreError::Spent),
                    _ => Err(ChoreError::Gone),
                }
            }
        };
        self.last_job += 1;
        match work {
            Ok(work) => self.jobs.push_back(Job {
                number: self.last_job,
                chores: vec![id],
                shard: key,
                version,
                work,
            }),
            Err(error) => answer(&[id], &Err(error), outputs),
        }
    }

    /// A workspace's saves go one at a time. So when another begins the leader has given up on any earlier one,
    /// which would only hold it up.
    fn abandon_saves(&mut self, shard: (WorkspaceId, ShardId)) {
        for job in self.jobs.iter_mut().filter(|job| job.shard == shard) {
            if let Work::Save(save) = &mut job.work {
                save.abandon();
            }
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.jobs.is_empty() && self.successors.is_empty()
    }

    /// The leader is gone. The next will most likely want the same loads.
    pub(super) fn reset(&mut self) {
        self.jobs.retain(Job::is_load);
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
        if let Some(Job { work: Work::Save(save), .. }) =
            self.jobs.iter_mut().find(|job| job.number == id.job)
        {
            save.written(id.position, outcome);
        }
    }

    pub(super) fn part_read(&mut self, id: PartId, outcome: Result<Piece, ChoreError>) {
        if let Some(Job { work: Work::Load(load, _), .. }) =
            self.jobs.iter_mut().find(|job| job.number == id.job)
        {
            load.arrived(id.position, outcome);
        }
    }

    pub(super) fn is_ready(&self) -> bool {
        self.first_ready().is_some()
    }

    /// `None` if there is a load.
    pub(super) fn unsaved_bytes(&self) -> Option<usize> {
        let left = |job: &Job| match &job.work {
            Work::Save(save) => Some(save.bytes_left()),
            Work::Load(..) => None,
        };
        self.jobs.iter().filter(|job| job.is_wanted()).map(left).sum()
    }

    fn first_ready(&self) -> Option<usize> {
        let (mut saves, mut bytes) = (0, 0);
        self.jobs.iter().position(|job| match &job.work {
            Work::Load(load, _) => job.is_wanted() && load.is_ready(),
            Work::Save(save) => {
                (saves, bytes) = (saves + 1, bytes + save.piece_bytes);
                (saves == 1 || saves <= MOST_SAVES_AT_ONCE && bytes <= SMALL_SAVES_BYTES) && save.is_ready()
            }
        })
    }

    /// Does one slice. Says so if a shard has just been loaded.
    pub(super) fn advance(
        &mut self,
        shards: &mut Shards,
        outputs: &mut Vec<TaskOutput>,
    ) -> Option<(WorkspaceId, ShardId, Version)> {
        let position = self.first_ready()?;
        let Job { number, chores, shard, version, work } = &mut self.jobs[position];
        let progress = match work {
            Work::Save(save) => save.advance(*number, shards.get_mut(shard), *version, outputs),
            Work::Load(load, destination) => load.advance(*number, outputs).map_ok(|(first_row, value)| {
                let shards = if *destination == Destination::InUse { shards } else { &mut self.successors };
                if shards.get(shard).is_none_or(|held| held.head() < *version) {
                    shards.insert(*shard, Shard::new(first_row, value, *version));
                }
                ChoreOutput::Loaded
            }),
        };
        let Poll::Ready(outcome) = progress else {
            if let Work::Load(load, _) = work
                && let Some(done) = load.take_news()
            {
                outputs.extend(chores.iter().map(|&chore| TaskOutput::Agent(FromTask::Loading(chore, done))));
            }
            return None;
        };
        answer(&std::mem::take(chores), &outcome, outputs);
        if self.jobs[position].is_load() && matches!(outcome, Err(ChoreError::Store(_))) {
            return None;
        }
        let job = self.jobs.remove(position)?;
        (job.is_load() && outcome.is_ok()).then_some((job.shard.0, job.shard.1, job.version))
    }
}
