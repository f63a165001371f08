//! The exchange between replicas and shards: one tree of routes for each set of ids. Rows come back through it
//! and sums go forward through it, so that ids travel once, and ahead of both.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use stepwise_graph::{Op, Sharding, Value, VariableRef};
use stepwise_program::{Action, Homes, MachineId, Place, Routing};

use super::Lowering;
use super::relays::Ends;
use crate::fan::{even_parts, local_subtrees};
use crate::flow::{Layout, distinct_rows};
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
        let mut pieces = Vec::new();
        for section in 0..self.flow.bags.sections.get(&self.node).map_or(1, Vec::len) {
            self.pools.section = section;
            let exchange = self.exchange(variable);
            let sums = self.combine_forward(&exchange, variable);
            pieces.extend(
                exchange.arrivals.values().map(|lane| Wires::from_slice(&[lane.ids, sums[lane.index]])),
            );
        }
        self.pools.section = 0;
        pieces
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

/// Builds an exchange from its sources toward one variable's shards.
pub(super) struct Builder<'l, 'a> {
    pub lowering: &'l mut Lowering<'a>,
    pub holdings: Rc<[Holding]>,
    /// For the lanes that are made next.
    pub dispatch: Dispatch,
    pub variable: VariableRef,
    pub row_bytes: u64,
    sharding: Sharding,
    exchange: Exchange,
    /// The lanes that have reached each machine that holds shards.
    arrived: BTreeMap<MachineId, Vec<Lane>>,
}

impl<'l, 'a> Builder<'l, 'a> {
    pub fn new(lowering: &'l mut Lowering<'a>, variable: VariableRef) -> Self {
        Self {
            holdings: lowering.holdings(variable).into(),
            dispatch: Dispatch::Early,
            variable,
            sharding: lowering.flow.graph.variable(variable).sharding(),
            row_bytes: lowering.exchanged_bytes(variable),
            exchange: Exchange::default(),
            arrived: BTreeMap::new(),
            lowering,
        }
    }

    /// Adds a lane that the exchange starts from. All of these must come before any junction.
    pub fn source(&mut self, ids: WireId, count: u64) -> Lane {
        let index = self.exchange.lanes;
        assert_eq!(index, self.exchange.sources);
        self.exchange.lanes += 1;
        self.exchange.sources += 1;
        Lane { index, is_replica: false, first_replica: index as u32, ids, count, dispatch: Dispatch::Early }
    }

    /// Adds a source for the current node's ids in each replica, or on each shard that has a piece of them.
    pub fn sources(&mut self) -> Vec<Lane> {
        let (flow, ids) = (self.lowering.flow, self.lowering.ids());
        let count = flow.bytes(ids) / flow.type_of(ids).dtype.size() as u64;
        let wires = self.lowering.exchanged(ids);
        let is_divided = matches!(self.lowering.sources(), Sources::Shards(_));
        let count = if is_divided { count.div_ceil(wires.len() as u64) } else { count };
        wires.into_iter().map(|ids| Lane { is_replica: true, ..self.source(ids, count) }).collect()
    }

    /// Routes the replicas' ids. The first level is on their own machines, so that no duplicate leaves one.
    /// It has a junction for each of `subtrees`, which by default follow the machines that the ids are made on.
    pub fn start_from(&mut self, replicas: Vec<Lane>, subtrees: Option<&[Range<usize>]>) {
        let machines: Vec<_> = replicas.iter().map(|lane| self.machine(lane)).collect();
        let (subtrees, holdings) =
            (subtrees.map_or_else(|| local_subtrees(&machines), <[_]>::to_vec), self.holdings.clone());
        if let ([_], [(_, shards)]) = (&subtrees[..], &holdings[..]) {
            self.holdings = [(machines[0], shards.clone())].into();
            return self.arrive(machines[0], replicas);
        }
        let own = subtrees.into_iter().map(|subtree| (subtree.clone(), machines[subtree.end - 1]));
        self.level(&replicas, own.collect(), &holdings);
    }

    /// Routes each group of sources on its machine, then carries on toward each set of holdings.
    pub fn level(&mut self, sources: &[Lane], groups: Vec<(Range<usize>, MachineId)>, holdings: &[Holding]) {
        let sets = self.sets(count(sources), groups.iter().map(|group| group.1), holdings);
        self.level_toward(sources, groups, &sets);
    }

    fn level_toward(
        &mut self,
        sources: &[Lane],
        groups: Vec<(Range<usize>, MachineId)>,
        sets: &[&[Holding]],
    ) {
        let targets = shards_of(sets);
        let route =
            |(group, host): (Range<usize>, _)| self.route(&sources[group], Place::Agent(host), &targets);
        let routed: Vec<Vec<Lane>> = groups.into_iter().map(route).collect();
        self.carry_on(&routed, sets);
    }

    /// The sets of holdings among which a level of junctions on these `hosts` should divide this many ids in all. Junctions on one
    /// machine share their frames, so they count as one.
    pub fn sets<'h>(
        &self,
        ids: u64,
        hosts: impl Iterator<Item = MachineId>,
        holdings: &'h [Holding],
    ) -> Vec<&'h [Holding]> {
        let ends = Ends { sources: BTreeSet::from_iter(hosts).len(), holders: holdings.len() };
        let bytes = (ids / ends.sources as u64).saturating_mul(self.row_bytes);
        let is_relayed = ends.have_relays(self.lowering.prefers_relays)
            || ends.gain_from_relays(bytes, self.lowering.flow.costs);
        even_parts(holdings, if is_relayed { ends.sets() } else { ends.holders }).collect()
    }

    /// Takes each junction's lane for each set to that set's machines, through relays if it has several.
    pub fn carry_on(&mut self, routed: &[Vec<Lane>], sets: &[&[Holding]]) {
        let sources = Vec::from_iter(routed.iter().map(|it| (it[0].first_replica, self.machine(&it[0]))));
        let ends = Ends {
            sources: BTreeSet::from_iter(sources.iter().map(|source| source.1)).len(),
            holders: sets.iter().map(|set| set.len()).sum(),
        };
        for (target, set) in sets.iter().enumerate() {
            let lanes: Vec<Lane> = routed.iter().map(|lanes| lanes[target]).collect();
            if let [(machine, _)] = set {
                self.arrive(*machine, lanes);
                continue;
            }
            let relays = ends.relays(&sources, target, self.lowering.flow.costs);
            let rest = Ends { sources: relays.len(), holders: set.len() };
            let parts = if rest.need_relays() { rest.sets() } else { rest.holders };
            self.level_toward(&lanes, relays, &Vec::from_iter(even_parts(set, parts)));
        }
    }

    /// Makes these lanes sources of the last junction on a machine that holds shards.
    pub fn arrive(&mut self, machine: MachineId, lanes: Vec<Lane>) {
        self.arrived.entry(machine).or_default().extend(lanes);
    }

    /// Adds the last level, which hands each shard its distinct ids.
    pub fn end_at_shards(mut self) -> Exchange {
        self.dispatch = Dispatch::Early;
        for (machine, shards) in self.holdings.clone().iter() {
            let Some(sources) = self.arrived.remove(machine) else { continue };
            self.hand_to_shards(&sources, Place::Agent(*machine), shards);
        }
        self.finish()
    }

    /// Adds the last junction for some shards.
    pub fn hand_to_shards(&mut self, sources: &[Lane], place: Place, shards: &[u32]) {
        let targets: Vec<Vec<u32>> = shards.iter().map(|&shard| vec![shard]).collect();
        let lanes = self.route(sources, place, &targets);
        self.exchange.arrivals.extend(shards.iter().copied().zip(lanes));
    }

    pub fn finish(self) -> Exchange {
        self.exchange
    }

    /// Adds a last level that leaves all of a machine's distinct ids together. Arrivals are numbered as the holdings are.
    pub fn end_at_machines(mut self) -> Exchange {
        for (position, (machine, shards)) in (0..).zip(self.holdings.clone().iter()) {
            let sources = self.arrived.remove(machine).expect("ids have been routed to every machine");
            let lane = self.route(&sources, Place::Agent(*machine), std::slice::from_ref(shards))[0];
            self.exchange.arrivals.insert(position, lane);
        }
        self.exchange
    }

    /// Adds a junction, and gives the lane to each set of shards.
    pub fn route(&mut self, sources: &[Lane], place: Place, targets: &[Vec<u32>]) -> Vec<Lane> {
        let distinct = count(sources) as f64 * if sources.len() > 1 { DISTINCT_SHARE } else { 1.0 };
        let is_of_bags = sources[0].is_replica && self.lowering.bagging().is_some();
        let distinct = if is_of_bags {
            distinct_rows(count(sources) as f64, self.sharding.rows as f64)
        } else {
            distinct
        };
        let (action, counts) = (Action::Route(self.routing(targets)), self.counts(distinct, targets));
        self.junction(action, place, sources.iter().map(|lane| lane.ids).collect(), sources, counts)
    }

    pub fn routing(&self, targets: &[Vec<u32>]) -> Routing {
        let mut target_of_shard = vec![0; self.sharding.shards as usize];
        for (shards, target) in targets.iter().zip(0..) {
            shards.iter().for_each(|&shard| target_of_shard[shard as usize] = target);
        }
        Routing {
            sharding: self.sharding.clone(),
            target_of_shard,
            targets: targets.len() as u32,
            by_key: self.lowering.is_by_key(),
            takes_slots: self.lowering.flow.takes_slots[self.lowering.node.index()],
        }
    }

    /// How many of some distinct ids are expected to go to each set of shards, and how their rows are dispatched.
    pub fn counts(&self, distinct: f64, targets: &[Vec<u32>]) -> Vec<(u64, Dispatch)> {
        let per_shard = distinct / targets.iter().map(Vec::len).sum::<usize>() as f64;
        let per_shard = per_shard.min(self.sharding.uncut().range(0).len() as f64);
        targets
            .iter()
            .map(|shards| ((per_shard * shards.len() as f64).ceil() as u64, self.dispatch))
            .collect()
    }

    /// Adds an instruction that gives a map and then the ids of each target, and gives the targets' lanes.
    pub fn junction(
        &mut self,
        action: Action,
        place: Place,
        inputs: Wires,
        sources: &[Lane],
        targets: Vec<(u64, Dispatch)>,
    ) -> Vec<Lane> {
        let counts = [0].into_iter().chain(targets.iter().map(|&(count, _)| count));
        let sizes: Vec<Size> = counts.map(|count| Size::of(count * ID_BYTES)).collect();
        let first_replica = sources[0].first_replica;
        let router = self.router_for(place, sources);
        let outputs = self.lowering.emit_pass(action, router, inputs, &sizes, count(sources));
        let lane = |(index, (&ids, (count, dispatch)))| Lane {
            index,
            is_replica: false,
            first_replica,
            ids,
            count,
            dispatch,
        };
        let targets: Vec<Lane> =
            (self.exchange.lanes..).zip(outputs[1..].iter().zip(targets)).map(lane).collect();
        self.exchange.lanes += targets.len();
        let junction =
            Junction { place, map: outputs[0], sources: sources.to_vec(), targets: targets.clone() };
        self.exchange.junctions.push(junction);
        targets
    }

    fn machine(&self, lane: &Lane) -> MachineId {
        self.lowering.net.machine(lane.ids)
    }
}

/// All the shards of each set of holdings.
pub(super) fn shards_of(sets: &[&[Holding]]) -> Vec<Vec<u32>> {
    sets.iter().map(|set| set.iter().flat_map(|(_, shards)| shards).copied().collect()).collect()
}
