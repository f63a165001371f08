//! A machine: a production agent and its tasks, driven as `stepwise_worker`'s processes drive them.

mod flaws;
mod leader;
mod mesh;
mod mood;
mod task;
mod threads;

use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::Incarnation;
use stepwise_protocol::control::{Command, Health, Host, Join, Report};
use stepwise_protocol::coverage::Probe;
use stepwise_trace::downtime::Downtime;
use stepwise_worker::{Agent, AgentOutput, Task};

pub use self::flaws::{Miscomputation, OUT_OF_MEMORY};
use self::leader::{LeaderEvent, LeaderLink};
use self::mesh::{Mesh, MeshEvent};
use self::task::TaskProcess;
use self::threads::Threads;
use super::Env;
use super::env::ProcessId;
use super::signal::{Message, Signal, TaskSignal};
use crate::scenario::MachineSpec;

const TICK: Duration = Duration::from_millis(100);
const HEARTBEAT_TICKS: u64 = 5;
/// For how long the report of a disagreement is held up. That is too short for its machine to be suspected.
const REPORTS_HELD_FOR_TICKS: u32 = 4;
const AGENT_MEMORY_BYTES: usize = 1 << 30;

pub struct Machine {
    pub agent: Agent,
    pub flaws: flaws::Flaws,
    me: ProcessId,
    tasks: Vec<TaskProcess>,
    threads: Threads,
    mesh: Mesh,
    leader: LeaderLink,
    /// What the next leader will be told: how things were at the last heartbeat.
    join: Join,
    ticks: u64,
    next_tick: Duration,
    downtime: Downtime,
    has_turn_coming: bool,
    /// The agent's deadline, for which a turn has been posted.
    alarm: Option<i64>,
    has_worked: bool,
    has_notice: bool,
    mood: mood::Mood,
}

impl Machine {
    pub(super) fn start(me: ProcessId, spec: MachineSpec, env: &mut Env) -> Self {
        let address = format!("{}:{}", spec.name, if spec.moves { me.number } else { 0 });
        env.network.listen(address.clone(), me);
        let tasks: Vec<_> =
            (0..).zip(&spec.tasks).map(|(index, task)| TaskProcess::start(me, index, task, env)).collect();
        let join = Join {
            name: spec.name,
            incarnation: Incarnation(env.random.bits()),
            // Clients can reach some only by way of the leader.
            upload_address: if env.pace.has_parcels && env.random.chance(0.8) {
                address.clone()
            } else {
                String::new()
            },
            address,
            host: Host { id: me.node.0 as u64 / 3, cores: 2 },
            spare: spec.spare,
            zone: spec.zone,
            tasks: spec.tasks,
            health: Health { tasks: tasks.iter().map(TaskProcess::health).collect(), ..Health::default() },
            workspaces: Vec::new(),
            memo: None,
            can_abort: true,
            python: None,
        };
        let delay = env.random.around(TICK);
        env.post(me, delay, Signal::Tick);
        let mut agent = Agent::new(tasks.iter().map(|task| task.incarnation))
            .with_clock(super::env::clock)
            .on_host(join.host);
        agent.depot().count_from(join.incarnation.0);
        let threads = Threads::default();
        if let Some(thresholds) = env.pace.thresholds {
            agent = agent.with_thresholds(thresholds).isolating_users(AGENT_MEMORY_BYTES, threads.spawner());
        }
        let (mesh, leader) =
            (Mesh::new(me.node, env.pace.link_room), LeaderLink::new(me.node, env.master_addresses()));
        Self {
            agent,
            flaws: flaws::Flaws::default(),
            me,
            tasks,
            threads,
            mesh,
            leader,
            join,
            ticks: 0,
            next_tick: env.now() + delay,
            downtime: Downtime::default(),
            has_turn_coming: false,
            alarm: None,
            has_worked: false,
            has_notice: false,
            mood: mood::Mood::default(),
        }
    }

    pub fn introduction(&self) -> &Join {
        &self.join
    }

    pub fn tasks(&self) -> impl Iterator<Item = &Task> {
        self.tasks.iter().map(|process| &process.task)
    }

    /// Whether a plan that either has installed uses the link between them.
    pub fn shares_a_plan_with(&self, other: &Self) -> bool {
        self.mesh.wants(&other.mesh) || other.mesh.wants(&self.mesh)
    }

    pub fn is_task_running(&self, index: usize) -> bool {
        self.tasks[index].is_running()
    }

    pub fn kill_task(&mut self, index: usize, env: &mut Env) {
        self.tasks[index].die(env);
    }

    pub fn disk_of(&self, index: usize) -> stepwise_shard::FakeDisk {
        self.tasks[index].disk.clone()
    }

    pub fn set_task_frozen(&mut self, index: usize, frozen: bool, env: &mut Env) {
        self.tasks[index].set_frozen(frozen, env);
    }

    /// As SIGTERM does. The machine goes on running after it is released.
    pub fn give_notice(&mut self, env: &mut Env) {
        self.has_notice = true;
        self.leader.report(Report::Leaving, env);
    }

    /// Has each of its tasks take this much longer over every turn.
    pub fn set_lag(&mut self, lag: Duration) {
        self.tasks.iter_mut().for_each(|task| task.lag = lag);
    }

    pub fn id(&self) -> Option<MachineId> {
        self.mesh.id()
    }

    /// Has its transfers to a peer wait, or go on at its next tick.
    pub fn set_clogged(&mut self, peer: MachineId, is_clogged: bool) {
        self.mesh.set_clogged(peer, is_clogged);
    }

    pub(super) fn handle(&mut self, signal: Signal, env: &mut Env) {
        match signal {
            Signal::Tick => self.tick(env),
            Signal::Turn => self.has_turn_coming = false,
            Signal::Task(index, incarnation, signal) => {
                if self.tasks[usize::from(index)].incarnation == incarnation {
                    self.hear_task(index, signal, env);
                }
            }
            Signal::Received(socket, Message::DepotRequest(request)) => {
                let (answer, report) = self.agent.depot().serve(request);
                report.into_iter().for_each(|report| self.leader.report(report, env));
                env.send(socket, Message::DepotAnswer(answer));
            }
            signal if signal.socket().is_some_and(|socket| self.leader.owns(socket)) => {
                self.leader.hear(signal, env).into_iter().for_each(|event| self.hear_leader(event, env));
            }
            signal => self.mesh.hear(signal, env),
        }
        for event in std::mem::take(&mut self.mesh.events) {
            match event {
                MeshEvent::Message(peer, mut message) => {
                    if self.flaws.spoil(peer, &mut message, env) {
                        self.leader.hold_reports(REPORTS_HELD_FOR_TICKS);
                    }
                    self.agent.peer_said(peer, *message)
                }
                MeshEvent::Broke(peer) => self.agent.link_broke(peer),
            }
        }
        self.threads.advance(env);
        self.has_worked |= self.agent.is_ready();
        self.agent.advance();
        self.speak(env);
        if (self.agent.is_ready() || self.threads.are_busy() || self.mesh.is_ready())
            && !std::mem::replace(&mut self.has_turn_coming, true)
        {
            let delay = env.delay(env.pace.process);
            env.post(self.me, delay, Signal::Turn);
        }
        let deadline = self.agent.next_deadline();
        if let Some(at) = deadline.filter(|_| self.alarm != deadline) {
            let wait = Duration::from_nanos((at - super::env::clock()).max(0) as u64);
            env.post(self.me, wait, Signal::Turn);
        }
        self.alarm = deadline;
    }

    fn hear_task(&mut self, index: u16, signal: TaskSignal, env: &mut Env) {
        let task = &mut self.tasks[usize::from(index)];
        let has_died = matches!(signal, TaskSignal::Died);
        if !has_died && !matches!(signal, TaskSignal::Spoke) {
            return task.handle(signal, env);
        }
        let said = task.take_said().into_iter().filter_map(|message| self.flaws.distort(index, message));
        said.for_each(|message| self.agent.task_said(index, message));
        if has_died {
            self.restart(index, env);
        }
    }

    /// The term of the last leader that it accepted.
    pub fn term(&self) -> Option<stepwise_protocol::Term> {
        self.agent.term()
    }

    fn hear_leader(&mut self, event: LeaderEvent, env: &mut Env) {
        match event {
            LeaderEvent::Joined(welcome) => {
                let (cluster, machine) = (welcome.cluster, welcome.machine);
                if !self.agent.welcome(welcome) {
                    return self.leader.reject(env);
                }
                self.mesh.identify(cluster, machine, env);
                self.speak(env);
                self.heartbeat(false, env);
                if self.has_notice {
                    self.give_notice(env);
                }
            }
            LeaderEvent::Command(Command::Shutdown) => {
                Probe::MachineReleased.hit();
                let mut holders = env.log.ledger().copies().flat_map(|copies| copies.holders);
                assert!(
                    holders.all(|(name, _)| name != self.join.name),
                    "a machine was released with a live copy"
                );
            }
            LeaderEvent::Replaced(welcome) => {
                self.hear_leader(LeaderEvent::Lost, env);
                self.hear_leader(LeaderEvent::Joined(welcome), env);
            }
            LeaderEvent::Lost => {
                self.agent.leader_lost();
                self.mesh.want(&self.agent.peers(), env);
                self.speak(env);
            }
            LeaderEvent::Command(Command::Remember(memo)) => self.join.memo = Some(memo),
            LeaderEvent::Command(command) => {
                let addresses = command.peer_addresses();
                addresses.into_iter().flatten().for_each(|(peer, address)| self.mesh.locate(*peer, address));
                let changes_peers = addresses.is_some();
                let enters = matches!(command, Command::Enter(_));
                self.agent.command(command);
                if enters {
                    self.join.workspaces = self.agent.workspaces();
                }
                if changes_peers {
                    self.mesh.want(&self.agent.peers(), env);
                }
            }
        }
    }

    fn speak(&mut self, env: &mut Env) {
        let mut doomed = Vec::new();
        for output in self.agent.outputs() {
            match output {
                AgentOutput::Leader(report) => self.leader.report(report, env),
                AgentOutput::Peer(peer, message) => self.mesh.send(peer, message, env),
                AgentOutput::Task(index, message) => {
                    self.tasks[usize::from(index)].queue(message);
                    self.tasks[usize::from(index)].flush(env);
                }
                AgentOutput::TaskLater(index, message) => self.tasks[usize::from(index)].queue(message),
                AgentOutput::LeaderAnswered => self.leader.note_answer(env),
                AgentOutput::Restart(index) => doomed.push(index),
            }
        }
        self.mesh.send_queued(|key| self.agent.is_live(key), env);
        doomed.into_iter().for_each(|index| self.restart(index, env));
    }

    /// Replaces a task. What was meant for the old one goes with it.
    fn restart(&mut self, index: u16, env: &mut Env) {
        self.speak(env);
        let task = TaskProcess::start(self.me, index, &self.join.tasks[usize::from(index)], env);
        env.trace_at(self.me.node, format_args!("restarts task {index} as {}", task.incarnation));
        self.agent.task_started(index, task.incarnation);
        self.tasks[usize::from(index)] = task;
        self.heartbeat(false, env);
    }

    fn tick(&mut self, env: &mut Env) {
        env.post(self.me, TICK, Signal::Tick);
        let was_halting = self.downtime.is_mostly_down();
        self.downtime.note_wake(TICK, env.now().saturating_sub(self.next_tick));
        self.next_tick = env.now() + TICK;
        self.ticks += 1;
        self.leader.tick(&self.join, env).into_iter().for_each(|event| self.hear_leader(event, env));
        self.leader.tick_held_reports(env);
        self.agent.assert_invariants();
        self.mesh.tick(env);
        self.mesh.tick_queues(|key| self.agent.is_live(key));
        self.agent.send_deferred();
        // Most of a seed's time is idle, and timing echoes all through it would be most of the work.
        if std::mem::take(&mut self.has_worked) {
            self.agent.request_echo();
        }
        let has_changed = self.tasks.iter_mut().fold(false, |has_changed, task| task.tick(env) | has_changed)
            || self.downtime.is_mostly_down() != was_halting
            || !self.mesh.silences.is_empty();
        let known = self.mesh.unreachable().eq(self.join.health.unreachable.iter().copied());
        if self.ticks.is_multiple_of(HEARTBEAT_TICKS) || has_changed || !known {
            self.heartbeat(known && !has_changed, env);
        }
    }

    fn heartbeat(&mut self, is_regular: bool, env: &mut Env) {
        let tasks = self.tasks.iter().map(TaskProcess::health).collect();
        self.join.health =
            Health { tasks, unreachable: self.mesh.unreachable().collect(), ..Health::default() };
        self.join.workspaces = self.agent.workspaces();
        let round_trips = self.agent.take_round_trips();
        let stalled = std::mem::take(&mut self.mesh.stalled).into_iter().collect();
        let silences = std::mem::take(&mut self.mesh.silences).into_iter().collect();
        let is_halting = self.downtime.is_mostly_down();
        let mut health = Health { round_trips, stalled, silences, is_halting, ..self.join.health.clone() };
        if env.pace.has_moods {
            self.mood.color(&mut health, &mut env.random);
        }
        let reports = self.agent.heartbeat(health, is_regular);
        reports.into_iter().for_each(|report| self.leader.report(report, env));
    }
}
