//! A task's Python processes, which run users' own code. Each workspace has one, so that no code can hold up or crash another's.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::task::Waker;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};
use stepwise_data::DataError;
use stepwise_graph::ops::Outputs;
use stepwise_protocol::WorkspaceId;
use stepwise_stages::{Fault, Interpreter, Runner};
use stepwise_tensor::TensorError;
use stepwise_tensor::account::Reservation;
use stepwise_worker::{BatchId, StageRequest, Task};

/// A task waits this long for a stage's answer, if its last was as quick. To sleep and be woken would take longer.
const QUICK_CALL: Duration = Duration::from_micros(150);
/// How often a task measures a Python process that is at work.
const STAGE_WATCH_INTERVAL: Duration = Duration::from_millis(50);
/// How often a task measures one that is not, since it may have left threads or children at work.
const IDLE_STAGE_WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A stage whose step has ended has this long to return before its process is ended. PyTorch takes seconds to start again.
const ABANDONED_STAGE_GRACE: Duration = Duration::from_secs(2);
/// A Python process that a signal has kept stopped for this long is ended.
const STOPPED_STAGE_GRACE: Duration = Duration::from_secs(5);
/// A Python process that has had no call for this long is ended.
const STAGE_IDLE_TIME: Duration = Duration::from_secs(300);
/// When a task starts a Python process, it keeps no more than this many that are idle.
const MOST_IDLE_STAGE_PROCESSES: usize = 2;

/// What a task is told about running stages.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StageSetup {
    /// With none, it runs no user's code.
    pub python: Option<Interpreter>,
    /// The task's, for errors.
    pub name: String,
}

pub(super) struct Stages {
    setup: StageSetup,
    /// The task's place on its machine, and its limit.
    position: usize,
    memory_bytes: usize,
    /// The cores that the task began with. Its main thread may since keep to one.
    cores: Option<CpuSet>,
    /// It is taken when the first process starts.
    waker: Option<Waker>,
    /// Why no code may run, if a sandbox would show the checkpoint store.
    exposure: Option<String>,
    workspaces: BTreeMap<WorkspaceId, Workspace>,
    has_news: bool,
}

#[derive(Default)]
struct Workspace {
    /// The oldest step's come first.
    waiting: VecDeque<StageRequest>,
    process: Option<Process>,
}

struct Process {
    runner: Runner,
    call: Option<Call>,
    /// Its memory, as its user is charged for it.
    memory: Reservation,
    measured: Instant,
    /// That of its children and its files, when it was last measured.
    other_bytes: usize,
    /// When it was last seen to be running, and to be at work for a step that is.
    ran: Instant,
    wanted: Instant,
    is_quick: bool,
    is_signalling: bool,
}

struct Call {
    id: BatchId,
    name: String,
    began: Instant,
}

/// Why a call has failed, and whether the step may succeed if it is sent again.
enum Failure {
    Own(Fault),
    Passing(String),
}

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        if let Fault::LostTape = fault { Self::Passing(fault.to_string()) } else { Self::Own(fault) }
    }
}

impl Stages {
    /// It wakes `waker` whenever a process has answered.
    pub(super) fn new(setup: StageSetup, position: usize, memory_bytes: usize, waker: Waker) -> Self {
        let (cores, waker, workspaces) = (sched_getaffinity(None).ok(), Some(waker), BTreeMap::new());
        Self { setup, position, memory_bytes, cores, waker, exposure: None, workspaces, has_news: false }
    }

    /// A task is told where the store is before it is given any step.
    pub(super) fn note_store(&mut self, location: &str) {
        let folder = location.strip_prefix("file://").or((!location.contains("://")).then_some(location));
        let check =
            self.setup.python.as_ref().zip(folder).map(|(it, folder)| it.check_hidden(folder.as_ref()));
        self.exposure = check.and_then(Result::err).map(|error| error.to_string());
    }

    pub(super) fn ask(&mut self, request: StageRequest) {
        let waiting = &mut self.workspaces.entry(request.workspace).or_default().waiting;
        waiting.insert(waiting.partition_point(|it| it.id.launch() <= request.id.launch()), request);
        self.has_news = true;
    }

    /// Begins what it can, if anything new has been asked for.
    pub(super) fn serve_news(&mut self, task: &mut Task) {
        if self.has_news {
            self.advance(task);
        }
    }

    /// Ends the idle processes but for so many, the last to be used, and says whether there were any. Their memory may be in a step's way.
    pub(super) fn end_idle_beyond(&mut self, kept: usize) -> bool {
        let held = self.workspaces.values_mut().map(|it| &mut it.process);
        let mut idle = Vec::from_iter(held.filter_map(|held| held.as_mut()?.is_idle().then_some(held)));
        idle.sort_by_key(|held| held.as_ref().map(|it| std::cmp::Reverse(it.wanted)));
        idle.into_iter().skip(kept).filter_map(Option::take).count() > 0
    }

    /// How long the task may sleep.
    pub(super) fn delay(&self) -> Option<Duration> {
        let processes = self.workspaces.values().filter_map(|it| it.process.as_ref());
        processes
            .map(|it| if it.call.is_some() { STAGE_WATCH_INTERVAL } else { IDLE_STAGE_WATCH_INTERVAL })
            .min()
    }

    /// Takes the answers that have come, begins the next calls, and ends the processes that must be.
    #[inline]
    pub(super) fn advance(&mut self, task: &mut Task) {
        self.has_news = false;
        let mut next = self.workspaces.keys().next().copied();
        while let Some((id, mut workspace)) = next.and_then(|id| self.workspaces.remove_entry(&id)) {
            self.serve(&mut workspace, task);
            next = self.workspaces.range(id..).next().map(|(&id, _)| id);
            if workspace.process.is_some() {
                self.workspaces.insert(id, workspace);
            }
        }
    }

    fn serve(&mut self, workspace: &mut Workspace, task: &mut Task) {
        workspace.waiting.retain(|request| task.charging_reader_of(request.id).is_some());
        self.collect(&mut workspace.process, task);
        while workspace.process.as_ref().is_none_or(|it| it.call.is_none())
            && let Some(StageRequest { id, stage, inputs, .. }) = workspace.waiting.pop_front()
        {
            // An earlier call may have failed its step.
            if task.charging_reader_of(id).is_none() {
                continue;
            }
            let call = Call { id, name: stage.name.clone(), began: Instant::now() };
            let sent = self
                .living(&mut workspace.process)
                .and_then(|it| it.runner.send(&stage, inputs).map(|()| it));
            match sent {
                Ok(process) => {
                    (process.ran, process.wanted, process.call) = (call.began, call.began, Some(call));
                    process.await_quick_answer();
                    self.collect(&mut workspace.process, task);
                }
                Err(fault) => {
                    workspace.process.take_if(|_| matches!(fault, Fault::Broken(_)));
                    self.answer(task, &call, Err(fault.into()));
                }
            }
        }
        workspace.process.take_if(|it| it.call.is_none() && it.has_outstayed(self.memory_bytes));
    }

    /// Ends a process's call, if it has been answered or cannot be.
    fn collect(&mut self, held: &mut Option<Process>, task: &mut Task) {
        let Some((process, id)) =
            held.as_mut().and_then(|it| it.call.as_ref().map(|call| call.id).map(|id| (it, id)))
        else {
            return;
        };
        let charging = task.charging_reader_of(id);
        let mut is_answered = process.runner.has_news(Duration::ZERO);
        let mut health = process.check(charging.is_some());
        if matches!(health, Err(Failure::Own(_))) && self.end_idle_beyond(0) {
            health = Ok(false);
        }
        let health = health.map(|has_ended| is_answered |= has_ended);
        if health.is_ok() && !is_answered {
            return;
        }
        let (call, is_healthy) = (process.call.take().expect("it was just seen"), health.is_ok());
        let outcome = health.and_then(|()| Ok(process.runner.receive()?));
        process.is_quick = call.began.elapsed() <= 2 * QUICK_CALL;
        held.take_if(|_| !is_healthy || matches!(outcome, Err(Failure::Own(Fault::Broken(_)))));
        drop(charging);
        self.answer(task, &call, outcome);
    }

    fn answer(&self, task: &mut Task, call: &Call, outcome: Result<Outputs, Failure>) {
        let place = || format!("{}, on {}", call.name, self.setup.name);
        let outcome = outcome.map_err(|failure| match failure {
            Failure::Own(Fault::Failed(error)) => TensorError::Inside(place(), error.into()).into(),
            Failure::Own(fault) => TensorError::Invalid(format!("{}: {fault}", place())).into(),
            Failure::Passing(reason) => DataError::Unreachable { place: place(), reason },
        });
        task.batch_read(call.id, outcome);
    }

    /// A workspace's process, which is started if it has none or that has ended while it was idle.
    fn living<'a>(&mut self, held: &'a mut Option<Process>) -> Result<&'a mut Process, Fault> {
        let living = held.take().filter(|it| !it.runner.has_news(Duration::ZERO));
        Ok(held.insert(living.map_or_else(|| self.start(), Ok)?))
    }

    fn start(&mut self) -> Result<Process, Fault> {
        let (Some(python), None) = (&self.setup.python, &self.exposure) else {
            let refusal = self.exposure.as_deref().unwrap_or("its agent has no --python");
            return Err(TensorError::Invalid(format!("this machine runs no user's code: {refusal}")).into());
        };
        self.waker.take().map_or(Ok(()), wake_at_news)?;
        // A child begins with the cores of the thread that starts it. If any of this fails, it is merely slower.
        let own = sched_getaffinity(None).ok();
        let _ = self.cores.map(|cores| sched_setaffinity(None, &cores));
        let runner = Runner::start(python, self.position);
        let _ = own.map(|cores| sched_setaffinity(None, &cores));
        self.end_idle_beyond(MOST_IDLE_STAGE_PROCESSES);
        let now = Instant::now();
        Ok(Process {
            runner: runner?,
            call: None,
            memory: Reservation::default(),
            measured: now,
            other_bytes: 0,
            ran: now,
            wanted: now,
            is_quick: false,
            is_signalling: false,
        })
    }
}

impl Process {
    /// It does not sleep, since to wake an idle core takes as long as a quick call. An answer that takes longer wakes the task.
    fn await_quick_answer(&mut self) {
        let (began, mut is_answered) = (Instant::now(), false);
        while self.is_quick && !is_answered && began.elapsed() < QUICK_CALL {
            std::thread::yield_now();
            is_answered = self.runner.has_news(Duration::ZERO);
        }
        // If this fails, the answer is found at the next measurement.
        if self.is_signalling == is_answered && self.runner.signal_news(!is_answered).is_ok() {
            self.is_signalling = !is_answered;
        }
    }

    /// Whether it has been idle for long, or has grown beyond the task's whole limit between calls.
    fn has_outstayed(&mut self, memory_bytes: usize) -> bool {
        self.measured.elapsed() >= IDLE_STAGE_WATCH_INTERVAL
            && (self.measure().0 > memory_bytes || self.wanted.elapsed() >= STAGE_IDLE_TIME && self.is_idle())
    }

    /// Its memory, of which its children's counts only once it has been seen twice.
    fn measure(&mut self) -> (usize, stepwise_stages::Usage) {
        let usage = self.runner.usage();
        self.measured = Instant::now();
        (
            usage.bytes + std::mem::replace(&mut self.other_bytes, usage.other_bytes).min(usage.other_bytes),
            usage,
        )
    }

    fn is_idle(&mut self) -> bool {
        self.call.is_none() && !self.runner.has_tapes()
    }

    /// Measures it now and then, under its step's account if that `is_wanted`. Says whether it has ended, or why it must be.
    fn check(&mut self, is_wanted: bool) -> Result<bool, Failure> {
        let now = Instant::now();
        self.wanted = if is_wanted { now } else { self.wanted };
        if now - self.measured < STAGE_WATCH_INTERVAL {
            return Ok(false);
        }
        let (bytes, usage) = self.measure();
        self.ran = if usage.is_stopped { self.ran } else { now };
        if now - self.wanted >= ABANDONED_STAGE_GRACE || now - self.ran >= STOPPED_STAGE_GRACE {
            return Err(Failure::Passing("its Python process had been stopped, and was ended".into()));
        }
        self.memory.shrink_to(bytes + bytes / 8);
        if is_wanted {
            let place = |error: TensorError| TensorError::Inside("its Python process".into(), error.into());
            self.memory.grow_to(bytes).map_err(|error| Fault::from(place(error)))?;
        }
        Ok(usage.has_ended)
    }
}

/// A signal reaches the task itself, where a thread that watched the sockets would have to be woken first.
#[allow(unsafe_code)]
fn wake_at_news(waker: Waker) -> io::Result<()> {
    // SAFETY: a task's waker only changes atomic words and wakes a futex.
    unsafe { signal_hook::low_level::register(libc::SIGIO, move || waker.wake_by_ref()) }.map(drop)
}
