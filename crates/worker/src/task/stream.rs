//! Both ends of the stream that makes a new copy of a shard.
//!
//! The sender keeps as many pieces in flight as the link carries in a moment, so little queues ahead of a step's transfers. The
//! first pass also gives way to steps. Later ones do not, since each must be shorter than the last for the stream to end.
//! Nothing gives way once the machine has been given notice, and the leader is then told whether the streams will end in time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use stepwise_program::TaskId;
use stepwise_protocol::control::{Backlog, ChoreError, ChoreOutput, Pass};
use stepwise_protocol::window::Window;
use stepwise_protocol::{ChoreId, ShardId, StreamId, Version, WorkspaceId};
use stepwise_shard::{FirstRows, Marks, Origin, Packing, RowBatch, Shard, Value, Volume};
use stepwise_tensor::{DType, Tensor, TensorError};

use super::TaskOutput;
use super::chores::{SLICE_BYTES, invalid};
use super::unfinished::{PartialCopy, Unfinished};
use crate::executor::Shards;
use crate::{FromTask, StreamMessage};

/// A piece is at least this share of its shard, within limits, so that a large shard is not held up by long round trips.
const PIECES_A_SHARD: usize = 2048;
/// The largest piece in which a shard is streamed to a new copy.
const MOST_PIECE_BYTES: usize = 512 << 10;
/// About how long a step's transfer waits behind the pieces of new copies, on a link that they fill.
const QUEUE_DELAY: Duration = Duration::from_millis(20);
/// The least and the most that a task keeps in flight toward new copies. Each stream may have one piece in any case.
const WINDOW_BYTES: RangeInclusive<usize> = 512 << 10..=8 << 20;

/// A task's streams.
pub(super) struct Streams {
    /// The copies that it is receiving. None is a shard yet, so none can answer a read.
    incoming: BTreeMap<StreamId, Incoming>,
    /// The passes that it has yet to send the end of.
    outgoing: BTreeMap<StreamId, Outgoing>,
    /// The stream that each of its shards has open, and the task at the other end.
    receivers: BTreeMap<(WorkspaceId, ShardId), (StreamId, TaskId)>,
    pub(super) unfinished: Unfinished,
    window: Window,
    has_notice: bool,
    /// Since when the pieces that arrive have been counted for the next [`Backlog`], and their bytes.
    delivered: Option<(Duration, usize)>,
}

#[derive(Default)]
struct Outgoing {
    is_urgent: bool,
    next_row: usize,
    sent: usize,
    /// The size of each piece that is on its way.
    in_flight: VecDeque<usize>,
}

struct Incoming {
    shard: (WorkspaceId, ShardId),
    value: Value,
    /// The version that `value` had when the stream began, if it began from a lagging copy. For a sparse shard, the one that
    /// the last pass brought.
    base: Option<Version>,
    /// How far the interrupted streams came that it goes on from, until a piece of its own has come.
    resumes: Vec<(StreamId, usize)>,
    /// How many pieces its earlier passes had.
    earlier_pieces: usize,
    /// Whether the sender's machine has been given notice.
    is_rescue: bool,
    /// The pass under way, its chore, and the version that it must end at if it is the last.
    pass: (Pass, ChoreId, Version),
    /// Which of its pieces have come. They have no row in common, so their order does not matter.
    received: BTreeSet<usize>,
    ending: Option<Ending>,
}

/// What the last piece of a pass says.
struct Ending {
    pieces: usize,
    exact: Option<(Version, Version)>,
    tensors: Vec<Tensor>,
}

impl Default for Streams {
    fn default() -> Self {
        let window = Window::new(QUEUE_DELAY, WINDOW_BYTES);
        Self {
            incoming: BTreeMap::new(),
            outgoing: BTreeMap::new(),
            receivers: BTreeMap::new(),
            unfinished: Unfinished::default(),
            window,
            has_notice: false,
            delivered: None,
        }
    }
}

impl Streams {
    pub(super) fn is_empty(&self) -> bool {
        self.incoming.is_empty() && self.outgoing.is_empty() && self.unfinished.is_empty()
    }

    pub(super) fn incoming_bytes(&self) -> usize {
        self.incoming.values().map(|copy| copy.value.memory_bytes()).sum()
    }

    /// The leader is gone. Every stream stops where it is, until the next one opens another.
    pub(super) fn interrupt(&mut self) {
        std::mem::take(&mut self.incoming).into_values().for_each(|incoming| self.set_aside(incoming));
        let mut unfinished = Unfinished { expires_at: None, ..std::mem::take(&mut self.unfinished) };
        unfinished.sent.append(&mut self.receivers);
        *self = Self { has_notice: self.has_notice, unfinished, ..Self::default() };
    }

    /// Keeps the rows of a stream that is over, until its leader closes it. One that never does may not have heard how it ended.
    fn set_aside(&mut self, incoming: Incoming) {
        let Incoming {
            shard, value, mut resumes, earlier_pieces, is_rescue, pass: (pass, ..), received, ..
        } = incoming;
        // A pass over a sparse shard sends all of it, or nothing. An elastic copy always begins afresh.
        if !pass.is_sparse && pass.elastic.is_none() {
            let unbroken = (0..).zip(received).take_while(|(due, number)| due == number).count();
            // A stream that is refused between two passes is opened again under its id, and its pieces are counted afresh.
            resumes.retain(|(earlier, _)| *earlier != pass.stream);
            resumes.push((pass.stream, earlier_pieces + unbroken));
            self.unfinished.received.insert(shard, PartialCopy { value, progress: resumes, is_rescue });
        }
    }

    /// Takes a reminder of the machine's notice, and says what is still to be sent.
    pub(super) fn hear_notice(
        &mut self,
        time_left: Duration,
        shards: &Shards,
        now: Duration,
    ) -> Option<TaskOutput> {
        self.has_notice = true;
        if self.outgoing.is_empty() {
            self.delivered = None;
            return None;
        }
        let (since, bytes) = *self.delivered.get_or_insert((now, 0));
        // Reminders that were held up come together.
        (now.saturating_sub(since) >= Backlog::EVERY / 2).then(|| {
            self.delivered = Some((now, 0));
            let unsent_bytes = shards.values().map(|shard| shard.unsent_bytes() as u64).sum();
            let bytes_a_second = (bytes as f64 / (now - since).as_secs_f64()) as u64;
            TaskOutput::Agent(FromTask::Backlog(Backlog { unsent_bytes, bytes_a_second, time_left }))
        })
    }

    /// The leader has closed a stream. A rescue is kept, since it may only have lost touch with one end for a moment.
    pub(super) fn close(
        &mut self,
        (shard, stream): ((WorkspaceId, ShardId), StreamId),
        shards: &mut Shards,
        now: Duration,
    ) {
        self.stop_sending(stream);
        self.incoming.remove(&stream).into_iter().for_each(|incoming| self.set_aside(incoming));
        let is_of_it = |copy: &PartialCopy| copy.progress.last().is_some_and(|&(last, _)| last == stream);
        let received = &mut self.unfinished.received;
        received.extract_if(shard..=shard, |_, copy| is_of_it(copy) && !copy.is_rescue).for_each(drop);
        let sent = self.receivers.extract_if(shard..=shard, |_, (open, _)| *open == stream).next();
        if self.has_notice {
            self.unfinished.sent.extend(sent);
        } else if let Some(held) = shards.get_mut(&shard) {
            held.close_stream(Some(stream));
        }
        if self.has_notice || self.unfinished.received.get(&shard).is_some_and(is_of_it) {
            self.unfinished.keep_from(now);
        }
    }

    pub(super) fn begin_pass(
        &mut self,
        shard: (WorkspaceId, ShardId),
        (pass, chore, version): (Pass, ChoreId, Version),
        (lagging, volume): (Option<Shard>, Option<&Volume>),
    ) -> TaskOutput {
        let origin = Origin { workspace: shard.0, variable: shard.1.variable, first_row: pass.first_row };
        let disk = volume.map(|volume| (volume, origin));
        let (stream, opens) = (pass.stream, !self.incoming.contains_key(&pass.stream));
        let fits = |copy: &Shard| copy.rows().start == pass.first_row && copy.value().shape() == pass.shape;
        let is_like =
            |copy: &PartialCopy| copy.value.dtype() == pass.dtype && copy.value.shape() == pass.shape;
        let partial = self.unfinished.received.remove(&shard).filter(is_like);
        let (mut base, mut resumes, mut earlier_pieces, mut is_rescue) = (None, Vec::new(), 0, false);
        let value = match (self.incoming.remove(&stream), lagging.filter(fits), partial) {
            (None, ..) if pass.is_sparse => Packing::empty(pass.dtype, &pass.shape[1..]).map(Value::from),
            (Some(incoming), ..) => {
                (base, earlier_pieces) = (incoming.base, incoming.earlier_pieces + incoming.received.len());
                is_rescue = incoming.is_rescue;
                Ok(incoming.value)
            }
            // Rule: an elastic copy begins blank, since the sender leaves out every row that it has not stored.
            (None, ..) if let Some((init, shape)) = pass.elastic.as_deref().cloned() => Value::elastic(
                disk,
                pass.dtype,
                &pass.shape,
                FirstRows { init, shape, start: pass.first_row },
            ),
            (None, Some(copy), _) => {
                base = Some(copy.head());
                Ok(copy.into_value())
            }
            (None, None, Some(copy)) => {
                (resumes, is_rescue) = (copy.progress, copy.is_rescue);
                Ok(copy.value)
            }
            (None, None, None) => match disk {
                Some(disk) => Value::on_disk(disk, pass.dtype, &pass.shape, None),
                None => Tensor::prefaulted(pass.dtype, &pass.shape).map(Value::from),
            },
        };
        TaskOutput::Agent(match value {
            Ok(value) => {
                let (pass, received) = ((pass, chore, version), BTreeSet::new());
                let incoming = Incoming {
                    shard,
                    value,
                    base,
                    resumes,
                    earlier_pieces,
                    is_rescue,
                    pass,
                    received,
                    ending: None,
                };
                self.incoming.entry(stream).or_insert(incoming).ask(opens)
            }
            Err(error) => FromTask::Chore(chore, Err(invalid(error))),
        })
    }

    /// Hears from the other end of a stream, and gives what there is to say. No piece is larger than `most_bytes`.
    pub(super) fn hear(
        &mut self,
        from: TaskId,
        message: StreamMessage,
        shards: &mut Shards,
        (now, most_bytes): (Duration, usize),
    ) -> Vec<TaskOutput> {
        let StreamMessage::Ask { stream, shard, begins_pass, opens, base, resumes, is_urgent } = message
        else {
            return Vec::from_iter(self.receive(message, shards));
        };
        // The receiver has yet to hear that it is over, and no leader would close it again.
        if self.unfinished.sent.get(&shard) == Some(&(stream, from)) {
            return Vec::new();
        }
        if begins_pass {
            self.stop_sending(stream);
            self.outgoing.insert(stream, Outgoing { is_urgent, ..Outgoing::default() });
        }
        let Some(outgoing) = self.outgoing.get_mut(&stream) else { return Vec::new() };
        if let Some(bytes) = outgoing.in_flight.pop_front() {
            self.window.note_arrived(bytes, now);
            self.delivered.iter_mut().for_each(|(_, sum)| *sum += bytes);
        }
        let pieces = shards.get_mut(&shard).and_then(|held| {
            if opens {
                self.unfinished.sent.remove(&shard);
                self.receivers.insert(shard, (stream, from));
                if !held.resume_stream(stream, &resumes) {
                    held.open_stream(stream, base);
                }
            }
            if begins_pass {
                held.note_received(stream, base);
            }
            self.next_pieces(held, (stream, from), now, most_bytes.min(MOST_PIECE_BYTES))
        });
        pieces.unwrap_or_else(|| {
            self.stop_sending(stream);
            vec![TaskOutput::Agent(FromTask::Stream(from, StreamMessage::Refusal(stream)))]
        })
    }

    /// As many as there is room for, or none if the stream cannot go on.
    fn next_pieces(
        &mut self,
        shard: &mut Shard,
        (stream, to): (StreamId, TaskId),
        now: Duration,
        most_bytes: usize,
    ) -> Option<Vec<TaskOutput>> {
        let least_bytes = (shard.value().size() / PIECES_A_SHARD).max(SLICE_BYTES).min(most_bytes);
        let mut pieces = Vec::new();
        while let Some(outgoing) = self.outgoing.get_mut(&stream)
            && let Some(room) =
                self.window.room(now, most_bytes).or(outgoing.in_flight.is_empty().then_some(0))
        {
            let RowBatch { rows, values, next, exact, is_of_first_pass } =
                shard.take_unsent(stream, outgoing.next_row, room.max(least_bytes))?.ok()?;
            let (since, marks) = exact
                .map(|_| shard.marks().into_tensor(shard.value().is_elastic()))
                .transpose()
                .ok()?
                .unzip();
            let bytes = rows.bytes().len() + values.bytes().len();
            let tensors = [rows, values].into_iter().chain(marks).collect();
            let (number, ends_pass, exact) = (outgoing.sent, next.is_none(), exact.zip(since));
            let is_rescue = self.has_notice;
            let piece = StreamMessage::Piece { stream, tensors, number, ends_pass, exact, is_rescue };
            let send = TaskOutput::Agent(FromTask::Stream(to, piece));
            let gives_way = is_of_first_pass && !self.has_notice && !outgoing.is_urgent;
            pieces.push(if gives_way { TaskOutput::Bulk(Box::new(send)) } else { send });
            outgoing.sent += 1;
            outgoing.in_flight.push_back(bytes);
            self.window.note_sent(bytes);
            match next {
                Some(next) => outgoing.next_row = next,
                None => self.stop_sending(stream),
            }
        }
        Some(pieces)
    }

    fn stop_sending(&mut self, stream: StreamId) {
        self.outgoing.remove(&stream).inspect(|it| self.window.note_given_up(it.in_flight.iter().sum()));
    }

    fn receive(&mut self, message: StreamMessage, shards: &mut Shards) -> Option<TaskOutput> {
        match message {
            StreamMessage::Ask { .. } => unreachable!("it is for the sender"),
            StreamMessage::Refusal(stream) => {
                let incoming = self.incoming.remove(&stream)?;
                let chore = incoming.pass.1;
                self.set_aside(incoming);
                Some(TaskOutput::Agent(FromTask::Chore(chore, Err(ChoreError::Gone))))
            }
            StreamMessage::Piece { stream, tensors, number, ends_pass, exact, is_rescue } => {
                let incoming = self.incoming.get_mut(&stream)?;
                incoming.received.insert(number);
                incoming.resumes.clear();
                incoming.is_rescue |= is_rescue;
                let (is_last, chore, version) = (incoming.pass.0.is_last, incoming.pass.1, incoming.pass.2);
                let laid = incoming.lay(&tensors);
                if ends_pass {
                    incoming.ending = Some(Ending { pieces: number + 1, exact, tensors });
                }
                // Rule: a pass ends only once all its pieces have come. A broken link can leave a gap.
                let ending = incoming.ending.take_if(|it| it.pieces == incoming.received.len());
                let outcome = match (laid, ending) {
                    (Ok(()), None) => return Some(TaskOutput::Agent(incoming.ask(false))),
                    (Ok(()), Some(ending)) if !is_last => {
                        if incoming.pass.0.is_sparse {
                            incoming.base = ending.exact.map(|(version, _)| version);
                        }
                        return Some(TaskOutput::Agent(FromTask::Chore(chore, Ok(ChoreOutput::Copied))));
                    }
                    // Rule: a stale copy never answers. It becomes a shard only as the version that it equals.
                    (Ok(()), Some(Ending { exact: Some((exact, since)), tensors, .. }))
                        if exact == version =>
                    {
                        (!incoming.pass.0.is_sparse)
                            .then(|| incoming.marks(since, &tensors))
                            .transpose()
                            .map_err(invalid)
                    }
                    (Ok(()), Some(_)) => Err(ChoreError::Gone),
                    (Err(error), _) => Err(invalid(error)),
                };
                let mut incoming = self.incoming.remove(&stream)?;
                let outcome = outcome.map(|marks| {
                    // Only a tensor can be both a shard and the start of another stream.
                    let shared = incoming.value.tensor().cloned();
                    let (value, (pass, ..)) = (std::mem::take(&mut incoming.value), &incoming.pass);
                    let copy = match marks {
                        Some(marks) => Shard::with_marks(pass.first_row, value, version, marks),
                        None => Shard::sparse(
                            pass.first_row..pass.first_row + pass.shape[0],
                            shared.clone().expect("a packing is a tensor"),
                            version,
                        ),
                    };
                    shards.insert(incoming.shard, copy);
                    if let Some(shared) = shared {
                        self.set_aside(Incoming { value: shared.into(), ..incoming });
                    }
                    ChoreOutput::Copied
                });
                Some(TaskOutput::Agent(FromTask::Chore(chore, outcome)))
            }
        }
    }
}

impl Incoming {
    fn ask(&self, opens: bool) -> FromTask {
        let Pass { stream, from, is_urgent, .. } = self.pass.0;
        FromTask::Stream(
            from,
            StreamMessage::Ask {
                stream,
                shard: self.shard,
                begins_pass: self.received.is_empty(),
                opens,
                base: self.base,
                resumes: self.resumes.clone(),
                is_urgent,
            },
        )
    }

    fn marks(&self, since: Version, tensors: &[Tensor]) -> Result<Marks, TensorError> {
        let marks =
            tensors.get(2).ok_or_else(|| TensorError::Mismatch("the last piece has no marks".into()))?;
        Marks::from_tensor(&self.value, since, marks)
    }

    fn lay(&mut self, tensors: &[Tensor]) -> Result<(), TensorError> {
        let (size, width) = (self.value.rows(), self.value.row_bytes());
        let misfit = || TensorError::Mismatch("a piece is not of this shard".into());
        self.value.prepare_to_write()?;
        match tensors {
            [first, values, ..] if first.shape().len() != 1 => {
                if let &[_, length] = first.values::<i64>()
                    && length as usize != size
                {
                    let shape = [&[length as usize], self.value.row_shape()].concat();
                    self.value = Tensor::private(self.value.dtype(), &shape)?.into();
                }
                let first = first.values::<i64>()[0] as usize;
                let end = first.saturating_mul(width).saturating_add(values.bytes().len());
                let fits = end <= self.value.size() && values.row_bytes() == width;
                fits.then(|| self.value.put_range(first, values.bytes())).ok_or_else(misfit)
            }
            [rows, values, ..]
                if rows.dtype() == DType::I64 && values.bytes().len() == rows.len() * width =>
            {
                let rows = rows.values::<i64>();
                if let Some(&index) = rows.iter().find(|&&row| row as usize >= size) {
                    return Err(TensorError::OutOfRange { index, size });
                }
                self.value.put(
                    rows.iter()
                        .enumerate()
                        .map(|(at, &row)| (row as usize, &values.bytes()[at * width..][..width])),
                );
                Ok(())
            }
            _ => Err(misfit()),
        }
    }
}

#[cfg(test)]
mod tests {
    use stepwise_program::MachineId;
    use stepwise_protocol::VariableId;

    use super::*;

    /// Copies a shard in one pass, over a link that reorders pieces and may lose one.
    fn copy(value: &Tensor, lost: Option<usize>) -> Option<Tensor> {
        let (task, version) = (TaskId { machine: MachineId(0), index: 0 }, Version::default());
        let shard = (WorkspaceId(0), ShardId { variable: VariableId(0), index: 0 });
        let (mut ends, mut shards) = ([(); 2].map(|()| Streams::default()), [Shards::new(), Shards::new()]);
        shards[0].insert(shard, Shard::new(0, value.clone(), version));
        let (dtype, shape) = (value.dtype(), value.shape().into());
        let pass = Pass {
            stream: StreamId(1),
            from: task,
            dtype,
            shape,
            first_row: 0,
            is_last: true,
            is_sparse: false,
            elastic: None,
            is_urgent: false,
        };
        let mut link = VecDeque::from([ends[1].begin_pass(shard, (pass, ChoreId(1), version), (None, None))]);
        while let Some(output) = link.remove(link.len() / 2) {
            match output {
                TaskOutput::Bulk(output) => link.push_back(*output),
                TaskOutput::Agent(FromTask::Stream(_, message)) => {
                    let end = match message {
                        StreamMessage::Piece { number, .. } if Some(number) == lost => continue,
                        StreamMessage::Ask { .. } => 0,
                        _ => 1,
                    };
                    link.extend(ends[end].hear(task, message, &mut shards[end], (Duration::ZERO, 10_001)));
                }
                _ => {}
            }
        }
        shards[1].remove(&shard).map(|copy| copy.value().to_tensor().unwrap())
    }

    #[test]
    fn a_machine_with_notice_gives_way_to_no_step_and_says_what_it_has_yet_to_send() {
        let shard = (WorkspaceId(0), ShardId { variable: VariableId(0), index: 0 });
        let value = Tensor::zeros(stepwise_tensor::DType::I64, &[1 << 20]).unwrap();
        let (mut streams, mut shards) = (Streams::default(), Shards::new());
        shards.insert(shard, Shard::new(0, value, Version::default()));
        let mut ask = |streams: &mut Streams, second| {
            let (opens, now) = (second == 0, Duration::from_secs(second));
            let (stream, resumes) = (StreamId(1), Vec::new());
            let ask = StreamMessage::Ask {
                stream,
                shard,
                begins_pass: true,
                opens,
                base: None,
                resumes,
                is_urgent: false,
            };
            let pieces =
                streams.hear(TaskId { machine: MachineId(0), index: 0 }, ask, &mut shards, (now, 1 << 16));
            let arrived = StreamMessage::Ask {
                stream: StreamId(1),
                shard,
                begins_pass: false,
                opens: false,
                base: None,
                resumes: Vec::new(),
                is_urgent: false,
            };
            streams.hear(TaskId { machine: MachineId(0), index: 0 }, arrived, &mut shards, (now, 1 << 16));
            (
                matches!(pieces[0], TaskOutput::Bulk(_)),
                streams.hear_notice(Duration::from_secs(10) - now, &shards, now),
            )
        };
        assert_eq!(ask(&mut streams, 0), (true, None));
        let (false, Some(TaskOutput::Agent(FromTask::Backlog(backlog)))) = ask(&mut streams, 2) else {
            panic!()
        };
        assert!((1..8 << 20).contains(&backlog.unsent_bytes) && backlog.bytes_a_second > 0);
        assert_eq!(backlog.time_left, Duration::from_secs(8));
    }

    #[test]
    fn a_copy_is_made_only_if_every_piece_arrives() {
        let narrow = Tensor::from_slice(&[100_003], &Vec::from_iter(0..100_003_i32)).unwrap();
        assert_eq!(copy(&narrow, None), Some(narrow.clone()));
        assert_eq!([0, 7].map(|lost| copy(&narrow, Some(lost))), [None, None]);
    }
}
