//! Operations on a whole sharded variable, as one instruction on each shard's task.

use std::ops::Range;

use stepwise_graph::ops::{Concat, ShardedAxis, ShardedOp, Slice};
use stepwise_graph::{Pure, Value, VariableRef};
use stepwise_program::{Action, Place};

use super::Lowering;
use crate::flow::{Distribution, Layout};
use crate::net::{Size, WireId, Wires, Work};

/// Some positions along an axis, and the wire that holds them.
pub(super) type Span = (Range<usize>, WireId);

impl Lowering<'_> {
    /// Gives each shard's piece of the output, or the merged output as the only piece.
    pub(super) fn on_shards(&mut self, pure: &Pure, distribution: &Distribution) -> Vec<Wires> {
        let (flow, variable) = (self.flow, distribution.variable);
        let homes: Vec<Place> = self.homes(variable).collect();
        let mut inputs = vec![Wires::new(); homes.len()];
        for (&input, axis) in flow.node(self.node).inputs.iter().zip(&distribution.input_axes) {
            let pieces = match *axis {
                Some(axis) => self.divided(input, axis, variable),
                None => homes.iter().map(|&home| self.whole(input, home)).collect(),
            };
            inputs.iter_mut().zip(pieces).for_each(|(inputs, piece)| inputs.push(piece));
        }
        let Layout::Sharded { axis, .. } = flow.layout(self.node) else {
            let axis = distribution.input_axes[0].expect("a merged operation's first input is divided");
            let merged = self.merge_parts(pure, axis, variable, inputs, self.size(self.output()));
            return vec![Wires::from_slice(&[merged])];
        };
        let (seconds, along) =
            (flow.seconds(self.node) / homes.len() as f64, flow.sharded_axis(self.output(), axis, variable));
        let piece = |(shard, (home, inputs))| {
            let action =
                pure.for_piece(&along, shard).map_or_else(|op| Action::Part(op, shard), Action::Compute);
            let size = self.size_of_range(self.output(), axis, along.range(shard));
            let outputs = self.push(Work { seconds, ..self.work(action, home, inputs) }, [size], true);
            self.consider_slices(pure, shard);
            outputs
        };
        (0..).zip(homes.into_iter().zip(inputs)).map(piece).collect()
    }

    /// Has each shard compute its part from its inputs, of which the first is shaped and divided as the current node's is.
    pub(super) fn merge_parts(
        &mut self,
        pure: &Pure,
        axis: usize,
        variable: VariableRef,
        inputs: Vec<Wires>,
        size: Size,
    ) -> WireId {
        let (flow, homes) = (self.flow, self.homes(variable));
        let seconds = flow.seconds(self.node) / homes.len() as f64;
        let op =
            Box::new(ShardedOp { op: pure.clone(), along: flow.sharded_axis(self.input(0), axis, variable) });
        let mut parts = Wires::new();
        for (shard, (home, inputs)) in (0..).zip(homes.zip(inputs)) {
            let work = Work { seconds, ..self.work(Action::Part(op.clone(), shard), home, inputs) };
            parts.extend(self.push(work, vec![Size::of(size.bytes); op.part_outputs()], true));
            self.consider_slices(pure, shard);
        }
        if op.merge_reads_ids() {
            parts.push(self.whole(self.input(1), self.site()));
        }
        self.emit_pass(Action::Merge(op), self.site(), parts, &[size], 0)[0]
    }

    /// A value's piece for each of a variable's shards. Only what lies elsewhere, or is divided otherwise, has to move.
    pub(super) fn divided(&mut self, value: Value, axis: usize, variable: VariableRef) -> Vec<WireId> {
        let (wanted, spans) = (self.flow.sharded_axis(value, axis, variable), self.spans(value, axis));
        let homes = self.homes(variable);
        ranges(&wanted).zip(homes).map(|(range, home)| self.assemble(&spans, axis, range, home)).collect()
    }

    /// The wires that a value is on, each with its positions along an axis.
    pub(super) fn spans(&mut self, value: Value, axis: usize) -> Vec<Span> {
        match self.flow.layout(value.node) {
            Layout::Sharded { variable: holder, axis: held_axis } if held_axis == axis => {
                let held = self.flow.sharded_axis(value, axis, holder);
                ranges(&held).enumerate().map(|(shard, range)| (range, self.piece(value, shard))).collect()
            }
            _ => vec![(0..self.flow.shape(value)[axis], self.whole(value, self.site()))],
        }
    }

    /// The positions `wanted` as one tensor, from consecutive spans.
    pub(super) fn assemble(
        &mut self,
        spans: &[Span],
        axis: usize,
        wanted: Range<usize>,
        home: Place,
    ) -> WireId {
        let first = spans.partition_point(|(held, _)| held.end <= wanted.start);
        let overlapping = spans[first..].iter().take_while(|(held, _)| held.start < wanted.end);
        let slices: Wires = overlapping.map(|span| self.slice(span, axis, &wanted)).collect();
        if let [only] = slices[..] {
            return only;
        }
        let (action, size) =
            (Action::Compute(Concat { axis }.into()), Size::of(self.net.bytes(slices.iter().copied())));
        let edges: Wires =
            slices.iter().copied().filter(|&slice| self.net.wire(slice).place != home).collect();
        let (has_own, whole) =
            (edges.len() < slices.len(), self.emit_pass(action, home, slices, &[size], 0)[0]);
        if has_own {
            // A neighbour's edge could otherwise wait to travel with something that the neighbour makes last.
            edges.into_iter().for_each(|edge| self.send_alone(edge));
        }
        whole
    }

    /// The part of the positions `wanted` that a span holds, cut out where its wire is.
    fn slice(&mut self, (held, wire): &Span, axis: usize, wanted: &Range<usize>) -> WireId {
        let common = held.start.max(wanted.start)..held.end.min(wanted.end);
        if common == *held {
            return *wire;
        }
        let [start, stop] = [common.start, common.end].map(|position| Some((position - held.start) as i64));
        let action = Action::Compute(Slice { axis, start, stop, step: 1 }.into());
        let size = Size::of(self.net.bytes([*wire]).div_ceil(held.len() as u64) * common.len() as u64);
        self.emit(action, self.net.wire(*wire).place, [*wire], [size])[0]
    }

    /// Puts a divided value together, for a reader that needs all of it.
    pub(super) fn concatenate(&mut self, value: Value, axis: usize) -> WireId {
        if let Some(&whole) = self.collected.get(&value) {
            return whole;
        }
        let pieces = (0..self.pieces[value.node.index()].len()).map(|shard| self.piece(value, shard));
        let action = if axis == 0 { Action::Concat } else { Action::Compute(Concat { axis }.into()) };
        let (site, size) = (self.site_of(value.node), self.size(value));
        let work = Work {
            seconds: self.flow.costs.touch(size.bytes),
            ..Work::new(action, site, pieces, value.node)
        };
        let whole = self.push(work, [size], true)[0];
        self.collected.insert(value, whole);
        whole
    }

    pub(super) fn size_of_range(&self, value: Value, axis: usize, range: Range<usize>) -> Size {
        let share = range.len() as f64 / self.flow.shape(value)[axis] as f64;
        Size::of((self.flow.bytes(value) as f64 * share).ceil() as u64)
    }
}

fn ranges(along: &ShardedAxis) -> impl Iterator<Item = Range<usize>> {
    (0..along.sharding.shards).map(|shard| along.range(shard))
}
