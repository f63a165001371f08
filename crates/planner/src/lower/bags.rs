//! The replicas' end of an exchange whose rows are summed in bags.
//!
//! The junctions there give each replica its bags' sums, and take one gradient for each bag. Those are all that crosses between
//! machines if the junction is beside the shards.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use stepwise_graph::ops::Cast;
use stepwise_graph::{NodeId, Op, Pure, Value, VariableRef};
use stepwise_program::{Action, BagPart, BagSums, Place, Pooling, TaskId};

use super::exchange::{Exchange, Junction, count, sizes};
use super::{LAYER_BYTES, Lowering};
use crate::flow::{Bagging, RUN_BYTES, Section};
use crate::net::{Dispatch, Size, WireId, Wires, Work};

/// A task that shares a junction's sums holds all of its rows, which may take only one part in this many of the task's free memory.
const MEMORY_PARTS: u64 = 3;

#[derive(Default)]
pub(super) struct Pools {
    /// The junctions of each lookup whose sums have yet to be lowered, and the rows of their targets.
    pub waiting: FxHashMap<NodeId, Vec<(Junction, Wires)>>,
    /// The runs of each vector of segment ids.
    runs: FxHashMap<WireId, WireId>,
    /// Which of the current node's sections is being lowered.
    pub section: usize,
    /// The most bytes that the sums of one exchange take between machines.
    pub most_crossing_bytes: u64,
}

impl<'a> Lowering<'a> {
    fn section(&self) -> Option<&'a Section> {
        self.flow.bags.section(self.node, self.pools.section)
    }

    /// The ids that are being exchanged.
    pub(super) fn ids(&self) -> Value {
        self.section().map_or_else(|| self.input(0), |section| section.ids)
    }

    /// How those ids fall into bags.
    pub(super) fn bagging(&self) -> Option<Bagging> {
        self.section().map(|section| section.bagging).or(self.flow.bags.of.get(&self.node).copied())
    }

    /// The shards that those ids can name.
    pub(super) fn shards_named(&self, variable: VariableRef) -> Range<u32> {
        self.section().map_or(0..self.homes(variable).len() as u32, |section| section.shards.clone())
    }

    /// The homes of those shards, but for any that lie mostly in another section.
    pub(super) fn own_homes(&self, variable: VariableRef) -> &'a [TaskId] {
        match self.section().map(|section| &section.own_shards).filter(|shards| !shards.is_empty()) {
            Some(shards) => {
                &self.placement.homes[variable.index()][shards.start as usize..shards.end as usize]
            }
            None => self.homes_named(variable),
        }
    }

    /// The homes of all those shards.
    pub(super) fn homes_named(&self, variable: VariableRef) -> &'a [TaskId] {
        let Range { start, end } = self.shards_named(variable);
        &self.placement.homes[variable.index()][start as usize..end as usize]
    }
}

impl Lowering<'_> {
    /// Lowers the current node, which sums the rows of this lookup.
    pub(super) fn pool(&mut self, sum: &Pure, lookup: NodeId) -> Vec<Wires> {
        let (flow, size) = (self.flow, self.size(self.output()));
        let (bagging, variable) =
            (flow.bags.of[&lookup], flow.node(lookup).op.variable().expect("it is a lookup"));
        let mut own = self.describe_bags(bagging);
        if let Some(&count) = flow.node(self.node).inputs.get(2) {
            own.iter_mut().zip(self.in_replicas(count)).for_each(|(own, count)| own.push(count));
        }
        let mut pieces = vec![Wires::new(); own.len()];
        for (junction, mut rows) in
            self.pools.waiting.remove(&lookup).expect("a lookup comes before its sums")
        {
            for rows in rows.iter_mut().filter(|_| bagging.widens) {
                let action = Action::Compute(Cast { dtype: flow.type_of(bagging.pooled).dtype }.into());
                let size = Size::of(2 * self.net.bytes([*rows]));
                *rows = self.emit_pass(action, junction.place, Wires::from_slice(&[*rows]), &[size], 0)[0];
            }
            let placed = Vec::from_iter(self.pooling_places(&junction, &rows, variable).into_iter().zip(0..));
            for together in placed.chunk_by(|a, b| a.0 == b.0) {
                let (place, first) = together[0];
                let (lanes, sources) = (
                    &junction.sources[first as usize..][..together.len()],
                    first..first + together.len() as u32,
                );
                let described = lanes.iter().flat_map(|lane| &own[lane.index]);
                let inputs = [&junction.map].into_iter().chain(described).chain(&rows).copied();
                let action =
                    Action::Pool(Box::new(Pooling { sources, bags: bagging.kind(), sum: sum.clone() }));
                let seconds = flow.costs.pool(count(lanes), self.row_bytes(variable));
                let sums = self.push(
                    Work { seconds, ..self.work(action, place, inputs) },
                    vec![size; lanes.len()],
                    true,
                );
                lanes.iter().zip(sums).for_each(|(lane, sums)| pieces[lane.index].push(sums));
            }
        }
        pieces
    }

    /// Where each of a junction's sources has its bags summed. That is always on the junction's machine.
    fn pooling_places(&self, junction: &Junction, rows: &[WireId], variable: VariableRef) -> Vec<Place> {
        let (spread, machine) = (self.spread(), junction.place.machine());
        let homes = Vec::from_iter(
            self.placement.homes[variable.index()].iter().filter(|home| home.machine == machine),
        );
        let (ids, row_bytes) = (count(&junction.sources), self.row_bytes(variable));
        let is_quick = matches!(junction.place, Place::Task(_))
            && self.load.suits_one_task(self.flow.costs.pool(ids, row_bytes));
        let bytes = self.net.bytes(rows.iter().copied());
        let place = |replica: usize| {
            let near = Some(&spread[replica]).filter(|task| task.machine == machine);
            let task = near.or_else(|| homes.get(replica % homes.len().max(1)).copied());
            let has_room = |task| {
                bytes
                    <= (ids / spread.len() as u64)
                        .saturating_mul(row_bytes)
                        .max(self.free_bytes(task) / MEMORY_PARTS)
            };
            task.copied().filter(|&task| !is_quick && has_room(task)).map_or(junction.place, Place::Task)
        };
        junction.sources.iter().map(|lane| place(lane.index)).collect()
    }

    /// What each replica gives the current node's junctions in place of a row for each id.
    pub(super) fn pooled_values(&mut self, bagging: Bagging) -> Vec<Wires> {
        let mut own = self.describe_bags(bagging);
        own.iter_mut().zip(self.in_replicas(bagging.pooled)).for_each(|(own, values)| own.push(values));
        own
    }

    /// The sums of a junction's targets, given the [`Self::pooled_values`]. A shard that is a target makes its own, if it is on
    /// the junction's machine.
    pub(super) fn combine_bags(
        &mut self,
        exchange: &Exchange,
        junction: &Junction,
        variable: VariableRef,
        own: &[Wires],
    ) -> Wires {
        let Junction { place, map, sources, targets } = junction;
        let inputs: Wires =
            [map].into_iter().chain(sources.iter().flat_map(|lane| &own[lane.index])).copied().collect();
        let arrivals = exchange.arrivals.values().map(|lane| lane.index);
        let parts: Vec<(Range<usize>, Place)> =
            if matches!(place, Place::Task(_)) && targets.iter().map(|lane| lane.index).eq(arrivals) {
                let maker =
                    |home: TaskId| if home.machine == place.machine() { Place::Task(home) } else { *place };
                (0..).zip(self.homes_named(variable)).map(|(at, &home)| (at..at + 1, maker(home))).collect()
            } else {
                vec![(0..targets.len(), *place)]
            };
        for lane in sources.iter().filter(|lane| lane.dispatch == Dispatch::Apart) {
            self.net.set_dispatch(own[lane.index][own[lane.index].len() - 1], lane.dispatch);
        }
        let (flow, row_bytes, ids) =
            (self.flow, self.row_bytes(variable), count(sources) / parts.len() as u64);
        let combine = |(part, place): (Range<usize>, Place)| {
            let action = Action::CombineBags(Box::new(BagSums {
                leaves: sources.iter().map(|lane| lane.first_replica).collect(),
                row: flow.graph.variable(variable).row_shape().into(),
                targets: part.start as u32..part.end as u32,
                bags: self.bagging().expect("it has bags").kind(),
            }));
            let work =
                Work { seconds: flow.costs.pool(ids, row_bytes), ..self.work(action, place, inputs.clone()) };
            self.push(work, sizes(&targets[part], row_bytes), true)
        };
        parts.into_iter().flat_map(combine).collect()
    }

    /// If many sums cross between machines, each table's travel alone, and straight to each machine that wants them. A link can then
    /// carry one table's sums for the next step while it brings another's gradients.
    pub(super) fn send_tables_apart(&mut self) {
        if self.pools.most_crossing_bytes >= LAYER_BYTES {
            let nodes = self.nodes_of_tables();
            self.net
                .wires
                .iter_mut()
                .filter(|it| nodes.contains(&it.node))
                .for_each(|it| it.dispatch = Dispatch::Apart);
            self.net.large_nodes.extend(nodes);
        }
    }

    /// The nodes whose tensors are the replicas' sums of bags or their gradients of rows.
    fn nodes_of_tables(&self) -> FxHashSet<NodeId> {
        let (flow, mut nodes) = (self.flow, FxHashSet::default());
        for &sums in flow.bags.lookups.keys() {
            nodes.extend(
                flow.readers(sums).iter().filter(|&&reader| flow.is_narrowing(reader)).chain([&sums]),
            );
        }
        let before = |&id: &NodeId| {
            let node = flow.node(id);
            matches!(node.op, Op::Pure(Pure::Cast(_) | Pure::ExpandDims(_) | Pure::Reshape(_)))
                .then(|| node.inputs[0].node)
        };
        for (id, node) in flow.nodes().filter(|(_, node)| matches!(node.op, Op::SumRows { .. })) {
            let sections = flow.bags.sections.get(&id).into_iter().flatten().map(|it| it.bagging.pooled);
            for gradient in sections.chain([flow.bags.of.get(&id).map_or(node.inputs[1], |it| it.pooled)]) {
                nodes.extend(std::iter::successors(Some(gradient.node), before));
            }
        }
        nodes
    }

    /// Lowers the current node, which is one of the [`joins`](crate::flow::Baggings::joins).
    pub(super) fn join_bags(&mut self, parts: &[(BagPart, Vec<Value>)]) -> Vec<Wires> {
        let (shape, spread) = (self.flow.shape(self.output()), self.spread());
        let action =
            Action::JoinBags { parts: parts.iter().map(|part| part.0).collect(), row: shape[1..].into() };
        let sizes = [self.flow.bytes(self.output()), RUN_BYTES * shape[0] as u64].map(Size::of);
        let inputs =
            Vec::from_iter(parts.iter().flat_map(|part| &part.1).map(|&input| self.in_replicas(input)));
        let join = |(replica, &task): (usize, _)| {
            self.emit_pass(
                action.clone(),
                Place::Task(task),
                inputs.iter().map(|wires| wires[replica]).collect(),
                &sizes,
                0,
            )
        };
        spread.iter().enumerate().map(join).collect()
    }

    /// Each replica's runs and weights, as far as its bags have any.
    fn describe_bags(&mut self, bagging: Bagging) -> Vec<Wires> {
        let mut own = vec![Wires::new(); self.spread().len()];
        let joined = bagging.segments.filter(|it| self.flow.bags.joins.contains_key(&it.node));
        if let (Some(segments), None) = (bagging.segments, joined) {
            let size = Size::of(RUN_BYTES * self.flow.shape(bagging.pooled)[0] as u64);
            for (own, wire) in own.iter_mut().zip(self.in_replicas(segments)) {
                let work = Work::new(Action::Runs, self.net.wire(wire).place, [wire], segments.node);
                let runs =
                    self.pools.runs.get(&wire).copied().unwrap_or_else(|| self.push(work, [size], true)[0]);
                self.pools.runs.insert(wire, runs);
                own.push(runs);
            }
        }
        for value in joined.into_iter().chain(bagging.weights) {
            own.iter_mut().zip(self.in_replicas(value)).for_each(|(own, wire)| own.push(wire));
        }
        own
    }
}
