//! Instructions that take more than one turn: loops, and kernels that are too long for the executor's thread.
//!
//! Loops run in slices, in turn with each other and with everything else, so that one that never ends holds up no other
//! step. Long kernels go to the [`background`](super::background). A new epoch drops either like any other work.

use std::collections::VecDeque;

use stepwise_graph::UpdateKind;
use stepwise_graph::ops::{Execution, Outputs, Progress};
use stepwise_program::{Action, Instruction};
use stepwise_protocol::step::Failure;
use stepwise_protocol::{Ticket, TraceId};
use stepwise_shard::Shard;
use stepwise_tensor::Tensor;

use super::large_rows::{SlicedRead, SlicedWrite, new_value, ready_to_send};
use super::memory::Holder;
use super::perform::{compute, contain_harmless_panic, contain_panic};
use super::run::Run;
use super::search::SlicedSearch;
use super::table::Table;
use super::{Event, Executor, RunId, Shards};

/// An instruction gives this many turns in a row to an earlier step of its line, and then takes one.
const TURNS_GIVEN_IN_A_LINE: u8 = 15;

/// An instruction that has its inputs and has not ended.
pub(super) struct Unfinished {
    pub run_id: RunId,
    /// Its step's place in its workspace's order. Launches take different paths, and so may arrive in another.
    pub ticket: Ticket,
    pub instruction: u32,
    pub work: Work,
    /// If its step is being traced: the trace, the bytes of its inputs, and when it began.
    pub traced: Option<(TraceId, usize, i64)>,
    /// How many of its turns in a row it has given to earlier steps.
    pub turns_given: u8,
}

pub(super) enum Work {
    /// A branch or a loop.
    Sliced(Execution),
    /// One long kernel, with its inputs.
    Kernel(Vec<Tensor>),
    /// A block whose inputs are not of the forms that it was fused for. They may be of any size.
    Unfused(Vec<Tensor>),
    /// A read of many rows, which only the executor's thread can resume.
    Rows(SlicedRead),
    /// A search of a shard.
    Search(Box<SlicedSearch>),
    /// A write of many rows, likewise.
    Scatter(SlicedWrite),
    /// A send, with inputs that must first be copied to shared memory.
    Copy(Vec<Tensor>),
    /// A write of a whole shard, with a stand-in for the shard and the write's inputs.
    NewValue(Option<Box<Shard>>, Vec<Tensor>),
}

impl Unfinished {
    /// Does the next part, unless that is a kernel of more than `longest` nanoseconds.
    pub fn resume(&mut self, table: &Table, longest: f64) -> Result<Progress, Failure> {
        let instruction = &table.instructions[self.instruction as usize];
        match &mut self.work {
            Work::Sliced(execution) => contain_panic(instruction, || execution.resume_within(longest)),
            Work::Rows(_) | Work::Scatter(_) | Work::Search(_) => {
                unreachable!("rows are read and written where the shard is")
            }
            _ if longest.is_finite() => Ok(Progress::LongKernel),
            Work::NewValue(stand_in, inputs) => {
                let Action::Write(_, updates) = &instruction.action else {
                    unreachable!("only a write has one")
                };
                let (stand_in, inputs) =
                    (stand_in.take().expect("it is resumed once"), std::mem::take(inputs));
                let value = contain_harmless_panic(instruction, || new_value(*stand_in, updates, inputs))?;
                Ok(Progress::Done(Outputs::from_buf([value])))
            }
            Work::Copy(inputs) => {
                let copies = std::mem::take(inputs).into_iter().map(ready_to_send);
                contain_panic(instruction, || copies.collect()).map(Progress::Done)
            }
            Work::Kernel(inputs) => {
                let mut inputs = std::mem::take(inputs);
                contain_panic(instruction, || compute(&instruction.action, &mut inputs)).map(Progress::Done)
            }
            Work::Unfused(inputs) => {
                let block = table.block(self.instruction).expect("only a block is unfused");
                block.run_members(&std::mem::take(inputs)).map(Progress::Done)
            }
        }
    }
}

impl Executor {
    /// Runs a slice of the instruction whose turn it is.
    pub(super) fn advance_loop(&mut self, shards: &mut Shards, events: &mut Vec<Event>) {
        let kin_of = |run_id| {
            self.runs.get(run_id).map(|run| (run.key.workspace, (run.claim.plan, run.reader))).unzip()
        };
        let Some(mut turn) = take_next(&mut self.loops, kin_of) else { return };
        let run = self.runs.get(turn.run_id).expect("a loop ends with its run");
        let table = &run.table;
        let instruction = &table.instructions[turn.instruction as usize];
        let charging = run.holder.as_ref().map(Holder::charging_steps);
        let outcome = match (&mut turn.work, run.needed(table, &instruction.action)) {
            _ if run.awaited(table, turn.instruction, shards).is_some() => Err(shard_gone(instruction)),
            (Work::Rows(read), Some((workspace, id, version))) => contain_panic(instruction, || {
                read.resume(
                    shards.get_mut(&(workspace, id)).expect("it was just looked for"),
                    version,
                    &self.thresholds,
                )
            }),
            (Work::Search(sliced), Some((workspace, id, version)))
                if let Action::Search(_, search) = &instruction.action =>
            {
                contain_panic(instruction, || sliced.resume(search, &shards[&(workspace, id)], version))
            }
            (Work::Scatter(write), Some((workspace, id, _))) => {
                let _charging = run.holder.as_ref().map(|holder| holder.charging_writes(&[]));
                let shard = shards.get_mut(&(workspace, id)).expect("it was just looked for");
                contain_panic(instruction, || {
                    write.resume((shard, self.volume()), run.key.version(), &self.thresholds)
                })
            }
            _ => {
                let now = self.recorder.now();
                turn.resume(table, self.background.longest_instruction(run.priority, now, &self.thresholds))
            }
        };
        drop(charging);
        self.follow(turn, outcome, shards, events);
    }

    /// Takes in what the background has done.
    pub(super) fn collect_background(&mut self, shards: &mut Shards, events: &mut Vec<Event>) {
        while let Some((turn, outcome)) = self.background.take_finished() {
            let Some(run @ Run { table, .. }) = self.runs.get(turn.run_id) else { continue };
            let instruction = &table.instructions[turn.instruction as usize];
            let outcome = match outcome {
                None => Err(transient(instruction, "the system refused a thread for it")),
                Some(_) if run.awaited(table, turn.instruction, shards).is_some() => {
                    Err(shard_gone(instruction))
                }
                Some(outcome) => outcome,
            };
            self.follow(turn, outcome, shards, events);
        }
    }

    fn follow(
        &mut self,
        turn: Unfinished,
        mut outcome: Result<Progress, Failure>,
        shards: &mut Shards,
        events: &mut Vec<Event>,
    ) {
        let run = self.runs.get_mut(turn.run_id).expect("its run is still going");
        let table = &run.table.clone();
        let instruction = &table.instructions[turn.instruction as usize];
        // What the background has prepared is assigned or sent on this thread.
        let last_action = match (&turn.work, &instruction.action) {
            (Work::NewValue(..), &Action::Write(shard, _)) => {
                Some(Action::Write(shard, vec![UpdateKind::Assign]))
            }
            (Work::Copy(_), send) => Some(send.clone()),
            _ => None,
        };
        if let (Some(action), Ok(Progress::Done(prepared))) = (last_action, &mut outcome) {
            let mut inputs = prepared.drain(..).collect();
            outcome = contain_panic(instruction, || {
                run.perform(table, &action, &mut inputs, shards, &mut self.registers, events)
            })
            .map(Progress::Done);
        }
        let written = run.written(table, &instruction.action);
        match outcome {
            Ok(Progress::Paused) => self.loops.push_back(turn),
            Ok(Progress::LongKernel) => self.background.submit(turn, table.clone(), run, self.recorder.now()),
            Ok(Progress::Done(outputs)) => {
                run.finish(turn.instruction, outputs);
                if let Some(traced) = turn.traced {
                    run.record(turn.instruction, traced, &mut self.recorder);
                }
                self.runs.wake(turn.run_id);
                if let Some((workspace, shard, version)) = written {
                    self.version_arrived(workspace, shard, version);
                }
            }
            Err(failure) => events.push(self.end(turn.run_id, Some(failure))),
        }
    }
}

/// The instruction that has waited longest, unless it gives its turn to the earliest step of its workspace, as it does every other time.
///
/// Later steps may have to wait for that one, so however many there are, it keeps over half of their turns. Other workspaces lose none.
/// A plan's steps are one *line* if it writes, and otherwise one for each session. A step cannot commit before the earlier ones
/// of its line, so it gives those nearly all its other turns.
fn take_next<W: PartialEq, L: PartialEq>(
    loops: &mut VecDeque<Unfinished>,
    workspace_and_line_of: impl Fn(RunId) -> (W, L),
) -> Option<Unfinished> {
    let first = loops.front()?;
    let (workspace, line) = workspace_and_line_of(first.run_id);
    let is_earlier = |other: &Unfinished| {
        other.ticket < first.ticket
            && match first.turns_given {
                0 => workspace_and_line_of(other.run_id).0 == workspace,
                1..TURNS_GIVEN_IN_A_LINE => workspace_and_line_of(other.run_id).1 == line,
                _ => false,
            }
    };
    let earliest =
        (1..loops.len()).filter(|&place| is_earlier(&loops[place])).min_by_key(|&place| loops[place].ticket);
    loops[0].turns_given = earliest.map_or(0, |_| loops[0].turns_given + 1);
    loops.swap(0, earliest.unwrap_or(0));
    loops.pop_front()
}

fn shard_gone(instruction: &Instruction) -> Failure {
    transient(instruction, "its shard left the task while it ran")
}

fn transient(instruction: &Instruction, message: &str) -> Failure {
    Failure { is_transient: true, ..Failure::new(instruction.node, message) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn endless(run_id: RunId) -> Unfinished {
        let (ticket, work) = (Ticket(run_id), Work::Kernel(Vec::new()));
        Unfinished { run_id, ticket, instruction: 0, work, traced: None, turns_given: 0 }
    }

    #[test]
    fn the_earliest_step_is_the_first_in_the_order_though_its_launch_came_last() {
        let overtaken = Unfinished { ticket: Ticket(0), ..endless(9) };
        let (mut loops, mut turns) = ((1..9).map(endless).chain([overtaken]).collect(), 0);
        for _ in 0..1000 {
            let turn = take_next(&mut loops, |run_id| ((), run_id)).unwrap();
            turns += usize::from(turn.run_id == 9);
            loops.push_back(turn);
        }
        assert!(turns >= 490, "{turns}");
    }

    #[test]
    fn thirty_later_steps_of_its_plan_hardly_slow_the_earliest_and_none_starves() {
        let (mut loops, mut turns) = ((0..=30).map(endless).collect(), [0; 31]);
        for _ in 0..32_000 {
            let turn = take_next(&mut loops, |_| ((), ())).unwrap();
            turns[turn.run_id as usize] += 1;
            loops.push_back(turn);
        }
        assert!(turns[0] >= 29_900 && turns.iter().all(|&count| count >= 30), "{turns:?}");
    }

    #[test]
    fn the_earliest_step_keeps_half_of_its_workspaces_turns_and_starves_nobody() {
        for steps in 2..16 {
            // The last step is another workspace's.
            let (mut loops, mut turns) = ((0..=steps).map(endless).collect(), vec![0; steps as usize + 1]);
            for _ in 0..1000 * (steps + 1) {
                let turn = take_next(&mut loops, |run_id| (run_id == steps, run_id)).unwrap();
                turns[turn.run_id as usize] += 1;
                loops.push_back(turn);
            }
            assert_eq!(turns.pop(), Some(1000), "{steps}");
            assert!(turns[0] >= 495 * steps && turns.iter().all(|&count| count >= 250), "{turns:?}");
        }
    }
}
