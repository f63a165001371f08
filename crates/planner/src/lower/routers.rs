//! Chooses who routes an exchange's ids: agents, every task, or one task that holds the table.

use std::collections::BTreeSet;

use stepwise_graph::{NodeId, Op};
use stepwise_program::{Place, TaskId};

use super::Holders;
use super::exchange::{Builder, Exchange, Lane, count};
use crate::flow::{Flow, Layout, row_bytes};
use crate::net::Dispatch;
use crate::place::Placement;

/// A task may have this share of a core's step in one piece, while other cores wait for it.
const SERIAL_SHARE: f64 = 1.0 / 32.0;
/// The same while the replicas have other work.
const OVERLAPPED_SHARE: f64 = 1.0 / 16.0;
/// Routing runs steps ahead, so one task may spend this share of a step on it.
const ROUTING_SHARE: f64 = 0.5;
/// So many ids from other machines are routed by an agent, and not by a task that holds their rows.
const LONG_ROUTE_IDS: u64 = 250_000;

/// What a whole step asks of its cores.
pub(super) struct Load {
    /// One replica's work.
    core_seconds: f64,
    /// The work on rows in all exchanges with replicas.
    row_seconds: f64,
    /// Whether the tasks that hold variables are too few to keep the replicas' cores busy.
    has_few_holders: bool,
}

impl Load {
    pub fn of(flow: &Flow, placement: &Placement) -> Self {
        let replicas = placement.spreads.iter().flatten().map(|spread| spread.len()).max().unwrap_or(0);
        let has_few_holders = 2 * BTreeSet::from_iter(placement.homes.iter().flatten()).len() < replicas;
        let mut load = Self { core_seconds: 0.0, row_seconds: 0.0, has_few_holders };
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

    /// Among how many tasks to divide some work that they do while the replicas go on.
    pub fn parts_beside_replicas(&self, seconds: f64) -> usize {
        ((seconds / (OVERLAPPED_SHARE * self.core_seconds)).ceil() as usize).max(1)
    }

    pub fn suits_one_task(&self, seconds: f64) -> bool {
        !self.has_few_holders && seconds <= SERIAL_SHARE * self.core_seconds
    }
}

impl Builder<'_, '_> {
    /// Builds the exchange of ids whose rows are wanted on these tasks.
    pub fn route_for_tasks(mut self, sources: Vec<Lane>, tasks: &[TaskId]) -> Exchange {
        let suits_tasks = self.suits_tasks(&sources, tasks);
        let own = self.lowering.own_homes(self.variable);
        let suits_holder = match self.holdings[..] {
            [(machine, _)] if tasks.iter().all(|task| task.machine == machine) => {
                self.is_one_of_many(&sources, suits_tasks)
            }
            _ if own.iter().all(|home| home.machine == own[0].machine) => pooling_saves_bytes(
                self.lowering.flow,
                self.lowering.node,
                self.lowering.pools.section,
                tasks,
            ),
            _ => false,
        };
        if suits_holder && self.lowering.holders == Holders::Help {
            self.route_on_holder(sources, tasks)
        } else if suits_tasks {
            self.route_on_tasks(&sources, tasks)
        } else {
            self.start_from(sources, None);
            self.end_at_shards()
        }
    }

    /// Whether a machine's cores are kept busy without dividing this exchange's routing, and it should not be the agent's. One
    /// level of routes copies each row once, where tasks that route their own ids need two.
    fn is_one_of_many(&self, sources: &[Lane], suits_tasks: bool) -> bool {
        let (flow, load, ids) = (self.lowering.flow, &self.lowering.load, count(sources));
        let seconds = flow.costs.exchange(ids, self.row_bytes);
        if self.lowering.bagging().is_some() {
            // Bags are summed on other tasks if they are many, so only the routing must be quick.
            return !suits_tasks || ids as f64 * flow.costs.row_seconds <= ROUTING_SHARE * load.core_seconds;
        }
        let others = load.row_seconds - seconds;
        others > seconds.max(flow.costs.local_hop())
            && (!suits_tasks || seconds <= ROUTING_SHARE * load.core_seconds)
    }

    /// Where the route of a junction at `place` is made. Routes run steps ahead and cannot be interrupted, so a long one on a task
    /// would hold up the rows of an earlier step. An agent that only passes on other machines' ids has a thread to spare for it.
    pub(super) fn router_for(&self, place: Place, sources: &[Lane]) -> Place {
        let is_remote = |lane: &Lane| self.lowering.net.machine(lane.ids) != place.machine();
        match count(sources) >= LONG_ROUTE_IDS && sources.iter().all(is_remote) {
            true => Place::Agent(place.machine()),
            false => place,
        }
    }

    /// One junction for all the sources, on a task that holds a shard. Each table's is on another.
    fn route_on_holder(mut self, mut sources: Vec<Lane>, tasks: &[TaskId]) -> Exchange {
        let homes = self.lowering.own_homes(self.variable);
        let shards = Vec::from_iter(self.lowering.shards_named(self.variable));
        let router = homes[self.lowering.exchanges.len() % homes.len()];
        // Between machines, that would cost more frames.
        if tasks.iter().all(|task| task.machine == router.machine) {
            sources.iter_mut().for_each(|lane| lane.dispatch = Dispatch::Apart);
        } else if let Some(bagging) = self.lowering.bagging() {
            let bytes = self.lowering.flow.bytes(bagging.pooled).saturating_mul(tasks.len() as u64);
            self.lowering.pools.most_crossing_bytes = self.lowering.pools.most_crossing_bytes.max(bytes);
        }
        self.hand_to_shards(&sources, Place::Task(router), &shards);
        self.finish()
    }
}

/// Whether all of a node's ids and its bags' sums are fewer bytes than the distinct ids and rows of each machine of these tasks.
pub(super) fn pooling_saves_bytes(flow: &Flow, id: NodeId, section: usize, tasks: &[TaskId]) -> bool {
    let machines = tasks.chunk_by(|a, b| a.machine == b.machine).count();
    flow.crossing(id, section, tasks.len().div_ceil(machines)).is_some_and(|it| it.pooled < it.distinct)
}
