//! Both ends of the stream that makes a new copy of a shard.
//!
//! The receiver asks for one piece at a time, so a stream never queues more than that ahead of a step's transfers. The
//! first pass also gives way to steps. Later ones do not, since each must be shorter than the last for the stream to end.

use std::collections::BTreeMap;

use stepwise_program::TaskId;
use stepwise_protocol::control::{ChoreError, ChoreOutput, Pass};
use stepwise_protocol::{ChoreId, ShardId, StreamId, Version, WorkspaceId};
use stepwise_shard::{Marks, RowBatch, Shard};
use stepwise_tensor::{Tensor, TensorError};

use super::TaskOutput;
use super::chores::{SLICE_BYTES, invalid};
use crate::executor::Shards;
use crate::{FromTask, StreamMessage};

/// A piece is this share of its shard, within limits, so that a large shard is not held up by round trips.
const PIECES_A_SHARD: usize = 2048;
/// The largest piece in which a shard is streamed to a new copy.
const MOST_PIECE_BYTES: usize = 2 << 20;

/// The copies that a task is receiving. None is a shard yet, so none can answer a read.
#[derive(Default)]
pub(super) struct Streams {
    incoming: BTreeMap<StreamId, Incoming>,
}

struct Incoming {
    shard: (WorkspaceId, ShardId),
    value: Tensor,
    /// The version that `value` had when the stream began, if it began from a lagging copy.
    base: Option<Version>,
    /// The pass under way, its chore, and the version that it must end at if it is the last.
    pass: (Pass, ChoreId, Version),
}

impl Streams {
    pub(super) fn is_empty(&self) -> bool {
        self.incoming.is_empty()
    }

    pub(super) fn clear(&mut self) {
        self.incoming.clear();
    }

    pub(super) fn abandon(&mut self, stream: StreamId) {
        self.incoming.remove(&stream);
    }

    pub(super) fn begin_pass(
        &mut self,
        shard: (WorkspaceId, ShardId),
        (pass, chore, version): (Pass, ChoreId, Version),
        lagging: Option<Shard>,
    ) -> TaskOutput {
        let (stream, opens) = (pass.stream, !self.incoming.contains_key(&pass.stream));
        let fits = |copy: &Shard| copy.rows().start == pass.first_row && copy.value().shape() == pass.shape;
        let (base, value) = match (self.incoming.remove(&stream), lagging.filter(fits)) {
            (Some(incoming), _) => (incoming.base, Ok(incoming.value)),
            (None, Some(copy)) => (Some(copy.head()), Ok(copy.into_value())),
            (None, None) => (None, Tensor::private(pass.dtype, &pass.shape)),
        };
        TaskOutput::Agent(match value {
            Ok(value) => {
                let incoming = Incoming { shard, value, base, pass: (pass, chore, version) };
                self.incoming.entry(stream).or_insert(incoming).ask(0, opens)
            }
            Err(error) => FromTask::Chore(chore, Err(invalid(error))),
        })
    }

    /// Hears from the other end of a stream, and gives what there is to say.
    pub(super) fn hear(
        &mut self,
        from: TaskId,
        message: StreamMessage,
        shards: &mut Shards,
    ) -> Option<TaskOutput> {
        match message {
            StreamMessage::Ask { stream, shard, start, opens, base } => {
                let piece = shards.get_mut(&shard).and_then(|shard| {
                    if opens {
                        shard.open_stream(stream, base);
                    }
                    next_piece(shard, stream, start, from)
                });
                Some(
                    piece
                        .unwrap_or(TaskOutput::Agent(FromTask::Stream(from, StreamMessage::Refusal(stream)))),
                )
            }
            StreamMessage::Refusal(stream) => {
                let chore = self.incoming.remove(&stream)?.pass.1;
                Some(TaskOutput::Agent(FromTask::Chore(chore, Err(ChoreError::Gone))))
            }
            StreamMessage::Piece { stream, tensors, next, exact } => {
                let incoming = self.incoming.get_mut(&stream)?;
                let (is_last, chore, version) = (incoming.pass.0.is_last, incoming.pass.1, incoming.pass.2);
                let outcome = match (incoming.lay(&tensors), next) {
                    (Ok(()), Some(next)) => return Some(TaskOutput::Agent(incoming.ask(next, false))),
                    (Ok(()), None) if !is_last => {
                        return Some(TaskOutput::Agent(FromTask::Chore(chore, Ok(ChoreOutput::Copied))));
                    }
                    // Rule: a stale copy never answers. It becomes a shard only as the version that it equals.
                    (Ok(()), None) if let Some((_, since)) = exact.filter(|exact| exact.0 == version) => {
                        incoming.marks(since, &tensors).map_err(invalid)
                    }
                    (Ok(()), None) => Err(ChoreError::Gone),
                    (Err(error), _) => Err(invalid(error)),
                };
                let Incoming { shard, value, pass: (pass, ..), .. } = self.incoming.remove(&stream)?;
                let outcome = outcome.map(|marks| {
                    shards.insert(shard, Shard::with_marks(pass.first_row, value, version, marks));
                    ChoreOutput::Copied
                });
                Some(TaskOutput::Agent(FromTask::Chore(chore, outcome)))
            }
        }
    }
}

impl Incoming {
    fn ask(&self, start: usize, opens: bool) -> FromTask {
        let Pass { stream, from, .. } = self.pass.0;
        FromTask::Stream(
            from,
            StreamMessage::Ask { stream, shard: self.shard, start, opens, base: self.base },
        )
    }

    fn marks(&self, since: Version, tensors: &[Tensor]) -> Result<Marks, TensorError> {
        let marks =
            tensors.get(2).ok_or_else(|| TensorError::Mismatch("the last piece has no marks".into()))?;
        Marks::from_tensor(&self.value, since, marks)
    }

    fn lay(&mut self, tensors: &[Tensor]) -> Result<(), TensorError> {
        let (size, width) = (self.value.rows(), self.value.row_bytes());
        let (rows, values) = match tensors {
            [rows, values, ..] if values.bytes().len() == rows.len() * width => (rows, values),
            _ => return Err(TensorError::Mismatch("a piece is not of this shard".into())),
        };
        let (to, mut from) = (self.value.bytes_mut(), values.bytes());
        rows.for_each_id(|index| {
            let row = usize::try_from(index).ok().filter(|&row| row < size);
            let row = row.ok_or(TensorError::OutOfRange { index, size })?;
            to[row * width..][..width]
                .copy_from_slice(from.split_off(..width).expect("there is a row for each"));
            Ok(())
        })
    }
}

fn next_piece(shard: &mut Shard, stream: StreamId, start: usize, to: TaskId) -> Option<TaskOutput> {
    let bytes = (shard.value().bytes().len() / PIECES_A_SHARD).clamp(SLICE_BYTES, MOST_PIECE_BYTES);
    let RowBatch { rows, values, next, exact, is_of_first_pass } =
        shard.take_unsent(stream, start, bytes)?.ok()?;
    let (since, marks) = exact.map(|_| shard.marks().to_tensor()).transpose().ok()?.unzip();
    let bytes = rows.bytes().len() + values.bytes().len();
    let tensors = [rows, values].into_iter().chain(marks).collect();
    let piece = StreamMessage::Piece { stream, tensors, next, exact: exact.zip(since) };
    let send = TaskOutput::Agent(FromTask::Stream(to, piece));
    Some(if is_of_first_pass { TaskOutput::Bulk(bytes, Box::new(send)) } else { send })
}
