//! Builds an exchange's tree of routes, one level at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use stepwise_graph::{Sharding, VariableRef};
use stepwise_program::{Action, MachineId, Place, Routing};

use super::{DISTINCT_SHARE, Exchange, Holding, ID_BYTES, Junction, Lane, Sources, count};
use crate::fan::{even_parts, local_subtrees};
use crate::flow::distinct_rows;
use crate::lower::Lowering;
use crate::lower::relays::Ends;
use crate::net::{Dispatch, Size, WireId, Wires};

/// Builds an exchange from its sources toward one variable's shards.
pub(in crate::lower) struct Builder<'l, 'a> {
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
pub(in crate::lower) fn shards_of(sets: &[&[Holding]]) -> Vec<Vec<u32>> {
    sets.iter().map(|set| set.iter().flat_map(|(_, shards)| shards).copied().collect()).collect()
}
