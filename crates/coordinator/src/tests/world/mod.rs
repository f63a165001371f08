//! A log, a store and some agents that answer a coordinator at once, unless a test holds them back.
//!
//! The agents compute nothing. They keep only which versions each shard has had.

pub mod backups;
mod effects;
mod leaves;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use stepwise_graph::{Constraint, Graph, Initializer, Op, Step, TaskKind, TensorType, UpdateKind, Variable};
use stepwise_ledger::manifest::{FENCES, MANIFESTS};
use stepwise_ledger::{Ledger, Record};
use stepwise_program::{MachineId, MachinePlan, Placer, TaskSpec};
use stepwise_protocol::client::{
    CallId, CompiledId, Error, Open, Progress, Reply, Request, SessionId, Submit,
};
use stepwise_protocol::control::{
    Abort, Chore, ChoreError, ChoreOrder, ChoreOutput, Command, Health, Host, InstalledPart, Join, Liveness,
    Memo, NewEpoch, Recipe, Report, SaveOrder, SlowLink, TaskHealth,
};
use stepwise_protocol::deadline::{CallKind, Waiter};
use stepwise_protocol::step::Launch;
use stepwise_protocol::upload::UploadId;
use stepwise_protocol::{
    ChangeCount, ClusterId, Generation, Incarnation, Part, Rows, ShardId, StepNumber, Term, Version,
    WorkspaceId,
};
use stepwise_tensor::{DType, Tensor};
use stepwise_trace::downtime::Downtime;

use crate::{ConnectionId, Coordinator, Effect, Input, Leadership, Settings, StoreCall, StoreOutput, TICK};

/// The machines: one parameter task on each of the first two, and one compute task on the third.
pub const PARAMETER: usize = 0;
pub const COMPUTE: usize = 2;

pub type Outcome = Result<Reply, Error>;
pub type StoreHook = Box<dyn FnMut(&StoreCall, &mut BTreeMap<String, Vec<u8>>)>;

#[derive(Default)]
pub struct Agent {
    pub connection: Option<ConnectionId>,
    pub zone: &'static str,
    pub address: &'static str,
    pub is_silent: bool,
    pub is_deaf: bool,
    /// It is a spare compute machine, which `leaves` adds to plans.
    pub is_leaf: bool,
    /// How many it has been sent.
    pub commands: usize,
    /// While its link is thin, the passes of streams to it wait here.
    pub passes: Option<Vec<ChoreOrder>>,
    /// Whether it has been told that it is ready, and that it may stop.
    pub is_ready: bool,
    pub is_released: bool,
    /// What it tells the next leader that welcomes it.
    pub news: Vec<Report>,
    /// While it is stalled, its reports wait here.
    pub stalled: Option<Vec<Report>>,
    pub unreachable: Vec<MachineId>,
    /// What it says of its task.
    pub liveness: Liveness,
    pub is_overdue: bool,
    /// Its task never says which shards it holds in a new epoch.
    pub is_slow_to_enter: bool,
    /// It never says that it has a plan.
    pub is_slow_to_install: bool,
    /// It leaves the test to answer a ping that is behind padding.
    pub has_thin_link: bool,
    pub is_behind_padding: bool,
    /// If set, padding waits here for the test to return it.
    pub padding: Option<Vec<Vec<u8>>>,
    /// What it has seen of its own halts.
    pub downtime: Downtime,
    /// The last lease that it was given for each upload.
    pub leases: BTreeMap<UploadId, Duration>,
    pub task_lag: Duration,
    pub wake_delay: Duration,
    /// What each of its heartbeats says that its steps have waited for.
    pub waits: Vec<stepwise_protocol::control::Wait>,
    pub slow_link: Option<SlowLink>,
    pub plans: BTreeSet<stepwise_protocol::PlanId>,
    /// Those of its newest plan.
    pub peers: Vec<MachineId>,
    /// The life of a second task, which is too small for any work, if it has one.
    pub idle_life: Option<u64>,
    life: u64,
    /// The life of the agent itself, and the cluster that last welcomed it.
    boots: u64,
    cluster: Option<ClusterId>,
    pub memo: Option<Box<Memo>>,
    pub is_of_protocol_11: bool,
    pub last_abort: Option<Box<Abort>>,
    pub change_counts: BTreeMap<WorkspaceId, ChangeCount>,
    versions: BTreeMap<(WorkspaceId, ShardId), BTreeSet<Version>>,
}

pub struct World {
    /// The newest version of the log that every master reads, which each new leader is told.
    pub log_version: u16,
    pub coordinator: Coordinator,
    pub ledger: Ledger,
    pub settings: Settings,
    pub now: Duration,
    last_id: u64,
    bootstrap: u64,
    /// The address of its only master.
    pub address: String,
    pub agents: Vec<Agent>,
    pub store: BTreeMap<String, Vec<u8>>,
    /// It is called before each of the leader's calls takes effect, and may change the store.
    pub before_store_call: Option<StoreHook>,
    /// It fails every call of the leader's after this many more.
    pub store_calls_left: Option<usize>,
    pub store_is_down: bool,
    pub has_many_hosts: bool,
    /// It answers none of the leader's calls.
    pub store_is_hung: bool,
    /// It can be read and fenced, and takes no manifest.
    pub store_is_full: bool,
    /// It fails every deletion.
    pub refuses_deletions: bool,
    /// The objects whose paths start with this are too large to read.
    pub unreadable: Option<&'static str>,
    /// Every read of those whose paths start with this fails, as on a bad sector.
    pub failing: Option<&'static str>,
    /// While the log is stalled, records wait here and leadership is not confirmed.
    pub stalled: Option<Vec<Record>>,
    /// Leadership is not confirmed, though records commit.
    pub is_slow_to_confirm: bool,
    /// While steps are held, their launches wait here.
    pub launches: Option<VecDeque<Launch>>,
    /// While saves are held, their chores wait here.
    pub saves: Option<Vec<(usize, ChoreOrder)>>,
    /// And the same for loads and imports.
    pub loads: Option<Vec<(usize, ChoreOrder)>>,
    /// Tasks give back so many more reads for want of room.
    pub crowded_reads: usize,
    /// While listings of all the manifests are slow, their answers wait here.
    pub listings: Option<Vec<Input>>,
    /// The calls to the store that this picks wait in `held_calls`.
    pub holds_call: fn(&StoreCall) -> bool,
    pub held_calls: Vec<Effect>,
    /// While the planner is slow, its answers wait here.
    pub plans: Option<Vec<Input>>,
    /// No task answers when it is told to read a part back.
    pub loses_verifications: bool,
    /// No pass of a stream ever ends.
    pub holds_copies: bool,
    /// Whether the pass that would seal a new copy fails.
    pub fails_last_passes: bool,
    pub chores: Vec<ChoreOrder>,
    /// The preloads and their cancellations, with their machines.
    pub preloads: Vec<(usize, ChoreOrder)>,
    /// Every record that the log has taken at once.
    pub records: Vec<Record>,
    /// The connections that the leader has hung up on, which ends their calls.
    pub closed: Vec<ConnectionId>,
    pub largest_reply_bytes: usize,
    /// By the real clock, for benchmarks.
    pub longest_turn: Duration,
    replies: BTreeMap<(ConnectionId, CallId), Outcome>,
    inputs: VecDeque<Input>,
}

/// A session, as its client remembers it.
#[derive(Clone)]
pub struct Client {
    pub connection: ConnectionId,
    pub open: Open,
    pub user: Option<String>,
    pub streak: u64,
    last_call: CallId,
}

/// Adds a feed to a variable of two shards, and fetches the feed.
pub fn adding(name: &str, init: Tensor, rows: usize) -> Step {
    adding_with_copies(name, init, rows, 1)
}

pub fn adding_with_copies(name: &str, init: Tensor, rows: usize, copies: u32) -> Step {
    adding_to(name, init, rows, copies, Constraint::default())
}

pub fn adding_on(name: &str, constraint: Constraint) -> Step {
    adding_to(name, Tensor::scalar(0i64), 4, 1, constraint)
}

fn adding_to(name: &str, init: Tensor, rows: usize, copies: u32, constraint: Constraint) -> Step {
    let (mut graph, origin) = (Graph::default(), Default::default());
    let (dtype, init) = (DType::I64, Initializer::Value(init));
    let variable = Variable {
        name: name.into(),
        dtype,
        shape: vec![rows],
        shards: 2,
        cuts: Default::default(),
        copies,
        role: Default::default(),
        occupancy: Default::default(),
        is_elastic: false,
        init,
        constraint,
        origin,
    };
    let variable = graph.declare(variable).unwrap();
    let input = Op::Input { name: "x".into(), ty: TensorType::fixed(dtype, &[]) };
    let x = graph.add(input, &[], Default::default()).unwrap().into();
    let update = graph.add(Op::Update(variable, UpdateKind::Add), &[x], Default::default()).unwrap();
    Step::prune(&graph, &[], &[x], &[update]).unwrap()
}

pub fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

impl World {
    pub fn new() -> Self {
        Self::with_log_version(stepwise_ledger::LOG_VERSION)
    }

    pub fn with_log_version(log_version: u16) -> Self {
        let mut world = Self {
            log_version,
            coordinator: Coordinator::new(
                Ledger::default(),
                leadership(0),
                Settings::default(),
                Duration::ZERO,
            ),
            ledger: Ledger::default(),
            settings: Settings::default(),
            now: Duration::ZERO,
            last_id: 0,
            bootstrap: 0,
            address: "master".into(),
            agents: (0..3).map(|_| Agent::default()).collect(),
            store: BTreeMap::new(),
            before_store_call: None,
            store_calls_left: None,
            store_is_down: false,
            has_many_hosts: false,
            store_is_hung: false,
            store_is_full: false,
            refuses_deletions: false,
            unreadable: None,
            failing: None,
            stalled: None,
            is_slow_to_confirm: false,
            launches: None,
            saves: None,
            crowded_reads: 0,
            loads: None,
            listings: None,
            holds_call: |_| false,
            held_calls: Vec::new(),
            plans: None,
            loses_verifications: false,
            holds_copies: false,
            fails_last_passes: false,
            chores: Vec::new(),
            preloads: Vec::new(),
            records: Vec::new(),
            closed: Vec::new(),
            largest_reply_bytes: 0,
            longest_turn: Duration::ZERO,
            replies: BTreeMap::new(),
            inputs: VecDeque::new(),
        };
        world.elect();
        world
    }

    /// A new leader starts from a snapshot of the ledger, and the agents that were connected find it.
    pub fn elect(&mut self) {
        let is_first = self.last_id == 0;
        let snapshot = postcard::to_stdvec(&self.ledger).unwrap();
        let (ledger, term) = (postcard::from_bytes(&snapshot).unwrap(), self.fresh_id());
        let (address, masters) = (self.address.clone(), vec![self.address.clone()]);
        let leadership = Leadership { bootstrap: self.bootstrap, address, masters, ..leadership(term) };
        self.coordinator = Coordinator::new(ledger, leadership, self.settings.clone(), self.now);
        self.inputs.clear();
        self.inputs.push_back(Input::LogVersion(self.log_version));
        self.held_calls.clear();
        self.stalled = None;
        self.launches.iter_mut().for_each(VecDeque::clear);
        let mut machines: Vec<_> = (0..self.agents.len()).collect();
        machines.retain(|&machine| self.agents[machine].connection.take().is_some() || is_first);
        machines.into_iter().for_each(|machine| self.send_join(machine));
        self.settle();
    }

    /// All the masters start again, from disks that hold this.
    pub fn resume(&mut self, disks: Ledger) {
        (self.ledger, self.bootstrap) = (disks, self.bootstrap + 1);
        self.elect();
    }

    /// Another set of masters, with no log and with agents of its own, starts at this address on a copy of the store.
    pub fn second_cluster(&self, address: &str) -> Self {
        let mut world = Self::new();
        (0..world.agents.len()).for_each(|machine| world.reboot(machine));
        (world.store, world.ledger, world.address) = (self.store.clone(), Ledger::default(), address.into());
        // Its seeds are then none of this one's.
        world.last_id = self.last_id << 16;
        world.elect();
        world
    }

    /// Gives the agents a workspace's shards under another id too.
    pub fn copy_shards(&mut self, from: WorkspaceId, to: WorkspaceId) {
        for Agent { versions, .. } in &mut self.agents {
            let own = versions.iter().filter(|((workspace, _), _)| *workspace == from);
            versions.extend(Vec::from_iter(own.map(|(&(_, shard), held)| ((to, shard), held.clone()))));
        }
    }

    /// The machine forgets everything. Only the next leader hears of it.
    pub fn reboot(&mut self, machine: usize) {
        let Agent { connection, boots, life, .. } = self.agents[machine];
        self.agents[machine] = Agent { connection, boots: boots + 1, life: life + 1, ..Agent::default() };
    }

    pub fn join(&mut self, machine: usize) {
        self.send_join(machine);
        self.settle();
    }

    /// Another life of a machine's agent asks to join under its name. Says whether it was let in.
    pub fn admits_namesake(&mut self, machine: usize, incarnation: Incarnation) -> bool {
        let (connection, join) = (ConnectionId(self.fresh_id()), self.introduction(machine));
        self.input(Input::Report(connection, Report::Join(Box::new(Join { incarnation, ..join }))));
        !self.closed.contains(&connection)
    }

    pub fn disconnect(&mut self, machine: usize) {
        let connection = self.agents[machine].connection.take().unwrap();
        self.input(Input::Disconnected(connection));
    }

    pub fn restart_task(&mut self, machine: usize) {
        self.agents[machine].life += 1;
        self.agents[machine].versions.clear();
        self.launches.iter_mut().for_each(VecDeque::clear);
        self.report(machine, Report::Heartbeat(self.health(machine)));
    }

    pub fn report(&mut self, machine: usize, report: Report) {
        self.queue_report(machine, report);
        self.settle();
    }

    /// Delivers what a stalled machine has had to say.
    pub fn wake(&mut self, machine: usize) {
        let reports = self.agents[machine].stalled.take().into_iter().flatten();
        reports.for_each(|report| self.report(machine, report));
    }

    pub fn input(&mut self, input: Input) {
        self.inputs.push_back(input);
        self.settle();
    }

    pub fn pass(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / TICK.as_millis() {
            self.now += TICK;
            let running = self.agents.iter_mut().filter(|agent| agent.stalled.is_none());
            running.for_each(|agent| agent.downtime.note_wake(TICK, Duration::ZERO));
            (0..self.agents.len()).for_each(|at| self.queue_report(at, Report::Heartbeat(self.health(at))));
            self.input(Input::Tick);
        }
    }

    pub fn release_log(&mut self) {
        self.stalled.take().into_iter().flatten().for_each(|record| self.perform(Effect::Propose(record)));
        self.input(Input::Confirmed);
    }

    /// Commits these records, though the log stays stalled.
    pub fn apply(&mut self, records: Vec<Record>) {
        self.inputs.extend(records.iter().map(|record| Input::Applied(self.ledger.apply(record))));
        self.settle();
    }

    pub fn release_saves(&mut self) {
        self.saves.take().into_iter().flatten().for_each(|(machine, order)| self.chore(machine, order));
        self.settle();
    }

    pub fn release_passes(&mut self, machine: usize) {
        self.agents[machine].passes.take().into_iter().flatten().for_each(|order| self.chore(machine, order));
        self.settle();
    }

    pub fn release_loads(&mut self) {
        self.loads.take().into_iter().flatten().for_each(|(machine, order)| self.chore(machine, order));
        self.settle();
    }

    /// Performs the calls that are held now. Those that follow from them are held in their turn.
    pub fn release_calls(&mut self) {
        let holds_call = std::mem::replace(&mut self.holds_call, |_| false);
        std::mem::take(&mut self.held_calls).into_iter().for_each(|call| self.perform(call));
        self.holds_call = holds_call;
        self.settle();
    }

    /// Has a call that was held take effect, and gives its answer, which the leader has yet to hear.
    pub fn perform_unheard(&mut self, call: Effect) -> Input {
        let holds_call = std::mem::replace(&mut self.holds_call, |_| false);
        self.perform(call);
        self.holds_call = holds_call;
        self.inputs.pop_back().expect("the store answers")
    }

    pub fn release_listings(&mut self) {
        self.inputs.extend(self.listings.take().into_iter().flatten());
        self.settle();
    }

    pub fn release_plans(&mut self) {
        self.inputs.extend(self.plans.take().into_iter().flatten());
        self.settle();
    }

    pub fn take_launches(&mut self) -> Vec<Launch> {
        self.launches.replace(VecDeque::new()).unwrap_or_default().into()
    }

    /// Whether a machine has been told to drop this attempt, within its epoch.
    pub fn has_aborted(&self, key: stepwise_protocol::StepKey) -> bool {
        self.agents.iter().filter_map(|agent| agent.last_abort.as_ref()).any(|abort| abort.has_ended(key))
    }

    pub fn stage(&mut self, launch: &Launch) {
        self.queue_staged(launch);
        self.settle();
    }

    /// Opens a session on the workspace "w" and compiles a step that adds to "v".
    pub fn client(&mut self, run: &str) -> Client {
        let mut client = self.stranger(run, None);
        self.reconnect(&mut client);
        client
    }

    pub fn stranger(&mut self, run: &str, user: Option<&str>) -> Client {
        let (workspace, session) = ("w".into(), SessionId(self.fresh_id()));
        let open = Open {
            workspace,
            owner: None,
            run: run.into(),
            is_named: false,
            session,
            attempt: 0,
            generation: None,
            seen: StepNumber(0),
            identity: None,
        };
        Client {
            connection: ConnectionId(0),
            open,
            user: user.map(Into::into),
            streak: 0,
            last_call: CallId(2),
        }
    }

    /// A connection that opens no session.
    pub fn connection_of(&mut self, user: Option<&str>) -> Client {
        let client = Client { connection: ConnectionId(self.fresh_id()), ..self.stranger("run", user) };
        self.input(Input::ClientConnected(client.connection, client.user.clone()));
        client
    }

    pub fn send_open(&mut self, client: &mut Client) -> CallId {
        client.connection = ConnectionId(self.fresh_id());
        client.open.attempt += 1;
        self.input(Input::ClientConnected(client.connection, client.user.clone()));
        self.send_as(client, CallId(1), Request::Open(client.open.clone()));
        CallId(1)
    }

    pub fn open(&mut self, client: &mut Client) -> Outcome {
        let call = self.send_open(client);
        self.wait(client, call).inspect(|reply| {
            let Reply::Opened { generation, identity, .. } = reply else { panic!("{reply:?}") };
            client.open.generation = Some(*generation);
            client.open.identity = Some(identity.clone());
        })
    }

    pub fn reconnect(&mut self, client: &mut Client) {
        self.open(client).unwrap();
        let step = Box::new(adding("v", Tensor::scalar(0i64), 4));
        self.send_as(client, CallId(2), Request::Compile(CompiledId(0), step, Placer::Cost));
    }

    pub fn send_as(&mut self, client: &Client, call: CallId, request: Request) {
        self.input(Input::Request(client.connection, call, request));
    }

    pub fn send(&mut self, client: &mut Client, request: Request) -> CallId {
        client.last_call = client.last_call.next();
        self.send_as(client, client.last_call, request);
        client.last_call
    }

    /// The leader takes in all these requests before it acts on any.
    pub fn send_together<const N: usize>(
        &mut self,
        client: &mut Client,
        requests: [Request; N],
    ) -> [CallId; N] {
        let calls = requests.map(|request| {
            client.last_call = client.last_call.next();
            self.inputs.push_back(Input::Request(client.connection, client.last_call, request));
            client.last_call
        });
        self.settle();
        calls
    }

    pub fn submit(&mut self, client: &mut Client, key: &str) -> CallId {
        self.send(client, step(key, 1, client.streak))
    }

    pub fn reply(&mut self, client: &Client, call: CallId) -> Option<Outcome> {
        self.replies.remove(&(client.connection, call))
    }

    /// Lets time pass until there is an answer, as there must be within 30 seconds.
    pub fn wait(&mut self, client: &Client, call: CallId) -> Outcome {
        let began = self.now;
        loop {
            match self.reply(client, call) {
                Some(outcome) => return outcome,
                None => assert!(self.now - began < seconds(30), "call {call} hangs"),
            }
            self.pass(TICK);
        }
    }

    pub fn call(&mut self, client: &mut Client, request: Request) -> Outcome {
        let call = self.send(client, request);
        self.wait(client, call)
    }

    pub fn progress(&mut self, client: &mut Client) -> Progress {
        let Ok(Reply::Progress(progress)) = self.call(client, Request::Ping) else {
            panic!("it has no session")
        };
        progress
    }

    /// How long the leader says that a call has been stalled, or would have been if it had been made at the start.
    pub fn stalled_for(&mut self, client: &mut Client, call: CallId) -> Duration {
        let Progress { stalls, now, .. } = self.progress(client);
        stalls.stalled_for(Waiter { call, began: Duration::ZERO, kind: CallKind::Step }, now)
    }

    /// Runs a step, and gives its number.
    pub fn run(&mut self, client: &mut Client, key: &str) -> Result<u64, Error> {
        let step = number(self.call(client, step(key, 1, client.streak)))?;
        client.open.seen = client.open.seen.max(StepNumber(step));
        Ok(step)
    }

    pub fn acknowledge(&mut self, client: &mut Client, generation: Generation) {
        self.call(client, Request::Acknowledge(generation)).unwrap();
        client.open.generation = Some(generation);
    }

    pub fn history(&mut self, client: &mut Client) -> Vec<String> {
        let Ok(Reply::History(steps)) = self.call(client, Request::History(StepNumber(0))) else { panic!() };
        steps.into_iter().map(|(_, key)| key).collect()
    }

    /// All that the leader remembers.
    pub fn dump(&self) -> String {
        format!("{:?}", self.coordinator)
    }

    pub fn fresh_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn health(&self, machine: usize) -> Health {
        let Agent { life, liveness, is_overdue, .. } = self.agents[machine];
        let task =
            TaskHealth { incarnation: Incarnation(life), liveness, is_overdue, ..TaskHealth::default() };
        let idle = self.agents[machine].idle_life.map(Incarnation);
        let idle = idle.map(|incarnation| TaskHealth { incarnation, ..TaskHealth::default() });
        Health {
            tasks: [task].into_iter().chain(idle).collect(),
            is_halting: self.agents[machine].downtime.is_mostly_down(),
            task_lag: self.agents[machine].task_lag,
            wake_delay: self.agents[machine].wake_delay,
            waits: self.agents[machine].waits.clone(),
            slow_link: self.agents[machine].slow_link,
            unreachable: self.agents[machine].unreachable.clone(),
            ..Health::default()
        }
    }

    fn send_join(&mut self, machine: usize) {
        self.agents[machine].connection = Some(ConnectionId(self.fresh_id()));
        self.queue_report(machine, Report::Join(Box::new(self.introduction(machine))));
    }

    pub fn introduction(&self, machine: usize) -> Join {
        let is_leaf = self.agents[machine].is_leaf;
        let kind = if machine == COMPUTE || is_leaf { TaskKind::Compute } else { TaskKind::Parameter };
        let task = TaskSpec {
            name: format!("task-{machine}"),
            kind,
            speed: 1.0,
            disk_bytes: 0,
            memory_bytes: 1 << 30,
        };
        let idle = TaskSpec {
            disk_bytes: 0,
            name: format!("idle-{machine}"),
            kind: TaskKind::Compute,
            speed: 1e-6,
            memory_bytes: 1,
        };
        Join {
            host: Host { id: if self.has_many_hosts { machine as u64 } else { 0 }, ..Host::default() },
            name: format!("machine-{machine}"),
            incarnation: Incarnation(self.agents[machine].boots),
            address: self.agents[machine].address.into(),
            upload_address: format!("machine-{machine}:1"),
            spare: is_leaf,
            can_abort: !self.agents[machine].is_of_protocol_11,
            python: None,
            zone: self.agents[machine].zone.into(),
            tasks: [task].into_iter().chain(self.agents[machine].idle_life.map(|_| idle)).collect(),
            health: self.health(machine),
            workspaces: Vec::new(),
            memo: self.agents[machine].memo.clone(),
        }
    }

    fn queue_report(&mut self, machine: usize, report: Report) {
        if let Some(reports) = &mut self.agents[machine].stalled {
            reports.push(report);
        } else if let Agent { connection: Some(connection), is_silent: false, .. } = self.agents[machine] {
            self.inputs.push_back(Input::Report(connection, report));
        }
    }

    fn queue_staged(&mut self, launch: &Launch) {
        let shards = self.agents.iter_mut().flat_map(|agent| agent.versions.values_mut());
        for versions in shards.filter(|versions| versions.contains(&launch.versions[0])) {
            versions.insert(launch.key.version());
        }
        let root =
            self.agents.iter().position(|agent| agent.connection.is_some() && !agent.is_silent).unwrap();
        self.queue_report(root, Report::Staged(launch.key, vec![Tensor::scalar(launch.key.ticket.0 as i64)]));
    }

    fn settle(&mut self) {
        loop {
            let began = std::time::Instant::now();
            while let Some(input) = self.inputs.pop_front() {
                self.coordinator.handle(self.now, input);
            }
            let effects = self.coordinator.effects();
            self.longest_turn = self.longest_turn.max(began.elapsed());
            if effects.is_empty() {
                return;
            }
            if effects.iter().any(|effect| matches!(effect, Effect::Resign)) {
                return self.elect();
            }
            effects.into_iter().for_each(|effect| self.perform(effect));
        }
    }
}

pub fn step(key: &str, feed: i64, streak: u64) -> Request {
    Request::Submit(Submit {
        outline: None,
        resent: false,
        doomed: false,
        unless: Vec::new(),
        kind: None,
        compiled: CompiledId(0),
        key: key.into(),
        feeds: vec![Tensor::scalar(feed)],
        streak,
    })
}

pub fn number(outcome: Outcome) -> Result<u64, Error> {
    outcome.map(|reply| if let Reply::Committed(step, _) = reply { step.0 } else { panic!("{reply:?}") })
}

fn leadership(term: u64) -> Leadership {
    let (address, masters, store) = Default::default();
    let first_connection = ConnectionId(term);
    Leadership { term: Term(term), bootstrap: 0, seed: term, first_connection, address, masters, store }
}
