//! A task's process. Its standard input is a socket that brings its setup, and whose closing tells the agent of its death.

use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use stepwise_fabric::local::{BusyCores, Channel, Layout, RegionPool, Segment, TaskSignals};
use stepwise_trace::lag::RecentDelays;
use stepwise_worker::{FromTask, Task, TaskOutput, ToTask};

use super::affinity::WakeCore;
use super::data::DataReader;
use super::disk::{DirectDisk, Gauge};
use super::halts::HaltWatch;
use super::home_core::HomeCore;
use super::lending::Helpers;
use super::main_thread::{MainThreadWatch, Waits};
use super::pace::Pace;
use super::stages::{StageSetup, Stages};
use super::store::{Outcome, StoreThreads};
use super::temporary_disk::TemporaryDisk;
use super::throttle::Throttle;
use super::timesheet::{Timesheet, note_time};
use super::{TICK, WorkerError, luck};

/// Reads that must look through a large write get one part in so many of the task's time.
const PARTS_FOR_SLOW_READS: u32 = 4;

/// To wait this long for a core shows only that the machine is busy.
const ORDINARY_WAIT: Duration = Duration::from_millis(20);

/// A task that has worked for this long since it woke no longer keeps its cohort's results from the agent.
const LONGEST_WORK_IN_COHORT: Duration = Duration::from_micros(500);

/// A task has its allocator give pages back to the system once its shards have freed this much of their old rows.
const LEAST_PURGED_BYTES: usize = 2 << 20;

/// What an agent sends to a new task, with the machine's shared memory and the event that wakes the agent.
#[derive(Serialize, Deserialize)]
pub(super) struct Setup {
    pub(super) layout: Layout,
    pub(super) region: usize,
    pub(super) channel: usize,
    pub(super) agent_pid: u32,
    /// The task's index, and how many tasks its machine has.
    pub(super) position: (usize, usize),
    pub(super) speed: f64,
    pub(super) memory_bytes: u64,
    pub(super) read_roots: Vec<String>,
    pub(super) write_roots: Vec<String>,
    pub(super) disk: Option<PathBuf>,
    pub(super) stages: StageSetup,
}

/// Runs a task until its agent goes away. `purge` has the process's allocator give its free pages back to the system.
pub fn run_task(purge: fn()) -> Result<(), WorkerError> {
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))
        .map_err(io::Error::from)?;
    // systemd and Slurm signal every process, and the agent needs its tasks until it is drained.
    super::notice::catch_sigterm()?;
    // Otherwise every task is listed as `exe`.
    let _ = rustix::thread::set_name(c"stepwise-task");
    let (setup, [memory, agent_event]): (Setup, _) =
        super::forks::receive(&io::stdin().as_fd().try_clone_to_owned()?.into())?;
    if std::os::unix::process::parent_id() != setup.agent_pid {
        // The agent died before its death could be signalled.
        return Ok(());
    }
    let segment = Segment::open(memory, setup.layout, setup.region)?;
    let signals = Arc::new(TaskSignals::new(segment.clone(), setup.position.0 as u16, agent_event));
    let pool = RegionPool::new(segment.clone());
    super::heap::settle_in_region(&pool);
    stepwise_tensor::use_pool(Box::new(pool.clone()));
    stepwise_tensor::limit_tensor_bytes(usize::try_from(setup.memory_bytes).unwrap_or(usize::MAX));
    let waits = Waits::default();
    keep_beating(segment, setup.region, MainThreadWatch::new(waits.clone(), signals.clone()))?;
    let mut process = TaskProcess::new(setup, pool, signals, waits, purge)?;
    loop {
        process.turn()?;
    }
}

/// On a thread of its own, so that a long kernel is not mistaken for a freeze. How late that thread wakes shows whether the
/// process keeps being stopped or starved, whatever work it has. It also says whether the main thread is stuck.
fn keep_beating(segment: Arc<Segment>, region: usize, mut main_thread: MainThreadWatch) -> io::Result<()> {
    let beat = move || {
        let (heartbeat, mut delays) = (segment.heartbeat(region), RecentDelays::default());
        let mut halts = HaltWatch::default();
        loop {
            heartbeat.beats.fetch_add(1, Relaxed);
            // The sleeps vary, so as not to keep in step with whatever stops the process.
            let is_in_doubt = delays.was_late() || halts.downtime.is_in_doubt();
            let sleep = if is_in_doubt { TICK } else { 3 * TICK }.mul_f64(0.5 + luck());
            let began = Instant::now();
            std::thread::sleep(sleep);
            halts.note_wake(sleep, began + sleep);
            heartbeat.is_halting.store(halts.downtime.is_mostly_down().into(), Relaxed);
            delays.push(began.elapsed().saturating_sub(sleep + ORDINARY_WAIT));
            heartbeat.lag_nanoseconds.store(delays.lag().unwrap_or_default().as_nanos() as u64, Relaxed);
            heartbeat.is_stuck.store(main_thread.is_stuck(sleep).into(), Relaxed);
        }
    };
    std::thread::Builder::new().name("heartbeat".into()).stack_size(64 << 10).spawn(beat).map(drop)
}

/// When the agent must be woken for a message.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// Once the task has nothing to do, or has worked for long.
    WhenIdle,
    /// Once the tasks that were woken with this one have answered too.
    WithCohort,
    AtOnce,
}

impl Urgency {
    fn of(output: &TaskOutput, signals: &TaskSignals) -> Self {
        match output {
            // A shard's rows for the next step come just after. Outside a cohort, its next work may be another workspace's.
            TaskOutput::Agent(FromTask::Staged(_)) if signals.is_in_cohort() => Self::WhenIdle,
            TaskOutput::Agent(FromTask::Staged(_) | FromTask::Transfer(_)) => Self::WithCohort,
            TaskOutput::Agent(_) => Self::AtOnce,
            _ => Self::WhenIdle,
        }
    }
}

struct TaskProcess {
    task: Task,
    store: StoreThreads,
    data: DataReader,
    stages: Stages,
    /// The threads of those three wake the task through this, as do those that run long instructions.
    signals: Arc<TaskSignals>,
    channel: Channel,
    /// How long it has run steps since it last slept.
    worked: Duration,
    timesheet: Timesheet,
    segment: Arc<Segment>,
    setup: Setup,
    /// What a slow task has yet to wait, to be as slow as it was told to be.
    owed: Duration,
    wake_core: Option<WakeCore>,
    home: HomeCore,
    helpers: Option<Arc<Helpers>>,
    pace: Pace,
    bulk: Throttle<TaskOutput>,
    next_slow_read: Instant,
    waits: Waits,
    purge: fn(),
    /// What shards have freed since that was last called.
    unpurged_bytes: usize,
    /// If it has a disk for rows.
    gauge: Option<Gauge>,
}

impl TaskProcess {
    fn new(
        setup: Setup,
        pool: RegionPool,
        signals: Arc<TaskSignals>,
        waits: Waits,
        purge: fn(),
    ) -> Result<Self, WorkerError> {
        let waker = Waker::from(signals.clone());
        let (segment, ringer, region, speed) =
            (pool.segment().clone(), waker.clone(), setup.region, setup.speed);
        let worked = move |time: Duration, waited: Duration| {
            let slowed = time.div_f64(speed.min(1.0));
            std::thread::sleep(slowed.saturating_sub(time));
            segment.heartbeat(region).busy_nanoseconds.fetch_add(slowed.as_nanos() as u64, Relaxed);
            note_time(segment.heartbeat(region), slowed, slowed.saturating_sub(waited));
        };
        let (index, tasks) = setup.position;
        let wake_core = WakeCore::of(index, tasks);
        // These are only for a machine that seems to have its host's cores to itself.
        if wake_core.is_some() {
            pool.enlarge_at_once();
        }
        let busy_cores = wake_core.as_ref().map(|_| BusyCores::new(pool.segment().clone(), index as u16));
        let helpers = busy_cores.map(|busy| Helpers::new(busy, index));
        let spawner = super::threads::spawner(helpers.clone(), worked, move || ringer.wake_by_ref());
        let memory_bytes = usize::try_from(setup.memory_bytes).unwrap_or(usize::MAX);
        let task = match setup.disk.clone() {
            Some(folder) => {
                stepwise_tensor::spill_to(folder.clone());
                Task::default().with_disk(Arc::new(DirectDisk::open(folder)?), Some(memory_bytes))
            }
            None => Task::default().with_disk(Arc::new(TemporaryDisk), None),
        };
        Ok(Self {
            gauge: setup.disk.as_ref().map(|_| Gauge::new(pool.clone())).transpose()?,
            task: task.with_clock(super::clock).isolating_users(memory_bytes, spawner),
            store: StoreThreads::new(waker.clone(), setup.memory_bytes),
            data: DataReader::new(
                stepwise_data::Roots::default().allow(&setup.read_roots)?,
                stepwise_data::Roots::default().allow(&setup.write_roots)?,
                waker.clone(),
            ),
            stages: Stages::new(setup.stages.clone(), index, memory_bytes, waker.clone()),
            signals,
            segment: pool.segment().clone(),
            channel: Channel::to_agent(pool, setup.channel),
            worked: Duration::ZERO,
            timesheet: Timesheet::new(),
            wake_core,
            home: HomeCore::default(),
            helpers,
            setup,
            owed: Duration::ZERO,
            pace: Pace::default(),
            bulk: Throttle::new(Instant::now()),
            next_slow_read: Instant::now(),
            waits,
            purge,
            unpurged_bytes: 0,
        })
    }

    fn turn(&mut self) -> io::Result<()> {
        self.listen()?;
        if self.task.is_ready() {
            let started = Instant::now();
            self.task.advance();
            self.account(started.elapsed());
        }
        self.speak()?;
        if self.task.has_chores() && self.rest().is_zero() {
            self.signals.finish();
            self.task.advance_chores();
            self.speak()?;
        }
        if self.slow_read_delay().is_some_and(|delay| delay.is_zero()) {
            self.signals.finish();
            let started = Instant::now();
            self.task.answer_slow_read();
            self.next_slow_read = started + started.elapsed() * PARTS_FOR_SLOW_READS;
            self.speak()?;
        }
        self.give_back_memory();
        self.begin_bulk_transfer()
    }

    /// The allocator looks for pages to give back only while it is being used, and steps take their memory from elsewhere.
    fn give_back_memory(&mut self) {
        if let Some(bytes) =
            self.gauge.as_mut().and_then(|it| it.measure(|| self.task.crowded_bytes(), self.purge))
        {
            self.task.note_resident(bytes);
        }
        self.unpurged_bytes += self.task.take_released_bytes();
        if self.unpurged_bytes >= LEAST_PURGED_BYTES && !self.task.is_ready() {
            self.unpurged_bytes = 0;
            self.signals.finish();
            (self.purge)();
        }
    }

    fn slow_read_delay(&self) -> Option<Duration> {
        self.task.has_slow_reads().then(|| self.next_slow_read.saturating_duration_since(Instant::now()))
    }

    fn begin_bulk_transfer(&mut self) -> io::Result<()> {
        if self.bulk.is_empty() {
            return Ok(());
        }
        let now = Instant::now();
        let Some(transfer) = self.bulk.admit(now, self.pace.are_steps_running(now)) else { return Ok(()) };
        self.carry_out(transfer)?;
        self.flush(Urgency::AtOnce);
        Ok(())
    }

    fn bulk_delay(&self) -> Option<Duration> {
        let now = (!self.bulk.is_empty()).then(Instant::now)?;
        self.bulk.delay(now, self.pace.are_steps_running(now))
    }

    /// How long chores must still give way to steps.
    fn rest(&mut self) -> Duration {
        let unsaved = (self.task.unsaved_bytes().unwrap_or(0), self.task.save_budget());
        self.pace.rest(Instant::now(), unsaved, self.task.has_steps())
    }

    /// Takes whatever has come, and waits for it only if there is nothing else to do.
    fn listen(&mut self) -> io::Result<()> {
        if !self.task.is_ready() {
            self.wait();
        }
        if self.channel.fill() {
            self.signals.post();
            self.signals.wake_agent();
        }
        while let Some(outcome) = self.store.take_outcome()? {
            match outcome {
                Outcome::Written(id, part) => self.task.part_written(id, part),
                Outcome::Read(id, piece) => self.task.part_read(id, piece),
                Outcome::FileRead(job, rows) => self.task.file_read(job, rows),
            }
        }
        let mut has_dropped_steps = false;
        while let Some(message) = self.channel.receive()? {
            has_dropped_steps |= matches!(message, ToTask::Enter(..) | ToTask::Abort(_));
            match message {
                ToTask::Enter(..) => self.bulk.note_new_epoch(),
                ToTask::Notice(_) => {
                    self.bulk.take_all().into_iter().try_for_each(|it| self.carry_out(it))?
                }
                _ => {}
            }
            self.task.handle(message);
        }
        if has_dropped_steps {
            self.store.keep_reading_only(|id| self.task.awaits_part(id));
        }
        self.task.pass_late_writes();
        self.data.advance(&mut self.task);
        self.stages.advance(&mut self.task);
        self.store.resume()
    }

    /// Waits for the agent, another thread, or the time for a chore or a bulk transfer.
    fn wait(&mut self) {
        // Asking also tells the pace that steps are running, or that a save is over.
        let rest = Some(self.rest()).filter(|_| self.task.has_chores());
        let delays = [
            rest,
            self.bulk_delay(),
            self.slow_read_delay(),
            self.store.delay(),
            self.stages.delay(),
            self.task.late_write_delay(),
        ];
        let timeout = delays.into_iter().flatten().min();
        if timeout == Some(Duration::ZERO) {
            return self.signals.finish();
        }
        self.wake_core
            .iter_mut()
            .filter(|_| rest.is_none() && self.home.core().is_none())
            .for_each(WakeCore::confine);
        self.waits.count(|| self.signals.sleep(timeout, || self.channel.can_progress()));
        stepwise_tensor::prefetch_all(std::slice::from_ref(self));
        super::heap::warm_up();
        self.channel.prefetch();
        self.wake_core.iter_mut().filter(|_| rest.is_none()).for_each(WakeCore::release);
        self.home.follow(self.signals.home_core());
        self.helpers.iter().for_each(|helpers| helpers.note_wake());
        self.worked = Duration::ZERO;
    }

    fn speak(&mut self) -> io::Result<()> {
        let mut urgency = Urgency::WhenIdle;
        // Answering a request for a batch may give more to say.
        while let outputs = self.task.outputs()
            && !outputs.is_empty()
        {
            for output in outputs {
                urgency = urgency.max(Urgency::of(&output, &self.signals));
                self.carry_out(output)?;
            }
            self.data.serve_news(&mut self.task);
            self.stages.serve_news(&mut self.task);
        }
        self.flush(urgency);
        Ok(())
    }

    fn flush(&mut self, urgency: Urgency) {
        if self.channel.flush() {
            self.signals.post();
        }
        if urgency == Urgency::AtOnce || self.channel.is_blocked() {
            self.signals.wake_agent();
        }
        if urgency >= Urgency::WithCohort || self.worked >= LONGEST_WORK_IN_COHORT {
            self.signals.finish();
        }
    }

    fn carry_out(&mut self, output: TaskOutput) -> io::Result<()> {
        match output {
            TaskOutput::ReadBatch(request) => self.data.ask(request),
            TaskOutput::RunStage(request) => self.stages.ask(*request),
            TaskOutput::Agent(message) => {
                if matches!(message, FromTask::Staged(_)) {
                    let now = Instant::now();
                    self.pace.note_step_ended(now);
                    self.bulk.note_step_ended(now);
                    let borrowed = || self.helpers.as_ref().map_or(Duration::ZERO, |it| it.take_worked());
                    self.timesheet.note_step(self.segment.heartbeat(self.setup.region), borrowed, now);
                }
                if matches!(&message, FromTask::Failed(_, failure) if failure.shortage.is_some()) {
                    self.stages.end_idle_beyond(0);
                }
                self.channel.queue(message);
            }
            TaskOutput::Bulk(transfer) => self.bulk.push(*transfer),
            TaskOutput::Stop(why) => return Err(io::Error::other(why)),
            TaskOutput::UseStore(location) => {
                self.stages.note_store(&location);
                self.store.locate(location)
            }
            TaskOutput::ExpectStore(identity) => self.store.expect(identity),
            TaskOutput::ShareStore(share) => self.store.share(share),
            TaskOutput::WritePart(id, name, piece) => {
                self.store.set_write_rate(self.pace.write_rate());
                self.store.write((id, name, piece), |id| self.task.tenant_of_job(id.job()?))?
            }
            TaskOutput::ReadFile(job, read, folder) => {
                self.store.read_file((job, self.task.tenant_of_job(job)), read, folder, self.data.roots())?
            }
            TaskOutput::LinkPart(id, name, part) => self.store.link(id, name, part)?,
            TaskOutput::ReadPart(id, part) => {
                let _charging = self.task.charging_reader(id);
                self.store.read(id, part)?
            }
        }
        Ok(())
    }

    fn account(&mut self, mut worked: Duration) {
        /// A shorter sleep would mostly be the timer's slack.
        const LEAST_SLEEP: Duration = Duration::from_micros(100);
        if self.setup.speed < 1.0 {
            self.owed += worked.mul_f64(1.0 / self.setup.speed - 1.0);
            if self.owed >= LEAST_SLEEP {
                self.signals.finish();
                let started = Instant::now();
                // In naps, since one long sleep would look like being stuck.
                while let Some(left) = self.owed.checked_sub(started.elapsed()) {
                    std::thread::sleep(left.min(TICK));
                }
                worked += started.elapsed();
                self.owed = Duration::ZERO;
            }
        }
        self.worked += worked;
        self.timesheet.note_work(worked);
        self.segment
            .heartbeat(self.setup.region)
            .busy_nanoseconds
            .fetch_add(worked.as_nanos() as u64, Relaxed);
    }
}
