//! One turn of an executor: which step gets it, and when that step must let go.

use std::collections::{BTreeMap, VecDeque};

use stepwise_graph::Pure;
use stepwise_graph::ops::{Execution, Outputs, Progress, needs_deadline, run_by_deadline};
use stepwise_program::Action;
use stepwise_protocol::step::{Failure, Shortage, Transfer};
use stepwise_tensor::Tensor;
use stepwise_tensor::fused_kernel::Scratch;

use super::fusion::Observation;
use super::loops::{Unfinished, Work};
use super::memory::Holder;
use super::perform::{ShardVersion, compute, contain_panic, effort, is_product};
use super::recorder::Recorder;
use super::registers::Registers;
use super::run::Run;
use super::schedule::SLICE;
use super::table::{Kind, Table};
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
    inputs: &'a mut Vec<Tensor>,
    scratch: &'a mut Scratch,
    /// Whether enough has been done since the clock was read to read it again.
    is_clock_due: bool,
    written: Vec<ShardVersion>,
}

/// Why a step that has not failed stopped.
#[derive(PartialEq)]
enum Stop {
    NothingIsReady,
    GaveWay,
}

/// What became of an instruction that was started.
enum Started {
    Done(Outputs),
    /// It needs more turns, or another thread.
    Deferred(Work),
    /// It waits for data to be read.
    Asked,
}

impl Executor {
    /// Runs the step whose turn it is, until it must wait, has had its slice, or has sent something urgent. Steps
    /// that are running ahead are taken together, so that what they send shares its writes and wake-ups.
    /// While there are loops, every other turn is a slice of one.
    pub fn advance(&mut self, shards: &mut Shards, events: &mut Vec<Event>) {
        if self.background.has_finished() {
            self.collect_background(shards, events);
        }
        let mut now = self.recorder.now();
        self.enforce_memory_limit(now, shards, events);
        self.looped_last = !(self.loops.is_empty() || self.runs.has_ready() && self.looped_last);
        if self.looped_last {
            return self.advance_loop(shards, events);
        }
        let (oldest, events_before) = (self.runs.oldest(), events.len());
        for _ in 0..MOST_STEPS_TOGETHER {
            let Some(run_id) = self.runs.take_ready(|run| self.schedule.rank(&run.claim)) else { return };
            if self.is_cramped() && self.make_room_for(run_id, now, shards)
                || self.advance_run(run_id, &mut now, shards, (events, events_before)) == Stop::GaveWay
                || Some(run_id) == oldest
            {
                return;
            }
        }
    }

    /// Spends a step's turn on moving pinned versions out of its way. False if it should run instead.
    #[cold]
    fn make_room_for(&mut self, run_id: RunId, began: i64, shards: &mut Shards) -> bool {
        let run = self.runs.get_mut(run_id).expect("a ready id has a run");
        let both = self.memory.as_mut().zip(run.holder.as_ref());
        if !both.is_some_and(|(memory, holder)| memory.make_room_for(holder, shards)) {
            return false;
        }
        self.schedule.charge(&mut run.claim, began, self.recorder.now());
        self.runs.queue_if(run_id, |_| true);
        true
    }

    fn advance_run(
        &mut self,
        run_id: RunId,
        now: &mut i64,
        shards: &mut Shards,
        (events, events_before): (&mut Vec<Event>, usize),
    ) -> Stop {
        let Self { runs, blocked, registers, loops, recorder, inputs, scratch, .. } = self;
        let (run, began) = (runs.get_mut(run_id).expect("a ready id has a run"), *now);
        let (table, _charging) = (&run.table.clone(), run.holder.as_ref().map(Holder::charging_steps));
        let mut turn = Turn {
            run_id,
            longest: self.background.longest_instruction(run.priority, began, &self.thresholds),
            table,
            run,
            shards,
            blocked,
            registers,
            loops,
            recorder,
            events,
            inputs,
            scratch,
            is_clock_due: false,
            written: Vec::new(),
        };
        let (outcome, written) = (turn.play(began, events_before), turn.written);
        inputs.clear();
        *now = recorder.now();
        self.schedule.charge(&mut run.claim, began, *now);
        let stop = match outcome {
            Ok(stop) if run.frame.left() > 0 => stop,
            _ => {
                events.push(self.end(run_id, outcome.err()));
                Stop::NothingIsReady
            }
        };
        if stop == Stop::GaveWay {
            self.runs.wake(run_id);
        }
        for (workspace, shard, version) in written {
            self.version_arrived(workspace, shard, version);
        }
        if table.uses_registers {
            self.wake_register_waiters();
        }
        stop
    }
}

impl Turn<'_> {
    #[inline(always)]
    fn play(&mut self, began: i64, events_before: usize) -> Result<Stop, Failure> {
        let table = self.table;
        while let Some(index) = self.run.frame.next_ready() {
            let kind = &table.entries[index as usize].kind;
            if matches!(kind, Kind::Stateful) && self.must_wait(index) {
                continue;
            }
            if matches!(kind, Kind::Choice) {
                self.choose(index);
                continue;
            }
            if !matches!(kind, Kind::Send(..))
                && (self.events.len() > events_before && self.is_long(index) || self.has_been_deaf(began))
            {
                self.run.frame.make_ready(index);
                return Ok(Stop::GaveWay);
            }
            let Self { run, recorder, .. } = self;
            let traced = run.trace.map(|trace| (trace, run.frame.input_bytes(table, index), recorder.now()));
            run.frame.take_inputs(table, index, self.inputs);
            match self.start(index, kind)? {
                Started::Done(outputs) => {
                    self.inputs.clear();
                    self.run.finish(index, outputs);
                    if let Some(traced) = traced {
                        self.run.record(index, traced, self.recorder);
                    }
                }
                Started::Deferred(work) => self.loops.push_back(Unfinished {
                    run_id: self.run_id,
                    ticket: self.run.key.ticket,
                    instruction: index,
                    work,
                    traced,
                    turns_given: 0,
                }),
                Started::Asked => traced
                    .into_iter()
                    .for_each(|it| self.recorder.note_asked((self.run.key, self.run.seat), index, it)),
            }
        }
        Ok(Stop::NothingIsReady)
    }

    /// A choice waits only for the input that it gives. That is what lets the steps of a delayed optimizer overlap.
    #[inline(never)]
    fn choose(&mut self, index: u32) {
        let Some(chosen) = self.run.frame.take_chosen(self.table, index) else { return };
        self.run.finish(index, [chosen]);
        if let Some(trace) = self.run.trace {
            self.run.record(index, (trace, 0, self.recorder.now()), self.recorder);
        }
    }

    /// Whether an instruction lacks a version or a register. If so, it is woken when it is worth asking again.
    #[inline(never)]
    fn must_wait(&mut self, index: u32) -> bool {
        let (action, waiter) = (&self.table.instructions[index as usize].action, (self.run_id, index));
        if Registers::are_used_by(action) {
            return self.registers.holds_up(self.run.position(), action, waiter);
        }
        let awaited = self.run.awaited(self.table, index, self.shards);
        if let (Some((workspace, id, _)), Action::ReadRows(_) | Action::ReadRowsEarly(_)) = (awaited, action)
            && let Some(shard) = self.shards.get_mut(&(workspace, id))
        {
            self.run.frame.inputs(self.table, index).take(1).for_each(|ids| shard.read_ahead(ids));
        }
        awaited.inspect(|&version| self.blocked.entry(version).or_default().push(waiter)).is_some()
    }

    fn is_long(&self, index: u32) -> bool {
        let bytes = self.run.frame.input_bytes(self.table, index);
        let reads_rows = || matches!(self.table.instructions[index as usize].action, Action::ReadRows(_));
        bytes >= LONG_INSTRUCTION_BYTES || bytes >= LONG_READ_ID_BYTES && reads_rows()
    }

    /// Something more urgent may have come meanwhile, and only a new turn takes it in.
    #[inline(always)]
    fn has_been_deaf(&mut self, began: i64) -> bool {
        std::mem::take(&mut self.is_clock_due)
            && self.recorder.now() - began >= LONGEST_DEAFNESS.min(SLICE - self.run.claim.used)
    }

    /// Runs an instruction that has taken its inputs, or hands it on if it is a loop, is long or reads data.
    #[inline(always)]
    fn start(&mut self, index: u32, kind: &Kind) -> Result<Started, Failure> {
        let inputs = &mut *self.inputs;
        Ok(match *kind {
            Kind::Send(..) if inputs.iter().any(|input| large_rows::is_long_to_send(input, self.longest)) => {
                Started::Deferred(Work::Copy(std::mem::take(inputs)))
            }
            Kind::Send(to, edge) => {
                let mut tensors = Vec::with_capacity(inputs.len());
                tensors.append(inputs);
                self.events.push(Event::Send(
                    to,
                    Transfer { key: self.run.key, edge: edge.at(self.run.seat), tensors },
                ));
                Started::Done(Outputs::new())
            }
            Kind::Block(ref block) => {
                self.is_clock_due = true;
                block.run(inputs, self.scratch).map(Started::Done).unwrap_or_else(|| {
                    self.run.observation = Observation::WrongGuess;
                    Started::Deferred(Work::Unfused(std::mem::take(inputs)))
                })
            }
            Kind::Stateful | Kind::Other => return self.start_action(index),
            Kind::Receive | Kind::Choice => unreachable!("what it waits for completes it"),
        })
    }

    #[inline(never)]
    fn start_action(&mut self, index: u32) -> Result<Started, Failure> {
        let Self { run_id, table, ref mut run, ref mut inputs, .. } = *self;
        let (instruction, id) = (&table.instructions[index as usize], BatchId { run_id, instruction: index });
        let action = &instruction.action;
        if let Some((workspace, shard, version)) = run.needed(table, action) {
            if let Some(trace) = run.trace {
                self.recorder.note_rows(trace, shard, action, inputs);
            }
            if let Some(shard) = self.shards.get_mut(&(workspace, shard)) {
                large_rows::reserve_for_write(action, inputs, (shard, run.key.version())).map_err(
                    |error| Failure {
                        shortage: Some(Shortage {
                            is_crowded: true,
                            is_behind_pins: true,
                            ..Shortage::default()
                        }),
                        ..Failure::new(instruction.node, error)
                    },
                )?;
                self.is_clock_due |=
                    large_rows::replaces_whole(action) && shard.value().size() >= LONG_INSTRUCTION_BYTES;
                if let Some(work) = large_rows::instead_of(action, inputs, (shard, version), self.longest) {
                    return Ok(Started::Deferred(work));
                }
            }
        }
        let effort = effort(action, inputs);
        self.is_clock_due |= run.frame.left().is_multiple_of(UNTIMED_INSTRUCTIONS)
            || effort >= LONGEST_DEAFNESS as f64
            || inputs.iter().any(|input| input.bytes().len() >= LONG_INSTRUCTION_BYTES);
        Ok(match action {
            Action::Compute(pure) if pure.loops() => {
                Started::Deferred(Work::Sliced(Execution::new(pure.clone(), std::mem::take(inputs))))
            }
            Action::Compute(op @ (Pure::ReadBatch(_) | Pure::WriteRows(_))) => {
                let inputs = std::mem::take(*inputs);
                self.events.push(Event::ReadBatch(BatchRequest { id, op: op.clone(), inputs }));
                Started::Asked
            }
            Action::Compute(Pure::Stage(stage)) => {
                let (workspace, stage, inputs) = (run.key.workspace, stage.clone(), std::mem::take(*inputs));
                self.events.push(Event::RunStage(Box::new(super::StageRequest {
                    id,
                    workspace,
                    stage,
                    inputs,
                })));
                Started::Asked
            }
            Action::ReadUpload(read) => {
                self.events.push(Event::ReadUpload(id, read.clone()));
                Started::Asked
            }
            Action::Compute(branch @ Pure::Cond(_)) => {
                let mut execution = Execution::new(branch.clone(), std::mem::take(inputs));
                match contain_panic(instruction, || execution.resume_within(self.longest))? {
                    Progress::Done(outputs) => Started::Done(outputs),
                    Progress::Paused | Progress::LongKernel => Started::Deferred(Work::Sliced(execution)),
                }
            }
            _ if effort > self.longest => Started::Deferred(Work::Kernel(std::mem::take(inputs))),
            _ if needs_deadline(effort, self.longest) && is_product(action) => {
                let attempt = || run_by_deadline(inputs, |inputs| compute(action, inputs)).transpose();
                match contain_panic(instruction, attempt)? {
                    Some(outputs) => Started::Done(outputs),
                    None => Started::Deferred(Work::Kernel(std::mem::take(inputs))),
                }
            }
            _ => {
                let perform = || run.perform(table, action, inputs, self.shards, self.registers, self.events);
                let outputs = contain_panic(instruction, perform)?;
                self.written.extend(run.written(table, action));
                Started::Done(outputs)
            }
        })
    }
}
