//! Clients' reads of a task's shards.
//!
//! An answer stays in the task's memory until its agent has sent it on. A read is never refused for that, since users could then
//! not read a task that is full. It waits while earlier answers take the allowance that they have beside the task's limit.
//! The reads that wait have an allowance too, since nothing takes them back when their client hangs up. Beyond it the leader keeps them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use stepwise_protocol::control::ChoreError;
use stepwise_protocol::{ChoreId, Rows, ShardId, Version, WorkspaceId};
use stepwise_shard::Shard;
use stepwise_tensor::Tensor;
use stepwise_tensor::account::{Account, charging};

use super::TaskOutput;
use super::chores::invalid;
use crate::executor::Shards;
use crate::{FromTask, Thresholds};

/// No read begins while the answers that are on their way take this share of a task's memory, or the least if that is more.
const ANSWERS_SHARE: usize = 16;
/// The memory that answers may use, however small the task is.
const LEAST_ANSWER_BYTES: usize = 16 << 20;
/// Listed rows are read this many at a time, since finding an old version of each takes far more than a narrow row.
const IDS_A_SLICE: usize = 1 << 18;
/// A user's read may wait on a task while that user's others there weigh less than this, however many other users' are waiting.
const OWN_WAITING_BYTES: usize = 1 << 20;
/// A read that waits on a task weighs as much as its ids, and at least this.
const LEAST_WAITING_BYTES: usize = 4 << 10;
/// It also weighs at least one part in so many of its answer, which bounds the work that a client can leave behind.
const ANSWER_BYTES_A_WAITING_BYTE: usize = 32;

#[derive(Default)]
pub(super) struct Reads {
    /// Only the first may have begun.
    queue: VecDeque<Read>,
    answers: Arc<Answers>,
    /// What answers may take together, if memory is limited. The reads that wait may weigh as much again.
    most_answer_bytes: Option<usize>,
}

struct Read {
    chore: ChoreId,
    tenant: u32,
    shard: (WorkspaceId, ShardId),
    version: Version,
    rows: Rows,
    /// What it counts for while it waits.
    weight_bytes: usize,
    /// Whether it was queued for want of room.
    has_waited_for_room: bool,
    /// Once it has begun: its answer, and how many rows that has so far.
    progress: Option<(Tensor, usize)>,
}

/// The bytes of the answers that something still holds.
#[derive(Default)]
struct Answers(AtomicUsize);

impl Reads {
    pub fn limit_memory(&mut self, memory_bytes: usize) {
        self.most_answer_bytes = Some(LEAST_ANSWER_BYTES.max(memory_bytes / ANSWERS_SHARE));
    }

    /// Answers a read at once if it is quick and has room, and otherwise queues it or gives it back.
    pub fn begin(
        &mut self,
        (chore, tenant): (ChoreId, u32),
        (shard, version): ((WorkspaceId, ShardId), Version),
        rows: Rows,
        shards: &Shards,
        thresholds: &Thresholds,
    ) -> Option<TaskOutput> {
        let is_slow = matches!(&rows, Rows::Listed(ids) if ids.len() > IDS_A_SLICE)
            || shards
                .get(&shard)
                .is_some_and(|it| it.rows_written_since(version) > thresholds.quick_read_rows);
        let has_waited_for_room = !self.has_room() || self.queue.iter().any(|read| read.has_waited_for_room);
        let weight_bytes = weight_of(&rows, shards.get(&shard).map_or(0, |it| it.value().row_bytes()));
        let mut read =
            Read { chore, tenant, shard, version, rows, weight_bytes, has_waited_for_room, progress: None };
        if !is_slow && !has_waited_for_room {
            read.advance(shards, &self.answers)
        } else if self.is_crowded_for(tenant) {
            Some(TaskOutput::Agent(FromTask::Chore(chore, Err(ChoreError::Crowded))))
        } else {
            self.queue.push_back(read);
            None
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn clear(&mut self) {
        self.queue.clear();
    }

    pub fn is_ready(&self) -> bool {
        self.queue.front().is_some_and(|read| read.progress.is_some() || self.has_room())
    }

    /// Does a slice of the read whose turn it is, and gives its answer if that was the last.
    pub fn advance(&mut self, shards: &Shards) -> Option<TaskOutput> {
        self.is_ready().then_some(())?;
        let answer = self.queue[0].advance(shards, &self.answers)?;
        let (workspace, _) = self.queue.pop_front()?.shard;
        // Other workspaces' reads go next.
        self.queue.make_contiguous().sort_by_key(|other| other.shard.0 == workspace);
        Some(answer)
    }

    fn has_room(&self) -> bool {
        self.most_answer_bytes.is_none_or(|most| self.answers.0.load(Relaxed) < most)
    }

    fn is_crowded_for(&self, tenant: u32) -> bool {
        let all: usize = self.queue.iter().map(|read| read.weight_bytes).sum();
        let own = || self.queue.iter().filter(|read| read.tenant == tenant).map(|read| read.weight_bytes);
        self.most_answer_bytes.is_some_and(|most| all >= most) && own().sum::<usize>() >= OWN_WAITING_BYTES
    }
}

fn weight_of(rows: &Rows, row_bytes: usize) -> usize {
    let (count, id_bytes) = match rows {
        Rows::Range(range) => (range.len(), 0),
        Rows::Listed(ids) => (ids.len(), ids.bytes().len()),
    };
    (count.saturating_mul(row_bytes) / ANSWER_BYTES_A_WAITING_BYTE).max(id_bytes).max(LEAST_WAITING_BYTES)
}

impl Read {
    fn advance(&mut self, shards: &Shards, answers: &Arc<Answers>) -> Option<TaskOutput> {
        let _charging = charging(answers.clone());
        let rows = shards.get(&self.shard).ok_or(ChoreError::Gone).and_then(|shard| self.read_slice(shard));
        Some(TaskOutput::Agent(match rows {
            Ok(rows) => FromTask::Rows(self.chore, vec![rows?]),
            Err(error) => FromTask::Chore(self.chore, Err(error)),
        }))
    }

    fn read_slice(&mut self, shard: &Shard) -> Result<Option<Tensor>, ChoreError> {
        let value = shard.value();
        let blank = |shape: &[usize]| {
            Tensor::scratch(value.dtype(), &[shape, value.row_shape()].concat()).map_err(invalid)
        };
        let look_up = |ids| shard.read_rows(self.version, ids).ok_or(ChoreError::Gone)?.map_err(invalid);
        match &self.rows {
            Rows::Range(range) => {
                let mut rows = blank(&[range.len()])?;
                shard.copy_range(self.version, range.clone(), rows.bytes_mut()).ok_or(ChoreError::Gone)?;
                Ok(Some(rows))
            }
            Rows::Listed(ids) if ids.len() <= IDS_A_SLICE => look_up(ids).map(Some),
            Rows::Listed(ids) => {
                let (mut rows, done) = match self.progress.take() {
                    Some(progress) => progress,
                    None => (blank(ids.shape())?, 0),
                };
                let (end, width) = (ids.len().min(done + IDS_A_SLICE), value.row_bytes());
                let slice = ids.reshaped(&[ids.len()]).map_err(invalid)?.slice_rows(done..end);
                rows.bytes_mut()[done * width..end * width].copy_from_slice(look_up(&slice)?.bytes());
                if end == ids.len() {
                    return Ok(Some(rows));
                }
                self.progress = Some((rows, end));
                Ok(None)
            }
        }
    }
}

impl Account for Answers {
    fn admit(&self, _: usize) -> stepwise_tensor::Result<()> {
        Ok(())
    }

    fn charge(&self, bytes: usize) {
        self.0.fetch_add(bytes, Relaxed);
    }

    fn refund(&self, bytes: usize) {
        self.0.fetch_sub(bytes, Relaxed);
    }
}
