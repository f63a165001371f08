//! An agent's task processes: starting them, talking to them, watching them and burying them.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use stepwise_fabric::local::{AgentSignals, Channel, RegionPool, Segment};
use stepwise_graph::TaskKind;
use stepwise_program::TaskSpec;
use stepwise_protocol::control::{Liveness, TaskHealth};
use stepwise_protocol::{Incarnation, Slack};
use stepwise_worker::{Activity, FromTask, ToTask, Watchdog};

use super::host::ThreadTimes;
use super::task::Setup;
use super::timesheet;
use super::{Forks, Invocation, host, new_incarnation};

/// Regions beyond one a task. A dead task's stays in use until the steps that borrow from it are dropped.
const SPARE_REGIONS: usize = 16;
/// Tasks wake their agent only once between them if at least this many were woken together for a step.
const LEAST_COHORT: u32 = 3;
/// The longest that an agent sleeps on the results of such tasks, since one of them may be slow, frozen or dead.
const LONGEST_WAIT_FOR_COHORT: Duration = Duration::from_millis(5);

struct Child {
    pid: u32,
    is_reaped: bool,
    times: ThreadTimes,
    incarnation: Incarnation,
    region: usize,
    channel: Channel,
    /// Its standard input, which closes when it dies.
    lifeline: UnixStream,
    /// Whether it is listed in [`Children::unflushed`].
    unflushed: bool,
    flushes_since_tick: u32,
    beats: u64,
    is_halting: bool,
}

/// Task `i`'s lifeline has the token `i`, and the event by which tasks wake the agent has the next after those.
pub(super) struct Children {
    specs: Vec<TaskSpec>,
    read_roots: Vec<String>,
    /// Set them before any task is started.
    pub(super) write_roots: Vec<String>,
    disk: Option<PathBuf>,
    /// The interpreter for users' own code, if tasks may run any. Set it before any is started.
    pub(super) python: Option<stepwise_stages::Interpreter>,
    forks: Forks,
    registry: Registry,
    pool: RegionPool,
    /// `None` for a task that is dead and could not be started again yet.
    living: Vec<Option<Child>>,
    /// For each task's present life, or else its next.
    watchdogs: Vec<Watchdog>,
    dead: Vec<Child>,
    free_regions: Vec<usize>,
    unflushed: Vec<u16>,
    signals: AgentSignals,
    /// When the agent gives up on the tasks that it last woke together.
    cohort_deadline: Option<Instant>,
    /// Room for the tasks that have news.
    speakers: Vec<u16>,
}

impl Children {
    /// Makes the machine's shared memory, and takes this process's tensors from it. Starts no task yet.
    pub(super) fn new(
        specs: Vec<TaskSpec>,
        read_roots: Vec<String>,
        disk: Option<PathBuf>,
        forks: Forks,
        registry: &Registry,
    ) -> io::Result<Self> {
        let regions = 1 + 2 * specs.len() + SPARE_REGIONS;
        let pool = RegionPool::new(Segment::create(regions)?);
        stepwise_tensor::use_pool(Box::new(pool.clone()));
        let (living, free_regions) = (specs.iter().map(|_| None).collect(), (1..regions).rev().collect());
        let signals = AgentSignals::new(pool.segment().clone())?;
        registry.register(
            &mut SourceFd(&signals.event().as_raw_fd()),
            Token(specs.len()),
            Interest::READABLE,
        )?;
        Ok(Self {
            signals,
            cohort_deadline: None,
            speakers: vec![],
            watchdogs: specs.iter().map(|_| Watchdog::default()).collect(),
            specs,
            read_roots,
            write_roots: Vec::new(),
            disk,
            python: None,
            forks,
            registry: registry.try_clone()?,
            pool,
            living,
            dead: vec![],
            free_regions,
            unflushed: vec![],
        })
    }

    pub(super) fn signals(&self) -> &AgentSignals {
        &self.signals
    }

    /// Has the tasks keep to a core, or to none. They are woken for that.
    pub(super) fn keep_to(&mut self, core: Option<usize>) {
        self.signals.set_home_core(core);
        (0..self.specs.len() as u16).for_each(|index| self.signals.mark(index, false));
    }

    /// The first token that is not a task's.
    pub(super) fn end_token(&self) -> Token {
        Token(self.specs.len() + 1)
    }

    /// The tasks that need starting.
    pub(super) fn vacancies(&self) -> Vec<u16> {
        (0..).zip(&self.living).filter(|(_, child)| child.is_none()).map(|(index, _)| index).collect()
    }

    pub(super) fn start(&mut self, index: u16) -> io::Result<Incarnation> {
        let region =
            *self.free_regions.last().ok_or_else(|| io::Error::other("shared memory is all on loan"))?;
        let TaskSpec { ref name, kind, speed, memory_bytes, .. } = self.specs[usize::from(index)];
        let (segment, channel) = (self.pool.segment(), Channel::to_task(self.pool.clone(), region)?);
        let setup = Setup {
            layout: segment.layout(),
            region,
            channel: channel.address(),
            agent_pid: std::process::id(),
            position: (usize::from(index), self.specs.len()),
            speed,
            memory_bytes,
            read_roots: self.read_roots.clone(),
            write_roots: self.write_roots.clone(),
            disk: self.disk.clone().filter(|_| kind == TaskKind::Parameter),
            stages: super::stages::StageSetup { python: self.python.clone(), name: name.clone() },
        };
        let (incarnation, (lifeline, input)) = (new_incarnation()?, UnixStream::pair()?);
        // By this path, a task is the agent's own version even after the file has been replaced.
        let (path, arguments) =
            ("/proc/self/exe".into(), vec![format!("stepwise-{name}").into(), "task".into()]);
        let invocation = Invocation { path, arguments, ..Invocation::default() };
        let pid = self
            .forks
            .start(&invocation, [input.as_fd(), io::stdout().as_fd(), io::stderr().as_fd()])?
            .as_raw_pid() as u32;
        let connected =
            super::forks::send(&lifeline, &setup, &[segment.file(), self.signals.event().as_fd()]).and_then(
                |()| {
                    self.registry.register(
                        &mut SourceFd(&lifeline.as_raw_fd()),
                        Token(index.into()),
                        Interest::READABLE,
                    )
                },
            );
        let child = Child {
            pid,
            is_reaped: false,
            lifeline,
            times: ThreadTimes::of_process(pid),
            incarnation,
            region,
            channel,
            unflushed: false,
            flushes_since_tick: 0,
            beats: 0,
            is_halting: false,
        };
        self.free_regions.pop();
        self.living[usize::from(index)] = Some(child);
        connected.map(|()| incarnation).inspect_err(|_| self.kill(index))
    }

    pub(super) fn kill(&mut self, index: u16) {
        if let Some(child) = self.living[usize::from(index)].take() {
            let watchdog = &mut self.watchdogs[usize::from(index)];
            *watchdog = watchdog.successor();
            // These fail only if it has gone already.
            let _ = kill_process(child.id(), Signal::KILL);
            let _ = self.registry.deregister(&mut SourceFd(&child.lifeline.as_raw_fd()));
            self.signals.disband_cohort();
            self.dead.push(child);
        }
    }

    /// Adds a message for a task. Unless `wake`, it waits for the next that does, or the next tick.
    pub(super) fn queue(&mut self, index: u16, message: ToTask, wake: bool) {
        let Some(Some(child)) = self.living.get_mut(usize::from(index)) else { return };
        if wake {
            self.signals.mark(index, matches!(message, ToTask::Launch(_) | ToTask::Transfer(_)));
            if !std::mem::replace(&mut child.unflushed, true) {
                self.unflushed.push(index);
            }
        }
        child.channel.queue(message);
    }

    /// Wakes the tasks that have messages. If `is_shared` among workspaces, no task's results wait for another's.
    pub(super) fn flush(&mut self, is_shared: bool) {
        if is_shared && self.cohort_deadline.take().is_some() {
            self.signals.disband_cohort();
        }
        for index in self.unflushed.drain(..) {
            if let Some(child) = &mut self.living[usize::from(index)] {
                (child.unflushed, child.flushes_since_tick) = (false, child.flushes_since_tick + 1);
                // It was marked when its message was queued.
                let _ = child.channel.flush();
            }
        }
        if self.signals.wake(if is_shared { u32::MAX } else { LEAST_COHORT }) {
            self.cohort_deadline = Some(Instant::now() + LONGEST_WAIT_FOR_COHORT);
        }
    }

    /// Has the tasks wake the agent from now on, and gives the time until which it may sleep, if it would like to `until` then.
    pub(super) fn prepare_to_sleep(&mut self, now: Instant, until: Instant) -> Instant {
        if self.cohort_deadline.take_if(|deadline| now >= *deadline || !self.signals.has_cohort()).is_some() {
            self.signals.disband_cohort();
        }
        if self.signals.prepare_to_sleep() {
            self.cohort_deadline.map_or(until, |it| it.min(until))
        } else {
            now
        }
    }

    /// Passes on what the tasks have said, and gives those that have died or make no sense.
    pub(super) fn hear(&mut self, events: &mio::Events, mut heard: impl FnMut(u16, FromTask)) -> Vec<u16> {
        let closed =
            events.iter().filter(|event| event.token().0 < self.specs.len() && event.is_read_closed());
        let mut dead: Vec<_> = closed.map(|event| event.token().0 as u16).collect();
        self.signals.take_news(&mut self.speakers);
        self.speakers.extend(&dead);
        for index in self.speakers.drain(..) {
            let Some(child) = &mut self.living[usize::from(index)] else { continue };
            // It may have written nothing, and only have made room for the rest of a long message.
            if child.channel.fill() | (child.channel.is_blocked() && child.channel.flush()) {
                self.signals.mark(index, false);
            }
            if let Err(error) = child.receive(|message| heard(index, message)) {
                tracing::warn!(task = self.specs[usize::from(index)].name, %error, "a task makes no sense");
                dead.push(index);
            }
        }
        dead.iter()
            .for_each(|&index| tracing::warn!(task = self.specs[usize::from(index)].name, "a task has died"));
        dead
    }

    /// Reads each task's heartbeat and buries the dead. True if the leader should hear of a change at once.
    pub(super) fn tick(&mut self, slack: Slack) -> bool {
        let segment = self.pool.segment();
        let mut changed = false;
        for ((index, child), watchdog) in (0..).zip(&mut self.living).zip(&mut self.watchdogs) {
            let Some(child) = child else { continue };
            let heartbeat = segment.heartbeat(child.region);
            let (beats, is_stuck) = (heartbeat.beats.load(Relaxed), heartbeat.is_stuck.load(Relaxed) != 0);
            let has_beaten = std::mem::replace(&mut child.beats, beats) != beats && !is_stuck;
            // What its other threads do then counts for nothing.
            let activity = || if is_stuck { Activity::Halted } else { host::activity(child.pid) };
            let was_overdue = watchdog.is_overdue();
            changed |= watchdog.tick(has_beaten, activity, slack);
            changed |= watchdog.is_overdue() != was_overdue;
            let is_halting = heartbeat.is_halting.load(Relaxed) != 0;
            changed |= std::mem::replace(&mut child.is_halting, is_halting) != is_halting;
            // While steps flow, whatever has no wake-up of its own goes with theirs, both ways.
            if std::mem::take(&mut child.flushes_since_tick) < 2 || child.channel.has_large_returns() {
                let _ = child.channel.flush();
                if child.channel.has_untaken() {
                    self.signals.wake_again(index);
                }
                self.speakers.push(index);
            }
        }
        self.dead.retain_mut(|child| {
            if !child.reap(WaitOptions::NOHANG) {
                return true;
            }
            child.channel.take_back();
            if !child.channel.is_borrowing() {
                segment.clear(child.region);
                self.free_regions.push(child.region);
            }
            child.channel.is_borrowing()
        });
        changed
    }

    /// The worst lag of any task's beats.
    pub(super) fn lag(&self) -> Duration {
        let lag = |child: &Child| self.pool.segment().heartbeat(child.region).lag_nanoseconds.load(Relaxed);
        Duration::from_nanos(self.living.iter().flatten().map(lag).max().unwrap_or(0))
    }

    /// The time that the tasks' main threads have run for.
    pub(super) fn processor_nanos(&self) -> u64 {
        self.living.iter().flatten().map(|child| child.times.processor_nanos()).sum()
    }

    pub(super) fn health(&self) -> Vec<TaskHealth> {
        let health = |child: &Child, watchdog: &Watchdog| TaskHealth {
            incarnation: child.incarnation,
            pid: child.pid,
            liveness: watchdog.liveness(),
            is_overdue: watchdog.is_overdue() || child.is_halting,
            busy_seconds: self.pool.segment().heartbeat(child.region).busy_nanoseconds.load(Relaxed) as f64
                / 1e9,
            worked: timesheet::read(self.pool.segment().heartbeat(child.region)),
        };
        let absent = || TaskHealth { liveness: Liveness::Frozen, ..TaskHealth::default() };
        let tasks = self.living.iter().zip(&self.watchdogs);
        tasks
            .map(|(child, watchdog)| child.as_ref().map_or_else(absent, |child| health(child, watchdog)))
            .collect()
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        (0..self.specs.len() as u16).for_each(|index| self.kill(index));
        self.dead.iter_mut().for_each(|child| _ = child.reap(WaitOptions::empty()));
    }
}

impl Child {
    fn id(&self) -> Pid {
        Pid::from_raw(self.pid as i32).expect("it is positive")
    }

    /// Says whether the process has ended.
    fn reap(&mut self, options: WaitOptions) -> bool {
        self.is_reaped = self.is_reaped
            || !matches!(rustix::io::retry_on_intr(|| waitpid(Some(self.id()), options)), Ok(None));
        self.is_reaped
    }

    fn receive(&mut self, mut heard: impl FnMut(FromTask)) -> io::Result<()> {
        while let Some(message) = self.channel.receive()? {
            heard(message);
        }
        Ok(())
    }
}
