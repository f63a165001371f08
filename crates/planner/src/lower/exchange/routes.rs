//! Takes ids along a tree, with one route at each part.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use stepwise_graph::{Sharding, VariableRef};
use stepwise_program::{Action, Place, Routing, TaskId};

use super::hosts::Subtree;
use super::shape::Breadth;
use super::tree::{Part, Shape, Tree};
use crate::flow::distinct_rows;
use crate::lower::Lowering;
use crate::net::{Dispatch, Size, WireId, Wires};

/// The size of a row's id, when the size of a transfer is estimated.
pub(in crate::lower) const ID_BYTES: u64 = 8;
/// The guess for the share of ids that are left once a route has merged several sources' duplicates.
pub(in crate::lower) const DISTINCT_SHARE: f64 = 0.65;
/// So many ids from other machines are routed by an agent, and not by a task that holds their rows.
const LONG_ROUTE_IDS: u64 = 250_000;

/// The ids of one replica, or of one aligned subtree of replicas, on their way to some shards.
#[derive(Clone, Copy)]
pub(in crate::lower) struct Lane {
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
    /// The task of the shard at which it ends.
    pub home: Option<TaskId>,
}

/// One route.
#[derive(Clone)]
pub(in crate::lower) struct Junction {
    pub place: Place,
    pub map: WireId,
    pub sources: Vec<Lane>,
    pub targets: Vec<Lane>,
}

/// The routes of one set of ids.
#[derive(Default)]
pub(in crate::lower) struct Exchange {
    /// Each after those that it takes lanes from. Those of the leaves come first.
    pub junctions: Vec<Junction>,
    pub lanes: usize,
    /// The lanes that it starts from.
    pub sources: usize,
    /// The lane that ends at each shard, or at each machine that holds shards, with its distinct ids.
    pub arrivals: BTreeMap<u32, Lane>,
}

/// One stripe of a table: some shards, and the place of the last junction before them.
pub(in crate::lower) type Holding = (Place, Vec<u32>);

/// Builds an exchange from its sources toward one variable's shards.
pub(in crate::lower) struct Builder<'l, 'a> {
    pub lowering: &'l mut Lowering<'a>,
    /// For the lanes that are made next.
    pub dispatch: Dispatch,
    variable: VariableRef,
    sharding: Sharding,
    holdings: Vec<Holding>,
    exchange: Exchange,
    /// The lanes that have reached each holding.
    arrived: Vec<Vec<Lane>>,
}

impl<'l, 'a> Builder<'l, 'a> {
    /// Toward the agents of the machines that hold the shards.
    pub fn new(lowering: &'l mut Lowering<'a>, variable: VariableRef) -> Self {
        let holdings = lowering.holdings(variable);
        Self::toward(lowering, variable, holdings)
    }

    pub fn toward(lowering: &'l mut Lowering<'a>, variable: VariableRef, holdings: Vec<Holding>) -> Self {
        Self {
            dispatch: Dispatch::Early,
            variable,
            sharding: lowering.flow.graph.variable(variable).sharding(),
            arrived: vec![Vec::new(); holdings.len()],
            holdings,
            exchange: Exchange::default(),
            lowering,
        }
    }

    /// Adds a lane that the exchange starts from. All of these must come before any junction.
    pub fn source(&mut self, ids: WireId, count: u64) -> Lane {
        let (index, dispatch) = (self.exchange.lanes, Dispatch::Early);
        assert_eq!(index, self.exchange.sources);
        self.exchange.lanes += 1;
        self.exchange.sources += 1;
        Lane { index, is_replica: false, first_replica: index as u32, ids, count, dispatch, home: None }
    }

    /// Routes each replica's ids, of which there are `count`, from these leaves to the holdings. With no shape given, it takes
    /// [`Self::tree_to_holders`]. One leaf needs no tree to reach one holding, whose junction it then is.
    pub fn start(&mut self, (ids, count): (&[WireId], u64), leaves: &[Subtree], shape: Option<Shape>) {
        let lanes =
            Vec::from_iter(ids.iter().map(|&ids| Lane { is_replica: true, ..self.source(ids, count) }));
        if let ([leaf], [(place, _)]) = (leaves, &mut self.holdings[..]) {
            *place = leaf.place;
            // No lanes come between the replicas' own and those that end at shards.
            let dispatch = std::mem::take(&mut self.dispatch);
            return self.arrive(0, lanes.into_iter().map(|lane| Lane { dispatch, ..lane }));
        }
        let tree = match shape {
            Some(shape) => self.lowering.tree(leaves, shape),
            None => self.tree_to_holders(leaves, self::count(&lanes)),
        };
        tree.forward(leaves.iter().map(|leaf| lanes[leaf.replicas.clone()].to_vec()), |part, lanes| {
            self.pass(part, lanes)
        });
    }

    /// The tree from these leaves, which have so many ids in all. It has relays if they are wanted or save time.
    pub fn tree_to_holders(&mut self, leaves: &[Subtree], ids: u64) -> Rc<Tree> {
        let (breadth, lowering) = (Breadth::of(leaves, self.holdings.len()), &mut *self.lowering);
        let bytes = (ids / breadth.leaves as u64).saturating_mul(lowering.exchanged_bytes(self.variable));
        let is_relayed = breadth.has_relays(lowering.choices.prefers_relays)
            || breadth.gains_from_relays(bytes, lowering.flow.costs);
        let holders = self.holdings.iter().map(|(place, _)| *place).collect();
        lowering.tree(leaves, Shape::to_holders(breadth, holders, is_relayed))
    }

    /// What one part of a tree toward the holdings does with the lanes that come to it.
    pub fn pass(&mut self, part: &Part, lanes: Vec<Lane>) -> Vec<Lane> {
        if part.is_end() {
            self.arrive(part.stripes.start, lanes);
            return Vec::new();
        }
        self.route(&lanes, part.place(), &self.shards_of(part))
    }

    /// The shards that each of a part's targets leads to.
    pub fn shards_of(&self, part: &Part) -> Vec<Vec<u32>> {
        let shards =
            |set: Range<usize>| self.holdings[set].iter().flat_map(|(_, shards)| shards).copied().collect();
        part.sets().map(shards).collect()
    }

    /// Makes these lanes sources of the last junction before a holding's shards.
    pub fn arrive(&mut self, holding: usize, lanes: impl IntoIterator<Item = Lane>) {
        self.arrived[holding].extend(lanes);
    }

    /// Adds the last junctions, which hand each shard its distinct ids.
    pub fn end_at_shards(mut self) -> Exchange {
        let homes = &self.lowering.placement.homes[self.variable.index()];
        for ((place, shards), sources) in self.take_arrivals() {
            self.route(&sources, place, &Vec::from_iter(shards.iter().map(|&shard| vec![shard])));
            let junction = self.exchange.junctions.last_mut().expect("one has just been added");
            for (shard, lane) in shards.into_iter().zip(&mut junction.targets) {
                lane.home = Some(homes[shard as usize]);
                self.exchange.arrivals.insert(shard, *lane);
            }
        }
        self.exchange
    }

    /// Adds last junctions that leave all of a holding's distinct ids together. Arrivals are numbered as the holdings are.
    pub fn end_at_machines(mut self) -> Exchange {
        for (position, ((place, shards), sources)) in (0..).zip(self.take_arrivals()) {
            let lane = self.route(&sources, place, &[shards])[0];
            self.exchange.arrivals.insert(position, lane);
        }
        self.exchange
    }

    fn take_arrivals(&mut self) -> Vec<(Holding, Vec<Lane>)> {
        self.holdings.drain(..).zip(self.arrived.drain(..)).collect()
    }

    /// Adds a junction, and gives the lane to each set of shards.
    fn route(&mut self, sources: &[Lane], place: Place, targets: &[Vec<u32>]) -> Vec<Lane> {
        let distinct = match sources {
            _ if sources[0].is_replica && self.lowering.bagging().is_some() => {
                distinct_rows(count(sources) as f64, self.sharding.rows as f64)
            }
            [only] => only.count as f64,
            _ => count(sources) as f64 * DISTINCT_SHARE,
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
        // Routes run steps ahead and cannot be interrupted, so a long one on a task would hold up the rows of an earlier step. An agent
        // that only passes on other machines' ids has a thread to spare for it.
        let is_remote = |lane: &Lane| self.lowering.net.machine(lane.ids) != place.machine();
        let is_long = count(sources) >= LONG_ROUTE_IDS && sources.iter().all(is_remote);
        let router = if is_long { Place::Agent(place.machine()) } else { place };
        let outputs = self.lowering.emit_pass(action, router, inputs, &sizes, count(sources));
        let lane = |(index, (&ids, (count, dispatch)))| Lane {
            index,
            is_replica: false,
            first_replica,
            ids,
            count,
            dispatch,
            home: None,
        };
        let targets: Vec<Lane> =
            (self.exchange.lanes..).zip(outputs[1..].iter().zip(targets)).map(lane).collect();
        self.exchange.lanes += targets.len();
        let junction =
            Junction { place, map: outputs[0], sources: sources.to_vec(), targets: targets.clone() };
        self.exchange.junctions.push(junction);
        targets
    }
}

pub(in crate::lower) fn count(lanes: &[Lane]) -> u64 {
    lanes.iter().map(|lane| lane.count).fold(0, u64::saturating_add)
}

pub(in crate::lower) fn sizes(lanes: &[Lane], row_bytes: u64) -> Vec<Size> {
    lanes.iter().map(|lane| Size::of(lane.count.saturating_mul(row_bytes))).collect()
}
