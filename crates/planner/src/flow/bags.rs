//! Finds the lookups whose rows are only summed in bags, and the gradients that are one row for each bag.
//!
//! The operations between such a sum and its exchange need never run, since the exchange can do their work a row at a time.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use stepwise_graph::ops::{Binary, BinaryOp, Cast, Concat, Gather, Reduce, ReduceOp, SegmentSum};
use stepwise_graph::{Dim, Node, NodeId, Op, Pure, Value, VariableRef};
use stepwise_program::{BagPart, Bags};
use stepwise_tensor::{DType, Shape};

use super::selections::Selection;
use super::{Flow, Layout};

/// How the ids of a lookup, or of a sum of rows, fall into bags.
#[derive(Clone, Copy)]
pub(crate) struct Bagging {
    /// A row for each bag: the lookup's sums, or their gradient.
    pub pooled: Value,
    /// The bag of each id. With none, the bags lie along the ids' last axis.
    pub segments: Option<Value>,
    pub weights: Option<Value>,
    /// Whether the table has 16 bits, and its rows become float32 first.
    pub widens: bool,
    /// See [`Bags::undoes_broadcast`].
    undoes_broadcast: bool,
}

impl Bagging {
    pub fn kind(&self) -> Bags {
        Bags {
            is_ragged: self.segments.is_some(),
            is_weighted: self.weights.is_some(),
            undoes_broadcast: self.undoes_broadcast,
        }
    }
}

/// Bags whose ids name only some of a table's shards. They have an exchange of their own.
pub(crate) struct Section {
    pub ids: Value,
    rows: Range<usize>,
    /// Those that have any of the rows. The first and the last may also be another section's.
    pub shards: Range<u32>,
    /// Those whose middle rows it has, and which are so no other section's own.
    pub own_shards: Range<u32>,
    pub bagging: Bagging,
}

#[derive(Default)]
pub(crate) struct Baggings {
    /// The section of a `Lookup`, or those of a `SumRows`, which have all the shards in turn.
    pub sections: FxHashMap<NodeId, Vec<Section>>,
    /// By the `Lookup` or the `SumRows`.
    pub of: FxHashMap<NodeId, Bagging>,
    /// For each operation that sums bags, their lookup.
    pub lookups: FxHashMap<NodeId, NodeId>,
    /// The operations that would make a row for each id.
    pub skipped: FxHashSet<NodeId>,
    /// The concatenations of the gradients of a table's several lookups. Each gives a row for each bag instead, and then their runs.
    pub joins: FxHashMap<NodeId, Vec<(BagPart, Vec<Value>)>>,
}

impl Baggings {
    pub fn section(&self, id: NodeId, position: usize) -> Option<&Section> {
        self.sections.get(&id).map(|sections| &sections[position])
    }
}

impl Flow<'_> {
    pub(super) fn find_bags(&mut self) {
        let (mut found, fetched) =
            (Baggings::default(), self.fetches.iter().map(|fetch| fetch.node).collect());
        let finder = Finder { flow: self, fetched };
        for (id, node) in self.nodes() {
            let mut skipped = Vec::new();
            let bagging = match node.op {
                Op::Lookup(variable) => finder.pooling(id, &mut skipped).inspect(|&bagging| {
                    found.lookups.insert(bagging.pooled.node, id);
                    if let Some(section) = finder.section(node.inputs[0], variable, bagging) {
                        found.sections.insert(id, vec![section]);
                    }
                }),
                Op::SumRows { variable }
                    if let Some((sections, skipped)) = finder.sections(node, variable) =>
                {
                    found.sections.insert(id, sections);
                    found.skipped.extend(skipped);
                    None
                }
                Op::SumRows { .. } if let [ids, values] = node.inputs[..] => {
                    match finder.parts(ids, values.node, &mut skipped) {
                        Some(parts) => {
                            found.joins.insert(values.node, parts);
                            Some(Bagging {
                                pooled: values,
                                widens: false,
                                segments: Some(Value { output: 1, ..values }),
                                weights: None,
                                undoes_broadcast: false,
                            })
                        }
                        None => finder.spreading(ids, values, &mut skipped),
                    }
                }
                _ => None,
            };
            if let Some(bagging) = bagging {
                found.of.insert(id, bagging);
                found.skipped.extend(skipped);
            }
        }
        for (&join, parts) in &found.joins {
            let mut shape = Shape::from_slice(self.shape(join.into()));
            let elements = parts
                .iter()
                .map(|(_, inputs)| self.elements(inputs[inputs.len() - 1]) as usize)
                .sum::<usize>();
            shape[0] = elements / shape[1..].iter().product::<usize>().max(1);
            self.sizes.set(join.into(), shape);
        }
        self.bags = found;
    }
}

struct Finder<'a> {
    flow: &'a Flow<'a>,
    fetched: FxHashSet<NodeId>,
}

impl Finder<'_> {
    fn pooling(&self, lookup: NodeId, skipped: &mut Vec<NodeId>) -> Option<Bagging> {
        let (flow, ids) = (self.flow, self.flow.node(lookup).inputs[0]);
        let (mut rows, mut reader) = (Value::from(lookup), self.only_reader(lookup)?);
        let widens =
            flow.node(reader).op == Op::Pure(Cast { dtype: flow.type_of(rows).dtype.widened() }.into());
        if widens {
            skipped.push(reader);
            (rows, reader) = (reader.into(), self.only_reader(reader)?);
        }
        let weights =
            self.factors(reader, ids).filter(|&(scaled, _)| scaled == rows).map(|(_, weights)| weights);
        if weights.is_some() {
            skipped.push(reader);
            (rows, reader) = (reader.into(), self.only_reader(reader)?);
        }
        let (node, last_axis) = (flow.node(reader), self.dims(ids).len().checked_sub(1)?);
        let segments = match (&node.op, &node.inputs[..]) {
            (Op::Pure(Pure::Reduce(Reduce { op: ReduceOp::Sum | ReduceOp::Mean, axes, .. })), _)
                if axes[..] == [last_axis] =>
            {
                None
            }
            (Op::Pure(Pure::SegmentSum(SegmentSum { .. })), &[summed, segments, ..]) if summed == rows => {
                Some(self.vector_beside(segments, ids)?)
            }
            _ => return None,
        };
        (node.constraint == Default::default()).then_some(Bagging {
            pooled: reader.into(),
            widens,
            undoes_broadcast: false,
            segments,
            weights,
        })
    }

    fn spreading(&self, ids: Value, mut values: Value, skipped: &mut Vec<NodeId>) -> Option<Bagging> {
        let (mut weights, summed) = (None, self.flow.node(values.node));
        let undoes_broadcast =
            matches!(summed.op, Op::Pure(Pure::SumTo(_))) && self.row_after(ids, values).is_some();
        if undoes_broadcast {
            skipped.push(values.node);
            values = summed.inputs[0];
        }
        if let Some(factors) = self.factors(values.node, ids) {
            skipped.push(values.node);
            (values, weights) = (factors.0, Some(factors.1));
        }
        skipped.push(values.node);
        let (node, id_dims) = (self.flow.node(values.node), self.dims(ids));
        let (pooled, segments) = match (&node.op, &node.inputs[..]) {
            (Op::Pure(Pure::Gather(Gather { axis: 0 })), &[pooled, segments]) => {
                (pooled, Some(self.vector_beside(segments, ids)?))
            }
            (Op::Pure(Pure::BroadcastTo(_)), &[pooled, ..]) if !id_dims.is_empty() => {
                let along_bag = self.dims(pooled).iter().rev().nth(self.row_after(ids, values)?);
                along_bag.is_none_or(|&dim| dim == Dim::Known(1)).then_some((pooled, None))?
            }
            _ => return None,
        };
        skipped.iter().all(|&id| self.only_reader(id).is_some()).then_some(Bagging {
            pooled,
            widens: false,
            undoes_broadcast,
            segments,
            weights,
        })
    }

    fn section(&self, ids: Value, variable: VariableRef, bagging: Bagging) -> Option<Section> {
        let sharding = self.flow.graph.variable(variable).sharding();
        let rows = Selection::of(&self.flow.nodes, ids)?.rows(&sharding)?;
        let (first, last) = (sharding.shard_of(rows.start), sharding.shard_of(rows.end - 1));
        let middle = |shard: u32| sharding.range(shard).start + sharding.range(shard).len() / 2;
        let own_shards =
            first + u32::from(middle(first) < rows.start)..last + u32::from(middle(last) < rows.end);
        Some(Section { ids, rows, shards: first..last + 1, own_shards, bagging })
    }

    /// The sections of a sum of rows, and the nodes that they make needless. All of a row's terms are then in one section, so they
    /// keep their order.
    fn sections(&self, sum: &Node, variable: VariableRef) -> Option<(Vec<Section>, Vec<NodeId>)> {
        let &[ids, values] = &sum.inputs[..] else { return None };
        let (mut sections, mut skipped, mut end) = (Vec::new(), vec![ids.node, values.node], 0);
        for (&(mut ids), &values) in self.concatenated(ids, values.node)? {
            let node = self.flow.node(ids.node);
            if node.op == Op::Pure(Cast { dtype: DType::I64 }.into()) {
                skipped.push(ids.node);
                ids = node.inputs[0];
            }
            let bagging = self.row_after(ids, values).and(self.spreading(ids, values, &mut skipped))?;
            let section = self.section(ids, variable, bagging).filter(|it| it.rows.start == end)?;
            end = section.rows.end;
            sections.push(section);
        }
        (end == self.flow.graph.variable(variable).sharding().rows).then_some((sections, skipped))
    }

    /// Each part of some ids with the same part of their values, if both are concatenations.
    fn concatenated(&self, ids: Value, values: NodeId) -> Option<impl Iterator<Item = (&Value, &Value)>> {
        let [id_parts, value_parts] = [ids.node, values].map(|id| {
            let node = self.flow.node(id);
            (node.op == Op::Pure(Concat { axis: 0 }.into())).then_some(&node.inputs)
        });
        let (id_parts, value_parts) =
            id_parts.zip(value_parts).filter(|(a, b)| a.len() == b.len() && self.dims(ids).len() == 1)?;
        Some(id_parts.iter().zip(value_parts))
    }

    /// The parts of a concatenation of values for these ids, with the inputs of each, if any part has bags.
    fn parts(
        &self,
        ids: Value,
        join: NodeId,
        skipped: &mut Vec<NodeId>,
    ) -> Option<Vec<(BagPart, Vec<Value>)>> {
        let pairs = self.concatenated(ids, join)?;
        self.only_reader(join)?;
        let unflattened = |value: Value| match self.flow.node(value.node) {
            Node { op: Op::Pure(Pure::Reshape(_)), inputs, .. } if let [shaped] = inputs[..] => shaped,
            _ => value,
        };
        let part = |(&ids, &values): (&Value, &Value)| {
            let (shaped, row) = (unflattened(values), &self.dims(values)[1..]);
            let (ids, mut own) =
                if shaped == values { (ids, Vec::new()) } else { (unflattened(ids), vec![values.node]) };
            let keeps_rows = self.dims(shaped).get(self.dims(ids).len()..) == Some(row)
                && (shaped == values
                    || self.dims(values)[0].known().is_none()
                    || self.flow.is_static(shaped.node));
            let Some(Bagging { pooled, segments, weights: None, undoes_broadcast: false, .. }) =
                self.spreading(ids, shaped, &mut own).filter(|_| keeps_rows)
            else {
                return (BagPart::Singles, vec![values]);
            };
            skipped.extend(own);
            (
                if segments.is_some() { BagPart::Ragged } else { BagPart::Even },
                vec![segments.unwrap_or(ids), pooled],
            )
        };
        let parts = pairs.map(part).collect();
        (!skipped.is_empty()).then_some(parts)
    }

    /// The rows and the weights, if a node multiplies each id's row by a number.
    fn factors(&self, id: NodeId, ids: Value) -> Option<(Value, Value)> {
        let (node, id_rank) = (self.flow.node(id), self.dims(ids).len());
        let (Op::Pure(Pure::Binary(Binary { op: BinaryOp::Mul })), &[a, b]) = (&node.op, &node.inputs[..])
        else {
            return None;
        };
        [(a, b), (b, a)].into_iter().find(|&(rows, weights)| {
            let within_row = self.dims(weights).get(id_rank..).unwrap_or_default();
            self.dims(weights).len() == self.dims(rows).len()
                && within_row.iter().all(|&dim| dim == Dim::Known(1))
        })
    }

    /// The rank of a row, if `values` is sure to have a row of one known shape for each id.
    fn row_after(&self, ids: Value, values: Value) -> Option<usize> {
        let row = self.dims(values).strip_prefix(self.dims(ids))?;
        (!self.dims(ids).contains(&Dim::Unknown) && row.iter().all(|dim| dim.known().is_some()))
            .then_some(row.len())
    }

    fn vector_beside(&self, segments: Value, ids: Value) -> Option<Value> {
        (self.dims(segments).len() == 1 && self.dims(ids).len() == 1).then_some(segments)
    }

    /// The only node that can tell whether a replicated one has run.
    fn only_reader(&self, id: NodeId) -> Option<NodeId> {
        let (flow, &[reader]) = (self.flow, self.flow.readers(id)) else { return None };
        (flow.layout(id) == Layout::Replicated && flow.is_free(id) && !self.fetched.contains(&id))
            .then_some(reader)
    }

    fn dims(&self, value: Value) -> &[Dim] {
        &self.flow.type_of(value).dims
    }
}
