//! A plan as jobs that wait for one another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use stepwise_graph::{NodeId, VariableRef};
use stepwise_program::{Action, Backup, LEAST_REACH, MachineId, Place, Register, ShardRef, Takeover};

use crate::net::{Net, WireId};
use crate::partition::Message;
use crate::step_memory::StepMemory;

/// What a transfer costs, as a share of a frame, when it is only encoded and decoded and takes no system call of its own.
const RIDER_SHARE: f64 = 0.15;

/// All that is needed to predict a plan's cost, or to compare a trace with it.
#[derive(Clone, Debug, PartialEq)]
pub struct Model {
    /// Of two that are ready in one process, the earlier runs first. A patch shares them with the model that it changes.
    pub(super) jobs: Arc<Vec<Job>>,
    pub(super) places: Vec<Place>,
    pub(super) most_in_flight: u32,
    step_memory: Option<StepMemory>,
    /// How many steps can be on the chain at once.
    pub(super) overlap: u32,
    pub(super) has_owners: bool,
    /// Whether rows have owners, which need the ids of later steps.
    pub(super) looks_ahead: bool,
    /// By part.
    pub(super) backups: BTreeMap<MachineId, Backup>,
}

/// An instruction, or one end of a message.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Job {
    pub process: u32,
    pub kind: Kind,
    pub chained: bool,
    /// Whether it makes a value for which the next step waits.
    pub is_write: bool,
    /// Whether it is a send that waits until its process has nothing else to do.
    pub trails: bool,
    /// How many jobs of its own step it waits for.
    pub needs: u32,
    /// Positions past the last job stand for the jobs of later steps.
    pub followers: SmallVec<[u32; 4]>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    /// With its estimated time on an ordinary task, and the bytes from other processes that it is the first to read.
    Work { node: NodeId, name: &'static str, seconds: f64, cold_bytes: u64 },
    /// Between a task and its agent, with a share as for a frame.
    Message { is_send: bool, share: f64 },
    /// Between agents. Its fixed cost is this share of a frame's, which is less than all if it rides with another.
    Frame { bytes: u64, is_send: bool, share: f64 },
    /// A process's share of starting a step and reporting it staged.
    Launch { messages: u32, frames: u32 },
}

impl Model {
    pub(crate) fn new(
        (net, messages, order): (&Net, &[Message], &[u32]),
        (most_in_flight, step_memory): (u32, StepMemory),
        backups: &[Backup],
    ) -> Self {
        let model = Self {
            overlap: net.overlap,
            step_memory: Some(step_memory),
            backups: backups.iter().map(|&backup| (backup.part, backup)).collect(),
            ..Self::without_jobs(most_in_flight)
        };
        let (processes, needs, stores, owned) = Default::default();
        let jobs = Vec::with_capacity(2 * messages.len() + net.work.len());
        let mut builder =
            Builder { model, jobs, processes, makers: vec![0; net.wires.len()], needs, stores, owned };
        messages.iter().for_each(|message| builder.add_message(message, net));
        builder.add_work(net, order);
        builder.add_launches();
        builder.connect()
    }

    pub(crate) fn without_jobs(most_in_flight: u32) -> Self {
        Self {
            jobs: Arc::default(),
            places: Vec::new(),
            most_in_flight,
            step_memory: None,
            overlap: 1,
            has_owners: false,
            looks_ahead: false,
            backups: BTreeMap::new(),
        }
    }

    /// How many steps the tasks' memory has room for at once.
    pub fn most_in_flight(&self) -> u32 {
        self.most_in_flight
    }

    /// What one step is expected to hold, if that is known.
    pub fn step_memory(&self) -> Option<&StepMemory> {
        self.step_memory.as_ref()
    }

    /// About how many instructions a step runs.
    pub fn instructions(&self) -> usize {
        self.jobs.len()
    }

    /// Gives a lost machine's jobs to its heir, which has memory for `most_in_flight` steps.
    pub(crate) fn follow(&mut self, takeover: Takeover, most_in_flight: u32) {
        self.places.iter_mut().for_each(|place| *place = takeover.successor_of(*place));
        self.most_in_flight = self.most_in_flight.min(most_in_flight);
        for needs in self.step_memory.iter_mut().flat_map(|it| [&mut it.by_task, &mut it.apart_from_writes]) {
            for (task, bytes) in std::mem::take(needs) {
                if let Place::Task(heir) = takeover.successor_of(Place::Task(task)) {
                    *needs.entry(heir).or_default() += bytes;
                }
            }
        }
    }

    pub(crate) fn drop_backups(&mut self) {
        self.backups.clear();
    }

    pub(crate) fn places(&self) -> &[Place] {
        &self.places
    }
}

struct Builder {
    model: Model,
    jobs: Vec<Job>,
    processes: FxHashMap<Place, u32>,
    /// The job that fills each wire.
    makers: Vec<u32>,
    needs: Vec<(WireId, u32)>,
    stores: BTreeMap<(Place, Store), Users>,
    /// The variables that the next step gets from owners.
    owned: BTreeSet<VariableRef>,
}

/// Something that one step writes and later ones wait for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Store {
    Shard(ShardRef),
    Register(Register),
}

#[derive(Default)]
struct Users {
    writer: Option<u32>,
    /// Each job that waits for the writer, and how many steps later it comes.
    waiters: Vec<(u32, u32)>,
}

impl Builder {
    fn add(&mut self, place: Place, kind: Kind, chained: bool) -> u32 {
        let (jobs, places) = (&mut self.jobs, &mut self.model.places);
        let process = *self.processes.entry(place).or_insert_with(|| {
            places.push(place);
            places.len() as u32 - 1
        });
        jobs.push(Job {
            process,
            kind,
            chained,
            is_write: false,
            trails: false,
            needs: 0,
            followers: SmallVec::new(),
        });
        jobs.len() as u32 - 1
    }

    fn add_message(&mut self, message: &Message, net: &Net) {
        let share = if message.least_lead.is_some() { RIDER_SHARE } else { 1.0 };
        let ends = [(message.from, message.to, true), (message.to, message.from, false)];
        let [send, receive] = ends.map(|(place, other, is_send)| {
            let is_local = message.from.machine() == message.to.machine();
            let kind = if is_local {
                Kind::Message { is_send, share }
            } else {
                let is_doubled =
                    self.model.backups.get(&other.machine()).is_some_and(|it| it.is_always_awake);
                let copies = 1 + u32::from(is_doubled);
                Kind::Frame {
                    bytes: message.bytes.saturating_mul(copies.into()),
                    is_send,
                    share: share * f64::from(copies),
                }
            };
            self.add(place, kind, message.chained)
        });
        self.needs.extend(message.sent.iter().map(|&wire| (wire, send)));
        message.received.iter().for_each(|wire| self.makers[wire.index()] = receive);
        self.jobs[send as usize].followers.push(receive);
        self.jobs[send as usize].trails = message.trails(net);
        self.jobs[receive as usize].needs = 1;
    }

    fn add_work(&mut self, net: &Net, order: &[u32]) {
        let work = net.in_order(order).filter_map(|work| Some((work, work.action.as_ref()?)));
        // A write follows at once on what it needs, as in a real program.
        let (writes, rest): (Vec<_>, Vec<_>) =
            work.partition(|(_, action)| matches!(action, Action::Write(..) | Action::Keep(_)));
        let mut is_cold = vec![false; net.wires.len()];
        let arrivals =
            net.work.iter().filter(|work| work.action.is_none() && matches!(work.place, Place::Task(_)));
        arrivals.flat_map(|work| work.outputs()).for_each(|wire| is_cold[wire.index()] = true);
        for (work, action) in writes.into_iter().chain(rest) {
            // The first to read a tensor from elsewhere brings it into the cache.
            let cold = work.inputs.iter().copied().filter(|wire| std::mem::take(&mut is_cold[wire.index()]));
            let cold_bytes = net.bytes(cold);
            let kind = Kind::Work { node: work.node, name: action.name(), seconds: work.seconds, cold_bytes };
            let job = self.add(work.place, kind, work.chained);
            work.outputs().for_each(|wire| self.makers[wire.index()] = job);
            self.needs.extend(net.usual(action, work.node, work.needs()).map(|wire| (wire, job)));
            self.note_stores(work.place, action, job);
        }
    }

    fn note_stores(&mut self, place: Place, action: &Action, job: u32) {
        if let Action::ReadUnlessKept(shard) | Action::ReadRowsEarly(shard) = action {
            self.owned.insert(shard.variable);
        }
        self.model.looks_ahead |= matches!(action, Action::Preview { .. });
        let (store, writes, steps_later) = match *action {
            Action::Read(shard)
            | Action::ReadRows(shard)
            | Action::ListRows(shard)
            | Action::Search(shard, _) => (Store::Shard(shard), false, Some(1)),
            Action::ReadRowsEarly(shard) => (Store::Shard(shard), false, Some(LEAST_REACH + 1)),
            Action::Write(shard, _) => (Store::Shard(shard), true, Some(1)),
            Action::Keep(register) => (Store::Register(register), true, None),
            Action::Recall { register, steps_back } => (Store::Register(register), false, Some(steps_back)),
            _ => return,
        };
        let users = self.stores.entry((place, store)).or_default();
        users.writer = users.writer.or(writes.then_some(job));
        users.waiters.extend(steps_later.map(|steps| (job, steps)));
    }

    /// A launch mostly rides with a transfer, but "staged" is a message of its own.
    fn add_launches(&mut self) {
        let mut tasks_on = BTreeMap::new();
        for place in self.model.places.clone() {
            let tasks = tasks_on.entry(place.machine()).or_default();
            if matches!(place, Place::Task(_)) {
                *tasks += 1;
                self.add(place, Kind::Launch { messages: 1, frames: 0 }, false);
            }
        }
        for (machine, messages) in tasks_on {
            self.add(Place::Agent(machine), Kind::Launch { messages, frames: 4 }, false);
        }
    }

    fn connect(mut self) -> Model {
        let jobs = &mut self.jobs;
        for (wire, follower) in self.needs {
            jobs[self.makers[wire.index()] as usize].followers.push(follower);
            jobs[follower as usize].needs += 1;
        }
        let next_step = jobs.len() as u32;
        for ((_, store), Users { writer, waiters }) in self.stores {
            if let Some(writer) = writer.map(|writer| &mut jobs[writer as usize]) {
                writer.followers.extend(waiters.iter().map(|(job, steps)| steps * next_step + job));
                writer.is_write =
                    !matches!(store, Store::Shard(shard) if self.owned.contains(&shard.variable));
            }
        }
        Model { jobs: self.jobs.into(), has_owners: !self.owned.is_empty(), ..self.model }
    }
}
