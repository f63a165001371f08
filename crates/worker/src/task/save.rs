//! Streaming one version of a shard to the store, while steps go on changing it.

use std::ops::RangeInclusive;
use std::task::Poll;

use stepwise_protocol::control::{ChoreError, ChoreOutput};
use stepwise_protocol::shard::Shard;
use stepwise_protocol::{Part, Piece, Rows, Version};
use stepwise_tensor::Tensor;

use super::TaskOutput;
use super::chores::{PartId, SLICE_BYTES, invalid};

/// Pieces being filled or written at once. With their size, this bounds a save's memory. A large shard can afford
/// more, and needs them to keep the disk busy while some are being synced.
const BUFFERS: RangeInclusive<usize> = 2..=6;
/// Beyond the fewest, they take no more than this share of the shard.
const BUFFERS_SHARE: usize = 20;
const LEAST_PIECE_BYTES: usize = 4 << 20;
const MOST_PIECE_BYTES: usize = 32 << 20;

pub(super) struct Save {
    prefix: String,
    /// The rows still to be copied, in order, unless they are all those up to `end`.
    changed: Option<Box<dyn Iterator<Item = usize> + Send>>,
    end: usize,
    rows_left: usize,
    row_bytes: usize,
    most_buffers: usize,
    piece_rows: usize,
    pub(super) piece_bytes: usize,
    /// The piece being filled, how many rows are in it so far, and their ids if they are listed.
    filling: Option<Tensor>,
    filled: usize,
    ids: Vec<i64>,
    /// Those of earlier pieces, each free again once the store has let go of it.
    buffers: Vec<Tensor>,
    /// One for each piece handed over, filled in when it is durable.
    parts: Vec<Option<Part>>,
    writing: usize,
    error: Option<ChoreError>,
}

impl Save {
    pub(super) fn new(shard: &mut Shard, version: Version, since: Option<Version>, prefix: String) -> Self {
        let all = shard.rows();
        let count = |words: &[u64]| words.iter().map(|word| word.count_ones() as usize).sum::<usize>();
        // Past half, all the rows cost at most twice as much, and end the chain that a restore must follow.
        let changed = shard.begin_save(version, since).filter(|words| 2 * count(words) <= all.len());
        let (rows_left, bytes) = (changed.as_deref().map_or(all.len(), count), shard.value().bytes().len());
        let changed = changed.map(|words| Box::new(set_bits(words).map(move |row| all.start + row)) as _);
        let piece_bytes = (bytes / 128).clamp(LEAST_PIECE_BYTES, MOST_PIECE_BYTES);
        let most_buffers = (bytes / BUFFERS_SHARE / piece_bytes).clamp(*BUFFERS.start(), *BUFFERS.end());
        let piece_rows = piece_bytes.div_ceil(shard.value().row_bytes().max(1)).min(rows_left);
        let (filling, ids, buffers, parts, error) = Default::default();
        Self {
            prefix,
            changed,
            end: all.end,
            rows_left,
            row_bytes: shard.value().row_bytes(),
            most_buffers,
            piece_rows,
            piece_bytes: piece_rows * shard.value().row_bytes(),
            filling,
            filled: 0,
            ids,
            buffers,
            parts,
            writing: 0,
            error,
        }
    }

    pub(super) fn written(&mut self, position: usize, outcome: Result<Part, ChoreError>) {
        self.writing -= 1;
        match outcome {
            Ok(part) => self.parts[position] = Some(part),
            Err(error) => self.error = Some(error),
        }
    }

    /// What it has yet to copy.
    pub(super) fn bytes_left(&self) -> usize {
        if self.error.is_some() { 0 } else { self.rows_left * self.row_bytes }
    }

    pub(super) fn abandon(&mut self) {
        self.error.get_or_insert(ChoreError::Gone);
    }

    /// It ends only once the store is quiet, so that nothing is written after a failed save is cleared away.
    pub(super) fn is_ready(&self) -> bool {
        self.writing == 0 || (self.rows_left > 0 && self.error.is_none() && self.writing < self.most_buffers)
    }

    pub(super) fn advance(
        &mut self,
        job: u64,
        shard: Option<&mut Shard>,
        version: Version,
        outputs: &mut Vec<TaskOutput>,
    ) -> Poll<Result<ChoreOutput, ChoreError>> {
        if self.rows_left > 0 && self.error.is_none() {
            let copied = shard.ok_or(ChoreError::Gone).and_then(|shard| self.copy_slice(shard, version));
            self.error = copied.and_then(|()| self.hand_over(job, outputs)).err();
            return Poll::Pending;
        }
        shard
            .into_iter()
            .filter(|_| self.error.is_none())
            .for_each(|shard| shard.advance_save(version, self.end));
        let parts = self.parts.drain(..).flatten().collect();
        Poll::Ready(
            self.error.take().map_or(Ok(ChoreOutput::Saved { parts, complete: self.changed.is_none() }), Err),
        )
    }

    fn copy_slice(&mut self, shard: &mut Shard, version: Version) -> Result<(), ChoreError> {
        let (like, start) = (shard.value(), self.filled);
        let count =
            SLICE_BYTES.div_ceil(like.row_bytes().max(8)).min(self.piece_rows - start).min(self.rows_left);
        let mut piece = match self.filling.take().or_else(|| self.free_buffer()) {
            Some(piece) => piece,
            None => Tensor::private(like.dtype(), &[&[self.piece_rows], like.row_shape()].concat())
                .map_err(invalid)?,
        };
        let room = &mut piece.bytes_mut()[start * self.row_bytes..][..count * self.row_bytes];
        let end = if let Some(changed) = &mut self.changed {
            self.ids.extend(changed.take(count).map(|row| row as i64));
            shard.copy_listed(version, &self.ids[start..], room).ok_or(ChoreError::Gone)?;
            self.ids[start + count - 1] as usize + 1
        } else {
            let first = self.end - self.rows_left;
            shard.copy_range(version, first..first + count, room).ok_or(ChoreError::Gone)?;
            first + count
        };
        shard.advance_save(version, end);
        (self.filling, self.filled, self.rows_left) = (Some(piece), start + count, self.rows_left - count);
        Ok(())
    }

    fn free_buffer(&mut self) -> Option<Tensor> {
        let free = self.buffers.iter_mut().position(Tensor::is_exclusive)?;
        Some(self.buffers.swap_remove(free))
    }

    /// Gives the piece to the store, if it is full or the last.
    fn hand_over(&mut self, job: u64, outputs: &mut Vec<TaskOutput>) -> Result<(), ChoreError> {
        let count = self.filled;
        let Some(buffer) = self.filling.take_if(|_| count == self.piece_rows || self.rows_left == 0) else {
            return Ok(());
        };
        let rows = match self.end - self.rows_left {
            next if self.changed.is_none() => Rows::Range(next - count..next),
            _ => Rows::Listed(Tensor::from_slice(&[count], &self.ids).map_err(invalid)?),
        };
        let (position, piece) = (self.parts.len(), Piece { rows, values: buffer.slice_rows(0..count) });
        let name = format!("{}{position:05}.safetensors", self.prefix);
        outputs.push(TaskOutput::WritePart(PartId { job, position }, name, piece));
        self.buffers.push(buffer);
        self.parts.push(None);
        self.ids.clear();
        self.filled = 0;
        self.writing += 1;
        Ok(())
    }
}

fn set_bits(words: Vec<u64>) -> impl Iterator<Item = usize> {
    words.into_iter().enumerate().flat_map(|(index, word)| {
        let rest = std::iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)));
        rest.take_while(|&word| word != 0).map(move |word| index * 64 + word.trailing_zeros() as usize)
    })
}
