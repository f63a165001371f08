//! Streams that go on from those that were interrupted.

use std::collections::VecDeque;
use std::time::Duration;

use proptest::prelude::*;
use stepwise_graph::UpdateKind;
use stepwise_program::{MachineId, TaskId};
use stepwise_protocol::control::Pass;
use stepwise_protocol::{ChoreId, Epoch, ShardId, StreamId, Ticket, VariableId, Version, WorkspaceId};
use stepwise_shard::{Packing, Shard};
use stepwise_tensor::{DType, Tensor};

use super::TaskOutput;
use super::stream::Streams;
use crate::executor::Shards;
use crate::{FromTask, StreamMessage};

const ROWS: usize = 64;
const PIECE_BYTES: usize = 32;
const SHARD: (WorkspaceId, ShardId) = (WorkspaceId(0), ShardId { variable: VariableId(0), index: 0 });
const TASK: TaskId = TaskId { machine: MachineId(0), index: 0 };
const SENDER: usize = 0;
const RECEIVER: usize = 1;

#[derive(Default)]
struct Ends {
    streams: [Streams; 2],
    shards: [Shards; 2],
    /// What is on its way to each.
    links: [VecDeque<StreamMessage>; 2],
    stream: u64,
    is_in_pass: bool,
    has_failed: bool,
    sent_rows: usize,
    is_sparse: bool,
}

impl Ends {
    fn new() -> Self {
        let value = Tensor::from_slice(&[ROWS], &Vec::from_iter(1..=ROWS as i64)).unwrap();
        let mut ends = Self::default();
        ends.shards[SENDER].insert(SHARD, Shard::new(0, value, Version::default()));
        ends
    }

    fn carry(&mut self, to: usize, output: TaskOutput) {
        match output {
            TaskOutput::Bulk(output) => self.carry(to, *output),
            TaskOutput::Agent(FromTask::Stream(_, message)) => {
                if let StreamMessage::Piece { tensors, .. } = &message {
                    self.sent_rows += tensors[1].rows();
                }
                self.links[to].push_back(message)
            }
            // The leader ignores a second answer to a pass.
            TaskOutput::Agent(FromTask::Chore(_, outcome)) => {
                self.has_failed |= std::mem::take(&mut self.is_in_pass) && outcome.is_err()
            }
            other => panic!("{other:?}"),
        }
    }

    fn begin_pass(&mut self, is_last: bool) {
        if std::mem::take(&mut self.has_failed) {
            self.close(None);
        }
        let (stream, shape) = (StreamId(self.stream), vec![ROWS]);
        let pass = Pass {
            is_urgent: false,
            stream,
            from: TASK,
            dtype: DType::I64,
            shape,
            first_row: 0,
            is_last,
            is_sparse: self.is_sparse,
            elastic: None,
        };
        let version = self.shards[SENDER][&SHARD].head();
        let ask = self.streams[RECEIVER].begin_pass(SHARD, (pass, ChoreId(1), version), (None, None));
        self.is_in_pass = true;
        self.carry(SENDER, ask);
    }

    fn deliver(&mut self, to: usize, position: usize) {
        let Some(message) = self.links[to].remove(position) else { return };
        let pace = (Duration::ZERO, PIECE_BYTES);
        let outputs = self.streams[to].hear(TASK, message, &mut self.shards[to], pace);
        outputs.into_iter().for_each(|output| self.carry(1 - to, output));
    }

    fn write(&mut self, row: usize) {
        self.update(UpdateKind::ScatterAdd, row);
    }

    fn assign(&mut self, row: usize) {
        self.update(UpdateKind::ScatterAssign, row);
    }

    fn update(&mut self, kind: UpdateKind, row: usize) {
        let shard = self.shards[SENDER].get_mut(&SHARD).unwrap();
        let version = Version { epoch: Epoch(1), ticket: Ticket(shard.head().ticket.0 + 1) };
        let mut inputs =
            [row as i64, version.ticket.0 as i64].map(|x| Tensor::from_slice(&[1], &[x]).unwrap());
        shard.stage(version, &[kind], &mut inputs).unwrap();
    }

    /// The next leader's epoch does not list a copy that the last had not recorded.
    fn elect(&mut self) {
        self.streams.iter_mut().for_each(Streams::interrupt);
        self.shards[RECEIVER].clear();
        (self.stream, self.is_in_pass) = (self.stream + 1, false);
    }

    /// The leader gives the stream up, and tells the ends that it has not lost.
    fn close(&mut self, lost: Option<usize>) {
        for (end, (streams, shards)) in self.streams.iter_mut().zip(&mut self.shards).enumerate() {
            if Some(end) == lost {
                streams.interrupt();
            } else {
                streams.close((SHARD, StreamId(self.stream)), shards, Duration::ZERO);
            }
        }
        (self.stream, self.is_in_pass) = (self.stream + 1, false);
    }

    /// A side link fails, whether or not its pieces had arrived.
    fn refuse(&mut self) {
        self.links[RECEIVER].push_back(StreamMessage::Refusal(StreamId(self.stream)));
    }

    fn give_notice(&mut self) {
        self.streams[SENDER].hear_notice(Duration::MAX, &self.shards[SENDER], Duration::ZERO);
    }

    fn run_pass(&mut self, is_last: bool) {
        self.begin_pass(is_last);
        while self.links.iter().any(|link| !link.is_empty()) {
            [SENDER, RECEIVER].into_iter().for_each(|to| self.deliver(to, 0));
        }
    }

    fn finish(&mut self) {
        self.run_pass(true);
        assert_eq!(
            self.shards[RECEIVER][&SHARD].value().to_tensor(),
            self.shards[SENDER][&SHARD].value().to_tensor()
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(2000) })]

    #[test]
    fn a_copy_is_exact_whatever_is_lost_or_overtaken_as_leaders_change(
        moves in prop::collection::vec((0..16, 0..ROWS), 0..200),
    ) {
        let mut ends = Ends::new();
        for (kind, number) in moves {
            match kind {
                0 if number < 4 => ends.give_notice(),
                0 if number < 32 => ends.close(Some(number % 3)),
                0 => ends.elect(),
                1 if number < 16 => ends.refuse(),
                1 => drop(ends.links[number % 2].pop_front()),
                2 | 3 => ends.write(number),
                4 | 5 if !ends.is_in_pass => ends.begin_pass(false),
                6 => ends.deliver(number % 2, number / 2 % 4),
                7..=9 => ends.deliver(SENDER, 0),
                _ => (0..number % 16).for_each(|_| ends.deliver(RECEIVER, 0)),
            }
        }
        ends.elect();
        ends.finish();
    }
}

#[test]
fn a_stream_that_was_opened_again_is_not_resumed_by_its_first_count() {
    let mut ends = Ends::new();
    ends.run_pass(false);
    ends.refuse();
    ends.deliver(RECEIVER, 0);
    (0..ROWS).for_each(|row| ends.write(row));
    ends.begin_pass(false);
    ends.deliver(SENDER, 0);
    ends.elect();
    ends.finish();
}

#[test]
fn no_row_that_has_arrived_is_sent_again() {
    // The leader is lost during a first pass, between two passes, and after the last.
    for (pieces, is_last) in [(10, false), (16, false), (16, true)] {
        let mut ends = Ends::new();
        ends.begin_pass(is_last);
        for _ in 0..pieces {
            [SENDER, RECEIVER].into_iter().for_each(|to| ends.deliver(to, 0));
        }
        assert_eq!((ends.is_in_pass, ends.shards[RECEIVER].len()), (pieces < 16, usize::from(is_last)));
        // The sender never hears of one stream, and the receiver gets nothing from the next.
        for is_heard in [false, true] {
            ends.elect();
            ends.links = Default::default();
            ends.begin_pass(false);
            is_heard.then(|| ends.deliver(SENDER, 0));
        }
        ends.elect();
        ends.write(0);
        ends.sent_rows = 0;
        ends.finish();
        assert_eq!(ends.sent_rows, ROWS - pieces * PIECE_BYTES / 8 + 1);
    }
}

#[test]
fn a_stream_that_its_leader_has_closed_is_gone_on_from_only_during_a_notice() {
    for (has_notice, lost) in [(false, None), (true, None), (true, Some(SENDER)), (true, Some(RECEIVER))] {
        let mut ends = Ends::new();
        has_notice.then(|| ends.give_notice());
        ends.run_pass(false);
        ends.close(lost);
        assert!(ends.streams.iter().all(|streams| streams.is_empty() != has_notice));
        ends.sent_rows = 0;
        ends.finish();
        assert_eq!(ends.sent_rows, if has_notice { 0 } else { ROWS });
    }
}

#[test]
fn a_sparse_shard_is_sent_again_only_if_it_has_changed() {
    // A write may leave the packing as long as it was, or make it longer.
    for written in [None, Some(3), Some(40)] {
        let mut ends = Ends { is_sparse: true, ..Ends::default() };
        let packing = Packing::empty(DType::I64, &[]).unwrap();
        ends.shards[SENDER].insert(SHARD, Shard::sparse(0..ROWS, packing, Version::default()));
        (0..20).for_each(|row| ends.assign(row));
        ends.run_pass(false);
        ends.sent_rows = 0;
        ends.run_pass(false);
        assert_eq!((ends.sent_rows, ends.shards[SENDER][&SHARD].unsent_bytes()), (0, 0));
        written.into_iter().for_each(|row| ends.assign(row));
        ends.finish();
        assert_eq!(ends.sent_rows > 0, written.is_some());
    }
}

#[test]
fn what_no_leader_goes_on_with_is_dropped() {
    let mut ends = Ends::new();
    ends.run_pass(false);
    ends.write(0);
    ends.elect();
    for (streams, shards) in ends.streams.iter_mut().zip(&mut ends.shards) {
        streams.unfinished.expire(Duration::from_secs(100), shards);
        assert!(!streams.is_empty());
        streams.unfinished.meet_leader(Duration::from_secs(100));
        streams.unfinished.expire(Duration::from_secs(200), shards);
        assert!(streams.is_empty());
    }
    assert_eq!(ends.shards[SENDER][&SHARD].unsent_bytes(), 0);
}
