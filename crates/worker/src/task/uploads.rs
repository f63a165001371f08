//! Fetches a shard's rows of an upload from the store, for the step that writes them. They are spilled to disk if
//! they have no room beside the shards.

use std::collections::BTreeMap;

use stepwise_data::DataError;
use stepwise_graph::ops::Outputs;
use stepwise_program::UploadRead;
use stepwise_protocol::control::ChoreError;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{Piece, Rows};
use stepwise_tensor::{DType, Tensor};

use super::TaskOutput;
use super::chores::PartId;
use crate::executor::{BatchId, Executor, Shards};

/// Parts asked for and not yet copied, at most.
const READ_AHEAD: usize = 4;
/// A write of some rows in memory holds the new rows, the old ones for an abort, and the old ones again for a checkpoint.
const COPIES_OF_ROWS: usize = 3;
/// Spilling copies the whole of a shard in memory to disk, so a write of less than this share of its rows stays in memory...
const LEAST_SPILLED_SHARE: usize = 64;
/// ...if it needs no more than this share of the task's. A larger one is to a shard that is elastic or on disk.
const MOST_UNSPILLED_SHARE: usize = 16;

/// The reads that steps wait for.
#[derive(Default)]
pub(super) struct UploadReads {
    reads: BTreeMap<u64, Gather>,
    last_read: u64,
    /// The task's limit, if it has one.
    memory_bytes: Option<usize>,
}

/// The instruction that waits, and what to give it.
pub(super) type Finished = (BatchId, stepwise_data::Result<Outputs>);

struct Gather {
    id: BatchId,
    read: UploadRead,
    /// They have room for as many rows as the parts could hold, and the first `count` are filled.
    ids: Tensor,
    values: Tensor,
    count: usize,
    /// What the write will need in memory, which is nothing if it is spilled.
    memory_bytes: usize,
    /// How many parts have been asked for, and how many copied.
    asked: usize,
    copied: usize,
    arrived: BTreeMap<usize, Piece>,
}

impl UploadReads {
    pub(super) fn limit_memory(&mut self, bytes: usize) {
        self.memory_bytes = Some(bytes);
    }

    pub(super) fn begin(
        &mut self,
        id: BatchId,
        read: UploadRead,
        shards: &Shards,
        executor: &Executor,
        outputs: &mut Vec<TaskOutput>,
    ) -> Option<Finished> {
        // An earlier read of the same step may have been refused, and then nobody would be charged for this one.
        let _charging = executor.charging_steps_of(id)?;
        self.last_read += 1;
        let held = shards.values().map(|shard| shard.value().memory_bytes());
        let taken = held.chain(self.reads.values().map(|gather| gather.memory_bytes)).sum();
        let free_bytes = self.memory_bytes.map_or(usize::MAX, |limit| limit.saturating_sub(taken));
        let small_bytes = self.memory_bytes.map_or(usize::MAX, |limit| limit / MOST_UNSPILLED_SHARE);
        match Gather::new(
            id,
            read,
            (free_bytes.min(executor.thresholds().unspilled_bytes), small_bytes),
            executor,
        ) {
            Ok(gather) => self.advance(self.last_read, gather, outputs),
            Err(error) => Some((id, Err(error))),
        }
    }

    pub(super) fn part_read(
        &mut self,
        (number, position): (u64, usize),
        outcome: Result<Piece, ChoreError>,
        outputs: &mut Vec<TaskOutput>,
    ) -> Option<Finished> {
        let mut gather = self.reads.remove(&number)?;
        let place = "the uploaded values".to_string();
        let error = match outcome {
            Ok(piece) => {
                gather.arrived.insert(position, piece);
                return self.advance(number, gather, outputs);
            }
            // An upload that the store has lost or damaged is not the step's fault, and sending it again mends it.
            Err(ChoreError::Store(reason) | ChoreError::Damaged(reason)) => {
                DataError::Unreachable { place, reason }
            }
            Err(error) => DataError::File { place, reason: error.to_string() },
        };
        Some((gather.id, Err(error)))
    }

    pub(super) fn batch_of(&self, read: u64) -> Option<BatchId> {
        self.reads.get(&read).map(|gather| gather.id)
    }

    pub(super) fn has(&self, read: u64) -> bool {
        self.reads.contains_key(&read)
    }

    /// Frees one read, if its step has ended.
    pub(super) fn forget_unless(&mut self, read: u64, is_awaited: impl Fn(BatchId) -> bool) {
        self.reads.extract_if(read..=read, |_, gather| !is_awaited(gather.id)).for_each(drop);
    }

    /// Frees what steps that have ended were waiting for.
    pub(super) fn keep_only(&mut self, is_awaited: impl Fn(BatchId) -> bool) {
        self.reads.retain(|_, gather| is_awaited(gather.id));
    }

    fn advance(
        &mut self,
        number: u64,
        mut gather: Gather,
        outputs: &mut Vec<TaskOutput>,
    ) -> Option<Finished> {
        while let Some(piece) = gather.arrived.remove(&gather.copied) {
            if let Err(error) = gather.copy(&piece) {
                return Some((gather.id, Err(error)));
            }
            gather.copied += 1;
        }
        let parts = &gather.read.parts;
        if gather.copied == parts.len() {
            return Some((gather.id, gather.finish()));
        }
        while gather.asked < parts.len().min(gather.copied + READ_AHEAD) {
            let request = PartId::Upload { read: number, position: gather.asked };
            outputs.push(TaskOutput::ReadPart(request, parts[gather.asked].clone()));
            gather.asked += 1;
        }
        self.reads.insert(number, gather);
        None
    }
}

impl Gather {
    fn new(
        id: BatchId,
        read: UploadRead,
        (free_bytes, small_bytes): (usize, usize),
        executor: &Executor,
    ) -> stepwise_data::Result<Self> {
        let row_shape = read.shape.get(1..).unwrap_or_default();
        let row_bytes = (row_shape.iter().product::<usize>() * read.dtype.size()).max(1);
        let most = read.parts.iter().map(|part| part.span.len().min(part.bytes as usize / row_bytes));
        let room = most.fold(0, usize::saturating_add).min(read.rows.len());
        let (id_count, copies) = if read.is_whole { (0, 1) } else { (room, COPIES_OF_ROWS) };
        let bytes = copies * (room * row_bytes + id_count * size_of::<i64>());
        let must_spill =
            bytes > free_bytes && (room * LEAST_SPILLED_SHARE > read.rows.len() || bytes > small_bytes);
        let _charging = must_spill.then(|| executor.charging_writes_of(id));
        let allocate =
            if Probe::WriteWasSpilled.hit_if(must_spill) { Tensor::spilled } else { Tensor::private };
        let ids = allocate(DType::I64, &[id_count])?;
        let values = allocate(read.dtype, &[&[room], row_shape].concat())?;
        let memory_bytes = if must_spill { 0 } else { bytes };
        Ok(Self {
            id,
            read,
            ids,
            values,
            memory_bytes,
            count: 0,
            asked: 0,
            copied: 0,
            arrived: BTreeMap::new(),
        })
    }

    /// Appends those of the piece's rows that are the shard's.
    fn copy(&mut self, Piece { rows, values }: &Piece) -> stepwise_data::Result<()> {
        let own = &self.read.rows;
        let position = |row: usize| match rows {
            Rows::Range(range) => row.min(range.end).saturating_sub(range.start),
            Rows::Listed(ids) => ids.values::<i64>().partition_point(|&id| id < row as i64),
        };
        let from = position(own.start)..position(own.end);
        let to = self.count..self.count + from.len();
        if (values.dtype(), values.row_shape()) != (self.values.dtype(), self.values.row_shape())
            || from.end > values.rows()
            || to.end > self.values.rows()
        {
            return Err(misfit());
        }
        let width = values.row_bytes();
        self.values.bytes_mut()[to.start * width..to.end * width]
            .copy_from_slice(&values.bytes()[from.start * width..][..from.len() * width]);
        if !self.read.is_whole {
            let ids = &mut self.ids.values_mut::<i64>()[to.clone()];
            match rows {
                Rows::Range(range) => {
                    ids.iter_mut().zip(range.start + from.start..).for_each(|(id, row)| *id = row as i64);
                }
                Rows::Listed(listed) => ids.copy_from_slice(&listed.values::<i64>()[from]),
            }
        }
        self.count = to.end;
        Ok(())
    }

    /// The parts ascend and do not overlap, so if they hold as many rows as the shard has, those are in order.
    fn finish(self) -> stepwise_data::Result<Outputs> {
        let filled = 0..self.count;
        if !self.read.is_whole {
            return Ok([self.ids.slice_rows(filled.clone()), self.values.slice_rows(filled)]
                .into_iter()
                .collect());
        }
        if self.count != self.read.rows.len() {
            return Err(misfit());
        }
        let value = if self.read.shape.is_empty() { self.values.reshaped(&[])? } else { self.values };
        Ok(Outputs::from_buf([value]))
    }
}

fn misfit() -> DataError {
    DataError::File { place: "the uploaded values".into(), reason: "they do not fit the variable".into() }
}
