//! The exchange between replicas and shards: one tree of routes for each set of ids. Rows come back through it
//! and sums go forward through it, so that ids travel once, and ahead of both.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use stepwise_graph::{Sharding, Value, VariableRef};

use super::Lowering;
use crate::fan::{aligned_groups, even_parts, local_subtrees};
use crate::net::{Size, WireId, Wires};
use crate::{Action, Costs, Homes, MachineId, Place, Routing};

const ID_BYTES: u64 = 8;
/// The guess for the share of ids that are left once a route has merged several sources' duplicates.
const DISTINCT_SHARE: f64 = 0.65;
/// Beyond this there are relays whatever a hop costs, so that no machine's connections grow with the cluster.
const MOST_PEERS: usize = 128;

/// The exchanges built so far, by their ids, the ids' replicas, and the shards at the other end.
pub(super) type Exchanges = FxHashMap<(Value, Option<u32>, Sharding, Homes), Rc<Exchange>>;

/// The ids of one replica, or of one aligned subtree of replicas, on their way to some shards.
#[derive(Clone, Copy)]
struct Lane {
    /// Its position among the exchange's lanes. The replicas' own come first.
    index: usize,
    first_replica: u32,
    ids: WireId,
    /// The expected number of ids.
    count: u64,
}

/// One route.
struct Junction {
    place: Place,
    map: WireId,
    sources: Vec<Lane>,
    targets: Vec<Lane>,
}

#[derive(Default)]
pub(super) struct Exchange {
    /// Each after those that it takes lanes from.
    junctions: Vec<Junction>,
    lanes: usize,
    replicas: usize,
    /// The lane that ends at each shard, with its distinct ids.
    arrivals: BTreeMap<u32, Lane>,
}

/// The shards on one machine.
type Holding = (MachineId, Vec<u32>);

impl Lowering<'_> {
    /// The rows of `variable` for the ids of each replica. `read` gives a shard's rows for its distinct ids.
    pub(super) fn pull_rows(&mut self, variable: VariableRef) -> Vec<Wires> {
        let (exchange, row_bytes) = (self.exchange(variable), self.row_bytes(variable));
        let mut rows = vec![WireId(0); exchange.lanes];
        for (&shard, lane) in &exchange.arrivals {
            rows[lane.index] = self.read_rows(variable, shard, lane.ids, lane.count);
        }
        for Junction { place, map, sources, targets } in exchange.junctions.iter().rev() {
            let inputs = std::iter::once(*map).chain(targets.iter().map(|lane| rows[lane.index])).collect();
            let sizes: Vec<_> =
                sources.iter().map(|lane| Size::of(lane.count.saturating_mul(row_bytes))).collect();
            let stitched = self.emit_pass(Action::Stitch, *place, inputs, &sizes, count(sources));
            sources.iter().zip(stitched).for_each(|(lane, wire)| rows[lane.index] = wire);
        }
        rows[..exchange.replicas].iter().map(|&wire| Wires::from_slice(&[wire])).collect()
    }

    /// The distinct ids and their sums, for each shard.
    pub(super) fn sum_rows(&mut self, variable: VariableRef) -> Vec<Wires> {
        let (exchange, row_bytes) = (self.exchange(variable), self.row_bytes(variable));
        let mut sums = self.exchanged(self.input(1));
        sums.resize(exchange.lanes, WireId(0));
        for Junction { place, map, sources, targets } in &exchange.junctions {
            let action = Action::Combine { leaves: sources.iter().map(|lane| lane.first_replica).collect() };
            let inputs = std::iter::once(*map).chain(sources.iter().map(|lane| sums[lane.index])).collect();
            let sizes: Vec<_> =
                targets.iter().map(|lane| Size::of(lane.count.saturating_mul(row_bytes))).collect();
            let combined = self.emit_pass(action, *place, inputs, &sizes, count(sources));
            targets.iter().zip(combined).for_each(|(lane, wire)| sums[lane.index] = wire);
        }
        exchange.arrivals.values().map(|lane| Wires::from_slice(&[lane.ids, sums[lane.index]])).collect()
    }

    /// An input of the current node in each replica, taking an unreplicated node as one replica.
    fn exchanged(&mut self, value: Value) -> Vec<WireId> {
        match self.flow.width(self.node) {
            Some(_) => self.in_replicas(value),
            None => vec![self.whole(value, self.site())],
        }
    }

    /// The exchange for the current node's ids.
    fn exchange(&mut self, variable: VariableRef) -> Rc<Exchange> {
        let (ids, homes) = (self.input(0), &self.placement.homes[variable.index()]);
        let sharding = self.flow.graph.variables()[variable.index()].sharding();
        let key = (ids, self.flow.width(self.node), sharding.clone(), homes.clone());
        if let Some(exchange) = self.exchanges.get(&key) {
            return exchange.clone();
        }
        let mut holdings: BTreeMap<MachineId, Vec<u32>> = BTreeMap::new();
        homes.iter().zip(0..).for_each(|(home, shard)| holdings.entry(home.machine).or_default().push(shard));
        let count = self.flow.bytes(ids) / self.flow.type_of(ids).dtype.size() as u64;
        let lane = |(index, ids)| Lane { index, first_replica: index as u32, ids, count };
        let replicas: Vec<Lane> = self.exchanged(ids).into_iter().enumerate().map(lane).collect();
        let exchange = Exchange { lanes: replicas.len(), replicas: replicas.len(), ..Exchange::default() };
        let mut builder = Builder { row_bytes: self.row_bytes(variable), lowering: self, sharding, exchange };
        builder.start(&replicas, &Vec::from_iter(holdings));
        let exchange = Rc::new(builder.exchange);
        self.exchanges.insert(key, exchange.clone());
        exchange
    }
}

fn count(lanes: &[Lane]) -> u64 {
    lanes.iter().map(|lane| lane.count).fold(0, u64::saturating_add)
}

struct Builder<'l, 'a> {
    lowering: &'l mut Lowering<'a>,
    sharding: Sharding,
    row_bytes: u64,
    exchange: Exchange,
}

impl Builder<'_, '_> {
    /// The first level is on the replicas' own machines, so that no duplicate leaves one.
    fn start(&mut self, replicas: &[Lane], holdings: &[Holding]) {
        let machines: Vec<_> = replicas.iter().map(|lane| self.machine(lane)).collect();
        let subtrees = local_subtrees(&machines);
        if subtrees.len() == 1 && holdings.len() == 1 {
            return self.finish(replicas, machines[0], &holdings[0].1);
        }
        self.level(replicas, subtrees, holdings, 0);
    }

    /// Routes each group of sources on one of its machines, then carries on toward each set of holdings.
    fn level(&mut self, sources: &[Lane], groups: Vec<Range<usize>>, holdings: &[Holding], turn: usize) {
        let bytes = (count(sources) / groups.len() as u64).saturating_mul(self.row_bytes);
        let sets = holding_sets(groups.len(), holdings.len(), bytes, self.lowering.flow.costs);
        let sets: Vec<&[Holding]> = even_parts(holdings, sets).collect();
        let shards = |set: &&[Holding]| set.iter().flat_map(|(_, shards)| shards).copied().collect();
        let targets: Vec<Vec<u32>> = sets.iter().map(shards).collect();
        let route = |group: Range<usize>| {
            let group = &sources[group];
            // From the end, since the first machines of a group are the inner nodes of the trees of sums.
            self.route(group, self.machine(&group[group.len() - 1 - turn % group.len()]), &targets)
        };
        let routed: Vec<Vec<Lane>> = groups.into_iter().map(route).collect();
        for (target, set) in sets.iter().enumerate() {
            let lanes: Vec<Lane> = routed.iter().map(|lanes| lanes[target]).collect();
            if let [(machine, shards)] = set {
                self.finish(&lanes, *machine, shards);
            } else {
                let leaves: Vec<u32> = lanes.iter().map(|lane| lane.first_replica).collect();
                self.level(&lanes, aligned_groups(&leaves, relay_radix(lanes.len())), set, target);
            }
        }
    }

    /// The last level, which hands each shard its distinct ids.
    fn finish(&mut self, sources: &[Lane], machine: MachineId, shards: &[u32]) {
        let targets: Vec<Vec<u32>> = shards.iter().map(|&shard| vec![shard]).collect();
        let lanes = self.route(sources, machine, &targets);
        self.exchange.arrivals.extend(shards.iter().copied().zip(lanes));
    }

    /// Adds a junction, and gives the lane to each set of shards.
    fn route(&mut self, sources: &[Lane], machine: MachineId, targets: &[Vec<u32>]) -> Vec<Lane> {
        let mut target_of_shard = vec![0; self.sharding.shards as usize];
        for (shards, target) in targets.iter().zip(0..) {
            shards.iter().for_each(|&shard| target_of_shard[shard as usize] = target);
        }
        let routing =
            Routing { sharding: self.sharding.clone(), target_of_shard, targets: targets.len() as u32 };
        let distinct = count(sources) as f64 * if sources.len() > 1 { DISTINCT_SHARE } else { 1.0 };
        let per_shard = distinct / targets.iter().map(Vec::len).sum::<usize>() as f64;
        let per_shard = per_shard.min(self.sharding.uncut().range(0).len() as f64);
        let counts: Vec<u64> =
            targets.iter().map(|shards| (per_shard * shards.len() as f64).ceil() as u64).collect();
        let sizes: Vec<Size> =
            [&0].into_iter().chain(&counts).map(|count| Size::of(count * ID_BYTES)).collect();
        let (place, inputs) = (Place::Agent(machine), sources.iter().map(|lane| lane.ids).collect());
        let outputs = self.lowering.emit_pass(Action::Route(routing), place, inputs, &sizes, count(sources));
        let first_replica = sources[0].first_replica;
        let lane = |(index, (&ids, count))| Lane { index, first_replica, ids, count };
        let targets: Vec<Lane> =
            (self.exchange.lanes..).zip(outputs[1..].iter().zip(counts)).map(lane).collect();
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

/// How many sources one relay takes.
fn relay_radix(sources: usize) -> usize {
    sources.isqrt().max(2)
}

/// Into how many sets a level divides the machines that hold shards: one for each, or fewer if it pays to put a
/// level of relays in between. Each source has `bytes` of rows.
fn holding_sets(sources: usize, holders: usize, bytes: u64, costs: &Costs) -> usize {
    let (sets, radix) = (holders.isqrt(), relay_radix(sources));
    let direct_frames = holders + sources;
    let relayed_frames = sets + radix + holders / sets + sources.div_ceil(radix);
    let saved = (direct_frames as f64 - relayed_frames as f64) * costs.frame_seconds;
    let through_relay = (radix as u64).saturating_mul(bytes) / sets as u64;
    let pays = saved > costs.remote_hop(through_relay) || sources.max(holders) > MOST_PEERS;
    if sources > radix && holders > 1 && pays { sets } else { holders }
}
