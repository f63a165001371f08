//! A task's Python processes, which run users' own code. Each workspace has one, so that no code can hold up or crash another's.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use rustix::event::epoll;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};
use stepwise_data::DataError;
use stepwise_graph::ops::Outputs;
use stepwise_protocol::WorkspaceId;
use stepwise_stages::{Fault, Runner};
use stepwise_tensor::TensorError;
use stepwise_tensor::account::Reservation;
use stepwise_worker::{BatchId, StageRequest, Task};

use super::{AgentConfig, WorkerError};

/// A task waits this long for a stage's answer, if its last was as quick. To be woken by another thread would take longer.
const QUICK_CALL: Duration = Duration::from_micros(150);
/// How often a task measures a Python process that is at work.
const STAGE_WATCH_INTERVAL: Duration = Duration::from_millis(50);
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
    pub python: Option<PathBuf>,
    /// The task's, for errors.
    pub name: String,
}

/// Rule: a user's code runs under the agent's own account, so only a cluster that admits no other account may run any.
pub(super) fn check_access(config: &AgentConfig, python: &Path) -> Result<(), WorkerError> {
    let is_local = |master: &String| super::names::look_up(master).is_ok_and(|it| it.ip().is_loopback());
    let refusal = if config.security.tls().is_some() || config.insecure || !config.join.iter().all(is_local) {
        "users' code would run under this agent's account, where it could read the node's key and other users' data. So it is \
         only for a cluster of one user: at this machine's loopback, without TLS and without --insecure"
    } else if !python.is_file() {
        "there is no such file"
    } else {
        return Ok(());
    };
    Err(WorkerError::Config(format!("--python {}: {refusal}", python.display())))
}

pub(super) struct Stages {
    setup: StageSetup,
    /// The cores that the task began with. Its main thread may since keep to one.
    cores: CpuSet,
    waker: Waker,
    /// The processes' sockets, on which a thread waits for the task. It is made with the first process.
    watch: Option<Arc<OwnedFd>>,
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
    /// When it was last seen to be running, and to be at work for a step that is.
    ran: Instant,
    wanted: Instant,
    is_quick: bool,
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
    pub(super) fn new(setup: StageSetup, waker: Waker) -> io::Result<Self> {
        let cores = sched_getaffinity(None)?;
        Ok(Self { setup, cores, waker, watch: None, workspaces: BTreeMap::new(), has_news: false })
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
        processes.map(|it| if it.call.is_some() { STAGE_WATCH_INTERVAL } else { STAGE_IDLE_TIME }).min()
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
        self.collect(&mut workspace.process, task, Duration::ZERO);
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
                    let patience = if process.is_quick { QUICK_CALL } else { Duration::ZERO };
                    self.collect(&mut workspace.process, task, patience);
                }
                Err(fault) => {
                    workspace.process.take_if(|_| matches!(fault, Fault::Broken(_)));
                    self.answer(task, &call, Err(fault.into()));
                }
            }
        }
        if let Some((process, watch)) =
            workspace.process.as_ref().filter(|it| it.call.is_some()).zip(self.watch.as_ref())
        {
            // If this fails, the answer is found at the next measurement.
            let _ = epoll::modify(
                watch,
                &process.runner,
                NO_DATA,
                epoll::EventFlags::IN | epoll::EventFlags::ONESHOT,
            );
        }
        workspace.process.take_if(|it| it.wanted.elapsed() >= STAGE_IDLE_TIME && it.is_idle());
    }

    /// Ends a process's call, if it has been answered within this time or cannot be.
    fn collect(&mut self, held: &mut Option<Process>, task: &mut Task, patience: Duration) {
        let Some((process, id)) =
            held.as_mut().and_then(|it| it.call.as_ref().map(|call| call.id).map(|id| (it, id)))
        else {
            return;
        };
        let charging = task.charging_reader_of(id);
        let mut is_answered = process.is_answered_within(patience);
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
        let Some(python) = &self.setup.python else {
            let refusal = "this machine runs no user's code. That takes an agent with --python, on a cluster of one user";
            return Err(TensorError::Invalid(refusal.into()).into());
        };
        let runner = Runner::start(python)?;
        self.end_idle_beyond(MOST_IDLE_STAGE_PROCESSES);
        // If this fails, it is merely slower.
        let _ = sched_setaffinity(Some(runner.id()), &self.cores);
        let watch = self.watch.take().map_or_else(|| start_watch(self.waker.clone()), Ok)?;
        epoll::add(self.watch.insert(watch), &runner, NO_DATA, epoll::EventFlags::ONESHOT)
            .map_err(io::Error::from)?;
        let (now, memory) = (Instant::now(), Reservation::default());
        Ok(Process { runner, call: None, memory, measured: now, ran: now, wanted: now, is_quick: false })
    }
}

impl Process {
    /// It does not sleep, since to wake an idle core takes as long as a quick call.
    fn is_answered_within(&self, patience: Duration) -> bool {
        let began = Instant::now();
        while !self.runner.has_news(Duration::ZERO) {
            if began.elapsed() >= patience {
                return false;
            }
            std::thread::yield_now();
        }
        true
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
        let usage = self.runner.usage();
        (self.measured, self.ran) = (now, if usage.is_stopped { self.ran } else { now });
        if now - self.wanted >= ABANDONED_STAGE_GRACE || now - self.ran >= STOPPED_STAGE_GRACE {
            return Err(Failure::Passing("its Python process had been stopped, and was ended".into()));
        }
        self.memory.shrink_to(usage.bytes + usage.bytes / 8);
        if is_wanted {
            let place = |error: TensorError| TensorError::Inside("its Python process".into(), error.into());
            self.memory.grow_to(usage.bytes).map_err(|error| Fault::from(place(error)))?;
        }
        Ok(usage.has_ended)
    }
}

const NO_DATA: epoll::EventData = epoll::EventData::new_u64(0);

/// A set of sockets, and a thread that wakes the task for each of their events.
fn start_watch(waker: Waker) -> io::Result<Arc<OwnedFd>> {
    let watch = Arc::new(epoll::create(epoll::CreateFlags::CLOEXEC)?);
    let shared = watch.clone();
    let relay = move || {
        let mut events = [std::mem::MaybeUninit::uninit(); 4];
        while rustix::io::retry_on_intr(|| epoll::wait(&shared, &mut events, None).map(drop)).is_ok() {
            waker.wake_by_ref();
        }
    };
    std::thread::Builder::new().name("stages".into()).stack_size(64 << 10).spawn(relay)?;
    Ok(watch)
}
