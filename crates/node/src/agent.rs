//! An agent's process: one thread that moves messages between the leader, the tasks, the peers and the
//! [`Agent`], and writes to each of them at most once a turn.

use std::io;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use stepwise_fabric::remote::{LinkDelay, Mesh, MeshEvent, Pace};
use stepwise_program::{MachineId, Place, TaskSpec};
use stepwise_protocol::Slack;
use stepwise_protocol::control::{Command, DelaySource, Health, Join, Report};
use stepwise_trace::lateness;
use stepwise_worker::{Agent, AgentOutput, Grants, LONGEST_DEFERRAL, PeerMessage, SendQueues, StreamMessage};
use tokio::sync::{mpsc, watch};

use super::children::Children;
use super::core_log::CoreLog;
use super::delays::DelayLog;
use super::halts::HaltWatch;
use super::home_core::{HomeChooser, HomeCore};
use super::leader::{
    LeaderEvent, {self},
};
use super::names::Resolver;
use super::notice::Notice;
use super::side_links::{SideEvent, SideLinks};
use super::upload_server::UploadServer;
use super::wakes::WakeWatch;
use super::{AgentConfig, Forks, TICK, WorkerError, host, new_incarnation};

/// An agent sends a heartbeat, or restarts tasks that have ended, once in this many ticks times the cluster's slack.
const HEARTBEAT_TICKS: u64 = 5;
/// An agent that has work asks the system about its sockets only this often.
const LONGEST_WITHOUT_POLL: Duration = Duration::from_micros(100);
/// How often an agent whose transfers are waiting looks whether its links have room.
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(1);
/// The longest that an agent on a crowded host leaves unread what its steps are not waiting for. It is too short to count as a lag.
const LONGEST_DEAFNESS: Duration = Duration::from_millis(8);

/// Runs a machine until the leader says to stop, or its notice is over. Its first tasks are the `forks`. Tasks die with the calling thread.
pub fn run_agent(config: AgentConfig, forks: Forks) -> Result<(), WorkerError> {
    super::heap::settle_on_huge_pages()?;
    let mut process = AgentProcess::start(config, forks)?;
    let mut events = Events::with_capacity(256);
    loop {
        if process.turn(&mut events)?.is_break() {
            return Ok(());
        }
    }
}

struct AgentProcess {
    agent: Agent,
    poll: Poll,
    children: Children,
    mesh: Mesh<PeerMessage>,
    send_queues: SendQueues,
    grants: Grants,
    /// What its full link has carried in a second, if that has been timed since the last heartbeat.
    link_rate: Option<f32>,
    uploads: UploadServer,
    side_links: SideLinks,
    resolver: Resolver,
    first_mesh_token: Token,
    leader_events: mpsc::Receiver<LeaderEvent>,
    /// `None` while there is no leader.
    reports: Option<mpsc::UnboundedSender<Report>>,
    /// Tells the thread that holds the connection of each answer that has come through the machine's relay.
    relayed_answers: watch::Sender<()>,
    /// What the next leader will be told.
    join: watch::Sender<Join>,
    started: Instant,
    polled_at: Instant,
    next_tick: Instant,
    next_echo: Instant,
    deferred_until: Option<Instant>,
    ticks: u64,
    slack: Slack,
    delays: DelayLog,
    halts: HaltWatch,
    wakes: WakeWatch,
    cores: CoreLog,
    home: HomeCore,
    home_chooser: HomeChooser,
    notice: Notice,
}

impl AgentProcess {
    fn start(config: AgentConfig, forks: Forks) -> Result<Self, WorkerError> {
        let (listen, offered_tasks) = (config.check()?, config.offered_tasks()?);
        let (interpreter, python) = super::python::survey(&config)?.unzip();
        let notice = Notice::new(config.notice, config.ready_file.clone())?;
        let upload_listen = SocketAddr::new(listen.ip(), config.upload_port);
        let AgentConfig { name, join: masters, advertise, tasks, spare, zone, security, read_roots, .. } =
            config;
        let poll = Poll::new()?;
        let task_count = tasks.len();
        let memory_bytes = own_memory(&tasks);
        let mut children = Children::new(tasks, read_roots, config.disk, forks, poll.registry())?;
        (children.python, children.write_roots) = (interpreter, config.write_roots);
        let first_mesh_token = children.end_token();
        let mesh =
            Mesh::bind(listen, security.clone(), poll.registry(), first_mesh_token).map_err(|error| {
                WorkerError::Listen { address: listen, flag: "--listen", reason: error.into() }
            })?;
        let address = advertised(advertise, mesh.address()?)?;
        let waker = children.signals().waker()?;
        let side_links = SideLinks::new(security.clone(), waker.clone());
        let depot = stepwise_worker::Depot::default();
        let uploads =
            UploadServer::start(upload_listen, security.clone(), depot.clone(), side_links.inlet())?;
        let upload_address =
            format!("{}:{}", address.rsplit_once(':').map_or(&*address, |it| it.0), uploads.port());
        let lives: Vec<_> =
            children.vacancies().into_iter().map(|task| children.start(task)).collect::<Result<_, _>>()?;

        let (incarnation, health, host) = (new_incarnation()?, health(&children, &mesh), host::identify());
        let join = watch::Sender::new(Join {
            name,
            incarnation,
            address,
            upload_address,
            host,
            spare,
            zone,
            tasks: offered_tasks,
            health,
            workspaces: vec![],
            memo: None,
            can_abort: true,
            python,
        });
        let resolver = Resolver::new(waker.clone());
        let ringer = waker.clone();
        let spawner = super::threads::spawner(None, |_, _| {}, move || ringer.wake_by_ref());
        let relayed_answers = watch::Sender::new(());
        let leader_events =
            leader::start(masters, security, join.subscribe(), relayed_answers.subscribe(), waker)?;
        let agent = Agent::new(lives)
            .with_depot(depot)
            .with_clock(super::clock)
            .on_host(host)
            .isolating_users(memory_bytes, spawner);
        let next_tick = Instant::now();
        Ok(Self {
            agent,
            poll,
            children,
            mesh,
            send_queues: SendQueues::default(),
            grants: Grants::default(),
            link_rate: None,
            uploads,
            side_links,
            resolver,
            first_mesh_token,
            leader_events,
            reports: None,
            relayed_answers,
            join,
            started: next_tick,
            polled_at: next_tick,
            next_tick,
            next_echo: next_tick,
            deferred_until: None,
            ticks: 0,
            slack: Slack::NONE,
            delays: DelayLog::new(task_count, next_tick),
            halts: HaltWatch::default(),
            wakes: WakeWatch::start()?,
            cores: CoreLog::default(),
            home: HomeCore::default(),
            home_chooser: HomeChooser::default(),
            notice,
        })
    }

    fn turn(&mut self, events: &mut Events) -> Result<ControlFlow<()>, WorkerError> {
        let now = Instant::now();
        let late = self
            .agent
            .next_deadline()
            .map(|at| now + Duration::from_nanos((at - super::clock()).max(0) as u64));
        let wake = self
            .deferred_until
            .into_iter()
            .chain(late)
            .fold(self.next_tick.min(self.next_echo), Instant::min);
        self.delays.end_turn(now);
        let is_ready =
            self.agent.is_ready() || self.mesh.is_undrained() || self.send_queues.is_ready(room(&self.mesh));
        let wake = if self.send_queues.wants_room() { wake.min(now + LOOK_FOR_ROOM_EVERY) } else { wake };
        let wake = if is_ready { now } else { self.children.prepare_to_sleep(now, wake).max(now) };
        events.clear();
        let mut woken_at = now;
        if wake > now || now >= self.polled_at + LONGEST_WITHOUT_POLL {
            let timeout = if wake > now && self.sleep_on_awaited(wake - now).is_some() {
                Duration::ZERO
            } else {
                wake - now
            };
            match self.poll.poll(events, Some(timeout)) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error.into()),
                _ => woken_at = Instant::now(),
            }
            self.polled_at = woken_at;
        }
        self.delays.begin_turn(wake, woken_at);
        let dead = self.children.hear(events, |task, message| {
            self.delays.note_heard(task, &message);
            self.agent.task_said(task, message)
        });
        if !dead.is_empty() {
            self.restart(&dead);
        }
        self.mesh.read_on();
        events
            .iter()
            .filter(|event| event.token() >= self.first_mesh_token)
            .for_each(|event| self.mesh.ready(event));
        while let Ok(event) = self.leader_events.try_recv() {
            if self.hear_leader(event)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        let now = Instant::now();
        if self.notice.has_just_come(now) {
            self.report(Report::Leaving);
        }
        if let Some(time_left) = self.notice.reminder(now) {
            self.agent.give_notice(time_left);
            self.speak();
        }
        if self.notice.is_over(now, self.reports.is_some(), self.slack.factor()) {
            return Ok(ControlFlow::Break(()));
        }
        self.note_link_delays(now);
        if now >= self.next_tick {
            self.tick();
        }
        if now >= self.next_echo {
            self.agent.request_echo();
            // At uneven times, or they could fall into step with a throttle and never meet it.
            self.next_echo =
                now + (TICK / 2 + TICK * (super::clock() / 1000 % 97) as u32 / 97) * self.slack.factor();
        }
        self.locate_peers();
        self.hear_peers();
        self.agent.advance();
        self.time_deferred_sends(now);
        self.speak();
        Ok(ControlFlow::Continue(()))
    }

    /// Sleeps without hearing the peers that no step is waiting for just now. `None` if it must hear them all.
    fn sleep_on_awaited(&self, timeout: Duration) -> Option<()> {
        let (peers, longest) = self.agent.awaited_peers().filter(|_| !self.mesh.is_congested())?;
        let sockets: Vec<_> = peers.iter().map(|peer| self.mesh.socket(peer.0)).collect::<Option<_>>()?;
        self.children.signals().sleep_on(&sockets, timeout.min(longest).min(LONGEST_DEAFNESS));
        Some(())
    }

    fn time_deferred_sends(&mut self, now: Instant) {
        if self.deferred_until.take_if(|until| now >= *until).is_some() {
            self.agent.send_deferred();
        }
        let until = self.deferred_until.unwrap_or(now + LONGEST_DEFERRAL);
        self.deferred_until = self.agent.has_deferred_sends().then_some(until);
    }

    fn hear_leader(&mut self, event: LeaderEvent) -> Result<ControlFlow<()>, WorkerError> {
        match event {
            LeaderEvent::Refused(reason) => return Err(WorkerError::Refused(reason)),
            LeaderEvent::Joined(welcome, reports) => {
                let (cluster, machine, consigns) = (welcome.cluster, welcome.machine, welcome.consigns);
                if self.agent.welcome(welcome) {
                    self.mesh.identify(cluster.0, machine.0);
                    self.side_links.identify(machine);
                    self.uploads.report_to(&reports);
                    self.uploads.consignments.reset(consigns);
                    self.reports = Some(reports);
                    self.speak();
                    self.heartbeat(false);
                    self.notice.report().into_iter().for_each(|report| self.report(report));
                } else {
                    let _ = reports.send(Report::Superseded);
                }
            }
            // From a deposed leader, which has been hung up on.
            _ if self.reports.is_none() => {}
            LeaderEvent::Lost => {
                self.reports = None;
                self.agent.leader_lost();
                self.want_peers();
                self.speak();
            }
            LeaderEvent::Command(Command::Shutdown) => return Ok(ControlFlow::Break(())),
            LeaderEvent::Command(Command::Ready) => self.notice.set_ready(true),
            LeaderEvent::Command(Command::Relax(slack)) => {
                self.slack = slack;
                self.mesh.relax(slack.factor());
            }
            LeaderEvent::Command(Command::Remember(memo)) => {
                self.join.send_modify(|join| join.memo = Some(memo))
            }
            LeaderEvent::Command(Command::GrantUpload(grant)) => self.uploads.grant(grant),
            LeaderEvent::Command(Command::RevokeUpload(id)) => self.uploads.revoke(id),
            LeaderEvent::Command(Command::ShareStore(share)) => self.uploads.share_store(share),
            LeaderEvent::Command(Command::Consign(id, user)) => self.uploads.consignments.consign(id, user),
            LeaderEvent::Command(command @ Command::Discard(_, id)) => {
                self.obey(command);
                self.uploads.consignments.forget(id);
            }
            LeaderEvent::Command(command) => self.obey(command),
        }
        Ok(ControlFlow::Continue(()))
    }

    fn obey(&mut self, command: Command) {
        for (peer, address) in command.peer_addresses().unwrap_or_default() {
            if let Some(address) = self.resolver.seek(*peer, address) {
                self.mesh.locate(peer.0, address);
            }
        }
        let changes_peers = command.peer_addresses().is_some();
        let enters = matches!(command, Command::Enter(_));
        self.agent.command(command);
        if enters {
            // The next leader clears only the workspaces that it is told of, and may come before a heartbeat.
            self.join.send_modify(|join| join.workspaces = self.agent.workspaces());
        }
        if changes_peers {
            self.want_peers();
        }
    }

    fn locate_peers(&mut self) {
        let found = self.resolver.found();
        if !found.is_empty() {
            found.into_iter().for_each(|(peer, address)| self.mesh.locate(peer.0, address));
            self.want_peers();
        }
    }

    fn want_peers(&mut self) {
        self.mesh.want(&self.agent.peers().into_iter().map(|peer| peer.0).collect());
    }

    fn hear_peers(&mut self) {
        while let Some(event) = self.side_links.next_event() {
            match event {
                SideEvent::Arrived(peer, piece) => self.agent.peer_said(peer, *piece),
                SideEvent::Failed(peer, refusals) => {
                    refusals.into_iter().for_each(|it| self.mesh.queue(peer.0, it))
                }
            }
        }
        for event in self.mesh.events().collect::<Vec<_>>() {
            match event {
                MeshEvent::Message(peer, PeerMessage::SideLinkTo(address)) => {
                    self.side_links.locate(MachineId(peer), address)
                }
                MeshEvent::Message(peer, PeerMessage::Grant(key, edge)) => {
                    self.send_queues.grant(MachineId(peer), key, edge)
                }
                MeshEvent::Message(peer, message) => {
                    self.grants.hear(MachineId(peer), &message);
                    self.send_queues.hear(MachineId(peer), &message);
                    self.agent.peer_said(MachineId(peer), message)
                }
                MeshEvent::Broke(peer) => self.agent.link_broke(MachineId(peer)),
            }
        }
    }

    fn note_link_delays(&mut self, now: Instant) {
        for delay in self.mesh.delays() {
            let (source, length) = match delay {
                LinkDelay::Arrival(peer, length) => (DelaySource::LinkFrom(MachineId(peer)), length),
                LinkDelay::SendQueue(peer, length) => (DelaySource::SendQueueTo(MachineId(peer)), length),
            };
            self.delays.record(source, length, now);
        }
    }

    fn speak(&mut self) {
        let mut doomed = Vec::new();
        for output in self.agent.outputs() {
            if let AgentOutput::Task(task, message) | AgentOutput::TaskLater(task, message) = &output {
                self.delays.note_sent(*task, message);
            }
            match output {
                AgentOutput::Leader(mut report) => {
                    if let Report::Timeline(_, _, timeline) = &mut report
                        && matches!(timeline.place, Place::Agent(_))
                    {
                        timeline.cores = self.cores.ticks_during(timeline);
                    }
                    if let Report::Backlog(_, backlog) = report
                        && self.notice.note_backlog(backlog)
                    {
                        self.uploads.rescue.send_replace(Some((Instant::now(), backlog.bytes_a_second)));
                    }
                    self.report(report)
                }
                AgentOutput::Peer(peer, PeerMessage::Transfer(transfer)) => {
                    // The release before takes neither offers nor packed floats.
                    let departure = |it: &_| {
                        self.agent.departure(peer, it).filter(|_| self.mesh.is_of_this_version(peer.0))
                    };
                    if let Some(message) = self.send_queues.admit(peer, transfer, room(&self.mesh), departure)
                    {
                        self.mesh.queue(peer.0, message);
                    }
                }
                AgentOutput::Peer(peer, message @ PeerMessage::Stream(..)) => {
                    self.send_for_stream(peer, message)
                }
                AgentOutput::Peer(peer, message) => self.mesh.queue(peer.0, message),
                AgentOutput::Task(task, message) => self.children.queue(task, message, true),
                AgentOutput::TaskLater(task, message) => self.children.queue(task, message, false),
                AgentOutput::LeaderAnswered => self.relayed_answers.send_replace(()),
                AgentOutput::Restart(task) => {
                    self.children.kill(task);
                    doomed.push(task);
                }
            }
        }
        self.grants.take().into_iter().for_each(|(peer, grant)| self.mesh.queue(peer.0, grant));
        if self.send_queues.wants_room() {
            self.mesh.look_for_room(Instant::now());
        }
        while let Some((peer, message)) =
            self.send_queues.take_next(room(&self.mesh), |key| self.agent.is_live(key))
        {
            self.mesh.queue(peer.0, message);
        }
        self.mesh.flush();
        self.children.flush(self.agent.is_shared());
        if !doomed.is_empty() {
            self.restart(&doomed);
        }
    }

    fn send_for_stream(&mut self, peer: MachineId, message: PeerMessage) {
        if matches!(message, PeerMessage::Stream(_, StreamMessage::Ask { opens: true, .. })) {
            self.mesh.queue(peer.0, PeerMessage::SideLinkTo(self.join.borrow().upload_address.clone()));
        }
        if let Some(message) = self.side_links.offer(peer, message, self.uploads.runtime()) {
            self.mesh.queue(peer.0, message);
        }
    }

    fn report(&self, report: Report) {
        if let Some(reports) = &self.reports {
            let is_timed = matches!(report, Report::Staged(..) | Report::Heartbeat(_));
            // If the connection has just ended, word of that is on its way.
            let _ = reports.send(report);
            if is_timed {
                let _ = reports.send(Report::SentAt(lateness::stamp(self.started, Instant::now())));
            }
        }
    }

    /// Replaces tasks. What was meant for an old one must not reach the new. The leader hears only once all have
    /// started, since it would take one that is missing for frozen.
    fn restart(&mut self, tasks: &[u16]) {
        // A new task would take the agent's one core for all that it may use.
        self.keep_to(None);
        tasks.iter().for_each(|&task| self.children.kill(task));
        self.speak();
        for task in self.children.vacancies().into_iter().filter(|task| tasks.contains(task)) {
            match self.children.start(task) {
                Ok(incarnation) => self.agent.task_started(task, incarnation),
                Err(error) => tracing::warn!(task, %error, "cannot start a task yet"),
            }
        }
        self.heartbeat(false);
    }

    fn keep_to(&mut self, core: Option<usize>) {
        if core != self.home.core() {
            self.children.keep_to(core);
        }
        self.home.follow(core);
    }

    fn tick(&mut self) {
        let was_halting = self.halts.downtime.is_mostly_down();
        self.halts.note_wake(TICK, self.next_tick);
        self.next_tick = Instant::now() + TICK;
        self.ticks += 1;
        self.mesh.tick();
        self.send_queues.tick(|key| self.agent.is_live(key));
        self.grants.tick();
        if let Some(rate) = self.mesh.take_rate() {
            self.send_queues.note_rate(rate);
            self.link_rate = Some(rate);
        }
        let used = || [host::processor_time(), Duration::from_nanos(self.children.processor_nanos())];
        let core = self.home_chooser.choose(self.agent.crowd(), &self.home, used);
        self.keep_to(core);
        let has_changed = self.children.tick(self.slack)
            || self.halts.downtime.is_mostly_down() != was_halting
            || self.mesh.has_silences();
        let known =
            self.mesh.unreachable().map(MachineId).eq(self.join.borrow().health.unreachable.iter().copied());
        if self.ticks.is_multiple_of(HEARTBEAT_TICKS * u64::from(self.slack.factor())) {
            match &self.children.vacancies()[..] {
                [] => self.heartbeat(known && !has_changed),
                vacancies => self.restart(vacancies),
            }
        } else if has_changed || !known {
            self.heartbeat(false);
        }
    }

    fn heartbeat(&mut self, is_regular: bool) {
        let (health, round_trips) = (health(&self.children, &self.mesh), self.agent.take_round_trips());
        self.send_queues.note_work(&Vec::from_iter(health.tasks.iter().map(|task| task.worked)));
        self.join
            .send_modify(|join| (join.health, join.workspaces) = (health.clone(), self.agent.workspaces()));
        self.cores.update();
        let delays = self.delays.take(Instant::now());
        let stalled = self.mesh.take_stalled().into_iter().map(MachineId).collect();
        let silences =
            self.mesh.take_silences().into_iter().map(|(peer, it)| (MachineId(peer), it)).collect();
        let is_halting = self.halts.downtime.is_mostly_down();
        let (sent, received) = self.side_links.traffic();
        let (sent_bytes, received_bytes) = (health.sent_bytes + sent, health.received_bytes + received);
        let health = Health {
            sent_bytes,
            received_bytes,
            stalled,
            silences,
            is_halting,
            stolen_share: self.cores.stolen_share(),
            wake_delay: self.wakes.delay(),
            link_rate: self.link_rate.take(),
            round_trips,
            delays,
            ..health
        };
        let reports = self.agent.heartbeat(health, is_regular);
        reports.into_iter().for_each(|report| self.report(report));
    }
}

fn room(mesh: &Mesh<PeerMessage>) -> impl Fn(MachineId, Pace) -> usize {
    |peer, pace| mesh.room(peer.0, pace)
}

/// The most that steps may hold in an agent. Whatever passes through it is on its way to or from its tasks.
fn own_memory(tasks: &[TaskSpec]) -> usize {
    const LEAST_BYTES: u64 = 1 << 30;
    let of_tasks = tasks.iter().map(|task| task.memory_bytes).fold(0, u64::saturating_add);
    usize::try_from(of_tasks.max(LEAST_BYTES)).unwrap_or(usize::MAX)
}

fn health(children: &Children, mesh: &Mesh<PeerMessage>) -> Health {
    let ((sent_bytes, received_bytes), unreachable) =
        (mesh.traffic(), mesh.unreachable().map(MachineId).collect());
    let (tasks, pid) = (children.health(), std::process::id());
    let (agent_nanos, task_nanos) = (host::processor_time().as_nanos() as u64, children.processor_nanos());
    Health {
        tasks,
        unreachable,
        sent_bytes,
        received_bytes,
        pid,
        agent_nanos,
        task_nanos,
        task_lag: children.lag(),
        stalled: Vec::new(),
        silences: Vec::new(),
        is_halting: false,
        stolen_share: 0.0,
        wake_delay: Duration::ZERO,
        link_rate: None,
        waits: Vec::new(),
        slow_link: None,
        round_trips: Vec::new(),
        delays: Vec::new(),
    }
}

fn advertised(advertise: Option<String>, bound: SocketAddr) -> Result<String, WorkerError> {
    match advertise {
        Some(address) if address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok()) => {
            Ok(address)
        }
        Some(host) => Ok(format!("{host}:{}", bound.port())),
        None if bound.ip().is_unspecified() => {
            Err(WorkerError::Config(format!("others cannot dial {bound}: say what to advertise")))
        }
        None => Ok(bound.to_string()),
    }
}
