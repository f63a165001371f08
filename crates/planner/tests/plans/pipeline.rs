//! Runs a stream of steps as a cluster would, but in one process and in a seeded order.
//!
//! Launches and transfers keep their order on each link and nothing else, so processes run far ahead of each other and
//! fall far behind. Several plans of one step take turns on the same shards, and epochs end in the middle of steps.

use std::collections::{BTreeMap, VecDeque};

use stepwise_graph::serial::Interpreter;
use stepwise_graph::{Op, Step};
use stepwise_planner::Plan;
use stepwise_program::{Homes, MachineId, Place};
use stepwise_protocol::step::{Launch, Transfer, Watermark};
use stepwise_protocol::succession::Successions;
use stepwise_protocol::{Epoch, PlanId, StepKey, Ticket, VariableId, Version};
use stepwise_tensor::Tensor;
use stepwise_worker::{Event, Executor, Shards};

use crate::random_graph::Rng;
use crate::runner::{WORKSPACE, assert_shards_equal, first_shards, launch_of};
use crate::validate::programs;

/// One step to run: the position of its plan, and its feeds.
pub type Request = (usize, Vec<Tensor>);

/// A receiver and a sender. Launches have no sender.
type Link = (Place, Option<Place>);

enum Message {
    Launch(Box<Launch>, Vec<Tensor>),
    Transfer(Transfer),
}

/// A step that has been launched and has not committed.
struct Flight {
    key: StepKey,
    /// The processes that have not finished it.
    unfinished: usize,
    fetches: Vec<Tensor>,
}

pub struct Pipeline<'a> {
    step: &'a Step,
    plans: &'a [Plan],
    homes: &'a [Homes],
    processes: BTreeMap<Place, (Executor, Shards)>,
    /// What is on its way.
    links: BTreeMap<Link, VecDeque<Message>>,
    flights: VecDeque<Flight>,
    epoch: Epoch,
    /// The variables' versions after the last step that has committed, and after the last that was launched.
    committed: Vec<Version>,
    tentative: Vec<Version>,
    successions: Successions,
    fetched: Vec<Vec<Tensor>>,
    /// How many steps each process has finished.
    finished: BTreeMap<Place, usize>,
}

impl<'a> Pipeline<'a> {
    /// The plans must agree on the shards' homes and standbys.
    pub fn new(step: &'a Step, plans: &'a [Plan], homes: &'a [Homes]) -> Self {
        let (epoch, versions) = (Epoch(1), vec![Version::default(); step.graph.variables().len()]);
        let mut processes = first_shards(step, &plans[0], homes);
        for (plan, id) in plans.iter().zip(0..) {
            for (place, program) in programs(plan) {
                let (executor, _) = processes.entry(place).or_default();
                executor.install(
                    PlanId(id),
                    program.clone(),
                    (0..versions.len() as u32).map(VariableId).collect(),
                );
                executor.enter(WORKSPACE, epoch);
            }
        }
        let (links, flights, successions, fetched) = Default::default();
        let (committed, tentative) = (versions.clone(), versions);
        Self {
            step,
            plans,
            homes,
            processes,
            links,
            flights,
            epoch,
            committed,
            tentative,
            successions,
            fetched,
            finished: BTreeMap::new(),
        }
    }

    /// Runs the requests with up to `window` in flight, and ends the epoch just after launching each of those whose
    /// positions are in `aborts`. Every fetch and every copy of a shard must equal the serial run's.
    pub fn run(mut self, requests: &[Request], window: usize, mut aborts: Vec<usize>, rng: &mut Rng) {
        while self.fetched.len() < requests.len() {
            let next = self.fetched.len() + self.flights.len();
            let has_room = self.flights.len() < window && next < requests.len();
            if has_room && (self.links.is_empty() || rng.below(4) == 0) {
                self.launch(&requests[next]);
                if aborts.extract_if(.., |abort| *abort == next).count() > 0 {
                    self.end_epoch();
                }
            } else {
                assert!(!self.links.is_empty(), "step {} hangs", self.fetched.len());
                self.deliver_some(rng);
                self.commit();
            }
        }
        self.check(requests);
    }

    /// The same, on a network in which every frame between machines takes one tick and nothing else takes any time. Gives the
    /// tick at which each step committed.
    pub fn run_in_ticks(mut self, requests: &[Request], window: usize) -> Vec<usize> {
        let (mut commits, mut tick) = (Vec::new(), 0);
        while self.fetched.len() < requests.len() {
            let has_moved = self.tick(requests, window, None);
            assert!(has_moved || self.flights.is_empty(), "step {} hangs", self.fetched.len());
            commits.resize(self.fetched.len(), tick);
            tick += 1;
        }
        self.check(requests);
        commits
    }

    /// The same, but a machine stalls after so many commits, until the others can do no more. Gives the number of steps that
    /// `watched` finished meanwhile.
    pub fn run_with_a_stall(
        mut self,
        requests: &[Request],
        window: usize,
        (stalled, commits): (MachineId, usize),
        watched: Place,
    ) -> usize {
        while self.fetched.len() < commits {
            self.tick(requests, window, None);
        }
        let before = self.finished[&watched];
        while self.tick(requests, window, Some(stalled)) {}
        let steps = self.finished[&watched] - before;
        self.run_in_ticks(requests, window);
        steps
    }

    /// False if no frame was delivered.
    fn tick(&mut self, requests: &[Request], window: usize, stalled: Option<MachineId>) -> bool {
        let is_heard = |&(to, _): &Link| Some(to.machine()) != stalled;
        let is_local = |&(to, from): &Link| from.is_none_or(|from| from.machine() == to.machine());
        let launched = self.fetched.len() + self.flights.len();
        requests[launched..].iter().take(window - self.flights.len()).for_each(|it| self.launch(it));
        while let Some((&link, queue)) = self.links.iter().find(|(it, _)| is_heard(it) && is_local(it)) {
            self.deliver(link, queue.len());
        }
        let frames = self.links.iter().filter(|(link, _)| is_heard(link));
        let frames = Vec::from_iter(frames.map(|(&link, queue)| (link, queue.len())));
        self.commit();
        frames.iter().for_each(|&(link, count)| self.deliver(link, count));
        !frames.is_empty()
    }

    fn check(mut self, requests: &[Request]) {
        let mut serial = Interpreter::new();
        serial.declare(self.step.graph.variables()).unwrap();
        for (number, ((_, feeds), fetched)) in requests.iter().zip(&self.fetched).enumerate() {
            assert_eq!(fetched, &serial.run(self.step, feeds).unwrap(), "in step {number}");
        }
        assert_shards_equal(self.step, &self.plans[0], self.homes, &self.processes, &serial);
        for (executor, _) in self.processes.values_mut() {
            (0..self.plans.len() as u64).for_each(|plan| executor.uninstall(PlanId(plan)));
            assert!(executor.is_empty());
        }
    }

    fn launch(&mut self, (position, feeds): &Request) {
        let plan = &self.plans[*position];
        let ticket = Ticket((self.fetched.len() + self.flights.len()) as u64 + 1);
        let key = StepKey { workspace: WORKSPACE, epoch: self.epoch, ticket };
        let watermark = Watermark { committed: Ticket(self.fetched.len() as u64), ..Watermark::default() };
        let (id, versions) = (PlanId(*position as u64), self.tentative.clone());
        note_writes(self.step, key, &mut self.tentative);
        let variables: Vec<_> = (0..versions.len() as u32).map(VariableId).collect();
        let is_written = |variable: &VariableId| self.tentative[variable.index()] == key.version();
        let predecessors = self.successions.extend(key, id, &variables, &versions, is_written);
        let launch = Launch { watermark, predecessors, ..launch_of(key, id, versions) };
        let places = programs(plan).into_keys();
        self.flights.push_back(Flight { key, unfinished: places.len(), fetches: Vec::new() });
        for place in places {
            let feeds = if place == Place::Agent(plan.root) { feeds.clone() } else { Vec::new() };
            self.links
                .entry((place, None))
                .or_default()
                .push_back(Message::Launch(launch.clone().into(), feeds));
        }
    }

    /// Delivers the first few messages on one link, and lets their receiver do all that it can.
    fn deliver_some(&mut self, rng: &mut Rng) {
        // Preferring the first links starves the processes at the end, for many steps at a time.
        let among = rng.pick(&[self.links.len().min(3), self.links.len()]);
        let (&link, queue) = self.links.iter().nth(rng.below(among)).unwrap();
        self.deliver(link, 1 + rng.below(queue.len()));
    }

    fn deliver(&mut self, link @ (place, _): Link, count: usize) {
        let (executor, shards) = self.processes.get_mut(&place).unwrap();
        let queue = self.links.get_mut(&link).unwrap();
        for message in queue.drain(..count) {
            match message {
                Message::Transfer(transfer) => _ = executor.deliver(transfer),
                Message::Launch(launch, feeds) => {
                    if executor.launch(&launch, feeds) {
                        shards.values_mut().for_each(|shard| shard.fold(&launch.watermark));
                    }
                }
            }
        }
        if queue.is_empty() {
            self.links.remove(&link);
        }
        let mut events = Vec::new();
        while executor.is_ready() {
            executor.advance(shards, &mut events);
        }
        events.into_iter().for_each(|event| self.handle(place, event));
    }

    fn handle(&mut self, place: Place, event: Event) {
        match event {
            Event::Send(to, transfer) => {
                self.links.entry((to, Some(place))).or_default().push_back(Message::Transfer(transfer))
            }
            Event::Done(key, fetches) => {
                let flight = self.flights.iter_mut().find(|flight| flight.key == key).unwrap();
                flight.unfinished -= 1;
                *self.finished.entry(place).or_default() += 1;
                flight.fetches.extend(fetches);
            }
            other => panic!("{place:?} did not expect {other:?}"),
        }
    }

    fn commit(&mut self) {
        while let Some(Flight { key, fetches, .. }) =
            self.flights.pop_front_if(|flight| flight.unfinished == 0)
        {
            note_writes(self.step, key, &mut self.committed);
            self.fetched.push(fetches);
        }
    }

    /// What is on the links stays there, and must be ignored when it arrives.
    fn end_epoch(&mut self) {
        self.epoch = Epoch(self.epoch.0 + 1);
        self.flights.clear();
        self.tentative = self.committed.clone();
        for (executor, shards) in self.processes.values_mut() {
            executor.enter(WORKSPACE, self.epoch);
            for ((_, id), shard) in shards {
                assert!(shard.rewind(self.committed[id.variable.index()]));
            }
        }
    }
}

fn note_writes(step: &Step, key: StepKey, versions: &mut [Version]) {
    for node in step.graph.nodes() {
        if let Op::Update(variable, _) = node.op {
            versions[variable.index()] = key.version();
        }
    }
}
