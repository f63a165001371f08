//! Operations that work along the divided axis of a sharded tensor, and yet need not put it together.
//!
//! Each is spelled out in other operations that give the same bits. A softmax merges two reductions. A running sum and a sum
//! by segments add their terms one after another, so each shard carries on from the result of the shard before. Slicing,
//! padding and concatenating shift the positions a little, so neighbouring shards pass each other the rows at their edges.

use std::ops::Range;

use stepwise_graph::ops::{
    BinaryOp, Concat, Cumsum, Pad, Reduce, ReduceOp, SegmentSum, ShardedOp, Slice, UnaryOp,
};
use stepwise_graph::{Pure, VariableRef};
use stepwise_program::{Action, Place};
use stepwise_tensor::kernels::Stride;

use super::Lowering;
use crate::flow::Layout;
use crate::net::{Size, WireId, Wires, Work};

impl Lowering<'_> {
    /// Gives each shard's piece of the output, or the whole output as the only piece.
    pub(super) fn along_shards(&mut self, pure: &Pure, variable: VariableRef) -> Vec<Wires> {
        let pieces = match pure {
            Pure::Softmax(op) => self.softmax(op.axis, variable, false),
            Pure::LogSoftmax(op) => self.softmax(op.axis, variable, true),
            Pure::Cumsum(op) => self.running_sum(op, variable),
            Pure::SegmentSum(op) => vec![self.sum_by_segments(op, variable)],
            Pure::Slice(op) => self.shifted_slice(op, variable),
            Pure::Pad(op) => self.padded(op, variable),
            Pure::Concat(op) => self.concatenated(op.axis, variable),
            _ => unreachable!("no other operation runs along shards"),
        };
        pieces.chunks(1).map(Wires::from_slice).collect()
    }

    fn softmax(&mut self, axis: usize, variable: VariableRef, is_log: bool) -> Vec<WireId> {
        let pieces = self.divided(self.input(0), axis, variable);
        let greatest = self.reduce_pieces(ReduceOp::Max, &pieces, axis, variable);
        let shifted = self.on_each(BinaryOp::Sub, &pieces, Some(greatest), variable);
        let weights = self.on_each(UnaryOp::Exp, &shifted, None, variable);
        let totals = self.reduce_pieces(ReduceOp::Sum, &weights, axis, variable);
        if is_log {
            let logarithms = self.apply(UnaryOp::Log, self.net.wire(totals).place, &[totals]);
            self.on_each(BinaryOp::Sub, &shifted, Some(logarithms), variable)
        } else {
            self.on_each(BinaryOp::Div, &weights, Some(totals), variable)
        }
    }

    fn reduce_pieces(
        &mut self,
        op: ReduceOp,
        pieces: &[WireId],
        axis: usize,
        variable: VariableRef,
    ) -> WireId {
        let (reduce, inputs) =
            (Reduce { op, axes: vec![axis], keep_dims: true }, pieces.chunks(1).map(Wires::from_slice));
        self.merge_parts(&reduce.into(), axis, variable, inputs.collect(), self.size_of_line(axis))
    }

    fn running_sum(&mut self, op: &Cumsum, variable: VariableRef) -> Vec<WireId> {
        let (axis, mut pieces) = (op.axis, self.divided(self.input(0), op.axis, variable));
        let slice = |start, stop| Slice { axis, start, stop, step: 1 };
        let mut shards: Vec<(usize, Place)> = self.homes(variable).enumerate().collect();
        let (last, others) = if op.reverse {
            shards.reverse();
            (slice(None, Some(1)), slice(None, Some(-1)))
        } else {
            (slice(Some(-1), None), slice(Some(1), None))
        };
        pieces[shards[0].0] = self.apply(op.clone(), shards[0].1, &[pieces[shards[0].0]]);
        for (&(before, its_home), &(shard, home)) in shards.iter().zip(&shards[1..]) {
            let (take_last, size) = (Action::Compute(last.clone().into()), self.size_of_line(axis));
            let carried = self.emit(take_last, its_home, [pieces[before]], [size])[0];
            let terms = if op.reverse { [pieces[shard], carried] } else { [carried, pieces[shard]] };
            let terms = self.apply(Concat { axis }, home, &terms);
            self.send_alone(carried);
            let sums = self.apply(op.clone(), home, &[terms]);
            pieces[shard] = self.apply(others.clone(), home, &[sums]);
        }
        pieces
    }

    fn sum_by_segments(&mut self, op: &SegmentSum, variable: VariableRef) -> WireId {
        let (size, along) = (self.size(self.output()), self.flow.sharded_axis(self.input(0), 0, variable));
        let [values, ids] = [0, 1].map(|position| self.divided(self.input(position), 0, variable));
        let (homes, mut so_far) = (self.homes(variable), None);
        let seconds = self.flow.seconds(self.node) / homes.len() as f64;
        for (shard, home) in homes.enumerate() {
            let action = match so_far {
                None => Action::Compute(op.clone().into()),
                Some(_) => Action::Part(
                    Box::new(ShardedOp { op: op.clone().into(), along: along.clone() }),
                    shard as u32,
                ),
            };
            let work = self.work(action, home, [values[shard], ids[shard]].into_iter().chain(so_far));
            let sums = self.push(Work { seconds, ..work }, [size], true)[0];
            so_far.replace(sums).into_iter().for_each(|before| self.send_alone(before));
        }
        so_far.expect("a variable has shards")
    }

    /// Keeps what passes from shard to shard out of other messages. Anything that shared one with it would reach each shard only
    /// in its turn, and so would make the shards do all their work one after another.
    fn send_alone(&mut self, wire: WireId) {
        self.net.wires[wire.index()].bundled = false;
    }

    fn shifted_slice(&mut self, op: &Slice, variable: VariableRef) -> Vec<WireId> {
        let (spans, length) = (self.spans(self.input(0), op.axis), self.flow.shape(self.input(0))[op.axis]);
        let first = Stride::new(op.start, op.stop, 1, length).expect("its step is one").first();
        let piece = |(range, home): (Range<usize>, Place)| (range.start + first..range.end + first, home);
        let pieces = self.output_ranges(op.axis, variable).into_iter().map(piece);
        pieces.map(|(range, home)| self.assemble(&spans, op.axis, range, home)).collect()
    }

    fn padded(&mut self, op: &Pad, variable: VariableRef) -> Vec<WireId> {
        let Layout::Sharded { axis, .. } = self.flow.layout(self.node) else {
            unreachable!("it stays divided")
        };
        let (spans, before) = (self.spans(self.input(0), axis), op.widths[axis].0);
        let filled = before..before + self.flow.shape(self.input(0))[axis];
        let ranges = self.output_ranges(axis, variable);
        let piece = |(range, home): (Range<usize>, Place)| {
            let own = range.start.max(filled.start)..range.end.min(filled.end);
            let mut widths = op.widths.clone();
            widths[axis] = (own.start - range.start, range.end - own.end);
            let unpadded = self.assemble(&spans, axis, own.start - before..own.end - before, home);
            let (action, size) =
                (Action::Compute(Pad { widths }.into()), self.size_of_range(self.output(), axis, range));
            self.emit_pass(action, home, Wires::from_slice(&[unpadded]), &[size], 0)[0]
        };
        ranges.into_iter().map(piece).collect()
    }

    fn concatenated(&mut self, axis: usize, variable: VariableRef) -> Vec<WireId> {
        let (mut spans, mut offset) = (Vec::new(), 0);
        for &input in &self.flow.node(self.node).inputs {
            let own = self.spans(input, axis).into_iter();
            spans.extend(own.map(|(range, wire)| (range.start + offset..range.end + offset, wire)));
            offset += self.flow.shape(input)[axis];
        }
        let pieces = self.output_ranges(axis, variable).into_iter();
        pieces.map(|(range, home)| self.assemble(&spans, axis, range, home)).collect()
    }

    /// Each shard's positions along an axis of the current node's output, and its task.
    fn output_ranges(&self, axis: usize, variable: VariableRef) -> Vec<(Range<usize>, Place)> {
        let along = self.flow.sharded_axis(self.output(), axis, variable);
        (0..)
            .map(|shard| along.range(shard))
            .take(self.homes(variable).len())
            .zip(self.homes(variable))
            .collect()
    }

    /// Runs an elementwise operation on each shard's piece, with one more operand for them all if it takes two.
    fn on_each(
        &mut self,
        op: impl Into<Pure> + Copy,
        pieces: &[WireId],
        operand: Option<WireId>,
        variable: VariableRef,
    ) -> Vec<WireId> {
        let homes = self.homes(variable);
        let apply =
            |(&piece, home)| self.apply(op, home, &Vec::from_iter([piece].into_iter().chain(operand)));
        pieces.iter().zip(homes).map(apply).collect()
    }

    /// Runs an operation whose output is about as large as its inputs.
    fn apply(&mut self, op: impl Into<Pure>, place: Place, inputs: &[WireId]) -> WireId {
        let size = Size::of(self.net.bytes(inputs.iter().copied()));
        self.emit_pass(Action::Compute(op.into()), place, inputs.into(), &[size], 0)[0]
    }

    /// That of one position along an axis of the current node's output.
    fn size_of_line(&self, axis: usize) -> Size {
        Size::of(self.flow.bytes(self.output()) / self.flow.shape(self.output())[axis] as u64)
    }
}
