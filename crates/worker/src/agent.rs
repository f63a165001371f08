//! An agent's logic: it passes the leader's commands on, runs its own program between its tasks and its
//! peers, and says when its part of the launch tree has staged a step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_planner::{EdgeId, MachineId, Place, TaskId};
use stepwise_protocol::control::{Command, Host, Install, NewEpoch, Report, RoundTrip, Welcome};
use stepwise_protocol::step::{Launch, Transfer};
use stepwise_protocol::{Epoch, Incarnation, PlanId, StepKey, Tally, Term, TraceId, WorkspaceId};
use stepwise_tensor::{Tensor, TensorError};

use crate::executor::{Clock, Event, Executor, Shards, starts_by_itself};
use crate::layby::Layby;
use crate::probe::Prober;
use crate::{FromTask, PeerMessage, StreamMessage, ToTask};

/// What an agent wants done. Messages to one place must arrive in this order.
#[derive(Debug, PartialEq)]
pub enum AgentOutput {
    /// Tell the leader.
    Leader(Report),
    /// Tell another agent.
    Peer(MachineId, PeerMessage),
    /// Tell a task.
    Task(u16, ToTask),
    /// Tell a task soon, or with the next message. It is not worth a wake-up of its own.
    TaskLater(u16, ToTask),
    /// Kill a task and start another, and then call [`Agent::task_started`].
    Restart(u16),
}

/// What the agent keeps of a plan, besides its own program.
struct Part {
    parent: Option<MachineId>,
    children: Vec<MachineId>,
    peers: Vec<MachineId>,
    mirrored: Vec<(MachineId, EdgeId)>,
    /// Each task with a program, and whether a launch should wake it.
    tasks: Vec<(u16, bool)>,
}

/// A step that this machine has not yet reported.
struct Staging {
    plan: PlanId,
    parent: Option<MachineId>,
    /// The agent itself, its tasks and its children, until each has staged.
    awaited: Vec<Place>,
    fetches: Vec<Tensor>,
}

struct TaskState {
    incarnation: Incarnation,
    /// While any are unanswered, what the task says was meant for an earlier leader.
    resets: u32,
}

/// One machine's agent, without its sockets.
pub struct Agent {
    /// From the last leader to accept this machine.
    welcome: Option<Welcome>,
    /// The highest that it has been told of in that leader's cluster.
    tallies: BTreeMap<WorkspaceId, Tally>,
    tasks: Vec<TaskState>,
    parts: BTreeMap<PlanId, Part>,
    staging: BTreeMap<StepKey, Staging>,
    executor: Executor,
    prober: Prober,
    layby: Layby,
    outputs: Vec<AgentOutput>,
}

impl Agent {
    /// An agent whose tasks have just started.
    pub fn new(tasks: impl IntoIterator<Item = Incarnation>) -> Self {
        let tasks = tasks.into_iter().map(|incarnation| TaskState { incarnation, resets: 0 }).collect();
        let (parts, staging, executor, prober, layby) = Default::default();
        Self {
            welcome: None,
            tallies: BTreeMap::new(),
            tasks,
            parts,
            staging,
            executor,
            prober,
            layby,
            outputs: Vec::new(),
        }
    }

    /// Gives it a clock to time traced steps by.
    #[must_use]
    pub fn with_clock(mut self, clock: Clock) -> Self {
        self.executor.use_clock(clock);
        self
    }

    /// Tells it which host it is on.
    #[must_use]
    pub fn on_host(mut self, host: Host) -> Self {
        self.prober.host = host;
        self
    }

    /// Probes one of its peers. This is due about ten times a second, and is told how late it comes.
    pub fn probe(&mut self, overdue: Duration) {
        let probe =
            self.prober.probe(self.id(), &self.peers(), self.executor.now(), overdue.as_nanos() as u64);
        self.outputs.extend(probe.map(|(peer, message)| AgentOutput::Peer(peer, message)));
    }

    /// The probes that have come back since the last call.
    pub fn take_round_trips(&mut self) -> Vec<RoundTrip> {
        std::mem::take(&mut self.prober.round_trips)
    }

    /// What it wants done, in order.
    pub fn outputs(&mut self) -> Vec<AgentOutput> {
        std::mem::take(&mut self.outputs)
    }

    /// The workspaces that it has entered.
    pub fn workspaces(&self) -> Vec<WorkspaceId> {
        self.executor.epochs().map(|(workspace, _)| workspace).collect()
    }

    /// Whether it holds nothing of any plan or step.
    pub fn is_idle(&self) -> bool {
        self.parts.is_empty() && self.staging.is_empty() && self.executor.is_empty()
    }

    /// The machines that its plans talk to.
    pub fn peers(&self) -> BTreeSet<MachineId> {
        self.parts.values().flat_map(|part| part.peers.iter().copied()).collect()
    }

    /// A leader has accepted the machine. False if it seems a deposed one, which must be told
    /// [`Report::Superseded`] and hung up on.
    #[must_use]
    pub fn welcome(&mut self, welcome: Welcome) -> bool {
        match &self.welcome {
            Some(last) if last.cluster == welcome.cluster && last.term > welcome.term => return false,
            Some(last) if last.cluster != welcome.cluster => {
                // Ids and versions start again in another cluster, so nothing held here means anything.
                self.executor.forget_epochs();
                self.tallies.clear();
                self.outputs.extend(self.task_indices().map(AgentOutput::Restart));
            }
            Some(_) => {
                let tallies = self.tallies.clone().into_iter().collect();
                let progress = Report::Progress(self.executor.progress(), tallies);
                self.outputs.push(AgentOutput::Leader(progress));
            }
            None => {}
        }
        self.tell_tasks(AgentOutput::TaskLater, &ToTask::Store(welcome.store.clone()));
        self.welcome = Some(welcome);
        true
    }

    /// The term of the last leader that it accepted.
    pub fn term(&self) -> Option<Term> {
        self.welcome.as_ref().map(|welcome| welcome.term)
    }

    /// The connection to the leader has ended.
    pub fn leader_lost(&mut self) {
        self.executor.reset();
        self.parts.clear();
        self.staging.clear();
        self.layby.take();
        self.tasks.iter_mut().for_each(|task| task.resets += 1);
        self.tell_tasks(AgentOutput::Task, &ToTask::Reset);
    }

    /// A new, empty process has taken a task's place. The leader learns of it from the next heartbeat.
    pub fn task_started(&mut self, index: u16, incarnation: Incarnation) {
        self.tasks[usize::from(index)] = TaskState { incarnation, resets: 0 };
        let store = self.welcome.iter().map(|welcome| ToTask::Store(welcome.store.clone()));
        let epochs =
            self.executor.epochs().map(|(workspace, epoch)| ToTask::Enter(workspace, epoch, Vec::new()));
        self.outputs.extend(store.chain(epochs).map(|message| AgentOutput::Task(index, message)));
    }

    /// Obeys the leader. Commands that concern only the connection or the process are the caller's.
    pub fn command(&mut self, command: Command) {
        match command {
            Command::Enter(epoch) => {
                if epoch.epoch == Epoch(u64::MAX) {
                    self.tallies.remove(&epoch.workspace);
                }
                self.enter(epoch)
            }
            Command::Witness(workspace, tally) => {
                let highest = self.tallies.entry(workspace).or_default();
                *highest = tally.max(*highest);
                self.outputs.push(AgentOutput::Leader(Report::Witnessed(workspace, tally)));
            }
            Command::Install(install) => self.install(*install),
            Command::Uninstall(plan) => {
                self.executor.uninstall(plan);
                let tasks = self.parts.remove(&plan).into_iter().flat_map(|part| part.tasks);
                self.outputs
                    .extend(tasks.map(|(task, _)| AgentOutput::TaskLater(task, ToTask::Uninstall(plan))));
            }
            Command::Launch(launch, feeds) => self.launch(launch, feeds),
            Command::Advance(workspace, epoch, watermark) => {
                if self.executor.commit(workspace, epoch, &watermark) {
                    self.tell_tasks(AgentOutput::TaskLater, &ToTask::Advance(workspace, epoch, watermark));
                }
            }
            Command::Chore(order) => {
                self.outputs.push(AgentOutput::Task(order.task, ToTask::Chore(order.into())))
            }
            Command::SendTrace(workspace, trace) => self.send_trace(workspace, trace),
            Command::Restart(task, incarnation) => {
                if self.tasks.get(usize::from(task)).is_some_and(|state| state.incarnation == incarnation) {
                    self.outputs.push(AgentOutput::Restart(task));
                }
            }
            Command::Welcome(_)
            | Command::Redirect(_)
            | Command::Refuse(_)
            | Command::Pong
            | Command::Relax(_)
            | Command::Shutdown => {}
        }
    }

    /// Hears from another agent.
    pub fn peer_said(&mut self, peer: MachineId, message: PeerMessage) {
        match message {
            PeerMessage::Launch(launch) => self.launch(launch, Vec::new()),
            PeerMessage::Transfer(transfer) => self.executor.deliver(transfer),
            PeerMessage::Staged(key) => self.staged(key, Place::Agent(peer)),
            PeerMessage::Stream((from, to), message) => {
                self.pass_on(
                    TaskId { machine: peer, index: from },
                    TaskId { machine: self.id(), index: to },
                    message,
                );
            }
            PeerMessage::Probe(stamp, _) => {
                self.outputs.push(AgentOutput::Peer(peer, PeerMessage::Echo(stamp, self.prober.host.id)))
            }
            PeerMessage::Echo(stamp, host) => self.prober.echoed(peer, host, stamp, self.executor.now()),
        }
    }

    /// Hears from the current life of one of its tasks.
    pub fn task_said(&mut self, index: u16, message: FromTask) {
        let task = &mut self.tasks[usize::from(index)];
        let report = match message {
            FromTask::Reset => return task.resets = task.resets.saturating_sub(1),
            _ if task.resets > 0 => return,
            FromTask::Transfer(transfer) => return self.executor.deliver(transfer),
            FromTask::Staged(key) => {
                return self.staged(key, Place::Task(TaskId { machine: self.id(), index }));
            }
            FromTask::Stream(to, message) => {
                return self.pass_on(TaskId { machine: self.id(), index }, to, message);
            }
            FromTask::Failed(key, failure) => Report::Failed(key, failure),
            FromTask::Timeline(workspace, trace, timeline) => Report::Timeline(workspace, trace, timeline),
            FromTask::Loading(chore, thousandths) => Report::Loading(chore, thousandths),
            FromTask::Chore(chore, outcome) => Report::Chore(chore, outcome),
            FromTask::Holding(workspace, epoch, missing) => {
                Report::Holding { task: index, incarnation: task.incarnation, workspace, epoch, missing }
            }
        };
        self.outputs.push(AgentOutput::Leader(report));
    }

    /// Whether [`Self::advance`] has anything to do.
    pub fn is_ready(&self) -> bool {
        self.executor.is_ready()
    }

    /// Runs some of its own program for the step whose turn it is.
    pub fn advance(&mut self) {
        let mut events = Vec::new();
        self.executor.advance(&mut Shards::new(), &mut events);
        let mut events = VecDeque::from(events);
        while let Some(event) = events.pop_front() {
            match event {
                Event::ReadBatch(request) => {
                    let refusal = TensorError::Invalid("only a task can read data".into());
                    events.extend(self.executor.batch_read(request.id, Err(refusal.into())));
                }
                Event::Send(to, transfer) => self.send(to, transfer),
                Event::Failed(key, failure) => {
                    self.outputs.push(AgentOutput::Leader(Report::Failed(key, failure)))
                }
                Event::Done(key, fetches) => {
                    self.staging.entry(key).and_modify(|staging| staging.fetches = fetches);
                    self.staged(key, Place::Agent(self.id()));
                }
            }
        }
        if self.layby.is_clear_ahead() {
            self.send_held();
        }
    }

    /// Whether transfers for standbys are waiting for a later step's, which may never come.
    pub fn is_holding_back(&self) -> bool {
        !self.layby.is_empty()
    }

    /// Sends them now. This is due a few milliseconds after they began to wait.
    pub fn send_held(&mut self) {
        let send = |(peer, transfer)| AgentOutput::Peer(peer, PeerMessage::Transfer(transfer));
        self.outputs.extend(self.layby.take().into_iter().map(send));
    }

    /// Whether a transfer is for a standby, and the next step is here and will want the link as this one did.
    fn can_wait(&self, peer: MachineId, Transfer { key, edge, .. }: &Transfer) -> bool {
        let Some(Staging { plan, .. }) = self.staging.get(key) else { return false };
        self.parts.get(plan).is_some_and(|part| part.mirrored.contains(&(peer, *edge)))
            && self.staging.range(key..).nth(1).is_some_and(|(_, next)| next.plan == *plan)
    }

    fn send(&mut self, to: Place, transfer: Transfer) {
        match to {
            Place::Agent(peer) if self.can_wait(peer, &transfer) => {
                return self.layby.pull_in(peer, transfer);
            }
            Place::Agent(_) => self.layby.passed_by(&transfer),
            Place::Task(_) => {}
        }
        self.outputs.push(match to {
            Place::Agent(peer) => AgentOutput::Peer(peer, PeerMessage::Transfer(transfer)),
            Place::Task(task) => AgentOutput::Task(task.index, ToTask::Transfer(transfer)),
        });
    }

    fn pass_on(&mut self, from: TaskId, to: TaskId, message: StreamMessage) {
        if to.machine != self.id() {
            self.outputs
                .push(AgentOutput::Peer(to.machine, PeerMessage::Stream((from.index, to.index), message)));
        } else if self.task_indices().contains(&to.index) {
            self.outputs.push(AgentOutput::Task(to.index, ToTask::Stream(from, message)));
        }
    }

    fn enter(&mut self, NewEpoch { workspace, epoch, shards }: NewEpoch) {
        if self.executor.enter(workspace, epoch).is_lt() {
            return;
        }
        self.staging.retain(|key, _| key.workspace != workspace || key.epoch == epoch);
        let mut held = vec![Vec::new(); self.tasks.len()];
        for (task, charge) in shards {
            if let Some(held) = held.get_mut(usize::from(task)) {
                held.push(charge);
            }
        }
        let enter = |(task, held)| AgentOutput::Task(task, ToTask::Enter(workspace, epoch, held));
        self.outputs.extend((0..).zip(held).map(enter));
        self.outputs.push(AgentOutput::Leader(Report::Entered(workspace, epoch)));
    }

    fn install(&mut self, Install { id, variables, plan, .. }: Install) {
        let tasks = plan.tasks.iter().map(|(&task, program)| (task, starts_by_itself(program))).collect();
        self.parts.insert(
            id,
            Part {
                parent: plan.parent,
                children: plan.children,
                peers: plan.peers,
                mirrored: plan.mirrored,
                tasks,
            },
        );
        let install =
            |(task, program)| AgentOutput::Task(task, ToTask::Install(id, program, variables.clone()));
        self.outputs.extend(plan.tasks.into_iter().map(install));
        self.executor.install(id, plan.agent, variables);
        self.outputs.push(AgentOutput::Leader(Report::Installed(id)));
    }

    fn launch(&mut self, launch: Launch, feeds: Vec<Tensor>) {
        if self.staging.contains_key(&launch.key) || !self.executor.launch(&launch, feeds) {
            return;
        }
        let (machine, part) = (self.id(), &self.parts[&launch.plan]);
        let mut awaited = vec![Place::Agent(machine)];
        for &child in &part.children {
            awaited.push(Place::Agent(child));
            self.outputs.push(AgentOutput::Peer(child, PeerMessage::Launch(launch.clone())));
        }
        for &(index, wake) in &part.tasks {
            awaited.push(Place::Task(TaskId { machine, index }));
            let output = if wake { AgentOutput::Task } else { AgentOutput::TaskLater };
            self.outputs.push(output(index, ToTask::Launch(launch.clone())));
        }
        self.staging.insert(
            launch.key,
            Staging { plan: launch.plan, parent: part.parent, awaited, fetches: Vec::new() },
        );
    }

    /// Rule: a step commits only when every shard has staged it. The leader hears only from the root, so this
    /// is where that is counted.
    fn staged(&mut self, key: StepKey, by: Place) {
        let Some(staging) = self.staging.get_mut(&key) else { return };
        staging.awaited.retain(|&place| place != by);
        if staging.awaited.is_empty() {
            let Staging { parent, fetches, .. } = self.staging.remove(&key).expect("found above");
            self.outputs.push(match parent {
                Some(parent) => AgentOutput::Peer(parent, PeerMessage::Staged(key)),
                None => AgentOutput::Leader(Report::Staged(key, fetches)),
            });
        }
    }

    fn send_trace(&mut self, workspace: WorkspaceId, trace: TraceId) {
        let machine = self.id();
        let timeline = self.executor.take_timeline(trace, Place::Agent(machine));
        self.outputs.push(AgentOutput::Leader(Report::Timeline(workspace, trace, timeline)));
        for index in self.task_indices() {
            let place = Place::Task(TaskId { machine, index });
            self.outputs.push(AgentOutput::Task(index, ToTask::SendTrace(workspace, trace, place)));
        }
    }

    fn id(&self) -> MachineId {
        self.welcome.as_ref().map(|welcome| welcome.machine).unwrap_or_default()
    }

    fn task_indices(&self) -> std::ops::Range<u16> {
        0..self.tasks.len() as u16
    }

    fn tell_tasks(&mut self, output: fn(u16, ToTask) -> AgentOutput, message: &ToTask) {
        self.outputs.extend(self.task_indices().map(|task| output(task, message.clone())));
    }
}
