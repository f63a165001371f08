//! One coordinator, from the start of a leadership to its end. Its links and jobs end with it.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::ControlFlow::{
    Break, Continue, {self},
};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use stepwise_checkpoint::Store;
use stepwise_consensus::{Event, Leadership};
use stepwise_coordinator::{ConnectionId, Coordinator, Effect, Input, TICK};
use stepwise_ledger::Applied;
use stepwise_protocol::Term;
use stepwise_protocol::client::Reply;
use stepwise_protocol::control::Command;
use stepwise_transport::{Connection, Peer, Service, next_connection_number};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use crate::audit::Audit;
use crate::link::{
    Arrival, Outbox, QueuedReports, {self},
};
use crate::planners::Planners;
use crate::shares::{Share, Shares};
use crate::{Master, Replicated, store, strikes};

/// Links wait once this many inputs do.
const INPUTS: usize = 256;

/// Why a term ended.
type End = &'static str;

struct LeaderTerm {
    master: Arc<Master>,
    leadership: Leadership<Replicated>,
    coordinator: Coordinator,
    store: Store,
    reclaimable: store::Reclaimable,
    began: Instant,
    /// The processor time that had been taken by then.
    cpu_before: f64,
    links: HashMap<ConnectionId, Outbox>,
    inputs: mpsc::Sender<Arrival>,
    tasks: JoinSet<()>,
    planners: Planners,
    shares: Shares,
    audit: Audit,
}

pub(crate) async fn run(master: Arc<Master>, leadership: Leadership<Replicated>) -> End {
    let arrivals = master.acceptor.open();
    let (inputs, inbox) = mpsc::channel(INPUTS);
    let Break(reason) =
        LeaderTerm::new(master.clone(), leadership, inputs).serve(&master, arrivals, inbox).await;
    reason
}

impl LeaderTerm {
    fn new(
        master: Arc<Master>,
        mut leadership: Leadership<Replicated>,
        inputs: mpsc::Sender<Arrival>,
    ) -> Self {
        let terms = stepwise_coordinator::Leadership {
            term: Term(leadership.term),
            bootstrap: leadership.bootstrap,
            seed: RandomState::new().hash_one(leadership.term),
            first_connection: ConnectionId(next_connection_number()),
            address: master.address.clone(),
            masters: leadership.members.clone(),
            store: master.store_location.clone(),
        };
        let Replicated(ledger) = std::mem::take(&mut leadership.state);
        Self {
            coordinator: Coordinator::new(ledger, terms, master.settings.clone(), Duration::ZERO),
            store: Store::clone(&master.store),
            reclaimable: store::Reclaimable::default(),
            leadership,
            began: Instant::now(),
            cpu_before: cpu_seconds(),
            links: HashMap::new(),
            inputs,
            tasks: JoinSet::new(),
            planners: master.planners.clone(),
            shares: Shares::default(),
            audit: Audit::default(),
            master,
        }
    }

    async fn serve(
        mut self,
        master: &Master,
        mut arrivals: mpsc::Receiver<Connection>,
        mut inbox: mpsc::Receiver<Arrival>,
    ) -> ControlFlow<End, std::convert::Infallible> {
        self.coordinator.show_payer_in(master.thread.payer.clone());
        self.record_strike(master).await?;
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut batch = Vec::new();
        // Who sent each input of the last batch, unless it was a node.
        let mut senders: Vec<Option<Arc<Share>>> = Vec::new();
        loop {
            let began = Instant::now();
            self.coordinator.effects().into_iter().try_for_each(|effect| self.perform(effect))?;
            let each = began.elapsed() / senders.len().max(1) as u32;
            senders.drain(..).flatten().for_each(|share| share.charge(each));
            master.thread.note_turn();
            tokio::select! {
                _ = inbox.recv_many(&mut batch, INPUTS) => {
                    senders.extend(batch.drain(..).map(|arrival| self.take(arrival)));
                }
                event = self.leadership.next() => self.follow(event)?,
                Some(connection) = arrivals.recv() => self.admit(connection),
                _ = ticks.tick() => self.tick(master),
                Some(Err(_)) = self.tasks.join_next() => Break("a job panicked, and its answer will never come")?,
            }
        }
    }

    /// Rule: a strike is in the log before anyone is let in, or the request that earned it could stop this leader too and leave no trace.
    async fn record_strike(&mut self, master: &Master) -> ControlFlow<End> {
        let Some(strike) = strikes::inherited(&master.node) else { return Continue(()) };
        self.handle(strike);
        self.coordinator.effects().into_iter().try_for_each(|effect| self.perform(effect))?;
        loop {
            let event = self.leadership.next().await;
            let is_recorded = matches!(event, Event::Applied(_));
            self.follow(event)?;
            if is_recorded {
                strikes::withdraw(&master.node);
                return Continue(());
            }
        }
    }

    fn tick(&mut self, master: &Master) {
        self.handle(Input::StillStuck(master.node.reports()));
        for (&id, outbox) in &self.links {
            if matches!(outbox, Outbox::Agent(_, queued) if !queued.is_empty()) {
                self.coordinator.handle(self.began.elapsed(), Input::Queued(id));
            }
        }
        self.handle(Input::Tick);
        self.shares.review(&self.coordinator);
        self.planners.start_due();
        if let Some(measurement) = self.reclaimable.measure_if_due(&self.store) {
            self.tasks.spawn(measurement);
        }
    }

    /// Handles an input, at the cost of the client who sent it, if one did. Gives that client's share.
    fn take(&mut self, Arrival { input, share, permits }: Arrival) -> Option<Arc<Share>> {
        let began = share.is_some().then(Instant::now);
        self.handle(input);
        drop(permits);
        share.zip(began).map(|(share, began)| {
            share.charge(began.elapsed());
            share
        })
    }

    fn handle(&mut self, input: Input) {
        // A link that the coordinator has closed may still have had something on its way.
        let is_wanted = match &input {
            Input::Request(id, call, request) if self.links.contains_key(id) => {
                self.audit.asked(*id, *call, request, self.coordinator.workspace_of(*id));
                true
            }
            Input::Refused(id, call, _) => {
                self.audit.refused_unread(*id, *call);
                true
            }
            Input::Request(id, ..) | Input::Report(id, _) => self.links.contains_key(id),
            Input::Disconnected(id) => {
                self.audit.disconnected(*id);
                self.links.remove(id);
                true
            }
            _ => true,
        };
        if is_wanted {
            #[cfg(test)]
            let _poison = crate::tests::Poison::of(&input);
            self.coordinator.handle(self.began.elapsed(), input);
        }
    }

    fn follow(&mut self, event: Event<Applied>) -> ControlFlow<End> {
        match event {
            Event::Applied(all) => all.into_iter().for_each(|applied| self.handle(Input::Applied(applied))),
            Event::Confirmed => self.handle(Input::Confirmed),
            Event::Members(masters) => self.handle(Input::Masters(masters)),
            Event::Readable(version) => self.handle(Input::LogVersion(version)),
            Event::Ended => return Break("the term ended, or its quorum was lost"),
        }
        Continue(())
    }

    /// The transport has seen to it that only a node comes as an agent.
    fn admit(&mut self, mut connection: Connection) {
        let (id, inputs) = (ConnectionId(connection.number), self.inputs.clone());
        tracing::debug!(%id, service = ?connection.service, peer = %connection.peer, "connected");
        if connection.service == Service::Agent {
            let ((outbox, commands), queued) = (mpsc::unbounded_channel(), QueuedReports::new());
            self.links.insert(id, Outbox::Agent(outbox, queued.clone()));
            let link = link::carry_agent(id, connection, commands, inputs, queued);
            self.tasks.spawn_on(link, &self.master.agents_runtime);
        } else {
            connection.move_to_this_runtime();
            let user = match &connection.peer {
                Peer::User(name) => Some(name.clone()),
                Peer::Node => None,
            };
            let (outbox, answers) = mpsc::unbounded_channel();
            self.links.insert(id, Outbox::Client(outbox));
            let share = self.shares.for_connection(user.as_deref(), &self.coordinator);
            self.audit.connected(id, user.as_deref(), connection.address);
            self.tasks.spawn(link::carry_client(id, connection, answers, inputs, share));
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
                if let Ok(Reply::VitalsReport(report)) = &mut outcome
                    && let Some(bytes) = &mut report.reclaimable_bytes
                {
                    *bytes = self.reclaimable.bytes();
                }
                self.audit.answered(id, call, &outcome);
                if let Some(Outbox::Client(outbox)) = self.links.get(&id) {
                    let _ = outbox.send((call, outcome));
                }
            }
            Effect::Command(id, command) => {
                if let Some(Outbox::Agent(outbox, queued)) = self.links.get(&id) {
                    let is_welcome = matches!(command, Command::Welcome(_));
                    let _ = outbox.send(command);
                    if is_welcome {
                        let answers = link::stand_in(self.master.clone(), queued.clone(), outbox.downgrade());
                        self.tasks.spawn_on(answers, &self.master.agents_runtime);
                    }
                }
            }
            Effect::Close(id) => drop(self.links.remove(&id)),
            Effect::Propose(record) => self.leadership.propose(record),
            Effect::Confirm => self.leadership.confirm(),
            Effect::Plan(job) => {
                let planned = self.planners.clone().run(job);
                self.spawn(async move { planned.await.map(Input::Planned) });
            }
            Effect::Store(id, call) => {
                self.store = self.store.expecting(self.coordinator.store_identity());
                let store = self.store.clone();
                self.spawn(async move { Some(Input::Stored(id, store::call(&store, call).await)) });
            }
            Effect::Resign => return Break("the coordinator resigned"),
        }
        Continue(())
    }

    fn spawn(&mut self, job: impl Future<Output = Option<Input>> + Send + 'static) {
        let inputs = self.inputs.clone();
        self.tasks.spawn(async move {
            if let Some(input) = job.await {
                let _ = inputs.send(input.into()).await;
            }
        });
    }
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
