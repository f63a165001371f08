//! An agent's task processes: starting them, talking to them, watching them and burying them.

use std::io::{
    Write, {self},
};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use mio::unix::pipe;
use mio::{Interest, Registry, Token};
use stepwise_fabric::local::{Channel, RegionPool, Segment};
use stepwise_program::TaskSpec;
use stepwise_protocol::control::{Liveness, TaskHealth};
use stepwise_protocol::{Incarnation, Slack};
use stepwise_transport::frame;
use stepwise_worker::{Activity, FromTask, ToTask, Watchdog};

use super::task::Setup;
use super::{host, new_incarnation};

/// Regions beyond one a task. A dead task's stays in use until the steps that borrow from it are dropped.
const SPARE_REGIONS: usize = 16;

struct Child {
    process: std::process::Child,
    incarnation: Incarnation,
    region: usize,
    channel: Channel,
    to: pipe::Sender,
    from: pipe::Receiver,
    /// Whether it is listed in [`Children::unflushed`].
    unflushed: bool,
    beats: u64,
    is_halting: bool,
}

/// Task `i` has the tokens `2i` and `2i + 1`.
pub(super) struct Children {
    specs: Vec<TaskSpec>,
    read_roots: Vec<String>,
    registry: Registry,
    pool: RegionPool,
    /// `None` for a task that is dead and could not be started again yet.
    living: Vec<Option<Child>>,
    /// For each task's present life, or else its next.
    watchdogs: Vec<Watchdog>,
    dead: Vec<Child>,
    free_regions: Vec<usize>,
    unflushed: Vec<u16>,
}

impl Children {
    /// Makes the machine's shared memory, and takes this process's tensors from it. Starts no task yet.
    pub(super) fn new(
        specs: Vec<TaskSpec>,
        read_roots: Vec<String>,
        registry: &Registry,
    ) -> io::Result<Self> {
        let regions = 1 + 2 * specs.len() + SPARE_REGIONS;
        let pool = RegionPool::new(Segment::create(regions)?);
        stepwise_tensor::use_pool(Box::new(pool.clone()));
        let (living, free_regions) = (specs.iter().map(|_| None).collect(), (1..regions).rev().collect());
        Ok(Self {
            watchdogs: specs.iter().map(|_| Watchdog::default()).collect(),
            specs,
            read_roots,
            registry: registry.try_clone()?,
            pool,
            living,
            dead: vec![],
            free_regions,
            unflushed: vec![],
        })
    }

    /// The first token that is not a task's.
    pub(super) fn end_token(&self) -> Token {
        Token(2 * self.specs.len())
    }

    /// The tasks that need starting.
    pub(super) fn vacancies(&self) -> Vec<u16> {
        (0..).zip(&self.living).filter(|(_, child)| child.is_none()).map(|(index, _)| index).collect()
    }

    pub(super) fn start(&mut self, index: u16) -> io::Result<Incarnation> {
        let region =
            *self.free_regions.last().ok_or_else(|| io::Error::other("shared memory is all on loan"))?;
        let TaskSpec { ref name, speed, memory_bytes, .. } = self.specs[usize::from(index)];
        let mut setup = Vec::new();
        let (layout, position) = (self.pool.segment().layout(), (usize::from(index), self.specs.len()));
        frame::encode(
            &Setup { layout, region, position, speed, memory_bytes, read_roots: self.read_roots.clone() },
            &mut setup,
        )
        .map_err(io::Error::other)?;
        let incarnation = new_incarnation()?;
        // By this path, a task is the agent's own version even after the file has been replaced.
        let mut command = Command::new("/proc/self/exe");
        command.arg0(format!("stepwise-{name}")).arg("task").stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.spawn()?;
        let to = pipe::Sender::from(process.stdin.take().expect("piped"));
        let from = pipe::Receiver::from(process.stdout.take().expect("piped"));
        let channel = Channel::new(self.pool.clone());
        let child = Child {
            process,
            incarnation,
            region,
            channel,
            to,
            from,
            unflushed: false,
            beats: 0,
            is_halting: false,
        };
        self.free_regions.pop();
        let child = self.living[usize::from(index)].insert(child);
        match child.connect(&setup, &self.registry, 2 * usize::from(index)) {
            Ok(()) => Ok(incarnation),
            Err(error) => {
                self.kill(index);
                Err(error)
            }
        }
    }

    pub(super) fn kill(&mut self, index: u16) {
        if let Some(mut child) = self.living[usize::from(index)].take() {
            let watchdog = &mut self.watchdogs[usize::from(index)];
            *watchdog = watchdog.successor();
            // These fail only if it has gone already.
            let _ = child.process.kill();
            let _ = self.registry.deregister(&mut child.from);
            let _ = self.registry.deregister(&mut child.to);
            self.dead.push(child);
        }
    }

    /// Adds a message for a task. Unless `wake`, it waits for the next that does, or the next tick.
    pub(super) fn queue(&mut self, index: u16, message: ToTask, wake: bool) {
        let Some(Some(child)) = self.living.get_mut(usize::from(index)) else { return };
        child.channel.queue(message);
        if wake && !std::mem::replace(&mut child.unflushed, true) {
            self.unflushed.push(index);
        }
    }

    /// Wakes the tasks that have messages.
    pub(super) fn flush(&mut self) {
        for index in self.unflushed.drain(..) {
            if let Some(child) = &mut self.living[usize::from(index)] {
                child.flush();
            }
        }
    }

    /// Handles readiness on a task's token, and passes on what it said. Gives the task if it has died.
    pub(super) fn ready(
        &mut self,
        event: &mio::event::Event,
        mut heard: impl FnMut(u16, FromTask),
    ) -> Option<u16> {
        let index = (event.token().0 / 2) as u16;
        let child = self.living[usize::from(index)].as_mut()?;
        if event.token().0 % 2 == 1 {
            child.flush();
            return None;
        }
        let error = child.read(event.is_read_closed(), |message| heard(index, message)).err()?;
        tracing::warn!(task = self.specs[usize::from(index)].name, %error, "a task has died");
        Some(index)
    }

    /// Reads each task's heartbeat and buries the dead. True if the leader should hear of a change at once.
    pub(super) fn tick(&mut self, slack: Slack) -> bool {
        let segment = self.pool.segment();
        let mut changed = false;
        for (child, watchdog) in self.living.iter_mut().zip(&mut self.watchdogs) {
            let Some(child) = child else { continue };
            let heartbeat = segment.heartbeat(child.region);
            let (beats, is_stuck) = (heartbeat.beats.load(Relaxed), heartbeat.is_stuck.load(Relaxed) != 0);
            let has_beaten = std::mem::replace(&mut child.beats, beats) != beats && !is_stuck;
            // What its other threads do then counts for nothing.
            let activity = || if is_stuck { Activity::Halted } else { host::activity(child.process.id()) };
            let was_overdue = watchdog.is_overdue();
            changed |= watchdog.tick(has_beaten, activity, slack);
            changed |= watchdog.is_overdue() != was_overdue;
            let is_halting = heartbeat.is_halting.load(Relaxed) != 0;
            changed |= std::mem::replace(&mut child.is_halting, is_halting) != is_halting;
            child.flush();
        }
        self.dead.retain_mut(|child| {
            if matches!(child.process.try_wait(), Ok(None)) {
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

    pub(super) fn health(&self) -> Vec<TaskHealth> {
        let health = |child: &Child, watchdog: &Watchdog| TaskHealth {
            incarnation: child.incarnation,
            pid: child.process.id(),
            liveness: watchdog.liveness(),
            is_overdue: watchdog.is_overdue() || child.is_halting,
            busy_seconds: self.pool.segment().heartbeat(child.region).busy_nanoseconds.load(Relaxed) as f64
                / 1e9,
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
        self.dead.iter_mut().for_each(|child| drop(child.process.wait()));
    }
}

impl Child {
    fn connect(&mut self, setup: &[u8], registry: &Registry, token: usize) -> io::Result<()> {
        self.to.write_all(setup)?;
        self.to.set_nonblocking(true)?;
        self.from.set_nonblocking(true)?;
        registry.register(&mut self.from, Token(token), Interest::READABLE)?;
        registry.register(&mut self.to, Token(token + 1), Interest::WRITABLE)
    }

    fn flush(&mut self) {
        self.unflushed = false;
        // A task that cannot be written to has died, and the other pipe is about to say so.
        let _ = self.channel.flush(&mut self.to);
    }

    fn read(&mut self, closed: bool, mut heard: impl FnMut(FromTask)) -> io::Result<()> {
        // A short read means that the pipe is drained, but its end may be waiting behind the data.
        let mut extra = closed;
        loop {
            let more = self.channel.fill(&mut self.from)?;
            while let Some(message) = self.channel.receive()? {
                heard(message);
            }
            if !more && !std::mem::take(&mut extra) {
                return Ok(());
            }
        }
    }
}
