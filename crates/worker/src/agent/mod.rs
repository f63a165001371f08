//! An agent's logic: whom it obeys, and where each command and message goes. What it does for a step is in `steps`.

mod backups;
mod crowding;
mod deferred_sends;
mod depot;
mod echoes;
mod fan_ins;
mod guests;
mod kept_plans;
mod piggyback;
mod relay;
mod steps;
mod trailing;
mod waits;

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::NodeId;
use stepwise_program::{Backup, MachineId, Place, Seat, TaskId};
use stepwise_protocol::control::{
    Abort, ChoreError, ChoreOutput, Command, Host, NewEpoch, Report, RoundTrip, Welcome,
};
use stepwise_protocol::coverage::count_work;
use stepwise_protocol::step::Failure;
use stepwise_protocol::{ChangeCount, ClusterId, Incarnation, PlanId, StepKey, Term, TraceId, WorkspaceId};

use self::backups::Backups;
pub use self::crowding::{Crowd, Usage};
use self::deferred_sends::DeferredSends;
pub use self::deferred_sends::LONGEST_DEFERRAL;
pub use self::depot::Depot;
use self::echoes::Echoes;
use self::kept_plans::KeptPlans;
use self::piggyback::Piggyback;
use self::relay::Relaying;
use self::steps::{Part, Staging};
use self::trailing::Trailing;
use crate::executor::{Clock, Executor, Spawner};
use crate::fragments::Reassembly;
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
    /// Take it that the leader has answered a heartbeat, as its relay says.
    LeaderAnswered,
    /// Kill a task and start another, and then call [`Agent::task_started`].
    Restart(u16),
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
    /// The highest that it has been told of, in each cluster that it has been in.
    change_counts: BTreeMap<ClusterId, BTreeMap<WorkspaceId, ChangeCount>>,
    tasks: Vec<TaskState>,
    parts: BTreeMap<PlanId, Part>,
    /// How many of those have each peer. A drain installs a plan for every shard, so no command may go through them all.
    plans_by_peer: BTreeMap<MachineId, usize>,
    kept_plans: KeptPlans,
    staging: BTreeMap<StepKey, Staging>,
    /// The steps that the agent's own program or a guest's has yet to end, each with the last earlier one that writes any of its variables.
    running: BTreeMap<(StepKey, Seat), Option<StepKey>>,
    backups: Backups,
    waits: waits::Waits,
    /// The plan of the last launch, and how many in a row it has had.
    streak: (PlanId, u32),
    executor: Executor,
    echoes: Echoes,
    relaying: Relaying,
    deferred: DeferredSends,
    piggyback: Piggyback,
    trailing: Trailing,
    reassembly: Reassembly,
    depot: Depot,
    outputs: Vec<AgentOutput>,
}

impl Agent {
    /// An agent whose tasks have just started.
    pub fn new(tasks: impl IntoIterator<Item = Incarnation>) -> Self {
        let tasks = tasks.into_iter().map(|incarnation| TaskState { incarnation, resets: 0 }).collect();
        let (parts, staging, executor, echoes, deferred, piggyback) = Default::default();
        Self {
            welcome: None,
            change_counts: BTreeMap::new(),
            tasks,
            parts,
            plans_by_peer: BTreeMap::new(),
            kept_plans: KeptPlans::default(),
            staging,
            running: BTreeMap::new(),
            backups: Backups::default(),
            waits: Default::default(),
            streak: Default::default(),
            executor,
            echoes,
            relaying: Relaying::default(),
            deferred,
            piggyback,
            trailing: Trailing::default(),
            reassembly: Reassembly::default(),
            depot: Depot::default(),
            outputs: Vec::new(),
        }
    }

    /// Gives it a clock to time traced steps by.
    #[must_use]
    pub fn with_clock(mut self, clock: Clock) -> Self {
        self.executor.use_clock(clock);
        self
    }

    /// See [`Executor::use_thresholds`].
    #[must_use]
    pub fn with_thresholds(mut self, thresholds: crate::Thresholds) -> Self {
        self.executor.use_thresholds(thresholds);
        self
    }

    /// See [`Executor::isolate_users`].
    #[must_use]
    pub fn isolating_users(mut self, memory_bytes: usize, spawner: Spawner) -> Self {
        self.executor.isolate_users(memory_bytes, spawner);
        self
    }

    /// Gives it the depot that its machine serves to clients.
    #[must_use]
    pub fn with_depot(self, depot: Depot) -> Self {
        Self { depot, ..self }
    }

    /// Tells it which host it is on.
    #[must_use]
    pub fn on_host(mut self, host: Host) -> Self {
        self.echoes.host = host;
        self
    }

    /// Asks one of its peers for an echo. This is due about ten times a second.
    pub fn request_echo(&mut self) {
        let request = self.echoes.request(self.id(), &self.plan_peers(), self.executor.now());
        self.outputs.extend(request.map(|(peer, message)| AgentOutput::Peer(peer, message)));
    }

    /// The echoes that have come back since the last call.
    pub fn take_round_trips(&mut self) -> Vec<RoundTrip> {
        std::mem::take(&mut self.echoes.round_trips)
    }

    /// What it wants done, in order.
    pub fn outputs(&mut self) -> Vec<AgentOutput> {
        std::mem::take(&mut self.outputs)
    }

    /// The parcels that it keeps for clients.
    pub fn depot(&self) -> &Depot {
        &self.depot
    }

    /// The workspaces that it has entered.
    pub fn workspaces(&self) -> Vec<WorkspaceId> {
        self.executor.epochs().map(|(workspace, _)| workspace).collect()
    }

    /// Whether it holds nothing of any plan or step.
    pub fn is_idle(&self) -> bool {
        self.parts.is_empty()
            && self.kept_plans.is_empty()
            && self.staging.is_empty()
            && self.backups.is_empty()
            && self.depot.is_empty()
            && self.piggyback.is_empty()
            && self.executor.is_empty()
    }

    /// Whether steps of several workspaces are running on this machine.
    pub fn is_shared(&self) -> bool {
        let mut workspaces = self.staging.keys().map(|key| key.workspace);
        workspaces.next().zip(workspaces.next_back()).is_some_and(|(first, last)| first != last)
    }

    /// Whether a step is running, or may yet be launched.
    pub fn is_live(&self, key: StepKey) -> bool {
        self.executor.is_live(key)
    }

    /// Panics if it keeps a run of a step that it knows to have ended. A laggard's memory would then grow with every step.
    pub fn assert_invariants(&self) {
        assert!(self.executor.runs_only_live_steps(), "an agent runs a step that has ended");
    }

    /// Those of all its plans.
    pub fn backups(&self) -> impl Iterator<Item = Backup> {
        self.parts.values().flat_map(|part| part.plan.repeats.backups.iter().copied())
    }

    /// The machines that it needs links to.
    pub fn peers(&self) -> BTreeSet<MachineId> {
        self.plan_peers().into_iter().chain(self.relaying.peers()).collect()
    }

    fn plan_peers(&self) -> BTreeSet<MachineId> {
        self.plans_by_peer.keys().inspect(|_| count_work(1)).copied().collect()
    }

    /// A leader has accepted the machine. False if it seems a deposed one, which must be told
    /// [`Report::Superseded`] and hung up on.
    #[must_use]
    pub fn welcome(&mut self, welcome: Welcome) -> bool {
        match &self.welcome {
            Some(last) if last.cluster == welcome.cluster && last.term > welcome.term => return false,
            Some(last) if last.cluster != welcome.cluster => {
                // Ids and versions start again in another cluster, so nothing held here means anything. The
                // change counts stay, since an old disk could bring their cluster back and take this incarnation for its witness.
                self.executor.forget_epochs();
                self.kept_plans = KeptPlans::default();
                self.outputs.extend(self.task_indices().map(AgentOutput::Restart));
            }
            Some(_) => {
                let change_counts = self.change_counts().clone().into_iter().collect();
                let progress = Report::Progress(self.executor.progress(), change_counts);
                self.outputs.push(AgentOutput::Leader(progress));
                self.outputs.extend(self.kept_plans.report().map(AgentOutput::Leader));
            }
            None => {}
        }
        self.tell_tasks(AgentOutput::TaskLater, &ToTask::Store(welcome.store.clone(), welcome.identity));
        self.welcome = Some(welcome);
        true
    }

    /// Tells the tasks that the machine will stop after this long.
    pub fn give_notice(&mut self, length: std::time::Duration) {
        self.tell_tasks(AgentOutput::Task, &ToTask::Notice(length));
    }

    /// The term of the last leader that it accepted.
    pub fn term(&self) -> Option<Term> {
        self.welcome.as_ref().map(|welcome| welcome.term)
    }

    /// The connection to the leader has ended.
    pub fn leader_lost(&mut self) {
        self.executor.reset();
        for Part { plan, stamp, .. } in std::mem::take(&mut self.parts).into_values() {
            if let Some((workspace, stamp)) = stamp {
                self.kept_plans.keep(workspace, stamp, self.id(), plan);
            }
        }
        self.plans_by_peer.clear();
        self.relaying = Relaying::default();
        self.staging.clear();
        self.running.clear();
        (self.backups, self.waits) = Default::default();
        self.depot.clear();
        self.deferred = Default::default();
        self.piggyback = Piggyback::default();
        self.trailing = Trailing::default();
        self.reassembly = Reassembly::default();
        self.tasks.iter_mut().for_each(|task| task.resets += 1);
        self.tell_tasks(AgentOutput::Task, &ToTask::Reset);
    }

    /// A new, empty process has taken a task's place. The leader learns of it from the next heartbeat.
    pub fn task_started(&mut self, index: u16, incarnation: Incarnation) {
        self.tasks[usize::from(index)] = TaskState { incarnation, resets: 0 };
        let store = self.welcome.iter().map(|welcome| ToTask::Store(welcome.store.clone(), welcome.identity));
        let epochs =
            self.executor.epochs().map(|(workspace, epoch)| ToTask::Enter(workspace, epoch, Vec::new()));
        self.outputs.extend(store.chain(epochs).map(|message| AgentOutput::Task(index, message)));
    }

    /// Obeys the leader. Commands that concern only the connection or the process are the caller's.
    pub fn command(&mut self, command: Command) {
        match command {
            Command::Ping => self.outputs.push(AgentOutput::Leader(Report::Alive)),
            Command::Padding(bytes) => self.outputs.push(AgentOutput::Leader(Report::Padding(bytes))),
            Command::ForgetKeptPlans(workspace) => self.kept_plans.forget(workspace),
            Command::Relay(role) => self.relaying.assume(role),
            Command::PongMembers(members) => self
                .outputs
                .extend(members.into_iter().map(|member| AgentOutput::Peer(member, PeerMessage::Pong))),
            Command::Enter(epoch) => self.enter(epoch),
            Command::Abort(abort) => self.abort(abort),
            Command::ForgetWorkspace(workspace) => drop(self.change_counts().remove(&workspace)),
            Command::Witness(workspace, change_count) => {
                let highest = self.change_counts().entry(workspace).or_default();
                *highest = change_count.max(*highest);
                self.outputs.push(AgentOutput::Leader(Report::Witnessed(workspace, change_count)));
            }
            Command::Install(install) => self.install(*install),
            Command::Uninstall(_, plan) => self.uninstall(plan),
            Command::Launch(launch, fed) => {
                let feeds = self.depot.feeds(fed).expect("a parcel is discarded only after its launches");
                self.launch(launch, feeds)
            }
            Command::Expect(_, number, layouts) => {
                self.outputs.push(AgentOutput::Leader(self.depot.expect(number, layouts)))
            }
            Command::Discard(_, parcel) => self.depot.discard(parcel),
            Command::Forward(_, request) => {
                let (answer, report) = self.depot.serve(request);
                self.outputs
                    .extend(report.into_iter().chain([Report::Forwarded(answer)]).map(AgentOutput::Leader));
            }
            Command::Advance(workspace, epoch, watermark) => {
                if self.executor.commit(workspace, epoch, &watermark) {
                    self.tell_tasks(AgentOutput::TaskLater, &ToTask::Advance(workspace, epoch, watermark));
                    self.drop_passed_steps();
                }
            }
            Command::Chore(order) | Command::Preload(order) => {
                let order = self.depot.note_order(order);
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
            | Command::Remember(_)
            | Command::GrantUpload(_)
            | Command::RevokeUpload(_)
            | Command::ShareStore(_)
            | Command::Consign(..)
            | Command::Relax(_)
            | Command::Masters(_)
            | Command::Ready
            | Command::Shutdown => {}
        }
    }

    /// Hears from another agent.
    pub fn peer_said(&mut self, peer: MachineId, message: PeerMessage) {
        match message {
            PeerMessage::Launch(launch) => self.launch(*launch, Vec::new()),
            PeerMessage::Transfer(transfer) => self.deliver(Some(peer), transfer),
            PeerMessage::Fragment(head, tensors) if self.executor.is_live(head.key) => {
                let key = head.key;
                match self.reassembly.add(peer, *head, &tensors) {
                    Ok(whole) => whole.into_iter().for_each(|transfer| self.deliver(Some(peer), transfer)),
                    Err(error) => {
                        let failure = Failure::new(NodeId(u32::MAX), error);
                        self.outputs.push(AgentOutput::Leader(Report::Failed(key, failure)));
                    }
                }
            }
            PeerMessage::Fragment(..)
            | PeerMessage::SideLinkTo(_)
            | PeerMessage::Offer(_)
            | PeerMessage::Grant(..) => {}
            PeerMessage::Awake(backup, keys) => self.hear_awake(backup, keys),
            PeerMessage::Staged(key) => self.staged(key, Place::Agent(peer)),
            PeerMessage::Stream((from, to), message) => {
                self.pass_on(
                    TaskId { machine: peer, index: from },
                    TaskId { machine: self.id(), index: to },
                    message,
                );
            }
            PeerMessage::Heartbeat(health) => self.relaying.gather(peer, *health, self.executor.now()),
            PeerMessage::Pong => {
                self.outputs.extend(self.relaying.note_answer(peer).then_some(AgentOutput::LeaderAnswered))
            }
            PeerMessage::EchoRequest(stamp, _) => {
                self.outputs.push(AgentOutput::Peer(peer, PeerMessage::Echo(stamp, self.echoes.host.id)))
            }
            PeerMessage::Echo(stamp, host) => self.echoes.echoed(peer, host, stamp, self.executor.now()),
        }
    }

    /// Hears from the current life of one of its tasks.
    pub fn task_said(&mut self, index: u16, message: FromTask) {
        let task = &mut self.tasks[usize::from(index)];
        let report = match message {
            FromTask::Reset => return task.resets = task.resets.saturating_sub(1),
            _ if task.resets > 0 => return,
            FromTask::Transfer(transfer) => return self.deliver(None, transfer),
            FromTask::Staged(key) => {
                return self.staged(key, Place::Task(TaskId { machine: self.id(), index }));
            }
            FromTask::Stream(to, message) => {
                return self.pass_on(TaskId { machine: self.id(), index }, to, message);
            }
            FromTask::Failed(key, failure) => Report::Failed(key, self.in_task(index, failure)),
            FromTask::GuestEnded(_, _, None) => return,
            FromTask::GuestEnded(key, seat, Some(failure)) => {
                return self.guest_failed(key, seat, self.in_task(index, failure));
            }
            FromTask::Timeline(workspace, trace, timeline) => Report::Timeline(workspace, trace, timeline),
            FromTask::Loading(chore, thousandths) => Report::Loading(chore, thousandths),
            FromTask::Occupancy(workspace, shards) => Report::Occupancy(index, workspace, shards),
            FromTask::Backlog(backlog) => Report::Backlog(index, backlog),
            FromTask::UnfinishedCopies(copies) => Report::UnfinishedCopies(copies),
            FromTask::Saving(chore, progress) => Report::Saving(chore, progress),
            FromTask::Chore(chore, outcome) => self.depot.chore_ended(chore, outcome),
            FromTask::Rows(chore, mut rows) => {
                self.depot.chore_ended(chore, rows.pop().map(ChoreOutput::Rows).ok_or(ChoreError::Gone))
            }
            FromTask::Holding(workspace, epoch, missing) => {
                Report::Holding { task: index, incarnation: task.incarnation, workspace, epoch, missing }
            }
        };
        self.outputs.push(AgentOutput::Leader(report));
    }

    fn in_task(&self, index: u16, mut failure: Failure) -> Failure {
        failure.shortage.iter_mut().for_each(|it| it.task = Some(TaskId { machine: self.id(), index }));
        failure
    }

    fn pass_on(&mut self, from: TaskId, to: TaskId, message: StreamMessage) {
        if to.machine != self.id() {
            self.outputs
                .push(AgentOutput::Peer(to.machine, PeerMessage::Stream((from.index, to.index), message)));
        } else if self.task_indices().contains(&to.index) {
            self.outputs.push(AgentOutput::Task(to.index, ToTask::Stream(from, message)));
        }
    }

    /// Those of the cluster that it is in.
    fn change_counts(&mut self) -> &mut BTreeMap<WorkspaceId, ChangeCount> {
        let cluster = self.welcome.as_ref().map(|welcome| welcome.cluster);
        self.change_counts.entry(cluster.unwrap_or_default()).or_default()
    }

    fn enter(&mut self, NewEpoch { workspace, epoch, shards }: NewEpoch) {
        if self.executor.enter(workspace, epoch).is_lt() {
            return;
        }
        self.drop_ended_steps();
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

    fn abort(&mut self, abort: Box<Abort>) {
        if !self.executor.abort(&abort) {
            return;
        }
        self.drop_ended_steps();
        let answer = Report::Aborted(abort.last.workspace, abort.last.epoch);
        self.tell_tasks(AgentOutput::Task, &ToTask::Abort(abort));
        self.outputs.push(AgentOutput::Leader(answer));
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

#[cfg(test)]
mod tests {
    use stepwise_program::MachinePlan;
    use stepwise_protocol::Epoch;
    use stepwise_protocol::control::{Install, InstalledPart};
    use stepwise_protocol::coverage::take_work;

    use super::*;

    const WORKSPACE: WorkspaceId = WorkspaceId(0);

    /// Welcomes the agent to a cluster, and gives the change counts that it then reports.
    fn testimony(agent: &mut Agent, cluster: u64) -> Option<Vec<(WorkspaceId, ChangeCount)>> {
        let (term, machine, store, leader, masters) = Default::default();
        assert!(agent.welcome(Welcome {
            cluster: ClusterId(cluster),
            term,
            machine,
            store,
            identity: None,
            leader,
            masters,
            consigns: true,
        }));
        std::mem::take(&mut agent.outputs).into_iter().find_map(|output| match output {
            AgentOutput::Leader(Report::Progress(_, change_counts)) => Some(change_counts),
            _ => None,
        })
    }

    #[test]
    fn the_streams_of_a_drain_cost_an_agent_work_in_proportion_to_their_number() {
        const STREAMS: u64 = 2000;
        let (mut agent, peer) = (Agent::new([]), |id: u64| MachineId((id % 2) as _));
        take_work();
        for id in 0..STREAMS {
            let plan = MachinePlan { peers: vec![peer(id)], ..MachinePlan::default() };
            let (plan, (variables, addresses, stamp)) =
                (InstalledPart::Whole(plan.into()), Default::default());
            let install = Install { workspace: WORKSPACE, id: PlanId(id), variables, plan, addresses, stamp };
            agent.command(Command::Install(Box::new(install)));
            assert!(agent.peers().contains(&peer(id)));
        }
        for id in 0..STREAMS {
            agent.command(Command::Uninstall(WORKSPACE, PlanId(id)));
            assert_eq!(agent.peers(), (id + 1..STREAMS).take(2).map(peer).collect());
        }
        assert!((STREAMS..=4 * STREAMS).contains(&take_work()));
    }

    #[test]
    fn a_witness_forgets_a_change_count_only_when_its_workspace_is_buried() {
        let mut agent = Agent::new([]);
        assert_eq!(testimony(&mut agent, 1), None);
        agent.command(Command::Witness(WORKSPACE, ChangeCount(7)));
        agent.command(Command::Enter(NewEpoch {
            workspace: WORKSPACE,
            epoch: Epoch(u64::MAX),
            shards: vec![],
        }));
        assert_eq!([2, 2, 1].map(|cluster| testimony(&mut agent, cluster)), [None, Some(vec![]), None]);
        assert_eq!(testimony(&mut agent, 1), Some(vec![(WORKSPACE, ChangeCount(7))]));
        agent.command(Command::ForgetWorkspace(WORKSPACE));
        assert_eq!(testimony(&mut agent, 1), Some(vec![]));
    }
}
