//! Operations that work along the divided axis of a sharded tensor, and yet need not put it together.
//!
//! Each is spelled out in other operations that give the same bits. A softmax merges two reductions. A running sum, a sum
//! by segments and a scatter take their terms one after another, so each shard carries on from the result of the shard before.
//! Maxima by segments are found on all shards at once, and compared in the shards' order. Slicing,
//! padding and concatenating shift the positions a little, so neighbouring shards pass each other the rows at their edges.

use std::ops::Range;

use stepwise_graph::ops::{
    BinaryOp, Concat, Cumsum, Pad, Reduce, ReduceOp, ShardedOp, Slice, UnaryOp, Unslice,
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
            Pure::SegmentSum(_) => vec![self.sum_by_segments(pure, variable)],
            Pure::SegmentMax(_) => vec![self.maxima_by_segments(pure, variable)],
            Pure::Scatter(_) => vec![self.scatter_in_turn(pure, variable)],
            Pure::Unslice(op) => self.padded(&self.padding_of(op), variable),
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

    fn sum_by_segments(&mut self, op: &Pure, variable: VariableRef) -> WireId {
        let along = self.flow.sharded_axis(self.input(0), 0, variable);
        let [values, ids] = [0, 1].map(|position| self.divided(self.input(position), 0, variable));
        let carry_on = Box::new(ShardedOp { op: op.clone(), along });
        self.in_turn(variable, |shard, so_far| {
            let action = match so_far {
                None => Action::Compute(op.clone()),
                Some(_) => Action::Part(carry_on.clone(), shard as u32),
            };
            (action, [values[shard], ids[shard]].into_iter().chain(so_far).collect())
        })
    }

    fn scatter_in_turn(&mut self, op: &Pure, variable: VariableRef) -> WireId {
        let first_home = self.homes(variable).next().expect("a variable has shards");
        let target = self.whole(self.input(0), first_home);
        let [ids, values] = [1, 2].map(|position| self.divided(self.input(position), 0, variable));
        self.in_turn(variable, |shard, so_far| {
            (
                Action::Compute(op.clone()),
                Wires::from_slice(&[so_far.unwrap_or(target), ids[shard], values[shard]]),
            )
        })
    }

    /// Passes the current node's output from shard to shard. `share` gives a shard's action and inputs, from the output so far.
    fn in_turn(
        &mut self,
        variable: VariableRef,
        share: impl Fn(usize, Option<WireId>) -> (Action, Wires),
    ) -> WireId {
        let mut so_far = None;
        for (shard, home) in self.homes(variable).enumerate() {
            let (action, inputs) = share(shard, so_far);
            let output = self.run_share(action, home, inputs, variable);
            so_far.replace(output).into_iter().for_each(|before| self.send_alone(before));
        }
        so_far.expect("a variable has shards")
    }

    /// Of two equal maxima the earlier stays, so comparing the shards' in order keeps the sign of a zero.
    fn maxima_by_segments(&mut self, op: &Pure, variable: VariableRef) -> WireId {
        let [values, ids] = [0, 1].map(|position| self.divided(self.input(position), 0, variable));
        let (site, size, mut so_far) = (self.site(), self.size(self.output()), None);
        for (shard, home) in self.homes(variable).enumerate() {
            let inputs = Wires::from_slice(&[values[shard], ids[shard]]);
            let own = self.run_share(Action::Compute(op.clone()), home, inputs, variable);
            let greater = Action::Compute(BinaryOp::Max.into());
            so_far = Some(so_far.map_or(own, |before| {
                self.emit_pass(greater, site, Wires::from_slice(&[before, own]), &[size], 0)[0]
            }));
        }
        so_far.expect("a variable has shards")
    }

    /// Runs one shard's share of the current node, which gives a tensor as large as the whole output.
    fn run_share(&mut self, action: Action, home: Place, inputs: Wires, variable: VariableRef) -> WireId {
        let seconds = self.flow.seconds(self.node) / self.homes(variable).len() as f64;
        self.push(Work { seconds, ..self.work(action, home, inputs) }, [self.size(self.output())], true)[0]
    }

    /// Keeps what passes from shard to shard out of other messages. Anything that shared one with it would reach each shard only
    /// in its turn, and so would make the shards do all their work one after another.
    pub(super) fn send_alone(&mut self, wire: WireId) {
        self.net.wires[wire.index()].bundled = false;
    }

    fn shifted_slice(&mut self, op: &Slice, variable: VariableRef) -> Vec<WireId> {
        let (spans, length) = (self.spans(self.input(0), op.axis), self.flow.shape(self.input(0))[op.axis]);
        let first = Stride::new(op.start, op.stop, 1, length).expect("its step is one").first();
        let piece = |(range, home): (Range<usize>, Place)| (range.start + first..range.end + first, home);
        let pieces = self.output_ranges(op.axis, variable).into_iter().map(piece);
        pieces.map(|(range, home)| self.assemble(&spans, op.axis, range, home)).collect()
    }

    /// The gradient of a slice whose step is one only adds zeroes at its ends.
    fn padding_of(&self, Unslice { slice, .. }: &Unslice) -> Pad {
        let shape = self.flow.shape(self.output());
        let kept = Stride::new(slice.start, slice.stop, 1, shape[slice.axis]).expect("its step is one");
        let mut widths = vec![(0, 0); shape.len()];
        widths[slice.axis] = (kept.first(), shape[slice.axis] - kept.first() - kept.count());
        Pad { widths }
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
