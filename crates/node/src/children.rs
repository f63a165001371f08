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
use stepwise_protocol::control::TaskHealth;
use stepwise_protocol::{Incarnation, Slack};
use stepwise_transport::frame;
use stepwise_worker::{FromTask, ToTask};

use super::task::Setup;
use super::{host, new_incarnation};

/// A running task counts as frozen after this many ticks without a beat. A large cluster's slack adds to that.
const FROZEN_TICKS: u32 = 30;
/// How long a task has for its first beat. It doubles for each that was killed before it: when thousands start at
/// once on one host, restarting the slow ones only makes all of them slower.
const STARTING_TICKS: u32 = 80;
/// The most ticks that a task is given for its first beat, however many before it were too slow.
const MOST_STARTING_TICKS: u32 = 8 * STARTING_TICKS;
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
    ticks_since_beat: u32,
    /// How long it may go without a beat. Longer until it has had its first.
    patience_ticks: u32,
}

/// Task `i` has the tokens `2i` and `2i + 1`.
pub(super) struct Children {
    specs: Vec<TaskSpec>,
    read_roots: Vec<String>,
    registry: Registry,
    pool: RegionPool,
    /// `None` for a task that is dead and could not be started again yet.
    living: Vec<Option<Child>>,
    /// How long the next life of each has to start.
    starting_ticks: Vec<u32>,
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
            starting_ticks: vec![STARTING_TICKS; specs.len()],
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
            ticks_since_beat: 0,
            patience_ticks: self.starting_ticks[usize::from(index)],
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
            let was_too_slow = child.beats == 0 && child.is_frozen();
            self.starting_ticks[usize::from(index)] =
                if was_too_slow { MOST_STARTING_TICKS.min(2 * child.patience_ticks) } else { STARTING_TICKS };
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

    /// Reads each task's heartbeat and buries the dead. True if a task has frozen or thawed.
    pub(super) fn tick(&mut self, slack: Slack) -> bool {
        let segment = self.pool.segment();
        let mut changed = false;
        for child in self.living.iter_mut().flatten() {
            let (was_frozen, beats) =
                (child.is_frozen(), segment.heartbeat(child.region).beats.load(Relaxed));
            child.ticks_since_beat =
                if beats == child.beats { child.ticks_since_beat.saturating_add(1) } else { 0 };
            child.beats = beats;
            if child.is_frozen() && !was_frozen && host::is_runnable(child.process.id()) {
                // It is only waiting for a core, as when thousands of tasks start or make their shards on one host.
                child.ticks_since_beat = 0;
            }
            if beats > 0 {
                child.patience_ticks = slack.patience(FROZEN_TICKS);
            }
            changed |= child.is_frozen() != was_frozen;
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
        let health = |child: &Child| TaskHealth {
            incarnation: child.incarnation,
            pid: child.process.id(),
            frozen: child.is_frozen(),
            busy_seconds: self.pool.segment().heartbeat(child.region).busy_nanoseconds.load(Relaxed) as f64
                / 1e9,
        };
        let absent = || TaskHealth { frozen: true, ..TaskHealth::default() };
        self.living.iter().map(|child| child.as_ref().map_or_else(absent, health)).collect()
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

    fn is_frozen(&self) -> bool {
        self.ticks_since_beat >= self.patience_ticks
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
