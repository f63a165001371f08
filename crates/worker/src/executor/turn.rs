//! One turn of an executor: which step gets it, and when that step must let go.

use std::collections::{BTreeMap, VecDeque};

use stepwise_graph::Pure;
use stepwise_graph::ops::{Execution, Progress, needs_deadline, run_by_deadline};
use stepwise_program::Action;
use stepwise_protocol::step::Failure;
use stepwise_tensor::Tensor;

use super::fusion::Observation;
use super::loops::{Unfinished, Work};
use super::memory::Holder;
use super::perform::{ShardVersion, compute, contain_panic, effort, is_product};
use super::recorder::{Ran, Recorder};
use super::registers::Registers;
use super::run::Run;
use super::schedule::SLICE;
use super::table::Table;
use super::{BatchId, BatchRequest, Event, Executor, RunId, Shards, large_rows};

/// The most steps that an executor advances in one turn, before its process looks at its messages again.
const MOST_STEPS_TOGETHER: usize = 8;
/// What was sent goes out before an instruction with this many bytes of input starts.
const LONG_INSTRUCTION_BYTES: usize = 32 << 10;
/// So it does before a shard's rows are read by this many bytes of ids, since each of those is a miss in the cache.
const LONG_READ_ID_BYTES: usize = 16 << 10;
/// The clock is read after such an instruction, and otherwise after this many.
const UNTIMED_INSTRUCTIONS: usize = 16;
/// The nanoseconds after which a turn ends with the instruction in hand.
const LONGEST_DEAFNESS: i64 = 50_000;

/// One step's share of a turn.
struct Turn<'a> {
    run_id: RunId,
    table: &'a Table,
    run: &'a mut Run,
    shards: &'a mut Shards,
    blocked: &'a mut BTreeMap<ShardVersion, Vec<(RunId, u32)>>,
    registers: &'a mut Registers,
    loops: &'a mut VecDeque<Unfinished>,
    /// The most effort that one instruction may take in this thread.
    longest: f64,
    recorder: &'a mut Recorder,
    events: &'a mut Vec<Event>,
    /// The inputs of the instruction in hand.
    inputs: Vec<Tensor>,
    written: Vec<ShardVersion>,
}

/// Why a step that has not failed stopped.
#[derive(PartialEq)]
enum Stop {
    NothingIsReady,
    GaveWay,
}

impl Executor {
    /// Runs the step whose turn it is, until it must wait, has had its slice, or has sent something urgent. Steps
    /// that are running ahead are taken together, so that what they send shares its writes and wake-ups.
    /// While there are loops, every other turn is a slice of one.
    pub fn advance(&mut self, shards: &mut Shards, events: &mut Vec<Event>) {
        self.collect_background(shards, events);
        self.enforce_memory_limit(shards, events);
        self.looped_last = !self.loops.is_empty() && (self.ready.is_empty() || !self.looped_last);
        if self.looped_last {
            return self.advance_loop(shards, events);
        }
        let oldest = self.runs.first_key_value().map(|(&run_id, _)| run_id);
        let events_before = events.len();
        for _ in 0..MOST_STEPS_TOGETHER {
            let Some(run_id) = self.take_ready() else { return };
            self.advance_run(run_id, shards, events, events_before);
            if Some(run_id) == oldest || self.ready.contains(&run_id) {
                return;
            }
        }
    }

    fn take_ready(&mut self) -> Option<RunId> {
        if self.ready.len() < 2 {
            return self.ready.pop_first();
        }
        let first =
            *self.ready.iter().min_by_key(|&run_id| self.schedule.rank(&self.runs[run_id].1.claim))?;
        self.ready.take(&first)
    }

    fn advance_run(
        &mut self,
        run_id: RunId,
        shards: &mut Shards,
        events: &mut Vec<Event>,
        events_before: usize,
    ) {
        let Self { runs, blocked, registers, loops, recorder, .. } = self;
        let ((table, run), began) = (runs.get_mut(&run_id).expect("a ready id has a run"), recorder.now());
        let (inputs, written) = Default::default();
        let longest = self.background.longest_instruction(run.priority, began, &self.thresholds);
        let _charging = run.holder.as_ref().map(Holder::charging_steps);
        let mut turn = Turn {
            run_id,
            table,
            run,
            shards,
            blocked,
            registers,
            loops,
            longest,
            recorder,
            events,
            inputs,
            written,
        };
        let (outcome, written) = (turn.play(began, events_before), turn.written);
        self.schedule.charge(&mut run.claim, began, recorder.now());
        if outcome.is_err() || run.left == 0 {
            events.push(self.end(run_id, outcome.err()));
        } else if outcome == Ok(Stop::GaveWay) {
            self.ready.insert(run_id);
        }
        for (workspace, shard, version) in written {
            self.version_arrived(workspace, shard, version);
        }
        self.wake_register_waiters();
    }
}

#[inline(always)]
fn long_input_bytes(action: &Action) -> usize {
    if matches!(action, Action::ReadRows(_)) { LONG_READ_ID_BYTES } else { LONG_INSTRUCTION_BYTES }
}

impl Turn<'_> {
    #[inline(always)]
    fn play(&mut self, began: i64, events_before: usize) -> Result<Stop, Failure> {
        while let Some(index) = self.run.next_ready() {
            let instruction = &self.table.instructions[index as usize];
            if let Some(version) = self.run.awaited(self.table, instruction, self.shards) {
                self.blocked.entry(version).or_default().push((self.run_id, index));
                continue;
            }
            if Registers::are_used_by(&instruction.action)
                && self.registers.holds_up(self.run.position(), &instruction.action, (self.run_id, index))
            {
                continue;
            }
            let has_news =
                self.events.len() > events_before && !matches!(instruction.action, Action::Send { .. });
            if has_news && self.run.input_bytes(instruction) >= long_input_bytes(&instruction.action) {
                self.run.make_ready(index);
                return Ok(Stop::GaveWay);
            }
            // Something more urgent may have come meanwhile, and only a new turn takes it in.
            if self.start(index)?
                && self.recorder.now() - began >= LONGEST_DEAFNESS.min(SLICE - self.run.claim.used)
            {
                return Ok(Stop::GaveWay);
            }
        }
        Ok(Stop::NothingIsReady)
    }

    /// Runs an instruction, or hands it on if it is a loop, is long or reads data. True if it is time to look at the clock.
    #[inline(always)]
    fn start(&mut self, index: u32) -> Result<bool, Failure> {
        let Self { run_id, table, ref mut run, ref mut inputs, ref mut recorder, .. } = *self;
        let instruction = &table.instructions[index as usize];
        let action = &instruction.action;
        let traced = run.trace.map(|trace| (trace, run.input_bytes(instruction), recorder.now()));
        inputs.extend(instruction.inputs.iter().map(|&slot| run.take(slot)));
        if let Some(trace) = run.trace
            && let Some((_, shard, _)) = run.needed(table, action)
        {
            recorder.note_rows(trace, shard, action, inputs);
        }
        let block = table.block(index);
        let mut defer = |work| {
            self.loops.push_back(Unfinished { run_id, instruction: index, work, traced });
            Ok(false)
        };
        if let Some((workspace, shard, version)) = run.needed(table, action)
            && let Some(shard) = self.shards.get_mut(&(workspace, shard))
        {
            large_rows::reserve_for_write(action, inputs, (shard, run.key.version()))
                .map_err(|error| Failure::new(instruction.node, error))?;
            if let Some(work) = large_rows::instead_of(action, inputs, (shard, version), self.longest) {
                return defer(work);
            }
        }
        match action {
            Action::Compute(pure) if pure.loops() => {
                return defer(Work::Sliced(Execution::new(pure.clone(), std::mem::take(inputs))));
            }
            Action::Compute(Pure::ReadBatch(read)) => {
                let (id, inputs) = (BatchId { run_id, instruction: index }, std::mem::take(inputs));
                self.events.push(Event::ReadBatch(BatchRequest { id, read: read.clone(), inputs }));
                return Ok(false);
            }
            Action::Send { .. }
                if inputs.iter().any(|input| large_rows::is_long_to_send(input, self.longest)) =>
            {
                return defer(Work::Copy(std::mem::take(inputs)));
            }
            Action::ReadUpload(read) => {
                self.events.push(Event::ReadUpload(BatchId { run_id, instruction: index }, read.clone()));
                return Ok(false);
            }
            _ => {}
        }
        let is_timed = run.left.is_multiple_of(UNTIMED_INSTRUCTIONS)
            || block.is_some()
            || inputs.iter().any(|input| input.bytes().len() >= LONG_INSTRUCTION_BYTES);
        let effort = if block.is_some() { 0.0 } else { effort(action, inputs) };
        let outputs = match (block.map(|block| block.run(inputs)), action) {
            (Some(Some(outputs)), _) => outputs,
            (Some(None), _) => {
                run.observation = Observation::WrongGuess;
                return defer(Work::Unfused(std::mem::take(inputs)));
            }
            (None, Action::Compute(branch @ Pure::Cond(_))) => {
                let mut execution = Execution::new(branch.clone(), std::mem::take(inputs));
                match contain_panic(instruction, || execution.resume_within(self.longest))? {
                    Progress::Done(outputs) => outputs,
                    Progress::Paused | Progress::LongKernel => return defer(Work::Sliced(execution)),
                }
            }
            _ if effort > self.longest => return defer(Work::Kernel(std::mem::take(inputs))),
            _ if needs_deadline(effort, self.longest) && is_product(action) => {
                let attempt = || run_by_deadline(inputs, |inputs| compute(action, inputs)).transpose();
                match contain_panic(instruction, attempt)? {
                    Some(outputs) => outputs,
                    None => return defer(Work::Kernel(std::mem::take(inputs))),
                }
            }
            _ => contain_panic(instruction, || {
                run.perform(table, action, inputs, self.shards, self.registers, self.events)
            })?,
        };
        inputs.clear();
        run.finish(table, &instruction.outputs, outputs);
        self.written.extend(run.written(table, action));
        if let Some((trace, bytes, start)) = traced {
            let (key, needed, written) = (run.key, run.needed(table, action), run.written(table, action));
            recorder.record(
                trace,
                Ran {
                    key,
                    index,
                    instruction,
                    start,
                    bytes,
                    needed,
                    written,
                    recalled: run.recalled(action),
                },
            );
        }
        Ok(is_timed || effort >= LONGEST_DEAFNESS as f64)
    }
}
