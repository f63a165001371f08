//! Operations that work along the divided axis of a sharded tensor, and yet need not put it together.
//!
//! Each is spelled out in other operations that give the same bits. A softmax merges two reductions. A running sum and a sum
//! by segments add their terms one after another, so each shard carries on from the result of the shard before.

use stepwise_graph::ops::{
    Arange, BinaryOp, Cast, Concat, Cumsum, Reduce, ReduceOp, Reshape, SegmentSum, Slice, UnaryOp,
};
use stepwise_graph::{Pure, VariableRef};
use stepwise_program::{Action, Place};

use super::Lowering;
use crate::net::{Size, WireId, Wires};

impl Lowering<'_> {
    /// Gives each shard's piece of the output, or the whole output as the only piece.
    pub(super) fn along_shards(&mut self, pure: &Pure, variable: VariableRef) -> Vec<Wires> {
        let pieces = match pure {
            Pure::Softmax(op) => self.softmax(op.axis, variable, false),
            Pure::LogSoftmax(op) => self.softmax(op.axis, variable, true),
            Pure::Cumsum(op) => self.running_sum(op, variable),
            Pure::SegmentSum(op) => vec![self.sum_by_segments(op, variable)],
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
            let sums = self.apply(op.clone(), home, &[terms]);
            pieces[shard] = self.apply(others.clone(), home, &[sums]);
        }
        pieces
    }

    /// The sums so far become the first terms of their segments on the next shard.
    fn sum_by_segments(&mut self, op: &SegmentSum, variable: VariableRef) -> WireId {
        let (size, id_type) = (self.size(self.output()), self.flow.type_of(self.input(1)).dtype);
        let row = self.flow.shape(self.output())[1..].iter().map(|&length| Some(length as i64));
        let flat_shapes = [[Some(-1)].into_iter().chain(row).collect(), vec![Some(-1)]];
        let pieces = [0, 1].map(|position| self.divided(self.input(position), 0, variable));
        let mut so_far = None;
        for (shard, home) in self.homes(variable).enumerate() {
            let mut inputs = [0, 1].map(|position| pieces[position][shard]);
            if let Some(sums) = so_far {
                let count = Action::Compute(Arange { length: op.segments }.into());
                let segments = self.emit(count, home, [], [Size::of(8 * size.rows as u64)]);
                let firsts = [sums, self.apply(Cast { dtype: id_type }, home, &segments)];
                for ((input, first), shape) in inputs.iter_mut().zip(firsts).zip(&flat_shapes) {
                    let flat = self.apply(Reshape { shape: shape.clone() }, home, &[*input]);
                    *input = self.apply(Concat { axis: 0 }, home, &[first, flat]);
                }
            }
            let (action, inputs) = (Action::Compute(op.clone().into()), Wires::from_slice(&inputs));
            so_far = Some(self.emit_pass(action, home, inputs, &[size], 0)[0]);
        }
        so_far.expect("a variable has shards")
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
