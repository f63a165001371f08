//! Reading data is I/O, so it is asked of whoever runs the executor. Everything else goes on meanwhile.

use stepwise_data::{DataError, Result};
use stepwise_graph::ops::{Outputs, Pure};
use stepwise_program::Action;
use stepwise_protocol::step::Failure;
use stepwise_tensor::Tensor;
use stepwise_tensor::account::Charging;

use super::memory::{Holder, failure_of};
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

/// A batch that a step needs, or has to write.
#[derive(Debug, PartialEq)]
pub struct BatchRequest {
    /// What to name in the answer.
    pub id: BatchId,
    /// The operation, which reads or writes files.
    pub op: Pure,
    /// Its inputs.
    pub inputs: Vec<Tensor>,
}

impl Executor {
    /// Whether the step that asked for a batch is still running.
    pub fn awaits(&self, id: BatchId) -> bool {
        self.runs.get(id.run_id).is_some()
    }

    /// The user of the step that asked for a batch, if it is still running. The thread's new tensors are charged to that user's steps.
    pub fn charging_steps_of(&self, id: BatchId) -> Option<(u32, Option<Charging>)> {
        let run = self.runs.get(id.run_id)?;
        Some((run.tenant.id, run.holder.as_ref().map(Holder::charging_steps)))
    }

    /// Charges the thread's new tensors to a user, who need have no step here.
    pub fn charging_user(&self, tenant: u32) -> Option<Charging> {
        Some(self.memory.as_ref()?.holder_of(tenant).charging_steps())
    }

    /// Charges the thread's new tensors to the writes of the step that asked for a batch.
    pub fn charging_writes_of(&self, id: BatchId) -> Option<Charging> {
        Some(self.runs.get(id.run_id)?.holder.as_ref()?.charging_writes(&[]))
    }

    /// Answers an [`Event::ReadBatch`] or an [`Event::ReadUpload`], once.
    pub fn batch_read(&mut self, id: BatchId, outcome: Result<Outputs>) -> Option<Event> {
        let run = self.runs.get_mut(id.run_id)?;
        let instruction = &run.table.instructions[id.instruction as usize];
        match outcome {
            Ok(outputs) => {
                // The write may have to wait for an earlier step, and so may any number of others.
                if let (Action::ReadUpload(_), Some(holder)) = (&instruction.action, &run.holder) {
                    holder.receive(&outputs);
                }
                run.finish(id.instruction, outputs);
                if let Some(trace) = run.trace {
                    run.record(id.instruction, (trace, 0, self.recorder.now()), &mut self.recorder);
                }
                self.runs.wake(id.run_id);
                None
            }
            Err(error) => {
                let failure = match error {
                    DataError::Batch(error) => failure_of(instruction.node, error),
                    _ => Failure {
                        is_transient: error.is_transient(),
                        ..Failure::new(instruction.node, &error)
                    },
                };
                Some(self.end(id.run_id, Some(failure)))
            }
        }
    }
}
