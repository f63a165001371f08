//! Which of a machine's tasks host its parts, when those would be too much for its agent's one thread. The agent then only passes
//! tensors on by their addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stepwise_graph::{NodeId, Op, VariableRef};
use stepwise_program::{Action, ExchangeForm, Place, TaskId};

use super::hosts::Subtree;
use super::routes::DISTINCT_SHARE;
use super::shape::MOST_PEERS;
use crate::Costs;
use crate::flow::{Flow, Layout, row_bytes};
use crate::lower::{Holders, LAYER_BYTES, Lowering};
use crate::net::{WireId, Work};
use crate::place::Placement;

/// Tasks take the work only if they should do it this many times as quickly as the agent, since they use more processor time.
const LEAST_SPEEDUP: f64 = 2.0;
/// What it costs an agent to take one tensor of a message and pass it on, in instructions.
const INSTRUCTIONS_PER_TENSOR: f64 = 2.0;
/// A task may have this share of a core's step in one piece, while other cores wait for it.
const SERIAL_SHARE: f64 = 1.0 / 32.0;
/// The same while the replicas have other work.
const OVERLAPPED_SHARE: f64 = 1.0 / 16.0;
/// Routing runs steps ahead, so one task may spend this share of a step on it.
const ROUTING_SHARE: f64 = 0.5;
/// A task that makes one of a junction's outputs holds all of its inputs, which may take only one part in this many of its free memory.
const MEMORY_PARTS: u64 = 64;
/// One task makes a layer's gradient for this many replicas. It is a power of two, so that they are a subtree.
const REPLICAS_TOGETHER: usize = 8;
/// Fewer replicas than this gain nothing from that.
const FEWEST_REPLICAS: usize = 4;
/// Nor does a gradient of less than this many times the bytes of its factors, which another core must then read.
const LEAST_THINNESS: u64 = 4;
/// A task makes such gradients only if its free memory would hold this many of them.
const GRADIENTS_OF_ROOM: u64 = 8;

/// Who routes an exchange's ids.
pub(super) enum Routers {
    Agents,
    /// Each task routes its own, and each that holds shards merges what comes to it.
    Tasks,
    /// This task, which holds a shard, has the only junction.
    Holder(TaskId),
}

/// What a whole step asks of its cores.
pub(in crate::lower) struct Load {
    /// One replica's work.
    core_seconds: f64,
    /// The work on rows in all exchanges with replicas.
    row_seconds: f64,
    /// Whether the tasks that hold variables are too few to keep the replicas' cores busy.
    has_few_holders: bool,
    /// Those tasks, each with the seconds of gradients that it has been given to make.
    holders: BTreeMap<TaskId, f64>,
}

impl Load {
    pub fn of(flow: &Flow, placement: &Placement) -> Self {
        let replicas = placement.spreads.iter().flatten().map(|spread| spread.len()).max().unwrap_or(0);
        let holders = BTreeMap::from_iter(placement.homes.iter().flatten().map(|&home| (home, 0.0)));
        let mut load = Self {
            core_seconds: 0.0,
            row_seconds: 0.0,
            has_few_holders: 2 * holders.len() < replicas,
            holders,
        };
        for (id, node) in flow.nodes().filter(|&(id, _)| flow.layout(id) == Layout::Replicated) {
            let mut seconds = flow.seconds(id);
            if let Op::Lookup(variable) = node.op {
                seconds = flow
                    .costs
                    .exchange(flow.elements(node.inputs[0]), row_bytes(flow.graph.variable(variable)));
                load.row_seconds +=
                    seconds * placement.spreads[id.index()].as_ref().map_or(0, |it| it.len()) as f64;
            }
            load.core_seconds += seconds;
        }
        load
    }

    pub fn suits_one_task(&self, seconds: f64) -> bool {
        !self.has_few_holders && seconds <= SERIAL_SHARE * self.core_seconds
    }
}

impl Lowering<'_> {
    /// For an exchange of so many ids, whose rows are wanted on these tasks.
    pub(super) fn routers(&self, variable: VariableRef, tasks: &[TaskId], ids: u64) -> Routers {
        let (costs, load, own) = (self.flow.costs, &self.load, self.own_homes(variable));
        let holders = Vec::from_iter(BTreeSet::from_iter(self.homes_named(variable).iter().copied()));
        let machines = BTreeSet::from_iter(tasks.iter().chain(&holders).map(|task| task.machine)).len();
        let seconds = costs.exchange(ids, self.exchanged_bytes(variable));
        let (mut in_agents, mut in_tasks) = (0.0, 0.0);
        for (end, seconds, other_end) in
            [(tasks, seconds, holders.len()), (&holders, seconds * DISTINCT_SHARE, tasks.len())]
        {
            let (crowd, share) = fullest_machine(end);
            in_agents += seconds * share;
            in_tasks += shared_seconds(seconds * share, (crowd, 3 * other_end), machines, costs);
        }
        let suits_tasks = machines <= MOST_PEERS && LEAST_SPEEDUP * in_tasks < in_agents;
        // One junction copies each row once, where tasks that route their own ids need two. But other work must keep the cores busy.
        let is_quick = |seconds| !suits_tasks || seconds <= ROUTING_SHARE * load.core_seconds;
        let suits_holder = match (machines, self.bagging()) {
            // Bags are summed on other tasks if they are many, so only the routing must be quick.
            (1, Some(_)) => is_quick(ids as f64 * costs.row_seconds),
            (1, None) => load.row_seconds - seconds > seconds.max(costs.local_hop()) && is_quick(seconds),
            _ => {
                own.iter().all(|home| home.machine == own[0].machine)
                    && pooling_saves_bytes(self.flow, self.node, self.pools.section, tasks)
            }
        };
        match suits_holder && self.holders == Holders::Help {
            // Each table's is on another.
            true => Routers::Holder(own[self.exchanges.len() % own.len()]),
            false if suits_tasks => Routers::Tasks,
            false => Routers::Agents,
        }
    }

    /// The tasks that should each sum a stripe of these terms of one machine's replicas, and who then joins the stripes. Tasks that hold
    /// variables are preferred, since they can sum one layer while the replicas work on the next.
    pub(super) fn summing_helpers(
        &self,
        terms: &[WireId],
        replicas: Range<usize>,
    ) -> Option<(Vec<Place>, Place)> {
        let (costs, spread, size) = (self.flow.costs, self.spread(), self.net.wire(terms[0]).size);
        let mut tasks = Vec::from_iter(BTreeSet::from_iter(spread[replicas].iter().copied()));
        let bytes = self.net.bytes(terms.iter().copied());
        let in_agent = costs.touch(bytes) + costs.handover(bytes);
        let machines = spread.chunk_by(|a, b| a.machine == b.machine).count();
        let seconds = |stripes: usize| shared_seconds(in_agent, (stripes, terms.len()), machines, costs);
        let stripes = (2..=tasks.len().min(size.rows)).min_by(|&a, &b| seconds(a).total_cmp(&seconds(b)))?;
        if LEAST_SPEEDUP * (seconds(stripes) + costs.touch(size.bytes)) >= in_agent {
            return None;
        }
        tasks.truncate(stripes);
        let machine = tasks[0].machine;
        let user = self.user().filter(|task| task.machine == machine && terms.len() == spread.len());
        if let Some(user) = user.filter(|_| self.holders == Holders::Help) {
            let is_idle = |task: &TaskId| task.machine == machine && !spread.contains(task);
            let idle = BTreeSet::from_iter(self.load.holders.keys().copied().filter(is_idle));
            let wanted = (costs.touch(bytes) / (OVERLAPPED_SHARE * self.load.core_seconds)).ceil() as usize;
            let wanted = wanted.clamp(1, stripes);
            if idle.contains(&user) && idle.len() >= wanted {
                tasks = idle.range(user..).chain(&idle).take(wanted).copied().collect();
            }
        }
        Some((tasks.into_iter().map(Place::Task).collect(), user.map_or(Place::Agent(machine), Place::Task)))
    }

    /// Whether a node is a large gradient that the tasks which hold variables make, and they are enough to keep its replicas' cores busy.
    /// A replica would write its whole term to memory, only for another task to read it, where these add the terms in their caches.
    pub(in crate::lower) fn is_made_on_holders(&self, id: NodeId) -> bool {
        let (makers, Some(spread)) = (&self.load.holders, &self.placement.spreads[id.index()]) else {
            return false;
        };
        let bytes = || self.flow.bytes(id.into());
        (self.choices.form, self.holders) == (ExchangeForm::Direct, Holders::Help)
            && (FEWEST_REPLICAS..=2 * makers.len()).contains(&spread.len())
            && self.flow.has_thin_factors(id, LEAST_THINNESS)
            && bytes() >= LAYER_BYTES
            && spread.iter().chain(makers.keys()).all(|task| task.machine == spread[0].machine)
            && makers.keys().all(|&task| self.free_bytes(task) >= GRADIENTS_OF_ROOM * bytes())
    }

    /// The leaves at which such a gradient is made, each on the task that has the least to make so far.
    pub(super) fn makers(&mut self, term: NodeId) -> Vec<Subtree> {
        let (flow, count) = (self.flow, self.spread().len());
        self.net.large_nodes.extend(flow.node(term).inputs.iter().map(|factor| factor.node));
        let leaf = |first: usize| {
            let replicas = first..count.min(first + REPLICAS_TOGETHER);
            let (&task, load) =
                self.load.holders.iter_mut().min_by(|a, b| a.1.total_cmp(b.1)).expect("there are some");
            *load += flow.seconds(term) * replicas.len() as f64;
            Subtree { replicas, place: Place::Task(task) }
        };
        (0..count).step_by(REPLICAS_TOGETHER).map(leaf).collect()
    }

    /// Divides an agent's stitch or sum of rows among the tasks that want its outputs, if that pays. Each then takes its rows straight
    /// from the frames that the agent has received, which would otherwise copy every one of them on its one thread.
    pub(super) fn share_out(&mut self, work: Work, users: Option<Vec<TaskId>>) -> Vec<Work> {
        let (bytes, count) =
            (self.net.bytes(work.inputs.iter().copied()), users.as_ref().map_or(1, Vec::len));
        let seconds = work.seconds / count as f64;
        let lending =
            work.inputs.len() as f64 * INSTRUCTIONS_PER_TENSOR * self.flow.costs.instruction_seconds;
        let suits = |&task: &TaskId| {
            Place::Agent(task.machine) == work.place && bytes <= self.free_bytes(task) / MEMORY_PARTS
        };
        let Some(users) =
            users.filter(|it| self.holders == Holders::Help && seconds > lending && it.iter().all(suits))
        else {
            return vec![work];
        };
        // The map is no use before the rest, so it shares their message.
        self.net.wires[work.inputs[0].index()].chained |=
            work.needs().any(|wire| self.net.wire(wire).chained);
        let share = |(task, target)| {
            let action = match work.action.clone() {
                Some(Action::Combine { leaves, row }) => Action::CombineOne { leaves, row, target },
                _ => Action::StitchOne(target),
            };
            Work { action: Some(action), place: Place::Task(task), seconds, ..work.clone() }
        };
        users.into_iter().zip(0..).map(share).collect()
    }
}

/// Whether all of a node's ids and its bags' sums are fewer bytes than the distinct ids and rows of each machine of these tasks.
pub(in crate::lower) fn pooling_saves_bytes(
    flow: &Flow,
    id: NodeId,
    section: usize,
    tasks: &[TaskId],
) -> bool {
    let machines = tasks.chunk_by(|a, b| a.machine == b.machine).count();
    flow.crossing(id, section, tasks.len().div_ceil(machines)).is_some_and(|it| it.pooled < it.distinct)
}

/// How many tasks the machine with the most pieces of some work has, and its share of the pieces, given the task of each.
fn fullest_machine(pieces: &[TaskId]) -> (usize, f64) {
    let mut pieces = pieces.to_vec();
    pieces.sort_unstable();
    let machines = pieces.chunk_by(|a, b| a.machine == b.machine);
    let fullest = machines.max_by_key(|pieces| pieces.len()).expect("there are pieces");
    (fullest.chunk_by(|a, b| a == b).count(), fullest.len() as f64 / pieces.len() as f64)
}

/// The time that so many of a machine's tasks take to share some seconds of work, if each has so many tensors passed on by their agent
/// and the work involves so many machines.
fn shared_seconds(seconds: f64, (tasks, tensors): (usize, usize), machines: usize, costs: &Costs) -> f64 {
    let shared = costs.shared_cores.map(|cores| f64::from(cores) / machines as f64);
    let cores = shared.or(costs.machine_cores.map(f64::from)).unwrap_or(f64::INFINITY);
    let passing = (tasks * tensors) as f64 * INSTRUCTIONS_PER_TENSOR * costs.instruction_seconds;
    seconds / cores.clamp(1.0, tasks as f64) + passing + 2.0 * costs.local_hop()
}
