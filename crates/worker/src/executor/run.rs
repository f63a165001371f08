//! One step's progress through one program.

use std::sync::Arc;

use stepwise_program::{Action, Instruction, Slot};
use stepwise_protocol::client::Priority;
use stepwise_protocol::step::{Launch, Tenancy, Transfer};
use stepwise_protocol::{StepKey, Ticket, TraceId, Version};
use stepwise_tensor::{Form, Tensor};

use super::fusion::Observation;
use super::memory::Holder;
use super::recorder::{Ran, Recorder};
use super::registers::Position;
use super::schedule::Claim;
use super::table::Table;

pub(super) struct Run {
    pub(super) key: StepKey,
    pub(super) claim: Claim,
    pub(super) priority: Priority,
    pub(super) tenant: Tenancy,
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
    /// Instructions that have not run.
    pub(super) left: usize,
    slots: Vec<Option<Tensor>>,
    reads: Vec<u32>,
    waits: Vec<u32>,
    /// One bit for each instruction that can run. No word before `first_ready` has any.
    ready: Vec<u64>,
    first_ready: usize,
}

impl Run {
    pub(super) fn new(
        table: &Table,
        launch: &Launch,
        claim: Claim,
        observation: Observation,
        feeds: Vec<Tensor>,
    ) -> Self {
        let left = table.instructions.len();
        let mut run = Self {
            key: launch.key,
            claim,
            priority: launch.priority,
            tenant: launch.tenant,
            holder: None,
            observation,
            trace: launch.trace,
            versions: launch.versions.clone(),
            shard_versions: launch.shard_versions.clone(),
            predecessors: launch.predecessors.clone(),
            feeds,
            fetches: Vec::new(),
            fetch_bytes: 0,
            left,
            slots: vec![None; table.reads.len()],
            reads: table.reads.clone(),
            waits: table.waits.clone(),
            ready: vec![0; left.div_ceil(64)],
            first_ready: 0,
        };
        table.sources.iter().for_each(|&source| run.make_ready(source));
        run
    }

    #[inline]
    pub(super) fn make_ready(&mut self, instruction: u32) {
        let word = instruction as usize / 64;
        self.ready[word] |= 1 << (instruction % 64);
        self.first_ready = self.first_ready.min(word);
    }

    /// Takes the earliest instruction that can run.
    #[inline]
    pub(super) fn next_ready(&mut self) -> Option<u32> {
        while let Some(word) = self.ready.get_mut(self.first_ready) {
            if *word != 0 {
                let bit = word.trailing_zeros();
                *word &= *word - 1;
                return Some(self.first_ready as u32 * 64 + bit);
            }
            self.first_ready += 1;
        }
        None
    }

    pub(super) fn input_bytes(&self, instruction: &Instruction) -> usize {
        instruction.inputs.iter().flat_map(|slot| &self.slots[slot.index()]).map(|x| x.bytes().len()).sum()
    }

    pub(super) fn position(&self) -> Position<'_> {
        Position { plan: self.claim.plan, key: self.key, predecessors: &self.predecessors }
    }

    /// What a slot holds, for an instruction that is ready and has not yet taken it.
    pub(super) fn peek(&self, slot: Slot) -> &Tensor {
        self.slots[slot.index()].as_ref().expect("its reader is ready")
    }

    /// The last reader of a slot gets the tensor itself, so that it can be overwritten or freed at once.
    #[inline]
    pub(super) fn take(&mut self, slot: Slot) -> Tensor {
        self.reads[slot.index()] -= 1;
        let held = &mut self.slots[slot.index()];
        if self.reads[slot.index()] == 0 { held.take() } else { held.clone() }.expect("its reader is ready")
    }

    /// Fills a finished instruction's slots, and readies whatever waited only for them.
    #[inline]
    pub(super) fn finish(
        &mut self,
        table: &Table,
        slots: &[Slot],
        outputs: impl IntoIterator<Item = Tensor>,
    ) {
        self.left -= 1;
        for (&slot, output) in slots.iter().zip(outputs) {
            if let Observation::Forms(forms) = &mut self.observation {
                forms[slot.index()] = Some(Form::of(&output));
            }
            if self.reads[slot.index()] > 0 {
                self.slots[slot.index()] = Some(output);
            }
            for &waiter in table.waiters(slot) {
                self.waits[waiter as usize] -= 1;
                if self.waits[waiter as usize] == 0 {
                    self.make_ready(waiter);
                }
            }
        }
    }

    /// Completes the receive that `transfer` names. A repeat, or one that fits no receive, is dropped.
    pub(super) fn receive(&mut self, table: &Table, transfer: Transfer, recorder: &mut Recorder) {
        let Transfer { key, edge, tensors } = transfer;
        if let Some(instruction @ Instruction { action: Action::Receive, .. }) =
            table.instructions.get(edge.index())
            && instruction.outputs.len() == tensors.len()
            && self.waits[edge.index()] == 1
        {
            if let Some(trace) = self.trace {
                let (start, bytes) =
                    (recorder.now(), tensors.iter().map(|tensor| tensor.bytes().len()).sum());
                recorder.record(
                    trace,
                    Ran {
                        key,
                        index: edge.0,
                        instruction,
                        start,
                        bytes,
                        needed: None,
                        written: None,
                        recalled: None,
                    },
                );
            }
            self.holder.iter().for_each(|holder| holder.receive(&tensors));
            self.waits[edge.index()] = 0;
            self.finish(table, &instruction.outputs, tensors);
        }
    }
}
