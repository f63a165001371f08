//! A session against scripted masters, under a fake clock.

mod leaders;
mod parcels;
mod resending;
mod slow_links;
mod stalls;
mod streaks;
mod unconfirmed;

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_client::session::{Identity, Limits, LinkId, Outcome, Output, Session, TICK};
use stepwise_graph::{Graph, Step};
use stepwise_program::Placer;
use stepwise_protocol::client::{
    CallId, ClusterIdentity, CompiledId, Error, FIRST_UNASKED_PING, Progress, Reply, Request, SessionId, Work,
};
use stepwise_protocol::deadline::{Cause, Scope, Stalls};
use stepwise_protocol::parcel::DepotRequest;
use stepwise_protocol::{Generation, StepNumber};
use stepwise_tensor::Tensor;

/// Three masters. The leader answers what needs no work by itself, and leaves the rest to the test.
struct World {
    session: Session,
    now: Duration,
    leader: &'static str,
    /// What the leader says of its cluster.
    cluster: Option<ClusterIdentity>,
    frozen: Vec<&'static str>,
    compile_outcome: Outcome,
    open_refusal: Option<Error>,
    holds_opens: bool,
    /// While calls wait for the store: when they last got anywhere, if they have.
    store_progress: Option<Option<Duration>>,
    /// The calls that do, if not all.
    store_calls: Option<Box<[CallId]>>,
    /// What the leader says has held the calls up, on the test's own clock.
    stalls: Stalls,
    links: BTreeMap<LinkId, String>,
    /// What leaders have been sent, pings aside.
    seen: Vec<(LinkId, CallId, Request)>,
    outcomes: BTreeMap<CallId, Outcome>,
    step: CompiledId,
    /// What depots have been asked, and have yet to answer.
    asked: Vec<(LinkId, DepotRequest)>,
    /// The links on which a frozen leader has been pinged.
    unanswered_pings: Vec<LinkId>,
}

impl World {
    fn new() -> Self {
        let identity = Identity {
            workspace: "w".into(),
            owner: None,
            run: "r".into(),
            is_named: true,
            session: SessionId(1),
        };
        let mut session = Session::new(vec!["b".into()], Some(identity), Limits::default());
        let empty = Step { graph: Graph::default(), feeds: vec![], fetches: vec![], plotted: vec![] };
        let (compile, step) = session.compile(Duration::ZERO, empty, Placer::Cost);
        let mut world = Self {
            session,
            now: Duration::ZERO,
            leader: "a",
            cluster: None,
            frozen: vec![],
            compile_outcome: Ok(Reply::Done),
            open_refusal: None,
            holds_opens: false,
            store_progress: None,
            store_calls: None,
            stalls: Stalls::default(),
            links: BTreeMap::new(),
            seen: vec![],
            outcomes: BTreeMap::new(),
            step,
            asked: vec![],
            unanswered_pings: vec![],
        };
        world.pass(1);
        assert_eq!(world.outcomes.remove(&compile), Some(Ok(Reply::Done)), "the redirect is followed");
        world.seen.clear();
        world
    }

    fn settle(&mut self) {
        while let Some(output) = self.session.poll() {
            match output {
                Output::Connect(link, address) => drop(self.links.insert(link, address)),
                Output::ConnectToDepot(..) => {}
                Output::AskDepot(link, request) => self.asked.push((link, request)),
                Output::Close(link) => drop(self.links.remove(&link)),
                Output::Finish(call, outcome) => assert!(self.outcomes.insert(call, outcome).is_none()),
                Output::Send(link, call, request) => self.serve(link, call, request),
            }
        }
    }

    fn serve(&mut self, link: LinkId, call: CallId, request: Request) {
        let master = self.links[&link].as_str();
        if self.frozen.contains(&master) {
            return self.unanswered_pings.extend((request == Request::Ping).then_some(link));
        }
        let outcome = match &request {
            _ if master != self.leader => Some(Err(Error::NotLeader(Some(self.leader.into())))),
            Request::Ping => {
                let on_store = |progress: Option<Duration>| Work::Store(progress.map(|at| self.now - at));
                let work = self.store_progress.map_or(Work::Machines, on_store);
                let stalls = self.stalls.clone();
                let cluster = self.cluster.clone().map(Box::new);
                Some(Ok(Reply::Progress(Progress {
                    work,
                    stalls,
                    now: self.now,
                    cluster,
                    store_calls: self.store_calls.clone(),
                    ..Progress::default()
                })))
            }
            Request::Compile(..) => Some(self.compile_outcome.clone()),
            Request::Recompile(..) => Some(self.compile_outcome.clone().map(|_| Reply::Done)),
            Request::Open(_) if self.holds_opens => None,
            Request::Open(_) if self.open_refusal.is_some() => self.open_refusal.clone().map(Err),
            Request::Open(_) => {
                let masters = ["a", "b", "c"].map(String::from).into();
                Some(Ok(Reply::Opened { generation: Generation(0), identity: Default::default(), masters }))
            }
            _ => None,
        };
        if request != Request::Ping {
            self.seen.push((link, call, request));
        }
        outcome.into_iter().for_each(|outcome| self.session.received(self.now, link, call, outcome));
    }

    fn pass(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.settle();
            self.now += TICK;
            self.session.tick(self.now);
        }
        self.settle();
    }

    fn submit(&mut self, key: &str) -> CallId {
        let call = self.session.submit(self.now, self.step, key.into(), vec![Tensor::scalar(1_i64)]);
        self.settle();
        call
    }

    fn call(&mut self, request: Request) -> CallId {
        let call = self.session.call(self.now, request);
        self.settle();
        call
    }

    fn answer(&mut self, call: CallId, outcome: Outcome) {
        let &(link, ..) = self.seen.iter().rfind(|seen| seen.1 == call).expect("the call was sent");
        self.session.received(self.now, link, call, outcome);
        self.settle();
    }

    /// More of a long answer arrives, with the unasked word that the leader put into it at this time.
    fn receive_more(&mut self, link: LinkId, sent_at: Duration) {
        self.session.receiving(self.now, link);
        let progress = Progress { now: sent_at, ..Progress::default() };
        self.session.received(self.now, link, FIRST_UNASKED_PING, Ok(Reply::Progress(progress)));
    }

    /// Freezes the leader and elects another.
    fn fail_over(&mut self) {
        self.frozen.push(std::mem::replace(&mut self.leader, "c"));
        self.seen.clear();
        self.pass(3);
    }

    fn reset_link(&mut self) {
        let link = *self.links.keys().next().expect("it has a link");
        self.stalls = Stalls::default();
        self.session.link_failed(self.now, link, "it was reset", false);
        self.settle();
    }

    /// Lets seconds pass in which the leader says that a call is stalled.
    fn stall(&mut self, call: CallId, seconds: u64) {
        for _ in 0..seconds {
            self.stalls.charge(Scope::From(call), Cause::Outage, self.now..self.now + Duration::from_secs(1));
            self.pass(1);
        }
    }

    fn transcript(&self) -> Vec<String> {
        let describe = |(_, _, request): &(_, _, Request)| match request {
            Request::Open(open) => {
                format!("open {} in {}", open.attempt, open.generation.unwrap_or_default())
            }
            Request::Compile(..) => "compile".into(),
            Request::Recompile(..) => "recompile".into(),
            Request::Submit(step) => format!("{} in streak {}", step.key, step.streak),
            other => format!("{other:?}"),
        };
        self.seen.iter().map(describe).collect()
    }
}

fn committed() -> Outcome {
    Ok(Reply::Committed(StepNumber(1), vec![]))
}

fn unavailable() -> Outcome {
    Err(Error::Unavailable("a shard".into()))
}

fn unknown(key: &str) -> Outcome {
    Err(Error::OutcomeUnknown(key.into()))
}
