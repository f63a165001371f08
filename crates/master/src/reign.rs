//! One coordinator, from the start of a leadership to its end. Its links and jobs end with it.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use stepwise_checkpoint::Store;
use stepwise_consensus::{Event, Leadership};
use stepwise_protocol::Term;
use stepwise_protocol::client::Reply;
use stepwise_protocol::coordinator::{self, ConnectionId, Coordinator, Effect, Input, PlanJob, TICK};
use stepwise_protocol::ledger::Applied;
use stepwise_transport::{Connection, Peer, Service};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use crate::link::{self, Outbox};
use crate::{Master, Replicated, store};

/// Links wait once this many inputs do.
const INPUTS: usize = 256;
/// How many plans are made at once.
const PLANNERS: usize = 4;

/// Why a reign ended.
type End = &'static str;

struct Reign {
    leadership: Leadership<Replicated>,
    coordinator: Coordinator,
    store: Store,
    began: Instant,
    /// The processor time that had been taken by then.
    cpu_before: f64,
    links: HashMap<ConnectionId, Outbox>,
    last_link: ConnectionId,
    inputs: mpsc::Sender<Input>,
    tasks: JoinSet<()>,
    planners: Arc<Semaphore>,
}

pub(crate) async fn run(master: Arc<Master>, leadership: Leadership<Replicated>) -> End {
    let arrivals = master.door.open();
    let (inputs, inbox) = mpsc::channel(INPUTS);
    let Break(reason) = Reign::new(master, leadership, inputs).serve(arrivals, inbox).await;
    reason
}

impl Reign {
    fn new(master: Arc<Master>, mut leadership: Leadership<Replicated>, inputs: mpsc::Sender<Input>) -> Self {
        let terms = coordinator::Leadership {
            term: Term(leadership.term),
            founding: leadership.founding,
            seed: RandomState::new().hash_one(leadership.term),
            address: master.address.clone(),
            masters: leadership.members.clone(),
            store: master.store_location.clone(),
        };
        let Replicated(ledger) = std::mem::take(&mut leadership.state);
        Self {
            coordinator: Coordinator::new(ledger, terms, master.settings.clone(), Duration::ZERO),
            store: Store::clone(&master.store),
            leadership,
            began: Instant::now(),
            cpu_before: cpu_seconds(),
            links: HashMap::new(),
            last_link: ConnectionId(0),
            inputs,
            tasks: JoinSet::new(),
            planners: Arc::new(Semaphore::new(PLANNERS)),
        }
    }

    async fn serve(
        mut self,
        mut arrivals: mpsc::Receiver<Connection>,
        mut inbox: mpsc::Receiver<Input>,
    ) -> ControlFlow<End, std::convert::Infallible> {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut batch = Vec::new();
        loop {
            self.coordinator.effects().into_iter().try_for_each(|effect| self.perform(effect))?;
            tokio::select! {
                _ = inbox.recv_many(&mut batch, INPUTS) => batch.drain(..).for_each(|input| self.handle(input)),
                event = self.leadership.next() => self.follow(event)?,
                Some(connection) = arrivals.recv() => self.admit(connection),
                _ = ticks.tick() => self.handle(Input::Tick),
                Some(Err(_)) = self.tasks.join_next() => Break("a job panicked, and its answer will never come")?,
            }
        }
    }

    fn handle(&mut self, input: Input) {
        // A link that the coordinator has closed may still have had something on its way.
        let is_wanted = match &input {
            Input::Request(id, ..) | Input::Report(id, _) => self.links.contains_key(id),
            Input::Disconnected(id) => {
                self.links.remove(id);
                true
            }
            _ => true,
        };
        if is_wanted {
            self.coordinator.handle(self.began.elapsed(), input);
        }
    }

    fn follow(&mut self, event: Event<Applied>) -> ControlFlow<End> {
        match event {
            Event::Applied(all) => all.into_iter().for_each(|applied| self.handle(Input::Applied(applied))),
            Event::Confirmed => self.handle(Input::Confirmed),
            Event::Members(masters) => self.handle(Input::Masters(masters)),
            Event::Ended => return Break("the term ended, or its quorum was lost"),
        }
        Continue(())
    }

    /// The transport has seen to it that only a node comes as an agent.
    fn admit(&mut self, connection: Connection) {
        self.last_link = self.last_link.next();
        let (id, inputs) = (self.last_link, self.inputs.clone());
        tracing::debug!(%id, service = ?connection.service, peer = %connection.peer, "connected");
        if connection.service == Service::Agent {
            let (outbox, commands) = mpsc::unbounded_channel();
            self.links.insert(id, Outbox::Agent(outbox));
            self.tasks.spawn(link::carry(id, connection, commands, inputs));
        } else {
            let user = match &connection.peer {
                Peer::User(name) => Some(name.clone()),
                Peer::Node => None,
            };
            let (outbox, answers) = mpsc::unbounded_channel();
            self.links.insert(id, Outbox::Client(outbox));
            self.tasks.spawn(link::carry(id, connection, answers, inputs));
            self.handle(Input::ClientConnected(id, user));
        }
    }

    /// A message for a link that has ended is dropped: the coordinator is about to hear of the end.
    fn perform(&mut self, effect: Effect) -> ControlFlow<End> {
        match effect {
            Effect::Reply(id, call, mut outcome) => {
                if let Ok(Reply::Status(status)) = &mut outcome {
                    status.load.seconds = self.began.elapsed().as_secs_f64();
                    status.load.cpu_seconds = cpu_seconds() - self.cpu_before;
                }
                if let Some(Outbox::Client(outbox)) = self.links.get(&id) {
                    let _ = outbox.send((call, outcome));
                }
            }
            Effect::Command(id, command) => {
                if let Some(Outbox::Agent(outbox)) = self.links.get(&id) {
                    let _ = outbox.send(command);
                }
            }
            Effect::Close(id) => drop(self.links.remove(&id)),
            Effect::Propose(record) => self.leadership.propose(record),
            Effect::Confirm => self.leadership.confirm(),
            Effect::Plan(job) => self.spawn(plan(job, self.planners.clone())),
            Effect::Store(id, call) => {
                self.store = self.store.expecting(self.coordinator.store_identity());
                let store = self.store.clone();
                self.spawn(async move { Input::Stored(id, store::call(&store, call).await) });
            }
            Effect::Resign => return Break("the coordinator resigned"),
        }
        Continue(())
    }

    fn spawn(&mut self, job: impl Future<Output = Input> + Send + 'static) {
        let inputs = self.inputs.clone();
        self.tasks.spawn(async move { drop(inputs.send(job.await).await) });
    }
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

async fn plan(job: Box<PlanJob>, planners: Arc<Semaphore>) -> Input {
    let _turn = planners.acquire().await;
    let began = Instant::now();
    let planned = tokio::task::spawn_blocking(move || job.run()).await;
    tracing::debug!(took = ?began.elapsed(), "planned");
    Input::Planned(planned.expect("a plan job turns the planner's panics into errors"))
}
