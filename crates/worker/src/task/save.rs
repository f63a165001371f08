//! Streaming one version of a shard to the store, while steps go on changing it.
//!
//! A save never gives up by itself. When the store fails a part, the save says so and keeps that piece, and when it is
//! asked again it sends the piece again and goes on.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::task::Poll;

use stepwise_protocol::client::SaveProgress;
use stepwise_protocol::control::{ChoreError, ChoreOutput, SaveOrder};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{Part, Piece, Rows, Version};
use stepwise_shard::{Run, Selection, Shard, Value};
use stepwise_tensor::{DType, Tensor};

use super::TaskOutput;
use super::chores::{PartId, SLICE_BYTES, invalid};

/// Pieces being filled or written at once. With their size, this bounds a save's memory. A large shard can afford
/// more, and needs them to keep the disk busy while some are being synced.
const BUFFERS: RangeInclusive<usize> = 2..=6;
/// Beyond the fewest, they take no more than this share of the shard.
const BUFFERS_SHARE: usize = 20;
/// A save writes a shard in pieces of a 128th of its size, but of at least this.
const LEAST_PIECE_BYTES: usize = 4 << 20;
/// The largest piece in which a save writes a shard.
const MOST_PIECE_BYTES: usize = 32 << 20;

/// A slice of a save of a shard on disk takes in about a band of its log, so that it reads each segment once.
const SLICE_BYTES_ON_DISK: usize = 1 << 20;
/// Its pieces are as small as this if its task has little memory, which must also hold them when the shard is loaded.
const LEAST_PIECE_BYTES_ON_DISK: usize = 1 << 20;

/// The buffers that a task keeps for its next save take no more than one part in this many of its memory.
const SPARE_BUFFERS_SHARE: usize = 32;

/// The full-size buffers of a task's last large save, for its next. Each fresh huge page would hold up steps for milliseconds.
#[derive(Default)]
pub(super) struct SpareBuffers {
    buffers: Vec<Tensor>,
    most_bytes: usize,
}

impl SpareBuffers {
    pub(super) fn within(memory_bytes: usize) -> Self {
        Self { buffers: Vec::new(), most_bytes: memory_bytes / SPARE_BUFFERS_SHARE }
    }

    pub(super) fn clear(&mut self) {
        self.buffers.clear();
    }

    fn keep(&mut self, buffers: Vec<Tensor>) {
        if let Some(bytes @ LEAST_PIECE_BYTES..) =
            buffers.first().filter(|it| !it.is_spilled()).map(|it| it.bytes().len())
        {
            self.buffers = buffers;
            self.buffers.truncate(self.most_bytes / bytes);
        }
    }

    /// Its contents are arbitrary. A piece has only the rows that have been copied into it.
    fn take(&mut self, dtype: DType, shape: &[usize]) -> Result<Tensor, ChoreError> {
        let spare = self.buffers.pop_if(|it| (it.dtype(), it.shape()) == (dtype, shape) && it.is_exclusive());
        spare.map_or_else(|| Tensor::private(dtype, shape).map_err(invalid), Ok)
    }
}

/// What the leader has said of the pace of a task's saves.
#[derive(Clone, Copy, Debug, Default)]
pub struct SaveBudget {
    /// The sum of their [`SaveOrder::share_of_machine`].
    pub share_of_machine: f32,
    /// The [`SaveOrder::other_turns`] of the largest shard.
    pub other_turns: u32,
    /// The least [`SaveOrder::period_seconds`].
    pub period_seconds: Option<f32>,
}

pub(super) struct Save {
    folder: String,
    prefix: String,
    budget: SaveBudget,
    selection: Selection,
    /// What is left to copy of the selection's runs, last first.
    runs: Vec<Run>,
    rows_left: usize,
    row_bytes: usize,
    buffer_count: usize,
    piece_rows: usize,
    /// The piece being filled, how many rows are in it so far, and their ids if they are listed.
    filling: Option<Tensor>,
    filled: usize,
    ids: Vec<i64>,
    /// Those of earlier pieces, each free again once its piece is durable.
    buffers: Vec<Tensor>,
    /// One for each piece handed over, filled in when it is durable.
    parts: Vec<Option<Part>>,
    /// The pieces that are not durable yet, by position, and the positions of those that the store has failed.
    pending: BTreeMap<usize, Piece>,
    failed: Vec<usize>,
    /// What the leader has yet to hear.
    error: Option<ChoreError>,
    has_news: bool,
    /// Whether its buffers are on disk.
    is_spilled: bool,
}

impl Save {
    /// `None` if the shard does not hold that version.
    pub(super) fn new(shard: &mut Shard, version: Version, order: SaveOrder) -> Option<Self> {
        let selection = shard.begin_save(version, &order)?;
        Probe::LayersMerged.hit_if(selection.since() != order.since);
        let runs: Vec<_> = selection.runs().iter().rev().cloned().collect();
        let row_bytes = shard.value().row_bytes();
        let bytes = if shard.value().is_elastic() {
            shard.value().stored() * row_bytes
        } else {
            shard.value().size()
        };
        let mut piece_bytes = (bytes / 128).clamp(LEAST_PIECE_BYTES, MOST_PIECE_BYTES);
        if shard.value().is_on_disk() {
            piece_bytes =
                piece_bytes.min(LEAST_PIECE_BYTES_ON_DISK.max(shard.value().memory_bytes() / BUFFERS_SHARE));
        }
        let longest_run = runs.iter().map(|run| run.count).max().unwrap_or(0);
        let piece_rows = piece_bytes.div_ceil(row_bytes.max(1)).min(longest_run);
        let pieces: usize = runs.iter().map(|run| run.count.div_ceil(piece_rows.max(1))).sum();
        let affordable = shard.value().memory_bytes() / BUFFERS_SHARE / piece_bytes.max(row_bytes);
        let (filling, ids, buffers, parts, pending, failed, error) = Default::default();
        Some(Self {
            folder: order.folder,
            prefix: order.prefix,
            budget: SaveBudget {
                share_of_machine: order.share_of_machine,
                other_turns: order.other_turns,
                period_seconds: order.period_seconds,
            },
            selection,
            rows_left: runs.iter().map(|run| run.count).sum(),
            runs,
            row_bytes,
            buffer_count: affordable.clamp(*BUFFERS.start(), *BUFFERS.end()).min(pieces),
            piece_rows,
            filling,
            filled: 0,
            ids,
            buffers,
            parts,
            pending,
            failed,
            error,
            has_news: true,
            is_spilled: false,
        })
    }

    /// Tells it from any other save of the same version.
    pub(super) fn folder(&self) -> &str {
        &self.folder
    }

    pub(super) fn budget(&self) -> SaveBudget {
        self.budget
    }

    pub(super) fn piece_bytes(&self) -> usize {
        self.piece_rows * self.row_bytes
    }

    /// The memory that its buffers take, once it has begun.
    pub(super) fn buffer_bytes(&self) -> usize {
        if self.is_spilled { 0 } else { self.buffer_count * self.piece_bytes() }
    }

    /// Begins with its buffers on disk, if that has room.
    pub(super) fn begin_spilled(&mut self, like: &Value) {
        let shape = [&[self.piece_rows], like.row_shape()].concat();
        if let Ok(buffers) =
            (0..self.buffer_count.max(1)).map(|_| Tensor::spilled(like.dtype(), &shape)).collect()
        {
            (self.buffers, self.is_spilled) = (buffers, true);
            self.filling = self.buffers.pop();
        }
    }

    /// Whether it holds any memory yet.
    pub(super) fn has_begun(&self) -> bool {
        self.filling.is_some() || !self.parts.is_empty()
    }

    pub(super) fn written(&mut self, position: usize, outcome: Result<Part, ChoreError>) {
        match outcome {
            Ok(part) => {
                self.pending.remove(&position);
                self.parts[position] = Some(part);
                self.has_news = true;
            }
            Err(error) => {
                self.failed.push(position);
                self.error = Some(error);
            }
        }
    }

    /// It is asked for again, so what failed before is no news.
    pub(super) fn resume(&mut self) {
        self.error = None;
    }

    /// What it has yet to copy.
    pub(super) fn bytes_left(&self) -> usize {
        self.rows_left * self.row_bytes
    }

    pub(super) fn is_ready(&self) -> bool {
        self.error.is_some()
            || self.has_news
            || !self.failed.is_empty()
            || self.pending.is_empty()
            || self.can_copy()
    }

    /// How far it has come, if that has changed. The leader hears of a save of one piece only when it ends.
    pub(super) fn take_news(&mut self) -> Option<SaveProgress> {
        let pending: usize = self.pending.values().map(|piece| piece.values.bytes().len()).sum();
        let left_bytes = (self.bytes_left() + self.filled * self.row_bytes + pending) as u64;
        let is_worth_telling = self.parts.len() > 1 || self.rows_left + self.filled > self.piece_rows;
        (std::mem::take(&mut self.has_news) && is_worth_telling).then(|| SaveProgress {
            written_bytes: self.parts.iter().flatten().map(|part| part.bytes).sum(),
            left_bytes,
        })
    }

    /// Does one slice. It can go on after the store has failed.
    pub(super) fn advance(
        &mut self,
        job: u64,
        shard: Option<&mut Shard>,
        version: Version,
        spare: &mut SpareBuffers,
        outputs: &mut Vec<TaskOutput>,
    ) -> Poll<Result<ChoreOutput, ChoreError>> {
        self.error.take().map_or(Ok(()), Err)?;
        for position in std::mem::take(&mut self.failed) {
            outputs.push(self.write(job, position));
        }
        if self.can_copy() {
            let shard = shard.ok_or(ChoreError::Gone)?;
            self.copy_slice(shard, version, spare)?;
            outputs.extend(self.finish_piece()?.map(|position| self.write(job, position)));
            match self.runs.last().map(|run| (run.rows.start, run.is_dense, self.slice_rows(shard.value()))) {
                Some((start, true, count)) => shard.expect_copy(start..start + count),
                Some((start, false, count)) => shard.expect_copy(self.selection.list(start).take(count)),
                None => {}
            }
            return Poll::Pending;
        }
        if !self.pending.is_empty() {
            return Poll::Pending;
        }
        shard.into_iter().for_each(|shard| shard.advance_save(version, shard.rows().end));
        spare.keep(std::mem::take(&mut self.buffers));
        let parts = self.parts.drain(..).map(|part| part.expect("no piece is pending")).collect();
        Poll::Ready(Ok(ChoreOutput::Saved {
            parts,
            rewritten: self.selection.rewritten().to_vec(),
            since: self.selection.since(),
        }))
    }

    fn can_copy(&self) -> bool {
        self.rows_left > 0 && self.pending.len() < self.buffer_count
    }

    fn write(&self, job: u64, position: usize) -> TaskOutput {
        let name = format!("{}{}{position}.safetensors", self.folder, self.prefix);
        TaskOutput::WritePart(PartId::Job { job, position }, name, self.pending[&position].clone())
    }

    /// How many rows the next slice has.
    fn slice_rows(&self, like: &Value) -> usize {
        let bytes = if like.is_on_disk() { SLICE_BYTES_ON_DISK } else { SLICE_BYTES };
        let in_run = self.runs.last().map_or(0, |run| run.count);
        bytes.div_ceil(self.row_bytes.max(8)).min(self.piece_rows - self.filled).min(in_run)
    }

    fn copy_slice(
        &mut self,
        shard: &mut Shard,
        version: Version,
        spare: &mut SpareBuffers,
    ) -> Result<(), ChoreError> {
        let (like, start) = (shard.value(), self.filled);
        let mut piece = match self.filling.take().or_else(|| self.free_buffer()) {
            Some(piece) => piece,
            None => spare.take(like.dtype(), &[&[self.piece_rows], like.row_shape()].concat())?,
        };
        let count = self.slice_rows(like);
        let run = self.runs.last_mut().expect("rows are left");
        let room = &mut piece.bytes_mut()[start * self.row_bytes..][..count * self.row_bytes];
        run.rows.start = if run.is_dense {
            let rows = run.rows.start..run.rows.start + count;
            shard.copy_range(version, rows.clone(), room).ok_or(ChoreError::Gone)?;
            rows.end
        } else {
            self.ids.extend(self.selection.list(run.rows.start).take(count).map(|row| row as i64));
            shard.copy_listed(version, &self.ids[start..], room).ok_or(ChoreError::Gone)?;
            self.ids[start + count - 1] as usize + 1
        };
        shard.advance_save(version, run.rows.start);
        run.count -= count;
        self.rows_left -= count;
        self.filled += count;
        self.filling = Some(piece);
        Ok(())
    }

    fn free_buffer(&mut self) -> Option<Tensor> {
        let free = self.buffers.iter_mut().position(Tensor::is_exclusive)?;
        Some(self.buffers.swap_remove(free))
    }

    /// Closes the piece if it is full or ends its run, and gives its position.
    fn finish_piece(&mut self) -> Result<Option<usize>, ChoreError> {
        let (run, count) = (self.runs.last().expect("a slice of it was just copied"), self.filled);
        let Some(buffer) = self.filling.take_if(|_| count == self.piece_rows || run.count == 0) else {
            return Ok(None);
        };
        let rows = match run.is_dense {
            true => Rows::Range(run.rows.start - count..run.rows.start),
            false => Rows::Listed(Tensor::from_slice(&[count], &self.ids).map_err(invalid)?),
        };
        let position = self.parts.len();
        self.pending.insert(position, Piece { rows, values: buffer.slice_rows(0..count) });
        self.runs.pop_if(|run| run.count == 0);
        self.buffers.push(buffer);
        self.parts.push(None);
        self.ids.clear();
        self.filled = 0;
        Ok(Some(position))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spare_buffer_is_used_again_only_if_it_fits_and_there_is_memory_to_keep_it() {
        let shape = [LEAST_PIECE_BYTES / 4];
        let mut spare = SpareBuffers::within(SPARE_BUFFERS_SHARE * LEAST_PIECE_BYTES);
        let used = || Tensor::from_slice(&shape, &vec![7i32; shape[0]]).unwrap();
        spare.keep(vec![used(), used()]);
        spare.keep(vec![Tensor::scalar(7i32)]);
        let is_used = |dtype| spare.take(dtype, &shape).unwrap().bytes()[0] == 7;
        assert_eq!([DType::F32, DType::I32, DType::I32].map(is_used), [false, true, false]);
    }
}
