//! Reading data is I/O, so it is asked of whoever runs the executor. Everything else goes on meanwhile.

use stepwise_data::{DataError, Result};
use stepwise_graph::ops::{Outputs, ReadBatch};
use stepwise_protocol::step::Failure;
use stepwise_tensor::Tensor;

use super::{Event, Executor, RunId};

/// One instruction of one step, which waits for its batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchId {
    pub(super) run_id: RunId,
    pub(super) instruction: u32,
}

impl BatchId {
    /// A number that no other launch in this process has.
    pub fn launch(self) -> u64 {
        self.run_id
    }
}

/// A batch that a step needs.
#[derive(Debug, PartialEq)]
pub struct BatchRequest {
    /// What to name in the answer.
    pub id: BatchId,
    /// The operation.
    pub read: ReadBatch,
    /// Its inputs.
    pub inputs: Vec<Tensor>,
}

impl Executor {
    /// Whether the step that asked for a batch is still running.
    pub fn awaits(&self, id: BatchId) -> bool {
        self.runs.contains_key(&id.run_id)
    }

    /// Answers an [`Event::ReadBatch`] or an [`Event::ReadUpload`], once.
    pub fn batch_read(&mut self, id: BatchId, outcome: Result<Outputs>) -> Option<Event> {
        let (table, run) = self.runs.get_mut(&id.run_id)?;
        let instruction = &table.instructions[id.instruction as usize];
        match outcome {
            Ok(outputs) => {
                run.finish(table, &instruction.outputs, outputs);
                self.ready.insert(id.run_id);
                None
            }
            Err(error) => {
                let is_transient = matches!(error, DataError::Unreachable { .. });
                let failure = Failure { is_transient, ..Failure::new(instruction.node, error) };
                Some(self.end(id.run_id, Some(failure)))
            }
        }
    }
}
