//! A task's process, and its pipes to its agent.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use stepwise_coordinator::{StoreCall, StoreOutput};
use stepwise_graph::TaskKind;
use stepwise_program::TaskSpec;
use stepwise_protocol::Incarnation;
use stepwise_protocol::Slack;
use stepwise_protocol::control::{ChoreError, TaskHealth};
use stepwise_protocol::coverage::Probe;
use stepwise_shard::FakeDisk;
use stepwise_tensor::Tensor;
use stepwise_trace::downtime::Downtime;
use stepwise_worker::{Activity, FromTask, Task, TaskOutput, ToTask, Watchdog};

use super::TICK;
use super::threads::Threads;
use crate::programs::LETHAL;
use crate::world::Env;
use crate::world::env::ProcessId;
use crate::world::signal::{Signal, TaskSignal};
use crate::world::timesheet::Turns;

#[derive(PartialEq, Eq)]
enum State {
    Running,
    Frozen,
    Dead,
}

pub struct TaskProcess {
    pub task: Task,
    pub incarnation: Incarnation,
    pub lag: Duration,
    pub disk: FakeDisk,
    threads: Threads,
    machine: ProcessId,
    index: u16,
    /// What it expects the store to show.
    store: Option<stepwise_protocol::StoreIdentity>,
    turn_time: Duration,
    kind: TaskKind,
    state: State,
    /// From the agent. Only the first `flushed` have left it.
    inbox: Vec<ToTask>,
    flushed: usize,
    from_store: Vec<TaskSignal>,
    said: Vec<FromTask>,
    has_turn_coming: bool,
    /// The time that the coming turn stands for. It does not grow if the process is frozen meanwhile.
    turn: Range<Duration>,
    /// The turns that it has spent on steps since it last had something to show for one.
    fruitless: Turns,
    watchdog: Watchdog,
    /// What its beats have shown, and how late the next will be.
    downtime: Downtime,
    halted_for: Duration,
}

impl TaskProcess {
    pub fn start(machine: ProcessId, index: u16, spec: &TaskSpec, env: &mut Env) -> Self {
        let mut watchdog = Watchdog::default();
        watchdog.tick(true, || Activity::Runnable, Slack::NONE);
        let (disk, threads) = (FakeDisk::default(), Threads::default());
        let memory = env.pace.memory_beside_disk.filter(|_| spec.kind == TaskKind::Parameter);
        let mut task =
            Task::default().with_clock(crate::world::env::clock).with_disk(Arc::new(disk.clone()), memory);
        if let Some(thresholds) = env.pace.thresholds {
            task = task
                .with_thresholds(thresholds)
                .isolating_users(spec.memory_bytes as usize, threads.spawner());
        }
        Self {
            task,
            disk,
            threads,
            lag: Duration::ZERO,
            incarnation: Incarnation(env.random.bits()),
            machine,
            index,
            store: None,
            turn_time: env.pace.process.div_f64(spec.speed),
            kind: spec.kind,
            state: State::Running,
            inbox: Vec::new(),
            flushed: 0,
            from_store: Vec::new(),
            said: Vec::new(),
            has_turn_coming: false,
            turn: Range::default(),
            fruitless: Turns::new(),
            watchdog,
            downtime: Downtime::default(),
            halted_for: Duration::ZERO,
        }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.state, State::Running)
    }

    pub fn health(&self) -> TaskHealth {
        let (liveness, is_overdue) = (self.watchdog.liveness(), self.is_overdue());
        TaskHealth { incarnation: self.incarnation, liveness, is_overdue, ..TaskHealth::default() }
    }

    pub fn queue(&mut self, message: ToTask) {
        self.inbox.push(message);
    }

    pub fn flush(&mut self, env: &mut Env) {
        if std::mem::replace(&mut self.flushed, self.inbox.len()) < self.inbox.len() {
            self.wake(env);
        }
    }

    pub fn take_said(&mut self) -> Vec<FromTask> {
        std::mem::take(&mut self.said)
    }

    /// Reads its heartbeat. True if the leader should hear of a change at once.
    pub fn tick(&mut self, env: &mut Env) -> bool {
        self.flush(env);
        let was_overdue = self.is_overdue();
        if self.is_running() {
            self.beat();
            if self.task.late_write_delay() == Some(Duration::ZERO) {
                self.wake(env);
            }
        } else {
            self.halted_for += TICK;
        }
        self.watchdog.tick(self.is_running(), || Activity::Halted, Slack::NONE)
            || self.is_overdue() != was_overdue
    }

    fn beat(&mut self) {
        self.downtime.note_wake(TICK, std::mem::take(&mut self.halted_for));
    }

    fn is_overdue(&self) -> bool {
        self.watchdog.is_overdue() || self.downtime.is_mostly_down()
    }

    /// It may die in the middle of a write.
    pub fn die(&mut self, env: &mut Env) {
        self.state = State::Dead;
        self.said.truncate(env.random.within(0..=self.said.len()));
        let delay = env.random.span(1, 100);
        env.post(self.machine, delay, self.signal(TaskSignal::Died));
    }

    pub fn set_frozen(&mut self, frozen: bool, env: &mut Env) {
        if self.state != State::Dead {
            self.state = if frozen { State::Frozen } else { State::Running };
            if !frozen && !self.halted_for.is_zero() {
                self.beat();
            }
            self.wake(env);
        }
    }

    pub fn handle(&mut self, signal: TaskSignal, env: &mut Env) {
        if !matches!(signal, TaskSignal::Turn) {
            self.from_store.push(signal);
            return self.wake(env);
        }
        self.has_turn_coming = false;
        if self.state == State::Running {
            self.turn(env);
        }
    }

    fn turn(&mut self, env: &mut Env) {
        let is_lethal = |message: &ToTask| matches!(message, ToTask::Transfer(transfer) if transfer.tensors.contains(&Tensor::scalar(LETHAL)));
        if env.is_poisoned
            && self.kind == TaskKind::Compute
            && self.inbox[..self.flushed].iter().any(is_lethal)
        {
            env.reliance.poisonings.push((env.now(), self.machine.node, self.index.into()));
            return self.die(env);
        }
        for outcome in self.from_store.drain(..) {
            match outcome {
                TaskSignal::Written(id, part) => self.task.part_written(id, part),
                TaskSignal::Read(id, piece) => self.task.part_read(id, piece),
                other => unreachable!("the store said {other:?}"),
            }
        }
        self.inbox.drain(..std::mem::take(&mut self.flushed)).for_each(|message| self.task.handle(message));
        if env.timesheet.is_some() && (self.task.is_ready() || self.threads.are_busy()) {
            match self.fruitless.last_mut() {
                Some(last) if last.end == self.turn.start => last.end = self.turn.end,
                _ => self.fruitless.push(self.turn.clone()),
            }
        }
        self.task.pass_late_writes();
        self.threads.advance(env);
        if self.task.is_ready() {
            self.task.advance();
        }
        // A real chore takes many slices, and steps go on between them.
        if self.task.has_chores() && env.random.chance(0.3) {
            self.task.advance_chores();
        }
        if self.task.has_slow_reads() && env.random.chance(0.3) {
            self.task.answer_slow_read();
        }
        self.task.shards().values().for_each(|shard| shard.assert_invariants());
        if Probe::DiskHungTask.hit_if(self.disk.take_hang()) {
            // Nothing that it has done in this turn gets out before the disk answers.
            return self.set_frozen(true, env);
        }
        self.task.outputs().into_iter().for_each(|output| self.perform(output, env));
        if !self.task.has_steps() {
            self.fruitless.clear();
        }
        if self.task.is_ready()
            || self.task.has_chores()
            || self.task.has_slow_reads()
            || self.threads.are_busy()
        {
            self.wake(env);
        }
    }

    fn perform(&mut self, output: TaskOutput, env: &mut Env) {
        let (index, incarnation) = (self.index, self.incarnation);
        let signal = move |signal| Signal::Task(index, incarnation, signal);
        match output {
            TaskOutput::Agent(message) => {
                env.trace_at(self.machine.node, format_args!("task {index} says {message:?}"));
                self.note_fruit(&message, env);
                if self.said.is_empty() {
                    let delay = env.delay(env.pace.process);
                    env.post(self.machine, delay, signal(TaskSignal::Spoke));
                }
                self.said.push(message);
            }
            TaskOutput::Bulk(transfer) => self.perform(*transfer, env),
            TaskOutput::Stop(_) => {
                Probe::DiskLostRows.hit();
                self.die(env)
            }
            TaskOutput::ExpectStore(identity) => self.store = Some(identity),
            TaskOutput::UseStore(_) | TaskOutput::ShareStore(_) => {}
            TaskOutput::ReadBatch(_) | TaskOutput::ReadFile(..) => {
                unreachable!("no simulated workload reads files")
            }
            TaskOutput::RunStage(_) => unreachable!("no simulated workload has code of its own"),
            TaskOutput::WritePart(id, path, piece) => {
                env.call_store(
                    (self.machine, self.store),
                    StoreCall::WritePart(path, piece),
                    move |outcome| {
                        signal(TaskSignal::Written(
                            id,
                            match outcome {
                                Ok(StoreOutput::Written(part)) => Ok(part),
                                Ok(other) => unreachable!("a write gave {other:?}"),
                                Err(reason) => Err(ChoreError::Store(reason)),
                            },
                        ))
                    },
                );
            }
            TaskOutput::LinkPart(id, path, part) => {
                env.link_part((self.machine, self.store), path, part, move |part| {
                    signal(TaskSignal::Written(id, part))
                })
            }
            TaskOutput::ReadPart(id, part) => env.read_part((self.machine, self.store), part, move |piece| {
                signal(TaskSignal::Read(id, piece))
            }),
        }
    }

    fn note_fruit(&mut self, message: &FromTask, env: &mut Env) {
        let attempt = match message {
            FromTask::Transfer(transfer) => transfer.key,
            FromTask::Staged(key) | FromTask::Failed(key, _) => *key,
            _ => return,
        };
        if let Some(timesheet) = env.timesheet.as_mut().filter(|_| !self.fruitless.is_empty()) {
            timesheet.fruitful.push((attempt, std::mem::take(&mut self.fruitless)));
        }
    }

    fn wake(&mut self, env: &mut Env) {
        if !std::mem::replace(&mut self.has_turn_coming, true) {
            let delay = env.delay(self.turn_time) + self.lag;
            self.turn = env.now()..env.now() + delay;
            env.post(self.machine, delay, self.signal(TaskSignal::Turn));
        }
    }

    fn signal(&self, signal: TaskSignal) -> Signal {
        Signal::Task(self.index, self.incarnation, signal)
    }
}
