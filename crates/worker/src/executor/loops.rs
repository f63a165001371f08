//! Loops run in slices, in turn with each other and with everything else, so that one that never ends
//! holds up no other step. A new epoch drops it like any other work.

use stepwise_graph::ops::Execution;
use stepwise_protocol::TraceId;

use super::perform::contain_panic;
use super::recorder::Ran;
use super::{Event, Executor, RunId};

/// An instruction that has begun and not ended.
pub(super) struct Loop {
    pub run_id: RunId,
    pub instruction: u32,
    pub execution: Execution,
    /// If its step is being traced: the trace, the bytes of its inputs, and when it began.
    pub traced: Option<(TraceId, usize, i64)>,
}

impl Executor {
    /// Runs a slice of the loop that has waited longest.
    pub(super) fn advance_loop(&mut self, events: &mut Vec<Event>) {
        let Some(mut turn) = self.loops.pop_front() else { return };
        let (table, run) = self.runs.get_mut(&turn.run_id).expect("a loop ends with its run");
        let instruction = &table.instructions[turn.instruction as usize];
        match contain_panic(instruction, || turn.execution.resume()) {
            Ok(None) => self.loops.push_back(turn),
            Ok(Some(outputs)) => {
                run.finish(table, &instruction.outputs, outputs);
                self.ready.insert(turn.run_id);
                if let Some((trace, bytes, start)) = turn.traced {
                    let (key, index, needed, written) = (run.key, turn.instruction, None, None);
                    self.recorder.record(
                        trace,
                        Ran { key, index, instruction, start, bytes, needed, written, recalled: None },
                    );
                }
            }
            Err(failure) => events.push(self.end(turn.run_id, Some(failure))),
        }
    }
}
