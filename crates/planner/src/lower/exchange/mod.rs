//! The exchange between replicas and shards: one tree of routes for each set of ids. Rows come back through it
//! and sums go forward through it, so that ids travel once, and ahead of both.

mod builder;

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use stepwise_graph::ops::Concat;
use stepwise_graph::{Op, Sharding, Value, VariableRef};
use stepwise_program::{Action, Homes, MachineId, Place};

pub(super) use self::builder::{Builder, shards_of};
use super::Lowering;
use crate::flow::Layout;
use crate::net::{Dispatch, Size, WireId, Wires};

/// The size of a row's id, when the size of a transfer is estimated.
pub(super) const ID_BYTES: u64 = 8;
/// The guess for the share of ids that are left once a route has merged several sources' duplicates.
pub(super) const DISTINCT_SHARE: f64 = 0.65;

/// The exchanges built so far, by their ids, whether those are keys, who has them, and the shards at the other end.
pub(super) type Exchanges = FxHashMap<(Value, bool, Sources, Sharding, Homes, Range<u32>), Rc<Exchange>>;

/// Who has the ids of an exchange.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Sources {
    One,
    Replicas(u32),
    /// Each of a variable's shards has a piece of them.
    Shards(VariableRef),
}

/// The ids of one replica, or of one aligned subtree of replicas, on their way to some shards.
#[derive(Clone, Copy)]
pub(super) struct Lane {
    /// Its position among the exchange's lanes. The replicas' own come first.
    pub index: usize,
    /// Whether it has a node's own ids, as opposed to distinct ones that a route has made.
    pub is_replica: bool,
    pub first_replica: u32,
    pub ids: WireId,
    /// The expected number of ids.
    pub count: u64,
    /// That of the rows or sums that travel on it.
    pub dispatch: Dispatch,
}

/// One route.
#[derive(Clone)]
pub(super) struct Junction {
    pub place: Place,
    pub map: WireId,
    pub sources: Vec<Lane>,
    pub targets: Vec<Lane>,
}

#[derive(Default)]
pub(super) struct Exchange {
    /// Each after those that it takes lanes from. Those on the replicas' own machines come first.
    pub junctions: Vec<Junction>,
    pub lanes: usize,
    /// The lanes that it starts from.
    pub sources: usize,
    /// The lane that ends at each shard, or at each machine that holds shards, with its distinct ids.
    pub arrivals: BTreeMap<u32, Lane>,
}

/// The shards on one machine.
pub(super) type Holding = (MachineId, Vec<u32>);

impl Lowering<'_> {
    /// The rows of `variable` for the ids of each replica.
    pub(super) fn pull_rows(&mut self, variable: VariableRef) -> Vec<Wires> {
        let (exchange, row_bytes) = (self.exchange(variable), self.row_bytes(variable));
        let mut rows = vec![WireId(0); exchange.lanes];
        for (&shard, lane) in &exchange.arrivals {
            rows[lane.index] = self.read_rows(variable, shard, lane.ids, lane.count);
        }
        self.stitch_back(&exchange.junctions, &mut rows, row_bytes);
        rows[..exchange.sources].chunks(1).map(Wires::from_slice).collect()
    }

    /// The distinct ids and their sums, for each shard.
    pub(super) fn sum_rows(&mut self, variable: VariableRef) -> Vec<Wires> {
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
            let mut builder = Builder::new(self, variable);
            let source = builder.source(share[0], count);
            let lane = builder.route(&[source], home, &[vec![shard]])[0];
            let inputs = Wires::from_slice(&[builder.finish().junctions[0].map, share[1]]);
            let action = self.combine(variable, vec![0]);
            let sums = self.emit_pass(action, home, inputs, &sizes(&[lane], row_bytes), count)[0];
            Wires::from_slice(&[lane.ids, sums])
        };
        (0..).zip(shares.into_iter().zip(homes)).map(sum).collect()
    }

    /// Given the rows of the lanes on which these junctions end, fills in those of all the lanes before. Rows that are
    /// only summed in bags stop one junction short.
    pub(super) fn stitch_back(&mut self, junctions: &[Junction], rows: &mut [WireId], row_bytes: u64) {
        for junction @ Junction { place, map, sources, targets } in junctions.iter().rev() {
            let arrived = targets.iter().map(|lane| rows[lane.index]);
            if sources[0].is_replica && self.flow.bags.of.contains_key(&self.node) {
                self.pools.waiting.entry(self.node).or_default().push((junction.clone(), arrived.collect()));
                continue;
            }
            let inputs = std::iter::once(*map).chain(arrived).collect();
            let stitched =
                self.emit_pass(Action::Stitch, *place, inputs, &sizes(sources, row_bytes), count(sources));
            self.fill_lanes(sources, stitched, rows);
        }
    }

    /// The sums of the current node's values on every lane.
    pub(super) fn combine_forward(&mut self, exchange: &Exchange, variable: VariableRef) -> Vec<WireId> {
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
            let combined = self.emit_pass(action, *place, inputs, &sizes(targets, row_bytes), count(sources));
            self.fill_lanes(targets, combined, &mut sums);
        }
        sums
    }

    fn combine(&self, variable: VariableRef, leaves: Vec<u32>) -> Action {
        let row = if self.is_by_key() { &[] } else { self.flow.graph.variable(variable).row_shape() };
        Action::Combine { leaves, row: row.into() }
    }

    /// Whether the current node has keys for ids. One number then travels for each, and not a row.
    fn is_by_key(&self) -> bool {
        matches!(self.flow.node(self.node).op, Op::FindKeys(_) | Op::AbsentKeys(_))
    }

    fn exchanged_bytes(&self, variable: VariableRef) -> u64 {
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
    pub(super) fn exchange(&mut self, variable: VariableRef) -> Rc<Exchange> {
        let (ids, homes) = (self.ids(), &self.placement.homes[variable.index()]);
        let sharding = self.flow.graph.variables()[variable.index()].sharding();
        let key =
            (ids, self.is_by_key(), self.sources(), sharding, homes.clone(), self.shards_named(variable));
        if let Some(exchange) = self.exchanges.get(&key) {
            return exchange.clone();
        }
        let tasks = match self.sources() {
            Sources::One => None,
            Sources::Replicas(_) => Some(self.spread()),
            Sources::Shards(holder) => Some(self.placement.homes[holder.index()][..].into()),
        };
        let mut builder = Builder::new(self, variable);
        let sources = builder.sources();
        let exchange = Rc::new(match tasks {
            Some(tasks) => builder.route_for_tasks(sources, &tasks),
            None => {
                builder.start_from(sources, None);
                builder.end_at_shards()
            }
        });
        self.exchanges.insert(key, exchange.clone());
        exchange
    }

    /// The machines that hold those of a variable's shards which the current ids can name, in order.
    pub(super) fn holdings(&self, variable: VariableRef) -> Vec<Holding> {
        let mut holdings: BTreeMap<MachineId, Vec<u32>> = BTreeMap::new();
        for (home, shard) in self.homes_named(variable).iter().zip(self.shards_named(variable)) {
            holdings.entry(home.machine).or_default().push(shard);
        }
        holdings.into_iter().collect()
    }
}

pub(super) fn count(lanes: &[Lane]) -> u64 {
    lanes.iter().map(|lane| lane.count).fold(0, u64::saturating_add)
}

pub(super) fn sizes(lanes: &[Lane], row_bytes: u64) -> Vec<Size> {
    lanes.iter().map(|lane| Size::of(lane.count.saturating_mul(row_bytes))).collect()
}
