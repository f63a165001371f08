//! Brings rows back along the routes of their ids, and sends sums forward along them. So ids travel once, and ahead of both.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stepwise_graph::ops::Concat;
use stepwise_graph::{Op, Sharding, Value, VariableRef};
use stepwise_program::{Action, Homes, Place, TaskId};

use super::helpers::Routers;
use super::hosts::Subtree;
use super::routes::{Builder, Exchange, Holding, ID_BYTES, Junction, Lane, count, sizes};
use super::tree::{Level, Shape};
use crate::flow::Layout;
use crate::lower::Lowering;
use crate::net::{Dispatch, Size, WireId, Wires, Work};

/// The exchanges built so far, by their ids, whether those are keys, who has them, and the shards at the other end.
pub(in crate::lower) type Exchanges =
    FxHashMap<(Value, bool, Sources, Sharding, Homes, Range<u32>), Rc<Exchange>>;

/// Who has the ids of an exchange.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(in crate::lower) enum Sources {
    One,
    Replicas(u32),
    /// Each of a variable's shards has a piece of them.
    Shards(VariableRef),
}

impl Lowering<'_> {
    /// The rows of `variable` for the ids of each replica.
    pub(in crate::lower) fn pull_rows(&mut self, variable: VariableRef) -> Vec<Wires> {
        let (exchange, row_bytes) = (self.exchange(variable), self.row_bytes(variable));
        let mut rows = vec![WireId(0); exchange.lanes];
        for (&shard, lane) in &exchange.arrivals {
            rows[lane.index] = self.read_rows(variable, shard, lane.ids, lane.count);
        }
        self.stitch_back(&exchange.junctions, &mut rows, row_bytes);
        rows[..exchange.sources].chunks(1).map(Wires::from_slice).collect()
    }

    /// The distinct ids and their sums, for each shard.
    pub(in crate::lower) fn sum_rows(&mut self, variable: VariableRef) -> Vec<Wires> {
        if self.flow.is_dealt_on_shards(self.node) {
            return self.sum_dealt_rows(variable);
        }
        let mut pieces: Vec<Wires> = Vec::new();
        for section in 0..self.flow.bags.sections.get(&self.node).map_or(1, Vec::len) {
            self.pools.section = section;
            let exchange = self.exchange(variable);
            let sums = self.combine_forward(&exchange, variable);
            for (&shard, lane) in &exchange.arrivals {
                let piece = Wires::from_slice(&[lane.ids, sums[lane.index]]);
                match pieces.get_mut(shard as usize) {
                    Some(earlier) => *earlier = self.join_pieces(variable, shard, earlier, &piece),
                    None => pieces.push(piece),
                }
            }
        }
        self.pools.section = 0;
        pieces
    }

    /// The ids and sums of a shard that two sections share. Those of the earlier are all lower.
    fn join_pieces(&mut self, variable: VariableRef, shard: u32, earlier: &Wires, later: &Wires) -> Wires {
        let home = Place::Task(self.placement.homes[variable.index()][shard as usize]);
        let join = |(&earlier, &later)| {
            let (action, size) =
                (Action::Compute(Concat { axis: 0 }.into()), self.net.bytes([earlier, later]));
            self.emit_pass(action, home, Wires::from_slice(&[earlier, later]), &[Size::of(size)], 0)[0]
        };
        earlier.iter().zip(later).map(join).collect()
    }

    /// Outside replicas a row's terms add in order of position, so none may be summed before its shard has them all.
    fn sum_dealt_rows(&mut self, variable: VariableRef) -> Vec<Wires> {
        let (shares, row_bytes) = (self.deal_inputs(variable), self.row_bytes(variable));
        let homes = self.homes(variable);
        let sum = |(shard, (share, home)): (u32, (Wires, Place))| {
            let count = self.net.bytes([share[1]]) / row_bytes.max(1);
            let mut builder = Builder::toward(self, variable, vec![(home, vec![shard])]);
            let source = builder.source(share[0], count);
            builder.arrive(0, [source]);
            let exchange = builder.end_at_shards();
            let (lane, inputs) =
                (exchange.arrivals[&shard], Wires::from_slice(&[exchange.junctions[0].map, share[1]]));
            let action = self.combine(variable, vec![0]);
            let sums = self.emit_pass(action, home, inputs, &sizes(&[lane], row_bytes), count)[0];
            Wires::from_slice(&[lane.ids, sums])
        };
        (0..).zip(shares.into_iter().zip(homes)).map(sum).collect()
    }

    /// Given the rows of the lanes on which these junctions end, fills in those of all the lanes before. Rows that are
    /// only summed in bags stop one junction short.
    pub(in crate::lower) fn stitch_back(
        &mut self,
        junctions: &[Junction],
        rows: &mut [WireId],
        row_bytes: u64,
    ) {
        // The slots of keys are mostly wanted by another exchange.
        let users =
            self.source_tasks().or(self.user().map(|task| [task].into())).filter(|_| !self.is_by_key());
        for junction @ Junction { place, map, sources, targets } in junctions.iter().rev() {
            let arrived = targets.iter().map(|lane| rows[lane.index]);
            if sources[0].is_replica && self.flow.bags.of.contains_key(&self.node) {
                self.pools.waiting.entry(self.node).or_default().push((junction.clone(), arrived.collect()));
                continue;
            }
            let inputs = std::iter::once(*map).chain(arrived).collect();
            let work = self.pass(Action::Stitch, *place, inputs, count(sources));
            let user =
                |lane: &Lane| users.as_ref().filter(|_| lane.is_replica).map(|tasks| tasks[lane.index]);
            let stitched = self.emit_for_lanes(work, sources, sources.iter().map(user).collect(), row_bytes);
            self.fill_lanes(sources, stitched, rows);
        }
    }

    /// The sums of the current node's values on every lane.
    pub(in crate::lower) fn combine_forward(
        &mut self,
        exchange: &Exchange,
        variable: VariableRef,
    ) -> Vec<WireId> {
        let pooled = self.bagging().map(|bagging| self.pooled_values(bagging));
        let mut sums = if pooled.is_some() { Vec::new() } else { self.exchanged(self.input(1)) };
        let row_bytes = self.exchanged_bytes(variable);
        sums.resize(exchange.lanes, WireId(0));
        for junction @ Junction { place, map, sources, targets } in &exchange.junctions {
            if let Some(pooled) = pooled.as_ref().filter(|_| sources[0].is_replica) {
                let combined = self.combine_bags(exchange, junction, variable, pooled);
                self.fill_lanes(targets, combined, &mut sums);
                continue;
            }
            for lane in sources.iter().filter(|lane| lane.dispatch == Dispatch::Apart) {
                self.net.set_dispatch(sums[lane.index], lane.dispatch);
            }
            let action = self.combine(variable, sources.iter().map(|lane| lane.first_replica).collect());
            let inputs = std::iter::once(*map).chain(sources.iter().map(|lane| sums[lane.index])).collect();
            let work = self.pass(action, *place, inputs, count(sources));
            let combined =
                self.emit_for_lanes(work, targets, targets.iter().map(|lane| lane.home).collect(), row_bytes);
            self.fill_lanes(targets, combined, &mut sums);
        }
        sums
    }

    /// Adds work that gives the rows of some lanes, each of which may be wanted by only one task.
    fn emit_for_lanes(
        &mut self,
        work: Work,
        lanes: &[Lane],
        users: Option<Vec<TaskId>>,
        row_bytes: u64,
    ) -> Wires {
        let shares = self.share_out(work, users);
        let lanes = lanes.chunks(lanes.len() / shares.len());
        shares
            .into_iter()
            .zip(lanes)
            .flat_map(|(work, lanes)| self.push(work, sizes(lanes, row_bytes), true))
            .collect()
    }

    fn combine(&self, variable: VariableRef, leaves: Vec<u32>) -> Action {
        let row = if self.is_by_key() { &[] } else { self.flow.graph.variable(variable).row_shape() };
        Action::Combine { leaves, row: row.into() }
    }

    /// Whether the current node has keys for ids. One number then travels for each, and not a row.
    pub(super) fn is_by_key(&self) -> bool {
        matches!(self.flow.node(self.node).op, Op::FindKeys(_) | Op::AbsentKeys(_))
    }

    pub(super) fn exchanged_bytes(&self, variable: VariableRef) -> u64 {
        if self.is_by_key() { ID_BYTES } else { self.row_bytes(variable) }
    }

    fn fill_lanes(&mut self, lanes: &[Lane], wires: Wires, by_lane: &mut [WireId]) {
        for (lane, wire) in lanes.iter().zip(wires) {
            self.net.set_dispatch(wire, lane.dispatch);
            by_lane[lane.index] = wire;
        }
    }

    fn sources(&self) -> Sources {
        match (self.flow.width(self.node), self.flow.layout(self.node)) {
            (Some(replicas), _) => Sources::Replicas(replicas),
            (None, Layout::Sharded { variable, .. }) => Sources::Shards(variable),
            (None, Layout::ByShard(key)) if key != self.node => {
                Sources::Shards(self.flow.keyed_variable(key))
            }
            (None, _) => Sources::One,
        }
    }

    /// An input of the current node in each of its sources.
    fn exchanged(&mut self, value: Value) -> Vec<WireId> {
        match self.sources() {
            Sources::One => vec![self.whole(value, self.site())],
            Sources::Replicas(_) => self.in_replicas(value),
            Sources::Shards(variable) => {
                (0..self.homes(variable).len()).map(|shard| self.piece(value, shard)).collect()
            }
        }
    }

    /// The exchange for the current node's ids.
    pub(in crate::lower) fn exchange(&mut self, variable: VariableRef) -> Rc<Exchange> {
        let (ids, homes) = (self.ids(), &self.placement.homes[variable.index()]);
        let sharding = self.flow.graph.variables()[variable.index()].sharding();
        let key =
            (ids, self.is_by_key(), self.sources(), sharding, homes.clone(), self.shards_named(variable));
        if let Some(exchange) = self.exchanges.get(&key) {
            return exchange.clone();
        }
        let exchange = Rc::new(self.route_ids(variable));
        self.exchanges.insert(key, exchange.clone());
        exchange
    }

    fn route_ids(&mut self, variable: VariableRef) -> Exchange {
        let ((ids, count), tasks) = (self.source_ids(), self.source_tasks().unwrap_or_default());
        let routers = if tasks.is_empty() {
            Routers::Agents
        } else {
            self.routers(variable, &tasks, count * ids.len() as u64)
        };
        let (leaves, holdings, shape) = match routers {
            Routers::Agents => (
                Subtree::on_machines(ids.iter().map(|&ids| self.net.machine(ids))),
                self.holdings(variable),
                None,
            ),
            Routers::Tasks => {
                let holdings = self.holdings_at(variable, Place::Task);
                let shape = Shape {
                    levels: vec![Level::InsideMachines],
                    ..Shape::straight_to(holdings.iter().map(|it| it.0))
                };
                (Subtree::local(tasks.iter().copied().map(Place::Task)), holdings, Some(shape))
            }
            Routers::Holder(task) => {
                if let Some(bagging) =
                    self.bagging().filter(|_| tasks.iter().any(|it| it.machine != task.machine))
                {
                    let bytes = self.flow.bytes(bagging.pooled).saturating_mul(tasks.len() as u64);
                    self.pools.most_crossing_bytes = self.pools.most_crossing_bytes.max(bytes);
                }
                let place = Place::Task(task);
                (vec![Subtree { replicas: 0..ids.len(), place }], self.holdings_at(variable, |_| place), None)
            }
        };
        // Between machines, that would cost more frames.
        let is_apart = !matches!(routers, Routers::Agents)
            && tasks.iter().all(|task| holdings.iter().all(|(place, _)| place.machine() == task.machine));
        let mut builder = Builder::toward(self, variable, holdings);
        builder.dispatch = if is_apart { Dispatch::Apart } else { Dispatch::Early };
        builder.start((&ids, count), &leaves, shape);
        builder.end_at_shards()
    }

    /// The current node's ids in each of its sources, and how many each is expected to have.
    pub(in crate::lower) fn source_ids(&mut self) -> (Vec<WireId>, u64) {
        let (flow, ids) = (self.flow, self.ids());
        let (wires, count) = (self.exchanged(ids), flow.bytes(ids) / flow.type_of(ids).dtype.size() as u64);
        let sharers = if matches!(self.sources(), Sources::Shards(_)) { wires.len() } else { 1 };
        (wires, count.div_ceil(sharers as u64))
    }

    /// The task of each of those sources, if they are replicas or shards.
    fn source_tasks(&self) -> Option<Arc<[TaskId]>> {
        match self.sources() {
            Sources::One => None,
            Sources::Replicas(_) => Some(self.spread()),
            Sources::Shards(holder) => Some(self.placement.homes[holder.index()][..].into()),
        }
    }

    /// The agents of the machines that hold those of a variable's shards which the current ids can name, in order.
    pub(in crate::lower) fn holdings(&self, variable: VariableRef) -> Vec<Holding> {
        self.holdings_at(variable, |home| Place::Agent(home.machine))
    }

    fn holdings_at(&self, variable: VariableRef, place: impl Fn(TaskId) -> Place) -> Vec<Holding> {
        let mut holdings: BTreeMap<Place, Vec<u32>> = BTreeMap::new();
        for (&home, shard) in self.homes_named(variable).iter().zip(self.shards_named(variable)) {
            holdings.entry(place(home)).or_default().push(shard);
        }
        holdings.into_iter().collect()
    }
}
