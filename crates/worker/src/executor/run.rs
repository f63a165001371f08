//! One step's progress through one program.

use std::sync::Arc;

use stepwise_program::Seat;
use stepwise_protocol::client::{Priority, SessionId};
use stepwise_protocol::step::{Launch, Tenancy, Transfer};
use stepwise_protocol::{StepKey, Ticket, TraceId, Version};
use stepwise_tensor::{Tensor, prefetch_all};

use super::frame::Frame;
use super::fusion::Observation;
use super::memory::Holder;
use super::recorder::{Ran, Recorder};
use super::registers::Position;
use super::schedule::Claim;
use super::table::{Kind, Table};

pub(super) struct Run {
    pub(super) table: Arc<Table>,
    pub(super) frame: Frame,
    /// Whether it is waiting for a turn.
    pub(super) is_queued: bool,
    pub(super) key: StepKey,
    pub(super) seat: Seat,
    pub(super) claim: Claim,
    pub(super) priority: Priority,
    pub(super) tenant: Tenancy,
    /// See [`Launch::reader`].
    pub(super) reader: Option<SessionId>,
    /// Who is charged for its tensors, if memory is limited here.
    pub(super) holder: Option<Arc<Holder>>,
    pub(super) observation: Observation,
    pub(super) trace: Option<TraceId>,
    /// The version of each variable that this step reads and builds on.
    pub(super) versions: Vec<Version>,
    pub(super) shard_versions: Vec<(stepwise_program::ShardRef, Version)>,
    pub(super) predecessors: Vec<Ticket>,
    pub(super) feeds: Vec<Tensor>,
    pub(super) fetches: Vec<(u32, Tensor)>,
    pub(super) fetch_bytes: usize,
}

impl Run {
    pub(super) fn new(
        table: Arc<Table>,
        (launch, seat): (&Launch, Seat),
        claim: Claim,
        observation: Observation,
        feeds: Vec<Tensor>,
    ) -> Box<Self> {
        let versions = || (launch.versions.clone(), launch.shard_versions.clone());
        let (versions, shard_versions) = table.uses_shards.then(versions).unwrap_or_default();
        let has_state = table.uses_shards || table.uses_registers;
        Box::new(Self {
            frame: Frame::new(&table),
            table,
            is_queued: false,
            key: launch.key,
            seat,
            claim,
            priority: launch.priority,
            tenant: launch.tenant,
            reader: launch.reader,
            holder: None,
            observation,
            trace: launch.trace,
            versions,
            shard_versions,
            predecessors: if has_state { launch.predecessors.clone() } else { Vec::new() },
            feeds,
            fetches: Vec::new(),
            fetch_bytes: 0,
        })
    }

    pub(super) fn position(&self) -> Position<'_> {
        Position { part: (self.claim.plan, self.seat), key: self.key, predecessors: &self.predecessors }
    }

    /// Takes in a finished instruction's outputs.
    #[inline]
    pub(super) fn finish(
        &mut self,
        instruction: u32,
        outputs: impl AsRef<[Tensor]> + IntoIterator<Item = Tensor>,
    ) {
        self.observation.note(&self.table, instruction, outputs.as_ref());
        self.frame.finish(&self.table, instruction, outputs);
    }

    /// Completes the receive that `transfer` names. A repeat, or one that fits no receive, is dropped.
    pub(super) fn receive(&mut self, Transfer { edge, tensors, .. }: Transfer, recorder: &mut Recorder) {
        prefetch_all(std::slice::from_ref(self));
        self.frame.prefetch(&self.table);
        let edge = edge.position();
        if self.table.entries.get(edge.index()).is_some_and(|entry| matches!(entry.kind, Kind::Receive))
            && self.table.outputs(edge.0).len() == tensors.len()
            && self.frame.note_arrival(edge.0)
        {
            if let Some(trace) = self.trace {
                let bytes = tensors.iter().map(|tensor| tensor.bytes().len()).sum();
                self.record(edge.0, (trace, bytes, recorder.now()), recorder);
            }
            self.holder.iter().for_each(|holder| holder.receive(&tensors));
            self.finish(edge.0, tensors);
        }
    }

    /// Adds an instruction that has just ended to a trace, given the bytes of its inputs and when it began.
    #[cold]
    pub(super) fn record(
        &self,
        index: u32,
        (trace, bytes, start): (TraceId, usize, i64),
        recorder: &mut Recorder,
    ) {
        let (key, instruction) = (self.key, &self.table.instructions[index as usize]);
        let action = &instruction.action;
        let (needed, written) = (self.needed(&self.table, action), self.written(&self.table, action));
        let recalled = self.recalled(action);
        recorder.record(
            trace,
            Ran { key, seat: self.seat, index, instruction, start, bytes, needed, written, recalled },
        );
    }
}
